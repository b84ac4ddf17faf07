"""`recover` must not advise giving up the blocks of a whole log.

Trigger: an idle log advances during dry runs of `recover`, and the nodes offer the state of a new head late.
With `--control` the log has stopped.
"""

from case_support import IS_CONTROL, run_case
from storage_support import create_cluster

NODE = "verifier-3"
RUN_COUNT = 60


def find_faults():
    with create_cluster(sequencer_count=1, observer_count=1) as cluster:
        cluster.start_all()
        for name in ["verifier-2", NODE] if IS_CONTROL else [NODE]:
            cluster.stop_process(name)
        results = [cluster.run_command("recover", NODE, check=False) for _ in range(RUN_COUNT)]
    errors = [result.stdout + result.stderr for result in results]
    print(errors[-1])
    faults = [error.strip().splitlines()[-1] for error in errors if "no log holds heights" in error]
    assert faults or all("needs no recovery" in error for error in errors), errors
    return [f"{len(faults)} of {RUN_COUNT} runs say: {faults[0]}"] if faults else []


if __name__ == "__main__":
    run_case(find_faults)
