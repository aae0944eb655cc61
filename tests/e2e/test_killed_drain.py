"""What a call's history says of a node that is killed while it drains."""

import signal
import time

from harness.local_cluster import wait_until
from known_issue import check_correct_behavior, mark_known_issue
from media_load import start_load
from signaling_client import FIRST, join_call

MONITOR, RELAY = "monitor-0", "site-0-relay-0"


def list_outages(cluster, node):
    return [row for row in cluster.fetch_json(MONITOR, "/v1/history")["events"]
            if row["kind"] == "unreachable" and row["hop"].get(row["hop"]["type"]) == node]


def kill_during_drain(cluster, node):
    cluster.processes[node].send_signal(signal.SIGTERM)
    wait_until(lambda: "exit_delay_s" in cluster.fetch_json(node, "/v1/verdicts?calls=1"))
    time.sleep(1.5)  # Until the monitor has polled it.
    cluster.stop_node(node, signal.SIGKILL)
    wait_until(lambda: any(row["calls"] for row in list_outages(cluster, node)))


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


@mark_known_issue("the relay promises no exit delay in the first 3 s of a drain")
def test_relay_that_is_killed_early_lists_the_call_that_has_not_moved(make_cluster):
    # A monitor that misses the drain, as on a busy machine, lists the call as after any crash.
    for _ in range(3):
        cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
        cluster.start_all()
        with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False):
            wait_until(lambda: cluster.fetch_json(RELAY, "/v1/verdicts?calls=1")["call_ids"])
            cluster.processes[RELAY].send_signal(signal.SIGTERM)
            time.sleep(2)  # Until the monitor has polled it.
            cluster.stop_node(RELAY, signal.SIGKILL)
            wait_until(lambda: list_outages(cluster, RELAY))
            time.sleep(3)  # A row can get its calls later.
            check_correct_behavior(any(row["calls"] for row in list_outages(cluster, RELAY)))
