"""A retry that begins within the key period, and is repeated while it is `pending`, must not pay a second time.

Hour 0: the key pays, and other keys fill the capacity. Hour 23.9: a retry with its own id, 70 s old as after an outage.
The caller repeats it every 4 minutes while it is `pending`, as the `detail` says. With --control the capacity is not
filled. It needs libfaketime.
"""

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results

REQUIREMENTS = ["libfaketime"]
HOUR = 3600
MAX_KEYS = 40


def set_key_capacity(cluster):
    proposal, approval = cluster.directory / "proposal.json", cluster.directory / "approval.json"
    names = [f"--name={name}" for name in cluster.nodes if name.startswith("verifier")]
    cluster.run_command("epoch", "propose", f"--limit=max_keys={MAX_KEYS}", "--output", proposal)
    cluster.run_command("epoch", "approve", proposal, *names, "--output", approval)
    cluster.run_command("epoch", "submit", proposal, approval)


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        set_key_capacity(cluster)
        first = cluster.submit_operations([build_transfer(cluster.generate_id(), idempotency_key="order-17")])
        print("hour 0:", describe_results(first))
        other_count = 1 if IS_CONTROL else MAX_KEYS
        cluster.submit_operations([build_transfer(None, 1, idempotency_key=f"other-{i}") for i in range(other_count)])
        expected_balance = cluster.read_balance(2)
        cluster.restart_later(23.9 * HOUR)
        retry = [build_transfer(cluster.generate_id(-70), idempotency_key="order-17")]
        for _ in range(4):
            results = cluster.submit_operations(retry)
            print(f"hour {cluster.clock_offset / HOUR:.2f}:", describe_results(results), results[0].get("detail", ""))
            if results[0]["status"] != "pending":
                break
            cluster.restart_later(240)
        balance = cluster.read_balance(2)
    if balance != expected_balance:
        return [f"the retry paid a second time: balance {balance}, expected {expected_balance}"]
    return []


run_case(find_faults)
