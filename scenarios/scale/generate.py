#!/usr/bin/python3
"""Prints a large scenario: `generate.py NAME`. Twenty sites make these too long to edit by hand."""

import argparse
import json
import math
from pathlib import Path
from typing import Any, Callable

JsonObject = dict[str, Any]

# Name, region, latitude, longitude and participant weight. The weights sum to 100.
SITES = [
    ("frankfurt", "europe", 50.1, 8.7, 15), ("virginia", "americas", 39.0, -77.5, 12),
    ("london", "europe", 51.5, -0.1, 9), ("chicago", "americas", 41.9, -87.6, 7),
    ("stockholm", "europe", 59.3, 18.1, 6), ("oregon", "americas", 45.8, -119.7, 6),
    ("paris", "europe", 48.9, 2.4, 6), ("mumbai", "asia", 19.1, 72.9, 5),
    ("tokyo", "asia", 35.7, 139.7, 5), ("singapore", "asia", 1.3, 103.8, 4),
    ("dallas", "americas", 32.8, -96.8, 4), ("madrid", "europe", 40.4, -3.7, 4),
    ("warsaw", "europe", 52.2, 21.0, 3), ("toronto", "americas", 43.7, -79.4, 3),
    ("sao-paulo", "americas", -23.5, -46.6, 3), ("milan", "europe", 45.5, 9.2, 2),
    ("seoul", "asia", 37.6, 127.0, 2), ("sydney", "asia", -33.9, 151.2, 2),
    ("dubai", "asia", 25.2, 55.3, 1), ("johannesburg", "africa", -26.2, 28.0, 1),
]
REFERENCE = json.loads((Path(__file__).parent.parent / "reference.json").read_text())
TARGET_CALL_COUNT = 40000
FRANKFURT = {"type": "site", "site": "frankfurt"}


def get_delay_ms(source: int, destination: int) -> float:
    """Light in fiber covers 200 km per ms, on routes 1.4 times the great-circle distance."""
    if source == destination:
        return 0.25
    latitude_a, longitude_a = map(math.radians, SITES[source][2:4])
    latitude_b, longitude_b = map(math.radians, SITES[destination][2:4])
    angle = math.acos(math.sin(latitude_a) * math.sin(latitude_b) + math.cos(latitude_a)
                      * math.cos(latitude_b) * math.cos(longitude_a - longitude_b))
    return round(1 + 6371 * angle * 1.4 / 200)


def create_group(name: str, count: int, media: JsonObject, **options: Any) -> JsonObject:
    return {**REFERENCE["calls"][0], "name": name, "count": count, "media_shares": media, **options}


def create_check(promise: str, metric: str, operator: str = "report",
                 threshold: float | None = None, **options: Any) -> JsonObject:
    return {"promise": promise, "metric": metric, "operator": operator, "threshold": threshold,
            **options}


def create_phases(windows: dict[str, tuple[float, float]]) -> list[JsonObject]:
    return [{"name": name, "window_s": window} for name, window in windows.items()]


def create_scenario(name: str, purpose: str, site_count: int, relay_count: int) -> JsonObject:
    """Returns a scenario without calls that checks the promises that hold in every run."""
    sites = SITES[:site_count]
    zero_counts = [
        ("P1", "acknowledged_change_loss_count"), ("P1", "unrequested_removal_count"),
        ("P2", "membership_regression_count"), ("P3", "delivery_after_leave_request_count"),
        ("P4", "duplicate_count"), ("P4", "out_of_order_count"), ("P4", "unreported_gap_count"),
        ("P4", "invalid_delivery_count"), ("P7", "false_blame_count"),
    ]
    return {
        "name": name, "purpose": purpose, "seed": 1, "duration_s": 40, "warmup_s": 10,
        "environment": {"machine_count": 1, "cores_per_machine": 32},
        "sites": [{"name": site[0], "region": site[1], "relay_count": relay_count,
                   "participant_weight": site[4]} for site in sites],
        "inter_site_one_way_delay_ms": {
            source[0]: {destination[0]: get_delay_ms(i, j) for j, destination in enumerate(sites)}
            for i, source in enumerate(sites)},
        "directory": {"replica_sites": [site[0] for site in sites[:5 if site_count >= 5 else 3]]},
        "calls": [],
        "media": {**REFERENCE["media"], "silent": {"audio": None, "video": None},
                  "audio_only": {"audio": REFERENCE["media"]["paced"]["audio"], "video": None}},
        "home_links": REFERENCE["home_links"],
        "churn": {"phases": [], "events": []},
        "faults": [],
        "expect": [create_check(promise, metric, "==", 0) for promise, metric in zero_counts]
        + [create_check("P2", "membership_apply_max_ms", "<=", 2000)],
    }


def create_control_plane(name: str, purpose: str) -> JsonObject:
    scenario = create_scenario(name, purpose, site_count=20, relay_count=30)
    scenario["calls"] = [
        create_group("background", 39900, {"silent": 1}),
        create_group("canary", 100, {"audio_only": 0.8, "paced": 0.1, "bursty": 0.1},
                     excluded_from_churn_phases=True)]
    scenario["environment"]["reduced_profile"] = {
        "call_counts": {"background": 3900}, "background_churn_multiplier": 0.1}
    return scenario


def create_churn(from_s: int, to_s: int, joins_per_s: float, leaves_per_s: float,
                 whole_calls: bool) -> JsonObject:
    return {"from_s": from_s, "to_s": to_s, "joins_per_s": joins_per_s,
            "leaves_per_s": leaves_per_s, "source_specific_leaves_per_s": 0,
            "source_specific_joins_per_s": 0, "group": "background", "whole_calls": whole_calls}


def create_full_scale() -> JsonObject:
    scenario = create_control_plane(
        "full-scale", "40,000 calls on 600 relays lose their busiest site during a join burst.")
    scenario["duration_s"] = 50
    scenario["churn"]["phases"] = [create_churn(0, 25, 1500, 500, whole_calls=True)]
    scenario["faults"] = [
        {"at_s": 10, "action": "kill", "silent": True, "target": FRANKFURT},
        {"at_s": 15, "action": "link_loss", "id": "lossy_link", "loss_percent": 5,
         "target": {"type": "relay_link", "from_site": "virginia", "to_site": "chicago",
                    "select": "busiest"}},
        {"at_s": 35, "action": "restart", "target": FRANKFURT}]
    scenario["expect"] += [
        create_check("P5", "delivery_gap_max_ms", "<=", 1000),
        create_check("C2", "delivery_ratio", ">=", 0.999, filter={"exclude_faulted_flows": True}),
        create_check("P6", "attribution_delay_max_s", "<=", 15, filter={"faults": ["lossy_link"]}),
        create_check("C4", "directory_peak_requests_per_s", window_s=[3, 10]),
        create_check("C4", "directory_peak_requests_per_s", window_s=[10, 20]),
        create_check("C4", "join_ack_p99_ms", window_s=[0, 9]),
        create_check("C4", "join_ack_p99_ms", "<=", 2000, window_s=[9, 25])]
    return scenario


def create_site_return() -> JsonObject:
    """The full-scale scenario with a join burst that also spans the site's return."""
    scenario = create_full_scale()
    scenario.update(name="site-return", duration_s=70)
    scenario["churn"]["phases"] = [create_churn(0, 25, 1500, 500, whole_calls=True),
                                   create_churn(25, 60, 1500, 1500, whole_calls=True)]
    scenario["expect"] += [
        create_check("C4", "directory_peak_requests_per_s", window_s=[28, 35]),
        create_check("C4", "directory_peak_requests_per_s", window_s=[35, 60]),
        create_check("C4", "join_ack_p99_ms", "<=", 2000, window_s=[35, 60])]
    return scenario


def create_directory_load() -> JsonObject:
    scenario = create_control_plane(
        "directory-load", "100,000 reads in one second, then 10,000 changes per second.")
    scenario["duration_s"] = 25
    scenario["churn"] = {
        "phases": [create_churn(0, 10, 100, 100, whole_calls=False),
                   create_churn(10, 20, 5000, 5000, whole_calls=False)],
        "events": [{"at_s": 3, "spread_s": 1, "operation": "read_membership",
                    "target": {"type": "participants", "group": "background", "share": 0.5}}]}
    scenario["expect"] += [
        create_check("C4", "membership_read_p99_ms", "<=", 2000),
        create_check("C4", "directory_peak_requests_per_s", window_s=[2, 6]),
        create_check("C4", "join_ack_p99_ms", "<=", 2000, window_s=[10, 20]),
        create_check("C2", "delivery_ratio", ">=", 0.999)]
    return scenario


def spread_over_machines(scenario: JsonObject, machine_count: int) -> JsonObject:
    """Gives a 600-relay scenario 1 or 100 machines."""
    if machine_count == 100:
        scenario["environment"].update(
            machine_count=100, cores_per_machine=4, relay_machine_count=60, relays_per_machine=10,
            directory_machine_count=10, participant_machine_count=30)
    return scenario


def create_fleet(machine_count: int) -> JsonObject:
    """Every client publishes, and all calls with a member in the failing site send audio.

    The rates keep a relay machine of that site under about 80,000 packets per second.
    """
    relays_per_machine, call_count, pps = (4, 2000, 5) if machine_count == 250 else (1, 3000, 10)
    relay_machine_count = len(SITES) * math.ceil(30 / relays_per_machine)
    scenario = create_site_return()
    scenario.update(name=f"fleet-{machine_count}", duration_s=120,
                    purpose="40,000 calls lose a site during a join burst, then the directory.")
    scenario["environment"] = {
        "machine_count": machine_count, "cores_per_machine": 4 if machine_count == 250 else 2,
        "relay_machine_count": relay_machine_count, "relays_per_machine": relays_per_machine,
        "directory_machine_count": 20,
        "participant_machine_count": machine_count - relay_machine_count - 20}
    audio = REFERENCE["media"]["paced"]["audio"]
    scenario["media"] = {name: {"audio": {**audio, "pps": rate}, "video": None}
                         for name, rate in (("published", 0), ("voice", pps), ("canary", 50))}
    scenario["sites"][0]["participant_weight"] = 0
    scenario["calls"] = [
        create_group("background", 39900 - call_count, {"published": 1}),
        create_group("failing-site", call_count, {"voice": 1}, home_site="frankfurt"),
        create_group("canary", 100, {"canary": 1})]
    scenario["churn"]["phases"].append(create_churn(60, 120, 100, 100, whole_calls=False))
    directory = {"type": "directory_replicas", "select": "all"}
    scenario["faults"] += [{"at_s": 70, "action": "kill", "silent": True, "target": directory},
                           {"at_s": 100, "action": "restart", "target": directory}]
    scenario["expect"] += [
        create_check("Q5", "delivery_ratio", ">=", 0.999, window_s=window)
        for window in ([0, 9], [12, 70], [70, 120])]
    scenario["expect"] += [
        create_check(promise, metric, window_s=window)
        for promise, metric in (("C4", "directory_peak_requests_per_s"),
                                ("Q5", "client_peak_datagram_ratio"))
        for window in ([10, 70], [70, 100], [100, 120])]
    scenario["expect"].append(create_check("Q5", "client_datagrams_per_s", window_s=[2, 10]))
    return scenario


def place_gateways(scenario: JsonObject, gateway_count: int) -> int:
    """Gives each gateway a machine, which also has its share of the site's relays.

    Returns the number of machines. The other sites of the busiest one's region have room for an
    equal share of its browsers each. A standby needs a second machine in the site.
    """
    failing_site, *other_sites = scenario["sites"]
    neighbors = [site for site in other_sites if site["region"] == failing_site["region"]]
    weights: list[float] = [
        site["participant_weight"]
        + (failing_site["participant_weight"] / len(neighbors) if site in neighbors else 0)
        for site in scenario["sites"]]
    counts = [2] * len(weights)
    while sum(counts) < gateway_count:
        counts[max(range(len(counts)), key=lambda index: weights[index] / counts[index])] += 1
    for site, count in zip(scenario["sites"], counts):
        site.update(gateway_count=count, gateways_per_machine=1,
                    relays_per_machine=math.ceil(site["relay_count"] / count))
    return sum(counts)


def create_webrtc(arguments: argparse.Namespace) -> JsonObject:
    """The target with WebRTC participants. Its churn and its directory shrink with --calls."""
    share = arguments.calls / TARGET_CALL_COUNT
    scenario = create_scenario(
        "webrtc", "Browsers lose their busiest site during a join burst, and regain it.",
        arguments.sites, arguments.relays_per_site)
    gateway_count = place_gateways(scenario, arguments.gateways)
    audio = REFERENCE["media"]["paced"]["audio"]
    scenario["media"]["muted"] = {"audio": {**audio, "pps": 0}, "video": None}
    scenario["calls"] = [
        create_group("background", arguments.calls - arguments.video_calls - arguments.audio_calls,
                     {"muted": 1}, webrtc_share=arguments.webrtc_percent / 100),
        create_group("video", arguments.video_calls, {"paced": 0.6, "bursty": 0.4}, webrtc_share=1,
                     excluded_from_churn_phases=True),
        create_group("audio", arguments.audio_calls, {"audio_only": 1}, webrtc_share=1)]
    environment = scenario["environment"]
    # A call has 5 members with 2 connections each, and a failover can triple a gateway's share.
    environment.update(threads_per_gateway=arguments.gateway_threads,
                       connections_per_gateway=min(30 * arguments.calls // gateway_count, 8000))
    if arguments.participant_machines:
        directory_machine_count = 1 + math.ceil(20 * share)
        environment.update(
            machine_count=gateway_count + directory_machine_count + arguments.participant_machines,
            cores_per_machine=arguments.cores, relay_machine_count=gateway_count,
            directory_machine_count=directory_machine_count, has_monitor_machine=True,
            participant_machine_count=arguments.participant_machines, wall_clock_offset_max_ms=50)

    scenario.update(duration_s=90, warmup_s=10)
    scenario["churn"]["phases"] = [
        create_churn(from_s, to_s, joins_per_s * share, 400 * share, whole_calls=True)
        for from_s, to_s, joins_per_s in ((0, 15, 400), (15, 20, 2000), (20, 30, 400),
                                          (30, 40, 2000), (40, 85, 400))]
    # These joiners have somebody to hear.
    audio_churn_rate = arguments.audio_calls / 50
    scenario["churn"]["phases"].append(
        {**create_churn(0, 85, audio_churn_rate, audio_churn_rate, whole_calls=False),
         "group": "audio"})
    scenario["faults"] = [{"at_s": 35, "action": "kill", "silent": True, "target": FRANKFURT},
                          {"at_s": 60, "action": "restart", "target": FRANKFURT}]
    scenario["phases"] = create_phases(
        {"steady": (0, 15), "burst": (15, 20), "site loss": (34.9, 40), "outage": (40, 59.9),
         "return": (59.9, 90)})
    scenario["expect"] += [
        create_check("main", "delivery_ratio", ">=", 0.999, window_s=[0, 34]),
        create_check("main", "added_delay_p99_ms", window_s=[0, 15],
                     filter={"home_link_classes": ["fast"]}),
        create_check("P5", "delivery_gap_max_ms", "<=", 3000, filter={"stream": "audio"}),
        create_check("P5", "delivery_ratio", ">=", 0.999, window_s=[40, 90]),
        create_check("C2", "delivery_ratio", ">=", 0.999, filter={"exclude_faulted_flows": True}),
        create_check("joins", "join_ack_p99_ms", "<=", 2000, window_s=[0, 30]),
        create_check("joins", "join_ack_p99_ms", "<=", 3000, window_s=[30, 85]),
        create_check("joins", "first_media_p99_ms", "<=", 3000, window_s=[0, 30]),
        create_check("C4", "directory_peak_requests_per_s", window_s=[15, 35]),
        create_check("C4", "directory_peak_requests_per_s", window_s=[35, 60]),
        create_check("C4", "directory_peak_requests_per_s", window_s=[60, 90])]
    return scenario


def create_full_media() -> JsonObject:
    scenario = create_scenario("full-media", "The target load, for `listcast-lab model`.", 20, 30)
    scenario["calls"] = [{**REFERENCE["calls"][0], "count": TARGET_CALL_COUNT}]
    return scenario


def create_throughput(machine_count: int, call_count: int) -> JsonObject:
    """Reference calls in equal sites. 60% of the machines run relays, 10 each."""
    relay_machine_count = machine_count * 6 // 10
    site_count = max(relay_machine_count // 3, 3)
    scenario = create_scenario(f"throughput-{machine_count}", "Media on separate machines.",
                               site_count, relay_machine_count // site_count * 10)
    for site in scenario["sites"]:
        site["participant_weight"] = 1
    scenario["duration_s"] = 20
    scenario["warmup_s"] = 5
    scenario["environment"] = {
        "machine_count": machine_count, "cores_per_machine": 4,
        "relay_machine_count": relay_machine_count, "relays_per_machine": 10,
        "directory_machine_count": machine_count // 10,
        "participant_machine_count": machine_count - relay_machine_count - machine_count // 10}
    scenario["calls"] = [create_group("background", call_count, {"paced": 0.6, "bursty": 0.4})]
    scenario["expect"] += [
        create_check("main", "delivery_ratio", ">=", 0.999),
        create_check("main", "flow_delivery_ratio_p1", ">=", 0.995),
        create_check("main", "added_delay_p99_ms", filter={"home_link_classes": ["fast"]}),
        create_check("main", "delivered_pps_per_relay_core"),
        create_check("P5", "delivery_gap_max_ms", "<=", 1000, filter={"stream": "audio"}),
        create_check("P5", "delivery_gap_max_ms", "<=", 1000)]
    return scenario


def create_machine_faults(machine_count: int, call_count: int) -> JsonObject:
    """Churn without faults of its own: the operator fails whole machines during the run."""
    scenario = create_throughput(machine_count, call_count)
    scenario["name"] = f"machine-faults-{machine_count}"
    scenario["duration_s"] = 60
    scenario["churn"]["phases"] = [create_churn(0, 60, 5, 5, whole_calls=False)]
    # The history does not know which machines the operator fails, so it cannot judge blame.
    scenario["expect"] = [check for check in scenario["expect"]
                          if check["promise"] not in ("main", "P7")]
    scenario["expect"] += [create_check("main", "delivery_ratio"),
                           create_check("P1", "join_ack_p99_ms", "<=", 2000)]
    return scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=1, choices=(1, 10, 30, 100, 250, 1000))
    parser.add_argument("--calls", type=int, default=10, help="for the last three scenarios")
    webrtc_options = parser.add_argument_group("webrtc")
    for name, default, description in (
            ("--sites", len(SITES), "the first of the 20"), ("--relays-per-site", 30, ""),
            ("--gateways", 0, "in all, but at least two per site"), ("--gateway-threads", 1, ""),
            ("--video-calls", 1, "with audio and video"), ("--audio-calls", 1, "with audio only"),
            ("--webrtc-percent", 100, "of the muted participants; the others use the SDK"),
            ("--participant-machines", 0, "0 runs everything on one machine"),
            ("--cores", 8, "of each machine")):
        webrtc_options.add_argument(name, type=int, default=default, help=description)
    generators: dict[str, Callable[[], JsonObject]] = {
        "full-scale": lambda: spread_over_machines(create_full_scale(), arguments.machines),
        "site-return": lambda: spread_over_machines(create_site_return(), arguments.machines),
        "directory-load": lambda: spread_over_machines(create_directory_load(), arguments.machines),
        "fleet": lambda: create_fleet(arguments.machines),
        "full-media": create_full_media,
        "throughput": lambda: create_throughput(arguments.machines, arguments.calls),
        "machine-faults": lambda: create_machine_faults(arguments.machines, arguments.calls),
        "webrtc": lambda: create_webrtc(arguments)}
    parser.add_argument("name", choices=generators)
    arguments: argparse.Namespace = parser.parse_args()
    allowed_counts = {"throughput": (10, 30, 100), "machine-faults": (10, 30, 100),
                      "fleet": (250, 1000)}.get(arguments.name, (1, 100))
    if arguments.machines not in allowed_counts:
        parser.error(f"{arguments.name} needs --machines to be one of {allowed_counts}")
    scenario = generators[arguments.name]()
    # One line per list item or per entry of an object.
    sections = []
    for key, value in scenario.items():
        text = json.dumps(value)
        if isinstance(value, list) and value:
            text = "[\n" + ",\n".join(f"    {json.dumps(item)}" for item in value) + "\n  ]"
        elif isinstance(value, dict) and len(text) > 100:
            lines = (f'    "{name}": {json.dumps(item)}' for name, item in value.items())
            text = "{\n" + ",\n".join(lines) + "\n  }"
        sections.append(f'  "{key}": {text}')
    print("{\n" + ",\n".join(sections) + "\n}")


if __name__ == "__main__":
    main()
