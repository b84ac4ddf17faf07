"""An export of past blocks needs no quorum, also through `--url` while applications retry their payments.

Half of the stake is killed. Two applications, each with its own token, repeat batches whose ids are too old for a
block. A third token exports past blocks through the gateway. With --control, nobody retries.
"""

import collections
import threading
import time

from case_support import BINARY, IS_CONTROL, run_case, run_program
from record_support import build_transfer, create_cluster

REQUESTS_PER_TOKEN = 8
ATTEMPT_COUNT = 4


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()

        def create_token(name, scopes):
            return cluster.run_command("token", "create", name, f"--scopes={scopes}").stdout.strip()

        tokens = [create_token(name, "submit") for name in ("app-1", "app-2")]
        token_path = cluster.directory / "auditor-token"
        token_path.touch(0o600)
        token_path.write_text(create_token("auditor", "read"))
        height = cluster.submit_operations([build_transfer(cluster.generate_id())])[0]["height"]
        time.sleep(1)
        cluster.kill_processes(["verifier-0", "verifier-1"])
        stop_event, retry_statuses = threading.Event(), collections.Counter()

        def repeat_batch(token):
            body = {"operations": [build_transfer(cluster.generate_id(-90)) for _ in range(20)]}
            while not stop_event.is_set():
                retry_statuses[cluster.send_request("gateway", "/v1/operations", body, token=token)[0]] += 1
                stop_event.wait(1)

        for token in [] if IS_CONTROL else tokens * REQUESTS_PER_TOKEN:
            threading.Thread(target=repeat_batch, args=[token], daemon=True).start()
        time.sleep(1)
        errors, url = [], f"http://127.0.0.1:{cluster.ports['gateway']}"
        arguments = ["export", "transfers", f"--url={url}", f"--token-file={token_path}", f"--to=height:{height}"]
        arguments.append(f"--genesis={cluster.directory}/genesis.json")
        for index in range(ATTEMPT_COUNT):
            start_time = time.monotonic()
            result = run_program([BINARY, *arguments, f"--output={cluster.directory}/export-{index}.csv"], check=False)
            print(f"status {result.returncode} after {time.monotonic() - start_time:.1f} s: {result.stderr[-350:]}")
            errors += [result.stderr] if result.returncode else []
        stop_event.set()
        print("status codes of the retries:", dict(retry_statuses))
    if any("429" not in error for error in errors):
        raise RuntimeError("an export failed for another reason")
    return [f"{len(errors)} of {ATTEMPT_COUNT} exports failed with 429"] if errors else []


run_case(find_faults)
