//! The handle of a running node, and the thread that runs it.

use std::collections::BTreeSet;
use std::future::ready;
use std::marker::PhantomData;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use epochwall_policy::Id;
use epochwall_transport::{Endpoint, Link};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use openraft::errors::ClientWriteError;
use prometheus_client::registry::Registry;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::{MutexGuard, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::configuration_check::run_configuration_checks;
use crate::machine::Applier;
use crate::metrics::Metrics;
use crate::network::{Connector, Description, RAFT_SERVICE, Request, call_peer, serve_link};
use crate::node::{Failure, Node};
use crate::proposals::{ProposalWindow, run_detached_proposals};
use crate::read_barrier::{ReadIndexReply, run_first_read_barrier, run_read_index_requests, wait_for_read_barrier};
use crate::storage::Storage;
use crate::types::Peer;
use crate::{
    ConsensusConfig, MAX_ENTRY_BYTES, MAX_UNCOMMITTED_WEIGHT, Member, MembershipError, ProposeError, QuorumError,
    StateMachine, Status, TERMS_PER_ERA, admission, elections, lag, maintenance, status,
};

const QUEUE_CAPACITY: usize = 1 << 16;

/// A running node. It stops when [`Self::shut_down`] is called or the last clone is dropped.
pub struct Consensus<M> {
    pub(crate) node: Arc<Node>,
    runtime: Handle,
    detached_proposals: mpsc::Sender<Bytes>,
    read_index_requests: mpsc::Sender<ReadIndexReply>,
    /// The Raft thread holds the receiver, and drops it after it has released the data directory.
    should_stop: watch::Sender<bool>,
    machine: PhantomData<fn() -> M>,
}

impl<M> Clone for Consensus<M> {
    fn clone(&self) -> Self {
        Self {
            node: Arc::clone(&self.node),
            runtime: self.runtime.clone(),
            detached_proposals: self.detached_proposals.clone(),
            read_index_requests: self.read_index_requests.clone(),
            should_stop: self.should_stop.clone(),
            machine: PhantomData,
        }
    }
}

impl<M: StateMachine> Consensus<M> {
    /// Opens the data directory, restores its snapshot into `machine`, and returns without waiting for any peer.
    ///
    /// `peer_addresses` may include `own_address`. The node's id is the one in the certificate of `endpoint`.
    pub async fn start(
        config: ConsensusConfig,
        endpoint: Endpoint,
        own_address: String,
        peer_addresses: Vec<String>,
        api_url: String,
        machine: Arc<M>,
    ) -> anyhow::Result<Self> {
        let own_peer = Peer { name: endpoint.get_identity().id, address: own_address, api_url };
        let (caller_runtime, listening_endpoint) = (Handle::current(), endpoint.clone());
        let open_node = move || {
            let failure = Failure::default();
            let storage = Storage::open(&config, &own_peer.name, failure.clone())?;
            let applier =
                Applier::new(machine.clone(), caller_runtime, storage.log.clone(), Arc::clone(&storage.snapshots))?;
            if let Some(snapshot) = storage.snapshots.get_current() {
                let restored = applier.restore_snapshot(&snapshot);
                restored.with_context(|| format!("cannot restore {}", snapshot.file.path.display()))?;
            }
            for (position, content) in storage.log.list_contents(M::MAX_PREVIEWED_BYTES) {
                machine.preview_entry(position, &content.load().context("cannot read the log")?);
            }
            let connector = Connector::new(endpoint);
            connector.record_peer(&own_peer);
            anyhow::Ok(Node {
                config,
                own_peer,
                peer_addresses,
                process_nonce: rand::random(),
                feature_level: M::FEATURE_LEVEL,
                connector: Arc::new(connector),
                previewed_log_id: storage.log.shared.get_position().1,
                storage,
                applier: Arc::new(applier),
                instance: watch::Sender::new(None),
                status: watch::Sender::default(),
                membership_state: Default::default(),
                vacated_addresses: Default::default(),
                proposal_window: ProposalWindow::new(0).into(),
                has_caught_up: false.into(),
                is_lagging: false.into(),
                recovery_obstacle: None.into(),
                metrics: Metrics::new(),
                failure,
            })
        };
        let node = Arc::new(tokio::task::spawn_blocking(open_node).await??);

        let (detached_proposals, proposal_receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (read_index_requests, read_index_receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (should_stop, mut stop_receiver) = watch::channel(false);
        let (runtime_sender, runtime_receiver) = oneshot::channel();
        let (thread_node, read_index_channel) = (Arc::clone(&node), (read_index_requests.clone(), read_index_receiver));
        let run_thread = move || {
            let node = thread_node;
            match tokio::runtime::Builder::new_current_thread().enable_all().thread_name("raft-io").build() {
                Ok(runtime) => {
                    let _ = runtime_sender.send(Ok(runtime.handle().clone()));
                    runtime.block_on(run_tasks(&node, proposal_receiver, read_index_channel, &mut stop_receiver));
                }
                Err(error) => drop(runtime_sender.send(Err(error))),
            }
            node.instance.send_replace(None);
            node.status
                .send_modify(|status| (status.is_leader, status.is_admitted, status.leader) = (false, false, None));
            node.storage.close();
        };
        std::thread::Builder::new().name("raft".to_owned()).spawn(run_thread)?;
        let runtime = runtime_receiver.await??;
        // Otherwise a busy worker of the listener's runtime would delay heartbeats.
        listening_endpoint.set_service_runtimes(RAFT_SERVICE, vec![runtime.clone()]);
        Ok(Self { node, runtime, detached_proposals, read_index_requests, should_stop, machine: PhantomData })
    }

    /// Serves a link of one of [`SERVICES`](crate::SERVICES).
    pub fn accept_link(&self, link: Link) {
        self.runtime.spawn(serve_link(Arc::clone(&self.node), link));
    }

    /// Appends an entry of weight 1 on the leader, and returns its output once it is committed and applied here.
    pub async fn propose(&self, data: Bytes) -> Result<M::Output, ProposeError> {
        self.propose_and_notify(data, 1, || ()).await
    }

    /// Like [`Self::propose`], for an entry that counts `weight` toward [`MAX_UNCOMMITTED_WEIGHT`]. Calls `on_queued` once no
    /// later proposal on this node can precede the entry in the log.
    pub async fn propose_and_notify(
        &self,
        data: Bytes,
        weight: u32,
        on_queued: impl FnOnce(),
    ) -> Result<M::Output, ProposeError> {
        if data.len() > MAX_ENTRY_BYTES {
            return Err(ProposeError::TooLarge(data.len()));
        }
        if weight > MAX_UNCOMMITTED_WEIGHT {
            return Err(ProposeError::TooHeavy(weight));
        }
        let (start, (sender, result)) = (Instant::now(), oneshot::channel());
        self.node.queue_proposal(data, weight, Some(sender)).await?;
        on_queued();
        let wait_until_deposed = async {
            let _ = self.watch_status().wait_for(|status| !status.is_leader).await;
            // After a transfer, the successor commits the entry within this time.
            sleep(self.node.config.get_election_timeout()).await;
        };
        let response = tokio::select! {
            biased;
            result = result => match result.ok() {
                Some(Ok(response)) => response,
                Some(Err(ClientWriteError::ForwardToLeader(_))) => return Err(ProposeError::NotLeader),
                _ => return Err(ProposeError::OutcomeUnknown),
            },
            () = wait_until_deposed => return Err(ProposeError::OutcomeUnknown),
        };
        self.node.metrics.proposal_seconds.observe(start.elapsed().as_secs_f64());
        let output = response.data.value.into_inner().and_then(|output| output.downcast().ok());
        Ok(*output.expect("the output has the state machine's type"))
    }

    /// Proposes an entry of weight 1 from any thread without blocking. The caller learns the outcome only through `apply`, and the
    /// entry is dropped wherever [`Self::propose`] would fail or 65,536 detached entries are waiting.
    pub fn propose_detached(&self, data: Bytes) {
        if data.len() > MAX_ENTRY_BYTES {
            tracing::error!("dropped a proposal: {}", ProposeError::TooLarge(data.len()));
        } else if let Err(mpsc::error::TrySendError::Full(_)) = self.detached_proposals.try_send(data) {
            tracing::warn!("dropped a proposal: {QUEUE_CAPACITY} are waiting");
        }
    }

    /// Returns this node's term after a majority has answered a round that began after the call. It waits neither for
    /// the log nor for the state machine.
    pub async fn confirm_leadership(&self) -> Result<u64, QuorumError> {
        Ok(self.node.confirm_leadership().await?.term)
    }

    /// Waits, on any node and for at most 3 s, until every entry committed before the call is applied here.
    pub async fn wait_for_read_barrier(&self) -> Result<(), QuorumError> {
        wait_for_read_barrier(&self.node, &self.read_index_requests).await
    }

    /// Returns why this node's recovery waits for other nodes, if it does.
    pub fn get_recovery_obstacle(&self) -> Option<String> {
        self.node.recovery_obstacle.lock().clone().filter(|_| !self.node.status.borrow().is_admitted)
    }

    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.node.status.subscribe()
    }

    /// On the leader, makes a running store a voter once it has caught up. Succeeds if it is one already.
    pub async fn add_voter(&self, id: &Id) -> Result<(), MembershipError> {
        self.node.add_voter(id).await
    }

    /// On the leader, removes a store from the cluster. It may be the leader itself. A repeated call succeeds.
    pub async fn remove_voter(&self, id: &Id) -> Result<(), MembershipError> {
        self.node.remove_voter(id).await
    }

    /// On the leader, refuses if a voter uses the certificate `serial`, and no majority would work without it. The caller holds
    /// the result until the revocation is applied, which excludes other revocations and changes of the voters.
    pub async fn check_revocation(
        &self,
        serial: &str,
        is_revoked: impl Fn(&str) -> bool,
    ) -> Result<MutexGuard<'_, ()>, MembershipError> {
        self.node.check_revocation(serial, is_revoked).await
    }

    /// On the leader, hands over to the voter `id`, or with `None` to the responsive voter with the longest log. Returns
    /// the successor once it leads. Writes pause for one election, and no transfer starts toward a voter that lags
    /// in its log or in its state.
    pub async fn transfer_leadership(&self, id: Option<&Id>) -> Result<Id, MembershipError> {
        self.node.transfer_leadership(id).await
    }

    /// On the leader, ends its term and lets another voter win the election, if the others have a majority. Unlike a
    /// transfer, this needs no new link.
    pub async fn resign_leadership(&self) -> Result<(), MembershipError> {
        let term = self.node.status.borrow().term;
        let instance = self.node.get_leading_instance().ok_or(MembershipError::NotLeader)?;
        if !self.node.is_replaceable(&instance) {
            return Err(MembershipError::NoSuccessor);
        }
        *instance.abstains_until.lock() = tokio::time::Instant::now() + 4 * self.node.config.get_election_timeout();
        self.node.step_down(&instance, term).await;
        Ok(())
    }

    /// Returns the voters and learners that did not report support for `feature_level`, whether they are older or silent.
    /// Returns `None` unless this node leads.
    pub async fn list_members_below(&self, feature_level: u32) -> Option<Vec<Id>> {
        let stored = self.node.get_leading_instance()?.get_membership();
        let check_member = async |peer: &Peer| {
            let mut link = self.node.connector.connect_to_peer(peer).await.ok()?;
            call_peer::<u32>(&mut link, &Request::FeatureLevel).await.ok().filter(|level| *level >= feature_level)
        };
        let mut names = Vec::new();
        for (_, peer) in stored.membership().nodes() {
            if peer.name != self.node.own_peer.name && check_member(peer).await.is_none() {
                names.push(peer.name.clone());
            }
        }
        Some(names)
    }

    /// Waits until every voter holds everything that is committed now, however far it lags. Returns `false` once this node
    /// does not lead, or a voter does not answer.
    pub async fn wait_for_every_voter(&self) -> bool {
        self.node.wait_for_every_voter().await
    }

    /// Returns each voter that took part in this era's recovery from a new address, with the one that its own disk listed.
    /// Its earlier process has stopped, because it used that disk. It asks every member, since this node may not have recovered.
    pub async fn list_vacated_addresses(&self) -> Vec<(Id, String)> {
        let era = self.node.status.borrow().term / TERMS_PER_ERA;
        let descriptions: Vec<Description> = self.call_other_members(&Request::Describe).collect().await;
        let records = descriptions.into_iter().chain([self.node.create_description()]).map(|it| it.vacated_addresses);
        let voters = records.filter(|record| record.era == era).flat_map(|record| record.voters);
        voters.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Returns those of `serials` for which another member shows that no previewed entry which revokes them is committed.
    /// The node cannot learn that from a leader whose certificate it refuses.
    pub async fn list_unrevoked_serials(&self, serials: Vec<String>) -> Vec<String> {
        let Some(cluster_id) = self.node.storage.get_cluster_id() else { return Vec::new() };
        let request = Request::CheckRevocations { cluster_id, serials, log_id: self.node.previewed_log_id };
        let answers = self.call_other_members::<Vec<String>>(&request);
        pin!(answers.filter(|serials| ready(!serials.is_empty()))).next().await.unwrap_or_default()
    }

    /// Yields the replies in the order of their arrival, and omits the failures.
    fn call_other_members<T: DeserializeOwned>(&self, request: &Request) -> impl Stream<Item = T> {
        let call_member = move |member: Member| async move {
            let peer = Peer { name: member.id, address: member.address, api_url: member.api_url };
            call_peer(&mut self.node.connector.connect_to_peer(&peer).await.ok()?, request).await.ok()
        };
        let members = self.node.status.borrow().members.clone();
        let others = members.into_iter().filter(|member| member.id != self.node.own_peer.name);
        others.map(call_member).collect::<FuturesUnordered<_>>().filter_map(ready)
    }

    /// Returns whether this node leads, but has lacked a majority for so long that the others may soon replace it.
    pub fn is_isolated_leader(&self) -> bool {
        self.get_quorum_age().is_some_and(|age| age > self.node.config.get_election_timeout() / 2)
    }

    /// On the leader, returns the time since a majority last answered.
    pub fn get_quorum_age(&self) -> Option<std::time::Duration> {
        self.node.get_leading_instance()?.get_quorum_age()
    }

    /// Transfers leadership if this node leads, stops the node and releases its data directory.
    pub async fn shut_down(&self) {
        if self.node.get_leading_instance().is_some_and(|instance| self.node.is_replaceable(&instance))
            && let Err(error) = self.node.transfer_leadership(None).await
        {
            tracing::warn!(%error, "stopping without a transfer of leadership");
        }
        self.stop().await;
    }

    pub(crate) async fn stop(&self) {
        self.should_stop.send_replace(true);
        self.should_stop.closed().await;
    }

    /// Returns the error that has stopped the node, such as a failed write. The process should exit.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        anyhow!(self.node.failure.wait_for_message().await)
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.node.metrics.register(&self.node, registry);
    }
}

/// Returns when the node is stopped or has failed.
async fn run_tasks(
    node: &Arc<Node>,
    detached_proposals: mpsc::Receiver<Bytes>,
    (read_index_sender, read_index_requests): (mpsc::Sender<ReadIndexReply>, mpsc::Receiver<ReadIndexReply>),
    should_stop: &mut watch::Receiver<bool>,
) {
    let mut tasks = JoinSet::new();
    tasks.spawn(admission::run_admission(Arc::clone(node)));
    tasks.spawn(admission::run_generation_queries(Arc::clone(node)));
    tasks.spawn(status::run_status_updates(Arc::clone(node)));
    tasks.spawn(maintenance::run_compaction(Arc::clone(node)));
    tasks.spawn(elections::run_elections(Arc::clone(node)));
    tasks.spawn(elections::run_campaign_delays(Arc::clone(node)));
    tasks.spawn(maintenance::run_leader_checks(Arc::clone(node)));
    tasks.spawn(run_read_index_requests(Arc::clone(node), read_index_requests));
    tasks.spawn(lag::run_own_lag_checks(Arc::clone(node), read_index_sender.clone()));
    tasks.spawn(lag::run_voter_lag_checks(Arc::clone(node)));
    tasks.spawn(run_first_read_barrier(Arc::clone(node), read_index_sender));
    tasks.spawn(run_configuration_checks(Arc::clone(node)));
    tasks.spawn(run_detached_proposals(Arc::clone(node), detached_proposals));
    tokio::select! {
        biased;
        _ = should_stop.wait_for(|should_stop| *should_stop) => {}
        _ = node.failure.wait_for_message() => {}
        Some(outcome) = tasks.join_next() => {
            if let Err(error) = outcome.unwrap_or_else(|panic| Err(panic.into())) {
                node.failure.report(format!("{error:#}"));
            }
        }
    }
}
