//! Frames that arrive while a takeover has stopped the filter.

use std::os::unix::net::UnixStream;
use std::time::Instant;

use super::*;

/// More than a ring holds.
const FRAME_COUNT: u16 = QUEUE_SIZE + 88;

/// Every second frame is denied.
fn build_numbered_frame(index: u16) -> Vec<u8> {
    build_frame(Ingress, 53 + index % 2, &index.to_be_bytes())
}

struct Predecessor {
    file: std::fs::File,
    channel: UnixStream,
}

impl Predecessor {
    /// Sets the flag of a turn in the only port's lock, which ends the file.
    fn start_turn(&self) {
        self.file.write_all_at(&1usize.to_ne_bytes(), self.file.metadata().unwrap().len() - 64).unwrap();
    }
}

impl Link {
    /// Starts to buffer, and sends [`FRAME_COUNT`] frames. Returns the descriptors as a successor receives them.
    fn buffer_frames(&mut self) -> (Descriptors, Predecessor) {
        let (_, file) = self.datapath.start_buffering().unwrap();
        let mut copy = Descriptors::default();
        let copy_port = |id: &_, devices: &_| {
            copy.ports.push((Clone::clone(id), copy_devices(devices)));
            Ok(())
        };
        self.datapath.visit_ports(copy_port).unwrap();
        let (channel, successor_channel) = UnixStream::pair().unwrap();
        copy.map_backlogs(&file, successor_channel.into()).unwrap();
        let start_index = self.uplink.get_used_index(TRANSMIT);
        for index in 0..FRAME_COUNT {
            self.uplink.send_frame(&build_numbered_frame(index));
            wait_until(|| self.uplink.get_used_index(TRANSMIT) == start_index + index + 1);
        }
        assert_eq!(read_port_counters(&self.datapath).transmitted, 0);
        (copy, Predecessor { file, channel })
    }

    /// Returns the previous datapath, which keeps running.
    fn start_successor(&mut self, descriptors: Descriptors) -> Datapath {
        let successor = Datapath::start_suspended(&DatapathConfig::default()).unwrap();
        successor.publish(VALID_LEASE, vec![create_gate(&successor, "a", 1, 53)]);
        successor.resume(descriptors).unwrap();
        std::mem::replace(&mut self.datapath, successor)
    }

    #[track_caller]
    fn assert_permitted_frames(&mut self, frame_count: u16) {
        (0..frame_count).step_by(2).for_each(|index| self.guest.assert_next_frame(&build_numbered_frame(index)));
        self.assert_forwarding(b"after");
    }
}

#[test]
fn a_successor_filters_more_buffered_frames_than_a_ring_holds_in_order() {
    let mut link = Link::new(0, 0);
    link.guest.add_receive_buffers(400, 128);
    let (copy, _predecessor) = link.buffer_frames();
    link.uplink.send_frame(&build_numbered_frame(FRAME_COUNT));
    let previous = link.start_successor(copy);
    previous.wait_for_claims(Duration::from_secs(60));
    link.assert_permitted_frames(FRAME_COUNT + 1);
    // Both workers sleep before each frame, and both watch the kicks.
    for round in 0..20 {
        std::thread::sleep(Duration::from_millis(1));
        link.assert_forwarding(&[round]);
    }
}

#[test]
fn a_successor_leaves_a_port_alone_until_a_predecessor_in_a_turn_has_exited() {
    for is_gate_reopened in [false, true] {
        let mut link = Link::new(0, 0);
        let (copy, predecessor) = link.buffer_frames();
        link.datapath.suspend();
        predecessor.start_turn();
        link.uplink.send_frame(&build_numbered_frame(FRAME_COUNT));
        link.start_successor(copy);
        if is_gate_reopened {
            link.datapath.publish(VALID_LEASE, Vec::new());
            link.datapath.publish(VALID_LEASE, vec![create_gate(&link.datapath, "a", 1, 53)]);
        } else {
            link.guest.add_receive_buffers(400, 128);
        }
        assert!(!link.datapath.acquire_ports());
        assert_eq!(link.uplink.get_used_index(TRANSMIT), FRAME_COUNT);
        drop(predecessor.channel);
        wait_until(|| link.uplink.get_used_index(TRANSMIT) == FRAME_COUNT + 1);
        let discarded_count = u16::from(is_gate_reopened) * (FRAME_COUNT + 1);
        assert_eq!(read_port_counters(&link.datapath).discarded, u64::from(discarded_count));
        link.assert_permitted_frames(FRAME_COUNT + 1 - discarded_count);
    }
}

#[test]
fn a_failed_takeover_keeps_the_buffered_frames() {
    let mut link = Link::new(0, 0);
    link.guest.add_receive_buffers(400, 128);
    link.buffer_frames();
    link.datapath.resume(link.datapath.suspend()).unwrap();
    link.assert_permitted_frames(FRAME_COUNT);
}

#[test]
fn a_backlog_waits_for_receive_buffers_for_a_limited_time() {
    let mut link = Link::new(0, 0);
    let (copy, _predecessor) = link.buffer_frames();
    let start = Instant::now();
    link.start_successor(copy);
    wait_until(|| read_port_counters(&link.datapath).transmit_errors > 0);
    assert!(start.elapsed() >= Duration::from_millis(195));
    wait_until(|| read_port_counters(&link.datapath).transmit_errors == u64::from(FRAME_COUNT / 2));
    link.assert_forwarding(b"after");
}

#[test]
fn a_gate_that_opens_discards_the_backlog() {
    let mut link = Link::new(0, 0);
    link.datapath.publish(VALID_LEASE, Vec::new());
    link.datapath.start_buffering().unwrap();
    link.uplink.send_frame(&build_frame(Ingress, 53, b"closed"));
    wait_until(|| link.uplink.get_used_index(TRANSMIT) == 1);
    link.datapath.publish(VALID_LEASE, vec![create_gate(&link.datapath, "a", 1, 53)]);
    assert_eq!(read_port_counters(&link.datapath).discarded, 1);
    link.datapath.resume(link.datapath.suspend()).unwrap();
    link.assert_forwarding(b"open");
}
