"""`listcast directory init`, `backup` and `restore`, as docs/operations.md describes them."""

import contextlib
import http.server
import json
import pathlib
import select
import shutil
import signal
import socket
import socketserver
import threading
import urllib.error

import pytest

import listcast
from harness.local_cluster import LISTCAST, Cluster, run_listcast, start_process, wait_until

# Five nodes hold three replicas per shard, so a loss of two disks stops only some shards.
NODES = [f"site-{index}-directory-0" for index in range(5)]
CALLS = [f"call {index} ☎" for index in range(12)]


def generate_cluster(make_cluster) -> Cluster:
    settings = "[directory]\nreplica_count = 3\nshard_count = 16"
    return make_cluster(site_count=5, relays_per_site=1, replica_count=5, settings=settings)


def start_nodes(cluster, names=NODES):
    for name in names:
        cluster.start_node(name)


def replace_disks(cluster, names=NODES):
    for name in names:
        cluster.stop_node(name, signal.SIGKILL)
        shutil.rmtree(cluster.get_data_directory(name))
    start_nodes(cluster, names)


def wait_for_advice(cluster, text):
    def get_output():
        output = cluster.run_command("status", *NODES, exit_code=None).stdout
        return output if text in output else None

    return wait_until(get_output)


def is_blank(cluster, name):
    return cluster.fetch_json(name, "/v1/status")["disk"]["blank"]


def list_calls(cluster):
    return {call["name"] for call in cluster.run_json("call", "list")["calls"]}


@pytest.fixture
def directory(make_cluster):
    """A cluster whose directory nodes run."""
    cluster = generate_cluster(make_cluster)
    start_nodes(cluster)
    cluster.wait_until_ready(*NODES)
    return cluster


@pytest.fixture
def context(directory):
    with listcast.Context(directory.cluster_file) as client_context:
        yield client_context


def join_calls(cluster, context):
    clients = [listcast.Client(context, cluster.create_token(call, "ann")) for call in CALLS]
    for request in [client.join() for client in clients]:
        request.wait()
    return clients


def test_init_needs_every_node_and_runs_once(make_cluster):
    cluster = generate_cluster(make_cluster)
    start_nodes(cluster, NODES[1:])
    assert NODES[0] in cluster.run_command("directory", "init", "--wait=1", exit_code=3).stderr
    start_nodes(cluster, NODES[:1])
    wait_for_advice(cluster, "`listcast directory init`")
    assert "all disks are empty" in cluster.run_command("directory", "restore", exit_code=6).stderr
    cluster.run_command("directory", "init")
    cluster.run_command("status", *NODES)
    replace_disks(cluster, NODES[1:])
    assert f"{NODES[0]} has data" in cluster.run_command("directory", "init", exit_code=6).stderr


@pytest.mark.parametrize("keeps_tokens", [False, True])
def test_only_the_first_init_admits_earlier_tokens(make_cluster, keeps_tokens):
    cluster = generate_cluster(make_cluster)
    token = cluster.create_token("call", "eve")
    cluster.start_all()
    with listcast.Context(cluster.cluster_file) as context:
        with listcast.Client(context, token) as client:
            client.join().wait()
            cluster.run_command("call", "kick", "call", "eve")
        replace_disks(cluster)
        cluster.run_command("directory", "init", *["--keep-tokens"] * keeps_tokens)
        listcast.Client(context, cluster.create_token("call", "eve")).join().wait()
        refusal = pytest.raises(listcast.ListcastError, match="new directory")
        with contextlib.nullcontext() if keeps_tokens else refusal:
            listcast.Client(context, token).join().wait()


def test_backup_beside_a_dead_node_restores_a_total_loss(directory, context, tmp_path):
    backup = tmp_path / "my backup"
    clients = join_calls(directory, context)
    kicked_token = directory.create_token(CALLS[0], "eve")
    unused_tokens = [directory.create_token(call, "bob") for call in CALLS]
    directory.run_command("call", "kick", CALLS[0], "eve", exit_code=4)
    directory.stop_node(NODES[0], signal.SIGKILL)
    assert directory.run_json("directory", "backup", backup)["call_count"] == len(CALLS)
    assert backup.stat().st_mode & 0o077 == 0
    start_nodes(directory, NODES[:1])
    result = directory.run_command("directory", "restore", backup, exit_code=6)
    assert "every shard is running" in result.stderr

    replace_disks(directory)
    result = directory.run_command("directory", "restore", backup, "--keep-members")
    assert "Repeat every later kick" in result.stdout
    assert list_calls(directory) == set(CALLS)
    with pytest.raises(listcast.ListcastError, match="kick"):
        listcast.Client(context, kicked_token).join().wait()
    listcast.Client(context, unused_tokens[0]).join().wait()
    clients[1].leave().wait()
    assert list_calls(directory) == set(CALLS) - {CALLS[1]}

    replace_disks(directory)
    assert len(directory.run_json("directory", "restore", backup)["restored_shards"]) == 16
    assert list_calls(directory) == set()
    with pytest.raises(listcast.ListcastError, match="restore"):
        listcast.Client(context, unused_tokens[0]).join().wait()
    listcast.Client(context, directory.create_token(CALLS[0], "bob")).join().wait()

    # The remaining disks know of that restore, and the backup does not.
    replace_disks(directory, NODES[:2])
    directory.run_command("directory", "restore", backup, "--keep-members", cwd=tmp_path)
    for token in unused_tokens:
        with pytest.raises(listcast.ListcastError, match="restore"):
            listcast.Client(context, token).join().wait()


@pytest.mark.parametrize("has_total_loss", [False, True])
def test_restore_of_a_file_keeps_the_later_kicks_of_the_remaining_disk(
        make_cluster, tmp_path, has_total_loss):
    cluster = make_cluster(site_count=1, replica_count=3)
    cluster.start_all()
    names = list(cluster.read_nodes("directory"))
    backup = tmp_path / "backup"
    with listcast.Context(cluster.cluster_file) as context:
        tokens = [cluster.create_token("demo", identity) for identity in ("ann", "eve")]
        clients = [listcast.Client(context, token) for token in tokens]
        for client in clients:
            client.join().wait()
        cluster.run_command("directory", "backup", backup)
        if has_total_loss:
            replace_disks(cluster, names)
            cluster.run_command("directory", "restore", backup, "--keep-members", cwd=tmp_path)
        # The first node is then in the kick's majority.
        cluster.stop_node(names[2], signal.SIGKILL)
        cluster.run_command("call", "kick", "demo", "eve")
        cluster.stop_node(names[1], signal.SIGKILL)
        for name in names[1:]:
            shutil.rmtree(cluster.get_data_directory(name))
        start_nodes(cluster, names[1:])
        cluster.run_command("directory", "restore", backup, "--keep-members", cwd=tmp_path)
        members = cluster.run_json("call", "show", "demo")["members"]
        assert [member["identity"] for member in members] == ["ann"]
        with pytest.raises(listcast.ListcastError, match="kick"):
            listcast.Client(context, tokens[1]).join().wait()


def test_admin_token_alone_reads_no_register(directory, tmp_path):
    with pytest.raises(urllib.error.HTTPError, match="401"):
        directory.fetch_text(NODES[0], "/v1/shards/0/registers")
    keys = tmp_path / "monitor.toml"
    directory.run_command("keys", "export", "monitor", keys)
    arguments = ["directory", "backup", tmp_path / "backup", "--keys", keys]
    assert "[[directory_link]]" in directory.run_command(*arguments, exit_code=2).stderr


@contextlib.contextmanager
def run_proxy(address, transform_response):
    """Yields the address of a TCP proxy on the host of `address`."""
    host, port = address.split(":")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            server = socket.create_connection((host, int(port)))
            with server, contextlib.suppress(OSError):
                while True:
                    source = select.select([self.request, server], [], [])[0][0]
                    if not (data := source.recv(1 << 20)):
                        return
                    if source is server:
                        self.request.sendall(transform_response(data))
                    else:
                        server.sendall(data)

    with socketserver.ThreadingTCPServer((host, 0), Handler, bind_and_activate=False) as proxy:
        proxy.request_queue_size = 128
        proxy.server_bind()
        proxy.server_activate()
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"{host}:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def test_network_neither_reads_nor_alters_a_backup(directory, tmp_path):
    directory.run_command("call", "create", "board-meeting")
    responses, is_altering = [], False

    def transform_response(data):
        responses.append(data)
        if is_altering and b"application/json" not in data and len(data) > 400:
            return data[:-1] + bytes([data[-1] ^ 1])
        return data

    text, proxied_file = directory.cluster_file.read_text(), tmp_path / "proxied.toml"
    with contextlib.ExitStack() as stack:
        for node in directory.read_nodes("directory").values():
            address = node["admin_address"]
            proxy_address = stack.enter_context(run_proxy(address, transform_response))
            text = text.replace(address, proxy_address)
        proxied_file.write_text(text)
        options = ("--cluster", proxied_file, "--keys", directory.keys_file)
        assert directory.run_json("directory", "backup", tmp_path / "first", *options)["call_count"]
        assert b"board-meeting" not in b"".join(responses)
        is_altering = True
        result = directory.run_command(
            "directory", "backup", tmp_path / "second", *options, exit_code=None
        )
    assert "altered in transit" in result.stderr and not (tmp_path / "second").exists()


def test_created_call_without_members_is_counted_and_restored(directory, tmp_path):
    backup = tmp_path / "backup"
    directory.run_command("call", "create", "empty")
    assert directory.run_json("directory", "backup", backup)["call_count"] == 1
    replace_disks(directory)
    assert directory.run_json("directory", "restore", backup, "--keep-members")["call_count"] == 1
    assert list_calls(directory) == {"empty"}


def test_remaining_disks_restore_only_the_stopped_shards(directory, context, tmp_path):
    clients = join_calls(directory, context)
    wait_until(lambda: 3 * len(CALLS) == sum(
        directory.fetch_json(name, "/v1/status")["call_count"] for name in NODES))
    replace_disks(directory, NODES[:2])
    advice = wait_for_advice(directory, "`listcast directory restore`")
    assert f"{NODES[2]} blocks" not in advice
    result = directory.run_json("directory", "restore", "--keep-members", cwd=tmp_path)
    assert 0 < len(result["restored_shards"]) < 16
    assert list_calls(directory) == set(CALLS)
    clients[0].leave().wait()

    replace_disks(directory)
    saved_file = tmp_path / result["saved_file"]
    assert "lacks shard" in directory.run_command(
        "directory", "restore", saved_file, exit_code=2).stderr


def test_status_tells_old_copies_from_the_only_current_disk(own_cluster, tmp_path):
    cluster, nodes = own_cluster, NODES[:3]

    def restore_copies(names):
        for name in names:
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_directory(name))
            shutil.copytree(tmp_path / name, cluster.get_data_directory(name))
            cluster.discard_restart_marker(name)
        start_nodes(cluster, names)

    for name in nodes:
        cluster.stop_node(name)
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start_all()
    # This cold start begins a new timeline.
    restore_copies(nodes)
    cluster.wait_until_ready()
    with listcast.Context(cluster.cluster_file) as context:
        clients = join_calls(cluster, context)
        wait_until(lambda: cluster.fetch_json(nodes[2], "/v1/status")["call_count"] == len(clients))
        restore_copies(nodes[:2])
        wait_until(lambda: "later than" in cluster.run_command("status", exit_code=6).stdout)
        blockers = cluster.run_json("status", exit_code=6)["shard_blockers"]
        assert [item["node"] for item in blockers if "earlier than" in item["cause"]] == nodes[:2]
        replace_disks(cluster, nodes[:2])
        cluster.run_command("directory", "restore", "--keep-members", cwd=tmp_path)
        assert list_calls(cluster) == set(CALLS)


def test_old_copies_on_all_nodes_stop_the_directory(own_cluster, tmp_path):
    cluster, nodes = own_cluster, NODES[:3]
    for name in nodes:
        cluster.stop_node(name)
        shutil.copytree(cluster.get_data_directory(name), tmp_path / "old" / name)
    cluster.start_all()
    with listcast.Context(cluster.cluster_file) as context:
        clients = join_calls(cluster, context)
        for name in nodes:
            wait_until(lambda: cluster.fetch_json(name, "/v1/status")["call_count"] == len(clients))
        for name in nodes:
            cluster.stop_node(name)
            shutil.move(cluster.get_data_directory(name), tmp_path / name)
            shutil.copytree(tmp_path / "old" / name, cluster.get_data_directory(name))
        start_nodes(cluster, nodes)
        wait_until(lambda: "damaged" in cluster.run_command("status", exit_code=6).stdout)
        for name in nodes:
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_directory(name))
            shutil.move(tmp_path / name, cluster.get_data_directory(name))
        cluster.start_all()
        assert list_calls(cluster) == set(CALLS)


def test_wrong_file_changes_nothing(directory, make_cluster, tmp_path):
    backup, foreign, wrong = (tmp_path / name for name in ("backup", "foreign", "wrong"))
    directory.run_command("directory", "backup", backup)
    content = backup.read_bytes()
    keys = directory.keys_file.read_bytes()
    assert "no backup file" in directory.run_command(
        "directory", "backup", directory.keys_file, exit_code=2).stderr
    assert directory.keys_file.read_bytes() == keys
    other_cluster = generate_cluster(make_cluster)
    start_nodes(other_cluster)
    other_cluster.wait_until_ready(*NODES)
    other_cluster.run_command("directory", "backup", foreign)

    replace_disks(directory, NODES[1:])
    assert "another directory" in directory.run_command(
        "directory", "restore", foreign, exit_code=2).stderr
    replace_disks(directory)
    for wrong_content, cause in [
        (content[:-1], "is truncated"),
        (content[:60] + bytes([content[60] ^ 1]) + content[61:], "is damaged"),
        (keys, "is no file of"),
        (foreign.read_bytes(), "another cluster"),
    ]:
        wrong.write_bytes(wrong_content)
        assert cause in directory.run_command("directory", "restore", wrong, exit_code=2).stderr
    assert all(is_blank(directory, name) for name in NODES)
    directory.run_command("directory", "restore", backup)


@pytest.mark.parametrize("victim", ["command", "node"])
def test_interrupted_restore_can_be_repeated(directory, context, tmp_path, victim):
    backup = tmp_path / "backup"
    clients = join_calls(directory, context)
    directory.run_command("directory", "backup", backup)
    replace_disks(directory)
    wait_for_advice(directory, "`listcast directory restore FILE`")
    arguments = ["directory", "restore", backup, "--keep-members"]
    options = {"cwd": tmp_path, "env": directory.environment}
    with start_process([LISTCAST, *arguments, "--wait=1"], **options) as process:
        while process.poll() is None and is_blank(directory, NODES[0]):
            pass
        if victim == "command":
            process.kill()
        else:
            directory.stop_node(NODES[0], signal.SIGKILL)
    if victim == "node":
        start_nodes(directory, NODES[:1])
    # The first run may have finished.
    assert run_listcast(*arguments, exit_code=None, **options).returncode in (0, 6)
    directory.wait_until_ready(*NODES)
    assert list_calls(directory) == set(CALLS)
    clients[0].leave().wait()


def test_restore_ends_the_wait_for_a_lost_removed_node(make_cluster, tmp_path):
    cluster = make_cluster(site_count=4, relays_per_site=1, replica_count=4)
    removed, lagging, lost, intact = NODES[:4]
    start_nodes(cluster, NODES[:4])
    cluster.wait_until_ready(*NODES[:4])
    with listcast.Context(cluster.cluster_file) as context:
        clients = join_calls(cluster, context)
        cluster.run_command("directory", "backup", tmp_path / "backup")
        for name in (lagging, lost, removed):
            cluster.stop_node(name, signal.SIGKILL)
        shutil.rmtree(cluster.get_data_directory(lost))
        cluster.run_command("cluster", "remove-directory", removed)
        # The node refuses the step while it has noticed only two of the failures.
        wait_until(lambda: not any(
            peer["reachable"] for peer in cluster.fetch_json(intact, "/v1/status")["peers"]))
        cluster.run_command("reload", intact)
        start_nodes(cluster, [lagging, lost])
        wait_until(lambda: "removed and stopped" in cluster.run_command(
            "status", exit_code=None).stdout)
        # The command waits all of --wait for the removed node, so it is short.
        result = cluster.run_command("directory", "restore", "backup", "--keep-members", "--wait=3",
                                     cwd=tmp_path, exit_code=None)
        assert result.returncode == 0 or "not started yet" in result.stderr, result.stderr
        cluster.wait_until_ready(*NODES[1:4])
        assert list_calls(cluster) == set(CALLS)
        clients[0].leave().wait()


class EarlierReleaseHandler(http.server.BaseHTTPRequestHandler):
    """Answers like an empty directory node of release 0.6.0, and records the POST requests."""

    def do_GET(self):
        self.send_json(self.server.status)

    def do_POST(self):
        self.server.post_paths.append(self.path)
        self.send_json({"accepted": True})

    def send_json(self, value):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_init_changes_nothing_if_a_shard_could_not_refuse_earlier_tokens(make_cluster):
    cluster = generate_cluster(make_cluster)
    pathlib.Path(f"{cluster.cluster_file}.uninitialized").unlink()
    start_nodes(cluster)
    wait_for_advice(cluster, "`listcast directory init`")
    post_paths = []
    with contextlib.ExitStack() as stack:
        for name in NODES[:3]:
            status = cluster.fetch_json(name, "/v1/status")
            status["disk"].pop("can_revoke_tokens", None)
            cluster.stop_node(name)
            host, port = cluster.read_nodes()[name]["admin_address"].split(":")
            server = http.server.HTTPServer((host, int(port)), EarlierReleaseHandler)
            stack.enter_context(server)
            server.status, server.post_paths = status, post_paths
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
        result = cluster.run_command("directory", "init", "--wait=3", exit_code=3)
        assert post_paths == []
        assert "cannot refuse earlier tokens" in result.stderr
        # The mock nodes never become ready.
        cluster.run_command("directory", "init", "--wait=3", "--keep-tokens", exit_code=3)
        assert len(post_paths) == 3
