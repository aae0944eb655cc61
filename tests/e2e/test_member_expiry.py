"""The removal of crashed members, for which a directory node has to hear their relays."""

import subprocess
import sys
import time
from typing import Callable

import listcast
import pytest
from harness.local_cluster import Cluster, start_process, wait_until

MAX_CALL_SIZE = 12
EXPIRY_TIMEOUT_S = 60
MEMBERS_SCRIPT = """
import sys, listcast
context = listcast.Context(sys.argv[1])
for token in sys.argv[2:]:
    listcast.Client(context, token).join().wait(30)
print("joined", flush=True)
sys.stdin.read()
"""


def check_replacement_of_crashed_member(cluster: Cluster) -> None:
    tokens = [cluster.create_token("call", f"m{index}") for index in range(MAX_CALL_SIZE + 1)]
    members = start_process(
        [sys.executable, "-B", "-c", MEMBERS_SCRIPT, str(cluster.cluster_file), *tokens[1:]],
        env={**cluster.environment, "PYTHONPATH": ":".join(sys.path)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        assert members.stdout and members.stdout.readline() == "joined\n"
    finally:
        members.kill()
        members.communicate()
    time.sleep(EXPIRY_TIMEOUT_S)

    with listcast.Context(cluster.cluster_file) as context:
        joiner = listcast.Client(context, tokens[0])

        def try_join() -> bool:
            try:
                joiner.join().wait(10)
            except listcast.ListcastError:
                return False
            return True

        wait_until(try_join, 40)
        assert len(joiner.get_roster().members) == MAX_CALL_SIZE


def test_join_of_a_full_call_replaces_a_crashed_member(own_cluster: Cluster) -> None:
    check_replacement_of_crashed_member(own_cluster)


@pytest.mark.usefixtures("namespace")
def test_relays_of_another_ip_version_confirm_a_crash(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, replica_count=1)
    text = cluster.cluster_file.read_text()
    for port, relay in enumerate(cluster.read_nodes("relay").values(), 7100):
        text = text.replace(f'"{relay["client_address"]}"', f'"[::1]:{port}"')
    cluster.cluster_file.write_text(text)
    cluster.start_all()
    check_replacement_of_crashed_member(cluster)
