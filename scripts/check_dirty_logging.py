#!/usr/bin/env python3
"""Checks that a migration carries every page that a vhost-user port writes into its guest. Needs root.

A surviving TCP connection does not show that, because the guest touches the pages that it receives into. So a proxy on
the source's socket withholds the port's interrupts during the copy, datagrams arrive meanwhile, and the memory of both
paused copies is compared. As a negative control, the proxy then also gives the port a log that QEMU does not read.
"""

import argparse
import os
import socket
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.guest_image import build_guest_image
from testbed.namespaces import Namespace, Testbed, check_condition, open_testbed, wait_until
from testbed.qemu import MEMORY_SIZE, Guest, Qemu

VM, NIC, MACS = "guest", "second", ("52:54:00:00:00:05", "52:54:00:00:01:05")
GUEST_ADDRESS, CLIENT_ADDRESS, UDP_PORT = "10.1.0.5", "10.1.0.1", 6000
PAGE_SIZE = 4096
# Fewer than the guest's receive buffers, which it does not refill without interrupts.
DATAGRAM_COUNT, DATAGRAM_INTERVAL_S = 200, 0.01
COPY_BYTES_PER_S = 24 << 20
HEADER = struct.Struct("III")
SET_LOG_BASE, SET_VRING_CALL = 6, 13


def forward_replies(agent: socket.socket, qemu: socket.socket) -> None:
    with suppress(OSError):
        while data := agent.recv(4096):
            qemu.sendall(data)


def forward_requests(listener: socket.socket, qemu_path: Path, is_log_shared: bool) -> None:
    agent, qemu = listener.accept()[0], socket.socket(socket.AF_UNIX)
    wait_until(lambda: qemu.connect_ex(str(qemu_path)) == 0, "QEMU listens")
    threading.Thread(target=forward_replies, args=(agent, qemu), daemon=True).start()
    with agent, qemu, suppress(ConnectionError):
        while (received := socket.recv_fds(qemu, HEADER.size, 8))[0]:
            header, descriptors = received[:2]
            request, _, length = HEADER.unpack(header)
            if request == SET_LOG_BASE:
                for queue in range(2):
                    socket.send_fds(
                        agent, [HEADER.pack(SET_VRING_CALL, 1, 8), struct.pack("Q", queue)], [os.eventfd(0)]
                    )
                if not is_log_shared:
                    private_log = os.memfd_create("private log")
                    os.truncate(private_log, os.fstat(descriptors[0]).st_size)
                    descriptors = [private_log]
            socket.send_fds(agent, [header, qemu.recv(length, socket.MSG_WAITALL) if length else b""], descriptors)


def add_host(cluster: Cluster, socket_path: Path) -> Host:
    host = cluster.add_host()
    host.namespace.run_ip("tuntap add tap0 mode tap vnet_hdr")
    host.namespace.connect_namespace("uplink", cluster.control, f"{host.id}-uplink")
    host.run_local_command("port", "attach", VM, "--nic", NIC, "--vhost-user", socket_path, "--uplink", "uplink")
    return host


def read_memory(copy: Qemu) -> bytes:
    path = copy.stem.with_suffix(".memory")
    copy.execute_command("pmemsave", {"val": 0, "size": MEMORY_SIZE, "filename": str(path)})
    return path.read_bytes()


def send_datagrams(client: Namespace, marker: bytes) -> None:
    with client.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for _ in range(DATAGRAM_COUNT):
            sender.sendto(marker.ljust(1400, b"."), (GUEST_ADDRESS, UDP_PORT))
            time.sleep(DATAGRAM_INTERVAL_S)


def count_differing_pages(testbed: Testbed, binary: Path, guest: Guest, is_log_shared: bool) -> int:
    proxy_path, source_path, target_path = (testbed.directory / name for name in ("proxy", "source", "target"))
    listener = testbed.cleanup.enter_context(socket.create_server(str(proxy_path), family=socket.AF_UNIX))
    threading.Thread(target=forward_requests, args=(listener, source_path, is_log_shared), daemon=True).start()
    cluster = Cluster(testbed, binary)
    source_host, target_host = add_host(cluster, proxy_path), add_host(cluster, target_path)
    cluster.create_vm(VM, source_host, [create_rule("udp", "ingress", "udp")], MACS[0], ["10.0.0.5"])
    second_nic = {"id": NIC, "mac": MACS[1], "addresses": [GUEST_ADDRESS]}
    cluster.call_api("PATCH", f"vms/{VM}", {"additional_nics": [second_nic]})
    cluster.control.run_ip(
        f"address add {CLIENT_ADDRESS}/24 dev {source_host.id}-uplink",
        f"neighbor add {GUEST_ADDRESS} lladdr {MACS[1]} dev {source_host.id}-uplink",
    )
    source = guest.start_copy(source_host.namespace, "tap0", source_path, "source", is_incoming=False)
    target = guest.start_copy(target_host.namespace, "tap0", target_path, "target", is_incoming=True)
    source.wait_for_boot()

    uri, marker = {"uri": f"tcp:{target_host.address}:4444"}, os.urandom(8).hex().encode()
    target.execute_command("stop")
    target.execute_command("migrate-incoming", uri)
    source.execute_command("migrate-set-parameters", {"max-bandwidth": COPY_BYTES_PER_S, "downtime-limit": 30})
    source.execute_command("migrate", uri)
    wait_until(lambda: source.execute_command("query-migrate")["status"] == "active", "the copy is under way")
    send_datagrams(cluster.control, marker)
    wait_until(lambda: (source.get_run_state(), target.get_run_state()) == ("postmigrate", "paused"), "the copy ends")

    source_memory, target_memory = read_memory(source), read_memory(target)
    written_count, copied_count = source_memory.count(marker), target_memory.count(marker)
    check_condition(written_count >= DATAGRAM_COUNT / 2, f"only {written_count} datagrams arrived during the copy")
    pages = (slice(start, start + PAGE_SIZE) for start in range(0, MEMORY_SIZE, PAGE_SIZE))
    page_count = sum(source_memory[page] != target_memory[page] for page in pages)
    label = "with the log" if is_log_shared else "negative control"
    print(f"{label}: {page_count} pages differ; the target has {copied_count} of {written_count} datagrams")
    return page_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    variables: dict[str, str | int] = {
        "ipv4": "10.0.0.5/24",
        "ipv6": "fd00::5/64",
        "second_ipv4": f"{GUEST_ADDRESS}/24",
        "statistics_port": 9,
    }
    guest = Guest(build_guest_image(), MACS, variables)
    for is_log_shared in (True, False) * arguments.repeats:
        with open_testbed() as testbed:
            page_count = count_differing_pages(testbed, arguments.binary, guest, is_log_shared)
            check_condition((page_count == 0) == is_log_shared, f"{page_count} pages differ with {is_log_shared=}")
    print("passed")


if __name__ == "__main__":
    main()
