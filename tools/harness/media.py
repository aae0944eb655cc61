"""Command lines of unmodified ffmpeg as the encoder, sender and decoder of a call."""

import subprocess
from pathlib import Path
from typing import NamedTuple, Optional, Union

Command = list[Union[str, Path]]

FFMPEG: Command = ["ffmpeg", "-nostdin", "-y", "-loglevel", "error"]
# Frame threads would keep the last frames inside the decoder.
_DECODER_OPTIONS: Command = ["-threads", "1"]
_HASH_OPTIONS: Command = [*"-map 0:a -map 0:v -fps_mode passthrough -f framemd5".split()]
_VIDEO_ENCODERS: dict[str, Command] = {
    "vp8": ["-c:v", "libvpx", "-deadline", "realtime", "-cpu-used", "8"],
    # A receiver has only the stream, so each keyframe must repeat the parameter sets.
    "h264": ["-c:v", "libx264", "-tune", "zerolatency", "-x264-params", "repeat-headers=1"],
}


class FrameHashes(NamedTuple):
    """The MD5 sum of each decoded frame, in order."""

    audio: list[str]
    video: list[str]


def encode_clip(clip: Path, video_codec: str, seconds: float, variant: int) -> None:
    """Encodes Opus and 1.5 Mbps of video. Each `variant` has other frames."""
    video = f"testsrc2=size=640x360:rate=30,hue=h={variant * 40},noise=alls=8:allf=t"
    audio = f"sine=frequency={220 * (variant + 2)}:beep_factor=3:sample_rate=48000"
    subprocess.run(
        [*FFMPEG, "-f", "lavfi", "-i", audio, "-f", "lavfi", "-i", video, "-t", str(seconds)]
        + ["-c:a", "libopus", "-ac", "2", "-b:a", "48k"]
        + [*_VIDEO_ENCODERS[video_codec], "-b:v", "1500k", "-g", "30", "-threads", "1", clip],
        check=True,
    )


def hash_clip(clip: Path) -> FrameHashes:
    # RTP does not carry the Opus pre-skip, so the reference keeps those samples too.
    command = [*FFMPEG, *_DECODER_OPTIONS, "-flags2", "+skip_manual", "-i", clip]
    return parse_hashes(subprocess.check_output([*command, *_HASH_OPTIONS, "-"], text=True))


def parse_hashes(text: str) -> FrameHashes:
    rows = [line.split(",") for line in text.splitlines() if not line.startswith("#")]
    audio, video = ([row[5].strip() for row in rows if row[0] == index] for index in "01")
    return FrameHashes(audio, video)


def build_send_command(
    clip: Path, ports: list[int], packet_size: Optional[int] = None, is_looping: bool = False
) -> Command:
    """Sends `clip` in real time to the audio and video `ports`.

    ffmpeg's default `packet_size` is 1,472 bytes.
    """
    command = [*FFMPEG, "-re", "-stream_loop", "-1" if is_looping else "0", "-i", clip]
    query = f"&pkt_size={packet_size}" if packet_size else ""
    for stream, port in zip(("0:a", "0:v"), ports):
        url = f"rtp://127.0.0.1:{port}?localaddr=127.0.0.1{query}"
        command += ["-map", stream, "-c", "copy", "-f", "rtp", url]
    return command


def build_decode_command(sdp_file: Path, hash_file: Path) -> Command:
    """Decodes until the bridge ends the streams."""
    return (
        [*FFMPEG, *_DECODER_OPTIONS, "-protocol_whitelist", "file,udp,rtp"]
        + ["-localaddr", "127.0.0.1", "-buffer_size", "4000000", "-listen_timeout", "60"]
        + ["-i", sdp_file, *_HASH_OPTIONS, hash_file]
    )
