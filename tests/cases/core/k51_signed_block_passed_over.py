"""A block that honest verifiers with half of the stake have signed, and keep reporting, must keep its height.

verifier-2 is paused for a few seconds, and verifier-3, a fault-injection build, reports that its execution of the block
failed. With `--control`, verifier-3 withholds its vote without such a report.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, find_binary, run_case
from core_support import create_cluster, create_transfer

FAULTY_VERIFIER, PAUSED_VERIFIER, SEQUENCER = "verifier-3", "verifier-2", "sequencer-0"
TRANSFER_CODE = 77
PAUSE_SECONDS = 6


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

        status = cluster.get_status(SEQUENCER)
        height = status["height"] + 1
        signers = [verifier["name"] for verifier in status["verifiers"][:2] if verifier["vote_height"] >= height]
        if len(signers) != 2:
            raise RuntimeError(
                f"expected votes of verifier-0 and verifier-1 at height {height}, got {status['verifiers']}"
            )
        time.sleep(PAUSE_SECONDS)
        cluster.processes[PAUSED_VERIFIER].send_signal(signal.SIGCONT)
        print(submission.result())
        block = cluster.send_request(SEQUENCER, f"/v1/blocks/{height}?min_height={height}")[1]
        if block["timestamp"] > status["time"]:
            return [
                f"{signers} had signed height {height} at {status['time']}, but its final block was "
                f"cut at {block['timestamp']}"
            ]
        return []


if __name__ == "__main__":
    run_case(find_faults)
