//! One state of the search, and its successors.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use az::Az;
use epochwall_agent_core::TransferAdmission;
use epochwall_lease::{FencerConfig, Floor, LeaseTable};
use epochwall_policy::Id;
use epochwall_protocol::messages::{self, Handoff, StoreToRelay};
use epochwall_protocol::timing::LEADER_TICK_INTERVAL;
use epochwall_protocol::{Epoch, LinkId, Revision, Term, Time};
use epochwall_state::command::{Command, Request};
use epochwall_state::{Decision, State, Tables};
use epochwall_store_core::leader::{Condition, LeaderConfig};
use epochwall_store_core::shard::ShardCount;
use epochwall_store_core::{EFFECT_LOG_LIMIT_BYTES, ShardedNode, StoreAction};

use super::host::{Host, Output};
use super::leases::{add_floor, install_witness};
use super::uploads::UploadEntries;
use super::{Bounds, Step};
use crate::oracle::{ConnectionTable, Oracle};
use crate::workload::{Edit, LinearIndex, load_bulk, parse_id, put_policy, put_vm};

pub(super) const TERM: Term = Term(1);
/// The time of the leader, the relays and the oracle.
pub(super) const NOW: Time = Time::from_secs(1);
const LEASE: Duration = Duration::from_secs(5);
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(250);
const VM: &str = "vm";
const POLICY: &str = "policy";
/// The id of the second VM, and of its own policy.
const NEIGHBOR: &str = "neighbor";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Delivery {
    pub source: usize,
    pub target: Id,
    pub handoff: Handoff,
    pub table: ConnectionTable,
}

#[derive(Clone, Debug)]
pub struct World {
    /// What is left of the bounds.
    budget: Bounds,
    log_fingerprint: u64,
    /// Its state follows from the log, the proposals, the effects in flight and the agents' last reports.
    store: Arc<ShardedNode>,
    /// The witness never learns of the floor that ends a session, so that session's agent keeps acting.
    leases: Arc<LeaseTable>,
    /// The effects on the way to each host's relay.
    effects: Vec<VecDeque<messages::Delivery>>,
    /// The last migration whose source the leader has proposed to recover.
    recovered_epoch: Epoch,
    proposals: Vec<Arc<Request>>,
    /// Follows from the log.
    upload_entries: UploadEntries,
    unacknowledged: BTreeSet<Revision>,
    hosts: Vec<Arc<Host>>,
    deliveries: Vec<Delivery>,
    oracle: Oracle,
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.budget, self.log_fingerprint, &self.unacknowledged, &self.deliveries).hash(hasher);
        self.proposals.iter().for_each(|request| request.encode().hash(hasher));
        for deliveries in &self.effects {
            deliveries.len().hash(hasher);
            deliveries.iter().for_each(|delivery| (delivery.effect.revision, &delivery.targets).hash(hasher));
        }
        self.hosts.iter().for_each(|host| host.fingerprint.hash(hasher));
        self.oracle.hash_observations(hasher);
    }
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        compute_hash(self) == compute_hash(other)
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl World {
    /// Every host has a session, and the VM forwards on the first.
    pub(super) fn new(budget: Bounds) -> Self {
        let mut state = State::from(Tables::new(1, LEASE));
        install_witness(&mut state);
        let (mut oracle, leases) = (Oracle::default(), Arc::new(state.leases.clone()));
        oracle.ledger.history = state.history;
        let config =
            LeaderConfig { fencer: FencerConfig::default(), secret: [0; 32], shard_count: ShardCount::from_limit(2) };
        let mut store = ShardedNode::new(config, EFFECT_LOG_LIMIT_BYTES);
        store.restore_state(state);
        store.handle_raft_status(Some(TERM), Vec::new(), NOW);
        drop(store.apply_entry(TERM, None, NOW));
        // No relay is pinged, so the first message on each link announces the leader.
        store.handle_timeout(NOW);
        let mut world = Self {
            budget,
            log_fingerprint: 0,
            store: Arc::new(store),
            leases,
            effects: vec![VecDeque::new(); budget.host_count],
            recovered_epoch: Epoch::ZERO,
            proposals: Vec::new(),
            upload_entries: UploadEntries::default(),
            unacknowledged: BTreeSet::new(),
            hosts: (0..budget.host_count).map(|index| Arc::new(Host::new(index, &mut oracle))).collect(),
            deliveries: Vec::new(),
            oracle,
        };
        for host in 0..budget.host_count {
            let id = world.hosts[host].id.clone();
            Arc::make_mut(&mut world.store).handle_relay_link_opened(host as LinkId, id, true, NOW);
            world.perform_store_actions();
        }
        world.run_internal_steps();
        let mut commands = vec![put_policy(POLICY, Edit::Patch, 0), put_vm(VM, &[POLICY])];
        if budget.has_neighbor {
            commands.extend([put_policy(NEIGHBOR, Edit::Patch, 0), put_vm(NEIGHBOR, &[NEIGHBOR, POLICY])]);
        }
        world.commit(load_bulk(commands, Some(&world.hosts[0].id)).into());
        world.run_internal_steps();
        world
    }

    fn run_internal_steps(&mut self) {
        let mut steps = Vec::new();
        self.list_internal_steps(&mut steps);
        if let Some(&step) = steps.first() {
            self.take_step(step);
            self.run_internal_steps();
        }
    }

    /// P1 to P5 hold, and once the cluster has nothing left to do, it has converged.
    pub(super) fn check_promises(&self) -> Result<(), String> {
        self.oracle.violation.clone().map_or(Ok(()), Err)?;
        let mut steps = Vec::new();
        self.list_internal_steps(&mut steps);
        match (steps.is_empty(), self.unacknowledged.first()) {
            (false, _) => Ok(()),
            (true, Some(revision)) => Err(format!("liveness: revision {revision} is never acknowledged")),
            (true, None) => self.oracle.check_convergence(NOW).map_err(|reason| format!("liveness: {reason}")),
        }
    }

    /// Lists the steps that the cluster eventually takes by itself.
    pub(super) fn list_internal_steps(&self, steps: &mut Vec<Step>) {
        steps.extend((0..self.proposals.len()).map(|index| Step::CommitProposal { index }));
        for (host, machines) in self.hosts.iter().enumerate() {
            let Host { agent, builds, now, lagging_revision, .. } = &**machines;
            steps.extend((1..=self.effects[host].len()).map(|effect_count| Step::Synchronize { host, effect_count }));
            steps.extend((0..builds.len()).map(|index| Step::FinishBuild { host, index }));
            if agent.list_vm_statuses(*now).any(|status| status.is_handing_off) {
                steps.push(Step::TimeOutHandoff { host });
            }
            if lagging_revision.is_some() {
                steps.push(Step::TimeOutRules { host });
            }
        }
    }

    pub(super) fn list_external_steps(&self, steps: &mut Vec<Step>) {
        let (vm, hosts) = (&self.oracle.ledger.vms[VM], 0..self.hosts.len());
        steps.extend((0..self.deliveries.len()).map(|index| Step::DeliverHandoff { index }));
        steps.extend(
            hosts.clone().filter(|&host| self.find_contacted_epoch(host).is_some()).map(|host| Step::Release { host }),
        );
        if self.budget.placement_count > 0 {
            let record = self.get_state().vms.get(VM);
            let is_source = |host: &usize| vm.placement.as_ref().is_some_and(|(_, id)| *id == self.hosts[*host].id);
            match record.map(|record| (record.is_deleted, record.is_settled(), vm.staged.is_some())) {
                None => steps.extend(hosts.clone().map(|host| Step::Create { host })),
                Some((true, ..)) => {}
                Some((false, is_settled, is_staged)) => {
                    steps.extend(hosts.clone().map(|host| Step::Place { host }).chain([Step::Delete]));
                    if vm.get_undecided_migration().is_some() {
                        steps.extend([Decision::Cutover, Decision::Abort].map(Step::Finish));
                    } else if vm.placement.is_some() {
                        steps.push(Step::Unplace);
                    }
                    if is_settled && !is_staged {
                        steps.extend(hosts.clone().filter(|host| !is_source(host)).map(|host| Step::Prepare { host }));
                    }
                }
            }
        }
        if self.budget.change_count > 0 {
            steps.extend([Edit::Patch, Edit::Build].map(Step::ChangePolicy));
            steps.extend(vm.spec.iter().flat_map(|spec| &spec.policies).map(|_| Step::DetachPolicy));
            if self.budget.has_neighbor {
                steps.extend([Edit::Patch, Edit::Build].map(Step::ChangeNeighborPolicy));
            }
        }
        steps.extend((self.budget.upload_count > 0).then_some(Step::BeginUpload));
        steps.extend((0..self.upload_entries.len()).map(|index| Step::ContinueUpload { index }));
        for host in hosts.filter(|_| self.budget.failure_count > 0) {
            steps.extend([Step::Crash { host }, Step::Upgrade { host }]);
            steps.extend(self.oracle.ledger.sessions.get(&self.hosts[host].id).map(|_| Step::Expire { host }));
        }
    }

    /// Returns the staged epoch that the host has last seen as a source.
    fn find_contacted_epoch(&self, host: usize) -> Option<Epoch> {
        self.hosts[host].agent.list_vm_statuses(self.hosts[host].now).find_map(|status| status.contacted_epoch)
    }

    pub(super) fn take_step(&mut self, step: Step) {
        let (id, serial) = (parse_id(VM), self.get_state().revision);
        let epoch = self.oracle.ledger.vms.get(VM).map_or(Epoch::ZERO, |vm| vm.get_latest_epoch());
        let get_id = |host: usize| self.hosts[host].id.clone();
        match step {
            Step::Prepare { host } => self.change_placement(Command::PrepareMigration { id, target: get_id(host) }),
            Step::Finish(decision) => {
                let (epoch, _) = *self.oracle.ledger.vms[VM].get_undecided_migration().expect("the step was listed");
                self.change_placement(Command::FinishMigration { id, epoch, decision });
            }
            Step::Place { host } => {
                self.change_placement(Command::PlaceVm { id, host: get_id(host), expected_epoch: epoch })
            }
            Step::Unplace => self.change_placement(Command::UnplaceVm { id, expected_epoch: epoch }),
            Step::Delete => self.change_placement(Command::DeleteVm { id }),
            Step::Create { host } => self.change_placement(load_bulk([put_vm(VM, &[POLICY])], Some(&get_id(host)))),
            Step::ChangePolicy(edit) => self.change_rules(put_policy(POLICY, edit, serial.0)),
            Step::ChangeNeighborPolicy(edit) => self.change_rules(put_policy(NEIGHBOR, edit, serial.0)),
            Step::BeginUpload => {
                self.budget.upload_count -= 1;
                let state = self.store.get_state().expect("the store has a state");
                let plan = self.oracle.ledger.plan_upload(state, put_policy(POLICY, Edit::Build, serial.0));
                self.upload_entries
                    .add_upload(plan, serial + 1)
                    .into_iter()
                    .for_each(|entry| self.commit(entry.into()));
            }
            Step::ContinueUpload { index } => {
                let entry = self.upload_entries.take_entry(index);
                self.commit(entry.into());
            }
            Step::DetachPolicy => self.change_rules(put_vm(VM, &[])),
            Step::Expire { host } => {
                let index = self.get_state().find_host(get_id(host).as_str()).expect("the host has a session");
                let sessions = vec![(index, self.oracle.ledger.sessions[&get_id(host)])];
                self.budget.failure_count -= 1;
                self.oracle.record_gates(host, None, Time::ZERO, Vec::new(), NOW);
                self.commit(Command::ExpireSessions { term: TERM, sessions }.into());
            }
            Step::Crash { host } | Step::Upgrade { host } => {
                self.budget.failure_count -= 1;
                self.update_host(host, |host, oracle| host.restart(matches!(step, Step::Upgrade { .. }), oracle));
            }
            Step::CommitProposal { index } => {
                let request = self.proposals.remove(index);
                self.commit(Request::clone(&request));
            }
            Step::Synchronize { host, effect_count } => {
                let message = StoreToRelay::Deliver(self.effects[host].drain(..effect_count).collect());
                self.update_host(host, |host, _| host.receive_store_message(message));
            }
            Step::FinishBuild { host, index } => self.update_host(host, |host, _| {
                let (build, rules) = host.builds.remove(index).expect("the step was listed");
                host.agent.handle_index_built(build, LinearIndex(rules), host.now);
            }),
            Step::Release { host: index } => {
                let epoch = self.find_contacted_epoch(index).expect("the step was listed");
                let version = self.hosts.iter().find_map(|host| host.agent.get_staged_version(&id, epoch));
                self.update_host(index, |host, oracle| {
                    host.agent.handle_peer_version(&id, epoch, version);
                    if host.agent.release_for_cutover(&id, epoch, host.now).is_ok() {
                        oracle.record_release(index, host.agent.get_session_key(), &id, epoch);
                    }
                });
            }
            Step::DeliverHandoff { index } => self.deliver_handoff(index),
            Step::TimeOutHandoff { host } => self.time_out_handoff(host),
            Step::TimeOutRules { host } => self.time_out_rules(host),
        }
    }

    fn change_placement(&mut self, command: Command) {
        self.budget.placement_count -= 1;
        self.commit(command.into());
    }

    fn change_rules(&mut self, command: Command) {
        self.budget.change_count -= 1;
        self.commit(command.into());
    }

    fn get_state(&self) -> &State {
        self.store.get_state().expect("the store has a state")
    }

    fn time_out_handoff(&mut self, host: usize) {
        self.update_host(host, |host, _| {
            host.now += HANDOFF_TIMEOUT;
            host.agent.handle_timeout(host.now);
        });
    }

    fn time_out_rules(&mut self, index: usize) {
        let Host { id, agent, lagging_revision, now, .. } = &*self.hosts[index];
        let (session, revision) = agent.get_session_key().zip(*lagging_revision).expect("the step was listed");
        let (state, deadline) = (self.get_state(), *now + LEASE);
        let host = state.find_host(id.as_str()).expect("the host has had a session");
        let leases = add_floor(&self.leases, host, Floor { session: session.id, revision });
        while self.hosts[index].lagging_revision.is_some() {
            if self.hosts[index].now > deadline {
                return self.oracle.record_result(Err("liveness: a lagging gate outlasts its floor".to_owned()));
            }
            self.update_leased_host(index, &leases, |host, _| {
                host.now = host.agent.get_next_deadline().max(host.now + Duration::from_millis(1));
                host.agent.handle_timeout(host.now);
            });
        }
    }

    fn deliver_handoff(&mut self, index: usize) {
        let Delivery { source, target, handoff, table } = self.deliveries[index].clone();
        let target = self.hosts.iter().position(|host| host.id == target).expect("the target is a host");
        let (sender, now) = (self.hosts[source].id.clone(), self.hosts[target].now);
        if self.hosts[target].agent.admit_sender(&sender, handoff.history, &handoff.vm, handoff.epoch, now)
            == TransferAdmission::Accepted
        {
            if !self.hosts[target].agent.is_peer_table_unneeded(&handoff.vm, handoff.epoch) {
                self.oracle
                    .get_tables(target)
                    .entry(handoff.vm.clone())
                    .and_modify(|own| own.merge_table(table, &handoff));
            }
            self.update_host(target, |host, _| {
                _ = host.agent.handle_handoff(index as LinkId, &sender, &handoff, host.now)
            });
        }
    }

    fn confirm_handoff(&mut self, index: usize) {
        let Delivery { source, handoff: Handoff { vm, epoch, .. }, .. } = self.deliveries[index].clone();
        self.update_host(source, |host, _| host.agent.handle_handoff_confirmed(&vm, epoch, host.now));
    }

    fn commit(&mut self, request: Request) {
        self.log_fingerprint = compute_hash((self.log_fingerprint, request.encode()));
        let store = Arc::make_mut(&mut self.store);
        if let (Ok(outcome), ..) = store.apply_entry(TERM, Some(request.clone()), NOW) {
            let (leader, replica) = store.get_leader_mut().expect("the store leads");
            if matches!(request.command, Command::RecoverSource { .. })
                && let Some((host, _)) = self.oracle.find_forwarder(VM, NOW)
            {
                self.oracle.record_result(Err(format!("P6: a recovery revoked {host}, which forwards")));
            }
            self.oracle.record_accepted(replica.revision, &request, outcome, NOW);
            self.unacknowledged.insert(replica.revision);
            leader.watch(replica, replica.revision.0, Condition::Acknowledged(outcome.revision));
        }
        self.perform_store_actions();
    }

    fn update_host(&mut self, index: usize, update: impl FnOnce(&mut Host, &mut Oracle)) {
        self.update_leased_host(index, &self.leases.clone(), update);
    }

    fn update_leased_host(&mut self, index: usize, leases: &LeaseTable, update: impl FnOnce(&mut Host, &mut Oracle)) {
        let host = Arc::make_mut(&mut self.hosts[index]);
        update(host, &mut self.oracle);
        let mut confirmations = Vec::new();
        for output in host.exchange_messages(leases, &mut self.oracle) {
            match output {
                Output::ToStore(message) => {
                    Arc::make_mut(&mut self.store).handle_relay_message(index as LinkId, message, NOW);
                }
                Output::Handoff(delivery) => self.deliveries.push(delivery),
                Output::Confirmation(delivery) => confirmations.push(delivery),
            }
        }
        self.perform_store_actions();
        confirmations.into_iter().for_each(|delivery| self.confirm_handoff(delivery));
    }

    fn perform_store_actions(&mut self) {
        Arc::make_mut(&mut self.store).handle_timeout(NOW);
        while let Some(action) = Arc::make_mut(&mut self.store).poll_action(NOW) {
            match action {
                StoreAction::SendToRelay(link, StoreToRelay::Deliver(batch)) => {
                    self.effects[link.az::<usize>()].extend(batch)
                }
                StoreAction::SendToRelay(link, message) => {
                    self.update_host(link.az::<usize>(), |host, _| host.receive_store_message(message));
                }
                StoreAction::ServeBody(link, job) => {
                    self.update_host(link.az::<usize>(), |host, _| host.receive_store_message(job.build_message()));
                }
                StoreAction::Propose(command) => self.proposals.push(Arc::new(command.into())),
                StoreAction::Resolve(watch, _) => {
                    self.unacknowledged.remove(&Revision(watch));
                    self.oracle.record_acknowledgement(Revision(watch), NOW);
                }
                action => panic!("a store without witnesses or other voters has no reason for {action:?}"),
            }
        }
        self.propose_recovery();
    }

    /// The leader decides that at its tick. The tick runs on a copy, so that the store's time stands still.
    fn propose_recovery(&mut self) {
        let vm = self.get_state().vms.get(VM).filter(|vm| vm.get_placement().is_none());
        if vm.and_then(|vm| vm.get_open_migration()).is_none_or(|migration| migration.epoch == self.recovered_epoch) {
            return;
        }
        let (mut store, tick_at) = (ShardedNode::clone(&self.store), NOW + LEADER_TICK_INTERVAL);
        store.handle_timeout(tick_at);
        while let Some(action) = store.poll_action(tick_at) {
            if let StoreAction::Propose(command @ Command::RecoverSource { epoch, .. }) = action {
                self.recovered_epoch = epoch;
                self.proposals.push(Arc::new(command.into()));
            }
        }
    }
}
