//! Request metrics. No label names a tenant, because `--metrics-listen` needs no token.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    operation: Arc<String>,
    status: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct DurationLabels {
    operation: Arc<String>,
}

pub struct Metrics {
    requests: Family<RequestLabels, Counter>,
    durations: Family<DurationLabels, Histogram, fn() -> Histogram>,
    pub forwarded_requests: Counter,
    pub connections: Gauge,
    pub batch_sizes: Histogram,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            requests: Family::default(),
            durations: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_25, 2.0, 18))),
            forwarded_requests: Counter::default(),
            connections: Gauge::default(),
            batch_sizes: Histogram::new(exponential_buckets(1.0, 2.0, 10)),
        };
        let registry = registry.sub_registry_with_prefix("api");
        registry.register("requests", "Answered requests", metrics.requests.clone());
        let help = "Duration of successful requests, including the wait for enforcement";
        registry.register("request_duration_seconds", help, metrics.durations.clone());
        registry.register("forwarded_requests", "Attempts sent to the leader", metrics.forwarded_requests.clone());
        registry.register("connections", "Open connections", metrics.connections.clone());
        registry.register("batch_size", "Writes in each batch that changes a group", metrics.batch_sizes.clone());
        metrics
    }

    pub fn record_request(&self, operation: &Arc<String>, status: StatusCode, duration: Duration) {
        self.requests.get_or_create(&RequestLabels { operation: operation.clone(), status: status.as_u16() }).inc();
        if status.is_success() {
            self.durations
                .get_or_create(&DurationLabels { operation: operation.clone() })
                .observe(duration.as_secs_f64());
        }
    }
}
