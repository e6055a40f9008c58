use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use az::{Az, WrappingAs};
use bytes::Buf;
use epochwall_datapath::{Datapath, DatapathConfig, DropReason, Gate, read_clock};
use epochwall_policy::Direction::{self, Egress, Ingress};

use crate::fixture::{TIMEOUT, VALID_LEASE, build_fragments, build_frame, create_gate, wait_until};

const FORWARDED: u8 = 0;

fn create_config(workers: u16) -> DatapathConfig {
    DatapathConfig { workers, probe_address: "127.0.0.1:0".parse().ok(), ..Default::default() }
}

struct Prober(UdpSocket);

impl Prober {
    fn connect(datapath: &Datapath) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(datapath.get_probe_address().unwrap()).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self(socket)
    }

    fn send_request(&self, tag: u64, vm: &str, direction: Direction, frame: &[u8]) {
        self.0
            .send(&[&tag.to_be_bytes()[..], &[direction as u8, vm.len().az::<u8>()], vm.as_bytes(), frame].concat())
            .unwrap();
    }

    /// Returns the tag, verdict, epoch and version.
    fn receive_reply(&self) -> (u64, u8, u64, u64) {
        let mut buffer = [0; 64];
        assert_eq!(self.0.recv(&mut buffer).unwrap(), 25);
        let mut reply = buffer.as_slice();
        (reply.get_u64(), reply.get_u8(), reply.get_u64(), reply.get_u64())
    }

    fn probe_port(&self, vm: &str, direction: Direction, port: u16) -> (u8, u64, u64) {
        self.send_request(0x0102_0304_0506_0708, vm, direction, &build_frame(direction, port, &[]));
        let (tag, verdict, epoch, version) = self.receive_reply();
        assert_eq!(tag, 0x0102_0304_0506_0708);
        (verdict, epoch, version)
    }
}

#[test]
fn nothing_passes_without_both_a_gate_and_a_lease() {
    let datapath = Datapath::start(&create_config(1)).unwrap();
    let prober = Prober::connect(&datapath);
    assert_eq!(prober.probe_port("a", Ingress, 53), (DropReason::GateClosed as u8, 0, 0));
    datapath.publish(read_clock(), vec![create_gate(&datapath, "a", 3, 53)]);
    assert_eq!(prober.probe_port("a", Ingress, 53), (DropReason::LeaseExpired as u8, 0, 0));
    datapath.extend_lease(VALID_LEASE);
    assert_eq!(prober.probe_port("a", Egress, 53), (DropReason::NoMatchingRule as u8, 7, 3));
    assert_eq!(prober.probe_port("a", Ingress, 53), (FORWARDED, 7, 3));
    assert_eq!(prober.probe_port("a", Egress, 53), (FORWARDED, 7, 3));

    let deadline = read_clock() + Duration::from_millis(20);
    datapath.publish(deadline, datapath.get_gate("a").into_iter().collect());
    wait_until(|| read_clock() >= deadline);
    assert_eq!(prober.probe_port("a", Egress, 53), (DropReason::LeaseExpired as u8, 0, 0));
    datapath.publish(VALID_LEASE, vec![]);
    assert_eq!(prober.probe_port("a", Ingress, 53), (DropReason::GateClosed as u8, 0, 0));
    let counters = datapath.get_counters();
    assert_eq!(
        (counters.forwarded, counters.get_drop_count(DropReason::LeaseExpired), counters.get_total()),
        (2, 2, 7)
    );
}

#[test]
fn vms_with_the_same_addresses_share_no_connection() {
    let datapath = Datapath::start(&create_config(1)).unwrap();
    datapath.publish(VALID_LEASE, ["b", "a"].map(|vm| create_gate(&datapath, vm, 1, 53)).to_vec());
    let prober = Prober::connect(&datapath);
    assert_eq!(prober.probe_port("a", Ingress, 53).0, FORWARDED);
    assert_eq!(prober.probe_port("b", Egress, 53).0, DropReason::NoMatchingRule as u8);
}

#[test]
fn a_malformed_request_gets_no_reply_and_harms_nothing() {
    let datapath = Datapath::start(&create_config(1)).unwrap();
    let prober = Prober::connect(&datapath);
    for request in [&[][..], &[0; 9], &[2; 20], &[1, 1, 1, 1, 1, 1, 1, 1, 1, 200, 1]] {
        prober.0.send(request).unwrap();
    }
    assert_eq!(prober.probe_port("a", Ingress, 53).0, DropReason::GateClosed as u8);
}

#[test]
fn no_worker_answers_with_an_older_version_after_publish_returns() {
    let datapath = Datapath::start(&create_config(4)).unwrap();
    let connections = datapath.create_connection_table();
    let (published_version, probe_count, is_finished) = (AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let run_prober = || {
            let prober = Prober::connect(&datapath);
            while !is_finished.load(SeqCst) {
                let least_version = published_version.load(SeqCst);
                let (verdict, _, version) = prober.probe_port("a", Ingress, 53);
                assert!(
                    version >= least_version && (verdict == FORWARDED) == (version % 2 == 1),
                    "{version}: {verdict}"
                );
                probe_count.fetch_add(1, SeqCst);
            }
        };
        let probers = [(); 3].map(|()| scope.spawn(run_prober));
        for version in (1..).take_while(|_| probe_count.load(SeqCst) < 3000 && !probers[0].is_finished()) {
            let gate = create_gate(&datapath, "a", version, 52 + version.wrapping_as::<u16>() % 2);
            datapath.publish(VALID_LEASE, vec![Gate { connections: connections.clone(), ..gate }]);
            published_version.store(version, SeqCst);
        }
        is_finished.store(true, SeqCst);
    });
}

#[test]
fn reordered_fragments_are_answered_after_their_first_or_after_a_timeout() {
    let datapath = Datapath::start(&create_config(2)).unwrap();
    datapath.publish(VALID_LEASE, vec![create_gate(&datapath, "a", 1, 53)]);
    let prober = Prober::connect(&datapath);
    for (port, expected) in [(53, FORWARDED), (22, DropReason::NoMatchingRule as u8)] {
        let [first, last] = build_fragments(port, port);
        prober.send_request(2, "a", Ingress, &last);
        prober.send_request(1, "a", Ingress, &first);
        assert_eq!([prober.receive_reply(), prober.receive_reply()], [(1, expected, 7, 1), (2, expected, 7, 1)]);
    }
    // The buffer holds 128 fragments, so the last of these is refused first.
    (0..=128).for_each(|tag| prober.send_request(tag, "a", Ingress, &build_fragments(53, tag.az::<u16>())[1]));
    let mut replies: Vec<_> = (0..=128).map(|_| prober.receive_reply()).collect();
    replies.sort();
    assert_eq!(replies, (0..=128).map(|tag| (tag, DropReason::MissingFirstFragment as u8, 7, 1)).collect::<Vec<_>>());
}

#[test]
fn a_successor_answers_the_probes_that_queued_during_the_restart() {
    let predecessor = Datapath::start(&create_config(2)).unwrap();
    let prober = Prober::connect(&predecessor);
    let descriptors = predecessor.suspend();
    prober.send_request(1, "a", Ingress, &build_frame(Ingress, 53, &[]));
    drop(predecessor);
    let successor = Datapath::start_suspended(&create_config(1)).unwrap();
    successor.publish(VALID_LEASE, vec![create_gate(&successor, "a", 4, 53)]);
    successor.resume(descriptors).unwrap();
    assert_eq!(prober.receive_reply(), (1, FORWARDED, 7, 4));
}
