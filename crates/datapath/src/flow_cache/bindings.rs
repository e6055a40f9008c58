//! Keeps each port's cache in step with the published gates and the lease.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{Id, VmIdentity};
use parking_lot::MappedMutexGuard;

use super::FlowCache;
use crate::clock::read_table_time;
use crate::filter::VmState;
use crate::flow::compute_connection_tag;
use crate::gate::Gates;
use crate::{ConnectionTable, Gate, PortId};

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
    /// Returns true when the kernel forwards nothing that `gate` and `lease_deadline` do not permit, or false if slots of an
    /// earlier gate of the same epoch are left to judge at the table time `end_time`.
    ///
    /// No worker may use an earlier gate any more, because it could fill a slot under that gate's rules.
    fn follow_gate(&mut self, id: &PortId, lease_deadline: Duration, gate: Option<&Gate>, end_time: u64) -> bool {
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
        let Some(gate) = gate else {
            self.cache.stop_forwarding();
            return true;
        };
        let (mut state, now) = (gate.connections.lock(), read_table_time());
        match &self.binding {
            Some(binding) => state.revoke_slots(gate, binding.identity != gate.identity, now),
            None => state.attach_flow_cache(gate, nic, self.cache.clone(), now),
        }
        let is_reviewed = review_slots(state, gate, nic, end_time);
        self.binding =
            Some(Binding { table: gate.connections.clone(), epoch: gate.epoch, identity: gate.identity.clone() });
        // Only now, so that no run pairs a revoked slot with a later deadline. A deferred review's change is not claimed yet.
        self.cache.set_lease_deadline(lease_deadline);
        self.cache.wait_for_programs();
        is_reviewed
    }

    /// Leaves the table with everything that the kernel has forwarded.
    fn unbind(&mut self) {
        if let Some(binding) = self.binding.take() {
            self.cache.stop_forwarding();
            binding.table.lock().detach_flow_cache(&self.cache, read_table_time());
        }
    }
}

/// Judges the NIC's stale slots in turns, between which its worker gets the table. Returns false if some are left at `end_time`.
fn review_slots<'a>(
    mut state: MappedMutexGuard<'a, VmState>,
    gate: &'a Gate,
    nic: Option<&str>,
    end_time: u64,
) -> bool {
    while state.has_stale_slots(nic) {
        let now = read_table_time();
        if now >= end_time {
            state.defer_review();
            return false;
        }
        state.review_stale_slots(gate, nic, now);
        MappedMutexGuard::unlock_fair(state);
        state = gate.connections.lock();
    }
    true
}

#[derive(Default)]
pub(crate) struct CacheBindings {
    ports: BTreeMap<PortId, PortCache>,
    /// In milliseconds, how long one call judges slots. Without a value, no review is deferred.
    pub review_time_limit: Option<u64>,
    /// The ports whose slots may still have the permissions of an earlier gate.
    deferred_ports: BTreeSet<PortId>,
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

    /// `id` has no cache yet. What an earlier process has left in `cache` is judged under `gates`: with a
    /// [`Self::review_time_limit`] by [`Self::continue_reviews`], and otherwise before the call returns.
    pub fn add_cache(&mut self, id: PortId, cache: Arc<FlowCache>, lease_deadline: Duration, gates: &Gates) {
        self.follow_lease(lease_deadline);
        let mut port = PortCache { cache, binding: None };
        let end_time = self.review_time_limit.map_or(u64::MAX, |_| 0);
        if !port.follow_gate(&id, lease_deadline, gates.find(id.vm.as_str()), end_time) {
            self.deferred_ports.insert(id.clone());
        }
        port.cache.set_active(true);
        self.ports.insert(id, port);
    }

    pub fn remove_cache(&mut self, id: &PortId) {
        let Some(mut port) = self.ports.remove(id) else { return };
        self.deferred_ports.remove(id);
        port.cache.deactivate();
        port.unbind();
        self.former_hit_count += port.cache.count_hits().iter().sum::<u64>();
    }

    /// Call this after each publication, before anything reports it. Only the gates of `changed_vms` have changed.
    /// Returns true if it defers the review of one of those to [`Self::continue_reviews`].
    pub fn follow_gates<'a>(
        &mut self,
        lease_deadline: Duration,
        gates: &Gates,
        changed_vms: impl IntoIterator<Item = &'a Id>,
    ) -> bool {
        let (time_limit, mut is_deferred) = (self.review_time_limit, false);
        let end_time = LazyCell::new(|| compute_end_time(time_limit));
        for vm in changed_vms {
            for (id, port) in self.ports.range_mut(PortId::from(vm.clone())..).take_while(|(id, _)| id.vm == *vm) {
                if !port.follow_gate(id, lease_deadline, gates.find(vm.as_str()), *end_time) {
                    self.deferred_ports.insert(id.clone());
                    is_deferred = true;
                }
            }
        }
        self.follow_lease(lease_deadline);
        is_deferred
    }

    /// Continues the deferred reviews, or with `is_overdue` suspends their slots, whose frames then all go to a worker until it has
    /// judged them. Returns false once the kernel forwards nothing that `gates` do not permit.
    pub fn continue_reviews(&mut self, gates: &Gates, is_overdue: bool) -> bool {
        let end_time = compute_end_time(self.review_time_limit);
        while let Some(id) = self.deferred_ports.first() {
            // A port without a gate has no binding, and its cache is stopped.
            if let Some(gate) = gates.find(id.vm.as_str()) {
                let (mut state, nic) = (gate.connections.lock(), id.nic.as_ref().map(Id::as_str));
                if is_overdue {
                    state.suspend_stale_slots(nic);
                }
                if !review_slots(state, gate, nic, end_time) {
                    return true;
                }
                self.ports[id].cache.wait_for_programs();
                gate.connections.lock().finish_deferred_review(read_table_time());
            }
            self.deferred_ports.pop_first();
        }
        false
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

fn compute_end_time(time_limit: Option<u64>) -> u64 {
    time_limit.map_or(u64::MAX, |time_limit| read_table_time() + time_limit)
}
