"""Like `restore_across_epoch_is_not_reported`, where the lost epoch change replaced the key of every node."""

from case_support import run_case, wait_until
from restore_across_epoch_is_not_reported import find_faults


def replace_keys(cluster):
    keys = {name: cluster.run_command("keygen", "--next", f"--name={name}").stdout for name in cluster.list_nodes()}
    cluster.change_epoch(*(f"--rekey={name}={key.strip()}" for name, key in keys.items()))
    wait_until(lambda: not list(cluster.path.rglob("next.key")), 60, "the replacement of node.key")


if __name__ == "__main__":
    run_case(lambda: find_faults(replace_keys))
