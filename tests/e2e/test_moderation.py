"""LiveKit's server SDK moderates livekit-client and our page, while `listcast record` runs."""

import json
import signal
import subprocess
import time

import pytest

from harness.local_cluster import LISTCAST, Cluster, start_process, wait_until
from livekit_clients import LiveKitMeeting


@pytest.fixture(scope="module")
def call(tmp_path_factory, livekit_packages):
    with Cluster(tmp_path_factory.mktemp("cluster"), site_count=2, gateways_per_site=1) as cluster:
        cluster.start_all()
        with LiveKitMeeting(cluster, "standup", livekit_packages) as meeting:
            meeting.pat = meeting.join_call(meeting.start_chromium(), "pat", "site-1")
            meeting.ann = meeting.start_browser_client()
            meeting.ann.connect_room(meeting.get_url(), meeting.create_livekit_token("ann"))
            meeting.ann.publish_media()
            meeting.backend = meeting.start_node_client()
            meeting.backend.run_script(
                "globalThis.rooms = new serverSdk.RoomServiceClient(...values)",
                meeting.get_url(), str(meeting.key["id"]), meeting.key["secret"],
            )
            meeting.ann.wait_for_media("pat")
            meeting.pat.wait_for_media("ann")
            yield meeting


def call_service(call, method, *arguments):
    call.backend.run_script("await rooms[values[0]]('standup', ...values[1])", method, arguments)


def set_microphone_muted(call, identity, is_muted):
    call.backend.run_script(
        """const { tracks } = await rooms.getParticipant("standup", values[0]);
        const { sid } = tracks.find(({ source }) => source === serverSdk.TrackSource.MICROPHONE);
        await rooms.mutePublishedTrack("standup", values[0], sid, values[1]);""",
        identity, is_muted,
    )


def test_recorder_stays_unseen_and_its_files_decode(call, tmp_path):
    command = [LISTCAST, "record", "--call=standup", f"-o{tmp_path}"]
    with start_process(command, env=call.cluster.environment) as recorder:
        files = [tmp_path / "ann.mkv", tmp_path / "pat.mkv"]
        wait_until(lambda: all(file.exists() and file.stat().st_size > 50_000 for file in files))
        for client in (call.ann, call.pat):
            assert client.run_script("return room.remoteParticipants.size") == 1
        recorder.send_signal(signal.SIGINT)
    assert recorder.returncode == 0
    for file in files:
        command = ["ffprobe", "-v", "error", "-count_frames", "-show_streams", "-of", "json", file]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        counts = {stream["codec_type"]: int(stream["nb_read_frames"])
                  for stream in json.loads(result.stdout)["streams"]}
        assert counts["audio"] >= 10 and counts["video"] >= 10 and result.stderr == ""


def test_both_clients_see_profiles_and_room_metadata(call):
    call_service(call, "updateRoomMetadata", "büdget")
    for identity in ("ann", "pat"):
        call_service(call, "updateParticipant", identity, {"name": "Zoë", "attributes": {"a": "1"}})
    for client, profile in ((call.ann, "member"), (call.pat, "member.profile")):
        client.wait_for_script(f"""return room.metadata === "büdget" &&
            [room.localParticipant, ...room.remoteParticipants.values()].every(
                (member) => {profile}.name === "Zoë" && {profile}.attributes.a === "1")""")


def test_page_updates_its_profile_in_order_once_it_has_the_grant(call):
    script = """const updates = values.map((update) => room.localParticipant.updateProfile(update));
        return Promise.all(updates.map((result) => result.catch(({ code }) => code)));"""
    assert call.pat.run_script(script, {"name": "Pat"}) == ["permission_denied"]
    call.cluster.run_command("call", "update-member", "standup", "pat", "--update-profile=true")
    updates = [{"attributes": {"hand": "1"}}, {"name": 5}, {"name": "n" * 257},
               {"attributes": {"hand": "2"}}]
    expected = [None, "invalid_message", "invalid_argument", None]
    wait_until(lambda: call.pat.run_script(script, *updates) == expected)
    call.ann.wait_for_script("return room.remoteParticipants.get('pat').attributes.hand === '2'")


def test_text_that_is_cut_inside_an_emoji_blocks_no_message_or_update(call):
    call.cluster.run_command("call", "update-member", "standup", "pat", "--update-profile=true")
    cut_text, expected = "\\ud83d 😀 \ud83d", "\\ud83d 😀 \ufffd"
    call.pat.run_script(
        """for (const topic of [values[0], "next"])
            room.localParticipant.sendData(Uint8Array.of(65), { topic });
        room.localParticipant.updateProfile({ attributes: { [values[0]]: values[0] } });""",
        cut_text,
    )
    wait_until(lambda: call.ann.list_texts("pat", "next"))
    assert call.ann.list_texts("pat", expected) == ["A"]
    script = "return room.remoteParticipants.get('pat').attributes[values[0]] === values[0]"
    call.ann.wait_for_script(script, expected)


def test_backend_message_reaches_both_clients(call):
    call.pat.run_script("room.on('dataReceived', (message) => (window.received = message))")
    call.backend.run_script("await rooms.sendData('standup', Uint8Array.of(65), 0, {topic: 't'})")
    assert wait_until(lambda: call.ann.list_texts("", "t")) == ["A"]
    call.pat.wait_for_script("return window.received?.payload[0] === 65 && !received.identity")


def test_client_that_unmutes_itself_is_not_heard(call):
    # This receiver shares the sender's gateway, and pat does not.
    ned = call.start_node_client()
    ned.connect_room(call.get_url(), call.create_livekit_token("ned"))
    ned.wait_for_media("ann", "audio")
    set_microphone_muted(call, "ann", True)
    deadline = time.time() + 2
    call.ann.wait_for_script("return !room.localParticipant.isMicrophoneEnabled")
    call.ann.run_script("await room.localParticipant.setMicrophoneEnabled(true)")
    call.pat.wait_for_script(
        "return room.remoteParticipants.get('ann').mutedSources.includes('microphone')"
    )
    time.sleep(max(0, deadline - time.time()))
    packet_count = call.pat.read_statistic("ann", "microphone", "packetsReceived")
    call.pat.wait_for_media("ann", "camera")
    # The fake microphone beeps once per second.
    wait_until(lambda: ned.list_media_times("ann", "video", deadline + 1.2))
    assert ned.list_media_times("ann", "audio", deadline) == []
    assert call.pat.read_statistic("ann", "microphone", "packetsReceived") == packet_count
    set_microphone_muted(call, "ann", False)
    call.ann.run_script("await room.localParticipant.setMicrophoneEnabled(true)")
    call.pat.wait_for_media("ann", "microphone")


def test_page_is_muted_and_unmuted(call):
    set_microphone_muted(call, "pat", True)
    call.pat.wait_for_script("return room.localParticipant.mutedSources.includes('microphone')")
    call.ann.wait_for_script("return !room.remoteParticipants.get('pat').isMicrophoneEnabled")
    set_microphone_muted(call, "pat", False)
    call.pat.click_button("#microphone")
    call.ann.wait_for_script("return room.remoteParticipants.get('pat').isMicrophoneEnabled")
    call.ann.wait_for_media("pat", "audio")


def test_lifted_mute_turns_on_no_device_of_a_livekit_client(call):
    count_script = """const { isMicrophoneEnabled, isCameraEnabled } = room.localParticipant;
        return isMicrophoneEnabled + isCameraEnabled === values[0]"""
    call.ann.wait_for_script(count_script, 2)
    call.cluster.run_command("call", "mute", "standup", "ann", "--sources=microphone,camera")
    call.ann.wait_for_script(count_script, 0)
    call.cluster.run_command("call", "unmute", "standup", "ann", "--sources=microphone,camera")
    call.pat.wait_for_script("return room.remoteParticipants.get('ann').mutedSources.length === 0")
    time.sleep(1)
    assert call.ann.run_script(count_script, 0)
    assert call.pat.run_script(
        "return [...room.remoteParticipants.get('ann').tracks.values()].every((t) => t.isMuted)"
    )


def test_lost_grant_unpublishes_and_removal_disconnects(call):
    call_service(call, "updateParticipant", "ann", {"permission": {"canSubscribe": True}})
    call.ann.wait_for_script("return room.localParticipant.trackPublications.size === 0")
    call.pat.wait_for_script("return room.remoteParticipants.get('ann').tracks.size === 0")
    call_service(call, "removeParticipant", "ann")
    reason = call.ann.run_script("return livekit.DisconnectReason.PARTICIPANT_REMOVED")
    assert wait_until(lambda: call.ann.list_events("disconnected")) == [[reason]]
