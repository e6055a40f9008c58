//! Acceptance of connections, with bounded concurrent handshakes.
//!
//! Under overload, the newest connection starts its handshake first, and only when no started one waits for a thread.
//! In arrival order, each client would reach its timeout halfway through, retry, and keep the overload going for ever.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::endpoint::apply_handshake_timeout;
use crate::handshake::run_server_handshake;
use crate::socket::bind_listener;
use crate::{Endpoint, Link, Service, TransportError};

const MAX_PENDING_HANDSHAKES: usize = 512;
/// Beyond this many connections that wait to start their handshake, the oldest is closed. All of a relay's
/// hosts fit, so that none has to retry after a restart.
const MAX_WAITING_CONNECTIONS: usize = 2048;
/// When every slot is taken, a handshake of this age is aborted, so stalled clients cannot hold all the slots.
const EVICTION_AGE: Duration = Duration::from_secs(1);
const ACCEPT_QUEUE_LENGTH: usize = 128;
/// Pause after a failed `accept`, typically EMFILE, which would otherwise repeat in a busy loop.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Yields authenticated links. Dropping it closes the listening socket and aborts pending handshakes.
#[derive(Debug)]
pub struct Listener {
    local_address: SocketAddr,
    links: mpsc::Receiver<Link>,
    accept_task: AbortHandle,
}

impl Listener {
    pub(crate) fn bind(endpoint: Endpoint, address: SocketAddr, services: &[Service]) -> io::Result<Self> {
        let socket = bind_listener(address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))?;
        let local_address = socket.local_addr()?;
        let (link_sender, links) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
        let acceptor = Acceptor {
            endpoint,
            services: services.to_vec(),
            compute_permits: Semaphore::new(Handle::current().metrics().num_workers().div_ceil(2)),
            link_sender,
            last_warning: Mutex::new(None),
        };
        let accept_task = tokio::spawn(Arc::new(acceptor).accept_connections(socket)).abort_handle();
        Ok(Self { local_address, links, accept_task })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Waits for the next link. Cancel-safe. Failed handshakes and `accept` errors are logged, not returned.
    pub async fn accept(&mut self) -> Link {
        match self.links.recv().await {
            Some(link) => link,
            // The accept task ends only when its runtime shuts down.
            None => std::future::pending().await,
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.accept_task.abort();
    }
}

struct Acceptor {
    endpoint: Endpoint,
    services: Vec<Service>,
    compute_permits: Semaphore,
    link_sender: mpsc::Sender<Link>,
    last_warning: Mutex<Option<Instant>>,
}

impl Acceptor {
    async fn accept_connections(self: Arc<Self>, socket: TcpListener) {
        let mut handshakes = JoinSet::new();
        // Keyed by arrival order.
        let mut pending: BTreeMap<u64, (Instant, AbortHandle)> = BTreeMap::new();
        let mut waiting = VecDeque::new();
        let mut connection_count = 0;
        loop {
            let is_full = pending.len() >= MAX_PENDING_HANDSHAKES;
            let oldest_start = pending.first_key_value().map_or_else(Instant::now, |(_, (start, _))| *start);
            tokio::select! {
                biased;
                Some(finished) = handshakes.join_next() => {
                    let Ok((key, link)) = finished else { continue };
                    pending.remove(&key);
                    if let Some(link) = link && self.link_sender.send(link).await.is_err() {
                        return;
                    }
                }
                _ = self.compute_permits.acquire(), if !is_full && !waiting.is_empty() => {
                    let Some((stream, remote_address)) = waiting.pop_back() else { continue };
                    let key = connection_count;
                    connection_count += 1;
                    let acceptor = Arc::clone(&self);
                    let task = async move { (key, acceptor.establish_link(stream, remote_address).await) };
                    pending.insert(key, (Instant::now(), handshakes.spawn(task)));
                }
                () = sleep_until(oldest_start + EVICTION_AGE), if is_full && !waiting.is_empty() => {
                    if let Some((_, (_, handshake))) = pending.pop_first() {
                        handshake.abort();
                        self.log_failure(format_args!("aborted the oldest of {MAX_PENDING_HANDSHAKES} handshakes"));
                    }
                }
                accepted = socket.accept() => match accepted {
                    Ok(connection) => {
                        if waiting.len() == MAX_WAITING_CONNECTIONS {
                            waiting.pop_front();
                            self.log_failure(format_args!("closed the oldest of {MAX_WAITING_CONNECTIONS} waiting connections"));
                        }
                        waiting.push_back(connection);
                    }
                    Err(error) => {
                        self.log_failure(format_args!("accept failed: {error}"));
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }

    async fn establish_link(&self, stream: TcpStream, remote_address: SocketAddr) -> Option<Link> {
        let handshake = run_server_handshake(&self.endpoint, stream, &self.services, &self.compute_permits);
        match apply_handshake_timeout(handshake).await {
            Ok(link) => return Some(link),
            // Port probes and abandoned connection attempts are routine.
            Err(error @ (TransportError::PeerClosed | TransportError::Io(_))) => {
                tracing::debug!(%remote_address, %error, "the client abandoned the handshake");
            }
            Err(error) => self.log_failure(format_args!("handshake with {remote_address} failed: {error}")),
        }
        None
    }

    /// Logs at most one warning per `WARNING_INTERVAL`, and the other failures at debug level.
    fn log_failure(&self, description: std::fmt::Arguments<'_>) {
        let mut last_warning = self.last_warning.lock();
        if last_warning.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *last_warning = Some(Instant::now());
            tracing::warn!("{description}");
        } else {
            tracing::debug!("{description}");
        }
    }
}
