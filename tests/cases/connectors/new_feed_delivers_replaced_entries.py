"""A feed, `cutoff` and `audit` that start after a restore must answer from the cluster's log.

The trigger is one honest observer that still runs with the replaced log, and reaches no peer. --control stops it.
"""

import json

from case_support import run_case
from connectors_support import run_command
from isolated_observer_support import LOST_AMOUNT, start_restored_cluster

NEEDS_IDLE_CORES = True

# A command chooses its first node at random.
RUN_COUNT = 60


def find_faults():
    with start_restored_cluster() as (_, lost_payment):
        outputs = [run_command("feed", "--once", check=False).stdout.splitlines() for _ in range(RUN_COUNT)]
        wrong_count = sum(any(json.loads(line)["amount"] == str(LOST_AMOUNT) for line in lines) for lines in outputs)
        audits = [run_command("audit", check=False) for _ in range(RUN_COUNT)]
        verdicts = [audit.stderr.strip().splitlines()[-1] for audit in audits if "log is invalid" in audit.stderr]
        cutoffs = [
            run_command("cutoff", f"height:{lost_payment['height']}", check=False).stdout for _ in range(RUN_COUNT)
        ]
    faults = [f"{wrong_count} of {RUN_COUNT} new feeds printed the dropped payment"] if wrong_count else []
    if not (any(outputs) and any(cutoffs) and any(audit.returncode == 0 for audit in audits)):
        faults.append("a command failed in every run")
    if len(set(filter(None, cutoffs))) > 1:
        faults.append(f"`cutoff` gave two different blocks for height {lost_payment['height']}")
    return faults + ([f"{len(verdicts)} of {RUN_COUNT} audits said {verdicts[0]!r}"] if verdicts else [])


if __name__ == "__main__":
    run_case(find_faults)
