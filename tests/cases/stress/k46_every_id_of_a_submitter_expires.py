"""In an overload, a submitter must keep getting receipts while the log advances.

Ids expire after 2 s, blocks hold 64 operations, and each sync takes 250 ms. Two submitters offer 2,000 transfers a
second, or with --control 20. A gateway sends 5 a second.
"""

from case_support import IS_CONTROL, run_case
from stress_support import send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root", "strace"]
MAX_GAP_SECONDS = 10


def find_faults():
    with start_cluster("--id-window-after=2s", node_settings="tuning.max_block_operations = 64\n") as cluster:
        cluster.delay_syncs(250)
        with send_payments(cluster, interval=0.2) as payments:
            cluster.start_bench(
                f"--rate={20 if IS_CONTROL else 2000}", "--clients=2", "--duration=40s", "--drain-timeout=2s"
            )
            gap_seconds = cluster.wait_for_bench()["longest_gap_ms"] / 1000
    message = (
        f"the submitters had no receipt for {gap_seconds:.1f} s, and "
        f"{sum(payment.status == 'committed' for payment in payments)} of {len(payments)} gateway payments committed"
    )
    print(message)
    return [message] if gap_seconds > MAX_GAP_SECONDS else []


if __name__ == "__main__":
    run_case(find_faults)
