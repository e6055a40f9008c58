//! Versions, and the holders and prerequisites of changes.

use epochwall_state::Decision;
use epochwall_state::command::{BulkVm, Command};

use crate::fixture::*;

#[test]
fn holders_are_the_live_sessions_with_a_grant_in_any_state() {
    let mut fixture = Fixture::new();
    let change_policy = |fixture: &mut Fixture, priority| {
        let revision = fixture.accept(put_policy("acme.web", [priority])).revision;
        fixture.state.unacknowledged[&revision].holders.to_vec()
    };
    assert_eq!(change_policy(&mut fixture, 10), [0]);
    let epoch = fixture.stage(2);
    assert_eq!(change_policy(&mut fixture, 11), [0, 2]);
    fixture.accept(finish_migration("vm", epoch, Decision::Cutover));
    assert_eq!(change_policy(&mut fixture, 12), [0, 2]);
    fixture.expire_session(2);
    assert_eq!(change_policy(&mut fixture, 13), [0]);
}

#[test]
fn policy_change_waits_for_an_unacknowledged_detachment() {
    for detachment in [put_vm("vm", &[]), delete_vm("vm")] {
        let mut fixture = Fixture::new();
        let detached = fixture.accept(detachment).revision;
        let changed = fixture.accept(put_policy("acme.web", [10])).revision;
        let change = &fixture.state.unacknowledged[&changed];
        assert_eq!((&change.prerequisites[..], change.get_host_prerequisites()), (&[][..], &[(detached, 0)][..]));
        fixture.accept(Command::Acknowledge { through: changed, except: vec![changed] });
        fixture.accept(put_policy("acme.web", [11]));
        assert_eq!(fixture.state.unacknowledged.keys().collect::<Vec<_>>(), [&changed]);
    }
}

#[test]
fn no_op_returns_the_revision_that_it_depends_on() {
    let mut fixture = Fixture::new();
    let mut revisions = Vec::new();
    for command in [put_policy("acme.web", [10]), put_vm("vm", &["acme.db"])] {
        let first = fixture.accept(command.clone());
        assert_eq!(fixture.accept(command), first);
        revisions.push(first.revision);
    }
    let policies = vec![(parse_id("acme.web"), build_rules([10]))];
    let vms = vec![BulkVm { id: parse_id("vm"), spec: build_spec(&["acme.db"]), host: Some(parse_id(HOSTS[0])) }];
    let loaded = fixture.accept(Command::BulkLoad { policies, vms }).revision;
    assert_eq!(fixture.state.unacknowledged[&loaded].prerequisites, revisions);
}

#[test]
fn vm_version_follows_its_policies_and_never_decreases() {
    let mut fixture = Fixture::new();
    let get_version = |fixture: &Fixture| fixture.state.get_vm_version(&parse_id("vm"), &fixture.state.vms["vm"]);
    let changed = fixture.accept(put_policy("acme.web", [10])).revision;
    fixture.accept(put_policy("acme.db", [10]));
    fixture.stage(1);
    assert_eq!(get_version(&fixture), changed);
    let detached = fixture.accept(put_vm("vm", &[])).revision;
    assert_eq!(get_version(&fixture), detached);
}
