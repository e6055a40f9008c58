//! The witness that approves every session of the search. It keeps nothing from one request to the next.

use epochwall_lease::{Datagram, Floor, LeaseCommand, LeaseTable, Witness, WitnessFeed, WitnessToStore};
use epochwall_protocol::HostIndex;
use epochwall_protocol::messages::{Member, SetKind};
use epochwall_state::State;
use epochwall_state::command::Command;

use super::world::{NOW, TERM};
use crate::workload::parse_id;

const NONCE: u64 = 0;

fn create_member() -> Member {
    Member { id: parse_id("witness"), address: "witness".to_owned(), failure_domain: String::new() }
}

/// Makes the witness the only member of the only set.
pub(super) fn install_witness(state: &mut State) {
    let mut apply_command = |command| {
        let (result, _) = state.apply(TERM, Some(Command::Lease(command).into()));
        result.expect("a lease command is never refused").revision
    };
    apply_command(LeaseCommand::InstallSecret([0; 32]));
    let id = apply_command(LeaseCommand::RegisterWitness { id: create_member().id, nonce: NONCE, replaces: None });
    apply_command(LeaseCommand::InstallSet { id, kind: SetKind::Store, members: vec![create_member()] });
}

pub(super) fn add_floor(table: &LeaseTable, host: HostIndex, floor: Floor) -> LeaseTable {
    let mut table = table.clone();
    table.apply(table.get_revision() + 1, &LeaseCommand::RaiseFloors(vec![(host, floor)]));
    table
}

/// Returns `None` for a notice.
pub(super) fn answer_request(table: &LeaseTable, request: &Datagram) -> Option<Datagram> {
    let mut witness = Witness::new(create_member(), 0, NONCE, NOW);
    let update = WitnessFeed::default().handle_message(table, &WitnessToStore::Status(witness.get_status(NOW)));
    witness.handle_message(&update.expect("a feed answers every status"), NOW);
    let reply = witness.handle_datagram(request, NOW);
    assert_eq!(witness.get_counters().ignored, 0, "the witness is active, and the request is new to it");
    reply
}
