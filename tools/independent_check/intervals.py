"""Operations on lists of (start, end) times in seconds."""
from collections.abc import Iterable

Interval = tuple[float, float]


def subtract_intervals(whole: Interval, holes: Iterable[Interval]) -> list[Interval]:
    """Returns the parts of `whole` outside every hole. Holes may overlap."""
    start, end = whole
    parts = []
    for hole_start, hole_end in sorted(holes):
        if start < min(hole_start, end):
            parts.append((start, min(hole_start, end)))
        start = max(start, hole_end)
    return parts + [(start, end)] if start < end else parts


def pad_intervals(intervals: Iterable[Interval], before: float, after: float) -> list[Interval]:
    return [(start - before, end + after) for start, end in intervals]


def has_overlap(intervals: Iterable[Interval], start: float, end: float) -> bool:
    return any(first <= end and start <= last for first, last in intervals)
