//! A cluster of one store node.

use std::time::Duration;

use epochwall_authority::{Authority, CertificateRequest};
use epochwall_consensus::{ConsensusConfig, create_cluster};
use epochwall_lease::FencerConfig;
use epochwall_policy::{Id, VmIdentity};
use epochwall_protocol::Location;
use epochwall_protocol::messages::VmSpec;
use epochwall_store::{Store, StoreConfig, create_tables};
use epochwall_transport::{Endpoint, Link, Role, Service, services};
use tempfile::TempDir;

use crate::addresses::allocate_listen_address;

/// Turns a hang into a failure.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn parse_id(text: &str) -> Id {
    text.parse().unwrap()
}

pub fn build_spec(policies: Vec<Id>) -> VmSpec {
    VmSpec { tenant: parse_id("acme"), operator_policies: Vec::new(), policies, identity: VmIdentity::default() }
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the condition did not hold within TIMEOUT");
}

pub struct Fixture {
    pub store: Store,
    address: String,
    authority: Authority,
    directory: TempDir,
}

impl Fixture {
    /// Returns once the node leads, and its own relay has reported to it.
    pub async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = Authority::create(directory.path()).unwrap();
        let endpoint = create_endpoint(&authority, &directory, Role::Store, "store-0");
        let consensus = ConsensusConfig {
            runtime_directory: Some(directory.path().join("runtime")),
            ..ConsensusConfig::new(directory.path().join("data"))
        };
        // The node's threads outlive the test, and need its runtime. The mock peers run on the test's own runtime.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let runtime = Box::leak(Box::new(runtime));
        let start = start_store(endpoint, consensus);
        let (store, address) = runtime.spawn(start).await.unwrap();
        let fixture = Self { store, address, authority, directory };
        wait_until(|| fixture.is_relay_healthy("store-0")).await;
        fixture
    }

    pub async fn connect(&self, role: Role, id: &str, service: Service) -> Link {
        let endpoint = create_endpoint(&self.authority, &self.directory, role, id);
        endpoint.connect(&self.address, service, services::ANY_RELAY).await.unwrap()
    }

    fn is_relay_healthy(&self, id: &str) -> bool {
        let relays = self.store.read_leader(|leader, _, now| leader.list_relays(now));
        relays.iter().flatten().any(|relay| relay.id.as_str() == id && relay.is_healthy)
    }

    pub fn get_revision(&self) -> u64 {
        self.store.read_state(|state| state.revision).unwrap().0
    }
}

fn create_endpoint(authority: &Authority, directory: &TempDir, role: Role, id: &str) -> Endpoint {
    let request = CertificateRequest::new(role, parse_id(id));
    let output_directory = tempfile::tempdir_in(directory).unwrap().keep();
    Endpoint::new(&authority.issue_files(&request, &output_directory).unwrap()).unwrap()
}

async fn start_store(endpoint: Endpoint, consensus: ConsensusConfig) -> (Store, String) {
    let mut listener = endpoint.listen(allocate_listen_address(), &Store::list_services()).await.unwrap();
    let (address, id) = (listener.get_local_address().to_string(), endpoint.get_identity().id);
    let (tables, voters) = (create_tables(Duration::from_secs(5)), [(id.clone(), address.clone())]);
    create_cluster(&consensus.data_directory, tables.history, &id, &voters, |writer| tables.write_snapshot(writer))
        .unwrap();
    let config = StoreConfig {
        consensus,
        fencer: FencerConfig::default(),
        relay_capacity: 100,
        listen_address: listener.get_local_address(),
        location: Location { address: address.clone(), failure_domain: "rack-0".to_owned(), zone: None },
        api_url: "https://store-0.invalid".to_owned(),
        store_addresses: vec![address.clone()],
    };
    let store = Store::start(config, endpoint).await.unwrap();
    let accepting_store = store.clone();
    tokio::spawn(async move {
        loop {
            accepting_store.accept_link(listener.accept().await);
        }
    });
    (store, address)
}
