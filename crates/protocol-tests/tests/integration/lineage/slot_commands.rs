//! An operator's command for the witness slots is refused if the state has changed since the API checked it.

use epochwall_lease::{LeaseCommand, SlotCommand, SlotCommandError, SlotList};
use epochwall_protocol::Revision;
use epochwall_protocol::lineage::{Position, Proof};
use epochwall_protocol::messages::{Member, SetKind};
use epochwall_state::command::{Command, Refusal};

use crate::fixture::*;

fn build_command(command: SlotCommand) -> Command {
    Command::Lease(LeaseCommand::Slots(command))
}

fn build_change(ids: &[&str]) -> Command {
    build_command(SlotCommand::Change(SlotList::from_witnesses(ids.iter().map(|id| (parse_id(id), format!("{id}:1"))))))
}

#[test]
fn a_release_that_frees_no_slot_is_refused() {
    let (mut fixture, id) = (Fixture::new(), parse_id("a"));
    let build_release = |era, registration| build_command(SlotCommand::Release { id: id.clone(), era, registration });
    assert_eq!(fixture.refuse(build_release(0, None)), Refusal::WitnessSlots(SlotCommandError::NoSlot(id.clone())));

    fixture.accept(build_change(&["a", "b", "c"]));
    let member = Member { id: id.clone(), address: "a:1".into(), failure_domain: String::new() };
    let kind = SetKind::Dedicated;
    fixture.accept(build_command(SlotCommand::Register { member, kind, nonce: 1, machine: Some(1), replaces: None }));
    let registration = fixture.state.leases.find_registration_revision(&id);
    for late_release in [build_release(0, None), build_release(1, registration)] {
        let expected = Refusal::WitnessSlots(SlotCommandError::RegistrationMismatch(id.clone()));
        assert_eq!(fixture.refuse(late_release), expected);
    }
    fixture.accept(build_release(0, registration));
    assert!(fixture.state.leases.is_slot_released(&id));
}

#[test]
fn a_change_that_commits_after_a_stop_is_refused() {
    let mut fixture = Fixture::new();
    let position = Position { revision: Revision(1000), ..fixture.state.get_position() };
    fixture.accept(Command::StopHistory { proof: Proof { node: parse_id("relay"), position } });
    assert_eq!(fixture.refuse(build_change(&[])), Refusal::WitnessSlots(SlotCommandError::UnverifiedHistory));
}
