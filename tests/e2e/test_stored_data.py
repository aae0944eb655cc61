"""The files that release 0.1.0 wrote open whole.

release-0.1.0/ holds a cluster that was killed during two calls and a key rotation, after a relay
failure. expected.json is what that release's own API returned just before.
"""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from harness.local_cluster import Cluster

RELEASE_DIRECTORY = Path(__file__).with_name("release-0.1.0")
EXPECTED = json.loads((RELEASE_DIRECTORY / "expected.json").read_bytes())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as restored:
        # Overwriting keeps the mode of the keys file.
        shutil.copyfile(RELEASE_DIRECTORY / "cluster.toml", restored.cluster_file)
        shutil.copyfile(RELEASE_DIRECTORY / "keys.toml", restored.keys_file)
        with tarfile.open(RELEASE_DIRECTORY / "data.tar.xz") as archive:
            archive.extractall(restored.directory)
        restored.start_node("monitor-0", "--retention-days", 3650)
        restored.start_all()
        yield restored


def test_files_keep_their_fingerprints(cluster):
    """Otherwise `status` would call the nodes of the other version stale during an upgrade."""
    for name, fingerprints in EXPECTED["fingerprints"].items():
        status = cluster.fetch_json(name, "/v1/status")
        assert {key: status[key] for key in fingerprints} == fingerprints


def test_directory_keeps_every_call(cluster):
    names = [call["name"] for call in cluster.run_json("call", "list")["calls"]]
    assert {name: cluster.run_json("call", "show", name) for name in names} == EXPECTED["calls"]
    cluster.run_command("call", "kick", "réunion-1", "viewer")


def test_monitor_keeps_every_event(cluster):
    last_time = max(event["last_seen_at"] for event in EXPECTED["history"]["events"])
    assert cluster.fetch_json("monitor-0", f"/v1/history?until={last_time}") == EXPECTED["history"]
