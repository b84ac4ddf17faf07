"""The result of checking a record."""

from collections import Counter, defaultdict

from harness.formats import Json

MAX_MESSAGES = 5


class Report:
    def __init__(self) -> None:
        self.checked_counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.messages: defaultdict[str, list[str]] = defaultdict(list)
        self.figures: Json = {}

    def add_violation(self, check: str, message: str) -> None:
        self.violation_counts[check] += 1
        if len(self.messages[check]) < MAX_MESSAGES:
            self.messages[check].append(message)

    def expect_true(self, check: str, condition: bool, *context: object) -> None:
        self.checked_counts[check] += 1
        if not condition:
            self.add_violation(check, " ".join(map(str, context)))

    def expect_equal(self, check: str, actual: object, expected: object, *context: object) -> None:
        self.expect_true(check, actual == expected, *context, "has", actual, "but expected", expected)

    def add_report(self, other: "Report") -> None:
        self.checked_counts.update(other.checked_counts)
        self.violation_counts.update(other.violation_counts)
        for check, messages in other.messages.items():
            self.messages[check] = (self.messages[check] + messages)[:MAX_MESSAGES]
        self.figures |= other.figures

    def format_text(self) -> str:
        lines = []
        for check in sorted(self.checked_counts | self.violation_counts):
            verdict = f"FAILED {self.violation_counts[check]} of" if check in self.violation_counts else "passed"
            lines.append(f"{check}: {verdict} {self.checked_counts[check]}")
            lines += [f"    {message}" for message in self.messages.get(check, [])]
        lines += [f"{name} = {value}" for name, value in self.figures.items()]
        return "\n".join([*lines, "FAILED" if self.violation_counts else "PASSED"])
