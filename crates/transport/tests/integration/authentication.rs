//! Which peers are accepted: authorities, roles, ids, services, revocation and rotation.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use epochwall_transport::certificates::CertificateRequest;
use epochwall_transport::{Endpoint, ExpectedPeer, Link, Listener, Role, Service, TransportConfig, TransportError};

use crate::fixture::{ANY_STORE, Fixture, SERVICE, connect_to_store, run_with_timeout};

fn write_bundle(path: &Path, fixtures: &[&Fixture]) {
    let certificates = fixtures.iter().map(|fixture| fs::read(fixture.directory.path().join("ca.pem")).unwrap());
    fs::write(path, certificates.collect::<Vec<_>>().concat()).unwrap();
}

/// Issues a certificate of `issuer` to a node that trusts the authorities of `trusted`.
fn issue_with_bundle(issuer: &Fixture, role: Role, id: &str, trusted: &[&Fixture]) -> TransportConfig {
    let ca_file = issuer.directory.path().join(format!("{id}.bundle"));
    write_bundle(&ca_file, trusted);
    TransportConfig { ca_file, ..issuer.issue_files(role, id) }
}

/// Asserts that the next link of `listener` is from a new valid client, so that no refused one was queued.
async fn assert_next_link_is_valid(fixture: &Fixture, listener: &mut Listener) {
    let _link = connect_to_store(&fixture.create_endpoint(Role::Agent, "valid"), listener).await.unwrap();
    assert_eq!(listener.accept().await.peer.id.as_str(), "valid");
}

async fn assert_link_delivers(client: &Link, server: &mut Link) {
    client.sender.send(&5u8);
    assert_eq!(server.receiver.receive::<u8>().await.unwrap(), 5);
}

#[tokio::test]
async fn a_peer_of_another_authority_is_refused_in_both_directions() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    let (_, mut listener) = fixture.start_store(&[SERVICE]).await;
    let error = connect_to_store(&other.create_endpoint(Role::Agent, "host-0"), &listener).await.unwrap_err();
    assert!(matches!(error, TransportError::Tls(rustls::Error::InvalidCertificate(_))), "{error}");

    let trusting_client = Endpoint::new(&issue_with_bundle(&other, Role::Agent, "host-1", &[&fixture, &other]));
    let error = connect_to_store(&trusting_client.unwrap(), &listener).await.unwrap_err();
    let expected = rustls::Error::AlertReceived(rustls::AlertDescription::UnknownCA);
    assert!(matches!(&error, TransportError::Tls(actual) if *actual == expected), "{error}");
    assert_next_link_is_valid(&fixture, &mut listener).await;
}

#[tokio::test]
async fn each_service_admits_only_its_client_roles() {
    const RELAY_SERVICE: Service = Service { name: "epochwall/relay-test/1", client_roles: &[Role::Relay], ..SERVICE };
    let fixture = Fixture::new();
    let (_, mut listener) = fixture.start_store(&[SERVICE, RELAY_SERVICE]).await;
    let relay = fixture.create_endpoint(Role::Relay, "relay-0");
    assert!(matches!(connect_to_store(&relay, &listener).await, Err(TransportError::RoleRefused(_))));
    let address = listener.get_local_address().to_string();
    let next_version = Service { name: "epochwall/relay-test/2", ..RELAY_SERVICE };
    let error = relay.connect(&address, next_version, ANY_STORE).await.unwrap_err();
    assert!(error.is_service_missing(), "{error}");
    let _link = relay.connect(&address, RELAY_SERVICE, ANY_STORE).await.unwrap();
    assert_eq!(listener.accept().await.service, RELAY_SERVICE.name);
}

#[tokio::test]
async fn the_client_checks_the_role_and_id_of_the_server() {
    let fixture = Fixture::new();
    let (_, listener) = fixture.start_store(&[SERVICE]).await;
    let address = listener.get_local_address().to_string();
    let agent = fixture.create_endpoint(Role::Agent, "host-0");
    for (expected, description) in [
        (ExpectedPeer::with_roles(&[Role::Relay, Role::Agent]), "any relay or agent"),
        (ExpectedPeer::with_id(Role::Store, "store-1".parse().unwrap()), "store store-1"),
        (ExpectedPeer::with_id(Role::Agent, "store-0".parse().unwrap()), "agent store-0"),
    ] {
        let error = agent.connect(&address, SERVICE, expected).await.unwrap_err();
        assert_eq!(error.to_string(), format!("the peer is store store-0, expected {description}"));
    }
    agent.connect(&address, SERVICE, ExpectedPeer::with_id(Role::Store, "store-0".parse().unwrap())).await.unwrap();
}

#[tokio::test]
async fn revocation_closes_live_links_and_refuses_new_ones() {
    let fixture = Fixture::new();
    let (store, mut listener) = fixture.start_store(&[SERVICE]).await;
    let [revoked, other] = ["host-0", "host-1"].map(|id| fixture.create_endpoint(Role::Agent, id));
    let mut revoked_client = connect_to_store(&revoked, &listener).await.unwrap();
    let mut revoked_server = listener.accept().await;
    let other_client = connect_to_store(&other, &listener).await.unwrap();
    let mut other_server = listener.accept().await;

    revoked_client.sender.send(&"sent before the revocation");
    store.set_revoked_serials([format!("00:{}", revoked.get_identity().serial.to_uppercase())].into());
    assert!(matches!(revoked_server.receiver.receive::<String>().await, Err(TransportError::PeerRevoked(_))));
    assert!(run_with_timeout(revoked_client.receiver.receive::<()>()).await.is_err());
    assert!(matches!(connect_to_store(&revoked, &listener).await, Err(TransportError::CertificateRevoked)));
    assert_link_delivers(&other_client, &mut other_server).await;

    store.set_revoked_serials(HashSet::new());
    assert!(matches!(connect_to_store(&revoked, &listener).await, Err(TransportError::CertificateRevoked)));
    other.set_revoked_serials([store.get_identity().serial].into());
    assert!(other_client.sender.is_closed());
    assert!(matches!(connect_to_store(&other, &listener).await, Err(TransportError::PeerRevoked(_))));
}

#[tokio::test]
async fn the_authority_is_rotated_without_a_restart() {
    let (old, new) = (Fixture::new(), Fixture::new());
    let config = issue_with_bundle(&old, Role::Store, "store-0", &[&old]);
    let store = Endpoint::new(&config).unwrap();
    let mut listener = store.listen("127.0.0.1:0".parse().unwrap(), &[SERVICE]).await.unwrap();
    let [old_agent, new_agent] = [&old, &new]
        .map(|issuer| Endpoint::new(&issue_with_bundle(issuer, Role::Agent, "host-0", &[&old, &new])).unwrap());
    let first_client = connect_to_store(&old_agent, &listener).await.unwrap();
    let mut first_server = listener.accept().await;
    assert!(connect_to_store(&new_agent, &listener).await.is_err());

    write_bundle(&config.ca_file, &[&old, &new]);
    connect_to_store(&new_agent, &listener).await.unwrap();
    assert_link_delivers(&first_client, &mut first_server).await;
    let request = CertificateRequest::new(Role::Store, "store-0".parse().unwrap());
    new.authority.issue_files(&request, old.directory.path()).unwrap();
    let serial = connect_to_store(&old_agent, &listener).await.unwrap().peer.serial;
    assert_ne!(serial, first_client.peer.serial);
    assert_eq!(serial, store.get_identity().serial);

    write_bundle(&config.ca_file, &[&new]);
    assert!(connect_to_store(&old_agent, &listener).await.is_err());
    connect_to_store(&new_agent, &listener).await.unwrap();
    assert!(first_server.sender.is_closed());
}

#[tokio::test]
async fn invalid_replacements_leave_the_previous_credentials_in_use() {
    let fixture = Fixture::new();
    let (store, listener) = fixture.start_store(&[SERVICE]).await;
    let (identity, agent) = (store.get_identity(), fixture.create_endpoint(Role::Agent, "host-0"));
    let config = TransportConfig::from_directory(fixture.directory.path(), "store-0");
    let other = fixture.issue_files(Role::Store, "store-1");
    let replacements: [&dyn Fn(); 5] = [
        &|| fs::rename(&other.key_file, &config.key_file).unwrap(),
        &|| fs::rename(&other.certificate_file, &config.certificate_file).unwrap(),
        &|| drop(fixture.issue_files(Role::Relay, "store-0")),
        &|| fs::write(&config.certificate_file, "not a certificate").unwrap(),
        &|| fs::remove_file(&config.certificate_file).unwrap(),
    ];
    for replace_files in replacements {
        replace_files();
        assert_eq!(connect_to_store(&agent, &listener).await.unwrap().peer, identity);
    }
}

#[test]
fn unusable_credentials_are_reported_with_the_file_name() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    let valid = fixture.issue_files(Role::Agent, "host-0");
    let foreign = other.issue_files(Role::Agent, "host-1");
    for (config, expected) in [
        (TransportConfig { key_file: foreign.key_file, ..valid.clone() }, "host-0.pem: cannot be used with the key"),
        (TransportConfig { ca_file: foreign.ca_file, ..valid.clone() }, "host-0.pem: verification against"),
        (TransportConfig { ca_file: valid.key_file.clone(), ..valid.clone() }, "host-0.key: contains no PEM"),
        (TransportConfig::from_directory(fixture.directory.path(), "ca"), "ca.pem: invalid certificate: expected one"),
        (TransportConfig::from_directory(fixture.directory.path(), "absent"), "absent.pem: cannot read"),
    ] {
        let message = Endpoint::new(&config).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn agent_opens_links_and_runs_its_tasks_while_a_read_of_its_credentials_is_stalled() {
    let fixture = Fixture::new();
    let ((_, listener), agent) = (fixture.start_store(&[SERVICE]).await, fixture.create_endpoint(Role::Agent, "host"));
    // A reader of a FIFO blocks until a writer has closed it.
    let path = agent.get_renewal_file().to_owned();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let (finished_sender, finished) = std::sync::mpsc::channel();
    let end_stall = std::thread::spawn(move || {
        let result = finished.recv_timeout(std::time::Duration::from_secs(120));
        let _writer = fs::File::options().read(true).write(true).open(&path).unwrap();
        fs::remove_file(path).unwrap();
        result
    });
    for _ in 0..2 {
        connect_to_store(&agent, &listener).await.unwrap();
    }
    assert_eq!(agent.get_identity().role, Role::Agent);
    let _ = finished_sender.send(());
    end_stall.join().unwrap().expect("the handshakes waited for the read");
}
