"""Batch names that differ only in letter case must name one batch.

A file is imported with `--pay-again` under the lower-case and then the upper-case spelling of a Turkish name.
`--control` uses the ASCII upper case.
"""

from case_support import IS_CONTROL, run_case
from leads_support import create_cluster


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()

        def read_balance():
            return int(cluster.send_request("gateway", "/v1/accounts/2")[1]["balance"])

        initial_balance = read_balance()
        for index, name in enumerate(["nisan", "NISAN" if IS_CONTROL else "N\u0130SAN"]):
            (cluster.root / "salary.csv").write_text("debit,credit,amount\n1,2,500\n")
            cluster.run_command("import", "transfers", "salary.csv", f"--batch={name}", "--pay-again", check=index == 0)
        paid_amount = read_balance() - initial_balance
        return [] if paid_amount == 500 else [f"the two spellings paid {paid_amount}, expected 500"]


if __name__ == "__main__":
    run_case(find_faults)
