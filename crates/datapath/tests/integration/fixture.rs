use std::sync::Arc;
use std::time::{Duration, Instant};

use az::Az;
use epochwall_classifier::PolicyIndex;
use epochwall_datapath::{Datapath, DatapathConfig, Gate, PortCounters};
use epochwall_policy::{Action, Direction, Id, MacAddress, NicIdentity, PortRange, Rule, RuleSet};
use etherparse::{IpNumber, Ipv4Header, PacketBuilder};

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const VALID_LEASE: Duration = Duration::MAX;
pub const VM_MAC: [u8; 6] = [0x52, 0x54, 0, 0, 0, 1];
pub const VM_ADDRESS: [u8; 4] = [10, 0, 0, 5];
pub const REMOTE_ADDRESS: [u8; 4] = [203, 0, 113, 9];

pub fn create_id(text: &str) -> Id {
    Id::new(text).unwrap()
}

/// A gate at epoch 7 that allows ingress to `port`.
pub fn create_gate(datapath: &Datapath, vm: &str, version: u64, port: u16) -> Gate {
    let rule = Rule::new(create_id("rule"), 0, Direction::Ingress, Action::Allow);
    let rules = RuleSet::from_rules(vec![Rule { destination_ports: PortRange::single(port), ..rule }]).unwrap();
    let addresses = vec![std::net::IpAddr::from(VM_ADDRESS).into()];
    Gate {
        tenant: "tenant".parse().unwrap(),
        vm: create_id(vm),
        epoch: 7,
        version,
        identity: Arc::new(NicIdentity { mac: Some(MacAddress(VM_MAC)), addresses, ..NicIdentity::default() }.into()),
        policies: vec![(create_id("policy"), Arc::new(PolicyIndex::build(&rules)))],
        tiers: Default::default(),
        sets: Default::default(),
        records: Default::default(),
        connections: datapath.create_connection_table(),
    }
}

pub fn start_with_open_gate() -> Datapath {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    datapath.publish(VALID_LEASE, vec![create_gate(&datapath, "a", 1, 53)]);
    datapath
}

/// Of the primary NIC of VM `a`.
pub fn read_port_counters(datapath: &Datapath) -> PortCounters {
    datapath.get_port_status(&create_id("a").into()).unwrap().counters
}

/// A UDP datagram between the remote port 9 and the VM's `port`.
pub fn build_frame(direction: Direction, port: u16, payload: &[u8]) -> Vec<u8> {
    let (builder, mut frame) = (PacketBuilder::ethernet2(VM_MAC, VM_MAC), Vec::new());
    let builder = match direction {
        Direction::Ingress => builder.ipv4(REMOTE_ADDRESS, VM_ADDRESS, 64).udp(9, port),
        Direction::Egress => builder.ipv4(VM_ADDRESS, REMOTE_ADDRESS, 64).udp(port, 9),
    };
    builder.write(&mut frame, payload).unwrap();
    frame
}

/// The two fragments of an ingress datagram to `port`.
pub fn build_fragments(port: u16, identification: u16) -> [Vec<u8>; 2] {
    let frame = build_frame(Direction::Ingress, port, &[1; 24]);
    [0, 1].map(|index: usize| {
        let mut header = Ipv4Header::new(16, 64, IpNumber::UDP, REMOTE_ADDRESS, VM_ADDRESS).unwrap();
        (header.identification, header.more_fragments) = (identification, index == 0);
        header.fragment_offset = (2 * index.az::<u16>()).try_into().unwrap();
        [&frame[..14], &header.to_bytes(), &frame[34 + 16 * index..][..16]].concat()
    })
}

#[track_caller]
pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < TIMEOUT, "the condition stayed false for {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
