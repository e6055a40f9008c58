//! Read-only views of the leader's state, for the API and metrics.

use std::time::Duration;

use epochwall_lease::WitnessHealth;
use epochwall_policy::Id;
use epochwall_protocol::messages::{DropTimes, GrantState, Report};
use epochwall_protocol::timing::RELAY_DISCONNECT_TIMEOUT;
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::{PlacementOutcome, State};

use super::{Condition, Leader, Liveness};
use crate::Replica;
use crate::shard::{ActiveShard, ShardIndex, ShardReader};

#[derive(Clone, Debug)]
pub struct HostStatus {
    /// The host's primary relay, or its other one while it has none.
    pub relay: Option<Id>,
    /// The host enforces every change through this revision. `None` if this leader does not know how far it is.
    pub applied_revision: Option<Revision>,
    /// The number of VMs that are placed on the host and whose gate is not reported open.
    pub closed_gate_count: usize,
    pub dropped_vm_ms: DropTimes,
    /// The time since its last renewal, if a witness knows of one.
    pub silence: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct RelayStatus {
    pub id: Id,
    pub is_store: bool,
    pub address: String,
    pub failure_domain: String,
    pub is_healthy: bool,
    /// The number of hosts whose primary it is.
    pub host_count: usize,
}

/// Counts since the election.
#[derive(Clone, Copy, Debug)]
pub struct DeliveryStatistics {
    /// How often a host was sent its missing effects again.
    pub retransmission_count: u64,
    /// How often a host was sent its whole state.
    pub state_count: u64,
}

/// The leader, with the queries that also read its shards. A shard can trail the leader, so a host may be further than they say.
#[derive(Clone, Copy)]
pub struct LeaderView<'a> {
    pub leader: &'a Leader,
    pub(crate) reader: &'a dyn ShardReader,
}

impl std::ops::Deref for LeaderView<'_> {
    type Target = Leader;

    fn deref(&self) -> &Leader {
        self.leader
    }
}

impl Leader {
    /// Returns whether a condition on a VM is met, or `None` while it is undecided.
    pub fn evaluate_vm_condition(&self, state: &State, condition: &Condition) -> Option<bool> {
        super::watches::evaluate_vm_condition(state, &self.reports, condition)
    }

    /// Like [`find_outcome`](epochwall_state::PlacementOutcomes::find_outcome), with the outcomes that are not yet logged.
    pub fn find_placement_outcome(&self, state: &State, revision: Revision) -> Option<PlacementOutcome> {
        self.placements.find_outcome(state, revision)
    }

    /// Returns whether the host's session has reported in this term, has a route, and may still be renewed.
    pub fn is_session_active(&self, state: &State, host: HostIndex) -> bool {
        let report = self.reports.find_live_report(state, host);
        report.is_some_and(|report| !state.leases.get_floor(host).bars_session(report.session.id))
            && self.routes.list_routes(host).next().is_some()
    }

    /// Returns the source whose connection table is all that the staging of `epoch` still waits for.
    pub fn find_unconnected_source(
        &self,
        state: &State,
        vm: &Id,
        epoch: epochwall_protocol::Epoch,
    ) -> Option<HostIndex> {
        super::watches::find_unconnected_source(state, &self.reports, vm, epoch)
    }

    /// Returns the age of the oldest change that is not yet acknowledged.
    pub fn get_longest_wait(&self, now: Time) -> Duration {
        let oldest =
            self.list_pending_revisions().next().and_then(|revision| self.acknowledgements.get_start_time(revision));
        oldest.map_or(Duration::ZERO, |time| now.saturating_sub(time))
    }

    pub fn list_relays(&self, now: Time) -> Vec<RelayStatus> {
        let statuses = self.directory.get_relays().iter().map(|((id, _), relay)| {
            let index = self.routes.find_relay(relay.link);
            RelayStatus {
                id: id.clone(),
                is_store: relay.is_embedded,
                address: relay.location.address.clone(),
                failure_domain: relay.location.failure_domain.clone(),
                is_healthy: index.is_some() && now < relay.responsive_at + RELAY_DISCONNECT_TIMEOUT,
                host_count: index.map_or(0, |index| self.routes.count_primary_hosts(index)),
            }
        });
        statuses.collect()
    }

    pub fn list_witnesses(&self, state: &State, now: Time) -> Vec<WitnessHealth> {
        self.fencing.fencer.list_witnesses(&state.leases, now)
    }

    /// Returns the number of hosts that the last search for late ones has examined.
    pub fn count_examined_hosts(&self) -> usize {
        self.probes.list_hosts().count()
    }

    /// Returns the revisions that are not yet acknowledged, oldest first.
    pub fn list_pending_revisions(&self) -> impl ExactSizeIterator<Item = Revision> {
        self.acknowledgements.list_pending_revisions()
    }
}

impl LeaderView<'_> {
    pub fn get_host_status(&self, replica: &Replica, host: HostIndex, now: Time) -> HostStatus {
        let state = &replica.state;
        let report = self.reports.find_live_report(state, host);
        let route = self.routes.find_primary_route(host);
        let link = report.and(route).map(|route| self.routes.get_link(route.relay));
        HostStatus {
            relay: self
                .directory
                .get_relays()
                .iter()
                .find(|(_, relay)| Some(relay.link) == link)
                .map(|((id, _), _)| id.clone()),
            applied_revision: report.and_then(|report| self.get_applied_revision(replica, host, report)),
            closed_gate_count: count_closed_gates(state, host, report),
            dropped_vm_ms: self.reports.find_report(host).map(|report| report.dropped_vm_ms).unwrap_or_default(),
            silence: self.fencing.fencer.get_silence(host, now),
        }
    }

    /// Returns the revision before the host's first effect that it does not yet enforce.
    fn get_applied_revision(&self, replica: &Replica, host: HostIndex, report: &Report) -> Option<Revision> {
        let enforced = self.reports.get_enforced_revision(&replica.state, host, self.get_received(host));
        let missing_effects = replica.effects.list_effects_after(host, enforced)?;
        let revision = match missing_effects.first() {
            Some(next) => next.effect.revision - 1,
            None if report.lagging.is_empty() => replica.state.revision,
            None => return None,
        };
        // An earlier leader may have had a newer report.
        Some(revision).filter(|&revision| revision >= self.placements.inherited_through)
    }

    /// Returns the target of the migration at `epoch` if its source may be forwarding, and the target has not reported
    /// `version` of the VM's rules. After a cutover, that target would need the store to open its gate.
    pub fn find_lagging_target(
        &self,
        replica: &Replica,
        id: &Id,
        (epoch, version): (epochwall_protocol::Epoch, Revision),
        now: Time,
    ) -> Option<HostIndex> {
        let state = &replica.state;
        let vm = state.vms.get(id)?;
        let source = vm.find_grant(GrantState::Active)?;
        let target = vm.find_grant(GrantState::Staged).filter(|grant| grant.epoch == epoch)?.host;
        // A stopped target has no report. Like a crashed one, it has the rules of a staging that it has confirmed.
        let is_confirmed = self.placements.find_outcome(state, epoch.to_revision()) == Some(PlacementOutcome::Ready);
        if state.get_session_id(target).is_none() && is_confirmed && version <= epoch.to_revision() {
            return None;
        }
        let source_report = self.reports.find_live_report(state, source.host);
        let may_source_forward = source_report.is_none_or(|report| report.shows_open_gate(id, source.epoch))
            && !matches!(self.get_liveness(state, source.host, now), Liveness::Silent | Liveness::Down);
        let has_version = self.reports.find_live_report(state, target).is_some_and(|report| {
            report.find_status(id).is_some_and(|status| status.epoch == epoch && status.is_ready)
                && self.get_received(target) >= version.min(replica.effects.get_last_revision(target))
                && !report.lagging.iter().any(|range| range.contains(&version))
        });
        (may_source_forward && !has_version).then_some(target)
    }

    /// Returns whether a token's revocation at `revision` is sent to hosts, and none of them has received it yet.
    pub fn awaits_notified_host(&self, state: &State, revision: Revision) -> bool {
        let hosts = state.list_notified_hosts();
        !hosts.is_empty() && hosts.into_iter().all(|host| self.get_received(host) < revision)
    }

    pub fn get_delivery_statistics(&self) -> DeliveryStatistics {
        let count_retransmissions = |shard| self.query_shard(shard, ActiveShard::get_retransmission_count);
        let retransmission_count = (0..self.shards.count.get()).filter_map(count_retransmissions).sum();
        DeliveryStatistics { retransmission_count, state_count: self.states.sent_count }
    }

    /// Returns the revision through which the host has reported its effects received to this leader, or 0.
    fn get_received(&self, host: HostIndex) -> Revision {
        self.query_shard(self.shards.count.get_shard(host), |shard| shard.get_received(host)).unwrap_or_default()
    }

    /// Returns `None` until the shard has started.
    fn query_shard<T>(&self, index: ShardIndex, query: impl Fn(&ActiveShard) -> T) -> Option<T> {
        let mut result = None;
        self.reader.read_shard(index, &mut |shard| result = shard.find_active(self.shards.generation).map(&query));
        result
    }
}

/// Looks up every VM only for a host that has not received its newest grant, because doing so for a whole fleet is slow.
fn count_closed_gates(state: &State, host: HostIndex, report: Option<&Report>) -> usize {
    let Some(report) = report else { return state.count_placed_vms(host) };
    let is_closed = |id: &&Id| {
        let placement = state.vms.get(*id).and_then(|vm| vm.get_placement());
        placement.is_some_and(|grant| grant.host == host && !report.shows_open_gate(id, grant.epoch))
    };
    let vms = state.get_host_vms(host);
    if report.received >= state.get_epoch_bound(host).to_revision() && report.statuses.len() < vms.len() {
        report.statuses.iter().map(|status| &status.vm).filter(is_closed).count()
    } else {
        vms.iter().filter(is_closed).count()
    }
}
