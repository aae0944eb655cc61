"""A call of `listcast join` processes that ffmpeg feeds and decodes."""

import contextlib
import socket
import subprocess
import time
from pathlib import Path
from typing import Any, Iterable, Optional

from . import media
from .local_cluster import TIMEOUT_SECONDS, Cluster, start_process, wait_until
from .participant import Participant

# How long the last packet of a stream is given to cross the overlay.
DELIVERY_SECONDS = 1


def read_receive_queues() -> dict[int, int]:
    """Returns the bytes that wait in each UDP socket bound to 127.0.0.1, by port."""
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    loopback = f"{socket.htonl(socket.INADDR_LOOPBACK):08X}:"
    return {
        int(row[1].removeprefix(loopback), 16): int(row[4].split(":")[1], 16)
        for row in rows
        if row[1].startswith(loopback)
    }


class BridgedCall(contextlib.ExitStack):
    """`sites` maps each identity to its site. `senders` publish Opus and `video_codec`."""

    def __init__(
        self,
        cluster: Cluster,
        directory: Path,
        sites: dict[str, str],
        senders: Iterable[str],
        video_codec: str = "vp8",
    ) -> None:
        super().__init__()
        self.name = directory.name
        self.directory = directory
        self.senders = list(senders)
        self.codecs = ("opus", video_codec)
        self.flows = [
            (sender, receiver)
            for sender in self.senders
            for receiver in sites
            if sender != receiver
        ]
        self.members: dict[str, Participant] = {}
        self._decoders: list[subprocess.Popen[Any]] = []
        for identity, site in sites.items():
            arguments = ["--token", cluster.create_token(self.name, identity), "--site", site]
            if identity in self.senders:
                arguments += [f"--send={codec}" for codec in self.codecs]
            self.members[identity] = self.enter_context(
                Participant(cluster, directory / identity, *arguments)
            )
        # An output event shows that the sender knows the receiver, and that a path joins them.
        self._output_ports = {
            port for flow in self.flows for port in self.get_output_ports(*flow)
        }

    def get_input_ports(self, sender: str) -> list[int]:
        """Returns the audio port and the video port."""
        member = self.members[sender]
        return [member.wait_for_event("input", codec=codec)["port"] for codec in self.codecs]

    def get_output_ports(self, sender: str, receiver: str) -> list[int]:
        """Returns the audio port and the video port."""
        return [
            self.members[receiver].wait_for_event("output", identity=sender, codec=codec)["port"]
            for codec in self.codecs
        ]

    def start_tool(self, command: media.Command) -> subprocess.Popen[Any]:
        """Starts a process that does not outlive the call."""
        process = self.enter_context(start_process(command, stdout=subprocess.DEVNULL))
        self.callback(process.kill)
        return process

    def start_decoders(self) -> None:
        """Starts one ffmpeg per flow on its SDP file, and waits until all listen."""
        for sender, receiver in self.flows:
            sdp_file = self.directory / receiver / f"{sender}.sdp"
            command = media.build_decode_command(sdp_file, sdp_file.with_suffix(".md5"))
            self._decoders.append(self.start_tool(command))
        self.wait_until_listening()

    def wait_until_listening(self) -> None:
        wait_until(lambda: self._output_ports <= read_receive_queues().keys())

    def send_clips(self, clips: dict[str, Path], packet_size: Optional[int] = None) -> None:
        """Sends each sender's clip with ffmpeg, all at once."""
        self.run_senders(
            media.build_send_command(clip, self.get_input_ports(sender), packet_size)
            for sender, clip in clips.items()
        )

    def run_senders(self, commands: Iterable[media.Command]) -> None:
        """Runs `commands` together, and waits until the receivers have read what they sent."""
        for process in [self.start_tool(command) for command in commands]:
            exit_code = process.wait(TIMEOUT_SECONDS)
            assert exit_code == 0, f"{process.args!r} exited with code {exit_code}"
        time.sleep(DELIVERY_SECONDS)
        wait_until(lambda: not any(map(read_receive_queues().get, self._output_ports)))

    def stop_members(self) -> dict[str, dict[str, Any]]:
        """Ends the call, which ends the decoders. Returns each member's summary event."""
        exit_codes = {identity: member.stop() for identity, member in self.members.items()}
        assert not any(exit_codes.values()), f"the bridges exited with {exit_codes}"
        return {name: member.wait_for_event("summary") for name, member in self.members.items()}

    def read_decoded_frames(self) -> dict[tuple[str, str], media.FrameHashes]:
        """Returns the frames of each (sender, receiver) flow. Call it after stop_members."""
        for process in self._decoders:
            process.wait(TIMEOUT_SECONDS)
        return {
            (sender, receiver): media.parse_hashes(
                (self.directory / receiver / f"{sender}.md5").read_text()
            )
            for sender, receiver in self.flows
        }
