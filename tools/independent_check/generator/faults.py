"""Draws one fault of a relay or of the directory, or one burst of requests."""
from typing import Any

from ..history import Json
from .builder import ScenarioBuilder

ALL_RELAYS = {"type": "all_relays"}
ALL_REPLICAS = {"type": "directory_replicas", "select": "all"}


def select_participants(**keys: Any) -> Json:
    return {"type": "participants", **keys}


def select_relay(site: str, selection: str = "busiest") -> Json:
    return {"type": "relay", "site": site, "select": selection}


def select_replicas(sites: list[str]) -> Json:
    return {"type": "directory_replicas", "sites": sites}


def select_site_link(source: str, destination: str) -> Json:
    return {"type": "site_link", "from_site": source, "to_site": destination}


def select_home_links(direction: str, **keys: Any) -> Json:
    return {"type": "home_link", "direction": direction, "of": select_participants(**keys)}


def add_outage(builder: ScenarioBuilder, start: float, end: float, target: Json) -> None:
    if builder.random.random() < 0.35:
        builder.add_fault(start, end, "pause", target)
    else:
        builder.add_fault(start, end, "kill", target, silent=builder.random.random() < 0.7)


def add_partition(builder: ScenarioBuilder, start: float, end: float, *sides: Json) -> None:
    side_a, side_b = builder.random.sample(sides, 2)
    builder.add_fault(start, end, "partition", {"side_a": side_a, "side_b": side_b},
                      one_way=builder.random.random() < 0.6)


def add_relay_failure(builder: ScenarioBuilder, start: float, end: float) -> None:
    site, other_site = builder.random.sample(builder.sites, 2)
    relay = select_relay(site, builder.random.choice(["busiest", "busiest", "least_busy_active"]))
    match builder.random.randrange(6):
        case 0:
            add_partition(builder, start, end, relay,
                          select_participants(share=builder.random.choice([0.3, 1])))
        case 1:
            add_partition(builder, start, end, relay, {"type": "site", "site": other_site})
        case 2:
            builder.add_fault(start, end, "partition", {"side_a": relay, "side_b": ALL_RELAYS},
                              one_way=builder.random.random() < 0.6)
        case _:
            add_outage(builder, start, end, relay)


def add_minority_failure(builder: ScenarioBuilder, start: float, end: float) -> None:
    minority = select_replicas(
        builder.random.sample(builder.replica_sites, len(builder.replica_sites) // 2))
    leader = {"type": "directory_replicas", "select": "leader"}
    match builder.random.randrange(6):
        case 0:
            builder.add_fault(start, None, "restart_with_empty_disk", minority)
        case 1:
            builder.add_fault(start, None, "restart_with_old_disk", minority, snapshot_at_s=1)
        case 2:
            add_partition(builder, start, end, leader, ALL_REPLICAS)
        case 3:
            add_partition(builder, start, end, minority, select_participants(share=1))
        case _:
            add_outage(builder, start, end, builder.random.choice([minority, leader]))


def add_majority_failure(builder: ScenarioBuilder, start: float, end: float) -> None:
    if builder.random.random() < 0.35:
        builder.add_fault(start, end, "kill", ALL_REPLICAS, silent=True, drop_unsynced_writes=True)
    else:
        count = len(builder.replica_sites)
        add_outage(builder, start, end, select_replicas(builder.random.sample(
            builder.replica_sites, builder.random.randint(count // 2 + 1, count))))
    builder.add_expectation("P8", "join_ack_without_majority_count", "==", 0, (start + 0.1, end))


def add_request_burst(builder: ScenarioBuilder, time: float) -> None:
    operations: dict[str, Json] = {
        "source_specific_leave": builder.random.choice(
            [{"source_count": 1}, {"remaining_source_count": 1}]),
        "leave_and_rejoin": {"interval_ms": builder.random.choice([0, 10, 200, 2500])},
        "move_to_other_call": {}, "repeat_join": {"request_count": 500}, "read_membership": {}}
    operation = builder.random.choice(list(operations))
    builder.add_event(time, operation, select_participants(share=builder.random.choice([0.1, 0.3])),
                      **operations[operation])
