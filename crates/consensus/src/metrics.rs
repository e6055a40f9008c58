//! Prometheus metrics.

use std::collections::BTreeMap;

use az::SaturatingAs;
use epochwall_policy::Id;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::Status;
use crate::node::Node;

type GaugeDefinition = (&'static str, &'static str, fn(&Node) -> u64);

const GAUGES: [GaugeDefinition; 7] = [
    ("raft_term", "The current term", |node| {
        node.storage.log.shared.get_position().0.map_or(0, |vote| vote.leader_id.term)
    }),
    ("raft_is_leader", "1 if this node leads", |node| node.status.borrow().is_leader.into()),
    ("raft_has_leader", "1 if this node hears from a leader", |node| node.status.borrow().leader.is_some().into()),
    (
        "raft_is_admitted",
        "1 if this node is an admitted voter that has replayed its log, and stores what is committed",
        |node| {
            matches!(*node.status.borrow(), Status { is_admitted: true, has_caught_up: true, is_lagging: false, .. })
                .into()
        },
    ),
    ("raft_last_index", "The last entry in the log", |node| {
        node.storage.log.shared.get_position().1.index().unwrap_or(0)
    }),
    ("raft_applied_index", "The last applied entry", |node| node.applier.last_applied.borrow().index().unwrap_or(0)),
    ("raft_snapshot_bytes", "The snapshot's size", |node| {
        node.storage.snapshots.get_current().map_or(0, |file| file.length)
    }),
];

/// Buckets from 100 µs to 6.6 s.
pub(crate) fn create_latency_histogram() -> Histogram {
    Histogram::new(exponential_buckets(100e-6, 2.0, 17))
}

pub(crate) struct Metrics {
    gauges: [Gauge; GAUGES.len()],
    pub proposal_seconds: Histogram,
    voter_lag_gauges: Family<[(&'static str, String); 1], Gauge>,
    /// The content of `voter_lag_gauges`.
    voter_lags: Mutex<BTreeMap<Id, bool>>,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            gauges: Default::default(),
            proposal_seconds: create_latency_histogram(),
            voter_lag_gauges: Family::default(),
            voter_lags: Mutex::default(),
        }
    }

    /// `voter_lags` says for each voter whether it lags, and is empty unless this node leads.
    pub fn set_voter_lags(&self, voter_lags: BTreeMap<Id, bool>) {
        let create_labels = |name: &Id| [("voter", name.to_string())];
        let mut previous_lags = self.voter_lags.lock();
        for name in previous_lags.keys().filter(|name| !voter_lags.contains_key(*name)) {
            self.voter_lag_gauges.remove(&create_labels(name));
        }
        for (name, &is_lagging) in &voter_lags {
            if is_lagging && previous_lags.get(name) != Some(&true) {
                tracing::warn!(store = %name, "the voter does not store what is committed");
            }
            self.voter_lag_gauges.get_or_create(&create_labels(name)).set(is_lagging.into());
        }
        *previous_lags = voter_lags;
    }

    pub fn update_gauges(&self, node: &Node) {
        for (gauge, (_, _, read_value)) in self.gauges.iter().zip(GAUGES) {
            gauge.set(read_value(node).saturating_as::<i64>());
        }
    }

    pub fn register(&self, node: &Node, registry: &mut Registry) {
        // A term of 0 in the first scrape would count as two elections.
        self.update_gauges(node);
        for (gauge, (name, help, _)) in self.gauges.iter().zip(GAUGES) {
            registry.register(name, help, gauge.clone());
        }
        let help = "On the leader, 1 for a voter that takes over 5 s to store a committed entry";
        registry.register("raft_voter_is_lagging", help, self.voter_lag_gauges.clone());
        let sync_seconds = node.storage.log.shared.sync_seconds.clone();
        registry.register("raft_log_sync_seconds", "The time to write and synchronize one batch", sync_seconds);
        registry.register("raft_proposal_seconds", "The time from proposal to output", self.proposal_seconds.clone());
    }
}
