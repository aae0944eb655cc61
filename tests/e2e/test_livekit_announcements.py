"""No message overtakes the announcement of its sender at a LiveKit client."""

import contextlib
import socket
import threading
import time
from urllib.parse import urlsplit

import listcast

from harness.local_cluster import wait_until
from known_issue import check_correct_behavior, mark_known_issue
from livekit_clients import LiveKitMeeting
from signaling_client import Connection

GATEWAYS = ("site-0-gateway-0", "site-0-gateway-1")
SIGNALING_DELAY_S = 0.3


def copy_stream(source, destination, delay_message):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            delay_message()
            destination.sendall(data)


def start_delaying_proxy(meeting, gateway, delay_message=lambda: time.sleep(SIGNALING_DELAY_S)):
    """Returns a URL on which the messages of `gateway` are delayed."""
    target = urlsplit(meeting.cluster.get_gateway_url(gateway))
    listener = meeting.enter_context(socket.create_server((target.hostname, 0)))

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client = meeting.enter_context(listener.accept()[0])
                server = meeting.enter_context(
                    socket.create_connection((target.hostname, target.port))
                )
                for arguments in ((client, server, lambda: None), (server, client, delay_message)):
                    threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return "ws://{}:{}".format(*listener.getsockname())


def test_first_messages_of_a_member_name_it(make_cluster, livekit_packages):
    cluster = make_cluster(site_count=1, gateways_per_site=len(GATEWAYS))
    cluster.start_all()
    with LiveKitMeeting(cluster, "call", livekit_packages) as meeting:
        # One of the gateways forwards its WebSocket to the other.
        clients = {gateway: meeting.start_node_client() for gateway in GATEWAYS}
        for gateway, client in clients.items():
            url = start_delaying_proxy(meeting, gateway)
            client.connect_room(url, meeting.create_livekit_token(gateway))
        context = meeting.enter_context(listcast.Context(cluster.cluster_file))

        def send_first_messages(identity):
            sender = listcast.Client(context, meeting.create_token(identity))
            sender.join().wait()
            for index in range(3):
                sender.send_data(b"x", topic=str(index))
            for _ in range(3):
                result = sender.read_event(listcast.DataResult, timeout=20)
                assert result.unconfirmed_recipients == []
            return sender

        # The outcomes of the first sender show that the data channels are open.
        senders = [send_first_messages(identity) for identity in ("sam", "sue")]
        page = Connection(cluster, GATEWAYS[0], "join", token=meeting.create_token("pat"))
        participants = page.read_message("participants")["participants"]
        ids = [entry["member_id"] for entry in participants if entry["identity"] in GATEWAYS]
        page.send_message(
            "state",
            version=1,
            members=[{"member_id": member_id} for member_id in ids],
            messages=[{"sequence": 1, "text": "hello", "recipients": ids}],
        )
        expected = [[name, str(index)] for name in ("sam", "sue") for index in range(3)]
        expected.append(["pat", "lk-chat-topic"])
        script = "return record.data.map(([identity, topic]) => [identity, topic])"
        for client in clients.values():
            wait_until(lambda: len(client.run_script(script)) >= len(expected))
            assert client.run_script(script) == expected
        for sender in senders:
            sender.leave().wait()


@mark_known_issue("the client learns of the sender's leave before it gets the message")
def test_message_of_a_member_that_leaves_at_once_names_it(make_cluster, livekit_packages):
    cluster = make_cluster(site_count=1, gateways_per_site=1)
    cluster.start_all()
    with LiveKitMeeting(cluster, "call", livekit_packages) as meeting:
        is_open = threading.Event()
        is_open.set()
        client = meeting.start_node_client()
        url = start_delaying_proxy(meeting, GATEWAYS[0], is_open.wait)
        client.connect_room(url, meeting.create_livekit_token("ned"))
        context = meeting.enter_context(listcast.Context(cluster.cluster_file))
        sam, sue = (listcast.Client(context, meeting.create_token(name)) for name in ("sam", "sue"))
        sam.join().wait()

        def wait_for_delivery():
            sam.send_data(b"x", recipients=["ned"])
            assert sam.read_event(listcast.DataResult, timeout=20).unconfirmed_recipients == []

        wait_for_delivery()
        is_open.clear()
        sue.join().wait()
        sue.send_data(b"x", topic="farewell")
        time.sleep(0.3)
        sue.leave().wait()
        wait_until(lambda: len(sam.get_roster().members) == 2)
        time.sleep(0.5)
        is_open.set()
        time.sleep(0.5)
        wait_for_delivery()
        sam.leave().wait()
        check_correct_behavior(client.list_texts("sue", "farewell"))
