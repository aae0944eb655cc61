"""Clients that start from URLs and follow the cluster by themselves (docs/discovery.md)."""

import contextlib
import http.server
import os
import shutil
import signal
import socket
import ssl
import threading
import time
import tomllib
import urllib.request
from typing import Callable, Iterator

import pytest

import listcast
from harness.local_cluster import Cluster, wait_until
from harness.participant import Participant
from known_issue import check_correct_behavior, mark_known_issue
from media_load import MediaLoad, get_delivered_count
from tls_gateways import (
    create_context,
    encode_address,
    get_certificate_file,
    list_urls,
    read_gateway_metric,
    start_with_tls,
)

MakeCluster = Callable[..., Cluster]
# Longer than the 3.3 s between two polls.
POLL_SECONDS = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), gateways_per_site=1) as shared_cluster:
        start_with_tls(shared_cluster)
        yield shared_cluster


@pytest.fixture
def own_cluster(make_cluster: MakeCluster) -> Cluster:
    private_cluster = make_cluster(gateways_per_site=1)
    start_with_tls(private_cluster)
    return private_cluster


def start_calls(cluster: Cluster, sites: list[str], call_count: int = 2) -> MediaLoad:
    return MediaLoad(create_context(cluster), cluster.read_keys()["token"][0], sites, call_count)


def kill_gateways(cluster: Cluster) -> None:
    for name in cluster.read_nodes("gateway"):
        cluster.stop_node(name, signal.SIGKILL)


def read_config(cluster: Cluster) -> dict:
    return tomllib.loads(cluster.cluster_file.read_text())


def list_revisions(load: MediaLoad) -> set[int]:
    return {member.client.get_statistics().cluster_revision for member in load.members}


def reload_and_wait(cluster: Cluster, load: MediaLoad) -> None:
    """Reloads the running nodes, and waits until the clients have followed."""
    cluster.run_command("reload", *cluster.processes)
    cluster.wait_until_ready(*cluster.processes)
    wait_until(lambda: list_revisions(load) == {read_config(cluster)["revision"]})


def download_list(cluster: Cluster) -> bytes:
    gateway = next(iter(cluster.read_nodes("gateway")))
    revision = read_config(cluster).get("revision", 0)
    wait_until(lambda: read_gateway_metric(cluster, gateway, "node_list_revision") == revision)
    context = ssl.create_default_context(cafile=get_certificate_file(cluster))
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    with urllib.request.build_opener(*handlers).open(list_urls(cluster)[0] + "/v1/nodes") as reply:
        return reply.read()


@contextlib.contextmanager
def serve_bytes(body: bytes) -> Iterator[str]:
    """Yields the URL of a plain HTTP server that answers every GET with `body`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def expect_error(code: listcast.ErrorCode, pattern: str, **options: object) -> None:
    with pytest.raises(listcast.ListcastError, match=pattern) as error:
        listcast.Context(**options)
    assert error.value.code == code


def test_nobody_goes_direct_when_two_relays_are_added_and_all_three_others_drain(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=3, gateways_per_site=1)
    start_with_tls(cluster)
    old_names = list(cluster.read_nodes("relay"))
    with start_calls(cluster, cluster.sites * 3) as load:
        kill_gateways(cluster)
        edit = cluster.run_json("cluster", "add-relay", "site-0", *cluster.allocate_hosts(2))
        for name in edit["added"]:
            cluster.start_node(name)
        cluster.wait_until_ready(*edit["added"])
        reload_and_wait(cluster, load)
        for name in old_names:
            assert cluster.stop_node(name) == 0
            cluster.run_command("cluster", "remove-relay", name)
        reload_and_wait(cluster, load)
        load.check_delivery()
        assert {relays[0] for relays in load.list_relays()} <= {4, 5}
        assert [member.modes - {listcast.TransportMode.CONNECTING} for member in load.members] == [
            {listcast.TransportMode.RELAY}
        ] * len(load.members)


def test_clients_follow_an_added_ipv6_relay(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=2, gateways_per_site=1)
    start_with_tls(cluster)
    with start_calls(cluster, cluster.sites * 2) as load:
        [host] = cluster.allocate_hosts(1)
        [name] = cluster.run_json("cluster", "add-relay", "site-0", host)["added"]
        address = cluster.read_nodes()[name]["client_address"]
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace(address, f"[::1]:{cluster.first_port}"))
        cluster.start_node(name)
        cluster.wait_until_ready(name)
        reload_and_wait(cluster, load)
        for old_name in ("site-0-relay-0", "site-0-relay-1"):
            assert cluster.stop_node(old_name) == 0
        load.check_delivery()
        assert get_delivered_count(cluster, name) > 0


def test_clients_follow_moved_directory_nodes_and_a_key_rotation(own_cluster: Cluster) -> None:
    cluster = own_cluster
    idle_context = create_context(cluster)
    with idle_context, start_calls(cluster, cluster.sites, 1) as load:
        for stage in (["add", "--only=directory"], ["promote"], ["retire", "--routine"]):
            cluster.run_command("keys", "rotate", *stage)
            reload_and_wait(cluster, load)
        # Each node forgets its sessions, so the clients need its new address and the new key.
        for name in cluster.read_nodes("directory"):
            assert cluster.stop_node(name) == 0
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.run_command("cluster", "move-directory", name, *cluster.allocate_hosts(1))
            cluster.start_node(name)
            wait_until(lambda: cluster.get_log_file(name).read_text().count("serves clients") == 2)
            reload_and_wait(cluster, load)
        for member in load.members:
            member.client.read_membership().wait()
        load.check_delivery()

        # This context knows no directory address or key any more, and asks its URLs again.
        client = listcast.Client(idle_context, cluster.create_token("late", "ann"))
        wait_until(lambda: {client.get_statistics().cluster_revision} == list_revisions(load))
        client.join().wait()


def rotate_directory_key(cluster: Cluster) -> None:
    for stage in (["add", "--only=directory"], ["promote"], ["retire", "--routine"]):
        cluster.run_command("keys", "rotate", *stage)
        cluster.run_command("reload", *cluster.processes)
        cluster.wait_until_ready(*cluster.processes)
        download_list(cluster)


def test_a_missed_key_rotation_strands_neither_a_member_nor_a_stale_url(
    own_cluster: Cluster,
) -> None:
    cluster = own_cluster
    stale_list = download_list(cluster)
    options = {"urls": list_urls(cluster), "ca_file": get_certificate_file(cluster)}
    with listcast.Context(**options, own_thread=False) as paused_context:
        ann = listcast.Client(paused_context, cluster.create_token("call", "ann"))
        ann.join().wait()
        rotate_directory_key(cluster)

        with serve_bytes(stale_list) as stale_url:
            options["urls"] = [stale_url, *list_urls(cluster)]
            with listcast.Context(**options) as context:
                bob = listcast.Client(context, cluster.create_token("call", "bob"))
                bob.join().wait()

                def has_new_roster() -> bool:
                    for _ in range(20):
                        paused_context.process_events(0.01)
                    revision = ann.get_statistics().cluster_revision
                    return revision == 3 and "bob" in ann.get_roster().members

                wait_until(has_new_roster)


@mark_known_issue("a URL alone could be a compromised gateway")
def test_member_follows_a_missed_key_rotation_and_directory_move(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(site_count=1, replica_count=1, gateways_per_site=2)
    start_with_tls(cluster)
    options = {"urls": list_urls(cluster), "ca_file": get_certificate_file(cluster)}
    with listcast.Context(**options, own_thread=False) as paused_context:
        ann = listcast.Client(paused_context, cluster.create_token("call", "ann"))
        ann.join().wait()
        first_revision = ann.get_statistics().cluster_revision
        rotate_directory_key(cluster)
        [name] = cluster.read_nodes("directory")
        assert cluster.stop_node(name) == 0
        cluster.run_command("cluster", "move-directory", name, *cluster.allocate_hosts(1))
        cluster.start_node(name)
        wait_until(lambda: cluster.get_log_file(name).read_text().count("serves clients") == 2)
        cluster.reload_nodes()
        end_time = time.monotonic() + 2 * POLL_SECONDS
        while time.monotonic() < end_time:
            paused_context.process_events(0.01)
        check_correct_behavior(ann.get_statistics().cluster_revision > first_revision)


def test_a_url_alone_cannot_give_a_member_unknown_keys(
    own_cluster: Cluster, make_cluster: MakeCluster
) -> None:
    foreign_cluster = make_cluster(gateways_per_site=1)
    start_with_tls(foreign_cluster)
    foreign_cluster.run_command("keys", "rotate", "add", "--only=directory")
    foreign_cluster.run_command("reload", *foreign_cluster.processes)
    body = bytearray(download_list(own_cluster))
    with serve_bytes(body) as url, listcast.Context(urls=url) as context:
        ann = listcast.Client(context, own_cluster.create_token("call", "ann"))
        ann.join().wait()
        body[:] = download_list(foreign_cluster)
        # A new client that gets no answer from the directory makes its context ask the URL.
        for name in own_cluster.read_nodes("directory"):
            own_cluster.stop_node(name)
        with listcast.Client(context, own_cluster.create_token("call", "bob")):
            time.sleep(POLL_SECONDS)
        assert ann.get_statistics().cluster_revision == 0


def test_an_older_list_never_replaces_a_newer_one(own_cluster: Cluster) -> None:
    cluster = own_cluster
    old_list = download_list(cluster)
    old_text = cluster.cluster_file.read_text()
    with start_calls(cluster, cluster.sites, 1) as load:
        [host] = cluster.allocate_hosts(1)
        [name] = cluster.run_json("cluster", "add-relay", "site-0", host)["added"]
        cluster.start_node(name)
        cluster.wait_until_ready(name)
        reload_and_wait(cluster, load)

        # A client that starts from an old list learns the new one from the directory.
        with serve_bytes(old_list) as url, listcast.Context(urls=url) as context:
            client = listcast.Client(context, cluster.create_token("late", "ann"))
            wait_until(lambda: client.get_statistics().cluster_revision == 1)

        # Every directory node restarts on the old file, which is now the most recently modified.
        old_file = cluster.directory / "old.toml"
        old_file.write_text(old_text)
        for name in cluster.read_nodes("directory"):
            cluster.stop_node(name)
            cluster.start_node(name, "--cluster", old_file, "--keys", cluster.keys_file)
        time.sleep(POLL_SECONDS)
        assert list_revisions(load) == {1}
        load.members[0].client.read_membership().wait()
        load.check_delivery()


def test_clients_follow_an_edit_by_hand(own_cluster: Cluster) -> None:
    cluster = own_cluster
    with create_context(cluster) as context:
        listcast.Client(context, cluster.create_token("call", "ann")).join().wait()
        [host] = cluster.allocate_hosts(1)
        cluster.run_command("cluster", "add-site", "new", host)
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace("revision = 1", ""))
        token = cluster.create_token("call", "bob")
        cluster.reload_nodes()

        def knows_site() -> bool:
            with contextlib.suppress(listcast.ListcastError):
                return bool(listcast.Client(context, token, site="new"))
            return False

        wait_until(knows_site)


def test_the_list_has_no_peer_or_admin_address(cluster: Cluster) -> None:
    body = download_list(cluster)

    def is_listed(address: str) -> bool:
        return encode_address(address) in body or address.encode() in body

    listed_keys = {
        key
        for node in cluster.read_nodes().values()
        for key, address in node.items()
        if key.endswith("_address") and is_listed(address)
    }
    assert listed_keys == {"client_address", "http_address"}


def test_a_join_needs_only_one_working_url(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        with serve_bytes(b"<html>Sign in to the hotel network</html>") as portal_url:
            urls = [f"https://127.0.0.1:{each.getsockname()[1]}" for each in (silent, closed)]
            urls += [portal_url, list_urls(cluster)[-1] + "/"]
            start_time = time.monotonic()
            with listcast.Context(urls=urls, ca_file=get_certificate_file(cluster)) as context:
                listcast.Client(context, cluster.create_token("call", "ann")).join().wait()
                # The silent server's timeout is 5 s.
                assert time.monotonic() - start_time < 4
                with pytest.raises(listcast.ListcastError, match="follows the cluster by itself"):
                    context.update_cluster(cluster.cluster_file.read_text())


def test_a_list_needs_a_trusted_certificate_or_key(cluster: Cluster) -> None:
    unreachable = listcast.ErrorCode.SYSTEM_ERROR
    expect_error(unreachable, "certificate is not accepted", urls=list_urls(cluster)[0])
    body = download_list(cluster)
    key = read_config(cluster)["directory_keys"][0]["signing_key"]
    with serve_bytes(body) as url:
        listcast.Context(urls=f"{url}#{key}").close()
        expect_error(unreachable, "no trusted directory key", urls=f"{url}#{os.urandom(32).hex()}")
    with serve_bytes(body.replace(b"site-1", b"site-9")) as url:
        expect_error(unreachable, "no trusted directory key", urls=f"{url}#{key}")


@pytest.mark.parametrize(
    "options, pattern",
    [
        ({"urls": "gateway.invalid"}, "is not a URL"),
        ({"urls": "http://gateway.invalid"}, "use https://"),
        ({"urls": "https://127.0.0.1#key"}, "64 hexadecimal digits"),
        ({"urls": ["https://127.0.0.1"] * 65}, "the limit is 64"),
        ({"urls": "https://127.0.0.1", "cluster_text": "version = 1"}, "exactly one of"),
        ({"urls": "https://127.0.0.1", "ca_file": __file__}, "PEM certificates"),
    ],
)
def test_invalid_options_are_refused(options: dict, pattern: str) -> None:
    expect_error(listcast.ErrorCode.INVALID_ARGUMENT, pattern, **options)


def test_join_command_starts_from_a_url(cluster: Cluster, tmp_path) -> None:
    arguments = ["--token", cluster.create_token("command", "ann"), "--url", list_urls(cluster)[0]]
    result = cluster.run_command("join", *arguments, exit_code=None, cwd=tmp_path)
    assert (result.returncode, "certificate is not accepted" in result.stderr) == (3, True)
    arguments += ["--ca-file", get_certificate_file(cluster), "--cluster", tmp_path / "absent.toml"]
    with Participant(cluster, tmp_path, *arguments) as participant:
        participant.wait_for_event("transport", mode="relay")
