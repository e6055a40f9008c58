"""Runs Debian's Open vSwitch and OVN in network namespaces. Nothing is installed on the machine."""

import fcntl
import os
import shutil
from pathlib import Path

from .guest_image import REPOSITORY, PrivateApt
from .namespaces import Argument, Namespace, wait_until

DPDK_LIBRARIES = (
    "cryptodev dmadev eal ethdev hash kvargs mbuf mempool mempool-ring meter net pci rcu ring telemetry vhost"
)
PACKAGES = (
    *("openvswitch-common", "openvswitch-switch", "ovn-central", "ovn-common", "ovn-host", "ethtool"),
    *(
        "libbpf1",
        "libevent-2.1-7",
        "libnuma1",
        "libunbound8",
        "libxdp1",
        "openvswitch-switch-dpdk",
        "libbsd0",
        "libfdt1",
    ),
    *(f"librte-{name}23" for name in DPDK_LIBRARIES.split()),
)
ROOT = REPOSITORY / "target/open-vswitch"
HAS_KERNEL_DATAPATH = all(Path("/sys/module", name).exists() for name in ("openvswitch", "geneve"))


def unpack_packages() -> None:
    """Also adds the programs to this process's search path."""
    ROOT.parent.mkdir(exist_ok=True)
    with ROOT.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        stamp_file = ROOT / "stamp"
        if not stamp_file.exists() or stamp_file.read_text() != " ".join(PACKAGES):
            shutil.rmtree(ROOT, ignore_errors=True)
            apt = PrivateApt(ROOT / "apt")
            apt.run_apt_get("download", *PACKAGES)
            apt.unpack_downloads(ROOT)
            shutil.rmtree(ROOT / "apt")
            stamp_file.write_text(" ".join(PACKAGES))
    directories = [str(ROOT / name) for name in ("usr/bin", "usr/sbin", "sbin", "usr/lib/openvswitch-switch")]
    os.environ["PATH"] = ":".join([*directories, os.environ["PATH"]])
    os.environ["LD_LIBRARY_PATH"] = str(ROOT / "usr/lib/x86_64-linux-gnu")


class Daemons:
    """Programs of one machine, with a directory of their own for sockets and databases."""

    def __init__(self, namespace: Namespace, label: str) -> None:
        self.namespace, self.label, self.directory = namespace, label, namespace.directory / f"{label}-switch"
        self.directory.mkdir()
        variables = [f"{project}_{name}DIR" for project in ("OVS", "OVN") for name in ("RUN", "LOG", "DB", "SYSCONF")]
        self.launcher = ("env", *(f"{name}={self.directory}" for name in [*variables, "RUNTIME_DIRECTORY"]))

    def run_command(self, *command: Argument) -> str:
        return self.namespace.run_command(*self.launcher, *command).strip()

    def start_database(self, schema: str, socket_name: str) -> str:
        """Returns the database's address."""
        socket_path = self.directory / socket_name
        database, address = socket_path.with_suffix(".db"), f"unix:{socket_path}"
        self.run_command("ovsdb-tool", "create", database, ROOT / "usr/share" / schema)
        self.namespace.start_process(self.label, *self.launcher, "ovsdb-server", database, f"--remote=p{address}")
        wait_until(socket_path.exists, f"{address} listens")
        return address


class Switch(Daemons):
    def __init__(self, namespace: Namespace, label: str, *settings: str, program: Argument = "ovs-vswitchd") -> None:
        """`settings` are columns of the table `Open_vSwitch`."""
        super().__init__(namespace, label)
        self.program = program
        self.start_database("openvswitch/vswitch.ovsschema", "db.sock")
        threads = ("other_config:n-handler-threads=1", "other_config:n-revalidator-threads=1")
        self.configure("--no-wait", "init", "--", "set", "Open_vSwitch", ".", *threads, *settings)
        self.start_daemon()

    def start_daemon(self) -> None:
        self.process = self.namespace.start_process(self.label, *self.launcher, self.program, "--pidfile")

    def configure(self, *arguments: Argument) -> str:
        return self.run_command("ovs-vsctl", "--timeout=60", *arguments)


def start_dpdk_switch(namespace: Namespace, label: str, cpus: list[int], *settings: str) -> Switch:
    """It needs no huge pages, and polls on `cpus`. `settings` are keys of `other_config`."""
    driver = next((ROOT / "usr/lib/x86_64-linux-gnu/dpdk").glob("*/librte_mempool_ring.so.23"))
    options = f"--no-pci --no-huge -m 1024 --no-shconf --no-telemetry --legacy-mem -d {driver}"
    mask = sum(1 << cpu for cpu in cpus)
    settings += ("dpdk-init=true", f'dpdk-extra="{options}"', f"pmd-cpu-mask={mask:x}", "per-port-memory=true")
    program = ROOT / "usr/lib/openvswitch-switch-dpdk/ovs-vswitchd-dpdk"
    return Switch(namespace, label, *(f"other_config:{item}" for item in settings), program=program)


class OvnCentral(Daemons):
    def __init__(self, namespace: Namespace) -> None:
        super().__init__(namespace, "central")
        self.start_database("ovn/ovn-nb.ovsschema", "ovnnb_db.sock")
        self.southbound_address = self.start_database("ovn/ovn-sb.ovsschema", "ovnsb_db.sock")
        namespace.start_process(self.label, *self.launcher, "ovn-northd")
        namespace.run_ip("link add underlay up type bridge")
        self.chassis_count = 0

    def add_chassis(self, namespace: Namespace, name: str) -> Switch:
        """The user-space datapath sends a tunnel's packets only through a bridge of its own."""
        self.chassis_count += 1
        address, datapath = f"198.51.100.{self.chassis_count}", "system" if HAS_KERNEL_DATAPATH else "netdev"
        settings = {
            "system-id": name,
            "ovn-remote": self.southbound_address,
            "ovn-encap-type": "geneve",
            "ovn-encap-ip": address,
            "ovn-bridge-datapath-type": datapath,
        }
        switch = Switch(namespace, f"{name}-ovs", *(f'external_ids:{key}="{value}"' for key, value in settings.items()))
        namespace.connect_namespace("underlay", self.namespace, f"under-{self.chassis_count}", bridge="underlay")
        namespace.run_ip("link set underlay arp off")
        switch.configure("add-br", "br-underlay", "--", "set", "Bridge", "br-underlay", f"datapath_type={datapath}")
        switch.configure("add-port", "br-underlay", "underlay")
        namespace.run_ip("link set br-underlay up", f"address add {address}/24 dev br-underlay")
        namespace.start_process(f"{name}-ovn", *switch.launcher, "ovn-controller")
        switch.configure("wait-until", "Interface", "br-int", "ofport>0")
        return switch
