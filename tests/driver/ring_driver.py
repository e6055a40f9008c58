"""A vhost-user port between a mock guest that sends one frame repeatedly and a mock switch."""

import os
import struct
import time

import migration_driver as driver
import packet_driver

VIRTIO_F_VERSION_1, VIRTIO_HEADER_BYTES, BUFFER_BYTES = 1 << 32, 12, 2048


class RingDevice(driver.MockGuest):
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
    testbed.create_vm("web", "host-0", [packet_driver.EGRESS_RULE], mac="02:00:00:00:00:02")
    guest_path, switch_path = testbed.directory / "web.vhost", testbed.directory / "uplink.vhost"
    guest, switch = RingDevice(guest_path), RingDevice(switch_path)
    testbed.run_local_command(
        "host-0", "port", "attach", "web", "--vhost-user", guest_path, "--uplink-vhost-user", switch_path
    )
    frame = packet_driver.build_udp_frame(driver.GUEST_ADDRESS, packet_driver.PEER_ADDRESS, 4000, 5000)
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
    testbed.create_vm(vm, "host-0", [packet_driver.EGRESS_RULE], mac=f"02:00:00:00:01:{index:02x}")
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

    driver.wait_until(is_frame_delivered, "the switch receives the guest's frames")
