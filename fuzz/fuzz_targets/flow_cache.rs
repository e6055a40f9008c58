//! Two frames with one key get one verdict: the worker forwards every frame that the flow cache's program does.
//!
//! An input is a sequence of records: a kind byte, a length byte, and that many pairs of an offset and a byte, which
//! are written to the previous message. In the kind, bit 0 is the direction, bit 1 first exchanges the message's source
//! and destination, bit 2 first replaces it by a valid one with the family of bit 3 and the protocol of bit 4, and bits
//! 5-7 are the number of bytes to append, or with 7 to remove one.

#![no_main]

use std::sync::{Arc, LazyLock, Mutex};

use epochwall_classifier::PolicyIndex;
use epochwall_datapath::{Datapath, DatapathConfig, Gate, SimulatedPort};
use epochwall_policy::{Action, Direction, Id, MacAddress, NicIdentity, PortRange, Rule, RuleSet};
use etherparse::PacketBuilder;

const MAC: [u8; 6] = [2; 6];
const VIRTIO_HEADER_LENGTH: usize = 10;

static DATAPATH: LazyLock<Datapath> = LazyLock::new(|| {
    let mut config = DatapathConfig::default();
    config.connections.max_connections = 4;
    Datapath::start(&config).unwrap()
});
static POLICY: LazyLock<Arc<PolicyIndex>> = LazyLock::new(|| {
    let rule = Rule::new(Id::new("low-ports").unwrap(), 0, Direction::Egress, Action::Allow);
    let rules = vec![Rule { destination_ports: PortRange { first: 0, last: 1023 }, ..rule }];
    Arc::new(PolicyIndex::build(&RuleSet::from_rules(rules).unwrap()))
});
static PORT: LazyLock<Mutex<SimulatedPort>> = LazyLock::new(|| Mutex::new(SimulatedPort::new(create_gate())));

/// Each has an empty table.
fn create_gate() -> Gate {
    let addresses = [std::net::IpAddr::from([1; 4]), [1u8; 16].into()].map(Into::into).to_vec();
    Gate {
        tenant: "tenant".parse().unwrap(),
        records: Default::default(),
        vm: Id::new("vm").unwrap(),
        epoch: 1,
        version: 1,
        identity: Arc::new(NicIdentity { mac: Some(MacAddress(MAC)), addresses, ..NicIdentity::default() }.into()),
        policies: vec![(Id::new("p").unwrap(), POLICY.clone())],
        tiers: Default::default(),
        sets: Default::default(),
        connections: DATAPATH.create_connection_table(),
    }
}

/// Returns the first packet of an outbound connection.
fn create_message(kind: u8) -> Vec<u8> {
    let (builder, mut message) = (PacketBuilder::ethernet2(MAC, [4; 6]), vec![0; VIRTIO_HEADER_LENGTH]);
    let builder = if kind & 8 == 0 { builder.ipv4([1; 4], [2; 4], 64) } else { builder.ipv6([1; 16], [2; 16], 64) };
    match kind & 16 {
        0 => builder.tcp(9, 80, 0, 512).syn().write(&mut message, &[0; 4]).unwrap(),
        _ => builder.udp(9, 80).write(&mut message, &[0; 4]).unwrap(),
    }
    message
}

fn exchange_ends(frame: &mut [u8]) {
    let is_ipv6 = frame.get(12) == Some(&0x86);
    for range in if is_ipv6 { [0..12, 22..54, 54..58] } else { [0..12, 26..34, 34..38] } {
        frame.get_mut(range).into_iter().for_each(|fields| fields.rotate_left(fields.len() / 2));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut port, mut input, mut message) = (PORT.lock().unwrap(), bytes, create_message(0));
    port.set_gate(Some(create_gate()));
    while let Some((&[kind, length], remainder)) = input.split_first_chunk() {
        let edits;
        (edits, input) = remainder.split_at(remainder.len().min(2 * usize::from(length % 8)));
        if kind & 4 != 0 {
            message = create_message(kind);
        }
        if kind & 2 != 0 {
            exchange_ends(message.get_mut(VIRTIO_HEADER_LENGTH..).unwrap_or_default());
        }
        let length =
            if kind >> 5 == 7 { message.len().saturating_sub(1) } else { message.len() + usize::from(kind >> 5) };
        message.resize(length, 0);
        for &[offset, value] in edits.as_chunks().0 {
            message.get_mut(usize::from(offset)).into_iter().for_each(|byte| *byte = value);
        }
        let direction = Direction::ALL[usize::from(kind & 1)];
        let is_hit = port.send_to_kernel(direction, &message);
        assert!(port.send_to_worker(direction, &message) || !is_hit, "only the kernel forwards {message:x?}");
    }
});
