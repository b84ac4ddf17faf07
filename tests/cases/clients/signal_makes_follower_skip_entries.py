"""A follower whose `next` was interrupted by a signal must not skip an entry.

SIGALRM raises an exception while the program is inside the follower's `next`, which has no timeout of its own. The
program then calls `next` again. With --control, the handler raises nothing.
"""

import signal
import traceback

from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster

ENTRY_COUNT = 50_000
ALARM_INTERVAL_SECONDS = 0.1


def find_faults(is_control):
    from attestlog import create_transfer

    def handle_alarm(_, frame):
        if not is_control and any(outer.f_code.co_name == "__next__" for outer, _ in traceback.walk_stack(frame)):
            raise TimeoutError

    skipped_count = interruption_count = 0
    with start_cluster() as status:
        client = create_client(status)
        client.submit_operations([create_transfer(1, 2, 1) for _ in range(ENTRY_COUNT + 100)])
        signal.signal(signal.SIGALRM, handle_alarm)
        signal.setitimer(signal.ITIMER_REAL, ALARM_INTERVAL_SECONDS, ALARM_INTERVAL_SECONDS)
        try:
            for _ in range(10):
                follower = client.follow_log(0)
                while (expected_position := follower.cursor.position) < ENTRY_COUNT:
                    try:
                        skipped_count += next(follower).position - expected_position
                    except TimeoutError:
                        interruption_count += 1
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    return (
        [f"{interruption_count} interruptions made the follower skip {skipped_count} entries"] if skipped_count else []
    )


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
