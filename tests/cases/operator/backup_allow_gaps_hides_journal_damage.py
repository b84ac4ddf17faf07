"""`backup --allow-gaps` must copy the blocks after a damaged one, report them as missing, or fail.

Trigger: one flipped bit in the journal of a running node. `--control` flips none.
"""

import json
import os
import time

from case_support import IS_CONTROL, run_case
from operator_support import Load, start_cluster

NODE = "observer-0"


def find_faults():
    with start_cluster() as cluster:
        with Load(cluster):
            time.sleep(3)
        final_height = cluster.run_json_command("backup", NODE, "--output=intact")["height"]
        journal_directory = cluster.path / "data" / NODE / "journal"
        length, path = max((len(it.read_bytes().rstrip(b"\0")), it) for it in journal_directory.glob("*.journal"))
        if not IS_CONTROL:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, length // 3)[0] ^ 1]), length // 3)
        result = cluster.run_command("backup", NODE, "--output=backup", "--allow-gaps", "--json", check=False)
        if result.returncode != 0:
            print(result.stderr)
            return []
        summary = json.loads(result.stdout)
        if summary["height"] >= final_height or summary["missing_ranges"]:
            return []
        audit = cluster.run_command("audit", "--archive=backup", "--replay", check=False)
        return [
            f"height {final_height} was final, but backup exits with 0 and prints {summary}; "
            f"standard error: {result.stderr!r}; exit status of the audit: {audit.returncode}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
