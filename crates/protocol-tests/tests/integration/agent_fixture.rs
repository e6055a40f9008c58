//! An agent whose relays are the test, with one real witness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochwall_agent_core::{Agent, AgentAction, AgentConfig, Gate, GateIndex, IndexReplacement, RuleIndex};
use epochwall_lease::{Floor, LeaseCommand, LeaseTable, Witness, WitnessFeed, WitnessToStore};
use epochwall_policy::{Id, RevocationRecord, RuleDelta, RuleSet};
use epochwall_protocol::content::{Content, Delta, DependencyId, Edit};
use epochwall_protocol::messages::{GrantState, Member, SetKind, *};
use epochwall_protocol::{Epoch, LinkId, Revision, SessionId, Time};

use crate::fixture::*;

pub const POLICY: &str = "acme.web";
pub const LEASE: Duration = Duration::from_secs(5);
pub const START_TIME: Time = Time::from_secs(100);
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
    let seed_addresses = vec!["relay-0:7400".to_owned(), "relay-1:7400".to_owned()];
    AgentConfig { host: parse_id(HOSTS[0]), failure_domain, zone, handoff_address, seed_addresses, random_seed }
}

/// Returns a lease table of history 1, and its only witness.
pub fn create_witness() -> (LeaseTable, Witness) {
    let member = Member { id: parse_id("witness"), address: "192.0.2.1:1".into(), failure_domain: "rack".into() };
    let (mut table, mut witness) = (LeaseTable::new(1, LEASE), Witness::new(member.clone(), 0, 1, Time::ZERO));
    table.apply(Revision(1), &LeaseCommand::InstallSecret([1; 32]));
    table.apply(Revision(2), &LeaseCommand::RegisterWitness { id: member.id.clone(), nonce: 1, replaces: None });
    table
        .apply(Revision(3), &LeaseCommand::InstallSet { id: Revision(2), kind: SetKind::Store, members: vec![member] });
    let status = WitnessToStore::Status(witness.get_status(Time::ZERO));
    witness.handle_message(&WitnessFeed::default().handle_message(&table, &status).unwrap(), Time::ZERO);
    (table, witness)
}

pub fn create_key(policy: &str, revision: Revision) -> BodyKey {
    BodyKey { id: DependencyId::Policy(parse_id(policy)), revision, token: [7; 16] }
}

pub struct AgentFixture {
    pub agent: Agent<PriorityIndex>,
    table: LeaseTable,
    witness: Witness,
    pub now: Time,
    nonce: [u8; 32],
    /// Of the host's last effect.
    pub revision: Revision,
    versions: BTreeMap<Id, Revision>,
    pub links: BTreeSet<LinkId>,
    /// These answer no ping.
    pub silent_links: BTreeSet<LinkId>,
    pub fetches: Vec<(LinkId, BodyKey)>,
    /// Each with its link's update count.
    pub reports: Vec<(LinkId, u64, Report)>,
    pub builds: Vec<(u64, RuleSet)>,
    /// The version of each open gate, and the priorities of its first policy.
    pub gates: BTreeMap<Id, (Revision, Vec<u32>)>,
    /// As last set, with the records of later replacements.
    pub whole_gates: BTreeMap<Id, Gate<PriorityIndex>>,
    /// The changes of one index in one open gate.
    pub replacement_count: usize,
    /// The VMs whose tables have a loss.
    pub losses: BTreeSet<Id>,
}

impl AgentFixture {
    pub fn wrap(agent: Agent<PriorityIndex>) -> Self {
        let (table, witness) = create_witness();
        let mut fixture = Self {
            agent,
            table,
            witness,
            now: START_TIME,
            nonce: [0; 32],
            revision: Revision(9),
            versions: BTreeMap::new(),
            links: BTreeSet::new(),
            silent_links: BTreeSet::new(),
            fetches: Vec::new(),
            reports: Vec::new(),
            builds: Vec::new(),
            gates: BTreeMap::new(),
            whole_gates: BTreeMap::new(),
            replacement_count: 0,
            losses: BTreeSet::new(),
        };
        fixture.poll();
        fixture
    }

    /// The agent has a lease, links 0 and 1, and no VM. The next revision is 10.
    pub fn open_session() -> Self {
        let mut fixture = Self::wrap(Agent::new(create_config(), Vec::new(), START_TIME));
        fixture.run_for(3_000);
        fixture.send_state(RuleChanges::default());
        assert!(fixture.agent.has_lease(fixture.now) && fixture.links.iter().eq(&[0, 1]));
        fixture
    }

    /// `vm` has [`POLICY`], which has the priority 1 at version 10, and its build has started.
    pub fn start_build() -> Self {
        let mut fixture = Self::open_session();
        fixture.place_vm("vm", &[POLICY]);
        fixture.answer_fetch(Revision(10), &[1]);
        fixture
    }

    /// The gate of `vm` is open at version 10.
    pub fn open_gate() -> Self {
        let mut fixture = Self::start_build();
        fixture.finish_build(&[1]);
        assert_eq!(fixture.get_gate("vm"), Some((Revision(10), vec![1])));
        fixture
    }

    /// Makes the witness refuse renewals below the current revision.
    pub fn raise_floor(&mut self) {
        let floor = Floor { session: SessionId(4), revision: self.revision };
        self.table.apply(self.revision + 1, &LeaseCommand::RaiseFloors(vec![(0, floor)]));
        let status = WitnessToStore::Status(self.witness.get_status(self.now));
        self.witness.handle_message(&WitnessFeed::default().handle_message(&self.table, &status).unwrap(), self.now);
    }

    pub fn resume_successor(&self) -> Self {
        Self::wrap(Agent::resume(create_config(), self.agent.save(), self.now))
    }

    pub fn receive(&mut self, link: LinkId, message: RelayToAgent) {
        self.agent.handle_relay_message(link, message, self.now);
        self.poll();
    }

    /// Returns the host's whole state at the current revision.
    pub fn create_state(&self, rules: RuleChanges) -> ChainedEffect {
        let (terms, witnesses) =
            (self.table.get_session_terms(0, SessionId(4)).unwrap(), self.table.get_witness_view());
        let session = Some(SessionOffer {
            nonce: self.nonce,
            terms,
            witnesses,
            previous_end: Default::default(),
            may_lack_guests: Default::default(),
        });
        let kind = EffectKind::Host(Box::new(HostState { session, rules, lineage: Default::default() }));
        ChainedEffect {
            previous: Revision::ZERO,
            effect: Arc::new(Effect { history: 1, era: 0, revision: self.revision, kind }),
        }
    }

    pub fn send_state(&mut self, rules: RuleChanges) {
        self.send_effect(self.create_state(rules));
    }

    /// Appends an effect to the host's chain, without sending it.
    pub fn append_effect(&mut self, kind: EffectKind) -> ChainedEffect {
        self.revision += 1;
        let effect = Arc::new(Effect { history: 1, era: 0, revision: self.revision, kind });
        ChainedEffect { previous: self.revision - 1, effect }
    }

    pub fn send_effect(&mut self, effect: ChainedEffect) {
        self.receive(0, RelayToAgent::Update(vec![effect]));
    }

    pub fn send_changes(&mut self, changes: RuleChanges) {
        let effect = self.append_effect(EffectKind::Rules(changes));
        self.send_effect(effect);
    }

    /// Describes a VM as of the next revision, which is also the version of each policy that is new.
    pub fn describe_vm(&mut self, vm: &str, policies: &[&str]) -> RuleChanges {
        let revision = self.revision + 1;
        let announce_policy = |policy: &&str| {
            let version = *self.versions.entry(parse_id(policy)).or_insert(revision);
            Announcement {
                body: create_key(policy, version),
                source: ContentSource::Body,
                revocations: Default::default(),
            }
        };
        let announcements = policies.iter().map(announce_policy).collect();
        let grants = vec![GrantView { epoch: Epoch(8), state: GrantState::Active, peer: None }];
        let (policies, identity) = (policies.iter().copied().map(parse_id).collect(), Default::default());
        let view = VmView {
            arrival: Default::default(),
            origin: Default::default(),
            modified: revision,
            spec_version: revision,
            tenant: parse_id("acme"),
            policies,
            operator_policy_count: 0,
            identity,
            grants,
            revocations: Default::default(),
        };
        RuleChanges { vms: vec![(parse_id(vm), view)], dependencies: announcements, ..RuleChanges::default() }
    }

    /// Adds the VM, or replaces its policies.
    pub fn place_vm(&mut self, vm: &str, policies: &[&str]) {
        let changes = self.describe_vm(vm, policies);
        self.send_changes(changes);
    }

    pub fn append_version(&mut self, policy: &str, source: ContentSource) -> ChainedEffect {
        self.versions.insert(parse_id(policy), self.revision + 1);
        let dependencies =
            vec![Announcement { body: create_key(policy, self.revision + 1), source, revocations: Default::default() }];
        self.append_effect(EffectKind::Rules(RuleChanges { dependencies, ..RuleChanges::default() }))
    }

    pub fn announce_version(&mut self, policy: &str, source: ContentSource) {
        let effect = self.append_version(policy, source);
        self.send_effect(effect);
    }

    pub fn append_edit(&mut self, policy: &str, removed: &[u32], added: &[u32]) -> ChainedEffect {
        let [removed, added] = [removed, added].map(|priorities| build_rules(priorities.iter().copied()));
        let edit = Edit {
            base: self.versions[policy],
            version: self.revision + 1,
            delta: Delta::Rules(RuleDelta { removed, added }),
        };
        self.append_version(policy, ContentSource::Edit(Arc::new(edit)))
    }

    /// Edits [`POLICY`].
    pub fn edit_policy(&mut self, removed: &[u32], added: &[u32]) {
        let effect = self.append_edit(POLICY, removed, added);
        self.send_effect(effect);
    }

    #[track_caller]
    pub fn take_only_fetch(&mut self) -> (LinkId, BodyKey) {
        assert_eq!(self.fetches.len(), 1, "{:?}", self.fetches);
        self.fetches.remove(0)
    }

    #[track_caller]
    pub fn answer_fetch(&mut self, revision: Revision, priorities: &[u32]) {
        let ((link, key), rules) = (self.take_only_fetch(), build_rules(priorities.iter().copied()));
        self.receive(
            link,
            RelayToAgent::Body(Body {
                key,
                rules: Some((revision, Content::Rules(rules))),
                revocations: Default::default(),
            }),
        );
    }

    #[track_caller]
    pub fn finish_build(&mut self, expected_priorities: &[u32]) {
        let (build, rules) = self.builds.pop().expect("the agent has started a build");
        let priorities = list_priorities(&rules);
        assert_eq!(priorities, expected_priorities);
        self.agent.handle_index_built(build, PriorityIndex { priorities, is_patched: false }, self.now);
        self.poll();
    }

    /// Answers the only fetch with the current revision, and finishes its build.
    #[track_caller]
    pub fn supply_rules(&mut self, priorities: &[u32]) {
        self.answer_fetch(self.revision, priorities);
        self.finish_build(priorities);
    }

    /// Finishes builds of the priority 1 until none is left.
    pub fn finish_builds(&mut self) {
        while !self.builds.is_empty() {
            self.finish_build(&[1]);
        }
    }

    pub fn run_timer(&mut self) {
        self.agent.handle_timeout(self.now);
        self.poll();
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.agent.get_next_deadline() <= end {
            self.now = self.now.max(self.agent.get_next_deadline());
            self.run_timer();
            assert!(self.agent.get_next_deadline() > self.now, "the timer is always due");
        }
        self.now = end;
    }

    pub fn get_gate(&self, vm: &str) -> Option<(Revision, Vec<u32>)> {
        self.gates.get(vm).cloned()
    }

    /// Returns the records of the gate's dependencies, and then those of its lists.
    pub fn list_records(&self, vm: &str) -> Vec<RevocationRecord> {
        let gate = &self.whole_gates[vm];
        [&gate.policy_records[..], &gate.set_records, &gate.list_records].concat()
    }

    pub fn get_report(&self) -> &Report {
        &self.reports.last().expect("the agent has reported").2
    }

    pub fn get_priorities(&self) -> Option<Vec<u32>> {
        self.agent.get_policy_rules(&parse_id(POLICY)).as_ref().map(list_priorities)
    }

    fn replace_index(
        &mut self,
        IndexReplacement { vms, dependency, version, index, record }: IndexReplacement<PriorityIndex>,
    ) {
        for vm in vms.iter() {
            let Some(((gate_version, priorities), gate)) = self.gates.get_mut(vm).zip(self.whole_gates.get_mut(vm))
            else {
                continue;
            };
            *gate_version = version.max(*gate_version);
            self.replacement_count += 1;
            if let (DependencyId::Policy(policy), GateIndex::Rules(index)) = (&dependency, &index) {
                let position = gate.policies.iter().position(|(id, _)| id == policy).expect("the gate has the policy");
                gate.policy_records[position] = record.clone();
                if position == 0 {
                    priorities.clone_from(&index.priorities);
                }
            } else {
                let position =
                    gate.sets.find_position(&dependency.to_reference().unwrap()).expect("the gate has the set");
                Arc::make_mut(&mut gate.set_records)[position] = record.clone();
            }
        }
    }

    pub fn poll(&mut self) {
        while let Some(action) = self.agent.poll_action() {
            match action {
                AgentAction::Connect { link, .. } => {
                    self.links.insert(link);
                    self.agent.handle_relay_message(link, RelayToAgent::Directory(Arc::default()), self.now);
                }
                AgentAction::Disconnect(link) => drop(self.links.remove(&link)),
                AgentAction::Send(_, AgentToRelay::Open(request)) => self.nonce = request.nonce,
                AgentAction::Send(link, AgentToRelay::Fetch(key)) => self.fetches.push((link, key)),
                AgentAction::Send(link, AgentToRelay::Report { update_count, report }) => {
                    self.reports.extend(report.map(|report| (link, update_count, report)));
                }
                AgentAction::Send(link, AgentToRelay::Ping) if !self.silent_links.contains(&link) => {
                    self.agent.handle_relay_message(link, RelayToAgent::Pong(Default::default()), self.now);
                }
                AgentAction::SendToWitness { datagram, .. } => {
                    let Some(reply) = self.witness.handle_datagram(&datagram, self.now) else {
                        // The retry after a refusal has the time of the request, and so counts as a replay.
                        assert!(self.agent.get_required_revision().is_some());
                        continue;
                    };
                    self.agent.handle_lease_datagram(&reply, self.now);
                    self.agent.handle_timeout(self.now);
                }
                AgentAction::RecordLoss { vm, .. } => drop(self.losses.insert(vm)),
                AgentAction::ApplyDelta(job) => self.agent.handle_delta_applied(job.run(), self.now),
                AgentAction::BuildIndex { build, rules, .. } => self.builds.push((build, rules)),
                AgentAction::SetGates { gates, .. } => {
                    for (vm, gate) in gates {
                        self.gates.remove(&vm);
                        let Some(gate) = gate else { continue };
                        let priorities = gate.policies.first().map(|(_, index)| index.priorities.clone());
                        self.gates.insert(vm.clone(), (gate.version, priorities.unwrap_or_default()));
                        self.whole_gates.insert(vm, gate);
                    }
                }
                AgentAction::ReplaceIndexes(replacements) => {
                    replacements.into_iter().for_each(|replacement| self.replace_index(replacement));
                }
                _ => {}
            }
        }
    }
}
