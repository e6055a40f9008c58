//! The traffic that hosts dropped, why they dropped it, and which of them were put on probation.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use epochwall_client::Client;
use epochwall_client::types::{HostFilter, HostState};
use epochwall_policy::Id;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;

/// Shorter than any probation.
const PROBATION_POLL_INTERVAL: Duration = Duration::from_secs(5);
const HOST_EXAMPLE_COUNT: usize = 10;

/// Each host's dropped VM-seconds by cause, or `None` for a host that is not live and may not have reported them.
pub type DropCounters = HashMap<Id, Option<BTreeMap<String, f64>>>;

pub async fn read_drop_counters(client: &Client) -> Result<DropCounters> {
    let hosts = client.list_all_hosts(&HostFilter::default()).await?.into_iter();
    Ok(hosts
        .map(|host| (host.id, (host.state == HostState::Live).then_some(host.dropped_vm_seconds_by_cause)))
        .collect())
}

/// What some hosts dropped between two readings of their counters.
#[derive(Debug, Default, Serialize)]
pub struct Drops {
    /// The number of hosts that dropped anything.
    host_count: usize,
    vm_seconds_by_cause: BTreeMap<String, f64>,
    /// The hosts that dropped the most, with their VM-seconds.
    worst_hosts: Vec<(Id, f64)>,
    #[serde(skip)]
    pub unreported_host_count: usize,
}

impl Drops {
    pub fn from_counters(before: &DropCounters, after: &DropCounters, is_selected: impl Fn(&Id) -> bool) -> Self {
        let mut drops = Self::default();
        for (host, counters) in after.iter().filter(|(host, _)| is_selected(host)) {
            drops.unreported_host_count += usize::from(counters.is_none());
            let mut host_seconds = 0.0;
            for (cause, &seconds) in counters.iter().flatten() {
                let initial_seconds = before.get(host).and_then(|counters| counters.as_ref()?.get(cause));
                // A lower counter belongs to a new process.
                let growth = seconds - initial_seconds.filter(|&&initial| initial <= seconds).unwrap_or(&0.0);
                if growth > 0.0 {
                    *drops.vm_seconds_by_cause.entry(cause.clone()).or_default() += growth;
                    host_seconds += growth;
                }
            }
            drops.worst_hosts.extend((host_seconds > 0.0).then(|| (host.clone(), host_seconds)));
        }
        drops.host_count = drops.worst_hosts.len();
        drops.worst_hosts.sort_by(|left, right| right.1.total_cmp(&left.1));
        drops.worst_hosts.truncate(HOST_EXAMPLE_COUNT);
        drops
    }

    pub fn get_total_seconds(&self) -> f64 {
        self.vm_seconds_by_cause.values().fold(0.0, |total, seconds| total + seconds)
    }
}

/// Collects the hosts that the cluster's status names as on probation, until it is dropped or its runtime ends.
pub struct ProbationMonitor {
    hosts: Arc<Mutex<BTreeSet<Id>>>,
    client: Client,
    _poll_task: JoinSet<()>,
}

impl ProbationMonitor {
    pub fn start(client: &Client) -> Self {
        let (hosts, mut poll_task) = (Arc::<Mutex<BTreeSet<Id>>>::default(), JoinSet::new());
        let (task_client, task_hosts) = (client.clone(), hosts.clone());
        poll_task.spawn(async move {
            loop {
                poll_probation_hosts(&task_client, &task_hosts).await;
                tokio::time::sleep(PROBATION_POLL_INTERVAL).await;
            }
        });
        Self { hosts, client: client.clone(), _poll_task: poll_task }
    }

    pub async fn finish(self) -> BTreeSet<Id> {
        poll_probation_hosts(&self.client, &self.hosts).await;
        std::mem::take(&mut *self.hosts.lock())
    }
}

/// An injected fault may leave no store node to answer.
async fn poll_probation_hosts(client: &Client, hosts: &Mutex<BTreeSet<Id>>) {
    if let Ok(cluster) = client.get_cluster().await {
        hosts.lock().extend(cluster.lease.probation_hosts);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_is_summed_by_cause_and_a_lower_counter_starts_from_zero() {
        let create_counters = |seconds: [Option<f64>; 4]| -> DropCounters {
            let create_entry = |(index, seconds): (usize, Option<f64>)| {
                let causes = seconds.map(|seconds| BTreeMap::from([(format!("cause-{}", index % 2), seconds)]));
                (format!("host-{index}").parse().unwrap(), causes)
            };
            seconds.into_iter().enumerate().map(create_entry).collect()
        };
        let before = create_counters([Some(1.0), Some(5.0), Some(7.0), Some(0.0)]);
        let after = create_counters([Some(4.0), Some(2.0), Some(7.0), None]);
        let drops = Drops::from_counters(&before, &after, |_| true);
        assert_eq!(Vec::from_iter(drops.vm_seconds_by_cause.values().copied()), [3.0, 2.0]);
        assert_eq!((drops.host_count, drops.unreported_host_count, drops.get_total_seconds()), (2, 1, 5.0));
        assert_eq!(drops.worst_hosts[0].0.as_str(), "host-0");
    }
}
