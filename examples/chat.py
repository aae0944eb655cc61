"""Sends each line of standard input to a call, and prints what the other members send."""

import sys

import listcast


def print_packet(event: listcast.Event) -> None:
    if isinstance(event, listcast.Packet):
        print(f"{event.sender_identity}: {event.payload.decode(errors='replace')}", flush=True)


if len(sys.argv) != 3:
    sys.exit("usage: chat.py URL_OR_CLUSTER_FILE TOKEN")
source = sys.argv[1]
with listcast.Context(urls=[source]) if "://" in source else listcast.Context(source) as context:
    client = listcast.Client(context, sys.argv[2], on_event=print_packet)
    client.join().wait()
    track_id = client.publish_track(listcast.TrackKind.AUDIO, codec="text")
    for line in sys.stdin:
        if text := line.rstrip("\n"):
            client.send(track_id, text.encode())
