"""Like `k38_observer_down_keeps_pruned_id_pending`, with a gateway that has not seen where that observer's log begins.

The verifiers have seen it.
"""

from case_support import run_case
from k38_observer_down_keeps_pruned_id_pending import find_faults

if __name__ == "__main__":
    run_case(lambda: find_faults(restarts_gateway=True))
