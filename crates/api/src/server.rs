//! Accepts connections, and bounds what an idle, slow or anonymous one, or one tenant, can hold.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use epochwall_policy::Id;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may take to send the next request's complete header.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a peer may leave a response unread or a keepalive probe unanswered.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_CONNECTION_COUNT: u64 = 32_768;
/// Bounds both the request header and the read buffer.
const MAX_BUFFER_BYTES: usize = 128 << 10;
/// The connections that one tenant can protect from eviction are the limit divided by this.
const TENANT_SHARE_DIVISOR: u64 = 16;

#[derive(Default)]
struct Connections {
    /// The connections that no token protects, oldest first.
    evictable: BTreeMap<u64, AbortHandle>,
    /// The number of connections that each tenant's tokens protect.
    tenant_counts: HashMap<Id, u64>,
}

/// A request extension that identifies the request's connection.
pub struct Connection {
    id: u64,
    /// Set once the connection is protected, with the tenant whose share it uses.
    protector: OnceLock<Option<Id>>,
    connections: Arc<Mutex<Connections>>,
    tenant_limit: u64,
    gauge: Gauge,
}

impl Connection {
    /// Protects a connection that has presented a valid token from eviction, unless `tenant` has used up its share.
    pub fn protect_from_eviction(&self, tenant: Option<&Id>) {
        if self.protector.get().is_some() {
            return;
        }
        let mut connections = self.connections.lock();
        if let Some(tenant) = tenant {
            let count = connections.tenant_counts.entry(tenant.clone()).or_default();
            if *count >= self.tenant_limit {
                return;
            }
            *count += 1;
        }
        connections.evictable.remove(&self.id);
        // HTTP/1.1 serves one request of a connection at a time, so no other call has set it meanwhile.
        self.protector.get_or_init(|| tenant.cloned());
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut connections = self.connections.lock();
        connections.evictable.remove(&self.id);
        if let Some(tenant) = self.protector.take().flatten() {
            connections.tenant_counts.entry(tenant).and_modify(|count| *count -= 1);
        }
        self.gauge.dec();
    }
}

/// Each connection can add one to the leader, and leave an idle one to the previous leader. A quarter of the unused
/// descriptors stays free for the log, snapshots, peers and hosts.
fn compute_connection_limit() -> u64 {
    let open_count = std::fs::read_dir("/proc/self/fd").map_or(0, |entries| entries.count() as u64);
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptor_limit.saturating_sub(open_count) / 4).clamp(1, MAX_CONNECTION_COUNT)
}

pub async fn accept_connections(
    listener: TcpListener,
    tls_config: Arc<ServerConfig>,
    router: Router,
    gauge: Gauge,
) -> anyhow::Result<()> {
    let limit = compute_connection_limit();
    let acceptor = TlsAcceptor::from(tls_config);
    let connections = Arc::new(Mutex::new(Connections::default()));
    let mut tasks = JoinSet::new();
    for id in 0.. {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        if tasks.len() as u64 >= limit {
            let Some((_, oldest)) = connections.lock().evictable.pop_first() else { continue };
            oldest.abort();
            tasks.join_next().await;
        }
        gauge.inc();
        let connection = Connection {
            id,
            protector: OnceLock::new(),
            connections: connections.clone(),
            tenant_limit: limit / TENANT_SHARE_DIVISOR,
            gauge: gauge.clone(),
        };
        let task = serve_connection(stream, acceptor.clone(), router.clone(), Arc::new(connection));
        // Locked before the spawn, so that the task cannot remove its entry before it exists.
        let mut connections = connections.lock();
        connections.evictable.insert(id, tasks.spawn(task));
    }
    Ok(())
}

async fn serve_connection(stream: TcpStream, acceptor: TlsAcceptor, router: Router, connection: Arc<Connection>) {
    let serve = async {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(STALL_TIMEOUT))?;
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
        let router = TowerToHyperService::new(router);
        let service = service_fn(move |mut request: hyper::Request<_>| {
            request.extensions_mut().insert(connection.clone());
            router.call(request)
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
        anyhow::Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
    };
    if let Err(error) = serve.await {
        tracing::debug!(%error, "an API connection failed");
    }
}
