"""No log level may print an API token.

Runs `audit --url` with `RUST_LOG=trace`. `--control` uses `debug`.
"""

import os

from case_support import IS_CONTROL, run_case
from guards_support import start_cluster


def find_faults():
    with start_cluster() as cluster:
        os.environ["RUST_LOG"] = "debug" if IS_CONTROL else "trace"
        log_text = cluster.run_command("audit", f"--url={cluster.gateway_url}").stderr
        del os.environ["RUST_LOG"]
        # A hexadecimal dump ends each line with 16 characters of text.
        dumped_text = "".join(line.split()[-1] for line in log_text.splitlines() if line.strip())
        return ["standard error holds the whole token"] if cluster.token in log_text + dumped_text else []


if __name__ == "__main__":
    run_case(find_faults)
