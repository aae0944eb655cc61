"""Records one call of browsers under random faults, and checks it. Exits 1 on a violation."""
import argparse
import json
import sys
from pathlib import Path

from harness.local_cluster import Cluster
from meeting_page import Meeting

from ..suite import EXAMPLE_COUNT
from .checks import check_recording
from .driver import CallDriver


def main() -> int:
    parser = argparse.ArgumentParser(prog="independent_check.browser", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for logs and events")
    parser.add_argument("--browser", choices=["chromium", "firefox"], default="chromium")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=16)
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    if directory.exists():
        parser.error(f"output_directory {directory} already exists")
    with Cluster(directory, gateways_per_site=1) as cluster, Meeting(cluster, "call") as meeting:
        cluster.start_all()
        page = meeting.start_browser(arguments.browser, directory / "profile")
        events = CallDriver(meeting, page, arguments.seed).record_call(arguments.round_count)
    (directory / "events.json").write_text(json.dumps(events))
    checks = check_recording(events)
    print(*(check.format_result(EXAMPLE_COUNT) for check in checks), sep="\n")
    return 1 if any(check.violations for check in checks) else 0


if __name__ == "__main__":
    sys.exit(main())
