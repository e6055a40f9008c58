"""Sends prepared frames at a set rate with sendmmsg."""

import ctypes
import socket
import struct
import time

BATCH_SIZE = 64
IOVEC = struct.Struct("PN")
# struct mmsghdr: name, name length, iov, iov length, control, control length, flags, padding, sent length, padding.
MMSGHDR = struct.Struct("PIPNPNi4xI4x")


class FrameGenerator:
    """Cycles through `frames`, and continues from the same position on each call."""

    def __init__(self, frames: list[bytes]) -> None:
        self.frame_count, self.next_index = len(frames) // BATCH_SIZE * BATCH_SIZE, 0
        self.data = ctypes.create_string_buffer(b"".join(frames))
        self.vectors = ctypes.create_string_buffer(IOVEC.size * len(frames))
        self.headers = ctypes.create_string_buffer(MMSGHDR.size * len(frames))
        address = ctypes.addressof(self.data)
        for index, frame in enumerate(frames):
            IOVEC.pack_into(self.vectors, index * IOVEC.size, address, len(frame))
            vector_address = ctypes.addressof(self.vectors) + index * IOVEC.size
            MMSGHDR.pack_into(self.headers, index * MMSGHDR.size, 0, 0, vector_address, 1, 0, 0, 0, 0)
            address += len(frame)

    def send_frames(self, sender: socket.socket, packets_per_s: float, duration_s: float) -> int:
        """Returns the number of frames offered, which is lower than asked if this core is too slow."""
        send_messages, started_at, sent_count = ctypes.CDLL(None).sendmmsg, time.monotonic(), 0
        while (elapsed_s := time.monotonic() - started_at) < duration_s:
            if sent_count <= elapsed_s * packets_per_s:
                batch = ctypes.byref(self.headers, self.next_index * MMSGHDR.size)
                # A full receive queue drops a frame and ends the batch there.
                offered_count = min(max(send_messages(sender.fileno(), batch, BATCH_SIZE, 0), 0) + 1, BATCH_SIZE)
                self.next_index = (self.next_index + offered_count) % (self.frame_count - BATCH_SIZE)
                sent_count += offered_count
        return sent_count
