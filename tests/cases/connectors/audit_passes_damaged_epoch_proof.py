"""`audit --node` and `audit --archive` check all file checksums, so a changed byte must fail them.

The trigger is one changed bit in an epoch proof of a data directory and of a backup. `--control` changes nothing.
"""

import shutil
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer

NODE, PROOF_NAME = "verifier-0", "epochs/0000000000.proof"


def flip_bit(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def find_faults():
    with start_cluster():
        run_command("cluster", "rekey", "verifier-3")
        submit_transfer(1)
        run_command("backup", NODE, "--output=first_backup")
        if not IS_CONTROL:
            flip_bit(next(Path("first_backup").glob("links/*")))
            flip_bit(Path("cluster/data", NODE, PROOF_NAME))
        faults = []
        for source in ["--archive=first_backup", f"--node={NODE}"]:
            result = run_command("audit", source, "--replay", check=IS_CONTROL)
            if result.returncode == 0 and not IS_CONTROL:
                faults.append(f"audit {source} reported a valid log although {PROOF_NAME} is damaged")

        if run_command("backup", NODE, "--output=second_backup", check=False).returncode == 0:
            Path("auditor").mkdir()
            shutil.copy("cluster/genesis.json", "auditor")
            options = ["--archive=second_backup", "--genesis=auditor/genesis.json"]
            result = run_command("audit", *options, directory=None, check=False)
            if result.returncode != 0:
                faults.append(f"backup exited with 0, but the genesis cannot verify it: {result.stderr.strip()}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
