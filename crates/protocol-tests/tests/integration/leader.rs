//! How the leader routes and repeats effects, when it acknowledges a change or a preparation, and which relays it lists.

use az::Az;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::*;
use epochwall_protocol::{Revision, SessionId};
use epochwall_state::Dependent;
use epochwall_state::command::Command;
use epochwall_store_core::leader::{Condition, LastHop};

use crate::fixture::*;
use crate::leader_fixture::*;

/// Changes `acme.db`, which only host 2 has. Returns the revisions of that host's previous effect and of the change.
fn change_narrow_policy(fixture: &mut LeaderFixture) -> (Revision, Revision) {
    let previous = fixture.get_leader().1.effects.get_last_revision(2);
    (previous, fixture.commit(put_policy("acme.db", [fixture.get_state().revision.0.az::<u32>()])))
}

fn list_links(sent: &[Sent]) -> Vec<u64> {
    sent.iter().map(|&(link, ..)| link).collect()
}

#[test]
fn wide_change_is_one_delivery_to_the_primary_relay_and_waits_for_every_host() {
    let mut fixture = LeaderFixture::new();
    let revision = fixture.commit(put_policy("acme.web", [3]));
    fixture.watch(0, Condition::Acknowledged(revision));
    assert_eq!((fixture.deliveries.len(), list_links(&fixture.take_sent())), (1, vec![PRIMARY; 3]));
    fixture.confirm(PRIMARY, &[0, 2], revision);
    fixture.confirm(SECONDARY, &[0, 2], revision);
    fixture.confirm(SECONDARY, &[1], revision - 1);
    assert!(fixture.resolutions.is_empty());
    fixture.confirm(SECONDARY, &[1], revision);
    let last_hop = fixture.resolutions[&0].trace.unwrap().last_hop;
    assert!(matches!(last_hop, LastHop::Report { host: 1, relay: SECONDARY, .. }), "{last_hop:?}");
    fixture.run_for(1_000);
    assert!(fixture.take_sent().is_empty() && fixture.get_state().unacknowledged.is_empty());
}

#[test]
fn unconfirmed_effect_is_hedged_on_the_other_relay_and_repeated_with_backoff() {
    let mut fixture = LeaderFixture::new();
    let (previous, revision) = change_narrow_policy(&mut fixture);
    fixture.run_for(40);
    assert_eq!(fixture.take_sent(), [(PRIMARY, 2, previous, revision), (SECONDARY, 2, previous, revision)]);
    fixture.run_for(1_400);
    assert_eq!(list_links(&fixture.take_sent()), [PRIMARY, SECONDARY, PRIMARY]);
    fixture.confirm(PRIMARY, &[2], revision);
    fixture.run_for(1_000);
    assert_eq!(fixture.take_sent(), []);
}

#[test]
fn effects_stay_on_the_hedged_route_until_the_host_is_current() {
    let mut fixture = LeaderFixture::new();
    change_narrow_policy(&mut fixture);
    fixture.run_for(40);
    fixture.take_sent();
    let (_, revision) = change_narrow_policy(&mut fixture);
    fixture.confirm(SECONDARY, &[2], revision);
    change_narrow_policy(&mut fixture);
    assert_eq!(list_links(&fixture.take_sent()), [SECONDARY, PRIMARY]);
}

#[test]
fn retransmission_has_every_effect_that_the_host_lacks_and_no_other() {
    let mut fixture = LeaderFixture::new();
    let [first, second, third] = [(); 3].map(|()| change_narrow_policy(&mut fixture).1);
    fixture.confirm(PRIMARY, &[2], first);
    fixture.take_sent();
    fixture.run_for(40);
    assert_eq!(fixture.take_sent(), [(SECONDARY, 2, first, second), (SECONDARY, 2, second, third)]);
}

#[test]
fn new_leader_waits_for_the_primary_relay_before_it_retransmits_on_a_stale_report() {
    for has_primary_report in [true, false] {
        let mut fixture = LeaderFixture::new();
        let (previous, revision) = change_narrow_policy(&mut fixture);
        fixture.elect();
        fixture.take_sent();
        fixture.report(SECONDARY, 2, previous);
        fixture.run_for(20);
        if has_primary_report {
            fixture.report(PRIMARY, 2, revision);
        }
        fixture.run_for(25);
        assert_eq!(fixture.take_sent().len(), usize::from(!has_primary_report));
    }
}

#[test]
fn failed_route_is_replaced_without_waiting_for_the_hedge_delay() {
    let fail_route: [fn(&mut LeaderFixture); 2] = [
        |fixture| fixture.node.handle_link_closed(PRIMARY, fixture.now),
        |fixture| fixture.send_event(PRIMARY, 2, HostEvent::Detached),
    ];
    for fail_route in fail_route {
        let mut fixture = LeaderFixture::new();
        let (previous, revision) = change_narrow_policy(&mut fixture);
        fixture.take_sent();
        fail_route(&mut fixture);
        fixture.poll();
        assert_eq!(fixture.take_sent(), [(SECONDARY, 2, previous, revision)]);
    }
}

#[test]
fn stalled_relay_carries_no_effect_until_it_has_answered_steadily() {
    let mut fixture = LeaderFixture::new();
    let periods = [
        (vec![SECONDARY], 90, SECONDARY),
        (vec![PRIMARY, SECONDARY], 2_000, SECONDARY),
        (vec![PRIMARY], 90, PRIMARY),
        (vec![PRIMARY, SECONDARY], 3_100, PRIMARY),
    ];
    for (responsive_links, duration_ms, expected_link) in periods {
        fixture.responsive_links = responsive_links;
        fixture.run_for(duration_ms);
        let (_, revision) = change_narrow_policy(&mut fixture);
        assert_eq!(list_links(&fixture.take_sent()), [expected_link]);
        fixture.confirm(expected_link, &[2], revision);
    }
}

#[test]
fn host_without_a_route_gets_its_effects_after_its_first_report_on_a_new_one() {
    let mut fixture = LeaderFixture::new();
    [PRIMARY, SECONDARY].into_iter().for_each(|link| fixture.send_event(link, 2, HostEvent::Detached));
    let (previous, revision) = change_narrow_policy(&mut fixture);
    fixture.run_for(100);
    assert_eq!(fixture.take_sent(), []);
    fixture.send_event(SECONDARY, 2, HostEvent::Attached { host: parse_id(HOSTS[2]), is_primary: true });
    fixture.report(SECONDARY, 2, previous);
    assert_eq!(fixture.take_sent(), [(SECONDARY, 2, previous, revision)]);
}

#[test]
fn host_whose_effects_have_left_the_log_gets_its_whole_state_on_every_route() {
    let mut fixture = LeaderFixture::with_log_limit(1);
    let [_, revision] = [(); 2].map(|()| change_narrow_policy(&mut fixture).1);
    fixture.take_sent();
    fixture.run_for(40);
    assert_eq!(fixture.take_sent(), [(PRIMARY, 2, Revision::ZERO, revision), (SECONDARY, 2, Revision::ZERO, revision)]);
}

#[test]
fn whole_state_that_was_sent_to_a_current_host_does_not_delay_its_next_hedge() {
    let mut fixture = LeaderFixture::new();
    let Command::OpenSession { request, .. } = open_session(2, 0, &[]) else { unreachable!() };
    fixture.report(PRIMARY, 2, fixture.get_state().revision);
    fixture.send_event(PRIMARY, 2, HostEvent::Open(request));
    fixture.run_for(1);
    let [(_, 2, Revision::ZERO, revision), _] = fixture.take_sent()[..] else {
        panic!("a repeated request gets the state")
    };
    fixture.confirm(PRIMARY, &[2], revision);
    change_narrow_policy(&mut fixture);
    fixture.run_for(40);
    assert_eq!(list_links(&fixture.take_sent()), [PRIMARY, SECONDARY]);
}

#[test]
fn repeated_session_request_gets_the_state_although_the_timer_never_runs() {
    let mut fixture = LeaderFixture::new();
    let Command::OpenSession { request, .. } = open_session(2, 0, &[]) else { unreachable!() };
    fixture.take_sent();
    fixture.send_event(PRIMARY, 2, HostEvent::Open(request));
    let revision = fixture.get_state().revision;
    assert_eq!(fixture.take_sent(), [(PRIMARY, 2, Revision::ZERO, revision), (SECONDARY, 2, Revision::ZERO, revision)]);
}

#[test]
fn new_leader_still_waits_for_a_change_and_sends_only_what_a_host_lacks() {
    let mut fixture = LeaderFixture::new();
    let (previous, revision) = change_narrow_policy(&mut fixture);
    fixture.elect();
    fixture.take_sent();
    (0..3).for_each(|host| fixture.report(PRIMARY, host, previous));
    assert!(matches!(fixture.take_sent()[..], [(_, 2, from, to)] if (from, to) == (previous, revision)));
    assert!(!fixture.is_acknowledged(revision));
    fixture.confirm(PRIMARY, &[2], revision);
    assert!(fixture.is_acknowledged(revision));
}

#[test]
fn change_in_a_lagging_range_waits_without_retransmission_and_the_next_does_not() {
    let mut fixture = LeaderFixture::new();
    let [lagging, later] = [(); 2].map(|()| change_narrow_policy(&mut fixture).1);
    let report = Report { lagging: vec![lagging..=lagging], ..fixture.create_report(2, later) };
    fixture.send_event(PRIMARY, 2, HostEvent::Report(report));
    fixture.take_sent();
    fixture.run_for(100);
    assert_eq!(
        ([lagging, later].map(|revision| fixture.is_acknowledged(revision)), fixture.take_sent()),
        ([false, true], vec![])
    );
    fixture.report(SECONDARY, 2, later);
    assert!(fixture.is_acknowledged(lagging));
}

#[test]
fn report_of_another_session_or_of_a_revision_beyond_the_log_acknowledges_nothing() {
    let mut fixture = LeaderFixture::new();
    let (_, revision) = change_narrow_policy(&mut fixture);
    let report = fixture.create_report(2, revision);
    let other_session = SessionKey { id: SessionId(report.session.id.0 - 1), ..report.session };
    fixture.send_event(PRIMARY, 2, HostEvent::Report(Report { session: other_session, ..report }));
    fixture.report(PRIMARY, 2, revision + 1_000);
    fixture.confirm(PRIMARY, &[2], revision + 1_000);
    fixture.confirm(PRIMARY, &[0, 1, 99], revision);
    assert!(!fixture.is_acknowledged(revision));
}

#[test]
fn change_waits_for_the_host_of_an_earlier_detachment_until_its_session_ends() {
    let mut fixture = LeaderFixture::new();
    fixture.commit(put_vm("vm-2", &["acme.web"]));
    let (_, revision) = change_narrow_policy(&mut fixture);
    fixture.watch(0, Condition::Acknowledged(revision));
    assert!(fixture.resolutions.is_empty());
    fixture.commit(Command::EndSession { host: 2, session: fixture.get_state().get_session_id(2).unwrap() });
    assert_eq!(fixture.resolutions[&0].trace.unwrap().last_hop, LastHop::SessionEnd(2));
}

#[test]
fn changes_that_wait_out_failed_hosts_set_no_backlog_limit() {
    let mut fixture = LeaderFixture::new();
    (0..300).for_each(|_| _ = change_narrow_policy(&mut fixture));
    let revisions = ["vm", "vm-1"].map(|vm| fixture.commit(put_vm(vm, &[])));
    for (host, revision) in (0..).zip(revisions) {
        fixture.run_for(100);
        assert!(!fixture.is_acknowledged(revision));
        fixture.commit(Command::EndSession { host, session: fixture.get_state().get_session_id(host).unwrap() });
        assert!(fixture.is_acknowledged(revision));
    }
    fixture.run_for(100);
    assert!(fixture.get_leader().0.get_backlog_room() > 0);
}

/// Host 0 is asked to index `acme.db`, and watch 0 waits for that.
fn start_preparation() -> (LeaderFixture, Revision) {
    let mut fixture = LeaderFixture::new();
    let revision = fixture.commit(Command::PrepareAttachment {
        dependent: Dependent::Vm(parse_id("vm")),
        dependencies: vec![DependencyId::Policy(parse_id("acme.db"))],
    });
    fixture.watch(0, Condition::Prepared(revision));
    (fixture, revision)
}

fn report_preparing(fixture: &mut LeaderFixture, revision: Revision) {
    let report = Report { preparing: vec![revision], ..fixture.create_report(0, fixture.get_state().revision) };
    fixture.send_event(PRIMARY, 0, HostEvent::Report(report));
}

#[test]
fn preparation_waits_for_an_indexing_host_and_delays_no_change() {
    let (mut fixture, revision) = start_preparation();
    let change = fixture.commit(put_vm("vm", &[]));
    report_preparing(&mut fixture, revision);
    fixture.run_for(2_000);
    assert!(fixture.resolutions.is_empty() && fixture.is_acknowledged(change));
    fixture.report(PRIMARY, 0, change);
    assert!(fixture.resolutions[&0].is_met);
}

#[test]
fn preparation_gives_up_on_a_silent_host_soon_and_on_an_indexing_one_later() {
    for (is_received, timeout_ms) in [(false, 250), (true, 10_000)] {
        let (mut fixture, revision) = start_preparation();
        if is_received {
            report_preparing(&mut fixture, revision);
        }
        fixture.run_for(timeout_ms - 1);
        assert!(fixture.resolutions.is_empty());
        fixture.run_for(30);
        assert!(fixture.resolutions[&0].is_met && fixture.get_state().get_session_id(0).is_some());
    }
}

#[test]
fn silent_relay_leaves_the_directory_after_five_seconds_although_changes_continue() {
    let mut fixture = LeaderFixture::new();
    fixture.responsive_links = vec![SECONDARY];
    let relay_counts = [(); 6].map(|()| {
        let (_, revision) = change_narrow_policy(&mut fixture);
        fixture.confirm(SECONDARY, &[2], revision);
        fixture.run_for(1_000);
        fixture.directory.relays.len()
    });
    assert_eq!(relay_counts, [2, 2, 2, 2, 2, 1]);
}

#[test]
fn relay_that_left_the_directory_returns_when_it_answers_on_the_same_link() {
    let mut fixture = LeaderFixture::new();
    fixture.responsive_links = vec![SECONDARY];
    fixture.run_for(6_000);
    assert_eq!(fixture.directory.relays.len(), 1);
    fixture.responsive_links = vec![PRIMARY, SECONDARY];
    fixture.run_for(50);
    assert_eq!(fixture.directory.relays.len(), 2);
}

#[test]
fn pause_of_the_leader_neither_removes_a_relay_nor_lists_a_silent_one_again() {
    let mut fixture = LeaderFixture::new();
    fixture.responsive_links = vec![SECONDARY];
    fixture.run_for(6_000);
    fixture.responsive_links.clear();
    fixture.now += std::time::Duration::from_secs(60);
    fixture.run_for(100);
    assert_eq!(fixture.directory.relays.len(), 1);
}
