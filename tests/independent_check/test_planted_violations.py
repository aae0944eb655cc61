"""Each check must fail on a planted violation, and pass on its permitted counterpart."""
import subprocess
import sys

import pytest
from history_builder import (PACKET_COUNT, PAYLOAD_BYTES, RELAY_LINK, UPLINK, HistoryBuilder,
                             make_members)

from independent_check.checker import check_history
from independent_check.history import CORRUPT_DELIVERY, DELIVERY, UPLINK_BYTES, VIDEO_FLAG, History

CASES = []
END_NS = 30 * 10**9


def expect_failures(*check_names):
    def register_case(modify_history):
        CASES.append(pytest.param(modify_history, set(check_names), id=modify_history.__name__))
        return modify_history
    return register_case


@expect_failures()
def change_nothing(builder):
    pass


@expect_failures("Run is valid")
def delay_emulator(builder):
    builder.validity["lateness_p99_ms"] = 2.1


@expect_failures("P1 one valid roster per version")
def fork_version(builder):
    builder.add_roster(5, 0, 2, [0, 1])
    builder.events[-1]["members"].append(make_members([1])[0])


@expect_failures("P1 saved change persists")
def lose_join(builder):
    builder.final.update(version=3, members=make_members([0]))


def save_change(builder, kind, apply_times=(30.05, 30.05), participants=(0, 1)):
    builder.add_request(30, 1, kind, version=3)
    excluded_sources = [0] if kind == "source_leave" else []
    for number, time in enumerate(apply_times):
        builder.add_roster(time, number, 3, participants, excluded_sources)
    builder.final.update(version=3, members=make_members(participants, excluded_sources))


@expect_failures("P1 saved change persists")
def undo_leave(builder):
    save_change(builder, "leave", participants=[0])
    builder.final.update(version=4, members=make_members([0, 1]))


@expect_failures("P1 saved change persists")
def undo_leave_of_cancelled_join(builder):
    for time, kind in ((31.5, "join"), (31.6, "leave")):
        builder.add_request(time, 2, kind, version=3)
        builder.events[-1].update(call_id=0, member=0)
    builder.final.update(version=4, members=make_members([0, 1, 2]))


@expect_failures("P1 saved change persists")
def lose_source_leave(builder):
    save_change(builder, "source_leave")
    builder.final.update(version=4, members=make_members([0, 1]))


@expect_failures()
def acknowledge_with_majority(builder):
    builder.add_fault(1, "kill", ["d0"])
    save_change(builder, "source_leave")


@expect_failures("P1 acknowledgement needs a majority")
def acknowledge_without_majority(builder):
    builder.add_fault(1, "kill", ["d0", "d1"])
    save_change(builder, "source_leave")


@expect_failures("P1 linearizability")
def read_stale_version(builder):
    builder.add_request(5, 0, "read", version=1)


@expect_failures("P1 no unrequested removal")
def remove_running_member(builder):
    builder.add_event("removal", 31, incarnation=1)


@expect_failures()
def expire_paused_member(builder, resume_time=100):
    builder.add_fault(31, "pause", participants=[1])
    builder.add_fault(resume_time, "resume", participants=[1])
    builder.add_roster(99, 0, 3, [0])
    builder.add_event("removal", 105, incarnation=1)
    builder.final.update(version=3, members=make_members([0]))


@expect_failures("P1 no unrequested removal", "P1 saved change persists")
def expire_resumed_member(builder):
    expire_paused_member(builder, resume_time=97)


@expect_failures("P2 roster never reverts")
def revert_roster(builder):
    builder.add_roster(5, 0, 1, [0])


@expect_failures("P2 applied in 2 s, calls with media")
def apply_late(builder):
    save_change(builder, "source_leave", apply_times=(32.2, 30.05))


@expect_failures("P2 applied in 2 s, calls with media")
def ignore_updated_peer(builder):
    builder.add_fault(1, "partition", ["d0", "d1", "d2"], side_b=[0])
    apply_late(builder)


@expect_failures()
def apply_late_while_isolated(builder):
    builder.add_fault(30, "partition", ["d0", "d1", "d2", "r0", "r1", "r2"], side_b=[0])
    apply_late(builder)


@expect_failures("P2 applied in 2 s, calls with media")
def apply_late_at_silent_member(builder):
    save_change(builder, "source_leave", apply_times=(30.05, 32.2))


@expect_failures("P2 applied in 2 s, calls without media")
def apply_late_without_media(builder):
    builder.scenario["media"]["audio"]["audio"] = None
    apply_late(builder)


@expect_failures("P3 no delivery after a leave")
def deliver_after_source_leave(builder):
    builder.add_request(29.9, 1, "source_leave", "unknown")


@expect_failures("P3 no delivery after a leave")
def deliver_after_leave(builder):
    builder.add_request(29.9, 1, "leave", "unknown")


@expect_failures("P4 once and in order", "P4 exact gap reports")
def duplicate_packet(builder):
    builder.extra_records.append((END_NS, 1, 1, PACKET_COUNT - 1, PAYLOAD_BYTES, 0, DELIVERY))


@expect_failures("P4 exact gap reports")
def omit_gap_report(builder):
    builder.omitted.add(700)


@expect_failures("P4 delivered packet was sent")
def corrupt_payload(builder):
    builder.omitted.add(PACKET_COUNT - 1)
    builder.extra_records.append(
        (END_NS, 1, 1, PACKET_COUNT - 1, PAYLOAD_BYTES, 0, CORRUPT_DELIVERY))


@expect_failures("P4 delivered packet was sent")
def deliver_from_unknown_sender(builder):
    builder.extra_records.append((END_NS, 1, 9, 0, PAYLOAD_BYTES, 0, DELIVERY))


@expect_failures()
def fail_over_in_time(builder):
    builder.add_fault(10, "kill", ["r0"])
    builder.lost.update(range(500, 548))


@expect_failures("P5 delivery resumes in 1 s")
def fail_over_late(builder):
    builder.add_fault(10, "kill", ["r0"])
    builder.lost.update(range(500, 551))


@expect_failures("P5 delivery resumes in 1 s")
def stall_video_on_a_lossy_home_link(builder, down_mbps=3):
    builder.send_flags = VIDEO_FLAG
    builder.scenario["media"]["audio"]["video"] = {"fps": 30, "bit_rate_mbps": 1.5}
    builder.scenario["home_links"]["classes"][0].update(
        loss_percent=1, up_mbps=3, down_mbps=down_mbps)
    fail_over_late(builder)


@expect_failures()
def stall_video_that_does_not_fit(builder):
    stall_video_on_a_lossy_home_link(builder, down_mbps=1)


@expect_failures("P5 delivery resumes in 1 s")
def stall_after_outage(builder):
    builder.add_fault(26, "pause", ["r0", "r1"])
    builder.add_fault(26.5, "resume", ["r0", "r1"])
    builder.omitted.update(range(1300, PACKET_COUNT))


@expect_failures("P6 lossy hop is named in 15 s")
def attribute_late(builder):
    builder.add_drops(RELAY_LINK)
    builder.add_verdicts(RELAY_LINK, 16)


@expect_failures("P6 lossy hop is named in 15 s")
def miss_congested_home_link(builder):
    builder.add_drops(UPLINK)


@expect_failures()
def attribute_congested_home_link(builder):
    miss_congested_home_link(builder)
    for second in range(14, 31):
        builder.add_event("capacity_verdict", second, hop=UPLINK)


@expect_failures("P6 lossy path has a verdict in 15 s")
def miss_lossy_path(builder):
    builder.add_fault(0, "link_loss", hops=[UPLINK], loss_percent=2)
    builder.lost.update(range(0, PACKET_COUNT, 50))


@expect_failures()
def attribute_in_time(builder):
    miss_lossy_path(builder)
    builder.add_drops(UPLINK)
    builder.add_verdicts(UPLINK, 14)


@expect_failures()
def fail_over_repeatedly(builder):
    for second in (5, 11, 17):
        builder.add_fault(second, "restart", ["r0"])
        builder.lost.update(range(second * 50, second * 50 + 20))


@expect_failures("P7 blamed hop has drops")
def blame_link_of_dead_relay(builder):
    builder.add_fault(10, "kill", ["r1"])
    builder.add_verdicts(RELAY_LINK, 12)


@expect_failures("P7 blamed hop has drops")
def blame_stalled_relay_without_loss(builder):
    builder.add_fault(10, "relay_stall", ["r1"])
    builder.add_verdicts({**RELAY_LINK, "kind": "relay", "from": "r1", "to": ""}, 12)


@expect_failures()
def blame_stalled_relay_that_loses_a_packet(builder):
    builder.add_fault(10, "relay_stall", ["r0"])
    builder.lost.add(575)
    builder.add_event("verdict", 13, is_loss=True, hop={**RELAY_LINK, "kind": "relay", "to": ""})


@expect_failures("P7 blamed hop has drops")
def blame_stalled_relay_for_uplink_drop(builder):
    blame_stalled_relay_that_loses_a_packet(builder)
    builder.add_event("hop_sample", 12, from_ns=11 * 10**9, hop=UPLINK, packet_count=50,
                      dropped_count=1)


@expect_failures("P7 blamed hop has drops")
def blame_stalled_relay_that_the_flow_has_left(builder):
    blame_stalled_relay_that_loses_a_packet(builder)
    for number in range(2):
        builder.add_event("relay_use", 5, participant=number, is_uplink=number == 0, relay="r1")


@expect_failures("P7 blamed hop has drops")
def blame_relay_beside_partition(builder):
    builder.add_fault(10, "partition", ["r0"], side_b=[2])
    builder.add_verdicts({**RELAY_LINK, "kind": "relay", "to": ""}, 12)


@expect_failures("P5 delivery resumes in 1 s", "P8 99.9% arrive without a path fault")
def stall_beside_lossy_link_of_other_relays(builder):
    builder.add_fault(10, "link_loss", hops=[{**RELAY_LINK, "from": "r2"}], loss_percent=50)
    builder.lost.update(range(500, 560))


@expect_failures()
def blame_capped_relay_that_discards(builder, discarding_relay="r1", discard_second=11):
    builder.add_fault(10, "relay_overload", ["r1"])
    builder.add_event("discard_sample", discard_second, from_ns=(discard_second - 1) * 10**9,
                      relay=discarding_relay, discarded_count=5)
    builder.add_event("verdict", 12, is_loss=True,
                      hop={**RELAY_LINK, "kind": "relay", "from": "r1", "to": ""})


@expect_failures("P7 blamed hop has drops")
def blame_capped_relay_for_discards_of_another(builder):
    blame_capped_relay_that_discards(builder, discarding_relay="r0")


@expect_failures("P7 blamed hop has drops")
def blame_capped_relay_for_discards_before_cap(builder):
    blame_capped_relay_that_discards(builder, discard_second=8)


@expect_failures()
def blame_downlink_of_paused_client(builder, kind="downlink"):
    builder.add_fault(10, "pause", participants=[0])
    builder.add_fault(12, "resume", participants=[0])
    builder.add_verdicts({**UPLINK, "kind": kind}, 13)


@expect_failures("P7 blamed hop has drops")
def blame_uplink_of_paused_client(builder):
    blame_downlink_of_paused_client(builder, kind="uplink")


@expect_failures("P8 refused join never applies")
def apply_refused_join(builder):
    builder.add_request(5, 2, "join", "refused")
    builder.final.update(version=3, members=make_members([0, 1, 2]))


@expect_failures()
def apply_unknown_join(builder):
    builder.add_request(5, 2, "join", "unknown", delay=3)
    builder.final.update(version=3, members=make_members([0, 1, 2]))


@expect_failures()
def repeat_refused_join(builder):
    apply_refused_join(builder)
    builder.add_request(32, 2, "repeat_join", version=3)


@expect_failures("P8 join has an outcome in 3 s")
def refuse_late(builder):
    builder.add_request(5, 2, "join", "refused", delay=3.1)


@expect_failures("P8 99.9% arrive without a path fault")
def lose_media_without_directory(builder):
    builder.add_fault(1, "kill", ["d0", "d1", "d2"])
    builder.lost.update((500, 501))


@expect_failures("C5 offered load fits the uplink")
def exceed_uplink(builder):
    for second in range(1, 4):
        builder.extra_records.append((second * 10**9, 0, 2_600_000, 0, 0, 0, UPLINK_BYTES))


@expect_failures("C5 audio flows while several or all relays are down")
def omit_fallback(builder):
    builder.add_fault(20, "kill", ["r0", "r1", "r2"])
    builder.omitted.update(range(1000, PACKET_COUNT))


@expect_failures("C2 99.9% arrive while other relays fail")
def lose_media_beside_failure(builder):
    builder.add_fault(10, "kill", ["r2"])
    builder.lost.update((500, 501))


@expect_failures()
def keep_directory_load(builder, peak_request_count=120):
    builder.add_fault(15, "kill", ["r0", "r1"])
    for second in range(30):
        builder.add_event("directory_load", second + 0.5,
                          request_count=peak_request_count if second == 17 else 100)


@expect_failures("C4 relay failures cause no directory burst")
def raise_directory_load(builder):
    keep_directory_load(builder, peak_request_count=121)


@expect_failures()
def refuse_unsolicited_datagrams(builder):
    builder.scenario["home_links"]["classes"][0].update(
        down_mbps=100, nat_filtering="address_and_port_dependent")
    builder.add_drops({**UPLINK, "kind": "downlink", "participant": 1})


@expect_failures("P6 lossy hop is named in 15 s")
def lose_packet_behind_nat(builder):
    refuse_unsolicited_datagrams(builder)
    builder.lost.add(500)


def use_webrtc(builder):
    for name in ("g0", "g1"):
        builder.add_event("node", name=name, role="gateway", site=0)
    for event in builder.events:
        if event["type"] == "participant":
            event["uses_webrtc"] = True
    builder.add_event("gateway_use", -2.9, participant=1, gateway="g0", relays=["r0"])


@expect_failures("A drain loses no packet")
def lose_packet_in_drain(builder):
    use_webrtc(builder)
    builder.add_fault(10, "drain", ["g0"])
    builder.lost.add(510)


@expect_failures()
def fail_machine(builder, lost_count=45):
    use_webrtc(builder)
    builder.add_fault(10, "kill", ["g0", "r0"], target={"type": "relay_machine"})
    builder.lost.update(range(500, 500 + lost_count))


@expect_failures("P5 delivery resumes in 1 s")
def recover_late_from_machine_failure(builder):
    fail_machine(builder, lost_count=55)


@expect_failures()
def save_leave_of_browser(builder):
    use_webrtc(builder)
    builder.add_request(30, 1, "leave", version=0)
    builder.add_roster(30.05, 0, 3, [0])
    builder.final.update(version=3, members=make_members([0]))


@expect_failures("P1 saved change persists")
def undo_leave_of_browser(builder):
    save_leave_of_browser(builder)
    builder.final.update(version=4, members=make_members([0, 1]))


@expect_failures("P3 no delivery after a leave")
def ignore_filter_of_browser(builder):
    use_webrtc(builder)
    builder.add_request(27.9, 1, "source_leave")


def run_checks(modify_history, directory):
    builder = HistoryBuilder()
    modify_history(builder)
    builder.write_files(directory)
    return check_history(History(builder.scenario, directory))


@pytest.mark.parametrize("modify_history, expected_failures", CASES)
def test_only_expected_checks_fail(modify_history, expected_failures, tmp_path):
    checks = run_checks(modify_history, tmp_path)
    assert {check.name for check in checks if check.violations} == expected_failures


def test_every_check_has_a_planted_violation(tmp_path):
    planted = set().union(*(case.values[1] for case in CASES))
    assert {check.name for check in run_checks(change_nothing, tmp_path)} == planted


@pytest.mark.parametrize("modify_history, exit_code",
                         [(change_nothing, 0), (lose_join, 1), (None, 2)])
def test_exit_code(modify_history, exit_code, tmp_path):
    if modify_history:
        run_checks(modify_history, tmp_path)
    command = [sys.executable, "-B", "-m", "independent_check", tmp_path]
    assert subprocess.run(command, capture_output=True).returncode == exit_code


@pytest.mark.parametrize("options, simulator_exit_code, exit_code",
                         [([], 0, 1), (["--exclude=P1"], 0, 1), (["--exclude=P4"], 0, 0),
                          (["--exclude=P4"], 1, 1)])
def test_simulation_needs_both_checkers(options, simulator_exit_code, exit_code, tmp_path):
    run_checks(omit_gap_report, tmp_path)
    simulator = ["sh", "-c", f'cp "$0"/* "$2"; exit {simulator_exit_code}', tmp_path]
    command = [sys.executable, "-B", "-m", "independent_check.simulate", *options, "--", *simulator]
    assert subprocess.run(command, capture_output=True).returncode == exit_code
