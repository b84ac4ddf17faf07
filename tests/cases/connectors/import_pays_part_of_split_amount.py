"""An import must not pay the first group of an unquoted amount with a comma, whatever the lengths of its groups.

The triggers are `1,50,000`, in South Asian grouping, and `2750,00`, with a decimal comma. `--control` has no comma.
"""

from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, run_json, start_cluster

# The optional columns, the amount's text and its value.
AMOUNTS = [(",code,reference", "1,50,000", 150_000), (",reference", "2750,00", 275_000)]


def find_faults():
    faults = []
    with start_cluster():
        for account, (columns, text, amount) in enumerate(AMOUNTS, 2):
            values = f"{amount}{',' * columns.count(',')}" if IS_CONTROL else text
            Path("payroll.csv").write_text(f"debit,credit,amount{columns}\n1,{account},{values}\n")
            run_command("import", "transfers", "payroll.csv", f"--batch={account}", check=IS_CONTROL)
            paid_amount = int(run_json("balance", account)["balance"]) - 1_000_000
            if paid_amount not in (0, amount):
                faults.append(f"the amount {text} paid {paid_amount}, expected a refusal")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
