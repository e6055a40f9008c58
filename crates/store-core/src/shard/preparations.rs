//! Tracks which hosts are still indexing a body before its commit. It only saves time: a host that missed a preparation
//! indexes the body after the commit, so a preparation never fences a host and gives up on a silent one.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_protocol::timing::{PREPARATION_RECEIPT_TIMEOUT, PREPARATION_TIMEOUT};
use epochwall_protocol::{HostIndex, Revision, Time};

use super::delivery::Deliveries;

#[derive(Clone, Debug, Default)]
pub(super) struct Preparations {
    /// The hosts that each preparation waits for, and its start.
    pending: BTreeMap<Revision, (BTreeSet<HostIndex>, Time)>,
}

impl Preparations {
    pub fn track_preparation(&mut self, revision: Revision, hosts: impl Iterator<Item = HostIndex>, now: Time) {
        self.pending.insert(revision, (hosts.collect(), now));
    }

    /// Stops waiting for `host` in every preparation up to `received` that is not in `preparing`.
    pub fn confirm_host(&mut self, host: HostIndex, received: Revision, preparing: &[Revision]) {
        for (_, (hosts, _)) in self.pending.range_mut(..=received).filter(|(revision, _)| !preparing.contains(revision))
        {
            hosts.remove(&host);
        }
    }

    pub fn expire_waits(&mut self, deliveries: &Deliveries, now: Time) {
        for (&revision, (hosts, started_at)) in &mut self.pending {
            if now >= *started_at + PREPARATION_TIMEOUT {
                hosts.clear();
            } else if now >= *started_at + PREPARATION_RECEIPT_TIMEOUT {
                // A host that has stopped since it received the preparation shows by the later effects that it lacks.
                hosts.retain(|&host| deliveries.get_received(host) >= revision && !deliveries.is_silent(host));
            }
        }
    }

    pub fn take_completed(&mut self) -> impl Iterator<Item = Revision> {
        self.pending.extract_if(.., |_, (hosts, _)| hosts.is_empty()).map(|(revision, _)| revision)
    }
}
