"""While the observer that holds a payment is down, a package must answer PENDING as the gateway does, and not UNKNOWN.

The verifiers and sequencers have pruned the payment. The trigger is that the client also has the URL of one verifier.
With --control, it has only the gateway's.
"""

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    run_command,
    run_json,
    send_request,
    start_cluster,
    wait_for_pruning,
)


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        names = [node["name"] for node in status["nodes"] if node["name"] != "observer-0"]
        enable_retention(names)
        status = run_json("cluster", "status")
        client = attestlog.Client(
            attestlog.Genesis.load_file("cluster/genesis.json"),
            gateway_urls=[status["gateway_url"]],
            gateway_token=status["token"],
            node_urls=[] if IS_CONTROL else [status["nodes"][0]["url"]],
            node_token=status["token"],
            timeout=8,
        )
        payment = attestlog.create_transfer(1, 2, 500)
        height = client.submit_operation(payment).entry.height
        # Nodes keep their last 512 blocks in memory.
        while client.verified_height < height + 600:
            client.submit_operations([attestlog.create_transfer(3, 4, 1) for _ in range(10)])
        wait_for_pruning(status, names, height + 600)
        run_command("cluster", "stop", "observer-0")
        gateway_reply = send_request(status["gateway_url"], f"/v1/transfers/{payment.id}", status["token"])
        assert gateway_reply[1].get("status") != "unknown", gateway_reply
        outcomes = {"lookup": client.look_up_outcomes([payment])[0], "retry": client.submit_operation(payment)}
        return [
            f"the {name} of a committed payment gave UNKNOWN ({outcome.reason}), and the gateway {gateway_reply[0]}"
            for name, outcome in outcomes.items()
            if outcome.status is attestlog.Status.UNKNOWN
        ]


if __name__ == "__main__":
    run_case(find_faults)
