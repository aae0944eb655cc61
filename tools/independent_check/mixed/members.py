"""Starts members of every kind of client, and records what they send and get back."""
import itertools
import random
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

import listcast
from livekit_clients import LiveKitClient, LiveKitMeeting
from meeting_page import MeetingPage

from ..history import Json
from .recording import HIDDEN_MEMBER, get_client_kind

AUDIO_INTERVAL_S = 0.02
PACKETS_PER_MESSAGE = 5
# Any bytes after this table of contents decode as 20 ms of noise (RFC 6716, section 3.1).
OPUS_HEADER = b"\xf8"
OPUS_PAYLOAD_TYPE, OPUS_FRAME_SAMPLES = 111, 960


class EventLog(list[Json]):
    def add_event(self, event_type: str, member: str = "", **fields: object) -> None:
        self.append({"type": event_type, "member": member, "time": time.time(), **fields})


def create_text(sender: str, sequence: int, size: int) -> str:
    return (f"{sender} {sequence} {size} " + f"{sequence}-" * size)[:size]


class SdkMember:
    def __init__(self, log: EventLog, context: listcast.Context, token: str, site: str) -> None:
        self.log = log
        self.others: set[str] = set()
        self.metadata = ""
        self.client = listcast.Client(context, token, site=site, on_event=self._record_event)
        self.name = self.client.identity
        self.log.add_event("join", self.name)
        self.client.join()

    def leave_call(self) -> None:
        if self.client.get_state() == listcast.MembershipState.JOINED:
            self.log.add_event("leave", self.name)
            self.client.leave()

    def send_continuously(self, stopped: threading.Event) -> None:
        """Sends RTP audio and data messages until `stopped` is set."""
        track_id = self.client.publish_track(
            listcast.TrackKind.AUDIO, codec="opus", label="microphone")
        start_time = time.monotonic()
        for index in itertools.count():
            if stopped.wait(start_time + index * AUDIO_INTERVAL_S - time.monotonic()):
                return
            header = struct.pack("!BBHII", 0x80, OPUS_PAYLOAD_TYPE, index % 2**16,
                                 index * OPUS_FRAME_SAMPLES % 2**32, 1)
            with suppress(listcast.ListcastError):  # It is muted, or no member.
                self.client.send(track_id, header + OPUS_HEADER + b"\x55" + random.randbytes(60))
            if index % PACKETS_PER_MESSAGE == 0:
                with suppress(listcast.ListcastError):
                    self._send_message(index // PACKETS_PER_MESSAGE)

    def _send_message(self, sequence: int) -> None:
        others, is_reliable = sorted(self.others), sequence % 5 != 0
        addressed = [others[sequence % len(others)]] if others and sequence % 7 == 0 else []
        size = 2000 + sequence * 997 % 12000 if is_reliable and sequence % 31 == 0 else 40
        topic, send_time = "reliable" if is_reliable else "lossy", time.time()
        message_id = self.client.send_data(create_text(self.name, sequence, size).encode(),
                                           topic=topic, recipients=addressed,
                                           is_reliable=is_reliable)
        self.log.add_event("data_sent", self.name, sequence=sequence, topic=topic, time=send_time,
                           recipients=addressed or others, is_addressed=bool(addressed),
                           message_id=message_id)

    def _record_event(self, event: listcast.Event) -> None:
        match event:
            case listcast.Packet():
                self.log.add_event("media", self.name, sender=event.sender_identity,
                                   kind=event.kind.name.lower(), sequence=event.sequence,
                                   track=f"{event.sender_id}/{event.track_id}")
            case listcast.Gap():
                self.log.add_event("gap", self.name, sender=event.sender_identity,
                                   track=f"{event.sender_id}/{event.track_id}",
                                   sequence=event.first_sequence,
                                   next_sequence=event.next_sequence, reason=event.reason.name)
            case listcast.DataMessage():
                text = event.payload.decode(errors="replace")
                sender, sequence, size, _ = text.split(" ", 3)
                self.log.add_event(
                    "data", self.name, sender=sender, topic=event.topic, sequence=int(sequence),
                    stated_sender=event.sender_identity,
                    is_intact=text == create_text(sender, int(sequence), int(size)))
            case listcast.DataResult():
                self.log.add_event("data_result", self.name, message_id=event.message_id,
                                   unconfirmed=event.unconfirmed_recipients)
            case listcast.Roster():
                self._record_roster(event)
            case listcast.Removal():
                self.log.add_event("disconnected", self.name, reason=event.reason.name)
            case listcast.RequestResult() if event.outcome != listcast.RequestOutcome.UNKNOWN:
                result = "saved" if event.outcome == listcast.RequestOutcome.SAVED else "failed"
                self.log.add_event(f"{event.kind.name.lower()}_{result}", self.name,
                                   error=event.error.name.lower())

    def _record_roster(self, roster: listcast.Roster) -> None:
        others = roster.members.keys() - {self.name}
        for event_type, names in (("added", others - self.others),
                                  ("removed", self.others - others)):
            for name in names:
                self.log.add_event(event_type, self.name, sender=name)
        if roster.metadata != self.metadata:
            self.log.add_event("metadata", self.name, value=roster.metadata)
        self.others, self.metadata = others, roster.metadata


class Members:
    """A member's name starts with its kind of client."""

    def __init__(self, meeting: LiveKitMeeting, log: EventLog) -> None:
        self.meeting, self.log, cluster = meeting, log, meeting.cluster
        self.context = meeting.enter_context(listcast.Context(cluster.cluster_file))
        self.sdk_members: dict[str, SdkMember] = {}
        self.tokens: dict[str, str] = {}
        self.stopped = threading.Event()
        meeting.callback(self.stopped.set)
        page = meeting.start_chromium()
        meeting.open_lobby(page, "host")
        self.hosts: dict[str, MeetingPage | LiveKitClient] = {
            "web": page, "lk": meeting.start_browser_client(), "node": meeting.start_node_client()}
        for kind, host in self.hosts.items():
            host.run_script(Path(__file__).with_name("recorder.js").read_text(), kind)
        self.gateway_urls, self.balancer_urls = {}, {}
        for site in cluster.sites:
            gateways = sorted(cluster.read_nodes("gateway"), key=lambda name: (
                name != f"{site}-gateway-0", name[-1] != "0" or site not in name, site not in name))
            # A page lists another site early, and a load balancer its own site first.
            self.balancer_urls[site] = [meeting.start_load_balancer(*gateways)]
            gateways.insert(1, gateways.pop())
            self.gateway_urls[site] = [cluster.get_gateway_url(name) for name in gateways]

    def join_call(self, member: str, site: str) -> None:
        kind = get_client_kind(member)
        if kind in ("lk", "node"):
            token, urls = self.meeting.create_livekit_token(member), self.balancer_urls[site]
        else:
            token = self.meeting.create_token(member, *["--hidden"] * (member == HIDDEN_MEMBER))
            urls = self.gateway_urls[site]
        self.tokens[member] = token
        if kind in self.hosts:
            return self._call_recorder("joinCall", member, urls, token)
        self.sdk_members[member] = SdkMember(self.log, self.context, token, site)
        threading.Thread(target=self.sdk_members[member].send_continuously, args=[self.stopped],
                         daemon=True).start()

    def leave_call(self, member: str) -> None:
        if member in self.sdk_members:
            self.sdk_members[member].leave_call()
        else:
            self._call_recorder("leaveCall", member)

    def enable_tracks(self, member: str, republished_source: str) -> None:
        """An rtc-node member also publishes `republished_source` again, unless that is empty."""
        if member not in self.sdk_members:
            self._call_recorder("enableTracks", member, f"SOURCE_{republished_source.upper()}")

    def is_token_refused(self, member: str) -> bool:
        with listcast.Client(self.context, self.tokens[member]) as client:
            try:
                client.join().wait()
            except listcast.ListcastError as error:
                return error.code == listcast.ErrorCode.INVALID_TOKEN
        return False

    def stop_sending(self) -> None:
        self.stopped.set()
        for host in self.hosts.values():
            host.run_script("recorder.stopSending()")

    def collect_events(self) -> None:
        for host in self.hosts.values():
            self.log.extend(host.run_script("return recorder.takeEvents()"))

    def _call_recorder(self, method: str, member: str, *values: object) -> None:
        self.hosts[get_client_kind(member)].run_script(
            f"recorder.{method}(...values).catch(console.error)", member, *values)
