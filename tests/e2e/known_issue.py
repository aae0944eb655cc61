"""Marks a test as the demonstration of an open bug (docs/known-issues.md)."""

import pytest


class KnownIssueError(Exception):
    """The bug shows. Any other exception, such as a failed precondition, fails the test."""


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)


def check_correct_behavior(is_correct: object) -> None:
    if not is_correct:
        raise KnownIssueError
