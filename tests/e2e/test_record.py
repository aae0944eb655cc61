"""`listcast record`, with senders whose picture flashes while their sound beeps."""

import contextlib
import json
import shutil
import signal
import subprocess
import time

import numpy
import pytest

from harness.local_cluster import LISTCAST, TIMEOUT_SECONDS, start_process, wait_until
from harness.participant import Participant
from known_issue import check_correct_behavior, mark_known_issue

ENCODERS = {
    "vp8": "-c:v libvpx -deadline realtime",
    "h264": "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p",
}
FRAME_RATE = 25
# Viewers notice about 100 ms.
MAX_SKEW_SECONDS = 0.05


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def start_sender(stack, cluster, directory, identity, codec, seconds, encoder_options=None):
    """Returns the member and its encoder. The first 0.2 s of each second are bright and loud."""
    token = cluster.create_token(directory.name, identity)
    arguments = ["--token", token, "--site=site-0", "--send=opus", f"--send={codec}"]
    member = stack.enter_context(Participant(cluster, directory / "sdp", *arguments))
    audio_port, video_port = (
        member.wait_for_event("input", codec=name)["port"] for name in ("opus", codec)
    )
    member.wait_for_event("transport", mode="relay")
    graph = (
        f"color=black:160x120:{FRAME_RATE}:{seconds},"
        "drawbox=c=white:t=fill:enable='lt(mod(t,1),0.2)'[out0];"
        f"aevalsrc='sin(3000*t)*lt(mod(t,1),0.2)':s=48000:n=960:d={seconds}[out1]"
    )
    # Otherwise each stream's sender reports count from the start of its own encoder.
    rtp_options = f"-start_time_realtime {time.time_ns() // 1000} -f rtp"
    encoder_options = encoder_options or ENCODERS[codec]
    outputs = f"""-map 0:a -c:a libopus -ac 2 {rtp_options} rtp://127.0.0.1:{audio_port}
        -map 0:v {encoder_options} -g 10 {rtp_options} rtp://127.0.0.1:{video_port}"""
    command = ["ffmpeg", "-v", "error", "-nostdin", "-re", "-f", "lavfi", "-i", graph]
    encoder = stack.enter_context(
        start_process([*command, *outputs.split()], stdout=subprocess.DEVNULL)
    )
    stack.callback(encoder.kill)
    return member, encoder


def start_recorder(stack, cluster, directory, *arguments):
    command = [LISTCAST, "record", "--json", "--call", directory.name, "-o", directory / "files"]
    recorder = stack.enter_context(start_process(
        [*command, *arguments], env=cluster.environment, stdout=subprocess.PIPE, text=True
    ))
    stack.callback(recorder.kill)
    assert json.loads(recorder.stdout.readline())["event"] == "joined"
    return recorder


def decode_file(path, *arguments):
    result = subprocess.run(["ffmpeg", "-v", "error", "-i", path, *arguments, "-"],
                            capture_output=True, check=True)
    assert b"rror" not in result.stderr
    return result.stdout


def find_onsets(levels, rate):
    """Returns the times at which `levels` rise after at least 0.3 s without a signal."""
    indexes = numpy.flatnonzero(levels)
    return indexes[1:][numpy.diff(indexes) > 0.3 * rate] / rate


def measure_file(path):
    """Returns the times of the beeps and of the flashes, as a player shows them."""
    samples = numpy.frombuffer(decode_file(path, "-ac", "1", "-ar", "8000", "-f", "s16le"), "<i2")
    picture_filter = "fps=100:start_time=0,scale=1:1,format=gray"
    pixels = numpy.frombuffer(decode_file(path, "-vf", picture_filter, "-f", "rawvideo"), "u1")
    return find_onsets(abs(samples) > 4000, 8000), find_onsets(pixels > 128, 100)


def count_aligned_beeps(beeps, flashes):
    skews = numpy.array([min(abs(flashes - beep)) for beep in beeps])
    # A beep lacks its flash where the picture waits for a keyframe, or is muted.
    assert not any((skews > MAX_SKEW_SECONDS) & (skews < 0.7)), (beeps, flashes)
    return sum(skews <= MAX_SKEW_SECONDS)


def test_file_stays_in_sync_across_a_mute_a_relay_failure_and_a_rejoin(
    own_cluster, stack, tmp_path
):
    cluster, call = own_cluster, tmp_path.name
    recorder = start_recorder(stack, cluster, tmp_path, "--site=site-1")
    ann, encoder = start_sender(stack, cluster, tmp_path, "ann", "vp8", 9)
    start_sender(stack, cluster, tmp_path, "../bob", "h264", 14)
    time.sleep(2)
    cluster.run_command("call", "mute", call, "ann")
    time.sleep(2.5)
    cluster.run_command("call", "unmute", call, "ann")
    members = cluster.run_json("call", "show", call)["members"]
    assert ann.find_events("roster")[-1]["members"] == ["ann", "../bob"]
    relays = {node["id"]: name for name, node in cluster.read_nodes("relay").items()}
    cluster.stop_node(relays[members[0]["relays"][0]], signal.SIGKILL)
    encoder.wait(TIMEOUT_SECONDS)
    ann.stop()
    start_sender(stack, cluster, tmp_path, "ann", "vp8", 4)[1].wait(TIMEOUT_SECONDS)
    cluster.run_command("call", "end", call)
    assert recorder.wait(TIMEOUT_SECONDS) == 0

    files = tmp_path / "files"
    assert sorted(path.name for path in files.iterdir()) == ["%2E.%2Fbob.mkv", "ann.mkv"]
    beeps, flashes = measure_file(files / "ann.mkv")
    assert count_aligned_beeps(beeps, flashes) >= 7
    assert max(numpy.diff(beeps)) > 2.5 and beeps[-1] > 11
    assert count_aligned_beeps(*measure_file(files / "%2E.%2Fbob.mkv")) >= 10


@pytest.mark.parametrize("codec", ENCODERS)
def test_killed_recorder_leaves_a_playable_file_with_a_late_stream(cluster, stack, tmp_path, codec):
    call, path = tmp_path.name, tmp_path / "files" / "ann.mkv"
    path.parent.mkdir()
    path.write_text("an earlier recording")
    start_sender(stack, cluster, tmp_path, "ann", codec, 20)
    # The file starts with the picture alone, and is copied when the sound begins.
    cluster.run_command("call", "mute", call, "ann")
    recorder = start_recorder(stack, cluster, tmp_path)
    new_path = path.with_name("ann~2.mkv")
    wait_until(lambda: new_path.exists() and new_path.stat().st_size > 0)
    cluster.run_command("call", "unmute", call, "ann")
    time.sleep(4.5)
    recorder.kill()
    recorder.wait()
    assert count_aligned_beeps(*measure_file(new_path)) >= 2
    assert path.read_text() == "an earlier recording"


def test_recorder_leaves_after_the_last_member_and_reports_a_full_disk(cluster, stack, tmp_path):
    recorder = start_recorder(stack, cluster, tmp_path, "--idle-timeout=0")
    ann, _ = start_sender(stack, cluster, tmp_path, "ann", "vp8", 20)
    limited = subprocess.run(
        ["prlimit", "--fsize=8000", LISTCAST, "record", "--call", tmp_path.name,
         "--identity=second",
         "-o", tmp_path / "limited"],
        env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS,
    )
    assert limited.returncode == 1 and "ann.mkv: File too large" in limited.stderr
    ann.stop()
    assert recorder.wait(TIMEOUT_SECONDS) == 0


def test_b_frames_keep_their_display_times_across_a_copy(cluster, stack, tmp_path):
    call, path = tmp_path.name, tmp_path / "files" / "ann.mkv"
    options = "-c:v libx264 -preset ultrafast -bf 2 -b_strategy 0 -threads 1 -pix_fmt yuv420p"
    start_sender(stack, cluster, tmp_path, "ann", "h264", 20, options)
    cluster.run_command("call", "mute", call, "ann")
    recorder = start_recorder(stack, cluster, tmp_path)
    wait_until(lambda: path.exists() and path.stat().st_size > 2000)
    cluster.run_command("call", "unmute", call, "ann")
    time.sleep(2)
    recorder.terminate()
    assert recorder.wait(TIMEOUT_SECONDS) == 0
    command = ["ffprobe", "-v", "error", "-show_entries", "frame=media_type,pts,pict_type"]
    result = subprocess.run([*command, "-of", "json", path], capture_output=True, check=True)
    frames = json.loads(result.stdout)["frames"]
    pictures = [frame for frame in frames if frame["media_type"] == "video"]
    assert len(pictures) < len(frames) and any(frame["pict_type"] == "B" for frame in pictures)
    # The decoder returns pictures in display order.
    intervals = numpy.diff([frame["pts"] for frame in pictures])
    assert numpy.mean(abs(intervals - 1000 / FRAME_RATE) <= 1) > 0.9, intervals


def test_failed_copy_is_removed_and_the_file_stays_playable(cluster, stack, tmp_path):
    call, path = tmp_path.name, tmp_path / "files" / "ann.mkv"
    start_sender(stack, cluster, tmp_path, "ann", "vp8", 20)
    cluster.run_command("call", "mute", call, "ann")
    recorder = start_recorder(stack, cluster, tmp_path)
    wait_until(lambda: path.exists() and path.stat().st_size > 0)
    path.with_name(".ann.mkv").symlink_to("/dev/full")
    cluster.run_command("call", "unmute", call, "ann")
    assert recorder.wait(TIMEOUT_SECONDS) == 1
    assert list(path.parent.iterdir()) == [path]
    assert decode_file(path, "-f", "rawvideo")


def test_recorder_fails_if_it_is_removed_without_the_backend(make_cluster, stack, tmp_path):
    """An expiry has the same result, but takes over a minute."""
    cluster = make_cluster(site_count=1, replica_count=1)
    cluster.start_all()
    recorder = start_recorder(stack, cluster, tmp_path)
    cluster.stop_node("site-0-directory-0")
    shutil.rmtree(cluster.get_data_directory("site-0-directory-0"))
    cluster.start_all()
    assert recorder.wait(TIMEOUT_SECONDS) == 1


def test_recorder_of_an_empty_call_exits(cluster, stack, tmp_path):
    assert start_recorder(stack, cluster, tmp_path, "--idle-timeout=1").wait(TIMEOUT_SECONDS) == 0


def test_failure_of_one_file_keeps_the_held_frames_of_the_others(cluster, stack, tmp_path):
    call, path = tmp_path.name, tmp_path / "files" / "ann.mkv"
    start_sender(stack, cluster, tmp_path, "ann", "vp8", 20)
    start_sender(stack, cluster, tmp_path, "bob", "vp8", 20)
    cluster.run_command("call", "mute", call, "ann")
    recorder = start_recorder(stack, cluster, tmp_path)
    wait_until(lambda: path.exists() and path.stat().st_size > 0)
    path.with_name(".ann.mkv").symlink_to("/dev/full")
    cluster.run_command("call", "unmute", call, "ann")
    # The copy fails once ann's first audio has been held for 1 s.
    min_end_time = time.time() + 1
    events = [json.loads(line) for line in recorder.stdout]
    assert recorder.wait(TIMEOUT_SECONDS) == 1
    file, = (event for event in events if event["event"] == "file" and event["identity"] == "bob")
    duration = len(decode_file(file["path"], "-ac", "1", "-ar", "8000", "-f", "u8")) / 8000
    assert file["start_time_ms"] / 1000 + duration > min_end_time - 0.3


def test_recorder_fails_if_a_video_has_no_keyframe(cluster, stack, tmp_path):
    options = ENCODERS["vp8"] + " -bsf:v noise=drop=key"
    recorder = start_recorder(stack, cluster, tmp_path)
    start_sender(stack, cluster, tmp_path, "ann", "vp8", 3, options)[1].wait(TIMEOUT_SECONDS)
    recorder.terminate()
    assert "no complete keyframe" in recorder.stdout.read()
    assert recorder.wait(TIMEOUT_SECONDS) == 1


@mark_known_issue("the recorder holds the last frames to put them in order")
def test_killed_recorder_has_written_its_last_second(cluster, stack, tmp_path):
    path = tmp_path / "files" / "ann.mkv"
    recorder = start_recorder(stack, cluster, tmp_path)
    _, encoder = start_sender(stack, cluster, tmp_path, "ann", "vp8", 3)
    assert encoder.wait(TIMEOUT_SECONDS) == 0
    recorder.kill()
    recorder.wait()
    sample_count = len(decode_file(path, "-map", "0:a", "-ac", "1", "-ar", "8000", "-f", "u8"))
    assert sample_count > 0
    check_correct_behavior(sample_count > 2.9 * 8000)
