"""A CSV export of balances without open holds must be a valid `--accounts-file`.

The trigger is a wallet whose overdraft limit is lowered or withdrawn while it is in use. `--control` keeps it.
"""

from pathlib import Path

from case_support import BASE_PORT, IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer


def find_faults():
    with start_cluster():
        run_command("set-limits", 1, "--min-balance=-5000")
        submit_transfer(1_003_000)
        run_command("set-limits", 3, "--min-balance=-5000")
        submit_transfer(1_003_000, debit=3)
        if not IS_CONTROL:
            run_command("set-limits", 3)
            run_command("set-limits", 1, "--min-balance=-1000")
        run_command("export", "balances", "--output=balances.csv")
        options = ["--verifiers=1", "--sequencers=1", "--accounts-file=balances.csv", f"--base-port={BASE_PORT + 50}"]
        try:
            result = run_command("cluster", "up", *options, directory="copy", check=False)
            if result.returncode != 0 and "balances.csv" in result.stderr:
                return [f"the exported balances are refused: {result.stderr.strip()}"]
            run_command("export", "balances", "--output=copy.csv", directory="copy")
        finally:
            run_command("cluster", "down", directory="copy", check=False)
        is_equal = Path("copy.csv").read_text() == Path("balances.csv").read_text()
        return [] if is_equal else ["the new ledger differs from the export"]


if __name__ == "__main__":
    run_case(find_faults)
