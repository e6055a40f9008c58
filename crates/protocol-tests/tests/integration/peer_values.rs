//! An agent that receives inconsistent and extreme values from its peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use az::Az;
use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_agent_core::{Agent, AgentAction, AgentConfig, RuleIndex, TransferAdmission};
use epochwall_policy::{Id, Reference, RuleDelta};
use epochwall_protocol::content::{Content, Delta, DependencyId, Edit};
use epochwall_protocol::messages::{
    AgentToRelay, Announcement, Body, BodyKey, ChainedEffect, ContentSource, Effect, EffectKind, FleetPolicies,
    GrantState, GrantView, Handoff, HostState, Peer, RelayToAgent, RuleChanges, SessionOffer, VmView,
};
use epochwall_protocol::{Epoch, Revision, SessionId, Time};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::agent_fixture::{AgentFixture, LEASE, create_witness};
use crate::fixture::{build_rules, parse_id};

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

fn send_effect(agent: &mut Agent<EmptyIndex>, revision: u64, kind: EffectKind) {
    let effect = Arc::new(Effect { history: 1, era: 0, revision: Revision(revision), kind });
    agent.handle_relay_message(0, RelayToAgent::Update(vec![ChainedEffect { previous: Revision::ZERO, effect }]), NOW);
}

/// Returns an agent with a lease from one witness. The session's terms state the duration `offered_lease`.
fn open_session(offered_lease: Duration) -> Agent<EmptyIndex> {
    let (table, mut witness) = create_witness();
    let (failure_domain, zone, handoff_address, random_seed) = Default::default();
    let seed_addresses = vec!["relay-0:7400".to_owned()];
    let config =
        AgentConfig { host: parse_id("host"), failure_domain, zone, handoff_address, seed_addresses, random_seed };
    let mut agent = Agent::new(config, Vec::new(), NOW);
    agent.handle_relay_message(0, RelayToAgent::Directory(Arc::default()), NOW);
    while let Some(action) = agent.poll_action() {
        match action {
            AgentAction::Send(_, AgentToRelay::Open(request)) => {
                let mut terms = table.get_session_terms(0, SessionId(1)).unwrap();
                terms.lease = offered_lease;
                let session = Some(SessionOffer {
                    nonce: request.nonce,
                    terms,
                    witnesses: table.get_witness_view(),
                    previous_end: Default::default(),
                    may_lack_guests: Default::default(),
                });
                send_effect(
                    &mut agent,
                    1,
                    EffectKind::Host(Box::new(HostState {
                        session,
                        rules: Default::default(),
                        lineage: Default::default(),
                    })),
                );
            }
            AgentAction::SendToWitness { datagram, .. } => {
                agent.handle_lease_datagram(&witness.handle_datagram(&datagram, NOW).unwrap(), NOW);
            }
            _ => {}
        }
    }
    agent
}

#[test]
fn lease_has_the_duration_that_the_witnesses_state_whatever_the_terms_say() {
    for offered_lease in [Duration::ZERO, LEASE, Duration::MAX] {
        assert_eq!(open_session(offered_lease).get_lease_deadline(), NOW + LEASE);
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
        GrantView { epoch: Epoch(self.pick_number()), state: *states.choose(&mut self.0).unwrap(), peer }
    }

    fn generate_view(&mut self) -> (Id, VmView) {
        let view = VmView {
            arrival: Default::default(),
            origin: Default::default(),
            modified: Revision(self.pick_number()),
            spec_version: Revision(self.pick_number()),
            tenant: self.pick_id(),
            policies: self.generate_list(Self::pick_id),
            operator_policy_count: self.pick_number().az::<usize>(),
            identity: Default::default(),
            grants: self.generate_list(Self::generate_grant),
            revocations: Default::default(),
        };
        (self.pick_id(), view)
    }

    fn generate_edit(&mut self) -> Arc<Edit<Delta>> {
        let [removed, added] = [(); 2].map(|()| build_rules(0..self.0.random_range(0..2)));
        Arc::new(Edit {
            base: Revision(self.pick_number()),
            version: Revision(self.pick_number()),
            delta: if self.0.random_bool(0.8) {
                Delta::Rules(RuleDelta { removed, added })
            } else {
                Delta::Addresses(AddressDelta::default())
            },
        })
    }

    fn generate_reference(&mut self) -> Reference {
        if self.0.random() { Reference::Set(self.pick_id()) } else { Reference::Group(self.pick_id()) }
    }

    fn generate_references(&mut self) -> Vec<(Id, Vec<Reference>)> {
        self.generate_list(|generator| (generator.pick_id(), generator.generate_list(Self::generate_reference)))
    }

    fn generate_fleet(&mut self) -> FleetPolicies {
        FleetPolicies {
            version: Revision(self.pick_number()),
            policies: self.generate_list(Self::pick_id),
            ..FleetPolicies::default()
        }
    }

    fn generate_key(&mut self) -> BodyKey {
        let id = match self.0.random_bool(0.8) {
            true => DependencyId::Policy(self.pick_id()),
            false => DependencyId::resolve(&self.generate_reference(), &self.pick_id()),
        };
        BodyKey { id, revision: Revision(self.pick_number()), token: [0; 16] }
    }

    fn generate_policy(&mut self) -> Announcement {
        let source = match self.0.random_range(0..3) {
            0 => ContentSource::Body,
            1 => ContentSource::Edit(self.generate_edit()),
            _ => ContentSource::Prepared(Revision(self.pick_number())),
        };
        Announcement { body: self.generate_key(), source, revocations: Default::default() }
    }

    fn generate_effect(&mut self) -> EffectKind {
        if self.0.random_bool(0.1) {
            return EffectKind::Prepare(self.generate_list(Self::generate_key));
        }
        EffectKind::Rules(RuleChanges {
            vms: self.generate_list(Self::generate_view),
            removed_vms: self.0.random_bool(0.1).then(|| self.pick_id()).into_iter().collect(),
            fleet: self.0.random_bool(0.05).then(|| self.generate_fleet()),
            references: if self.0.random_bool(0.1) { self.generate_references() } else { Vec::new() },
            dependencies: self.generate_list(Self::generate_policy),
            acknowledged_ages: Default::default(),
        })
    }
}

/// The runtime looks a VM's connection table up for each gate and transfer, so those must have one.
fn perform_actions(agent: &mut Agent<EmptyIndex>, tables: &mut BTreeSet<Id>) -> usize {
    let mut open_count = 0;
    for action in std::iter::from_fn(|| agent.poll_action()).collect::<Vec<_>>() {
        match action {
            AgentAction::BuildIndex { build, .. } => agent.handle_index_built(build, EmptyIndex, NOW),
            AgentAction::Send(_, AgentToRelay::Fetch(key)) => {
                // A group gets the wrong kind of content.
                let content = match key.id {
                    DependencyId::Set(_) => Content::Addresses(AddressSet::default()),
                    _ => Content::Rules(build_rules(0..1)),
                };
                let body = Body { rules: Some((key.revision, content)), key, revocations: Default::default() };
                agent.handle_relay_message(0, RelayToAgent::Body(body), NOW);
            }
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
        for revision in (2..20).chain(u64::MAX - 10..=u64::MAX) {
            send_effect(&mut agent, revision, generator.generate_effect());
            let (vm, version, epoch) = (generator.pick_id(), generator.pick_number(), generator.pick_number());
            agent.handle_handoff(
                0,
                &generator.pick_id(),
                &Handoff {
                    history: 1,
                    vm: vm.clone(),
                    epoch: Epoch(epoch),
                    version: Revision(version),
                    caveats: Default::default(),
                },
                NOW,
            );
            let epoch = generator.pick_number();
            agent.handle_peer_version(&vm, Epoch(epoch), Some(Revision(generator.pick_number())));
            _ = agent.release_for_cutover(&vm, Epoch(epoch), NOW);
            open_count += perform_actions(&mut agent, &mut tables);
        }
    }
    assert!(open_count > 1_000, "only {open_count} gates opened");
}

/// The store stages nothing while a predecessor holds a grant, but one forwarder per VM must not depend on that.
#[test]
fn late_handoff_does_not_reopen_a_released_epoch_whatever_the_view_lists() {
    let (mut fixture, vm) = (AgentFixture::open_session(), parse_id("vm"));
    let create_grant = |epoch, state, host| {
        let peer = Peer { host: parse_id(host), handoff_address: String::new() };
        GrantView { epoch, state, peer: Some(peer) }
    };
    let mut changes = fixture.describe_vm("vm", &[]);
    let epoch = changes.vms[0].1.grants[0].epoch;
    changes.vms[0].1.grants.push(create_grant(epoch + 1, GrantState::Staged, "successor"));
    fixture.send_changes(changes.clone());
    let (version, _) = fixture.get_gate("vm").unwrap();
    fixture.agent.handle_peer_version(&vm, epoch + 1, Some(version));
    fixture.agent.release_for_cutover(&vm, epoch + 1, fixture.now).unwrap();
    changes.vms[0].1.grants.insert(0, create_grant(epoch - 1, GrantState::Revoked, "predecessor"));
    fixture.send_changes(changes);

    let (sender, handoff) =
        (parse_id("predecessor"), Handoff { history: 1, vm, epoch, version, caveats: Default::default() });
    let admission = fixture.agent.admit_sender(&sender, 1, &handoff.vm, epoch, fixture.now);
    assert_eq!(admission, TransferAdmission::Accepted);
    assert_eq!(fixture.agent.handle_handoff(7, &sender, &handoff, fixture.now), TransferAdmission::Refused);
    fixture.poll();
    assert_eq!(fixture.get_gate("vm"), None);
}
