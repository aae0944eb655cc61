"""A rolling upgrade from the previous release, by the steps of CHANGELOG.md, under load.

`make test-upgrade` builds that release and runs this file. $LISTCAST_PREVIOUS_SOURCE is its source
directory, with a build in build/release. SDK and browser clients of both releases share calls, and
one upgraded node of each kind is killed while others of its kind still run the previous release.
"""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness.local_cluster import (
    LISTCAST, SOURCE_DIRECTORY, TIMEOUT_SECONDS, Cluster, start_process, wait_until,
)
from meeting_page import Meeting, MeetingPage
from registered_nodes import start_registered_node, wait_for_running_nodes
from test_backend import Deployment
from test_browser_promises import CONNECT_SCRIPT, read_arrivals, wait_for_frames
from test_cluster_file import DIRECTORIES, DeployedCluster
from test_fleet_maintenance import wait_until_safe_to_restart

PREVIOUS_SOURCE = Path(os.environ["LISTCAST_PREVIOUS_SOURCE"]).resolve()
PREVIOUS_LISTCAST = PREVIOUS_SOURCE / "build" / "release" / "bin" / "listcast"
CALL_COUNT = 6
BROWSER_CALL = "browsers"
MAX_GAP_SECONDS = 1
# After each step, clients replace their backups and standbys.
STEP_INTERVAL_SECONDS = 3

Flow = list[tuple[int, float]]


class SdkClients:
    """An upgrade_clients.py process with the SDK of `source_directory`."""

    def __init__(
        self, cluster: Cluster, name: str, source_directory: Path, members: list[tuple[str, str]]
    ) -> None:
        options = {
            "name": name,
            "cluster_file": str(cluster.cluster_file),
            "urls": [cluster.get_gateway_url(node) for node in cluster.read_nodes("gateway")],
            "token_key": cluster.read_keys()["token"][0],
            "members": members,
        }
        environment = {**os.environ, "PYTHONPATH": f"{source_directory}/python"}
        environment["PYTHONPATH"] += f":{SOURCE_DIRECTORY}/tools"
        if source_directory != SOURCE_DIRECTORY:
            environment["LISTCAST_LIBRARY"] = f"{source_directory}/build/release/lib/liblistcast.so"
        script = Path(__file__).with_name("upgrade_clients.py")
        self._process = start_process(
            [sys.executable, "-B", script, json.dumps(options)],
            env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        )
        assert self._read_line() == "joined\n"

    def request_report(self) -> None:
        print(file=self._process.stdin, flush=True)

    def read_report(self) -> Any:
        return json.loads(self._read_line())

    def close(self) -> None:
        self._process.communicate()

    def _read_line(self) -> str:
        assert self._process.stdout is not None
        return str(self._process.stdout.readline())


class Upgrade:
    """Restarts nodes one at a time, and records when each step has happened."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.deployment = Deployment(cluster)
        self.steps: list[tuple[float, str]] = []

    def start_node(self, name: str) -> None:
        options: list[object] = []
        if name in self.cluster.read_nodes("directory"):
            options = ["--backend-file", self.deployment.write_file(name)]
        self.cluster.start_node(name, *options)

    def restart_node(self, name: str, signal_number: signal.Signals) -> None:
        if name in self.cluster.read_nodes("directory"):
            wait_until_safe_to_restart(self.cluster, name)
        self.steps.append((time.time(), f"{signal_number.name} {name}"))
        exit_code = self.cluster.stop_node(name, signal_number)
        assert exit_code == (0 if signal_number == signal.SIGTERM else -signal_number), name
        self.start_node(name)
        self.cluster.run_command("status", name, "--wait", TIMEOUT_SECONDS)
        time.sleep(STEP_INTERVAL_SECONDS)

    def upgrade_nodes(self, kind: str) -> Iterator[str]:
        """Yields each node after its upgrade."""
        names = list(self.cluster.read_nodes(kind))
        for name in names:
            self.restart_node(name, signal.SIGTERM)
            yield name
            if name == names[(len(names) - 1) // 2]:
                self.restart_node(name, signal.SIGKILL)

    def use_new_features(self, call: str) -> None:
        """What the upgraded cluster newly offers works beside clients of the previous release."""
        cluster = self.cluster
        self.steps.append((time.time(), "new features"))
        cluster.run_command("call", "update", call, "--metadata", "upgraded")
        cluster.run_command("call", "update-member", call, "sdk-previous-2", "--name", "Ann")
        cluster.run_command("directory", "backup", cluster.directory / "backup")
        cluster.run_command("cluster", "add-relay", "site-0", *cluster.allocate_hosts(1))
        cluster.run_command("cluster", "apply")
        cluster.start_all()
        time.sleep(STEP_INTERVAL_SECONDS)

    def find_step(self, event_time: float) -> str:
        return max((step for step in self.steps if step[0] <= event_time), default=(0, ""))[1]


def check_flow(upgrade: Upgrade, name: str, flow: Flow, has_browser: bool) -> list[str]:
    """Returns the violations. Only a kill, or a browser's change of gateway, may lose packets."""
    violations = []
    start_time = upgrade.steps[0][0]
    for (previous_index, previous_time), (index, arrival_time) in itertools.pairwise(flow):
        step = upgrade.find_step(arrival_time)
        gap = arrival_time - previous_time
        text = f"{name}: {previous_index} to {index} in {gap:.3f} s after {step}"
        if index <= previous_index or (arrival_time > start_time and gap > MAX_GAP_SECONDS):
            violations.append(text)
        elif arrival_time > start_time and index > previous_index + 1:
            print(text)
            if "SIGKILL" not in step and not (has_browser and "gateway" in step):
                violations.append(text)
    if not flow or flow[-1][1] < upgrade.steps[-1][0] + STEP_INTERVAL_SECONDS:
        violations.append(f"{name} has stopped")
    return violations


def check_members(upgrade: Upgrade, members: dict[str, Any], browser_count: int) -> list[str]:
    violations = []
    for identity, member in members.items():
        assert (member["errors"], member["mode"]) == ([], "RELAY"), identity
        sender_count = sum(other["call"] == member["call"] for other in members.values()) - 1
        browser_flow_count = browser_count if member["call"] == BROWSER_CALL else 0
        assert len(member["flows"]) == 2 * sender_count + browser_flow_count, identity
        for name, flow in member["flows"].items():
            has_browser = not name.startswith("sdk")
            violations += check_flow(upgrade, f"{name} -> {identity}", flow, has_browser)
    return violations


def check_churn(upgrade: Upgrade, outcomes: dict[str, str]) -> None:
    """Every request was saved, and both the directory and the webhook's receiver have it."""
    assert {call: text for call, text in outcomes.items() if text not in ("joined", "left")} == {}
    calls = upgrade.cluster.run_json("call", "list")["calls"]
    assert {call["name"] for call in calls if call["name"] in outcomes} == {
        call for call, outcome in outcomes.items() if outcome == "joined"
    }
    for call, outcome in outcomes.items():
        expected = ["member.joined"] + (["member.left", "call.ended"] if outcome == "left" else [])
        receiver = upgrade.deployment.receiver
        # A replica takes over the events of a killed one after 30 s.
        wait_until(lambda: [e["type"] for e in receiver.list_events(call)] == expected, timeout=60)


def connect_browser(meeting: Meeting, identity: str, site: str) -> MeetingPage:
    """The page has the client of the release that the site's gateway runs now."""
    page = meeting.start_chromium()
    meeting.open_lobby(page, identity, site)
    page.run_script(CONNECT_SCRIPT, meeting.create_token(identity))
    return page


@pytest.mark.parametrize(
    "order", ["directory monitor relay gateway", "monitor relay gateway directory"]
)
def test_rolling_upgrade_loses_nothing(make_cluster: Any, order: str) -> None:
    cluster = make_cluster(gateways_per_site=1, program=PREVIOUS_LISTCAST)
    upgrade = Upgrade(cluster)
    for name in cluster.read_nodes():
        upgrade.start_node(name)
    cluster.wait_until_ready()
    cluster.run_command("status", "--wait", TIMEOUT_SECONDS)

    with contextlib.ExitStack() as stack:
        meeting = stack.enter_context(Meeting(cluster, BROWSER_CALL))
        ann = connect_browser(meeting, "ann", "site-0")
        bob = connect_browser(meeting, "bob", "site-1")
        wait_for_frames(ann)
        calls = [BROWSER_CALL, *(f"load-{index}" for index in range(CALL_COUNT))]
        clients = [
            stack.enter_context(contextlib.closing(SdkClients(cluster, name, source, members)))
            for name, source, members in (
                ("previous", PREVIOUS_SOURCE, list(itertools.product(calls, cluster.sites[:2]))),
                ("current", SOURCE_DIRECTORY, list(itertools.product(calls, cluster.sites[1:]))),
            )
        ]
        kicked_token = cluster.create_token("kicks", "eve")
        kicked_client = start_process(
            [PREVIOUS_LISTCAST, "join", "--token", kicked_token], env=cluster.environment,
            stdout=subprocess.DEVNULL, cwd=cluster.directory,
        )
        wait_until(
            lambda: cluster.run_command("call", "show", "kicks", exit_code=None).returncode == 0
        )
        cluster.run_command("call", "kick", "kicks", "eve")
        kicked_client.wait()
        time.sleep(STEP_INTERVAL_SECONDS)

        cluster.program = LISTCAST
        pairs = {"bob -> ann": ann, "ann -> bob": bob}
        for kind in order.split():
            for name in upgrade.upgrade_nodes(kind):
                if name == "site-0-gateway-0":
                    # An upgraded gateway and its page, beside gateways of the previous release.
                    other = stack.enter_context(Meeting(cluster, "mixed-browsers"))
                    pairs["dan -> cat"] = connect_browser(other, "cat", "site-0")
                    pairs["cat -> dan"] = connect_browser(other, "dan", "site-2")
                    wait_for_frames(pairs["cat -> dan"])
        upgrade.use_new_features("load-0")
        time.sleep(1)

        flows = {name: read_arrivals(page) for name, page in pairs.items()}
        for process in clients:
            process.request_report()
        reports = [process.read_report() for process in clients]
        members = reports[0]["members"] | reports[1]["members"]
        violations = check_members(upgrade, members, browser_count=2)
        for name, flow in flows.items():
            violations += check_flow(upgrade, name, flow, has_browser=True)
        assert violations == []
        check_churn(upgrade, reports[0]["churn"] | reports[1]["churn"])
        refusal = cluster.run_command(
            "join", "--token", kicked_token, exit_code=None, cwd=cluster.directory
        )
        assert "invalid_token" in refusal.stderr or "revoked" in refusal.stderr, refusal.stderr
        cluster.run_command("status", "--wait", TIMEOUT_SECONDS)
        assert cluster.run_json("loss", "list")["verdicts"] == []


@pytest.mark.xfail(strict=True, raises=LookupError, reason="relays of 0.6.0 serve no cluster file")
def test_restore_keeps_the_revisions_of_previous_relays(tmp_path):
    with DeployedCluster(tmp_path / "cluster", relays_per_site=1) as cluster:
        cluster.program = PREVIOUS_LISTCAST
        cluster.start_nodes(*cluster.read_nodes("relay"))
        cluster.program = LISTCAST
        cluster.start_all()
        cluster.run_command("cluster", "apply")
        backup = cluster.directory / "backup"
        cluster.run_command("directory", "backup", backup)
        text = cluster.cluster_file.read_text()
        cluster.run_command("cluster", "add-site", "sydney", *cluster.allocate_hosts(1))
        cluster.run_command("cluster", "apply")
        # Another operator restores.
        for suffix in (".toml", ".toml.applied"):
            cluster.cluster_file.with_suffix(suffix).write_text(text)
        cluster.erase_disks(*DIRECTORIES)
        cluster.start_nodes(*DIRECTORIES)
        cluster.run_command("directory", "restore", backup, cwd=cluster.directory)
        wait_until(lambda: cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
                   .returncode in (0, 6))
        if "sydney" not in cluster.list_stored_names("sites"):
            raise LookupError("the stored file lacks the site")


@pytest.mark.xfail(strict=True, raises=LookupError, reason="0.6.0 records no registrations")
def test_gateway_that_registered_before_the_upgrade_can_move(tmp_path):
    with DeployedCluster(tmp_path / "cluster", program=PREVIOUS_LISTCAST) as cluster:
        cluster.start_all()
        start_registered_node(cluster, "gateway", "moving", *cluster.allocate_hosts(1))
        wait_for_running_nodes(cluster)
        cluster.stop_node("moving", signal.SIGKILL)
        cluster.program = LISTCAST
        for name in DIRECTORIES:
            wait_until_safe_to_restart(cluster, name)
            cluster.stop_node(name)
            cluster.start_node(name)
        log_file = cluster.get_log_file("moving")
        log_file.unlink()
        start_registered_node(cluster, "gateway", "moving", *cluster.allocate_hosts(1))
        wait_until(lambda: any(text in log_file.read_text()
                               for text in ("is in revision", "listed by an operator")))
        if "listed by an operator" in log_file.read_text():
            raise LookupError("the directory has refused the registration")
