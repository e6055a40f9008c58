//! No agent is given a feature above the level that it has stated.

use epochwall_encoding::Extension;
use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_3, LEVEL_4};
use epochwall_protocol::messages::{HostEvent, Report};
use epochwall_state::command::{Command, Refusal, Request};
use epochwall_state::{State, Tables};

use crate::fixture::{Fixture, TERM, encode_snapshot, open_session, parse_id, put_policy, put_vm};
use crate::leader_fixture::{LeaderFixture, PRIMARY};

fn require_level_4(command: Command) -> Request {
    Request { required_level: Extension::new(LEVEL_4), ..command.into() }
}

/// Replaces the session that has the secret `secret - 1`.
fn reopen_session(host: usize, secret: u8, level: Option<FeatureLevel>) -> Command {
    let Command::OpenSession { host, mut request } = open_session(host, secret, &[secret - 1]) else { unreachable!() };
    request.feature_level = Extension(level);
    Command::OpenSession { host, request }
}

fn apply_request(state: &mut State, request: Request) -> Result<(), Refusal> {
    state.apply(TERM, Some(Request::decode(&request.encode()).unwrap())).0.map(drop)
}

fn build_refusal(host: &str) -> Result<(), Refusal> {
    Err(Refusal::HostNotUpgraded { host: parse_id(host), required: LEVEL_4, actual: LEVEL_3 })
}

fn create_upgraded_state() -> State {
    let mut fixture = Fixture::new();
    (0..3).for_each(|host| _ = fixture.accept(reopen_session(host, 1, Some(LEVEL_4))));
    fixture.state
}

#[test]
fn feature_is_refused_while_a_host_lacks_its_level() {
    let mut state = create_upgraded_state();
    apply_request(&mut state, reopen_session(1, 2, None).into()).unwrap();
    assert_eq!(apply_request(&mut state, require_level_4(put_policy("acme.new", [1]))), build_refusal("host-1"));
    assert_eq!(state.get_policy_version(&parse_id("acme.new")), Revision::ZERO);
    apply_request(&mut state, reopen_session(1, 3, Some(LEVEL_4)).into()).unwrap();
    apply_request(&mut state, require_level_4(put_policy("acme.new", [1]))).unwrap();
}

#[test]
fn older_agent_gets_no_session_once_a_feature_is_in_use() {
    let mut state = create_upgraded_state();
    assert!(apply_request(&mut state, require_level_4(put_vm("vm-9", &["acme.missing"]))).is_err());
    assert_eq!(state.get_required_level(), LEVEL_3);
    apply_request(&mut state, require_level_4(put_policy("acme.new", [1]))).unwrap();
    let mut state = State::from(Tables::read_snapshot(&mut &encode_snapshot(&state)[..]).unwrap());
    assert_eq!(apply_request(&mut state, reopen_session(1, 2, None).into()), build_refusal("host-1"));
    apply_request(&mut state, reopen_session(1, 2, Some(LEVEL_4)).into()).unwrap();
}

#[test]
fn level_of_an_ended_session_is_not_recorded() {
    let mut fixture = Fixture::new();
    let session = fixture.state.get_session_id(1).unwrap();
    fixture.accept(reopen_session(1, 1, None));
    fixture.accept(Command::RecordHostLevels(vec![(1, session, LEVEL_4)]));
    assert_eq!(fixture.state.get_host(1).get_feature_level(), LEVEL_3);
}

#[test]
fn leader_logs_the_level_that_a_successor_reports() {
    let mut fixture = LeaderFixture::new();
    let report = fixture.create_report(1, fixture.get_state().revision);
    fixture.send_event(PRIMARY, 1, HostEvent::Report(Report { feature_level: Extension::new(LEVEL_4), ..report }));
    fixture.run_for(100);
    let levels = [0, 1, 2].map(|host| fixture.get_state().get_host(host).get_feature_level());
    assert_eq!(levels, [LEVEL_3, LEVEL_4, LEVEL_3]);
}

#[test]
fn leader_logs_the_description_that_a_successor_reports() {
    let mut fixture = LeaderFixture::new();
    let report = fixture.create_report(1, fixture.get_state().revision);
    let description = epochwall_protocol::messages::HostDescription::from_zone(Some("west".into()));
    fixture.send_event(PRIMARY, 1, HostEvent::Report(Report { description, ..report }));
    fixture.run_for(100);
    assert_eq!([0, 1, 2].map(|host| fixture.get_state().get_host(host).get_zone()), [None, Some("west"), None]);
}

#[test]
fn entry_below_level_4_has_the_released_encoding() {
    let encode_request = |level| Request::from(reopen_session(1, 1, level)).encode_at_level(LEVEL_3);
    assert_eq!(encode_request(Some(LEVEL_4)), encode_request(None));
}
