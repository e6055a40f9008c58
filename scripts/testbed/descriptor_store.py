"""Emulates systemd's file descriptor store for one agent."""

import fcntl
import os
import socket
import subprocess
import threading

from .cluster import Host
from .namespaces import Argument, stop_process

FIRST_DESCRIPTOR = 3
# Above the descriptors that an agent is given.
SPARE_DESCRIPTOR = 512


class DescriptorStore:
    def __init__(self, host: Host) -> None:
        self.host, self.stored = host, dict[str, list[int]]()
        self.socket = host.namespace.cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.socket.bind(str(host.namespace.directory / f"{host.id}.notify"))
        threading.Thread(target=self.receive_messages, daemon=True).start()

    def receive_messages(self) -> None:
        while True:
            try:
                message, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 2)
            except OSError:  # The testbed has closed the socket.
                return
            fields = dict(line.split("=", 1) for line in message.decode().splitlines())
            copies = [fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, SPARE_DESCRIPTOR) for descriptor in descriptors]
            previous = self.stored.pop(fields["FDNAME"], []) if "FDNAME" in fields else []
            if "FDSTORE" in fields:
                self.stored[fields["FDNAME"]] = copies
            # Closing a packet socket takes an RCU grace period.
            threading.Thread(target=close_descriptors, args=(descriptors + previous,)).start()

    def start_agent(self, *launcher: Argument) -> None:
        """Starts the host's agent, through `launcher` if one is given, with the stored descriptors."""
        items = [(name, descriptor) for name, descriptors in self.stored.items() for descriptor in descriptors]
        moves = " ".join(f"{target}<&{source}-" for target, (_, source) in enumerate(items, FIRST_DESCRIPTOR))
        variables = {"NOTIFY_SOCKET": self.socket.getsockname(), "LISTEN_FDS": str(len(items))}
        variables["LISTEN_FDNAMES"] = ":".join(name for name, _ in items)
        command = ["bash", "-c", f'LISTEN_PID=$$ exec "$@" {moves}', "bash", *launcher, *self.host.agent_command]
        with (self.host.namespace.directory / f"{self.host.id}.log").open("ab") as log:
            process = subprocess.Popen(
                self.host.namespace.wrap_command(command),
                stdout=log,
                stderr=log,
                env=os.environ | variables,
                pass_fds=[descriptor for _, descriptor in items],
            )
        self.host.namespace.cleanup.callback(stop_process, process)


def close_descriptors(descriptors: list[int]) -> None:
    for descriptor in descriptors:
        os.close(descriptor)
