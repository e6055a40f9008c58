//! Pins the encodings that this crate adds to those of `epochwall-protocol`. They change only with their version.

use epochwall_agent_core::{Agent, AgentConfig};
use epochwall_encoding::encode;
use epochwall_protocol::messages::Handoff;
use epochwall_protocol::{Epoch, Revision, Time};
use epochwall_transport::services;

use super::*;
use crate::Index;
use crate::transfer_source::{Destination, SourceMessage, TargetMessage};

fn parse_id(text: &str) -> Id {
    text.parse().unwrap()
}

fn create_config() -> AgentConfig {
    AgentConfig {
        host: parse_id("host"),
        failure_domain: String::new(),
        zone: None,
        handoff_address: String::new(),
        seed_addresses: Vec::new(),
        random_seed: [0; 32],
    }
}

#[test]
fn first_exchange_never_changes() {
    let request = Request {
        oldest_format_version: 7,
        fixed_settings: "abc".into(),
        newest_format_version: 8,
        feature_level: Default::default(),
        zone: Default::default(),
    };
    assert_eq!(encode(&request), &b"\x07\x03abc\x08"[..]);
    let accepted = Answer::Accepted { format_version: 8 };
    let answers = [Answer::AcceptedInFirstFormat, Answer::ShuttingDown, Answer::Refused("no".into()), accepted];
    assert_eq!(encode(&answers), &b"\x00\x01\x02\x02no\x03\x08"[..]);
}

#[test]
fn takeover_messages_match_their_version() {
    assert_eq!(FORMAT_VERSION, 4);
    let agent = Agent::<Index>::new(create_config(), Vec::new(), Time::ZERO).save();
    let expected = [&encode(&agent)[..], b"\x01\x02vm\x01\x05chunk\x00\x7f\x00\x00\x01\x50\x04host"].concat();
    let tables = TableChunks::from([(parse_id("vm"), vec!["chunk".into()])]);
    let (listen_address, handoff_address) = (([127, 0, 0, 1], 80).into(), "host".into());
    let additions = agent.additions.clone();
    let expected = [&expected[..], &encode(&Some(&additions))].concat();
    let snapshot = Snapshot {
        agent,
        tables: tables.clone(),
        listen_address,
        handoff_address,
        encoded_true: Default::default(),
        additions,
        addresses: Default::default(),
        has_current_slots: Default::default(),
    };
    assert_eq!(encode(&snapshot), expected);
    let snapshot = encode(&Snapshot { has_current_slots: Extension::new(()), ..snapshot });
    assert!(epochwall_encoding::decode::<Snapshot>(&snapshot).unwrap().has_current_slots.is_some());
    let ports = vec![(parse_id("vm").into(), [SavedDevice::Tap, SavedDevice::PacketSocket])];
    let remainder = Remainder { table_changes: tables, has_probe_socket: false, ports };
    assert_eq!(encode(&remainder), &b"\x01\x02vm\x01\x05chunk\x00\x01\x02vm\x01\x00"[..]);
}

#[test]
fn handoff_message_matches_its_version() {
    assert_eq!(services::HANDOFF.name, "epochwall/handoff/2");
    let handoff =
        Handoff { history: 2, vm: parse_id("vm"), epoch: Epoch(3), version: Revision(4), caveats: Default::default() };
    assert_eq!(encode(&Destination::from(&handoff)), &b"\x02\x02vm\x03"[..]);
    let last_message = SourceMessage::Handoff { last_chunk: Some("b".into()), handoff };
    let messages = [SourceMessage::Chunk("a".into()), SourceMessage::CopyComplete, last_message];
    assert_eq!(encode(&messages), &b"\x00\x01a\x01\x02\x01\x01b\x02\x02vm\x03\x04"[..]);
    let answers = [
        TargetMessage::Merged,
        TargetMessage::MergeFailed,
        TargetMessage::Version(Some(Revision(4))),
        TargetMessage::HandoffConfirmed,
    ];
    assert_eq!(encode(&answers), &b"\x00\x01\x02\x01\x04\x03"[..]);
}
