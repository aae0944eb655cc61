"""Runs a call in one browser while gateways, relays and directory nodes fail."""
import itertools
import random
import shutil
import signal
import time
from operator import itemgetter
from pathlib import Path

from harness.local_cluster import Cluster
from meeting_page import Meeting, MeetingPage

from ..history import Json
from .checks import MUTED_MEMBER, PUBLISHERS

OUTAGE_S = 4
RECOVERY_S = 5


def start_recorder(page: MeetingPage) -> None:
    page.run_script(Path(__file__).with_name("recorder.js").read_text())


class CallDriver:
    def __init__(self, meeting: Meeting, page: MeetingPage, seed: int) -> None:
        self.meeting, self.page = meeting, page
        self.cluster: Cluster = meeting.cluster
        self.random = random.Random(seed)
        self.events: list[Json] = []

    def record_call(self, round_count: int) -> list[Json]:
        self.meeting.open_lobby(self.page, "host")
        start_recorder(self.page)
        for member in (*PUBLISHERS, MUTED_MEMBER):
            self._join_call(member)
        time.sleep(RECOVERY_S + OUTAGE_S)
        self._add_event("start")
        for index in range(round_count):
            self._run_round(f"guest{index}")
        events: list[Json] = self.page.run_script("return recorder.stopRecording()")
        return sorted(events + self.events, key=itemgetter("time"))

    def _add_event(self, event_type: str, member: str = "", **fields: object) -> None:
        self.events.append({"type": event_type, "member": member, "time": time.time(), **fields})

    def _call_recorder(self, method: str, *values: object) -> None:
        self.page.run_script(f"void recorder.{method}(...values)", *values)

    def _join_call(self, member: str) -> None:
        urls = [self.cluster.get_gateway_url(name) for name in self.cluster.read_nodes("gateway")]
        self.random.shuffle(urls)
        self._call_recorder(
            "joinCall", member, urls, self.meeting.create_token(member), member != MUTED_MEMBER)

    def _fail_nodes(self, names: list[str], signals: list[signal.Signals]) -> list[str]:
        for name in names:
            signal_number = self.random.choice(signals)
            self._add_event("fault", node=name, signal=signal_number.name)
            self.cluster.processes[name].send_signal(signal_number)
        return list(names)

    def _run_round(self, guest: str) -> None:
        """A gateway, a relay or a site fails within 300 ms of a guest's join, leave or removal."""
        choose = self.random.choice
        operation = choose(["join", "leave", "kick"])
        if operation != "join":
            self._join_call(guest)
            time.sleep(RECOVERY_S)
        directories = self.random.sample(
            list(self.cluster.read_nodes("directory")),
            choose([0, 1] if operation == "kick" else [0, 1, 3]))
        has_majority = len(directories) < 2
        silent_signals = [signal.SIGKILL, signal.SIGSTOP]
        if not has_majority:
            self._add_event("majority_lost")
        failed_nodes = self._fail_nodes(directories, silent_signals)
        gateway = choose(sorted(self.page.run_script("return recorder.listGateways()")))
        relays = [f"{gateway.partition('-gateway')[0]}-relay-{index}" for index in (0, 1)]
        nodes = choose([[gateway], [gateway], [choose(relays)], [gateway, *relays]])
        receiver = choose([*PUBLISHERS, MUTED_MEMBER])
        sender = choose([member for member in PUBLISHERS if member != receiver])
        for step in self.random.sample(["fault", "unsubscribe", operation], 3):
            time.sleep(self.random.uniform(0, 0.15))
            if step == "fault":
                failed_nodes += self._fail_nodes(nodes, [*silent_signals, signal.SIGTERM])
            elif step == "unsubscribe":
                self._call_recorder("setSubscribed", receiver, sender, False)
            elif step == "join":
                self._join_call(guest)
            elif step == "leave":
                self._call_recorder("leaveCall", guest)
            elif not self.cluster.run_command(
                    "call", "kick", self.meeting.name, guest, exit_code=None).returncode:
                self._add_event("kick_saved", guest)
        if nodes == [gateway] and self._find_signal(gateway) == signal.SIGTERM.name:
            # A fault interrupts the handovers.
            time.sleep(self.random.expovariate(2))
            failed_nodes += self._fail_nodes(choose([[], nodes, [choose(relays)]]), silent_signals)
        # A short outage ends while the browsers move.
        time.sleep(choose([OUTAGE_S, self.random.uniform(0.2, 0.8)]) if has_majority else OUTAGE_S)
        self._add_event("outage_end")
        self._restore_nodes(failed_nodes, directories if has_majority else [])
        self._call_recorder("setSubscribed", receiver, sender, True)
        time.sleep(RECOVERY_S / 2)
        self._call_recorder("leaveCall", guest)
        time.sleep(RECOVERY_S / 2)

    def _find_signal(self, name: str) -> str:
        """Returns the signal of the node's first fault in this round."""
        events = itertools.takewhile(
            lambda event: event["type"] != "nodes_restored", reversed(self.events))
        return str([event["signal"] for event in events if event.get("node") == name][-1])

    def _restore_nodes(self, names: list[str], erased_names: list[str]) -> None:
        """A paused node resumes. Any other restarts, with an empty disk if in `erased_names`."""
        for name in set(names):
            if self._find_signal(name) == signal.SIGSTOP.name:
                self.cluster.processes[name].send_signal(signal.SIGCONT)
            else:
                self.cluster.stop_node(name, signal.SIGKILL)
                if name in erased_names:
                    shutil.rmtree(self.cluster.get_data_directory(name))
                self.cluster.start_node(name)
        self.cluster.wait_until_ready(*names)
        self._add_event("nodes_restored")
