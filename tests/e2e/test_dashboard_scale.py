"""The real monitor and its dashboard in front of 600 mock relays.

docs/images/dashboard.png is its screenshot; see dashboard_page.py.
"""

import functools
import json
import random
import time

from dashboard_page import start_dashboard_browser
from harness.local_cluster import wait_until
from mock_relays import serve_mock_relays

SITES = """frankfurt virginia london chicago stockholm oregon paris mumbai tokyo singapore dallas
    madrid warsaw toronto sao-paulo milan seoul sydney dubai johannesburg""".split()
RELAYS_PER_SITE = 30
DEAD_SITE = "warsaw"
START_TIME = time.time()


def make_count(sent, lost):
    return {"sent": sent, "received": sent - lost, "lost": lost, "loss_percent": 100 * lost / sent}


def make_verdict(hop, age_s, sent, lost, call_names, **evidence):
    count = make_count(sent, lost)
    return {
        "kind": "loss",
        "hop": hop,
        "started_at": START_TIME - age_s,
        "loss_percent": count["loss_percent"],
        "evidence": {**count, "window_s": 12, **evidence},
        "calls": [{"call_id": "1", "call_name": name} for name in call_names.split()],
    }


VERDICTS = [
    make_verdict({"type": "relay", "relay": "london-relay-11"}, 41, 2_140_377, 88_912,
                 "board-review standup-7 sales-emea retro", drops={"overload": 88_912}),
    make_verdict({"type": "relay_link", "from": "virginia-relay-4", "to": "chicago-relay-4"}, 9,
                 61_208, 1_231, "design-sync oncall", worst_stream=make_count(1_980, 52)),
    make_verdict({"type": "relay_link", "from": "tokyo-relay-22", "to": "singapore-relay-22"}, 310,
                 18_733, 79, "apac-weekly", worst_stream=make_count(600, 7)),
    make_verdict({"type": "uplink", "relay": "paris-relay-2", "call_id": "2", "member": 3,
                  "identity": "amelie"}, 75, 2_604, 151, "interview-2"),
]


@functools.cache
def make_status(name, site, cluster_fingerprint):
    """Returns the packet rate, and the constant fields as JSON without the opening brace."""
    generator = random.Random(name)
    weight = generator.uniform(0.7, 1.3) / (2 + SITES.index(site))
    neighbors = [(other, f"{other}-relay-{name.rsplit('-', 1)[1]}") for other in SITES]
    return 8e5 * weight, json.dumps({
        "cluster_fingerprint": cluster_fingerprint,
        "draining": name == "oregon-relay-17",
        "attachment_count": round(7600 * weight),
        "links": [
            {
                "neighbor": neighbor,
                "responsive": other != DEAD_SITE,
                "rtt_ms": 20,
                "inbound": make_count(round(1e6 * weight / (2 + SITES.index(other))), 0),
            }
            for other, neighbor in neighbors
        ],
    })[1:]


def make_response(relay, request):
    if request.startswith(b"GET /v1/status"):
        rate, fields = make_status(relay["name"], relay["site"], relay["cluster_fingerprint"])
        counters = {"received_record_count": round((time.time() - START_TIME) * rate)}
        return f'{{"counters": {json.dumps(counters)}, {fields}'
    verdicts = [
        {**verdict, "last_seen_at": time.time()}
        for verdict in VERDICTS
        if verdict["hop"].get("to", verdict["hop"].get("relay")) == relay["name"]
    ]
    return json.dumps({"time": time.time(), "total_count": len(verdicts), "verdicts": verdicts,
                       "events": verdicts})


def test_overview_of_600_relays_fits_one_screen(make_cluster, tmp_path):
    cluster = make_cluster(site_count=len(SITES), relays_per_site=RELAYS_PER_SITE)
    text = cluster.cluster_file.read_text()
    for index, site in reversed(list(enumerate(SITES))):
        text = text.replace(f"site-{index}", site)
    cluster.cluster_file.write_text(text)
    fingerprint = cluster.run_json("cluster", "validate")["cluster_fingerprint"]
    relays = [{**relay, "cluster_fingerprint": fingerprint}
              for relay in cluster.read_nodes("relay").values() if relay["site"] != DEAD_SITE]
    real_nodes = ["monitor-0", *cluster.read_nodes("directory")]

    with (serve_mock_relays(relays, make_response),
          start_dashboard_browser("chromium", tmp_path) as page):
        for name in real_nodes:
            cluster.start_node(name)
        cluster.wait_until_ready(*real_nodes)
        wait_until(lambda: sum(
            relay["packets_per_s"] > 0
            for site in cluster.fetch_json("monitor-0", "/v1/sites")["sites"]
            for relay in site["relays"]) == len(relays))
        page.sign_in(cluster, 1440, 1057)
        expected_counts = {
            ".relays .cell": 600,
            ".relays .cell.loss": 1,
            ".relays .cell.unreachable": RELAYS_PER_SITE,
            ".matrix .cell.loss": 2,
            ".matrix .cell.unknown": 2 * len(SITES) - 1,
            ".matrix .cell.up": (len(SITES) - 1) ** 2 - 2,
            ".rows tbody tr": len(VERDICTS) + 1,
        }
        script = "return values.map((selector) => document.querySelectorAll(selector).length)"
        wait_until(
            lambda: page.run_script(script, *expected_counts) == list(expected_counts.values()))
        page.wait_for_text(".tiles", "570 / 600")
        page.wait_for_text(".rows", f"30 relays of {DEAD_SITE}")
        page.check_layout("600-relays")
        assert page.run_script("return document.documentElement.scrollHeight <= innerHeight")

        page.run_command("browsingContext.setViewport", viewport={"width": 390, "height": 800})
        page.check_layout("600-relays")
        page.open_view("verdicts")
        wait_until(lambda: len(page.list_texts(".rows tbody tr")) == 30 + len(VERDICTS))
        cluster.stop_node("monitor-0")
