"""LiveKit's unmodified SDKs and Listcast's own clients in one call (docs/livekit.md)."""

import json
import random
import shutil
import time

import listcast
import pytest

from harness.local_cluster import Cluster, wait_until
from livekit_clients import BrowserClient, LiveKitMeeting, ScriptError
from meeting_page import start_firefox
from test_browser_formats import HAS_ONLY_LEFT_CHANNEL_SCRIPT, PUBLISH_STEREO_SCRIPT

LARGE_TEXT = "x" * 15_000


@pytest.fixture(scope="module")
def call(tmp_path_factory, livekit_packages):
    """livekit-client (ann), the React components (rex), rtc-node (ned) and our page (pat)."""
    directory = tmp_path_factory.mktemp("cluster")
    with Cluster(directory, site_count=2, gateways_per_site=1) as cluster:
        cluster.start_all()
        with LiveKitMeeting(cluster, "standup", livekit_packages) as meeting:
            meeting.pat = meeting.join_call(meeting.start_chromium(), "pat", "site-1")
            meeting.ann = meeting.start_browser_client()
            token = meeting.create_livekit_token("ann", {"name": "Ann"}, canUpdateOwnMetadata=True)
            meeting.ann.connect_room(meeting.get_url(), token)
            meeting.ann.publish_media()
            meeting.ned = meeting.start_node_client()
            meeting.ned.connect_room(meeting.get_url("site-1"), meeting.create_livekit_token("ned"))
            meeting.ned.publish_media()
            meeting.rex = meeting.start_browser_client(dynacast=True)
            token = meeting.create_livekit_token("rex")
            meeting.rex.run_script("renderConference(...values)", meeting.get_url(), token)
            yield meeting


def test_everyone_receives_everyone(call):
    identities = {"ann", "ned", "pat", "rex"}
    for receiver in identities:
        for sender in identities - {receiver}:
            getattr(call, receiver).wait_for_media(sender)
    call.rex.wait_for_script(
        "return [...document.querySelectorAll('video')].some((video) => video.currentTime > 0)"
    )
    assert ["tone", "ned"] in call.ann.list_events("trackPublished")


SEND_OWN_DATA_SCRIPT = """
    const send = (text) =>
        room.localParticipant.sendData(new TextEncoder().encode(text), values[1]);
    return Promise.all(values[0].map(send));"""
RECORD_OWN_DATA_SCRIPT = """
    if (!window.received) room.on("dataReceived", ({ identity, topic, payload }) =>
        received.push([identity, topic, new TextDecoder().decode(payload)]));
    window.received = [];"""


def list_own_texts(page, identity, topic):
    messages = page.run_script("return received")
    return [text for *source, text in messages if source == [identity, topic]]


def test_reliable_data_arrives_in_order_between_all_kinds_of_client(call):
    (bot,) = call.join_sdk_members(1)
    call.pat.run_script(RECORD_OWN_DATA_SCRIPT)
    for client in (call.ann, call.ned):
        wait_until(lambda: ["m0"] in client.list_events("participantConnected"))
    call.pat.wait_for_script("return room.remoteParticipants.has('m0')")
    texts = [LARGE_TEXT if index % 10 == 0 else f"é{index}" for index in range(30)]
    for text in texts:
        bot.send_data(text.encode(), topic="t")
    call.ann.publish_texts(texts, topic="t")
    call.ned.publish_texts(texts, topic="t")
    receipts = call.pat.run_script(SEND_OWN_DATA_SCRIPT, texts, {"topic": "t"})
    assert receipts == [{"unconfirmed": []}] * len(texts)

    received = {}
    for _ in range(3 * len(texts)):
        message = bot.read_event(listcast.DataMessage, timeout=20)
        received.setdefault(message.sender_identity, []).append(message.payload.decode())
    assert received == {"ann": texts, "ned": texts, "pat": texts}
    for sender in ("ann", "ned", "pat", "m0"):
        for receiver in {"ann", "ned"} - {sender}:
            wait_until(lambda: getattr(call, receiver).list_texts(sender, "t") == texts)
        wait_until(lambda: sender == "pat" or list_own_texts(call.pat, sender, "t") == texts)
    bot.leave().wait()
    wait_until(lambda: call.ann.list_events("participantDisconnected")[-1:] == [["m0", None]])


def test_lossy_data_reaches_only_its_recipients_and_a_failure_is_reported(call):
    call.ann.publish_texts(["psst"], topic="private", reliable=False, destinationIdentities=["ned"])
    wait_until(lambda: call.ned.list_texts("ann", "private") == ["psst"])
    call.ann.publish_texts(["hello"], topic="private", destinationIdentities=["nobody"])
    (failure,) = wait_until(lambda: call.ann.list_texts("", "listcast.data_failure"))
    assert json.loads(failure)["recipients"] == ["nobody"]
    assert call.rex.list_texts("ann", "private") == []


def test_streams_and_rpc_work_between_sdks(call):
    call.ned.run_script(
        """room.localParticipant.registerRpcMethod("add", async ({ payload }) => payload + "!");
        room.registerTextStreamHandler("file", async (reader) => {
            globalThis.streamedText = await reader.readAll();
        });"""
    )
    request = {"destinationIdentity": "ned", "method": "add", "payload": "hi"}
    reply = call.ann.run_script("return room.localParticipant.performRpc(values[0])", request)
    assert reply == "hi!"
    text = random.Random(1).randbytes(50_000).hex()
    call.ann.run_script("await room.localParticipant.sendText(values[0], { topic: 'file' })", text)
    assert call.ned.wait_for_script("return globalThis.streamedText") == text


def test_chat_of_the_react_components_reaches_our_page_and_back(call):
    call.rex.wait_for_script("return document.querySelector('.lk-chat-form-input') !== null")
    call.rex.run_script(
        """document.querySelector(".lk-chat-form-input").value = "from rex";
        document.querySelector(".lk-chat-form").requestSubmit();"""
    )
    call.pat.wait_for_text("#messages", "from rex")
    receipt = call.pat.run_script("return room.localParticipant.sendText('from pat')")
    assert receipt == {"undelivered": []}
    call.ned.run_script("await room.localParticipant.sendText('from ned', { topic: 'lk.chat' })")
    script = "return document.querySelector('.lk-chat-messages').textContent.includes(values[0])"
    for text in ("from pat", "from ned"):
        call.rex.wait_for_script(script, text)


def test_mute_and_new_publication_reach_everyone(call):
    call.ann.run_script("await room.localParticipant.setMicrophoneEnabled(false)")
    wait_until(lambda: call.ned.list_events("trackMuted"))
    tracks = "[...room.remoteParticipants.get('ann').tracks.values()]"
    call.pat.wait_for_script(f"return {tracks}.some((track) => track.isMuted)")
    call.ann.run_script(
        """const participant = room.localParticipant;
        await participant.setMicrophoneEnabled(true);
        await participant.unpublishTrack(participant.getTrackPublication("camera").track);
        await participant.setCameraEnabled(true, undefined, { videoCodec: "h264" });"""
    )
    for receiver in (call.ned, call.rex, call.pat):
        receiver.wait_for_media("ann")
    assert call.pat.read_statistic("ann", "camera", "mimeType") == "video/H264"


def test_track_that_is_published_again_reaches_the_others(call):
    """Its earlier sender keeps the track's id, so the offer names it differently."""
    count = len(call.ann.list_events("trackPublished"))
    call.ned.run_script(
        """const participant = room.localParticipant;
        const [{ sid, track, source }] = participant.trackPublications.values();
        await participant.unpublishTrack(sid, false);
        await participant.publishTrack(track, new livekit.TrackPublishOptions({ source }));"""
    )
    wait_until(lambda: len(call.ann.list_events("trackPublished")) > count)
    call.ann.wait_for_media("ned")


def test_rtc_node_is_seen_again_after_the_backends_mute(call):
    call.cluster.run_command("call", "mute", call.name, "ned", "--sources", "camera")
    call.ned.wait_for_script(
        "return [...room.localParticipant.trackPublications.values()].some(({ muted }) => muted)"
    )
    call.cluster.run_command("call", "unmute", call.name, "ned", "--sources", "camera")
    call.ann.wait_for_media("ned")


def test_track_settings_select_a_layer_and_subscriptions_end_and_return(call):
    camera = "room.remoteParticipants.get('rex').getTrackPublication('camera')"
    read_height = f"return (await {camera}.track.getReceiverStats())?.frameHeight === values[0]"
    for quality, height in ((0, 180), (2, 360)):
        call.ann.run_script(f"{camera}.setVideoQuality(values[0])", quality)
        call.ann.wait_for_script(read_height, height)
    publications = "room.remoteParticipants.get('rex').trackPublications"
    for client in (call.ann, call.ned):
        client.run_script(f"{publications}.forEach((entry) => entry.setSubscribed(false))")
        wait_until(lambda: time.time() - client.list_media_times("rex", "video")[-1] > 0.5)
        client.run_script(f"{publications}.forEach((entry) => entry.setSubscribed(true))")
        client.wait_for_media("rex")


def test_unwatched_layers_stop_and_return(call):
    script = """const { sender } = room.localParticipant.getTrackPublication("camera").track;
        return sender.getParameters().encodings.map(({ active }) => active).join() === values[0]"""
    rex = "room.remoteParticipants.get('rex')"
    for limit, expected in ((0, "true,false"), (2, "true,true")):
        call.pat.run_script(f"{rex}.setVideoPreference({{ maxLayer: values[0] }})", limit)
        for client in (call.ann, call.ned):
            client.run_script(
                f"""const camera = [...{rex}.trackPublications.values()].find(({{ source }}) =>
                    source === "camera" || source === 1);
                camera.setVideoQuality ? camera.setVideoQuality(values[0])
                    : camera.setSubscribed(values[0] > 0);""",
                limit,
            )
        call.rex.wait_for_script(script, expected)


def test_names_attributes_speakers_and_quality_are_reported(call):
    ann = "room.remoteParticipants.get('ann')"
    assert call.ned.run_script(f"return {ann}.name") == "Ann"
    call.ann.run_script(
        """await room.localParticipant.setName("Änn");
        await room.localParticipant.setAttributes({ hand: "raised" });"""
    )
    call.ned.wait_for_script(f"return {ann}.name === 'Änn' && {ann}.attributes.hand === 'raised'")
    with pytest.raises(ScriptError, match="profile"):
        call.rex.run_script("await room.localParticipant.setName('Rex')")
    call.ann.wait_for_script("return room.remoteParticipants.get('ned').isSpeaking")
    call.rex.wait_for_script(f"return ['good', 'excellent'].includes({ann}.connectionQuality)")


@pytest.mark.parametrize("scenario", ["signal-reconnect", "full-reconnect"])
def test_reconnection_to_the_same_gateway(call, scenario):
    count = len(call.ann.list_events("reconnected"))
    call.ann.run_script("await room.simulateScenario(values[0])", scenario)
    wait_until(lambda: len(call.ann.list_events("reconnected")) > count)
    call.ann.wait_for_media("ned")
    call.ned.wait_for_media("ann")
    call.ann.publish_texts(["back"], topic=scenario)
    wait_until(lambda: call.ned.list_texts("ann", scenario) == ["back"])


def test_firefox_joins_and_keeps_its_connection_when_it_reconnects(call, tmp_path):
    with start_firefox(tmp_path / "profile") as page:
        fay = BrowserClient(page, call.page_url)
        fay.connect_room(call.get_url("site-1"), call.create_livekit_token("fay"))
        fay.publish_media()
        fay.wait_for_media("ned")
        call.ned.wait_for_media("fay", "video")
        fay.run_script("window.firstConnection = room.engine.pcManager")
        fay.run_script("await room.simulateScenario('signal-reconnect')")
        wait_until(lambda: fay.list_events("reconnected"))
        assert fay.run_script("return room.engine.pcManager === firstConnection")
        fay.wait_for_media("ned")
        call.ned.wait_for_media("fay", "video")
        call.ned.publish_texts(["welcome"], topic="firefox")
        wait_until(lambda: fay.list_texts("ned", "firefox") == ["welcome"])
        fay.publish_texts(["back"], topic="firefox")
        wait_until(lambda: call.ned.list_texts("fay", "firefox") == ["back"])
        fay.run_script("await room.disconnect()")


def test_version_1_of_the_browser_sdk_joins_and_reconnects(call):
    """It has protocol 11 and two peer connections, and does not number its packets."""
    old = call.start_browser_client(isVersion1=True)
    old.connect_room(call.get_url(), call.create_livekit_token("old"))
    old.publish_media()
    send_to_ned = """const destination = [room.getParticipantByIdentity("ned").sid];
        const payload = new TextEncoder().encode(values[0]);
        await room.localParticipant.publishData(payload, 0, { destination, topic: "v1" });"""
    for count, text in enumerate(("first", "second"), 1):
        if count > 1:
            old.run_script("await room.simulateScenario('signal-reconnect')")
        old.run_script(send_to_ned, text)
        for sender in ("ned", "pat"):
            old.wait_for_media(sender)
        call.pat.wait_for_media("old")
        call.ned.publish_texts([text], topic="v1")
        wait_until(lambda: len(old.list_texts("ned", "v1")) == count)
    wait_until(lambda: call.ned.list_texts("old", "v1") == ["first", "second"])
    assert call.ann.list_texts("old", "v1") == []
    assert ["old", None] not in call.ann.list_events("participantDisconnected")
    old.run_script("await room.disconnect()")


def test_encrypted_screen_and_camera_follow_their_elements(call):
    """It ends the membership of both browsers in the shared call."""
    worker = call.packages / "node_modules/livekit-client/dist/livekit-client.e2ee.worker.js"
    shutil.copy(worker, call.cluster.directory / "livekit-page" / "worker.js")
    for identity in ("ann", "rex"):
        client = getattr(call, identity)
        client.run_script(
            """await room.disconnect();
            const keyProvider = new livekit.ExternalE2EEKeyProvider();
            const encryption = { keyProvider, worker: new Worker("worker.js") };
            createRoom({ encryption, adaptiveStream: values[0] });
            await keyProvider.setKey("passphrase");
            await room.setE2EEEnabled(true);""",
            identity == "ann",
        )
        client.connect_room(call.get_url(), call.create_livekit_token(identity, room="secret"))
    call.rex.publish_media()
    call.rex.publish_texts(["encrypted"], topic="e2ee")
    wait_until(lambda: call.ann.list_texts("rex", "e2ee") == ["encrypted"])
    call.ann.wait_for_media("rex", "audio")
    show_track = """
        const track = room.remoteParticipants.get("rex").getTrackPublication(values[0])?.track;
        if (!track) return false;
        const element = track.attachedElements[0] ?? track.attach();
        element.style = `position: fixed; top: 0; width: ${values[1] * 16 / 9}px`;
        document.body.append(element);
        return (await track.getReceiverStats())?.frameHeight;"""
    for size, height in ((90, 180), (360, 360)):
        wait_until(lambda: call.ann.run_script(show_track, "camera", size) == height)
    call.rex.run_script("await room.localParticipant.setScreenShareEnabled(true)")
    call.ann.wait_for_script(show_track, "screen_share", 90)


FORCE_STEREO_SCRIPT = PUBLISH_STEREO_SCRIPT.replace(
    'source: "music"', 'name: "music", forceStereo: true'
)
# Makes the script for our own client find LiveKit's track.
ALIAS_TRACK_SCRIPT = """
    const sender = room.remoteParticipants.get(values[0]);
    const [publication] = sender?.trackPublications.values() ?? [];
    if (!publication?.track) return false;
    sender.tracks = [Object.assign(publication.track, { source: "music" })];
    return true;"""


def test_stereo_reaches_both_forms_of_the_protocol_and_our_page(call):
    clients = [call.start_browser_client(singlePeerConnection=value) for value in (True, False)]
    for identity, client in zip(("one", "two"), clients):
        client.connect_room(call.get_url(), call.create_livekit_token(identity))
        client.run_script(FORCE_STEREO_SCRIPT)
    for sender, client in zip(("two", "one"), clients):
        client.wait_for_script(ALIAS_TRACK_SCRIPT, sender)
        client.wait_for_script(HAS_ONLY_LEFT_CHANNEL_SCRIPT, sender)
    call.pat.wait_for_script(HAS_ONLY_LEFT_CHANNEL_SCRIPT, "one")
    for client in clients:
        client.run_script("await room.disconnect()")


def test_refusals_name_their_cause(call):
    script = """const room = new livekit.Room(values[2]);
        await room.connect(values[0], values[1]).then(() => room.disconnect());"""
    token = call.create_livekit_token("eve")
    cases = [
        (token[:-4] + "AAAA", {"singlePeerConnection": False}, "invalid_token"),
        (token[:-4] + "AAAA", {}, "invalid_token"),
        (call.create_livekit_token("eve", {"exp": 1_700_000_000}), {}, "expired"),
    ]
    for case_token, options, cause in cases:
        with pytest.raises(ScriptError, match=cause):
            call.ann.run_script(script, call.get_url(), case_token, options)


# An offer is field 1 of a SignalRequest.
INTERRUPT_OFFER_SCRIPT = """
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (message) {
        send.call(this, message);
        if (new Uint8Array(message)[0] >> 3 !== 1) return;
        WebSocket.prototype.send = send;
        this.close();
    };
    room.localParticipant.setMicrophoneEnabled(true).catch(() => {});"""


def test_rebuild_after_an_interrupted_offer_keeps_the_membership(call):
    eve = call.start_browser_client()
    eve.connect_room(call.get_url(), call.create_livekit_token("eve"))
    eve.run_script("await room.localParticipant.setCameraEnabled(true)")
    call.ned.wait_for_media("eve", "video")
    sid = eve.run_script("return room.localParticipant.sid")
    eve.run_script(INTERRUPT_OFFER_SCRIPT)
    wait_until(lambda: eve.list_events("reconnected"))
    assert eve.run_script("return room.localParticipant.sid") == sid
    call.ned.wait_for_media("eve", "video")
    eve.run_script("await room.disconnect()")
