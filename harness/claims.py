"""Indexes what clients sent and were told, so that one pass over the log can check it."""

import math
from array import array
from collections import Counter, defaultdict
from itertools import pairwise

from harness.check_chain import Chain, get_end_position
from harness.formats import Json, decode_absent_ids
from harness.model import Entry
from harness.receipts import OUTCOMES, ReceiptSummary
from harness.report import Report

Content = tuple[str, str, str, bool]
Group = tuple[tuple[str, Content], ...]


def get_content(transfer: Json) -> Content:
    return transfer["debit"], transfer["credit"], transfer["amount"], transfer["linked"]


def get_location(result: Json) -> Json:
    return {name: result[name] for name in ("id", "position", "height")}


class Claims:
    def __init__(self, chain: Chain, report: Report) -> None:
        self.chain = chain
        self.report = report
        self.end_position = get_end_position(chain.headers[-1])
        # By position: the hash of a receipt from `bench`, or 0. At 8 bytes each, an hour's receipts fit in memory.
        self.receipt_hashes = array("Q", [0]) * self.end_position
        # By position: the check's name, the source, and the fields that the entry must have.
        self.entry_claims: defaultdict[int, list[tuple[str, str, Json]]] = defaultdict(list)
        # By position: content that was answered with `conflict`, so the entry must differ from it.
        self.conflicts: defaultdict[int, list[Content]] = defaultdict(list)
        # By id: the height up to which the id has no outcome, and who said so.
        self.absences: dict[str, tuple[float, str]] = {}
        # By id: content that was sent and has no entry in `receipt_hashes`.
        self.other_submissions: defaultdict[str, set[Content]] = defaultdict(set)
        # By id: the server and the status code of a request that was answered with a 4xx, and so submitted nothing.
        self.refusals: dict[str, tuple[str, int]] = {}
        # By id: the linked groups in which it was sent to a gateway.
        self.sent_groups: defaultdict[str, set[Group]] = defaultdict(set)
        # The groups that a gateway said differ from the logged ones, and that gateway.
        self.differing_groups: dict[Group, str] = {}
        # The ids in requests to `/v1/operations`, which `check_operations` covers.
        self.operation_ids: set[str] = set()
        self.receipt_times_ms: set[int] = set()
        # The start and the end of the slowest transfers of `bench`, in milliseconds since its start.
        self.request_times_ms: list[tuple[int, int]] = []
        self.status_counts: Counter[str] = Counter()

    def add_receipts(self, summary: ReceiptSummary) -> None:
        for position, receipt_hash in zip(summary.positions, summary.hashes, strict=True):
            if position < self.end_position and self.receipt_hashes[position] in (0, receipt_hash):
                self.receipt_hashes[position] = receipt_hash
            else:
                message = f"the receipt for position {position} is beyond the log, or contradicts another"
                self.report.add_violation("acknowledged", message)
        self.report.checked_counts["acknowledged"] += len(summary.positions)
        for row in summary.other_rows:
            transfer = {"id": row.id, "debit": row.debit, "credit": row.credit, "amount": row.amount}
            result = {"id": row.id, "status": row.status, "position": row.position, "height": row.height}
            self.add_result("bench", transfer | {"linked": row.linked == "1"}, result)
        self.receipt_times_ms |= summary.times_ms
        self.request_times_ms += summary.finish_times_ms.items()
        self.status_counts.update(summary.status_counts)

    def add_submission(self, event: Json) -> None:
        transfers, results = event["transfers"], event["results"]
        is_expected_code = event["status_code"] in (0, 200, 429, 503)
        self.report.expect_true("valid_request", is_expected_code, "status", event["status_code"], "for", transfers[:3])
        if 400 <= event["status_code"] < 500 or event["status_code"] == 503:
            self.refusals |= {transfer["id"]: (event["server"], event["status_code"]) for transfer in transfers}
            self.report.checked_counts["refused"] += len(transfers)
            return
        pending_results = [{"id": transfer["id"], "status": "pending"} for transfer in transfers]
        ids = [[item["id"] for item in items] for items in (results or pending_results, transfers)]
        self.report.expect_equal("valid_request", ids[0], ids[1], "the order of the results")
        for transfer, result in zip(transfers, results or pending_results, strict=False):
            self.status_counts[f"gateway_{result['status']}"] += 1
            self.add_result(event["server"], transfer, result)
        group_ends = [index + 1 for index, transfer in enumerate(transfers) if not transfer["linked"]]
        for start, end in pairwise([0, *group_ends]):
            self.add_group(event["server"], transfers[start:end], (results or pending_results)[start:end])

    def add_group(self, source: str, transfers: list[Json], results: list[Json]) -> None:
        group = tuple((transfer["id"], get_content(transfer)) for transfer in transfers)
        for transfer in transfers:
            self.sent_groups[transfer["id"]].add(group)
        if any(result.get("group_differs") for result in results):
            self.differing_groups[group] = source
        self.add_unknown(source, results)
        statuses = {result["status"] for result in results}
        invites_new_id = statuses & {"rejected", "expired"}
        self.report.expect_true("linked_groups", not invites_new_id or invites_new_id == statuses, source, results)

    def check_differing_groups(self) -> None:
        """Call it after the last submission."""
        for group, source in self.differing_groups.items():
            has_other_group = any(len(self.sent_groups[transfer_id]) > 1 for transfer_id, _ in group)
            self.report.expect_true("linked_groups", has_other_group, source, "reported a difference for", group)

    def add_unknown(self, source: str, results: list[Json]) -> None:
        """`results` are those of one group, which share the status of a member that is older than the genesis."""
        if any(result.get("reason") == "before_genesis" for result in results):
            genesis_time_ms = self.chain.headers[0].timestamp_us // 1000
            old_ids = [item["id"] for item in results if int(item["id"].replace("-", "")[:12], 16) < genesis_time_ms]
            self.report.expect_true("expired", bool(old_ids), source, "reported as older than the genesis:", results)
            if len(results) == 1:
                self.add_absence(results[0]["id"], math.inf, source)

    def add_result(self, source: str, transfer: Json, result: Json) -> None:
        self.other_submissions[transfer["id"]].add(get_content(transfer))
        if result["status"] in OUTCOMES:
            self.add_entry_claim("acknowledged", source, transfer | {"reason": None} | result)
        elif result["status"] == "conflict" and result.get("group_differs"):
            if "position" in result:
                self.add_entry_claim("conflict", source, transfer | get_location(result))
        elif result["status"] == "conflict":
            self.add_entry_claim("conflict", source, get_location(result))
            self.conflicts[int(result["position"])].append(get_content(transfer))
        elif result["status"] == "expired":
            self.add_absence(transfer["id"], math.inf, source)

    def add_read(self, event: Json) -> None:
        server, height, reply = event["server"], event["height"], event["reply"]
        self.report.expect_true("min_height", height >= event["min_height"], event)
        self.report.expect_true("certified_reads", height <= self.chain.height, "beyond the final log:", event)
        if height > self.chain.height:
            return
        if event["kind"] == "status":
            self.chain.check_status(server, height, reply, self.report)
        elif event["kind"] == "block":
            self.report.expect_equal("agreement", f"/v1/blocks/{reply['height']}", event["path"], server)
            self.chain.check_block(server, reply, self.report)
        elif event["kind"] == "account":
            self.report.expect_equal("balance_reads", f"/v1/accounts/{reply['id']}", event["path"], server)
        elif event["kind"] == "hold":
            pass  # `check_ledger` compares it with the model.
        elif event["kind"] == "log":
            first_position = int(event["path"].partition("from=")[2].partition("&")[0])
            for position, entry in enumerate(reply["entries"], first_position):
                self.report.expect_equal("log_reads", entry["position"], position, server, event["path"])
                self.add_read_entry("log_reads", server, height, entry)
        else:
            for result in reply["results"]:
                if result["status"] in OUTCOMES:
                    self.add_read_entry("lookups", server, height, result)
                elif result["status"] == "unknown":
                    self.add_unknown(server, [result])
                elif result["id"] not in reply.get("unavailable", ()):
                    self.add_absence(result["id"], math.inf if result["status"] == "expired" else height, server)
            if reply.get("absence"):
                for transfer_id in decode_absent_ids(bytes.fromhex(reply["absence"])):
                    self.add_absence(transfer_id, math.inf, server)

    def add_read_entry(self, check: str, server: str, read_height: int, entry: Json) -> None:
        self.report.expect_true(check, entry["height"] <= read_height, server, "at", read_height, "returned", entry)
        self.add_entry_claim(check, server, {"reason": None} | entry)

    def add_entry_claim(self, check: str, source: str, fields: Json) -> None:
        if int(fields["position"]) >= self.end_position:
            self.report.expect_true(check, False, source, "returned an entry beyond the final log:", fields)
        claimed = {name: format_field(value) for name, value in fields.items() if name in Entry._fields}
        self.entry_claims[int(fields["position"])].append((check, source, claimed))

    def add_absence(self, transfer_id: str, height: float, source: str) -> None:
        self.report.checked_counts["expired" if height == math.inf else "lookups"] += 1
        self.absences[transfer_id] = max(self.absences.get(transfer_id, (0, "")), (height, source))


def format_field(value: object) -> str:
    """Spells a JSON value as the export does."""
    return "" if value is None else str(value).lower()
