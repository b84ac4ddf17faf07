"""One faulty observer must not add an entry to the history of an account (K11).

A mock with its key adds a `duplicate` transfer of 777,777. `--control` forwards pages unchanged.
"""

import struct
import time

from case_support import IS_CONTROL, run_case
from leads_support import create_pruned_history

AMOUNT_OFFSET, RESULT_OFFSET, DUPLICATE_CODE = 24 + 32, 24 + 62, 1


def change_page(account, from_position, entries, next_position):
    if entries and not IS_CONTROL:
        invented = bytearray(entries[0])
        struct.pack_into("<Q", invented, 0, struct.unpack_from("<Q", invented)[0] + 1)
        struct.pack_into("<Q", invented, AMOUNT_OFFSET, 777_777)
        invented[RESULT_OFFSET] = DUPLICATE_CODE
        entries.insert(1, bytes(invented))
    return entries, next_position


def find_faults():
    with create_pruned_history(change_page) as (cluster, positions):
        invented = []
        for _ in range(20):
            entries = cluster.send_request("gateway", "/v1/accounts/1/history")[1]["entries"]
            invented += [(entry["status"], entry["amount"]) for entry in entries if entry["position"] not in positions]
            time.sleep(0.4)
        return [f"{len(invented)} of 20 histories show an entry that the log lacks: {invented[0]}"] if invented else []


if __name__ == "__main__":
    run_case(find_faults)
