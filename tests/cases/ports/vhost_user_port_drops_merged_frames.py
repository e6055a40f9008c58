"""A vhost-user port drops every frame that the kernel has merged with verified checksums.

Trigger: the guest's side is vhost-user, and the uplink is a veth on the bridge. The bridge's NIC has `rx-gro-list on`, so it merges a
burst of UDP datagrams, or with `--tcp` of TCP segments, into one frame without a deferred checksum.
Expected (docs/vhost-user.md, Behavior; docs/packets.md, Ports): the port completes an offload that the receiver lacks, so each
permitted packet arrives. `--offloads` negotiates the guest's checksum and TCP segmentation offloads.
Got: the filter forwards the merged frames, and the port counts them as `transmit_errors`.
`--control` uses GRO without `rx-gro-list`.
"""

import os
import socket
import struct
import sys
import time

from driver.addresses import GUEST_ADDRESS, PEER_ADDRESS, PEER_MAC, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, TCP, UDP, build_frame, compute_checksum, pack_address
from driver.namespaces import create_peer, create_socket, create_uplink, run_shell
from driver.vhost_user import VIRTIO_F_VERSION_1, VIRTIO_HEADER_BYTES, MockGuest
from testbed.open_vswitch import ROOT, unpack_packages

PROTOCOL, HEADER_BYTES = (TCP, 54) if "--tcp" in sys.argv else (UDP, 42)
MERGED_BUFFERS, GUEST_OFFLOADS = 1 << 15, 1 << 1 | 1 << 7 | 1 << 8
PACKET_COUNT, PAYLOAD_BYTES, BUFFER_BYTES = 40, 1000, 1 << 17


def build_packet(index):
    if PROTOCOL == TCP:
        start, end = struct.pack("!HHIIBBH", 4000, 5000, index * PAYLOAD_BYTES, 1, 0x50, ACK, 65535), bytes(2)
    else:
        start, end = struct.pack("!HHH", 4000, 5000, 8 + PAYLOAD_BYTES), b""
    end += bytes(PAYLOAD_BYTES)
    pseudo_header = pack_address(PEER_ADDRESS) + pack_address(GUEST_ADDRESS)
    checksum = compute_checksum(pseudo_header + struct.pack("!HH", PROTOCOL, len(start + end) + 2) + start + end)
    return build_frame(PEER_ADDRESS, GUEST_ADDRESS, PROTOCOL, start + checksum + end, identification=index)


def count_payload_bytes(guest):
    count = 0
    for index in range(guest.QUEUE_SIZE - guest.count_unused_chains(guest.RECEIVE_QUEUE)):
        head, length = struct.unpack_from("=II", guest.memory, guest.USED_OFFSET + 4 + 8 * index)
        start = guest.BUFFER_START + head * BUFFER_BYTES + VIRTIO_HEADER_BYTES
        if guest.memory[start + 12 : start + 14] == b"\x08\x00" and guest.memory[start + 23] == PROTOCOL:
            count += length - VIRTIO_HEADER_BYTES - HEADER_BYTES
    return count


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        create_peer("peer", PEER_MAC, [])
        create_uplink("uplink")
        # Like a physical NIC's interrupt moderation, the timeout lets a burst meet in one poll.
        run_shell(f"""ip netns exec peer ethtool -K eth0 tx off >/dev/null
                      ethtool -K peer-br gro on rx-udp-gro-forwarding on rx-gro-list {"off" if IS_CONTROL else "on"}
                      mount -t sysfs sysfs /sys; echo 20000000 > /sys/class/net/peer-br/gro_flush_timeout""")
        rule = {"id": "all", "priority": 1, "direction": "ingress", "action": "allow"}
        cluster.create_vm("guest", "host-0", [rule], mac=VM_MAC, addresses=[GUEST_ADDRESS])
        path = cluster.directory / "guest.vhost"
        guest = MockGuest(path)
        cluster.run_local_command("host-0", "port", "attach", "guest", "--vhost-user", path, "--uplink", "uplink")
        offloads = GUEST_OFFLOADS if "--offloads" in sys.argv else 0
        guest.start_device(VIRTIO_F_VERSION_1 | MERGED_BUFFERS | offloads, memory_bytes=64 << 20)
        for index in range(guest.QUEUE_SIZE):
            address = guest.BUFFER_START + index * BUFFER_BYTES
            guest.write_descriptor(guest.RECEIVE_QUEUE, index, address, BUFFER_BYTES, guest.IS_WRITABLE)
        guest.offer_chains(guest.RECEIVE_QUEUE, range(guest.QUEUE_SIZE))
        sender = create_socket("peer", socket.SOCK_RAW, socket.AF_PACKET)
        sender.bind(("eth0", 0))
        packets = [build_packet(index) for index in range(PACKET_COUNT + 1)]
        sender.send(packets[0])
        time.sleep(1)
        require(count_payload_bytes(guest) == PAYLOAD_BYTES, "a single packet does not arrive")
        for packet in packets[1:]:
            sender.send(packet)
        time.sleep(1)
        count = count_payload_bytes(guest) // PAYLOAD_BYTES - 1
        errors = cluster.run_local_command("host-0", "port", "list")[0]["transmit_errors"]
        return count < PACKET_COUNT, f"{count} of {PACKET_COUNT} packets arrived; transmit_errors: {errors}"


unpack_packages()
# The package has ethtool there.
os.environ["PATH"] += f":{ROOT}/sbin"
run_case(check_promise, has_bridge=True)
