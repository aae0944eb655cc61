"""The Markdown files agree with the repository: their links, and the changelog's version."""

import json
import re
from pathlib import Path

from harness.local_cluster import SOURCE_DIRECTORY, run_listcast

PATTERNS = ("*.md", "docs/*.md", "journal/*.md")


def read_prose(path: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(path))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(source: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = source.parent / name if name else source
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_links_and_anchors_exist() -> None:
    broken_links = [
        f"{path.relative_to(SOURCE_DIRECTORY)}: {link}"
        for pattern in PATTERNS
        for path in sorted(SOURCE_DIRECTORY.glob(pattern))
        for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path)))
        if not is_valid_link(path, link)
    ]
    assert not broken_links, "\n".join(broken_links)


def test_program_npm_package_and_changelog_have_one_version() -> None:
    version = run_listcast("--version").stdout.split()[-1]
    for name in ("package.json", "package-lock.json"):
        assert json.loads((SOURCE_DIRECTORY / "web" / name).read_text())["version"] == version
    assert f"\n## {version}\n" in (SOURCE_DIRECTORY / "CHANGELOG.md").read_text()
