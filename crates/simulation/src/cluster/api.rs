//! What API callers do. A caller waits on every node that believes that it leads, and takes the first answer.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_lease::{LeaseCommand, SlotCommand};
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::SetStatus;
use epochwall_protocol::{Revision, Term};
use epochwall_state::command::{Command, Idempotency, Outcome, Refusal, Request};
use epochwall_state::{ItemResults, PlacementOutcome, ZoneCommand};
use epochwall_store_core::leader::{ChangeStatus, Condition, Liveness, WatchId};

use super::staging::StagedWrites;
use super::{Cluster, Input, NodeId};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct Watch {
    /// The revision at which the request was committed.
    revision: Revision,
    condition: Condition,
    /// The terms whose leader has been asked.
    terms: Vec<Term>,
    /// A leader has answered that an isolated zone blocks the change. The caller asks again once none does.
    is_blocked: bool,
}

#[derive(Debug, Default)]
pub(super) struct Api {
    watches: BTreeMap<WatchId, Watch>,
    next_watch: WatchId,
    /// The result of each request that had an idempotency key.
    results: BTreeMap<u128, Result<Outcome, Refusal>>,
    next_key: u128,
    /// What each placement write waits for, and whether a caller was told that it holds.
    placements: BTreeMap<Revision, (Condition, bool)>,
    pub staged_writes: StagedWrites,
}

impl Api {
    /// Returns `command` as a request with a new idempotency key, and that key.
    pub fn build_request(&mut self, command: Command) -> (u128, Request) {
        self.next_key += 1;
        let key = u128::MAX - self.next_key;
        (key, Request { idempotency: Some(Idempotency { key, fingerprint: 0 }), ..command.into() })
    }

    pub fn add_watch(&mut self, revision: Revision, condition: Condition) {
        self.next_watch += 1;
        self.watches.insert(self.next_watch, Watch { revision, condition, terms: Vec::new(), is_blocked: false });
    }

    /// Ends the calls that wait for entries which the log no longer has.
    pub fn cancel_watches(&mut self) {
        self.watches.clear();
        self.placements.clear();
        self.staged_writes = StagedWrites::default();
    }
}

impl Cluster {
    /// Sends the request once to the current leader. It may be lost.
    pub fn submit(&mut self, request: Request) {
        if let Some(leader) = self.get_leader() {
            self.propose(leader, request);
        }
    }

    /// Repeats the command under one idempotency key until it is committed.
    pub fn execute(&mut self, command: Command, timeout: Duration) -> Result<Result<Outcome, Refusal>, String> {
        let ((key, request), deadline) = (self.api.build_request(command), self.now + timeout);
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

    /// Returns whether a caller has been told that an isolated zone blocks the change at `revision`, and still waits for it.
    pub fn is_reported_blocked(&self, revision: Revision) -> bool {
        self.api.watches.values().any(|watch| watch.condition == Condition::Acknowledged(revision) && watch.is_blocked)
    }

    /// Returns what the current leader tells a caller whose change is not yet acknowledged.
    pub fn get_change_status(&self, revision: Revision) -> Option<ChangeStatus> {
        let node = self.get_leader()?;
        let (leader, replica) = self.stores[node].machine.as_ref()?.get_leader()?;
        leader.get_change_status(replica, revision, self.read_clock(node))
    }

    pub fn get_liveness(&self, host: NodeId) -> Option<Liveness> {
        let node = self.get_leader()?;
        let (leader, replica) = self.stores[node].machine.as_ref()?.get_leader()?;
        let state = &replica.state;
        Some(leader.get_liveness(state, state.find_host(self.get_identity(host).as_str())?, self.read_clock(node)))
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
        if state.lineage.continuity != Continuity::Verified {
            return Err(format!("the history is {:?}", state.lineage.continuity));
        }
        let sets = state.leases.list_sets();
        if !state.unacknowledged.is_empty() || sets.iter().any(|set| set.status != SetStatus::Current) {
            return Err(format!("the log still holds {:?} and {sets:?}", state.unacknowledged));
        }
        if let Some(backlog) = state.list_zone_backlogs().next() {
            return Err(format!("the log still holds {backlog:?}"));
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
            if self.now >= deadline || self.is_history_stopped() {
                return Err(format!("liveness: {reason} within {timeout:?}, at {:?}", self.now));
            }
            self.run_for(Duration::from_millis(50))?;
        }
        Ok(())
    }

    pub(super) fn propose(&mut self, node: NodeId, request: Request) {
        self.schedule_soon(node, Input::Append(Box::new(request)));
    }

    /// The oracle takes the items of a batch for as many entries, each with a caller of its own.
    pub(super) fn record_items(&mut self, request: &Request, results: &ItemResults) {
        let Command::WriteVms(items) = &request.command else { return };
        let first_revision = self.get_state().revision + 1 - results.len() as u64;
        for ((index, item), result) in (0..).zip(items).zip(results) {
            self.count("batched writes");
            self.record_commit(first_revision + index, &item.clone().into_request(), result);
        }
    }

    pub(super) fn record_commit(&mut self, revision: Revision, request: &Request, result: &Result<Outcome, Refusal>) {
        if !matches!(result, Err(Refusal::Recorded(_))) {
            self.api.results.extend(request.idempotency.map(|idempotency| (idempotency.key, result.clone())));
        }
        self.continue_staged_write(request, result);
        match (&request.command, result) {
            (Command::SkipRevisionsAfter { .. }, Ok(_)) => self.oracle.ledger.renumber_versions(&self.raft.state),
            (Command::CutOverAtVersion { .. }, Ok(_)) => self.count("cutovers at a version"),
            (Command::CutOverAtVersion { .. }, Err(Refusal::RulesChanged(_))) => self.count("outdated cutovers"),
            (Command::PrepareMigrationAtEpoch { .. }, Ok(_)) => self.count("stagings at an epoch"),
            (Command::PrepareMigrationAtEpoch { .. }, Err(Refusal::EpochMismatch { .. })) => {
                self.count("outdated stagings")
            }
            _ => {}
        }
        let outcome = match result {
            Ok(outcome) => *outcome,
            Err(Refusal::Recorded(_)) => return self.count("late attempts at refused requests"),
            Err(refusal) => return self.oracle.ledger.record_refusal(request, refusal),
        };
        self.oracle.record_accepted(revision, request, outcome, self.now);
        if let Some(record) = self.get_state().placement_outcomes.pending.get(&revision) {
            self.api.placements.insert(revision, (record.write.clone().into(), false));
        }
        let acknowledged = Condition::Acknowledged(outcome.revision);
        let conditions = match (request.command.clone(), outcome.epoch) {
            (
                Command::PrepareMigration { id, .. }
                | Command::PrepareMigrationAtEpoch { id, .. }
                | Command::RestageMigration { id, .. },
                Some(epoch),
            ) => {
                vec![Condition::Staged { vm: id, epoch }]
            }
            (
                Command::PlaceVm { id, .. }
                | Command::FinishMigration { id, .. }
                | Command::RevertMigration { id, .. }
                | Command::CutOverAtVersion { id, .. },
                Some(epoch),
            ) => {
                vec![acknowledged, Condition::Open { vm: id.clone(), epoch }, Condition::Settled { vm: id }]
            }
            (Command::PutPolicy { .. } | Command::PatchPolicy { .. } | Command::DeletePolicy { .. }, _) => {
                vec![acknowledged]
            }
            (Command::PutVm { .. } | Command::DeleteVm { .. } | Command::BulkLoad { .. }, _) => vec![acknowledged],
            (Command::RollbackPolicy { .. } | Command::DeleteAddressSet { .. } | Command::EditBulk(_), _) => {
                vec![acknowledged]
            }
            (Command::PutAddressSet { .. } | Command::PatchAddressSet { .. }, _) => {
                self.count("address set writes");
                vec![acknowledged]
            }
            (Command::UnplaceVm { .. }, _) => {
                self.count("unplacements");
                vec![acknowledged]
            }
            (Command::EditNics { .. }, _) => {
                self.count("NIC edits");
                vec![acknowledged]
            }
            (Command::SetFleetPolicies { .. }, _) => {
                self.count("fleet policy lists");
                vec![acknowledged]
            }
            (Command::WriteFleetPolicies(_) | Command::ConfirmFleetPolicies { .. }, _) => {
                self.count("fleet rollouts");
                vec![acknowledged]
            }
            (Command::RevertFleetPolicies { .. }, _) => {
                self.count("fleet reverts");
                vec![acknowledged]
            }
            (Command::Transact(_), _) => {
                self.count("transactions");
                vec![acknowledged]
            }
            (Command::CommitUpload { .. }, _) => {
                self.count("committed uploads");
                vec![acknowledged]
            }
            (Command::PrepareUpload { .. } | Command::PrepareAttachment { .. }, _) => {
                vec![Condition::Prepared(outcome.revision)]
            }
            (Command::RecordPlacements(outcomes), _) => return self.check_placement_outcomes(&outcomes),
            (Command::Zone { command: ZoneCommand::Isolate, .. }, _) => return self.count("zone isolations"),
            (Command::Zone { command: ZoneCommand::Rejoin, .. }, _) => return self.count("zone rejoins"),
            (Command::Zone { command: ZoneCommand::Fence { .. }, .. }, _) => return self.count("zone fences"),
            (Command::ExpireSessions { .. }, _) => return self.count("expiries"),
            (Command::OpenSession { .. }, _) => return self.count("sessions"),
            (Command::StopHistory { .. }, _) => return self.count("stopped histories"),
            (Command::VerifyHistory { era: 1.. }, _) => return self.count("verified recoveries"),
            (Command::RecoverSource { .. }, _) => return self.count("source recoveries"),
            (Command::Lease(LeaseCommand::Slots(SlotCommand::Change(_))), _) => {
                self.raft.slot_change_revision = revision;
                return;
            }
            (Command::Lease(LeaseCommand::RetireSet { .. }), _) => return self.count("witness retirements"),
            (Command::Lease(LeaseCommand::SetProbation { lease: Some(_), .. }), _) => return self.count("probations"),
            _ => return,
        };
        conditions.into_iter().for_each(|condition| self.api.add_watch(revision, condition));
    }

    fn check_placement_outcomes(&mut self, outcomes: &[(Revision, PlacementOutcome)]) {
        for (revision, outcome) in outcomes {
            let is_wrong = match (outcome, self.api.placements.remove(revision)) {
                (PlacementOutcome::Ready, Some((Condition::Open { vm, epoch }, _))) => {
                    !self.oracle.has_forwarded(&vm, epoch)
                }
                (PlacementOutcome::Superseded, Some((_, is_confirmed))) => is_confirmed,
                _ => false,
            };
            if is_wrong {
                self.oracle.record_result(Err(format!("P1: placement {revision} is wrongly recorded as {outcome:?}")));
            }
        }
    }

    /// Passes the leader each watch whose request it has applied.
    pub(super) fn watch_requests(&mut self, node: NodeId) {
        let machine = self.stores[node].machine.as_mut();
        let Some((leader, replica)) = machine.and_then(|machine| machine.get_leader_mut()) else { return };
        for (&id, watch) in &mut self.api.watches {
            watch.is_blocked &= matches!(watch.condition, Condition::Acknowledged(it) if replica.is_blocked(it));
            if watch.is_blocked {
                continue;
            }
            if watch.revision <= replica.state.revision && !watch.terms.contains(&leader.get_term()) {
                watch.terms.push(leader.get_term());
                leader.watch(&replica.state, id, watch.condition.clone());
            }
        }
        self.drive_store(node, |_, _| {});
    }

    pub(super) fn resolve_watch(&mut self, node: NodeId, id: WatchId, is_met: bool) {
        let Some(Watch { revision, condition, .. }) = self.api.watches.remove(&id) else { return };
        self.trace(node, format_args!("RESOLVED {condition:?} of request {revision}: {is_met}"));
        if let Some((_, is_confirmed)) = self.api.placements.get_mut(&revision).filter(|(own, _)| *own == condition) {
            *is_confirmed |= is_met;
        }
        match (condition, is_met) {
            (Condition::Acknowledged(_), true) => {
                self.count("acknowledgements");
                self.oracle.record_acknowledgement(revision, self.now);
            }
            (condition @ Condition::Acknowledged(_), false) if self.config.has_zone_witnesses => {
                self.count("blocked changes");
                self.api.watches.insert(id, Watch { revision, condition, terms: Vec::new(), is_blocked: true });
            }
            (Condition::Acknowledged(_), false) => {
                self.oracle.record_result(Err(format!("liveness: the acknowledgement of {revision} failed")));
            }
            (Condition::Prepared(prepared), _) => self.finish_preparation(prepared),
            (Condition::Open { vm, epoch }, true) if !self.oracle.has_forwarded(&vm, epoch) => {
                self.oracle.record_result(Err(format!("P1: {vm} is reported open at epoch {epoch}, but never was")));
            }
            _ => {}
        }
    }
}
