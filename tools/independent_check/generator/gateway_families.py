"""Families with WebRTC participants, and with faults of gateways, machines and sites."""
from ..history import Json
from . import faults
from .builder import ScenarioBuilder


def add_webrtc_meetings(builder: ScenarioBuilder, duration_s: float) -> None:
    """Each site has two or three machines, with one relay and one gateway on each."""
    builder.scenario["duration_s"] = duration_s
    builder.add_sites([2, 2, 3])
    for site in builder.scenario["sites"]:
        site.update(gateway_count=site["relay_count"], gateways_per_machine=1)
    builder.scenario["environment"]["threads_per_gateway"] = 1
    for name in ("first", "second"):
        builder.add_home_link(name, 0.5)
    for profile in ("camera", "muted"):
        builder.scenario["media"][profile]["video"]["max_packet_bytes"] = 1100
    webrtc_share = builder.random.choice([0.5, 0.8, 1])
    builder.add_calls("video", 5, {"camera": 0.4, "muted": 0.5, "idle": 0.1},
                      webrtc_share=webrtc_share)
    builder.add_calls("voice", 12, {"voice": 0.7, "idle": 0.3}, webrtc_share=webrtc_share)
    builder.add_churn(0, duration_s, builder.random.choice([1, 4]))
    builder.add_expectation("P2", "membership_apply_max_ms", "<=", 2000)
    builder.add_expectation("main", "delivery_ratio", ">=", 0.999, (duration_s - 3, duration_s))


def select_busiest(builder: ScenarioBuilder, target_type: str) -> Json:
    site = max(builder.scenario["sites"], key=lambda site: int(site["participant_weight"]))
    return {"type": target_type, "site": site["name"], "select": "busiest"}


def build_gateway_failures(builder: ScenarioBuilder) -> None:
    add_webrtc_meetings(builder, 36)
    if builder.random.random() < 0.3:
        faults.add_majority_failure(builder, 1, 30)
    for time in (3, 14, 25):
        start = time + builder.random.random()
        end = start + builder.random.choice([0.2, 0.7, 4, 4])
        target = select_busiest(
            builder, builder.random.choice(["gateway", "gateway", "relay_machine", "relay"]))
        if target["type"] == "gateway" and builder.random.random() < 0.4:
            faults.add_partition(builder, start, end, target, builder.random.choice(
                [faults.ALL_RELAYS, faults.select_participants(share=1)]))
        else:
            faults.add_outage(builder, start, end, target)
        faults.add_request_burst(builder, start + builder.random.uniform(-1, 0.5))
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)


def build_drains(builder: ScenarioBuilder) -> None:
    add_webrtc_meetings(builder, 30)
    if builder.random.random() < 0.3:
        faults.add_majority_failure(builder, 1, 26)
    for time in (3, 16):
        builder.add_fault(time, time + 10, "drain", select_busiest(
            builder, builder.random.choice(["gateway", "gateway", "relay_machine", "relay"])))
        faults.add_request_burst(builder, time + builder.random.uniform(-1, 2))


def build_interrupted_drains(builder: ScenarioBuilder) -> None:
    """The drained gateway, another one or a relay fails during the handovers."""
    add_webrtc_meetings(builder, 34)
    for time in (3, 18):
        gateway = select_busiest(builder, "gateway")
        alias = f"drained{time}"
        builder.add_fault(time, time + 11, "drain", gateway | {"alias": alias})
        start = time + builder.random.uniform(0.05, 2.5)
        target = builder.random.choice([
            {"ref": alias}, gateway | {"excluding": alias}, select_busiest(builder, "relay")])
        builder.add_fault(start, start + builder.random.choice([0.4, 0.9, 5]), "pause", target)
        faults.add_request_burst(builder, time + builder.random.uniform(-1, 2))


def build_webrtc_site_failure(builder: ScenarioBuilder) -> None:
    add_webrtc_meetings(builder, 28)
    faults.add_outage(builder, 4, 19,
                      {"type": "site", "site": builder.random.choice(builder.sites)})
    faults.add_request_burst(builder, builder.random.uniform(3, 6))


def build_webrtc_directory_faults(builder: ScenarioBuilder) -> None:
    add_webrtc_meetings(builder, 30)
    for time in (3, 10):
        faults.add_minority_failure(builder, time, time + builder.random.choice([0.3, 4]))
    faults.add_majority_failure(builder, 18, 18 + builder.random.choice([1, 5]))
    for time in (3, 10, 18, 22):
        faults.add_request_burst(builder, time + builder.random.uniform(-0.5, 0.5))


def build_webrtc_link_loss(builder: ScenarioBuilder) -> None:
    add_webrtc_meetings(builder, 28)
    builder.scenario["churn"]["phases"][0]["from_s"] = 20
    builder.add_calls("fixed", 3, {"camera": 0.5, "voice": 0.5}, webrtc_share=1,
                      excluded_from_churn_phases=True)
    site = select_busiest(builder, "gateway")["site"]
    for target in (
            {"type": "gateway_link", "from_site": site, "to_site": site, "select": "busiest",
             "direction": builder.random.choice(["up", "down"])},
            faults.select_home_links("up", count=1, group="fixed"),
            faults.select_home_links("down", count=1, group="fixed")):
        fault_id = builder.add_fault(builder.random.uniform(1, 5), 22, "link_loss", target,
                                     loss_percent=builder.random.choice([2, 3, 8]))
        builder.add_expectation("P6", "attribution_delay_max_s", "<=", 15, faults=[fault_id])


BUILDERS = (build_gateway_failures, build_drains, build_interrupted_drains,
            build_webrtc_site_failure, build_webrtc_directory_faults, build_webrtc_link_loss)
