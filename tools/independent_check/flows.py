"""Pairs what each incarnation sent with what the other members of its call received."""
import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from .faults import Timeline
from .history import (CORRUPT_DELIVERY, DELIVERY, GAP_REPORT, MEDIA_RECORD, REJECTED_FLAG, SEND,
                      VIDEO_FLAG, Array, History, Incarnation, group_records)
from .intervals import Interval, pad_intervals, subtract_intervals

# The scenario format's definition of an expected packet.
AFTER_JOIN_S, BEFORE_LEAVE_S = 2, 1
MIN_VIDEO_FPS, MIN_VIDEO_LINK_MBPS = 15, 20
VIDEO_HEADROOM_RATIO, MAX_VIDEO_LOSS_PERCENT = 2, 5


@dataclass
class Flow:
    sender: Incarnation
    receiver: Incarnation
    track: int
    sends: Array
    # Deliveries and gap reports, in the order in which the application saw them.
    receptions: Array
    # Per send. NaN if the packet was not delivered.
    delivery_times: Array
    expected_periods: list[Interval]
    # Whether both home links lose nothing and have room for video.
    has_clean_links: bool
    is_video: bool
    # Whether the stream has enough packets for its delivery gap to be measured.
    is_continuous: bool
    # Every relay that ever carried the sender's uplink or the receiver's downlink.
    relays: frozenset[str]
    # Whether either end uses WebRTC.
    has_browser: bool

    def select_packets(self, period: Interval) -> tuple[Array, Array]:
        """Returns the send and delivery times of the packets sent in `period`."""
        send_times = self.sends["time_ns"] / 1e9
        first, last = np.searchsorted(send_times, period)
        return send_times[first:last], self.delivery_times[first:last]

    def iterate_expected_packets(self, exempt: list[Interval]) -> Iterator[tuple[Array, Array]]:
        """Yields `select_packets` of each expected period outside `exempt` that has any."""
        for whole in self.expected_periods:
            for period in subtract_intervals(whole, exempt):
                send_times, delivery_times = self.select_packets(period)
                if len(send_times):
                    yield send_times, delivery_times

    def __str__(self) -> str:
        return (f"{'video' if self.is_video else 'audio'} from participant "
                f"{self.sender.participant} to {self.receiver}")


def get_source_leaves(receiver: Incarnation, source: int, until_saved: bool) -> list[Interval]:
    """Returns the periods from each leave of `source` to the request or saving of its join."""
    periods = []
    for index, leave in enumerate(receiver.requests):
        if leave.kind != "source_leave" or leave.source != source:
            continue
        # docs/guarantees.md: the retry of a refused join clears the filter.
        join = next((later for later in receiver.requests[index + 1:] if later.kind == "join"
                     or later.kind == "source_join" and later.source == source), None)
        end = join.time if join else math.inf
        if join and until_saved:
            end = (join.find_outcome("saved") or {"time": math.inf})["time"]
        periods.append((leave.time, end))
    return periods


def get_expected_periods(timeline: Timeline, sender: Incarnation,
                         receiver: Incarnation) -> list[Interval]:
    if not sender.join or not receiver.join:
        return []
    holes = (get_source_leaves(receiver, sender.participant, until_saved=True)
             + timeline.downtime[sender.participant] + timeline.downtime[receiver.participant])
    return subtract_intervals(
        (max(sender.join["time"], receiver.join["time"]) + AFTER_JOIN_S,
         min(sender.get_last_time(), receiver.get_last_time()) - BEFORE_LEAVE_S),
        pad_intervals(holes, BEFORE_LEAVE_S, AFTER_JOIN_S))


def can_carry_video(history: History, sender: Incarnation, receiver: Incarnation) -> bool:
    def get_required_mbps(participants: set[int]) -> float:
        videos = [history.get_media_profile(each)["video"] for each in participants]
        video_mbps: float = sum(video["bit_rate_mbps"] for video in videos if video)
        return min(VIDEO_HEADROOM_RATIO * video_mbps, MIN_VIDEO_LINK_MBPS)

    uplink, downlink = (history.get_home_link(each.participant) for each in (sender, receiver))
    peers = {each.participant for each in history.calls[sender.call]} - {receiver.participant}
    return bool(max(uplink["loss_percent"], downlink["loss_percent"]) <= MAX_VIDEO_LOSS_PERCENT
                and uplink["up_mbps"] >= get_required_mbps({sender.participant})
                and downlink["down_mbps"] >= get_required_mbps(peers))


def build_flow(history: History, timeline: Timeline, sender: Incarnation, receiver: Incarnation,
               sends: Array, receptions: Array) -> Flow:
    deliveries = receptions[receptions["kind"] == DELIVERY]
    deliveries = deliveries[deliveries["sequence"] < len(sends)]
    delivery_times = np.full(len(sends), np.nan)
    delivery_times[deliveries["sequence"]] = deliveries["time_ns"] / 1e9
    links = [history.get_home_link(each.participant) for each in (sender, receiver)]
    has_clean_links = all(
        link["loss_percent"] == 0 and min(link["up_mbps"], link["down_mbps"]) >= MIN_VIDEO_LINK_MBPS
        for link in links)
    is_video = bool(sends["argument"][0] & VIDEO_FLAG)
    video = history.get_media_profile(sender.participant)["video"]
    is_continuous = not is_video or (
        video["fps"] >= MIN_VIDEO_FPS and can_carry_video(history, sender, receiver))
    return Flow(sender, receiver, int(sends["track"][0]), sends, receptions, delivery_times,
                get_expected_periods(timeline, sender, receiver), has_clean_links, is_video,
                is_continuous,
                frozenset([*history.relay_use_periods[sender.participant, True],
                           *history.relay_use_periods[receiver.participant, False]]),
                any(history.uses_webrtc(each.participant) for each in (sender, receiver)))


def build_flows(history: History, timeline: Timeline) -> tuple[list[Flow], list[tuple[int, ...]]]:
    """Returns the flows, and each (receiver, member, track) that matches no sender's track."""
    media = history.media
    sends = group_records(
        media[(media["kind"] == SEND) & (media["argument"] & REJECTED_FLAG == 0)], "owner", "track")
    receptions = group_records(
        media[np.isin(media["kind"], (DELIVERY, CORRUPT_DELIVERY, GAP_REPORT))],
        "owner", "argument", "track")
    flows = []
    for (number, track), records in sends.items():
        sender = history.incarnations[number]
        if not np.array_equal(records["sequence"], np.arange(len(records))):
            raise ValueError(f"the sequence numbers of {sender}, track {track}, are not 0, 1, ...")
        for receiver in history.calls[sender.call]:
            if (receiver is not sender and sender.join and receiver.rosters
                    and receiver.rosters[0]["call_id"] == sender.join["call_id"]):
                received = receptions.pop((receiver.number, sender.join["member"], track),
                                          np.empty(0, MEDIA_RECORD))
                flow = build_flow(history, timeline, sender, receiver, records, received)
                if len(received) or flow.expected_periods:
                    flows.append(flow)
    return flows, list(receptions)
