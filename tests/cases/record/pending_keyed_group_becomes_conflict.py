"""A keyed group that was `pending` for capacity must not be a `conflict` with itself, nor change a final status.

The group has a payment without an id, which the payer cannot afford, and a fee with the caller's id. It is `pending`
while the capacity for keys is full, and is repeated after the capacity is raised, and again after a top-up.
With --control the caller also gives the payment an id.
"""

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results


def set_key_capacity(cluster, max_keys):
    proposal, approval = (cluster.directory / f"{name}-{max_keys}.json" for name in ("proposal", "approval"))
    names = [f"--name={name}" for name in cluster.nodes if name.startswith("verifier")]
    cluster.run_command("epoch", "propose", f"--limit=max_keys={max_keys}", "--output", proposal)
    cluster.run_command("epoch", "approve", proposal, *names, "--output", approval)
    cluster.run_command("epoch", "submit", proposal, approval)


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        set_key_capacity(cluster, 1)
        cluster.submit_operations([build_transfer(None, 1, idempotency_key="other")])
        payment_id, amount = cluster.generate_id() if IS_CONTROL else None, cluster.read_balance(1) + 1
        payment = build_transfer(payment_id, amount, idempotency_key="order-17", linked=True)
        request = [payment, build_transfer(cluster.generate_id(), 1)]
        print("capacity full:", full := describe_results(cluster.submit_operations(request)))
        if full != ["pending", "pending"]:
            raise RuntimeError(f"the request returned {full} at a full capacity, expected pending")
        set_key_capacity(cluster, 1000)
        print("capacity raised:", first := describe_results(cluster.submit_operations(request)))
        cluster.submit_operations([build_transfer(cluster.generate_id(), 10, debit="3", credit="1")])
        print("after a top-up:", second := describe_results(cluster.submit_operations(request)))
    faults = []
    if not first[0].startswith("rejected insufficient_funds"):
        faults.append(f"the repeat returned {first}, expected insufficient_funds")
    if second != first:
        faults.append(f"the final answer {first} became {second}")
    return faults


run_case(find_faults)
