"""Writes must resume within 5 s of the end of a disk stall, also if a needed verifier was catching up during it.

The disks of the running nodes stall for 20 s, as on a shared storage system, while a lagging verifier asks them for
blocks. `--control` starts that verifier at the end of the same stall instead. Needs gcc.
"""

import re
import subprocess
import time

from case_support import IS_CONTROL, create_hex_id, poll_until, run_case, wait_until
from storage_support import create_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["gcc"]
STALL_SECONDS = 20
# The promise is 5 s. The rest is a margin for the replay on a busy machine.
MAX_SECONDS = 10
# More than the peers' caches of recent blocks hold.
MISSED_ENTRY_COUNT = 900_000
LAGGING_NODE, CRASHED_NODE = "verifier-3", "verifier-2"
# While the file STALL_TRIGGER exists, every read, write and sync below a data directory blocks.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(int descriptor) {
    char link[64], path[4096] = {0};
    if (access(getenv("STALL_TRIGGER"), F_OK)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/cluster/data/")) return;
    while (!access(getenv("STALL_TRIGGER"), F_OK)) usleep(10000);
}
ssize_t pread64(int d, void *b, size_t n, off64_t o) { wait_for_disk(d); return syscall(SYS_pread64, d, b, n, o); }
ssize_t pwrite64(int d, const void *b, size_t n, off64_t o) {
    wait_for_disk(d);
    return syscall(SYS_pwrite64, d, b, n, o);
}
int fdatasync(int d) { wait_for_disk(d); return syscall(SYS_fdatasync, d); }
"""


def submit_transfer(cluster):
    transfer = {"id": create_hex_id(), "debit": "1", "credit": "2", "amount": "1"}
    status_code, body = cluster.send_request("gateway", "/v1/transfers", {"transfers": [transfer]}, timeout=1)
    return status_code == 200 and body["results"][0]["status"] == "committed"


def read_final_height(cluster, name):
    match = re.search(r"^attestlog_final_height (\d+)", cluster.send_request(name, "/metrics")[1].get("text", ""), re.M)
    return int(match[1]) if match else 0


def find_faults():
    with create_cluster(options=["--submitters=8"], thread_count=1) as cluster:
        library, trigger = cluster.root / "stall.so", cluster.root / "stall-trigger"
        command = ["gcc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
        for name in cluster.nodes:
            cluster.start_process(name, {"LD_PRELOAD": str(library), "STALL_TRIGGER": str(trigger)})
        cluster.start_all()
        cluster.stop_process(LAGGING_NODE)
        first_height = cluster.commit_transfer()["height"]
        while cluster.commit_transfer()["position"] < MISSED_ENTRY_COUNT:
            cluster.run_command("bench", "--rate=25000", "--duration=8s", "--clients=2", check=False)
        last_height = cluster.commit_transfer()["height"]

        if not IS_CONTROL:
            cluster.start_process(LAGGING_NODE)
            wait_until(lambda: read_final_height(cluster, LAGGING_NODE) > first_height + 5, 30, "the replay")
        trigger.touch()
        cluster.stop_process(CRASHED_NODE)
        time.sleep(STALL_SECONDS)
        print(f"{LAGGING_NODE} is at height {read_final_height(cluster, LAGGING_NODE)} of {last_height}")
        trigger.unlink()
        start = time.monotonic()
        if IS_CONTROL:
            cluster.start_process(LAGGING_NODE)
        has_resumed = poll_until(lambda: submit_transfer(cluster), 90)
        seconds = time.monotonic() - start
        print(f"the first payment committed {seconds:.1f} s after the stall of {STALL_SECONDS} s")
        print(*(line[11:200] for line in cluster.read_log(LAGGING_NODE).splitlines()[-8:]), sep="\n")
    return (
        []
        if has_resumed and seconds <= MAX_SECONDS
        else [f"writes resumed {seconds:.1f} s after the disks had returned"]
    )


if __name__ == "__main__":
    run_case(find_faults)
