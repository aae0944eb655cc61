"""LiveKit's RoomService through a gateway, beside a directory node that has failed."""

import json
import os
import signal
import time
import urllib.error
import urllib.request

import jwt

import listcast
from harness.local_cluster import wait_until

CALL = "standup"
ISOLATED_GROUP_ID = 4242


def start_cluster(make_cluster):
    cluster = make_cluster(relays_per_site=1, gateways_per_site=1)
    cluster.start_all()
    context = cluster.exit_stack.enter_context(listcast.Context(cluster.cluster_file))
    client = listcast.Client(context, cluster.create_token(CALL, "ann"))
    cluster.exit_stack.enter_context(client).join().wait()
    return cluster


def list_participants(cluster):
    """Asks the gateway of site-0."""
    key = cluster.read_keys()["token"][0]
    claims = {"iss": key["id"], "exp": time.time() + 60, "video": {"roomAdmin": True, "room": CALL}}
    request = urllib.request.Request(
        cluster.get_gateway_url("site-0-gateway-0")
        + "/twirp/livekit.RoomService/ListParticipants",
        json.dumps({"room": CALL}).encode(),
        {"Authorization": f"Bearer {jwt.encode(claims, key['secret'])}",
         "Content-Type": "application/json"},
    )
    with urllib.request.urlopen(request) as response:
        return [participant["identity"] for participant in json.load(response)["participants"]]


def test_complete_answer_does_not_wait_for_a_silent_replica(make_cluster):
    cluster = start_cluster(make_cluster)
    cluster.processes["site-2-directory-0"].send_signal(signal.SIGSTOP)
    durations = []
    for _ in range(5):
        start_time = time.monotonic()
        assert list_participants(cluster) == ["ann"]
        durations.append(time.monotonic() - start_time)
    cluster.stop_node("site-2-directory-0", signal.SIGKILL)
    # A request to that replica times out after 1 s.
    assert min(durations) < 1


def test_gateway_passes_over_the_isolated_node_of_its_site(namespace, make_cluster):
    cluster = start_cluster(make_cluster)
    name = "site-0-directory-0"
    # Its TCP connections have no source address of their own, so the rule selects its group.
    cluster.stop_node(name)
    group_ids = os.getresgid()
    os.setresgid(ISOLATED_GROUP_ID, ISOLATED_GROUP_ID, -1)
    try:
        cluster.start_node(name)
    finally:
        os.setresgid(*group_ids)
    cluster.wait_until_ready()
    namespace.run_command("nft add table ip test")
    namespace.run_command("nft add chain ip test output { type filter hook output priority 0 ; }")
    for peer in ("site-1-directory-0", "site-2-directory-0"):
        host = cluster.read_nodes()[peer]["admin_address"].rpartition(":")[0]
        namespace.run_command(
            f"nft add rule ip test output meta skgid {ISOLATED_GROUP_ID} ip daddr {host} drop")

    def is_unready():
        try:
            cluster.fetch_text(name, "/readyz")
        except urllib.error.HTTPError:
            return True
        return False

    wait_until(is_unready)
    assert list_participants(cluster) == ["ann"]
