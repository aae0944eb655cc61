"""The load limits of C4 and C5."""
import numpy as np

from .faults import Timeline
from .history import UPLINK_BYTES, History, group_records
from .report import Check

UPLINK_WINDOW_S = 2
# The peak request rates of this period before and after a failure are compared.
DIRECTORY_WINDOW_S = 10
# The goal in docs/scale.md.
MAX_DIRECTORY_LOAD_RATIO = 1.2


def check_directory_load(history: History, timeline: Timeline) -> Check:
    """Judges a failure of several relays only if no application made a request around it."""
    check = Check("C4 relay failures cause no directory burst")
    for start, _ in timeline.get_relay_outages(2):
        if any(abs(request["time"] - start) < DIRECTORY_WINDOW_S
               for request in history.events["request"]):
            continue
        samples = history.events["directory_load"]
        counts, _ = np.histogram(
            [sample["time"] for sample in samples],
            start + np.arange(-DIRECTORY_WINDOW_S, DIRECTORY_WINDOW_S + 1),
            weights=[sample["request_count"] for sample in samples])
        before, after = (half.max() for half in np.split(counts, 2))
        check.add_case(after <= before * MAX_DIRECTORY_LOAD_RATIO,
                       f"{before} requests per second before {start:.1f} s, {after} after it")
    return check


def check_uplink_load(history: History, timeline: Timeline) -> Check:
    check = Check("C5 offered load fits the uplink")
    samples = history.media[history.media["kind"] == UPLINK_BYTES]
    for (participant,), records in group_records(samples, "owner").items():
        records = np.sort(records, order="time_ns")
        times = records["time_ns"] / 1e9
        totals = np.cumsum(records["argument"], dtype=np.int64)
        window_bytes = totals - np.interp(times - UPLINK_WINDOW_S, times, totals, left=0)
        class_mbps = history.get_home_link(participant)["up_mbps"]
        megabits = np.full(len(times), float(class_mbps * UPLINK_WINDOW_S))
        for fault in timeline.get_faults("link_rate"):
            if any((hop["kind"], hop["participant"]) == ("uplink", participant)
                   for hop in fault.hops):
                overlap_s = (np.clip(times, fault.start, fault.end)
                             - np.clip(times - UPLINK_WINDOW_S, fault.start, fault.end))
                megabits += (fault.step["rate_mbps"] - class_mbps) * overlap_s
        ratios = window_bytes / (megabits * 1e6 / 8)
        ratio = ratios.max()
        check.add_case(ratio <= 1, f"participant {participant}: {ratio:.2f} times its capacity "
                       f"until {times[ratios.argmax()]:.1f} s", ratio)
    return check
