"""Fixtures of the end-to-end tests.

To run one file by hand: python3 -m pytest tests/e2e/test_cli.py
"""

import contextlib
import fcntl
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from harness.local_cluster import BUILD_DIRECTORY, Cluster
from harness.network_namespace import NetworkNamespace

os.environ.setdefault("LISTCAST_LIBRARY", str(BUILD_DIRECTORY / "lib" / "liblistcast.so"))
# A developer's own cluster must not become the target of a test.
os.environ.pop("LISTCAST_CLUSTER", None)
os.environ.pop("LISTCAST_KEYS", None)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A running cluster that the tests of one file share, so they must leave its nodes alone."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as shared_cluster:
        shared_cluster.start_all()
        yield shared_cluster


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Generates a private cluster from the arguments of Cluster. No node is started yet."""
    clusters: list[Cluster] = []

    def generate_cluster(**options: Any) -> Cluster:
        clusters.append(Cluster(tmp_path / f"cluster-{len(clusters)}", **options))
        return clusters[-1]

    yield generate_cluster
    for private_cluster in clusters:
        private_cluster.close()


@pytest.fixture
def own_cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """A running cluster that one test may break."""
    private_cluster = make_cluster()
    private_cluster.start_all()
    return private_cluster


@pytest.fixture
def namespace() -> Iterator[NetworkNamespace]:
    try:
        private_namespace = NetworkNamespace()
    except PermissionError:
        pytest.skip("network namespaces need CAP_SYS_ADMIN")
    with contextlib.closing(private_namespace), private_namespace.enter():
        yield private_namespace


@pytest.fixture(scope="session")
def livekit_packages() -> Path:
    """A directory whose node_modules has LiveKit's pinned npm packages."""
    directory = Path(__file__).parent / "livekit"
    lock_path = directory / "package-lock.json"
    installed_path = directory / "node_modules" / ".installed-lock.json"
    with lock_path.open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)  # Test files run in parallel.
        if not installed_path.exists() or installed_path.read_text() != lock_path.read_text():
            subprocess.run(["npm", "ci", "--silent", "--ignore-scripts"], cwd=directory, check=True)
            shutil.copy(lock_path, installed_path)
    return directory


@pytest.fixture
def meeting(make_cluster: Callable[..., Cluster], tmp_path: Path) -> Iterator[Any]:
    """A call for browsers, on a running cluster with one gateway per site."""
    from meeting_page import Meeting  # It loads Selenium and the SDK, which most tests do not need.

    cluster = make_cluster(gateways_per_site=1)
    cluster.start_all()
    with Meeting(cluster, tmp_path.name) as started_meeting:
        yield started_meeting


@pytest.fixture(params=["chromium", "firefox"])
def page(request: pytest.FixtureRequest, meeting: Any, tmp_path: Path) -> Any:
    """A blank page in each browser."""
    return meeting.start_browser(request.param, tmp_path / "profile")
