"""Installs OpenStack from PyPI into `target/openstack`, and runs a check in namespaces of its own."""

import fcntl
import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from testbed.guest_image import REPOSITORY

PACKAGE_DIRECTORY = REPOSITORY / "integrations/neutron"
INSTALLATION_DIRECTORY = REPOSITORY / "target/openstack"
PYTHON_PREFIX = INSTALLATION_DIRECTORY / "python"
RABBITMQ_PREFIX = INSTALLATION_DIRECTORY / "rabbitmq"
CONSTRAINTS_FILE = PACKAGE_DIRECTORY / "constraints.txt"
# Neutron, what serves it, what builds the driver, and what Neutron's functional tests import.
NEUTRON_PACKAGES = (
    *("neutron", "eventlet", "gunicorn", "PyMySQL", "setuptools", "wheel"),
    *("ddt", "oslotest", "testresources", "testscenarios", "WebTest"),
)
BINARY = Path("/run/bin/epochwall")
ISOLATION_VARIABLE = "EPOCHWALL_CHECK_IS_ISOLATED"
UNSHARE_COMMAND = ("unshare", "--mount", "--net", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc")


@contextmanager
def lock_installation() -> Iterator[None]:
    INSTALLATION_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (INSTALLATION_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def install_debian_packages(*names: str) -> None:
    """None of `names` may start a service."""
    query = ["dpkg-query", "--show", "--showformat=${db:Status-Status} ", *names]
    with lock_installation():
        if subprocess.run(query, capture_output=True, text=True, check=False).stdout.split() != ["installed"] * len(
            names
        ):
            apt = ["apt-get", "-qq", "-o", "DPkg::Lock::Timeout=600"]
            environment = os.environ | {"DEBIAN_FRONTEND": "noninteractive"}
            subprocess.run([*apt, "update"], check=True)
            subprocess.run([*apt, "install", "--yes", "--no-install-recommends", *names], check=True, env=environment)


def install_python_packages(names: Sequence[str] = ()) -> None:
    """Installs Neutron, `names` and the driver. It needs no network once the pinned versions are there."""
    pip = [str(PYTHON_PREFIX / "bin/pip"), "install", "--quiet", "--disable-pip-version-check"]
    sources = [PACKAGE_DIRECTORY / "pyproject.toml", *sorted(PACKAGE_DIRECTORY.glob("networking_epochwall/**/*.py"))]
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sources)).hexdigest()
    stamp_file = PYTHON_PREFIX / "driver.sha256"
    with lock_installation():
        if not Path(pip[0]).exists():
            subprocess.run([sys.executable, "-m", "venv", PYTHON_PREFIX], check=True)
        subprocess.run([*pip, "--constraint", CONSTRAINTS_FILE, *NEUTRON_PACKAGES, *names], check=True)
        if not stamp_file.exists() or stamp_file.read_text() != digest:
            # pip builds inside the source directory.
            with tempfile.TemporaryDirectory(prefix="epochwall-") as directory:
                copy = shutil.copytree(PACKAGE_DIRECTORY, Path(directory, "package"))
                subprocess.run([*pip, "--no-build-isolation", "--no-deps", "--force-reinstall", copy], check=True)
            stamp_file.write_text(digest)


def require_root() -> None:
    if os.geteuid() != 0:
        raise SystemExit("this script installs packages and creates namespaces, so it needs root")


def install_rabbitmq() -> None:
    """Debian's package would start a server."""
    with lock_installation():
        if not (RABBITMQ_PREFIX / "bin/rabbitmq-server").exists():
            if shutil.which("micromamba") is None:
                raise SystemExit("micromamba is not in PATH, and is needed to install RabbitMQ from conda-forge")
            channel = ["--channel", "conda-forge", "rabbitmq-server=4.2"]
            subprocess.run(
                ["micromamba", "create", "--yes", "--quiet", "--prefix", RABBITMQ_PREFIX, *channel], check=True
            )


def is_isolated() -> bool:
    return ISOLATION_VARIABLE in os.environ


def start_isolated(command: Sequence[str | Path], binary: Path, output: int | None = None) -> subprocess.Popen[bytes]:
    """`command` sees only loopback, and its exit ends every process that it started.

    Its temporary files are in a private /run. Its PATH has OpenStack's commands, and a copy of `binary`.
    """
    setup = """
        exec 3<"$0"
        ip link set lo up
        for directory in /run /dev/shm; do mount -t tmpfs tmpfs $directory; done
        mkdir /run/bin /run/tmp && install /dev/fd/3 /run/bin/epochwall && exec 3<&-
        "$@"
    """
    variables = {
        ISOLATION_VARIABLE: "1",
        "PATH": f"/run/bin:{PYTHON_PREFIX}/bin:{os.environ['PATH']}:/usr/sbin",
        "PYTHONPATH": f"{REPOSITORY}/scripts:{PACKAGE_DIRECTORY}/tests",
        "HOME": "/run/tmp",
        "PYTHONWARNINGS": "ignore",
        "TMPDIR": "/run/tmp",
    }
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("OS_", "EPOCHWALL_")) and not name.lower().endswith("_proxy")
    }
    return subprocess.Popen(
        [*UNSHARE_COMMAND, "bash", "-ec", setup, binary, *command],
        env=inherited | variables,
        stdin=subprocess.DEVNULL,
        stdout=output,
        stderr=output,
    )
