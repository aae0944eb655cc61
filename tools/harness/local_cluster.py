"""Runs the `listcast` binary, and clusters of it on loopback."""

import collections
import contextlib
import functools
import ipaddress
import itertools
import json
import os
import random
import signal
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any, Callable, Iterator, Optional, TypeVar

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(
    os.environ.get("LISTCAST_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build" / "release")
)
LISTCAST = BUILD_DIRECTORY / "bin" / "listcast"
# Bounds every wait. A passing test never comes near it.
TIMEOUT_SECONDS = 30
# Above the ports that browsers refuse. The 3,100 ports after each are below the usual ephemeral
# ranges, from which a client's wildcard socket could take one on every address.
FIRST_PORTS = range(10100, 14000)

Value = TypeVar("Value")
# Cached, because starting each of 600 nodes reads the cluster file.
parse_toml = functools.lru_cache(maxsize=1)(tomllib.loads)


def wait_until(get_value: Callable[[], Value], timeout: float = TIMEOUT_SECONDS) -> Value:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout} s"
        time.sleep(0.02)
    return value


def start_process(arguments: list[Any], **options: Any) -> subprocess.Popen[Any]:
    """Starts a process that the kernel kills if the calling thread ends first."""
    options.setdefault("stdin", subprocess.DEVNULL)
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, arguments)], **options)


def run_listcast(
    *arguments: Any, exit_code: Optional[int] = 0, program: Path = LISTCAST, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs one command and checks its exit code, unless `exit_code` is None."""
    result = subprocess.run(
        [program, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=2 * TIMEOUT_SECONDS,
        **options,
    )
    assert exit_code in (None, result.returncode), f"{arguments}\n{result.stdout}{result.stderr}"
    return result


class Cluster:
    """A generated cluster in which every node has its own loopback address and process.

    Nodes are named site-0-relay-0, site-0-directory-0 and monitor-0. `settings` is TOML for the
    [relay] and [directory] tables. `host_addresses` replaces the loopback addresses: the monitor's,
    then those of each site's relays and directory nodes. `program` runs commands and new nodes.
    """

    def __init__(
        self,
        directory: Path,
        site_count: int = 3,
        relays_per_site: int = 2,
        replica_count: int = 3,
        settings: str = "",
        is_ipv6: bool = False,
        host_addresses: Optional[list[str]] = None,
        gateways_per_site: int = 0,
        program: Path = LISTCAST,
    ) -> None:
        self.program = program
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.keys_file = directory / "keys.toml"
        self.environment = {**os.environ, "LISTCAST_CLUSTER": str(self.cluster_file)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._is_initialized = False
        self._boot_counts: collections.Counter[str] = collections.Counter()
        # What a test opens and does not close itself, such as its clients' sockets.
        self.exit_stack = contextlib.ExitStack()
        self.sites = [f"site-{index}" for index in range(site_count)]
        # A random first host and port keep concurrent clusters apart.
        generator = random.SystemRandom()
        first_host = ipaddress.ip_address("127.16.0.0") + generator.randrange(200 << 16)
        self._hosts: Iterator[str] = (str(first_host + index) for index in itertools.count())
        if is_ipv6:
            self._hosts = itertools.repeat("::1")
        if host_addresses:
            self._hosts = iter(host_addresses)
        self.first_port = generator.choice(FIRST_PORTS)

        hosts = f'name = "test"\nfirst_port = {self.first_port}\n'
        hosts += f"monitors = {self.allocate_hosts(1)}\n{settings}\n"
        for index, site in enumerate(self.sites):
            directory_count = len(range(index, replica_count, site_count))
            hosts += f'[[sites]]\nname = "{site}"\n'
            hosts += f"relays = {self.allocate_hosts(relays_per_site)}\n"
            hosts += f"directories = {self.allocate_hosts(directory_count)}\n"
            if gateways_per_site:
                hosts += f"gateways = {self.allocate_hosts(gateways_per_site)}\n"
        (directory / "logs").mkdir(parents=True)
        (directory / "hosts.toml").write_text(hosts)
        run_listcast("cluster", "generate", "hosts.toml", cwd=directory, program=program)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        for name in list(self.processes):
            self.stop_node(name, signal.SIGKILL)
        self.exit_stack.close()

    def allocate_hosts(self, count: int) -> list[str]:
        return list(itertools.islice(self._hosts, count))

    def run_command(self, *arguments: Any, **options: Any) -> subprocess.CompletedProcess[str]:
        """Like run_listcast, with this cluster's files."""
        return run_listcast(*arguments, env=self.environment, program=self.program, **options)

    def run_json(self, *arguments: Any, **options: Any) -> Any:
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def create_token(self, call: str, identity: str, *flags: str) -> str:
        arguments = ["token", "create", f"--call={call}", f"--identity={identity}", *flags]
        return self.run_command(*arguments).stdout.strip()

    def read_keys(self) -> dict[str, Any]:
        return tomllib.loads(self.keys_file.read_text())

    def read_nodes(self, kind: Optional[str] = None) -> dict[str, dict[str, Any]]:
        """Returns the cluster file's node tables by name, each with an added `kind`."""
        config = parse_toml(self.cluster_file.read_text())
        tables = {
            "directory": "directories",
            "relay": "relays",
            "gateway": "gateways",
            "monitor": "monitors",
        }
        return {
            node["name"]: {**node, "kind": node_kind}
            for node_kind, table in tables.items()
            if kind in (None, node_kind)
            for node in config.get(table, [])
        }

    def get_url(self, name: str, path: str) -> str:
        return f"http://{self.read_nodes()[name]['admin_address']}{path}"

    def get_gateway_url(self, name: str) -> str:
        return f"http://{self.read_nodes()[name]['http_address']}"

    def fetch_text(self, name: str, path: str, token: Optional[str] = None) -> str:
        """Sends an authorized GET to a node. Raises urllib.error.HTTPError for an error status."""
        token = token or self.read_keys()["admin"][0]["secret"]
        request = urllib.request.Request(
            self.get_url(name, path), headers={"Authorization": f"Bearer {token}"}
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def fetch_json(self, name: str, path: str) -> Any:
        return json.loads(self.fetch_text(name, path))

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def get_log_file(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def start_node(
        self, name: str, *arguments: Any, environment: Optional[dict[str, str]] = None
    ) -> None:
        """Starts a node without waiting for it. `arguments` and `environment` are additional."""
        assert name not in self.processes
        kind = self.read_nodes()[name]["kind"]
        command = [self.program, kind, "--name", name, *arguments]
        if kind in ("directory", "monitor"):
            self.get_data_directory(name).mkdir(parents=True, exist_ok=True)
            command += ["--data-directory", self.get_data_directory(name)]
        if kind == "directory":
            command += ["--marker-scope", f"{self.directory} {self._boot_counts[name]}"]
        with self.get_log_file(name).open("ab") as log:
            self.processes[name] = start_process(
                command, stdout=log, stderr=log, env={**self.environment, **(environment or {})}
            )

    def start_all(self) -> None:
        """Starts the nodes that are not running, and waits until all are ready.

        As with `listcast up`, a directory whose disks are all empty is initialized.
        """
        self._is_initialized = False
        for name in self.read_nodes():
            if name not in self.processes:
                self.start_node(name)
        self.wait_until_ready()

    def initialize_directory(self) -> None:
        """Runs `directory init`, which exits with 6 if a disk has data."""
        arguments = ["directory", "init", "--wait", TIMEOUT_SECONDS]
        result = self.run_command(*arguments, exit_code=None)
        assert result.returncode in (0, 6), result.stderr
        self._is_initialized = True

    def wait_until_ready(self, *names: str) -> None:
        """Waits until the nodes (default: all) are ready and run on the current files.

        The first call at which all directory nodes run initializes the directory.
        """
        is_complete = self.read_nodes("directory").keys() <= self.processes.keys()
        if is_complete and not self._is_initialized:
            self.initialize_directory()
        self.run_command("status", "--wait", TIMEOUT_SECONDS, *names)

    def wait_for_exit(self, name: str) -> int:
        exit_code = self.processes[name].wait(TIMEOUT_SECONDS)
        del self.processes[name]
        return exit_code

    def stop_node(self, name: str, signal_number: int = signal.SIGTERM) -> int:
        """Returns the node's exit code."""
        self.processes[name].send_signal(signal_number)
        return self.wait_for_exit(name)

    def discard_restart_marker(self, name: str) -> None:
        """Makes the directory node's next start look like one after a reboot."""
        self._boot_counts[name] += 1

    def reload_nodes(self) -> None:
        """Makes the running nodes reload the files, and waits until they have."""
        for process in self.processes.values():
            process.send_signal(signal.SIGHUP)
        self.wait_until_ready(*self.processes)
