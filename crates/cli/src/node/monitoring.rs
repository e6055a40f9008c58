//! Metrics that are read from a node at each scrape, and the optional HTTP port that serves them.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use epochwall_store_core::leader::DurationHistogram;
use epochwall_transport::Endpoint;
use epochwall_transport::renewal::read_unix_time;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub struct MetricWriter<'a, 'b>(&'a mut DescriptorEncoder<'b>);

impl MetricWriter<'_, '_> {
    pub fn write_gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        ConstGauge::new(value).encode(self.0.encode_descriptor(name, help, None, MetricType::Gauge)?)
    }

    pub fn write_counter(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        ConstCounter::new(value).encode(self.0.encode_descriptor(name, help, None, MetricType::Counter)?)
    }

    pub fn write_histogram(&mut self, name: &str, help: &str, histogram: &DurationHistogram) -> fmt::Result {
        // The encoder accumulates the counts.
        let convert_bound = |bound: Option<Duration>| bound.map_or(f64::INFINITY, |bound| bound.as_secs_f64());
        let buckets = Vec::from_iter(histogram.iter_buckets().map(|(bound, count)| (convert_bound(bound), count)));
        let count = buckets.iter().map(|(_, count)| count).sum();
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        encoder.encode_histogram::<NoLabelSet>(histogram.get_sum().as_secs_f64(), count, &buckets, None)
    }

    /// Writes a gauge of 1 for each value of `label`. Label values are not escaped.
    pub fn write_flags(
        &mut self,
        (name, help): (&str, &str),
        label: &str,
        keys: impl IntoIterator<Item = String>,
    ) -> fmt::Result {
        self.write_gauges((name, help), label, keys.into_iter().map(|key| (key, 1)))
    }

    /// Writes one gauge for each value of `label`. Label values are not escaped.
    pub fn write_gauges(
        &mut self,
        (name, help): (&str, &str),
        label: &str,
        values: impl IntoIterator<Item = (String, u64)>,
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        (values.into_iter())
            .try_for_each(|(key, value)| ConstGauge::new(value).encode(encoder.encode_family(&[(label, key)])?))
    }

    /// Writes one counter for each value of `label`. Label values are not escaped.
    pub fn write_counters(
        &mut self,
        (name, help): (&str, &str),
        label: &str,
        values: impl IntoIterator<Item = (String, u64)>,
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        (values.into_iter())
            .try_for_each(|(key, value)| ConstCounter::new(value).encode(encoder.encode_family(&[(label, key)])?))
    }
}

type WriteMetrics = Box<dyn Fn(&mut MetricWriter) -> fmt::Result + Send + Sync>;

struct NodeCollector(WriteMetrics);

impl fmt::Debug for NodeCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NodeCollector")
    }
}

impl Collector for NodeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.0(&mut MetricWriter(&mut encoder))
    }
}

/// Registers `write`, and the metrics of the certificate of `endpoint`.
pub fn register_metrics(
    registry: &mut Registry,
    endpoint: Endpoint,
    write: impl Fn(&mut MetricWriter) -> fmt::Result + Send + Sync + 'static,
) {
    let write_all =
        move |writer: &mut MetricWriter| write(writer).and_then(|()| write_certificate_metrics(&endpoint, writer));
    registry.register_collector(Box::new(NodeCollector(Box::new(write_all))));
}

fn write_certificate_metrics(endpoint: &Endpoint, writer: &mut MetricWriter) -> fmt::Result {
    let status = endpoint.get_certificate_status();
    let help = "Unix time at which this node's certificate expires";
    writer.write_gauge("certificate_expiry_timestamp_seconds", help, status.expiry.as_secs_f64())?;
    let help = "Unix time at which the authority of that certificate expires";
    writer.write_gauge(
        "certificate_authority_expiry_timestamp_seconds",
        help,
        status.authority_expiry.as_secs_f64(),
    )?;
    let help = "1 if the certificate is in the last third of its validity, so that its renewal has failed";
    writer.write_gauge("certificate_renewal_overdue", help, (read_unix_time() >= status.get_overdue_time()).into())
}

/// Returns a function that renders the metrics of a node that has no registry of its own.
pub fn create_renderer(
    endpoint: Endpoint,
    write: impl Fn(&mut MetricWriter) -> fmt::Result + Send + Sync + 'static,
) -> impl Fn() -> String + Send + Sync {
    let mut registry = Registry::with_prefix("epochwall");
    register_metrics(&mut registry, endpoint, write);
    move || render_metrics(&registry)
}

pub fn render_metrics(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("writing to a string cannot fail");
    text
}

/// Does nothing without an address.
pub async fn serve_monitoring(
    address: Option<SocketAddr>,
    render: impl Fn() -> String + Send + Sync + 'static,
    is_ready: impl Fn() -> bool + Send + Sync + 'static,
) -> Result<()> {
    let Some(address) = address else { return Ok(()) };
    let listener =
        tokio::net::TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let (render, is_ready) = (Arc::new(render), Arc::new(is_ready));
    let get_readiness = async move || match is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    };
    // An agent reads the interfaces of every port, which must not delay its event loop.
    let get_metrics = async move || match tokio::task::spawn_blocking(move || render()).await {
        Ok(text) => Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text)),
        Err(_) => Err(StatusCode::INTERNAL_SERVER_ERROR),
    };
    let router = Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_metrics));
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(())
}
