//! Memory regions that a front end adds and removes one at a time.

use std::io::Read;
use std::os::fd::AsFd;

use super::Link;
use super::front_end::{FRONT_END_BASE, FrontEnd, MEMORY_SIZE, PAGE_SIZE, request};

const CONFIGURE_MEM_SLOTS: u64 = 1 << 15;

fn send_region(front_end: &FrontEnd, request: u32, start: u64, size: u64) {
    let payload = [0, start, size, FRONT_END_BASE + start, start % MEMORY_SIZE];
    front_end.send_request(request, &payload, &[front_end.memory.as_fd()]);
}

#[test]
fn regions_are_added_and_removed_up_to_the_offered_count() {
    let mut link = Link::new(0, 0);
    link.guest.send_request(request::SET_PROTOCOL_FEATURES, &[2 | CONFIGURE_MEM_SLOTS], &[]);
    link.guest.send_request(request::GET_MAX_MEM_SLOTS, &[], &[]);
    let region_limit = link.guest.receive_reply();
    assert!(region_limit > 8);
    // The front end has started with two regions.
    for index in 2..region_limit {
        send_region(&link.guest, request::ADD_MEM_REG, index * MEMORY_SIZE, PAGE_SIZE);
    }
    // This one has the rings, and becomes the last.
    send_region(&link.guest, request::REM_MEM_REG, 0, MEMORY_SIZE / 2);
    send_region(&link.guest, request::ADD_MEM_REG, 0, MEMORY_SIZE / 2);
    link.guest.wait_for_requests();
    link.assert_forwarding(b"before the takeover");
    link.take_over(|_| {});
    link.assert_forwarding(b"after the takeover");

    send_region(&link.guest, request::ADD_MEM_REG, region_limit * MEMORY_SIZE, PAGE_SIZE);
    assert_eq!(link.guest.socket.read(&mut [0]).unwrap(), 0, "the port disconnects the front end");
}
