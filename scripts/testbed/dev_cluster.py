"""A temporary `epochwall dev up` cluster on loopback. Needs no root."""

import http.client
import json
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .namespaces import check_condition


@dataclass(frozen=True)
class DevCluster:
    directory: Path
    urls: list[str]
    ca_file: str
    token: str
    probe_addresses: dict[str, str]

    def read_nodes(self, role: str) -> list[dict[str, Any]]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]

    def create_tls_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.ca_file)

    def find_leader_url(self) -> str:
        status = ApiConnection(self, self.urls[0], self.token).call("GET", "/v1/cluster")
        return str(next(member["api_url"] for member in status["members"] if member["id"] == status["leader"]))


class ApiConnection:
    """One persistent connection to one store node."""

    def __init__(self, cluster: DevCluster, url: str, token: str) -> None:
        self.connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=cluster.create_tls_context())
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.headers["Epochwall-Unknown-State"] = "true"
        # Of the last response.
        self.server_timing = ""

    def send(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        self.connection.request(method, path, body, self.headers)
        response = self.connection.getresponse()
        self.server_timing = response.getheader("Server-Timing", "")
        return response.status, response.read()

    def call(self, method: str, path: str, body: object = None) -> Any:  # noqa: ANN401
        encoded = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        status, content = self.send(method, path, encoded)
        check_condition(status == 200, f"{method} {path} returned {status}: {content!r}")
        return json.loads(content)

    def create_tenant_token(self, tenant: str) -> str:
        return str(self.call("POST", "/v1/tokens", {"id": tenant, "role": "tenant", "tenant": tenant})["secret"])


@contextmanager
def start_dev_cluster(binary: Path, *arguments: str, is_quiet: bool = False) -> Iterator[DevCluster]:
    output = subprocess.DEVNULL if is_quiet else sys.stderr
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent:
        directory = Path(parent, "cluster")
        try:
            subprocess.run([binary, "dev", "up", "--dir", directory, *arguments], check=True, stdout=output)
            manifest = json.loads((directory / "cluster.json").read_text())
            probes = {node["id"]: node["probe_address"] for node in manifest["nodes"] if node["role"] == "agent"}
            yield DevCluster(directory, manifest["api"], manifest["ca_file"], manifest["token"], probes)
        finally:
            subprocess.run([binary, "dev", "down", "--force", "--dir", directory], check=False, stdout=output)
