"""A package's lookup must return the outcomes that it has proven, although one of its servers is paused.

The lookup names a committed and a pending id, and has a timeout of 5 s. The trigger is an expired id too.
With --control, it does not.
"""

import os
import signal
import time

import attestlog
from case_support import IS_CONTROL, run_case
from clients_support import create_client, generate_id, start_cluster


def find_faults():
    with start_cluster("--id-window-after=2s", "--id-window-before=1s") as status:
        time.sleep(4)  # An id from before the genesis would be unknown.
        observer = status["nodes"][-1]
        client = create_client(status, node_urls=[observer["url"]], node_token=status["token"], timeout=5)
        ids = [client.submit_operation(attestlog.create_transfer(1, 2, 5)).id, generate_id(-3), generate_id(60)]
        os.kill(observer["pid"], signal.SIGSTOP)
        try:
            if IS_CONTROL:
                del ids[1]
            statuses = [outcome.status.name for outcome in client.look_up_outcomes(ids)]
        except attestlog.UnavailableError as error:
            return [f"the lookup raised {error!r}, expected COMMITTED, EXPIRED and PENDING"]
        finally:
            os.kill(observer["pid"], signal.SIGCONT)
        assert (statuses[0], statuses[-1]) == ("COMMITTED", "PENDING"), statuses
        return []


if __name__ == "__main__":
    run_case(find_faults)
