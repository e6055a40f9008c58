//! Runs the [relay state machine](epochwall_relay_core) on sockets and threads, alone or inside a store node.

#![forbid(unsafe_code)]

mod dispatch;
mod links;
mod throttle;
mod update_encoder;
mod workers;

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use epochwall_protocol::Location;
use epochwall_relay_core::{BODY_CACHE_LIMIT_BYTES, Relay, RelayConfig};
use epochwall_transport::{Endpoint, Link, Timer, services};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use self::workers::{WORKERS_PER_READER, Worker};

pub struct RelayNode {
    endpoint: Endpoint,
    runtime: Handle,
    core: Mutex<dispatch::RelayCore>,
    timer: Timer,
    workers: Vec<Worker>,
    store_addresses: Mutex<HashSet<String>>,
}

impl RelayNode {
    /// Starts as many workers as the current runtime has. `capacity` is [`RelayConfig::capacity`].
    pub fn start(endpoint: Endpoint, location: Location, capacity: u32) -> io::Result<Arc<Self>> {
        let config = RelayConfig { location, capacity, body_cache_limit_bytes: BODY_CACHE_LIMIT_BYTES };
        let runtime = Handle::current();
        let worker_count = runtime.metrics().num_workers();
        let (workers, worker_runtimes): (Vec<_>, Vec<_>) = (0..worker_count).map(|_| Worker::new()).unzip();
        let readers =
            workers.iter().take(worker_count.div_ceil(WORKERS_PER_READER)).map(|worker| worker.runtime.clone());
        endpoint.set_service_runtimes(services::AGENT, readers.collect());
        let core = Mutex::new(dispatch::RelayCore::new(Relay::new(config), worker_count));
        let timer = Timer::new()?;
        let node = Arc::new(Self { endpoint, runtime, core, timer, workers, store_addresses: Mutex::default() });
        for (index, runtime) in worker_runtimes.into_iter().enumerate() {
            node.clone().start_worker(index, runtime);
        }
        tokio::spawn(node.clone().run_timer());
        Ok(node)
    }

    /// Keeps a link to the store node at `address` from now on.
    pub fn add_store(self: &Arc<Self>, address: &str) {
        if self.store_addresses.lock().insert(address.to_owned()) {
            self.runtime.spawn(self.clone().follow_store(address.to_owned()));
        }
    }

    /// Takes a link of the [agent](services::AGENT) service.
    pub fn accept_link(self: &Arc<Self>, link: Link) {
        self.workers[link.runtime_index].runtime.spawn(self.clone().serve_agent(link));
    }

    pub fn read<T>(&self, read: impl FnOnce(&Relay) -> T) -> T {
        read(&self.core.lock().relay)
    }

    async fn run_timer(self: Arc<Self>) {
        while self.timer.wait_for_expiry().await.is_ok() {
            self.core.lock().timer_deadline = None;
            self.update(Relay::handle_timeout);
        }
    }
}
