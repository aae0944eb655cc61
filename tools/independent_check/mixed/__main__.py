"""Records a call of every kind of client under random faults. Exits 1 on a violation."""
import argparse
import json
import sys
from pathlib import Path

from harness.local_cluster import SOURCE_DIRECTORY, Cluster
from harness.network_namespace import NetworkNamespace
from livekit_clients import LiveKitMeeting

from ..suite import EXAMPLE_COUNT
from .checks import check_recording
from .driver import FAULT_KINDS, CallDriver

PACKAGE_DIRECTORY = SOURCE_DIRECTORY / "tests/e2e/livekit"


def record_call(directory: Path, arguments: argparse.Namespace) -> None:
    namespace = NetworkNamespace()
    # The Rust SDK gathers no candidate on a loopback interface.
    for command in ("link add eth0 type veth peer name eth1", "address add 192.0.2.1/24 dev eth0",
                    "link set eth0 up", "link set eth1 up"):
        namespace.run_command(f"ip {command}")
    with (namespace.enter(), Cluster(directory, gateways_per_site=2) as cluster,
          LiveKitMeeting(cluster, "call", PACKAGE_DIRECTORY) as meeting):
        events = CallDriver(meeting, arguments.seed).record_call(
            arguments.round_count, arguments.fault)
    (directory / "events.json").write_text(json.dumps(events))


def main() -> int:
    parser = argparse.ArgumentParser(prog="independent_check.mixed", description=__doc__)
    parser.add_argument("output_directory", type=Path,
                        help="for logs and events; one that has events is only checked again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=2 * len(FAULT_KINDS))
    parser.add_argument("--fault", choices=FAULT_KINDS, nargs="+", default=list(FAULT_KINDS))
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    if not (directory / "events.json").exists():
        if directory.exists():
            parser.error(f"output_directory {directory} exists, and has no events.json")
        if not (PACKAGE_DIRECTORY / "node_modules").exists():
            parser.error(f"LiveKit's SDKs are missing: run `npm ci` in {PACKAGE_DIRECTORY}")
        record_call(directory, arguments)
    checks = check_recording(json.loads((directory / "events.json").read_text()))
    print(*(check.format_result(EXAMPLE_COUNT) for check in checks), sep="\n")
    return 1 if any(check.violations for check in checks) else 0


if __name__ == "__main__":
    sys.exit(main())
