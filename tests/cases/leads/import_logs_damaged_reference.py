"""`import` must refuse a `reference` that a spreadsheet has rounded, or that a truncated file has shortened.

`--control` imports the intact files.
"""

from case_support import IS_CONTROL, run_case
from leads_support import create_cluster

REFERENCE = "254712345678"


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        faults = []
        for amount, (name, text) in enumerate([("rounded", "2.54712E+11\n"), ("truncated", REFERENCE[:7])], 100):
            text = f"{REFERENCE}\n" if IS_CONTROL else text
            (cluster.root / f"{name}.csv").write_text(f"debit,credit,amount,reference\n1,2,{amount},{text}")
            arguments = [f"{name}.csv", f"--batch={name}", "--expect-rows=1", f"--expect-total=XTS={amount}"]
            result = cluster.run_command("import", "transfers", *arguments, check=IS_CONTROL)
            if result.returncode == 0 and text.strip() != REFERENCE:
                entry = cluster.send_request("gateway", "/v1/accounts/1/history")[1]["entries"][-1]
                faults.append(f"the {name} reference {text.strip()} was paid and logged as {entry['reference']}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
