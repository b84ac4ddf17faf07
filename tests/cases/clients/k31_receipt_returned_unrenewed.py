"""`renew_receipt` must return a receipt that is valid under the latest epoch, or fail.

After a verifier gets a new key, a proxy in front of the gateway withholds the epoch proofs. The client has no
checkpoint, and also has the URLs of all nodes. With --control, the proxy withholds nothing.
"""

import struct

from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, run_command, start_cluster, start_proxy

EPOCH_PROOFS_QUERY_TAG = 17


def find_faults(is_control):
    from attestlog import Genesis, ProofVerifier, UnavailableError, UnconfirmedError, create_transfer

    def handle_request(method, path, headers, body):
        # The body is min_height u64, the tag and from_epoch u64.
        if path.startswith("/v1/query") and body[8] == EPOCH_PROOFS_QUERY_TAG and not is_control:
            body = body[:9] + struct.pack("<Q", 1)
        return forward_request(status["gateway_url"], method, path, headers, body)

    with start_cluster() as status, start_proxy(handle_request) as proxy_url:
        nodes = {"node_urls": [node["url"] for node in status["nodes"]], "node_token": status["token"]}
        client = create_client(status, gateway_urls=[proxy_url], timeout=5, **nodes)
        receipt = client.submit_operation(create_transfer(1, 2, 100)).receipt
        run_command("cluster", "rekey", "verifier-0")
        direct_client = create_client(status)
        direct_client.read_head()
        verifier = ProofVerifier(Genesis.load_file("cluster/genesis.json"), epoch_proofs=direct_client.epoch_proofs)
        try:
            renewed = client.renew_receipt(receipt)
        except UnavailableError:
            return []
        try:
            verifier.verify_receipt(renewed)
        except UnconfirmedError:
            return ["renew_receipt succeeded, but its result is unconfirmed"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
