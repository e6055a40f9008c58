"""Runs one Epochwall node and chrony in a guest, so that chrony adjusts the guest's clock and not this machine's."""

import re
import shlex
import stat
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .guest_image import REPOSITORY, PrivateApt, build_guest_image
from .namespaces import Argument, Namespace, check_condition

# The guest answers a TCP connection to this port with its /proc/uptime, which is CLOCK_BOOTTIME.
UPTIME_PORT = 7
INIT_TEMPLATE = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
mkdir -p /dev/shm /etc /run /var/run
mount -t tmpfs tmpfs /dev/shm
for module in /modules/*; do insmod "$module"; done
ip link set lo up
ip link set eth0 up
ip address add {address}/24 dev eth0
echo root:x:0:0::/:/bin/sh > /etc/passwd
nc -ll -p {uptime_port} -e cat /proc/uptime &
{chronyd} -d -u root 'server {time_server} iburst minpoll 0 maxpoll 0' 'cmdport 0' &
{command}
"""


def download_chronyd() -> Path:
    """Unpacks Debian's package. Nothing is installed or started on this machine."""
    directory = REPOSITORY / "target/chrony"
    chronyd = directory / "root/usr/sbin/chronyd"
    if not chronyd.exists():
        apt = PrivateApt(directory / "apt")
        apt.run_apt_get("download", "chrony")
        apt.unpack_downloads(directory / "root")
    return chronyd


def list_libraries(program: Path) -> list[Path]:
    listing = subprocess.check_output(["ldd", program], text=True)
    check_condition("not found" not in listing, f"this machine lacks libraries of {program}: {listing}")
    return [Path(name) for name in re.findall(r"(/\S+) \(0x", listing)]


def encode_cpio_entry(name: str, mode: int, content: bytes = b"") -> bytes:
    fields = (0, mode, 0, 0, 1, 0, len(content), 0, 0, 0, 0, len(name) + 1, 0)
    header = b"070701" + b"".join(b"%08x" % field for field in fields) + name.encode() + b"\0"
    return header + bytes(-len(header) % 4) + content + bytes(-len(content) % 4)


def encode_cpio_archive(paths: Sequence[Path]) -> bytes:
    """Each file, and each directory with its contents, keeps its absolute path."""
    members = {member for path in paths for member in (*path.parents, path, *path.rglob("*"))} - {Path("/")}
    entries = [
        encode_cpio_entry(str(path)[1:], path.stat().st_mode, path.read_bytes() if path.is_file() else b"")
        for path in sorted(members)
    ]
    return b"".join([*entries, encode_cpio_entry("TRAILER!!!", 0)])


def start_node_guest(
    namespace: Namespace, tap: str, address: str, time_server: str, command: Sequence[Argument], files: Sequence[Path]
) -> None:
    """chrony has its default slew rate. It never steps the clock, as Debian's configuration after three updates."""
    image, chronyd, binary = build_guest_image(), download_chronyd(), Path(str(command[0]))
    script = INIT_TEMPLATE.format(
        address=address,
        uptime_port=UPTIME_PORT,
        chronyd=shlex.quote(str(chronyd)),
        time_server=time_server,
        command=shlex.join(map(str, command)),
    )
    base = image.initramfs.read_bytes()
    initramfs = namespace.directory / "node.cpio"
    initramfs.write_bytes(
        base
        + bytes(-len(base) % 4)
        + encode_cpio_entry("node_init", stat.S_IFREG | 0o755, script.encode())
        + encode_cpio_archive([binary, chronyd, *list_libraries(binary), *list_libraries(chronyd), *files])
    )
    # The emulated HPET has an exact rate. The TSC's would be calibrated at boot, and be wrong on a busy machine.
    kernel_arguments = "console=ttyS0 quiet panic=-1 no_timer_check clocksource=hpet rdinit=/node_init"
    namespace.start_process(
        "guest",
        *image.get_qemu_command(),
        *("-nodefaults", "-display", "none", "-accel", "tcg", "-cpu", "max", "-m", "1024", "-serial", "stdio"),
        *("-no-reboot", "-kernel", image.kernel, "-initrd", initramfs, "-append", kernel_arguments),
        *("-netdev", f"tap,id=net,ifname={tap},script=no,downscript=no"),
        *("-device", "virtio-net-pci,netdev=net,romfile="),
    )
