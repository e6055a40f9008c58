//! Answers renewals, with one system call to receive a batch and one to send its replies.
//!
//! Waking for a request costs more than answering it, so frequent requests gather for [`BATCH_INTERVAL`].

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use epochwall_clock::read_authority_clock;
use epochwall_lease::{DATAGRAM_BYTES, Datagram};
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, getsockopt, recvmmsg,
    sendmmsg, setsockopt, sockopt,
};

use crate::Shared;

const BATCH_SIZE: usize = 64;
/// Holds about 10,000 requests, or as many replies that wait for an unreachable neighbor's address.
const BUFFER_BYTES: usize = 4 << 20;
/// The longest delay that batching adds to a renewal, whose shortest timeout is 20 ms.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// At a rate of fewer requests in [`BATCH_INTERVAL`], each is answered as it arrives.
const MIN_REQUESTS_PER_INTERVAL: u32 = 4;
/// How often an idle thread checks whether it is to stop.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(100);

struct Reply {
    datagram: Datagram,
    source: Option<IpAddr>,
    destination: Option<SockaddrStorage>,
}

/// The socket has neither `SO_REUSEADDR` nor `SO_REUSEPORT`, so no two processes share its port.
pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    enlarge_buffers(&socket)?;
    // The kernel would answer from the route's source address, and a host's stateful firewall would drop that reply.
    match address {
        _ if !address.ip().is_unspecified() => {}
        SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
        SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
    }
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    Ok(socket)
}

/// Without `CAP_NET_ADMIN`, the kernel silently caps the buffers at `net.core.rmem_max` and `net.core.wmem_max`.
fn enlarge_buffers(socket: &UdpSocket) -> io::Result<()> {
    setsockopt(socket, sockopt::RcvBufForce, &BUFFER_BYTES)
        .or_else(|_| setsockopt(socket, sockopt::RcvBuf, &BUFFER_BYTES))?;
    setsockopt(socket, sockopt::SndBufForce, &BUFFER_BYTES)
        .or_else(|_| setsockopt(socket, sockopt::SndBuf, &BUFFER_BYTES))?;
    // The kernel reports twice the size that it has granted.
    let [receive_bytes, send_bytes] =
        [getsockopt(socket, sockopt::RcvBuf)? / 2, getsockopt(socket, sockopt::SndBuf)? / 2];
    if receive_bytes.min(send_bytes) < BUFFER_BYTES {
        tracing::warn!(
            receive_bytes,
            send_bytes,
            "the witness's socket buffers can overflow in a burst of renewals; set net.core.rmem_max and \
             net.core.wmem_max to at least {BUFFER_BYTES}"
        );
    }
    Ok(())
}

/// Returns the headers of one batch. Those of a socket on the unspecified address have room for the local address.
fn allocate_headers(socket: &UdpSocket) -> MultiHeaders<SockaddrStorage> {
    let control_buffer = match socket.local_addr() {
        Ok(SocketAddr::V4(address)) if address.ip().is_unspecified() => Some(nix::cmsg_space!(in_pktinfo)),
        Ok(SocketAddr::V6(address)) if address.ip().is_unspecified() => Some(nix::cmsg_space!(in6_pktinfo)),
        _ => None,
    };
    MultiHeaders::preallocate(BATCH_SIZE, control_buffer)
}

/// Returns the address at which `request` arrived, or `None` if the socket is bound to one address.
fn find_local_address(request: &RecvMsg<SockaddrStorage>) -> Option<IpAddr> {
    request.cmsgs().ok()?.find_map(|message| match message {
        ControlMessageOwned::Ipv4PacketInfo(info) => Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into()),
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_addr.s6_addr.into()),
        _ => None,
    })
}

pub(crate) fn serve_datagrams(socket: &UdpSocket, shared: &Shared) {
    let (mut receive_headers, mut send_headers) = (allocate_headers(socket), allocate_headers(socket));
    // The extra byte keeps a longer datagram from being cut to a valid length.
    let mut buffers = [[0; DATAGRAM_BYTES + 1]; BATCH_SIZE];
    let mut replies = Vec::with_capacity(BATCH_SIZE);
    let mut previous_batch_at = Duration::ZERO;
    while !shared.is_stopping() {
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        // A timeout, a signal and a lack of memory all pass.
        let Ok(requests) =
            recvmmsg(socket.as_raw_fd(), &mut receive_headers, &mut slices, MsgFlags::MSG_WAITFORONE, None)
        else {
            continue;
        };
        replies.clear();
        let mut witness = shared.witness.lock();
        let now = read_authority_clock();
        let mut request_count = 0;
        for request in requests {
            request_count += 1;
            if let Some(reply) = witness.handle_datagram(request.iovs().next().unwrap_or_default(), now) {
                replies.push(Reply {
                    datagram: reply,
                    source: find_local_address(&request),
                    destination: request.address,
                });
            }
        }
        drop(witness);
        replies.sort_by_key(|reply| reply.source);
        for replies in replies.chunk_by(|left, right| left.source == right.source) {
            send_replies(socket, &mut send_headers, replies);
        }
        if should_gather_requests(request_count, now - std::mem::replace(&mut previous_batch_at, now)) {
            std::thread::sleep(BATCH_INTERVAL);
        }
    }
}

/// `request_count` requests have arrived within `elapsed`. A full batch may have left more in the socket.
fn should_gather_requests(request_count: u32, elapsed: Duration) -> bool {
    (request_count as usize) < BATCH_SIZE && elapsed * MIN_REQUESTS_PER_INTERVAL <= BATCH_INTERVAL * request_count
}

/// Sends `replies`, which share their source. Drops one that the kernel refuses, so that an unreachable agent delays no other.
fn send_replies(socket: &UdpSocket, headers: &mut MultiHeaders<SockaddrStorage>, replies: &[Reply]) {
    let (ipv4_info, ipv6_info);
    let control = match replies[0].source {
        Some(IpAddr::V4(source)) => {
            let ipi_spec_dst = in_addr { s_addr: u32::from_ne_bytes(source.octets()) };
            ipv4_info = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: in_addr { s_addr: 0 } };
            Some(ControlMessage::Ipv4PacketInfo(&ipv4_info))
        }
        Some(IpAddr::V6(source)) => {
            ipv6_info = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: source.octets() } };
            Some(ControlMessage::Ipv6PacketInfo(&ipv6_info))
        }
        None => None,
    };
    let slices: Vec<_> = replies.iter().map(|reply| [IoSlice::new(&reply.datagram)]).collect();
    let addresses: Vec<_> = replies.iter().map(|reply| reply.destination).collect();
    let mut start = 0;
    while start < replies.len() {
        let (slices, addresses) = (&slices[start..], &addresses[start..]);
        let result =
            sendmmsg(socket.as_raw_fd(), headers, slices, addresses, control.as_slice(), MsgFlags::MSG_DONTWAIT);
        start += result.map_or(0, Iterator::count).max(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_requests_gather_and_a_backlog_never_waits() {
        assert!(!should_gather_requests(1, BATCH_INTERVAL));
        assert!(should_gather_requests(1, BATCH_INTERVAL / 10));
        assert!(should_gather_requests(40, BATCH_INTERVAL));
        assert!(!should_gather_requests(2, BATCH_INTERVAL));
        assert!(!should_gather_requests(BATCH_SIZE.try_into().unwrap(), Duration::ZERO));
    }
}
