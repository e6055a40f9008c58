"""Proxies that delay, hold or cut the connections of a command."""

import contextlib
import socket
import threading
import time
from pathlib import Path

from driver.addresses import CLIENT_PORT, get_address
from driver.errors import SetupError, require


class Proxy:
    """Forwards each connection of `listener` to `connect()`. The script can hold either direction, or cut everything."""

    def __init__(self, listener, connect, delay_seconds=0):
        self.listener, self.connect, self.sockets, self.is_cut = listener, connect, [], False
        self.requests_pass, self.replies_pass = threading.Event(), threading.Event()
        self.requests_pass.set()
        self.replies_pass.set()
        self.held_byte_count, self.delay_seconds = 0, delay_seconds
        listener.listen()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                require(not self.is_cut, "the proxy is cut")
                server = self.connect()
            except (OSError, SetupError):
                client.close()
                continue
            self.sockets += [client, server]
            for direction in ((client, server, self.requests_pass), (server, client, self.replies_pass)):
                threading.Thread(target=self.copy_stream, args=direction, daemon=True).start()

    def copy_stream(self, source, destination, passes):
        was_held = False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not passes.is_set():
                    self.held_byte_count, was_held = self.held_byte_count + len(data), True
                passes.wait()
                time.sleep(self.delay_seconds)
                destination.sendall(data)
        # As on a slow link, the end of the stream arrives some time after delayed bytes.
        time.sleep(2 if was_held else 0)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def cut_connections(self):
        self.is_cut = True
        for stream in self.sockets:
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


class ApiProxy(Proxy):
    """A proxy to one store node's API. It listens on that node's address, so that the node's certificate is valid for it."""

    def __init__(self, store, delay_seconds):
        address = get_address(store)
        listener = socket.create_server((address, 0))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def connect_server():
            server = socket.create_connection((address, CLIENT_PORT))
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return server

        super().__init__(listener, connect_server, delay_seconds)
        self.url = f"https://{address}:{listener.getsockname()[1]}"


def start_tcp_proxy(port, address="127.0.0.1"):
    """Returns the proxy to `address`:`port`, and its own port on the same address."""
    listener = socket.socket()
    listener.bind((address, 0))
    return Proxy(listener, lambda: socket.create_connection((address, port))), listener.getsockname()[1]


def start_unix_proxy(path):
    """Returns the proxy to the socket `path`, and its own path."""

    def connect_server():
        server = socket.socket(socket.AF_UNIX)
        server.connect(str(path))
        return server

    listener = socket.socket(socket.AF_UNIX)
    listener.bind(f"{path}.proxy")
    return Proxy(listener, connect_server), Path(f"{path}.proxy")
