//! What the benchmark and the swarm's process send each other, as lines of JSON.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use crate::workload::Host;

#[derive(Debug, Serialize, Deserialize)]
pub struct SwarmPlan {
    pub store_addresses: Vec<String>,
    /// Has the certificate and key of each relay.
    pub certificate_directory: PathBuf,
    /// What every host advertises. Nothing listens there.
    pub handoff_address: String,
    pub threads: Vec<ThreadPlan>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ThreadPlan {
    /// Differs from every other thread's, so that the hosts prefer the relays of their own thread.
    pub zone: String,
    pub relays: Vec<RelayPlan>,
    pub hosts: Vec<Host>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RelayPlan {
    pub id: Id,
    /// Identifies the relay in the directory. Nothing listens there.
    pub address: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FaultAction {
    Kill,
    Pause,
    Resume,
    Restart,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    StartHosts,
    ReadStatistics,
    /// Also fills [`Statistics::timelines`], and forgets the wide changes in it.
    TakeTimelines,
    /// Applies to these hosts and relays.
    InjectFault(FaultAction, Vec<Id>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub threads: Vec<ThreadStatistics>,
    /// Edits that did not fit their base version, and bodies that differed from the result of the edits.
    pub content_mismatch_count: u64,
    pub timelines: Timelines,
}

/// All but the two counts of present state are totals since the start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ThreadStatistics {
    /// The time for which the thread had work, whether or not it had a core.
    pub busy_time: Duration,
    /// How long after its due time each round of the hosts' timers was complete.
    pub lags_us: Histogram,
    pub counters: Counters,
    pub leased_host_count: usize,
    pub open_gate_count: usize,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// From store nodes to relays.
    pub store_messages: u64,
    pub store_bytes: u64,
    pub closed_store_links: u64,
    /// From relays to hosts.
    pub updates: u64,
    pub effects: u64,
    /// The updates that a host answered before its state machine had their edits, and the updates in which that got them.
    pub deferred_updates: u64,
    pub merged_updates: u64,
    pub bodies: u64,
    /// What the bodies would have taken on a real link.
    pub body_bytes: u64,
    pub lease_requests: u64,
    pub lease_replies: u64,
    pub handoffs: u64,
    /// Attempts to reach a store node, or a relay that is not on the host's thread.
    pub refused_uplinks: u64,
}

impl Counters {
    pub fn iter_values(self) -> impl Iterator<Item = (&'static str, u64)> {
        [
            ("store_messages", self.store_messages),
            ("store_bytes", self.store_bytes),
            ("closed_store_links", self.closed_store_links),
            ("updates", self.updates),
            ("effects", self.effects),
            ("deferred_updates", self.deferred_updates),
            ("merged_updates", self.merged_updates),
            ("bodies", self.bodies),
            ("body_bytes", self.body_bytes),
            ("lease_requests", self.lease_requests),
            ("lease_replies", self.lease_replies),
            ("handoffs", self.handoffs),
            ("refused_uplinks", self.refused_uplinks),
        ]
        .into_iter()
    }
}

/// Unix times in milliseconds, one for each host unless stated.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Timelines {
    pub first_leases: Histogram,
    pub last_gate_openings: Histogram,
    /// For each restart of a host, the milliseconds until it had a lease and the rules of every VM.
    pub recovery_times_ms: Histogram,
    /// A sample, by revision.
    pub wide_changes: BTreeMap<u64, WideChangeTimeline>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WideChangeTimeline {
    /// One for each relay.
    pub relay_arrivals: Histogram,
    pub enforcements: Histogram,
}

impl Timelines {
    pub fn merge(&mut self, other: Self) {
        self.first_leases.merge(&other.first_leases);
        self.last_gate_openings.merge(&other.last_gate_openings);
        self.recovery_times_ms.merge(&other.recovery_times_ms);
        for (revision, other) in other.wide_changes {
            let timeline = self.wide_changes.entry(revision).or_default();
            timeline.relay_arrivals.merge(&other.relay_arrivals);
            timeline.enforcements.merge(&other.enforcements);
        }
    }
}

/// The number of occurrences of each value.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn add_value(&mut self, value: u64) {
        *self.0.entry(value).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&value, count)| *self.0.entry(value).or_default() += count);
    }

    /// Returns the values that were added since this histogram was `earlier`.
    pub fn subtract(&self, earlier: &Self) -> Self {
        Self(self.0.iter().map(|(value, count)| (*value, count - earlier.0.get(value).unwrap_or(&0))).collect())
    }

    pub fn count_values(&self) -> u64 {
        self.0.values().sum()
    }

    /// By nearest rank. Returns `None` without values.
    pub fn find_percentile(&self, percent: u64) -> Option<u64> {
        let (rank, mut total) = ((self.count_values() * percent).div_ceil(100).max(1), 0);
        self.0.iter().find_map(|(&value, count)| {
            total += count;
            (total >= rank).then_some(value)
        })
    }
}

impl FromIterator<u64> for Histogram {
    fn from_iter<I: IntoIterator<Item = u64>>(values: I) -> Self {
        let mut histogram = Self::default();
        values.into_iter().for_each(|value| histogram.add_value(value));
        histogram
    }
}
