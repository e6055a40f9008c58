//! Checks the promises from what can be observed outside the state machines: accepted commands, acknowledgements, the
//! gates and leases that agents publish, and the messages that they send.
//!
//! Time alone can only stop a gate from forwarding, so checking at each of those events checks every instant.

mod dependencies;
mod fleet;
mod guests;
mod ledger;
pub(crate) mod revisions;
mod revocations;
mod truncations;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;

use epochwall_agent_core::{Gate, GateIndex, IndexReplacement};
use epochwall_lease::Datagram;
use epochwall_policy::{Id, REVOCATION_RETENTION};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::lineage::Position;
use epochwall_protocol::messages::{AgentToRelay, Handoff, Report, SessionKey};
use epochwall_protocol::{Epoch, Revision, SessionId, Time};
use epochwall_state::Tables;
use epochwall_state::command::{Command, LostWrite, Outcome, Request};

pub use self::guests::ConnectionTable;
use self::guests::Guests;
pub use self::ledger::Ledger;
use self::ledger::Subject;
use self::truncations::Truncations;
use crate::workload::LinearIndex;

/// Among the 64-bit fields of a lease request.
const CLAIM_FIELD_INDEX: usize = 4;

/// Identifies an agent process. A host can have two.
pub type ProcessId = usize;
pub type ConnectionTables = BTreeMap<Id, ConnectionTable>;

#[derive(Clone, Debug)]
struct PublishedGate {
    gate: Gate<LinearIndex>,
    session: Option<SessionKey>,
    has_forwarded: bool,
}

#[derive(Clone, Debug)]
struct Datapath {
    host: Id,
    lease_deadline: Time,
    gates: BTreeMap<Id, PublishedGate>,
    tables: ConnectionTables,
    /// The newest entry that the agent's last session had seen.
    position: Position,
    /// The last report.
    report: Option<Report>,
}

/// All times are on the simulation's clock.
#[derive(Clone, Debug, Default)]
pub struct Oracle {
    pub ledger: Ledger,
    /// The hosts for which P6 is checked.
    pub healthy_hosts: BTreeSet<Id>,
    /// The first violation.
    pub violation: Option<String>,
    datapaths: BTreeMap<ProcessId, Datapath>,
    acknowledged: BTreeMap<Subject, u64>,
    truncations: Truncations,
    /// Where a guest runs after lost entries is unknown, so each starts again then.
    guests: Guests,
    /// The first process of each host. Any other is on a second machine.
    first_processes: BTreeMap<Id, ProcessId>,
    /// The store has no record of what was revoked through this revision.
    pub(crate) unrecorded_revision: Revision,
    /// The greatest revision through which an agent has taken every change for acknowledged.
    reported_revision: Revision,
    /// The greatest version and epoch that each VM has forwarded under.
    forwarded: BTreeMap<Id, (Revision, Epoch)>,
    forwarded_epochs: BTreeSet<(Id, Epoch)>,
    /// For each epoch that has forwarded, the revision that created its VM. Unlike the ledger, it survives a restore.
    epoch_creations: BTreeMap<(Id, Epoch), Revision>,
    /// The epochs that a hypervisor has released.
    released_epochs: BTreeSet<(Id, Epoch)>,
    /// The staged epochs that a hypervisor has released a VM to, each with the session that it called.
    releasing_sessions: BTreeSet<(Id, Epoch, SessionId)>,
}

/// Returns a formatted violation unless the condition holds.
macro_rules! require {
    ($condition:expr, $($format:tt)+) => {
        if !$condition {
            return Err(format!($($format)+));
        }
    };
}

impl Oracle {
    pub fn record_result(&mut self, result: Result<(), String>) {
        self.violation = self.violation.take().or(result.err());
    }

    pub fn record_accepted(&mut self, revision: Revision, request: &Request, outcome: Outcome, now: Time) {
        if matches!(request.command, Command::OpenSession { .. } | Command::VerifyHistory { .. }) {
            self.truncations.record_service();
        }
        if outcome.revision == revision {
            self.guests.record_command(&self.ledger, &request.command, revision);
        }
        if let Command::ReconcileVm { id, write: LostWrite::Place { .. } } = &request.command {
            // The operator has taken the host's guest for the restored VM with its id.
            let history = Epoch(self.ledger.history);
            self.epoch_creations.retain(|(vm, epoch), _| vm != id || *epoch >= history);
        }
        let result = self.ledger.record(revision, request, outcome, now);
        self.record_result(result.map_err(|error| format!("P3: {error}")));
        self.check_gates(now);
    }

    /// The caller of the request that was committed at `revision` has been told that it is enforced.
    pub fn record_acknowledgement(&mut self, revision: Revision, now: Time) {
        self.truncations.record_service();
        for (subject, floor) in self.ledger.obligations.get(&revision).into_iter().flatten() {
            let acknowledged = self.acknowledged.entry(subject.clone()).or_default();
            *acknowledged = (*acknowledged).max(*floor);
        }
        self.check_gates(now);
    }

    /// A restore loses the changes after `backup` by design, but no epoch or version may repeat.
    pub fn record_restore(&mut self, backup: Ledger, tables: &Tables, now: Time) {
        self.truncations.record_restore(self.ledger.history);
        (self.ledger, self.guests) = (backup, Guests::default());
        self.ledger.start_history(tables);
        (self.unrecorded_revision, self.reported_revision) =
            (self.unrecorded_revision.max(Revision(tables.history)), Revision::ZERO);
        self.acknowledged.clear();
        self.check_gates(now);
    }

    /// The log has lost the entries after `end`. `earlier` is the oracle from when that was the last one.
    pub fn record_disk_loss(&mut self, earlier: Self, end: Position) {
        self.truncations.record_disk_loss(end);
        (self.ledger, self.guests) = (earlier.ledger, Guests::default());
        self.acknowledged = earlier.acknowledged;
        self.forwarded = earlier.forwarded;
        self.reported_revision = earlier.reported_revision;
        self.released_epochs = earlier.released_epochs;
    }

    /// Call this before the agent's actions.
    pub fn record_position(&mut self, process: ProcessId, position: Position) {
        self.datapaths.entry(process).and_modify(|datapath| datapath.position = position);
    }

    /// A gap in one of the process's tables will disregard the changes through `revision`. Call this after
    /// [`Self::record_position`].
    pub fn record_acknowledged_revision(&mut self, process: ProcessId, revision: Revision, now: Time) {
        let is_lost =
            |datapath: &Datapath| self.truncations.is_removed(datapath.position) || self.truncations.has_open_loss();
        if revision > self.reported_revision && !self.datapaths.get(&process).is_none_or(is_lost) {
            self.reported_revision = revision;
            self.check_gates(now);
        }
    }

    pub fn record_start(&mut self, process: ProcessId, host: Id, tables: ConnectionTables) {
        self.first_processes.entry(host.clone()).or_insert(process);
        let datapath = Datapath {
            host,
            lease_deadline: Time::ZERO,
            gates: BTreeMap::new(),
            tables,
            position: Position::default(),
            report: None,
        };
        self.datapaths.insert(process, datapath);
    }

    /// Returns the process's connection tables.
    pub fn record_exit(&mut self, process: ProcessId) -> ConnectionTables {
        self.datapaths.remove(&process).map(|datapath| datapath.tables).unwrap_or_default()
    }

    pub fn get_tables(&mut self, process: ProcessId) -> &mut ConnectionTables {
        &mut self.datapaths.get_mut(&process).expect("the process is running").tables
    }

    /// The guest of `vm` has ended with its host's boot.
    pub fn record_guest_exit(&mut self, vm: &Id) {
        self.guests.record_guest_exit(vm);
    }

    /// Fails unless the host that forwards `vm` has every connection of its guest, and no gap.
    pub fn check_complete_table(&self, vm: &Id, now: Time) -> Result<(), String> {
        let (host, gate) = self.find_forwarder(vm.as_str(), now).ok_or_else(|| format!("no host forwards {vm}"))?;
        let is_forwarder = |datapath: &&Datapath| datapath.host == *host && datapath.gates.contains_key(vm);
        let table = &self.datapaths.values().find(is_forwarder).expect("the host forwards").tables[vm];
        let missing_epochs = self.guests.list_missing_epochs(vm, gate.epoch, table);
        require!(
            missing_epochs.is_empty() && !table.has_gap(),
            "P6: {host} forwards {vm} with {table:?}, which has a gap or lacks the connections of {missing_epochs:?}"
        );
        Ok(())
    }

    /// Call this before the agent's actions, which close the gate.
    pub fn record_release(&mut self, process: ProcessId, session: Option<SessionKey>, vm: &Id, staged_epoch: Epoch) {
        let Datapath { gates, position, .. } = &self.datapaths[&process];
        let epoch =
            gates.get(vm).filter(|_| !self.truncations.is_removed(*position)).map(|published| published.gate.epoch);
        self.released_epochs.extend(epoch.filter(|&epoch| epoch < staged_epoch).map(|epoch| (vm.clone(), epoch)));
        self.releasing_sessions.extend(session.map(|session| (vm.clone(), staged_epoch, session.id)));
    }

    pub fn record_gates(
        &mut self,
        process: ProcessId,
        session: Option<SessionKey>,
        lease_deadline: Time,
        gates: Vec<(Id, Option<Gate<LinearIndex>>)>,
        now: Time,
    ) {
        self.check_leases(now);
        for (vm, gate) in gates {
            let result = match &gate {
                Some(gate) => self.check_contents(process, &vm, gate, now),
                None => self.check_interruption(process, &vm, "closed the gate"),
            };
            self.record_result(result);
            let gates = &mut self.datapaths.get_mut(&process).expect("the process is running").gates;
            let has_forwarded = gates.remove(&vm).is_some_and(|old| old.has_forwarded);
            gates.extend(gate.map(|gate| (vm, PublishedGate { gate, session, has_forwarded })));
        }
        self.datapaths.entry(process).and_modify(|datapath| datapath.lease_deadline = lease_deadline);
        self.check_gates(now);
    }

    pub fn record_replacements(
        &mut self,
        process: ProcessId,
        session: Option<SessionKey>,
        replacements: Vec<IndexReplacement<LinearIndex>>,
        now: Time,
    ) {
        let Datapath { gates, lease_deadline, .. } = &self.datapaths[&process];
        let mut changed_gates = BTreeMap::new();
        for IndexReplacement { vms, dependency, version, index, record } in replacements {
            for (vm, published) in vms.iter().filter_map(|vm| gates.get_key_value(vm)) {
                let gate = changed_gates.entry(vm.clone()).or_insert_with(|| published.gate.clone());
                gate.version = gate.version.max(version);
                match &index {
                    GateIndex::Rules(index) => {
                        let policies = gate.policies.iter_mut().zip(&mut gate.policy_records);
                        let replaced = policies.filter(|((id, _), _)| DependencyId::Policy(id.clone()) == dependency);
                        let count = replaced
                            .map(|((_, old_index), old_record)| {
                                (*old_index, *old_record) = (index.clone(), record.clone())
                            })
                            .count();
                        assert!(count > 0, "the gate of {vm} lacks {dependency:?}");
                    }
                    GateIndex::Addresses(set) => {
                        let position =
                            dependency.to_reference().and_then(|reference| gate.sets.find_position(&reference));
                        let position = position.expect("a set is replaced only in a gate that has it");
                        let mut sets = Vec::from_iter(gate.sets.iter().cloned());
                        sets[position].1 = set.clone();
                        gate.sets = sets.into_iter().collect();
                        std::sync::Arc::make_mut(&mut gate.set_records)[position] = record.clone();
                    }
                }
            }
        }
        let gates = changed_gates.into_iter().map(|(vm, gate)| (vm, Some(gate))).collect();
        self.record_gates(process, session, *lease_deadline, gates, now);
    }

    pub fn record_message(&mut self, process: ProcessId, message: &AgentToRelay) {
        let result = self.check_message(process, message);
        self.record_result(result);
    }

    /// The request claims that the host enforces every change through a revision.
    pub fn record_lease_request(&mut self, process: ProcessId, request: &Datagram) {
        let (fields, _) = request.as_chunks();
        let result = self.check_enforcement(process, Revision(u64::from_le_bytes(fields[CLAIM_FIELD_INDEX])), &[]);
        self.record_result(result);
    }

    pub fn record_handoff(&mut self, process: ProcessId, handoff: &Handoff) {
        let Datapath { host, gates, .. } = &self.datapaths[&process];
        if gates.contains_key(&handoff.vm) {
            self.record_result(Err(format!("P3: {host} sent {handoff:?} before it closed the gate")));
        }
    }

    /// Returns the host that forwards the VM's traffic, with its gate.
    pub fn find_forwarder(&self, vm: &str, now: Time) -> Option<(&Id, &Gate<LinearIndex>)> {
        let mut leased = self.datapaths.values().filter(|datapath| now < datapath.lease_deadline);
        leased.find_map(|datapath| Some((&datapath.host, &datapath.gates.get(vm)?.gate)))
    }

    /// Hashes what later checks depend on and what neither the log nor the agents' own state determines.
    pub fn hash_observations(&self, hasher: &mut impl Hasher) {
        (&self.violation, &self.acknowledged, &self.forwarded, &self.released_epochs, &self.releasing_sessions)
            .hash(hasher);
        self.guests.hash(hasher);
        self.datapaths.values().for_each(|datapath| (datapath.lease_deadline, &datapath.tables).hash(hasher));
    }

    pub fn has_forwarded(&self, vm: &Id, epoch: Epoch) -> bool {
        self.forwarded_epochs.contains(&(vm.clone(), epoch))
    }

    pub fn is_running(&self, host: &Id) -> bool {
        self.datapaths.values().any(|datapath| datapath.host == *host)
    }

    /// Fails unless each VM on a running host forwards under its latest rules, and no other VM forwards.
    pub fn check_convergence(&self, now: Time) -> Result<(), String> {
        for (id, vm) in self.ledger.vms.iter().filter(|(_, vm)| vm.staged.is_none()) {
            let placement = vm.placement.as_ref().filter(|(_, host)| self.is_running(host));
            let expected = placement.map(|(epoch, host)| (host, *epoch, vm.get_version_at(Revision::MAX)));
            let actual = self.find_forwarder(id.as_str(), now).map(|(host, gate)| (host, gate.epoch, gate.version));
            require!(actual == expected, "{id} has (host, epoch, version) {actual:?}; expected {expected:?}");
        }
        // A staged VM may lack a forwarder only while its hypervisor, which has released it, owes the decision.
        for (id, vm) in &self.ledger.vms {
            let (Some((epoch, target)), Some((_, source))) = (&vm.staged, &vm.placement) else { continue };
            let session = self.ledger.sessions.get(source);
            let mut releases = self.releasing_sessions.iter().filter(|(vm, staged, _)| vm == id && staged == epoch);
            // A guest that was released to a host which then died must not resume on its source.
            let is_released = releases.any(|(.., releasing)| Some(releasing) == session || !self.is_running(target));
            let is_excused = is_released || !self.is_running(source);
            require!(is_excused || self.find_forwarder(id.as_str(), now).is_some(), "no host forwards the staged {id}");
        }
        Ok(())
    }

    /// Checks that no healthy host has let its lease lapse.
    pub fn check_leases(&mut self, now: Time) {
        let lapsed = self.datapaths.iter().filter(|(_, datapath)| now >= datapath.lease_deadline);
        let mut gates = lapsed.flat_map(|(&process, datapath)| datapath.gates.keys().map(move |vm| (process, vm)));
        let result = gates.try_for_each(|(process, vm)| self.check_interruption(process, vm, "lost the lease"));
        self.record_result(result);
    }

    fn check_interruption(&self, process: ProcessId, vm: &Id, cause: &str) -> Result<(), String> {
        let Datapath { host, gates, .. } = &self.datapaths[&process];
        let published = gates.get(vm).filter(|published| published.has_forwarded && self.healthy_hosts.contains(host));
        let Some(epoch) = published.map(|published| published.gate.epoch) else { return Ok(()) };
        let has_left =
            self.ledger.vms[vm].moves.range(epoch.to_revision() + 1..).any(|(_, next)| next.as_ref() != Some(host));
        let is_released = self.released_epochs.contains(&(vm.clone(), epoch));
        require!(has_left || is_released, "P6: the healthy {host} {cause} of {vm} at epoch {epoch}");
        Ok(())
    }

    fn check_contents(&self, process: ProcessId, vm: &Id, gate: &Gate<LinearIndex>, now: Time) -> Result<(), String> {
        let Gate { epoch, version, .. } = gate;
        let Datapath { host, gates, tables, position, .. } = &self.datapaths[&process];
        require!(tables.contains_key(vm), "P5: {host} opened {vm} without a connection table");
        let previous = gates.get(vm).map_or(Revision::ZERO, |published| published.gate.version);
        require!(*version >= previous, "P4: {host} took {vm} from version {previous} back to {version}");
        if self.truncations.is_removed(*position) {
            // The ledger no longer has those entries.
            return Ok(());
        }
        let record = &self.ledger.vms[vm];
        require!(record.epoch_hosts.get(epoch) == Some(host), "P3: {host} opened {vm} at the foreign epoch {epoch}");
        let expected = record.versions.get(version).and_then(Option::as_ref);
        let is_exact = expected.is_some_and(|contents| contents.is_held_by(gate));
        require!(is_exact, "P2: {host} opened {vm} with rules or sets that are not those of version {version}");
        // No removal expires earlier, even on the fastest clock.
        let limit = if now < REVOCATION_RETENTION / 2 { self.unrecorded_revision } else { Revision::MAX };
        revocations::check_coverage(record, gate)
            .and_then(|()| revocations::check_precision(record, gate, limit, &self.ledger.large_removal_revisions))
            .map_err(|error| format!("Records: {host} opened {vm} at version {version} with {error}"))
    }

    fn check_message(&mut self, process: ProcessId, message: &AgentToRelay) -> Result<(), String> {
        let Datapath { host, gates, report: last, .. } =
            self.datapaths.get_mut(&process).expect("the process is running");
        match message {
            AgentToRelay::Open(_) | AgentToRelay::End(_) => {
                require!(gates.is_empty(), "P3: {host} gave up its session before it closed its gates");
            }
            AgentToRelay::Report { report: Some(report), .. } => {
                if let Some(old) = last.replace(report.clone()).filter(|old| old.session == report.session) {
                    let get_progress = |report: &Report| [report.received, report.get_enforced_revision()];
                    let is_monotonic =
                        get_progress(&old).into_iter().zip(get_progress(report)).all(|(old, new)| old <= new);
                    require!(is_monotonic, "P4: {host} reported {old:?}, then {report:?}");
                }
                self.check_enforcement(process, report.received, &report.lagging)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails if an open gate lacks a version up to `through` that is in no range of `lagging`.
    fn check_enforcement(
        &self,
        process: ProcessId,
        through: Revision,
        lagging: &[RangeInclusive<Revision>],
    ) -> Result<(), String> {
        let Datapath { host, gates, position, .. } = &self.datapaths[&process];
        for (vm, published) in gates.iter().filter(|_| !self.truncations.is_removed(*position)) {
            let actual = published.gate.version;
            for (version, _) in self.ledger.vms[vm].versions.range(actual + 1..) {
                let is_excepted = *version > through || lagging.iter().any(|range| range.contains(version));
                require!(is_excepted, "P1: {host} stated that it enforces {version} with {vm} at version {actual}");
            }
        }
        Ok(())
    }

    fn check_gates(&mut self, now: Time) {
        let leased = self.datapaths.iter().filter(|(_, datapath)| now < datapath.lease_deadline);
        let gates = leased.flat_map(|(&process, datapath)| datapath.gates.keys().map(move |vm| (vm.clone(), process)));
        let mut forwarders = BTreeMap::new();
        for (vm, process) in gates.collect::<Vec<_>>() {
            let result = self.check_forwarding(process, &vm, forwarders.insert(vm.clone(), process));
            self.record_result(result);
        }
    }

    fn check_forwarding(&mut self, process: ProcessId, vm: &Id, other: Option<ProcessId>) -> Result<(), String> {
        let other_host = other.map(|other| self.datapaths[&other].host.clone());
        let Datapath { host, gates, tables, position, .. } =
            self.datapaths.get_mut(&process).expect("the process is running");
        let PublishedGate { gate: Gate { epoch, version, .. }, session, has_forwarded } =
            gates.get_mut(vm).expect("the caller found the gate");
        let (epoch, version) = (*epoch, *version);
        *has_forwarded = true;
        let prefix = format_args!("{host} forwards {vm} at epoch {epoch}, version {version}");

        self.forwarded_epochs.insert((vm.clone(), epoch));
        require!(self.truncations.may_forward(*position), "P5: {prefix} at {position:?}, which the serving log lacks");
        require!(other_host.is_none(), "P3: {prefix}, and so does {other_host:?}");
        if self.truncations.has_open_loss() {
            return Ok(());
        }
        let live = self.ledger.sessions.get(host).map(|&id| SessionKey { history: self.ledger.history, id });
        let is_removed = self.truncations.is_removed(*position);
        require!(
            is_removed || live.is_some() && *session == live,
            "P5: {prefix} in {session:?}, but the live session is {live:?}"
        );
        require!(!self.released_epochs.contains(&(vm.clone(), epoch)), "P3: {prefix} after releasing that epoch");

        let newest = self.forwarded.entry(vm.clone()).or_default();
        require!(version >= newest.0, "P4: {prefix} after version {} has forwarded", newest.0);
        require!(epoch >= newest.1, "P3: {prefix} after epoch {} has forwarded", newest.1);
        *newest = (version, epoch);

        if is_removed {
            return Ok(());
        }
        let record = &self.ledger.vms[vm];
        let reported = self.reported_revision;
        require!(
            record.get_version_at(reported) <= version,
            "Records: {prefix} after {reported} counts as acknowledged"
        );
        let contents = record.versions.get(&version).into_iter().flatten();
        let actual = contents.flat_map(|contents| &contents.versions).cloned();
        for (subject, actual) in actual
            .chain([(Subject::VmVersion(vm.clone()), version), (Subject::VmEpoch(vm.clone()), epoch.to_revision())])
        {
            let floor = self.acknowledged.get(&subject).copied().unwrap_or(0);
            require!(actual >= Revision(floor), "P2: {prefix} after {subject:?} {floor} was acknowledged");
        }

        let table = tables.get_mut(vm).ok_or_else(|| format!("P5: {prefix} without a connection table"))?;
        let created = record
            .creations
            .iter()
            .rfind(|&&created| created <= epoch.to_revision())
            .copied()
            .unwrap_or(Revision::ZERO);
        require!(
            table.epochs.iter().all(|&old| old >= Epoch::from_revision(created)),
            "P5: {prefix} with a deleted VM's connections {table:?}"
        );
        self.epoch_creations.insert((vm.clone(), epoch), created);
        let is_same_vm = |&old: &Epoch| self.epoch_creations.get(&(vm.clone(), old)).is_none_or(|&it| it == created);
        require!(
            table.epochs.iter().all(is_same_vm),
            "P5: {prefix} with the connections {table:?} of a VM that a restore lost"
        );
        if self.first_processes[host] != process {
            self.guests.record_duplicate(vm);
        }
        let result = self.guests.check_forwarding(vm, epoch, table);
        table.epochs.insert(epoch);
        result.map_err(|error| format!("P5: {prefix} with {error}"))
    }
}
