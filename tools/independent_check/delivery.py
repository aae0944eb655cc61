"""P3, P4, P5, and the media rules of P8, C2 and C5."""
import math

import numpy as np

from .faults import Timeline
from .flows import Flow, get_source_leaves
from .history import CORRUPT_DELIVERY, GAP_REPORT, NO_RELAY, History
from .intervals import Interval, has_overlap, pad_intervals, subtract_intervals
from .report import Check

GAP_LIMIT_S = 1
LEAVE_LIMIT_S = 2
# P5 promises nothing for several failed relays. Once they are back, this is P2's time to recover.
RECOVERY_S = 2
# The margins of the scenario format's `exclude_faulted_flows`.
BEFORE_FAULT_S, AFTER_FAULT_S = 1, 5
MIN_DELIVERY_RATIO = 0.999
# Below this injected loss, a second without any delivery cannot be chance.
HEAVY_LOSS_PERCENT = 10


def check_leaves(history: History, flows: list[Flow]) -> Check:
    """For the SDK, uses the limit of docs/guarantees.md, which is 0 s instead of P3's 2 s."""
    check = Check("P3 no delivery after a leave")
    for flow in flows:
        limit_s = LEAVE_LIMIT_S if history.uses_webrtc(flow.receiver.participant) else 0
        times = flow.receptions["time_ns"][flow.receptions["kind"] != GAP_REPORT] / 1e9
        for start, end in get_source_leaves(flow.receiver, flow.sender.participant, False) + [
                (request.time, math.inf) for request in flow.receiver.requests
                if request.kind == "leave"]:
            delay = np.max(times[(times > start) & (times < end)], initial=start) - start
            check.add_case(delay <= limit_s, f"{flow}: {delay:.6f} s after {start:.3f} s", delay)
    return check


def check_sequences(flows: list[Flow], unmatched: list[tuple[int, ...]]) -> list[Check]:
    order, coverage = Check("P4 once and in order"), Check("P4 exact gap reports")
    validity = Check("P4 delivered packet was sent")
    for key in unmatched:
        validity.add_case(False, f"(receiver, member, track) {key} matches no sender of the call")
    for flow in flows:
        records = flow.receptions
        if not len(records):
            continue
        is_gap = records["kind"] == GAP_REPORT
        starts = records["sequence"].astype(np.int64)
        ends = starts + np.where(is_gap, records["size"], 1)
        order.add_case(bool(np.all(np.diff(starts[~is_gap]) > 0)), str(flow))
        coverage.add_case(starts[0] == 0 and np.array_equal(starts[1:], ends[:-1]), str(flow))
        deliveries = records[~is_gap]
        is_valid = ends.max() <= len(flow.sends) and CORRUPT_DELIVERY not in records["kind"]
        if is_valid:
            sends = flow.sends[deliveries["sequence"]]
            is_valid = np.all((sends["size"] == deliveries["size"])
                              & (sends["time_ns"] <= deliveries["time_ns"]))
        validity.add_case(bool(is_valid), str(flow))
    return [order, coverage, validity]


def get_link_faults(timeline: Timeline, flow: Flow, heavy_only: bool) -> list[Interval]:
    """Returns the periods of loss or delay on the flow's home links or a link of its relays."""
    home_links = {("uplink", flow.sender.participant), ("downlink", flow.receiver.participant)}
    return [(fault.start, fault.end) for fault in timeline.get_faults("link_loss", "link_delay")
            if (not heavy_only or fault.step.get("loss_percent", 0) >= HEAVY_LOSS_PERCENT)
            and any((hop["kind"], hop["participant"]) in home_links
                    or hop["kind"] == "relay_link" and flow.relays & {hop["from"], hop["to"]}
                    for hop in fault.hops)]


def add_gap_cases(check: Check, flow: Flow, exempt: list[Interval]) -> None:
    for send_times, delivery_times in flow.iterate_expected_packets(exempt):
        is_delivered = ~np.isnan(delivery_times)
        delays = (delivery_times - send_times)[is_delivered]
        delay = delays.min() if len(delays) else 0
        times = np.concatenate(
            (send_times[:1] + delay, delivery_times[is_delivered], send_times[-1:] + delay))
        index = np.argmax(np.diff(times))
        gap = times[index + 1] - times[index]
        check.add_case(gap <= GAP_LIMIT_S, f"{flow}: {gap:.3f} s from {times[index]:.3f} s", gap)


def check_gaps(timeline: Timeline, flows: list[Flow]) -> list[Check]:
    single = Check("P5 delivery resumes in 1 s")
    multiple = Check("C5 audio flows while several or all relays are down")
    multiple_failures = timeline.get_relay_outages(2)
    padded_failures = pad_intervals(multiple_failures, GAP_LIMIT_S, RECOVERY_S)
    outside_failures = subtract_intervals((-math.inf, math.inf), padded_failures)
    for flow in (flow for flow in flows if flow.is_continuous):
        heavy_loss = pad_intervals(get_link_faults(timeline, flow, True), GAP_LIMIT_S, RECOVERY_S)
        add_gap_cases(single, flow, heavy_loss + padded_failures)
        if not flow.is_video:
            add_gap_cases(multiple, flow, heavy_loss + outside_failures + [
                (start - GAP_LIMIT_S, start + RECOVERY_S) for start, _ in multiple_failures])
    return [single, multiple]


def check_delivery_ratio(history: History, timeline: Timeline, flows: list[Flow]) -> list[Check]:
    """Directory faults exempt nothing here, which is P8."""
    rebinds = [(rebind["at_s"], rebind["at_s"])
               for rebind in history.scenario["home_links"].get("nat_rebinds", [])]
    outages = pad_intervals(timeline.get_relay_outages(1), BEFORE_FAULT_S, AFTER_FAULT_S)
    outside_outages = subtract_intervals((-math.inf, math.inf), outages)
    without_fault, beside_fault = [], []
    for flow in (flow for flow in flows if flow.has_clean_links):
        exempt = pad_intervals(
            rebinds + get_link_faults(timeline, flow, False), BEFORE_FAULT_S, AFTER_FAULT_S)
        without_fault.append((flow, exempt + outages))
        beside_fault.append((flow, exempt + outside_outages + pad_intervals(
            timeline.get_relay_outages(1, None if NO_RELAY in flow.relays else flow.relays),
            BEFORE_FAULT_S, AFTER_FAULT_S)))
    return [check_loss("P8 99.9% arrive without a path fault", without_fault),
            check_loss("C2 99.9% arrive while other relays fail", beside_fault)]


def check_drains(timeline: Timeline, flows: list[Flow]) -> Check:
    """Each flow on clean links is one case per drain that no other fault of a path overlaps."""
    check = Check("A drain loses no packet")
    outages = timeline.get_relay_outages(1) + [
        (fault.start, fault.end) for fault in timeline.get_faults("link_loss", "link_delay")]
    for drain in timeline.get_faults("drain"):
        if has_overlap(outages, drain.start - AFTER_FAULT_S, drain.end):
            continue
        outside = [(-math.inf, drain.start - BEFORE_FAULT_S), (drain.end, math.inf)]
        for flow in (flow for flow in flows if flow.has_clean_links):
            for send_times, delivery_times in flow.iterate_expected_packets(outside):
                lost = send_times[np.isnan(delivery_times)]
                check.add_case(not len(lost), f"{flow}: {len(lost)} from {lost[:1]} s", len(lost))
    return check


def check_loss(name: str, flows: list[tuple[Flow, list[Interval]]]) -> Check:
    """Each flow is paired with its exempt periods. Every other expected packet is one case."""
    check = Check(name)
    lost_times = [np.empty(0)]
    for flow, exempt in flows:
        for send_times, delivery_times in flow.iterate_expected_packets(exempt):
            check.case_count += len(send_times)
            lost_times.append(send_times[np.isnan(delivery_times)])
    lost = np.concatenate(lost_times)
    if len(lost) > check.case_count * (1 - MIN_DELIVERY_RATIO):
        check.violations.append((0, f"{len(lost)} packets lost; first, median and last at "
                                 f"{np.percentile(lost, (0, 50, 100)).round(2)} s"))
    return check
