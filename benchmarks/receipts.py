"""Compares the outcomes that `bench` received with the log."""

import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from .servers import Variant

HISTORY_COLUMNS = "row,id,sent_us,finished_us,status,reason,position,height"
LOG_COLUMNS = "position,height,id,debit,credit,amount,status,reason,"
EXPORT_TIMEOUT_SECONDS = 900
UNRESOLVED_STATUSES = ("pending", "unknown")


def compare_outcomes(history_lines: Iterable[str], log_lines: Iterable[str]) -> tuple[int, list[str]]:
    """Returns the number of ids with a final outcome, and an error for each kind of difference.

    An id's outcome is its first entry. No column that is read needs quoting, and `csv` would take twice the time.
    """
    history_lines, log_lines = iter(history_lines), iter(log_lines)
    if next(history_lines, "").strip() != HISTORY_COLUMNS or not next(log_lines, "").startswith(LOG_COLUMNS):
        return 0, [f"expected the columns {HISTORY_COLUMNS} in the history, and {LOG_COLUMNS}... in the export"]
    counts: Counter[str] = Counter()
    examples: dict[str, str] = {}

    def add_difference(kind: str, example: str) -> None:
        counts[kind] += 1
        examples.setdefault(kind, example)

    outcomes: dict[str, str] = {}
    for line in history_lines:
        _row, transfer_id, _sent_us, _finished_us, outcome = line.rstrip().split(",", 4)
        if not outcome.startswith(UNRESOLVED_STATUSES) and outcomes.setdefault(transfer_id, outcome) != outcome:
            add_difference("got two outcomes", transfer_id)
    logged_ids: set[str] = set()
    for line in log_lines:
        position, height, transfer_id, rest = line.split(",", 3)
        if (outcome := outcomes.get(transfer_id, "")) == "":
            continue
        status, reason = rest.split(",", 5)[3:5]
        if transfer_id in logged_ids or outcome.startswith("expired"):
            if status == "committed":
                add_difference("were committed after their outcome", f"{transfer_id} at position {position}")
        elif outcome != (logged := f"{status},{reason},{position},{height}"):
            add_difference("differ from the log", f"{transfer_id} with {outcome}, logged as {logged}")
        logged_ids.add(transfer_id)
    for transfer_id in outcomes.keys() - logged_ids:
        if not outcomes[transfer_id].startswith("expired"):
            add_difference("are not in the log", transfer_id)
    return len(outcomes), [f"{count} transfers {kind}, such as {examples[kind]}" for kind, count in counts.items()]


def check_receipts(variant: Variant, directory: Path, history_paths: list[Path]) -> tuple[int, list[str]]:
    """Exports the verified log from the running nodes, and compares each `--history` file with it."""
    if not history_paths:
        return 0, []
    log_path = directory / "log.csv"
    command = [str(variant.binary), "export", "transfers", "--dir", str(directory), "--output", str(log_path)]
    try:
        result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=EXPORT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return 0, [f"export transfers did not end within {EXPORT_TIMEOUT_SECONDS} s"]
    if result.returncode != 0:
        return 0, [f"export transfers failed: {result.stderr[-300:]}"]
    results = []
    for path in history_paths:
        with path.open() as history_lines, log_path.open() as log_lines:
            results.append(compare_outcomes(history_lines, log_lines))
    return sum(count for count, _ in results), [error for _, errors in results for error in errors]
