"""`--url` must trust every certificate of `--ca-file`, as curl does.

The gateway has the certificate of a plain `openssl req -x509`. `--control` uses one with `CA:FALSE`.
Needs the `openssl` command.
"""

import ssl
import urllib.request

from case_support import IS_CONTROL, run_case
from guards_support import enable_gateway_tls, start_cluster

REQUIREMENTS = ["openssl"]


def find_faults():
    with start_cluster() as cluster:
        options = ["-addext", "basicConstraints=critical,CA:FALSE"] if IS_CONTROL else []
        certificate_path, _ = enable_gateway_tls(cluster, *options)
        cluster.run_command("cluster", "up")
        cluster.refresh_status()
        context = ssl.create_default_context(cafile=certificate_path)
        urllib.request.urlopen(cluster.gateway_url + "/health/live", context=context).close()
        result = cluster.run_command(
            "audit", f"--url={cluster.gateway_url}", f"--ca-file={certificate_path}", check=False
        )
    if result.returncode != 0 and "certificate" not in result.stderr:
        raise RuntimeError(result.stderr)
    return [f"OpenSSL accepts the server, but the audit says: {result.stderr.strip()}"] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
