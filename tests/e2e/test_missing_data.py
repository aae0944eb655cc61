"""The history and traces show what was not observed, in the CLI and in the dashboard."""

import signal
import time
from pathlib import Path
from typing import Any, Callable

import listcast
from dashboard_page import start_dashboard_browser
from harness.local_cluster import Cluster, wait_until
from harness.udp_proxy import UdpProxy
from media_load import start_load

CALL = "load-0"
MONITOR = "monitor-0"


def read_history(cluster: Cluster, call: str = CALL) -> dict[str, Any]:
    return dict(cluster.run_json("call", "history", call, exit_code=None))


def test_history_shows_a_killed_monitor_and_a_directory_outage(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    [directory] = cluster.read_nodes("directory")
    cluster.start_all()
    with (start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False),
          start_dashboard_browser("chromium", tmp_path) as page):
        wait_until(lambda: cluster.fetch_json(
            MONITOR, "/v1/history?periods=1")["recording_periods"][1:])
        cluster.stop_node(MONITOR, signal.SIGKILL)
        kill_time = time.time()
        cluster.start_node(MONITOR)
        cluster.wait_until_ready(MONITOR)
        for call in (CALL, "unknown-name"):
            result = cluster.run_command("call", "history", call, exit_code=3)
            assert "no monitor that answered was recording" in result.stdout
            assert "No loss" not in result.stdout
        [gap] = read_history(cluster)["gaps"]
        assert gap["started_at"] < kill_time < gap["ended_at"]
        page.sign_in(cluster)
        page.run_script("location.hash = values[0]", f"view=call&name={CALL}")
        page.wait_for_text("#history", "this monitor was not recording")

        wait_until(lambda: read_history(cluster)["gaps"][0]["ended_at"] < time.time() - 1)
        cluster.stop_node(directory, signal.SIGKILL)
        [row] = wait_until(lambda: read_history(cluster, "refused-call")["events"])
        assert row["kind"] == "joins_refused" and directory in row["cause"]
        assert "64 shards had no majority" in cluster.run_command("call", "history", CALL).stdout
        page.wait_for_text("#history", "64 shards had no majority")
        page.check_layout("history-gap")


def test_trace_shows_every_member_with_its_state(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    def run_trace(sender: str, receiver: str) -> str:
        time.sleep(0.2)  # Stays below the relays' rate limit.
        return cluster.run_command("trace", CALL, sender, receiver, exit_code=None).stdout

    source, destination = "site-0-relay-0", "site-1-relay-0"
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1)
    with UdpProxy(cluster, "peer", [destination]) as proxy:
        cluster.start_all()
        with start_load(cluster, 1) as load, start_dashboard_browser("chromium", tmp_path) as page:
            listener = listcast.Client(load.context, cluster.create_token(CALL, "listener"),
                                       site="site-0")
            listener.join().wait()
            listener.set_video_preference("m0", is_enabled=False)
            page.sign_in(cluster)
            page.run_script("location.hash = values[0]", f"view=call&name={CALL}")
            wait_until(lambda: "(video): withheld" in run_trace("m0", "listener"))
            assert '"listener" is silent' in run_trace("listener", "m0")
            load.members[1].client.set_video_preference("m0", is_enabled=False)
            wait_until(lambda: "Video: withheld" in run_trace("m0", "m1"))
            page.wait_for_text("#members", "listener silent")
            page.wait_for_text("#trace", "withheld")
            page.check_layout("trace-states")

            proxy.loss_ratios = {(source, destination): 1, (destination, source): 1}
            page.run_script("location.hash = values[0]", "view=links&from=site-0&to=site-1")
            page.wait_for_text("#links", "no answer")
            assert " lost" not in page.read_text("#links")
