"""The history of an account must be complete, or the request must fail, while an honest observer answers (K12).

A mock with the key of one observer omits an entry. The honest observer is paused for one request, and the checked
requests follow after it has resumed. `--control` does not pause it.
"""

import signal
import time

from case_support import IS_CONTROL, run_case
from leads_support import create_pruned_history

HISTORY_PATH = "/v1/accounts/1/history"


def change_page(account, from_position, entries, next_position):
    return entries[1:], next_position


def find_faults():
    with create_pruned_history(change_page) as (cluster, expected):
        cluster.send_request("gateway", HISTORY_PATH)
        time.sleep(6)
        if not IS_CONTROL:
            cluster.processes["observer-0"].send_signal(signal.SIGSTOP)
            start_time = time.monotonic()
            cluster.send_request("gateway", HISTORY_PATH)
            cluster.processes["observer-0"].send_signal(signal.SIGCONT)
            print(f"paused for {time.monotonic() - start_time:.1f} s")
        time.sleep(0.5)
        incomplete = []
        for _ in range(20):
            if len(cluster.send_request("observer-0", HISTORY_PATH)[1]["entries"]) != len(expected):
                raise RuntimeError("the honest observer lacks entries")
            status_code, body = cluster.send_request("gateway", HISTORY_PATH)
            if status_code == 200 and (positions := [entry["position"] for entry in body["entries"]]) != expected:
                incomplete.append(positions)
            time.sleep(0.4)
        return (
            [f"{len(incomplete)} of 20 histories have the positions {incomplete[0]}, expected {expected}"]
            if incomplete
            else []
        )


if __name__ == "__main__":
    run_case(find_faults)
