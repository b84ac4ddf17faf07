"""A call in the child of a `fork` must end within its timeout, whatever the parent's threads were doing.

A new process makes its first read in a thread while its main thread forks workers. Each worker then pays with a timeout
of 2 s. With --control, the read ends before the first `fork`. The fault needs a processor with AVX-512 IFMA.
"""

import subprocess
import sys

from case_support import IS_CONTROL, run_case
from clients_support import start_cluster

MAX_PROCESS_COUNT = 60
PROGRAM = """
import os, select, signal, sys, threading, time
from attestlog import Client, Genesis, create_transfer

genesis = Genesis.load_file("cluster/genesis.json")
client = Client(genesis, gateway_urls=[sys.argv[1]], gateway_token=sys.argv[2], timeout=2)
reader = threading.Thread(target=client.read_account, args=[1])
reader.start()
if sys.argv[3] == "True":
    reader.join()
process_ids = []
while len(process_ids) < 5 or (reader.is_alive() and len(process_ids) < 30):
    if not (process_id := os.fork()):
        time.sleep(0.1)
        client.submit_operation(create_transfer(1, 2, 1))
        os._exit(0)
    process_ids.append(process_id)
    time.sleep(0.0002)
deadline, hung_count = time.monotonic() + 15, 0
for process_id in process_ids:
    if not select.select([os.pidfd_open(process_id)], [], [], max(0, deadline - time.monotonic()))[0]:
        hung_count += 1
        os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)
print(hung_count, len(process_ids))
"""


def find_faults(is_control):
    with start_cluster() as status:
        for index in range(MAX_PROCESS_COUNT):
            command = [sys.executable, "-c", PROGRAM, status["gateway_url"], status["token"], str(is_control)]
            hung_count, child_count = map(int, subprocess.check_output(command, timeout=60).split())
            if hung_count:
                return [
                    f"in process {index + 1}, {hung_count} of {child_count} children's calls with a "
                    f"timeout of 2 s ran for over 15 s"
                ]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
