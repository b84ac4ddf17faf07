"""A block that honest verifiers with half of the stake have signed, and keep reporting, must keep its height.

verifier-2 is paused for a few seconds, and verifier-3, a fault-injection build, reports that its execution of the block
failed. With `--control`, verifier-3 withholds its vote without such a report.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, find_binary, run_case, wait_until
from core_support import create_cluster, create_transfer

FAULTY_VERIFIER, PAUSED_VERIFIER, SEQUENCER = "verifier-3", "verifier-2", "sequencer-0"
TRANSFER_CODE = 77
PAUSE_SECONDS = 6
SIGNERS = ["verifier-0", "verifier-1"]


def get_signed_status(cluster):
    """Returns the sequencer's status if it shows votes of SIGNERS above the final height."""
    status = cluster.get_status(SEQUENCER)
    if "height" not in status:
        return None
    vote_heights = {verifier["name"]: verifier["vote_height"] for verifier in status["verifiers"]}
    return status if all(vote_heights[name] > status["height"] for name in SIGNERS) else None


def find_faults():
    with create_cluster(sequencer_count=1) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_servers(FAULTY_VERIFIER, binary=find_binary("ATTESTLOG_FAULT_BIN"))
        cluster.start_servers(*(name for name in cluster.servers if name != FAULTY_VERIFIER))
        cluster.wait_for_ready(*cluster.servers)
        cluster.commit_transfer()
        cluster.processes[PAUSED_VERIFIER].send_signal(signal.SIGSTOP)
        execution_fault = {"source": "clock", "affects_plain_path": True, "code": TRANSFER_CODE}
        cluster.write_faults(
            FAULTY_VERIFIER, **({"votes": "other_block"} if IS_CONTROL else {"execution": execution_fault})
        )
        time.sleep(0.3)
        submission = executor.submit(cluster.submit_transfer, create_transfer(code=TRANSFER_CODE))
        time.sleep(0.4)

        status = wait_until(lambda: get_signed_status(cluster), 30, f"{SIGNERS} vote above the final height")
        height = status["height"] + 1
        time.sleep(PAUSE_SECONDS)
        cluster.processes[PAUSED_VERIFIER].send_signal(signal.SIGCONT)
        print(submission.result())
        block = cluster.wait_for_block(SEQUENCER, height)
        if block["timestamp"] > status["time"]:
            return [
                f"{SIGNERS} had signed height {height} at {status['time']}, but its final block was "
                f"cut at {block['timestamp']}"
            ]
        return []


if __name__ == "__main__":
    run_case(find_faults)
