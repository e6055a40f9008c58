//! The one UDP socket of a thread's hosts. Its system calls each carry the datagrams of many hosts.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use az::Az;
use epochwall_lease::{DATAGRAM_BYTES, Datagram};
use nix::sys::socket::{MsgFlags, MultiHeaders, recvmmsg, setsockopt, sockopt};

const BUFFER_BYTES: usize = 4 << 20;
/// Every kernel splits a write into at least this many datagrams.
const MAX_SEGMENT_COUNT: usize = 64;
const RECEIVE_BATCH_SIZE: usize = 32;

struct Outbox {
    address: Arc<str>,
    /// `None` if `address` is a name.
    destination: Option<SocketAddr>,
    /// Whole datagrams.
    bytes: Vec<u8>,
}

pub(crate) struct LeaseSocket {
    socket: UdpSocket,
    /// One for each witness.
    outboxes: Vec<Outbox>,
    headers: MultiHeaders<()>,
}

impl LeaseSocket {
    pub fn new() -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBuf, &BUFFER_BYTES)?;
        // The kernel splits each write, so a witness receives separate datagrams.
        setsockopt(&socket, sockopt::UdpGsoSegment, &DATAGRAM_BYTES.az::<i32>())?;
        Ok(Self { socket, outboxes: Vec::new(), headers: MultiHeaders::preallocate(RECEIVE_BATCH_SIZE, None) })
    }

    pub fn queue_datagram(&mut self, address: Arc<str>, datagram: &Datagram) {
        let index = self.outboxes.iter().position(|outbox| outbox.address == address).unwrap_or_else(|| {
            self.outboxes.push(Outbox { destination: address.parse().ok(), address, bytes: Vec::new() });
            self.outboxes.len() - 1
        });
        self.outboxes[index].bytes.extend_from_slice(datagram);
    }

    /// A failure counts as lost datagrams.
    pub fn send_queued_datagrams(&mut self) {
        for Outbox { destination, bytes, .. } in &mut self.outboxes {
            for chunk in bytes.chunks(MAX_SEGMENT_COUNT * DATAGRAM_BYTES) {
                destination.inspect(|destination| _ = self.socket.send_to(chunk, destination));
            }
            bytes.clear();
        }
    }

    /// Returns the datagrams that have arrived, apart from those of another size.
    pub fn receive_datagrams(&mut self) -> Vec<[u8; DATAGRAM_BYTES]> {
        let (mut buffers, mut datagrams) = ([[0; DATAGRAM_BYTES + 1]; RECEIVE_BATCH_SIZE], Vec::new());
        loop {
            let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
            let messages = recvmmsg(self.socket.as_raw_fd(), &mut self.headers, &mut slices, MsgFlags::empty(), None);
            let mut message_count = 0;
            for message in messages.into_iter().flatten() {
                message_count += 1;
                datagrams.extend(message.iovs().next().and_then(|bytes| <[u8; DATAGRAM_BYTES]>::try_from(bytes).ok()));
            }
            if message_count < RECEIVE_BATCH_SIZE {
                return datagrams;
            }
        }
    }
}
