//! Runs the [relay state machine](epochwall_protocol::relay) on sockets and threads, alone or inside a store node.

mod dispatch;
mod links;
mod snapshot;
mod throttle;
mod witness_client;

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use epochwall_protocol::messages::AgentToRelay;
use epochwall_protocol::relay::{Relay, RelayConfig, TICK_INTERVAL};
use epochwall_protocol::{LinkId, Location, Time};
use epochwall_transport::{Endpoint, Link, services};
use parking_lot::{Condvar, Mutex};
use tokio::runtime::Handle;
use tokio::time::MissedTickBehavior;

pub use self::links::KEEPALIVE_INTERVAL;

/// Reads the clock of relays and store nodes. It stops during a suspend, which only lengthens their waits.
pub fn read_clock() -> Time {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

pub struct RelayNode {
    endpoint: Endpoint,
    runtime: Handle,
    core: Mutex<dispatch::Core>,
    /// Reports that the next thread to lock `core` passes to the state machine.
    queued_reports: Mutex<Vec<(LinkId, AgentToRelay)>>,
    /// Wakes the threads that write to agents.
    work_available: Condvar,
    writer_count: usize,
    store_addresses: Mutex<HashSet<String>>,
    /// Held while another relay is sent a snapshot.
    snapshot_lock: tokio::sync::Mutex<()>,
}

impl RelayNode {
    /// Starts as many writer threads as the current runtime has workers.
    pub fn start(endpoint: Endpoint, location: Location, is_embedded: bool) -> Arc<Self> {
        let Location { address, failure_domain, zone } = location;
        let config = RelayConfig { nonce: rand::random(), address, failure_domain, zone, is_embedded };
        let runtime = Handle::current();
        let node = Arc::new(Self {
            endpoint,
            core: Mutex::new(dispatch::Core::new(Relay::new(config, read_clock()))),
            queued_reports: Mutex::default(),
            work_available: Condvar::new(),
            writer_count: runtime.metrics().num_workers(),
            store_addresses: Mutex::default(),
            snapshot_lock: Default::default(),
            runtime,
        });
        for _ in 0..node.writer_count {
            let node = node.clone();
            let thread = std::thread::Builder::new().name("relay-writer".into());
            thread.spawn(move || node.run_writer()).expect("cannot start a relay writer thread");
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
            tokio::spawn(self.clone().serve_agent(link));
        } else if link.service == services::SNAPSHOT.name {
            tokio::spawn(self.clone().serve_snapshot(link, |node| node.read(Relay::copy_tables)));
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
