"""The counterpart of participant.cc, with the same arguments after the first."""

import json
import sys
import time

import listcast

WARMUP_SECONDS = 1
AUDIO_INTERVAL_SECONDS = 1 / 50
VIDEO_INTERVAL_SECONDS = 1 / 30
AUDIO_PAYLOAD = bytes(120)
VIDEO_PAYLOAD = bytes(1042)
PACKETS_PER_FRAME = 6

packet_count = 0
first_packet_time = 0.0


def count_packet(event: listcast.Event) -> None:
    global packet_count, first_packet_time
    if isinstance(event, listcast.Packet):
        packet_count += 1
        first_packet_time = first_packet_time or time.monotonic()


def send_media(client: listcast.Client, audio_track: int, video_track: int, seconds: int) -> None:
    audio_time = time.monotonic()
    video_time = audio_time + AUDIO_INTERVAL_SECONDS / 7
    end_time = audio_time + seconds
    while audio_time < end_time:
        time.sleep(max(0, min(audio_time, video_time) - time.monotonic()))
        if audio_time <= video_time:
            client.send(audio_track, AUDIO_PAYLOAD)
            audio_time += AUDIO_INTERVAL_SECONDS
            continue
        for index in range(1, PACKETS_PER_FRAME + 1):
            client.send(video_track, VIDEO_PAYLOAD, is_end_of_frame=index == PACKETS_PER_FRAME)
        video_time += VIDEO_INTERVAL_SECONDS


def run_participant(
    cluster_file: str, token: str, site: str, seconds: int, batch_interval_us: int
) -> None:
    start_time = time.monotonic()
    with listcast.Context(cluster_file, batch_interval=batch_interval_us / 1e6) as context:
        client = listcast.Client(context, token, site=site, on_event=count_packet)
        audio_track = client.publish_track(listcast.TrackKind.AUDIO)
        video_track = client.publish_track(listcast.TrackKind.VIDEO)
        client.join().wait()
        join_time = time.monotonic()

        send_media(client, audio_track, video_track, WARMUP_SECONDS)
        initial_packet_count, initial_cpu_time = packet_count, time.process_time()
        send_media(client, audio_track, video_track, seconds)
        result = {
            "cpu_percent": 100 * (time.process_time() - initial_cpu_time) / seconds,
            "packets_per_second": (packet_count - initial_packet_count) / seconds,
            "join_ms": 1000 * (join_time - start_time),
            "first_packet_ms": 1000 * (first_packet_time - start_time),
        }
        leave_time = time.monotonic()
        client.leave().wait()
        print(json.dumps({**result, "leave_ms": 1000 * (time.monotonic() - leave_time)}))


if __name__ == "__main__":
    run_participant(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]), int(sys.argv[5]))
