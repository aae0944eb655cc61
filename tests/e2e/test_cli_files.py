"""The commands that write files, with unusual outputs and arguments. No node runs."""

import os
import resource
import signal

import jwt

from harness.local_cluster import run_listcast


def test_export_fills_an_empty_file_and_the_target_of_a_dangling_link(make_cluster, tmp_path):
    cluster = make_cluster()
    (tmp_path / "empty").touch(0o600)
    (tmp_path / "link").symlink_to("target")
    for name in ("new", "empty", "link"):
        cluster.run_command("keys", "export", "relay", tmp_path / name)
    assert len({(tmp_path / name).read_text() for name in ("new", "empty", "target")}) == 1
    assert (tmp_path / "link").is_symlink()


def test_export_refuses_a_link_to_itself(make_cluster, tmp_path):
    (tmp_path / "cycle").symlink_to("missing/../cycle")
    result = make_cluster().run_command("keys", "export", "relay", tmp_path / "cycle", exit_code=1)
    assert "Too many levels of symbolic links" in result.stderr


def test_export_refuses_a_pipe_and_a_file_that_others_can_read(make_cluster, tmp_path):
    cluster = make_cluster()
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "public").touch()
    (tmp_path / "public").chmod(0o644)
    for name, message in (("pipe", "not a regular file"), ("public", "chmod 600")):
        result = cluster.run_command("keys", "export", "relay", tmp_path / name, exit_code=2)
        assert message in result.stderr
    assert (tmp_path / "pipe").is_fifo() and (tmp_path / "public").read_text() == ""


def test_generate_can_be_repeated_after_a_failed_write(tmp_path):
    def limit_file_size() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))

    (tmp_path / "hosts.toml").write_text('name = "test"\n' + "".join(
        f"[[sites]]\nname = 's{index}'\nrelays = {[f'127.0.0.{index}'] * 20}\n"
        f"directories = ['127.0.0.{index}']\n" for index in (1, 2, 3)))
    (tmp_path / "keys.toml").symlink_to("secrets")
    arguments = ("cluster", "generate", "hosts.toml")
    result = run_listcast(*arguments, cwd=tmp_path, exit_code=1, preexec_fn=limit_file_size)
    assert "cluster.toml: File too large" in result.stderr
    assert (tmp_path / "keys.toml").is_symlink() and not (tmp_path / "secrets").exists()
    run_listcast(*arguments, cwd=tmp_path)


def test_integers_with_leading_zeros_are_decimal(make_cluster):
    cluster = make_cluster()
    (name,) = cluster.run_json("cluster", "add-relay", "site-0", *cluster.allocate_hosts(1),
                               "--weight=+010", "--first-port=07000")["added"]
    relay = cluster.read_nodes("relay")[name]
    assert relay["weight"] == 10 and relay["client_address"].endswith(":7000")
    token = cluster.create_token("call", "ann", "--lifetime=0900")
    claims = jwt.decode(token, options={"verify_signature": False})
    assert claims["exp"] - int(claims["iat"]) == 900
