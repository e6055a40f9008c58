//! Receives the frames with UDP fragmentation offload that a guest writes to its TAP.
//!
//! A packet socket has no virtio header for such a frame: a read discards it and fails with `EINVAL`. A peek fails too,
//! but leaves it queued, and it can then be read with virtio headers turned off. Only the first frame can be peeked at,
//! and nothing else tells whether a guest uses the offload, so each frame is peeked at and read on its own.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};

use arrayvec::ArrayVec;
use libc::c_int;
use rustix::io::Errno;
use rustix::net::RecvFlags;

use super::FRAME_CAPACITY;
use super::kernel_device::{create_interface_request, receive_messages, set_packet_option};
use crate::filter::BATCH_SIZE;
use crate::frame::virtio;

const ETHTOOL_GDRVINFO: u32 = 3;

/// `struct ethtool_drvinfo` of `linux/ethtool.h`.
#[repr(C)]
struct DriverInfo {
    command: u32,
    driver: [u8; 32],
    other_fields: [u8; 160],
}

/// Whether `socket` is bound to a TAP. On another interface, `EINVAL` can stand for another offload, such as UDP
/// segmentation before Linux 6.2.
pub(super) fn is_bound_to_tap(socket: &OwnedFd) -> bool {
    let Some(mut request) = create_interface_request(socket) else { return false };
    let mut info = DriverInfo { command: ETHTOOL_GDRVINFO, driver: [0; 32], other_fields: [0; 160] };
    request.ifr_ifru.ifru_data = (&raw mut info).cast();
    // SAFETY: `request` and `info` outlive the call, which writes one `struct ethtool_drvinfo` to `info`.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request) };
    result == 0 && info.driver.starts_with(b"tun\0")
}

/// As [`receive_messages`]. A frame with the offload gets a header of the kind [`virtio::NEEDS_FRAGMENTATION`].
pub(super) fn receive_tap_messages(
    socket: &OwnedFd,
    buffers: &mut [u8],
    lengths: &mut ArrayVec<usize, BATCH_SIZE>,
) -> Result<(), Errno> {
    buffers.chunks_exact_mut(FRAME_CAPACITY).try_for_each(|buffer| match is_next_frame_refused(socket)? {
        true => receive_refused_frame(socket, buffer, lengths),
        false => receive_messages::<1>(socket, buffer, 0, lengths),
    })
}

/// Fails with `EINVAL` if a batch of an earlier release has lost a frame, which the socket reports once, to the next call.
fn is_next_frame_refused(socket: &OwnedFd) -> Result<bool, Errno> {
    let peek_frame = || rustix::net::recv(socket, &mut [0; virtio::HEADER_LENGTH], RecvFlags::PEEK);
    match peek_frame() {
        Err(Errno::INVAL) if peek_frame() == Err(Errno::INVAL) => Ok(true),
        result => result.map(|_| false),
    }
}

/// No other thread or process uses `socket` meanwhile. A successor waits until the workers are suspended, and an agent
/// that starts after a crash opens new sockets.
fn receive_refused_frame(
    socket: &OwnedFd,
    buffer: &mut [u8],
    lengths: &mut ArrayVec<usize, BATCH_SIZE>,
) -> Result<(), Errno> {
    buffer[..virtio::HEADER_LENGTH].fill(0);
    buffer[1] = virtio::NEEDS_FRAGMENTATION;
    set_virtio_headers(socket, false);
    let result = receive_messages::<1>(socket, buffer, virtio::HEADER_LENGTH, lengths);
    set_virtio_headers(socket, true);
    result
}

fn set_virtio_headers(socket: &OwnedFd, is_on: bool) {
    set_packet_option(socket, libc::PACKET_VNET_HDR, &c_int::from(is_on))
        .expect("a packet socket without a ring accepts PACKET_VNET_HDR");
}
