"""The benchmark's participants hold a call through each forwarder. Speed is not checked."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness.local_cluster import BUILD_DIRECTORY

MEMBER_COUNT = 3
AUDIO_PACKETS_PER_SECOND = 50 * MEMBER_COUNT * (MEMBER_COUNT - 1)


def run_benchmark(arguments: str, directory: Path) -> Any:
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
    # The exit code is 1 if a trial misses the limit on delay.
    process = subprocess.run(
        ["taskset", "-c", cpus, BUILD_DIRECTORY / "bin" / "listcast-bench", *arguments.split()],
        env={**os.environ, "TMPDIR": str(directory)},
        stdout=subprocess.PIPE,
        timeout=120,
    )
    return json.loads(process.stdout)


@pytest.mark.usefixtures("namespace")
def test_joins_have_a_cost_and_end_with_a_leave(tmp_path: Path) -> None:
    assert run_benchmark("joins --participants 4", tmp_path)["cpu_ms_per_join"] > 0


@pytest.mark.usefixtures("namespace")
@pytest.mark.parametrize(
    "forwarder", ["listcast", "gateway", "gateway-per-core", "gateway-per-member", "janus-webrtc"]
)
def test_trial_delivers_verified_audio_and_video(forwarder: str, tmp_path: Path) -> None:
    if forwarder == "janus-webrtc" and shutil.which("janus") is None:
        pytest.skip("only `make bench-webrtc` installs Janus")
    arguments = f"trial --forwarder {forwarder} --call-sizes {MEMBER_COUNT} --calls 1 --duration 3"
    result = run_benchmark(arguments, tmp_path)
    assert result["participant_count"] == MEMBER_COUNT
    assert result["variable_frames"] == (forwarder != "listcast")
    assert result["invalid_count"] == 0
    assert result["audio_loss_percent"] < 50
    assert result["delivered_pps"] > AUDIO_PACKETS_PER_SECOND
    assert result["cpu_cores"] > 0


@pytest.mark.usefixtures("namespace")
@pytest.mark.parametrize("offload", ["on", "off"])
def test_trial_behind_veth_counts_the_receive_stack(offload: str, tmp_path: Path) -> None:
    arguments = f"trial --veth-offload {offload} --calls 2 --warmup 0.5 --duration 1"
    result = run_benchmark(arguments, tmp_path)
    assert result["invalid_count"] == 0
    assert result["loss_percent"] < 50
    assert result["receive_stack_cores"] > 0
