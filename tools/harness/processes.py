"""Reads the state of other processes from /proc."""

from pathlib import Path


def read_stat_fields(process_id: int) -> list[str]:
    """Returns the fields after the command name, or none if the process no longer exists."""
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def is_running(process_id: int) -> bool:
    return read_stat_fields(process_id)[:1] not in ([], ["Z"])


def list_children(parent_id: int) -> list[int]:
    process_ids = (int(path.name) for path in Path("/proc").glob("[0-9]*"))
    return [child for child in process_ids if read_stat_fields(child)[1:2] == [str(parent_id)]]
