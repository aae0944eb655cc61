"""Each family is one kind of acceptance test, with the limits that the requirements set for it."""
from . import faults, gateway_families
from .builder import ScenarioBuilder
from .faults import select_participants


def add_meetings(builder: ScenarioBuilder, duration_s: float, relay_counts: list[int]) -> None:
    """Adds a load that four cores can emulate. Home links are clean unless already added."""
    builder.scenario["duration_s"] = duration_s
    builder.add_sites(relay_counts)
    if not builder.scenario["home_links"]["classes"]:
        builder.add_home_link("first", 0.5)
        builder.add_home_link("second", 0.5)
    builder.add_calls("video", 10, {"camera": 0.7, "muted": 0.2, "idle": 0.1})
    builder.add_calls("voice", 25, {"voice": 0.8, "idle": 0.2})
    builder.add_churn(0, duration_s, builder.random.choice([1, 4]))
    builder.add_expectation("P2", "membership_apply_max_ms", "<=", 2000)


def draw_communicating_sites(builder: ScenarioBuilder, count: int) -> list[str]:
    """Makes the sites' weights equal, because two small sites may exchange no media."""
    for site in builder.scenario["sites"]:
        site["participant_weight"] = 1
    return builder.random.sample(builder.sites, count)


def expect_delivery(builder: ScenarioBuilder, start: float) -> None:
    window = start, builder.scenario["duration_s"]
    builder.add_expectation("main", "delivery_ratio", ">=", 0.999, window)
    builder.add_expectation("main", "flow_delivery_ratio_p1", ">=", 0.995, window)


def build_relay_failures(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 38, builder.random.choice([[1], [1, 2, 3], [2], [2, 5]]))
    if builder.random.random() < 0.3:
        faults.add_majority_failure(builder, 1, 33)
    for time in (3, 15, 27):
        start = time + builder.random.random()
        faults.add_relay_failure(builder, start, start + builder.random.choice([0.1, 0.4, 2, 4, 4]))
        faults.add_request_burst(builder, start + builder.random.uniform(-3, 1))
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    builder.add_expectation("P4", "delivery_age_max_ms", "<=", 1000)
    expect_delivery(builder, 32)


def build_successive_failures(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 22, [3, 4])
    if builder.random.random() < 0.5:
        faults.add_majority_failure(builder, 1, 18)
    site, interval = builder.random.choice(builder.sites), builder.random.choice([2, 3, 5])
    for index in range(3):
        faults.add_outage(builder, 3 + index * interval, 17, faults.select_relay(site))
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    expect_delivery(builder, 15)


def build_site_failure(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 24, [1, 2, 4])
    site, other_site = ({"type": "site", "site": name}
                        for name in builder.random.sample(builder.sites, 2))
    if builder.random.random() < 0.6:
        faults.add_outage(builder, 4, 13, site)
    else:
        faults.add_partition(builder, 4, 13, site, other_site)
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    builder.add_expectation("C2", "delivery_ratio", ">=", 0.999, exclude_faulted_flows=True)
    builder.add_expectation("C2", "join_ack_p99_ms", "<=", 3000)
    expect_delivery(builder, 7)


def add_directory_faults(builder: ScenarioBuilder) -> None:
    for time in (3, 10):
        faults.add_minority_failure(builder, time, time + builder.random.choice([0.3, 4]))
    faults.add_majority_failure(builder, 18, 18 + builder.random.choice([1, 5]))
    for time in (3, 3, 10, 10, 18, 18, 22):
        faults.add_request_burst(builder, time + builder.random.uniform(-0.5, 0.5))
    builder.add_expectation("P1", "join_ack_p99_ms", "<=", 3000, (0, 15))
    builder.add_expectation("P1", "join_ack_p99_ms", "<=", 3000, (26, 32))
    builder.add_expectation("P8", "join_response_max_ms", "<=", 3050)


def build_directory_faults(builder: ScenarioBuilder) -> None:
    builder.add_home_link("fast", 0.5, up_mbps=500, down_mbps=500, jitter_ms=0)
    builder.add_home_link("other", 0.5)
    add_meetings(builder, 32, [1, 2])
    builder.add_expectation("main", "added_delay_p99_ms", "<=", 10, home_link_classes=["fast"])
    add_directory_faults(builder)
    builder.add_expectation("P8", "delivery_gap_max_ms", "<=", 1000)
    expect_delivery(builder, 0)


def build_no_media(builder: ScenarioBuilder) -> None:
    builder.scenario["duration_s"] = 32
    builder.add_sites([1, 2])
    builder.add_home_link("clean", 0.7)
    builder.add_home_link("lossy", 0.3, loss_percent=builder.random.choice([0, 1, 3]))
    builder.add_calls("idle", builder.random.choice([20, 100, 300]), {"idle": 1},
                      identifier_stride=builder.random.choice([1, 64, 65536]))
    builder.add_churn(0, 32, builder.random.choice([10, 100]))
    builder.add_churn(5, 25, 20, whole_calls=True)
    add_directory_faults(builder)
    builder.add_expectation("P2", "membership_apply_max_ms", "<=", 2000)


def build_idle_site_failure(builder: ScenarioBuilder) -> None:
    builder.scenario["duration_s"] = 38
    builder.add_sites([2, 6])
    builder.add_home_link("clean", 1)
    builder.add_calls("idle", 300, {"idle": 1})
    builder.add_calls("canary", 15, {"voice": 1})
    faults.add_outage(builder, 15, 30,
                      {"type": "site", "site": builder.random.choice(builder.sites)})
    builder.add_churn(26, 38, 50)
    builder.add_expectation("P2", "membership_apply_max_ms", "<=", 2000)
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    expect_delivery(builder, 18)


def build_link_loss(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 26, [1, 2, 3])
    # A leave could end the only flow on a faulted link, which leaves nothing to attribute.
    builder.scenario["churn"]["phases"][0]["from_s"] = 20
    first, second, third = draw_communicating_sites(builder, 3)
    for target in (
            faults.select_site_link(first, second) | {
                "type": "relay_link",
                "select": builder.random.choice(["busiest", "least_busy_active"])},
            faults.select_site_link(third, first),
            faults.select_home_links("up", count=1, group="fixed"),
            faults.select_home_links("down", count=1, group="fixed")):
        fault_id = builder.add_fault(
            builder.random.uniform(1, 5), 24, "link_loss", target,
            loss_percent=builder.random.choice([2, 3, 8, 30]),
            mean_burst_packets=builder.random.choice([1, 1, 2]))
        builder.add_expectation("P6", "attribution_delay_max_s", "<=", 15, faults=[fault_id])
    builder.add_calls("fixed", 3, {"camera": 0.5, "voice": 0.5}, excluded_from_churn_phases=True)
    builder.add_expectation("C2", "delivery_ratio", ">=", 0.999, exclude_faulted_flows=True)


def build_small_losses(builder: ScenarioBuilder) -> None:
    """Three hops of a path each lose less than 1%, and a relay fails meanwhile."""
    add_meetings(builder, 24, [2, 3])
    source, destination = draw_communicating_sites(builder, 2)
    fault_ids = [builder.add_fault(2, 22, "link_loss", target,
                                   loss_percent=builder.random.choice([0.5, 0.8])) for target in (
        faults.select_home_links("up", site=source),
        faults.select_site_link(source, destination),
        faults.select_home_links("down", site=destination))]
    faults.add_relay_failure(builder, builder.random.uniform(1, 4), 20)
    builder.add_expectation("P6", "attribution_delay_max_s", "<=", 15, faults=fault_ids)
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)


def build_overload(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 26, [1, 2])
    site = builder.random.choice(builder.sites)
    builder.add_calls("local", 10, {"camera": 1}, home_site=site, site_locality={"single_site": 1})
    builder.add_fault(2, 19, "relay_overload", faults.select_relay(site),
                      cpu_quota_fraction=builder.random.choice([0.1, 0.2, 0.3, 0.5]))
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    builder.add_expectation("C2", "delivery_ratio", ">=", 0.999, exclude_faulted_flows=True)
    expect_delivery(builder, 21)


def build_lossy_home_links(builder: ScenarioBuilder) -> None:
    builder.add_home_link("clean", 0.6)
    builder.add_home_link(
        "lossy", 0.4, loss_percent=builder.random.choice([0.5, 2, 5]),
        mean_burst_packets=builder.random.choice([1, 2, 3]), mtu_bytes=1400,
        jitter_ms=builder.random.choice([0, 10, 30]), reorder_percent=builder.random.choice([0, 2]))
    add_meetings(builder, 26, [1, 2, 3])
    # A payload that needs two datagrams is lost more often than `loss_percent` says.
    for profile in ("camera", "muted"):
        builder.scenario["media"][profile]["video"]["max_packet_bytes"] = 1200
    faults.add_relay_failure(builder, 19, 24)
    builder.add_expectation("main", "excess_loss_percent", "<=", 0.3, (0, 18))
    builder.add_expectation("main", "delivery_ratio", ">=", 0.999, (0, 18),
                            home_link_classes=["clean"])
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)


def build_slow_home_links(builder: ScenarioBuilder) -> None:
    builder.add_home_link("fast", 0.5)
    builder.add_home_link("slow", 0.5, up_mbps=builder.random.choice([2.5, 3, 5]),
                          down_mbps=builder.random.choice([4, 10, 30]))
    add_meetings(builder, 26, [1, 2, 3])
    faults.add_relay_failure(builder, 16, 21)
    builder.add_expectation("main", "delivery_ratio", ">=", 0.995, (0, 15), stream="audio",
                            home_link_classes=["slow"])
    builder.add_expectation("main", "delivery_ratio", ">=", 0.995, (0, 15),
                            receiver_home_link_classes=["fast"])
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)


def build_fallback(builder: ScenarioBuilder) -> None:
    builder.add_home_link("slow", 0.7, up_mbps=5)
    builder.add_home_link("fast", 0.3)
    add_meetings(builder, 26, [1, 2])
    if builder.random.random() < 0.5:
        faults.add_outage(builder, 4, 16, faults.ALL_RELAYS)
    else:
        faults.add_partition(builder, 4, 16, faults.ALL_RELAYS,
                             select_participants(share=builder.random.choice([0.2, 0.6, 1])))
    builder.add_expectation("C5", "uplink_offered_load_ratio_max", "<=", 1)
    builder.add_expectation("C5", "delivery_ratio", ">=", 0.99, (6, 26), stream="audio")
    builder.add_expectation("C5", "delivery_ratio", ">=", 0.99, (22, 26), stream="video")


def build_client_faults(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 28, [1, 2, 3])
    faults.add_outage(builder, 2, 2 + builder.random.choice([0.2, 3, 8]),
                      select_participants(share=0.15))
    faults.add_partition(builder, 5, 14, select_participants(share=0.2), faults.ALL_REPLICAS)
    for _ in range(4):
        faults.add_request_burst(builder, builder.random.uniform(1, 14))
    builder.add_rebind(builder.random.uniform(1, 18), select_participants(share=0.3))
    source, destination = builder.random.sample(builder.sites, 2)
    builder.add_fault(15, 19, "link_delay", builder.random.choice([
        faults.select_site_link(source, destination),
        faults.select_home_links(builder.random.choice(["up", "down"]), share=0.2)]),
        added_delay_ms=builder.random.choice([30, 200]))
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    expect_delivery(builder, 22)


def build_overlapping_faults(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 26, builder.random.choice([[1], [1, 2, 3]]))
    for time in (3, 13):
        for add_failure in (faults.add_relay_failure, builder.random.choice(
                [faults.add_minority_failure, faults.add_majority_failure])):
            add_failure(builder, time + builder.random.random(), time + 4)
        builder.add_rebind(time + builder.random.random(), select_participants(share=0.3))
        faults.add_request_burst(builder, time + builder.random.random())
    expect_delivery(builder, 21)


def add_shaped_home_link(builder: ScenarioBuilder, name: str, share: float,
                         **overrides: float) -> None:
    builder.add_home_link(name, share, **overrides)
    queue = builder.random.choice(["fifo", "fair", "none"])
    builder.scenario["home_links"]["classes"][-1].update(
        queue=queue, burst_bytes=builder.random.choice(
            [12_000, 40_000, 150_000] if queue == "none" else [1500, 9000, 150_000]))


def build_shaped_fallback(builder: ScenarioBuilder) -> None:
    add_shaped_home_link(builder, "slow", 0.8, up_mbps=5)
    builder.add_home_link("fast", 0.2)
    add_meetings(builder, 24, [1, 2])
    if builder.random.random() < 0.5:
        builder.scenario["media"]["camera"]["video"]["min_bit_rate_mbps"] = 0.15
    faults.add_outage(builder, 4, 16, faults.ALL_RELAYS)
    builder.add_expectation("C5", "uplink_offered_load_ratio_max", "<=", 1)
    builder.add_expectation("C5", "delivery_ratio", ">=", 0.99, (6, 24), stream="audio")


def build_shaped_failover(builder: ScenarioBuilder) -> None:
    """A relay fails while the rate of some shaped home links is reduced."""
    add_shaped_home_link(builder, "slow", 0.6, up_mbps=builder.random.choice([2.2, 3.5, 6]),
                         down_mbps=builder.random.choice([6, 16]))
    builder.add_home_link("fast", 0.4)
    add_meetings(builder, 24, [2, 3])
    builder.scenario["media"]["camera"]["video"]["min_bit_rate_mbps"] = 0.15
    direction = builder.random.choice(["up", "down"])
    builder.add_fault(4, 16, "link_rate",
                      faults.select_home_links(direction, home_link_class="slow", share=0.4),
                      rate_mbps=builder.random.choice([2, 2.5] if direction == "up" else [1, 3]))
    faults.add_relay_failure(builder, builder.random.uniform(4, 12), 18)
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    builder.add_expectation("Q2", "delivery_ratio", ">=", 0.99, stream="audio")


def build_muted_members(builder: ScenarioBuilder) -> None:
    """Most members send nothing, so only probes tell them that a relay has failed."""
    builder.scenario["duration_s"] = 40
    builder.add_sites([1, 2, 3])
    builder.add_home_link("clean", 1)
    builder.add_calls("lecture", 40, {"idle": 0.8, "voice": 0.15, "muted": 0.05})
    builder.add_churn(0, 40, builder.random.choice([1, 6]))
    faults.add_partition(builder, 2, 36, select_participants(share=0.3), faults.ALL_REPLICAS)
    for time in (6, 18, 30):
        faults.add_relay_failure(builder, time + builder.random.random(), time + 5)
    builder.add_rebind(builder.random.choice([14, 26]), select_participants(share=0.3))
    builder.add_expectation("P2", "membership_apply_max_ms", "<=", 2000)
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)


def build_restored_backups(builder: ScenarioBuilder) -> None:
    """One replica misses changes, a second is rolled back, and then a third one fails."""
    builder.scenario["duration_s"] = 30
    builder.add_sites([1, 2])
    builder.add_home_link("clean", 1)
    builder.add_calls("voice", 60, {"idle": 0.9, "voice": 0.1})
    builder.add_churn(0, builder.random.choice([9, 30]), 30)
    stale, restored, current = (faults.select_replicas([site])
                                for site in builder.random.sample(builder.replica_sites, 3))
    faults.add_outage(builder, 2, 9, stale)
    restore_time = 9 + builder.random.choice([-1, 0.05, 0.5, 4])
    builder.add_fault(restore_time, None, "restart_with_old_disk", restored, snapshot_at_s=1)
    faults.add_outage(builder, restore_time + builder.random.choice([0.02, 0.4, 3]), 21, current)
    for time in (17, 25):
        builder.add_event(time, "read_membership", select_participants(share=1))
    builder.add_expectation("P1", "membership_read_p99_ms", "<=", 3000, (25, 30))


def build_stalled_relay(builder: ScenarioBuilder) -> None:
    add_meetings(builder, 24, builder.random.choice([[1], [2, 3]]))
    pause_ms = builder.random.choice([40, 90, 180, 450])
    builder.add_fault(3, 17, "relay_stall",
                      faults.select_relay(builder.random.choice(builder.sites)),
                      pause_ms=pause_ms, period_ms=pause_ms + builder.random.choice([10, 60, 1500]))
    builder.add_expectation("P5", "delivery_gap_max_ms", "<=", 1000)
    expect_delivery(builder, 19)


FAMILIES = {build.__name__.removeprefix("build_").replace("_", "-"): build for build in (
    build_relay_failures, build_successive_failures, build_site_failure, build_directory_faults,
    build_no_media, build_idle_site_failure, build_link_loss, build_small_losses, build_overload,
    build_lossy_home_links, build_slow_home_links, build_fallback, build_client_faults,
    build_overlapping_faults, build_shaped_fallback, build_shaped_failover, build_muted_members,
    build_restored_backups, build_stalled_relay, *gateway_families.BUILDERS)}
