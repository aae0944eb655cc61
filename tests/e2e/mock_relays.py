"""Answers HTTP requests at the admin addresses of relays that do not run."""

import contextlib
import multiprocessing
import os
import selectors
import socket
from typing import Any, Callable, Iterator

SERVER_PROCESS_COUNT = 4

# A relay's table in the cluster file.
Relay = dict[str, Any]
# Returns the body of the response to a request.
Responder = Callable[[Relay, bytes], str]


def answer_requests(relays: list[Relay], make_response: Responder, parent_id: int) -> None:
    selector = selectors.DefaultSelector()
    for relay in relays:
        host, port = relay["admin_address"].split(":")
        server = socket.create_server((host, int(port)))
        # accept then returns only connections whose request has arrived.
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 30)
        selector.register(server, selectors.EVENT_READ, relay)
    while os.getppid() == parent_id:
        for key, _ in selector.select(1):
            with contextlib.suppress(OSError), key.fileobj.accept()[0] as connection:
                body = make_response(key.data, connection.recv(65536))
                connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n" + body.encode())


@contextlib.contextmanager
def serve_mock_relays(relays: list[Relay], make_response: Responder) -> Iterator[None]:
    """The monitor sends about 800 requests per second, so they get processes of their own."""
    processes = [
        multiprocessing.get_context("fork").Process(
            target=answer_requests,
            args=(relays[index::SERVER_PROCESS_COUNT], make_response, os.getpid()))
        for index in range(SERVER_PROCESS_COUNT)
    ]
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        yield
