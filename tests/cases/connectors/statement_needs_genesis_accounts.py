"""`export statement` must work over the network from a directory with the three documented files.

A genesis account has a `max_balance`. With `--control` it has none.
"""

import tempfile

from case_support import IS_CONTROL, run_case
from connectors_support import create_client_directory, run_command, start_cluster, submit_transfer


def find_faults():
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as accounts_file:
        max_balance = "" if IS_CONTROL else "30000000"
        rows = ["id,currency,balance,kind,max_balance", "1,KES,-1000,issuer,", f"2,KES,1000,wallet,{max_balance}"]
        print(*rows, sep="\n", file=accounts_file, flush=True)
        with start_cluster(accounts=f"--accounts-file={accounts_file.name}"):
            submit_transfer(5)
            directory = create_client_directory("settlement")
            result = run_command("export", "statement", "--output=statement.csv", directory=directory, check=False)
    return [f"the export exited with status {result.returncode}: {result.stderr.strip()}"] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
