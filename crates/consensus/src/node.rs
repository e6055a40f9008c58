//! The state that a node's tasks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochwall_encoding::Extension;
use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::admission::{MarkReport, Report, VacatedAddresses};
use crate::machine::Applier;
use crate::membership::MembershipState;
use crate::metrics::Metrics;
use crate::network::{Connector, Description, ReplicationState};
use crate::proposals::ProposalWindow;
use crate::storage::Storage;
use crate::types::{LogId, Peer, Raft, RaftId, StoredMembership};
use crate::{ConsensusConfig, Status};

/// The first fatal error.
#[derive(Clone, Default)]
pub(crate) struct Failure(watch::Sender<Option<String>>);

impl Failure {
    pub fn report(&self, message: String) {
        self.0.send_if_modified(|first| {
            let is_first = first.is_none();
            first.get_or_insert(message);
            is_first
        });
    }

    pub async fn wait_for_message(&self) -> String {
        let mut receiver = self.0.subscribe();
        receiver.wait_for(Option::is_some).await.ok().and_then(|message| message.clone()).unwrap_or_default()
    }
}

/// Raft, running under one id.
pub(crate) struct Instance {
    pub raft: Raft,
    pub cluster_id: u64,
    pub raft_id: RaftId,
    /// While it is set, the node's mark proves no id, it does not campaign, and ignores candidates whose logs end earlier.
    pub required_log_id: Mutex<Option<LogId>>,
    /// Whether the leader last reported a membership without this voter. A removed node's own log may not show that.
    pub is_excluded: AtomicBool,
    /// Set while an election in which this node has voted may still be waiting for slow disks.
    pub is_campaign_delayed: AtomicBool,
    /// The node does not campaign before this time, after it has led and committed nothing.
    pub abstains_until: Mutex<tokio::time::Instant>,
    /// The term in which this node began a transfer of leadership, and its deadline. Raft accepts no write from then on.
    pub transfer_deadline: Mutex<Option<(u64, tokio::time::Instant)>>,
    pub replication: Arc<ReplicationState>,
    /// Set while this node considers its leader failed.
    pub suspected_since: watch::Sender<Option<tokio::time::Instant>>,
}

impl Instance {
    pub fn may_campaign(&self) -> bool {
        self.required_log_id.lock().is_none()
            && !self.is_campaign_delayed.load(Ordering::Relaxed)
            && tokio::time::Instant::now() >= *self.abstains_until.lock()
    }

    /// The newest membership, committed or not.
    pub fn get_membership(&self) -> Arc<StoredMembership> {
        Arc::clone(&self.raft.server_metrics().borrow_watched().membership_config)
    }

    /// On a leader, the time since a majority last answered.
    pub fn get_quorum_age(&self) -> Option<Duration> {
        if self.get_membership().membership().voter_ids().eq([self.raft_id]) {
            return Some(Duration::ZERO);
        }
        self.raft.data_metrics().borrow_watched().last_quorum_acked.map(|time| time.elapsed())
    }
}

pub(crate) struct Node {
    pub config: ConsensusConfig,
    pub own_peer: Peer,
    pub peer_addresses: Vec<String>,
    pub process_nonce: u64,
    pub feature_level: u32,
    pub connector: Arc<Connector>,
    pub storage: Storage,
    pub applier: Arc<Applier>,
    /// `None` until admission has chosen a Raft id, and after the node has stopped.
    pub instance: watch::Sender<Option<Arc<Instance>>>,
    pub status: watch::Sender<Status>,
    pub membership_state: MembershipState,
    /// See [`Consensus::list_vacated_addresses`](crate::Consensus::list_vacated_addresses).
    pub vacated_addresses: Mutex<VacatedAddresses>,
    pub proposal_window: Mutex<ProposalWindow>,
    /// The end of the log whose entries the state machine has previewed.
    pub previewed_log_id: Option<LogId>,
    /// Set by the first read barrier of this process.
    pub has_caught_up: AtomicBool,
    /// See [`Status::is_lagging`].
    pub is_lagging: AtomicBool,
    /// Why the last round of admission waited for other nodes, if it did.
    pub recovery_obstacle: Mutex<Option<String>>,
    pub metrics: Metrics,
    pub failure: Failure,
}

impl Node {
    pub fn get_instance(&self) -> Option<Arc<Instance>> {
        self.instance.borrow().clone()
    }

    pub fn get_leading_instance(&self) -> Option<Arc<Instance>> {
        let is_leader = self.status.borrow().is_leader;
        self.get_instance().filter(|_| is_leader)
    }

    /// Whether the node knows of committed entries that it has not applied since its start.
    pub fn is_replaying(&self, instance: &Instance) -> bool {
        !self.has_caught_up.load(Ordering::Relaxed)
            && instance.raft.data_metrics().borrow_watched().local_committed > *self.applier.last_applied.borrow()
    }

    /// Returns `--stores` without the addresses that have left the voters since the process started.
    pub fn list_awaited_addresses(&self) -> Vec<String> {
        let retired_addresses = self.applier.retired_addresses.lock();
        self.peer_addresses.iter().filter(|address| !retired_addresses.contains(address)).cloned().collect()
    }

    pub fn record_alias(&self, configured_address: &str, advertised_address: &str) {
        let aliases = &mut self.applier.retired_addresses.lock().aliases;
        aliases.insert(configured_address.to_owned(), advertised_address.to_owned());
    }

    pub fn create_description(&self) -> Description {
        Description {
            configured_addresses: self.peer_addresses.clone(),
            awaited_addresses: self.list_awaited_addresses(),
            vacated_addresses: self.vacated_addresses.lock().clone(),
            last_applied: *self.applier.last_applied.borrow(),
            is_first_start: self.storage.first_start_proof.is_valid(),
            unused_log_tail: None,
        }
    }

    pub fn create_report(&self) -> Report {
        let (vote, last_log_id) = self.storage.log.shared.get_position();
        let quorum_age = self.get_leading_instance().and_then(|instance| instance.get_quorum_age());
        let marks = self.storage.mark_file.get_state();
        Report {
            peer: self.own_peer.clone(),
            process_nonce: self.process_nonce,
            cluster_id: self.storage.get_cluster_id(),
            is_leader: quorum_age.is_some_and(|age| age < self.config.get_election_timeout()),
            proven_raft_id: self.storage.get_proven_raft_id(),
            vote,
            last_log_id,
            membership: self.storage.get_membership(),
            lost_log_id: self.storage.get_lost_log_id(),
            mark: Extension::new(MarkReport { has_mark: marks.mark.is_some(), generation: marks.generation }),
        }
    }
}
