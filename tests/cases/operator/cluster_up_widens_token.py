"""`cluster up` must keep the scopes that an operator gave a token, and the permissions of the gateway's key.

Trigger: the token `client` is created again with the scopes read, relay, submit and monitor. `--control` omits monitor.
"""

import tomllib

from case_support import IS_CONTROL, run_case
from operator_support import start_cluster


def find_faults():
    with start_cluster() as cluster:
        cluster.run_command("signer", "set-permissions", "1", "--permissions=transfer,debit-issuer")
        cluster.run_command("token", "revoke", "client")
        scopes = "read,relay,submit" if IS_CONTROL else "read,relay,submit,monitor"
        (cluster.path / "client/token").write_text(
            cluster.run_command("token", "create", "client", "--scopes", scopes).stdout
        )
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        added_scopes = set(
            tomllib.loads((cluster.path / "tokens.toml").read_text())["tokens"]["client"]["scopes"]
        ) - set(scopes.split(","))
        permissions = cluster.run_json_command("signer", "list")["signers"][1]["permissions"]
        if added_scopes or "freeze" in permissions:
            return [f"cluster up gave the token {sorted(added_scopes)}, and the gateway's key now has {permissions}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
