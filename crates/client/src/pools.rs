//! The connections to store nodes, and which of them a request uses.
//!
//! A write waits for its hosts, so thousands can be outstanding. They share one HTTP/2 connection to each node. Any other
//! request has an HTTP/1.1 connection to itself, so that no transfer delays a write or a probe (journal/http2.md).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Request;
use http_body_util::Full;
use hyper::body::Body;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;

use crate::connector::LimitedConnector;

/// Sending or receiving a larger body can fill the queues of a slow link, and delay the health probes.
pub(crate) const BULK_BODY_BYTES: usize = 64 << 10;
/// Shorter than the server's idle timeout, so that the client closes an idle connection first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A shared connection with outstanding requests is pinged after this much silence. Probes use other connections, and
/// cannot show that a firewall has forgotten this one.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(10);

/// A pool of connections over TLS.
pub type HttpClient = hyper_util::client::legacy::Client<LimitedConnector<HttpsConnector<HttpConnector>>, Full<Bytes>>;

/// Returns a pool of HTTP/1.1 connections.
pub fn create_http_client(tls_config: rustls::ClientConfig) -> HttpClient {
    let https = HttpsConnectorBuilder::new().with_tls_config(tls_config).https_only().enable_http1();
    build_client(https.wrap_connector(create_tcp_connector()))
}

/// Returns a pool that uses HTTP/2 with each server that offers it.
fn create_multiplexing_client(tls_config: rustls::ClientConfig) -> HttpClient {
    let https = HttpsConnectorBuilder::new().with_tls_config(tls_config).https_only().enable_all_versions();
    build_client(https.wrap_connector(create_tcp_connector()))
}

fn create_tcp_connector() -> HttpConnector {
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    tcp
}

fn build_client(connector: HttpsConnector<HttpConnector>) -> HttpClient {
    hyper_util::client::legacy::Client::builder(TokioExecutor::new())
        .timer(TokioTimer::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(PING_TIMEOUT)
        .build(LimitedConnector::new(connector))
}

pub struct ConnectionPools {
    tls_config: rustls::ClientConfig,
    exclusive: Arc<HttpClient>,
    shared: Mutex<Arc<HttpClient>>,
}

impl ConnectionPools {
    pub fn new(tls_config: rustls::ClientConfig) -> Self {
        let shared = Mutex::new(create_multiplexing_client(tls_config.clone()).into());
        Self { exclusive: create_http_client(tls_config.clone()).into(), shared, tls_config }
    }

    /// Returns the pool whose connections carry one request at a time.
    pub fn get_exclusive(&self) -> &HttpClient {
        &self.exclusive
    }

    pub fn select_pool(&self, request: &Request<Full<Bytes>>) -> Arc<HttpClient> {
        let waits_for_hosts = !request.method().is_safe() || request.uri().path().starts_with("/v1/changes/");
        let is_small = request.body().size_hint().lower() <= BULK_BODY_BYTES as u64;
        if waits_for_hosts && is_small { self.shared.lock().clone() } else { self.exclusive.clone() }
    }

    /// Makes later requests open new shared connections. The outstanding ones continue on theirs.
    pub fn retire_shared_connections(&self) {
        *self.shared.lock() = create_multiplexing_client(self.tls_config.clone()).into();
    }
}
