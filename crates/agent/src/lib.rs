//! Runs the [agent state machine](epochwall_protocol::agent) on sockets, and enforces its gates in the datapath.
//!
//! One thread handles every link, so that an update goes from the socket to the workers and back without a wake-up.

mod actions;
mod indexing;
mod lock;
mod relay_links;
mod transfer_source;
mod transfer_target;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use epochwall_datapath::{ConnectionTable, Datapath, DatapathConfig, Gate, read_clock};
use epochwall_policy::Id;
use epochwall_protocol::agent::{Agent, AgentConfig};
use epochwall_protocol::{LinkId, Time};
use epochwall_transport::{Endpoint, Listener, Sender};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::indexing::Index;

/// How long a stopping agent waits for its session to end. Otherwise the session has to expire.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

pub struct AgentNodeConfig {
    pub data_directory: PathBuf,
    pub failure_domain: String,
    pub handoff_address: String,
    pub seed_addresses: Vec<String>,
    pub datapath: DatapathConfig,
}

pub struct AgentNode {
    endpoint: Endpoint,
    datapath: Datapath,
    lock: lock::DirectoryLock,
    core: Mutex<Core>,
    deadline_changed: Notify,
    state_changed: Notify,
}

struct Core {
    agent: Agent<Index>,
    /// The open gates.
    gates: BTreeMap<Id, Gate>,
    tables: BTreeMap<Id, Arc<ConnectionTable>>,
    relay_links: BTreeMap<LinkId, relay_links::RelayLink>,
    /// The links from the sources of migrations.
    source_links: BTreeMap<LinkId, Sender>,
    /// The migrations that are staged on other hosts.
    transfers: BTreeMap<Id, transfer_source::Transfer>,
    deadline: Option<Time>,
}

impl AgentNode {
    /// `listener` accepts the [handoff](epochwall_transport::services::HANDOFF) service.
    pub fn start(config: AgentNodeConfig, endpoint: Endpoint, listener: Listener) -> anyhow::Result<Arc<Self>> {
        let lock = lock::DirectoryLock::acquire(&config.data_directory)?;
        let agent_config = AgentConfig {
            host: endpoint.get_identity().id,
            failure_domain: config.failure_domain,
            handoff_address: config.handoff_address,
            seed_addresses: config.seed_addresses,
            random_seed: rand::random(),
        };
        let agent = Agent::new(agent_config, lock.read_secrets(), read_clock());
        let (gates, tables, relay_links, source_links, transfers) = Default::default();
        let node = Arc::new(Self {
            endpoint,
            datapath: Datapath::start(&config.datapath).context("cannot start the datapath")?,
            lock,
            core: Mutex::new(Core { agent, gates, tables, relay_links, source_links, transfers, deadline: None }),
            deadline_changed: Notify::new(),
            state_changed: Notify::new(),
        });
        node.update(|_, _| ());
        tokio::spawn(node.clone().run_timer());
        tokio::spawn(node.clone().accept_sources(listener));
        Ok(node)
    }

    /// Closes every gate, and ends the session so that no change waits for this host.
    pub async fn shut_down(self: &Arc<Self>) {
        self.update(Agent::shut_down);
        let wait_for_end = self.wait_until(|agent, _| (!agent.has_session()).then_some(()));
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, wait_for_end).await.is_err() {
            tracing::warn!("the session did not end within {SHUTDOWN_TIMEOUT:?}; it will expire with its lease");
        }
    }

    pub fn get_datapath(&self) -> &Datapath {
        &self.datapath
    }

    pub fn read<T>(&self, read: impl FnOnce(&Agent<Index>, Time) -> T) -> T {
        read(&self.core.lock().agent, read_clock())
    }

    /// Evaluates `check` after each event until it returns a value.
    pub async fn wait_until<T>(&self, mut check: impl FnMut(&Agent<Index>, Time) -> Option<T>) -> T {
        loop {
            let state_changed = self.state_changed.notified();
            match self.read(&mut check) {
                Some(result) => return result,
                None => state_changed.await,
            }
        }
    }

    async fn run_timer(self: Arc<Self>) {
        loop {
            let deadline = self.core.lock().deadline;
            let delay = deadline.map_or(Duration::MAX, |deadline| deadline.saturating_sub(read_clock()));
            if tokio::time::timeout(delay, self.deadline_changed.notified()).await.is_err() {
                self.update(Agent::handle_timeout);
            }
        }
    }
}
