"""Runs rounds of one fault each, with changes of the call and of the cluster in its middle."""
import itertools
import random
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from operator import itemgetter

from harness.local_cluster import start_process
from livekit_clients import LiveKitMeeting

from ..history import Json
from . import backend
from .members import EventLog, Members, create_text
from .nodes import Nodes
from .recording import CLIENT_KINDS, MEMBER_SITES, VISIBLE_MEMBERS, get_client_kind

FAULT_KINDS = ("relay", "gateway", "drain", "interrupted_drain", "machine", "site", "minority",
               "majority")
FAILURES = ["kill", "kill", "pause", "cut"]
OUTAGE_S, SITE_OUTAGE_S, RECOVERY_S = 5, 10, 4
# A reliable message has its outcome after 15 s at the latest.
DRAIN_S = 17


class CallDriver:
    def __init__(self, meeting: LiveKitMeeting, seed: int) -> None:
        self.meeting, self.cluster, self.seed = meeting, meeting.cluster, seed
        self.random, self.log = random.Random(seed), EventLog()
        backend_file = self.cluster.directory / "backend.toml"
        meeting.callback(backend.start_webhook_server(self.log, backend_file).shutdown)
        self.nodes = Nodes(self.cluster, self.log, backend_file)
        self.members = Members(meeting, self.log)
        self.executor = meeting.enter_context(ThreadPoolExecutor(8))
        self.backup_file = self.cluster.directory / "directory.backup"
        self.kicked_guests: list[str] = []
        self.backend_sequences = itertools.count()

    def record_call(self, round_count: int, fault_kinds: list[str]) -> list[Json]:
        stopped = threading.Event()
        self.meeting.callback(stopped.set)
        submit = self.executor.submit
        tasks = [submit(backend.poll_monitor, self.cluster, self.log, stopped),
                 submit(backend.run_churn, self.cluster, self.log, stopped, self.seed)]
        for member, site in MEMBER_SITES.items():
            self.members.join_call(member, site)
        recordings = self.cluster.directory / "recordings"
        with self.cluster.get_log_file("recorder").open("w") as output:
            recorder = start_process(
                [self.cluster.program, "record", "--call", self.meeting.name, "-o", recordings],
                env=self.cluster.environment, stdout=output, stderr=output)
        time.sleep(3 * RECOVERY_S)
        self.log.add_event("start")
        fault_kinds = self.random.sample(fault_kinds, len(fault_kinds))
        for index in range(round_count):
            self._run_round(index, fault_kinds[index % len(fault_kinds)])
        stopped.set()
        for task in tasks:
            task.result()
        self._restore_directory()
        self.log.add_event("end")
        self.members.stop_sending()
        recorder.terminate()
        self.log.add_event("exit", node="recorder", is_expected=recorder.wait() == 0)
        time.sleep(DRAIN_S)
        self.members.collect_events()
        backend.inspect_recordings(recordings, self.log)
        return sorted(self.log, key=itemgetter("time"))

    def _change_call(self, operation: str, member: str, *options: str, value: str = "") -> None:
        """Repeats the command while its outcome is unknown."""
        self.log.add_event(operation, member, value=value)
        while (result := self.cluster.run_command(
                "call", operation, self.meeting.name, *filter(None, [member, *options, value]),
                exit_code=None)).returncode == 3:
            self.log.add_event("command_repeated", member, error=result.stderr)
        self.log.add_event(f"{operation}_saved", member, value=value, error=result.stderr)

    def _send_backend_messages(self) -> None:
        for sequence in itertools.islice(self.backend_sequences, 3):
            self.log.add_event("data_sent", "backend", sequence=sequence, topic="notice",
                               recipients=list(MEMBER_SITES), is_addressed=False)
            result = self.cluster.run_command(
                "call", "send", self.meeting.name, create_text("backend", sequence, 40),
                "--topic", "notice", exit_code=None)
            self.log.add_event("data_result", "backend", sequence=sequence,
                               unconfirmed=list(MEMBER_SITES) if result.returncode else [])

    def _create_backup(self) -> None:
        result = self.cluster.run_command("directory", "backup", self.backup_file, exit_code=None)
        self.log.add_event("backup", error=result.stderr if result.returncode else "")

    def _find_busiest_node(self, kind: str, site: str) -> str:
        names = [f"{site}-{kind}-{index}" for index in (0, 1)]

        def read_counts() -> list[float]:
            return [sum(float(line.split()[-1])
                        for line in self.cluster.fetch_text(name, "/metrics").splitlines()
                        if line.startswith(f"listcast_{kind}_received_")) for name in names]

        before = read_counts()
        time.sleep(0.3)
        rates = [after - count for after, count in zip(read_counts(), before)]
        return names[rates.index(max(rates))]

    def _draw_faults(self, kind: str, site: str) -> list[tuple[float, str, str]]:
        """Returns each step's delay, node and action."""
        choose = self.random.choice
        relay, gateway = (self._find_busiest_node(each, site) for each in ("relay", "gateway"))
        directories, action = list(self.cluster.read_nodes("directory")), choose(FAILURES)
        site_nodes = [f"{site}-{name}" for name in (
            "gateway-0", "gateway-1", "relay-0", "relay-1", "directory-0")]
        if kind == "interrupted_drain":
            return [(0, gateway, "drain"), (
                self.random.expovariate(1.5), choose([*site_nodes[:2], relay]), action)]
        if kind == "drain":
            return [(0, choose([gateway, gateway, relay]), "drain")]
        names = {"relay": [relay], "gateway": [gateway], "machine": [gateway, relay],
                 "site": site_nodes, "minority": [choose(directories)],
                 "majority": [*self.random.sample(directories, choose([2, 3])),
                              choose([relay, gateway])]}[kind]
        return [(0, name, action) for name in names]

    def _run_round(self, index: int, kind: str) -> None:
        choose = self.random.choice
        guest, guest_site = f"{choose(CLIENT_KINDS)}-guest{index}", choose(self.cluster.sites)
        site = choose(["site-0", "site-0", "site-1", "site-2"])
        has_majority = kind != "majority"
        operation = choose(["join", "leave", "kick"] if has_majority else ["join", "leave"])
        faults = self._draw_faults(kind, site)
        self.log.add_event("round", kind=kind, site=site)
        if operation != "join":
            self.members.join_call(guest, guest_site)
            time.sleep(RECOVERY_S)
        muted = choose(VISIBLE_MEMBERS)
        has_camera = get_client_kind(muted) != "sdk"
        source = choose(["microphone", "camera"]) if has_camera else "microphone"
        steps = ["fault", operation] + has_majority * [
            "mute", "metadata", "notice", choose(["backup", "fleet"])]
        tasks: list[Future[None]] = []
        submit = self.executor.submit
        for step in self.random.sample(steps, len(steps)) if has_majority else steps:
            time.sleep(self.random.uniform(0, 0.2))
            match step:
                case "fault":
                    tasks.append(submit(self._inject_faults, faults))
                case "join":
                    self.members.join_call(guest, guest_site)
                case "leave":
                    self.members.leave_call(guest)
                case "kick":
                    self.kicked_guests.append(guest)
                    tasks.append(submit(self._change_call, "kick", guest))
                case "mute":
                    tasks.append(
                        submit(self._change_call, "mute", muted, "--sources", value=source))
                case "metadata":
                    tasks.append(submit(self._change_call, "update", "", "--metadata", value=guest))
                case "notice":
                    tasks.append(submit(self._send_backend_messages))
                case "backup":
                    tasks.append(submit(self._create_backup))
                case "fleet":
                    tasks.append(submit(self.nodes.change_fleet, choose(self.cluster.sites)))
        time.sleep(SITE_OUTAGE_S if kind == "site" else OUTAGE_S)
        for task in tasks:
            task.result()
        self.log.add_event("outage_end")
        self.nodes.restore_nodes(choose(["own", "old", "empty"]) if has_majority else "own")
        self.nodes.record_status()
        time.sleep(RECOVERY_S)
        self.members.leave_call(guest)
        self._finish_round(muted if has_majority else "", source)

    def _inject_faults(self, faults: list[tuple[float, str, str]]) -> None:
        for delay_s, name, action in faults:
            time.sleep(delay_s)
            self.nodes.fail_node(name, action)

    def _finish_round(self, muted: str, source: str) -> None:
        self.log.add_event("state", roster=self.cluster.run_json("call", "show", self.meeting.name))
        for guest in self.kicked_guests[-2:]:
            self.log.add_event("revoked_token", guest,
                               is_refused=self.members.is_token_refused(guest))
        if muted:
            self._change_call("unmute", muted, "--sources", value=source)
            time.sleep(0.5)
            self.members.enable_tracks(muted, self.random.choice([source, ""]))
        time.sleep(RECOVERY_S)
        # A LiveKit guest whose gateway has failed during its leave would stay until it expires.
        for member in self.cluster.run_json("call", "show", self.meeting.name)["members"]:
            if "guest" in member["identity"]:
                self.cluster.run_command("call", "kick", self.meeting.name, member["identity"],
                                         exit_code=None)
        self.members.collect_events()

    def _restore_directory(self) -> None:
        """Every directory node loses its disk, and the calls go on from a backup."""
        self.log.add_event("round", kind="restore", site="")
        muted = self.random.choice(VISIBLE_MEMBERS)
        self._change_call("mute", muted, "--sources", value="microphone")
        time.sleep(RECOVERY_S)
        self._create_backup()
        for name in self.cluster.read_nodes("directory"):
            self.nodes.fail_node(name, "kill")
        time.sleep(OUTAGE_S)
        self.nodes.restore_nodes("empty")
        while self.cluster.run_command("directory", "restore", self.backup_file, "--keep-members",
                                       cwd=self.cluster.directory, exit_code=None).returncode == 3:
            time.sleep(1)
        self.log.add_event("outage_end")
        self.nodes.record_status()
        time.sleep(3 * RECOVERY_S)
        self._finish_round(muted, "microphone")
