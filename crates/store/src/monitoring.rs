//! Follows Raft's status and the replicated state, for the parts of the node that depend on them.

use std::collections::BTreeSet;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_policy::Id;
use epochwall_protocol::Term;
use epochwall_store_core::StoreNode;
use epochwall_store_core::leader::{LastHop, SlowChanges, Suspension};
use epochwall_transport::Endpoint;
use tokio::time::MissedTickBehavior;

use crate::Store;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const REVOCATION_QUERY_INTERVAL: Duration = Duration::from_millis(250);

impl Store {
    pub(crate) async fn follow_raft_status(self) {
        let mut statuses = self.0.consensus.watch_status();
        let mut elected_term = None;
        loop {
            let status = statuses.borrow_and_update().clone();
            status.members.iter().for_each(|member| self.0.relay.add_store(&member.address));
            if !status.members.is_empty() {
                self.0
                    .witness
                    .set_store_addresses(status.members.iter().map(|member| member.address.clone()).collect());
            }
            let term = (status.is_leader && !self.has_undecodable_entry()).then_some(status.term);
            match std::mem::replace(&mut elected_term, term) {
                previous if previous == term => {}
                Some(term) => tracing::info!(term, "no longer leading"),
                None => tracing::info!(term = status.term, "leading"),
            }
            let voters = status.members.into_iter().filter(|member| member.is_voter).map(|member| member.id).collect();
            self.0.machine.update(|core, now| core.node.handle_raft_status(term.map(Term), voters, now));
            if statuses.changed().await.is_err() {
                return;
            }
        }
    }

    pub(crate) async fn watch_state(self, endpoint: Endpoint) {
        let mut interval = tokio::time::interval(CHECK_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (statuses, mut has_logged_access) = (self.0.consensus.watch_status(), true);
        let mut revoked_count = 0;
        let mut healthy_relays = BTreeSet::new();
        let mut probation_hosts = BTreeSet::new();
        let mut suspension = None;
        loop {
            interval.tick().await;
            self.log_suspension(&mut suspension);
            self.log_relay_health(&mut healthy_relays);
            self.log_probation(&mut probation_hosts);
            let has_caught_up = statuses.borrow().has_caught_up;
            // A node must refuse revoked certificates even while no leader publishes them.
            if let Some(serials) = self.read_state(|state| state.revoked_serials.clone())
                && std::mem::replace(&mut revoked_count, serials.len()) != serials.len()
            {
                endpoint.set_revoked_serials(serials.into_iter().collect());
            }
            // The state that was just read holds each of these revocations that is committed.
            if has_caught_up && std::mem::take(&mut has_logged_access) {
                *self.0.machine.logged_access.lock() = Default::default();
                endpoint.set_provisional_serials(Default::default());
            }
        }
    }

    /// Ends the refusal of each certificate whose logged revocation was never committed. Catching up ends it too, but
    /// is impossible while the leader has that certificate.
    pub(crate) async fn withdraw_uncommitted_revocations(self, endpoint: Endpoint) {
        loop {
            tokio::time::sleep(REVOCATION_QUERY_INTERVAL).await;
            let serials = Vec::from_iter(self.0.machine.logged_access.lock().revoked_serials.iter().cloned());
            if serials.is_empty() {
                return;
            }
            let unrevoked_serials = self.0.consensus.list_unrevoked_serials(serials).await;
            let mut access = self.0.machine.logged_access.lock();
            for serial in unrevoked_serials {
                tracing::info!(serial, "the revocation in this node's log was not committed");
                access.revoked_serials.remove(&serial);
            }
            endpoint.set_provisional_serials(access.revoked_serials.clone());
        }
    }

    /// Logs the leader's suspension if it differs from `logged`, and updates that.
    fn log_suspension(&self, logged: &mut Option<Suspension>) {
        // A deposed leader takes a later era for a loss, so a stop is logged only once it is committed.
        let current = self.read_leader(|leader, _, _| match leader.get_suspension() {
            Some(Suspension::Stopping(_)) => logged.clone(),
            suspension => suspension.cloned(),
        });
        let Ok(current) = current else {
            return *logged = None;
        };
        if std::mem::replace(logged, current) != *logged {
            match logged {
                Some(stopped @ Suspension::Stopped(_)) => tracing::error!("{stopped}"),
                Some(suspension) => tracing::warn!("{suspension}"),
                None => tracing::info!("the store serves requests again"),
            }
        }
    }

    /// Logs each host whose probation differs from `logged_hosts`, and updates that set.
    fn log_probation(&self, logged_hosts: &mut BTreeSet<Id>) {
        let Some(hosts) = self.read_state(|state| {
            BTreeSet::from_iter(state.leases.list_probation_hosts().map(|host| state.get_host(host).id.clone()))
        }) else {
            return;
        };
        for host in hosts.difference(logged_hosts) {
            tracing::warn!(%host, "host is on probation, because it has delayed changes repeatedly");
        }
        logged_hosts.difference(&hosts).for_each(|host| tracing::info!(%host, "probation has ended"));
        *logged_hosts = hosts;
    }

    /// Logs each relay whose health differs from `healthy_relays`, and updates that set.
    fn log_relay_health(&self, healthy_relays: &mut BTreeSet<Id>) {
        let Ok(relays) = self.read_leader(|leader, _, now| leader.list_relays(now)) else {
            return healthy_relays.clear();
        };
        for relay in relays {
            if relay.is_healthy && healthy_relays.insert(relay.id.clone()) {
                tracing::info!(relay = %relay.id, "relay is healthy");
            } else if !relay.is_healthy && healthy_relays.remove(&relay.id) {
                tracing::warn!(relay = %relay.id, "relay is silent");
            }
        }
    }
}

pub(crate) fn log_slow_changes(node: &StoreNode, SlowChanges { count, revision, duration, last_hop }: SlowChanges) {
    let last_hop = last_hop.map(|last_hop| match last_hop {
        LastHop::Report { host, is_retransmitted: false, .. } => (host, "report"),
        LastHop::Report { host, is_retransmitted: true, .. } => (host, "retransmission"),
        LastHop::Fence(host) => (host, "fence"),
        LastHop::SessionEnd(host) => (host, "session-end"),
    });
    let (host, completed_by) = last_hop.unzip();
    let slowest_host = node.get_state().zip(host).map(|(state, host)| state.get_host(host).id.as_str());
    let duration_ms = duration.as_millis().saturating_as::<u64>();
    tracing::warn!(
        revision = revision.0,
        duration_ms,
        slowest_host,
        completed_by,
        slow_change_count = count,
        "slow change"
    );
}
