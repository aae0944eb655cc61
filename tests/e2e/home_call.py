"""A call of browsers behind home links, in network namespaces."""

import contextlib
import subprocess
import time
from pathlib import Path
from typing import Any, Optional

from harness import media
from harness.bridged_call import BridgedCall
from harness.home_link import HomeLink
from harness.local_cluster import Cluster
from harness.network_namespace import NetworkNamespace
from meeting_page import INBOUND_STATISTICS_SCRIPT, ChromiumPage, MeetingPage, start_firefox

GATEWAY = "site-0-gateway-0"
GATEWAY_HOST = "10.0.0.4"
CONNECT_SCRIPT = """
    window.connections = [];
    window.RTCPeerConnection = class extends RTCPeerConnection {
        constructor(configuration) {
            super(configuration);
            connections.push(this);
        }
    };
    // The page still shows its lobby, so its tiles are invisible.
    const preference = { enabled: true, maxLayer: 255 };
    room.on("participantConnected", (participant) => participant.setVideoPreference(preference));
    await room.connect(location.origin, values[0]).catch(({ code, message }) => {
        throw new Error(`${code}: ${message}`);
    });"""
SPEECH = "flite=voice=slt:text=we were all away on a long journey in a yellow van and our year"


class HomePage(MeetingPage):
    """A page whose browser, with its WebDriver port, is behind `link`."""

    def __init__(self, page: MeetingPage, link: HomeLink) -> None:
        self._page = page
        self.link = link

    def open_url(self, url: str) -> None:
        with self.link.namespace.enter():
            self._page.open_url(url)

    def evaluate_promise(self, expression: str) -> str:
        with self.link.namespace.enter():
            return self._page.evaluate_promise(expression)

    def measure_concealment(self, identity: str) -> float:
        """Returns the concealed share of the next 5 s of audio, or 1 if few packets arrive."""
        start = self.run_script(INBOUND_STATISTICS_SCRIPT, identity, "microphone")
        time.sleep(5)
        end = self.run_script(INBOUND_STATISTICS_SCRIPT, identity, "microphone")
        concealed_count, total_count, packet_count = (
            end[name] - start[name]
            for name in ("concealedSamples", "totalSamplesReceived", "packetsReceived")
        )
        print(f"{concealed_count} of {total_count} samples concealed, {packet_count} packets")
        return concealed_count / total_count if packet_count > 150 else 1


class HomeCall(contextlib.ExitStack):
    def __init__(self, cluster: Cluster, servers: NetworkNamespace, directory: Path) -> None:
        super().__init__()
        self.cluster = cluster
        self.directory = directory
        self._servers = servers
        self._link_count = 0

    def join_call(self, identity: str, browser: str = "chromium") -> HomePage:
        page = self.open_page(identity, browser)
        self.connect_page(page, identity)
        return page

    def connect_page(self, page: HomePage, identity: str) -> None:
        page.run_script(CONNECT_SCRIPT, self.cluster.create_token(self.directory.name, identity))

    def open_page(self, identity: str, browser: str = "chromium") -> HomePage:
        self._link_count += 1
        link = self.enter_context(contextlib.closing(HomeLink(self._servers, self._link_count)))
        url = self.cluster.get_gateway_url(GATEWAY)
        with link.namespace.enter():
            if browser == "firefox":
                page = self.enter_context(start_firefox(self.directory / identity, GATEWAY_HOST))
            else:
                page = ChromiumPage(trusted_url=url)
                self.callback(link.namespace.enter()(page.close))
        home_page = HomePage(page, link)
        home_page.open_url(url)
        return home_page

    def start_ffmpeg(self, identity: str, video_codec: Optional[str] = None) -> None:
        """Adds a member that sends speech, or a tone and video in packets of 1,472 bytes."""
        clip = self.directory / "clip.mkv"
        sites = {identity: "site-0"}
        bridged_call = self.enter_context(
            BridgedCall(self.cluster, self.directory, sites, sites, video_codec or "vp8")
        )
        ports = bridged_call.get_input_ports(identity)
        if video_codec:
            media.encode_clip(clip, video_codec, 2, 0)
        else:
            options = "-ss 0.3 -t 3 -c:a libopus -ar 48000".split()
            subprocess.run([*media.FFMPEG, "-f", "lavfi", "-i", SPEECH, *options, clip], check=True)
            ports.pop()
        bridged_call.start_tool(media.build_send_command(clip, ports, 1472, is_looping=True))


def start_home_call(
    servers: NetworkNamespace, make_cluster: Any, directory: Path, gateway_count: int = 1
) -> HomeCall:
    hosts = [f"10.0.0.{index}" for index in range(1, 4 + gateway_count)]
    for host in hosts:
        servers.run_command(f"ip address add {host} dev lo")
    counts = {"site_count": 1, "relays_per_site": 1, "replica_count": 1}
    cluster = make_cluster(**counts, gateways_per_site=gateway_count, host_addresses=hosts)
    cluster.start_all()
    return HomeCall(cluster, servers, directory)
