//! Revocation records in the replicated state, and on a host whose rules arrive without them.

use std::net::IpAddr;

use epochwall_encoding::Extension;
use epochwall_policy::{Direction, PacketHeader, RevocationRecord, protocol};
use epochwall_protocol::Epoch;
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::messages::{Arrival, Body, ContentSource, GrantState, GrantView, Peer, RelayToAgent};
use epochwall_protocol::revocations::VersionedRecord;
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{State, Tables};

use crate::agent_fixture::*;
use crate::fixture::*;

/// Returns the greatest revision of a removal that `record` has or has pruned. Every rule of the fixture matches any flow.
fn find_last_removal(record: &RevocationRecord) -> Revision {
    let address = IpAddr::from([192, 0, 2, 1]);
    let header = PacketHeader {
        source: address,
        destination: address,
        protocol: protocol::UDP,
        source_port: 1,
        destination_port: 1,
    };
    Revision((0..).find(|&revision| !record.may_match_removed_rule(Direction::Ingress, &header, revision)).unwrap())
}

/// Returns the pruned revision and the last removal.
fn describe_record(record: &RevocationRecord) -> (Revision, Revision) {
    (Revision(record.get_pruned_revision()), find_last_removal(record))
}

fn get_policy_record(tables: &Tables) -> Option<RevocationRecord> {
    Some(tables.policies[POLICY].get_record()?.record)
}

fn read_back_snapshot(tables: &Tables) -> State {
    Tables::read_snapshot(&mut &encode_snapshot(tables)[..]).unwrap().into()
}

#[test]
fn snapshot_keeps_every_kind_of_record() {
    let mut fixture = Fixture::new();
    fixture.accept(put_set("acme.peers", [1, 2]));
    fixture.accept(put_referrer("acme.db", [reference_set("acme.peers"), reference_group(POLICY)]));
    fixture.accept(Command::PutVm { id: parse_id("vm"), spec: build_member_spec(&[POLICY], [1]) });
    fixture.accept(set_fleet_policies(&["acme.db"]));
    let commands = [put_policy(POLICY, [3]), put_set("acme.peers", [2]), put_vm("vm", &[]), set_fleet_policies(&[])];
    let [edit, set_edit, detachment, fleet_edit] = commands.map(|command| fixture.accept(command).revision);
    fixture.accept(Command::ExpireRevocations { through: Revision(2) });

    let state = read_back_snapshot(&fixture.state);
    assert_eq!(state.get_expired_revision(), Some(Revision(2)));
    assert_eq!(describe_record(&get_policy_record(&state).unwrap()), (Revision::ZERO, edit));
    assert_eq!(describe_record(state.vms["vm"].revocations.as_ref().unwrap()), (Revision::ZERO, detachment));
    assert_eq!(describe_record(&state.fleet.get_record()), (Revision::ZERO, fleet_edit));
    let group = DependencyId::Group { policy: parse_id(POLICY), tenant: parse_id("acme") };
    for (id, removal) in [(DependencyId::Set(parse_id("acme.peers")), set_edit), (group, detachment)] {
        let record = state.find_addresses(&id).unwrap().get_record().unwrap().record;
        let was_member = |number, revision| record.may_match_removed_member(build_address(number).addr(), revision);
        assert_eq!(
            [was_member(1, (removal - 1).0), was_member(1, removal.0), was_member(2, 0)],
            [true, false, false],
            "{id}"
        );
    }
}

#[test]
fn state_below_level_4_has_no_record_and_the_upgrade_assumes_any_earlier_removal() {
    let mut fixture = Fixture::with_level(LEVEL_3);
    let old_edit = fixture.accept(put_policy(POLICY, [2])).revision;
    assert_eq!(fixture.refuse(Command::ExpireRevocations { through: Revision(1) }), Refusal::Void);
    assert!(get_policy_record(&fixture.state).is_none());
    assert!(fixture.state.vms["vm"].revocations.is_none() && fixture.state.fleet.revocations.is_none());

    fixture.accept(Command::RaiseFeatureLevel);
    let detachment = fixture.accept(put_vm("vm", &[])).revision;
    assert_eq!(describe_record(fixture.state.vms["vm"].revocations.as_ref().unwrap()), (old_edit, detachment));
    fixture.accept(put_policy(POLICY, [2, 3]));
    assert_eq!(describe_record(&get_policy_record(&fixture.state).unwrap()), (old_edit, old_edit));
}

#[test]
fn expired_removals_leave_a_record_at_its_next_change() {
    let mut fixture = Fixture::new();
    let removal = fixture.accept(put_policy(POLICY, [2])).revision;
    let detachment = fixture.accept(put_vm("vm", &[])).revision;
    fixture.accept(Command::ExpireRevocations { through: detachment });
    fixture.accept(put_policy(POLICY, [2, 3]));
    assert_eq!(get_policy_record(&fixture.state), Some(RevocationRecord::from_pruned_revision(removal.0)));
    fixture.accept(put_vm("vm", &[POLICY]));
    let record = fixture.state.vms["vm"].revocations.as_ref().unwrap();
    assert_eq!((record.get_pruned_revision(), record.get_size_bytes()), (detachment.0, size_of::<RevocationRecord>()));
}

#[test]
fn detachment_reads_the_current_rules_of_its_policy() {
    let mut fixture = Fixture::new();
    fixture.accept(put_policy("acme.empty", []));
    fixture.accept(put_vm("other", &["acme.empty"]));
    fixture.accept(put_vm("other", &[]));
    assert_eq!(
        describe_record(fixture.state.vms["other"].revocations.as_ref().unwrap()),
        (Revision::ZERO, Revision::ZERO)
    );
    fixture.accept(put_policy("acme.empty", [1]));
    fixture.accept(put_vm("other", &["acme.empty"]));
    let detachment = fixture.accept(put_vm("other", &[])).revision;
    assert_eq!(describe_record(fixture.state.vms["other"].revocations.as_ref().unwrap()), (Revision::ZERO, detachment));
}

#[test]
fn restore_prunes_the_record_that_every_gate_has() {
    let mut state = State::from(Fixture::new().state.start_history(1_000));
    let _ = state.apply(TERM, None);
    assert_eq!(state.fleet.get_record().get_pruned_revision(), 1_000);
}

#[test]
fn host_prunes_what_arrives_without_a_record_and_follows_the_later_edits() {
    let mut fixture = AgentFixture::open_gate();
    let describe_gate = |fixture: &AgentFixture| Vec::from_iter(fixture.list_records("vm").iter().map(describe_record));
    assert_eq!(
        describe_gate(&fixture),
        [(Revision(10), Revision(10)), (Revision::ZERO, Revision::ZERO), (Revision(10), Revision(10))],
        "the policy, the fleet's list and the VM's"
    );
    fixture.edit_policy(&[], &[2]);
    assert_eq!(describe_gate(&fixture)[0], (Revision(10), Revision(10)));
    fixture.edit_policy(&[1], &[]);
    fixture.finish_build(&[2]);
    assert_eq!(describe_gate(&fixture)[0], (Revision(10), Revision(12)));

    let mut successor = fixture.resume_successor();
    successor.finish_build(&[2]);
    assert_eq!(describe_gate(&successor), describe_gate(&fixture));

    fixture.announce_version(POLICY, ContentSource::Body);
    fixture.answer_fetch(Revision(13), &[7]);
    fixture.finish_build(&[7]);
    assert_eq!(describe_gate(&fixture)[0], (Revision(13), Revision(13)));
}

#[test]
fn record_of_a_lost_version_follows_the_edits_of_the_recovered_log() {
    let mut fixture = AgentFixture::open_gate();
    fixture.announce_version(POLICY, ContentSource::Body);
    let (link, key) = fixture.take_only_fetch();
    let lost_record = VersionedRecord { version: Revision(12), record: RevocationRecord::default() };
    let rules = Some((Revision(11), Content::Rules(build_rules([7]))));
    fixture.receive(link, RelayToAgent::Body(Body { key, rules, revocations: Extension::new(lost_record) }));
    fixture.finish_build(&[7]);
    // An entry of the recovered log that does not concern the policy.
    let changes = fixture.describe_vm("other", &[]);
    fixture.send_changes(changes);
    fixture.edit_policy(&[7], &[]);
    fixture.finish_build(&[]);
    assert_eq!(describe_record(&fixture.list_records("vm")[0]), (Revision::ZERO, Revision(13)));
}

#[test]
fn view_without_a_record_keeps_that_of_the_same_specification() {
    let mut fixture = AgentFixture::open_session();
    let mut changes = fixture.describe_vm("vm", &[]);
    let mut recorded = changes.clone();
    *recorded.vms[0].1.revocations = Some(RevocationRecord::default());
    fixture.send_changes(recorded);
    changes.vms[0].1.grants[0].epoch = Epoch(11);
    fixture.send_changes(changes.clone());
    assert_eq!(fixture.list_records("vm")[1], RevocationRecord::default());
    changes.vms[0].1.spec_version = Revision(12);
    fixture.send_changes(changes);
    assert_eq!(fixture.list_records("vm")[1], RevocationRecord::from_pruned_revision(12));
}

#[test]
fn view_without_an_arrival_has_a_loss_unless_its_vm_is_new_and_has_no_earlier_host() {
    let has_loss = |arrival, is_older_than_session: bool, has_predecessor: bool| {
        let mut fixture = AgentFixture::open_session();
        let mut changes = fixture.describe_vm("vm", &[]);
        let view = &mut changes.vms[0].1;
        *view.arrival = arrival;
        if is_older_than_session {
            view.modified = Revision(1);
        }
        if has_predecessor {
            let peer = Peer { host: parse_id(HOSTS[1]), handoff_address: String::new() };
            view.grants[0].state = GrantState::Pending;
            view.grants.insert(0, GrantView { epoch: Epoch(7), state: GrantState::Revoked, peer: Some(peer) });
        }
        fixture.send_changes(changes);
        fixture.losses.contains("vm")
    };
    assert!(has_loss(None, true, false) && has_loss(None, false, true));
    assert!(!has_loss(None, false, false) && !has_loss(Some(Arrival::Placement), true, true));
}

#[test]
fn table_of_an_earlier_process_has_a_loss_at_another_epoch_without_an_arrival() {
    let has_loss = |epoch| {
        let mut fixture = AgentFixture::open_session();
        let mut changes = fixture.describe_vm("vm", &[]);
        fixture.send_changes(changes.clone());
        let label = fixture.agent.get_table_label(&parse_id("vm")).unwrap().clone();
        let mut successor = AgentFixture::open_session();
        successor.agent.inherit_table(parse_id("vm"), label, successor.now);
        changes.vms[0].1.grants[0].epoch = epoch;
        successor.send_changes(changes);
        successor.losses.contains("vm")
    };
    assert_eq!([8, 10].map(Epoch).map(has_loss), [false, true]);
}
