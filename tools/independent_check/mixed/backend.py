"""What a backend and an operator observe: webhooks, the monitor's verdicts and recordings."""
import base64
import http.server
import itertools
import json
import os
import random
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

import jwt
import listcast
from harness.local_cluster import Cluster

from .members import EventLog, SdkMember

POLL_INTERVAL_S = 0.5
CHURN_INTERVAL_S, JOIN_TIMEOUT_S = 0.1, 3
CHURN_CALL_COUNT, CHURN_MEMBER_COUNT = 20, 40


def start_webhook_server(log: EventLog, backend_file: Path) -> http.server.HTTPServer:
    """Writes a `backend_file` that names the server."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            for event in json.loads(body)["events"]:
                log.add_event("webhook", event.get("identity", ""), event=event)
            self.send_response_only(204)
            self.end_headers()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    backend_file.touch(0o600)
    backend_file.write_text(
        f'version = 1\n[webhook]\nurl = "http://127.0.0.1:{server.server_port}/"\n'
        f'secrets = ["whsec_{base64.b64encode(os.urandom(32)).decode()}"]\n')
    return server


def poll_monitor(cluster: Cluster, log: EventLog, stopped: threading.Event) -> None:
    while not stopped.wait(POLL_INTERVAL_S):
        start_time = time.time()
        try:
            verdicts = cluster.fetch_json("monitor-0", "/v1/verdicts")["verdicts"]
        except OSError:
            verdicts = None
        log.add_event("verdicts", verdicts=verdicts, start_time=start_time)


def run_churn(cluster: Cluster, log: EventLog, stopped: threading.Event, seed: int) -> None:
    """SDK members join and leave other calls, of which a few get most requests."""
    generator, key = random.Random(seed), cluster.read_keys()["token"][0]
    members: list[SdkMember] = []
    with listcast.Context(cluster.cluster_file) as context:
        for index in itertools.count():
            if stopped.wait(CHURN_INTERVAL_S):
                time.sleep(JOIN_TIMEOUT_S)  # Closing the context would cancel the last join.
                return
            call = f"other{int(CHURN_CALL_COUNT ** generator.random())}"
            claims = {"call": call, "sub": f"churn{index}", "exp": time.time() + 3600}
            token = jwt.encode(claims, key["secret"], headers={"kid": str(key["id"])})
            members.append(SdkMember(log, context, token, generator.choice(cluster.sites)))
            if len(members) > CHURN_MEMBER_COUNT:
                member = members.pop(generator.randrange(len(members)))
                member.leave_call()
                threading.Timer(20, member.client.close).start()


def inspect_recordings(directory: Path, log: EventLog) -> None:
    for path in sorted(directory.glob("*.mkv")):
        result = subprocess.run(
            ["ffprobe", "-v", "error", "-show_entries", "frame=media_type,stream_index,pts_time",
             "-of", "json", path], capture_output=True, text=True)
        streams = defaultdict(list)
        for frame in json.loads(result.stdout).get("frames", []):
            streams[frame["media_type"], frame["stream_index"]].append(float(frame["pts_time"]))
        for (kind, _), frame_times in streams.items():
            log.add_event("recording", path.stem, kind=kind, errors=result.stderr[:300],
                          frame_times=frame_times)
