"""Follows one fault through the operator's tools: CLI, dashboard and Prometheus.

The tests of this file share one cluster and run in order.
"""

import contextlib
import json
import re
import shutil
import signal
import socket
import subprocess
import time
import types
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import pytest
from selenium.webdriver.common.by import By

from chromium import click_element, read_text, start_browser, submit_text
from harness.local_cluster import LISTCAST, SOURCE_DIRECTORY, Cluster, start_process, wait_until
from harness.udp_proxy import UdpProxy, parse_address
from media_load import start_load

# Must stay text in the dashboard, in URLs and in SQL.
CALL_PREFIX = "<img src=x>/'&"
CALL = f"{CALL_PREFIX}-0"
SOURCE, DESTINATION, OTHER = "site-0-relay-0", "site-1-relay-0", "site-2-relay-0"
LOSSY_HOP = {"type": "relay_link", "from": SOURCE, "to": DESTINATION}
MONITOR = "monitor-0"
ALERTS_FILE = SOURCE_DIRECTORY / "deploy" / "prometheus" / "alerts.yml"
# From `tools/unpack-package prometheus`.
PROMETHEUS = SOURCE_DIRECTORY / "build/unpacked/prometheus/usr/bin/prometheus"
PROMTOOL = PROMETHEUS.with_name("promtool")


def count_working_links(cluster, relay):
    metrics = cluster.fetch_text(relay, "/metrics")
    return len(re.findall(r"^listcast_link_up\{.*\} 1$", metrics, re.MULTILINE))


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with Cluster(directory, relays_per_site=1, gateways_per_site=1) as cluster:
        with UdpProxy(cluster, "peer", [DESTINATION]) as proxy, contextlib.ExitStack() as media:
            cluster.start_all()
            # Until the relays have their links, the members would meet on one relay.
            wait_until(lambda: all(count_working_links(cluster, relay) == 2
                                   for relay in (SOURCE, DESTINATION, OTHER)))
            media.enter_context(start_load(cluster, 1, CALL_PREFIX))
            yield types.SimpleNamespace(cluster=cluster, proxy=proxy, stop_media=media.close)


@pytest.fixture(scope="module")
def cluster(deployment):
    return deployment.cluster


@pytest.fixture(scope="module")
def browser(cluster):
    with start_browser() as driver:
        driver.get(cluster.get_url(MONITOR, "/"))
        yield driver


@pytest.fixture(scope="module")
def query_prometheus(cluster, tmp_path_factory):
    """Runs Prometheus on the files of deploy/, only with shorter intervals."""
    directory = tmp_path_factory.mktemp("prometheus")
    shutil.copytree(ALERTS_FILE.parent, directory, dirs_exist_ok=True)
    config_file = directory / "prometheus.yml"
    config_file.write_text(config_file.read_text().replace("15s", "1s"))
    targets = [node["admin_address"] for node in cluster.read_nodes().values()]
    (directory / "targets.json").write_text(json.dumps([{"targets": targets}]))
    address = f"{cluster.allocate_hosts(1)[0]}:{cluster.first_port}"
    process = start_process([PROMETHEUS, f"--config.file={config_file}",
                             f"--storage.tsdb.path={directory / 'data'}",
                             f"--web.listen-address={address}"], stderr=subprocess.DEVNULL)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def run_query(expression):
        url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        try:
            with opener.open(url) as response:
                return json.load(response)["data"]["result"]
        except urllib.error.URLError as error:
            assert getattr(error, "code", 503) == 503, expression
            return []

    yield run_query
    process.kill()
    process.wait()


def list_blamed_hops(cluster, *options):
    """Leaves out relays, which really do drop packets when the test machine stalls them."""
    verdicts = cluster.run_json("loss", "list", *options)["verdicts"]
    hops = [verdict["hop"] for verdict in verdicts if verdict["kind"] == "loss"]
    return [hop for hop in hops if hop["type"] != "relay"]


def trace_flows(cluster, sender, receiver):
    time.sleep(0.1)  # Stays below the relays' rate limit.
    return cluster.run_json("trace", CALL, sender, receiver, exit_code=None)["flows"]


def test_alert_rules_fire_and_have_runbooks():
    subprocess.run([PROMTOOL, "test", "rules", Path(__file__).with_name("alerts_test.yml")],
                   check=True)
    alerts = re.findall(r"alert: (\w+)", ALERTS_FILE.read_text())
    manual = (SOURCE_DIRECTORY / "docs" / "monitoring.md").read_text()
    assert alerts == re.findall(r"^\| `(Listcast\w+)`", manual, re.MULTILINE)


def test_prometheus_accepts_every_node(cluster, query_prometheus):
    for name in cluster.read_nodes():
        metrics = cluster.fetch_text(name, "/metrics")
        subprocess.run([PROMTOOL, "check", "metrics"], input=metrics, text=True, check=True)
        assert CALL_PREFIX not in metrics
    wait_until(lambda: len(query_prometheus("up == 1")) == len(cluster.read_nodes()))
    for metric in set(re.findall(r"listcast_\w+", ALERTS_FILE.read_text())):
        assert query_prometheus(metric), metric
    dashboard = json.loads((SOURCE_DIRECTORY / "deploy" / "grafana" / "listcast.json").read_text())
    for panel in dashboard["panels"]:
        for target in panel["targets"]:
            wait_until(lambda: query_prometheus(target["expr"].replace("$__rate_interval", "1m")))


def test_data_requires_the_admin_token(cluster, browser):
    for name, paths in {
        SOURCE: ("status", "verdicts", "events", "traces?call_id=1"),
        MONITOR: ("status", "verdicts", "history", "sites", "links", "traces", "health", "calls",
                  f"relays/{SOURCE}"),
    }.items():
        for path in paths:
            with pytest.raises(urllib.error.HTTPError, match="401"):
                cluster.fetch_text(name, f"/v1/{path}", token="wrong")
    submit_text(browser, "token", "wrong")
    wait_until(lambda: "refused" in read_text(browser, "#login-error"))
    submit_text(browser, "token", cluster.read_keys()["admin"][0]["secret"])
    wait_until(lambda: "3 / 3\nrelays" in read_text(browser, ".tiles"))
    browser.get_log("browser")  # Discards the logged 401 responses.


def test_clean_path_is_traced_and_not_blamed(cluster):
    # After a stall of the machine, both members can be on one relay for a few seconds.
    flows = wait_until(lambda: [flow for flow in trace_flows(cluster, "m0", "m1")
                                if len(flow["hops"]) > 3 and flow["hops"][2]["sent"] > 0])
    assert flows[0]["hops"][2]["hop"] == LOSSY_HOP
    assert [hop["hop"]["type"] for hop in flows[0]["hops"]] == [
        "uplink", "relay", "relay_link", "relay", "downlink"]
    assert f"uplink m0 -> {SOURCE}" in cluster.run_command("trace", CALL, "m0", "m1").stdout
    assert list_blamed_hops(cluster) == []


def test_bad_input_gets_a_clear_error(cluster):
    assert '"nobody"' in cluster.run_command("trace", CALL, "m0", "nobody", exit_code=4).stderr
    cluster.run_command("trace", "no-such-call", "m0", "m1", exit_code=4)
    assert "--at" in cluster.run_command("call", "history", CALL, "--at=25:61", exit_code=2).stderr
    cluster.run_command("call", "history", CALL, "--since=1h", "--until=2d", exit_code=2)
    assert "from 2020-01-31 14:00:00" in cluster.run_command(
        "call", "history", CALL, "--at=2020-01-31T14:05").stdout
    assert cluster.fetch_json(MONITOR, "/v1/history?until=1.5") == {"events": []}
    with pytest.raises(urllib.error.HTTPError, match="404"):
        cluster.fetch_text(MONITOR, "/v1/links?from_site=site-0&to_site=nowhere")
    with pytest.raises(urllib.error.HTTPError, match="400"):
        cluster.fetch_text(SOURCE, "/v1/traces?call_id=xyz")
    for path in ("/v1/history", "/v1/traces"):
        with pytest.raises(urllib.error.HTTPError, match="400"):
            cluster.fetch_text(MONITOR, f"{path}?call={'x' * 2000}")


def test_peer_of_protocol_version_1_is_counted_and_logged(cluster):
    directory = "site-0-directory-0"
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as peer:
        for name, first_byte in ((SOURCE, b"\x10"), (directory, b"\x18")):
            address = parse_address(cluster.read_nodes()[name]["client_address"])
            peer.sendto(first_byte + bytes(199), address)
            wait_until(lambda: "protocol version" in cluster.get_log_file(name).read_text())
    assert cluster.fetch_json(SOURCE, "/v1/status")["drops"]["unsupported_version"] == 1
    assert cluster.fetch_json(directory, "/v1/status")["counters"]["unsupported_version_count"] == 1


def test_lossy_link_is_named_everywhere(cluster, deployment, browser, query_prometheus):
    watcher = start_process([LISTCAST, "loss", "list", "--watch"], env=cluster.environment,
                            stdout=subprocess.PIPE, text=True)
    watcher.stdout.readline()
    cluster.processes[MONITOR].send_signal(signal.SIGSTOP)
    deployment.proxy.loss_ratios[SOURCE, DESTINATION] = 0.03
    assert wait_until(lambda: list_blamed_hops(cluster, "--relay", DESTINATION)) == [LOSSY_HOP]
    cluster.processes[MONITOR].send_signal(signal.SIGCONT)
    assert wait_until(lambda: list_blamed_hops(cluster)) == [LOSSY_HOP]
    assert any(f"link {SOURCE} -> {DESTINATION}" in line for line in watcher.stdout)
    watcher.kill()
    watcher.communicate()

    wait_until(lambda: any(flow["hops"][2]["lost"] for flow in trace_flows(cluster, "m0", "m1")))
    assert not any(flow["hops"][2]["lost"] for flow in trace_flows(cluster, "m1", "m0"))
    alerts = wait_until(lambda: query_prometheus('ALERTS{alertname="ListcastLinkLossy"}'))
    assert [alert["metric"]["neighbor"] for alert in alerts] == [SOURCE]

    click_element(browser, ".matrix a.loss")
    wait_until(lambda: "Links from site-0 to site-1" in read_text(browser, "h1"))
    click_element(browser, f".rows a[href$='{DESTINATION}']")
    wait_until(lambda: f"link {SOURCE} → {DESTINATION}" in read_text(browser, "main"))
    submit_text(browser, "call-name", CALL)
    wait_until(lambda: "m2" in read_text(browser, ".tree"))
    assert read_text(browser, "h1") == f"Call {CALL}"
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert browser.get_log("browser") == []


def test_routes_leave_the_lossy_link(cluster, browser):
    def list_transit_relays():
        flows = trace_flows(cluster, "m0", "m1")
        # A stalled client can move to the other member's relay briefly, which shortens the path.
        return {hop["hop"]["relay"] for flow in flows for hop in flow["hops"][3:4]}

    wait_until(lambda: list_transit_relays() == {OTHER})
    links = cluster.fetch_json(SOURCE, "/v1/status")["links"]
    assert [link["neighbor"] for link in links if link["avoided"]] == [DESTINATION]
    browser.get(cluster.get_url(MONITOR, "/#view=links&from=site-0&to=site-1"))
    wait_until(lambda: read_text(browser, "#links .badge") == "avoided")


def test_traces_are_rate_limited(cluster):
    with pytest.raises(urllib.error.HTTPError, match="429"):
        for _ in range(500):
            cluster.fetch_text(OTHER, "/v1/traces?call_id=1")


def test_history_outlives_the_call_the_relay_and_the_monitor(cluster, deployment):
    def list_events(*options):
        return cluster.run_json("call", "history", CALL, *options)["events"]

    wait_until(lambda: "loss" in {event["kind"] for event in list_events()})
    cluster.stop_node(DESTINATION, signal.SIGKILL)
    wait_until(lambda: {"type": "relay", "relay": DESTINATION} in
               [event["hop"] for event in list_events() if event["kind"] == "failover"])
    deployment.stop_media()
    cluster.run_command("call", "end", CALL, exit_code=None)
    cluster.run_command("call", "show", CALL, exit_code=4)
    cluster.stop_node(MONITOR, signal.SIGKILL)
    cluster.run_command("call", "history", CALL, exit_code=3)
    cluster.start_node(MONITOR)
    cluster.wait_until_ready(MONITOR)

    events = [event for event in list_events("--at", time.strftime("%H:%M"))
              if event["hop"] == LOSSY_HOP]
    assert [event["kind"] for event in events if "flow" not in event] == ["loss"]
    assert "% after repair" in cluster.run_command("call", "history", CALL, "--since=1h").stdout
    assert list_events("--until=1h") == []
    wait_until(lambda: [(verdict["kind"], verdict["hop"]) for verdict in
                        cluster.run_json("loss", "list")["verdicts"] if verdict["kind"] != "loss"]
               == [("unreachable", {"type": "relay", "relay": DESTINATION})])
