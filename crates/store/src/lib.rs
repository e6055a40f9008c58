//! Runs the [store node state machine](epochwall_store_core) on Raft, sockets and threads, with a relay and a witness.

#![forbid(unsafe_code)]

mod admission;
mod bodies;
mod chunk_pacer;
mod coordinator;
mod feature_level;
mod handovers;
mod history;
mod known_keys;
mod links;
mod logged_access;
mod lost_revocations;
mod machine;
mod monitoring;
mod renewals;
mod requests;
mod shared_answers;
mod staging;
mod submission;
mod summary;
mod threads;
mod uploads;
mod voters;
mod watches;
mod workers;
mod write_holds;

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochwall_consensus::{Consensus, ConsensusConfig};
use epochwall_lease::FencerConfig;
use epochwall_policy::Id;
use epochwall_protocol::Location;
use epochwall_protocol::lineage::Continuity;
use epochwall_relay::RelayNode;
use epochwall_state::{Quota, Token, TokenRole};
pub use epochwall_store_core::admission::{Flow, WriteClass};
use epochwall_store_core::leader::LeaderConfig;
use epochwall_store_core::shard::ShardCount;
use epochwall_transport::{Endpoint, Link, Service, services};
use epochwall_witness::{WitnessConfig, WitnessNode};
use imbl::OrdMap;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

pub use self::admission::{ActiveWrite, Turn};
pub use self::history::{RestoreOptions, create_tables, read_stopped_node, read_stopped_nodes, restore_tables};
pub use self::machine::Machine;
pub use self::requests::StoreError;
pub use self::write_holds::WriteHold;

/// See journal/leader-pipeline.md.
const CORES_PER_SHARD: usize = 4;
/// Even a small machine has two, so that development clusters and checks run the code that large ones do.
const SHARD_COUNT_RANGE: RangeInclusive<usize> = 2..=4;

fn choose_shard_count(core_count: usize) -> ShardCount {
    ShardCount::from_limit((core_count / CORES_PER_SHARD).clamp(*SHARD_COUNT_RANGE.start(), *SHARD_COUNT_RANGE.end()))
}

pub struct StoreConfig {
    pub consensus: ConsensusConfig,
    pub fencer: FencerConfig,
    /// The capacity of the embedded relay.
    pub relay_capacity: u32,
    pub location: Location,
    /// The embedded witness receives datagrams here.
    pub listen_address: SocketAddr,
    pub api_url: String,
    pub store_addresses: Vec<String>,
}

#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    id: Id,
    machine: Arc<Machine>,
    consensus: Consensus<Machine>,
    relay: Arc<RelayNode>,
    witness: WitnessNode,
    registry: Mutex<Registry>,
    write_limits: submission::WriteLimits,
    write_holds: write_holds::WriteHolds,
    renewals: renewals::Renewals,
    endpoint: Endpoint,
}

impl Store {
    /// Lists the services whose links [`Self::accept_link`] takes.
    pub fn list_services() -> Vec<Service> {
        [
            epochwall_consensus::SERVICES,
            &[services::STORE, services::AGENT, services::RENEWAL, services::LOST_RENEWAL, services::REVOCATIONS],
            &[services::WITNESS_FEED],
        ]
        .concat()
    }

    pub async fn start(config: StoreConfig, endpoint: Endpoint) -> anyhow::Result<Self> {
        let relay = RelayNode::start(endpoint.clone(), config.location.clone(), config.relay_capacity)?;
        config.store_addresses.iter().for_each(|address| relay.add_store(address));
        // The store nodes of several clusters may share the default runtime directory, and their ids.
        let record_name = format!("witnesses-{}.json", config.listen_address);
        let witness_config = WitnessConfig {
            listen_address: config.listen_address,
            advertised_address: config.location.address.clone(),
            failure_domain: config.location.failure_domain,
            store_addresses: config.store_addresses.clone(),
            record_path: Some(config.consensus.get_runtime_directory().join(record_name)),
        };
        let witness = WitnessNode::start(witness_config, endpoint.clone())?;
        let shard_count = choose_shard_count(std::thread::available_parallelism().map_or(1, std::num::NonZero::get));
        let machine = Machine::new(
            LeaderConfig { fencer: config.fencer, secret: rand::random(), shard_count },
            endpoint.clone(),
        )?;
        let (address, peers, api_url) = (config.location.address, config.store_addresses, config.api_url);
        let consensus =
            Consensus::start(config.consensus, endpoint.clone(), address, peers, api_url, machine.clone()).await?;
        machine.attach_consensus(consensus.clone());
        let mut registry = Registry::with_prefix("epochwall");
        consensus.register_metrics(&mut registry);
        let store = Self(Arc::new(Shared {
            id: endpoint.get_identity().id,
            machine,
            consensus,
            relay,
            witness,
            registry: Mutex::new(registry),
            write_limits: submission::WriteLimits::default(),
            write_holds: write_holds::WriteHolds::default(),
            renewals: renewals::Renewals::new(endpoint.clone()),
            endpoint: endpoint.clone(),
        }));
        store.0.write_limits.admission.register_metrics(&mut store.0.registry.lock());
        tokio::spawn(store.clone().sample_backlog());
        tokio::spawn(store.clone().follow_raft_status());
        tokio::spawn(store.clone().raise_feature_level());
        tokio::spawn(store.clone().report_voters());
        tokio::spawn(store.clone().commit_lost_revocations());
        tokio::spawn(store.clone().withdraw_uncommitted_revocations(endpoint.clone()));
        tokio::spawn(store.clone().watch_state(endpoint));
        Ok(store)
    }

    pub fn accept_link(&self, link: Link) {
        match link.service {
            name if name == services::AGENT.name => self.0.relay.accept_link(link),
            name if [services::STORE.name, services::WITNESS_FEED.name].contains(&name) => {
                self.0.machine.accept_link(link)
            }
            name if [services::RENEWAL.name, services::LOST_RENEWAL.name].contains(&name) => {
                drop(tokio::spawn(self.clone().serve_renewals(link)))
            }
            name if name == services::REVOCATIONS.name => drop(tokio::spawn(self.clone().receive_revocations(link))),
            _ => self.0.consensus.accept_link(link),
        }
    }

    pub fn get_id(&self) -> &Id {
        &self.0.id
    }

    /// Returns whether this node is admitted, has replayed its log, stores what is committed, knows a leader, has a state that is not stopped,
    /// and has a certificate that has not expired.
    pub fn is_ready(&self) -> bool {
        let status = self.0.consensus.watch_status().borrow().clone();
        let is_stopped = self.read_state(|state| matches!(state.lineage.continuity, Continuity::Stopped(_)));
        status.is_admitted
            && status.has_caught_up
            && !status.is_lagging
            && status.leader.is_some()
            && is_stopped == Some(false)
            && !self.has_undecodable_entry()
            && !self.has_expired_certificate()
    }

    /// Established links outlast the certificate, but clients reject it.
    fn has_expired_certificate(&self) -> bool {
        let status = self.0.endpoint.get_certificate_status();
        epochwall_transport::renewal::read_unix_time() > status.expiry
    }

    /// Returns the token with `digest` as far as this node knows, which includes the log that it has yet to replay.
    /// Also returns the quota of its tenant, or else of `delegated_tenant`.
    pub fn find_token(&self, digest: &[u8; 32], delegated_tenant: Option<&Id>) -> Option<(Token, Quota)> {
        let find_in_tables = |tokens: &OrdMap<_, _>, quotas: &OrdMap<Id, Quota>| {
            let token = self.0.machine.logged_access.lock().find_token(tokens, digest).cloned()?;
            let quota = match &token.role {
                TokenRole::Tenant(tenant) => quotas.get(tenant).copied(),
                TokenRole::Delegate => delegated_tenant.and_then(|tenant| quotas.get(tenant)).copied(),
                TokenRole::Operator | TokenRole::Orchestrator => None,
            };
            Some((token, quota.unwrap_or_default()))
        };
        let access = self.0.machine.summary.read().access.clone();
        // The summary follows the state by up to one slice of entries, and is published before any of them is answered.
        match access.tokens.contains_key(digest) {
            true => find_in_tables(&access.tokens, &access.quotas),
            false => self.read_state(|state| find_in_tables(&state.tokens, &state.quotas))?,
        }
    }

    /// Returns the error after which the process should exit. An undecodable entry is none: every store node may meet it
    /// at once, a restart would meet it again, and hosts still need the node's witness.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        let error = self.0.consensus.wait_for_failure().await;
        if self.has_undecodable_entry() { std::future::pending().await } else { error }
    }

    fn has_undecodable_entry(&self) -> bool {
        self.0.machine.has_undecodable_entry.load(Ordering::Acquire)
    }

    pub fn get_consensus(&self) -> &Consensus<Machine> {
        &self.0.consensus
    }

    pub fn get_relay(&self) -> &Arc<RelayNode> {
        &self.0.relay
    }

    pub fn get_witness(&self) -> &WitnessNode {
        &self.0.witness
    }

    pub fn get_registry(&self) -> &Mutex<Registry> {
        &self.0.registry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_machine_runs_several_shards() {
        assert_eq!([1, 4, 15, 16, 64].map(|core_count| choose_shard_count(core_count).get()), [2, 2, 2, 4, 4]);
    }
}
