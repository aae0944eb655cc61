"""Our declarations of LiveKit's messages agree with the npm package @livekit/protocol."""

import json
import subprocess
from pathlib import Path

from harness.local_cluster import SOURCE_DIRECTORY


def compare_schema(packages, source_directory, output_directory):
    descriptor_set = output_directory / "descriptors.pb"
    files = source_directory.glob("livekit/*.proto")
    subprocess.run(["protoc", f"-I{source_directory}", f"-o{descriptor_set}", *files], check=True)
    output = subprocess.check_output(["node", packages / "compare_schema.mjs", descriptor_set])
    return json.loads(output)


def test_every_declaration_matches(livekit_packages: Path, tmp_path: Path) -> None:
    result = compare_schema(livekit_packages, SOURCE_DIRECTORY / "src", tmp_path)
    assert result["differences"] == []
    assert result["comparedCount"] > 200


def test_a_wrong_field_number_is_found(livekit_packages: Path, tmp_path: Path) -> None:
    (tmp_path / "livekit").mkdir()
    (tmp_path / "livekit" / "wrong.proto").write_text(
        'syntax = "proto3"; package listcast.livekit.proto; message Room { string name = 1; }'
    )
    assert len(compare_schema(livekit_packages, tmp_path, tmp_path)["differences"]) == 1
