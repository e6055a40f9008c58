//! A store node's work and messages for VMs that have many references or addresses.

use epochwall_policy::{Description, Rule, RulePatch, RuleSet};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{VmSpec, *};
use epochwall_state::command::{Author, Command, Refusal, Request};
use epochwall_state::{BulkEdit, VmEdit};

use super::count_allocated_bytes;
use crate::fixture::*;
use crate::leader_fixture::*;

/// Returns the commands that let `acme.web` name `set_count` new sets.
fn put_sets(set_count: usize) -> Vec<Command> {
    let ids = Vec::from_iter((0..set_count).map(|index| format!("acme.s{index}")));
    let referrer = put_referrer("acme.web", ids.iter().map(|id| reference_set(id)));
    ids.iter().map(|id| put_set(id, [])).chain([referrer]).collect()
}

fn put_member(id: &str, policies: &[&str], address_count: usize) -> Command {
    Command::PutVm { id: parse_id(id), spec: build_member_spec(policies, 0..address_count) }
}

/// Places `vm_count` VMs of 74 KB on each host, in one entry.
fn load_large_vms(vm_count: usize) -> Command {
    let edit = VmEdit {
        can_create: true,
        tenant: Some(parse_id("acme")),
        addresses: Some((0..4_096).map(build_address).collect()),
        ..VmEdit::default()
    };
    let list_vms = |host| (0..vm_count).map(move |index| (parse_id(&format!("{host}-{index}")), Some(parse_id(host))));
    let vms = HOSTS.into_iter().flat_map(list_vms).map(|(id, host)| (id, edit.clone(), host));
    Command::EditBulk(BulkEdit { vms: vms.collect(), ..BulkEdit::default() })
}

/// Returns the host of each whole state that the primary relay has got since the last call.
fn take_state_hosts(fixture: &mut LeaderFixture) -> Vec<u32> {
    let states =
        fixture.take_sent().into_iter().filter(|&(link, _, previous, _)| link == PRIMARY && previous == Revision::ZERO);
    states.map(|(_, host, ..)| host).collect()
}

#[test]
fn edit_of_a_vm_announces_only_its_new_policies() {
    let mut fixture = LeaderFixture::new();
    put_sets(100).into_iter().for_each(|command| _ = fixture.commit(command));
    let mut count_items = |command| {
        fixture.commit(command);
        let EffectKind::Rules(changes) = &fixture.deliveries.last().unwrap().effect.kind else { unreachable!() };
        (changes.dependencies.len(), changes.references.len())
    };
    assert_eq!(count_items(put_vm("vm", &["acme.web", "acme.db"])), (1, 0));
    assert_eq!(count_items(put_vm("vm", &["acme.db", "acme.web"])), (0, 0));
    assert_eq!(count_items(put_vm("vm", &["acme.db"])), (0, 0));
    assert_eq!(count_items(put_vm("vm", &["acme.db", "acme.web"])), (101, 1));
    let spec = VmSpec { tenant: parse_id("globex"), ..build_spec(&["acme.web"]) };
    assert_eq!(count_items(Command::PutVm { id: parse_id("vm"), spec }), (101, 1), "another tenant has other groups");
}

#[test]
fn edit_that_keeps_the_addresses_of_a_vm_does_not_count_them_again() {
    let mut fixture = Fixture::new();
    fixture.accept(put_referrer("acme.admin", [reference_group("acme.web"), reference_group("acme.db")]));
    fixture.accept(put_member("router", &["acme.web", "acme.db"], 4_096));
    let command = put_member("router", &["acme.db", "acme.web"], 4_096);
    let size_bytes = count_allocated_bytes(|| _ = fixture.accept(command));
    assert!(size_bytes < 256 << 10, "{size_bytes} bytes");
}

#[test]
fn bulk_edit_compares_the_version_of_each_vm_with_that_of_its_own_sets() {
    let mut fixture = Fixture::new();
    put_sets(3).into_iter().for_each(|command| _ = fixture.accept(command));
    fixture.accept(put_vm("second", &["acme.web"]));
    let unrelated_version = fixture.accept(put_vm("unrelated", &["acme.db"])).revision;
    let version = fixture.accept(put_set("acme.s1", [1])).revision;
    let build_command = |versions: [u64; 3]| {
        let ids = ["vm", "second", "unrelated"].map(parse_id);
        Command::EditBulk(BulkEdit {
            expected_vm_versions: ids.into_iter().zip(versions.into_iter().map(Revision)).collect(),
            ..BulkEdit::default()
        })
    };
    fixture.refuse(build_command([version.0, (unrelated_version - 1).0, unrelated_version.0]));
    fixture.accept(build_command([version.0, version.0, unrelated_version.0]));
}

#[test]
fn effect_log_counts_the_addresses_of_a_vm() {
    let mut fixture = LeaderFixture::with_log_limit(1 << 20);
    let first_revision = fixture.commit(put_member("vm", &[], 4_096));
    (1..=20).for_each(|index| _ = fixture.commit(put_member("vm", &[], 4_096 - index)));
    assert!(fixture.get_leader().1.effects.find_entry(first_revision).is_none());
}

#[test]
fn hosts_beyond_the_size_limit_of_an_entry_get_their_whole_state() {
    let mut fixture = LeaderFixture::with_log_limit(1 << 20);
    let revision = fixture.commit(load_large_vms(5));
    assert_eq!(fixture.get_leader().1.effects.find_entry(revision).unwrap().effects.len(), 1);
    fixture.run_for(3);
    assert_eq!(take_state_hosts(&mut fixture), [1, 2]);
    fixture.confirm(PRIMARY, &[0, 1], revision);
    assert!(!fixture.is_acknowledged(revision));
    fixture.confirm(PRIMARY, &[2], revision);
    assert!(fixture.is_acknowledged(revision));
}

#[test]
fn whole_state_omits_the_edits_that_exceeded_the_size_limit_of_its_entry() {
    let mut fixture = LeaderFixture::with_log_limit(16 << 10);
    let attach_policy = |fixture: &mut LeaderFixture, host: usize| {
        let edit = VmEdit {
            can_create: true,
            tenant: Some(parse_id("acme")),
            policies: Some(vec![parse_id("acme.web")]),
            addresses: Some(vec![build_address(fixture.batch_lengths.len())]),
            ..VmEdit::default()
        };
        (parse_id(&format!("vm-{host}")), edit, Some(parse_id(HOSTS[host])))
    };
    for priorities in [100..101, 100..1_000] {
        let vms = (0..HOSTS.len()).map(|host| attach_policy(&mut fixture, host)).collect();
        let policies = vec![(parse_id("acme.web"), build_rules(priorities))];
        fixture.deliveries.clear();
        fixture.commit(Command::EditBulk(BulkEdit { policies, vms, ..BulkEdit::default() }));
        fixture.run_for(3);
    }
    let list_sizes = |is_state: bool| {
        let effects = fixture.deliveries.iter().map(|delivery| &delivery.effect);
        let effects = effects.filter(|effect| matches!(effect.kind, EffectKind::Host(_)) == is_state);
        Vec::from_iter(effects.map(|effect| effect.estimate_size_bytes()))
    };
    let (effect_sizes, state_sizes) = (list_sizes(false), list_sizes(true));
    assert!(effect_sizes[0] > 8 << 10 && state_sizes.len() >= 2, "{effect_sizes:?}, {state_sizes:?}");
    assert!(state_sizes.iter().all(|&size_bytes| size_bytes < 4 << 10), "{state_sizes:?}");
}

#[test]
fn large_states_travel_alone_within_a_window_and_are_not_repeated_while_they_may_be_in_transit() {
    let mut fixture = LeaderFixture::new();
    fixture.commit(load_large_vms(250));
    (0..3).for_each(|host| _ = fixture.commit(open_session(host, 1, &[0])));
    fixture.batch_lengths.clear();
    fixture.run_for(10);
    let mut hosts = take_state_hosts(&mut fixture);
    assert_eq!(hosts.len(), 2, "each state has 18 MB");
    assert!(fixture.batch_lengths.iter().all(|&length| length == 1), "{:?}", fixture.batch_lengths);
    let Command::OpenSession { request, .. } = open_session(hosts[1] as usize, 1, &[0]) else { unreachable!() };
    fixture.send_event(PRIMARY, hosts[1], HostEvent::Open(request));
    fixture.report(PRIMARY, hosts[0], fixture.get_state().revision);
    fixture.run_for(1_000);
    hosts.extend(take_state_hosts(&mut fixture));
    hosts.sort_unstable();
    assert_eq!(hosts, [0, 1, 2]);
    fixture.run_for(1_000);
    assert_eq!(take_state_hosts(&mut fixture).len(), 2, "an unconfirmed state is sent again");
}

#[test]
fn acknowledgements_behind_a_large_backlog_are_logged_rarely() {
    let mut fixture = LeaderFixture::new();
    (10..8_010).for_each(|priority| _ = fixture.commit(put_policy("acme.db", [priority])));
    let mut logged_count = 0;
    for round in 0..4 {
        for index in 0..300 {
            let revision = fixture.commit(put_member("vm", &[], 1 + (300 * round + index) % 2));
            fixture.confirm(PRIMARY, &[0], revision);
        }
        let change_count = fixture.get_state().unacknowledged.len();
        fixture.run_for(30);
        logged_count += usize::from(fixture.get_state().unacknowledged.len() < change_count);
    }
    assert!(logged_count <= 1, "{logged_count} entries listed the backlog");
    fixture.run_for(850);
    assert_eq!(fixture.get_state().unacknowledged.len(), 8_000);
}

#[test]
fn host_that_does_not_confirm_a_huge_state_blocks_no_other_large_state() {
    let mut fixture = LeaderFixture::new();
    fixture.commit(load_large_vms(500));
    (0..3).for_each(|host| _ = fixture.commit(open_session(host, 1, &[0])));
    fixture.run_for(10);
    assert_eq!(take_state_hosts(&mut fixture).len(), 2, "each state has 37 MB");
}

#[test]
fn tenant_cannot_grow_its_rules_beyond_the_bytes_of_its_quota_but_can_shrink_them() {
    let mut fixture = Fixture::new();
    let description = Description::parse(&"x".repeat(Description::MAX_BYTES)).unwrap();
    let describe_rules = |priorities| {
        let add_description = |rule| Rule { description: description.clone(), ..rule };
        RuleSet::from_rules(build_rules(priorities).iter().map(add_description).collect()).unwrap()
    };
    let rules = describe_rules(0..10_000);
    let put_rules = |index: usize| Command::PutPolicy { id: parse_id(&format!("acme.p{index}")), rules: rules.clone() };
    let mut apply_as_tenant = |command: Command| {
        let author = Some(Author { name: parse_id("token"), is_tenant: true, unix_time_ms: 0 });
        fixture.state.apply(TERM, Some(Request { author, ..command.into() })).0
    };
    let accepted_count = (0..60).take_while(|&index| apply_as_tenant(put_rules(index)).is_ok()).count();
    assert_eq!(accepted_count, 512_000_000 / rules.get_encoded_size());
    let patch_rules = |add, remove: &[&str]| {
        let patch = RulePatch { add, remove: remove.iter().copied().map(parse_id).collect() };
        Command::PatchPolicy { id: parse_id("acme.web"), patch }
    };
    let refusal = apply_as_tenant(patch_rules(describe_rules(2..10_002), &[])).unwrap_err();
    assert!(matches!(refusal, Refusal::QuotaExceeded { limit: 512_000_000, .. }), "{refusal:?}");
    apply_as_tenant(patch_rules(build_rules([2]), &["rule-1"])).unwrap();
    apply_as_tenant(put_policy("acme.p0", [1])).unwrap();
    apply_as_tenant(put_rules(accepted_count)).unwrap();
}

/// The event holds the lock that every write needs.
#[test]
fn large_state_is_built_in_bounded_steps() {
    let count_event_bytes = |vm_count| {
        let mut fixture = LeaderFixture::new();
        fixture.commit(load_large_vms(vm_count));
        fixture.commit(open_session(0, 1, &[0]));
        let size_bytes = (0..10).map(|_| count_allocated_bytes(|| fixture.run_for(1))).max().unwrap();
        assert!(!take_state_hosts(&mut fixture).is_empty());
        size_bytes
    };
    let (small_bytes, large_bytes) = (count_event_bytes(100), count_event_bytes(400));
    assert!(large_bytes < 2 * small_bytes, "one event builds the whole state: {small_bytes}, then {large_bytes} bytes");
}

/// Returns a fixture that has built the first step of the state of host 0.
fn start_state_build() -> LeaderFixture {
    let mut fixture = LeaderFixture::new();
    let revision = fixture.commit(load_large_vms(400));
    fixture.run_for(20);
    fixture.confirm(PRIMARY, &[0, 1, 2], revision);
    fixture.take_sent();
    fixture.deliveries.clear();
    fixture.commit(open_session(0, 1, &[0]));
    fixture.run_for(1);
    assert!(take_state_hosts(&mut fixture).is_empty());
    fixture
}

fn list_host_states(fixture: &LeaderFixture) -> Vec<(Revision, &HostState)> {
    let effects = fixture.deliveries.iter().map(|delivery| &delivery.effect);
    let states = effects.filter_map(|effect| match &effect.kind {
        EffectKind::Host(state) => Some((effect.revision, &**state)),
        _ => None,
    });
    states.collect()
}

#[test]
fn state_that_is_built_in_steps_shows_one_revision_and_is_sent_once() {
    let mut fixture = start_state_build();
    let (start_revision, vm_count) = (fixture.get_state().revision, fixture.get_state().get_host_vms(0).len());
    let last_id = format!("{}-99", HOSTS[0]);
    fixture.commit(put_member(&last_id, &[], 1));
    let Command::OpenSession { request, .. } = open_session(0, 1, &[0]) else { unreachable!() };
    fixture.send_event(PRIMARY, 0, HostEvent::Open(request));
    fixture.run_for(20);
    assert_eq!(take_state_hosts(&mut fixture), [0]);
    let (revision, state) = list_host_states(&fixture)[0];
    assert!(revision <= start_revision);
    assert_eq!(state.rules.vms.len(), vm_count);
    assert!(state.rules.vms.iter().all(|(_, view)| view.spec_version <= revision));
    assert_eq!(state.rules.dependencies.len(), 1);
}

#[test]
fn new_session_restarts_the_build_of_its_state() {
    let mut fixture = start_state_build();
    fixture.commit(open_session(0, 2, &[1]));
    fixture.run_for(20);
    let session = fixture.get_state().get_session_id(0);
    let states = list_host_states(&fixture);
    assert!(!states.is_empty());
    assert!(states.iter().all(|(_, state)| state.session.as_ref().map(|offer| offer.terms.session) == session));
}

fn assert_chain_is_sent_in_parts(effect_count: usize) {
    let mut fixture = LeaderFixture::new();
    let mut received = fixture.commit(load_large_vms(100));
    fixture.run_for(20);
    fixture.confirm(PRIMARY, &[0, 1, 2], received);
    let vm = format!("{}-0", HOSTS[0]);
    let last_revision =
        (0..effect_count).map(|index| fixture.commit(put_member(&vm, &[], index % 2 + 1))).last().unwrap();
    // The first transmissions wait for the leader's message budget.
    fixture.run_for(1_000);
    while received < last_revision {
        fixture.deliveries.clear();
        fixture.run_for(3_000);
        assert!(list_host_states(&fixture).is_empty(), "a whole state follows revision {received}");
        let revisions =
            std::collections::BTreeSet::from_iter(fixture.deliveries.iter().map(|sent| sent.effect.revision));
        let expected_revision = last_revision.min(received + 256);
        assert!(
            revisions.iter().map(|revision| revision.0).eq(received.0 + 1..=expected_revision.0),
            "after {received}: {revisions:?}"
        );
        received = expected_revision;
        fixture.confirm(PRIMARY, &[0], received);
    }
}

#[test]
fn host_with_a_large_state_gets_a_long_chain_in_parts() {
    assert_chain_is_sent_in_parts(600);
}

#[test]
fn host_with_a_large_state_gets_a_chain_of_any_length() {
    assert_chain_is_sent_in_parts(17_000);
}

#[test]
fn effects_that_follow_a_large_state_outlast_the_effect_log() {
    let mut fixture = LeaderFixture::with_log_limit(1 << 20);
    let state_revision = fixture.commit(load_large_vms(100));
    fixture.run_for(20);
    fixture.confirm(PRIMARY, &[0, 2], state_revision);
    assert!(take_state_hosts(&mut fixture).contains(&1));
    let vm = format!("{}-0", HOSTS[1]);
    let revisions = Vec::from_iter((0..40).map(|index| fixture.commit(put_member(&vm, &[], 4_095 - index % 2))));
    assert!(fixture.get_leader().1.effects.find_entry(revisions[0]).is_none());
    fixture.run_for(20);
    fixture.deliveries.clear();
    fixture.confirm(PRIMARY, &[1], state_revision);
    fixture.run_for(1_000);
    assert!(list_host_states(&fixture).is_empty());
    assert!(revisions.iter().all(|&revision| fixture.deliveries.iter().any(|sent| sent.effect.revision == revision)));
}

#[test]
fn large_state_takes_both_routes_only_when_it_is_repeated() {
    let mut fixture = start_state_build();
    let mut list_links = |duration_ms| {
        fixture.run_for(duration_ms);
        let states = fixture.take_sent().into_iter().filter(|&(_, _, previous, _)| previous == Revision::ZERO);
        Vec::from_iter(states.map(|(link, ..)| link))
    };
    assert_eq!(list_links(20), [PRIMARY]);
    assert_eq!(list_links(2_500).len(), 2);
}
