//! An agent's copy of a policy while it is behind the index or is being indexed, and its link to a slow relay.

use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{RuleDelta, RuleSet};
use epochwall_protocol::agent::{Agent, AgentAction, AgentConfig, RuleIndex};
use epochwall_protocol::messages::{
    AgentToRelay, Cursor, GrantView, Peer, PolicyUpdate, RelayToAgent, SessionKey, Update, VmView,
};
use epochwall_protocol::state::{GrantState, PolicyEdit};
use epochwall_protocol::{LinkId, Revision, Time};

use crate::fixture::*;

const SESSION: SessionKey = SessionKey { history: 1, id: 1 };
const LINK: LinkId = 0;
const POLICY: &str = "acme.web";
/// An index with one of these rule counts asks for a rebuild once it is patched.
const DEGRADED_RULE_COUNTS: [usize; 2] = [5, 2_000];

/// Holds the sorted priorities. Like the real index, it knows no rule ids, and so accepts a rule twice.
#[derive(Clone, Debug)]
pub struct PriorityIndex {
    priorities: Vec<u32>,
    is_patched: bool,
}

fn list_priorities(rules: &RuleSet) -> Vec<u32> {
    let mut priorities: Vec<_> = rules.iter().map(|rule| rule.priority).collect();
    priorities.sort_unstable();
    priorities
}

impl RuleIndex for PriorityIndex {
    /// A removal needs a build.
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        let priorities = [self.priorities.clone(), list_priorities(&delta.added)].concat();
        delta.removed.is_empty().then_some(Self { priorities, is_patched: true })
    }

    fn needs_rebuild(&self) -> bool {
        self.is_patched && DEGRADED_RULE_COUNTS.contains(&self.priorities.len())
    }
}

pub fn create_config() -> AgentConfig {
    let (failure_domain, zone, handoff_address, random_seed) = Default::default();
    let seed_addresses = vec!["relay-0:7400".to_owned()];
    AgentConfig { host: parse_id(HOSTS[0]), failure_domain, zone, handoff_address, seed_addresses, random_seed }
}

/// An agent with a session, whose relay is the test.
struct AgentFixture {
    agent: Agent<PriorityIndex>,
    nonce: [u8; 32],
    update_count: u64,
    /// The version of the policy that was announced last.
    version: Revision,
    fetch_count: usize,
    renewal_count: usize,
    is_disconnected: bool,
    builds: Vec<(u64, RuleSet)>,
    /// The version and the priorities that the gate enforces.
    gate: Option<(Revision, Vec<u32>)>,
}

impl AgentFixture {
    fn wrap(agent: Agent<PriorityIndex>) -> Self {
        let (nonce, update_count, fetch_count, renewal_count, is_disconnected, builds, gate) = Default::default();
        let mut fixture =
            Self { agent, nonce, update_count, version: 10, fetch_count, renewal_count, is_disconnected, builds, gate };
        fixture.poll();
        fixture
    }

    /// The policy has the priority 1 at version 10, and its build has started.
    fn start_build() -> Self {
        let mut fixture = Self::wrap(Agent::new(create_config(), Vec::new(), Time::ZERO));
        fixture.receive(RelayToAgent::Directory(Arc::default()));
        let (nonce, lease) = (fixture.nonce, Duration::from_secs(5));
        fixture.receive(RelayToAgent::Opened { nonce, session: SESSION, lease, generation: 0 });
        fixture.receive(RelayToAgent::Lease { session: SESSION, sent_at: Time::ZERO, generation: 0, progress: None });
        fixture.place_vm();
        fixture.answer_fetch(10, &[1]);
        fixture
    }

    /// The gate is open at version 10.
    fn open_gate() -> Self {
        let mut fixture = Self::start_build();
        fixture.finish_build(&[1]);
        assert_eq!(fixture.gate, Some((10, vec![1])));
        fixture
    }

    fn receive(&mut self, message: RelayToAgent) {
        self.agent.handle_relay_message(LINK, message, Time::ZERO);
        self.poll();
    }

    fn send_update(&mut self, fill_update: impl FnOnce(&mut Update)) {
        self.update_count += 1;
        let cursor = Cursor { subscription: 1, update_count: self.update_count };
        let (vms, removed_vms, policies) = Default::default();
        let mut update = Update { session: SESSION, cursor, revision: self.version, vms, removed_vms, policies };
        fill_update(&mut update);
        self.receive(RelayToAgent::Update(update));
    }

    fn place_vm(&mut self) {
        let version = self.version;
        let grants = vec![GrantView { epoch: version, state: GrantState::Active, peer: None }];
        let (policies, identity) = (vec![parse_id(POLICY)], Default::default());
        let view = VmView { modified: version, spec_version: 2, policies, identity, grants };
        self.send_update(|update| {
            update.vms.push((parse_id("vm"), view));
            update.policies.push(PolicyUpdate { id: parse_id(POLICY), version, edits: Vec::new() });
        });
    }

    /// Adds the VM or replaces its policies, which are all new.
    fn place_vm_with_policies(&mut self, vm: &str, policies: &[&str]) {
        self.version += 1;
        let version = self.version;
        let grants = vec![GrantView { epoch: 10, state: GrantState::Active, peer: None }];
        let (policies, identity): (Vec<_>, _) = (policies.iter().copied().map(parse_id).collect(), Default::default());
        self.send_update(|update| {
            update.policies.extend(policies.iter().map(|id| PolicyUpdate {
                id: id.clone(),
                version,
                edits: Vec::new(),
            }));
            let view = VmView { modified: version, spec_version: version, policies, identity, grants };
            update.vms.push((parse_id(vm), view));
        });
    }

    #[track_caller]
    fn supply_rules(&mut self, policy: &str, rule_count: u32) {
        assert_eq!(std::mem::take(&mut self.fetch_count), 1);
        let (id, rules) = (parse_id(policy), build_rules(1..=rule_count));
        self.receive(RelayToAgent::Policy { history: SESSION.history, id, version: self.version, rules });
    }

    fn edit_policy(&mut self, removed: &[u32], added: &[u32]) {
        let [removed, added] = [removed, added].map(|priorities| build_rules(priorities.iter().copied()));
        let (base, version) = (self.version, self.version + 1);
        let edits = vec![Arc::new(PolicyEdit { base, version, delta: RuleDelta { removed, added } })];
        self.version = version;
        self.send_update(|update| update.policies.push(PolicyUpdate { id: parse_id(POLICY), version, edits }));
    }

    #[track_caller]
    fn answer_fetch(&mut self, version: Revision, priorities: &[u32]) {
        assert_eq!(std::mem::take(&mut self.fetch_count), 1);
        let (id, rules) = (parse_id(POLICY), build_rules(priorities.iter().copied()));
        self.receive(RelayToAgent::Policy { history: SESSION.history, id, version, rules });
    }

    #[track_caller]
    fn finish_build(&mut self, expected_priorities: &[u32]) {
        let (build, rules) = self.builds.pop().expect("the agent has started a build");
        let priorities = list_priorities(&rules);
        assert_eq!(priorities, expected_priorities);
        self.agent.handle_index_built(build, PriorityIndex { priorities, is_patched: false }, Time::ZERO);
        self.poll();
    }

    fn run_timer(&mut self) {
        self.agent.handle_timeout(Time::ZERO);
        self.poll();
    }

    /// Runs each timer that is due by `deadline`. The relay answers nothing.
    fn run_until(&mut self, deadline: Time) {
        while let Some(now) = self.agent.get_next_deadline().filter(|&now| now <= deadline) {
            self.agent.handle_timeout(now);
            self.poll();
        }
    }

    fn get_priorities(&self) -> Option<Vec<u32>> {
        self.agent.get_policy_rules(&parse_id(POLICY)).as_ref().map(list_priorities)
    }

    fn poll(&mut self) {
        while let Some(action) = self.agent.poll_action() {
            match action {
                AgentAction::Send(_, AgentToRelay::Open(request)) => self.nonce = request.nonce,
                AgentAction::Send(_, AgentToRelay::Fetch { .. }) => self.fetch_count += 1,
                AgentAction::Send(LINK, AgentToRelay::Renew { .. }) => self.renewal_count += 1,
                AgentAction::Disconnect(LINK) => self.is_disconnected = true,
                AgentAction::BuildIndex { build, rules, .. } => self.builds.push((build, rules)),
                AgentAction::SetGates { mut gates, .. } => {
                    let gate = gates.pop().and_then(|(_, gate)| gate);
                    self.gate = gate.map(|gate| (gate.version, gate.policies[0].1.priorities.clone()));
                }
                AgentAction::ReplaceIndexes(replacements) => {
                    let replacement = replacements.last().expect("an action has a replacement");
                    self.gate = Some((replacement.version, replacement.index.priorities.clone()));
                }
                _ => {}
            }
        }
    }
}

#[test]
fn rules_include_every_edit_before_and_after_the_timer() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2]);
    fixture.edit_policy(&[], &[3]);
    assert_eq!(fixture.gate, Some((12, vec![1, 2, 3])));
    assert_eq!(fixture.get_priorities(), Some(vec![1, 2, 3]));
    fixture.run_timer();
    assert_eq!(fixture.get_priorities(), Some(vec![1, 2, 3]));
    assert!(fixture.fetch_count == 0 && fixture.builds.is_empty());
}

#[test]
fn handoff_carries_the_version_of_the_last_edit() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2]);
    fixture.version = 12;
    let target = Peer { host: parse_id(HOSTS[1]), handoff_address: "target:7400".to_owned() };
    let grants = vec![
        GrantView { epoch: 10, state: GrantState::Active, peer: None },
        GrantView { epoch: 12, state: GrantState::Staged, peer: Some(target) },
    ];
    let (vm, policies, identity) = (parse_id("vm"), vec![parse_id(POLICY)], Default::default());
    let view = VmView { modified: 12, spec_version: 2, policies, identity, grants };
    fixture.send_update(|update| update.vms.push((vm.clone(), view)));
    fixture.agent.release_for_cutover(&vm, 12, Time::ZERO).unwrap();
    let version = std::iter::from_fn(|| fixture.agent.poll_action()).find_map(|action| match action {
        AgentAction::SendHandoff { handoff, .. } => Some(handoff.version),
        _ => None,
    });
    assert_eq!(version, Some(11));
}

#[test]
fn successor_resumes_with_the_deferred_edits() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2]);
    let mut successor = AgentFixture::wrap(Agent::resume(create_config(), fixture.agent.save(), Time::ZERO));
    successor.finish_build(&[1, 2]);
    assert_eq!(successor.gate, Some((11, vec![1, 2])));
}

#[test]
fn build_starts_from_the_deferred_edits_without_a_fetch() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2, 3]);
    fixture.edit_policy(&[2], &[]);
    fixture.finish_build(&[1, 3]);
    assert_eq!((fixture.gate, fixture.fetch_count), (Some((12, vec![1, 3])), 0));
}

#[test]
fn rebuilt_index_catches_up_with_edits_that_were_deferred_during_the_rebuild() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2, 3, 4, 5]);
    assert!(fixture.builds.is_empty(), "the rebuild waits for the timer");
    fixture.run_timer();
    fixture.edit_policy(&[], &[6]);
    fixture.finish_build(&[1, 2, 3, 4, 5]);
    assert_eq!(fixture.gate, Some((12, vec![1, 2, 3, 4, 5, 6])));
    assert!(fixture.fetch_count == 0 && fixture.builds.is_empty());
}

#[test]
fn rebuild_does_not_wait_for_the_timer_after_many_changed_rules() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &Vec::from_iter(2..1_000));
    assert!(fixture.builds.is_empty());
    fixture.edit_policy(&[], &Vec::from_iter(1_000..=2_000));
    fixture.finish_build(&Vec::from_iter(1..=2_000));
}

#[test]
fn more_edits_than_the_buffer_holds_need_no_fetch() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2, 3, 4, 5, 6]);
    (7..=1_100).for_each(|priority| fixture.edit_policy(&[], &[priority]));
    fixture.run_timer();
    assert_eq!((fixture.get_priorities(), fixture.fetch_count), (Some((1..=1_100).collect()), 0));
}

#[test]
fn edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[1]);
    fixture.edit_policy(&[], &[2]);
    assert_eq!(fixture.get_priorities(), None);
    let successor = AgentFixture::wrap(Agent::resume(create_config(), fixture.agent.save(), Time::ZERO));
    assert!(successor.builds.is_empty() && successor.gate.is_none());
    fixture.run_timer();
    fixture.answer_fetch(12, &[1, 2, 3]);
    fixture.finish_build(&[1, 2, 3]);
    assert_eq!(fixture.gate, Some((12, vec![1, 2, 3])));
}

#[test]
fn edit_that_fits_neither_is_not_reported_until_the_policy_is_fetched_and_indexed() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[7], &[]);
    fixture.answer_fetch(11, &[2]);
    assert_eq!((fixture.gate.clone(), fixture.agent.get_applied_revision()), (Some((10, vec![1])), 10));
    fixture.finish_build(&[2]);
    assert_eq!((fixture.gate, fixture.agent.get_applied_revision()), (Some((11, vec![2])), 11));
}

/// The first build ends while the agent has no rules. Its index must not be patched later without reaching the gate.
#[test]
fn gate_opens_after_its_policy_is_dropped_and_announced_again_during_its_build() {
    let mut fixture = AgentFixture::start_build();
    fixture.send_update(|update| update.removed_vms.push(parse_id("vm")));
    fixture.place_vm();
    fixture.edit_policy(&[], &[2]);
    fixture.finish_build(&[1]);
    fixture.answer_fetch(10, &[1]);
    if !fixture.builds.is_empty() {
        fixture.finish_build(&[1, 2]);
    }
    assert_eq!(fixture.gate, Some((11, vec![1, 2])));
}

/// The heavy tenant's VMs sort first, and its builds never end.
#[test]
fn large_builds_of_one_tenant_delay_no_attachment_or_new_vm_of_another() {
    let mut fixture = AgentFixture::open_gate();
    let heavy_policies = ["heavy.a", "heavy.b", "heavy.c"];
    for policy in heavy_policies {
        fixture.place_vm_with_policies(&format!("a-{policy}"), &[policy]);
        fixture.supply_rules(policy, 1);
        fixture.finish_build(&[1]);
    }
    for policy in heavy_policies {
        fixture.version += 1;
        let replacement = PolicyUpdate { id: parse_id(policy), version: fixture.version, edits: Vec::new() };
        fixture.send_update(|update| update.policies.push(replacement));
        fixture.supply_rules(policy, 30_000);
    }
    assert!(!std::mem::take(&mut fixture.builds).is_empty(), "the heavy tenant makes progress");
    for (vm, policy, rule_count) in [("vm", "acme.extra", 1), ("new-0", "other.web", 2), ("new-1", "other.db", 30_000)]
    {
        fixture.place_vm_with_policies(vm, &[policy]);
        fixture.supply_rules(policy, rule_count);
        let priorities = Vec::from_iter(1..=rule_count);
        fixture.finish_build(&priorities);
        assert_eq!(fixture.gate, Some((fixture.version, priorities)), "{vm}");
    }
}

/// The first renewal is sent after 1 s, and times out 1.5 s later.
#[test]
fn link_that_times_out_still_carries_renewals_and_is_restored_by_an_answer() {
    let mut fixture = AgentFixture::open_gate();
    fixture.run_until(Time::from_millis(2_600));
    assert_eq!((fixture.agent.get_primary_link(), fixture.is_disconnected), (None, false));
    let (renewal_count, now) = (fixture.renewal_count, Time::from_secs(4));
    fixture.run_until(now);
    assert!(fixture.renewal_count > renewal_count);
    let lease = RelayToAgent::Lease { session: SESSION, sent_at: Time::from_secs(1), generation: 0, progress: None };
    fixture.agent.handle_relay_message(LINK, lease, now);
    assert_eq!(fixture.agent.get_primary_link(), Some(LINK));
}

#[test]
fn link_that_times_out_is_closed_after_one_more_lease() {
    let mut fixture = AgentFixture::open_gate();
    fixture.run_until(Time::from_millis(7_400));
    assert!(!fixture.is_disconnected);
    fixture.run_until(Time::from_millis(7_600));
    assert!(fixture.is_disconnected);
}
