"""`compare` must fail if a member does not answer.

A verifier joins and is then stopped. The auditor's directory has genesis.json, the current addresses.toml and a token.
The trigger is `--height`. `--control` omits that option.
"""

import json

from case_support import IS_CONTROL, run_case
from connectors_support import create_client_directory, run_command, start_cluster, submit_transfer


def find_faults():
    with start_cluster():
        run_command("cluster", "add", "--role=verifier")
        run_command("cluster", "stop", "verifier-4")
        height = submit_transfer(1)["height"]
        options = [] if IS_CONTROL else [f"--height={height}"]
        directory, faults = create_client_directory("auditor"), []
        for run_number in [1, 2]:
            result = run_command("compare", "--json", *options, directory=directory, check=False)
            report = json.loads(result.stdout or "{}")
            names = [node["name"] for node in report.get("nodes", [])]
            print(f"run {run_number}: status {result.returncode}, identical={report.get('identical')}, nodes {names}")
            if result.returncode == 0:
                faults.append(
                    f"run {run_number} exited with 0 although verifier-4 is stopped and lacks height {height}"
                )
        return faults


if __name__ == "__main__":
    run_case(find_faults)
