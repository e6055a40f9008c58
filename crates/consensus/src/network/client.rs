//! Outgoing requests.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::anyhow;
use epochwall_policy::Id;
use epochwall_transport::{Endpoint, ExpectedPeer, Link, Role};
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, stream};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::append::Pipeline;
use super::snapshot::send_snapshot;
use super::{Description, RAFT_SERVICE, REQUEST_TIMEOUT, RaftRequest, Request, run_with_timeout};
use crate::storage::SnapshotFile;
use crate::types::{Peer, RaftId, Snapshot, Types, Vote};

/// The reply to a vote request waits for the disk.
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens links to other stores.
pub struct Connector {
    endpoint: Endpoint,
    /// What peers have said about themselves. Without it, a majority that moved to new addresses could elect nobody.
    announced_peers: Mutex<HashMap<Id, Peer>>,
    /// How long the last successful connection attempt took, which is about three round trips.
    connect_duration: Mutex<Duration>,
}

impl Connector {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, announced_peers: Mutex::default(), connect_duration: Mutex::default() }
    }

    pub fn get_connect_duration(&self) -> Duration {
        *self.connect_duration.lock()
    }

    pub fn record_peer(&self, peer: &Peer) {
        self.announced_peers.lock().insert(peer.name.clone(), peer.clone());
    }

    pub fn get_announced_peer(&self, name: &Id) -> Option<Peer> {
        self.announced_peers.lock().get(name).cloned()
    }

    pub async fn connect_to_address(&self, address: &str, name: Option<Id>) -> anyhow::Result<Link> {
        let expected = ExpectedPeer { roles: &[Role::Store], id: name };
        let start = tokio::time::Instant::now();
        let link = run_with_timeout(REQUEST_TIMEOUT, self.endpoint.connect(address, RAFT_SERVICE, expected)).await?;
        *self.connect_duration.lock() = start.elapsed();
        Ok(link)
    }

    /// Returns the serial number of the certificate that `peer` would use once its present links are closed.
    pub async fn fetch_serial(&self, peer: &Peer) -> anyhow::Result<String> {
        match peer.name == self.endpoint.get_identity().id {
            true => Ok(self.endpoint.get_certificate_status().serial),
            false => Ok(self.connect_to_peer(peer).await?.peer.serial),
        }
    }

    pub async fn connect_to_peer(&self, peer: &Peer) -> anyhow::Result<Link> {
        if let Some(announced) = self.get_announced_peer(&peer.name)
            && announced.address != peer.address
            && let Ok(link) = self.connect_to_address(&announced.address, Some(peer.name.clone())).await
        {
            return Ok(link);
        }
        self.connect_to_address(&peer.address, Some(peer.name.clone())).await
    }

    pub async fn describe_peer(&self, peer: &Peer) -> anyhow::Result<Description> {
        call_peer(&mut self.connect_to_peer(peer).await?, &Request::Describe).await
    }
}

/// Sends a request and waits for its reply. The link must be dropped after an error or a cancellation.
pub async fn call_peer<T: DeserializeOwned>(link: &mut Link, request: &Request) -> anyhow::Result<T> {
    link.sender.send(request);
    run_with_timeout(REQUEST_TIMEOUT, link.receiver.receive()).await
}

/// What the replication of one Raft instance shares with `maintenance`.
#[derive(Default)]
pub struct ReplicationState {
    /// A stream that still sends entries before this index is closed, because openraft purges nothing while it runs.
    pub first_streamed_index: AtomicU64,
    pub sent_chunk_count: AtomicU64,
}

#[derive(Clone)]
pub struct ClientFactory {
    pub replication: Arc<ReplicationState>,
    pub connector: Arc<Connector>,
    pub cluster_id: u64,
}

impl RaftNetworkFactory<Types> for ClientFactory {
    type Network = Client;

    async fn new_client(&mut self, target: RaftId, peer: &Peer) -> Client {
        Client { factory: self.clone(), target, peer: peer.clone(), append_link: None }
    }
}

pub struct Client {
    factory: ClientFactory,
    target: RaftId,
    peer: Peer,
    /// An open append stream without unanswered requests.
    append_link: Option<Link>,
}

impl Client {
    async fn open_link(&self, request: RaftRequest) -> anyhow::Result<Link> {
        let link = self.factory.connector.connect_to_peer(&self.peer).await?;
        link.sender.send(&Request::Raft { cluster_id: self.factory.cluster_id, target: self.target, request });
        Ok(link)
    }

    async fn call<T: DeserializeOwned>(&self, request: RaftRequest) -> Result<T, RPCError<Types>> {
        let reply = async { run_with_timeout(VOTE_TIMEOUT, self.open_link(request).await?.receiver.receive()).await };
        reply.await.map_err(|error| self.convert_error(error).into())
    }

    fn convert_error(&self, error: anyhow::Error) -> Unreachable<Types> {
        Unreachable::new(&AnyError::error(format!("store {} at {}: {error:#}", self.peer.name, self.peer.address)))
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = SnapshotFile;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let result = self.stream_append(stream::iter([request]), option).await?.next().await;
        result.unwrap_or_else(|| Err(self.convert_error(anyhow!("the append stream ended without a reply")).into()))
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        Box::pin(async move {
            let link = match self.append_link.take() {
                Some(link) => link,
                None => {
                    self.open_link(RaftRequest::OpenAppendStream).await.map_err(|error| self.convert_error(error))?
                }
            };
            let pipeline = Some(Pipeline::new(link, requests, Arc::clone(&self.factory.replication)));
            let session = AppendSession { client: self, pipeline };
            let results =
                stream::unfold(session, |mut session| async { Some((session.receive_result().await?, session)) });
            Ok(results.boxed())
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(RaftRequest::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        self.call(RaftRequest::TransferLeader(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { snapshot, .. }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = RaftRequest::Snapshot { vote, length: snapshot.length };
        tokio::select! {
            reply = async { send_snapshot(self.open_link(request).await?, snapshot, &self.factory.replication).await } => {
                reply.map_err(|error| self.convert_error(error).into())
            }
            closed = cancel => Err(closed.into()),
        }
    }
}

/// Returns its link to the client if it is dropped with every request answered, as after each heartbeat.
struct AppendSession<'a, S> {
    client: &'a mut Client,
    /// `None` once the peer has rejected a request or the link has failed.
    pipeline: Option<Pipeline<S>>,
}

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> AppendSession<'_, S> {
    async fn receive_result(&mut self) -> Option<Result<AppendResult<Types>, RPCError<Types>>> {
        let outcome = self.pipeline.as_mut()?.receive_result().await.transpose()?;
        if !matches!(outcome, Ok(Ok(_))) {
            self.pipeline = None;
        }
        Some(outcome.map_err(|error| self.client.convert_error(error).into()))
    }
}

impl<S> Drop for AppendSession<'_, S> {
    fn drop(&mut self) {
        self.client.append_link = self.pipeline.take().and_then(Pipeline::into_idle_link);
    }
}
