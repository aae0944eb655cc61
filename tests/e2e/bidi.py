"""WebDriver BiDi, which drives Firefox too: Debian has no geckodriver."""

import contextlib
import itertools
import json
from pathlib import Path
from typing import Any, Iterator, Optional

import websocket

from harness.local_cluster import TIMEOUT_SECONDS, start_process, wait_until


class BidiTab:
    """A new tab. A `url` that ends in /session starts a session too."""

    def __init__(self, url: str) -> None:
        self._socket = websocket.create_connection(
            url, 4 * TIMEOUT_SECONDS, suppress_origin=True, http_no_proxy=["127.0.0.1", "localhost"]
        )
        self._command_ids = itertools.count()
        if url.endswith("/session"):
            self._send_command("session.new", {"capabilities": {}})
        self._context = self._send_command("browsingContext.create", {"type": "tab"})["context"]

    def run_command(self, method: str, **parameters: Any) -> Any:
        return self._send_command(method, {"context": self._context, **parameters})

    def open_url(self, url: str) -> None:
        self.run_command("browsingContext.navigate", url=url, wait="complete")

    def evaluate_promise(self, expression: str) -> str:
        parameters = {
            "expression": expression, "target": {"context": self._context}, "awaitPromise": True
        }
        result = self._send_command("script.evaluate", parameters)
        assert result["type"] == "success", result
        return result["result"]["value"]

    def _send_command(self, method: str, parameters: dict[str, Any]) -> Any:
        command = {"id": next(self._command_ids), "method": method, "params": parameters}
        self._socket.send(json.dumps(command))
        response = json.loads(self._socket.recv())
        assert response["type"] == "success", response
        return response["result"]


@contextlib.contextmanager
def launch_firefox(profile_directory: Path, preferences: dict[str, Any]) -> Iterator[str]:
    """Yields the URL for a BidiTab."""

    def read_port() -> Optional[int]:
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            text = (profile_directory / "WebDriverBiDiServer.json").read_text()
            return json.loads(text)["ws_port"]
        return None

    profile_directory.mkdir()
    preferences = {"network.dns.disabled": True, "network.proxy.type": 0, **preferences}
    (profile_directory / "user.js").write_text(
        "".join(f"user_pref({json.dumps(pair)[1:-1]});\n" for pair in preferences.items())
    )
    command = ["firefox-esr", "--headless", "--remote-debugging-port=0", "--profile"]
    with start_process([*command, profile_directory]) as process:
        try:
            yield f"ws://127.0.0.1:{wait_until(read_port)}/session"
        finally:
            process.terminate()
