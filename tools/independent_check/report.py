"""The result of one check."""
from dataclasses import dataclass, field


@dataclass
class Check:
    name: str
    case_count: int = 0
    violations: list[tuple[float, str]] = field(default_factory=list)

    def add_case(self, is_correct: bool, evidence: str, severity: float = 0) -> None:
        self.case_count += 1
        if not is_correct:
            self.violations.append((severity, evidence))

    def format_result(self, example_count: int) -> str:
        status = "FAIL" if self.violations else "pass" if self.case_count else "not exercised"
        worst = sorted(self.violations, key=lambda violation: -violation[0])[:example_count]
        return "\n".join(
            [f"{self.name}: {status}, {len(self.violations)} of {self.case_count}"]
            + [f"    {evidence}" for _, evidence in worst])
