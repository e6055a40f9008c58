"""Starts copies of the guest."""

import json
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .guest_image import GuestImage
from .namespaces import JsonValue, Namespace, check_condition, wait_until

MEMORY_SIZE = 128 << 20
QUEUE_SIZES = "rx_queue_size=1024,tx_queue_size=1024"


@dataclass(frozen=True)
class Qemu:
    process: subprocess.Popen[bytes]
    # The path that the copy's files share, apart from their suffixes.
    stem: Path

    @property
    def driver_socket(self) -> Path:
        return self.stem.with_suffix(".qmp")

    @property
    def observer_socket(self) -> Path:
        """A second monitor, because each serves one client at a time."""
        return self.stem.with_suffix(".observer")

    @property
    def capture_file(self) -> Path:
        """Every frame that the guest's first NIC sent or received."""
        return self.stem.with_suffix(".pcap")

    def execute_command(self, name: str, arguments: dict[str, JsonValue] | None = None) -> JsonValue:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            connection.connect(str(self.observer_socket))
            for command in ({"execute": "qmp_capabilities"}, {"execute": name, "arguments": arguments or {}, "id": 1}):
                connection.sendall(json.dumps(command).encode())
            for reply in map(json.loads, connection.makefile()):
                if "id" in reply:
                    check_condition("return" in reply, f"QMP command {name} failed: {reply}")
                    return reply["return"]
        raise ConnectionResetError(f"QEMU exited during {name}")

    def get_run_state(self) -> str:
        try:
            return str(self.execute_command("query-status")["status"])
        except (ConnectionError, FileNotFoundError):
            return "absent"

    def wait_for_boot(self) -> None:
        log = self.stem.with_suffix(".log")
        wait_until(lambda: b"guest is ready" in log.read_bytes(), "the guest has booted", timeout_s=120)


@dataclass(frozen=True)
class Guest:
    """Its first NIC has a TAP, and any second one a vhost-user socket."""

    image: GuestImage
    macs: tuple[str, ...]
    # The variables of guest_init.sh.
    variables: dict[str, str | int]
    accelerator: str = "tcg"

    def list_second_nic_arguments(self, socket_path: Path) -> list[str]:
        return [
            *("-chardev", f"socket,id=port,path={socket_path},server=on"),
            *("-netdev", "vhost-user,id=second,chardev=port"),
            *("-device", f"virtio-net-pci,netdev=second,mac={self.macs[1]},romfile=,{QUEUE_SIZES}"),
        ]

    def start_copy(self, host: Namespace, tap: str, socket_path: Path | None, name: str, is_incoming: bool) -> Qemu:
        """QEMU answers only once a back end has connected to `socket_path`."""
        stem = host.directory / name
        variables = " ".join(f"{key}={value}" for key, value in self.variables.items())
        process = host.start_process(
            name,
            *self.image.get_qemu_command(),
            *("-nodefaults", "-display", "none", "-accel", self.accelerator, "-serial", "stdio", "-no-reboot"),
            *("-object", f"memory-backend-memfd,id=memory,size={MEMORY_SIZE},share=on"),
            *("-m", f"{MEMORY_SIZE >> 20}M", "-machine", "memory-backend=memory"),
            *("-kernel", self.image.kernel, "-initrd", self.image.initramfs),
            *("-append", f"console=ttyS0 quiet panic=-1 no_timer_check {variables}"),
            *("-netdev", f"tap,id=net,ifname={tap},script=no,downscript=no"),
            *("-device", f"virtio-net-pci,netdev=net,mac={self.macs[0]},romfile="),
            *(self.list_second_nic_arguments(socket_path) if socket_path else ()),
            *("-object", f"filter-dump,id=capture,netdev=net,maxlen=128,file={stem}.pcap"),
            *("-qmp", f"unix:{stem}.qmp,server=on,wait=off", "-qmp", f"unix:{stem}.observer,server=on,wait=off"),
            *(("-incoming", "defer") if is_incoming else ()),
        )
        qemu = Qemu(process, stem)
        wait_until(lambda: qemu.get_run_state() != "absent", f"QEMU {name} answers")
        return qemu
