//! Receives the frames with UDP fragmentation offload that a guest writes to its TAP.
//!
//! A packet socket has no virtio header for such a frame: a read discards it and fails with `EINVAL`. A peek fails too,
//! but leaves it queued, and it can then be read with virtio headers turned off. Only the first frame can be peeked at.
#![allow(unsafe_code)]

use std::mem::{size_of_val, zeroed};
use std::os::fd::{AsRawFd, OwnedFd};

use arrayvec::ArrayVec;
use az::{Az, WrappingAs};
use libc::c_int;
use rustix::io::Errno;
use rustix::net::{RecvFlags, netdevice};

use super::FRAME_CAPACITY;
use super::kernel_device::{check_result, receive_messages, set_packet_option};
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

/// When a packet socket on a TAP is peeked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TapReceiver {
    /// The last read emptied the queue, so a peek usually replaces the read that would find it empty.
    Idle,
    /// The last batch was full, so the next is read without a peek.
    Busy,
    /// The guest has used the offload, so each frame is peeked at.
    Fragmenting,
}

impl TapReceiver {
    /// Returns `None` unless `socket` is bound to a TAP. On another interface, `EINVAL` can stand for another offload,
    /// such as UDP segmentation before Linux 6.2.
    pub fn detect_tap(socket: &OwnedFd) -> Option<Self> {
        // SAFETY: all zeros is valid for these C structures.
        let (mut address, mut request, mut info): (libc::sockaddr_ll, libc::ifreq, DriverInfo) = unsafe { zeroed() };
        let mut length = size_of_val(&address).az::<libc::socklen_t>();
        // SAFETY: the kernel writes at most `length` bytes to `address`.
        let result = unsafe { libc::getsockname(socket.as_raw_fd(), (&raw mut address).cast(), &raw mut length) };
        check_result(result).ok().filter(|_| c_int::from(address.sll_family) == libc::AF_PACKET)?;
        let name = netdevice::index_to_name(socket, address.sll_ifindex.try_into().ok()?).ok()?;
        request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte.wrapping_as());
        info.command = ETHTOOL_GDRVINFO;
        request.ifr_ifru.ifru_data = (&raw mut info).cast();
        // SAFETY: `request` and `info` outlive the call, which writes one `struct ethtool_drvinfo` to `info`.
        check_result(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request) }).ok()?;
        info.driver.starts_with(b"tun\0").then_some(Self::Idle)
    }

    /// As [`receive_messages`]. A frame with the offload gets a header of the kind [`virtio::NEEDS_FRAGMENTATION`].
    pub fn receive_messages(
        &mut self,
        socket: &OwnedFd,
        buffers: &mut [u8],
        lengths: &mut ArrayVec<usize, BATCH_SIZE>,
    ) -> Result<(), Errno> {
        let result = self.receive_batch(socket, buffers, lengths);
        *self = match (*self, result) {
            (Self::Fragmenting, _) | (_, Err(Errno::INVAL)) => Self::Fragmenting,
            _ if lengths.len() < buffers.len() / FRAME_CAPACITY => Self::Idle,
            _ => Self::Busy,
        };
        result
    }

    fn receive_batch(
        &mut self,
        socket: &OwnedFd,
        buffers: &mut [u8],
        lengths: &mut ArrayVec<usize, BATCH_SIZE>,
    ) -> Result<(), Errno> {
        if *self == Self::Busy || (*self == Self::Idle && !is_next_frame_refused(socket)?) {
            return receive_messages(socket, buffers, 0, lengths);
        }
        *self = Self::Fragmenting;
        buffers.chunks_exact_mut(FRAME_CAPACITY).try_for_each(|buffer| match is_next_frame_refused(socket)? {
            true => receive_refused_frame(socket, buffer, lengths),
            false => receive_messages(socket, buffer, 0, lengths),
        })
    }
}

/// Fails with `EINVAL` if an earlier batch has lost a frame, which the socket reports once, to the next call.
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
    let set_headers = |is_on: bool| {
        set_packet_option(socket, libc::PACKET_VNET_HDR, &c_int::from(is_on))
            .expect("a packet socket without a ring accepts PACKET_VNET_HDR")
    };
    set_headers(false);
    let result = receive_messages(socket, buffer, virtio::HEADER_LENGTH, lengths);
    set_headers(true);
    result
}
