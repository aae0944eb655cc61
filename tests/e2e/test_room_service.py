"""Moderation and room state, through livekit-server-sdk and the command line, on `listcast up`."""

import http.server
import json
import os
import subprocess
import threading
import time
import urllib.error
import urllib.request

import jwt
import pytest

import listcast
from harness.local_cluster import run_listcast, start_process, wait_until
from known_issue import check_correct_behavior, mark_known_issue
from test_up import run_up


class ServiceError(Exception):
    pass


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        self.server.requests.append((body, self.headers["Authorization"]))
        self.send_response(200)
        self.end_headers()

    def log_message(self, *arguments):
        pass


class Deployment:
    def __init__(self, directory, settings, sdk, context, receiver):
        self.directory = directory
        self.settings = settings
        self.sdk = sdk
        self.context = context
        self.receiver = receiver

    def call_sdk(self, *request):
        print(json.dumps(request), file=self.sdk.stdin, flush=True)
        answer = json.loads(self.sdk.stdout.readline())
        if "error" in answer:
            raise ServiceError(answer["error"])
        return answer["result"]

    def create_token(self, room, identity, options=None, **grant):
        options = {"identity": identity, **(options or {})}
        return self.call_sdk("createToken", options, {"room": room, "roomJoin": True, **grant})

    def join_call(self, token, events=None):
        events = [] if events is None else events
        client = listcast.Client(self.context, token, on_event=events.append)
        client.join().wait()
        return client

    def run_command(self, *arguments, **options):
        return run_listcast(*arguments, cwd=self.directory, **options).stdout

    def post_request(self, method, body, token, content_type="application/json"):
        url = self.settings["LIVEKIT_URL"].replace("ws", "http", 1)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": content_type}
        request = urllib.request.Request(f"{url}/twirp/livekit.{method}", body, headers)
        try:
            with urllib.request.urlopen(request) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.status, json.load(error)["code"]

    def list_webhook_events(self, room):
        events = [self.call_sdk("receiveWebhook", *entry) for entry in list(self.receiver.requests)]
        return [event for event in events if event["room"]["name"] == room]


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, livekit_packages):
    directory = tmp_path_factory.mktemp("up")
    receiver = http.server.ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler)
    receiver.requests = []
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    webhook_url = f"http://127.0.0.1:{receiver.server_port}/"
    with run_up(directory, "--sites=2", "--livekit-webhook", webhook_url) as (_, report):
        lines = (directory / ".listcast" / "livekit.env").read_text().split()
        settings = dict(line.split("=", 1) for line in lines)
        with (
            start_process(["node", livekit_packages / "server_sdk.mjs"], text=True,
                          env={**os.environ, **settings},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sdk,
            listcast.Context(report["cluster_file"]) as context,
        ):
            yield Deployment(directory, settings, sdk, context, receiver)
    receiver.shutdown()
    receiver.server_close()


def count_packets(sender, track_id, events):
    """Returns how many of five packets arrive."""
    events.clear()
    for _ in range(5):
        try:
            sender.send(track_id, b"audio")
        except listcast.ListcastError as error:
            assert error.code.name in ("TRACK_MUTED", "PERMISSION_DENIED")
    time.sleep(0.2)
    return sum(isinstance(event, listcast.Packet) for event in events)


def test_room_is_created_listed_updated_and_deleted_with_webhooks(deployment):
    call_sdk = deployment.call_sdk
    room = call_sdk("createRoom", {"name": "weekly ☎", "metadata": "plan", "maxParticipants": 1})
    assert (room["name"], room["metadata"], room["emptyTimeout"]) == ("weekly ☎", "plan", 300)
    assert room in call_sdk("listRooms")
    assert call_sdk("listRooms", ["weekly ☎", "absent"]) == [room]
    assert call_sdk("listParticipants", "absent") == []

    events = []
    options = {"name": "Ann", "metadata": "host"}
    ann = deployment.join_call(deployment.create_token("weekly ☎", "ann", options), events)
    assert ann.get_roster().metadata == "plan"
    with pytest.raises(listcast.ListcastError, match="full"):
        deployment.join_call(deployment.create_token("weekly ☎", "bob"))
    deployment.join_call(deployment.create_token("weekly ☎", "bot", hidden=True))
    assert call_sdk("updateRoomMetadata", "weekly ☎", "minutes")["numParticipants"] == 1
    wait_until(lambda: ann.get_roster().metadata == "minutes")
    assert list(ann.get_roster().members) == ["ann"]
    wait_until(lambda: len(deployment.list_webhook_events("weekly ☎")) == 3)

    call_sdk("deleteRoom", "weekly ☎")
    wait_until(lambda: any(isinstance(event, listcast.Removal) for event in events))
    assert call_sdk("listRooms", ["weekly ☎"]) == []
    with pytest.raises(ServiceError, match="not_found"):
        call_sdk("deleteRoom", "weekly ☎")
    wait_until(lambda: len(deployment.list_webhook_events("weekly ☎")) == 6)
    webhooks = deployment.list_webhook_events("weekly ☎")
    assert [event["event"] for event in webhooks] == [
        "room_started", *["participant_joined"] * 2, *["participant_left"] * 2, "room_finished"
    ]
    assert {event["room"]["sid"] for event in webhooks} == {room["sid"]}
    assert len({event["id"] for event in webhooks}) == 6
    assert webhooks[1]["participant"]["metadata"] == "host"
    assert webhooks[3]["participant"]["name"] == "Ann"
    assert webhooks[3]["participant"]["disconnectReason"] == "ROOM_DELETED"


def test_sdk_mutes_and_updates_a_participant(deployment):
    call_sdk = deployment.call_sdk
    options = {"name": "Ann", "attributes": {"role": "guest", "team": "a"}}
    ann = deployment.join_call(deployment.create_token("class", "ann", options))
    events = []
    bob = deployment.join_call(deployment.create_token("class", "bob"), events)
    track_id = ann.publish_track(listcast.TrackKind.AUDIO, codec="opus", label="voice")
    wait_until(lambda: count_packets(ann, track_id, events) == 5)
    [track] = wait_until(lambda: call_sdk("getParticipant", "class", "ann").get("tracks"))

    assert call_sdk("mutePublishedTrack", "class", "ann", track["sid"], True)["muted"]
    wait_until(lambda: bob.get_roster().details["ann"].muted_sources)
    assert count_packets(ann, track_id, events) == 0
    assert call_sdk("listParticipants", "class")[0]["tracks"][0]["muted"]
    call_sdk("mutePublishedTrack", "class", "ann", track["sid"], False)
    wait_until(lambda: count_packets(ann, track_id, events) == 5)
    with pytest.raises(ServiceError, match="not_found"):
        call_sdk("mutePublishedTrack", "class", "bob", track["sid"], True)

    with pytest.raises(listcast.ListcastError, match="grant"):
        ann.update_profile(name="Annie").wait()
    permission = {"canSubscribe": True, "canUpdateMetadata": True}
    update = {"metadata": "late", "attributes": {"role": ""}, "permission": permission}
    assert call_sdk("updateParticipant", "class", "ann", update)["name"] == "Ann"
    ann.update_profile(name="Annie", attributes={"hand": "up"}).wait()
    wait_until(lambda: bob.get_roster().details["ann"].name == "Annie")
    details = bob.get_roster().details["ann"]
    assert (details.metadata, details.attributes) == ("late", {"hand": "up", "team": "a"})
    assert count_packets(ann, track_id, events) == 0
    with pytest.raises(ServiceError, match="invalid_argument.*4096 bytes"):
        call_sdk("updateParticipant", "class", "ann", {"metadata": "m" * 5000})


@pytest.mark.parametrize("label", ["screen", "camera", "voice"])
def test_mute_stops_audio_that_has_the_label_of_a_video(deployment, label):
    call_sdk, room, events = deployment.call_sdk, f"shared-{label}", []
    ann = deployment.join_call(deployment.create_token(room, "ann"))
    bob = deployment.join_call(deployment.create_token(room, "bob"), events)
    ann.publish_track(listcast.TrackKind.VIDEO, codec="vp8", label=label)
    track_id = ann.publish_track(listcast.TrackKind.AUDIO, codec="opus", label=label)
    wait_until(lambda: count_packets(ann, track_id, events) == 5)
    sid = call_sdk("getParticipant", room, "ann")["tracks"][1]["sid"]
    assert call_sdk("mutePublishedTrack", room, "ann", sid, True)["muted"]
    wait_until(lambda: bob.get_roster().details["ann"].muted_sources)
    assert count_packets(ann, track_id, events) == 0


def test_unmute_reports_a_track_that_its_user_keeps_muted(deployment):
    ann = deployment.join_call(deployment.create_token("quiet", "ann"))
    track_id = ann.publish_track(listcast.TrackKind.AUDIO, codec="opus", label="microphone")
    ann.set_track_muted(track_id, True)
    [track] = deployment.call_sdk("getParticipant", "quiet", "ann")["tracks"]
    assert deployment.call_sdk("mutePublishedTrack", "quiet", "ann", track["sid"], False)["muted"]


def sign_join_token(deployment, room, identity, **claims):
    key, secret = (deployment.settings[f"LIVEKIT_API_{name}"] for name in ("KEY", "SECRET"))
    claims |= {"iss": key, "sub": identity, "exp": time.time() + 60}
    return jwt.encode({**claims, "video": {"room": room, "roomJoin": True}}, secret, "HS256")


def test_token_that_starts_a_room_limits_its_participants(deployment):
    token = sign_join_token(deployment, "pair", "ann", roomConfig={"maxParticipants": 2})
    members = [deployment.join_call(token)]
    token = sign_join_token(deployment, "pair", "bob", roomConfig={"maxParticipants": 5})
    members.append(deployment.join_call(token))
    with pytest.raises(listcast.ListcastError, match="full"):
        deployment.join_call(sign_join_token(deployment, "pair", "cat"))


def test_agent_has_its_kind(deployment):
    with deployment.join_call(sign_join_token(deployment, "bots", "bot", kind="agent")):
        participant = deployment.call_sdk("getParticipant", "bots", "bot")
    assert participant["kind"] == "AGENT"


def test_room_counts_its_publishers(deployment):
    with deployment.join_call(deployment.create_token("stage", "ann")) as ann:
        ann.publish_track(listcast.TrackKind.AUDIO, codec="opus", label="microphone")
        [room] = deployment.call_sdk("listRooms", ["stage"])
    assert room["numPublishers"] == 1


@mark_known_issue("a list asks only the members of its first rooms")
def test_long_list_counts_the_publishers_of_every_room(deployment):
    names = [f"long-{index:02}" for index in range(17)]
    for name in names[:-1]:
        deployment.call_sdk("createRoom", {"name": name})
    with deployment.join_call(deployment.create_token(names[-1], "ann")) as ann:
        ann.publish_track(listcast.TrackKind.AUDIO, codec="opus", label="microphone")
        rooms = deployment.call_sdk("listRooms", names)
    for name in names[:-1]:
        deployment.call_sdk("deleteRoom", name)
    check_correct_behavior(rooms[-1]["numPublishers"] == 1)


def test_copies_of_a_webhook_are_equal(deployment, monkeypatch):
    def list_metadata():
        events = deployment.list_webhook_events("copied")
        return [event["room"].get("metadata") for event in events]

    def refuse_request(handler):
        body = handler.rfile.read(int(handler.headers["Content-Length"])).decode()
        handler.server.requests.append((body, handler.headers["Authorization"]))
        handler.send_error(503)

    with monkeypatch.context() as patch:
        patch.setattr(WebhookHandler, "do_POST", refuse_request)
        deployment.call_sdk("createRoom", {"name": "copied", "metadata": "first"})
        wait_until(list_metadata)
        deployment.call_sdk("updateRoomMetadata", "copied", "second")
        count = len(list_metadata())
    wait_until(lambda: len(list_metadata()) > count)
    assert set(list_metadata()) == {"first"}


def test_participant_sids_differ_between_rooms(deployment):
    sids = set()
    for room in ("left", "right"):
        with deployment.join_call(deployment.create_token(room, "ann")):
            sids.add(deployment.call_sdk("getParticipant", room, "ann")["sid"])
    assert len(sids) == 2


def test_kick_revokes_the_old_token_and_admits_one_that_is_minted_at_once(deployment):
    for kick_member in 2 * (
        lambda: deployment.call_sdk("removeParticipant", "door", "eve"),
        lambda: deployment.run_command("call", "kick", "door", "eve"),
    ):
        token = deployment.create_token("door", "eve")
        deployment.join_call(token)
        kick_member()
        new_token = deployment.create_token("door", "eve")
        with pytest.raises(listcast.ListcastError) as refusal:
            deployment.join_call(token)
        assert refusal.value.code == listcast.ErrorCode.INVALID_TOKEN
        deployment.join_call(new_token)


def test_kick_revokes_the_grants_of_a_moderators_token(deployment):
    token = deployment.create_token("panel", "eve", roomAdmin=True, roomCreate=True)
    with deployment.join_call(deployment.create_token("panel", "ann")):
        listing = ("RoomService/ListParticipants", b'{"room": "panel"}')
        assert deployment.post_request(*listing, token)[0] == 200
        with pytest.raises(ServiceError, match="not_found"):
            deployment.call_sdk("removeParticipant", "panel", "eve")
        for method in ("ListParticipants", "SendData", "RemoveParticipant", "DeleteRoom"):
            body = b'{"room": "panel", "identity": "ann"}'
            answer = deployment.post_request(f"RoomService/{method}", body, token)
            assert answer == (401, "unauthenticated"), method
        new_token = deployment.create_token("panel", "eve", roomAdmin=True)
        assert deployment.post_request(*listing, new_token)[0] == 200
        # It would outlast a revocation.
        long_token = deployment.create_token("panel", "eve", {"ttl": "48h"}, roomAdmin=True)
        assert deployment.post_request(*listing, long_token) == (401, "unauthenticated")


def test_kick_admits_a_backdated_token_that_is_minted_at_once(deployment):
    def create_ruby_token():
        now = int(time.time())
        claims = {"iss": deployment.settings["LIVEKIT_API_KEY"], "sub": "eve", "nbf": now - 5,
                  "exp": now + 600, "video": {"room": "ruby", "roomJoin": True}}
        return jwt.encode(claims, deployment.settings["LIVEKIT_API_SECRET"], "HS256")

    with deployment.join_call(create_ruby_token()):
        deployment.call_sdk("removeParticipant", "ruby", "eve")
        deployment.join_call(create_ruby_token()).close()


def test_backend_messages_reach_their_recipients_in_order(deployment):
    events = {"ann": [], "bob": []}
    clients = [deployment.join_call(deployment.create_token("news", identity), received)
               for identity, received in events.items()]
    sid = deployment.call_sdk("getParticipant", "news", "bob")["sid"]
    deployment.call_sdk("sendText", "news", "x" * 16384, {"topic": "all"})
    with pytest.raises(ServiceError, match="not_found.*except nobody"):
        deployment.call_sdk("sendText", "news", "a", {"destinationIdentities": ["ann", "nobody"]})
    deployment.call_sdk("sendText", "news", "b", {"destinationSids": [sid]})
    with pytest.raises(ServiceError, match="not_found.*except PA_none"):
        deployment.call_sdk("sendText", "news", "none", {"destinationSids": ["PA_none"]})
    with pytest.raises(ServiceError, match="invalid_argument.*16385"):
        deployment.call_sdk("sendText", "news", "x" * 16385, {})
    arguments = ("call", "send", "news", "é", "--topic=end", "--to=ann", "--to=bob", "--to=cat")
    assert deployment.run_command(*arguments, exit_code=1) == "Not confirmed by cat\n"

    def list_messages(identity):
        return [(event.sender_identity, event.topic, event.payload.decode())
                for event in events[identity] if isinstance(event, listcast.DataMessage)]

    for identity in events:
        wait_until(lambda: len(list_messages(identity)) == 3)
        expected = [("", "all", "x" * 16384), ("", "", identity[0]), ("", "end", "é")]
        assert list_messages(identity) == expected
    for client in clients:
        client.close()


def test_requests_need_a_valid_token_with_the_grant(deployment):
    key, secret = (deployment.settings[f"LIVEKIT_API_{name}"] for name in ("KEY", "SECRET"))

    def post_request(method, body, video, signing_secret=secret, lifetime=60, **options):
        claims = {"iss": key, "exp": time.time() + lifetime, "video": video}
        token = jwt.encode(claims, signing_secret, "HS256")
        return deployment.post_request(method, body, token, **options)

    create = ("RoomService/CreateRoom", b'{"name": "guarded"}')
    grant = {"roomCreate": True}
    assert post_request(*create, grant, "wrong" * 8) == (401, "unauthenticated")
    assert post_request(*create, grant, lifetime=-5) == (401, "unauthenticated")
    join_grant = {"room": "guarded", "roomJoin": True}
    assert post_request(*create, join_grant) == (401, "unauthenticated")
    kick = ("RoomService/RemoveParticipant", b'{"room": "guarded", "identity": "ann"}')
    assert post_request(*kick, {"room": "other", "roomAdmin": True}) == (401, "unauthenticated")
    assert post_request(create[0], b"[" * 60000, grant) == (400, "malformed")
    assert post_request(create[0], b"{}", grant) == (400, "invalid_argument")
    assert post_request("Egress/ListEgress", b"{}", grant) == (501, "unimplemented")
    assert deployment.call_sdk("listRooms", ["guarded"]) == []
    # The Go and Python SDKs send protobuf.
    status, body = post_request(
        create[0], b"\n\x06binary", grant, content_type="application/protobuf"
    )
    assert status == 200 and b"\x12\x06binary" in body


def test_commands_create_and_moderate_a_call(deployment):
    run_command = deployment.run_command
    run_command("call", "create", "board", "--metadata=agenda", "--empty-timeout=60")
    token = run_command("token", "create", "--call=board", "--identity=ann", "--name=Ann",
                        "--attribute=seat=1=a").strip()
    ann = deployment.join_call(token)
    run_command("call", "mute", "board", "ann", "--sources=camera,screen")
    run_command("call", "unmute", "board", "ann", "--sources=screen")
    run_command("call", "update-member", "board", "ann", "--subscribe=false", "--metadata=chair")
    run_command("call", "update", "board", "--max-members=3")
    roster = json.loads(run_command("call", "show", "board", "--json"))
    [member] = roster["members"]
    assert (roster["metadata"], roster["max_members"]) == ("agenda", 3)
    assert (member["name"], member["metadata"], member["muted"]) == ("Ann", "chair", ["camera"])
    assert member["attributes"] == {"seat": "1=a"} and not member["grants"]["subscribe"]
    assert 'muted: ["camera"]' in run_command("call", "show", "board")
    wait_until(lambda: not ann.get_roster().details["ann"].can_subscribe)
    run_command("call", "mute", "board", "nobody", exit_code=4)
    run_command("call", "mute", "board", "ann", "--sources=nose", exit_code=2)
