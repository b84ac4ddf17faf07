"""A cluster whose time jumps forward, and every interface through which a request can be repeated."""

import json
import threading
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from uuid import UUID, uuid4

from attestlog import Genesis, Signer, create_hold, create_transfer
from drivers import LANGUAGES, Driver
from operation_requests import read_account, send_operations
from test_clocks import CLIENT, HOUR, SERVERS, VERIFIERS, ShiftedCluster

from harness.cluster import GATEWAY
from harness.workload import generate_id

DAY = 24 * HOUR
AMPLE_CAPACITY = 1_000_000
WALLET_FUNDS = 100


@dataclass
class Request:
    payer: str
    key: str | None
    # In the form of the JSON API. Each moves or holds 1.
    operations: list[dict]
    # Like the other times here, in seconds after the true time.
    id_offsets: list[float]
    first_offset: float
    is_funded: bool = True
    # The status or reason, and the position, of each member.
    answer: list[tuple] | None = None


class RetryCluster(ShiftedCluster):
    offset = 0

    def advance_time(self, seconds):
        self.offset += seconds
        self.stop_servers(SERVERS)
        self.shift_clocks([*SERVERS, CLIENT], self.offset)
        for name in SERVERS:
            self.get_node_path(name, "clock.toml").unlink(missing_ok=True)
        self.restart_servers(SERVERS)

    def set_limits(self, limits):
        proposal, approval = f"proposal-{uuid4()}.json", f"approval-{uuid4()}.json"
        for command in [
            ["propose", *(f"--limit={name}={value}" for name, value in limits.items()), "--output", proposal],
            ["approve", proposal, *(f"--name={name}" for name in VERIFIERS), "--output", approval],
            ["submit", proposal, approval],
        ]:
            result = self.run_client("epoch", *command)
            assert result.returncode == 0, result.stderr


def summarize_results(results):
    return [(result.get("reason", result["status"]), result.get("position")) for result in results]


def summarize_reply(status_code, reply):
    assert status_code in (200, 429, 503), reply
    return summarize_results(reply.get("results", [{"status": "pending"}]))


def submit_json(cluster, request, uses_header):
    first, *others = request.operations
    first = first if uses_header else first | {"idempotency_key": request.key}
    return summarize_reply(*send_operations(cluster, first, *others, key=request.key if uses_header else None))


def submit_command(cluster, request):
    [operation] = request.operations
    arguments = [operation["kind"], *(f"--{name}={operation[name]}" for name in ("id", "debit", "credit", "amount"))]
    arguments += [f"--idempotency-key={request.key}"] * bool(request.key)
    arguments += [f"--timeout-seconds={31 * DAY}"] * (operation["kind"] == "hold")
    result = cluster.try_command(*arguments, "--json")
    assert result.stdout, result.stderr
    return summarize_results([json.loads(result.stdout)])


def convert_operation(fields):
    create = partial(create_hold, timeout_seconds=31 * DAY) if fields["kind"] == "hold" else create_transfer
    return create(int(fields["debit"]), 1, 1, linked=fields["linked"])._replace(id=UUID(fields["id"]))


def submit_envelope(cluster, signer, request):
    envelope = signer.sign_envelope(list(map(convert_operation, request.operations)))
    status_code, _, reply = cluster.send_raw_request(GATEWAY, "/v1/envelopes", {"envelope": envelope.hex()})
    return summarize_reply(status_code, json.loads(reply))


def submit_through_client(client, lock, request):
    with lock:
        outcomes = client.submit(*map(convert_operation, request.operations), key=request.key or "", timeout=30)
    return [(outcome.reason or outcome.status, outcome.position) for outcome in outcomes]


def create_interfaces(cluster, drivers):
    """Returns functions that take a `Request` and return its answer."""
    genesis, key_path = Genesis.load_file(cluster.directory / "genesis.json"), cluster.directory / "client/operator.key"
    operator_signer = Signer.load_file(genesis, key_path)
    interfaces = {
        "envelope": partial(submit_envelope, cluster, operator_signer),
        "header": partial(submit_json, cluster, uses_header=True),
        "field": partial(submit_json, cluster, uses_header=False),
        "command": partial(submit_command, cluster),
    }
    operator = f"{operator_signer.index}:{key_path.read_text().strip()}"
    for driver in drivers:
        lock = threading.Lock()
        for name, signer in [(driver.language, ""), (f"{driver.language} with a signer", operator)]:
            client = driver.create_client(
                cluster.urls[GATEWAY], genesis=genesis, tokens=(cluster.token, ""), signer=signer
            )
            interfaces[name] = partial(submit_through_client, client, lock)
    return interfaces


def can_submit(interface_name, request):
    """A command takes one operation, and `Signer.sign_envelope` takes no key."""
    return {"command": len(request.operations) == 1, "envelope": not request.key}.get(interface_name, True)


def create_member(kind, payer, id_offset, linked=False):
    fields = {"kind": kind, "id": generate_id(id_offset), "debit": payer, "credit": 1, "amount": 1, "linked": linked}
    return fields | ({"timeout_seconds": 31 * DAY} if kind == "hold" else {})


def count_payments(cluster, request):
    balance, held = map(int, read_account(cluster, request.payer, "balance", "held"))
    return WALLET_FUNDS * request.is_funded - balance + held


@contextmanager
def start_retry_cluster(working_directory, options=("--verifiers=4", "--accounts=10")):
    """Yields a cluster and a driver for each language. Run `cluster down` before the first `advance_time`."""
    with RetryCluster(working_directory) as cluster:
        drivers = [Driver(language) for language in LANGUAGES]
        for driver in drivers:
            cluster.callback(driver.kill_process)
        cluster.start_nodes("--sequencers=2", "--observers=0", *options)
        yield cluster, drivers
