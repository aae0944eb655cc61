"""Drives the meeting page in headless Chromium or Firefox, with fake devices."""

import contextlib
import json
import urllib.parse
from pathlib import Path
from typing import Any, Iterator, Optional

import listcast

import chromium
from bidi import BidiTab, launch_firefox
from harness.local_cluster import Cluster, wait_until

CHROMIUM_FLAGS = (
    "--window-size=500,400",  # Compositing in software costs CPU time per pixel.
    "--use-fake-device-for-media-stream",
    "--allow-loopback-in-peer-connection",
    "--disable-features=WebRtcHideLocalIpsWithMdns",
    "--autoplay-policy=no-user-gesture-required",
)
FIREFOX_PREFERENCES = {
    "media.autoplay.default": 0,
    "media.navigator.permission.disabled": True,
    "media.navigator.streams.fake": True,
    "media.peerconnection.ice.loopback": True,
    "media.peerconnection.ice.obfuscate_host_addresses": False,
    # Without a stored permission, Firefox gathers candidates only on the default route.
    "permissions.default.camera": 1,
    "permissions.default.microphone": 1,
}
ROOM_STATE_SCRIPT = """
    const tracks = [...(room.remoteParticipants.get(values[0])?.tracks.values() ?? [])];
    const connection = room.session?.active;
    const report = await connection?.media.peerConnection.getStats();
    const streams = [...(report?.values() ?? [])].filter(({ type }) => /^inbound|pair/.test(type));
    const sources = tracks.map(({ source, receiver }) => [source, Boolean(receiver)]);
    return [room.state, room.gateway, room.session?.lastError?.message,
        connection?.negotiation, sources, streams];"""
INBOUND_STATISTICS_SCRIPT = """
    const [identity, source] = values;
    const tracks = [...(room.remoteParticipants.get(identity)?.tracks.values() ?? [])];
    const report = await tracks.find((track) => track.source === source)?.getRTCStatsReport();
    const inbound = [...(report?.values() ?? [])].find(({ type }) => type === "inbound-rtp");
    if (!inbound) return {};
    const pair = report.get(report.get(inbound.transportId)?.selectedCandidatePairId);
    const protocol = report.get(pair?.remoteCandidateId)?.protocol;
    return { ...inbound, protocol, mimeType: report.get(inbound.codecId)?.mimeType };"""
OVERRIDE_CONSTRAINTS_SCRIPT = """
    const devices = navigator.mediaDevices;
    for (const name of ["getUserMedia", "getDisplayMedia"]) {
        const captureStream = devices[name].bind(devices);
        devices[name] = ({ audio, video }) =>
            captureStream({ audio, video: video && { ...video, ...values[0] } });
    }"""


class MeetingPage:
    def open_url(self, url: str) -> None:
        raise NotImplementedError

    def evaluate_promise(self, expression: str) -> str:
        raise NotImplementedError

    def run_script(self, body: str, *values: Any) -> Any:
        """Runs the `body` of an asynchronous function that sees `room` and `values`."""
        expression = f"""import("./page/main.js").then(async (page) => {{
            const room = window.testRoom ?? page.room;
            const values = {json.dumps(values)}; {body}
        }}).then((result) => JSON.stringify(result ?? null))"""
        return json.loads(self.evaluate_promise(expression))

    def wait_for_script(self, body: str, *values: Any) -> Any:
        return wait_until(lambda: self.run_script(body, *values))

    def click_button(self, selector: str) -> None:
        script = "const e = document.querySelector(values[0]); e?.click(); return e !== null"
        wait_until(lambda: self.run_script(script, f"{selector}:enabled"))

    def set_input(self, selector: str, text: str) -> None:
        self.run_script("document.querySelector(values[0]).value = values[1]", selector, text)

    def read_text(self, selector: str) -> str:
        script = "return [...document.querySelectorAll(values[0])].map((e) => e.textContent)"
        return "\n".join(self.run_script(script, selector))

    def wait_for_text(self, selector: str, text: str) -> None:
        wait_until(lambda: text in self.read_text(selector))

    def read_statistic(self, identity: str, source: str, name: str) -> Any:
        return self.run_script(INBOUND_STATISTICS_SCRIPT, identity, source).get(name, 0)

    def wait_for_media(self, identity: str, *sources: str) -> None:
        """Waits for 10 more decoded frames, or audio packets, of each source."""
        for source in sources or ("camera", "microphone"):
            name = "packetsReceived" if source == "microphone" else "framesDecoded"
            self._wait_for_increase(identity, source, name, 10)

    def _wait_for_increase(self, identity: str, source: str, name: str, increase: int) -> None:
        counts = []

        def has_increased() -> bool:
            counts.append(self.read_statistic(identity, source, name))
            # The counter restarts at 0 when the room changes its gateway.
            return counts[-1] >= min(counts) + increase

        try:
            wait_until(has_increased)
        except AssertionError as error:
            statistics = self.run_script(INBOUND_STATISTICS_SCRIPT, identity, source)
            state = self.run_script(ROOM_STATE_SCRIPT, identity)
            notice = self.read_text("#notice")
            error.add_note(f"{source} of {identity}: {state=}, {notice=}, {statistics=}")
            raise


class ChromiumPage(MeetingPage):
    def __init__(
        self,
        allows_devices: Optional[bool] = True,
        trusted_url: Optional[str] = None,
        extra_flags: tuple[str, ...] = (),
    ) -> None:
        """With `allows_devices` None, the browser's stored permissions decide."""
        permission = "--use-fake-ui-for-media-stream" + ("" if allows_devices else "=deny")
        flags = [*CHROMIUM_FLAGS, *([] if allows_devices is None else [permission])]
        if trusted_url:
            subnet = str(urllib.parse.urlsplit(trusted_url).hostname).rpartition(".")[0]
            flags.append(f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {subnet}.*")
            flags.append(f"--unsafely-treat-insecure-origin-as-secure={trusted_url}")
        self.browser = chromium.start_browser(*flags, *extra_flags)

    def close(self) -> None:
        self.browser.quit()

    def open_url(self, url: str) -> None:
        self.browser.get("about:blank")  # A change of the fragment alone loads nothing.
        self.browser.get(url)

    def evaluate_promise(self, expression: str) -> str:
        return self.browser.execute_script(f"return {expression}")


class FirefoxPage(BidiTab, MeetingPage):
    pass


@contextlib.contextmanager
def start_firefox(profile_directory: Path, trusted_host: str = "") -> Iterator[FirefoxPage]:
    preferences = {**FIREFOX_PREFERENCES, "dom.securecontext.allowlist": trusted_host}
    with launch_firefox(profile_directory, preferences) as url:
        yield FirefoxPage(url)


class Meeting(contextlib.ExitStack):
    def __init__(self, cluster: Cluster, name: str) -> None:
        super().__init__()
        self.cluster = cluster
        self.name = name
        # Small pictures leave enough CPU time for several browsers on 2 cores.
        self.video_constraints = {"width": 320, "height": 180}

    def start_chromium(self, allows_devices: bool = True) -> ChromiumPage:
        return self.enter_context(contextlib.closing(ChromiumPage(allows_devices)))

    def start_browser(self, name: str, profile_directory: Path) -> MeetingPage:
        if name == "chromium":
            return self.start_chromium()
        return self.enter_context(start_firefox(profile_directory))

    def create_token(self, identity: str, *flags: str) -> str:
        return self.cluster.create_token(self.name, identity, *flags)

    def open_lobby(self, page: MeetingPage, identity: str, site: str = "site-0") -> None:
        url = self.cluster.get_gateway_url(f"{site}-gateway-0")
        page.open_url(f"{url}/#token={self.create_token(identity)}")
        page.run_script(OVERRIDE_CONSTRAINTS_SCRIPT, self.video_constraints)

    def join_call(
        self, page: MeetingPage, identity: str, site: str = "site-0", script: str = ""
    ) -> MeetingPage:
        """Runs `script` in the lobby."""
        self.open_lobby(page, identity, site)
        page.run_script(script)
        page.click_button("#join")
        page.wait_for_text("#grid", f"{identity} (you)")
        return page

    def join_sdk_members(self, count: int) -> list[listcast.Client]:
        context = self.enter_context(listcast.Context(self.cluster.cluster_file))
        tokens = [self.create_token(f"m{index}") for index in range(count)]
        clients = [listcast.Client(context, token) for token in tokens]
        for client in clients:
            client.join().wait()
        return clients
