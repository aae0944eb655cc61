"""WHIP ingest (docs/whip.md), from Chromium's RTCPeerConnection."""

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
