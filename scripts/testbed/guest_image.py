"""Builds a small Linux guest, and unpacks QEMU 10, from Debian's packages. Nothing is installed on the machine."""

import fcntl
import hashlib
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
INIT_SCRIPT = Path(__file__).with_name("guest_init.sh")
RELEASE = "bookworm"
KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"
# In load order.
KERNEL_MODULES = (
    "virtio_ring",
    "virtio",
    "virtio_pci_modern_dev",
    "virtio_pci_legacy_dev",
    "virtio_pci",
    "failover",
    "net_failover",
    "virtio_net",
)


@dataclass(frozen=True)
class GuestImage:
    directory: Path

    @property
    def kernel(self) -> Path:
        return self.directory / "vmlinuz"

    @property
    def initramfs(self) -> Path:
        return self.directory / "initramfs.cpio"

    def get_qemu_command(self) -> list[str]:
        """Returns the arguments that start the unpacked QEMU with its own libraries and firmware."""
        root = self.directory / "qemu"
        libraries = [root / "lib/x86_64-linux-gnu", root / "usr/lib/x86_64-linux-gnu"]
        return [
            str(libraries[0] / "ld-linux-x86-64.so.2"),
            *("--library-path", ":".join(map(str, libraries))),
            str(root / "usr/bin/qemu-system-x86_64"),
            *("-L", str(root / "usr/share/qemu"), "-L", str(root / "usr/share/seabios")),
        ]


def find_debian_mirror() -> str:
    """Returns the URL of the main Debian archive in this machine's apt sources."""
    command = ["apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)"]
    urls = subprocess.check_output(command, text=True).split()
    mirrors = [url for url in urls if url.rstrip("/").endswith("/debian")]
    if not mirrors:
        raise SystemExit(f"none of the apt sources {sorted(set(urls))} is a Debian mirror")
    return mirrors[0]


class PrivateApt:
    """apt with the machine's mirror and proxy settings, its own lists and cache, and no installed packages."""

    def __init__(self, directory: Path) -> None:
        self.archives = directory / "cache/archives"
        for path in (self.archives / "partial", directory / "state/lists/partial"):
            path.mkdir(parents=True)
        mirror = find_debian_mirror()
        sources = [f"deb [signed-by={KEYRING}] {mirror} {suite} main\n" for suite in (RELEASE, f"{RELEASE}-backports")]
        (directory / "sources.list").write_text("".join(sources))
        (directory / "status").touch()
        settings = {
            "Dir::State": directory / "state",
            "Dir::State::status": directory / "status",
            "Dir::Cache": directory / "cache",
            "Dir::Etc::SourceList": directory / "sources.list",
            "Dir::Etc::SourceParts": "-",
            "APT::Architecture": "amd64",
            "APT::Sandbox::User": "root",
        }
        self.options = [f"-o{name}={value}" for name, value in settings.items()]
        self.run_apt_get("update", "--error-on=any")

    def run_apt_get(self, *arguments: str) -> None:
        subprocess.run(["apt-get", "-qq", "-y", *self.options, *arguments], check=True, cwd=self.archives)

    def find_kernel_package(self) -> str:
        dependencies = subprocess.check_output(
            ["apt-cache", *self.options, "depends", "linux-image-cloud-amd64"], text=True
        ).split()
        return dependencies[dependencies.index("Depends:") + 1]

    def unpack_downloads(self, output_directory: Path) -> None:
        for package in sorted(self.archives.glob("*.deb")):
            subprocess.run(["dpkg-deb", "--extract", package, output_directory], check=True)
            package.unlink()


def build_initramfs(packages: Path, root: Path, output_file: Path) -> None:
    for name in ("bin", "dev", "modules", "proc", "sys"):
        (root / name).mkdir(parents=True)
    shutil.copy(packages / "bin/busybox", root / "bin")
    shutil.copy(INIT_SCRIPT, root / "init")
    (root / "init").chmod(0o755)
    for index, module in enumerate(KERNEL_MODULES):
        shutil.copy(next(packages.glob(f"lib/modules/**/{module}.ko")), root / f"modules/{index}-{module}.ko")
    names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    command = [str(packages / "bin/busybox"), "cpio", "-o", "-H", "newc"]
    archive = subprocess.run(command, input=names.encode(), cwd=root, check=True, capture_output=True).stdout
    output_file.write_bytes(archive)


def build_guest_image() -> GuestImage:
    """Returns the image in `target/guest`, which is rebuilt when this file or the guest's init script changes."""
    image = GuestImage(REPOSITORY / "target/guest")
    image.directory.parent.mkdir(exist_ok=True)
    # Cases run in parallel.
    with image.directory.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        return update_guest_image(image)


def update_guest_image(image: GuestImage) -> GuestImage:
    stamp_file = image.directory / "stamp"
    stamp = hashlib.sha256(Path(__file__).read_bytes() + INIT_SCRIPT.read_bytes()).hexdigest()
    if stamp_file.exists() and stamp_file.read_text() == stamp:
        return image
    print(f"building the guest in {image.directory}", flush=True)
    shutil.rmtree(image.directory, ignore_errors=True)
    temporary = image.directory / "temporary"
    apt = PrivateApt(temporary / "apt")
    backports = f"--target-release={RELEASE}-backports"
    apt.run_apt_get("install", "--download-only", "--no-install-recommends", backports, "qemu-system-x86")
    apt.unpack_downloads(image.directory / "qemu")
    apt.run_apt_get("download", "busybox-static", apt.find_kernel_package())
    apt.unpack_downloads(temporary / "packages")
    shutil.copy(next(temporary.glob("packages/boot/vmlinuz-*")), image.kernel)
    build_initramfs(temporary / "packages", temporary / "root", image.initramfs)
    shutil.rmtree(temporary)
    stamp_file.write_text(stamp)
    return image
