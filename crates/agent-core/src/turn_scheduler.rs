//! Selects the outdated VMs whose gates one event builds.

use std::collections::BTreeMap;

use epochwall_policy::Id;

/// A turn ends once its VMs have this many dependencies in all. The others wait for later events, so that the product of
/// the VMs and their sets delays neither a renewal nor a report.
const TURN_DEPENDENCY_LIMIT: usize = 8_192;

/// Round-robin over the queues, and within each queue over its VMs. So the length of one queue does not delay another.
#[derive(Clone, Debug)]
pub(super) struct TurnScheduler<K> {
    /// The next turn starts after this queue.
    last_queue_key: Option<K>,
    /// For each queue that is not empty, the VM that was selected last.
    last_vm_ids: BTreeMap<K, Id>,
}

impl<K> Default for TurnScheduler<K> {
    fn default() -> Self {
        Self { last_queue_key: None, last_vm_ids: BTreeMap::new() }
    }
}

impl<K: Clone + Ord> TurnScheduler<K> {
    /// Returns the VMs of the next turn. Each of `queues` is sorted.
    pub fn select_vms<'a>(
        &mut self,
        queues: &BTreeMap<K, Vec<&'a Id>>,
        mut count_dependencies: impl FnMut(&Id) -> usize,
    ) -> Vec<&'a Id> {
        self.last_vm_ids.retain(|key, _| queues.contains_key(key));
        let start_index = queues.keys().take_while(|key| Some(*key) <= self.last_queue_key.as_ref()).count();
        let (mut selected_ids, mut dependency_count) = (Vec::new(), 0);
        for (key, ids) in queues.iter().skip(start_index).chain(queues.iter().take(start_index)) {
            // A queue that gets only the remainder of a turn, and is not exhausted by it, starts the next turn.
            if selected_ids.is_empty() {
                self.last_queue_key = Some(key.clone());
            }
            let (earlier_ids, later_ids) =
                ids.split_at(ids.partition_point(|id| Some(*id) <= self.last_vm_ids.get(key)));
            for &id in later_ids.iter().chain(earlier_ids) {
                if dependency_count >= TURN_DEPENDENCY_LIMIT {
                    return selected_ids;
                }
                dependency_count += count_dependencies(id);
                selected_ids.push(id);
                self.last_vm_ids.insert(key.clone(), id.clone());
            }
            self.last_queue_key = Some(key.clone());
        }
        selected_ids
    }
}
