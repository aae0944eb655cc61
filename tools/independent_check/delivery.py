"""P3, P4, P5, the media rule of P8, and C5."""
import math

import numpy as np

from .faults import Timeline
from .flows import Flow, get_source_leaves
from .history import CORRUPT_DELIVERY, GAP_REPORT, UPLINK_BYTES, History, group_records
from .intervals import Interval, pad_intervals, subtract_intervals
from .report import Check

GAP_LIMIT_S = 1
# P5 promises nothing for several failed relays. Once they are back, this is P2's time to recover.
RECOVERY_S = 2
# The margins of the scenario format's `exclude_faulted_flows`.
BEFORE_FAULT_S, AFTER_FAULT_S = 1, 5
MIN_DELIVERY_RATIO = 0.999
# Below this injected loss, a second without any delivery cannot be chance.
HEAVY_LOSS_PERCENT = 10
UPLINK_WINDOW_S = 2


def check_leaves(flows: list[Flow]) -> Check:
    """Uses the limit of docs/guarantees.md, which is 0 s instead of P3's 2 s."""
    check = Check("P3 no delivery after a leave")
    for flow in flows:
        times = flow.receptions["time_ns"][flow.receptions["kind"] != GAP_REPORT] / 1e9
        for start, end in get_source_leaves(flow.receiver, flow.sender.participant, False) + [
                (request.time, math.inf) for request in flow.receiver.requests
                if request.kind == "leave"]:
            delay = np.max(times[(times > start) & (times < end)], initial=start) - start
            check.add_case(delay == 0, f"{flow}: {delay:.6f} s after {start:.3f} s", delay)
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
    """Returns the periods of loss or delay on the flow's home links or on any relay link."""
    home_links = {("uplink", flow.sender.participant), ("downlink", flow.receiver.participant)}
    return [(fault.start, fault.end) for fault in timeline.get_faults("link_loss", "link_delay")
            if (not heavy_only or fault.step.get("loss_percent", 0) >= HEAVY_LOSS_PERCENT)
            and any(hop["kind"] == "relay_link" or (hop["kind"], hop["participant"]) in home_links
                    for hop in fault.hops)]


def check_gaps(timeline: Timeline, flows: list[Flow]) -> Check:
    check = Check("P5 delivery resumes in 1 s")
    multiple_failures = timeline.get_relay_outages(2)
    for flow in flows:
        if not flow.is_continuous:
            continue
        exempt = pad_intervals(
            multiple_failures + get_link_faults(timeline, flow, True), GAP_LIMIT_S, RECOVERY_S)
        for period in (part for whole in flow.expected_periods
                       for part in subtract_intervals(whole, exempt)):
            send_times, delivery_times = flow.select_packets(period)
            if not len(send_times):
                continue
            is_delivered = ~np.isnan(delivery_times)
            delays = (delivery_times - send_times)[is_delivered]
            delay = delays.min() if len(delays) else 0
            times = np.concatenate(
                (send_times[:1] + delay, delivery_times[is_delivered], send_times[-1:] + delay))
            index = np.argmax(np.diff(times))
            gap = times[index + 1] - times[index]
            check.add_case(gap <= GAP_LIMIT_S, f"{flow}: {gap:.3f} s from {times[index]:.3f} s",
                           gap)
    return check


def check_delivery_ratio(history: History, timeline: Timeline, flows: list[Flow]) -> Check:
    """Directory faults exempt nothing here, which is P8."""
    check = Check("P8 99.9% arrive without a path fault")
    faults = timeline.get_relay_outages(1) + [
        (rebind["at_s"], rebind["at_s"])
        for rebind in history.scenario["home_links"].get("nat_rebinds", [])]
    expected_count, lost_times = 0, [np.empty(0)]
    for flow in (flow for flow in flows if flow.has_clean_links):
        exempt = pad_intervals(
            faults + get_link_faults(timeline, flow, False), BEFORE_FAULT_S, AFTER_FAULT_S)
        for whole in flow.expected_periods:
            for period in subtract_intervals(whole, exempt):
                send_times, delivery_times = flow.select_packets(period)
                expected_count += len(send_times)
                lost_times.append(send_times[np.isnan(delivery_times)])
    lost = np.concatenate(lost_times)
    check.case_count = expected_count
    if len(lost) > expected_count * (1 - MIN_DELIVERY_RATIO):
        check.violations.append((0, f"{len(lost)} packets lost; first, median and last at "
                                 f"{np.percentile(lost, (0, 50, 100)).round(2)} s"))
    return check


def check_uplink_load(history: History) -> Check:
    check = Check("C5 offered load fits the uplink")
    samples = history.media[history.media["kind"] == UPLINK_BYTES]
    for (participant,), records in group_records(samples, "owner").items():
        records = np.sort(records, order="time_ns")
        times = records["time_ns"] / 1e9
        totals = np.cumsum(records["argument"], dtype=np.int64)
        window_bytes = totals - np.interp(times - UPLINK_WINDOW_S, times, totals, left=0)
        capacity_bytes = history.get_home_link(participant)["up_mbps"] * 1e6 / 8 * UPLINK_WINDOW_S
        ratio = window_bytes.max() / capacity_bytes
        check.add_case(ratio <= 1, f"participant {participant}: {ratio:.2f} times its capacity "
                       f"until {times[window_bytes.argmax()]:.1f} s", ratio)
    return check
