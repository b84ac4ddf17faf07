"""Like `k38_observer_down_keeps_pruned_id_pending`, with a gateway that has not seen where that observer's log begins.

The same holds if the observer stops within 2 s of its pruning. Such a gateway cannot rule out that it holds the id.
"""

from case_support import run_case
from k38_observer_down_keeps_pruned_id_pending import find_faults

IS_EXPECTED_TO_FAIL = True

if __name__ == "__main__":
    run_case(lambda: find_faults(restarts_gateway=True))
