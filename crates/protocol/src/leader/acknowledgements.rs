//! Tracks which hosts each change still waits for, and retires the grants whose revocation is applied.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_policy::Id;
use smallvec::SmallVec;

use super::{Leader, claim_proposal};
use crate::command::Command;
use crate::state::{Change, GrantState, State};
use crate::{Epoch, HostIndex, Revision, Time};

/// This many acknowledgements are logged at the next tick. Relays free them under their lock, at 1 µs each.
const UNLOGGED_LIMIT: usize = 128;

#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgements {
    pub pending: BTreeMap<Revision, PendingChange>,
    logged_at: Option<Time>,
    /// The number of changes that were acknowledged since `logged_at`.
    unlogged_count: usize,
    /// When the retirement of each revoked grant was last proposed.
    retirements: BTreeMap<(Id, Epoch), Option<Time>>,
}

#[derive(Clone, Debug)]
pub(super) struct PendingChange {
    pub change: Arc<Change>,
    pub tracked_at: Time,
    /// The holders and prerequisites that are still outstanding.
    outstanding_count: usize,
    /// The later changes that have this one as a prerequisite.
    dependents: Vec<Revision>,
}

impl Leader {
    pub(super) fn track_change(&mut self, state: &State, revision: Revision, change: &Arc<Change>, now: Time) {
        let mut outstanding_count = 0;
        for &host in &change.holders {
            // A session that opened after the change replaced the holder, and started from a later state.
            let is_holder_live = state.get_session_id(host).is_some_and(|session| session < revision);
            if is_holder_live && self.get_report(state, host).is_none_or(|report| report.applied < revision) {
                self.hosts[host as usize].awaited_revisions.push(revision);
                outstanding_count += 1;
            }
        }
        for prerequisite in &change.prerequisites {
            if let Some(earlier) = self.acknowledgements.pending.get_mut(prerequisite) {
                earlier.dependents.push(revision);
                outstanding_count += 1;
            }
        }
        if outstanding_count > 0 {
            let change = change.clone();
            let pending = PendingChange { change, tracked_at: now, outstanding_count, dependents: Vec::new() };
            self.acknowledgements.pending.insert(revision, pending);
        }
    }

    /// Stops waiting for `host` in every change up to `applied`.
    pub(super) fn confirm_changes(&mut self, host: HostIndex, applied: Revision) {
        let awaited = &mut self.hosts[host as usize].awaited_revisions;
        let confirmed: SmallVec<[Revision; 2]> =
            awaited.drain(..awaited.partition_point(|&other| other <= applied)).collect();
        awaited.shrink_to_fit();
        for revision in confirmed {
            let mut dependents = self.count_down(revision);
            while let Some(dependent) = dependents.pop() {
                dependents.extend(self.count_down(dependent));
            }
        }
    }

    /// Removes one outstanding item from a change. If it was the last, returns the changes that depend on this one.
    fn count_down(&mut self, revision: Revision) -> Vec<Revision> {
        let pending = self.acknowledgements.pending.get_mut(&revision).expect("an awaited change is pending");
        pending.outstanding_count -= 1;
        if pending.outstanding_count > 0 {
            return Vec::new();
        }
        let dependents = std::mem::take(&mut pending.dependents);
        self.acknowledgements.pending.remove(&revision);
        self.acknowledgements.unlogged_count += 1;
        self.resolve_change_watches(revision);
        dependents
    }

    /// Returns whether `revision` is applied and nothing that it changed is still awaited.
    pub fn is_acknowledged(&self, state: &State, revision: Revision) -> bool {
        revision <= state.revision && !self.acknowledgements.pending.contains_key(&revision)
    }

    /// Lets every voter forget the holders of the changes that are acknowledged.
    pub(super) fn log_acknowledgements(&mut self, state: &State, now: Time) {
        let acknowledgements = &mut self.acknowledgements;
        acknowledgements.logged_at.take_if(|_| acknowledgements.unlogged_count >= UNLOGGED_LIMIT);
        if state.unacknowledged.len() > acknowledgements.pending.len()
            && claim_proposal(&mut acknowledgements.logged_at, now)
        {
            acknowledgements.unlogged_count = 0;
            let except = acknowledgements.pending.keys().copied().collect();
            self.propose(Command::Acknowledge { through: state.revision, except });
        }
    }

    pub(super) fn retire_grants(&mut self, state: &State, host: HostIndex, now: Time) {
        let Some(vms) = state.get_revoked_grants().get(&host).filter(|_| self.get_suspension().is_none()) else {
            return;
        };
        let Some(report) = self.get_report(state, host) else { return };
        let mut retirements = Vec::new();
        for id in vms {
            let status = report.statuses.iter().find(|status| status.vm == *id);
            if status.is_some_and(|status| status.is_handing_off) {
                continue;
            }
            for grant in &state.vms[id].grants {
                if grant.host == host && grant.state == GrantState::Revoked && grant.since <= report.received {
                    retirements.push((id.clone(), grant.epoch, status.and_then(|status| status.handoff)));
                }
            }
        }
        for (vm, epoch, handoff) in retirements {
            if claim_proposal(self.acknowledgements.retirements.entry((vm.clone(), epoch)).or_default(), now) {
                self.propose(Command::RetireGrant { vm, epoch, handoff });
            }
        }
    }

    pub(super) fn retry_retirements(&mut self, state: &State, now: Time) {
        self.acknowledgements.retirements.retain(|(id, epoch), _| {
            state.vms.get(id).is_some_and(|vm| vm.grants.iter().any(|grant| grant.epoch == *epoch))
        });
        state.get_revoked_grants().keys().for_each(|&host| self.retire_grants(state, host, now));
    }
}
