//! Sets, groups and fleet policies. In each history, `vm` is on `a` at epoch 3, and version 11 names a set or group.

use epochwall_policy::{Action, Reference, Rule};

use super::fixture::*;
use crate::history::Promise::{self, *};
use crate::history::{FLEET_POLICIES_ID, History, Operation, Restore, Time, VmSpecification};
use crate::packet::{Packet, get_member_address};
use crate::rules::{Padding, SetContent, create_id};

fn create_member(address_index: u32) -> Operation {
    let address = Some(get_member_address(address_index));
    Operation::PutVm(VmSpecification { policies: vec![create_id("web")], address, ..Default::default() })
}

/// `addition` to `object` makes the probes' peer a member of `reference`. Revision 12, at time 2000, is `removal`.
fn create_membership_history(reference: Reference, object: &str, addition: Operation, removal: Operation) -> History {
    let mut history = create_history();
    history.writes.truncate(3);
    history.add_write(900, 10, addition).object = create_id(object);
    let rules = vec![
        Rule { source_reference: Some(reference.clone()), ..create_web_rule(80) },
        Rule { destination_reference: Some(reference), ..create_connection_rule(Action::Allow) },
    ];
    history.add_write(1000, 11, Operation::PatchPolicy { rules });
    history.add_write(2000, 12, removal).object = create_id(object);
    history
}

fn create_set_history() -> History {
    let prefixes = vec![get_member_address(0).into()];
    let removal = Operation::PatchSet { add: vec![], remove: prefixes.clone() };
    let addition = Operation::PutSet(SetContent { prefixes, padding: 0..0 });
    create_membership_history(Reference::Set(create_id("office")), "office", addition, removal)
}

fn create_group_history() -> History {
    create_membership_history(Reference::Group(create_id("web")), "member", create_member(0), Operation::DeleteVm)
}

#[track_caller]
fn assert_verdict(history: &History, expected: &[Promise], sent: Time, packet: Packet, verdict: u8, version: u64) {
    let mut history = history.clone();
    history.add_probe(sent, "a", packet, verdict, (3, version));
    history.assert_violations(expected);
}

#[test]
fn a_removed_member_passes_only_until_the_acknowledgement() {
    for history in [create_set_history(), create_group_history()] {
        for packet in [create_packet(80), create_reply(0)] {
            assert_verdict(&history, &[], 2049, packet, FORWARDED, 11);
            assert_verdict(&history, &[P1], 2051, packet, FORWARDED, 11);
            assert_verdict(&history, &[], 2051, packet, DROPPED, 12);
            assert_verdict(&history, &[P5], 2051, packet, FORWARDED, 12);
        }
        assert_verdict(&history, &[P2], 1500, create_packet(80), DROPPED, 11);
        assert_verdict(&history, &[Connections], 1500, create_reply(0), DROPPED, 11);
    }
}

#[test]
fn reuse_of_an_address_must_wait_for_its_removal() {
    for (address_index, expected) in [(0, &[P1][..]), (1, &[])] {
        let mut history = create_group_history();
        history.writes.last_mut().unwrap().acknowledged = Some(9000);
        let specification = VmSpecification { address: Some(get_member_address(address_index)), ..Default::default() };
        history.add_write(3000, 13, Operation::PutVm(specification)).object = create_id("successor");
        assert_verdict(&history, expected, 3051, create_packet(80), FORWARDED, 11);
    }
}

#[test]
fn only_an_unchanged_fleet_list_may_return_the_revision_of_a_restore() {
    for (ids, expected) in [(vec![create_id("web")], &[][..]), (vec![], &[Durability])] {
        let (mut history, list_id) = (create_set_history(), create_id(FLEET_POLICIES_ID));
        history.add_write(3000, 13, Operation::PutFleetPolicies(vec![create_id("web")].into())).object =
            list_id.clone();
        history.restores.push(Restore { source_revision: 13, revision: 100, sent: 4000 });
        history.add_write(5000, 100, Operation::PutFleetPolicies(ids.into())).object = list_id;
        history.assert_violations(expected);
    }
}

#[test]
fn fleet_policies_decide_first_and_pass_skips_their_tier() {
    for (ids, is_permitted) in [(["block", "exempt"], false), (["exempt", "block"], true)] {
        let mut history = create_set_history();
        history.writes.pop();
        for (revision, id, action) in [(12, "block", Action::Deny), (13, "exempt", Action::Pass)] {
            let (rules, padding) = (vec![Rule { action, ..create_web_rule(80) }], Padding::default());
            history.add_write(100 * revision, revision, Operation::PutPolicy { rules, padding }).object = create_id(id);
        }
        let operation = Operation::PutFleetPolicies(Vec::from(ids.map(create_id)).into());
        history.add_write(2000, 14, operation).object = create_id(FLEET_POLICIES_ID);
        assert_verdict(&history, &[], 2049, create_packet(80), FORWARDED, 11);
        assert_verdict(&history, &[P1], 2051, create_packet(80), FORWARDED, 11);
        assert_verdict(&history, if is_permitted { &[] } else { &[P5] }, 2051, create_packet(80), FORWARDED, 14);
    }
}
