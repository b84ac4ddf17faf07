"""`cluster rekey` must keep a symbolic link `node.key`, and erase the retired key.

Trigger: `node.key` is a symbolic link, as docs/configuration.md allows. `--control` uses a regular file.
"""

from case_support import IS_CONTROL, run_case
from operator_support import start_cluster


def find_faults():
    with start_cluster() as cluster:
        path = cluster.path / "nodes/verifier-0/node.key"
        target, retired_key = path if IS_CONTROL else cluster.root / "verifier-0.key", path.read_text()
        if not IS_CONTROL:
            path.rename(target)
            path.symlink_to(target)
        if cluster.run_command("cluster", "rekey", "verifier-0", check=IS_CONTROL).returncode != 0:
            return []
        if target.read_text() == retired_key:
            return [f"the link's target still holds the retired key; node.key is a symbolic link: {path.is_symlink()}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
