"""The packed npm package installs, and the example of docs/browser.md compiles against it."""

import re
import shutil
import subprocess
from pathlib import Path

from harness.local_cluster import SOURCE_DIRECTORY


def test_documented_example_compiles_and_the_package_loads(tmp_path: Path) -> None:
    def run_tool(*command: str) -> str:
        return subprocess.check_output(command, cwd=tmp_path, text=True)

    ignored = shutil.ignore_patterns("node_modules", "dist")
    shutil.copytree(SOURCE_DIRECTORY / "web", tmp_path / "web", ignore=ignored)
    (tmp_path / "package.json").write_text('{"type": "module"}')
    archive = run_tool("npm", "pack", "--offline", "--silent", "./web").strip()
    run_tool("npm", "install", "--offline", "--no-audit", f"./{archive}")
    manual = (SOURCE_DIRECTORY / "docs" / "browser.md").read_text()
    example = re.findall(r"```ts\n(.*?)```", manual, re.DOTALL)[0]
    (tmp_path / "example.ts").write_text(f"declare const token: string;\n{example}")
    run_tool(*"tsc --strict --noEmit --target es2022 --module node16 example.ts".split())
    script = 'import { Room } from "listcast-client"; console.log(new Room().state)'
    assert run_tool("node", "--input-type=module", "--eval", script) == "disconnected\n"
