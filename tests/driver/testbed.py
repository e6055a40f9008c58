"""A development cluster with real ports, QEMU guests and commands in the background. Needs root."""

import argparse
import contextlib
import itertools
import os
import signal
import subprocess
import sys
from pathlib import Path

from driver.addresses import CLIENT_ADDRESS, GUEST_ADDRESS, GUEST_MAC
from driver.case import run_case
from driver.dev_cluster import DevCluster, has_open_gate
from driver.namespaces import create_bridge, create_peer, create_uplink, is_isolated, run_shell
from driver.processes import has_exited
from driver.qemu import BOOT_CODE, GUEST_DIRECTORY, SECTOR_BYTES, Qemu, build_guest_image, wait_for_disk_write
from driver.rules import ECHO_PORT, ECHO_RULE
from driver.waiting import wait_or_raise

MIGRATION_PORTS, COPY_INDEXES, LINK_INDEXES = itertools.count(14000), itertools.count(), itertools.count()


def run_testbed_case(check, needs_qemu=True, host_count=2, cluster_arguments=(), add_arguments=None):
    """Like `run_case`, and calls `check(testbed, arguments)`. `add_arguments(parser)` declares the case's options."""
    description = sys.modules["__main__"].__doc__
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    # The first build downloads packages, which is impossible in the namespaces.
    if needs_qemu and not is_isolated():
        build_guest_image()

    def check_on_testbed():
        create_bridge()
        with DevCluster(*cluster_arguments, host_count=host_count) as cluster, contextlib.ExitStack() as cleanup:
            return check(Testbed(cluster, cleanup), arguments)

    run_case(check_on_testbed)


class Testbed:
    def __init__(self, cluster, cleanup):
        self.cluster, self.cleanup, self.directory = cluster, cleanup, cluster.directory
        token_file = self.directory / "script-token"
        token_file.write_text(cluster.token)
        urls = ",".join(cluster.api_urls)
        self.client_options = ["--api", urls, "--ca-file", cluster.ca_file, "--token-file", str(token_file)]
        create_peer("client", "02:00:00:00:00:01", [f"{CLIENT_ADDRESS}/24"])

    def start_process(self, command, **options):
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def get_client_command(self, *arguments):
        return [self.cluster.binary, *map(str, arguments), *self.client_options]

    def start_client(self, *arguments, **options):
        return self.start_process(
            self.get_client_command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
        )

    def finish_client(self, process, timeout_s=100):
        """Prints the command's output, and returns (exit code, output)."""
        output = process.communicate(timeout=timeout_s)[0].strip()
        print(f"  epochwall {' '.join(process.args[1:6])} -> exit {process.returncode}: {output}", flush=True)
        return process.returncode, output

    def run_client(self, *arguments):
        return self.finish_client(self.start_client(*arguments))

    def run_local_command(self, host, *arguments):
        return self.cluster.run_local_command(host, *arguments)

    def get_agent_socket(self, host):
        return Path(self.cluster.nodes[host]["data_directory"]) / "agent.sock"

    def is_agent_answering(self, host):
        return self.cluster.get_local_status(host) is not None

    def signal_agent(self, host, signal_number=signal.SIGKILL):
        """Returns the process id, which changes with each takeover."""
        process_id = self.run_local_command(host, "local", "status")["process_id"]
        os.kill(process_id, signal_number)
        return process_id

    def stop_agent(self, host, signal_number=signal.SIGKILL):
        process_id = self.signal_agent(host, signal_number)
        wait_or_raise(lambda: has_exited(process_id), f"the agent of {host} has exited")

    def start_agent(self, host):
        with (self.directory / f"{host}-restarted.log").open("ab") as log:
            self.start_process(self.cluster.nodes[host]["command"], stdout=log, stderr=log)
        wait_or_raise(lambda: self.is_agent_answering(host), f"the agent of {host} answers")

    def trace_worker(self, process_id):
        """Delays the worker's next interrupt by 2 s."""
        tasks = Path(f"/proc/{process_id}/task").iterdir()
        worker = next(task for task in tasks if (task / "comm").read_text().strip() == "worker-0")
        injection = ["-e", "trace=io_submit", "-e", "inject=io_submit:delay_enter=2s:when=1"]
        self.start_process(["strace", "-q", "-o", os.devnull, "-p", worker.name, *injection], stderr=subprocess.DEVNULL)
        wait_or_raise(lambda: "TracerPid:\t0" not in (worker / "status").read_text(), "strace has attached")

    def is_gate_open(self, host, vm):
        return has_open_gate(self.run_local_command(host, "local", "status"), vm)

    def get_vm(self, vm):
        return self.cluster.call_api("GET", f"/v1/vms/{vm}")

    def create_vm(self, vm, host, rules=(ECHO_RULE,), mac=GUEST_MAC, address=GUEST_ADDRESS):
        self.cluster.create_vm(vm, host, list(rules), mac=mac, addresses=[address])

    def create_uplink(self):
        """Returns the name of a new veth whose peer is in br0."""
        name = f"uplink{next(LINK_INDEXES)}"
        create_uplink(name)
        return name

    def attach_vhost_user_port(self, host, vm):
        """Returns the -chardev and -netdev options of QEMU for the port."""
        path = self.directory / f"{host}-{vm}.vhost"
        self.run_local_command(host, "port", "attach", vm, "--vhost-user", path, "--uplink", self.create_uplink())
        return ["-chardev", f"socket,id=port,path={path},server=on", "-netdev", "vhost-user,id=net,chardev=port"]

    def attach_tap_port(self, host, vm):
        """Creates a persistent TAP, and returns the -netdev option of QEMU for it."""
        tap = f"tap{next(LINK_INDEXES)}"
        run_shell(f"ip tuntap add {tap} mode tap vnet_hdr; ip link set {tap} up")
        self.run_local_command(host, "port", "attach", vm, "--tap", tap, "--uplink", self.create_uplink())
        return ["-netdev", f"tap,id=net,ifname={tap},script=no,downscript=no"]

    def start_qemu(self, options, is_incoming):
        root, stem = GUEST_DIRECTORY / "qemu", self.directory / f"qemu-{next(COPY_INDEXES)}"
        libraries = [root / "lib/x86_64-linux-gnu", root / "usr/lib/x86_64-linux-gnu"]
        command = [
            libraries[0] / "ld-linux-x86-64.so.2",
            "--library-path",
            ":".join(map(str, libraries)),
            root / "usr/bin/qemu-system-x86_64",
            "-L",
            root / "usr/share/qemu",
            "-L",
            root / "usr/share/seabios",
            "-nodefaults",
            "-display",
            "none",
            "-accel",
            "tcg,tb-size=64",
            "-debugcon",
            f"file:{stem}.console",
            "-qmp",
            f"unix:{stem}.qmp,server=on,wait=off",
            "-qmp",
            f"unix:{stem}.observer,server=on,wait=off",
            *options,
            *(("-incoming", "defer") if is_incoming else ()),
        ]
        with stem.with_suffix(".log").open("ab") as log:
            copy = Qemu(self.start_process(command, stdout=log, stderr=log), stem)
        wait_or_raise(lambda: copy.get_run_state() != "absent", f"{stem.name} answers")
        return copy

    def start_linux_guest(self, network_options, is_incoming=False, device_options=""):
        """The guest has GUEST_ADDRESS on its NIC, and echoes on ECHO_PORT."""
        variables = f"ipv4={GUEST_ADDRESS}/24 ipv6=fd00::5/64 echo_ports={ECHO_PORT} statistics_port=9"
        copy = self.start_qemu(
            [
                "-serial",
                "stdio",
                "-object",
                "memory-backend-memfd,id=memory,size=128M,share=on",
                "-m",
                "128M",
                "-machine",
                "memory-backend=memory",
                "-kernel",
                GUEST_DIRECTORY / "vmlinuz",
                "-initrd",
                GUEST_DIRECTORY / "initramfs.cpio",
                "-append",
                f"console=ttyS0 quiet panic=-1 no_timer_check {variables}",
                *network_options,
                "-device",
                f"virtio-net-pci,id=nic,netdev=net,mac={GUEST_MAC},romfile={device_options}",
            ],
            is_incoming,
        )
        if not is_incoming:
            wait_or_raise(lambda: copy.count_boots() > 0, "the guest has booted", 90)
        return copy

    def create_counter_disk(self):
        disk = Path("/dev/shm") / f"disk-{next(COPY_INDEXES)}"
        disk.write_bytes((BOOT_CODE.ljust(SECTOR_BYTES - 2, b"\0") + b"\x55\xaa").ljust(1 << 20, b"\0"))
        return disk

    def start_counter_guest(self, disk, is_incoming=False, locking="on"):
        drive = f"file={disk},format=raw,file.locking={locking},throttling.iops-total=400"
        copy = self.start_qemu(["-m", "4", "-drive", drive], is_incoming)
        if not is_incoming:
            wait_for_disk_write(disk)
        return copy

    def start_slowly_copied_guests(self, disk):
        """Returns a source and its target. QEMU sends at least 1.3 MB/s, and 9 bytes for each unused page, so their copy takes 7 s."""
        options = ["-m", "4096", "-drive", f"file={disk},format=raw,throttling.iops-total=400"]
        source, target = self.start_qemu(options, is_incoming=False), self.start_qemu(options, is_incoming=True)
        wait_for_disk_write(disk)
        source.set_copy_rate(64 << 10)
        return source, target

    def is_run_state_required(self, command, source, target):
        """Returns whether `command` asks for `--run-state`, and leaves both copies paused and the gate on host-0."""
        exit_code, output = self.run_client(*command)
        states = [source.get_run_state(), target.get_run_state(), self.is_gate_open("host-0", "web")]
        return exit_code != 0 and "--run-state" in output and states == ["postmigrate", "paused", True]

    def get_migration_arguments(self, vm, source_host, target_host, source, target):
        return [
            "vm",
            "migrate",
            vm,
            "--to",
            target_host,
            "--migration-uri",
            f"tcp:127.0.0.1:{next(MIGRATION_PORTS)}",
            "--source-qmp",
            source.driver_socket,
            "--target-qmp",
            target.driver_socket,
            "--source-agent",
            self.get_agent_socket(source_host),
            "--target-agent",
            self.get_agent_socket(target_host),
        ]

    def write_program(self, name, shell_script):
        path = self.directory / name
        path.write_text(f"#!/bin/sh\n{shell_script}\n")
        path.chmod(0o755)
        return path
