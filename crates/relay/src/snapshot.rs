//! Copies the state from a store node to a relay. Neither side holds the encoded form in memory.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use epochwall_protocol::state::{State, Tables};
use epochwall_transport::{Backoff, Link, Receiver, Sender, services};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::RelayNode;
use crate::links::ANY_STORE;

const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// Short, so that one silent store node does not use up the lease of this relay's hosts.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(300));
/// Lets the hosts reconnect and renew before the snapshots fill the store nodes' links: 3 s for 30,000 hosts.
const SNAPSHOT_DELAY_PER_HOST: Duration = Duration::from_micros(100);

/// The first message on a link of the [snapshot](services::SNAPSHOT) service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotScope {
    Hosts,
    Everything,
}

pub async fn receive_snapshot_scope(link: &mut Link) -> anyhow::Result<SnapshotScope> {
    Ok(timeout(CHUNK_TIMEOUT, link.receiver.receive()).await??)
}

/// Answers a link of the [snapshot](services::SNAPSHOT) service.
pub async fn send_snapshot(mut link: Link, tables: Tables) -> anyhow::Result<()> {
    let mut writer = ChunkWriter { sender: link.sender, runtime: Handle::current() };
    spawn_blocking(move || tables.write_snapshot(&mut writer)).await??;
    // The relay closes the link once it has read everything.
    let _ = timeout(CHUNK_TIMEOUT, link.receiver.receive_encoded()).await;
    Ok(())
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
    pub(crate) async fn load_snapshot(self: Arc<Self>) {
        let started_at = Instant::now();
        let hosts = self.load_state(SnapshotScope::Hosts).await;
        let delay = SNAPSHOT_DELAY_PER_HOST * hosts.hosts.len() as u32;
        self.update(|relay, _| relay.handle_host_table(hosts));
        tracing::info!(duration = ?started_at.elapsed(), "loaded the host table");
        tokio::time::sleep(delay).await;
        let state = self.load_state(SnapshotScope::Everything).await;
        tracing::info!(revision = state.revision, duration = ?started_at.elapsed(), "loaded a snapshot");
        self.update(|relay, _| relay.handle_snapshot(state));
    }

    /// A store node closes the link at once if it has no state yet or is busy with other relays.
    async fn load_state(&self, scope: SnapshotScope) -> State {
        let mut backoff = Backoff::new(RETRY_DELAY_RANGE.0, RETRY_DELAY_RANGE.1);
        loop {
            match self.fetch_state(scope).await {
                Ok(state) => return state,
                Err(error) => tracing::debug!(?scope, "cannot load a snapshot; retrying: {error:#}"),
            }
            backoff.wait().await;
        }
    }

    async fn fetch_state(&self, scope: SnapshotScope) -> anyhow::Result<State> {
        let address =
            self.store_addresses.lock().iter().choose(&mut rand::rng()).cloned().context("no store address")?;
        let link = timeout(CONNECT_TIMEOUT, self.endpoint.connect(&address, services::SNAPSHOT, ANY_STORE)).await??;
        link.sender.send(&scope);
        let read_chunk = async |mut receiver: Receiver| {
            let chunk = timeout(CHUNK_TIMEOUT, receiver.receive_encoded()).await?.map_err(io::Error::other)?;
            io::Result::Ok(Some((chunk, receiver)))
        };
        let chunks = Box::pin(futures_util::stream::try_unfold(link.receiver, read_chunk));
        let mut reader = SyncIoBridge::new(StreamReader::new(chunks));
        Ok(spawn_blocking(move || Tables::read_snapshot(&mut reader).map(State::from)).await??)
    }
}
