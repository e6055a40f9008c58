"""An HTTPS proxy in front of the store, which delays or fails chosen requests."""

import fnmatch
import http.client
import ssl
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import urlsplit

from testbed.dev_cluster import DevCluster
from testbed.namespaces import wait_until

WAIT_TIMEOUT_S = 300


@dataclass
class Delay:
    """Holds the first write of `path`, which can be a glob pattern, and its repeats, until `release` is called."""

    path: str
    holds_response: bool
    idempotency_key: str | None = None
    statuses: list[int] = field(default_factory=list)
    """The store's answers to the held attempts."""
    arrival_event: threading.Event = field(default_factory=threading.Event)
    release_event: threading.Event = field(default_factory=threading.Event)
    answer_event: threading.Event = field(default_factory=threading.Event)

    def hold(self) -> None:
        self.arrival_event.set()
        self.release_event.wait(WAIT_TIMEOUT_S)

    def wait_for_arrival(self, request: Future[Any] | None = None) -> None:
        """Fails at once if `request` ends without the write."""
        wait_until(
            lambda: self.arrival_event.is_set() or bool(request and request.done()), "a write arrives", WAIT_TIMEOUT_S
        )
        assert self.arrival_event.is_set(), f"no write of {self.path} arrived"

    def stop_matching(self) -> None:
        """Only a write that has already arrived stays held."""
        self.path = ""

    def release(self) -> int:
        """Returns the status of the store's first answer."""
        self.release_event.set()
        assert self.answer_event.wait(WAIT_TIMEOUT_S), f"the store did not answer the write of {self.path}"
        return self.statuses[0]


class Proxy(ThreadingHTTPServer):
    def __init__(self, cluster: DevCluster) -> None:
        # It listens on the first store node's address, so that node's certificate is valid for it.
        super().__init__((str(urlsplit(cluster.urls[0]).hostname), 0), Handler)
        self.cluster = cluster
        self.lock = threading.Lock()
        self.delays: list[Delay] = []
        self.refused_paths: set[str] = set()
        certificates = cluster.directory / "certificates"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificates / "store-0.pem", certificates / "store-0.key")
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.url = f"https://{self.server_address[0]!s}:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    @contextmanager
    def delay_write(self, path: str, holds_response: bool = False) -> Iterator[Delay]:
        delay = Delay(path, holds_response)
        self.delays.append(delay)
        try:
            yield delay
        finally:
            self.delays.remove(delay)
            delay.release_event.set()

    def find_delay(self, path: str, idempotency_key: str | None) -> Delay | None:
        with self.lock:
            for delay in self.delays:
                is_match = fnmatch.fnmatchcase(path, delay.path)
                if idempotency_key and is_match and delay.idempotency_key in (None, idempotency_key):
                    delay.idempotency_key = idempotency_key
                    return delay
        return None


class Handler(BaseHTTPRequestHandler):
    server: Proxy

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if urlsplit(self.path).path in self.server.refused_paths:
            self.send_error(503)
            return
        delay = self.server.find_delay(urlsplit(self.path).path, self.headers.get("Idempotency-Key"))
        if delay and not delay.holds_response:
            delay.hold()
        cluster = self.server.cluster
        store = http.client.HTTPSConnection(urlsplit(cluster.urls[0]).netloc, context=cluster.create_tls_context())
        # A connection that fails is one more fault for the client to survive.
        with suppress(OSError, http.client.HTTPException):
            while True:
                store.request(self.command, self.path, body, dict(self.headers))
                response = store.getresponse()
                content = response.read()
                # A test needs the store's final answer to a held write, however short the write's own timeout is.
                if delay is None or (response.status not in (503, 504) and b"change-pending" not in content):
                    break
            if delay:
                delay.statuses.append(response.status)
                delay.answer_event.set()
                delay.hold()
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)
        store.close()

    do_GET = do_PUT = do_POST = do_DELETE = forward_request

    def log_message(self, format: str, *arguments: object) -> None:
        """Logs nothing."""
