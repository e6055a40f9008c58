//! Tracks which hosts are still indexing a body before its commit. It only saves time: a host that missed a preparation
//! indexes the body after the commit, so a preparation never fences a host and gives up on a silent one.

use std::collections::BTreeMap;

use epochwall_protocol::timing::{PREPARATION_RECEIPT_TIMEOUT, PREPARATION_TIMEOUT};
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::HostSet;

use super::delivery::Deliveries;
use super::messages::ShardEvent;
use crate::leader::FETCHING_HOST_LIMIT;

#[derive(Clone, Debug, Default)]
pub(super) struct Preparations {
    /// The hosts that each preparation waits for, and its start.
    pending: BTreeMap<Revision, (HostSet, Time)>,
    /// As in the last [`ShardEvent::PreparingHosts`].
    reported_hosts: Vec<HostIndex>,
}

impl Preparations {
    pub fn track_preparation(&mut self, revision: Revision, hosts: impl Iterator<Item = HostIndex>, now: Time) {
        self.pending.insert(revision, (hosts.collect(), now));
    }

    /// Stops waiting for `host` in every preparation up to `received` that is not in `preparing`.
    pub fn confirm_host(&mut self, host: HostIndex, received: Revision, preparing: &[Revision]) {
        for (_, (hosts, _)) in self.pending.range_mut(..=received).filter(|(revision, _)| !preparing.contains(revision))
        {
            hosts.remove(host);
        }
    }

    pub fn expire_waits(&mut self, deliveries: &Deliveries, now: Time) {
        for (&revision, (hosts, started_at)) in &mut self.pending {
            if now >= *started_at + PREPARATION_TIMEOUT {
                hosts.clear();
            } else if now >= *started_at + PREPARATION_RECEIPT_TIMEOUT {
                // A host that has stopped since it received the preparation shows by the later effects that it lacks.
                let is_silent =
                    |host: &HostIndex| deliveries.get_received(*host) < revision || deliveries.is_silent(*host);
                Vec::from_iter(hosts.iter().filter(is_silent)).into_iter().for_each(|host| _ = hosts.remove(host));
            }
        }
    }

    /// Returns `None` if the leader has the same list already.
    pub fn report_hosts(&mut self) -> Option<ShardEvent> {
        let mut all_hosts = HostSet::default();
        self.pending.values().for_each(|(hosts, _)| *all_hosts |= &**hosts);
        let hosts = Vec::from_iter(all_hosts.iter().take(FETCHING_HOST_LIMIT + 1));
        (hosts != self.reported_hosts).then(|| {
            self.reported_hosts.clone_from(&hosts);
            ShardEvent::PreparingHosts(hosts)
        })
    }

    pub fn take_completed(&mut self) -> impl Iterator<Item = Revision> {
        self.pending.extract_if(.., |_, (hosts, _)| hosts.is_empty()).map(|(revision, _)| revision)
    }
}
