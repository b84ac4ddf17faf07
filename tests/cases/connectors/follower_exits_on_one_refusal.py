"""The feed must wait out an outage, whatever one faulty node answers.

The trigger is an observer on its own machine whose tokens.toml lacks the feed's token, while the other nodes are
unreachable for 20 s. `--control` copies the token to the observer.
"""

import shutil
import subprocess
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import (
    create_client_directory,
    read_positions,
    run_command,
    run_json,
    start_cluster,
    start_command,
    submit_transfer,
)

OBSERVER = "observer-0"


def find_faults():
    with start_cluster() as status:
        names = [node["name"] for node in status["nodes"] if node["name"] != OBSERVER]
        run_command("cluster", "stop", OBSERVER)
        shutil.copytree("cluster", "observer_host", ignore=shutil.ignore_patterns("verifier-*", "sequencer-*"))
        directory = create_client_directory("fraud_host")
        Path(directory, "client/token").write_text(run_json("token", "create", "fraud", "--scopes=read")["token"])
        if IS_CONTROL:
            shutil.copy("cluster/tokens.toml", "observer_host")
        time.sleep(1)
        with (
            start_command("node", f"--name={OBSERVER}", directory="observer_host"),
            start_command("feed", "--output=feed.jsonl", directory=directory, stderr=open("feed.log", "w")) as feed,
        ):
            submit_transfer(1)
            wait_until(lambda: read_positions("feed.jsonl") == [0], 30, "the feed has the first entry")
            for name in names:
                run_command("cluster", "stop", name, "--grace-period=1s")
            try:
                feed.wait(20)
                return [
                    f"the feed exited with status {feed.returncode}: {Path('feed.log').read_text().splitlines()[-1]}"
                ]
            except subprocess.TimeoutExpired:
                pass
            for name in names:
                run_command("cluster", "start", name)
            submit_transfer(2)
            wait_until(lambda: read_positions("feed.jsonl") == [0, 1], 30, "the feed has the second entry")
            return []


if __name__ == "__main__":
    run_case(find_faults)
