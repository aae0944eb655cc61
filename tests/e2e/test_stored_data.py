"""The files that each earlier release wrote open whole. Never regenerate them.

Each release-*/ holds a cluster that was killed during two calls and a key rotation, after a relay
failure. expected.json is what that release's own API returned just before. From 0.4.0 on there is
also a kick from the call "ended", whose events no webhook has accepted. From 0.6.0 on,
record_stored_data.py writes them, with a backup and the data of a relay that registered itself.
"""

import json
import shutil
import tarfile
import time
import tomllib
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

import listcast
from harness.local_cluster import Cluster, run_listcast, wait_until
from stepped_clock import SteppedClock
from test_backend import Receiver, create_certificate
from test_fleet_changes import list_states, start_registered_node

TEST_DIRECTORY = Path(__file__).parent
RELEASES = sorted(path.name.removeprefix("release-") for path in TEST_DIRECTORY.glob("release-*"))
REGISTERED_RELAY = "registered"


def restore_files(release_directory: Path, cluster: Cluster) -> None:
    # Overwriting keeps the mode of the keys file.
    shutil.copyfile(release_directory / "cluster.toml", cluster.cluster_file)
    shutil.copyfile(release_directory / "keys.toml", cluster.keys_file)
    with tarfile.open(release_directory / "data.tar.xz") as archive:
        archive.extractall(cluster.directory)


@pytest.fixture(scope="module", params=RELEASES)
def release_directory(request: pytest.FixtureRequest) -> Path:
    return TEST_DIRECTORY / f"release-{request.param}"


@pytest.fixture(scope="module")
def expected(release_directory: Path) -> Any:
    return json.loads((release_directory / "expected.json").read_bytes())


@pytest.fixture(scope="module")
def cluster(release_directory: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster")) as restored:
        restore_files(release_directory, restored)
        restored.start_node("monitor-0", "--retention-days", 3650)
        restored.start_all()
        yield restored


def test_files_keep_their_fingerprints(cluster: Cluster, expected: Any) -> None:
    """Otherwise `status` would call the nodes of the other version stale during an upgrade."""
    for name, fingerprints in expected["fingerprints"].items():
        status = cluster.fetch_json(name, "/v1/status")
        assert {key: status[key] for key in fingerprints} == fingerprints


def test_directory_keeps_every_call(cluster: Cluster, expected: Any) -> None:
    names = [call["name"] for call in cluster.run_json("call", "list")["calls"]]
    assert {name: cluster.run_json("call", "show", name) for name in names} == expected["calls"]
    cluster.run_command("call", "kick", "réunion-1", "viewer")


def test_monitor_keeps_every_event(cluster: Cluster, expected: Any) -> None:
    last_time = max(event["last_seen_at"] for event in expected["history"]["events"])
    assert cluster.fetch_json("monitor-0", f"/v1/history?until={last_time}") == expected["history"]


def test_stored_members_leave_with_events(cluster: Cluster, release_directory: Path) -> None:
    create_certificate(cluster.directory, ["127.0.0.1"])
    receiver = Receiver(cluster.directory)
    backend_file = cluster.directory / "backend.toml"
    backend_file.touch(0o600)
    backend_file.write_text("version = 1\n" + receiver.format_table())
    for name in cluster.read_nodes("directory"):
        cluster.stop_node(name)
        cluster.start_node(name, "--backend-file", backend_file)
        cluster.wait_until_ready(name)
    members = cluster.run_json("call", "show", "réunion-1")["members"]
    cluster.run_command("call", "end", "réunion-1")
    *leaves, end = wait_until(lambda: receiver.list_events("réunion-1"))
    has_join_times = release_directory.name >= "release-0.4.0"
    assert [(event["identity"], event["duration_ms"] is not None) for event in leaves] == [
        (member["identity"], has_join_times) for member in members
    ]
    assert end["type"] == "call.ended"
    if has_join_times:
        events = wait_until(lambda: receiver.list_events("ended"))
        assert [event.get("reason") for event in events] == [None, "kicked", "kicked"]
    receiver.shutdown()


@pytest.mark.parametrize("release", RELEASES[3:])
def test_stored_kick_still_revokes(
    make_cluster: Callable[..., Cluster], namespace: object, tmp_path: Path, release: str
) -> None:
    """The namespace keeps this cluster apart from the fixture's, which has the same addresses."""
    release_directory = TEST_DIRECTORY / f"release-{release}"
    expected = json.loads((release_directory / "expected.json").read_bytes())
    cluster = make_cluster()
    restore_files(release_directory, cluster)
    clock = SteppedClock(tmp_path)
    clock.set_offset(expected["time"] - int(time.time()))
    for name in cluster.read_nodes("directory"):
        cluster.start_node(name, environment=clock.environment)
    cluster.wait_until_ready(*cluster.processes)
    with listcast.Context(cluster.cluster_file) as context:
        with pytest.raises(listcast.ListcastError, match="kick"):
            listcast.Client(context, expected["kicked_token"]).join().wait()


@pytest.mark.usefixtures("namespace")
@pytest.mark.parametrize("release", RELEASES[5:])
def test_backup_restores_calls_and_kicks(make_cluster, tmp_path, release):
    release_directory = TEST_DIRECTORY / f"release-{release}"
    expected = json.loads((release_directory / "expected.json").read_bytes())
    cluster = make_cluster()
    restore_files(release_directory, cluster)
    shutil.rmtree(cluster.directory / "data")
    clock = SteppedClock(tmp_path)
    clock.set_offset(expected["time"] - int(time.time()))
    for name in cluster.read_nodes("directory"):
        cluster.start_node(name, environment=clock.environment)
    cluster.environment.update(clock.environment)
    backup_file = release_directory / "directory.backup"
    cluster.run_command("directory", "restore", backup_file, "--keep-members", "--wait", 30)
    for name, call in expected["calls"].items():
        assert cluster.run_json("call", "show", name)["members"] == call["members"]
    with listcast.Context(cluster.cluster_file) as context:
        with pytest.raises(listcast.ListcastError, match="kick"):
            listcast.Client(context, expected["kicked_token"]).join().wait()


@pytest.mark.usefixtures("namespace")
@pytest.mark.parametrize("release", RELEASES[5:])
def test_registered_relay_starts_from_its_data_without_the_directory(make_cluster, release):
    cluster = make_cluster()
    restore_files(TEST_DIRECTORY / f"release-{release}", cluster)
    host, port = cluster.read_nodes()[REGISTERED_RELAY]["client_address"].split(":")
    cluster.first_port = int(port)
    start_registered_node(cluster, "relay", REGISTERED_RELAY, host)
    wait_until(lambda: list_states(cluster)[REGISTERED_RELAY] != "unreachable")
    cluster.start_node("site-0-relay-0")
    wait_until(lambda: cluster.fetch_json(REGISTERED_RELAY, "/v1/status")["links"])


def test_hosts_file_generates_the_same_nodes(tmp_path: Path) -> None:
    release_directory = TEST_DIRECTORY / "release-0.2.0"
    run_listcast("cluster", "generate", release_directory / "hosts.toml", cwd=tmp_path)
    actual, expected = (
        tomllib.loads((directory / "cluster.toml").read_text())
        for directory in (tmp_path, release_directory)
    )
    for key in ["name", "directory", "sites", "relays", "directories", "monitors"]:
        assert actual[key] == expected[key]
    for key in ["max_hold_time_ms", "drain_timeout_s", "telemetry"]:
        assert actual["relay"][key] == expected["relay"][key]


@pytest.mark.usefixtures("namespace")
def test_room_state_and_hidden_members_are_kept(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """The first program with room state wrote these files, before release 0.6.0.

    They have a created call without members, and one with 12 visible and 4 hidden members, mutes,
    grants and a profile. The backend had muted and demoted a member that has left.
    """
    fixture_directory = TEST_DIRECTORY / "room-state-0.6.0"
    expected = json.loads((fixture_directory / "expected.json").read_bytes())
    cluster = make_cluster()
    restore_files(fixture_directory, cluster)
    clock = SteppedClock(tmp_path)
    clock.set_offset(expected["time"] - int(time.time()))
    for name in cluster.read_nodes("directory"):
        cluster.start_node(name, environment=clock.environment)
    cluster.wait_until_ready(*cluster.processes)
    calls = {name: cluster.run_json("call", "show", name) for name in expected["calls"]}
    assert calls == expected["calls"]
    cluster.run_command("call", "kick", "full", "m11")
    with listcast.Context(cluster.cluster_file) as context:
        listcast.Client(context, expected["demoted_token"]).join().wait()
        members = cluster.run_json("call", "show", "full")["members"]
    [member] = [member for member in members if member["identity"] == "demoted"]
    assert not member["grants"]["publish"] and "microphone" in member["muted"]
