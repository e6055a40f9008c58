//! What the leader and its shards do with each other's late messages.

use std::time::Duration;

use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::HostEvent;
use epochwall_state::Dependent;
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::fixture::*;
use crate::leader_fixture::*;

#[test]
fn answer_to_an_earlier_leader_is_ignored() {
    let mut fixture = LeaderFixture::new();
    let (dependent, dependencies) = (Dependent::Vm(parse_id("vm-1")), vec![DependencyId::Policy(parse_id("acme.db"))]);
    let revision = fixture.commit(Command::PrepareAttachment { dependent, dependencies });
    fixture.node.set_shard_delay(1, Duration::from_millis(5));
    fixture.confirm(PRIMARY, &[1], revision);
    fixture.run_for(7);
    fixture.watch(0, Condition::Prepared(revision));
    assert!(fixture.resolutions.is_empty(), "the shard's answer is on its way");
    fixture.elect();
    fixture.run_for(20);
    assert!(fixture.resolutions.is_empty());
}

#[test]
fn change_that_a_shard_has_not_received_awaits_all_of_its_holders_there() {
    let mut fixture = LeaderFixture::new();
    fixture.node.set_shard_paused(1, true);
    let revision = fixture.commit(put_policy("acme.web", [3]));
    fixture.confirm(PRIMARY, &[0, 1], revision);
    let list_awaited_hosts = |fixture: &LeaderFixture| {
        let status = fixture.get_leader().0.get_change_status(fixture.get_state(), revision, fixture.now).unwrap();
        Vec::from_iter(status.awaited_hosts.into_iter().map(|host| host.id.to_string()))
    };
    assert_eq!(list_awaited_hosts(&fixture), HOSTS[1..]);
    fixture.node.set_shard_paused(1, false);
    fixture.poll();
    assert_eq!(list_awaited_hosts(&fixture), HOSTS[2..]);
}

#[test]
fn slot_that_is_attached_for_a_second_host_confirms_only_for_the_first() {
    let mut fixture = LeaderFixture::new();
    let revision = fixture.commit(put_policy("acme.db", [3]));
    fixture.send_event(PRIMARY, 1, HostEvent::Attached { host: parse_id(HOSTS[2]), is_primary: true });
    fixture.confirm(PRIMARY, &[1], revision);
    assert!(!fixture.is_acknowledged(revision));
}
