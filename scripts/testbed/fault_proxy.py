"""Proxies that number a client's QMP and HTTP requests across several sockets, and inject a fault at one of them."""

import re
import select
import socket
import ssl
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field

REQUEST_START = re.compile(rb'"execute":"([\w-]+)"|^((?:GET|PUT|POST|DELETE) [^ ?]+)')
REPLY_START = re.compile(rb'"id": \d+|^HTTP/1')
DELAY_S = 0.7
FAULTS = {
    "delay_request": "the request arrives late",
    "delay_reply": "the reply arrives late",
    "lose_reply": "the request takes effect, and its connection closes without a reply",
    "withhold_reply": "the request takes effect, and its connection stays open without a reply",
    "lose_request": "the connection closes before the request",
    "partition_before": "the peer is unreachable from just before the request",
    "partition_after": "the peer is unreachable from just before the reply",
    "kill_client": "the request takes effect, and the client is killed",
}


@dataclass
class FaultPlan:
    fault: str | None = None
    # A peer, a request, and its 0-based index among the equal requests to that peer.
    step: tuple[str, str, int] | None = None
    kill_client: Callable[[], None] = lambda: None
    steps: list[tuple[str, str, int]] = field(default_factory=list)
    unreachable_peers: set[str] = field(default_factory=set)

    def record_request(self, peer: str, request: str) -> str | None:
        """Returns the fault to inject at this request."""
        self.steps.append((peer, request, sum(step[:2] == (peer, request) for step in self.steps)))
        return self.fault if self.steps[-1] == self.step else None


@dataclass
class FaultProxy:
    peer: str
    listener: socket.socket
    connect_upstream: Callable[[], socket.socket]
    get_plan: Callable[[], FaultPlan]
    server_context: ssl.SSLContext | None = None

    def start_serving(self, cleanup: ExitStack) -> None:
        self.listener.listen()
        cleanup.enter_context(self.listener)
        cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_clients, daemon=True).start()

    def accept_clients(self) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self.serve_client, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_client(self, client: socket.socket) -> None:
        plan = self.get_plan()
        with suppress(OSError), client, ExitStack() as cleanup:
            if self.peer in plan.unreachable_peers:
                return
            if self.server_context:
                client = cleanup.enter_context(self.server_context.wrap_socket(client, server_side=True))
            self.forward_messages(plan, client, cleanup.enter_context(self.connect_upstream()))

    def forward_messages(self, plan: FaultPlan, client: socket.socket, upstream: socket.socket) -> None:
        fault = None
        for stream in (client, upstream):
            # A TLS socket can be readable without holding any application data.
            stream.setblocking(False)
        while True:
            for stream in select.select([client, upstream], [], [])[0]:
                try:
                    data = stream.recv(1 << 16)
                except ssl.SSLWantReadError:
                    continue
                if stream is client and (request := REQUEST_START.search(data)):
                    name = re.sub(r"vm-\d+|(?<=/)\d+", "*", (request[1] or request[2]).decode())
                    fault = plan.record_request(self.peer, name)
                    if fault == "delay_request":
                        time.sleep(DELAY_S)
                    elif fault == "partition_before":
                        plan.unreachable_peers.add(self.peer)
                    elif fault == "lose_request":
                        return
                elif stream is upstream and REPLY_START.search(data):
                    if fault == "delay_reply":
                        time.sleep(DELAY_S)
                    elif fault == "partition_after":
                        plan.unreachable_peers.add(self.peer)
                    elif fault == "kill_client":
                        plan.kill_client()
                    if fault in ("lose_reply", "kill_client"):
                        return
                if not data or self.peer in plan.unreachable_peers:
                    return
                if stream is client:
                    upstream.sendall(data)
                elif fault != "withhold_reply":
                    client.sendall(data)
