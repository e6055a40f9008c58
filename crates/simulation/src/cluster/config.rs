//! The size and the parameters of a simulated cluster.

use std::time::Duration;

use epochwall_lease::FencerConfig;
use epochwall_protocol::feature_level::{FEATURE_LEVEL, FeatureLevel};
use epochwall_relay_core::{BODY_CACHE_LIMIT_BYTES, DEDICATED_CAPACITY, EMBEDDED_CAPACITY, PACED_HOST_COUNT};
use epochwall_store_core::EFFECT_LOG_LIMIT_BYTES;

#[derive(Clone, Debug)]
pub struct Config {
    /// Each store node also runs a relay and a witness.
    pub store_count: usize,
    pub relay_count: usize,
    pub witness_count: usize,
    /// The first witnesses have slots from the start. Otherwise the slots are open.
    pub has_initial_slots: bool,
    pub host_count: usize,
    pub fencer: FencerConfig,
    /// Of each leader. A power of two.
    pub shard_count: usize,
    /// Two zones, which the nodes take in turn whatever their role.
    pub has_zones: bool,
    /// If not 0, the nodes of each role take this many zones in turn instead.
    pub zone_count: usize,
    /// Every dedicated witness has a slot of its zone. This needs three for each zone.
    pub has_zone_witnesses: bool,
    /// The initial one. Only a submitted `RaiseFeatureLevel` raises it.
    pub feature_level: FeatureLevel,
    /// The initial lease.
    pub lease: Duration,
    /// The first history's.
    pub max_lease: Duration,
    pub relay_capacity: u32,
    pub embedded_relay_capacity: u32,
    /// An effect for this many of a relay's hosts is paced.
    pub paced_host_count: usize,
    /// Agents have the store nodes as seeds, besides the dedicated relays.
    pub has_store_seeds: bool,
    pub effect_log_limit_bytes: usize,
    pub body_cache_limit_bytes: usize,
    pub build_duration: Duration,
    /// How long a position is only in its host's memory: up to a second on a busy host.
    pub position_sync_delay: Duration,
    /// The largest error of a clock's rate. The protocol assumes that two rates differ by less than 1%.
    pub clock_error_ppm: u64,
    /// The longest ordinary delay of a message or of a step inside a node.
    pub latency: Duration,
    /// The probability that a delay is instead up to `long_latency`.
    pub long_latency_probability: f64,
    pub long_latency: Duration,
    /// The probability that a proposal, handoff or datagram is lost.
    pub loss_probability: f64,
    /// The probability, in each 50 ms, that a deposed leader that hears its successor steps down.
    pub step_down_probability: f64,
    /// Whether to print each event.
    pub is_traced: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            store_count: 3,
            relay_count: 3,
            witness_count: 3,
            has_initial_slots: true,
            host_count: 3,
            fencer: FencerConfig::default(),
            shard_count: 2,
            has_zones: false,
            zone_count: 0,
            has_zone_witnesses: false,
            feature_level: FEATURE_LEVEL,
            lease: Duration::from_secs(5),
            max_lease: Duration::from_secs(5),
            relay_capacity: DEDICATED_CAPACITY,
            embedded_relay_capacity: EMBEDDED_CAPACITY,
            paced_host_count: PACED_HOST_COUNT,
            has_store_seeds: true,
            effect_log_limit_bytes: EFFECT_LOG_LIMIT_BYTES,
            body_cache_limit_bytes: BODY_CACHE_LIMIT_BYTES,
            build_duration: Duration::from_millis(5),
            position_sync_delay: Duration::ZERO,
            clock_error_ppm: 4_950,
            latency: Duration::from_millis(1),
            long_latency_probability: 0.0,
            long_latency: Duration::from_millis(100),
            loss_probability: 0.0,
            step_down_probability: 1.0,
            is_traced: false,
        }
    }
}
