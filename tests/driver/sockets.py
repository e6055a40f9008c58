"""TCP connections between network namespaces."""

import contextlib
import socket
import struct
import threading
import time

from driver.addresses import GUEST_ADDRESS
from driver.namespaces import create_socket
from driver.rules import ECHO_PORT
from driver.waiting import read_clock


def create_listener(namespace, address, port):
    listener = create_socket(namespace)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    listener.bind((address, port))
    listener.listen(1024)
    return listener


def open_connection(namespace, listener, source_port=0, timeout_s=2):
    """Returns (client, server), or None if the handshake times out."""
    client = create_socket(namespace, timeout_s=timeout_s)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.bind(("", source_port))
    try:
        client.connect(listener.getsockname())
    except TimeoutError:
        client.close()
        return None
    server = listener.accept()[0]
    server.settimeout(timeout_s)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return client, server


def abort_connection(connection):
    """Closes the socket with a RST."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def is_data_delivered(sender, receiver, data=b"data"):
    try:
        sender.sendall(data)
        return receiver.recv(len(data)) == data
    except OSError:
        return False


def start_echo_server(namespace):
    listener = create_socket(namespace, timeout_s=None)
    listener.bind(("0.0.0.0", ECHO_PORT))
    listener.listen()

    def serve_connections():
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as connection:
                connection.settimeout(1)
                connection.sendall(connection.recv(64))

    threading.Thread(target=serve_connections, daemon=True).start()


def is_guest_reachable(timeout_s=10, address=GUEST_ADDRESS):
    """Returns whether a new connection from the namespace `client` gets its echo within `timeout_s`."""
    deadline = read_clock() + timeout_s
    while read_clock() < deadline:
        with create_socket("client", timeout_s=1) as connection, contextlib.suppress(OSError):
            connection.connect((address, ECHO_PORT))
            connection.sendall(b"x")
            if connection.recv(1) == b"x":
                return True
        time.sleep(0.1)
    return False
