"""Runs every check on one history."""
import json
from pathlib import Path

from . import attribution, delivery, load
from .faults import Timeline
from .flows import build_flows
from .history import History
from .membership import check_membership
from .report import Check

# The run rules of the scenario format.
MAX_LATENESS_MS, MAX_DROP_RATIO = 2, 0.0001
VALIDITY_CHECK_NAME = "Run is valid"


def check_validity(history: History) -> Check:
    check = Check(VALIDITY_CHECK_NAME)
    for event in history.events["validity"]:
        check.add_case(event["lateness_p99_ms"] <= MAX_LATENESS_MS
                       and event["dropped_count"] <= event["packet_count"] * MAX_DROP_RATIO,
                       f"{event['component']}: {event['lateness_p99_ms']} ms late at p99, "
                       f"{event['dropped_count']} of {event['packet_count']} dropped")
    for event in history.events["run_error"]:
        check.add_case(False, event["message"])
    if not check.case_count:
        check.add_case(False, "the history has no validity event")
    return check


def check_history(history: History) -> list[Check]:
    timeline = Timeline(history)
    flows, unmatched = build_flows(history, timeline)
    return sorted([
        check_validity(history),
        *check_membership(history, timeline),
        delivery.check_leaves(history, flows),
        delivery.check_drains(timeline, flows),
        *delivery.check_sequences(flows, unmatched),
        *delivery.check_gaps(timeline, flows),
        *delivery.check_delivery_ratio(history, timeline, flows),
        load.check_directory_load(history, timeline),
        load.check_uplink_load(history, timeline),
        attribution.check_lossy_hops(history, timeline, flows),
        attribution.check_lossy_paths(history, timeline, flows),
        attribution.check_blame(history, timeline, flows),
    ], key=lambda check: check.name)


def check_output_directory(directory: Path) -> list[Check]:
    scenario = json.loads((directory / "lab-scenario.json").read_text())
    return check_history(History(scenario, directory))
