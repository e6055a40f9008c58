//! A store node: it applies the replicated log, runs the [leader state machine](epochwall_protocol::leader) while Raft
//! has elected it, and serves as a relay.

mod history;
mod leadership;
mod machine;
mod requests;
mod uploads;

use std::sync::Arc;

use epochwall_consensus::{Consensus, ConsensusConfig};
use epochwall_policy::Id;
use epochwall_protocol::Location;
use epochwall_protocol::leader::LeaderConfig;
use epochwall_protocol::lineage::Continuity;
use epochwall_relay::RelayNode;
use epochwall_transport::{Endpoint, Link, Service, services};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

pub use self::history::{RestoreOptions, create_tables, read_stopped_node, restore_tables};
pub use self::machine::Machine;
pub use self::requests::StoreError;

pub struct StoreConfig {
    pub consensus: ConsensusConfig,
    pub leader: LeaderConfig,
    pub location: Location,
    pub api_url: String,
    pub store_addresses: Vec<String>,
}

#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    id: Id,
    machine: Arc<Machine>,
    consensus: Consensus<Machine>,
    registry: Mutex<Registry>,
    admission: requests::Admission,
}

impl Store {
    /// Lists the services whose links [`Self::accept_link`] takes.
    pub fn list_services() -> Vec<Service> {
        [epochwall_consensus::SERVICES, &[services::LEADER, services::SNAPSHOT, services::AGENT]].concat()
    }

    pub async fn start(config: StoreConfig, endpoint: Endpoint) -> anyhow::Result<Self> {
        let relay = RelayNode::start(endpoint.clone(), config.location.clone(), true);
        config.store_addresses.iter().for_each(|address| relay.add_store(address));
        let machine = Arc::new(Machine::new(config.leader, relay));
        let (address, peers, api_url) = (config.location.address, config.store_addresses, config.api_url);
        let consensus =
            Consensus::start(config.consensus, endpoint.clone(), address, peers, api_url, machine.clone()).await?;
        machine.attach_consensus(consensus.clone());
        let mut registry = Registry::with_prefix("epochwall");
        consensus.register_metrics(&mut registry);
        tokio::spawn(machine.clone().follow_status(consensus.watch_status()));
        tokio::spawn(machine.clone().run_ticks(endpoint.clone()));
        Ok(Self(Arc::new(Shared {
            id: endpoint.get_identity().id,
            machine,
            consensus,
            registry: Mutex::new(registry),
            admission: requests::Admission::default(),
        })))
    }

    pub fn accept_link(&self, link: Link) {
        match link.service {
            name if name == services::AGENT.name => self.get_relay().accept_link(link),
            name if name == services::LEADER.name => drop(tokio::spawn(self.0.machine.clone().serve_relay(link))),
            name if name == services::SNAPSHOT.name => {
                let (store, is_leader) = (self.clone(), self.0.consensus.watch_status().borrow().is_leader);
                tokio::spawn(self.get_relay().clone().serve_snapshot(link, is_leader, move |_| store.get_tables()));
            }
            _ => self.0.consensus.accept_link(link),
        }
    }

    pub fn get_id(&self) -> &Id {
        &self.0.id
    }

    /// Returns whether this node is admitted, knows a leader, and has a state that is not stopped.
    pub fn is_ready(&self) -> bool {
        let status = self.0.consensus.watch_status().borrow().clone();
        let is_stopped = self.read_state(|state| matches!(state.lineage.continuity, Continuity::Stopped(_)));
        status.is_admitted && status.leader.is_some() && is_stopped == Some(false)
    }

    pub fn get_consensus(&self) -> &Consensus<Machine> {
        &self.0.consensus
    }

    pub fn get_relay(&self) -> &Arc<RelayNode> {
        &self.0.machine.relay
    }

    pub fn get_registry(&self) -> &Mutex<Registry> {
        &self.0.registry
    }
}
