//! What API callers and operators do. A caller waits on every node that believes that it leads, and takes the first answer.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_protocol::command::{Command, Idempotency, Outcome, Refusal, Request};
use epochwall_protocol::leader::{ChangeStatus, Condition, WatchId};
use epochwall_protocol::state::{State, Tables};
use epochwall_protocol::{Revision, Term, add_drift_margin};

use super::raft::Raft;
use super::stores::Store;
use super::{Cluster, Exit, Fault, Input, NodeId};
use crate::oracle::Ledger;

/// A restore takes its history id from the wall clock, which is far beyond any revision.
const HISTORY_SPACING: u64 = 1_000_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct Watch {
    /// The revision at which the request was committed.
    revision: Revision,
    condition: Condition,
    /// The terms whose leader has been asked.
    terms: Vec<Term>,
}

#[derive(Debug, Default)]
pub(super) struct Api {
    watches: BTreeMap<WatchId, Watch>,
    next_watch: WatchId,
    /// The result of each request that had an idempotency key.
    results: BTreeMap<u128, Result<Outcome, Refusal>>,
}

#[derive(Clone, Debug)]
pub struct Backup(Tables, Ledger);

impl Cluster {
    /// Sends the request once to the current leader. It may be lost.
    pub fn submit(&mut self, request: Request) {
        if let Some(leader) = self.get_leader() {
            self.propose(leader, request);
        }
    }

    /// Repeats the command under one idempotency key until it is committed.
    pub fn execute(&mut self, command: Command, timeout: Duration) -> Result<Result<Outcome, Refusal>, String> {
        let (key, deadline) = (u128::MAX - self.api.results.len() as u128, self.now + timeout);
        let request = Request { idempotency: Some(Idempotency { key, fingerprint: 0 }), ..command.into() };
        while !self.api.results.contains_key(&key) {
            if self.now >= deadline {
                return Err(format!("liveness: {:?} is not committed within {timeout:?}", request.command));
            }
            self.submit(request.clone());
            let retry_at = self.now + RETRY_INTERVAL;
            self.run_until(timeout, |cluster| cluster.api.results.contains_key(&key) || cluster.now >= retry_at)?;
        }
        Ok(self.api.results[&key].clone())
    }

    /// Returns whether no caller waits for `condition` any more.
    pub fn is_resolved(&self, condition: &Condition) -> bool {
        self.api.watches.values().all(|watch| watch.condition != *condition)
    }

    /// Returns what the current leader tells a caller whose change is not yet acknowledged.
    pub fn get_change_status(&self, revision: Revision) -> Option<ChangeStatus> {
        let node = self.get_leader()?;
        let Store { leader, replica, .. } = &self.stores[node];
        leader.as_ref()?.get_change_status(&replica.as_ref()?.state, revision, self.read_clock(node))
    }

    pub fn force_expiry(&mut self, host: NodeId) {
        let id = self.get_identity(host).clone();
        let Some(node) = self.get_leader().filter(|&node| self.is_responsive(node)) else { return };
        self.trace(node, format_args!("FORCE the expiry of {id}"));
        self.drive_leader(node, |leader, replica, _| {
            replica.state.find_host(id.as_str()).into_iter().for_each(|host| leader.force_expiry(&replica.state, host));
        });
    }

    pub fn take_backup(&self) -> Backup {
        Backup(Tables::clone(self.get_state()), self.oracle.ledger.clone())
    }

    /// Stops every store node and witness, waits out the leases, then starts a new history. Other relays keep running.
    pub fn restore_backup(&mut self, Backup(tables, ledger): Backup) -> Result<(), String> {
        let witnesses = self.get_state().witness_sets.iter().flat_map(|set| &set.members);
        let nodes: Vec<_> =
            self.list_stores().chain(witnesses.map(|witness| self.find_node(&witness.address))).collect();
        self.repairs.retain(|(_, fault)| !matches!(fault, Fault::Stopped(node, _) if nodes.contains(node)));
        let outage: Vec<_> = nodes.into_iter().map(|node| Fault::Stopped(node, Exit::Crash)).collect();
        outage.iter().for_each(|&fault| self.inject(fault));
        self.run_for(add_drift_margin(self.config.lease))?;
        let history = (self.get_state().revision / HISTORY_SPACING + 1) * HISTORY_SPACING;
        let tables = State::from(tables).start_history(history);
        self.trace(0, format_args!("RESTORE {tables:?}"));
        self.count("restores");
        self.oracle.record_restore(ledger, &tables, self.now);
        self.raft = Raft::new(&tables, self.now);
        self.stores.fill_with(|| Store::new(tables.clone()));
        self.api.watches.clear();
        outage.iter().for_each(|&fault| self.repair(fault));
        Ok(())
    }

    /// Fails unless every call has returned, the log holds nothing unfinished, and each VM forwards where it should.
    pub fn check_convergence(&self) -> Result<(), String> {
        let state = self.get_state();
        if !self.is_log_committed() {
            return Err("the log has no leader, or has uncommitted entries".to_owned());
        }
        if let Some(watch) = self.api.watches.values().find(|watch| !self.may_wait(&watch.condition)) {
            return Err(format!("a caller still waits for {:?}", watch.condition));
        }
        if let Some((id, vm)) = state.vms.iter().find(|(_, vm)| !vm.is_settled()) {
            return Err(format!("{id} has the grants {:?}", vm.grants));
        }
        if !state.unacknowledged.is_empty() || state.witness_sets.len() > 1 {
            return Err(format!("the log still holds {:?} and {:?}", state.unacknowledged, state.witness_sets));
        }
        self.oracle.check_convergence(self.now)
    }

    /// Returns whether the condition depends on a dead host or on a decision of the caller.
    fn may_wait(&self, condition: &Condition) -> bool {
        let (Condition::Open { vm, .. } | Condition::Staged { vm, .. }) = condition else { return false };
        let record = &self.oracle.ledger.vms[vm];
        // A hypervisor can release an epoch before the leader sees it open. The cutover or abort then ends the wait.
        matches!(condition, Condition::Open { .. }) && record.staged.is_some()
            || record.placement.iter().chain(&record.staged).any(|(_, host)| !self.oracle.is_running(host))
    }

    pub fn run_until_converged(&mut self, timeout: Duration) -> Result<(), String> {
        let deadline = self.now + timeout;
        while let Err(reason) = self.check_convergence() {
            if self.now >= deadline {
                return Err(format!("liveness: {reason} after {timeout:?}, at {:?}", self.now));
            }
            self.run_for(Duration::from_millis(50))?;
        }
        Ok(())
    }

    pub(super) fn propose(&mut self, node: NodeId, request: Request) {
        self.schedule_soon(node, Input::Append(Box::new(request)));
    }

    pub(super) fn record_commit(&mut self, request: &Request, result: &Result<Outcome, Refusal>) {
        let revision = self.get_state().revision;
        self.api.results.extend(request.idempotency.map(|idempotency| (idempotency.key, result.clone())));
        let &Ok(outcome) = result else { return };
        self.oracle.record_accepted(revision, request, outcome, self.now);
        let acknowledged = Condition::Acknowledged(outcome.revision);
        let conditions = match (request.command.clone(), outcome.epoch) {
            (Command::PrepareMigration { id, .. }, Some(epoch)) => vec![Condition::Staged { vm: id, epoch }],
            (Command::PlaceVm { id, .. } | Command::FinishMigration { id, .. }, Some(epoch)) => {
                vec![acknowledged, Condition::Open { vm: id.clone(), epoch }, Condition::Settled { vm: id }]
            }
            (Command::PutPolicy { .. } | Command::PatchPolicy { .. } | Command::DeletePolicy { .. }, _) => {
                vec![acknowledged]
            }
            (Command::PutVm { .. } | Command::DeleteVm { .. } | Command::BulkLoad { .. }, _) => vec![acknowledged],
            (Command::ExpireSessions { .. }, _) => return self.count("expiries"),
            (Command::OpenSession { .. }, _) => return self.count("sessions"),
            (Command::RetireWitnesses { .. }, _) => return self.count("witness retirements"),
            _ => return,
        };
        for condition in conditions {
            self.api.next_watch += 1;
            self.api.watches.insert(self.api.next_watch, Watch { revision, condition, terms: Vec::new() });
        }
    }

    /// Passes the leader each watch whose request it has applied.
    pub(super) fn watch_requests(&mut self, node: NodeId) {
        let Store { leader: Some(leader), replica: Some(replica), .. } = &mut self.stores[node] else { return };
        for (&id, watch) in &mut self.api.watches {
            if watch.revision <= replica.state.revision && !watch.terms.contains(&leader.get_term()) {
                watch.terms.push(leader.get_term());
                leader.watch(&replica.state, id, watch.condition.clone());
            }
        }
        self.drive_leader(node, |_, _, _| {});
    }

    pub(super) fn resolve_watch(&mut self, node: NodeId, id: WatchId, is_met: bool) {
        let Some(Watch { revision, condition, .. }) = self.api.watches.remove(&id) else { return };
        self.trace(node, format_args!("RESOLVED {condition:?} of request {revision}: {is_met}"));
        match (condition, is_met) {
            (Condition::Acknowledged(_), true) => {
                self.count("acknowledgements");
                self.oracle.record_acknowledgement(revision, self.now);
            }
            (Condition::Acknowledged(_), false) => {
                self.oracle.record_result(Err(format!("liveness: the acknowledgement of {revision} failed")));
            }
            (Condition::Open { vm, epoch }, true) if !self.oracle.has_forwarded(&vm, epoch) => {
                self.oracle.record_result(Err(format!("P1: {vm} is reported open at epoch {epoch}, but never was")));
            }
            _ => {}
        }
    }
}
