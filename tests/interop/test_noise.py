"""Speaks docs/protocol.md to the link layer through an independent Noise implementation."""

import hmac
import os
import socket
import struct
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from dissononce.dh.x25519.private import PrivateKey
from dissononce.dh.x25519.x25519 import X25519DH
from dissononce.extras.meta.protocol.factory import NoiseProtocolFactory

KEY = bytes([7] * 32)
SESSION_ID = 0x01020304
RECORD_TYPE = 9
WHOLE_RECORD_FRAME = 8
DATAGRAMS_PER_KEY = 1 << 22
# Both have the varint type 1000.
UNKNOWN_PARAMETER = b"\xe8\x07\x05"
UNKNOWN_FRAME = b"\xe8\x07\x03\x00abc"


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


def create_cipher(noise_cipher: Any, generation: int) -> AESGCM:
    secret = noise_cipher._key  # dissononce has no accessor
    for _ in range(generation):
        secret = hmac.digest(secret, b"listcast link 2 next", "sha256")
    return AESGCM(hmac.digest(secret, b"listcast link 2 key", "sha256")[:16])


def encode_nonce(counter: int) -> bytes:
    return counter.to_bytes(12, "big")


@pytest.mark.parametrize("mode", ["psk", "server-key"])
@pytest.mark.parametrize("counter", [300, DATAGRAMS_PER_KEY + 300])
def test_handshake_and_record_exchange(mode: str, counter: int, connection: socket.socket) -> None:
    prologue = struct.pack("<IIB", 0x20, SESSION_ID, 2) + b"id"
    handshake = create_handshake(mode, prologue)
    message = bytearray()
    handshake.write_message(UNKNOWN_PARAMETER.ljust(16, b"\0"), message)
    request = prologue + message
    connection.send(request)

    response = connection.recv(2000)
    assert len(response) <= len(request)
    assert response[:8] == struct.pack("<II", 0x21, SESSION_ID)
    payload = bytearray()
    send_cipher, receive_cipher = handshake.read_message(response[8:], payload)

    header = bytes([0x22]) + counter.to_bytes(3, "little") + bytes(payload[:4])
    frame = struct.pack("<BHI", WHOLE_RECORD_FRAME, 9, RECORD_TYPE) + b"hello"
    plaintext = bytes(4) + UNKNOWN_FRAME + frame
    cipher = create_cipher(send_cipher, counter // DATAGRAMS_PER_KEY)
    connection.send(header + cipher.encrypt(encode_nonce(counter), plaintext, header))

    reply = connection.recv(2000)
    assert reply[:8] == struct.pack("<II", 0x22, SESSION_ID)
    cipher = create_cipher(receive_cipher, 0)
    assert cipher.decrypt(encode_nonce(0), reply[8:], reply[:8]).endswith(frame)
