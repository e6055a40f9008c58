//! Copies the state to a relay, from a store node or another relay. Neither side holds the encoded form in memory.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwall_policy::Id;
use epochwall_protocol::state::{State, Tables};
use epochwall_transport::{Backoff, ExpectedPeer, Link, Receiver, Sender, services};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::RelayNode;
use crate::links::ANY_STORE;

/// The number of whole snapshots that a node sends at once. One stream may not fill its link; see journal/recovery-time.md.
pub(crate) const SNAPSHOT_LIMIT: u32 = 3;
const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// Short, so that one silent store node does not use up the lease of this relay's hosts.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(300));
/// Lets the hosts reconnect and renew before the snapshots fill the store nodes' links: 3 s for 30,000 hosts.
const SNAPSHOT_DELAY_PER_HOST: Duration = Duration::from_micros(100);

/// The first message on a link of the [snapshot](services::SNAPSHOT) service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum SnapshotScope {
    Hosts,
    Everything,
}

struct ChunkWriter {
    sender: Sender,
    runtime: Handle,
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.sender.send_bulk_encoded(Bytes::copy_from_slice(chunk));
        let wait_until_drained = async { timeout(CHUNK_TIMEOUT, self.sender.wait_until_drained()).await };
        self.runtime.block_on(wait_until_drained)?.map_err(io::Error::other)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl RelayNode {
    /// Answers a link of the [snapshot](services::SNAPSHOT) service. With `is_leader` it sends one whole snapshot at a
    /// time, because every lease and change passes through this node's link.
    pub async fn serve_snapshot(
        self: Arc<Self>,
        mut link: Link,
        is_leader: bool,
        copy_tables: impl FnOnce(&Self) -> Option<Tables>,
    ) {
        let Ok(Ok(scope)) = timeout(CHUNK_TIMEOUT, link.receiver.receive()).await else { return };
        let permit_count = match scope {
            SnapshotScope::Hosts => 0,
            SnapshotScope::Everything if is_leader => SNAPSHOT_LIMIT,
            SnapshotScope::Everything => 1,
        };
        let Ok(_permits) = self.snapshot_permits.try_acquire_many(permit_count) else { return };
        let Some(tables) = copy_tables(&self) else { return };
        let tables = if scope == SnapshotScope::Hosts { tables.copy_hosts() } else { tables };
        let mut writer = ChunkWriter { sender: link.sender, runtime: Handle::current() };
        let result = spawn_blocking(move || tables.write_snapshot(&mut writer)).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            // The relay closes the link once it has read everything.
            Ok(()) => drop(timeout(CHUNK_TIMEOUT, link.receiver.receive_encoded()).await),
            Err(error) => tracing::warn!(relay = %link.peer.id, %error, "cannot send a snapshot"),
        }
    }

    pub(crate) async fn load_snapshot(self: Arc<Self>) {
        let started_at = Instant::now();
        let (hosts, _) = self.load_state(SnapshotScope::Hosts).await;
        let delay = SNAPSHOT_DELAY_PER_HOST * hosts.hosts.len() as u32;
        self.update(|relay, _| relay.handle_host_table(hosts));
        tracing::info!(duration = ?started_at.elapsed(), "loaded the host table");
        tokio::time::sleep(delay).await;
        let (state, source) = self.load_state(SnapshotScope::Everything).await;
        tracing::info!(revision = state.revision, %source, duration = ?started_at.elapsed(), "loaded a snapshot");
        self.update(|relay, _| relay.handle_snapshot(state));
    }

    /// Returns the state and the node that sent it. A node closes the link at once if it has no state yet or is busy, and
    /// a relay of an older release refuses the service.
    async fn load_state(&self, scope: SnapshotScope) -> (State, Id) {
        let mut backoff = Backoff::new(RETRY_DELAY_RANGE.0, RETRY_DELAY_RANGE.1);
        loop {
            let store = self.store_addresses.lock().iter().choose(&mut rand::rng()).cloned();
            let relay = self.read(|relay| relay.list_other_relays().choose(&mut rand::rng()).map(str::to_owned));
            let relay = relay.filter(|_| scope == SnapshotScope::Everything);
            for (address, peer) in [(store, ANY_STORE), (relay, services::ANY_RELAY)] {
                let Some(address) = address else { continue };
                match self.fetch_state(&address, peer, scope).await {
                    Ok(loaded) => return loaded,
                    Err(error) => tracing::debug!(address, ?scope, "cannot load a snapshot; retrying: {error:#}"),
                }
            }
            backoff.wait().await;
        }
    }

    async fn fetch_state(
        &self,
        address: &str,
        peer: ExpectedPeer,
        scope: SnapshotScope,
    ) -> anyhow::Result<(State, Id)> {
        let Link { peer, sender, receiver, .. } =
            timeout(CONNECT_TIMEOUT, self.endpoint.connect(address, services::SNAPSHOT, peer)).await??;
        sender.send(&scope);
        let read_chunk = async |mut receiver: Receiver| {
            let chunk = timeout(CHUNK_TIMEOUT, receiver.receive_encoded()).await?.map_err(io::Error::other)?;
            io::Result::Ok(Some((chunk, receiver)))
        };
        let chunks = Box::pin(futures_util::stream::try_unfold(receiver, read_chunk));
        let mut reader = SyncIoBridge::new(StreamReader::new(chunks));
        // This closes the link, so the sender serves the next relay while this one builds its indexes.
        let tables = spawn_blocking(move || Tables::read_snapshot(&mut reader)).await??;
        Ok((spawn_blocking(|| State::from(tables)).await?, peer.id))
    }
}
