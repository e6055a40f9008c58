//! Answers renewals, with one system call to receive a batch and one to send its replies.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use epochwall_clock::read_authority_clock;
use epochwall_protocol::lease::{DATAGRAM_BYTES, Datagram};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg};

use crate::Shared;

const BATCH_SIZE: usize = 64;
/// Holds about 10,000 requests. The kernel caps it at `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// Replies that wait for an unreachable neighbor's address count against this.
const SEND_BUFFER_BYTES: usize = 4 << 20;
/// How often an idle thread checks whether it is to stop.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(100);

/// The socket has neither `SO_REUSEADDR` nor `SO_REUSEPORT`, so no two processes share its port.
pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    let options = socket2::SockRef::from(&socket);
    options.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    options.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    Ok(socket)
}

pub(crate) fn serve_datagrams(socket: &UdpSocket, shared: &Shared) {
    let mut receive_headers = MultiHeaders::<SockaddrStorage>::preallocate(BATCH_SIZE, None);
    let mut send_headers = MultiHeaders::<SockaddrStorage>::preallocate(BATCH_SIZE, None);
    // The extra byte keeps a longer datagram from being cut to a valid length.
    let mut buffers = [[0; DATAGRAM_BYTES + 1]; BATCH_SIZE];
    let mut replies = Vec::with_capacity(BATCH_SIZE);
    let mut addresses = Vec::with_capacity(BATCH_SIZE);
    while !shared.is_stopping() {
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        // A timeout, a signal and a lack of memory all pass.
        let Ok(requests) =
            recvmmsg(socket.as_raw_fd(), &mut receive_headers, &mut slices, MsgFlags::MSG_WAITFORONE, None)
        else {
            continue;
        };
        replies.clear();
        addresses.clear();
        let mut witness = shared.witness.lock();
        let now = read_authority_clock();
        for request in requests {
            if let Some(reply) = witness.handle_datagram(request.iovs().next().unwrap_or_default(), now) {
                replies.push(reply);
                addresses.push(request.address);
            }
        }
        drop(witness);
        send_replies(socket, &mut send_headers, &replies, &addresses);
    }
}

/// Drops a reply that the kernel refuses, so that one unreachable agent delays no other.
fn send_replies(
    socket: &UdpSocket,
    headers: &mut MultiHeaders<SockaddrStorage>,
    replies: &[Datagram],
    addresses: &[Option<SockaddrStorage>],
) {
    let slices: Vec<_> = replies.iter().map(|reply| [IoSlice::new(reply)]).collect();
    let mut start = 0;
    while start < replies.len() {
        let result =
            sendmmsg(socket.as_raw_fd(), headers, &slices[start..], &addresses[start..], [], MsgFlags::MSG_DONTWAIT);
        start += result.map_or(0, Iterator::count).max(1);
    }
}
