"""A `dev up` cluster of an earlier release, and the steps of docs/operations.md that upgrade it."""

import json
import os
import select
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .dev_cluster import ApiConnection, DevCluster, start_dev_cluster
from .guest_image import REPOSITORY
from .namespaces import Argument, JsonValue, Namespace, Testbed, check_condition, enter_network_namespace, wait_until

RELEASE_COMMITS = {"0.1": "6bbaf7d", "0.2": "c273afd", "0.3": "17fa28e8", "0.4": "9319c84f"}


def build_released_binary(release: str) -> Path:
    commit = RELEASE_COMMITS[release]
    directory = REPOSITORY / "target" / f"release-{commit}"
    binary = directory / "epochwall"
    if binary.exists():
        return binary
    archive = subprocess.run(["git", "-C", REPOSITORY, "archive", commit], capture_output=True, check=False)
    check_condition(archive.returncode == 0, f"this repository lacks commit {commit} of release {release}; fetch it")
    source = directory / "source"
    source.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "--extract", "--directory", source], input=archive.stdout, check=True)
    command: list[str | Path] = ["cargo", "build", "--locked", "--package=epochwall", "--target-dir", source / "target"]
    # The clusters are small, so only the dependencies are optimized, and the releases share those.
    command += ["--config=profile.dev.opt-level=0", '--config=profile.dev.package."*".opt-level=1']
    environment = {**os.environ, "CARGO_BUILD_BUILD_DIR": str(REPOSITORY / "target/releases"), "CARGO_INCREMENTAL": "0"}
    subprocess.run(command, cwd=source, env=environment, check=True)
    (source / "target/debug/epochwall").rename(binary)
    shutil.rmtree(source)
    return binary


class UpgradingCluster:
    def __init__(self, testbed: Testbed, dev: DevCluster, namespace: Namespace, binary: Path) -> None:
        self.testbed, self.dev, self.namespace, self.binary = testbed, dev, namespace, binary
        # Closed before the nodes stop.
        self.cleanup = ExitStack()
        self.nodes = {
            node["id"]: node for role in ("store", "witness", "relay", "agent") for node in dev.read_nodes(role)
        }

    def list_ids(self, role: str) -> list[str]:
        return [node_id for node_id, node in self.nodes.items() if node["role"] == role]

    def send_request(
        self, method: str, path: str, body: object = None, idempotency_key: str | None = None, store_index: int = 0
    ) -> tuple[int, JsonValue]:
        api = ApiConnection(self.dev, self.dev.urls[store_index], self.dev.token)
        if idempotency_key:
            api.headers["Idempotency-Key"] = idempotency_key
        status, content = api.send(method, f"/v1/{path}", None if body is None else json.dumps(body).encode())
        return status, json.loads(content)

    def call_api(self, method: str, path: str, body: object = None) -> JsonValue:
        status, content = self.send_request(method, path, body)
        check_condition(status == 200, f"{method} {path} returned {status}: {content}")
        return content

    def list_witness_sets(self) -> list[JsonValue]:
        """Returns no set while the store is not serving."""
        try:
            status, content = self.send_request("GET", "cluster")
        except OSError:
            return []
        return list(content["lease"]["witness_sets"]) if status == 200 and content["leader"] else []

    def wait_for_witness_sets(self, *kinds: str) -> None:
        """Waits until the sets are exactly one of each of `kinds`, and each is `current` and healthy."""

        def is_ready() -> bool:
            sets = self.list_witness_sets()
            return (
                sorted(item["kind"] for item in sets) == sorted(kinds)
                and all(item["state"] == "current" for item in sets)
                and all(member["is_healthy"] for item in sets for member in item["members"])
            )

        wait_until(is_ready, f"the witness sets are {kinds}", 60)

    def try_local_command(self, host: str, *arguments: Argument) -> subprocess.CompletedProcess[str]:
        directory = self.nodes[host]["data_directory"]
        return self.namespace.try_command(self.binary, *arguments, "--data-directory", directory, "--json")

    def run_local_command(self, host: str, *arguments: Argument) -> JsonValue:
        result = self.try_local_command(host, *arguments)
        check_condition(result.returncode == 0, f"{arguments} failed on {host}: {result.stderr}")
        return json.loads(result.stdout)

    def install_binary(self, source: Path) -> None:
        """Replaces the file as a package manager does. The running processes keep the old one."""
        Path(shutil.copy(source, self.binary.with_suffix(".new"))).rename(self.binary)

    def stop_node(self, node_id: str, signal_number: int = signal.SIGTERM) -> None:
        with open(os.pidfd_open(self.nodes[node_id]["pid"])) as process:
            signal.pidfd_send_signal(process.fileno(), signal_number)
            check_condition(bool(select.select([process], [], [], 30)[0]), f"{node_id} did not exit")

    def start_node(self, node_id: str) -> None:
        node = self.nodes[node_id]
        node["pid"] = self.namespace.start_process(node_id, *node["command"]).pid


@contextmanager
def start_released_cluster(
    testbed: Testbed, released_binary: Path, relay_count: int, *arguments: str
) -> Iterator[UpgradingCluster]:
    """Moves this thread, and the threads that it starts, into the cluster's network namespace."""
    namespace = testbed.create_namespace("upgrade")
    binary = Path(shutil.copy(released_binary, testbed.directory / "epochwall"))
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{namespace.name}") as private:
        enter_network_namespace(private.fileno())
        try:
            with start_dev_cluster(binary, "--hosts=4", f"--relays={relay_count}", *arguments) as dev:
                cluster = UpgradingCluster(testbed, dev, namespace, binary)
                try:
                    yield cluster
                finally:
                    cluster.cleanup.close()
                    for host in cluster.list_ids("agent"):
                        shutil.copy(cluster.nodes[host]["log_file"], testbed.directory)
        finally:
            enter_network_namespace(original.fileno())
