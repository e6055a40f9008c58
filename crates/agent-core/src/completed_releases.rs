//! The releases whose cutover this host has seen, so that a repeat still succeeds once the VM has left the view.

use epochwall_policy::Id;
use epochwall_protocol::messages::GrantState::{Active, Pending};
use epochwall_protocol::{Epoch, HistoryId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::hosted_vms::HostedVm;
use super::{Agent, RuleIndex};

/// Beyond this many VMs, the release with the lowest staged epoch is forgotten.
const RELEASE_LIMIT: usize = 16_384;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct CompletedRelease {
    history: HistoryId,
    staged_epoch: Epoch,
    released_epoch: Epoch,
}

/// The last such release of each VM. Cloning takes constant time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CompletedReleases(OrdMap<Id, CompletedRelease>);

impl CompletedReleases {
    /// Returns whether `other` is an unchanged clone, in constant time.
    pub fn is_clone_of(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0) || self.0.is_empty() && other.0.is_empty()
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Keep these where a later process finds them, for [`Self::inherit_completed_releases`].
    pub fn get_completed_releases(&self) -> &CompletedReleases {
        &self.completed_releases
    }

    /// Does nothing if this process has releases, as after a takeover.
    pub fn inherit_completed_releases(&mut self, releases: CompletedReleases) {
        if self.completed_releases.0.is_empty() {
            self.completed_releases = releases;
        }
    }

    /// Returns the epoch that this host gave up for the cutover to `staged_epoch`, unless the VM has returned since.
    pub fn find_completed_release(&self, id: &Id, staged_epoch: Epoch) -> Option<Epoch> {
        let release = self.completed_releases.0.get(id).filter(|release| release.staged_epoch == staged_epoch)?;
        // Without a session, only the table shows a return.
        let has_returned =
            self.vms.contains_key(id) || self.table_records.get(id).is_some_and(|record| record.epoch > staged_epoch);
        let is_same_history = self.get_current_history().is_none_or(|history| history == release.history);
        (is_same_history && !has_returned).then_some(release.released_epoch)
    }

    /// Call this with the last view of a VM that leaves this host.
    pub(super) fn record_completed_release(&mut self, id: &Id, vm: &HostedVm) {
        let (Some(session), Some(transfer)) = (self.get_session_key(), &vm.grants.transfer) else { return };
        let is_cut_over =
            vm.view.grants.iter().any(|grant| grant.epoch == transfer.epoch && matches!(grant.state, Pending | Active));
        if transfer.released_at.is_none() || !is_cut_over {
            return;
        }
        let (staged_epoch, released_epoch) = (transfer.epoch, vm.grants.released_epoch);
        let releases = &mut self.completed_releases.0;
        releases.insert(id.clone(), CompletedRelease { history: session.history, staged_epoch, released_epoch });
        if releases.len() > RELEASE_LIMIT
            && let Some((oldest_id, _)) = releases.iter().min_by_key(|(_, release)| release.staged_epoch)
        {
            releases.remove(&oldest_id.clone());
        }
    }
}
