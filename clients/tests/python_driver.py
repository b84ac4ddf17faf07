"""Runs the commands of the shared client suite with the Python client. drivers.py defines them."""

import itertools
import json
import sys

import attestlog
from attestlog import Client, Cursor, Genesis, ProofVerifier, RequestError, Signer, deserialize_operations

ERROR_NAMES = {
    ValueError: "invalid",
    RequestError: "refused",
    attestlog.UnavailableError: "unavailable",
    attestlog.LogDivergedError: "diverged",
    attestlog.VerificationError: "verification",
    attestlog.UnconfirmedError: "unconfirmed",
}
clients = []


def open_client(genesis_text, gateway_urls, gateway_token, node_urls, node_token, signer, epoch_proofs, checkpoint):
    genesis, (index, _, seed) = Genesis.parse_document(json.loads(genesis_text)), signer.partition(":")
    trust = {"epoch_proofs": bytes.fromhex(epoch_proofs) or None, "checkpoint": checkpoint or None}
    client = Client(
        genesis,
        gateway_urls=gateway_urls.split(),
        gateway_token=gateway_token,
        node_urls=node_urls.split(),
        node_token=node_token,
        signer=Signer(genesis, bytes.fromhex(seed), int(index)) if seed else None,
        **trust,
    )
    clients.append((client, ProofVerifier(genesis, **trust)))
    return [len(clients) - 1]


def run_command(command, index, timeout_ms, argument, option=""):
    (client, verifier), timeout = clients[int(index)], int(timeout_ms) / 1000
    match command:
        case "submit":
            operations, key = deserialize_operations(argument), option or None
            return map(describe_outcome, client.submit_operations(operations, idempotency_key=key, timeout=timeout))
        case "look_up":
            return map(describe_outcome, client.look_up_outcomes(deserialize_operations(argument), timeout=timeout))
        case "read_balance":
            try:
                return [client.read_account(int(argument), timeout=timeout).balance]
            except RequestError as error:
                if error.status_code != 404:
                    raise
                return [""]
        case "get_trust":
            return [client.epoch_proofs.hex(), client.checkpoint]
        case "verify_receipt":
            return [verifier.verify_receipt(bytes.fromhex(argument)).position]
        case "renew_receipt":
            return [client.renew_receipt(bytes.fromhex(argument), timeout=timeout).hex()]
        case "follow":
            follower = client.follow_log(cursor=Cursor.deserialize(argument))
            positions = [entry.position for entry in itertools.islice(follower, int(option))]
            return [follower.cursor.serialize(), *positions]


def describe_outcome(outcome):
    position, receipt = (outcome.entry.position, outcome.receipt.hex()) if outcome.entry else ("", "")
    return f"{outcome.id},{outcome.status},{outcome.reason or ''},{position},{receipt}"


for line in sys.stdin:
    fields = line.removesuffix("\n").split("\t")
    try:
        print("ok", *(open_client(*fields[1:]) if fields[0] == "open" else run_command(*fields)), sep="\t", flush=True)
    except tuple(ERROR_NAMES) as error:
        print(ERROR_NAMES[type(error)], error, sep="\t", flush=True)
