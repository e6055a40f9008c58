//! A node never forgets a revocation.

use std::fs;
use std::time::Duration;

use epochwall_transport::{Endpoint, Role, TransportError};

use crate::fixture::{Fixture, SERVICE, connect_to_store, run_with_timeout};

#[tokio::test]
async fn a_revocation_survives_an_older_list_and_a_restart() {
    let fixture = Fixture::new();
    let (store, listener) = fixture.start_store(&[SERVICE]).await;
    let (config, serial) = (fixture.issue_files(Role::Agent, "host-0"), store.get_identity().serial);
    let agent = Endpoint::new(&config).unwrap();
    agent.set_revoked_serials(["0a".to_owned(), serial.clone()].into());
    agent.set_revoked_serials(["0a".to_owned()].into());
    assert!(matches!(connect_to_store(&agent, &listener).await, Err(TransportError::PeerRevoked(_))));

    let path = fixture.directory.path().join("host-0.pem.revoked");
    let wait_until_saved = async {
        while !fs::read_to_string(&path).is_ok_and(|text| text.contains(&serial)) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    run_with_timeout(wait_until_saved).await;
    let restarted = Endpoint::new(&config).unwrap();
    assert!(matches!(connect_to_store(&restarted, &listener).await, Err(TransportError::PeerRevoked(_))));

    fs::write(&path, "0a\ndamaged\n").unwrap();
    let error = Endpoint::new(&config).map(drop).unwrap_err().to_string();
    assert!(error.contains("host-0.pem.revoked") && error.contains("damaged"), "{error}");
}

#[tokio::test]
async fn a_provisional_revocation_can_be_withdrawn() {
    let fixture = Fixture::new();
    let (store, listener) = fixture.start_store(&[SERVICE]).await;
    let agent = fixture.create_endpoint(Role::Agent, "host-0");
    store.set_provisional_serials([agent.get_identity().serial].into());
    assert!(matches!(connect_to_store(&agent, &listener).await, Err(TransportError::CertificateRevoked)));
    store.set_provisional_serials([].into());
    connect_to_store(&agent, &listener).await.unwrap();
}

#[tokio::test]
async fn no_link_outlasts_the_revocation_of_a_rotated_certificate() {
    let fixture = Fixture::new();
    let (store, mut listener) = fixture.start_store(&[SERVICE]).await;
    let agent = fixture.create_endpoint(Role::Agent, "host-0");
    let old_link = connect_to_store(&agent, &listener).await.unwrap();
    let mut old_server_link = listener.accept().await;

    fixture.issue_files(Role::Agent, "host-0");
    let _new_link = connect_to_store(&agent, &listener).await.unwrap();
    let mut new_server_link = listener.accept().await;
    assert!(old_link.sender.is_closed());
    store.set_revoked_serials([agent.get_identity().serial].into());
    for link in [&mut old_server_link, &mut new_server_link] {
        assert!(run_with_timeout(link.receiver.receive::<()>()).await.is_err());
    }
}
