"""The Debian packages, unpacked outside the checkout, build the examples and carry their call.

$LISTCAST_PACKAGE_DIRECTORY names packages to test in place of those of the current build.
"""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from example_chat import hold_chat
from harness.local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, start_process, wait_until

PACKAGE_NAMES = {
    "listcast", "listcast-recorder", "liblistcast0", "liblistcast-dev", "python3-listcast"
}


def run_tool(*command: Any, **options: Any) -> str:
    return subprocess.check_output(command, text=True, **options)


@pytest.fixture(scope="module")
def packages(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    directory = os.environ.get("LISTCAST_PACKAGE_DIRECTORY")
    if not directory:
        directory = str(tmp_path_factory.mktemp("packages"))
        run_tool("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    return {path.name.split("_")[0]: path for path in Path(directory).glob("*.deb")}


@pytest.fixture(scope="module")
def prefix(packages: dict[str, Path], tmp_path_factory: pytest.TempPathFactory) -> Path:
    root = tmp_path_factory.mktemp("root")
    for package in packages.values():
        run_tool("dpkg-deb", "--extract", package, root)
    return root / "usr"


def test_packages_declare_dependencies(packages: dict[str, Path]) -> None:
    assert set(packages) == PACKAGE_NAMES
    fields = {name: run_tool("dpkg-deb", "-f", path, "Depends") for name, path in packages.items()}
    assert "libsodium" in fields["listcast"] and "libsodium" in fields["liblistcast0"]
    assert "sqlite" not in fields["liblistcast0"] and "boost" not in fields["liblistcast0"]
    assert "libavformat" in fields["listcast-recorder"] and "libav" not in fields["listcast"]
    assert "liblistcast0" in fields["liblistcast-dev"]
    assert "liblistcast0" in fields["python3-listcast"]


def test_packages_have_copyright_files(prefix: Path) -> None:
    texts = {name: (prefix / f"share/doc/{name}/copyright").read_text() for name in PACKAGE_NAMES}
    assert all("the Listcast project" in text for text in texts.values())
    assert "Niels Lohmann" in texts["liblistcast0"] and "Facebook" in texts["listcast"]


def test_cpp_symbols_have_the_version_of_the_minor_release(prefix: Path) -> None:
    minor_version = run_tool(prefix / "bin/listcast", "--version").split(".")[1]
    library = next(prefix.glob("lib/*/liblistcast.so.0"))
    symbols = run_tool("nm", "--dynamic", "--defined-only", library).split()
    versions = {symbol.split("@@")[1] for symbol in symbols if symbol.startswith("_Z")}
    assert versions == {f"LISTCAST_CXX_{minor_version}"}


def test_sdk_alone_needs_no_library_of_the_nodes(tmp_path: Path) -> None:
    run_tool("cmake", "-S", SOURCE_DIRECTORY, "--preset", "sdk", "-B", tmp_path)
    commands = run_tool("ninja", "-C", tmp_path, "-t", "commands")
    assert "liblistcast.so" in commands
    assert not re.search("sqlite|srtp|systemd|libnl|prometheus|/tsc", commands, re.IGNORECASE)


@pytest.mark.parametrize("kind", ["relay", "directory", "gateway", "monitor"])
def test_unit_command_is_accepted(prefix: Path, kind: str) -> None:
    unit = (prefix / f"lib/systemd/system/listcast-{kind}@.service").read_text()
    line = unit.replace("\\\n", "").split("ExecStart=/usr/")[1].splitlines()[0]
    program, *arguments = shlex.split(line.replace("/etc/", f"{prefix}/missing/"))
    result = subprocess.run([prefix / program, *arguments], capture_output=True, text=True)
    # The options are parsed, and then the missing file stops the node with the code that the
    # unit does not restart on.
    assert result.returncode == 2 and "missing/listcast/cluster.toml" in result.stderr


def test_examples_build_and_carry_a_call(prefix: Path, tmp_path: Path) -> None:
    library_directory = next(prefix.glob("lib/*/liblistcast.so")).parent
    environment = {
        "PATH": f"{prefix}/bin:{os.defpath}",
        "LD_LIBRARY_PATH": str(library_directory),
        "PKG_CONFIG_PATH": str(library_directory / "pkgconfig"),
        "PYTHONPATH": str(prefix / "lib/python3/dist-packages"),
    }
    options: dict[str, Any] = {"env": environment, "cwd": tmp_path}
    shutil.copytree(prefix / "share/doc/liblistcast-dev/examples", tmp_path / "examples")
    run_tool("cmake", "-S", "examples", "-B", "build", f"-DCMAKE_PREFIX_PATH={prefix}", **options)
    run_tool("cmake", "--build", "build", "--parallel", **options)
    flags = run_tool("pkg-config", "--cflags", "--libs", "listcast", **options).split()
    run_tool("cc", "-std=c99", "-pedantic-errors", "examples/chat.c", *flags, "-oc99", **options)
    programs = {
        "cpp": ["build/chat_cpp"],
        "c": ["build/chat_c"],
        "c99": ["./c99"],
        "python": [sys.executable, "examples/chat.py"],
    }

    with contextlib.ExitStack() as stack:
        log = stack.enter_context((tmp_path / "up.log").open("w"))
        cluster = stack.enter_context(start_process(["listcast", "up"], stdout=log, **options))
        stack.callback(cluster.send_signal, signal.SIGINT)
        wait_until(lambda: "ready" in (tmp_path / "up.log").read_text())
        hold_chat(programs, ".listcast/cluster.toml", "listcast", **options)
        calls = json.loads(run_tool("listcast", "call", "list", "--json", **options))["calls"]
        assert sum(call["member_count"] for call in calls) == 0
