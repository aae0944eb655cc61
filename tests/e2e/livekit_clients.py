"""Drives LiveKit's unmodified SDKs: livekit-client in Chromium, and @livekit/rtc-node."""

import contextlib
import functools
import http.server
import json
import os
import re
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any, Optional

import jwt

from harness.local_cluster import SOURCE_DIRECTORY, Cluster, start_process, wait_until
from meeting_page import ChromiumPage, Meeting

PUBLISH_DATA_SCRIPT = """
    const [texts, options] = values;
    options.destination_identities = options.destinationIdentities;
    for (const text of texts)
        await room.localParticipant.publishData(new TextEncoder().encode(text), options);"""


class ScriptError(Exception):
    pass


class LiveKitClient:
    """Scripts see `livekit`, `room`, `record` (livekit/recorder.js) and `values`."""

    def exchange_script(self, body: str, values: Any) -> dict[str, Any]:
        raise NotImplementedError

    def run_script(self, body: str, *values: Any) -> Any:
        reply = self.exchange_script(body, values)
        if "error" in reply:
            raise ScriptError(reply["error"])
        return reply["result"]

    def wait_for_script(self, body: str, *values: Any) -> Any:
        return wait_until(lambda: self.run_script(body, *values))

    def connect_room(self, url: str, token: str, **options: Any) -> None:
        options = {"autoSubscribe": True, "dynacast": False, **options}
        self.run_script("await room.connect(...values)", url, token, options)

    def list_events(self, name: str) -> list[list[Any]]:
        return [event[1:] for event in self.run_script("return record.events") if event[0] == name]

    def list_media_times(self, identity: str, kind: str, start_time: float = 0) -> list[float]:
        times = self.run_script("return record.media[values[0]] ?? []", f"{identity} {kind}")
        return [value for value in times if value >= start_time]

    def wait_for_media(self, identity: str, *kinds: str) -> None:
        start_time = time.time()
        for kind in kinds or ("audio", "video"):
            try:
                wait_until(lambda: len(self.list_media_times(identity, kind, start_time)) >= 5)
            except AssertionError as error:
                error.add_note(f"{kind} of {identity}: {self.run_script('return record.events')}")
                raise

    def measure_longest_gap(self, identity: str, kind: str, start_time: float) -> float:
        times = [start_time, *self.list_media_times(identity, kind, start_time), time.time()]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def publish_texts(self, texts: list[str], **options: Any) -> None:
        self.run_script(PUBLISH_DATA_SCRIPT, texts, {"reliable": True, **options})

    def list_texts(self, identity: str, topic: str) -> list[str]:
        messages = self.run_script("return record.data")
        return [text for *source, text in messages if source == [identity, topic]]


class BrowserClient(LiveKitClient):
    def __init__(self, page: ChromiumPage, page_url: str, **room_options: Any) -> None:
        self.page = page
        page.open_url(page_url)
        self.run_script("createRoom(values[0])", room_options)

    def exchange_script(self, body: str, values: Any) -> dict[str, Any]:
        expression = f"""(async (values) => {{ {body} }})({json.dumps(values)}).then(
            (result) => ({{ result: result ?? null }}), (error) => ({{ error: error.message }})
        ).then(JSON.stringify)"""
        return dict(json.loads(self.page.evaluate_promise(expression)))

    def publish_media(self) -> None:
        self.run_script("await room.localParticipant.enableCameraAndMicrophone()")


class NodeClient(LiveKitClient):
    """Its scripts also see `serverSdk`."""

    def __init__(self, packages: Path, package: str) -> None:
        # The SDK must reach the test's servers directly.
        environment = {key: text for key, text in os.environ.items() if "proxy" not in key.lower()}
        self.process = start_process(
            ["node", packages / "node_client.js", package],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**environment, "NODE_ENV": "production", "NODE_NO_WARNINGS": "1"},
        )
        # A reply does not name its request, so threads take turns.
        self._lock = threading.Lock()

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    def exchange_script(self, body: str, values: Any) -> dict[str, Any]:
        assert self.process.stdin and self.process.stdout
        with self._lock:
            print(json.dumps([body, values]), file=self.process.stdin, flush=True)
            for line in self.process.stdout:
                if line.startswith("reply "):
                    return dict(json.loads(line.removeprefix("reply ")))
                print(line, end="")
        raise ScriptError("the process has exited")

    def publish_media(self) -> None:
        self.run_script("await publishMedia()")


class QuietFileHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *arguments: Any) -> None:
        pass


class LiveKitMeeting(Meeting):
    def __init__(self, cluster: Cluster, name: str, packages: Path) -> None:
        super().__init__(cluster, name)
        self.packages = packages
        self.key = cluster.read_keys()["token"][0]

    @functools.cached_property
    def page_url(self) -> str:
        directory = self.cluster.directory / "livekit-page"
        if not directory.exists():
            command = ["node_modules/.bin/esbuild", "browser_client.js", "--bundle"]
            options = [f"--outdir={directory}", "--log-level=error"]
            subprocess.run([*command, *options], cwd=self.packages, check=True)
            page = '<meta charset="utf-8"><body><script src="browser_client.js"></script>'
            (directory / "index.html").write_text(page)
        handler = functools.partial(QuietFileHandler, directory=directory)
        server = self.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        self.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}/"

    def get_url(self, site: str = "site-0") -> str:
        return self.cluster.get_gateway_url(f"{site}-gateway-0").replace("http", "ws")

    def create_livekit_token(
        self, identity: str, claims: Optional[dict[str, Any]] = None, **grants: Any
    ) -> str:
        now = int(time.time())
        video = {"room": self.name, "roomJoin": True, **grants}
        fields = {"iss": str(self.key["id"]), "sub": identity, "nbf": now, "exp": now + 600}
        return jwt.encode({**fields, "video": video, **(claims or {})}, self.key["secret"])

    def start_browser_client(
        self, extra_flags: tuple[str, ...] = (), **room_options: Any
    ) -> BrowserClient:
        page = self.enter_context(contextlib.closing(ChromiumPage(extra_flags=extra_flags)))
        return BrowserClient(page, self.page_url, **room_options)

    def start_node_client(self, package: str = "@livekit/rtc-node") -> NodeClient:
        return self.enter_context(contextlib.closing(NodeClient(self.packages, package)))

    def start_load_balancer(self, *gateways: str, has_version_1: bool = True) -> str:
        """Runs deploy/haproxy-livekit.cfg with a preferred gateway and backups. Returns its URL."""
        nodes = self.cluster.read_nodes("gateway")
        host, port = self.cluster.allocate_hosts(1)[0], self.cluster.first_port
        text = (SOURCE_DIRECTORY / "deploy" / "haproxy-livekit.cfg").read_text()
        text = re.sub(r"(?m)^ +(server|bind) .*\n", "", text) + f"    bind {host}:{port}\n"
        if not has_version_1:
            # Each SDK then falls back to two peer connections.
            text += "    http-request deny deny_status 404 if { path_beg /rtc/v1 }\n"
        for index, name in enumerate(gateways):
            admin_port = nodes[name]["admin_address"].rpartition(":")[2]
            role = "backup" if index > 0 else ""
            text += f"    server {name} {nodes[name]['http_address']} port {admin_port} {role}\n"
        file = self.cluster.directory / f"haproxy-{host}.cfg"
        file.write_text(text)
        process = start_process(["/usr/sbin/haproxy", "-db", "-n", "100", "-f", file])
        self.callback(process.wait)
        self.callback(process.kill)

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((host, port)) == 0

        wait_until(is_listening)
        return f"ws://{host}:{port}"
