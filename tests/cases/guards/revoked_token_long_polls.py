"""A long poll must deliver nothing that became final after `token revoke` returned.

Polls a balance on the client port, and `/v1/status` over HTTP. `--control` polls only `/v1/accounts` over HTTP.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from guards_support import Cluster, create_transfer, start_cluster

ATTEMPT_COUNT = 6
MAX_LATE_REVOCATION_COUNT = 6
BLOCK_COUNT = 12


def find_faults():
    client_port_count = http_count = index = late_revocation_count = 0
    path = "/v1/accounts/1" if IS_CONTROL else "/v1/status"
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        client = Cluster(cluster.directory.parent / "client-host")
        (client.directory / "client").mkdir(parents=True)
        (client.directory / "client/token").touch(mode=0o600)
        for name in ("genesis.json", "addresses.toml"):
            shutil.copy(cluster.directory / name, client.directory)
        while index < ATTEMPT_COUNT:
            token = cluster.create_token("leaked", "read")
            (client.directory / "client/token").write_text(token)
            min_height = cluster.send_request("/v1/status?fresh=true")[1]["height"] + BLOCK_COUNT
            http_poll = executor.submit(cluster.send_request, f"{path}?min_height={min_height}", token=token)
            if not IS_CONTROL:
                command = executor.submit(client.run_command, "balance", 1, f"--min-height={min_height}", check=False)
            time.sleep(0.4 + 0.08 * index)
            cluster.run_command("token", "revoke", "leaked")
            if cluster.send_request("/v1/status?fresh=true")[1]["height"] >= min_height:
                # An idle log reaches that height in 2.4 s. The polls may then be answered, so they show nothing.
                if (late_revocation_count := late_revocation_count + 1) > MAX_LATE_REVOCATION_COUNT:
                    raise RuntimeError(f"height {min_height} was final before the revocation")
                continue
            for _ in range(BLOCK_COUNT):
                cluster.send_request("/v1/transfers", {"transfers": [create_transfer()]})
            http_count += http_poll.result()[0] == 200
            client_port_count += not IS_CONTROL and command.result().returncode == 0
            index += 1
    counts = {"the client port": client_port_count, path: http_count}
    return [
        f"{name} answered {count} of {ATTEMPT_COUNT} polls of a revoked token"
        for name, count in counts.items()
        if count
    ]


if __name__ == "__main__":
    run_case(find_faults)
