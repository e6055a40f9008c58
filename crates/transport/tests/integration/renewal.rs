//! What a renewal issuer can sign, and what a node does with a renewal.

use std::fs;
use std::time::Duration;

use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::renewal::{Chain, RenewalRequest};
use epochwall_transport::services::LOST_RENEWAL;
use epochwall_transport::{Endpoint, Role, TransportConfig, TransportError};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SanType,
};

use crate::fixture::{ANY_STORE, Fixture, SERVICE, connect_to_store};

const EXPIRY_RESOLUTION: Duration = Duration::from_millis(1100);

fn sign_renewal(store: &Endpoint, node: &Endpoint) -> anyhow::Result<Chain> {
    store.examine_renewal(&node.get_identity(), &node.create_renewal_request(true))?.1.unwrap()
}

fn issue_short_lived_files(fixture: &Fixture) -> TransportConfig {
    let request = CertificateRequest::new(Role::Agent, "host-0".parse().unwrap());
    let request = CertificateRequest { validity: Duration::from_secs(3), ..request };
    fixture.authority.issue_files(&request, fixture.directory.path()).unwrap()
}

/// Like the authorities of release 0.1, it permits no intermediate one.
fn create_constrained_fixture() -> Fixture {
    let (directory, key) = (tempfile::tempdir().unwrap(), KeyPair::generate().unwrap());
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Epochwall authority 1");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    fs::write(directory.path().join("ca.pem"), parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(directory.path().join("ca.key"), key.serialize_pem()).unwrap();
    Fixture { authority: Authority::load(directory.path()).unwrap(), directory }
}

#[tokio::test]
async fn renewal_keeps_links_and_serial_and_is_covered_by_a_revocation() {
    for fixture in [Fixture::new(), create_constrained_fixture()] {
        let (store, mut listener) = fixture.start_store(&[SERVICE]).await;
        let config = fixture.issue_files(Role::Agent, "host-0");
        let agent = Endpoint::new(&config).unwrap();
        let (old_link, mut old_peer) = (connect_to_store(&agent, &listener).await.unwrap(), listener.accept().await);
        let before = agent.get_certificate_status();
        tokio::time::sleep(EXPIRY_RESOLUTION).await;
        for node in [&agent, &store] {
            node.install_renewal(&sign_renewal(&store, node).unwrap()).unwrap();
        }
        let after = Endpoint::new(&config).unwrap().get_certificate_status();
        assert!(after.expiry > before.expiry && after == agent.get_certificate_status());
        assert_eq!((&after.serial, after.lifetime, after.issuance), (&before.serial, before.lifetime, before.issuance));
        old_link.sender.send(&7_u8);
        assert_eq!(old_peer.receiver.receive::<u8>().await.unwrap(), 7);
        let (_link, mut peer) = (connect_to_store(&agent, &listener).await.unwrap(), listener.accept().await);

        store.set_revoked_serials([before.serial].into());
        assert!(matches!(peer.receiver.receive::<u8>().await, Err(TransportError::PeerRevoked(_))));
        assert!(matches!(connect_to_store(&agent, &listener).await, Err(TransportError::CertificateRevoked)));
        // A rotated certificate replaces the renewal, and so does the original if the renewal is damaged.
        fixture.issue_files(Role::Agent, "host-0");
        connect_to_store(&agent, &listener).await.unwrap();
        fs::write(config.get_renewal_file(), "damaged").unwrap();
        connect_to_store(&Endpoint::new(&config).unwrap(), &listener).await.unwrap();
    }
}

#[test]
fn node_renews_only_its_own_valid_certificate() {
    let fixture = Fixture::new();
    let store = fixture.create_endpoint(Role::Store, "store-0");
    let agent = Endpoint::new(&issue_short_lived_files(&fixture)).unwrap();
    let other = fixture.create_endpoint(Role::Agent, "host-1");
    let error = store.examine_renewal(&agent.get_identity(), &other.create_renewal_request(true)).unwrap_err();
    assert!(error.to_string().contains("agent host-0 cannot renew the certificate"), "{error}");
    let empty = RenewalRequest { chain: Vec::new(), ..agent.create_renewal_request(true) };
    assert!(store.examine_renewal(&agent.get_identity(), &empty).is_err());
    assert!(sign_renewal(&other, &agent).unwrap_err().to_string().contains("no renewal issuer"));
    std::thread::sleep(EXPIRY_RESOLUTION);
    assert!(agent.install_renewal(&sign_renewal(&store, &other).unwrap()).is_err());
    std::thread::sleep(Duration::from_secs(3));
    assert!(sign_renewal(&store, &agent).unwrap_err().to_string().contains("expired"));
}

#[test]
fn issuer_cannot_change_a_key_an_identity_or_a_serial() {
    let fixture = Fixture::new();
    let store_config = fixture.issue_files(Role::Store, "store-0");
    let store = Endpoint::new(&store_config).unwrap();
    let blocks = pem::parse_many(fs::read(&store_config.key_file).unwrap()).unwrap();
    let issuer_key = KeyPair::from_pem(&pem::encode(&blocks[1])).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&pem::encode(&blocks[2]), issuer_key).unwrap();
    let config = fixture.issue_files(Role::Agent, "host-0");
    let agent = Endpoint::new(&config).unwrap();
    let (key, other_key) =
        (KeyPair::from_pem(&fs::read_to_string(&config.key_file).unwrap()).unwrap(), KeyPair::generate().unwrap());
    assert_ne!(key.der_bytes(), other_key.der_bytes());
    let serial = u128::from_str_radix(&agent.get_identity().serial, 16).unwrap();
    let sign_certificate = |key: &KeyPair, role: Role, serial: u128| {
        let mut parameters = CertificateParams::default();
        parameters.subject_alt_names = vec![SanType::URI(format!("epochwall://{role}/host-0").try_into().unwrap())];
        parameters.serial_number = Some(serial.to_be_bytes().to_vec().into());
        let identity = epochwall_transport::Identity { role, serial: format!("{serial:x}"), ..agent.get_identity() };
        (identity, parameters.signed_by(key, &issuer).unwrap().der().to_vec())
    };
    let is_accepted = |(identity, leaf), original: Option<&Vec<u8>>| {
        let chain = [leaf, blocks[2].contents().to_vec()].into_iter().chain(original.cloned()).collect();
        store.examine_renewal(&identity, &RenewalRequest { chain, ..agent.create_renewal_request(false) }).is_ok()
    };
    let original = Some(&agent.create_renewal_request(false).chain[0]);
    assert!(is_accepted(sign_certificate(&key, Role::Agent, serial), original));
    assert!(!is_accepted(sign_certificate(&key, Role::Agent, serial), None));
    assert!(!is_accepted(sign_certificate(&other_key, Role::Agent, serial), original));
    assert!(!is_accepted(sign_certificate(&key, Role::Store, serial), original));
    assert!(!is_accepted(sign_certificate(&key, Role::Agent, serial + 1), original));
    let own = sign_certificate(&other_key, Role::Store, serial);
    assert!(!is_accepted(own.clone(), Some(&own.1)));
}

#[tokio::test]
async fn expired_certificate_reaches_only_the_service_for_lost_renewals() {
    let fixture = Fixture::new();
    let (store, mut listener) = fixture.start_store(&[SERVICE, LOST_RENEWAL]).await;
    let agent = Endpoint::new(&issue_short_lived_files(&fixture)).unwrap();
    let other_fixture = Fixture::new();
    let foreign_config = issue_short_lived_files(&other_fixture);
    let authorities = [&fixture, &other_fixture].map(|it| fs::read(it.directory.path().join("ca.pem")).unwrap());
    fs::write(&foreign_config.ca_file, authorities.concat()).unwrap();
    let foreign_agent = Endpoint::new(&foreign_config).unwrap();
    tokio::time::sleep(Duration::from_secs(3) + EXPIRY_RESOLUTION).await;

    let address = listener.get_local_address().to_string();
    for services in [&[SERVICE][..], &[SERVICE, LOST_RENEWAL], &[LOST_RENEWAL, SERVICE]] {
        assert!(agent.connect_to_any_service(&address, services, ANY_STORE).await.is_err(), "{services:?}");
    }
    assert!(foreign_agent.connect(&address, LOST_RENEWAL, ANY_STORE).await.is_err());
    let _link = agent.connect(&address, LOST_RENEWAL, ANY_STORE).await.unwrap();
    assert_eq!(listener.accept().await.service, LOST_RENEWAL.name);
    store.set_revoked_serials([agent.get_identity().serial].into());
    let result = agent.connect(&address, LOST_RENEWAL, ANY_STORE).await;
    assert!(matches!(result, Err(TransportError::CertificateRevoked)));
}
