"""A server must refuse a TLS private key that other users can access, as it refuses every other secret.

`--control` gives that mode to `gateway.key` instead. Needs the `openssl` command.
"""

from case_support import IS_CONTROL, run_case
from guards_support import enable_gateway_tls, start_cluster

REQUIREMENTS = ["openssl"]


def find_faults():
    with start_cluster() as cluster:
        _, key_path = enable_gateway_tls(cluster)
        secret_path = cluster.directory / "gateway/gateway.key" if IS_CONTROL else key_path
        secret_path.chmod(0o666)
        result = cluster.run_command("cluster", "start", "gateway", check=False)
        if result.returncode == 0:
            return [f"the gateway started with mode 0666 on {secret_path.name}"]
        if "mode 0666" not in result.stderr:
            raise RuntimeError(result.stderr)
        return []


if __name__ == "__main__":
    run_case(find_faults)
