"""A call among the chat programs of examples/."""

import contextlib
import subprocess
from pathlib import Path
from typing import Any

from harness.local_cluster import TIMEOUT_SECONDS, wait_until


def hold_chat(
    programs: dict[str, list[Any]], cluster_file: Any, listcast: Any, cwd: Path, env: Any
) -> None:
    """Checks that every program hears every other one, and then exits with 0."""
    with contextlib.ExitStack() as stack:
        chats = {}
        for name, program in programs.items():
            create = [listcast, "token", "create", "--cluster", cluster_file, "--call", "chat"]
            token = subprocess.check_output([*create, "--identity", name], cwd=cwd, env=env)
            chats[name] = subprocess.Popen(
                [*program, cluster_file, token.strip()],
                stdin=subprocess.PIPE,
                stdout=stack.enter_context((cwd / f"{name}.log").open("w")),
                bufsize=0,
                cwd=cwd,
                env=env,
            )
            stack.callback(chats[name].kill)

        def exchange_greetings() -> bool:
            for name, chat in chats.items():
                chat.stdin.write(f"hello from {name}\n".encode())
            return all(
                f"{sender}: hello from {sender}\n" in (cwd / f"{receiver}.log").read_text()
                for receiver in chats
                for sender in chats.keys() - {receiver}
            )

        wait_until(exchange_greetings)
        for chat in chats.values():
            chat.stdin.close()
            assert chat.wait(TIMEOUT_SECONDS) == 0
