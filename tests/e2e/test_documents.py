"""Every relative link in the Markdown files leads to a file, and to a heading of it."""

import re
from pathlib import Path

from harness.local_cluster import SOURCE_DIRECTORY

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
