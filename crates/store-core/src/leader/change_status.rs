//! Finds the hosts that a change waits for. Only the middle of its three steps visits them all, and that needs no state.

use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::{Revision, Time};
use epochwall_state::{Change, HostSet, State};

use super::{Leader, LeaderView};
use crate::shard::messages::Generation;
use crate::shard::{ShardCount, ShardIndex, ShardReader};

/// The greatest number of awaited hosts that a status describes.
const DESCRIBED_HOST_LIMIT: usize = 100;

/// A change that is not yet acknowledged.
#[derive(Clone, Debug)]
pub struct ChangeStatus {
    pub holder_count: usize,
    /// Includes the hosts that the change's prerequisites wait for.
    pub awaited_host_count: usize,
    /// The first of them.
    pub awaited_hosts: Vec<AwaitedHost>,
    /// The zones that may lack the change. No count includes their hosts.
    pub blocked_zones: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct AwaitedHost {
    pub id: Id,
    /// The witnesses whose confirmation the host's fence still needs.
    pub blocking_witnesses: Vec<Id>,
}

/// What to ask the shards about one change.
#[derive(Debug)]
pub struct StatusQuery {
    revision: Revision,
    generation: Generation,
    shard_count: ShardCount,
    holder_count: usize,
    shards: Vec<(ShardIndex, Revision, Arc<Change>)>,
    hosts: HostSet,
}

impl StatusQuery {
    /// Takes time in proportion to the holders.
    pub fn read_shards(&mut self, reader: &dyn ShardReader) {
        for (index, revision, change) in self.shards.drain(..) {
            let mut hosts = None;
            reader.read_shard(index, &mut |shard| {
                hosts = shard.find_active(self.generation).and_then(|shard| shard.list_awaited_hosts(revision));
            });
            let holders = change.holders.iter().filter(|&host| self.shard_count.get_shard(host) == index);
            *self.hosts |= hosts.map_or_else(|| holders.collect(), HostSet::from_iter).0;
        }
    }
}

impl Leader {
    /// Returns `None` unless the change is still awaited.
    pub fn begin_status_query(&self, state: &State, revision: Revision) -> Option<StatusQuery> {
        let change_revision = state.get_change_revision(revision);
        (!self.is_acknowledged(state, revision)).then(|| StatusQuery {
            revision,
            generation: self.shards.generation,
            shard_count: self.shards.count,
            holder_count: self.find_pending_change(change_revision).map_or(0, |change| change.holders.len()),
            shards: self.acknowledgements.list_awaited_shards(change_revision),
            hosts: HostSet::default(),
        })
    }

    /// Call this after [`StatusQuery::read_shards`]. Returns `None` if another leader has begun `query`.
    pub fn finish_status_query(&self, state: &State, query: &StatusQuery, now: Time) -> Option<ChangeStatus> {
        let describe_host = |host| {
            let status = self.fencing.fencer.get_host_status(&state.leases, host, now);
            let blocking_witnesses = status.into_iter().flat_map(|status| status.blocking_witnesses).collect();
            AwaitedHost { id: state.get_host(host).id.clone(), blocking_witnesses }
        };
        (query.generation == self.shards.generation).then(|| ChangeStatus {
            holder_count: query.holder_count.max(query.hosts.len()),
            awaited_host_count: query.hosts.len(),
            awaited_hosts: query.hosts.iter().take(DESCRIBED_HOST_LIMIT).map(describe_host).collect(),
            blocked_zones: state.list_blocking_zones(query.revision).map(|(zone, _)| zone.clone()).collect(),
        })
    }
}

impl LeaderView<'_> {
    /// Takes all three steps, for a caller that has no lock to release.
    pub fn get_change_status(&self, state: &State, revision: Revision, now: Time) -> Option<ChangeStatus> {
        let mut query = self.begin_status_query(state, revision)?;
        query.read_shards(self.reader);
        self.finish_status_query(state, &query, now)
    }
}
