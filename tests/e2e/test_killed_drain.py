"""What a call's history says of a node that is killed while it drains."""

import signal
import time

from harness.local_cluster import wait_until
from media_load import start_load
from signaling_client import FIRST, join_call

MONITOR, RELAY = "monitor-0", "site-0-relay-0"


def kill_during_drain(cluster, node):
    cluster.processes[node].send_signal(signal.SIGTERM)
    wait_until(lambda: "exit_delay_s" in cluster.fetch_json(node, "/v1/verdicts?calls=1"))
    time.sleep(1.5)  # Until the monitor has polled it.
    cluster.stop_node(node, signal.SIGKILL)
    wait_until(lambda: any(
        row["kind"] == "unreachable" and row["hop"].get(row["hop"]["type"]) == node and row["calls"]
        for row in cluster.fetch_json(MONITOR, "/v1/history")["events"]))


def test_killed_gateway_lists_the_call_that_has_not_moved(make_cluster):
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1, gateways_per_site=1)
    cluster.start_all()
    join_call(cluster, "ann").read_message("joined")
    kill_during_drain(cluster, FIRST)


def test_killed_relay_lists_the_call_that_has_not_moved(make_cluster):
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_all()
    with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False):
        kill_during_drain(cluster, RELAY)
