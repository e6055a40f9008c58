//! Frames and connection chunks, through a worker: by its probe port on loopback, and by a real port.
//!
//! An input is a sequence of records: a kind byte, a length byte, and that many bytes. In the kind, bit 0 is the
//! direction, bits 1-2 select an EtherType or a connection chunk, and bit 3 asks for a valid IP header. With bit 4
//! the frame leaves a guest through the real port, and the record starts with its virtio header and two bytes that
//! change its source MAC and address.

#![no_main]

#[path = "packets/real_port.rs"]
mod real_port;

use std::net::UdpSocket;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use epochwall_classifier::PolicyIndex;
use epochwall_datapath::{Datapath, DatapathConfig, Gate, read_clock};
use epochwall_policy::{Action, Direction, Id, Rule, RuleSet, protocol};

const ETHER_TYPES: [[u8; 2]; 3] = [[0x08, 0x00], [0x86, 0xdd], [0x08, 0x06]];

/// Transport protocols and IPv6 extension headers.
const PROTOCOLS: [u8; 8] = [protocol::TCP, protocol::UDP, protocol::ICMP, protocol::ICMPV6, protocol::SCTP, 0, 44, 60];

/// Wraps `content` in an IP header between two fixed hosts, which mutation alone rarely produces. For IPv4, the first two
/// bytes of `content` are the fragment field.
fn build_packet(kind: u8, content: &[u8]) -> Vec<u8> {
    let number = PROTOCOLS[usize::from(kind >> 5)];
    let (source, destination) = (1 + (kind & 1), 2 - (kind & 1));
    if kind & 2 == 0 {
        let (fragment_field, payload) = content.split_at_checked(2).unwrap_or((&[0, 0], &[]));
        let length = (20 + payload.len() as u16).to_be_bytes();
        [
            &[0x45, 0][..],
            &length,
            &[0, 1],
            fragment_field,
            &[64, number, 0, 0],
            &[source; 4],
            &[destination; 4],
            payload,
        ]
        .concat()
    } else {
        [&[0x60, 0, 0, 0, 0, content.len() as u8, number, 255][..], &[source; 16], &[destination; 16], content].concat()
    }
}

struct Fixture {
    datapath: Datapath,
    socket: UdpSocket,
    real_port: real_port::RealPort,
    allow_all: Arc<PolicyIndex>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut config = DatapathConfig { probe_address: Some(([127, 0, 0, 1], 0).into()), ..DatapathConfig::default() };
    config.connections.max_connections = 8;
    let datapath = Datapath::start(&config).unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(datapath.get_probe_address().unwrap()).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let rules =
        Direction::ALL.map(|direction| Rule::new(Id::new(direction.as_str()).unwrap(), 0, direction, Action::Allow));
    let real_port = real_port::RealPort::attach(&datapath, "r");
    Fixture {
        datapath,
        socket,
        real_port,
        allow_all: Arc::new(PolicyIndex::build(&RuleSet::from_rules(rules.into()).unwrap())),
    }
});

/// Returns whether the frame was forwarded at once. A held fragment has no reply, so an empty frame follows it.
fn send_frame(vm: u8, direction: u8, frame: &[u8]) -> bool {
    static NEXT_TAG: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    let first_tag = NEXT_TAG.fetch_add(2, std::sync::atomic::Ordering::Relaxed);
    let [tag, final_tag] = [first_tag, first_tag + 1].map(u64::to_be_bytes);
    FIXTURE.socket.send(&[&tag[..], &[direction, 1, vm], frame].concat()).unwrap();
    FIXTURE.socket.send(&[&final_tag[..], &[direction, 1, vm]].concat()).unwrap();
    let (mut reply, mut is_forwarded) = ([0xff; 25], false);
    while reply[..8] != final_tag {
        // The fuzzer's timer signal interrupts the wait.
        if let Err(error) = FIXTURE.socket.recv(&mut reply) {
            assert_eq!(error.kind(), std::io::ErrorKind::Interrupted);
        }
        is_forwarded |= reply[..8] == tag && reply[8] == 0;
    }
    is_forwarded
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Fixture { datapath, allow_all, real_port, .. } = &*FIXTURE;
    let create_gate = |vm, policies| Gate {
        tenant: "tenant".parse().unwrap(),
        records: Default::default(),
        vm: Id::new(vm).unwrap(),
        epoch: 1,
        version: 1,
        identity: Arc::default(),
        policies,
        tiers: Default::default(),
        sets: Default::default(),
        connections: datapath.create_connection_table(),
    };
    let policies = vec![(Id::new("p").unwrap(), allow_all.clone())];
    let real_gate =
        Gate { identity: Arc::new(real_port::create_identity().into()), ..create_gate("r", policies.clone()) };
    let gates = [create_gate("a", policies), create_gate("d", Vec::new()), real_gate];
    datapath.publish(read_clock() + Duration::from_secs(60), gates.to_vec());
    let mut input = bytes;
    while let Some((&[kind, length], remainder)) = input.split_first_chunk() {
        let content;
        (content, input) = remainder.split_at(remainder.len().min(length.into()));
        let Some(ether_type) = ETHER_TYPES.get(usize::from(kind >> 1 & 3)) else {
            gates.iter().for_each(|gate| drop(gate.connections.import(content)));
            continue;
        };
        if kind & 16 != 0 {
            let Some((prefix, content)) = content.split_first_chunk() else { continue };
            let packet = if kind & 8 == 0 { content.to_vec() } else { build_packet(kind & !1, content) };
            real_port.check_packet(prefix, *ether_type, &packet);
            continue;
        }
        let content = if kind & 8 == 0 { content.to_vec() } else { build_packet(kind, content) };
        let frame = [&[2; 12][..], ether_type, &content].concat();
        send_frame(b'a', kind & 1, &frame);
        let protocol_offset = [9, 6, usize::MAX][usize::from(kind >> 1 & 3)];
        let is_tcp = content.get(protocol_offset) == Some(&protocol::TCP);
        assert!(!(send_frame(b'd', kind & 1, &frame) && is_tcp), "a VM without rules forwarded TCP");
    }
    for chunk in gates[0].connections.export_all() {
        datapath.create_connection_table().import(&chunk).unwrap();
    }
});
