//! Accepts connections, and bounds what an idle, slow or anonymous one, or one tenant, can hold.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use axum::Router;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::gauge::Gauge;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;

use crate::connections::{Connection, Connections};
use crate::responses::attach_guard;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may take to send the next request's complete header.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a peer may leave a response unread or a keepalive probe unanswered.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_CONNECTION_COUNT: u64 = 32_768;
/// Bounds both the request header and the read buffer.
const MAX_BUFFER_BYTES: usize = 128 << 10;
const HTTP2_PROTOCOL: &[u8] = b"h2";
/// The HTTP/2 requests of all connections: 10,000 writes per second that wait for a lease of 5 s, with a margin.
const MAX_STREAM_COUNT: usize = 1 << 17;
/// Those of one connection. Its client queues further requests.
const MAX_CONNECTION_STREAM_COUNT: u32 = 1 << 16;
const STREAM_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A client that gives up on a backlog cancels many requests that the server has not read yet.
const MAX_CANCELLED_STREAM_COUNT: usize = 1 << 14;
/// The flow control windows, which allow an upload 80 MB/s at a round trip of 50 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
const IDLE_CHECK_COUNT: u32 = 12;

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
    let mut tls_config = Arc::unwrap_or_clone(tls_config);
    tls_config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec(), b"http/1.1".to_vec(), b"http/1.0".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls_config));
    let (connections, mut tasks) = (Connections::new(limit, gauge), JoinSet::new());
    let mut stream_checks = tokio::time::interval(STREAM_CHECK_INTERVAL);
    stream_checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for id in 0.. {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            _ = stream_checks.tick() => {
                connections.enforce_stream_limit(MAX_STREAM_COUNT);
                continue;
            }
        };
        let stream = match accepted {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        if tasks.len() as u64 >= limit {
            if !connections.evict_oldest() {
                continue;
            }
            tasks.join_next().await;
        }
        connections.add_connection(id, |connection| {
            tasks.spawn(serve_connection(stream, acceptor.clone(), router.clone(), connection))
        });
    }
    Ok(())
}

async fn serve_connection(stream: TcpStream, acceptor: TlsAcceptor, router: Router, connection: Arc<Connection>) {
    let serve = async {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(STALL_TIMEOUT))?;
        let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
        match stream.get_ref().1.alpn_protocol() {
            Some(HTTP2_PROTOCOL) => Box::pin(serve_http2(stream, router, connection)).await,
            _ => serve_http1(stream, router, connection).await,
        }
    };
    if let Err(error) = serve.await {
        tracing::debug!(%error, "an API connection failed");
    }
}

async fn serve_http1(stream: TlsStream<TcpStream>, router: Router, connection: Arc<Connection>) -> anyhow::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(connection.clone());
        router.call(request)
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
}

async fn serve_http2(stream: TlsStream<TcpStream>, router: Router, connection: Arc<Connection>) -> anyhow::Result<()> {
    let (router, idle_check_count) = (TowerToHyperService::new(router), AtomicU32::new(0));
    let service = service_fn(|mut request: hyper::Request<_>| {
        idle_check_count.store(0, Ordering::Relaxed);
        request.extensions_mut().insert(connection.clone());
        let (stream, response) = (Arc::new(connection.open_stream()), router.call(request));
        // The stream counts until its response is sent, which a client can prevent through flow control.
        let attach_stream = move |bytes: Bytes| attach_guard(bytes, stream.clone());
        async move {
            Ok::<_, Infallible>(response.await?.map(|body| body.map_frame(move |frame| frame.map_data(&attach_stream))))
        }
    });
    let mut builder = http2::Builder::new(TokioExecutor::new());
    builder.max_concurrent_streams(MAX_CONNECTION_STREAM_COUNT);
    builder.max_pending_accept_reset_streams(MAX_CANCELLED_STREAM_COUNT);
    builder.initial_stream_window_size(STREAM_WINDOW_BYTES).initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let mut serving = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let wait_until_idle = async {
        while idle_check_count.fetch_add(1, Ordering::Relaxed) < IDLE_CHECK_COUNT {
            sleep(IDLE_TIMEOUT / IDLE_CHECK_COUNT).await;
            if connection.has_streams() {
                idle_check_count.store(0, Ordering::Relaxed);
            }
        }
    };
    tokio::select! {
        biased;
        result = &mut serving => return Ok(result?),
        () = wait_until_idle => serving.as_mut().graceful_shutdown(),
    }
    Ok(timeout(STALL_TIMEOUT, serving).await??)
}
