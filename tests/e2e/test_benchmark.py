"""The benchmark's participants hold a call through each forwarder. Speed is not checked."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.local_cluster import BUILD_DIRECTORY

MEMBER_COUNT = 3
AUDIO_PACKETS_PER_SECOND = 50 * MEMBER_COUNT * (MEMBER_COUNT - 1)


@pytest.mark.usefixtures("namespace")
@pytest.mark.parametrize("forwarder", ["listcast", "gateway", "janus-webrtc"])
def test_trial_delivers_verified_audio_and_video(forwarder: str, tmp_path: Path) -> None:
    if forwarder == "janus-webrtc" and shutil.which("janus") is None:
        pytest.skip("only `make bench-webrtc` installs Janus")
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
    arguments = f"trial --forwarder {forwarder} --call-sizes {MEMBER_COUNT} --calls 1 --duration 3"
    # The exit code is 1 if the trial misses the limit on delay.
    process = subprocess.run(
        ["taskset", "-c", cpus, BUILD_DIRECTORY / "bin" / "listcast-bench", *arguments.split()],
        env={**os.environ, "TMPDIR": str(tmp_path)},
        stdout=subprocess.PIPE,
        timeout=120,
    )
    result = json.loads(process.stdout)
    assert result["participant_count"] == MEMBER_COUNT
    assert result["invalid_count"] == 0
    assert result["audio_loss_percent"] < 50
    assert result["delivered_pps"] > AUDIO_PACKETS_PER_SECOND
    assert result["cpu_cores"] > 0
