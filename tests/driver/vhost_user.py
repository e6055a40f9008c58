"""Mock vhost-user front ends, as guests and as switches."""

import mmap
import os
import socket
import struct
import time

from driver.addresses import EXTERNAL_ADDRESS, GUEST_ADDRESS
from driver.frames import build_udp_frame
from driver.rules import EGRESS_RULE
from driver.waiting import wait_or_raise

VIRTIO_F_VERSION_1, VIRTIO_HEADER_BYTES, BUFFER_BYTES = 1 << 32, 12, 2048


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


class RingDevice(MockGuest):
    """Each slot of `queue` always holds the same descriptor, so offering a frame only advances the available index."""

    QUEUE_SIZE = 1024
    QUEUE_STRIDE, AVAILABLE_OFFSET, USED_OFFSET, BUFFER_START = 0x10000, 0x4000, 0x8000, 0x20000

    def fill_ring(self, queue, length, flags):
        self.queue, self.ring_offset = queue, queue * self.QUEUE_STRIDE + self.AVAILABLE_OFFSET
        for index in range(self.QUEUE_SIZE):
            self.write_descriptor(queue, index, self.BUFFER_START, length, flags)
            struct.pack_into("=H", self.memory, self.ring_offset + 4 + 2 * index, index)
        # `struct.pack_into` clears its destination first, which the agent would see.
        self.words = memoryview(self.memory).cast("H")

    def get_used_index(self):
        return self.words[(self.queue * self.QUEUE_STRIDE + self.USED_OFFSET) // 2 + 1]

    def offer_descriptors(self, count):
        """Returns how many of `count` descriptors fit into the ring."""
        used_index = self.get_used_index()
        available_index = self.words[self.ring_offset // 2 + 1]
        count = min(count, self.QUEUE_SIZE - ((available_index - used_index) & 0xFFFF))
        if count:
            self.words[self.ring_offset // 2 + 1] = (available_index + count) & 0xFFFF
            os.eventfd_write(self.kicks[self.queue], 1)
        return count


def attach_ring_port(testbed):
    """Returns the guest, the switch and the frame."""
    testbed.create_vm("web", "host-0", [EGRESS_RULE], mac="02:00:00:00:00:02")
    guest_path, switch_path = testbed.directory / "web.vhost", testbed.directory / "uplink.vhost"
    guest, switch = RingDevice(guest_path), RingDevice(switch_path)
    testbed.run_local_command(
        "host-0", "port", "attach", "web", "--vhost-user", guest_path, "--uplink-vhost-user", switch_path
    )
    frame = build_udp_frame(GUEST_ADDRESS, EXTERNAL_ADDRESS, 4000, 5000)
    content = bytes(VIRTIO_HEADER_BYTES) + frame
    for device in (guest, switch):
        device.start_device(VIRTIO_F_VERSION_1)
    guest.memory[guest.BUFFER_START : guest.BUFFER_START + len(content)] = content
    guest.fill_ring(guest.TRANSMIT_QUEUE, len(content), 0)
    switch.fill_ring(switch.RECEIVE_QUEUE, BUFFER_BYTES, switch.IS_WRITABLE)
    return guest, switch, frame


def attach_idle_port(testbed, index):
    """Returns the two front ends, which must be kept open."""
    vm = f"idle-{index}"
    testbed.create_vm(vm, "host-0", [EGRESS_RULE], mac=f"02:00:00:00:01:{index:02x}")
    paths = [testbed.directory / f"{vm}-{side}.vhost" for side in ("guest", "uplink")]
    devices = [RingDevice(path) for path in paths]
    testbed.run_local_command("host-0", "port", "attach", vm, "--vhost-user", paths[0], "--uplink-vhost-user", paths[1])
    for device in devices:
        device.start_device(VIRTIO_F_VERSION_1)
    return devices


def wait_for_delivery(guest, switch):
    """Returns once a frame has crossed, and no other is in flight."""

    def is_frame_delivered():
        switch.offer_descriptors(switch.QUEUE_SIZE)
        guest.offer_descriptors(1)
        time.sleep(0.5)
        return switch.get_used_index() > 0

    wait_or_raise(is_frame_delivered, "the switch receives the guest's frames")
