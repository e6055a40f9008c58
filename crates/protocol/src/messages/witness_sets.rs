//! Witness sets, and the agents' view of them.

use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use crate::{Revision, compute_digest};

/// The revision of the lease table just before the set was installed.
pub type SetId = Revision;
/// Stands for a member's id and address in datagrams and answers.
pub type MemberTag = u64;

/// In the order in which agents prefer them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SetKind {
    Dedicated,
    Store,
    /// The relays of a release that renewed through relays. They answer no fence.
    Inherited,
    /// Has no members, and stands for the sets that were installed after the source of a restore.
    Unlisted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: Id,
    pub address: String,
    pub failure_domain: String,
}

impl Member {
    /// A witness at a new address is another member, because its predecessor may still serve the old address.
    pub fn compute_tag(&self) -> MemberTag {
        let digest = compute_digest(format!("{} {}", self.id, self.address).as_bytes());
        u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetStatus {
    /// It is in the witness view.
    Current,
    /// It left the view at `revision`. Agents that lack that change still renew there.
    Replaced { revision: Revision },
    /// It may still renew the sessions of an earlier history.
    OtherHistory,
    /// It approves nothing more, but its last approvals may not have ended.
    Stopped,
}

/// A set from which some host may hold a lease. A fence needs a majority of each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessSet {
    pub id: SetId,
    pub kind: SetKind,
    pub members: Vec<Member>,
    pub status: SetStatus,
}

impl WitnessSet {
    pub fn get_majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    /// Returns whether no agent knows the set, which only stands for one that a later entry may install. A set that was
    /// installed is replaced after its id.
    pub fn is_announced(&self) -> bool {
        self.kind == SetKind::Dedicated && self.status == SetStatus::Replaced { revision: self.id }
    }

    /// Returns no id if a majority is present.
    pub fn list_missing_members(&self, is_present: impl Fn(&Member) -> bool) -> Vec<Id> {
        let missing = self.members.iter().filter(|member| !is_present(member));
        let missing: Vec<_> = missing.map(|member| member.id.clone()).collect();
        if self.members.len() - missing.len() < self.get_majority() { missing } else { Vec::new() }
    }
}

/// The sets that can grant leases. Hosts and store nodes keep the last view as their record for a restored store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessView {
    /// The revision that last changed the view.
    pub revision: Revision,
    /// The sets at which agents renew, in order of preference.
    pub sets: Arc<Vec<WitnessSet>>,
    /// The sets at which only agents with an earlier view renew.
    pub replaced_sets: Arc<Vec<WitnessSet>>,
    /// The maximum lease of the view's history.
    pub max_lease: Duration,
}

impl WitnessView {
    pub fn list_all_sets(&self) -> impl Iterator<Item = &WitnessSet> {
        self.sets.iter().chain(self.replaced_sets.iter())
    }

    /// Returns the approximate size in memory.
    pub fn count_bytes(&self) -> usize {
        let members = self.list_all_sets().flat_map(|set| &set.members);
        let sizes = members.map(|member| size_of::<Member>() + member.address.len() + member.failure_domain.len());
        self.list_all_sets().count() * size_of::<WitnessSet>() + sizes.sum::<usize>()
    }
}
