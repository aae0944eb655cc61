"""Prints what real browsers report about a call on lossy and limited downlinks, as JSON lines.

The figures need an idle machine, so `make test` omits them. To compare two builds, alternate
LISTCAST_BUILD_DIRECTORY.

Usage: python3 -m pytest -qs tests/e2e/measure_call_quality.py [-k 'chromium and h264']
"""

import json
import math
import time
from typing import Any

import pytest

from home_call import HomeCall, HomePage
from meeting_page import INBOUND_STATISTICS_SCRIPT
from test_browser_media import call  # noqa: F401

WARMUP_SECONDS = 10
MEASUREMENT_SECONDS = 25
VIDEO_SENDERS = ("ann", "bob")
# The loss ratio and the bit rate of the receiver's downlink.
LINKS = {
    "clean": (0, math.inf),
    "loss_1": (0.01, math.inf),
    "loss_10": (0.1, math.inf),
    "limited": (0, 1.2e6),
}
# The page's own room would receive only the layers that its hidden tiles need.
CREATE_ROOM_SCRIPT = """
    window.testRoom = new room.constructor();
    testRoom.on("trackSubscribed", (track) => track.kind === "audio" && track.attach());"""
# The squares need the encoder's whole bit rate.
PUBLISH_VIDEO_SCRIPT = """
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
    const context = canvas.getContext("2d", { alpha: false });
    setInterval(() => {
        for (let index = 0; index < 15; ++index) {
            context.fillStyle = `hsl(${360 * Math.random()} 60% 50%)`;
            context.fillRect(640 * Math.random(), 360 * Math.random(), 32, 18);
        }
    }, 33);
    const [track] = canvas.captureStream().getTracks();
    room.localParticipant.publishTrack(track, { videoCodec: values[0] });"""


def read_statistics(page: HomePage) -> list[dict[str, Any]]:
    """The speech first, then each video."""
    tracks = [("cat", "microphone")] + [(sender, "camera") for sender in VIDEO_SENDERS]
    return [page.run_script(INBOUND_STATISTICS_SCRIPT, *track) for track in tracks]


@pytest.mark.parametrize("link", LINKS)
@pytest.mark.parametrize("pair", ["chromium_vp8", "chromium_h264", "firefox_vp8"])
def test_call_quality(call: HomeCall, pair: str, link: str) -> None:  # noqa: F811
    browser, codec = pair.split("_")
    call.start_ffmpeg("cat")
    receiver = call.open_page("dan", browser)
    receiver.run_script(CREATE_ROOM_SCRIPT)
    call.connect_page(receiver, "dan")
    for sender in VIDEO_SENDERS:
        call.join_call(sender).run_script(PUBLISH_VIDEO_SCRIPT, codec)
        receiver.wait_for_media(sender, "camera")
    receiver.link.downlink.loss_ratio, receiver.link.downlink.bits_per_second = LINKS[link]
    time.sleep(WARMUP_SECONDS)
    start = read_statistics(receiver)
    time.sleep(MEASUREMENT_SECONDS)
    end = read_statistics(receiver)

    def sum_increase(name: str, is_video: bool) -> float:
        indexes = range(1, len(end)) if is_video else [0]
        return float(sum(end[index][name] - start[index][name] for index in indexes))

    def get_buffer_delay_ms(is_video: bool) -> float:
        count = max(sum_increase("jitterBufferEmittedCount", is_video), 1)
        return 1000 * sum_increase("jitterBufferDelay", is_video) / count

    sample_count = max(sum_increase("totalSamplesReceived", False), 1)
    figures = {
        "freeze_count": sum_increase("freezeCount", True),
        "frames_per_second": sum_increase("framesDecoded", True) / MEASUREMENT_SECONDS,
        "video_kbps": sum_increase("bytesReceived", True) / 125 / MEASUREMENT_SECONDS,
        "video_buffer_ms": get_buffer_delay_ms(True),
        "audio_buffer_ms": get_buffer_delay_ms(False),
        "concealed_percent": 100 * sum_increase("concealedSamples", False) / sample_count,
    }
    rounded = {name: round(value, 2) for name, value in figures.items()}
    print("\n" + json.dumps({"pair": pair, "link": link, **rounded}))
