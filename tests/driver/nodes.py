"""Starts and stops the processes of nodes, and injects faults into them, their disks and their links. Needs nft and strace."""

import http.client
import json
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from driver.addresses import get_address
from driver.errors import SetupError
from driver.waiting import wait_until


class Nodes:
    """The processes, logs and disks under `directory`."""

    def __init__(self, directory):
        self.directory, self.processes = directory, {}

    def list_nodes(self):
        raise NotImplementedError

    def build_command(self, node):
        raise NotImplementedError

    def get_data_directory(self, node):
        return self.directory / "data" / node

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text(errors="replace")

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def start_nodes(self, *nodes, flags=()):
        for node in nodes:
            with open(self.directory / f"{node}.log", "a") as log_file:
                self.processes[node] = subprocess.Popen(
                    [*self.build_command(node), *flags], stdout=log_file, stderr=log_file
                )

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def stop_nodes(self, *nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def clear_runtime_directories(self, *stores):
        """Has the effect of a reboot on stopped `stores`."""
        for store in stores:
            shutil.rmtree(f"/dev/shm/{store}", ignore_errors=True)

    def reboot_nodes(self, *stores):
        self.stop_nodes(*stores)
        self.clear_runtime_directories(*stores)
        self.start_nodes(*stores)

    def copy_disk(self, node):
        """Returns a crash-consistent copy of the data directory of a running `node`."""
        image = Path(tempfile.mkdtemp(dir=self.directory, prefix="image-")) / node
        self.signal_nodes(signal.SIGSTOP, node)
        time.sleep(0.02)
        shutil.copytree(self.get_data_directory(node), image, ignore=shutil.ignore_patterns("*.sock"))
        self.signal_nodes(signal.SIGCONT, node)
        return image

    def replace_disk(self, node, image=None):
        shutil.rmtree(self.get_data_directory(node), ignore_errors=True)
        if image:
            shutil.move(image, self.get_data_directory(node))

    def delay_log_syncs(self, store, delay_ms):
        """Delays each `fdatasync` of the log's writer thread with strace. Terminating the returned process ends that."""
        tasks = Path(f"/proc/{self.processes[store].pid}/task")

        def find_writer():
            try:
                return [task.name for task in tasks.iterdir() if (task / "comm").read_text().strip() == "raft-log"]
            except OSError:
                return []

        thread_ids = []
        if wait_until(lambda: thread_ids.extend(find_writer()) or thread_ids, 10, 0.001) is None:
            raise SetupError(f"{store} has no thread raft-log after 10 s")
        tracer = subprocess.Popen(
            [
                "strace",
                "-o",
                "/dev/null",
                "-p",
                thread_ids[0],
                "-e",
                "trace=fdatasync",
                "-e",
                f"inject=fdatasync:delay_enter={delay_ms}ms",
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        if "attached" not in tracer.stderr.readline():
            raise SetupError(f"strace did not attach to thread {thread_ids[0]} of {store}")
        return tracer

    def block_links(self, links):
        """Drops the packets of each (source, destination) in `links`, and of no other pair."""
        block_addresses((get_address(source), get_address(destination)) for source, destination in links)

    def block_both_directions(self, left_nodes, right_nodes):
        links = [(left, right) for left in left_nodes for right in right_nodes]
        self.block_links(links + [link[::-1] for link in links])

    def isolate_nodes(self, *nodes):
        self.block_both_directions(nodes, [other for other in self.list_nodes() if other not in nodes])

    def request_agent(self, host, method, path, body=None):
        """Returns (status, bytes) from the agent's local API. Status 0 means that no response arrived."""
        connection = http.client.HTTPConnection("localhost")
        try:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(1)
            connection.sock.connect(str(self.get_data_directory(host) / "agent.sock"))
            content = None if body is None else json.dumps(body)
            connection.request(method, path, content, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def call_agent(self, host, method, path, body=None):
        """Returns the status."""
        return self.request_agent(host, method, path, body)[0]

    def get_agent_status(self, host):
        """Returns the JSON body of the agent's local status, or {} without a response."""
        content = self.request_agent(host, "GET", "/v1/status")[1]
        return json.loads(content) if content.startswith(b"{") else {}


def block_addresses(pairs):
    """Drops the packets of each (source address, destination address) in `pairs`, and of no other pair."""
    elements = ", ".join(f"{source} . {destination}" for source, destination in set(pairs))
    rule = f"ip saddr . ip daddr {{ {elements} }} drop;" if elements else ""
    script = (
        "table ip faults\ndelete table ip faults\n"
        f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
