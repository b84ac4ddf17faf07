"""A payment that has 8 of its 10 s left must be sent, whatever happened to another request a while ago.

A quorum is paused for 9 s. Meanwhile a backend retries one transfer whose id is 55 s old, and that id expires. The
cluster recovers. 5 s later, steady payments of another token meet a restart of the sequencers that takes 3 s.
With --control, the id of the first transfer is current.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster

NEEDS_IDLE_CORES = True
SEQUENCERS = ["sequencer-0", "sequencer-1"]


def find_faults():
    with create_cluster() as cluster, ThreadPoolExecutor(200) as executor:
        token = cluster.run_command("token", "create", "shop", "--scopes=submit").stdout.strip()
        cluster.start_all()

        def submit_payment(time_offset=0, token=None):
            start_time = time.monotonic()
            result = cluster.submit_operations([build_transfer(cluster.generate_id(time_offset), 1)], token)[0]
            return result["status"], result.get("detail"), time.monotonic() - start_time

        for name in ("verifier-0", "verifier-1"):
            cluster.processes[name].send_signal(signal.SIGSTOP)
        retry = executor.submit(submit_payment, 0 if IS_CONTROL else -55)
        time.sleep(9)
        for name in ("verifier-0", "verifier-1"):
            cluster.processes[name].send_signal(signal.SIGCONT)
        print("the first transfer:", retry.result())
        cluster.wait_for_ready(cluster.servers)
        time.sleep(5)
        futures = []
        for index in range(60):
            futures.append(executor.submit(submit_payment, 0, token))
            if index == 5:
                cluster.kill_processes(SEQUENCERS)
            if index == 35:
                cluster.start_processes(SEQUENCERS)
            time.sleep(0.1)
        results = [future.result() for future in futures]
    late = [result for result in results if result[0] != "committed" or result[2] > 8]
    print(f"slowest payment: {max(result[2] for result in results):.1f} s")
    return [f"{len(late)} of {len(results)} payments are not committed: {late[0]}"] if late else []


if __name__ == "__main__":
    run_case(find_faults)
