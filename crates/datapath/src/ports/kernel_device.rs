//! The system calls of AF_PACKET sockets and TAP devices. Every frame has a virtio header.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::mem::{size_of_val, zeroed};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::ptr;

use arrayvec::ArrayVec;
use az::{Az, WrappingAs};
use epochwall_flow_cache_program::MISS_MARK;
use libc::c_int;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, netdevice, sockopt};

use super::tap_receiver::{is_bound_to_tap, receive_tap_messages};
use super::{FRAME_CAPACITY, FrameBuffers};
use crate::filter::BATCH_SIZE;
use crate::frame::virtio;

/// The kernel queues up to twice this many bytes in each direction.
const SOCKET_BUFFER_SIZE: usize = 2 << 20;
/// More frames than a receive queue holds.
const MAX_QUEUED_FRAMES: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceKind {
    /// A socket with one frame per message. A batch takes one system call.
    PacketSocket,
    /// The descriptor of a TAP device. Each frame takes one system call.
    Tap,
}

/// `descriptor` is nonblocking, and carries a 10-byte virtio header before each frame.
#[derive(Debug)]
pub struct KernelDevice {
    pub kind: DeviceKind,
    pub descriptor: OwnedFd,
    is_socket_on_tap: bool,
}

/// The control message of one received frame.
#[repr(C)]
struct AuxiliaryMessage {
    header: libc::cmsghdr,
    data: libc::tpacket_auxdata,
}

impl KernelDevice {
    pub fn new(kind: DeviceKind, descriptor: OwnedFd) -> Self {
        Self { kind, is_socket_on_tap: is_bound_to_tap(&descriptor), descriptor }
    }

    /// Opens an AF_PACKET socket on an existing interface, such as a hypervisor's TAP or a veth. Needs `CAP_NET_RAW`.
    ///
    /// The socket gets a copy of each frame. The caller must keep the host's own stack from acting on the original.
    pub fn open_interface(name: &str) -> io::Result<Self> {
        let open = || {
            // With no protocol, the socket receives nothing until it is bound to the interface.
            let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
            let descriptor = rustix::net::socket_with(AddressFamily::PACKET, SocketType::RAW, flags, None)?;
            let interface_index = netdevice::name_to_index(&descriptor, name)?.az::<c_int>();
            for option in [libc::PACKET_VNET_HDR, libc::PACKET_AUXDATA, libc::PACKET_IGNORE_OUTGOING] {
                set_packet_option::<c_int>(&descriptor, option, &1)?;
            }
            let mr_type = libc::PACKET_MR_PROMISC.az::<u16>();
            let membership = libc::packet_mreq { mr_ifindex: interface_index, mr_type, mr_alen: 0, mr_address: [0; 8] };
            set_packet_option(&descriptor, libc::PACKET_ADD_MEMBERSHIP, &membership)?;
            // Without CAP_NET_ADMIN the system's maximum applies.
            sockopt::set_socket_recv_buffer_size_force(&descriptor, SOCKET_BUFFER_SIZE)
                .or_else(|_| sockopt::set_socket_recv_buffer_size(&descriptor, SOCKET_BUFFER_SIZE))?;
            sockopt::set_socket_send_buffer_size_force(&descriptor, SOCKET_BUFFER_SIZE)
                .or_else(|_| sockopt::set_socket_send_buffer_size(&descriptor, SOCKET_BUFFER_SIZE))?;
            attach_mark_filter(&descriptor, false)?;
            bind_to_interface(&descriptor, interface_index)?;
            Ok(Self::new(DeviceKind::PacketSocket, descriptor))
        };
        open().map_err(|error: io::Error| {
            io::Error::new(error.kind(), format!("cannot open interface {name:?}: {error}"))
        })
    }

    /// An interface with an active flow cache receives each miss a second time. A packet socket gets either those
    /// frames, or the others.
    pub(super) fn select_frames(&self, is_misses: bool) -> io::Result<()> {
        Ok(attach_mark_filter(&self.descriptor, is_misses)?)
    }

    /// Returns the present MTU of the device's interface, or `None` if `socket` cannot query it.
    pub(super) fn read_mtu(&self, socket: &OwnedFd) -> Option<usize> {
        let mut request = match self.kind {
            DeviceKind::PacketSocket => create_interface_request(&self.descriptor)?,
            // SAFETY: all zeros is a valid `ifreq`, and it outlives the call, which sets its name and flags.
            DeviceKind::Tap => unsafe {
                let mut request: libc::ifreq = zeroed();
                check_result(libc::ioctl(self.descriptor.as_raw_fd(), libc::TUNGETIFF, &raw mut request)).ok()?;
                request
            },
        };
        // SAFETY: `request` outlives the call, which sets `ifru_mtu`.
        unsafe {
            check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU, &raw mut request)).ok()?;
            request.ifr_ifru.ifru_mtu.try_into().ok()
        }
    }

    /// Opens or creates a TAP device, with checksum and TCP segmentation offloads. Creating needs `CAP_NET_ADMIN`.
    pub fn open_tap(name: &str) -> io::Result<Self> {
        let open = || {
            if name.is_empty() || name.len() >= libc::IFNAMSIZ || name.contains(['\0', '%']) {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "use 1 to 15 bytes, without '%'"));
            }
            let descriptor = OwnedFd::from(File::options().read(true).write(true).open("/dev/net/tun")?);
            // SAFETY: all zeros is a valid `ifreq`.
            let mut request: libc::ifreq = unsafe { zeroed() };
            request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte.wrapping_as());
            request.ifr_ifru.ifru_flags = (libc::IFF_TAP | libc::IFF_NO_PI | libc::IFF_VNET_HDR).az();
            let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6);
            let header_length = virtio::HEADER_LENGTH.az::<c_int>();
            // SAFETY: each request gets the argument type that it documents, and the pointers outlive the calls.
            unsafe {
                check_result(libc::ioctl(descriptor.as_raw_fd(), libc::TUNSETIFF, &raw mut request))?;
                check_result(libc::ioctl(descriptor.as_raw_fd(), libc::TUNSETVNETHDRSZ, &raw const header_length))?;
                check_result(libc::ioctl(descriptor.as_raw_fd(), libc::TUNSETOFFLOAD, offloads))?;
            }
            rustix::io::ioctl_fionbio(&descriptor, true)?;
            Ok(Self::new(DeviceKind::Tap, descriptor))
        };
        open().map_err(|error| io::Error::new(error.kind(), format!("cannot open TAP {name:?}: {error}")))
    }

    /// Receives up to `frame_limit` frames, at most one batch. Returns `None` if the queue is empty or the device is
    /// gone, and otherwise must be called again. Adds a frame that the kernel could not deliver to `error_count`.
    pub(super) fn receive_frames<'a>(
        &mut self,
        buffers: &'a mut FrameBuffers,
        frame_limit: usize,
        error_count: &mut u64,
    ) -> Option<ArrayVec<&'a [u8], BATCH_SIZE>> {
        let buffers = &mut buffers[..frame_limit * FRAME_CAPACITY];
        let mut lengths = ArrayVec::<usize, BATCH_SIZE>::new();
        let result = match self.kind {
            DeviceKind::PacketSocket => match self.is_socket_on_tap {
                true => receive_tap_messages(&self.descriptor, buffers, &mut lengths),
                false => receive_messages::<BATCH_SIZE>(&self.descriptor, buffers, 0, &mut lengths),
            },
            DeviceKind::Tap => buffers.chunks_exact_mut(FRAME_CAPACITY).try_for_each(|buffer| {
                rustix::io::read(&self.descriptor, buffer).map(|length| lengths.push(length.min(FRAME_CAPACITY)))
            }),
        };
        *error_count += u64::from(result == Err(Errno::INVAL));
        if lengths.is_empty() && !result.is_err_and(is_transient) {
            return None;
        }
        Some(buffers.chunks_exact(FRAME_CAPACITY).zip(lengths).map(|(buffer, length)| &buffer[..length]).collect())
    }

    /// Returns the number of frames that found a packet socket's queue full since the last call. A TAP counts them in
    /// its interface's statistics.
    pub(super) fn take_overflow_count(&self) -> u64 {
        let mut statistics = libc::tpacket_stats { tp_packets: 0, tp_drops: 0 };
        let mut length = size_of_val(&statistics).az::<libc::socklen_t>();
        // SAFETY: the kernel writes at most `length` bytes to `statistics`.
        let result = check_result(unsafe {
            let (descriptor, value) = (self.descriptor.as_raw_fd(), (&raw mut statistics).cast());
            libc::getsockopt(descriptor, libc::SOL_PACKET, libc::PACKET_STATISTICS, value, &raw mut length)
        });
        result.map_or(0, |_| statistics.tp_drops.into())
    }

    /// Returns the number of frames that the device refused.
    pub(super) fn write_frames(&self, frames: &[&[u8]]) -> usize {
        if self.kind == DeviceKind::Tap {
            return frames.iter().filter(|frame| rustix::io::write(&self.descriptor, frame).is_err()).count();
        }
        let create_vector =
            |frame: &&[u8]| libc::iovec { iov_base: frame.as_ptr().cast_mut().cast(), iov_len: frame.len() };
        let mut vectors: ArrayVec<_, BATCH_SIZE> = frames.iter().map(create_vector).collect();
        let create_message = |vector: &mut libc::iovec| {
            // SAFETY: all zeros is a valid `mmsghdr`.
            let mut message: libc::mmsghdr = unsafe { zeroed() };
            message.msg_hdr.msg_iov = vector;
            message.msg_hdr.msg_iovlen = 1;
            message
        };
        let mut messages: ArrayVec<_, BATCH_SIZE> = vectors.iter_mut().map(create_message).collect();
        let (mut remaining, mut refused_count) = (messages.as_mut_slice(), 0);
        while !remaining.is_empty() {
            // SAFETY: `remaining` refers to `vectors` and `frames`, which outlive the call; the kernel only reads them.
            let result = check_result(unsafe {
                libc::sendmmsg(
                    self.descriptor.as_raw_fd(),
                    remaining.as_mut_ptr(),
                    remaining.len().az(),
                    libc::MSG_NOSIGNAL as _,
                )
            });
            // The call fails only on its first message.
            refused_count += usize::from(result.is_err());
            remaining = &mut remaining[result.unwrap_or(1)..];
        }
        refused_count
    }

    /// Empties the receive queue. Returns the number of frames in it.
    pub(super) fn discard_frames(&self) -> usize {
        let results = (0..MAX_QUEUED_FRAMES).map(|_| rustix::io::read(self.descriptor.as_fd(), &mut [0; 64]));
        let results = results.take_while(|result| result.map_or_else(is_transient, |length| length > 0));
        results.filter(|result| matches!(result, Ok(_) | Err(Errno::INVAL))).count()
    }
}

/// Returns a request with the name of the interface that `socket` is bound to, if it is a packet socket.
pub(super) fn create_interface_request(socket: &OwnedFd) -> Option<libc::ifreq> {
    // SAFETY: all zeros is valid for these C structures.
    let (mut address, mut request): (libc::sockaddr_ll, libc::ifreq) = unsafe { zeroed() };
    let mut length = size_of_val(&address).az::<libc::socklen_t>();
    // SAFETY: the kernel writes at most `length` bytes to `address`.
    let result = unsafe { libc::getsockname(socket.as_raw_fd(), (&raw mut address).cast(), &raw mut length) };
    check_result(result).ok().filter(|_| c_int::from(address.sll_family) == libc::AF_PACKET)?;
    let name = netdevice::index_to_name(socket, address.sll_ifindex.try_into().ok()?).ok()?;
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte.wrapping_as());
    Some(request)
}

/// Receives up to `MAX_COUNT` frames, one into each [`FRAME_CAPACITY`] bytes of `buffers`, after the first `offset` bytes.
pub(super) fn receive_messages<const MAX_COUNT: usize>(
    socket: &OwnedFd,
    buffers: &mut [u8],
    offset: usize,
    lengths: &mut ArrayVec<usize, BATCH_SIZE>,
) -> Result<(), Errno> {
    // SAFETY: all zeros is valid for these C structures.
    let (mut messages, mut vectors, mut controls): (
        [libc::mmsghdr; MAX_COUNT],
        [libc::iovec; MAX_COUNT],
        [AuxiliaryMessage; MAX_COUNT],
    ) = unsafe { zeroed() };
    let capacity = (buffers.len() / FRAME_CAPACITY).min(MAX_COUNT);
    let parts = vectors.iter_mut().zip(&mut controls).zip(buffers.chunks_exact_mut(FRAME_CAPACITY));
    for (message, ((vector, control), buffer)) in messages.iter_mut().zip(parts) {
        *vector = libc::iovec { iov_base: buffer[offset..].as_mut_ptr().cast(), iov_len: buffer.len() - offset };
        message.msg_hdr.msg_iov = vector;
        message.msg_hdr.msg_iovlen = 1;
        message.msg_hdr.msg_controllen = size_of_val(control) as _;
        message.msg_hdr.msg_control = ptr::from_mut(control).cast();
    }
    // SAFETY: every pointer in the first `capacity` messages refers to live, exclusively borrowed memory of the
    // stated length.
    let count = check_result(unsafe {
        libc::recvmmsg(socket.as_raw_fd(), messages.as_mut_ptr(), capacity.az(), 0, ptr::null_mut())
    })?;
    let received = messages[..count].iter().zip(&controls).zip(buffers.chunks_exact_mut(FRAME_CAPACITY));
    for ((message, control), buffer) in received {
        // The kernel removes a VLAN tag before a socket sees the frame, and reports it only here.
        if control.data.tp_status & libc::TP_STATUS_VLAN_VALID != 0 {
            buffer[0] |= virtio::HAD_VLAN_TAG;
        }
        lengths.push(offset + message.msg_len as usize);
    }
    Ok(())
}

/// Whether frames may be queued behind `error`. A socket reports once that its interface went down, and reports
/// `EINVAL` for a frame whose offloads a virtio header cannot express.
fn is_transient(error: Errno) -> bool {
    matches!(error, Errno::INTR | Errno::NETDOWN | Errno::INVAL)
}

pub(super) fn check_result(result: c_int) -> Result<usize, Errno> {
    usize::try_from(result).map_err(|_| Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO))
}

pub(super) fn set_packet_option<T>(socket: &OwnedFd, option: c_int, value: &T) -> Result<usize, Errno> {
    // SAFETY: the kernel reads at most the stated length from `value`.
    check_result(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_PACKET, option, ptr::from_ref(value).cast(), size_of::<T>().az())
    })
}

/// Accepts a frame if whether it has [`MISS_MARK`] equals `is_miss`.
fn attach_mark_filter(socket: &OwnedFd, is_miss: bool) -> Result<(), Errno> {
    let create_instruction = |code: u32, jt, jf, k| libc::sock_filter { code: code.az(), jt, jf, k };
    let mark_offset = (libc::SKF_AD_OFF + libc::SKF_AD_MARK).cast_unsigned();
    let mut instructions = [
        create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0, mark_offset),
        create_instruction(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, (!is_miss).into(), is_miss.into(), MISS_MARK),
        create_instruction(libc::BPF_RET | libc::BPF_K, 0, 0, u32::MAX),
        create_instruction(libc::BPF_RET | libc::BPF_K, 0, 0, 0),
    ];
    let program = libc::sock_fprog { len: instructions.len().az(), filter: instructions.as_mut_ptr() };
    // SAFETY: the kernel reads the stated length from `program`, and copies `instructions`.
    let result = unsafe {
        let (value, length) = ((&raw const program).cast(), size_of_val(&program).az());
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, length)
    };
    check_result(result).map(drop)
}

fn bind_to_interface(socket: &OwnedFd, interface_index: c_int) -> Result<usize, Errno> {
    let address = libc::sockaddr_ll {
        sll_family: libc::AF_PACKET.az::<u16>(),
        sll_protocol: libc::ETH_P_ALL.az::<u16>().to_be(),
        sll_ifindex: interface_index,
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: 0,
        sll_addr: [0; 8],
    };
    // SAFETY: the kernel reads the stated length from `address`.
    check_result(unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address).az()) })
}
