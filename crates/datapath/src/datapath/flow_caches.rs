//! Adds and removes the ports' flow caches. The thread that publishes the gates must make these calls.

use std::io;
use std::sync::Arc;

use epochwall_policy::Id;

use super::Datapath;
use crate::{FlowCache, PortId};

/// In milliseconds, how long a call that may defer reviews judges slots. The caller's other work waits meanwhile.
const REVIEW_TIME_LIMIT: u64 = 10;

impl Datapath {
    /// Lets a change of open gates return before every cached flow that it may revoke is judged. Those flows are then forwarded
    /// under the earlier rules until [`Self::continue_slot_reviews`] returns false.
    pub fn enable_deferred_reviews(&self) {
        self.ports.lock().flow_caches.review_time_limit = Some(REVIEW_TIME_LIMIT);
    }

    /// Returns whether slots are left to judge. With `is_overdue` it suspends them all instead, and their frames go to the
    /// workers, which can be more than those forward.
    pub fn continue_slot_reviews(&self, is_overdue: bool) -> bool {
        self.publisher.lock().inspect(|_, gates| self.ports.lock().flow_caches.continue_reviews(gates, is_overdue))
    }

    /// Lets `cache` forward for the port `id`, which has two packet sockets or is yet to be attached.
    ///
    /// When the call returns, also with an error, the cache forwards only what the published gates and lease permit. The
    /// slots that an earlier process has left in it count again once the VM's gate opens in their epoch. With
    /// [deferred reviews](Self::enable_deferred_reviews), those of a cache that is still forwarding keep their permissions until
    /// [`Self::continue_slot_reviews`] has judged them.
    pub fn add_flow_cache(&self, id: PortId, cache: FlowCache) -> io::Result<()> {
        let (publisher, mut ports, cache) = (self.publisher.lock(), self.ports.lock(), Arc::new(cache));
        if ports.is_stopped || ports.flow_caches.get_cache(&id).is_some() {
            cache.deactivate();
            return Err(io::Error::other(format!("the agent is stopping, or port {id} has a flow cache")));
        }
        let port = ports.real.get(&id).map(|(port, _)| port.clone());
        // The sockets of release 0.3 have no filter, and would get each miss twice.
        let mut result = port.iter().try_for_each(|port| port.lock().select_frames(false));
        publisher.inspect(|deadline, gates| {
            // No turn fills a slot until the sockets have stopped receiving the hits.
            let mut port = port.as_ref().map(|port| port.lock());
            ports.flow_caches.add_cache(id.clone(), cache.clone(), deadline, gates);
            if let Some(port) = port.as_mut().filter(|_| result.is_ok()) {
                port.set_flow_cache(Some(cache));
                result = port.select_frames(true);
            }
        });
        drop(ports);
        result.inspect_err(|_| self.remove_flow_cache(&id))
    }

    /// Makes the port's frames pass through its worker again. The cache's program is inactive afterwards.
    pub fn remove_flow_cache(&self, id: &PortId) {
        let mut ports = self.ports.lock();
        // In this order, no frame is forwarded by both or by neither.
        ports.flow_caches.get_cache(id).into_iter().for_each(|cache| cache.stop_forwarding());
        if let Some(mut port) = ports.real.get(id).map(|(port, _)| port.lock()) {
            port.set_flow_cache(None);
            if let Err(error) = port.select_frames(false) {
                tracing::error!(port = %id, %error, "cannot change the filter of a packet socket; attach the port again");
            }
        }
        ports.flow_caches.remove_cache(id);
    }

    pub fn list_flow_caches(&self) -> Vec<(PortId, Arc<FlowCache>)> {
        self.ports.lock().flow_caches.iter_caches().map(|(id, cache)| (id.clone(), cache.clone())).collect()
    }

    pub fn has_flow_cache(&self, id: &PortId) -> bool {
        self.ports.lock().flow_caches.get_cache(id).is_some()
    }

    /// Returns nothing on a host without caches.
    pub(super) fn select_cached_vms<'a>(&self, vms: impl Iterator<Item = &'a Id>) -> Vec<Id> {
        if self.ports.lock().flow_caches.is_empty() {
            return Vec::new();
        }
        let mut vms: Vec<_> = vms.cloned().collect();
        vms.sort_unstable();
        vms.dedup();
        vms
    }
}
