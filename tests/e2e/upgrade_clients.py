"""SDK clients of one release, in a process of their own. check_upgrade.py starts it.

The argument is JSON: `name`, the `cluster_file`, gateway `urls`, the `token_key`, and `members` as
pairs of a call and a site. The process prints a line when all have joined. It answers the first
line of its input with a JSON report, and its members leave at the end of the input.
"""

import itertools
import json
import sys
import threading
import time
from typing import Any

import listcast
from media_load import PACKET_INTERVAL_SECONDS, create_token, make_payload

CHURN_INTERVAL_SECONDS = 0.2
# One churn member in this many stays until the end.
STAYING_MEMBER_INTERVAL = 5


class RecordingMember:
    """Sends audio and video, and records each flow's sequence numbers and arrival times."""

    def __init__(self, context: listcast.Context, token: str, site: str) -> None:
        self.flows: dict[str, list[tuple[int, float]]] = {}
        self.errors: list[str] = []
        self.sent_count = 0
        self.client = listcast.Client(context, token, site=site, on_event=self._handle_event)
        self.client.join().wait()
        self._track_ids = {kind: self.client.publish_track(kind) for kind in listcast.TrackKind}

    def send_packets(self) -> None:
        for kind, track_id in self._track_ids.items():
            payload = make_payload(self.client.identity, self.sent_count, kind)
            self.client.send(track_id, payload, is_keyframe=True, is_end_of_frame=True)
        self.sent_count += 1

    def _handle_event(self, event: listcast.Event) -> None:
        if isinstance(event, listcast.Removal):
            self.errors.append(repr(event))
        if not isinstance(event, listcast.Packet):
            return
        sender = event.sender_identity
        expected_payload = make_payload(sender, event.sequence, event.kind)
        if sender.startswith("sdk") and event.payload != expected_payload:
            self.errors.append(repr(event))
        flow = self.flows.setdefault(f"{sender} {event.kind.name}", [])
        flow.append((event.sequence, time.time()))


def send_media(members: list[RecordingMember], stop: threading.Event) -> None:
    while not stop.wait(PACKET_INTERVAL_SECONDS):
        for member in members:
            member.send_packets()


def run_churn(
    context: listcast.Context, options: Any, stop: threading.Event, report: dict[str, Any]
) -> None:
    """Joins one call after another. Records whether the member stays, or the request's error."""
    for index in itertools.takewhile(
        lambda _: not stop.wait(CHURN_INTERVAL_SECONDS), itertools.count()
    ):
        call = f"churn-{options['name']}-{index}"
        client = listcast.Client(context, create_token(options["token_key"], call, "member"))
        try:
            client.join().wait()
            report[call] = "joined"
            if index % STAYING_MEMBER_INTERVAL != 0:
                client.leave().wait()
                report[call] = "left"
                client.close()
        except listcast.Error as error:
            report[call] = repr(error)


def main() -> None:
    options = json.loads(sys.argv[1])
    with (
        listcast.Context(options["cluster_file"]) as media_context,
        listcast.Context(urls=options["urls"]) as churn_context,
    ):
        members = []
        for index, (call, site) in enumerate(options["members"]):
            token = create_token(options["token_key"], call, f"sdk-{options['name']}-{index}")
            members.append(RecordingMember(media_context, token, site))
        stop = threading.Event()
        churn: dict[str, Any] = {}
        threads = [
            threading.Thread(target=send_media, args=(members, stop)),
            threading.Thread(target=run_churn, args=(churn_context, options, stop, churn)),
        ]
        for thread in threads:
            thread.start()
        print("joined", flush=True)
        sys.stdin.readline()
        stop.set()
        for thread in threads:
            thread.join()
        report = {
            member.client.identity: {
                "call": member.client.call_name,
                "flows": {name: list(flow) for name, flow in list(member.flows.items())},
                "errors": member.errors,
                "mode": member.client.get_statistics().mode.name,
            }
            for member in members
        }
        print(json.dumps({"members": report, "churn": churn}), flush=True)
        sys.stdin.read()


if __name__ == "__main__":
    main()
