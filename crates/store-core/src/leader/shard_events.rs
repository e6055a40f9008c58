//! Starts the shards, tells them of each entry, and passes their answers to the leader's components.

use std::sync::Arc;

use epochwall_protocol::{Revision, Time};
use epochwall_state::{Change, Effects, State};

use super::{ChangeTrace, LastHop, Leader};
use crate::Replica;
use crate::shard::ToLeader;
use crate::shard::messages::{AppliedEntry, ShardCommand, ShardEvent, ShardStart};

impl Leader {
    pub(super) fn start_shards(&mut self, replica: &Replica) {
        let (revision, host_count) = (replica.revision, replica.hosts.len());
        for partition in self.shards.list_partitions() {
            let describe_host = |host| (replica.get_session_id(host), replica.effects.get_last_revision(host));
            let hosts = partition.list_hosts(host_count).map(describe_host).collect();
            let (generation, entries) = (self.shards.generation, replica.effects.copy_entries());
            let start = ShardStart { generation, partition, revision, host_count, hosts, entries };
            self.shards.send_command(partition.index, ShardCommand::Start(Box::new(start)));
        }
    }

    /// Call this for each entry, before any other message about it.
    pub(super) fn distribute_entry(&mut self, replica: &Replica, changed: &Effects) {
        let effects = replica.effects.find_last_entry(replica.revision).cloned();
        effects.iter().flat_map(|entry| &entry.omitted_hosts).for_each(|&host| self.states.queue_state(host));
        let is_preparation = changed.preparation.is_some() && effects.is_some();
        if is_preparation {
            self.preparations.insert(replica.revision, self.shards.count.get());
        }
        self.shards.broadcast_command(&ShardCommand::Entry(Arc::new(AppliedEntry {
            revision: replica.revision,
            host_count: replica.hosts.len(),
            effects,
            log_start: replica.effects.get_start_revision(),
            sessions: changed.sessions.iter().map(|&host| (host, replica.get_session_id(host))).collect(),
            ends_every_chain: changed.has_new_secret || changed.has_new_era,
            is_preparation,
        })));
    }

    /// Call this in revision order.
    pub(super) fn track_change(&mut self, state: &State, revision: Revision, change: &Arc<Change>, now: Time) {
        for shard in self.acknowledgements.track_change(state, self.shards.count, revision, change, now) {
            self.shards.send_command(shard, ShardCommand::Track(revision, change.clone()));
        }
    }

    pub(crate) fn handle_shard_message(
        &mut self,
        replica: &Replica,
        ToLeader { generation, shard, event }: ToLeader,
        voters: &[epochwall_policy::Id],
        now: Time,
    ) {
        if generation != self.shards.generation {
            return;
        }
        match event {
            ShardEvent::Confirmed { revision, last_hop, timing } => {
                for (completed, started_at) in self.acknowledgements.record_confirmation(shard, revision) {
                    let duration = now.saturating_sub(started_at);
                    // A change that has waited out a failed host says nothing about the load.
                    if !matches!(last_hop, Some(LastHop::SessionEnd(_) | LastHop::Fence(_))) {
                        self.backlog_limit.record_completion(duration);
                    }
                    if self.is_acknowledged(replica, completed) {
                        self.enforcement_times.record_change(completed, duration, last_hop);
                        let timing = if completed == revision { timing } else { Default::default() };
                        let trace = last_hop.map(|last_hop| ChangeTrace { duration, last_hop, timing });
                        self.watches.resolve_revision(completed, trace);
                    } else if self.awaits_only_isolated_zones(replica, completed) {
                        self.watches.fail_revision(completed);
                    }
                }
            }
            ShardEvent::Prepared(revision) => {
                let shard_count = self.preparations.remove(&revision).expect("each shard answers once") - 1;
                match shard_count {
                    0 => self.watches.resolve_revision(revision, None),
                    _ => _ = self.preparations.insert(revision, shard_count),
                }
            }
            ShardEvent::ChainMissing { host, received } => {
                self.states.catch_up_host(replica, &mut self.shards, host, received);
            }
            ShardEvent::StateReceived(host, revision) => self.states.large_states.record_received(host, revision),
            ShardEvent::LateHosts(answer) => {
                if self.probes.record_answer(shard, answer, now) {
                    self.fence_late_hosts(replica, voters, now);
                }
            }
        }
    }
}
