//! A store node that meets an entry of a later release.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use epochwall_authority::{Authority, CertificateRequest};
use epochwall_clock::read_lease_clock;
use epochwall_consensus::{ConsensusConfig, create_cluster};
use epochwall_lease::{FencerConfig, Renewer, RenewerAction};
use epochwall_protocol::{Location, Revision, SessionId};
use epochwall_store::{Store, StoreConfig, create_tables};
use epochwall_transport::{Endpoint, Role};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use crate::addresses::allocate_listen_address;

#[path = "integration/addresses.rs"]
mod addresses;

/// Turns a hang into a failure.
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

async fn start_store(directory: &Path) -> (Store, SocketAddr) {
    let request = CertificateRequest::new(Role::Store, "store-0".parse().unwrap());
    let endpoint =
        Endpoint::new(&Authority::create(directory).unwrap().issue_files(&request, directory).unwrap()).unwrap();
    let mut listener = endpoint.listen(allocate_listen_address(), &Store::list_services()).await.unwrap();
    let (listen_address, id) = (listener.get_local_address(), endpoint.get_identity().id);
    let (address, tables) = (listen_address.to_string(), create_tables(Duration::from_millis(500)));
    let consensus = ConsensusConfig {
        runtime_directory: Some(directory.join("runtime")),
        ..ConsensusConfig::new(directory.join("data"))
    };
    let voters = [(id.clone(), address.clone())];
    create_cluster(&consensus.data_directory, tables.history, &id, &voters, |writer| tables.write_snapshot(writer))
        .unwrap();
    let config = StoreConfig {
        consensus,
        fencer: FencerConfig::default(),
        relay_capacity: 1,
        location: Location { address: address.clone(), failure_domain: "rack-0".to_owned(), zone: None },
        listen_address,
        api_url: "https://store-0.invalid".to_owned(),
        store_addresses: vec![address],
    };
    let store = Store::start(config, endpoint).await.unwrap();
    let accepting_store = store.clone();
    tokio::spawn(async move {
        loop {
            accepting_store.accept_link(listener.accept().await);
        }
    });
    (store, listen_address)
}

/// Returns once the node's witness has approved a new request.
async fn obtain_lease(store: &Store, witness_address: SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    loop {
        sleep(POLL_INTERVAL).await;
        let renewer = store.read_state(|state| {
            let terms = state.leases.get_session_terms(0, SessionId(1))?;
            let mut renewer = Renewer::new(terms, state.leases.get_witness_view());
            renewer.set_era(state.lineage.get_era());
            Some(renewer)
        });
        let Some(mut renewer) = renewer.flatten() else { continue };
        renewer.handle_timeout(Revision::ZERO, read_lease_clock());
        while let Some(RenewerAction::Send { datagram, .. }) = renewer.poll_action() {
            socket.send_to(&datagram, witness_address).await.unwrap();
        }
        let mut reply = [0; 512];
        while let Ok(length) = timeout(POLL_INTERVAL, socket.recv(&mut reply)).await {
            renewer.handle_datagram(&reply[..length.unwrap()], read_lease_clock());
        }
        if matches!(renewer.poll_action(), Some(RenewerAction::ExtendLease(_))) {
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn undecodable_entry_stops_the_replica_and_not_the_witness() {
    let directory = tempfile::tempdir().unwrap();
    let (store, address) = start_store(directory.path()).await;
    timeout(TIMEOUT, obtain_lease(&store, address)).await.unwrap();
    assert!(store.is_ready());

    // The format's tag, and feature level 127.
    store.get_consensus().propose_detached(vec![0x82, 0x7f].into());
    timeout(TIMEOUT, store.get_consensus().wait_for_failure()).await.unwrap();
    assert!(!store.is_ready());
    assert!(store.read_leader(|_, _, _| ()).is_err());
    assert!(timeout(POLL_INTERVAL, store.wait_for_failure()).await.is_err(), "the process would exit");
    timeout(TIMEOUT, obtain_lease(&store, address)).await.unwrap();
}
