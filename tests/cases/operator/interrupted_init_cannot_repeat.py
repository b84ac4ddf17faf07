"""An `init` that failed before it wrote the genesis must succeed once the cause is removed.

Trigger: the data directory of the third node cannot be created at the first attempt. `--control` has no such failure.
"""

import tempfile

from case_support import IS_CONTROL, find_binary, run_case
from operator_support import Cluster


def find_faults():
    with tempfile.TemporaryDirectory() as root:
        cluster = Cluster(root, find_binary())
        names = ["verifier-0", "verifier-1", "verifier-2", "verifier-3", "sequencer-0", "sequencer-1"]
        (cluster.root / "hosts.csv").write_text("name,host\n" + "".join(f"{name},127.0.0.1\n" for name in names))

        def run_init():
            return cluster.run_command("init", "--hosts=hosts.csv", "--accounts=10", check=False)

        if not IS_CONTROL:
            path = cluster.path / "data/verifier-2"
            path.parent.mkdir(parents=True)
            path.touch()
            assert run_init().returncode != 0
            path.unlink()
        result = run_init()
        return [f"the second init fails: {result.stderr.strip()}"] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
