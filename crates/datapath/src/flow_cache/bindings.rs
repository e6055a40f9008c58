//! Keeps each port's cache in step with the published gates and the lease.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{Id, VmIdentity};
use parking_lot::MappedMutexGuard;

use super::FlowCache;
use crate::clock::read_table_time;
use crate::flow::compute_connection_tag;
use crate::gate::Gates;
use crate::{ConnectionTable, Gate, PortId};

/// In milliseconds. A publication judges the slots that a large change may revoke for this long, and suspends the others.
/// A suspended port's worker gets all its frames, which can be more than it forwards.
const MAX_REVIEW_TIME: u64 = 50;

/// What a cache uses of its VM's open gate.
struct Binding {
    table: Arc<ConnectionTable>,
    epoch: u64,
    identity: Arc<VmIdentity>,
}

struct PortCache {
    cache: Arc<FlowCache>,
    /// Without one, the cache has no lease.
    binding: Option<Binding>,
}

impl PortCache {
    /// Returns when the kernel forwards nothing that `gate` and `lease_deadline` do not permit.
    ///
    /// No worker may use an earlier gate any more, because it could fill a slot under that gate's rules.
    fn follow_gate(&mut self, id: &PortId, lease_deadline: Duration, gate: Option<&Gate>, start_time: u64) {
        let nic = id.nic.as_ref().map(Id::as_str);
        let is_current = |binding: &Binding| {
            gate.is_some_and(|gate| {
                Arc::ptr_eq(&binding.table, &gate.connections)
                    && binding.epoch == gate.epoch
                    && compute_connection_tag(&binding.identity, nic) == compute_connection_tag(&gate.identity, nic)
            })
        };
        if !self.binding.as_ref().is_some_and(is_current) {
            self.unbind();
        }
        let Some(gate) = gate else { return self.cache.stop_forwarding() };
        let (mut state, mut now) = (gate.connections.lock(), read_table_time());
        match &self.binding {
            Some(binding) => state.revoke_slots(gate, binding.identity != gate.identity, now),
            None => state.attach_flow_cache(gate, nic, self.cache.clone(), now),
        }
        while state.review_stale_slots(gate, nic, now >= start_time + MAX_REVIEW_TIME, now) {
            MappedMutexGuard::unlock_fair(state);
            (state, now) = (gate.connections.lock(), read_table_time());
        }
        drop(state);
        self.binding =
            Some(Binding { table: gate.connections.clone(), epoch: gate.epoch, identity: gate.identity.clone() });
        // Only now, so that no run pairs a revoked slot with a later deadline.
        self.cache.set_lease_deadline(lease_deadline);
        self.cache.wait_for_programs();
    }

    /// Leaves the table with everything that the kernel has forwarded.
    fn unbind(&mut self) {
        if let Some(binding) = self.binding.take() {
            self.cache.stop_forwarding();
            binding.table.lock().detach_flow_cache(&self.cache, read_table_time());
        }
    }
}

#[derive(Default)]
pub(crate) struct CacheBindings {
    ports: BTreeMap<PortId, PortCache>,
    /// That of every bound cache.
    lease_deadline: Duration,
    /// Of the caches that have been removed.
    former_hit_count: u64,
}

impl CacheBindings {
    pub fn is_empty(&self) -> bool {
        self.ports.is_empty()
    }

    pub fn get_cache(&self, id: &PortId) -> Option<&Arc<FlowCache>> {
        self.ports.get(id).map(|port| &port.cache)
    }

    pub fn iter_caches(&self) -> impl Iterator<Item = (&PortId, &Arc<FlowCache>)> {
        self.ports.iter().map(|(id, port)| (id, &port.cache))
    }

    pub fn count_hits(&self) -> u64 {
        self.former_hit_count + self.ports.values().flat_map(|port| port.cache.count_hits()).sum::<u64>()
    }

    /// `id` has no cache yet. What an earlier process has left in `cache` is judged under `gates` before the call returns.
    pub fn add_cache(&mut self, id: PortId, cache: Arc<FlowCache>, lease_deadline: Duration, gates: &Gates) {
        self.follow_lease(lease_deadline);
        let mut port = PortCache { cache, binding: None };
        port.follow_gate(&id, lease_deadline, gates.find(id.vm.as_str()), read_table_time());
        port.cache.set_active(true);
        self.ports.insert(id, port);
    }

    pub fn remove_cache(&mut self, id: &PortId) {
        let Some(mut port) = self.ports.remove(id) else { return };
        port.cache.deactivate();
        port.unbind();
        self.former_hit_count += port.cache.count_hits().iter().sum::<u64>();
    }

    /// Call this after each publication, before anything reports it. Only the gates of `changed_vms` have changed.
    pub fn follow_gates<'a>(
        &mut self,
        lease_deadline: Duration,
        gates: &Gates,
        changed_vms: impl IntoIterator<Item = &'a Id>,
    ) {
        let start_time = LazyCell::new(read_table_time);
        for vm in changed_vms {
            let ports = self.ports.range_mut(PortId::from(vm.clone())..).take_while(|(id, _)| id.vm == *vm);
            ports.for_each(|(id, port)| port.follow_gate(id, lease_deadline, gates.find(vm.as_str()), *start_time));
        }
        self.follow_lease(lease_deadline);
    }

    pub fn follow_lease(&mut self, lease_deadline: Duration) {
        let previous_deadline = std::mem::replace(&mut self.lease_deadline, lease_deadline);
        if lease_deadline == previous_deadline {
            return;
        }
        for PortCache { cache, .. } in self.ports.values().filter(|port| port.binding.is_some()) {
            cache.set_lease_deadline(lease_deadline);
            if lease_deadline < previous_deadline {
                cache.wait_for_programs();
            }
        }
    }
}
