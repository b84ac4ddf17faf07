"""A TLS private key that an operator pastes into gateway.toml must not appear in the gateway's error.

With --control, the setting names a missing file.
"""

import json

from case_support import IS_CONTROL, run_case
from guards_support import enable_gateway_tls, start_cluster

REQUIREMENTS = ["openssl"]


def find_faults():
    faults = []
    with start_cluster() as cluster:
        certificate_path, key_path = enable_gateway_tls(cluster)
        key_text = key_path.read_text()
        value = json.dumps(f"{key_path}.missing" if IS_CONTROL else key_text)
        # The second name is unknown, so the parser quotes its line.
        for name in ("tls_private_key", "tls_key"):
            settings = f'[http]\ntls_certificate = "{certificate_path}"\n{name} = {value}\n'
            (cluster.directory / "gateway/gateway.toml").write_text(settings)
            if key_text.splitlines()[1] in cluster.run_command("gateway", check=False, timeout=10).stderr:
                faults.append(f"the error for {name} quotes the private key")
    return faults


run_case(find_faults)
