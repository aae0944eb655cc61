"""`make test-sdk-builds`: the SDK as pip builds it from git, and as `make sdk-arm64` does."""

import os
import subprocess
import sys

from example_chat import hold_chat
from harness.local_cluster import LISTCAST, SOURCE_DIRECTORY

SYSROOT = SOURCE_DIRECTORY / "build" / "sysroot-arm64"
ARM64_PREFIX = SOURCE_DIRECTORY / "build" / "sdk-arm64" / "install"
ARM64_LIBRARY_DIRECTORY = ARM64_PREFIX / "lib" / "aarch64-linux-gnu"
EXAMPLES = SOURCE_DIRECTORY / "examples"


def test_pip_installation_and_arm64_client_hold_a_call(cluster, tmp_path):
    subprocess.run(
        [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation",
         "--target", tmp_path / "packages", f"git+file://{SOURCE_DIRECTORY}"], check=True)
    subprocess.run(
        ["aarch64-linux-gnu-g++", f"--sysroot={SYSROOT}", "-std=c++20", EXAMPLES / "chat.cc",
         f"-I{ARM64_PREFIX}/include", f"-L{ARM64_LIBRARY_DIRECTORY}", "-llistcast",
         SOURCE_DIRECTORY / "tests/e2e/qemu_timestamps.cc", "-o", tmp_path / "chat"], check=True)
    programs = {
        "python": [sys.executable, EXAMPLES / "chat.py"],
        "arm64": ["qemu-aarch64", "-L", SYSROOT, "-E", f"LD_LIBRARY_PATH={ARM64_LIBRARY_DIRECTORY}",
                  tmp_path / "chat"],
    }
    environment = {"PATH": os.defpath, "PYTHONPATH": str(tmp_path / "packages")}
    hold_chat(programs, cluster.cluster_file, LISTCAST, tmp_path, environment)
