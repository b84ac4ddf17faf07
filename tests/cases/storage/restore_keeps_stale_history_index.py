"""After a restore that loses blocks, a leftover `history/` must not make account histories omit new entries.

The operator removes every path that docs/storage.md lists for a data directory, which does not list `history/`,
and `restore` accepts the directory as empty. `--control` removes `history/` too.
"""

import shutil

from case_support import IS_CONTROL, run_case, wait_until
from storage_support import create_cluster


def find_faults():
    with create_cluster() as cluster:

        def stop_all():
            for name in list(cluster.processes):
                cluster.stop_process(name)

        cluster.start_all()
        cluster.commit_transfer()
        cluster.run_command("backup", "verifier-0", f"--output={cluster.root / 'backup'}")
        for _ in range(300):
            cluster.commit_transfer()
        # A start writes a run of the index.
        stop_all()
        cluster.start_all()
        for name in cluster.verifiers:
            wait_until(lambda: list(cluster.get_data_directory(name).glob("history/*.run")), 30, "an index run")
        stop_all()
        for name in cluster.nodes:
            directory = cluster.get_data_directory(name)
            (directory / "manifest").unlink()
            for subdirectory in ["epochs", "journal", "segments", "snapshots"] + ["history"] * IS_CONTROL:
                shutil.rmtree(directory / subdirectory, ignore_errors=True)
            if cluster.run_command("restore", name, f"--input={cluster.root / 'backup'}", check=IS_CONTROL).returncode:
                return []
        for name in cluster.verifiers:
            cluster.run_command("recover", name, "--accept-risk")
        cluster.start_all()
        payment = cluster.commit_transfer(debit=7, credit=8)
        status_code, body = cluster.send_request("gateway", "/v1/accounts/7/history")
    if status_code == 200 and payment["position"] not in [entry["position"] for entry in body["entries"]]:
        return [f"account 7 paid at height {payment['height']}, and the gateway's history of it is {body}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
