//! Frames that arrive while a takeover has stopped the filter.

use std::time::Instant;

use epochwall_datapath::Backlog;

use super::*;

/// More than a ring holds.
const FRAME_COUNT: u16 = QUEUE_SIZE + 88;

/// Every second frame is denied.
fn build_numbered_frame(index: u16) -> Vec<u8> {
    build_frame(Ingress, 53 + index % 2, &index.to_be_bytes())
}

impl Link {
    /// Sends [`FRAME_COUNT`] frames to a buffering datapath. Returns the descriptors as a successor receives them, and
    /// the datapath's own.
    fn buffer_frames(&mut self) -> [Descriptors; 2] {
        let (_, file) = self.datapath.start_buffering().unwrap();
        let mut copy = Descriptors::default();
        let copy_port = |id: &_, devices: &_| {
            copy.ports.push((Clone::clone(id), copy_devices(devices)));
            Ok(())
        };
        self.datapath.visit_ports(copy_port).unwrap();
        let start_index = self.uplink.get_used_index(TRANSMIT);
        for index in 0..FRAME_COUNT {
            self.uplink.send_frame(&build_numbered_frame(index));
            wait_until(|| self.uplink.get_used_index(TRANSMIT) == start_index + index + 1);
        }
        assert_eq!(read_port_counters(&self.datapath).transmitted, 0);
        let original = self.datapath.suspend();
        for (id, backlogs) in &original.backlogs {
            let map_backlog =
                |backlog: &Option<Backlog>| Backlog::map_file(&file, backlog.as_ref()?.get_position()?).ok();
            copy.backlogs.insert(id.clone(), backlogs.each_ref().map(map_backlog));
        }
        [copy, original]
    }

    fn start_successor(&mut self, descriptors: Descriptors) {
        self.datapath = Datapath::start_suspended(&DatapathConfig::default()).unwrap();
        self.datapath.publish(VALID_LEASE, vec![create_gate(&self.datapath, "a", 1, 53)]);
        self.datapath.resume(descriptors).unwrap();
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
    let [copy, _] = link.buffer_frames();
    link.uplink.send_frame(&build_numbered_frame(FRAME_COUNT));
    link.start_successor(copy);
    link.assert_permitted_frames(FRAME_COUNT + 1);
}

#[test]
fn a_failed_takeover_keeps_the_buffered_frames() {
    let mut link = Link::new(0, 0);
    link.guest.add_receive_buffers(400, 128);
    let [_, original] = link.buffer_frames();
    link.datapath.resume(original).unwrap();
    link.assert_permitted_frames(FRAME_COUNT);
}

#[test]
fn a_backlog_waits_for_receive_buffers_for_a_limited_time() {
    let mut link = Link::new(0, 0);
    let [copy, _] = link.buffer_frames();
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
