//! The store nodes that a client knows: their connections, their liveness, and which one to try first.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::connect::capture_connection;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::pools::ConnectionPools;
use crate::{ClientError, ISOLATED_HEADER};

/// How long a node may be quiet while a request is outstanding before it is probed.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The time for a probe that needs a new connection, in round trips.
const PROBE_ROUND_TRIP_COUNT: u32 = 5;
/// Added to that time, for the node's scheduling delays.
const PROBE_MARGIN: Duration = Duration::from_millis(100);
/// The limit of that sum. It also applies to a node that has not answered yet, or has recently seemed silent.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(900);
/// A node that seems silent more often than this is overloaded, and repeating its calls would add to the load.
const HEDGE_INTERVAL: Duration = Duration::from_secs(10);
/// A node is outpaced once another has answered this many probes in a row while it has answered none. Unlike a timeout,
/// that adapts to the delay of the link that they share.
const OUTPACING_PROBE_COUNT: usize = 8;
/// How long a failed node is passed over, even if another node names it as the leader.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(2);
/// The number of requests to one node that wait in the pool for a connection. Any others wait in [`Node::wait_for_pool`].
const MAX_POOL_WAITER_COUNT: usize = 32;

fn create_provider() -> rustls::crypto::CryptoProvider {
    #[allow(deprecated, reason = "the provider lacks only post-quantum key exchange, and builds without CMake")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The first group gets the key share. Any other than the server's choice costs a round trip.
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    provider
}

/// Returns a TLS configuration that trusts only the certificates in `ca_file`.
pub fn load_tls_config(ca_file: &Path) -> Result<rustls::ClientConfig, ClientError> {
    let load = || -> Result<_, Box<dyn Error>> {
        let mut roots = rustls::RootCertStore::empty();
        for certificate in CertificateDer::pem_file_iter(ca_file)? {
            roots.add(certificate?)?;
        }
        if roots.is_empty() {
            return Err("it holds no PEM certificate".into());
        }
        let builder = rustls::ClientConfig::builder_with_provider(Arc::new(create_provider()));
        Ok(builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth())
    };
    load().map_err(|error| ClientError::Configuration(format!("cannot load CA file {}: {error}", ca_file.display())))
}

/// Returns the address of `/healthz` at the API URL `url`, which must use HTTPS and have no path, query or fragment.
pub fn parse_health_uri(url: &str) -> Result<Uri, ClientError> {
    // Every request below a path would get 404, which for a DELETE means that nothing forwards.
    let is_valid = |uri: &Uri| uri.scheme_str() == Some("https") && uri.path() == "/healthz";
    let health_uri = format!("{url}/healthz").parse::<Uri>().ok().filter(is_valid);
    health_uri
        .ok_or_else(|| ClientError::Configuration(format!("API URL {url:?} is not of the form https://HOST:PORT")))
}

pub(crate) struct Node {
    /// Has no trailing slash.
    pub url: String,
    health_uri: Uri,
    pools: ConnectionPools,
    last_response: Mutex<Option<Instant>>,
    /// An upper bound of the round trip.
    shortest_exchange: Mutex<Duration>,
    last_failure: Mutex<Option<Instant>>,
    /// When the probing of the node began, unless it has answered since.
    probed_since: Mutex<Option<Instant>>,
    /// Held by the oldest outstanding call, which probes for all. The others set no timer, so a backlog costs nothing.
    monitor_lock: tokio::sync::Mutex<()>,
    /// Lets all requests that are outstanding on this node share one probe.
    probe_lock: tokio::sync::Mutex<()>,
    /// Lets them share its timeout too.
    silence: Notify,
    /// When `silence` was notified, unless the node has answered since.
    notified_at: Mutex<Option<Instant>>,
    last_silence: Mutex<Option<Instant>>,
    last_retirement: Mutex<Option<Instant>>,
    /// When the node was last outpaced. Holding the lock lets all outstanding requests share one comparison.
    last_outpaced: tokio::sync::Mutex<Option<Instant>>,
    pool_waiters: Semaphore,
}

impl Node {
    fn new(url: &str, tls_config: rustls::ClientConfig) -> Result<Self, ClientError> {
        let url = url.trim_end_matches('/');
        let health_uri = parse_health_uri(url)?;
        Ok(Self {
            url: url.to_owned(),
            health_uri,
            pools: ConnectionPools::new(tls_config),
            last_response: Mutex::default(),
            shortest_exchange: Mutex::new(MAX_PROBE_TIMEOUT),
            last_failure: Mutex::default(),
            probed_since: Mutex::default(),
            monitor_lock: tokio::sync::Mutex::default(),
            probe_lock: tokio::sync::Mutex::default(),
            silence: Notify::new(),
            notified_at: Mutex::default(),
            last_silence: Mutex::default(),
            last_retirement: Mutex::default(),
            last_outpaced: tokio::sync::Mutex::default(),
            pool_waiters: Semaphore::new(MAX_POOL_WAITER_COUNT),
        })
    }

    /// Keeps the pool's queue short, without limiting the requests that have a connection. The pool scans its whole queue
    /// whenever a request leaves it, and a health probe that is queued behind a backlog would time out.
    ///
    /// Returns `None` at `deadline`. A request returns to the end of the queue whenever it has waited for half of its
    /// remaining time. Otherwise a backlog would let only those through that have no time left, and would never shrink.
    pub async fn wait_for_pool(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        loop {
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            match timeout(remaining_time / 2, self.pool_waiters.acquire()).await {
                Ok(permit) => return Some(permit.expect("the semaphore is never closed")),
                Err(_) if remaining_time.is_zero() => return None,
                Err(_) => {}
            }
        }
    }

    /// Releases `permit`, which is from [`Self::wait_for_pool`], once the request has a connection.
    pub async fn send_request(
        &self,
        mut request: Request<Full<Bytes>>,
        permit: SemaphorePermit<'_>,
    ) -> Result<Response<Incoming>, hyper_util::client::legacy::Error> {
        let mut connection = capture_connection(&mut request);
        let mut response = pin!(self.pools.select_pool(&request).request(request));
        tokio::select! {
            biased;
            result = &mut response => return result,
            _ = async { drop(connection.wait_for_connection_metadata().await) } => drop(permit),
        }
        response.await
    }

    pub fn record_response(&self, sent_at: Instant) {
        let mut shortest_exchange = self.shortest_exchange.lock();
        *shortest_exchange = sent_at.elapsed().min(*shortest_exchange);
        self.record_progress();
    }

    pub fn record_progress(&self) {
        *self.last_response.lock() = Some(Instant::now());
        *self.probed_since.lock() = None;
        *self.notified_at.lock() = None;
    }

    /// Lets calls return to a node that was only slow. Its followers would pass them on to it anyway.
    pub fn end_avoidance(&self) {
        *self.last_failure.lock() = None;
    }

    fn is_avoided(&self) -> bool {
        self.last_failure.lock().is_some_and(|time| time.elapsed() < AVOIDANCE_PERIOD)
    }

    /// Returns once the node has been silent, or has led without a majority, for `timeout_factor` probe
    /// timeouts. A write may rightly wait for many seconds, so its own duration says nothing.
    async fn wait_until_silent(&self, timeout_factor: u32) {
        tokio::select! {
            () = self.probe_until_timeout(timeout_factor) => {
                self.retire_silent_connection();
                if self.last_silence.lock().replace(Instant::now()).is_none_or(|time| time.elapsed() >= HEDGE_INTERVAL) {
                    *self.notified_at.lock() = Some(Instant::now());
                    self.silence.notify_waiters();
                }
            }
            () = self.wait_for_notified_silence(), if timeout_factor == 1 => {}
        }
    }

    /// A call may choose this node just before the notification, and be sent just after it. Its own probe would take [`MAX_PROBE_TIMEOUT`].
    async fn wait_for_notified_silence(&self) {
        let notification = self.silence.notified();
        if self.notified_at.lock().is_none_or(|time| time.elapsed() >= PROBE_INTERVAL) {
            notification.await;
        }
    }

    /// If the node was cut off, TCP's backoff would keep its shared connection silent long after a probe has succeeded.
    fn retire_silent_connection(&self) {
        let mut last_retirement = self.last_retirement.lock();
        if last_retirement.is_none_or(|time| time.elapsed() >= MAX_PROBE_TIMEOUT) {
            *last_retirement = Some(Instant::now());
            self.pools.retire_shared_connections();
        }
    }

    /// Returns whether the node has answered, and is not a leader without a majority.
    async fn send_probe(&self) -> bool {
        let sent_at = Instant::now();
        let Ok(response) = self.pools.get_exclusive().get(self.health_uri.clone()).await else { return false };
        let is_healthy = !response.headers().contains_key(ISOLATED_HEADER);
        // Reading the body returns the connection to the pool.
        let _ = response.into_body().collect().await;
        if is_healthy {
            self.record_response(sent_at);
        }
        is_healthy
    }

    fn is_quiet(&self) -> bool {
        self.last_response.lock().is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
    }

    async fn wait_until_responsive(&self) {
        let _guard = self.probe_lock.lock().await;
        while self.is_quiet() && !self.send_probe().await {
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn probe_until_timeout(&self, timeout_factor: u32) {
        sleep(PROBE_INTERVAL).await;
        let earliest_start = Instant::now();
        // A call with a longer timeout would keep the others from noticing their own.
        let _guard = if timeout_factor == 1 { Some(self.monitor_lock.lock().await) } else { None };
        loop {
            let probe_timeout = match *self.last_silence.lock() {
                Some(time) if time.elapsed() < HEDGE_INTERVAL => MAX_PROBE_TIMEOUT,
                _ => MAX_PROBE_TIMEOUT.min(PROBE_MARGIN + *self.shortest_exchange.lock() * PROBE_ROUND_TRIP_COUNT),
            };
            if self.is_quiet() {
                // The silence that the previous holder of the lock has seen counts for this call too.
                let start = earliest_start.max(*self.probed_since.lock().get_or_insert_with(Instant::now));
                let remaining_time = probe_timeout.saturating_mul(timeout_factor).saturating_sub(start.elapsed());
                if remaining_time.is_zero()
                    || timeout(remaining_time, Box::pin(self.wait_until_responsive())).await.is_err()
                {
                    return;
                }
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}

pub(crate) struct Nodes {
    pub nodes: Vec<Node>,
    preferred_index: AtomicUsize,
    /// Moves the requests that wait for the previous node's pool. They do not probe it themselves.
    preference_changed: Notify,
}

impl Nodes {
    pub fn new(urls: &[impl AsRef<str>], ca_file: &Path) -> Result<Self, ClientError> {
        if urls.is_empty() {
            return Err(ClientError::Configuration("at least one API URL is required".into()));
        }
        urls.iter().try_for_each(|url| parse_health_uri(url.as_ref().trim_end_matches('/')).map(drop))?;
        let tls_config = load_tls_config(ca_file)?;
        let nodes = urls.iter().map(|url| Node::new(url.as_ref(), tls_config.clone())).collect::<Result<_, _>>()?;
        Ok(Self { nodes, preferred_index: AtomicUsize::new(0), preference_changed: Notify::new() })
    }

    /// Returns the preferred node's index and a permit from its [`Node::wait_for_pool`], or `None` at `deadline`.
    pub async fn wait_for_preferred_node(&self, deadline: Instant) -> Option<(usize, SemaphorePermit<'_>)> {
        loop {
            let preference_changed = self.preference_changed.notified();
            let index = self.preferred_index.load(Ordering::Relaxed);
            tokio::select! {
                biased;
                permit = self.nodes[index].wait_for_pool(deadline) => return Some((index, permit?)),
                () = preference_changed => {}
            }
        }
    }

    /// Returns once a call that is outstanding on the node at `index` should be repeated on another.
    pub async fn wait_until_silent(&self, index: usize, timeout_factor: u32, is_bulk: impl Fn() -> bool) {
        let node = &self.nodes[index];
        // Probes queue behind a bulk transfer, and repeating the transfer would only halve its share of the link.
        let wait_for_timeout = async {
            node.wait_until_silent(timeout_factor).await;
            while is_bulk() && !Box::pin(self.is_outpaced(index)).await {
                node.wait_until_silent(timeout_factor).await;
            }
        };
        // The timeout of a node that has never answered must allow for a long round trip, and a comparison need not.
        let compare_new_node = async {
            let is_new = || node.last_response.lock().is_none();
            if is_new() {
                sleep(PROBE_INTERVAL + PROBE_MARGIN).await;
            }
            is_new() && Box::pin(self.is_outpaced(index)).await
        };
        tokio::select! {
            () = wait_for_timeout => {}
            true = compare_new_node => {}
        }
    }

    /// Returns false once the node at `index` answers, and true once another has answered [`OUTPACING_PROBE_COUNT`] times.
    async fn is_outpaced(&self, index: usize) -> bool {
        let (node, start) = (&self.nodes[index], Instant::now());
        let probe_repeatedly = |other_index: usize| async move {
            let mut answer_count = 0;
            while answer_count < OUTPACING_PROBE_COUNT {
                answer_count += 1;
                if !self.nodes[other_index].send_probe().await {
                    answer_count = 0;
                    sleep(PROBE_INTERVAL).await;
                }
            }
            Some(())
        };
        let wait_for_others = async {
            let mut last_outpaced = node.last_outpaced.lock().await;
            if last_outpaced.is_none_or(|time| time < start) {
                let mut probes = BTreeMap::new();
                for other_index in (0..self.nodes.len()).filter(|&other_index| other_index != index) {
                    probes.insert(other_index, Box::pin(probe_repeatedly(other_index)));
                }
                wait_for_first(&mut probes).await;
                *last_outpaced = Some(Instant::now());
            }
        };
        tokio::select! {
            biased;
            () = node.wait_until_responsive() => false,
            () = wait_for_others => true,
        }
    }

    /// Prefers the leader if it is one of the configured nodes. Its advertised URL may be unreachable otherwise.
    pub fn record_leader(&self, url: &str) {
        let url = url.trim_end_matches('/');
        if let Some(index) = self.nodes.iter().position(|node| node.url == url && !node.is_avoided())
            && self.preferred_index.swap(index, Ordering::Relaxed) != index
        {
            self.preference_changed.notify_waiters();
        }
    }

    pub fn record_failure(&self, index: usize) {
        *self.nodes[index].last_failure.lock() = Some(Instant::now());
        let count = self.nodes.len();
        let mut successors = (1..count).map(|offset| (index + offset) % count);
        let next_index = successors.find(|&other| !self.nodes[other].is_avoided()).unwrap_or((index + 1) % count);
        // A concurrent request may already have moved on to a better node.
        if self.preferred_index.compare_exchange(index, next_index, Ordering::Relaxed, Ordering::Relaxed).is_ok() {
            self.preference_changed.notify_waiters();
        }
    }
}

/// Returns the first `Some` of any future, or `None` once none is left. Removes each future that has finished. Cancel-safe.
pub(crate) async fn wait_for_first<T>(
    futures: &mut BTreeMap<usize, impl Future<Output = Option<T>> + Unpin>,
) -> Option<T> {
    std::future::poll_fn(|context| {
        let mut first = None;
        futures.retain(|_, future| {
            first.is_some() || Pin::new(future).poll(context).map(|output| first = output).is_pending()
        });
        if first.is_some() || futures.is_empty() { Poll::Ready(first) } else { Poll::Pending }
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn call_that_is_sent_just_after_a_timeout_shares_it_until_the_node_answers() {
        // It accepts no connection.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let tls_config = rustls::ClientConfig::builder_with_provider(Arc::new(create_provider()));
        let tls_config = tls_config.with_safe_default_protocol_versions().unwrap();
        let tls_config = tls_config.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
        let node = Node::new(&format!("https://{}", listener.local_addr().unwrap()), tls_config).unwrap();
        let is_silent = async || timeout(PROBE_INTERVAL / 2, node.wait_until_silent(1)).await.is_ok();
        node.wait_until_silent(1).await;
        assert!(is_silent().await);
        node.record_progress();
        assert!(!is_silent().await);
    }
}
