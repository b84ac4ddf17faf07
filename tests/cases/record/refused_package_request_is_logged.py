"""A request that gets a 4xx must have submitted nothing.

A token with only `submit` sends [payment, fee] through the Python client, and the fee has the id of an earlier freeze.
With --control the second member is itself a freeze, which gets 403 for its scope.
"""

import uuid

from case_support import IS_CONTROL, run_case
from record_support import create_cluster, describe_results


def find_faults():
    import attestlog

    with create_cluster() as cluster:
        token = cluster.run_command("token", "create", "backend", "--scopes=submit").stdout.strip()
        cluster.start_all()
        freeze_id = cluster.submit_operations([{"kind": "freeze", "id": cluster.generate_id(), "account": "9"}])[0][
            "id"
        ]
        genesis = attestlog.Genesis.load_file(cluster.directory / "genesis.json")
        gateway_url = f"http://127.0.0.1:{cluster.ports['gateway']}"
        with attestlog.Client(genesis, gateway_urls=[gateway_url], gateway_token=token, timeout=12) as client:
            payment = attestlog.create_transfer(1, 2, 100, linked=True)
            fee = attestlog.create_transfer(1, 2, 1)._replace(id=uuid.UUID(freeze_id))
            try:
                client.submit_operations([payment, attestlog.create_freeze(8) if IS_CONTROL else fee])
                return []
            except attestlog.RequestError as error:
                print("refused:", str(error)[:8])
        lookup = cluster.send_request("gateway", f"/v1/transfers/{payment.id}")[1]
    return [f"the refused payment is in the log: {describe_results([lookup])}"] if "position" in lookup else []


run_case(find_faults)
