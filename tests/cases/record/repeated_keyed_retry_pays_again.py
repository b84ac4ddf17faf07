"""A keyed request that was answered `committed` must not pay again when it is repeated with the same ids.

Hour 0: the key pays. Hour 20: a retry with its own id, 70 s old as after an outage, gets the first result.
Hour 25: the identical retry is sent again. With --control the retry's id is current at hour 20. It needs libfaketime.
"""

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results

REQUIREMENTS = ["libfaketime"]
HOUR = 3600
# The offset of the retry's id from the cluster's time, in seconds, by idempotency key.
ID_TIME_OFFSETS = {"late-id": 0, "fast-clock": 0} if IS_CONTROL else {"late-id": -70, "fast-clock": 6}


def find_faults():
    faults = []
    with create_cluster() as cluster:
        cluster.start_all()
        for key in ID_TIME_OFFSETS:
            cluster.submit_operations([build_transfer(cluster.generate_id(), idempotency_key=key)])
        expected_balance = cluster.read_balance(2)
        cluster.restart_later(20 * HOUR)
        retries, first_answers = {}, {}
        for key, time_offset in ID_TIME_OFFSETS.items():
            retries[key] = [build_transfer(cluster.generate_id(time_offset), idempotency_key=key)]
            first_answers[key] = describe_results(cluster.submit_operations(retries[key]))
        if cluster.read_balance(2) != expected_balance:
            faults.append("a retry within the key period paid")
        cluster.restart_later(5 * HOUR)
        for key, retry in retries.items():
            print(f"{key}: hour 20 {first_answers[key]}, hour 25 {describe_results(cluster.submit_operations(retry))}")
        if (balance := cluster.read_balance(2)) != expected_balance:
            faults.append(f"requests that repeat their ids paid again: balance {balance}, expected {expected_balance}")
    return faults


run_case(find_faults)
