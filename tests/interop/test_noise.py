"""Speaks docs/protocol.md to the link layer through an independent Noise implementation."""

import os
import socket
import struct
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest
from dissononce.dh.x25519.private import PrivateKey
from dissononce.dh.x25519.x25519 import X25519DH
from dissononce.extras.meta.protocol.factory import NoiseProtocolFactory

KEY = bytes([7] * 32)
SESSION_ID = 0x01020304
RECORD_TYPE = 9


@pytest.fixture(name="connection")
def connect_to_server(mode: str) -> Iterator[socket.socket]:
    command = [os.environ["LINK_ECHO_SERVER"], mode]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        assert server.stdout is not None
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as connection:
            connection.settimeout(10)
            connection.connect(("127.0.0.1", int(server.stdout.readline())))
            yield connection


def create_handshake(mode: str, prologue: bytes) -> Any:
    pattern = "NNpsk0" if mode == "psk" else "NK"
    protocol = NoiseProtocolFactory().get_noise_protocol(f"Noise_{pattern}_25519_AESGCM_SHA256")
    handshake = protocol.create_handshakestate()
    if mode == "psk":
        handshake.initialize(protocol.pattern, True, prologue, psks=(KEY,))
    else:
        server_key = X25519DH().generate_keypair(PrivateKey(KEY)).public
        handshake.initialize(protocol.pattern, True, prologue, rs=server_key)
    return handshake


@pytest.mark.parametrize("mode", ["psk", "server-key"])
def test_handshake_and_record_exchange(mode: str, connection: socket.socket) -> None:
    prologue = struct.pack("<IIB", 0x10, SESSION_ID, 2) + b"id"
    handshake = create_handshake(mode, prologue)
    message = bytearray()
    handshake.write_message(struct.pack("<Q", SESSION_ID), message)
    request = prologue + message
    connection.send(request)

    response = connection.recv(2000)
    assert len(response) <= len(request)
    assert response[:8] == struct.pack("<II", 0x11, SESSION_ID)
    server_session_id = bytearray()
    send_cipher, receive_cipher = handshake.read_message(response[8:], server_session_id)

    counter = 300
    header = bytes([0x12]) + counter.to_bytes(3, "little") + server_session_id
    frame = struct.pack("<H", RECORD_TYPE << 12 | 5) + b"hello"
    send_cipher.set_nonce(counter)
    connection.send(header + send_cipher.encrypt_with_ad(header, frame))

    reply = connection.recv(2000)
    assert reply[:8] == struct.pack("<II", 0x12, SESSION_ID)
    assert receive_cipher.decrypt_with_ad(reply[:8], reply[8:]).endswith(frame)
