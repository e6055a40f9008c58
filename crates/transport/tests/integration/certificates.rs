//! The certificate command, and the use of certificates for HTTPS.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use clap::Parser;
use epochwall_authority::{Authority, CertificateCommand};
use epochwall_transport::certificates::{CertificateRequest, describe_certificates};
use epochwall_transport::{Endpoint, Role, TransportConfig, normalize_serial};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::{Duration, OffsetDateTime};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::fixture::{Fixture, run_with_timeout};

#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: CertificateCommand,
}

fn run_command(directory: &Path, arguments: &str) -> anyhow::Result<()> {
    let words = ["certificate"].into_iter().chain(arguments.split(' '));
    let words = words.chain(["--authority-directory", directory.to_str().unwrap()]);
    epochwall_authority::run_command(CommandLine::try_parse_from(words)?.command)
}

#[test]
fn the_command_issues_usable_certificates_with_private_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("new");
    run_command(path, "create-authority --validity-days 100").unwrap();
    run_command(path, "issue --role store --name a.example,::1 --name 10.0.0.1 store-0").unwrap();
    let longest_id = "a_.-".repeat(15) + "a._";
    run_command(path, &format!("issue --role agent host-0 {longest_id}")).unwrap();
    for name in ["ca", "store-0", "host-0"] {
        assert_eq!(path.join(format!("{name}.key")).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let identity = Endpoint::new(&TransportConfig::from_directory(path, &longest_id)).unwrap().get_identity();
    assert_eq!((identity.role, identity.id.as_str()), (Role::Agent, &*longest_id));
    assert_eq!(normalize_serial(&identity.serial), Some(identity.serial));

    let [authority, store] = ["ca.pem", "store-0.pem"].map(|name| describe_certificates(&path.join(name)).unwrap());
    assert!(authority[0].is_authority && !store[0].is_authority);
    assert_eq!(store[0].names, ["a.example", "::1", "10.0.0.1"]);
    assert_eq!(store[0].not_after, authority[0].not_after, "a certificate does not outlive its authority");
    assert!(store[0].not_before < OffsetDateTime::now_utc() - Duration::days(29));
}

#[test]
fn rotation_replaces_the_key_and_keeps_the_identity() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, "create-authority").unwrap();
    run_command(path, "issue --role store --name a.example,10.0.0.1 store-0").unwrap();
    let config = TransportConfig::from_directory(path, "store-0");
    let load_identity = || (Endpoint::new(&config).unwrap().get_identity(), fs::read(&config.key_file).unwrap());
    let (old, old_key) = load_identity();
    assert!(run_command(path, "rotate store-0 unknown").unwrap_err().to_string().contains("unknown.pem"));
    assert!(run_command(path, "rotate ca").unwrap_err().to_string().contains("not a certificate of node ca"));
    assert_eq!(load_identity().1, old_key);

    run_command(path, "rotate store-0").unwrap();
    let (new, new_key) = load_identity();
    assert_eq!((new.role, new.id), (old.role, old.id));
    assert!(new.serial != old.serial && new_key != old_key);
    assert_eq!(describe_certificates(&config.certificate_file).unwrap()[0].names, ["a.example", "10.0.0.1"]);
}

#[tokio::test]
async fn watching_node_reloads_each_rotation_without_a_handshake() {
    let fixture = Fixture::new();
    let endpoint = fixture.create_endpoint(Role::Agent, "host-0");
    let mut reloads = endpoint.subscribe_to_reloads();
    tokio::spawn(endpoint.clone().watch_credentials());
    for _ in 0..3 {
        let old_serial = endpoint.get_identity().serial;
        run_command(fixture.directory.path(), "rotate host-0").unwrap();
        run_with_timeout(reloads.changed()).await.unwrap();
        assert_ne!(endpoint.get_identity().serial, old_serial);
    }
}

#[test]
fn a_refused_command_changes_no_file() {
    let fixture = Fixture::new();
    let path = fixture.directory.path();
    fixture.issue_files(Role::Agent, "host-0");
    let read_files = || {
        let mut files: Vec<_> =
            fs::read_dir(path).unwrap().map(|entry| fs::read(entry.unwrap().path()).unwrap()).collect();
        files.sort();
        files
    };
    let files = read_files();
    for (arguments, expected) in [
        ("create-authority", "never overwritten"),
        ("issue --role agent --replace host-1 ca", "reserved"),
        ("issue --role agent host-1 host-0", "pass --replace"),
        ("issue --role agent --name 127.0.0.1 host-1", "only a store"),
        ("issue --role store store-0", "--name"),
        ("issue --role store --name https://a store-0", "neither a DNS name nor an IP address"),
        ("issue --role agent ../host-1", "../host-1"),
    ] {
        let message = run_command(path, arguments).unwrap_err().to_string();
        assert!(message.contains(expected), "{arguments}: {message}");
        assert_eq!(read_files(), files, "{arguments}");
    }
    run_command(path, "issue --role agent --replace host-0").unwrap();
    assert_ne!(read_files(), files);
}

#[tokio::test]
async fn only_a_store_certificate_is_valid_for_https_and_it_is_reloaded() {
    let fixture = Fixture::new();
    let issue_store = |names: &[&str]| {
        let request = CertificateRequest::new(Role::Store, "store-0".parse().unwrap()).with_names(names);
        fixture.authority.issue_files(&request, fixture.directory.path()).unwrap()
    };
    let config = issue_store(&["localhost", "127.0.0.1"]);
    let store = Endpoint::new(&config).unwrap().create_https_server_config();
    let agent = fixture.create_endpoint(Role::Agent, "localhost").create_https_server_config();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&config.ca_file).unwrap()).unwrap();
    let client = rustls::ClientConfig::builder_with_provider(store.crypto_provider().clone());
    let client = client.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let connector = TlsConnector::from(std::sync::Arc::new(client.with_no_client_auth()));
    let is_accepted = async |server: &std::sync::Arc<rustls::ServerConfig>, name: &'static str| {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let accept = TlsAcceptor::from(server.clone()).accept(server_stream);
        tokio::join!(connector.connect(name.try_into().unwrap(), client_stream), accept).0.is_ok()
    };
    assert!(!is_accepted(&agent, "localhost").await);
    assert!(is_accepted(&store, "localhost").await && is_accepted(&store, "127.0.0.1").await);
    assert!(!is_accepted(&store, "store.example").await);
    issue_store(&["store.example"]);
    assert!(is_accepted(&store, "store.example").await);
}

#[tokio::test]
async fn the_key_exchange_is_x25519_whichever_group_the_client_lists_first() {
    use rustls::HandshakeKind::{Full, FullWithHelloRetryRequest};
    use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};

    let fixture = Fixture::new();
    let request = CertificateRequest::new(Role::Store, "store-0".parse().unwrap()).with_names(["localhost"]);
    let config = fixture.authority.issue_files(&request, fixture.directory.path()).unwrap();
    let server = Endpoint::new(&config).unwrap().create_https_server_config();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&config.ca_file).unwrap()).unwrap();
    // The second list is that of 0.1.0.
    for (kx_groups, expected_kind) in
        [(vec![X25519, SECP256R1, SECP384R1], Full), (vec![SECP384R1, X25519, SECP256R1], FullWithHelloRetryRequest)]
    {
        let provider = rustls::crypto::CryptoProvider { kx_groups, ..server.crypto_provider().as_ref().clone() };
        let client = rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
        let client = client.unwrap().with_root_certificates(roots.clone()).with_no_client_auth();
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let connect =
            TlsConnector::from(std::sync::Arc::new(client)).connect("localhost".try_into().unwrap(), client_stream);
        let stream = tokio::join!(connect, TlsAcceptor::from(server.clone()).accept(server_stream)).0.unwrap();
        let (_, connection) = stream.get_ref();
        let group = connection.negotiated_key_exchange_group().map(|group| group.name());
        assert_eq!((group, connection.handshake_kind()), (Some(X25519.name()), Some(expected_kind)));
    }
}

#[test]
fn replacement_is_issued_later_than_a_certificate_from_a_fast_clock() {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::create(directory.path()).unwrap();
    let request = CertificateRequest::new(Role::Agent, "host-0".parse().unwrap());
    let path = directory.path().join("host-0.pem");
    let replace_certificate = |clock_offset| {
        let mut parameters = request.create_parameters().unwrap();
        parameters.not_before += clock_offset;
        std::fs::write(&path, parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem()).unwrap();
        let old = describe_certificates(&path).unwrap().remove(0);
        authority
            .issue_files(&request, directory.path())
            .map(|_| (old, describe_certificates(&path).unwrap().remove(0)))
    };
    let (old, new) = replace_certificate(Duration::hours(1)).unwrap();
    assert!(new.not_before > old.not_before);
    assert_eq!((new.not_after - new.not_before).whole_days(), 365 + 30);
    assert!(replace_certificate(Duration::days(40)).unwrap_err().to_string().contains("clock"));
}
