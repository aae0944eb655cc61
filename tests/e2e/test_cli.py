"""The operator commands, against real processes."""

import json
import re
import signal
import time
from typing import Any

import jwt
import pytest

import listcast
from harness.local_cluster import SOURCE_DIRECTORY, run_listcast, wait_until


def list_commands(*path):
    """Returns the path of every command and group below `path`."""
    help_text = run_listcast(*path, "--help").stdout
    section = help_text.partition("Subcommands:\n")[2].partition("\n\n")[0]
    paths = [(*path, name) for name in re.findall(r"^  (\S+)", section, re.MULTILINE)]
    return paths + [child for parent in paths for child in list_commands(*parent)]


def join_call(cluster, context, call, identity, *flags):
    client = listcast.Client(context, cluster.create_token(call, identity, *flags))
    client.join().wait()
    return client


def list_call_names(cluster):
    return [call["name"] for call in cluster.run_json("call", "list")["calls"]]


@pytest.fixture
def context(cluster):
    with listcast.Context(cluster.cluster_file) as client_context:
        yield client_context


def test_reference_lists_every_command():
    reference = (SOURCE_DIRECTORY / "docs" / "cli.md").read_text()
    commands = [" ".join(path) for path in list_commands()]
    assert "keys rotate" in commands
    assert [command for command in commands if f"`{command}" not in reference] == []


def test_documented_hosts_file_generates_a_valid_cluster(tmp_path):
    manual = (SOURCE_DIRECTORY / "docs" / "configuration.md").read_text()
    hosts = re.search(r"```toml\n(# hosts.toml.*?)```", manual, re.DOTALL).group(1)
    (tmp_path / "hosts.toml").write_text(hosts)
    run_listcast("cluster", "generate", "hosts.toml", cwd=tmp_path)
    assert (tmp_path / "keys.toml").stat().st_mode & 0o777 == 0o600
    arguments = ["--cluster=cluster.toml", "--keys=keys.toml", "--json"]
    summary = json.loads(run_listcast("cluster", "validate", *arguments, cwd=tmp_path).stdout)
    assert (summary["relay_count"], summary["replica_count"]) == (6, 3)

    keys = (tmp_path / "keys.toml").read_text()
    result = run_listcast("cluster", "generate", "hosts.toml", cwd=tmp_path, exit_code=2)
    assert "exists" in result.stderr
    assert (tmp_path / "keys.toml").read_text() == keys


@pytest.mark.parametrize(
    "arguments, exit_code, message",
    [
        ([], 2, "Subcommands"),
        (["cluster"], 2, "add-relay"),
        (["statsu"], 2, "statsu"),
        (["status", "--cluster=missing.toml"], 2, "missing.toml does not exist"),
        (["status", "nowhere"], 4, '"nowhere"'),
        (["relay"], 2, "--name is required"),
        (["relay", "--name=nobody"], 2, "nobody"),
        (["relay", "--name=site-0-relay-0"], 1, "Address already in use"),
        (["relay", "drain", "monitor-0"], 4, 'no relay "monitor-0"'),
        (["relay", "--keys=other.toml", "drain", "site-0-relay-0"], 2, "after `relay drain`"),
        (["directory", "--name=site-0-directory-0"], 2, "--data-directory is required"),
        (["token", "create", "--call", "", "--identity=a"], 2, "--call"),
        (["token", "create", "--call=a", "--identity=a\nb"], 2, '"a\\nb"'),
        (["token", "create", "--call=a", "--identity=a", "--lifetime=0"], 2, "--lifetime"),
        (["token", "create", "--call=a", "--identity=a", "--lifetime=86401"], 2, "lifetime_s"),
        (["token", "create", "--call=a\x85", "--identity=a"], 2, "control characters"),
        (["call", "show", "absent"], 4, "absent"),
        (["call", "end", "absent"], 4, "absent"),
        (["cluster", "add-relay", "site-0", "relay.example:7000"], 2, "without a port"),
        (["cluster", "add-relay", "site-9", "127.0.0.1"], 4, "site-9"),
        (["cluster", "add-site", "site-0", "127.0.0.1"], 2, "already used"),
        (["cluster", "remove-relay", "site-0-relay-0", "site-0-relay-1"], 2, "has no relay"),
        (["cluster", "remove-site", "site-0"], 2, "site-0-directory-0"),
        (["keys", "rotate", "retire"], 2, "the next rotation stage is `add`"),
        (["keys", "rotate", "add", "--leaked"], 2, "applies to the stage `retire`"),
        (["keys", "rotate", "add", "--only=everything"], 2, "everything"),
        (["keys", "export", "relay", "keys.toml"], 2, "would discard"),
    ],
)
def test_mistake_is_named_and_changes_nothing(cluster, arguments, exit_code, message):
    files = (cluster.cluster_file.read_text(), cluster.keys_file.read_text())
    result = cluster.run_command(*arguments, exit_code=exit_code, cwd=cluster.directory)
    assert message in result.stderr
    assert (cluster.cluster_file.read_text(), cluster.keys_file.read_text()) == files


def test_validate_compares_with_keys_and_previous_file(cluster, make_cluster):
    other = make_cluster(settings="[directory]\nshard_count = 2")
    result = cluster.run_command("cluster", "validate", "--keys", other.keys_file, exit_code=2)
    assert "do not match" in result.stderr
    result = other.run_command(
        "cluster", "validate", "--previous", cluster.cluster_file, exit_code=2
    )
    assert "directory.shard_count: cannot change from 64 to 2" in result.stderr


@pytest.mark.parametrize("setting", ["telemetry = false", "max_thread_count = 3"])
def test_validate_names_a_change_that_needs_a_restart(make_cluster: Any, setting: str) -> None:
    other = make_cluster(settings=f"[relay]\n{setting}")
    previous_file = other.directory / "previous.toml"
    previous_file.write_text(other.cluster_file.read_text().replace(setting, ""))
    result = other.run_command("cluster", "validate", "--previous", previous_file, exit_code=2)
    assert "needs a restart" in result.stderr


def test_validate_accepts_a_moved_directory_node(make_cluster: Any) -> None:
    cluster = make_cluster()
    previous_file = cluster.directory / "previous.toml"
    previous_file.write_text(cluster.cluster_file.read_text())
    cluster.run_command(
        "cluster", "move-directory", "site-0-directory-0", *cluster.allocate_hosts(1))
    cluster.run_command("cluster", "validate", "--previous", previous_file)


def test_remove_site_lists_its_gateways(make_cluster: Any) -> None:
    cluster = make_cluster()
    names = [name for command in ("add-site", "add-gateway") for name in
             cluster.run_json("cluster", command, "new", *cluster.allocate_hosts(1))["added"]]
    assert cluster.run_json("cluster", "remove-site", "new")["removed"] == names


def test_retirement_records_a_leak_of_the_token_key(make_cluster: Any) -> None:
    cluster = make_cluster()
    for stage in (["add", "--only=token"], ["promote"], ["retire", "--leaked"]):
        cluster.run_command("keys", "rotate", *stage)
    assert [key["replaces_leaked_key"] for key in cluster.read_keys()["token"]] == [True]


def test_rotation_of_one_key_leaves_the_others(make_cluster):
    cluster = make_cluster()
    old_keys = cluster.read_keys()
    result = cluster.run_json("keys", "rotate", "add", "--only=admin,ticket")
    assert result["changed_files"] == [str(cluster.keys_file)]
    cluster.run_command("keys", "rotate", "promote")
    promoted_keys = cluster.read_keys()
    for flags in ([], ["--leaked"], ["--leaked", "--routine"]):
        result = cluster.run_command("keys", "rotate", "retire", *flags, exit_code=2)
        assert "--leaked" in result.stderr and "--routine" in result.stderr
    assert cluster.read_keys() == promoted_keys
    cluster.run_command("keys", "rotate", "retire", "--routine")
    changed_names = {name for name, keys in cluster.read_keys().items() if keys != old_keys[name]}
    assert changed_names == {"admin", "ticket"}


def test_repetition_of_an_interrupted_stage_names_the_cluster_file(make_cluster: Any) -> None:
    cluster = make_cluster()
    cluster.run_command("keys", "rotate", "add")
    previous_keys = cluster.keys_file.read_text()
    cluster.run_command("keys", "rotate", "promote")
    cluster.keys_file.write_text(previous_keys)
    result = cluster.run_json("keys", "rotate", "promote")
    assert result["changed_files"] == [str(cluster.cluster_file), str(cluster.keys_file)]


def test_token_verifies_with_a_stock_library(cluster):
    token = cluster.create_token("démo", "ann", "--no-publish", "--lifetime=60")
    claims = jwt.decode(token, cluster.read_keys()["token"][0]["secret"], ["HS256"])
    assert (claims["call"], claims["sub"], claims["publish"]) == ("démo", "ann", False)
    assert 0 < claims["exp"] - time.time() <= 60


def test_status_reports_every_node(cluster):
    report = cluster.run_json("status")
    assert {node["name"]: node["state"] for node in report["nodes"]} == dict.fromkeys(
        cluster.read_nodes(), "ready"
    )
    assert "3 of 3 nodes" in cluster.run_command("status", "site-1").stdout


def test_wrong_admin_token_is_unauthorized(cluster, make_cluster):
    keys = ("--keys", make_cluster().keys_file)
    for command in ("status", "call list", "call end a", "relay drain site-0-relay-0"):
        cluster.run_command(*command.split(), *keys, exit_code=5)


def test_stopped_cluster_is_unavailable(make_cluster):
    stopped_cluster = make_cluster()
    for command in ("status", "call list", "call show a", "relay drain site-0-relay-0"):
        stopped_cluster.run_command(*command.split(), exit_code=3)


@pytest.mark.parametrize("call", ["standup", "a/b ?c=d&e+f%41#g;h", "会议 ☎", ".."])
def test_list_show_kick_and_end(cluster, context, call):
    identity = f"bob {call}"
    ann = join_call(cluster, context, call, "ann")
    bob = join_call(cluster, context, call, identity, "--no-publish")
    assert call in list_call_names(cluster)
    assert call in cluster.run_command("call", "list").stdout
    members = cluster.run_json("call", "show", call)["members"]
    assert {member["identity"]: member["grants"]["publish"] for member in members} == {
        "ann": True,
        identity: False,
    }
    assert re.search(r"ann +site-\d-relay-\d", cluster.run_command("call", "show", call).stdout)

    assert "revoked" in cluster.run_command("call", "kick", call, "nobody", exit_code=4).stderr
    members = cluster.run_json("call", "kick", call, identity)["members"]
    assert [member["identity"] for member in members] == ["ann"]
    assert bob.read_event(listcast.Removal, timeout=10).reason == listcast.RemovalReason.REMOVED

    cluster.run_command("call", "end", call)
    assert ann.read_event(listcast.Removal, timeout=10).reason == listcast.RemovalReason.REMOVED
    wait_until(lambda: call not in list_call_names(cluster))


def test_call_commands_need_only_a_majority(own_cluster):
    cluster = own_cluster
    calls = [f"call-{index}" for index in range(6)]
    with listcast.Context(cluster.cluster_file) as context:
        for call in calls:
            join_call(cluster, context, call, "ann")
        cluster.stop_node("site-0-directory-0", signal.SIGKILL)
        assert list_call_names(cluster) == calls
        for call in calls[1:]:
            cluster.run_command("call", "end", call)
        assert list_call_names(cluster) == calls[:1]

        # The replica returns with its old copies of the ended calls.
        cluster.start_all()
        assert list_call_names(cluster) == calls[:1]

        cluster.stop_node("site-0-directory-0", signal.SIGKILL)
        cluster.stop_node("site-1-directory-0", signal.SIGKILL)
        assert cluster.run_json("call", "list", exit_code=3)["complete"] is False
        cluster.run_command("call", "end", calls[0], exit_code=3)


def test_tables_align_names_outside_ascii(cluster, context):
    with join_call(cluster, context, "aligned", "Zoë Müller-Lüdenscheidt"):
        title, row = cluster.run_command("call", "show", "aligned").stdout.splitlines()[1:]
    assert title.index("RELAYS") == row.index("scheidt") + len("scheidt  ")
