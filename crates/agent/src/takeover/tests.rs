//! Pins the encodings that this crate adds to those of `epochwall-protocol`. They change only with their version.

use epochwall_protocol::Time;
use epochwall_protocol::agent::{Agent, AgentAction, AgentConfig};
use epochwall_protocol::messages::Handoff;
use epochwall_transport::{encode, services};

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
    let request = Request { oldest_format_version: 7, fixed_settings: "abc".into(), newest_format_version: 8 };
    assert_eq!(encode(&request), &b"\x07\x03abc\x08"[..]);
    let accepted = Answer::Accepted { format_version: 8 };
    let answers = [Answer::AcceptedByRelease, Answer::ShuttingDown, Answer::Refused("no".into()), accepted];
    assert_eq!(encode(&answers), &b"\x00\x01\x02\x02no\x03\x08"[..]);
}

#[test]
fn takeover_messages_match_their_version() {
    assert_eq!(FORMAT_VERSION, 3);
    let agent = Agent::<Index>::new(create_config(), Vec::new(), Time::ZERO).save();
    let expected = [&encode(&agent)[..], b"\x01\x02vm\x01\x05chunk\x00\x7f\x00\x00\x01\x50\x04host"].concat();
    let tables = TableChunks::from([(parse_id("vm"), vec!["chunk".into()])]);
    let (listen_address, handoff_address) = (([127, 0, 0, 1], 80).into(), "host".into());
    assert!(postcard::take_from_bytes::<Snapshot<SavedAgent, ()>>(&expected).unwrap().1.is_empty());
    let additions = agent.additions.clone();
    let expected = [&expected[..], &encode(&additions)].concat();
    let snapshot = Snapshot { agent, tables: tables.clone(), listen_address, handoff_address, additions };
    assert_eq!(encode(&snapshot), expected);
    let ports = vec![(parse_id("vm").into(), [SavedDevice::Tap, SavedDevice::PacketSocket])];
    let remainder = Remainder { table_changes: tables, has_probe_socket: false, ports };
    assert_eq!(encode(&remainder), &b"\x01\x02vm\x01\x05chunk\x00\x01\x02vm\x01\x00"[..]);
}

#[test]
fn handoff_message_matches_its_version() {
    assert_eq!(services::HANDOFF.name, "epochwall/handoff/2");
    let handoff = Handoff { history: 2, vm: parse_id("vm"), epoch: 3, version: 4, caveats: Default::default() };
    assert_eq!(encode(&Destination::from(&handoff)), &b"\x02\x02vm\x03"[..]);
    let last_message = SourceMessage::Handoff { last_chunk: Some("b".into()), handoff };
    let messages = [SourceMessage::Chunk("a".into()), SourceMessage::CopyComplete, last_message];
    assert_eq!(encode(&messages), &b"\x00\x01a\x01\x02\x01\x01b\x02\x02vm\x03\x04"[..]);
    let answers = [
        TargetMessage::Merged,
        TargetMessage::MergeFailed,
        TargetMessage::Version(Some(4)),
        TargetMessage::HandoffConfirmed,
    ];
    assert_eq!(encode(&answers), &b"\x00\x01\x02\x01\x04\x03"[..]);
}

/// The [`Snapshot`] that the agent `host-0` of commit 6bbaf7d sent at this reading of its clock. It forwarded for the VMs
/// `running`, with 20 flows, and `staged`, which was staged on `host-1`. It had handed `released` off to `host-1` without
/// the store's knowledge, and was the staged target of `incoming`.
const RELEASED_SNAPSHOT: (&[u8], Time) = (include_bytes!("snapshot-6bbaf7d.bin"), Time::from_millis(5_020_971));

#[test]
fn released_agents_state_is_resumed_whole() {
    const CLOCK_OFFSET: Time = Time::from_secs(1_000_000);
    let (snapshot, rest) = postcard::take_from_bytes::<Snapshot<_, ()>>(RELEASED_SNAPSHOT.0).unwrap();
    assert!(rest.is_empty());
    let now = RELEASED_SNAPSHOT.1 + CLOCK_OFFSET;
    let saved = SavedAgent::from_released(snapshot.agent, |time| {
        assert!(time <= RELEASED_SNAPSHOT.1, "only a past time can be converted");
        time + CLOCK_OFFSET
    });
    assert!(saved.get_leased_session_request(&create_config(), now).is_some());
    assert!(saved.get_leased_session_request(&create_config(), now + Time::from_secs(5)).is_none());
    assert_eq!(saved.get_directory().relays.len(), 6);
    assert_eq!(snapshot.tables.len(), 4);
    assert!(!snapshot.tables[&parse_id("running")].is_empty());

    let mut agent = Agent::<Index>::resume(create_config(), saved, now);
    let (mut gates, mut transfers) = (BTreeMap::new(), Vec::new());
    while let Some(action) = agent.poll_action() {
        match action {
            AgentAction::BuildIndex { build, rules, .. } => {
                assert_eq!(rules.len(), 3);
                agent.handle_index_built(build, Index::build(&rules, None), now);
            }
            AgentAction::SetGates { gates: changes, .. } => gates.extend(changes),
            AgentAction::StartTransfer { vm, epoch, peer } => transfers.push((vm, epoch, peer.host)),
            AgentAction::CreateTable(vm) | AgentAction::DropTable(vm) => panic!("VM {vm} lost its table"),
            AgentAction::SendHandoff { handoff, .. } => panic!("{handoff:?} was repeated"),
            _ => {}
        }
    }
    let open_gates: Vec<_> = gates.iter().filter_map(|(vm, gate)| Some((vm.as_str(), gate.as_ref()?))).collect();
    let summaries: Vec<_> = open_gates.iter().map(|(vm, gate)| (*vm, gate.epoch, gate.version)).collect();
    assert_eq!(summaries, [("running", 12, 11), ("staged", 16, 15)]);
    assert_eq!(open_gates[0].1.identity.primary_nic.addresses, ["10.0.0.5/32".parse().unwrap()]);
    assert_eq!(transfers, [(parse_id("staged"), 23, parse_id("host-1"))]);
    assert_eq!(agent.get_session_key().unwrap().id, 7);
    assert_eq!((agent.get_lease_deadline() - now).as_millis() / 100, 47);
    assert_eq!(agent.get_dropped_vm_time(), Time::ZERO);
    assert_eq!(agent.release_for_cutover(&parse_id("released"), 24, now), Ok(()));
}
