//! A store node tells each witness of the revoked certificates.

use epochwall_lease::{StoreToWitness, WitnessToStore};
use epochwall_protocol::messages::SetKind;
use epochwall_state::command::Command;
use epochwall_store_core::StoreAction;

use crate::agent_fixture::create_witness;
use crate::fixture::parse_id;
use crate::leader_fixture::LeaderFixture;

/// Returns the lists of serial numbers that answer a status on a witness's link.
fn exchange_status(fixture: &mut LeaderFixture) -> Vec<Vec<String>> {
    let status = WitnessToStore::Status(create_witness().1.get_status(fixture.now));
    fixture.node.handle_witness_message(2, &status, fixture.now);
    let get_serials = |action| match action {
        StoreAction::SendToWitness(2, StoreToWitness::RevokedSerials(serials)) => Some(serials),
        _ => None,
    };
    std::iter::from_fn(|| fixture.node.poll_action(fixture.now)).filter_map(get_serials).collect()
}

#[test]
fn witness_gets_the_revocations_on_a_new_link_and_after_each_change() {
    let mut fixture = LeaderFixture::new();
    fixture.commit(Command::RevokeCertificate { serial: "0a".into() });
    fixture.node.handle_witness_link_opened(2, parse_id("witness"), SetKind::Dedicated);
    assert_eq!(exchange_status(&mut fixture), [["0a"]]);
    assert!(exchange_status(&mut fixture).is_empty());
    fixture.commit(Command::RevokeCertificate { serial: "0b".into() });
    assert_eq!(exchange_status(&mut fixture), [["0a", "0b"]]);
}
