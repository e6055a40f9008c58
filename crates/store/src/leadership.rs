//! Starts, drives and stops the leader state machine as Raft elects and deposes this node.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwall_consensus::Status;
use epochwall_policy::Id;
use epochwall_protocol::leader::{Leader, LeaderConfig, Suspension, TICK_INTERVAL};
use epochwall_protocol::messages::LeaderToRelay;
use epochwall_protocol::replica::Replica;
use epochwall_relay::{KEEPALIVE_INTERVAL, read_clock};
use epochwall_transport::{Endpoint, Link, Role};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior};

use crate::machine::{Core, Machine};

impl Core {
    /// Starts the leader once the first entry of its term is applied. Its bars last for the term, so it never restarts.
    pub fn start_leading(&mut self, config: LeaderConfig) {
        let Some(replica) = &self.replica else { return };
        let Some(term) = self.elected_term.take_if(|term| *term == self.applied_term) else { return };
        let (state, now) = (&replica.state, read_clock());
        let leader = self.leader.insert(Leader::new(config, term, state, now));
        for (&link, (peer, _)) in &self.relay_links {
            leader.handle_link_opened(state, link, peer.id.clone(), peer.role == Role::Store, now);
        }
        tracing::info!(term, revision = state.revision, "leading");
    }

    /// Logs each relay whose health differs from `healthy_relays`, and updates that set.
    fn log_relay_health(&self, healthy_relays: &mut BTreeSet<Id>) {
        let (Some(leader), Some(Replica { state, .. })) = (&self.leader, &self.replica) else {
            return healthy_relays.clear();
        };
        for relay in leader.list_relays(state, read_clock()) {
            if relay.is_healthy && healthy_relays.insert(relay.id.clone()) {
                tracing::info!(relay = %relay.id, "relay is healthy");
            } else if !relay.is_healthy && healthy_relays.remove(&relay.id) {
                let missing_entries = relay.revision.map(|revision| state.revision.saturating_sub(revision));
                tracing::warn!(relay = %relay.id, silence = ?relay.silence, missing_entries, "relay is silent or behind");
            }
        }
    }

    /// Logs the leader's suspension if it differs from `logged`, and updates that.
    fn log_suspension(&self, logged: &mut Option<Suspension>) {
        let Some(leader) = &self.leader else { return *logged = None };
        if leader.get_suspension() != logged.as_ref() {
            *logged = leader.get_suspension().cloned();
            match logged {
                Some(stopped @ Suspension::Stopped(_)) => tracing::error!("{stopped}"),
                Some(suspension) => tracing::warn!("{suspension}"),
                None => tracing::info!("the store serves requests again"),
            }
        }
    }

    pub fn stop_leading(&mut self) {
        if let Some(leader) = self.leader.take() {
            self.watchers.clear();
            self.started_rounds.clear();
            tracing::info!(term = leader.get_term(), "no longer leading");
        }
    }
}

impl Machine {
    pub(crate) async fn follow_status(self: Arc<Self>, mut statuses: watch::Receiver<Status>) {
        let mut last_elected_term = None;
        loop {
            let status = statuses.borrow_and_update().clone();
            status.members.iter().for_each(|member| self.relay.add_store(&member.address));
            let term = status.is_leader.then_some(status.term);
            {
                let mut core = self.core.lock();
                if core.leader.as_ref().map(Leader::get_term) != term {
                    core.stop_leading();
                }
                if term.is_none() || term > last_elected_term {
                    core.elected_term = term;
                }
                core.start_leading(self.config);
                self.perform_actions(core);
            }
            last_elected_term = last_elected_term.max(term);
            if statuses.changed().await.is_err() {
                return;
            }
        }
    }

    pub(crate) async fn run_ticks(self: Arc<Self>, endpoint: Endpoint) {
        let mut interval = tokio::time::interval(TICK_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut keepalive_at, mut revoked_count, mut healthy_relays) = (Instant::now(), 0, BTreeSet::new());
        let mut suspension = None;
        loop {
            let now = interval.tick().await;
            self.update_leader(Leader::tick);
            let mut core = self.core.lock();
            if let Some(term) = core.leader.as_ref().map(Leader::get_term) {
                core.started_rounds.drain(..).for_each(|round| drop(tokio::spawn(self.clone().run_round(term, round))));
            }
            core.log_relay_health(&mut healthy_relays);
            core.log_suspension(&mut suspension);
            // A node must refuse revoked certificates even while no leader publishes them.
            if let Some(serials) = core.replica.as_ref().map(|replica| &replica.state.revoked_serials)
                && std::mem::replace(&mut revoked_count, serials.len()) != serials.len()
            {
                endpoint.set_revoked_serials(serials.iter().cloned().collect());
            }
            if now >= keepalive_at {
                keepalive_at = now + KEEPALIVE_INTERVAL;
                let senders: Vec<_> = core.relay_links.values().map(|(_, sender)| sender.clone()).collect();
                drop(core);
                senders.iter().for_each(|sender| sender.send(&None::<LeaderToRelay>));
            }
        }
    }

    async fn run_round(self: Arc<Self>, term: u64, round: u64) {
        let Some(consensus) = self.consensus.get() else { return };
        if consensus.confirm_leadership().await.is_ok_and(|confirmed_term| confirmed_term == term) {
            self.update_leader(|leader, replica, now| {
                if leader.get_term() == term {
                    leader.handle_quorum_round(&replica.state, round, now);
                }
            });
        }
    }

    pub(crate) async fn serve_relay(self: Arc<Self>, Link { peer, sender, mut receiver, .. }: Link) {
        let link = {
            let mut guard = self.core.lock();
            let core = &mut *guard;
            core.next_id += 1;
            let link = core.next_id;
            if let (Some(leader), Some(replica)) = (&mut core.leader, &core.replica) {
                leader.handle_link_opened(
                    &replica.state,
                    link,
                    peer.id.clone(),
                    peer.role == Role::Store,
                    read_clock(),
                );
            }
            core.relay_links.insert(link, (peer, sender));
            self.perform_actions(guard);
            link
        };
        while let Ok(message) = receiver.receive().await {
            self.update_leader(|leader, replica, now| leader.handle_message(replica, link, message, now));
        }
        let mut core = self.core.lock();
        core.relay_links.remove(&link);
        core.leader.iter_mut().for_each(|leader| leader.handle_link_closed(link));
    }
}
