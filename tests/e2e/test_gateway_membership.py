"""What a gateway reports about joins, leaves, grants and its own reach, without a browser."""

import contextlib
import http.client
import json
import re
import signal
import time
from pathlib import Path
from typing import Any

import jwt
import listcast
import pytest
import websocket

from harness.home_link import HomeLink
from harness.local_cluster import TIMEOUT_SECONDS, Cluster, wait_until
from harness.network_namespace import NetworkNamespace
from harness.udp_proxy import parse_address
from home_call import start_home_call
from known_issue import check_correct_behavior, mark_known_issue
from signaling_client import FIRST, SECOND, Connection, join_call
from stepped_clock import SteppedClock

DIRECTORY = "site-0-directory-0"
CLUSTER_OPTIONS = {"site_count": 2, "replica_count": 1, "gateways_per_site": 1}


@pytest.fixture
def cluster(make_cluster: Any) -> Cluster:
    generated = make_cluster(**CLUSTER_OPTIONS)
    generated.start_all()
    return generated


def list_members(cluster: Cluster) -> list[str]:
    return [member["identity"] for member in cluster.run_json("call", "show", "demo")["members"]]


def post_leave(cluster: Cluster, **message: Any) -> int:
    address = parse_address(cluster.read_nodes()[SECOND]["http_address"])
    connection = http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)
    connection.request("POST", "/v1/leave", json.dumps(message))
    return connection.getresponse().status


def wait_for_qualities(connection: Connection, *expected_qualities: str) -> None:
    def read_qualities() -> tuple[str, ...]:
        return tuple(entry["quality"] for entry in connection.read_message("quality")["members"])

    wait_until(lambda: read_qualities() == expected_qualities)


def list_wildcard_ports(namespace: NetworkNamespace, pid: int) -> list[str]:
    sockets = namespace.run_command("ss --udp --listening --numeric --processes")
    return re.findall(rf"0\.0\.0\.0:(\d+) .*pid={pid},", sockets)


def isolate_site(namespace: NetworkNamespace, cluster: Cluster, site: str) -> None:
    """Drops each UDP datagram that has exactly one endpoint in `site`."""
    hosts, ports = set(), []
    for name, node in cluster.read_nodes().items():
        if name.startswith(site):
            hosts.add(parse_address(node["admin_address"])[0])
            ports += list_wildcard_ports(namespace, cluster.processes[name].pid)
    namespace.run_command("nft add table ip test")
    namespace.run_command("nft add chain ip test input { type filter hook input priority 0 ; }")
    rule = "nft add rule ip test input"
    for address_field, port_field, bit in (("saddr", "sport", 1), ("daddr", "dport", 2)):
        action = f"meta mark set meta mark or {bit}"
        namespace.run_command(f"{rule} ip {address_field} {{ {', '.join(hosts)} }} {action}")
        namespace.run_command(f"{rule} udp {port_field} {{ {', '.join(ports)} }} {action}")
    namespace.run_command(f"{rule} meta l4proto udp meta mark {{ 1, 2 }} drop")


def test_offer_is_parsed_only_for_a_member(cluster: Cluster) -> None:
    error = Connection(cluster, FIRST, "offer", sdp="v=").read_message("error")
    assert (error["code"], error["message"]) == ("invalid_message", "expected join or resume first")
    token = cluster.create_token("demo", "ann")
    error = Connection(cluster, FIRST, "join", token=token, padding=[0] * 200).read_message("error")
    assert "at most 128 JSON elements" in error["message"]
    for presented_token, expected_code in (
        (token[:-8] + "AAAAAAAA", "invalid_token"),
        (token, "invalid_sdp"),
    ):
        cluster.processes[DIRECTORY].send_signal(signal.SIGSTOP)
        connection = Connection(cluster, FIRST, "join", token=presented_token)
        connection.send_message("offer", sdp="v=")
        connection.read_message("heartbeat")
        cluster.processes[DIRECTORY].send_signal(signal.SIGCONT)
        assert connection.read_message("error")["code"] == expected_code
    cluster.processes[DIRECTORY].send_signal(signal.SIGSTOP)
    connection = Connection(cluster, FIRST, "join", token=token)
    for _ in range(3):
        connection.send_message("heartbeat", padding="x" * 100_000)
    assert "262144 bytes before the join" in connection.read_message("error")["message"]


def test_websockets_without_a_token_displace_no_member(make_cluster: Any) -> None:
    cluster = make_cluster(**CLUSTER_OPTIONS)
    cluster.start_node(FIRST, "--max-connections=3", "--max-tunnels=0")
    cluster.start_all()
    ann = join_call(cluster, "ann")
    standby = Connection(cluster, FIRST, "standby", record=ann.read_message("resumption")["record"])
    standby.read_message("standby_ready")
    strangers = [Connection(cluster, FIRST, "heartbeat") for _ in range(400)]
    join_call(cluster, "bob").read_message("joined")
    with pytest.raises((websocket.WebSocketConnectionClosedException, ConnectionResetError)):
        strangers[0].socket.recv()
    ann.send_message("state", version=7)
    assert ann.read_message("state_applied")["version"] == 7
    standby.send_message("heartbeat", padding="x" * 128 * 1024)
    assert "limit of 131072 bytes" in standby.read_message("error")["message"]


def test_join_with_unknown_outcome_says_so_and_is_undone_after_the_partition(
    namespace: NetworkNamespace, make_cluster: Any
) -> None:
    cluster = make_cluster(**CLUSTER_OPTIONS)
    cluster.start_all()
    bob = join_call(cluster, "bob", SECOND)
    bob.read_message("joined")
    host, port = parse_address(cluster.read_nodes()[DIRECTORY]["client_address"])
    namespace.run_command("nft add table ip test")
    namespace.run_command("nft add chain ip test input { type filter hook input priority 0 ; }")
    rule = "nft add rule ip test input"
    # A handshake's answer is shorter, and that of a join is longer.
    namespace.run_command(f"{rule} ip saddr {host} udp sport {port} udp length > 300 drop")
    ann = join_call(cluster, "ann")
    wait_until(lambda: "ann" in list_members(cluster))
    namespace.run_command(f"{rule} ip daddr {host} udp dport {port} drop")
    code = ann.read_message("error")["code"]
    time.sleep(6)
    namespace.run_command("nft flush ruleset")
    assert code == "outcome_unknown"
    wait_until(lambda: list_members(cluster) == ["bob"])


def test_expired_record_ends_its_membership_but_resumes_none(
    make_cluster: Any, tmp_path: Path
) -> None:
    cluster = make_cluster(**CLUSTER_OPTIONS)
    clock = SteppedClock(tmp_path)
    cluster.start_node(SECOND, environment=clock.environment)
    cluster.start_all()
    members = [join_call(cluster, identity) for identity in ("ann", "bob", "cat")]
    records = [member.read_message("resumption")["record"] for member in members]
    clock.set_offset(600)
    error = Connection(cluster, SECOND, "resume", record=records[0]).read_message("error")
    assert error["code"] == "invalid_record"
    Connection(cluster, SECOND, "leave", record=records[0]).read_message("left")
    assert post_leave(cluster, type="resume", record=records[2]) == 400
    assert post_leave(cluster, type="leave", record=records[2][:-8]) == 403
    assert post_leave(cluster, type="leave", record=records[1]) == 202
    wait_until(lambda: list_members(cluster) == ["cat"])


def test_record_of_an_ended_call_displaces_no_member_of_the_next(cluster: Cluster) -> None:
    former = join_call(cluster, "ann")
    record = former.read_message("resumption")["record"]
    former.send_message("leave")
    former.read_message("left")
    ann = join_call(cluster, "ann")
    ann.read_message("resumption")
    assert Connection(cluster, FIRST, "resume", record=record).read_message("error")["fatal"]
    ann.send_message("state", version=7)
    assert ann.read_message("state_applied")["version"] == 7


def test_gateway_without_relays_is_isolated_although_no_track_is_expected(cluster: Cluster) -> None:
    ann, bob = join_call(cluster, "ann"), join_call(cluster, "bob", SECOND)
    for member in (ann, bob):
        wait_for_qualities(member, "excellent", "excellent")
    for name in (SECOND, *cluster.read_nodes("relay")):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    assert ann.read_message("error")["code"] == "isolated"
    wait_for_qualities(ann, "lost", "lost")
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    ann.read_message("reachable")


def test_silent_member_is_lost_and_isolates_only_a_gateway_without_directory(
    cluster: Cluster,
) -> None:
    join_call(cluster, "bob", SECOND).read_message("resumption")
    cluster.stop_node(SECOND, signal.SIGKILL)
    ann = join_call(cluster, "ann")
    record = ann.read_message("resumption")["record"]
    assert ann.read_message("quality")["members"][1]["quality"] == "unknown"
    wait_for_qualities(ann, "excellent", "lost")
    assert "isolated" not in cluster.fetch_text(FIRST, "/metrics")
    cluster.stop_node(DIRECTORY, signal.SIGKILL)
    ann = Connection(cluster, FIRST, "resume", record=record)
    assert ann.read_message("error")["code"] == "isolated"


def test_members_that_hear_each_other_are_not_isolated_in_an_outage(cluster: Cluster) -> None:
    join_call(cluster, "bob", SECOND).read_message("resumption")
    ann, cat = join_call(cluster, "ann"), join_call(cluster, "cat")
    for member in (ann, cat):
        member.read_message("resumption")
    for name in (SECOND, DIRECTORY):
        cluster.stop_node(name, signal.SIGKILL)
    wait_for_qualities(ann, "excellent", "lost", "excellent")
    # One dead member during a directory outage is no reason to move.
    for _ in range(3):
        assert ann.read_message("quality")["members"][0]["quality"] == "excellent"
    for name in cluster.read_nodes("relay"):
        cluster.stop_node(name, signal.SIGKILL)
    # Nor is the loss of all relays: a move would end the direct session.
    for _ in range(8):
        assert ann.read_message("quality")["members"][0]["quality"] == "excellent"
    wait_for_qualities(ann, "excellent", "lost", "excellent")


def test_member_that_hears_an_sdk_member_is_told_of_no_partition(cluster: Cluster) -> None:
    join_call(cluster, "bob", SECOND).read_message("resumption")
    with listcast.Context(cluster.cluster_file) as context:
        cat = listcast.Client(context, cluster.create_token("demo", "cat"))
        cat.join().wait(TIMEOUT_SECONDS)
        ann = join_call(cluster, "ann")
        wait_for_qualities(ann, "excellent", "excellent", "excellent")
        for name in (SECOND, DIRECTORY):
            cluster.stop_node(name, signal.SIGKILL)
        wait_for_qualities(ann, "excellent", "lost", "excellent")
        for _ in range(4):
            ann.read_message("quality")
            assert json.loads(ann.socket.recv())["type"] != "partitioned"


def test_lone_member_of_an_isolated_site_is_told_of_the_partition(cluster: Cluster) -> None:
    ann = join_call(cluster, "ann", SECOND)
    wait_for_qualities(ann, "excellent")
    ann.publish_video()
    for name in [name for name in cluster.processes if name.startswith("site-0")]:
        cluster.stop_node(name, signal.SIGKILL)
    ann.read_message("partitioned")
    # `isolated` would move the room although no gateway is better.
    assert "isolated" not in cluster.fetch_text(SECOND, "/metrics")


def test_members_that_share_a_partitioned_gateway_are_warned(
    namespace: NetworkNamespace, make_cluster: Any
) -> None:
    cluster = make_cluster(**CLUSTER_OPTIONS)
    cluster.start_all()
    members = []
    for identity, gateway in (("ann", FIRST), ("bob", SECOND), ("cat", FIRST)):
        members.append(join_call(cluster, identity, gateway))
        members[-1].read_message("resumption")
    # Their states show that they are browsers.
    members[0].send_state(3)
    members[2].send_state(1, "hello")
    assert members[0].read_texts() == ["hello"]
    ports = ", ".join(list_wildcard_ports(namespace, cluster.processes[FIRST].pid))
    namespace.run_command("nft add table ip test")
    namespace.run_command("nft add chain ip test input { type filter hook input priority 0 ; }")
    for inner, outer in (("sport", "dport"), ("dport", "sport")):
        match = f"udp {inner} {{ {ports} }} udp {outer} != {{ {ports} }}"
        namespace.run_command(f"nft add rule ip test input {match} drop")
    for _ in range(8):
        members[0].read_message("quality")
        members[2].send_message("heartbeat")
    _, bob, cat = members[0].read_message("quality")["members"]
    assert (bob["quality"], cat["quality"]) == ("lost", "excellent")
    assert json.loads(members[0].socket.recv())["type"] == "partitioned"


def test_members_that_all_share_an_isolated_site_learn_of_a_later_join(
    namespace: NetworkNamespace, make_cluster: Any
) -> None:
    cluster = make_cluster(**CLUSTER_OPTIONS)
    cluster.start_all()
    ann, cat = (join_call(cluster, identity, SECOND) for identity in ("ann", "cat"))
    ann_id, cat_id = (member.read_message("joined")["member_id"] for member in (ann, cat))
    ann.publish_video()
    # Their states show that they are browsers.
    ann.send_state(cat_id)
    cat.send_state(ann_id, "hello")
    assert ann.read_texts() == ["hello"]
    isolate_site(namespace, cluster, "site-1")
    join_call(cluster, "bob").read_message("joined")
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        message = json.loads(ann.socket.recv())
        identities = [member["identity"] for member in message.get("participants", [])]
        # A room answers `partitioned` with a move to a gateway that reaches the directory.
        if message["type"] == "partitioned" or "bob" in identities:
            return
        if message["type"] == "quality":
            assert message["members"][1]["quality"] != "lost"
            for member in (ann, cat):
                member.send_message("heartbeat")
    pytest.fail("ann got neither `partitioned` nor bob's join")


def test_member_that_nobody_hears_is_told_to_move(
    namespace: NetworkNamespace, make_cluster: Any
) -> None:
    cluster = make_cluster(**CLUSTER_OPTIONS)
    cluster.start_all()
    with listcast.Context(cluster.cluster_file) as context:
        bob = listcast.Client(context, cluster.create_token("demo", "bob"))
        bob.join().wait(TIMEOUT_SECONDS)
        track_id = bob.publish_track(listcast.TrackKind.AUDIO)
        ann = join_call(cluster, "ann", SECOND)
        ann.publish_video()
        wait_for_qualities(ann, "excellent", "excellent")
        ports = ", ".join(list_wildcard_ports(namespace, cluster.processes[SECOND].pid))
        namespace.run_command("nft add table ip test")
        namespace.run_command("nft add chain ip test input { type filter hook input priority 0 ; }")
        namespace.run_command(f"nft add rule ip test input udp sport {{ {ports} }} drop")

        def is_told_to_move() -> bool:
            bob.send(track_id, b"audio")
            message = json.loads(ann.socket.recv())
            return message["type"] == "partitioned" or message.get("code") == "isolated"

        wait_until(is_told_to_move, 15)
        assert ann.read_message("quality")["members"][0]["quality"] == "lost"


@pytest.mark.parametrize("kind", ["relay", "directory"])
def test_probe_needs_a_relay_and_a_directory_majority(cluster: Cluster, kind: str) -> None:
    record = join_call(cluster, "ann").read_message("resumption")["record"]
    error = Connection(cluster, SECOND, "probe", record=record[:-8]).read_message("error")
    assert error["code"] == "invalid_record"

    def run_probe() -> Any:
        connection = Connection(cluster, SECOND, "probe", record=record)
        return connection.read_message("probe_result")["reaches_cluster"]

    assert run_probe() is True
    for name in cluster.read_nodes(kind):
        cluster.stop_node(name, signal.SIGKILL)
    assert run_probe() is False


def test_cross_origin_isolated_page_may_probe_a_gateway(cluster: Cluster) -> None:
    address = parse_address(cluster.read_nodes()[FIRST]["http_address"])
    connection = http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)
    connection.request("GET", "/v1/gateways")
    assert connection.getresponse().getheader("Cross-Origin-Resource-Policy") == "cross-origin"


def test_reload_sends_the_new_gateways_to_members(cluster: Cluster) -> None:
    ann = join_call(cluster, "ann")
    ann.read_message("joined")
    cluster.run_command("cluster", "add-gateway", "site-0", *cluster.allocate_hosts(1))
    cluster.run_command("reload", FIRST)
    names = {gateway["name"] for gateway in ann.read_message("gateways")["gateways"]}
    assert names == {FIRST, SECOND, "site-0-gateway-1"}


def test_record_follows_a_new_member_at_once(cluster: Cluster) -> None:
    ann = join_call(cluster, "ann")
    ann.read_message("resumption")
    join_call(cluster, "bob").read_message("resumption")
    wait_until(lambda: ann.read_message("participants")["participants"])
    assert json.loads(ann.socket.recv())["type"] == "resumption"


def test_record_is_sealed_again_when_its_key_changes(cluster: Cluster) -> None:
    ann = join_call(cluster, "ann")
    record = ann.read_message("resumption")["record"]
    for stage in (["add"], ["promote"], ["retire", "--routine"]):
        cluster.run_command("keys", "rotate", *stage)
        cluster.reload_nodes()
    ann.send_message("state", version=1)
    while (message := json.loads(ann.socket.recv()))["type"] != "state_applied":
        record = message.get("record", record)
    standby = Connection(cluster, SECOND, "standby", record=record)
    assert json.loads(standby.socket.recv())["type"] == "standby_ready"


def test_track_ids_follow_the_order_of_the_publications(cluster: Cluster) -> None:
    mids = ["2", "10", "1"]
    sdp = "v=0\r\no=- 1 2 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\na=fingerprint:sha-256 0a:0b\r\n"
    for mid in mids:
        sdp += f"m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:{mid}\r\na=rtpmap:96 VP8/90000\r\n"
    publications = [{"mid": mid, "label": mid} for mid in mids]
    ann, bob = join_call(cluster, "ann"), join_call(cluster, "bob")
    ann.send_message("offer", sdp=sdp, publications=publications, subscriptions=[])

    def read_labels() -> list[str]:
        members = bob.read_message("participants")["participants"]
        return [track["label"] for member in members for track in member["tracks"]]

    assert wait_until(read_labels) == mids


def test_resumed_gateway_marks_what_it_has_only_from_the_record(cluster: Cluster) -> None:
    join_call(cluster, "bob", SECOND).read_message("joined")
    record = join_call(cluster, "ann").read_message("resumption")["record"]
    cluster.processes[SECOND].send_signal(signal.SIGSTOP)
    ann = Connection(cluster, FIRST, "resume", record=record)
    grants, roster = ann.read_message("grants"), ann.read_message("participants")
    assert grants.get("roster_version") == roster["roster_version"]
    assert roster["participants"][0].get("has_outdated_tracks")
    cluster.processes[SECOND].send_signal(signal.SIGCONT)
    [bob] = ann.read_message("participants")["participants"]
    assert "has_outdated_tracks" not in bob


def test_each_token_refresh_has_a_result_and_texts_end_with_the_grant(cluster: Cluster) -> None:
    bob = join_call(cluster, "bob", SECOND)
    bob_id = bob.read_message("joined")["member_id"]
    ann = join_call(cluster, "ann")
    token = cluster.create_token("demo", "ann", "--no-publish")
    for version in (1, 2):
        ann.send_state(bob_id, token=token[:-8] + "AAAAAAAA", token_version=version)
        result = ann.read_message("token_result")
        assert (result["token_version"], result["accepted"]) == (version, False)
        assert ann.read_message("error")["request"] == "token"
    ann.send_state(bob_id, "unconfirmed", token=token, token_version=3)
    expected_receipts = [{"member_id": bob_id, "sequence": None}]
    wait_until(lambda: ann.read_message("receipts")["receipts"] == expected_receipts)


@pytest.mark.parametrize(("identity", "grant"), [("ann", "publish"), ("bob", "subscribe")])
def test_no_text_follows_a_dropped_one_until_its_sender_has_read_the_receipt(
    cluster: Cluster, identity: str, grant: str
) -> None:
    bob = join_call(cluster, "bob", SECOND)
    bob_id = bob.read_message("joined")["member_id"]
    ann = join_call(cluster, "ann")
    ann_id = ann.read_message("joined")["member_id"]
    first_version = ann.read_message("participants")["roster_version"]

    def set_grant(is_granted: bool) -> None:
        cluster.run_command("call", "update-member", "demo", identity, f"--{grant}={is_granted}")
        receipt = {"member_id": bob_id, "sequence": 0 if is_granted else None}
        wait_until(lambda: receipt in ann.read_message("receipts")["receipts"])

    # Bob has sent no state, so his gateway passes on no text yet.
    ann.send_state(bob_id, "dropped", roster_version=first_version)
    set_grant(False)
    bob.send_state(ann_id)
    set_grant(True)
    state = {"version": 2, "members": [{"member_id": bob_id}], "metadata": "after the text"}
    messages = [{"sequence": 2, "text": "next", "recipients": [bob_id]}]
    ann.send_message("state", **state, messages=messages, roster_version=first_version)
    # The metadata is in the same peer data as the texts, and its event follows theirs.
    while "after the text" not in (text := bob.socket.recv()):
        assert json.loads(text)["type"] != "messages"
    last_version = json.loads(text)["roster_version"]
    ann.send_message("state", **state, roster_version=last_version)
    assert bob.read_texts() == ["next"]


@mark_known_issue("only a roster_version proves that the sender has read a receipt")
def test_no_text_follows_a_dropped_one_of_a_sender_without_roster_version(cluster: Cluster) -> None:
    bob = join_call(cluster, "bob", SECOND)
    bob_id = bob.read_message("joined")["member_id"]
    ann = join_call(cluster, "ann")
    ann_id = ann.read_message("joined")["member_id"]

    def set_grant(is_granted: bool) -> None:
        cluster.run_command("call", "update-member", "demo", "ann", f"--publish={is_granted}")
        receipt = {"member_id": bob_id, "sequence": 0 if is_granted else None}
        # Unlike recv, this answers no ping, so the gateway cannot know what Ann has read.
        wait_until(lambda: receipt in json.loads(ann.socket.recv_frame().data).get("receipts", []))

    ann.send_state(bob_id, "dropped")
    set_grant(False)
    bob.send_state(ann_id)
    set_grant(True)
    state = {"version": 2, "members": [{"member_id": bob_id}], "metadata": "after the text"}
    ann.send_message(
        "state", **state, messages=[{"sequence": 2, "text": "next", "recipients": [bob_id]}]
    )
    while "after the text" not in (text := bob.socket.recv()):
        check_correct_behavior(json.loads(text)["type"] != "messages")


def test_texts_for_a_member_that_was_hidden_do_not_count(cluster: Cluster) -> None:
    bob_id = join_call(cluster, "bob", SECOND).read_message("joined")["member_id"]
    ann = join_call(cluster, "ann")
    for _ in range(16):
        ann.send_state(bob_id, *["unconfirmed"] * 16)
    for is_hidden in (True, False):
        cluster.run_command("call", "update-member", "demo", "bob", f"--hidden={is_hidden}")
        wait_until(lambda: bool(ann.read_message("participants")["participants"]) != is_hidden)
    ann.send_state(bob_id, "next")
    ann.send_message("state", version=7)
    while (message := json.loads(ann.socket.recv())).get("version") != 7:
        assert message["type"] != "error"


def test_join_that_arrives_after_its_timeout_replaces_nobody(cluster: Cluster) -> None:
    token = cluster.create_token("demo", "ann")
    abandoned = Connection(cluster, FIRST, "heartbeat")
    Connection(cluster, SECOND, "join", token=token, timeout_ms=30_000).read_message("resumption")
    abandoned.send_message("join", token=token, timeout_ms=0)
    assert json.loads(abandoned.socket.recv()).get("code") == "timeout"
    assert list_members(cluster) == ["ann"]


def test_earlier_join_of_a_page_replaces_no_later_one(cluster: Cluster) -> None:
    fields = {"token": cluster.create_token("demo", "ann"), "page_id": 2**32 - 1}
    Connection(cluster, SECOND, "join", join_count=2, **fields).read_message("resumption")
    assert Connection(cluster, FIRST, "join", join_count=1, **fields).read_message("error")["fatal"]
    assert list_members(cluster) == ["ann"]


def test_stalled_join_from_before_a_reload_replaces_nobody(cluster: Cluster) -> None:
    fields = {"token": cluster.create_token("demo", "ann"), "timeout_ms": 30_000, "join_count": 1}
    abandoned = Connection(cluster, FIRST, "heartbeat")
    Connection(cluster, SECOND, "join", page_id=2, **fields).read_message("resumption")
    time.sleep(0.2)  # TCP's minimum retransmission timeout.
    abandoned.send_message("join", page_id=1, **fields)
    messages = map(json.loads, iter(abandoned.socket.recv, ""))
    result = next(message for message in messages if message["type"] in ("joined", "error"))
    assert (result["type"], result.get("code")) == ("error", "timeout")


def test_stalled_confirmation_of_a_join_is_requested_again(cluster: Cluster) -> None:
    ann = Connection(cluster, FIRST, "heartbeat")
    time.sleep(0.2)
    ann.send_message("join", token=cluster.create_token("demo", "ann"), page_id=1)
    ann.send_message("state", version=7)
    ann.read_message("confirm_join")
    time.sleep(0.5)
    ann.send_message("join_confirmation")
    ann.read_message("confirm_join")
    ann.send_message("join_confirmation")
    assert ann.read_message("state_applied")["version"] == 7


def count_join_confirmations(connection: Connection, delay_seconds: float) -> int:
    """Confirms each `confirm_join` after `delay_seconds`, until the join is saved."""
    count = 0
    while (message_type := json.loads(connection.socket.recv())["type"]) != "joined":
        if message_type == "confirm_join":
            count += 1
            time.sleep(delay_seconds)
            connection.send_message("join_confirmation")
    return count


def test_distant_join_needs_no_confirmation(
    namespace: NetworkNamespace, make_cluster: Any, tmp_path: Path
) -> None:
    with start_home_call(namespace, make_cluster, tmp_path) as call:
        token = call.cluster.create_token("demo", "ann")
        link = call.enter_context(contextlib.closing(HomeLink(namespace, 1)))
        link.uplink.delay_seconds = link.downlink.delay_seconds = 0.25
        with link.namespace.enter():
            ann = Connection(call.cluster, FIRST, "join", token=token, page_id=1)
        # A stall of the test machine can cause one. Without TCP's round trip, there are two.
        assert count_join_confirmations(ann, delay_seconds=0) <= 1


@pytest.mark.xfail(reason="TCP measures only the round trip to the proxy", raises=AssertionError)
def test_distant_join_through_a_proxy_needs_no_confirmation(cluster: Cluster) -> None:
    ann = Connection(cluster, FIRST, "heartbeat")
    time.sleep(0.15)
    ann.send_message("join", token=cluster.create_token("demo", "ann"), page_id=1)
    assert count_join_confirmations(ann, delay_seconds=0.15) == 0


def test_leave_during_a_join_is_answered_by_left(cluster: Cluster) -> None:
    cluster.processes[DIRECTORY].send_signal(signal.SIGSTOP)
    ann = join_call(cluster, "ann")
    ann.read_message("heartbeat")
    ann.send_message("leave")
    for _ in range(2):
        ann.read_message("heartbeat")
    cluster.processes[DIRECTORY].send_signal(signal.SIGCONT)
    ann.read_message("left")
    assert "signaling_errors_total{" not in cluster.fetch_text(FIRST, "/metrics")


def test_another_gateway_cancels_only_the_joins_of_the_same_page(cluster: Cluster) -> None:
    join_call(cluster, "bob", SECOND).read_message("joined")
    token = cluster.create_token("demo", "ann")
    Connection(cluster, FIRST, "join", token=token, page_id=5, join_count=2).read_message("joined")
    cluster.stop_node(FIRST, signal.SIGKILL)
    for page_id, join_count in ((6, 2), (5, 1), (5, 2)):
        assert list_members(cluster) == ["bob", "ann"]
        fields = {"token": token, "page_id": page_id, "join_count": join_count}
        Connection(cluster, SECOND, "cancel_join", **fields).read_message("left")
    assert list_members(cluster) == ["bob"]


def test_cancellation_with_an_expired_token_is_an_error(cluster: Cluster) -> None:
    join = {"page_id": 5, "join_count": 1}
    token = cluster.create_token("demo", "ann")
    Connection(cluster, FIRST, "join", token=token, **join).read_message("joined")
    cluster.stop_node(FIRST, signal.SIGKILL)
    key = cluster.read_keys()["token"][0]
    token = jwt.encode({"call": "demo", "sub": "ann", "exp": 1}, key["secret"], "HS256")
    error = Connection(cluster, SECOND, "cancel_join", token=token, **join).read_message("error")
    assert (error["code"], error["request"]) == ("token_expired", "cancel_join")


def test_expired_record_of_a_kicked_member_is_reported_as_removed(
    cluster: Cluster, tmp_path: Path
) -> None:
    record = join_call(cluster, "eve").read_message("resumption")["record"]
    cluster.run_command("call", "kick", "demo", "eve")
    clock = SteppedClock(tmp_path)
    clock.set_offset(300)
    cluster.stop_node(SECOND)
    cluster.start_node(SECOND, environment=clock.environment)
    cluster.wait_until_ready()
    connection = Connection(cluster, SECOND, "resume", record=record)
    connection.send_state(peer_id=2)
    error = connection.read_message("error")
    assert (error["code"], error["by_backend"]) == ("removed", True)


def test_full_gateway_saves_a_leave(cluster: Cluster) -> None:
    cluster.stop_node(SECOND)
    cluster.start_node(SECOND, "--max-connections", "1")
    cluster.wait_until_ready()
    ann, bob = join_call(cluster, "ann"), join_call(cluster, "bob", SECOND)
    record = ann.read_message("resumption")["record"]
    bob.read_message("joined")
    Connection(cluster, SECOND, "leave", record=record, attempt=1).read_message("left")
    assert list_members(cluster) == ["bob"]


@pytest.mark.parametrize("is_beacon", [False, True])
def test_unsaved_leave_of_the_only_peer_is_no_isolation(cluster: Cluster, is_beacon: bool) -> None:
    ann, bob = join_call(cluster, "ann"), join_call(cluster, "bob", SECOND)
    ann_id, bob_id = (member.read_message("joined")["member_id"] for member in (ann, bob))
    record = bob.read_message("resumption")["record"]
    ann.send_state(bob_id)
    bob.send_state(ann_id, "hello")
    assert ann.read_texts() == ["hello"]
    cluster.stop_node(DIRECTORY, signal.SIGKILL)
    if is_beacon:
        bob.socket.close()
        assert post_leave(cluster, type="leave", record=record) == 202
    else:
        bob.send_message("leave")
    wait_for_qualities(ann, "excellent", "lost")
    # One report per second. The probes and the directory read time out within 5 s.
    for _ in range(7):
        assert ann.read_message("quality")["members"][0]["quality"] == "excellent"


def test_unsaved_leave_of_an_sdk_peer_is_no_isolation(cluster: Cluster) -> None:
    with listcast.Context(cluster.cluster_file) as context:
        bob = listcast.Client(context, cluster.create_token("demo", "bob"))
        bob.join().wait(TIMEOUT_SECONDS)
        ann = join_call(cluster, "ann")
        wait_for_qualities(ann, "excellent", "excellent")
        cluster.stop_node(DIRECTORY, signal.SIGKILL)
        bob.leave()
        for _ in range(15):
            assert ann.read_message("quality")["members"][0]["quality"] == "excellent"
