"""Release builds have the compiler's and the linker's protections."""

import re
import subprocess

import pytest

from harness.local_cluster import BUILD_DIRECTORY


@pytest.mark.parametrize("file_name", ["bin/listcast", "lib/liblistcast.so"])
@pytest.mark.parametrize(
    "pattern",
    [
        r"Type:\s+DYN",
        "GNU_RELRO",
        "BIND_NOW",
        r"GNU_STACK.* RW ",
        "__stack_chk_fail",
        r"__\w+_chk@GLIBC",
    ],
)
def test_binary_is_hardened(file_name: str, pattern: str) -> None:
    command = ["readelf", "--wide", "--headers", "--dynamic", "--dyn-syms"]
    description = subprocess.check_output([*command, BUILD_DIRECTORY / file_name], text=True)
    has_pattern = re.search(pattern, description) is not None
    assert has_pattern
