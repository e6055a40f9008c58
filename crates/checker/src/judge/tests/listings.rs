use epochwall_client::types::ConnectionVerdict;

use super::fixture::*;
use crate::history::Promise::{self, LiveState};
use crate::listings::Listing;
use crate::packet::Packet;
use crate::rules::create_id;

/// Adds a correct list, which `doctor` changes, and a later reply on its connection.
#[track_caller]
fn assert_listed(expected: &[Promise], doctor: impl FnOnce(&mut Listing)) {
    assert_doctored(expected, |history| {
        let mut listing = Listing {
            vm: create_id("vm"),
            sent: 1500,
            received: 1510,
            host: create_id("a"),
            epoch: 3,
            version: 4,
            is_complete: true,
            connections: vec![(Packet::create_connection(0), ConnectionVerdict::Allow)],
            previewed_policy: None,
        };
        doctor(&mut listing);
        history.listings.push(listing);
        history.add_probe(1600, "a", create_reply(0), FORWARDED, (3, 4));
    });
}

#[test]
fn only_an_incomplete_list_may_lack_a_connection() {
    assert_listed(&[], |_| ());
    assert_listed(&[LiveState], |listing| listing.connections.clear());
    assert_listed(&[], |listing| (listing.connections, listing.is_complete) = (Vec::new(), false));
}

#[test]
fn a_list_must_be_true_of_a_current_gate() {
    assert_listed(&[LiveState], |listing| listing.version = 2);
    assert_listed(&[LiveState], |listing| (listing.host, listing.epoch) = (create_id("b"), 5));
    assert_listed(&[LiveState], |listing| listing.connections[0].1 = ConnectionVerdict::Drop);
    assert_listed(&[LiveState], |listing| {
        listing.connections.push((Packet::create_connection(2), ConnectionVerdict::Allow))
    });
}

#[test]
fn a_complete_preview_has_exactly_the_connections_that_the_change_would_cut() {
    for (policy, is_sampled, expected) in
        [("web", true, &[][..]), ("web", false, &[LiveState]), ("other", true, &[LiveState]), ("other", false, &[])]
    {
        assert_listed(expected, |listing| {
            listing.previewed_policy = Some(create_id(policy));
            listing.connections[0].1 = ConnectionVerdict::Drop;
            listing.connections.truncate(is_sampled.into());
        });
    }
}
