"""One faulty observer must not make a history take one page for each position of the log (K37).

A mock with its key ends each page after one position. `--control` forwards pages unchanged.
"""

import time

from case_support import IS_CONTROL, run_case
from leads_support import create_pruned_history

MAX_PAGE_COUNT = 300


def change_page(account, from_position, entries, next_position):
    return (entries, next_position) if IS_CONTROL else ([], from_position + 1)


def find_faults():
    with create_pruned_history(change_page) as (cluster, positions):
        cluster.send_request("gateway", "/v1/accounts/1/history")
        time.sleep(6)
        position, entry_count = 0, 0
        for _ in range(MAX_PAGE_COUNT):
            body = cluster.send_request("gateway", f"/v1/accounts/1/history?from={position}")[1]
            entry_count += len(body["entries"])
            if (position := body.get("next")) is None:
                return []
        return [f"{MAX_PAGE_COUNT} pages gave {entry_count} of {len(positions)} entries, and next is {position}"]


if __name__ == "__main__":
    run_case(find_faults)
