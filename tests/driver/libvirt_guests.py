"""Two libvirt hosts as in scripts/check_libvirt.py, with a guest that also runs shell commands."""

import argparse
import os
import signal
import socket
import stat
import sys
import time
from pathlib import Path

import check_libvirt
from check_libvirt import GUEST_IP, GUEST_MAC, INTERFACE_XML, POLICY, RULES, VM
from driver.case import run_case
from driver.environment import get_binary
from driver.namespaces import is_isolated
from testbed.cluster import Cluster, create_rule
from testbed.guest_image import INIT_SCRIPT, build_guest_image
from testbed.libvirt import install_libvirt
from testbed.namespaces import CheckError, open_testbed, wait_until
from testbed.node_guest import encode_cpio_entry
from testbed.open_vswitch import ROOT as SWITCH_ROOT
from testbed.open_vswitch import unpack_packages

SHELL_PORT = 22


def becomes_true(condition, timeout_s):
    try:
        wait_until(condition, "the condition holds", timeout_s)
    except CheckError:
        return False
    return True


class LibvirtScenario(check_libvirt.Scenario):
    def __init__(self, testbed, cluster, image):
        super().__init__(testbed, cluster, image)
        self.probed_ports = []
        shell_rule = create_rule("shell", "ingress", "tcp", destination_ports=str(SHELL_PORT))
        cluster.call_api("PUT", f"policies/{POLICY}", {"rules": [*RULES, shell_rule]})
        ready_line = 'echo "guest is ready"'
        init = INIT_SCRIPT.read_text().replace(ready_line, f"nc -ll -p {SHELL_PORT} -e sh &\n{ready_line}")
        self.initramfs = testbed.directory / "initramfs.cpio"
        overlay = encode_cpio_entry("init", stat.S_IFREG | 0o755, init.encode()) + encode_cpio_entry("TRAILER!!!", 0)
        original = image.initramfs.read_bytes()
        self.initramfs.write_bytes(original + b"\0" * (-len(original) % 4) + overlay)

    def write_domain(self, *arguments, **options):
        path = super().write_domain(*arguments, **options)
        return self.write_file(path.read_text().replace(str(self.image.initramfs), str(self.initramfs)))

    def create_vm(self, vm=VM, mac=GUEST_MAC, address=GUEST_IP, **fields):
        spec = {"tenant": "acme", "policies": [POLICY], "mac": mac, "addresses": [address], **fields}
        self.cluster.call_api("PUT", f"vms/{vm}", spec)
        self.cluster.call_api("POST", f"vms/{vm}/place", {"host": self.source.id})

    def boot_guest(self, interfaces=INTERFACE_XML, name=VM, address=GUEST_IP):
        self.source.run_virsh("define", self.write_domain(name, interfaces, address))
        self.source.run_virsh("start", name)
        self.wait_for_guest(address)

    def run_client(self, *arguments):
        return self.cluster.control.run_command(*self.cluster.get_client_command(*arguments))

    def run_in_guest(self, script, address=GUEST_IP):
        with self.connect_to_guest(address, SHELL_PORT) as connection, connection.makefile() as output:
            connection.sendall(f"exec 2>&1\n{script}\nexit\n".encode())
            return output.read()

    def is_guest_reachable(self, address=GUEST_IP, timeout_s=15):
        def can_connect():
            with self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as connection:
                connection.settimeout(1)
                return connection.connect_ex((address, check_libvirt.ECHO_PORT)) == 0

        return becomes_true(can_connect, timeout_s)

    def restart_libvirt(self, host, *launcher):
        """As `systemctl restart libvirtd` does. Running guests continue."""
        host.signal_process("/run/libvirtd.pid", "TERM")
        wait_until(lambda: not (host.root / "run/libvirtd.pid").exists(), "libvirtd has stopped")
        command = host.wrap_command(*launcher, "setsid", "--fork", "libvirtd", "--listen")
        host.namespace.start_process(f"{host.id}-libvirtd", *command)
        host.wait_for_libvirt()

    def restart_agent(self, host):
        """As `systemctl restart epochwall-agent` does."""
        host.agent.kill_agent(signal.SIGTERM)
        host.agent.start_agent()
        wait_until(lambda: host.agent.try_local_command("local", "status").returncode == 0, "the agent answers")

    def describe_state(self, vm=VM, domain=VM):
        record = self.cluster.call_api("GET", f"vms/{vm}")
        states = {host.id: host.try_virsh("domstate", "--reason", domain).stdout.strip() for host in self.hosts}
        gates = {
            host.id: [
                f"{gate['grant']}, epoch {gate['epoch']}, {'open' if gate['is_open'] else 'closed'}"
                for gate in host.agent.run_local_command("local", "status")["gates"]
                if gate["vm"] == vm
            ]
            for host in self.hosts
        }
        return f"domain {states}, gates {gates}, migration {record['migration']}"


def print_step(text):
    print(f"{time.strftime('%H:%M:%S')} {text}", flush=True)


def run_libvirt_case(check, *flags, needs_open_vswitch=False):
    """Calls `check(scenario, arguments)`. `flags` are the case's Boolean options besides --control."""
    description = sys.modules["__main__"].__doc__
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    for flag in ("--control", *flags):
        parser.add_argument(flag, action="store_true")
    arguments = parser.parse_args()
    # Downloads are impossible in the namespaces.
    if not is_isolated():
        install_libvirt()
    image = build_guest_image()
    if needs_open_vswitch:
        unpack_packages()
        # The package has ethtool there.
        os.environ["PATH"] += f":{SWITCH_ROOT}/sbin"

    def check_on_testbed():
        with open_testbed() as testbed:
            return check(LibvirtScenario(testbed, Cluster(testbed, Path(get_binary())), image), arguments)

    run_case(check_on_testbed, has_bridge=True)
