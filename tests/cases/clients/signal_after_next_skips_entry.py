"""A follower whose `next` call raised a signal handler's exception must not skip an entry.

SIGALRM is the timeout of `next(follower)`: its handler raises only during that call. The program then calls `next`
again. With --control, the handler raises nothing.
"""

import signal

from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster

IS_EXPECTED_TO_FAIL = True
ENTRY_COUNT = 50_000
ALARM_INTERVAL_SECONDS = 0.05


def find_faults():
    from attestlog import create_transfer

    def handle_alarm(*_):
        nonlocal is_reading
        if is_reading and not IS_CONTROL:
            is_reading = False
            raise TimeoutError

    is_reading, skipped_count, interruption_count = False, 0, 0
    with start_cluster() as status:
        client = create_client(status)
        client.submit_operations([create_transfer(1, 2, 1) for _ in range(ENTRY_COUNT + 100)])
        signal.signal(signal.SIGALRM, handle_alarm)
        signal.setitimer(signal.ITIMER_REAL, ALARM_INTERVAL_SECONDS, ALARM_INTERVAL_SECONDS)
        try:
            for _ in range(30):
                follower, expected_position = client.follow_log(0), 0
                while expected_position < ENTRY_COUNT and interruption_count < 600 and not skipped_count:
                    try:
                        is_reading = True
                        entry = next(follower)
                        is_reading = False
                    except TimeoutError:
                        interruption_count += 1
                        continue
                    skipped_count += entry.position - expected_position
                    expected_position = entry.position + 1
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    return [f"{interruption_count} interruptions skipped {skipped_count} entries"] if skipped_count else []


if __name__ == "__main__":
    run_case(find_faults)
