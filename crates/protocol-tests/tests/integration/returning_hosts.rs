//! When many hosts return at once, their sessions open as fast as they take their states.

use epochwall_protocol::messages::HostEvent;
use epochwall_protocol::{Epoch, HostIndex};
use epochwall_state::command::Command;

use crate::fixture::*;
use crate::leader_fixture::*;

const RETURNING_HOSTS: std::ops::Range<HostIndex> = 3..43;

/// Each of [`RETURNING_HOSTS`] has a VM and no session, and has asked for one.
fn request_sessions() -> LeaderFixture {
    let mut fixture = LeaderFixture::new();
    let create_request = |number| match open_session(0, number, &[]) {
        Command::OpenSession { request, .. } => request,
        command => panic!("{command:?} opens no session"),
    };
    for host in RETURNING_HOSTS {
        let (id, vm) = (parse_id(&format!("returning-{host}")), format!("returning-vm-{host}"));
        fixture.commit(Command::OpenSession { host: id.clone(), request: create_request(1) });
        fixture.commit(put_vm(&vm, &["acme.db"]));
        fixture.commit(Command::PlaceVm { id: parse_id(&vm), host: id.clone(), expected_epoch: Epoch::ZERO });
        fixture.commit(Command::EndSession { host, session: fixture.get_state().get_session_id(host).unwrap() });
        fixture.send_event(PRIMARY, host, HostEvent::Attached { host: id, is_primary: true });
    }
    for host in RETURNING_HOSTS {
        fixture.send_event(PRIMARY, host, HostEvent::Open(create_request(100 + u8::try_from(host).unwrap())));
    }
    fixture
}

fn list_live_hosts(fixture: &LeaderFixture) -> Vec<HostIndex> {
    RETURNING_HOSTS.filter(|&host| fixture.get_state().get_session_id(host).is_some()).collect()
}

#[test]
fn change_waits_only_for_a_window_of_the_returning_hosts() {
    let mut fixture = request_sessions();
    assert_eq!(list_live_hosts(&fixture), Vec::from_iter(3..19));
    let revision = fixture.commit(put_policy("acme.db", [7]));
    (2..19).for_each(|host| fixture.report(PRIMARY, host, revision));
    assert!(fixture.is_acknowledged(revision));
    assert_eq!(list_live_hosts(&fixture).len(), 32, "each report admits another host");
}

#[test]
fn returning_hosts_that_never_report_hold_up_no_other_for_good() {
    let mut fixture = request_sessions();
    fixture.run_for(1_100);
    assert_eq!(list_live_hosts(&fixture).len(), RETURNING_HOSTS.len());
}

#[test]
fn returning_host_whose_session_ends_leaves_the_window() {
    let mut fixture = request_sessions();
    fixture.commit(Command::EndSession { host: 3, session: fixture.get_state().get_session_id(3).unwrap() });
    fixture.run_for(30);
    assert_eq!(list_live_hosts(&fixture), Vec::from_iter(4..20));
}
