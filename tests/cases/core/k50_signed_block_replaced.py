"""After a sequencer dies, the next one must not certify another block at the height of a block that a verifier signed.

sequencer-0, a fault-injection build, sends one proposal to verifier-0 only and exits. verifier-0 is then killed, and
sequencer-1 takes over. With `--control` verifier-0 keeps running, so its report shows that it signed the block.
"""

import re

from case_support import IS_CONTROL, find_binary, run_case, wait_until
from core_support import create_cluster

IS_EXPECTED_TO_FAIL = True


def find_faults():
    with create_cluster() as cluster:
        cluster.start_servers("sequencer-0", binary=find_binary("ATTESTLOG_FAULT_BIN"))
        cluster.start_servers(*cluster.verifiers, "gateway")
        cluster.wait_for_ready(*cluster.verifiers, "gateway")
        height = cluster.wait_for_height("verifier-0") + 10
        cluster.write_faults("sequencer-0", crash_point={"height": height, "stage": "proposal", "recipient_count": 1})
        process = cluster.processes["sequencer-0"]

        def has_crashed():
            nonlocal height
            # The crash point does not apply to the first block of a term.
            if cluster.get_status("verifier-0").get("height", 0) >= height:
                height += 5
                cluster.write_faults(
                    "sequencer-0", crash_point={"height": height, "stage": "proposal", "recipient_count": 1}
                )
            return process.poll() is not None

        wait_until(has_crashed, 30, "sequencer-0 exits")
        signed_hash = re.findall(rf"for block (\w+) at height {height}\b", cluster.read_log("sequencer-0"))[-1]
        if not IS_CONTROL:
            cluster.stop_processes("verifier-0")
        cluster.start_servers("sequencer-1")
        cluster.wait_for_ready("sequencer-1")
        final_hash = cluster.wait_for_block("verifier-1", height)["hash"]
        if final_hash != signed_hash:
            return [f"verifier-0 signed block {signed_hash} at height {height}, and block {final_hash} is final there"]
        return []


if __name__ == "__main__":
    run_case(find_faults)
