"""Webhooks beside a receiver that rejects one event or answers slowly, and after a restore."""

import http.server
import json
import shutil
import signal
import threading

import pytest

import listcast
from harness.local_cluster import wait_until

NODE = "site-0-directory-0"
SECRETS = 'secrets = ["whsec_' + "A" * 32 + '"]'
# The types of a leave and of a call's end.
FINAL_TYPES = {"livekit": ("participant_left", "room_finished"),
               "listcast": ("member.left", "call.ended")}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        events = ([(event["call"], event["type"]) for event in body["events"]]
                  if "events" in body else [(body["room"]["name"], body["event"])])
        self.server.offered += events
        self.server.may_answer.wait()
        is_rejected = self.server.rejected_event in events
        if not is_rejected:
            self.server.accepted += events
        self.send_response(500 if is_rejected else 204)
        self.end_headers()

    def log_message(self, *arguments):
        pass


class Deployment(http.server.ThreadingHTTPServer):
    def __init__(self, cluster, format_name):
        super().__init__(("127.0.0.1", 0), Handler)
        self.cluster, self.offered, self.accepted, self.rejected_event = cluster, [], [], None
        self.may_answer = threading.Event()
        self.may_answer.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()
        cluster.exit_stack.callback(self.shutdown)
        path = cluster.directory / "backend.toml"
        path.touch(0o600)
        path.write_text(f'version = 1\n[webhook]\nurl = "http://127.0.0.1:{self.server_port}/"\n'
                        + ('format = "livekit"' if format_name == "livekit" else SECRETS))
        cluster.environment["LISTCAST_BACKEND_FILE"] = str(path)
        cluster.start_all()
        self.context = cluster.exit_stack.enter_context(listcast.Context(cluster.cluster_file))

    def join_call(self, call):
        client = listcast.Client(self.context, self.cluster.create_token(call, "ann"))
        client.join().wait()
        return client


@pytest.fixture
def small_cluster(make_cluster):
    return make_cluster(site_count=1, relays_per_site=1, replica_count=1)


@pytest.mark.parametrize("format_name", FINAL_TYPES)
def test_rejected_event_delays_no_other(small_cluster, format_name):
    deployment = Deployment(small_cluster, format_name)
    leave_type, end_type = FINAL_TYPES[format_name]
    deployment.rejected_event = rejected = ("first", leave_type)
    deployment.join_call("first").leave().wait()
    # The next attempt follows after 4 s.
    wait_until(lambda: deployment.offered.count(rejected) >= 4)
    attempt_count = deployment.offered.count(rejected)
    deployment.join_call("second").leave().wait()
    wait_until(lambda: {("first", end_type), ("second", end_type)} <= set(deployment.accepted))
    assert deployment.offered.count(rejected) == attempt_count
    deployment.rejected_event = None
    wait_until(lambda: rejected in deployment.accepted)


def test_reload_cancels_no_request(small_cluster):
    deployment = Deployment(small_cluster, "listcast")
    deployment.may_answer.clear()
    with deployment.join_call("call"):
        wait_until(lambda: deployment.offered)
        small_cluster.run_command("reload", NODE)
        deployment.may_answer.set()
        wait_until(
            lambda: small_cluster.fetch_json(NODE, "/v1/status")["undelivered_record_count"] == 0)
        assert deployment.offered == [("call", "member.joined")]


def test_restore_repeats_no_departure_in_the_format_of_livekit(small_cluster, tmp_path):
    deployment = Deployment(small_cluster, "livekit")
    client = deployment.join_call("call")
    small_cluster.run_command("directory", "backup", tmp_path / "backup")
    client.leave().wait()
    wait_until(lambda: ("call", "room_finished") in deployment.accepted)
    small_cluster.stop_node(NODE, signal.SIGKILL)
    shutil.rmtree(small_cluster.get_data_directory(NODE))
    small_cluster.start_node(NODE)
    small_cluster.run_command("directory", "restore", tmp_path / "backup")
    wait_until(lambda: ("call", "room_lost") in deployment.accepted)
    types = [event_type for _, event_type in deployment.accepted]
    assert types.count("participant_left") == types.count("participant_lost") == 1
