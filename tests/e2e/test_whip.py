"""WHIP ingest (docs/whip.md), from Chromium's RTCPeerConnection."""

import concurrent.futures
import json
import signal
import urllib.error
import urllib.request

import pytest

from known_issue import check_correct_behavior, mark_known_issue

OFFER = f"""v=0
o=- 1 1 IN IP4 0.0.0.0
s=-
t=0 0
m=video 9 UDP/TLS/RTP/SAVPF 96
c=IN IP4 0.0.0.0
a=mid:0
a=sendonly
a=ice-ufrag:name
a=fingerprint:sha-256 {":".join(["00"] * 32)}
a=rtpmap:96 VP8/90000
"""
PUBLISH_SCRIPT = """
    const connection = window.connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
    for (const track of stream.getTracks())
        connection.addTransceiver(track, { direction: "sendonly" });
    await connection.setLocalDescription();
    const response = await fetch("/v1/whip", {
        method: "POST",
        headers: { Authorization: `Bearer ${values[0]}`, "Content-Type": "application/SDP" },
        body: values[1] ?? connection.localDescription.sdp,
    });
    const sdp = await response.text();
    if (response.ok) await connection.setRemoteDescription({ type: "answer", sdp });
    return [response.status, response.headers.get("Location") ?? sdp];"""
DELETE_SCRIPT = "return (await fetch(values[0], { method: 'DELETE' })).status"
HAS_ENCODER_SCRIPT = "return room.remoteParticipants.has('encoder') === values[0]"


def test_encoder_publishes_until_it_deletes_its_session(meeting):
    viewer = meeting.join_call(meeting.start_chromium(), "viewer", "site-1")
    encoder = meeting.start_chromium()
    encoder.open_url(meeting.cluster.get_gateway_url("site-0-gateway-0"))
    token = meeting.create_token("encoder")
    status, text = encoder.run_script(PUBLISH_SCRIPT, token[:-4] + "AAAA")
    assert (status, "invalid_token" in text) == (401, True)
    status, text = encoder.run_script(PUBLISH_SCRIPT, token, "no SDP")
    assert (status, "invalid_sdp" in text) == (400, True)
    assert encoder.run_script(PUBLISH_SCRIPT, meeting.create_token("bot", "--hidden"))[0] == 403
    viewer.wait_for_script(HAS_ENCODER_SCRIPT, False)

    status, location = encoder.run_script(PUBLISH_SCRIPT, token)
    assert status == 201
    viewer.wait_for_media("encoder")
    assert viewer.run_script("return room.localParticipant.sendText('hi')") == {"undelivered": []}
    assert encoder.run_script(DELETE_SCRIPT, location) == 200
    viewer.wait_for_script(HAS_ENCODER_SCRIPT, False)
    assert encoder.run_script(DELETE_SCRIPT, location) == 404
    encoder.wait_for_script("return connection.getSenders()[0].transport.state === 'closed'")


def send_request(method, url, token="", body=None):
    """Returns the status and the Location."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/sdp"}
    request = urllib.request.Request(url, body and body.encode(), headers, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.status, response.headers["Location"]
    except urllib.error.HTTPError as error:
        return error.status, None


def list_members(cluster):
    return json.loads(cluster.run_command("call", "show", "stage", "--json").stdout)["members"]


@pytest.fixture
def stage(make_cluster):
    """A cluster, its gateway's URL, and a token."""
    cluster = make_cluster(site_count=1, gateways_per_site=1)
    cluster.start_all()
    return cluster, cluster.get_gateway_url("site-0-gateway-0"), cluster.create_token("stage", "a")


def test_refused_offer_leaves_the_running_session_alone(stage):
    cluster, url, token = stage
    assert send_request("POST", f"{url}/v1/whip", token, OFFER)[0] == 201
    members = list_members(cluster)
    second_section = OFFER.partition("t=0 0\n")[2].replace("mid:0", "mid:1")
    audio_section = second_section.replace("video", "audio").replace("VP8/90000", "opus/48000/2")
    for offer in (
        OFFER.replace("VP8", "VP9"),
        OFFER + second_section,
        OFFER + audio_section.replace("ufrag:name", "ufrag:other"),
    ):
        assert send_request("POST", f"{url}/v1/whip", token, offer)[0] == 400
        assert list_members(cluster) == members


def test_deletion_is_confirmed_only_once_the_leave_is_saved(stage):
    cluster, url, token = stage
    send_request("POST", f"{url}/v1/whip", cluster.create_token("stage", "b"), OFFER)
    location = url + send_request("POST", f"{url}/v1/whip", token, OFFER)[1]
    nodes = [cluster.processes[name] for name in cluster.read_nodes("directory")]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        deletion = pool.submit(send_request, "DELETE", location)
        finished, _ = concurrent.futures.wait([deletion], timeout=1)
        for node in nodes:
            node.send_signal(signal.SIGCONT)
        assert not finished
        assert deletion.result()[0] == 200
    assert [member["identity"] for member in list_members(cluster)] == ["b"]


@mark_known_issue("WHIP has no way to move an encoder")
def test_encoder_stays_a_member_after_a_drain(make_cluster):
    cluster = make_cluster(site_count=1, replica_count=1, gateways_per_site=2)
    cluster.start_all()
    gateway = "site-0-gateway-0"
    url = f"{cluster.get_gateway_url(gateway)}/v1/whip"
    assert send_request("POST", url, cluster.create_token("stage", "a"), OFFER)[0] == 201
    assert len(list_members(cluster)) == 1
    assert cluster.stop_node(gateway) == 0
    result = cluster.run_command("call", "show", "stage", "--json", exit_code=None)
    check_correct_behavior(result.returncode == 0 and json.loads(result.stdout)["members"])


def test_location_has_the_path_of_the_gateways_url(make_cluster):
    cluster = make_cluster(site_count=1, gateways_per_site=1)
    url = cluster.get_gateway_url("site-0-gateway-0")
    name = 'name = "site-0-gateway-0"\n'
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(name, f'{name}url = "{url}/media"\n'))
    cluster.start_all()
    _, location = send_request("POST", f"{url}/v1/whip", cluster.create_token("stage", "a"), OFFER)
    assert location.startswith(f"{url}/media/v1/whip/")
    assert send_request("DELETE", location.replace("/media", ""))[0] == 200
