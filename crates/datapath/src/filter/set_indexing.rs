//! Gets a [`SetIndex`] for a VM once its packets have spent about as long searching single sets as the build takes.
//!
//! So an idle VM has no index, a membership change causes no build, and a VM's builds are bounded by its share of a worker.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError, channel};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use epochwall_classifier::{SetBindings, SetIndex};

/// The fixed cost of a build, in set searches. Each member costs one more.
const MIN_SEARCHES_PER_BUILD: usize = 4096;
/// For all indexes of the process. A VM whose index does not fit keeps searching single sets.
const MAX_TOTAL_INDEX_BYTES: usize = 1 << 30;
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
const BUILDER_NICE_INCREMENT: i32 = 5;

struct BuildRequest {
    bindings: SetBindings,
    /// Dropped without a reply if the index does not fit.
    reply: Sender<Arc<SetIndex>>,
}

#[derive(Default)]
pub(super) struct SetIndexer {
    pub index: Option<Arc<SetIndex>>,
    /// Since the last request, or since `index` last had every set.
    search_count: usize,
    /// The `search_count` that causes a request. `None` while `index` has every set.
    build_cost: Option<usize>,
    pending_reply: Option<Receiver<Arc<SetIndex>>>,
}

impl SetIndexer {
    #[inline(always)]
    pub fn add_searches(&mut self, search_count: usize) {
        self.search_count += search_count;
    }

    pub fn set_coverage(&mut self, bindings: &SetBindings, has_unindexed_sets: bool) {
        if self.build_cost.is_none() {
            self.search_count = 0;
        }
        self.build_cost = has_unindexed_sets.then(|| MIN_SEARCHES_PER_BUILD + bindings.count_members());
    }

    /// Requests or receives an index, without waiting. Returns whether `self.index` has changed.
    #[inline]
    pub fn poll_index(&mut self, bindings: &SetBindings) -> bool {
        let is_build_due = self.build_cost.is_some_and(|build_cost| self.search_count >= build_cost);
        (is_build_due || self.pending_reply.is_some()) && self.poll_builder(bindings)
    }

    #[cold]
    fn poll_builder(&mut self, bindings: &SetBindings) -> bool {
        let reply = self.pending_reply.get_or_insert_with(|| request_index(bindings.clone())).try_recv();
        if !matches!(reply, Err(TryRecvError::Empty)) {
            self.pending_reply = None;
            self.search_count = 0;
        }
        reply.map(|index| self.index = Some(index)).is_ok()
    }
}

fn request_index(bindings: SetBindings) -> Receiver<Arc<SetIndex>> {
    static BUILDER: LazyLock<Sender<BuildRequest>> = LazyLock::new(|| {
        let (sender, requests) = channel();
        if let Err(error) = std::thread::Builder::new().name("set-indexer".into()).spawn(move || run_builder(&requests))
        {
            tracing::warn!(%error, "cannot start the thread that indexes sets; rules that name sets stay slower");
        }
        sender
    });
    let (reply, receiver) = channel();
    // Without the thread, `reply` is dropped.
    let _ = BUILDER.send(BuildRequest { bindings, reply });
    receiver
}

fn run_builder(requests: &Receiver<BuildRequest>) {
    crate::worker::use_main_thread_cpus();
    // On Linux this applies to the calling thread alone.
    let _ = rustix::process::nice(BUILDER_NICE_INCREMENT);
    let mut cache = IndexCache { indexes: Vec::new(), max_size_bytes: MAX_TOTAL_INDEX_BYTES };
    loop {
        let request = requests.recv_timeout(RELEASE_INTERVAL);
        cache.release_unused_indexes();
        match request {
            Ok(BuildRequest { bindings, reply }) => drop(cache.find_or_build(&bindings).map(|index| reply.send(index))),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// Shares indexes between VMs. It holds the last reference to each, so no worker frees one.
struct IndexCache {
    indexes: Vec<Arc<SetIndex>>,
    max_size_bytes: usize,
}

impl IndexCache {
    fn release_unused_indexes(&mut self) {
        self.indexes.retain(|index| Arc::strong_count(index) > 1);
    }

    /// Returns `None` if a new index would exceed `max_size_bytes`.
    fn find_or_build(&mut self, bindings: &SetBindings) -> Option<Arc<SetIndex>> {
        if let Some(index) = self.indexes.iter().rfind(|index| index.adopt_bindings(bindings)) {
            return Some(index.clone());
        }
        let free_bytes = self.max_size_bytes - self.indexes.iter().map(|index| index.get_size_bytes()).sum::<usize>();
        let index = (SetIndex::estimate_size_bytes(bindings) <= free_bytes).then(|| SetIndex::build(bindings));
        let Some(index) = index.filter(|index| index.get_size_bytes() <= free_bytes) else {
            tracing::debug!(free_bytes, member_count = bindings.count_members(), "no memory is left for a set index");
            return None;
        };
        self.indexes.push(Arc::new(index));
        self.indexes.last().cloned()
    }
}

#[cfg(test)]
mod tests {
    use epochwall_address_set::AddressSet;
    use epochwall_policy::Reference;

    use super::*;

    #[test]
    fn indexes_are_shared_and_limited_in_size() {
        let [first, second] = ["10.0.0.1/32", "10.0.0.2/32"].map(|member| {
            SetBindings::from_iter([(
                Reference::Group("web".parse().unwrap()),
                AddressSet::from_prefixes(&[member.parse().unwrap()]),
            )])
        });
        let mut cache = IndexCache { indexes: Vec::new(), max_size_bytes: SetIndex::build(&first).get_size_bytes() };
        let index = cache.find_or_build(&first).unwrap();
        assert!(Arc::ptr_eq(&index, &cache.find_or_build(&first.iter().cloned().collect()).unwrap()));
        cache.release_unused_indexes();
        assert!(cache.find_or_build(&second).is_none());
        drop(index);
        cache.release_unused_indexes();
        assert!(cache.find_or_build(&second).is_some());
    }
}
