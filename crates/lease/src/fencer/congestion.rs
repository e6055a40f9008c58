//! Finds the failure domains in which several hosts are late, which indicates load or a shared resource and not a host.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_protocol::{HostIndex, Time};

use super::LateHost;
use crate::timing::CONGESTION_WINDOW;

/// A domain is congested while this many of its hosts have been overdue within `CONGESTION_WINDOW`. Hosts that share an overloaded
/// resource are late in turn as often as at once.
const HOST_COUNT: usize = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct Congestion {
    /// The hosts of each failure domain that were overdue most recently, oldest first, each with that time.
    recent_hosts: BTreeMap<Arc<str>, Vec<(HostIndex, Time)>>,
}

impl Congestion {
    pub fn record_hosts<'a>(&mut self, overdue_hosts: impl Iterator<Item = &'a LateHost>, now: Time) {
        self.recent_hosts.retain(|_, hosts| {
            hosts.retain(|&(_, time)| now < time + CONGESTION_WINDOW);
            !hosts.is_empty()
        });
        for late in overdue_hosts {
            let hosts = self.recent_hosts.entry(late.failure_domain.clone()).or_default();
            hosts.retain(|&(host, _)| host != late.host);
            hosts.push((late.host, now));
            hosts.drain(..hosts.len().saturating_sub(HOST_COUNT));
        }
    }

    pub fn is_congested(&self, late: &LateHost) -> bool {
        self.list_recent_hosts(late).len() >= HOST_COUNT
    }

    /// Returns whether another host of the same domain was recorded at `now`.
    pub fn has_overdue_neighbor(&self, late: &LateHost, now: Time) -> bool {
        self.list_recent_hosts(late).iter().any(|&(host, time)| host != late.host && time == now)
    }

    fn list_recent_hosts(&self, late: &LateHost) -> &[(HostIndex, Time)] {
        self.recent_hosts.get(&late.failure_domain).map_or(&[], Vec::as_slice)
    }
}
