"""An import must not pay 2 for the unquoted amount `2,750`.

The trigger is the row `1,2,2,750` under a header that ends in `reference`. `--control` has `1,2,2750,`.
"""

from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, run_json, start_cluster


def find_faults():
    with start_cluster():
        row = "1,2,2750," if IS_CONTROL else "1,2,2,750"
        Path("payroll.csv").write_text(f"debit,credit,amount,reference\n1,3,900,JAN-1\n{row}\n")
        run_command("import", "transfers", "payroll.csv", "--batch=january", check=IS_CONTROL)
        paid_amount = int(run_json("balance", 2)["balance"]) - 1_000_000
    return [] if paid_amount in (0, 2750) else [f"account 2 received {paid_amount}, expected 2750 or a refusal"]


if __name__ == "__main__":
    run_case(find_faults)
