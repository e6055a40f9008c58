//! Accepts connections, and bounds what an idle, slow or anonymous one can hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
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

/// The connections that have not yet presented a valid token, oldest first.
type AnonymousConnections = Arc<Mutex<BTreeMap<u64, AbortHandle>>>;

/// A request extension that identifies the request's connection.
pub struct Connection {
    id: u64,
    is_authenticated: AtomicBool,
    anonymous: AnonymousConnections,
    gauge: Gauge,
}

impl Connection {
    /// Protects the connection from eviction.
    pub fn mark_authenticated(&self) {
        if !self.is_authenticated.swap(true, Ordering::Relaxed) {
            self.anonymous.lock().remove(&self.id);
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.mark_authenticated();
        self.gauge.dec();
    }
}

pub async fn accept_connections(
    listener: TcpListener,
    tls_config: Arc<ServerConfig>,
    router: Router,
    gauge: Gauge,
) -> anyhow::Result<()> {
    // Half of the descriptors stay free for the log, snapshots, peers and hosts.
    let limit =
        getrlimit(Resource::Nofile).current.map_or(MAX_CONNECTION_COUNT, |count| (count / 2).min(MAX_CONNECTION_COUNT));
    let acceptor = TlsAcceptor::from(tls_config);
    let anonymous = AnonymousConnections::default();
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
            let Some((_, oldest)) = anonymous.lock().pop_first() else { continue };
            oldest.abort();
            tasks.join_next().await;
        }
        gauge.inc();
        let connection =
            Connection { id, is_authenticated: false.into(), anonymous: anonymous.clone(), gauge: gauge.clone() };
        let task = serve_connection(stream, acceptor.clone(), router.clone(), Arc::new(connection));
        // Locked before the spawn, so that the task cannot remove its entry before it exists.
        let mut anonymous = anonymous.lock();
        anonymous.insert(id, tasks.spawn(task));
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
