"""A cut-off that could also be a date must be refused.

The trigger is `010127`, which `date +%d%m%y` and `date +%m%d%y` print for 1 January 2027, on a log with more than
10,127 blocks. `--control` passes the same date as `01012027`.
"""

import json
import subprocess

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import run_command, send_request, start_cluster, start_command

CUTOFF = "01012027" if IS_CONTROL else "010127"


def find_faults():
    with start_cluster() as status:
        arguments = ["export", "transfers", f"--to={CUTOFF}", "--output=day.csv", "--json"]
        if "ambiguous" in run_command(*arguments, check=False).stderr:
            return []

        def has_enough_blocks():
            return send_request(status["gateway_url"], "/v1/accounts/1", status["token"])[1].get("height", 0) > 10_200

        with start_command("bench", "--rate=1000", "--duration=400s", stdout=subprocess.DEVNULL):
            wait_until(has_enough_blocks, 400, "the log has 10,200 blocks")
        result = run_command(*arguments, check=False)
    if result.returncode != 0:
        return []
    return [f"--to={CUTOFF} exited with 0 and exported up to height {json.loads(result.stdout)['height']}"]


if __name__ == "__main__":
    run_case(find_faults)
