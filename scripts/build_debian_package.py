#!/usr/bin/env python3
"""Builds target/debian/epochwall_VERSION_ARCHITECTURE.deb. Needs dpkg-dev, and no root."""

import argparse
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
PACKAGING = REPOSITORY / "packaging"
COMPLETION_FILES = {
    "bash": "usr/share/bash-completion/completions/epochwall",
    "fish": "usr/share/fish/vendor_completions.d/epochwall.fish",
    "zsh": "usr/share/zsh/vendor-completions/_epochwall",
}
# Symbol names and environment variables that only the feature test-tools adds.
TEST_TOOL_MARKERS = (
    "epochwall_checker",
    "epochwall_harness",
    "PipelineBenchmark",
    "ProbePort",
    "SyntheticPort",
    "EPOCHWALL_PROBE_ADDRESS",
    "EPOCHWALL_SYNTHETIC_RATE",
)
CONTROL_TEMPLATE = """\
Package: epochwall
Version: {version}
Architecture: {architecture}
Maintainer: Epochwall <epochwall@localhost>
Depends: adduser, iproute2, nftables, {libraries}
Section: net
Priority: optional
Description: distributed per-VM firewall
 Confirms each rule change once every affected host enforces it, and fences a
 VM's traffic across live migrations.
"""


def write_file(path: Path, content: bytes, mode: int = 0o644) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    path.chmod(mode)


def build_binary() -> Path:
    """Uses a target directory of its own, so that target/release/epochwall keeps the test tools."""
    options = ["--release", "--locked", "--package=epochwall", "--no-default-features"]
    subprocess.run(["cargo", "build", *options, "--target-dir=target/production"], check=True, cwd=REPOSITORY)
    return REPOSITORY / "target/production/release/epochwall"


def check_test_tools_are_absent(binary: Path) -> None:
    content = binary.read_bytes()
    if markers := [marker for marker in TEST_TOOL_MARKERS if marker.encode() in content]:
        raise SystemExit(f"{binary} contains test tools ({', '.join(markers)}); build it with --no-default-features")


def find_library_dependencies(binary: Path) -> str:
    with tempfile.TemporaryDirectory() as directory:
        write_file(Path(directory, "debian/control"), b"")
        output = subprocess.check_output(["dpkg-shlibdeps", "-O", binary], cwd=directory, text=True)
    return output.strip().removeprefix("shlibs:Depends=")


def stage_files(binary: Path, root: Path) -> None:
    write_file(root / "usr/bin/epochwall", binary.read_bytes(), 0o755)
    subprocess.run(["strip", "--strip-debug", root / "usr/bin/epochwall"], check=True)
    for shell, name in COMPLETION_FILES.items():
        write_file(root / name, subprocess.check_output([binary, "completions", shell]))
    sources_by_directory = {
        "lib/systemd/system": [*PACKAGING.glob("systemd/*")],
        "usr/lib/sysctl.d": [*PACKAGING.glob("sysctl/*")],
        "etc/epochwall": [*PACKAGING.glob("config/*")],
        "usr/share/doc/epochwall": [*REPOSITORY.glob("*.md"), PACKAGING / "alerts.yml"],
        "usr/share/doc/epochwall/docs": [*REPOSITORY.glob("docs/*.*")],
    }
    for directory, sources in sources_by_directory.items():
        for source in sources:
            write_file(root / directory / source.name, source.read_bytes())
    write_file(root / "usr/share/doc/epochwall/copyright", (REPOSITORY / "LICENSE").read_bytes())
    (root / "usr/lib/epochwall").mkdir(parents=True)
    for script in PACKAGING.glob("libvirt/*"):
        # AppArmor resolves links. Its profile of libvirtd permits /usr/sbin/*, and nothing in /usr/lib/epochwall.
        write_file(root / f"usr/sbin/epochwall-{script.name}", script.read_bytes(), 0o755)
        (root / "usr/lib/epochwall" / script.name).symlink_to(f"../../sbin/epochwall-{script.name}")
    for script in PACKAGING.glob("debian/*"):
        write_file(root / "DEBIAN" / script.name, script.read_bytes(), 0o755)
    configuration_files = sorted(f"/{path.relative_to(root)}\n" for path in root.glob("etc/epochwall/*"))
    write_file(root / "DEBIAN/conffiles", "".join(configuration_files).encode())


def build_package(binary: Path, output_directory: Path) -> Path:
    version = subprocess.check_output([binary, "--version"], text=True).split()[-1]
    architecture = subprocess.check_output(["dpkg", "--print-architecture"], text=True).strip()
    root = output_directory / "root"
    shutil.rmtree(root, ignore_errors=True)
    stage_files(binary, root)
    libraries = find_library_dependencies(binary)
    control = CONTROL_TEMPLATE.format(version=version, architecture=architecture, libraries=libraries)
    write_file(root / "DEBIAN/control", control.encode())
    package = output_directory / f"epochwall_{version}_{architecture}.deb"
    subprocess.run(["dpkg-deb", "--root-owner-group", "--build", root, package], check=True, stdout=subprocess.DEVNULL)
    shutil.rmtree(root)
    return package


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, help="package this binary instead of a new release build")
    binary: Path | None = parser.parse_args().binary
    os.umask(0o022)
    if binary is None:
        binary = build_binary()
    check_test_tools_are_absent(binary)
    print(build_package(binary.resolve(), REPOSITORY / "target/debian"))


if __name__ == "__main__":
    main()
