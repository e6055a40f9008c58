"""Hosts that each run libvirt in namespaces of their own, with the package's hook and service."""

import os
import re
import shlex
import signal
import subprocess
import uuid
from pathlib import Path

from .cluster import Cluster
from .guest_image import REPOSITORY, GuestImage
from .namespaces import Argument, check_condition, wait_until

LIBVIRT_PACKAGES = ("libvirt-clients", "libvirt-daemon", "libvirt-daemon-driver-qemu")
SERVICE_UNIT = REPOSITORY / "packaging/systemd/epochwall-libvirt.service"
# Runs the agent with the boot id in the file $0.
BOOT_ID_LAUNCHER = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'


def install_libvirt() -> None:
    """These packages start no service."""
    if subprocess.run(["dpkg", "--status", *LIBVIRT_PACKAGES], capture_output=True, check=False).returncode != 0:
        apt_get = ["apt-get", "-qq", "-o", "DPkg::Lock::Timeout=300"]
        subprocess.run([*apt_get, "update"], check=True)
        environment = os.environ | {"DEBIAN_FRONTEND": "noninteractive"}
        subprocess.run([*apt_get, "install", "--no-install-recommends", *LIBVIRT_PACKAGES], check=True, env=environment)


def write_emulator(image: GuestImage, path: Path) -> Path:
    """The image's QEMU has no ROM for network boot."""
    command = shlex.join([*image.get_qemu_command(), "-global", "virtio-net-pci.romfile="])
    path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    path.chmod(0o755)
    return path


def read_unit_setting(name: str) -> list[str]:
    return str(re.findall(rf"^{name}=(.*)", SERVICE_UNIT.read_text(), re.MULTILINE)[0]).split()


def list_child_processes(process_id: int) -> list[int]:
    result = subprocess.run(["pgrep", "--parent", str(process_id)], capture_output=True, check=False)
    return [int(word) for word in result.stdout.split()]


class LibvirtHost:
    def __init__(self, cluster: Cluster) -> None:
        self.boot_id_file = cluster.testbed.directory / f"boot-id-{len(cluster.hosts)}"
        self.boot_id_file.write_text(f"{uuid.uuid4()}\n")
        self.agent = cluster.add_host("unshare", "--mount", "sh", "-c", BOOT_ID_LAUNCHER, self.boot_id_file)
        self.id, self.namespace = self.agent.id, self.agent.namespace
        self.uri = f"qemu+tcp://{self.agent.address}/system"
        self.disk = cluster.testbed.memory_directory / f"disk-{self.id}"
        self.boot()

    def boot(self) -> None:
        """Starts no daemon."""
        self.launcher = self.namespace.start_process(
            f"{self.id}-init",
            *("unshare", "--pid", "--mount", "--uts", "--fork", "--kill-child", "--mount-proc"),
            *("bash", Path(__file__).with_name("libvirt_host.sh"), self.id, self.agent.address, self.disk),
            *(REPOSITORY, self.agent.binary, self.agent.data_directory),
        )
        wait_until(lambda: bool(list_child_processes(self.launcher.pid)), f"{self.id} has a process 1")
        self.init_id = list_child_processes(self.launcher.pid)[0]
        self.root = Path(f"/proc/{self.init_id}/root")
        wait_until((self.root / "run/ready").exists, f"{self.id} has booted")

    def wrap_command(self, *command: Argument) -> list[Argument]:
        return ["nsenter", f"--target={self.init_id}", "--pid", "--mount", "--uts", *command]

    def run_command(self, *command: Argument) -> str:
        return self.namespace.run_command(*self.wrap_command(*command))

    def start_libvirt(self) -> None:
        """It is detached from `nsenter`, which would stop together with it and never continue."""
        command = self.wrap_command("setsid", "--fork", "libvirtd", "--listen")
        self.namespace.start_process(f"{self.id}-libvirtd", *command)

    def start_service(self) -> None:
        """It has the command and the capabilities of its systemd unit."""
        names = [name.removeprefix("CAP_").lower() for name in read_unit_setting("CapabilityBoundingSet")]
        launcher = ["setpriv", "--no-new-privs", "--inh-caps=-all", "--bounding-set=-all,+" + ",+".join(names)]
        command = self.wrap_command(*launcher, *read_unit_setting("ExecStart"))
        self.service = self.namespace.start_process(f"{self.id}-service", *command)

    def kill_service(self) -> None:
        wait_until(lambda: bool(list_child_processes(self.service.pid)), f"the service of {self.id} runs")
        os.kill(list_child_processes(self.service.pid)[0], signal.SIGKILL)
        self.service.wait()

    def signal_process(self, pid_file: str, signal_name: str) -> None:
        self.run_command("sh", "-c", f'kill -{signal_name} "$(cat {pid_file})"')

    def kill_qemu(self, domain: str) -> None:
        self.signal_process(f"/run/libvirt/qemu/{domain}.pid", "KILL")

    def try_virsh(self, *arguments: Argument) -> subprocess.CompletedProcess[str]:
        return self.namespace.try_command("virsh", "--quiet", "--connect", self.uri, *arguments)

    def run_virsh(self, *arguments: Argument) -> str:
        result = self.try_virsh(*arguments)
        check_condition(result.returncode == 0, f"virsh {arguments} failed on {self.id}: {result.stderr}")
        return result.stdout.strip()

    def wait_for_libvirt(self) -> None:
        wait_until(lambda: self.try_virsh("list").returncode == 0, f"libvirt answers on {self.id}", timeout_s=120)

    def list_interfaces(self, kind: str) -> list[str]:
        lines = self.namespace.run_command("ip", "-brief", "link", "show", "type", kind).splitlines()
        return [re.split("[@ ]", line)[0] for line in lines]

    def cut_power(self, physical_interfaces: set[str]) -> None:
        """Ends every process, and discards /run and the interfaces that the host has created. Bridges stay."""
        os.kill(self.init_id, signal.SIGKILL)
        self.agent.kill_agent()
        self.launcher.wait(60)
        for name in {*self.list_interfaces("tun"), *self.list_interfaces("veth")} - physical_interfaces:
            self.namespace.try_command("ip", "link", "delete", name)
        self.boot_id_file.write_text(f"{uuid.uuid4()}\n")
