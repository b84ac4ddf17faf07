"""`recover` must not replace blocks that the archive of a running, consulted node holds.

Trigger: every data disk is lost and restored from a backup. The observer's archive volume survives, and is ahead of
the backup. The observer runs on another machine. With `--control` its settings are on the verifiers' machines too.
"""

import json
import shutil

from case_support import IS_CONTROL, run_case, wait_until
from hosts_support import start_hosts
from operator_support import Load
from retention_settings import format_archives

OBSERVER = "observer-0"


def find_faults():
    with start_hosts("--id-window-after=4s", "--id-window-before=1s", "--stakes=10,9,8,7") as (cluster, hosts):
        archive, nodes = cluster.root / "archive", cluster.list_nodes()
        settings_path = hosts.get_directory(OBSERVER) / "nodes" / OBSERVER / "node.toml"
        settings_path.write_text(
            f'retention = "1s"\narchive_directory = "{archive}"\n[tuning]\nsnapshot_interval_entries = 1000\n'
        )
        hosts.kill_processes([OBSERVER])
        hosts.start_processes([OBSERVER])
        hosts.run_command("verifier-0", "backup", "verifier-0", "--output=backup")
        payment = cluster.submit_transfer(500)
        block_path = f"/v1/blocks/{payment['height']}"
        block_hash = cluster.send_request("gateway", block_path)[1]["hash"]

        def get_archive_height():
            result = cluster.run_command("audit", "--archive", archive, "--json", check=False)
            return json.loads(result.stdout)["height"] if result.returncode == 0 else 0

        with Load(cluster):
            wait_until(lambda: get_archive_height() > payment["height"], 120, "the payment is not archived")
        hosts.kill_processes(hosts.processes)
        print(f"payment at height {payment['height']}; the archive passes its audit up to {get_archive_height()}")
        hosts.restore_nodes(nodes, "backup")
        unmounted = archive.rename(cluster.root / "unmounted")
        hosts.start_processes([name for name in nodes if name != OBSERVER])
        settings = settings_path.read_text()
        settings_path.write_text(format_archives([archive]))
        hosts.start_processes([OBSERVER])
        result = hosts.run_command("verifier-0", "recover", "propose", "--output=unused.json", check=False)
        if "cannot list an archive" not in result.stderr:
            return [f"recover passes over the unmounted archive of {OBSERVER}: {result.stdout} {result.stderr}"]
        hosts.kill_processes([OBSERVER])
        unmounted.rename(archive)
        settings_path.write_text(settings)
        hosts.start_processes([OBSERVER])
        for name in cluster.list_nodes("verifier")[:3]:
            if IS_CONTROL:
                shutil.copytree(settings_path.parent, hosts.get_directory(name) / "nodes" / OBSERVER)
            result = hosts.recover_verifier(name, check=False)
            print(result.stdout.strip() or result.stderr.strip())
            if result.returncode != 0:
                assert f"the archive of {OBSERVER} reaches" in result.stderr
                return []
        hosts.start_processes(["gateway"])
        wait_until(lambda: cluster.submit_transfer().get("height", 0) > payment["height"], 40, "no commit")
        if cluster.send_request("gateway", block_path)[1]["hash"] != block_hash:
            return [
                f"recover replaced the acknowledged block {payment['height']}, which the archive of {OBSERVER} holds"
            ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
