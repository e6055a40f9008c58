//! What a VM's table lacks of the connections of its previous hosts.

use std::collections::BTreeMap;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
use epochwall_protocol::messages::{Handoff, TableCaveats};
use epochwall_protocol::{Epoch, Revision, Time};
use serde::{Deserialize, Serialize};

use super::TABLE_DELIVERY_TIMEOUT;

/// The hosts that held an older epoch than this host's newest, and have not delivered their whole table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Predecessors {
    /// This host's newest epoch.
    pub epoch: Epoch,
    /// Once a host's grant is removed, it has the time until which its table is admitted.
    pub hosts: BTreeMap<Id, Option<Time>>,
    /// The epoch of the earliest live migration whose entries may be missing. `None` after a cold move.
    pub staged_epoch: Option<Epoch>,
    /// Set if a source was fenced during the staging. Its last entries never arrive, and count as late until then.
    pub loss_deadline: Option<Time>,
    /// Unused. The labels of release 0.3 have it.
    fence_revision: Option<Revision>,
    /// The host and staged epoch that `epoch` was released to, until the cutover. An abort makes that host a predecessor.
    pub undecided_target: Option<(Id, Epoch)>,
    required: Extension<Box<RequiredTable>, { tags::REQUIRED_TABLE }>,
}

/// The table of the last epoch whose gate may have been open before this host's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RequiredTable {
    host: Id,
    /// What `host` has sent for an earlier epoch may lack later flows.
    pub last_epoch: Epoch,
    /// The epoch at which this host has followed it.
    pub next_epoch: Epoch,
}

impl Predecessors {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// Awaits the table that `host` had at `last_epoch`. That table has every earlier flow or a gap, also if `host` was fenced.
    pub fn require_table(&mut self, (host, last_epoch): &(Id, Epoch)) {
        let (deadline, loss_deadline) = (self.hosts.entry(host.clone()).or_default(), self.loss_deadline.take());
        if *deadline == Some(Time::ZERO) {
            *deadline = loss_deadline;
        }
        self.staged_epoch = Some(self.staged_epoch.map_or(*last_epoch, |epoch| epoch.min(*last_epoch)));
        let required = RequiredTable { host: host.clone(), last_epoch: *last_epoch, next_epoch: self.epoch };
        *self.required = Some(Box::new(required));
    }

    pub fn get_required(&self, host: &Id) -> Option<&RequiredTable> {
        self.required.as_deref().filter(|required| required.host == *host)
    }

    /// Adds what the table still lacked at its `earlier` epoch, and the target of a migration that was aborted since.
    pub fn inherit_missing_entries(&mut self, earlier: &Self, is_staged: bool, now: Time) {
        let mut add_host = |host: &Id, deadline| _ = self.hosts.entry(host.clone()).or_insert(deadline);
        let target = earlier.undecided_target.as_ref().filter(|_| !is_staged);
        target.iter().for_each(|(host, _)| add_host(host, Some(now + TABLE_DELIVERY_TIMEOUT)));
        let mut late_epoch = None;
        if earlier.staged_epoch.is_some() {
            let is_missing = |(host, deadline): &(&Id, &Option<Time>)| {
                earlier.is_awaited(host, now) || deadline.is_none() && !is_staged
            };
            for (host, deadline) in earlier.hosts.iter().filter(is_missing) {
                add_host(host, *deadline);
                late_epoch = earlier.staged_epoch;
            }
            *self.required = earlier.required.0.clone().filter(|required| self.hosts.contains_key(&required.host));
            self.loss_deadline = earlier.loss_deadline.filter(|&deadline| now < deadline);
            late_epoch = late_epoch.or(self.loss_deadline.and(earlier.staged_epoch));
        }
        self.staged_epoch =
            [self.staged_epoch, late_epoch, target.map(|(_, epoch)| *epoch)].into_iter().flatten().min();
    }

    /// Returns the time until which the table counts as late, or `None` if it is complete.
    pub fn get_delivery_deadline(&self) -> Option<Time> {
        let deadlines = self.hosts.values().map(|deadline| deadline.unwrap_or(Time::MAX));
        deadlines.filter(|time| !time.is_zero()).chain(self.loss_deadline).max()
    }

    /// Whether `host` has lost its grant, and may still deliver its table.
    pub fn is_awaited(&self, host: &Id, now: Time) -> bool {
        self.hosts.get(host).copied().flatten().is_some_and(|deadline| now < deadline)
    }

    /// Whether a handoff for `epoch` passes only connections. An aborted target that missed the abort names the staged
    /// epoch, and so does a host that passes a late table on.
    pub fn is_earlier_epoch(&self, epoch: Epoch) -> bool {
        self.staged_epoch.is_some_and(|staged_epoch| staged_epoch <= epoch) && epoch < self.epoch
    }

    pub fn record_delivery(&mut self, sender: &Id, handoff: &Handoff, now: Time) {
        if self.get_required(sender).is_some_and(|required| handoff.epoch < required.last_epoch) {
            return;
        }
        self.required.take_if(|required| required.host == *sender);
        self.hosts.remove(sender);
        if let Some((epoch, remaining_time)) = handoff.caveats.missing_entries {
            self.hosts.insert(sender.clone(), Some(now + remaining_time.min(TABLE_DELIVERY_TIMEOUT)));
            self.staged_epoch = Some(self.staged_epoch.map_or(epoch, |own| own.min(epoch)));
        }
    }

    /// Whether the table is that of a staging whose source has sent no handoff, and still had its grant in the last view.
    pub fn is_unused_copy(&self) -> bool {
        self.staged_epoch == Some(self.epoch) && self.hosts.values().any(Option::is_none)
    }

    /// Returns what `receiver` must know of this host's table.
    pub fn compute_caveats(&self, receiver: &Id, now: Time) -> TableCaveats {
        let is_outdated = self.hosts.get(receiver) == Some(&Some(Time::ZERO));
        let deadline = self.get_delivery_deadline().filter(|&deadline| now < deadline && !is_outdated);
        let remaining_time = deadline.map(|deadline| (deadline - now).min(TABLE_DELIVERY_TIMEOUT));
        let lacks_only_receiver = self.loss_deadline.is_none() && self.hosts.keys().eq([receiver]);
        let last_epoch = self.get_required(receiver).map(|required| required.last_epoch);
        let receiver_epoch = last_epoch.or(self.is_unused_copy().then_some(self.epoch)).filter(|_| lacks_only_receiver);
        TableCaveats {
            missing_entries: self.staged_epoch.zip(remaining_time),
            is_outdated,
            receiver_epoch: Extension(receiver_epoch),
        }
    }
}
