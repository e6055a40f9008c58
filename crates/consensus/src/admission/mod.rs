//! Admission of a starting node. An old disk looks like a good one, so the node takes one of three paths:
//!
//! 1. The high-water mark proves that the disk has lost nothing, and a leader or a majority with marks knows no later
//!    generation than the mark's: it resumes its Raft id.
//! 2. There is a leader: it takes a new Raft id, and the leader replaces the old one by a membership change.
//! 3. There is no leader and every voter answers: it raises their generation, which voids the mark of any other disk of its
//!    own. It then resumes its voter id with the highest vote, and supports only
//!    candidates whose logs are as advanced as the most advanced one. If a majority lacks marks, it starts a new era
//!    (see [`TERMS_PER_ERA`](crate::TERMS_PER_ERA)), once every address in any node's `--stores` answers too. Otherwise
//!    that majority first gets time to elect a leader. A log without entries needs the proof of its first start.

mod decision;
mod peer_query;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::bail;
use openraft::storage::RaftLogStorage;
use tokio::time::{Instant, sleep};

use self::decision::{
    Decision, Recovery, WaitReason, covers_every_recovery, decide_admission, find_cluster_id, find_newest_generation,
    includes_majority,
};
pub(crate) use self::decision::{MarkReport, Report};
pub(crate) use self::peer_query::run_generation_queries;
use self::peer_query::{Answers, PeerQuery};
use crate::network::{ClientFactory, Request};
use crate::node::{Instance, Node};
use crate::types::{LogId, Membership, Peer, Raft, RaftId, find_voter_id, generate_raft_id, is_voter};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Added to the interval of a node that waits for an operator, which can take days.
const IDLE_POLL_DELAY: Duration = Duration::from_millis(200);
/// Longer than an election, which is no cause for a warning.
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(1);
/// How long a node waits for voters that could elect a leader without it. They may be unable to reach each other.
const ELECTION_WAIT: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The voters that took part in a recovery from a new address, each with the one that its own disk listed.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct VacatedAddresses {
    /// Before a later era, the voters may have moved back.
    pub era: u64,
    pub voters: Vec<(epochwall_policy::Id, String)>,
}

/// Admits the node, and repeats that whenever it loses its leader or its membership.
pub(crate) async fn run_admission(node: Arc<Node>) -> anyhow::Result<()> {
    if let Some(mark) = node.storage.mark_file.get_state().mark {
        node.storage.snapshots.cluster_id.get_or_init(|| mark.cluster_id);
    }
    let mut admission =
        AdmissionTask { node, peer_query: PeerQuery::default(), previous_reports: Vec::new(), election_deadline: None };
    let mut next_warning = Instant::now() + FIRST_WARNING_DELAY;
    loop {
        admission.finish_recovery().await?;
        if admission.is_established_voter() {
            if !admission.previous_reports.is_empty() {
                // An operator may have confirmed the first start while the log's writer was already running.
                let node = Arc::clone(&admission.node);
                tokio::task::spawn_blocking(move || node.storage.first_start_proof.consume()).await??;
            }
            admission.peer_query = PeerQuery::default();
            admission.previous_reports.clear();
            admission.election_deadline = None;
            *admission.node.recovery_obstacle.lock() = None;
            next_warning = Instant::now() + FIRST_WARNING_DELAY;
        } else if let Some(reason) = admission.run_round().await? {
            if Instant::now() >= next_warning {
                tracing::warn!("{reason}");
                next_warning = Instant::now() + WARNING_INTERVAL;
            }
            if reason == WaitReason::NotVoter {
                sleep(IDLE_POLL_DELAY).await;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

struct AdmissionTask {
    node: Arc<Node>,
    peer_query: PeerQuery,
    previous_reports: Vec<Report>,
    /// Set from the first [`WaitReason::Election`] until there is a leader.
    election_deadline: Option<Instant>,
}

impl AdmissionTask {
    /// Whether the node is a voter with a leader, listed under one id and its current addresses.
    fn is_established_voter(&self) -> bool {
        let has_leader = matches!(&*self.node.status.borrow(), status if status.is_admitted && status.leader.is_some());
        let is_listed = |instance: Arc<Instance>| {
            let (membership, own_peer) = (instance.get_membership(), &self.node.own_peer);
            membership.nodes().filter(|(_, peer)| peer.name == own_peer.name).eq([(&instance.raft_id, own_peer)])
        };
        has_leader && self.node.get_instance().is_some_and(is_listed)
    }

    /// Ends path 3 once the node's own log is as advanced as the one that it may have lost.
    async fn finish_recovery(&self) -> anyhow::Result<()> {
        let Some(instance) = self.node.get_instance() else { return Ok(()) };
        let required_log_id = *instance.required_log_id.lock();
        if required_log_id.is_some() && self.node.storage.log.shared.get_position().1 >= required_log_id {
            enable_instance(&self.node, &instance).await?;
        }
        Ok(())
    }

    async fn run_round(&mut self) -> anyhow::Result<Option<WaitReason>> {
        let node = Arc::clone(&self.node);
        let Answers { reports, silent_addresses, is_first_start, foreign_addresses } =
            self.peer_query.collect_reports(&node).await;
        let cluster_id = match find_cluster_id(&reports) {
            Ok(cluster_id) => cluster_id,
            Err(reason) => return Ok(Some(reason)),
        };
        let mark_file = &node.storage.mark_file;
        mark_file.raise_generation(find_newest_generation(&reports))?;
        if mark_file.get_state().is_unconfirmed {
            if covers_every_recovery(reports.iter()) {
                if let Some(mark) = mark_file.confirm_mark() {
                    tracing::info!(mark.raft_id, "the high-water mark proves that the disk is current");
                    start_instance(&node, cluster_id, mark.raft_id, mark.required_log_id).await?;
                }
                return Ok(None);
            } else if !includes_majority(reports.iter(), |_| true) {
                *node.recovery_obstacle.lock() = Some(WaitReason::UnconfirmedMark.to_string());
                return Ok(Some(WaitReason::UnconfirmedMark));
            }
        }
        let awaits_election = self.election_deadline.is_none_or(|deadline| Instant::now() < deadline);
        let mut decision = decide_admission(
            &node.own_peer.name,
            &reports,
            &self.previous_reports,
            &silent_addresses,
            is_first_start,
            awaits_election,
        );
        // The relays and witnesses of that cluster would follow this later history.
        if matches!(&decision, Decision::Recover(it) if it.required_log_id.is_some_and(|log_id| log_id.index == 0))
            && node.get_instance().is_none()
            && !foreign_addresses.is_empty()
        {
            decision = Decision::Wait(WaitReason::ForeignPeers(foreign_addresses));
        }
        if decision == Decision::Wait(WaitReason::Election) {
            self.election_deadline.get_or_insert(Instant::now() + ELECTION_WAIT);
        }
        *node.recovery_obstacle.lock() = match &decision {
            Decision::Wait(
                reason @ (WaitReason::MissingVoters { .. }
                | WaitReason::MissingPeers(_)
                | WaitReason::ForeignPeers(_)
                | WaitReason::UnprovenFirstStart(_)),
            ) => Some(reason.to_string()),
            _ => None,
        };
        self.previous_reports = reports;
        match decision {
            Decision::Join { leader, membership } => {
                self.election_deadline = None;
                self.join_leader(cluster_id, &leader, &membership).await?;
                return Ok(find_voter_id(&membership, &node.own_peer.name).is_none().then_some(WaitReason::NotVoter));
            }
            Decision::Wait(reason) => return Ok(Some(reason)),
            Decision::Recover(recovery) => {
                let era = recovery.vote.leader_id.term / crate::TERMS_PER_ERA;
                // An instance with another id belongs to an interrupted path 2.
                if node.get_instance().is_none_or(|instance| instance.raft_id != recovery.raft_id) {
                    *node.vacated_addresses.lock() = VacatedAddresses {
                        era,
                        voters: self.previous_reports.iter().filter_map(find_vacated_address).collect(),
                    };
                    if !self.raise_generations(cluster_id, recovery.vote.leader_id.term).await? {
                        return Ok(Some(WaitReason::ChangingReports));
                    }
                }
                self.recover(cluster_id, recovery).await?;
            }
            Decision::RefuseLoss { lost, most_advanced } => bail!(
                "a majority of the voters has lost the log through index {}; restore their disks, or accept the loss \
                 with `epochwall store init --from-data-directory` for each voter's directory; {most_advanced} has the most \
                 advanced log",
                lost.index
            ),
        }
        Ok(None)
    }

    async fn join_leader(&mut self, cluster_id: u64, leader: &Peer, membership: &Membership) -> anyhow::Result<()> {
        let node = &self.node;
        let raft_id = match node.get_instance() {
            Some(instance) => {
                instance.is_excluded.store(!is_voter(membership, instance.raft_id), Ordering::Relaxed);
                instance.raft_id
            }
            None => {
                let raft_id = generate_raft_id();
                tracing::info!(raft_id, leader = %leader.name, "joining under a new Raft id");
                start_instance(node, cluster_id, raft_id, None).await?;
                raft_id
            }
        };
        let request = Request::Join { cluster_id, raft_id, sender: node.own_peer.clone() };
        let outcome = if leader.name == node.own_peer.name {
            node.handle_join(raft_id, node.own_peer.clone()).await.map_err(Into::into)
        } else {
            self.peer_query.call_store(node, leader, &request).await
        };
        if let Err(error) = outcome {
            tracing::debug!(leader = %leader.name, "the join request failed and will be repeated: {error:#}");
        }
        Ok(())
    }

    /// Returns whether every node of the last round has the new generation. Marks do not survive a power loss, so the generation
    /// is at least `term`, which exceeds the generations of the earlier eras.
    async fn raise_generations(&mut self, cluster_id: u64, term: u64) -> anyhow::Result<bool> {
        let node = &self.node;
        let generation = term.max(find_newest_generation(&self.previous_reports) + 1);
        let request = Request::RaiseGeneration { cluster_id, generation };
        for Report { peer, .. } in self.previous_reports.iter().filter(|report| report.mark.is_some()) {
            if peer.name != node.own_peer.name
                && let Err(error) = self.peer_query.call_store(node, peer, &request).await
            {
                tracing::warn!(store = %peer.name, "cannot announce the recovery, which will be repeated: {error:#}");
                return Ok(false);
            }
        }
        node.storage.mark_file.raise_generation(generation)?;
        Ok(true)
    }

    async fn recover(&self, cluster_id: u64, recovery: Recovery) -> anyhow::Result<()> {
        let node = &self.node;
        if let Some(instance) = node.get_instance() {
            if instance.raft_id == recovery.raft_id {
                instance.is_excluded.store(false, Ordering::Relaxed);
                // The most advanced log may have ended with entries that its node never synchronized and has lost.
                let mut required_log_id = instance.required_log_id.lock();
                *required_log_id = required_log_id.and(recovery.required_log_id);
                return Ok(());
            }
            // Path 2 was interrupted before the new id became a voter.
            node.instance.send_replace(None);
            instance.raft.shutdown().await?;
        }
        tracing::info!(?recovery, "every voter has reported; resuming a voter's Raft id");
        start_writer(node).await?;
        let mut log = node.storage.log.clone();
        log.set_mark_owner(None).await?;
        // The node's own vote can have advanced since its report, if it ran as a learner.
        if log.shared.get_position().0.is_none_or(|vote| vote.leader_id.term < recovery.vote.leader_id.term) {
            log.save_vote(&recovery.vote).await?;
        }
        start_instance(node, cluster_id, recovery.raft_id, recovery.required_log_id).await?;
        self.finish_recovery().await
    }
}

/// A machine that replaces a voter has no membership, or one that also lists its new address.
fn find_vacated_address(Report { peer, membership, .. }: &Report) -> Option<(epochwall_policy::Id, String)> {
    let mut listed = membership.as_ref()?.nodes().map(|(_, listed)| listed).filter(|listed| listed.name == peer.name);
    let address = &listed.next()?.address;
    (*address != peer.address && listed.next().is_none()).then(|| (peer.name.clone(), address.clone()))
}

async fn start_writer(node: &Arc<Node>) -> anyhow::Result<()> {
    let node = Arc::clone(node);
    Ok(tokio::task::spawn_blocking(move || node.storage.start_writer()).await??)
}

async fn start_instance(
    node: &Arc<Node>,
    cluster_id: u64,
    raft_id: RaftId,
    required_log_id: Option<LogId>,
) -> anyhow::Result<()> {
    node.storage.snapshots.cluster_id.get_or_init(|| cluster_id);
    start_writer(node).await?;
    let config = Arc::new(node.config.build_raft_config()?);
    let replication = Arc::default();
    let network =
        ClientFactory { replication: Arc::clone(&replication), connector: Arc::clone(&node.connector), cluster_id };
    let machine = node.applier.create_adapter().await;
    let raft = Raft::new(raft_id, config, network, node.storage.log.clone(), machine).await?;
    let instance = Arc::new(Instance {
        raft,
        cluster_id,
        raft_id,
        required_log_id: required_log_id.into(),
        is_excluded: false.into(),
        is_campaign_delayed: false.into(),
        abstains_until: Instant::now().into(),
        transfer_deadline: None.into(),
        replication,
        suspected_since: Default::default(),
    });
    match required_log_id {
        // With this mark, a restart continues the recovery. Another one would start an era.
        Some(_) => node.storage.log.set_mark_owner(Some((cluster_id, raft_id, required_log_id))).await?,
        None => enable_instance(node, &instance).await?,
    }
    node.instance.send_replace(Some(instance));
    Ok(())
}

/// Makes the mark a proof and allows elections, for an id whose every promise the disk now covers.
async fn enable_instance(node: &Node, instance: &Instance) -> anyhow::Result<()> {
    node.storage.log.set_mark_owner(Some((instance.cluster_id, instance.raft_id, None))).await?;
    *instance.required_log_id.lock() = None;
    let is_sole_voter = |membership: &_| is_voter(membership, instance.raft_id) && membership.voter_ids().count() == 1;
    if node.storage.get_membership().as_ref().is_some_and(is_sole_voter) {
        instance.raft.trigger().elect(false).await?;
    }
    Ok(())
}
