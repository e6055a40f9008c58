"""A Debian 12 host under QEMU's software emulation, with Debian's kernel, systemd and the package's files. It has no NIC.

Its /usr and /etc are private overlays of this machine's, which it mounts through 9p.
"""

import fcntl
import lzma
import os
import re
import shutil
import stat
import subprocess
import tempfile
from pathlib import Path

from build_debian_package import stage_files
from driver.case import run_case
from driver.environment import REPOSITORY, get_binary
from driver.namespaces import is_isolated
from testbed.guest_image import RELEASE, PrivateApt, build_guest_image
from testbed.libvirt import install_libvirt, write_emulator
from testbed.node_guest import encode_cpio_entry

DOWNLOAD_DIRECTORY = REPOSITORY / "target/debian-machine"
PACKAGES = ("apparmor", "kmod", "libkmod2", "libvirt-daemon-system")
KERNEL_SUITES = {"stable": RELEASE, "backports": f"{RELEASE}-backports"}
BOOT_MODULES = ("virtio_pci", "9pnet_virtio", "9p")
BOOT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in /boot-modules/*; do insmod "$module"; done
mkdir /root-directory
mount -t 9p -o trans=virtio,version=9p2000.L,cache=loose,msize=512000 root /root-directory
mount -t tmpfs -o mode=755 tmpfs /root-directory/var
mount -t tmpfs tmpfs /root-directory/tmp
cd /root-directory/var && mkdir -p cache lib log && mkdir -m 1777 tmp && ln -s /run run
exec switch_root /root-directory /lib/systemd/systemd
"""
CASE_UNIT = """[Unit]
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate
[Service]
Type=oneshot
ExecStart=/bin/bash -e /case.sh
StandardOutput=file:/dev/ttyS0
"""
MASKED_UNITS = (
    "ldconfig",
    "systemd-firstboot",
    "systemd-journal-catalog-update",
    "systemd-sysusers",
    "systemd-update-done",
)
SHELL_FUNCTIONS = """export HOME=/root
report() { echo "RESULT $1=$2"; }
wait_until() { for _ in $(seq 120); do "$@" >/dev/null 2>&1 && return; sleep 0.5; done; "$@"; }
"""
# One store node and the packaged agent, with the connection in the environment.
CLUSTER_SCRIPT = """
cd /etc/epochwall
epochwall certificate create-authority --authority-directory . >/dev/null
epochwall certificate issue --authority-directory . --role store --name 127.0.0.1 store >/dev/null
epochwall certificate issue --authority-directory . --role agent agent >/dev/null
chown epochwall ./*.key
epochwall store init --id store --voter=store=127.0.0.1:7400 --data-directory /var/lib/store --token-file /run/token >/dev/null
epochwall store --ca-file ca.pem --certificate-file store.pem --key-file store.key --listen 127.0.0.1:7400 \\
    --stores 127.0.0.1:7400 --api-listen 127.0.0.1:7443 --data-directory /var/lib/store >/var/log/store.log 2>&1 &
sed -i -e '/^relays/s/=.*/= ["127.0.0.1:7400"]/' -e 's/192.0.2.101/127.0.0.1/' agent.toml
cd /
export EPOCHWALL_API=https://127.0.0.1:7443 EPOCHWALL_CA_FILE=/etc/epochwall/ca.pem EPOCHWALL_TOKEN_FILE=/run/token
wait_until epochwall host list
systemctl start epochwall-agent
wait_until sh -c 'epochwall host list | grep live'
"""


def run_command(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def merge_directory(source, root):
    """Copies an unpacked package into `root`, whose /bin, /lib and /sbin are links."""
    for child in source.iterdir():
        if child.name in ("bin", "etc", "lib", "sbin", "usr"):
            run_command("cp", "-a", "--remove-destination", f"{child}/.", f"{root / child.name}/")


def download_packages(kernel_suite):
    """Returns the directories of the unpacked programs and of the kernel. Nothing is installed."""
    DOWNLOAD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    programs, kernel = DOWNLOAD_DIRECTORY / "programs", DOWNLOAD_DIRECTORY / kernel_suite
    with (DOWNLOAD_DIRECTORY / "lock").open("w") as lock_file, tempfile.TemporaryDirectory() as temporary:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (kernel / "stamp").exists():
            apt = PrivateApt(Path(temporary))
            apt.run_apt_get("download", *PACKAGES)
            apt.unpack_downloads(programs)
            listing = run_command(
                "apt-cache", *apt.options, "depends", f"linux-image-amd64/{KERNEL_SUITES[kernel_suite]}"
            )
            apt.run_apt_get("download", re.search(r"Depends: (linux-image-\S+)", listing)[1])
            apt.unpack_downloads(kernel)
            if not (kernel / "lib").exists():
                (kernel / "lib").symlink_to("usr/lib")
            version = next(kernel.glob("lib/modules/*")).name
            run_command("depmod", "-b", kernel, version, executable=programs / "bin/kmod")
            (kernel / "stamp").touch()
    return programs, kernel


class DebianMachine:
    def __init__(self, image, programs, kernel):
        self.image, self.kernel, self.directory = image, kernel, Path(tempfile.mkdtemp(dir="/dev/shm"))
        self.root = root = self.directory / "root"
        for name in ("dev", "proc", "root", "run", "sys", "tmp", "var"):
            (root / name).mkdir(parents=True)
        for name in ("etc", "usr"):
            upper, work = self.directory / f"{name}-upper", self.directory / f"{name}-work"
            for path in (upper, work, root / name):
                path.mkdir()
            options = f"lowerdir=/{name},upperdir={upper},workdir={work}"
            run_command("mount", "-t", "overlay", "overlay", "-o", options, root / name)
        for name in ("bin", "lib", "lib64", "sbin"):
            (root / name).symlink_to(f"usr/{name}")
        merge_directory(programs, root)
        for source, target in ((kernel / "lib/modules", root / "usr/lib/modules"), (image.directory, None)):
            target = target or root / source.relative_to("/")
            target.mkdir(parents=True, exist_ok=True)
            run_command("mount", "--bind", "-o", "ro", source, target)
        # The image's QEMU would load the modules of an installed one.
        shutil.rmtree(root / "usr/lib/x86_64-linux-gnu/qemu", ignore_errors=True)
        for path in [*root.glob("usr/bin/qemu-system-*"), *root.glob("usr/bin/kvm")]:
            path.unlink()
        write_emulator(image, root / "usr/bin/qemu-system-x86_64")
        stage_files(Path(get_binary()), self.directory / "package")
        merge_directory(self.directory / "package", root)
        shutil.copy(self.directory / "package/DEBIAN/postinst", root / "postinst")
        shutil.rmtree(root / "etc/systemd/system")
        self.write_file("etc/systemd/system/case.service", CASE_UNIT)
        for name in MASKED_UNITS:
            (root / f"etc/systemd/system/{name}.service").symlink_to("/dev/null")
        for name, text in (("fstab", ""), ("resolv.conf", ""), ("hosts", "127.0.0.1 localhost host\n")):
            self.write_file(f"etc/{name}", text)
        self.write_file("etc/hostname", "host\n")
        self.write_file("etc/machine-id", f"{1:032x}\n")
        for user in ("epochwall", "libvirt-qemu"):
            if f"\n{user}:" not in (root / "etc/passwd").read_text():
                run_command("useradd", "--prefix", root, "--system", "--user-group", user)

    def write_file(self, name, text):
        path = self.root / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.unlink(missing_ok=True)
        path.write_text(text)

    def build_initramfs(self):
        module_directory = next(self.kernel.glob("lib/modules/*"))
        lines = (module_directory / "modules.dep").read_text().splitlines()
        modules = {}
        for name in BOOT_MODULES:
            for paths in (line.replace(":", "").split() for line in lines if f"/{name}.ko" in line.split(":")[0]):
                modules |= dict.fromkeys(reversed(paths))
        entries = [encode_cpio_entry("boot-modules", stat.S_IFDIR | 0o755)]
        for index, name in enumerate(modules):
            content = (module_directory / name).read_bytes()
            content = lzma.decompress(content) if name.endswith(".xz") else content
            entries.append(encode_cpio_entry(f"boot-modules/{index:02}.ko", stat.S_IFREG | 0o644, content))
        entries += [
            encode_cpio_entry("init", stat.S_IFREG | 0o755, BOOT_SCRIPT.encode()),
            encode_cpio_entry("TRAILER!!!", 0),
        ]
        base, path = self.image.initramfs.read_bytes(), self.directory / "initramfs.cpio"
        path.write_bytes(base + bytes(-len(base) % 4) + b"".join(entries))
        return path

    def run_script(self, script, timeout_s=600):
        """Boots, runs `script` with `bash -e`, and returns the values that it has passed to `report NAME VALUE`."""
        self.write_file("case.sh", f"{SHELL_FUNCTIONS}{script}\nreport is_finished true\nsleep 1\n")
        arguments = "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off systemd.unit=case.service systemd.show_status=0"
        command = [
            *(
                "timeout",
                str(timeout_s),
                *self.image.get_qemu_command(),
                "-nodefaults",
                "-display",
                "none",
                "-no-reboot",
            ),
            *("-accel", "tcg", "-cpu", "qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt", "-m", "2048", "-serial", "stdio"),
            *("-smp", str(min(2, len(os.sched_getaffinity(0)))), "-append", arguments),
            *("-kernel", next(self.kernel.glob("boot/vmlinuz-*")), "-initrd", self.build_initramfs()),
            *("-virtfs", f"local,path={self.root},mount_tag=root,security_model=passthrough,multidevs=remap"),
        ]
        results = {}
        with subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, errors="replace"
        ) as qemu:
            for line in qemu.stdout:
                print(line.rstrip(), flush=True)
                results.update(re.findall(r"RESULT (\w+)=(.*)", line.rstrip()))
        if "is_finished" not in results:
            raise RuntimeError("the script in the machine has failed or timed out")
        return results


def run_machine_case(check, kernel_suite="stable"):
    """Calls `check(machine)`. `kernel_suite` is a key of KERNEL_SUITES."""
    # Downloads are impossible in the namespaces.
    if not is_isolated():
        install_libvirt()
    image, (programs, kernel) = build_guest_image(), download_packages(kernel_suite)
    run_case(lambda: check(DebianMachine(image, programs, kernel)))
