//! A descriptor whose close blocks stops neither a worker nor the thread that drops a device.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::time::Instant;

use super::*;
use crate::fixture::TIMEOUT;

const SET_VRING_ERR: u32 = 14;

/// Queues `request` with `event_count` eventfds and a socket, to which the queue has the only reference. Its close
/// blocks until the returned peer is closed.
fn send_lingering_socket(front_end: &FrontEnd, request: u32, event_count: usize) -> TcpStream {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    while socket.write(&[0; 65_536]).is_ok() {}
    rustix::net::sockopt::set_socket_linger(&socket, Some(2 * TIMEOUT)).unwrap();
    let descriptors = [vec![front_end.calls[RECEIVE].as_fd(); event_count], vec![socket.as_fd()]].concat();
    front_end.send_request(request, &[0], &descriptors);
    listener.accept().unwrap().0
}

#[test]
fn a_lingering_descriptor_delays_only_the_reconnection_of_its_front_end() {
    use request::{SET_LOG_BASE, SET_VRING_CALL, SET_VRING_KICK};
    for (request, event_count) in
        [(SET_VRING_CALL, 0), (SET_VRING_KICK, 0), (SET_VRING_ERR, 0), (SET_LOG_BASE, 0), (SET_VRING_CALL, 63)]
    {
        let (mut link, mut peer) = (Link::new(0, 0), None);
        link.take_over(|link| peer = Some(send_lingering_socket(&link.guest, request, event_count)));
        // The worker reads the guest's requests first.
        link.uplink.wait_for_requests();
        let status = link.datapath.get_port_status(&create_id("a").into()).unwrap();
        assert_eq!(status.disconnections.len(), 1, "request {request}");
        drop(peer);
        link.guest.start();
        link.assert_forwarding(&[]);
    }
}

#[test]
fn a_lingering_descriptor_in_an_unread_request_does_not_block_the_drop_of_a_device() {
    let link = Link::new(0, 0);
    let descriptors = link.datapath.suspend();
    let _peer = send_lingering_socket(&link.guest, request::SET_VRING_CALL, 0);
    let start = Instant::now();
    drop(descriptors);
    assert!(start.elapsed() < TIMEOUT);
}
