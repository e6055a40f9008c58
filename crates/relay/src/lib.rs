//! Runs the [relay state machine](epochwall_protocol::relay) on sockets and threads, alone or inside a store node.

mod dispatch;
mod links;
mod snapshot;
mod throttle;
mod witness_client;
mod workers;

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use epochwall_clock::read_authority_clock;
use epochwall_protocol::relay::{Relay, RelayConfig, TICK_INTERVAL};
use epochwall_protocol::{Location, Time};
use epochwall_transport::{Endpoint, Link, services};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::MissedTickBehavior;

pub use self::links::KEEPALIVE_INTERVAL;
use self::workers::{WORKERS_PER_READER, Worker};

/// Reads the clock of relays and store nodes. It starts at 0, and no time daemon can shorten a wait on it.
pub fn read_clock() -> Time {
    static START: LazyLock<Time> = LazyLock::new(read_authority_clock);
    let start = *START;
    read_authority_clock() - start
}

pub struct RelayNode {
    endpoint: Endpoint,
    runtime: Handle,
    core: Mutex<dispatch::Core>,
    workers: Vec<Worker>,
    store_addresses: Mutex<HashSet<String>>,
    snapshot_permits: tokio::sync::Semaphore,
}

impl RelayNode {
    /// Starts as many workers as the current runtime has.
    pub fn start(endpoint: Endpoint, location: Location, is_embedded: bool) -> Arc<Self> {
        let Location { address, failure_domain, zone } = location;
        let config = RelayConfig { nonce: rand::random(), address, failure_domain, zone, is_embedded };
        let runtime = Handle::current();
        let worker_count = runtime.metrics().num_workers();
        let (workers, worker_runtimes): (Vec<_>, Vec<_>) = (0..worker_count).map(|_| Worker::new()).unzip();
        let readers =
            workers.iter().take(worker_count.div_ceil(WORKERS_PER_READER)).map(|worker| worker.runtime.clone());
        endpoint.set_service_runtimes(services::AGENT, readers.collect());
        let core = Mutex::new(dispatch::Core::new(Relay::new(config, read_clock()), worker_count));
        let store_addresses = Mutex::default();
        let snapshot_permits = tokio::sync::Semaphore::new(snapshot::SNAPSHOT_LIMIT as usize);
        let node = Arc::new(Self { endpoint, runtime, core, workers, store_addresses, snapshot_permits });
        for (index, runtime) in worker_runtimes.into_iter().enumerate() {
            node.clone().start_worker(index, runtime);
        }
        tokio::spawn(node.clone().run_ticks());
        node
    }

    /// Keeps a link to the store node at `address` from now on.
    pub fn add_store(self: &Arc<Self>, address: &str) {
        if self.store_addresses.lock().insert(address.to_owned()) {
            tokio::spawn(self.clone().follow_store(address.to_owned()));
        }
    }

    /// Takes a link of the [agent](services::AGENT), [snapshot](services::SNAPSHOT) or [witness](services::WITNESS) service.
    pub fn accept_link(self: &Arc<Self>, link: Link) {
        if link.service == services::AGENT.name {
            self.workers[link.runtime_index].runtime.spawn(self.clone().serve_agent(link));
        } else if link.service == services::SNAPSHOT.name {
            tokio::spawn(self.clone().serve_snapshot(link, false, |node| node.read(Relay::copy_tables)));
        } else {
            tokio::spawn(self.clone().serve_witness_requests(link));
        }
    }

    pub fn read<T>(&self, read: impl FnOnce(&Relay) -> T) -> T {
        read(&self.core.lock().relay)
    }

    async fn run_ticks(self: Arc<Self>) {
        let mut interval = tokio::time::interval(TICK_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            self.update(Relay::tick);
        }
    }
}
