"""A retry whose first attempt every node has pruned must be `unknown` in the Python client, as it is over HTTP.

With --control the payment has no idempotency key.
"""

import uuid

from case_support import IS_CONTROL, run_case, wait_until
from record_support import build_transfer, create_cluster, describe_results
from retention_settings import format_retention

RETENTION_SETTINGS = "worker_threads = 1\n" + format_retention("8s") + "tuning.snapshot_interval_entries = 3000\n"


def find_faults():
    import attestlog

    with create_cluster("--id-window-after=4s", "--id-window-before=2s") as cluster:
        for name in cluster.nodes:
            (cluster.directory / "nodes" / name / "node.toml").write_text(RETENTION_SETTINGS)
        cluster.start_all()
        key = None if IS_CONTROL else "order-17"
        payment = build_transfer(cluster.generate_id(), idempotency_key=key)
        height = cluster.submit_operations([payment])[0]["height"]
        # A node keeps 512 blocks in memory, even if it has pruned them.
        for _ in range(512):
            cluster.submit_operations([build_transfer(cluster.generate_id(), 1)])

        def is_pruned(name):
            cluster.submit_operations([build_transfer(cluster.generate_id(), 1)])
            lookup = cluster.send_request(name, f"/v1/transfers/{payment['id']}")[1]
            return lookup.get("status") == "unknown" and cluster.send_request(name, f"/v1/blocks/{height}")[0] == 503

        for name in cluster.nodes:
            wait_until(lambda: is_pruned(name), 90, f"{name} has pruned the payment")
        print("HTTP:", describe_results(cluster.submit_operations([payment])))
        genesis = attestlog.Genesis.load_file(cluster.directory / "genesis.json")
        gateway_url = f"http://127.0.0.1:{cluster.ports['gateway']}"
        with attestlog.Client(genesis, gateway_urls=[gateway_url], gateway_token=cluster.token, timeout=12) as client:
            operation = attestlog.create_transfer(1, 2, 100)._replace(id=uuid.UUID(payment["id"]))
            outcome = client.submit_operation(operation, idempotency_key=key)
        print("Python:", outcome.status, outcome.reason)
    return [f"the Python client reports pending: {outcome.detail}"] if outcome.status == "pending" else []


run_case(find_faults)
