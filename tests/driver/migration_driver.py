"""Starts a cluster and QEMU 10 guests in private namespaces. Needs root, `unshare` and iproute2.

$EPOCHWALL_BINARY is the binary. $EPOCHWALL_REPOSITORY is a checkout, whose scripts/testbed/guest_image.py builds QEMU
and the Linux guest into target/guest on first use. Only scripts that start QEMU need it.
"""

import argparse
import contextlib
import itertools
import json
import mmap
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import packet_driver

GUEST_MAC, GUEST_ADDRESS, CLIENT_ADDRESS = "52:54:00:00:00:05", "10.0.0.5", "10.0.0.1"
ECHO_PORT = 7
ECHO_RULE = packet_driver.build_rule("echo", ECHO_PORT, "allow")
# A boot sector that increments a counter in SI and in sector 2 of its disk, and writes "!" to the debug console
# whenever the two differ. It is the guest of scripts/check_migration_faults.py.
BOOT_CODE = bytes.fromhex("31c08ed88ec031f6 bb0080b90200 ba8000b80102cd13 39377404b021e6e9 468937b80103cd13 ebe6")
SECTOR_BYTES = 512
MIGRATION_PORTS, COPY_INDEXES, LINK_INDEXES = itertools.count(14000), itertools.count(), itertools.count()


class HarnessError(Exception):
    """A failure of the set-up, which says nothing about the product."""


def require_condition(condition, description):
    if not condition:
        raise HarnessError(description)


def wait_until(condition, description, timeout_s=30):
    require_condition(
        packet_driver.wait_until(condition, timeout_s), f"timed out after {timeout_s} s until {description}"
    )


def get_guest_directory():
    return Path(os.environ["EPOCHWALL_REPOSITORY"]).resolve() / "target/guest"


class BusyMachineError(Exception):
    """The machine's other load has the same effect as the bug."""


def run_script(run_case, description, needs_qemu=True, host_count=2, cluster_arguments=(), add_arguments=None):
    """Calls `run_case(testbed, arguments)`, which returns (whether the bug showed, the result line), and exits."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    try:
        if os.environ.get("MIGRATION_DRIVER_ISOLATED") != "1":
            if needs_qemu:
                build_command = "from testbed.guest_image import build_guest_image; build_guest_image()"
                subprocess.run(
                    [sys.executable, "-B", "-c", build_command],
                    check=True,
                    cwd=Path(os.environ["EPOCHWALL_REPOSITORY"]) / "scripts",
                )
            flags = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
            os.execvpe(
                "unshare",
                ["unshare", *flags, sys.executable, "-B", *sys.argv],
                {**os.environ, "MIGRATION_DRIVER_ISOLATED": "1"},
            )
        packet_driver.enter_private_network()
        with packet_driver.start_configured_cluster(*cluster_arguments, host_count=host_count) as cluster:
            with contextlib.ExitStack() as cleanup:
                has_bug, result = run_case(Testbed(cluster, cleanup), arguments)
    except BusyMachineError as error:
        print(f"inconclusive: {error}")
        sys.exit(3)
    except (Exception, SystemExit):
        traceback.print_exc()
        print("harness error")
        sys.exit(2)
    print(("FAILED: " if has_bug else "passed: ") + result)
    sys.exit(1 if has_bug else 0)


class Qemu:
    """One copy of a VM. `driver_socket` is for `vm migrate`, and a second monitor is for the script."""

    def __init__(self, process, stem):
        self.process, self.stem, self.driver_socket = process, stem, stem.with_suffix(".qmp")

    def execute_command(self, name, arguments=None):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            connection.connect(str(self.stem.with_suffix(".observer")))
            for command in ({"execute": "qmp_capabilities"}, {"execute": name, "arguments": arguments or {}, "id": 1}):
                connection.sendall(json.dumps(command).encode())
            for reply in map(json.loads, connection.makefile()):
                if "id" in reply:
                    require_condition("return" in reply, f"QMP command {name} failed: {reply}")
                    return reply["return"]
        raise ConnectionResetError(f"QEMU exited during {name}")

    def get_run_state(self):
        try:
            return self.execute_command("query-status")["status"]
        except (ConnectionError, FileNotFoundError):
            return "absent"

    def set_copy_rate(self, bytes_per_s):
        self.execute_command("migrate-set-parameters", {"max-bandwidth": bytes_per_s, "downtime-limit": 30})

    def wait_for_copy_start(self):
        wait_until(lambda: self.execute_command("query-migrate").get("status") == "active", "the copy is under way")

    def count_boots(self):
        return self.stem.with_suffix(".log").read_bytes().count(b"guest is ready")

    def has_disk_mismatch(self):
        return bool(self.stem.with_suffix(".console").read_bytes())


class Testbed:
    def __init__(self, cluster, cleanup):
        self.cluster, self.cleanup, self.directory = cluster, cleanup, cluster.directory
        description = json.loads((self.directory / "cluster.json").read_text())
        (self.directory / "script-token").write_text(cluster.token)
        self.client_options = [
            "--api",
            ",".join(cluster.api_urls),
            "--ca-file",
            description["ca_file"],
            "--token-file",
            str(self.directory / "script-token"),
        ]
        packet_driver.create_peer("client", "02:00:00:00:00:01", [f"{CLIENT_ADDRESS}/24"])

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
        return packet_driver.run_local_command(self.cluster, host, *map(str, arguments))

    def get_agent_socket(self, host):
        return Path(self.cluster.nodes[host]["data_directory"]) / "agent.sock"

    def is_agent_answering(self, host):
        command = [
            self.cluster.binary,
            "local",
            "status",
            "--data-directory",
            self.cluster.nodes[host]["data_directory"],
        ]
        return subprocess.run(command, capture_output=True).returncode == 0

    def signal_agent(self, host, signal_number=signal.SIGKILL):
        """Returns the process id, which changes with each takeover."""
        process_id = self.run_local_command(host, "local", "status")["process_id"]
        os.kill(process_id, signal_number)
        return process_id

    def stop_agent(self, host, signal_number=signal.SIGKILL):
        process_id = self.signal_agent(host, signal_number)
        wait_until(lambda: has_exited(process_id), f"the agent of {host} has exited")

    def start_agent(self, host):
        with (self.directory / f"{host}-restarted.log").open("ab") as log:
            self.start_process(self.cluster.nodes[host]["command"], stdout=log, stderr=log)
        wait_until(lambda: self.is_agent_answering(host), f"the agent of {host} answers")

    def is_gate_open(self, host, vm):
        return any(
            gate["vm"] == vm and gate["is_open"] for gate in self.run_local_command(host, "local", "status")["gates"]
        )

    def get_vm(self, vm):
        return self.cluster.call_api("GET", f"/v1/vms/{vm}")

    def create_vm(self, vm, host, rules=(ECHO_RULE,), mac=GUEST_MAC, address=GUEST_ADDRESS):
        self.cluster.call_api("PUT", f"/v1/policies/acme.{vm}", {"rules": list(rules)})
        self.cluster.call_api(
            "PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": [f"acme.{vm}"], "mac": mac, "addresses": [address]}
        )
        self.cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": host})

    def create_uplink(self):
        """Returns the name of a new veth whose peer is in br0."""
        name = f"uplink{next(LINK_INDEXES)}"
        packet_driver.run_shell(
            f"ip link add {name} up type veth peer name {name}-br; ip link set {name}-br up master br0"
        )
        return name

    def attach_vhost_user_port(self, host, vm):
        """Returns the -chardev and -netdev options of QEMU for the port."""
        path = self.directory / f"{host}-{vm}.vhost"
        self.run_local_command(host, "port", "attach", vm, "--vhost-user", path, "--uplink", self.create_uplink())
        return ["-chardev", f"socket,id=port,path={path},server=on", "-netdev", "vhost-user,id=net,chardev=port"]

    def attach_tap_port(self, host, vm):
        """Creates a persistent TAP, and returns the -netdev option of QEMU for it."""
        tap = f"tap{next(LINK_INDEXES)}"
        packet_driver.run_shell(f"ip tuntap add {tap} mode tap vnet_hdr; ip link set {tap} up")
        self.run_local_command(host, "port", "attach", vm, "--tap", tap, "--uplink", self.create_uplink())
        return ["-netdev", f"tap,id=net,ifname={tap},script=no,downscript=no"]

    def start_qemu(self, options, is_incoming):
        root, stem = get_guest_directory() / "qemu", self.directory / f"qemu-{next(COPY_INDEXES)}"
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
        wait_until(lambda: copy.get_run_state() != "absent", f"{stem.name} answers")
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
                get_guest_directory() / "vmlinuz",
                "-initrd",
                get_guest_directory() / "initramfs.cpio",
                "-append",
                f"console=ttyS0 quiet panic=-1 no_timer_check {variables}",
                *network_options,
                "-device",
                f"virtio-net-pci,id=nic,netdev=net,mac={GUEST_MAC},romfile={device_options}",
            ],
            is_incoming,
        )
        if not is_incoming:
            wait_until(lambda: copy.count_boots() > 0, "the guest has booted", 90)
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


def has_exited(process_id):
    """A process whose main thread is a zombie has exited once no other thread is left."""
    try:
        state = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0]
        return state == "Z" and len(os.listdir(f"/proc/{process_id}/task")) == 1
    except (FileNotFoundError, ProcessLookupError):
        return True


def read_disk_counter(disk):
    return int.from_bytes(disk.read_bytes()[SECTOR_BYTES : SECTOR_BYTES + 2], "little")


def wait_for_disk_write(disk):
    counter = read_disk_counter(disk)
    wait_until(lambda: read_disk_counter(disk) != counter, "the guest writes to its disk")


def is_guest_reachable(timeout_s=10, address=GUEST_ADDRESS):
    """Returns whether a new connection from the namespace `client` gets its echo within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with packet_driver.create_socket("client", timeout_s=1) as connection, contextlib.suppress(OSError):
            connection.connect((address, ECHO_PORT))
            connection.sendall(b"x")
            if connection.recv(1) == b"x":
                return True
        time.sleep(0.1)
    return False


class FrontEnd:
    """A vhost-user front end that listens on `path`, and sends whatever requests the script gives it."""

    GET_FEATURES, SET_FEATURES, SET_MEM_TABLE, SET_VRING_NUM, SET_VRING_ADDR = 1, 2, 5, 8, 9
    SET_VRING_BASE, GET_VRING_BASE, SET_VRING_KICK, SET_VRING_CALL = 10, 11, 12, 13

    def __init__(self, path):
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(str(path))
        self.listener.listen()
        self.listener.settimeout(10)
        self.connection = None

    def accept_back_end(self):
        self.connection = self.listener.accept()[0]
        self.connection.settimeout(5)

    def send_request(self, request, payload=b"", descriptors=()):
        message = struct.pack("=III", request, 1, len(payload)) + payload
        if descriptors:
            socket.send_fds(self.connection, [message], descriptors)
        else:
            self.connection.sendall(message)

    def read_features(self):
        self.send_request(self.GET_FEATURES)
        return struct.unpack("=IIIQ", self.connection.recv(20))[3]


def start_echo_guest(testbed, vm, host, mac="02:00:00:00:00:09", address="10.0.0.9"):
    """Creates a VM whose guest is a namespace on a kernel port, and that echoes one message per connection."""
    packet_driver.create_guest(testbed.cluster, vm, host, [ECHO_RULE], mac, [f"{address}/24"])
    start_echo_server(vm)
    require_condition(is_guest_reachable(address=address), f"{vm} does not answer at the start")
    return address


def start_echo_server(namespace):
    listener = packet_driver.create_socket(namespace, timeout_s=None)
    listener.bind(("0.0.0.0", ECHO_PORT))
    listener.listen()

    def serve_connections():
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as connection:
                connection.settimeout(1)
                connection.sendall(connection.recv(64))

    threading.Thread(target=serve_connections, daemon=True).start()


class Proxy:
    """Forwards each connection of `listener` to `connect()`. The script can hold either direction, or cut everything."""

    def __init__(self, listener, connect):
        self.listener, self.connect, self.sockets, self.is_cut = listener, connect, [], False
        self.requests_pass, self.replies_pass = threading.Event(), threading.Event()
        self.requests_pass.set()
        self.replies_pass.set()
        self.held_byte_count = 0
        listener.listen()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                require_condition(not self.is_cut, "the proxy is cut")
                server = self.connect()
            except (OSError, HarnessError):
                client.close()
                continue
            self.sockets += [client, server]
            for direction in ((client, server, self.requests_pass), (server, client, self.replies_pass)):
                threading.Thread(target=self.copy_bytes, args=direction, daemon=True).start()

    def copy_bytes(self, source, destination, passes):
        was_held = False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not passes.is_set():
                    self.held_byte_count, was_held = self.held_byte_count + len(data), True
                passes.wait()
                destination.sendall(data)
        # As on a slow link, the end of the stream arrives some time after delayed bytes.
        time.sleep(2 if was_held else 0)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def cut_connections(self):
        self.is_cut = True
        for stream in self.sockets:
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


def start_tcp_proxy(port, address="127.0.0.1"):
    """Returns the proxy to `address`:`port`, and its own port on the same address."""
    listener = socket.socket()
    listener.bind((address, 0))
    return Proxy(listener, lambda: socket.create_connection((address, port))), listener.getsockname()[1]


def start_unix_proxy(path):
    """Returns the proxy to the socket `path`, and its own path."""

    def connect_server():
        server = socket.socket(socket.AF_UNIX)
        server.connect(str(path))
        return server

    listener = socket.socket(socket.AF_UNIX)
    listener.bind(f"{path}.proxy")
    return Proxy(listener, connect_server), Path(f"{path}.proxy")


def replace_option(arguments, option, value):
    index = arguments.index(option) + 1
    return [*arguments[:index], value, *arguments[index + 1 :]]


def open_probe_connections(cluster, host, vm, ports):
    """Completes an outbound handshake from each of `ports` through the probe port of `host`."""
    packets = [
        packet
        for port in ports
        for packet in packet_driver.build_handshake(
            packet_driver.VM_ADDRESS, packet_driver.PEER_ADDRESS, port, 443, packet_driver.EGRESS
        )
    ]
    verdicts = set(packet_driver.get_verdicts(cluster, host, vm, packets))
    require_condition(verdicts == {"forwarded"}, f"the handshakes on {host} got the verdicts {verdicts}")


def count_lost_connections(cluster, host, vm, ports):
    """Returns for how many of `ports` an inbound segment is dropped. Only a tracked connection admits one."""
    packets = [
        (
            packet_driver.build_tcp_frame(
                packet_driver.PEER_ADDRESS, packet_driver.VM_ADDRESS, 443, port, packet_driver.ACK, 5001, 1001
            ),
            packet_driver.INGRESS,
        )
        for port in ports
    ]
    verdicts = packet_driver.get_verdicts(cluster, host, vm, packets)
    require_condition(
        set(verdicts) <= {"forwarded", "no_matching_rule"}, f"the segments on {host} got the verdicts {set(verdicts)}"
    )
    return verdicts.count("no_matching_rule")


class MockGuest(FrontEnd):
    """A front end with shared memory and one pair of split rings. Guest-physical addresses equal file offsets."""

    RECEIVE_QUEUE, TRANSMIT_QUEUE, QUEUE_SIZE = 0, 1, 256
    # The descriptor table of queue N is at N * QUEUE_STRIDE. Buffers may use the memory from BUFFER_START.
    QUEUE_STRIDE, AVAILABLE_OFFSET, USED_OFFSET, BUFFER_START = 0x4000, 0x1000, 0x2000, 0x10000
    HAS_NEXT, IS_WRITABLE, IS_INDIRECT = 1, 2, 4
    FRONT_END_ADDRESS = 1 << 40

    def start_device(self, features, memory_bytes=32 << 20):
        self.accept_back_end()
        memory_file = os.memfd_create("guest")
        os.truncate(memory_file, memory_bytes)
        self.memory, self.kicks, self.available_indexes = (
            mmap.mmap(memory_file, memory_bytes),
            [os.eventfd(0), os.eventfd(0)],
            [0, 0],
        )
        self.send_request(self.SET_FEATURES, struct.pack("=Q", features))
        self.send_request(
            self.SET_MEM_TABLE, struct.pack("=IIQQQQ", 1, 0, 0, memory_bytes, self.FRONT_END_ADDRESS, 0), [memory_file]
        )
        for queue in (self.RECEIVE_QUEUE, self.TRANSMIT_QUEUE):
            start = self.FRONT_END_ADDRESS + queue * self.QUEUE_STRIDE
            self.send_request(self.SET_VRING_NUM, struct.pack("=II", queue, self.QUEUE_SIZE))
            self.send_request(
                self.SET_VRING_ADDR,
                struct.pack("=IIQQQQ", queue, 0, start, start + self.USED_OFFSET, start + self.AVAILABLE_OFFSET, 0),
            )
            self.send_request(self.SET_VRING_KICK, struct.pack("=Q", queue), [self.kicks[queue]])
        self.read_features()
        os.close(memory_file)

    def write_descriptor(self, queue, index, address, length, flags=0, next_index=0):
        struct.pack_into(
            "=QIHH", self.memory, queue * self.QUEUE_STRIDE + 16 * index, address, length, flags, next_index
        )

    def offer_chains(self, queue, heads):
        ring = queue * self.QUEUE_STRIDE + self.AVAILABLE_OFFSET
        for head in heads:
            struct.pack_into("=H", self.memory, ring + 4 + 2 * (self.available_indexes[queue] % self.QUEUE_SIZE), head)
            self.available_indexes[queue] = (self.available_indexes[queue] + 1) & 0xFFFF
        struct.pack_into("=H", self.memory, ring + 2, self.available_indexes[queue])
        os.eventfd_write(self.kicks[queue], 1)

    def count_unused_chains(self, queue):
        used_index = struct.unpack_from("=H", self.memory, queue * self.QUEUE_STRIDE + self.USED_OFFSET + 2)[0]
        return (self.available_indexes[queue] - used_index) & 0xFFFF
