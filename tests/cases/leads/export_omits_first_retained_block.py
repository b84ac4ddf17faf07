"""Every acknowledged payment must be in an export, from either the archive or the node.

verifier-0 has `retention` and an archive. `--control` reads verifier-1, which keeps every block.
"""

import csv
import time

from case_support import IS_CONTROL, run_case
from leads_support import create_cluster
from retention_settings import format_retention
from storage_support import FREQUENT_SNAPSHOTS, PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        archive, payments, exported = cluster.root / "archive", [], set()
        node = "verifier-1" if IS_CONTROL else "verifier-0"
        archive_setting = f'archive_directory = "{archive}"\n'
        cluster.write_settings("verifier-0", archive_setting + PRUNING_SETTINGS)
        cluster.start_all()
        deadline = time.monotonic() + 90
        while cluster.get_first_sealed_height("verifier-0") < 100 and time.monotonic() < deadline:
            payments.append(cluster.commit_transfer())
            time.sleep(0.02)
        cluster.stop_all()
        cluster.write_settings("verifier-0", archive_setting + format_retention("1h") + FREQUENT_SNAPSHOTS)
        cluster.start_all()
        height = cluster.get_status("verifier-0")["history_start_height"]
        node_sources = [[f"--node={node}", f"--from=height:{start}"] for start in (height - 1, height)]
        for source in [
            [f"--archive={archive}"],
            [f"--node={node}"],
            [f"--node={node}", "--from=oldest"],
            *node_sources,
        ]:
            result = cluster.run_command("export", "transfers", "--output=log.csv", *source, check=False)
            print(source[-1][:24], result.returncode, result.stderr.strip()[:200])
            if result.returncode == 0:
                exported |= {int(row["position"]) for row in csv.DictReader((cluster.root / "log.csv").open())}
        missing = [payment["height"] for payment in payments if payment["position"] not in exported]
        return (
            [f"the node holds heights from {height}, and no export has the payments of heights {missing}"]
            if missing
            else []
        )


if __name__ == "__main__":
    run_case(find_faults)
