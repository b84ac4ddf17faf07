"""Like `k38_observer_down_keeps_pruned_id_pending`, after every other process has restarted.

None of them has then seen where that observer's log begins.
"""

from case_support import run_case
from k38_observer_down_keeps_pruned_id_pending import find_faults

IS_EXPECTED_TO_FAIL = True

if __name__ == "__main__":
    run_case(lambda: find_faults(restarts_gateway=True, restarts_nodes=True))
