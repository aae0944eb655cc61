"""Drives the dashboard in headless Chromium or Firefox, with real key and mouse events.

Set LISTCAST_SCREENSHOT_DIRECTORY to save a screenshot at each layout check.
"""

import base64
import contextlib
import json
import os
from pathlib import Path
from typing import Any, Iterator

import chromium
from bidi import BidiTab, launch_firefox
from harness.local_cluster import Cluster, wait_until

MONITOR = "monitor-0"
ENTER, TAB, ARROW_RIGHT, ARROW_DOWN = "\ue007", "\ue004", "\ue014", "\ue015"


class DashboardPage(BidiTab):
    def __init__(self, url: str, browser_name: str) -> None:
        super().__init__(url)
        self._browser_name = browser_name

    def run_script(self, body: str, *values: Any) -> Any:
        """Runs the `body` of a function that sees `values`."""
        function = f"(values) => {{ {body} }}"
        return json.loads(
            self.evaluate_promise(f"JSON.stringify(({function})({json.dumps(values)}) ?? null)"))

    def open_dashboard(self, cluster: Cluster, width: int = 1440, height: int = 1000) -> None:
        self.run_command("browsingContext.setViewport", viewport={"width": width, "height": height})
        self.open_url(cluster.get_url(MONITOR, "/"))
        self.run_script("sessionStorage.clear(); localStorage.clear()")
        self.run_command("browsingContext.reload", wait="complete")
        self.wait_for_text("#login-form", "listcast token admin")

    def sign_in(self, cluster: Cluster, width: int = 1440, height: int = 1000) -> None:
        self.open_dashboard(cluster, width, height)
        self.submit_text("#token", cluster.run_command("token", "admin").stdout.strip())
        self.wait_for_text("#update-time", "As of")

    def press_keys(self, keys: str) -> None:
        actions = [{"type": kind, "value": key} for key in keys for kind in ("keyDown", "keyUp")]
        self.run_command(
            "input.performActions", actions=[{"type": "key", "id": "keys", "actions": actions}])

    def submit_text(self, selector: str, text: str) -> None:
        self.run_script("const e = document.querySelector(values[0]); e.focus(); e.select()",
                        selector)
        self.press_keys(text + ENTER)

    def click_element(self, selector: str, hold_ms: int = 0) -> None:
        x, y = wait_until(lambda: self.run_script("""
            const element = document.querySelector(values[0]);
            element?.scrollIntoView({block: "center"});
            const box = element?.getClientRects()[0];
            return box && [box.x + box.width / 2, box.y + box.height / 2].map(Math.round);""",
                                                  selector))
        actions = [{"type": "pointerMove", "x": x, "y": y}, {"type": "pointerDown", "button": 0},
                   {"type": "pause", "duration": hold_ms}, {"type": "pointerUp", "button": 0}]
        source = {"type": "pointer", "id": "mouse", "actions": actions}
        self.run_command("input.performActions", actions=[source])

    def open_view(self, view: str) -> None:
        self.click_element(f"header a[href='#{view and 'view=' + view}']")

    def list_texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(values[0])].map((e) => e.innerText)"
        return self.run_script(script, selector)

    def read_text(self, selector: str) -> str:
        return "\n".join(self.list_texts(selector))

    def wait_for_text(self, selector: str, text: str) -> None:
        try:
            wait_until(lambda: text in self.read_text(selector))
        except AssertionError as error:
            error.add_note(f"{text!r} is not in {selector} of:\n{self.read_text('body')}")
            raise

    def wait_for_update(self) -> None:
        previous_text = self.read_text("#update-time")
        wait_until(lambda: self.read_text("#update-time") != previous_text)

    def check_layout(self, name: str) -> None:
        """Checks that nothing is wider than the page or its panel."""
        if directory := os.environ.get("LISTCAST_SCREENSHOT_DIRECTORY"):
            image = self.run_command("browsingContext.captureScreenshot", origin="document")
            file_name = f"{self._browser_name}-{name}-{self.run_script('return innerWidth')}.png"
            (Path(directory) / file_name).write_bytes(base64.b64decode(image["data"]))
        wide_elements = self.run_script("""
            return [...document.querySelectorAll("html, .panel, .tree")]
                .filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.id || e.tagName)""")
        assert wide_elements == []


@contextlib.contextmanager
def start_dashboard_browser(name: str, directory: Path) -> Iterator[DashboardPage]:
    if name == "firefox":
        with launch_firefox(directory / "profile", {}) as url:
            yield DashboardPage(url, name)
    else:
        with chromium.start_browser(uses_bidi=True) as driver:
            yield DashboardPage(driver.capabilities["webSocketUrl"], name)
