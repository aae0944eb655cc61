"""A track carries only its sender's frames, in order, however signaling and media overtake."""

from collections import Counter
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness.local_cluster import wait_until
from harness.network_namespace import NetworkNamespace
from home_call import GATEWAY, HomePage, start_home_call
from independent_check.browser.checks import Recording, check_sequences
from independent_check.browser.driver import start_recorder

# As after a lost TCP segment.
DELAY_ANSWERS_SCRIPT = """
    const { peerConnection } = recorder.rooms.dan.session.active.media;
    const setRemoteDescription = peerConnection.setRemoteDescription.bind(peerConnection);
    peerConnection.setRemoteDescription = async (answer) => {
        await new Promise((resolve) => setTimeout(resolve, 1000));
        await setRemoteDescription(answer);
    };"""
# From now on, `dan` has sections only for the tracks of these senders.
SELECT_SENDERS_SCRIPT = """
    const { session, remoteParticipants } = recorder.rooms.dan;
    session.connectionHost.listRemoteTracks = () =>
        values.flatMap((sender) => [...(remoteParticipants.get(sender)?.tracks.values() ?? [])]);
    session.synchronize();"""
HAS_SECTIONS_SCRIPT = """
    const { media, negotiation } = recorder.rooms.dan.session.active;
    const senders = [...media.receivers.keys()].map(({ participant }) => participant.identity);
    return negotiation === "stable" && senders.join() === values.flatMap((s) => [s, s]).join();"""


@pytest.fixture(params=["chromium", "firefox"])
def page(
    request: pytest.FixtureRequest, namespace: NetworkNamespace, make_cluster: Any, tmp_path: Path
) -> Iterator[HomePage]:
    """`ann` and `bob` send. `dan` has no sections yet, and has unsubscribed from `ann`."""
    with start_home_call(namespace, make_cluster, tmp_path) as call:
        page = call.open_page("host", request.param)
        start_recorder(page)
        url = call.cluster.get_gateway_url(GATEWAY)
        for member in ("ann", "bob", "dan"):
            token = call.cluster.create_token(tmp_path.name, member)
            page.run_script("await recorder.joinCall(...values)", member, url, token, False)
        page.run_script(SELECT_SENDERS_SCRIPT)
        page.run_script("recorder.setSubscribed('dan', 'ann', false)")
        page.run_script("['ann', 'bob'].forEach(recorder.publishTracks)")
        yield page


def select_senders(page: HomePage, *senders: str) -> None:
    page.run_script(SELECT_SENDERS_SCRIPT, *senders)
    page.wait_for_script(HAS_SECTIONS_SCRIPT, *senders)


def wait_for_frames(page: HomePage, sender: str) -> None:
    """Waits for audio and video of `sender` at `dan`, and checks all frames so far."""

    def has_frames() -> bool:
        events = page.run_script("return recorder.readEvents()")
        frames = [each for each in events if (each["type"], each["member"]) == ("frame", "dan")]
        checks = check_sequences(Recording(frames))
        failures = [check.format_result(5) for check in checks if check.violations]
        assert not failures, "\n".join(failures)
        counts = Counter(frame["kind"] for frame in frames if frame["sender"] == sender)
        return min(counts["audio"], counts["video"]) >= 10

    wait_until(has_frames)


def check_idle_tracks(page: HomePage) -> None:
    page.run_script("recorder.setSubscribed('dan', 'ann', true)")
    wait_for_frames(page, "ann")


def test_idle_track_gets_no_frame_that_overtakes_an_answer(page: HomePage) -> None:
    select_senders(page, "ann")
    page.run_script(DELAY_ANSWERS_SCRIPT)
    select_senders(page, "ann", "bob")
    wait_for_frames(page, "bob")
    check_idle_tracks(page)


def test_first_track_works_after_a_late_answer(page: HomePage) -> None:
    page.run_script(DELAY_ANSWERS_SCRIPT)
    select_senders(page, "bob")
    wait_for_frames(page, "bob")


def test_idle_track_gets_no_frame_of_an_ended_section(page: HomePage) -> None:
    page.link.downlink.extra_udp_delay_seconds = 0.2
    select_senders(page, "bob")
    wait_for_frames(page, "bob")
    select_senders(page, "ann")
    check_idle_tracks(page)
