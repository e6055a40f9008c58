//! An agent that receives extreme values from its peers, and one that inherits a lease from another clock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{Id, RuleDelta};
use epochwall_protocol::Time;
use epochwall_protocol::agent::{Agent, AgentAction, RuleIndex};
use epochwall_protocol::messages::{
    AgentToRelay, Cursor, GrantView, Handoff, Peer, PolicyUpdate, RelayToAgent, SessionKey, Update, VmView,
};
use epochwall_protocol::state::{GrantState, PolicyEdit};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::agent::create_config;
use crate::fixture::{build_rules, parse_id};

const SESSION: SessionKey = SessionKey { history: 1, id: 1 };
const LEASE: Duration = Duration::from_secs(5);
const NOW: Time = Time::from_secs(100);

#[derive(Clone, Debug)]
struct EmptyIndex;

impl RuleIndex for EmptyIndex {
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        delta.removed.is_empty().then_some(Self)
    }

    fn needs_rebuild(&self) -> bool {
        false
    }
}

/// Returns an agent that was offered a session with the duration `lease`.
fn open_session(lease: Duration) -> Agent<EmptyIndex> {
    let mut agent = Agent::new(create_config(), Vec::new(), NOW);
    agent.handle_relay_message(0, RelayToAgent::Directory(Arc::default()), NOW);
    let nonce = std::iter::from_fn(|| agent.poll_action()).find_map(|action| match action {
        AgentAction::Send(_, AgentToRelay::Open(request)) => Some(request.nonce),
        _ => None,
    });
    let opened = RelayToAgent::Opened { nonce: nonce.unwrap(), session: SESSION, lease, generation: 0 };
    agent.handle_relay_message(0, opened, NOW);
    agent
}

fn grant_lease(agent: &mut Agent<EmptyIndex>, sent_at: Time) {
    agent.handle_relay_message(
        0,
        RelayToAgent::Lease { session: SESSION, sent_at, generation: 0, progress: None },
        NOW,
    );
}

#[test]
fn lease_for_a_request_from_the_future_is_ignored() {
    let mut agent = open_session(LEASE);
    for sent_at in [Time::MAX, NOW + Duration::from_nanos(1)] {
        grant_lease(&mut agent, sent_at);
        assert!(!agent.has_lease(NOW));
    }
    grant_lease(&mut agent, NOW);
    assert_eq!(agent.get_lease_deadline(), NOW + LEASE);
}

#[test]
fn session_with_an_impossible_lease_duration_is_ignored() {
    for lease in [Duration::ZERO, Duration::MAX] {
        assert!(!open_session(lease).has_session());
    }
}

#[test]
fn inherited_lease_is_converted_by_its_start_and_dropped_if_that_is_unknown() {
    let mut agent = open_session(LEASE);
    grant_lease(&mut agent, NOW);
    for (converted_start, expected_deadline) in [(NOW * 2, NOW * 2 + LEASE), (Time::ZERO, Time::ZERO)] {
        let saved = agent.save().convert_times(|time| if time == NOW { converted_start } else { time });
        assert_eq!(
            Agent::<EmptyIndex>::resume(create_config(), saved, NOW * 2).get_lease_deadline(),
            expected_deadline
        );
    }
}

struct Generator(StdRng);

impl Generator {
    fn pick_number(&mut self) -> u64 {
        *[0, 1, 2, 3, 4, u64::MAX - 1, u64::MAX].choose(&mut self.0).unwrap()
    }

    fn pick_id(&mut self) -> Id {
        parse_id(["a", "b"].choose(&mut self.0).unwrap())
    }

    fn generate_list<T>(&mut self, generate_item: fn(&mut Self) -> T) -> Vec<T> {
        (0..self.0.random_range(0..3)).map(|_| generate_item(self)).collect()
    }

    fn generate_grant(&mut self) -> GrantView {
        let states = [GrantState::Staged, GrantState::Pending, GrantState::Active, GrantState::Revoked];
        let peer = self.0.random_bool(0.4).then(|| Peer { host: self.pick_id(), handoff_address: String::new() });
        GrantView { epoch: self.pick_number(), state: *states.choose(&mut self.0).unwrap(), peer }
    }

    fn generate_view(&mut self) -> (Id, VmView) {
        let view = VmView {
            modified: self.pick_number(),
            spec_version: self.pick_number(),
            policies: self.generate_list(Self::pick_id),
            identity: Default::default(),
            grants: self.generate_list(Self::generate_grant),
        };
        (self.pick_id(), view)
    }

    fn generate_edit(&mut self) -> Arc<PolicyEdit> {
        let [removed, added] = [(); 2].map(|()| build_rules(0..self.0.random_range(0..2)));
        Arc::new(PolicyEdit {
            base: self.pick_number(),
            version: self.pick_number(),
            delta: RuleDelta { removed, added },
        })
    }

    fn generate_policy(&mut self) -> PolicyUpdate {
        PolicyUpdate { id: self.pick_id(), version: self.pick_number(), edits: self.generate_list(Self::generate_edit) }
    }
}

/// The runtime looks a VM's connection table up for each gate and transfer, so those must have one.
fn perform_actions(agent: &mut Agent<EmptyIndex>, tables: &mut BTreeSet<Id>) -> usize {
    let mut open_count = 0;
    for action in std::iter::from_fn(|| agent.poll_action()).collect::<Vec<_>>() {
        match action {
            AgentAction::BuildIndex { build, .. } => agent.handle_index_built(build, EmptyIndex, NOW),
            AgentAction::CreateTable(vm) => drop(tables.insert(vm)),
            AgentAction::DropTable(vm) => drop(tables.remove(&vm)),
            AgentAction::StartTransfer { vm, .. } | AgentAction::SendHandoff { handoff: Handoff { vm, .. }, .. } => {
                assert!(tables.contains(&vm), "VM {vm} is transferred without a table");
            }
            AgentAction::SetGates { gates, .. } => {
                for (vm, _) in gates.iter().filter(|(_, gate)| gate.is_some()) {
                    assert!(tables.contains(vm), "VM {vm} opens without a table");
                    open_count += 1;
                }
            }
            _ => {}
        }
    }
    open_count
}

#[test]
fn inconsistent_and_extreme_messages_cause_no_panic() {
    let mut open_count = 0;
    for seed in 0..2_000 {
        let mut generator = Generator(StdRng::seed_from_u64(seed));
        let (mut agent, mut tables) = (open_session(LEASE), BTreeSet::new());
        grant_lease(&mut agent, NOW);
        for update_count in 1..=30 {
            let update = Update {
                session: SESSION,
                cursor: Cursor { subscription: 1, update_count },
                revision: if update_count < 20 { update_count } else { u64::MAX },
                vms: generator.generate_list(Generator::generate_view),
                removed_vms: generator.0.random_bool(0.1).then(|| generator.pick_id()).into_iter().collect(),
                policies: generator.generate_list(Generator::generate_policy),
            };
            agent.handle_relay_message(0, RelayToAgent::Update(update), NOW);
            let (id, version, epoch) = (generator.pick_id(), generator.pick_number(), generator.pick_number());
            let policy = RelayToAgent::Policy { history: 1, id: id.clone(), version, rules: build_rules(0..1) };
            agent.handle_relay_message(0, policy, NOW);
            agent.handle_handoff(0, &generator.pick_id(), &Handoff { history: 1, vm: id.clone(), epoch, version }, NOW);
            _ = agent.release_for_cutover(&id, generator.pick_number(), NOW);
            open_count += perform_actions(&mut agent, &mut tables);
        }
    }
    assert!(open_count > 1_000, "only {open_count} gates opened");
}
