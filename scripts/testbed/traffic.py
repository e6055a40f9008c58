"""Traffic that runs in the background while a check changes the system."""

import os
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from .namespaces import Namespace, check_condition, wait_until

STREAM_BYTES = 8 << 20


class RepeatingTask:
    """Calls `action` on a thread until `cleanup` closes or `action` fails."""

    def __init__(self, action: Callable[[], None], interval_s: float, cleanup: ExitStack) -> None:
        self.call_count = 0
        self.error: Exception | None = None
        self.is_stopping = threading.Event()
        self.thread = threading.Thread(target=self.repeat_action, args=(action, interval_s), daemon=True)
        self.thread.start()
        cleanup.callback(self.is_stopping.set)

    def repeat_action(self, action: Callable[[], None], interval_s: float) -> None:
        try:
            while not self.is_stopping.wait(interval_s):
                action()
                self.call_count += 1
        except Exception as error:  # wait_for_progress raises it on the main thread
            self.error = error

    def wait_for_progress(self, description: str) -> None:
        """Waits for a call that starts after this one."""
        expected_count = self.call_count + 2
        wait_until(lambda: self.call_count >= expected_count or self.error is not None, description)
        check_condition(self.error is None, f"expected that {description}, but: {self.error!r}")


def receive_exactly(connection: socket.socket, byte_count: int) -> bytes:
    with connection.makefile("rb", buffering=byte_count) as reader:
        return reader.read(byte_count)


class EchoStream:
    """Sends numbered messages on one TCP connection, and checks each echo."""

    def __init__(self, name: str, connection: socket.socket, cleanup: ExitStack, message_size: int = 8) -> None:
        self.name, self.connection, self.message_size = name, connection, message_size
        self.message_count, self.longest_round_trip_s = 0, 0.0
        connection.settimeout(30)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.task = RepeatingTask(self.exchange_message, 0.005, cleanup)

    def exchange_message(self) -> None:
        self.message_count += 1
        message, sent_at = self.message_count.to_bytes(8) * (self.message_size // 8), time.monotonic()
        self.connection.sendall(message)
        echo = receive_exactly(self.connection, len(message))
        check_condition(echo == message, f"sent {message[:16]!r} and received {echo[:16]!r}")
        self.longest_round_trip_s = max(self.longest_round_trip_s, time.monotonic() - sent_at)

    def take_longest_round_trip_ms(self) -> float:
        """Checks that the connection is alive, and returns its longest round trip since the last call."""
        self.task.wait_for_progress(f"the {self.name} connection echoes")
        longest_s, self.longest_round_trip_s = self.longest_round_trip_s, 0.0
        return longest_s * 1000


def transfer_stream(sender: Namespace, receiver: Namespace, address: str) -> None:
    payload, family = os.urandom(STREAM_BYTES), socket.AF_INET6 if ":" in address else socket.AF_INET
    with (
        ThreadPoolExecutor() as executor,
        sender.create_socket(family, socket.SOCK_STREAM) as client,
        receiver.create_socket(family, socket.SOCK_STREAM) as listener,
    ):
        listener.bind((address, 0))
        listener.listen()
        client.settimeout(20)
        client.connect(listener.getsockname())
        with listener.accept()[0] as server, server.makefile("rb") as reader:
            server.settimeout(20)
            executor.submit(client.sendall, payload)
            check_condition(reader.read(len(payload)) == payload, f"the stream to {address} was damaged")
