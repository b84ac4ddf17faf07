"""Damaged, copied, interrupted and repeated imports pay the file's rows once, or pay nothing more and say why.

The log is the oracle. IMPORT_SEED_COUNT sets the number of seeds.
"""

import os
import random
import re
import time
from collections import Counter

import pytest
from local_cluster import start_cluster

SEED_COUNT = int(os.environ.get("IMPORT_SEED_COUNT", "10"))
COLUMNS = ["debit", "credit", "amount", "currency", "linked", "reference"]
PAYEE_COUNT = 50
CAUSE_PATTERN = re.compile(r"line \d+|no header|no rows|unknown columns|columns named|--expect-|rows changed|same rows")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=2", "--verifiers=4", "--id-window-after=5s", "--block-interval=50ms"]
    directory = tmp_path_factory.mktemp("import")
    with start_cluster(directory, *options, f"--accounts={PAYEE_COUNT + SEED_COUNT}") as started_cluster:
        yield started_cluster


def generate_groups(generator, payer):
    """Large files span several envelopes, and repeat payments."""

    def generate_row(linked):
        credit, amount = generator.randint(1, PAYEE_COUNT), generator.randint(10, 99)
        return dict(zip(COLUMNS, [payer, credit, amount, "XTS", linked, f"R{generator.randrange(99)}"], strict=True))

    group_count = generator.choice([2, 20, 5000])
    return [[generate_row(linked) for linked in generator.choice([[0], [1, 0]])] for _ in range(group_count)]


def save_file(generator, groups):
    """Returns the text with a random separator, line ending, quoting, and order of columns and groups."""
    columns, separator = generator.sample(COLUMNS, len(COLUMNS)), generator.choice(",;\t")
    line_ending, quote = generator.choice(["\n", "\r\n"]), generator.choice(["", '"'])
    rows = [[row[name] for name in columns] for group in generator.sample(groups, len(groups)) for row in group]
    lines = [separator.join(f"{quote}{value}{quote}" for value in row) + line_ending for row in [columns, *rows]]
    return "".join(lines), separator


def damage_file(generator, text, separator):
    """Returns the text, and whether it may still be a valid file with other rows."""
    index = generator.randrange(text.index("\n") + 1, len(text))
    lines = text.splitlines(keepends=True)
    line_index = generator.randrange(1, len(lines))

    def replace_match(pattern, replacement):
        match = generator.choice(list(re.finditer(pattern, text)))
        return text[: match.start()] + replacement + text[match.end() :]

    damages = [
        (text[:index] + '"' + text[index:], False),
        # Inside a quoted reference, a separator is text.
        (text[:index] + separator + text[index:], text.count('"', 0, index) % 2 == 1),
        (replace_match(separator, ""), False),
        (text.replace(generator.choice(COLUMNS), "fee", 1), False),
        (text[:index], text[index - 1] in '\r\n"' or lines[0].split(separator)[-1].strip('"\r\n') in COLUMNS[3:]),
        (text[: text.rindex("\n", 0, index) + 1], True),
        ("".join(lines[:line_index] + lines[line_index + 1 :]), True),
        ("".join(lines[: line_index + 1] + lines[line_index:]), True),
        (replace_match(r"\d", str(generator.randrange(10))), True),
        (text.replace("debit", "_").replace("credit", "debit").replace("_", "credit"), True),
    ]
    return generator.choice(damages)


def count_payments(rows):
    return Counter((int(row["debit"]), int(row["credit"]), int(row["amount"])) for row in rows)


class PaymentLog:
    """Follows the transfers that commit after it is created."""

    def __init__(self, cluster):
        self.cluster, self.position, self.payments = cluster, 0, Counter()
        self.read_payments()
        self.payments.clear()

    def read_payments(self):
        height = self.cluster.run_json("balance", 1)["height"]
        while entries := self.cluster.fetch_json(f"/v1/log?from={self.position}&limit=10000&min_height={height}")[
            "entries"
        ]:
            self.position += len(entries)
            self.payments += count_payments(e for e in entries if (e["kind"], e["status"]) == ("transfer", "committed"))
        return self.payments.copy()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_rows_are_paid_exactly_once(cluster, tmp_path, seed):
    generator, log = random.Random(seed), PaymentLog(cluster)
    # Which journals exist depends on timing, which must not change the files that `generator` produces.
    journal_generator = random.Random(seed)
    groups = generate_groups(generator, payer=PAYEE_COUNT + 1 + seed)
    expected = count_payments(row for group in groups for row in group)
    batch_options = generator.choice([[], [f"--batch={seed}"]])

    def write_file(text):
        path = tmp_path / str(generator.randrange(3)) / f"{generator.randrange(2)}.csv"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(text.encode())
        return path

    def check_run(path, *options, is_settled=True):
        """An envelope of a killed process may commit during a later run, unless `is_settled`."""
        before = log.read_payments()
        result = cluster.try_command("import", "transfers", path, *options)
        after = log.read_payments()
        assert after <= expected, result
        if result.returncode == 0:
            assert after == expected, result
        else:
            assert CAUSE_PATTERN.search(result.stderr) and (after == before or not is_settled), result
        return result.returncode

    def check_damaged_files(count, is_settled):
        for _ in range(count):
            text, may_be_valid = damage_file(generator, *save_file(generator, groups))
            check_run(write_file(text), *batch_options, *(expectations if may_be_valid else []), is_settled=is_settled)

    report = cluster.run_json("import", "transfers", write_file(save_file(generator, groups)[0]), "--dry-run")
    total = sum(payment[2] * count for payment, count in expected.items())
    expectations = [f"--expect-rows={expected.total()}", f"--expect-total=XTS={total}"]
    expectations.append(f"--expect-checksum={report['checksum']}")
    check_damaged_files(8, is_settled=True)

    for _ in range(3):
        paths = [write_file(save_file(generator, groups)[0]) for _ in range(generator.randint(1, 2))]
        processes = [cluster.start_command("import", "transfers", path, *batch_options) for path in paths]
        # The delay only selects the point of the crash.
        time.sleep(generator.uniform(0, 0.5))
        for process in processes:
            process.kill()
            process.wait()
        for path in tmp_path.glob("*/*.journal"):
            if journal_generator.random() < 0.5:
                path.unlink()
            else:
                path.write_bytes(path.read_bytes()[: journal_generator.randrange(2000)])
        check_damaged_files(1, is_settled=False)

    assert check_run(write_file(save_file(generator, groups)[0]), *batch_options, is_settled=False) == 0
    check_damaged_files(2, is_settled=True)
    # Without control totals or a name, the ledger alone must stop these copies.
    for copied_groups in [groups, groups[:1], groups[1:], groups + groups[:1]]:
        check_run(write_file(save_file(generator, copied_groups)[0]))
    assert log.read_payments() == expected
