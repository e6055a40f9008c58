//! Forced expiries, backups, restores and lost disks.

use std::time::Duration;

use epochwall_lease::LeaseCommand;
use epochwall_protocol::lineage::{Continuity, Position, TERMS_PER_ERA, get_era};
use epochwall_protocol::{Revision, Term};
use epochwall_state::command::Command;
use epochwall_state::{State, Tables};
use epochwall_store_core::leader::Suspension;

use super::raft::{Entry, Raft};
use super::stores::Store;
use super::{Cluster, Exit, Fault, NodeId};
use crate::oracle::Oracle;

/// A restore takes its history id from the wall clock, which is far beyond any revision.
const HISTORY_SPACING: u64 = 1_000_000;

/// A state, the oracle at that time, and the terms of the uncommitted entries that follow it on a disk.
#[derive(Clone, Debug)]
pub struct Backup(Tables, Oracle, Vec<Term>);

impl Backup {
    pub(super) fn get_tables(&self) -> &Tables {
        &self.0
    }
}

impl Cluster {
    pub fn force_expiry(&mut self, host: NodeId) {
        let id = self.get_identity(host).clone();
        let Some(node) = self.get_leader().filter(|&node| self.is_responsive(node)) else { return };
        self.trace(node, format_args!("FORCE the expiry of {id}"));
        self.drive_store(node, |store, _| {
            if let Some((leader, replica)) = store.get_leader_mut()
                && let Some(host) = replica.find_host(id.as_str())
                && let Some(session) = replica.get_session_id(host)
            {
                leader.force_expiry(host, session);
            }
        });
    }

    pub fn take_backup(&self) -> Backup {
        Backup(Tables::clone(self.get_state()), self.oracle.clone(), Vec::new())
    }

    /// Elects a new leader, and returns the disk of the old one, on which `tail_length` entries never committed.
    /// Returns `None` unless a leader has committed its whole log and still has a quorum.
    pub fn fork_log(&mut self, tail_length: usize) -> Option<Backup> {
        let leader = self.get_leader().filter(|_| self.is_log_committed())?;
        let (Backup(tables, oracle, _), term) = (self.take_backup(), self.raft.term);
        self.oracle.record_result(self.raft.record_tail(vec![Entry { term, request: None }; tail_length]));
        self.elect_leader(leader);
        (self.raft.term > term).then(|| Backup(tables, oracle, vec![term; tail_length]))
    }

    /// Stops every store node, and starts a new history. Relays, witnesses and hosts keep running.
    pub fn restore_backup(&mut self, backup: Backup) {
        let lease = backup.0.leases.get_lease();
        self.restore_with_lease(backup, lease);
    }

    /// Restores as the manual says: with every witness stopped, and `--confirm-stopped`.
    pub fn restore_with_attestation(&mut self, backup: Backup) {
        self.restore_with_false_attestation(backup);
        self.list_dedicated_witnesses().for_each(|witness| self.restart_node(witness, Exit::Crash));
    }

    /// Like [`Self::restore_with_attestation`], with `--hold-sessions`.
    pub fn restore_with_held_sessions(&mut self, backup: Backup) {
        self.restore_with_attestation(backup);
        let mut tables = Tables::clone(self.get_state());
        tables.hold_sessions();
        self.replace_log(&tables, Term::ZERO, Exit::Crash);
    }

    /// Restores with `--confirm-stopped`, although the witnesses keep running.
    pub fn restore_with_false_attestation(&mut self, backup: Backup) {
        let lease = backup.0.leases.get_lease();
        self.start_history(backup, lease, true);
    }

    /// Like [`Self::restore_backup`], with another lease, which raises the maximum if necessary.
    pub fn restore_with_lease(&mut self, backup: Backup, lease: Duration) {
        self.start_history(backup, lease, false);
    }

    fn start_history(&mut self, Backup(tables, oracle, _): Backup, lease: Duration, is_attested: bool) {
        let history = (self.get_highest_revision().0 / HISTORY_SPACING + 1) * HISTORY_SPACING;
        let mut tables = State::from(tables).start_history(history);
        tables.leases.set_max_lease(lease.max(tables.leases.get_max_lease()));
        tables.leases.apply(Revision(history), &LeaseCommand::SetLease(lease));
        if is_attested {
            tables.leases.attest_unlisted_set();
        }
        self.trace(0, format_args!("RESTORE {tables:?}"));
        self.count("restores");
        self.oracle.record_restore(oracle.ledger, &tables, self.now);
        self.replace_log(&tables, Term::ZERO, Exit::Crash);
    }

    /// Every store node loses power, and the best disk that returns has only the entries of `backup`, which must be from
    /// this log. The nodes cannot prove that nothing is lost, so they start an era.
    pub fn lose_disks(&mut self, Backup(tables, oracle, tail): Backup) {
        let era = get_era(self.raft.term);
        self.trace(0, format_args!("FAULT the log ends at revision {}", tables.revision));
        self.count(if tables.revision < self.get_state().revision { "disk losses" } else { "power losses" });
        self.oracle.record_disk_loss(oracle, Position { era, ..tables.get_position() });
        self.raft.record_losses(tables.revision);
        self.replace_log(&tables, Term((era + 1) * TERMS_PER_ERA), Exit::PowerLoss);
        tail.into_iter().for_each(|term| self.raft.commit_surviving_entry(term));
    }

    /// Restarts every witness, and attests that no unlisted set runs. Returns false if the store needs no attestation.
    ///
    /// It also attests the set that the leader's suspension names, if any.
    pub fn fence_unlisted_witnesses(&mut self) -> bool {
        let unlisted_set = self.get_state().leases.find_unlisted_set().map(|set| set.id);
        if unlisted_set.is_none()
            && !matches!(self.get_suspension(), Some(Suspension::AbsentHosts { .. } | Suspension::OpenSlots { .. }))
        {
            return false;
        }
        self.list_dedicated_witnesses().for_each(|witness| self.restart_node(witness, Exit::Crash));
        if let Some(set) = unlisted_set {
            self.submit(Command::Lease(LeaseCommand::AttestStopped { set }).into());
        }
        if let Some(
            Suspension::AbsentHosts { set, .. }
            | Suspension::ReportedWitnesses { set, .. }
            | Suspension::OpenSlots { set, .. },
        ) = self.get_suspension().cloned()
        {
            let node = self.get_leader().expect("only a leader has a suspension");
            self.drive_store(node, |store, now| {
                let (leader, replica) = store.get_leader_mut().expect("only a leader has a suspension");
                leader.attest_unlisted_set(replica, set, now);
            });
        }
        true
    }

    pub fn get_suspension(&self) -> Option<&Suspension> {
        let node = self.get_leader().filter(|&node| self.is_responsive(node))?;
        self.stores[node].machine.as_ref()?.get_leader()?.0.leader.get_suspension()
    }

    pub fn is_log_verified(&self) -> bool {
        let lineage = &self.get_state().lineage;
        lineage.continuity == Continuity::Verified && lineage.get_era() == get_era(self.raft.term)
    }

    pub fn is_history_stopped(&self) -> bool {
        matches!(self.get_state().lineage.continuity, Continuity::Stopped(_))
    }

    fn get_highest_revision(&self) -> Revision {
        self.get_state().revision.max(self.raft.issued.replaced_revision)
    }

    fn replace_log(&mut self, tables: &Tables, term: Term, exit: Exit) {
        self.raft.issued.replaced_revision = self.get_highest_revision();
        let (issued, wall_clock) = (std::mem::take(&mut self.raft.issued), self.raft.wall_clock);
        let stores = self.list_stores();
        self.repairs.retain(|(_, fault)| !matches!(fault, Fault::Stopped(node, _) if stores.contains(node)));
        stores.clone().for_each(|node| self.inject(Fault::Stopped(node, exit)));
        self.raft = Raft::new(tables, term, self.now);
        (self.raft.issued, self.raft.wall_clock) = (issued, wall_clock);
        self.stores.fill_with(|| Store::new(tables.clone()));
        self.api.cancel_watches();
        stores.for_each(|node| self.repair(Fault::Stopped(node, exit)));
    }
}
