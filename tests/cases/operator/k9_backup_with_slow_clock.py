"""A backup must hold every entry that was final at its start, or fail.

Trigger: the node lags, and its machine has no `client/token` and a clock that is 10 s slow (libfaketime, for the
`backup` process only). `--control` has the right time.
"""

import glob
import json

from case_support import IS_CONTROL, run_case
from operator_support import start_cluster

REQUIREMENTS = ["libfaketime"]


def find_faults():
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    environment = {
        "LD_PRELOAD": library,
        "FAKETIME": "+0" if IS_CONTROL else "-10",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with start_cluster() as cluster:
        cluster.run_command("backup", "observer-0", "--output=earlier")
        cluster.stop_nodes(["observer-0"])
        payment = cluster.submit_transfer(500)
        (cluster.path / "client/token").rename(cluster.root / "token")
        result = cluster.run_command(
            "backup", "observer-0", "--output=backup", "--json", check=False, environment=environment
        )
        (cluster.root / "token").rename(cluster.path / "client/token")
        print(result.stdout.strip(), result.stderr.strip())
        if result.returncode == 0 and (height := json.loads(result.stdout)["height"]) < payment["height"]:
            return [
                f"the backup succeeded and ends at height {height}, without the payment of height {payment['height']}"
            ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
