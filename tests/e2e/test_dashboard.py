"""The dashboard in Chromium and Firefox, in front of real nodes."""

import contextlib
import json
import signal
import sqlite3
import time
import urllib.parse

import pytest

import chromium
import listcast
from dashboard_page import ARROW_DOWN, ARROW_RIGHT, ENTER, MONITOR, TAB, start_dashboard_browser
from harness.local_cluster import Cluster, wait_until
from harness.udp_proxy import UdpProxy
from media_load import start_load

# Must stay text, and must not widen a table.
CALL_PREFIX = "<img src=x>/'&" + "w" * 100
CALL = f"{CALL_PREFIX}-0"
IDLE_CALLS = [f"idle-{index:02}" for index in range(60)]
# More than one step of a search.
RECORDED_CALLS = [*(f"old_{index}" for index in range(12_000)), "Réunion 100%"]
STORED_EVENT_COUNT = 120
# 00:00 UTC today. Stored event N ended N minutes earlier.
MIDNIGHT = int(time.time()) // 86400 * 86400
DIRECTORIES = [f"site-{index}-directory-0" for index in range(3)]
STORED_PERIOD = f"view=history&until={MIDNIGHT - 30}"


def store_events(cluster):
    with contextlib.closing(
        sqlite3.connect(cluster.get_data_directory(MONITOR) / "history.sqlite")
    ) as database, database:
        for index in range(1, STORED_EVENT_COUNT + 1):
            names = [CALL, *IDLE_CALLS[:4]]
            body = {"kind": "slow", "hop": {"type": "relay", "relay": "site-0-relay-0"},
                    "delay_ms": index,
                    "calls": [{"call_id": name, "call_name": name} for name in names]}
            end = MIDNIGHT - 60 * index
            database.execute(
                "INSERT INTO events (key, started_at, last_seen_at, loss_percent, body) "
                "VALUES ('stored', ?, ?, 0, ?)", (end - 1, end, json.dumps(body)))
        # Several names share a time, as those of one lookup do.
        names = [(name, MIDNIGHT - index // 7) for index, name in enumerate(RECORDED_CALLS)]
        database.executemany("INSERT INTO call_names VALUES (?, ?)", names)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), gateways_per_site=1) as shared_cluster:
        shared_cluster.start_all()
        shared_cluster.stop_node(MONITOR)
        store_events(shared_cluster)
        shared_cluster.start_all()
        with start_load(shared_cluster, 1, CALL_PREFIX) as load, contextlib.ExitStack() as clients:
            for call in [*IDLE_CALLS, "ended"]:
                client = listcast.Client(load.context, shared_cluster.create_token(call, "ann"))
                clients.enter_context(client).join().wait()
            shared_cluster.run_command("call", "end", "ended")
            yield shared_cluster


@pytest.fixture(scope="module", params=["chromium", "firefox"])
def page(request, tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "Asia/Kathmandu")
        with start_dashboard_browser(request.param, tmp_path_factory.mktemp("browser")) as tab:
            yield tab


def test_sign_in_and_sign_out(cluster, page):
    page.open_dashboard(cluster, width=390)
    page.submit_text("#token", cluster.read_keys()["token"][0]["secret"])
    page.wait_for_text("#login-error", "refused")
    page.check_layout("sign-in")
    page.sign_in(cluster)
    page.wait_for_text(".tiles", "64 / 64")
    page.click_element("#sign-out")
    page.wait_for_text("#login-form", "Sign in")
    assert page.list_texts("main") == []
    assert page.run_script("return sessionStorage.length") == 0


def test_updates_keep_focus_selection_scroll_position_and_clicks(cluster, page):
    page.sign_in(cluster, height=400)
    page.wait_for_text("#relays", "site-2")
    page.run_script("getSelection().selectAllChildren(document.querySelector('#relays h2 small'))")
    read_state = "return [document.activeElement.hash, getSelection().toString(), scrollY]"
    page.run_script("document.querySelector('#relays a[href$=site-1-relay-1]').focus()")
    page.run_script("scrollTo(0, 100)")
    state = page.run_script(read_state)
    assert "site-1-relay-1" in state[0]
    assert "one cell per relay" in state[1] and state[2] > 0
    page.wait_for_update()
    page.wait_for_update()
    assert page.run_script(read_state)[:2] == state[:2]
    assert page.run_script("return scrollY") > 0

    page.click_element("#relays a[href$=site-2-relay-0]", hold_ms=2500)
    page.wait_for_text("h1", "Relay site-2-relay-0")


def test_capacity_shows_each_sites_load_and_reserve(cluster, page):
    page.sign_in(cluster, width=390)
    page.open_view("capacity")
    page.wait_for_text("#capacity", "peak")
    # Each relay has a host of its own, and each site one gateway.
    wait_until(lambda: page.read_text("#capacity").count("yes, at") == 3)
    assert page.read_text("#capacity").count("no, its calls would use other sites") == 3
    page.check_layout("capacity")
    capacities = cluster.run_json("status", "site-1")["capacity"]
    assert [(entry["kind"], entry["survives_machine_loss"]) for entry in capacities] == [
        ("relay", True), ("gateway", False)]


def test_capacity_dates_its_peaks_and_keeps_labels_beside_their_values(cluster, page):
    page.sign_in(cluster, width=390)
    page.open_view("capacity")
    page.wait_for_text("#capacity", "peak")
    assert page.run_script("""
        return [...document.querySelectorAll("#capacity td")].every((cell) =>
            parseFloat(getComputedStyle(cell, "::before").width)
            <= parseFloat(getComputedStyle(cell).paddingLeft))""")
    assert "%, within the last " in page.read_text("#capacity")


def test_find_ignores_a_trailing_space(cluster, page):
    page.sign_in(cluster)
    page.submit_text("#call-name", "ended ")
    page.wait_for_text("#trace", "has ended")


def test_time_range_keeps_the_scroll_position(cluster, page):
    page.sign_in(cluster, height=300)
    page.submit_text("#call-name", CALL)
    wait_until(lambda: page.list_texts(".tree"))
    page.run_script("document.querySelector('#time-range').scrollIntoView()")
    page.click_element("#time-range button.secondary")
    page.wait_for_update()
    assert page.run_script("return [location.hash.includes('since'), scrollY > 0]") == [True, True]


def test_keyboard_alone_reaches_a_relay(cluster, page):
    page.sign_in(cluster)
    page.wait_for_text("#relays", "site-2")

    def move_to_next_element():
        page.press_keys(TAB)
        return page.run_script("return document.activeElement.matches('#relays a')")

    wait_until(move_to_next_element)
    page.press_keys(TAB)
    assert page.run_script("return document.activeElement.matches('#matrix a')")
    page.press_keys(ARROW_DOWN + ARROW_DOWN + ARROW_RIGHT)
    assert "site-2 → site-1: 4 links" in page.read_text("#matrix .caption")
    page.press_keys(ENTER)
    page.wait_for_text("h1", "Links from site-2 to site-1")
    page.wait_for_text("#links", "site-2-relay-0")
    assert page.run_script("return document.activeElement.tagName") == "MAIN"


@pytest.mark.parametrize("width", [390, 1440])
def test_every_view_fits_the_screen(cluster, page, width):
    page.sign_in(cluster, width)
    for route, selector, text in [
        ("", "#matrix", "site-2"),
        ("view=nodes", "#gateway-nodes", "site-2-gateway-0"),
        ("view=gateway&name=site-1-gateway-0", ".tiles", "open\nfor joins"),
        ("view=calls", "#calls", CALL),
        (STORED_PERIOD, "#history", CALL),
        ("view=relay&name=site-0-relay-0", "#links", "site-1-relay-0"),
        (f"view=call&name={urllib.parse.quote(CALL)}", ".tree", "m2"),
    ]:
        page.run_script("location.hash = values[0]", route)
        page.wait_for_text(selector, text)
        page.check_layout(selector[1:])
        assert page.list_texts("img") == []
    wait_until(lambda: all(" lost" in text for text in page.list_texts(".edge, .node.relay")))


def test_call_fits_a_phone_whose_viewport_grows_with_its_content(cluster):
    with chromium.start_browser() as browser:
        browser.get(cluster.get_url(MONITOR, f"/#view=call&name={urllib.parse.quote(CALL)}"))
        token = cluster.run_command("token", "admin").stdout.strip()
        browser.execute_script("sessionStorage.setItem('token', arguments[0])", token)
        for width, height in ((390, 844), (768, 1024), (1024, 768)):
            metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": True}
            browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
            browser.refresh()
            wait_until(lambda: "site-1-relay" in chromium.read_text(browser, ".tree"))
            assert browser.execute_script("return document.documentElement.scrollWidth") == width


def test_error_in_a_view_leaves_the_other_views_usable(cluster, page):
    page.sign_in(cluster)
    page.run_script("""const { fetch } = window;
        window.fetch = (url, options) => String(url).includes("traces") ?
            Promise.resolve(Response.json({})) : fetch(url, options);
        location.hash = "view=call&name=broken";""")
    page.wait_for_text("main", "This view has failed")
    page.open_view("calls")
    page.wait_for_text("#calls", CALL)


def test_calls_are_listed_in_pages(cluster, page):
    page.sign_in(cluster)
    page.open_view("calls")
    page.wait_for_text("#calls", "more follow")
    names = page.list_texts("#calls td a")
    page.click_element("a[rel=next]")
    page.wait_for_text("#calls", "last page")
    assert names + page.list_texts("#calls td a") == [CALL, *IDLE_CALLS]
    page.click_element("#calls td a")
    page.wait_for_text("#members", "1 member: ann")


def test_search_ignores_case_and_spaces_and_finds_ended_calls(cluster, page):
    page.sign_in(cluster, width=390)
    page.submit_text("#call-name", " IDLE-5 ")
    wait_until(lambda: page.list_texts("#similar-calls td a") == IDLE_CALLS[50:])
    page.click_element("#similar-calls p a")
    wait_until(lambda: page.list_texts("#calls td a") == IDLE_CALLS[50:])
    page.submit_text("#call-search", "RÉUNION")
    page.wait_for_text("#recorded-calls", "Réunion 100%")
    assert page.list_texts("#recorded-calls .badge") == ["ended"]
    page.wait_for_text("#calls", "No running call matches")
    page.check_layout("search")
    page.submit_text("#call-search", "<IMG")
    wait_until(lambda: page.list_texts("#recorded-calls .badge") == ["running"])
    assert page.list_texts("img") == []


def test_pages_of_a_search_have_each_match_once(cluster):
    def list_matches(path, search, limit, parameter, next_field):
        names, position = [], {}
        while position is not None:
            query = urllib.parse.urlencode({"search": search, "limit": limit, **position})
            response = cluster.fetch_json(MONITOR, f"{path}?{query}")
            names += [call["name"] for call in response["calls"]]
            position = {parameter: response[next_field]} if next_field in response else None
        return sorted(names)

    assert list_matches("/v1/calls", "5", 4, "after", "next_after") == [
        name for name in IDLE_CALLS if "5" in name]
    for search in ("99", "%", "D_1000"):
        assert list_matches("/v1/recorded-calls", search, 100, "cursor", "next_cursor") == sorted(
            name for name in RECORDED_CALLS if search.lower() in name)
    result = cluster.run_command("call", "history", "réunion ", "--since=0s", exit_code=4)
    assert "similar names are 'Réunion 100%'" in result.stderr


def test_lossy_link_is_not_shown_as_up(cluster, page):
    page.sign_in(cluster)
    page.run_script("""
        const fetchResponse = window.originalFetch = fetch;
        window.fetch = async (url, options) => {
            const body = await (await fetchResponse(url, options)).json();
            Object.assign(body.links?.[0] ?? {}, {state: "up", lost: 3, loss_percent: 0.3});
            return new Response(JSON.stringify(body));
        };
        location.hash = "view=relay&name=site-0-relay-0";""")
    wait_until(lambda: page.list_texts("#links .badge")[:2] == ["lossy", "up"])


def test_bad_names_are_not_reported_as_out_of_date(cluster, page):
    page.sign_in(cluster)
    for name, message in [("nobody", "no call is named"), ("x" * 300, "must be 1 to"),
                          ("ended", "has ended")]:
        page.submit_text("#call-name", name)
        page.wait_for_text("#trace", message)
        assert page.list_texts(".notice, .stale") == []
    page.run_script("location.hash = 'view=relay&name=nobody'")
    page.wait_for_text("main", "the cluster has no relay 'nobody'")


def test_history_has_pages_time_ranges_and_zones(cluster, page):
    def list_delays():
        return [int(text.split()[-2]) for text in page.list_texts("td[data-label=Evidence]")]

    def submit_range(since, until):
        page.run_script("const form = document.querySelector('#time-range');"
                        "[form.since.value, form.until.value] = values", since, until)
        page.click_element("#time-range button")

    page.sign_in(cluster)
    page.run_script("location.hash = values[0]", STORED_PERIOD)
    for first_delay in (1, 51):
        wait_until(lambda: list_delays() == list(range(first_delay, first_delay + 50)))
        page.click_element("a[rel=next]")
    wait_until(lambda: list_delays() == list(range(101, STORED_EVENT_COUNT + 1)))
    assert page.list_texts("a[rel=next]") == []

    today = time.strftime("%Y-%m-%d", time.gmtime(MIDNIGHT))
    submit_range(f"{today}T05:42", f"{today}T05:43")
    wait_until(lambda: list_delays() == [2, 3])
    assert page.list_texts("td time")[0] == f"{today} 05:42:59 UTC+05:45"
    page.run_script("document.querySelector('#zone').focus()")
    page.press_keys("U")
    yesterday = time.strftime("%Y-%m-%d", time.gmtime(MIDNIGHT - 1))
    page.wait_for_text("td time", f"{yesterday} 23:57:59 UTC")
    submit_range(f"{yesterday}T23:50", f"{yesterday}T23:50:30")
    wait_until(lambda: list_delays() == [10])
    submit_range(f"{today}T00:00", f"{yesterday}T00:00")
    page.wait_for_text("#time-range", "is after")

    page.click_element("#history td button")
    wait_until(lambda: page.list_texts("td[data-label=Calls] a") == [CALL, *IDLE_CALLS[:4]])


def test_hung_or_stopped_monitor_is_not_shown_as_healthy(make_cluster, page):
    cluster = make_cluster(site_count=1, replica_count=1)
    cluster.start_all()
    page.sign_in(cluster)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        page.wait_for_text("#health", "Healthy")
        wait_until(lambda: page.list_texts(".result:not(.stale) .cell.up"))
        page.run_script("getSelection().selectAllChildren(document.querySelector('#relays'))")
        cluster.processes[MONITOR].send_signal(signal_number)
        page.wait_for_text("#health", "Out of date")
        assert page.run_script("return document.title").startswith("Out of date")
        assert page.list_texts(".result:not(.stale)") == []
        page.check_layout("stale")
        cluster.processes[MONITOR].send_signal(signal.SIGCONT)
    page.open_view("calls")
    page.wait_for_text("#calls", "No data")


def test_recent_calls_outlast_the_directory_but_not_the_monitor(make_cluster, page):
    cluster = make_cluster(site_count=1, replica_count=1)
    cluster.start_all()
    with start_load(cluster, 1, "standup", sites=["site-0", "site-0"]):
        wait_until(lambda: cluster.fetch_json(MONITOR, "/v1/recorded-calls")["calls"])
        cluster.stop_node(DIRECTORIES[0], signal.SIGKILL)
    page.sign_in(cluster)
    page.submit_text("#call-name", "stand")
    page.wait_for_text("#similar-calls", "standup-0")

    page.open_view("calls")
    page.wait_for_text("#recorded-calls", "standup-0")
    cluster.processes[MONITOR].send_signal(signal.SIGSTOP)
    wait_until(lambda: page.list_texts("#recorded-calls .stale"), timeout=15)
    cluster.processes[MONITOR].send_signal(signal.SIGCONT)


def test_monitor_that_reaches_only_its_site_says_that_it_may_be_cut_off(make_cluster, page):
    cluster = make_cluster(relays_per_site=1)
    cluster.start_all()
    page.sign_in(cluster)
    for name in (*DIRECTORIES[1:], "site-1-relay-0", "site-2-relay-0"):
        cluster.stop_node(name, signal.SIGKILL)
    page.wait_for_text("#health", "This monitor is cut off, or joins are refused")
    wait_until(lambda: page.list_texts(".blocker b") == DIRECTORIES[1:])
    page.check_layout("cut-off")
    assert cluster.fetch_text(MONITOR, "/metrics").count("or this monitor is cut off") == 2


def test_failed_nodes_are_named(make_cluster, page):
    cluster = make_cluster(gateways_per_site=1)
    cluster.start_all()
    page.sign_in(cluster)
    page.wait_for_text("#health", "Healthy")

    cluster.stop_node("site-1-gateway-0", signal.SIGKILL)
    cluster.stop_node("site-1-relay-0", signal.SIGKILL)
    cluster.stop_node(DIRECTORIES[1], signal.SIGKILL)
    for text in ("1 gateway not ready", "1 relay unreachable", "1 directory node not ready"):
        page.wait_for_text("#health", text)
    page.wait_for_text("#relays a[href$=site-1-relay-0]", "×")
    wait_until(lambda: page.list_texts("#matrix a.cell:not(.up)") == ["?"])
    page.wait_for_text(".tiles", "64 / 64")
    page.click_element("#verdicts a[href$=site-1-gateway-0]")
    page.wait_for_text("h1", "Gateway site-1-gateway-0")
    wait_until(lambda: page.list_texts("td[data-label=Hop]") == ["gateway site-1-gateway-0"])

    cluster.processes[DIRECTORIES[2]].send_signal(signal.SIGSTOP)
    page.wait_for_text("#health", "Joins are refused")
    wait_until(lambda: page.list_texts(".blocker b") == DIRECTORIES[1:])
    assert f"systemctl start listcast-directory@{DIRECTORIES[1]}" in page.list_texts("code")
    page.check_layout("blocked")
    page.open_view("calls")
    page.wait_for_text("#calls", "incomplete")
    assert "No call has members" not in page.read_text("#calls")

    cluster.processes[DIRECTORIES[2]].send_signal(signal.SIGCONT)
    cluster.start_all()
    page.wait_for_text("#health", "Healthy")

    cluster.run_command("cluster", "remove-gateway", "site-1-gateway-0")
    cluster.run_command("reload", "site-2-relay-1")
    page.wait_for_text("#health", "another cluster file than this monitor’s on site-2-relay-1")


def test_banner_is_critical_without_any_gateway_or_relay(make_cluster, page):
    cluster = make_cluster(site_count=1, replica_count=1, gateways_per_site=1)
    cluster.start_all()
    page.sign_in(cluster)
    for kind, text in (("gateway", "No gateway is ready"), ("relay", "No relay answers")):
        for name in cluster.read_nodes(kind):
            cluster.stop_node(name, signal.SIGKILL)
        page.wait_for_text("#health.critical", text)


def test_killed_relay_has_no_link_that_is_down(make_cluster, page):
    cluster = make_cluster(replica_count=1)
    cluster.start_all()
    page.sign_in(cluster)
    page.wait_for_text("#health", "Healthy")
    page.run_script("""
        window.states = new Set();
        new MutationObserver(() => states.add(JSON.stringify([
            document.querySelector("#health").innerText.split("As of")[0],
            document.querySelectorAll("a.cell:not(.up, .none)").length,
        ]))).observe(document.body, {subtree: true, childList: true, characterData: true});""")

    def has_link_counts(expected_counts):
        link_counts = cluster.fetch_json(MONITOR, "/v1/health")["link_counts"]
        assert "down" not in link_counts
        return link_counts == expected_counts

    # The monitor's polls of a paused relay fail only after their timeout.
    cluster.processes["site-1-relay-0"].send_signal(signal.SIGSTOP)
    wait_until(lambda: has_link_counts({"up": 20, "unknown": 5}))
    page.wait_for_text("#health", "1 relay unreachable")
    cluster.stop_node("site-1-relay-0", signal.SIGKILL)
    cluster.start_node("site-1-relay-0")
    wait_until(lambda: has_link_counts({"up": 30}))
    page.wait_for_text("#health", "Healthy")
    for banner, faulty_cell_count in map(json.loads, page.run_script("return [...states]")):
        assert "down" not in banner
        assert faulty_cell_count == 0 or "Healthy" not in banner


def test_banner_includes_the_faults_of_the_cells(cluster, page):
    page.sign_in(cluster)
    page.wait_for_text("#matrix", "site-2")
    page.run_script("""
        const fetchResponse = window.originalFetch = fetch;
        window.fetch = async (url, options) => {
            const body = await (await fetchResponse(url, options)).json();
            if (body.site_links) body.site_links[0].down_count = 1;
            return new Response(JSON.stringify(body));
        };""")
    try:
        wait_until(lambda: page.list_texts("#matrix a.cell.down"))
        assert "1 link down" in page.read_text("#health")
    finally:
        page.run_script("window.fetch = originalFetch")


def test_status_and_metrics_blame_only_what_blocks_a_shard(make_cluster):
    def list_blockers():
        blockers = cluster.run_json("status", exit_code=None)["shard_blockers"]
        return [(blocker["node"], blocker["cause"]) for blocker in blockers]

    cluster = make_cluster(relays_per_site=1)
    isolated, second, third = DIRECTORIES
    with UdpProxy(cluster, "peer", DIRECTORIES) as proxy:
        cluster.start_all()
        for peer in (second, third):
            proxy.loss_ratios[isolated, peer] = proxy.loss_ratios[peer, isolated] = 1
        wait_until(lambda: not cluster.fetch_json(isolated, "/v1/status")["ready"])
        wait_until(lambda: list_blockers() == [])

        cluster.stop_node(third, signal.SIGKILL)
        wait_until(lambda: list_blockers() == [
            (isolated, f"{second} cannot reach it"), (second, f"{isolated} cannot reach it"),
            (third, "it is unreachable")])

    cluster.stop_node(isolated, signal.SIGKILL)
    cluster.stop_node(second, signal.SIGKILL)
    output = cluster.run_command("status", exit_code=None).stdout
    for node in DIRECTORIES:
        assert f"{node} blocks 64 shards: it is unreachable" in output
        wait_until(lambda: any(
            line.startswith("listcast_monitor_blocked_shards") and line.endswith(" 64")
            and f"systemctl start listcast-directory@{node}" in line
            for line in cluster.fetch_text(MONITOR, "/metrics").splitlines()))
