"""`renew --output -` must write to standard output or be refused, since `-` as its input is standard input.

`--control` names a file.
"""

import json
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer


def find_faults():
    with start_cluster():
        Path("receipt.json").write_text(json.dumps(submit_transfer(1)))
        run_command("cluster", "rekey", "verifier-3")
        run_command("renew", "receipt", "receipt.json", "--output", "new.json" if IS_CONTROL else "-", check=IS_CONTROL)
        return ["renew wrote a file named -"] if Path("-").exists() else []


if __name__ == "__main__":
    run_case(find_faults)
