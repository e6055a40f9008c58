//! `certificate request` and `certificate sign`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use clap::Parser;
use epochwall_transport::certificates::describe_certificates;
use epochwall_transport::{Endpoint, Role, TransportConfig};
use rcgen::{BasicConstraints, CertificateParams, CertificateSigningRequest, IsCa, KeyPair, SanType};
use tempfile::TempDir;
use x509_parser::prelude::{FromDer, X509CertificationRequest};

use crate::{Authority, CertificateCommand, run_command};

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: CertificateCommand,
}

/// A directory with an authority, which also receives the nodes' files.
struct Fixture(TempDir);

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Authority::create(directory.path()).unwrap();
        Self(directory)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// `@` in `arguments` stands for the directory. Returns the error's text.
    fn run_command(&self, arguments: &str) -> Result<(), String> {
        let words = arguments.split(' ').map(|word| word.replace('@', self.0.path().to_str().unwrap()));
        let arguments = Arguments::try_parse_from([String::new()].into_iter().chain(words)).unwrap();
        run_command(arguments.command).map_err(|error| format!("{error:#}"))
    }

    fn create_request(&self, role: &str, id: &str) {
        self.run_command(&format!("request --role {role} --key-file @/{id}.key --request-file @/{id}.csr")).unwrap();
    }

    fn sign_requests(&self, arguments: &str) -> Result<(), String> {
        self.run_command(&format!("sign --authority-directory @ --request-directory @ {arguments}"))
    }

    fn load_endpoint(&self, id: &str) -> Endpoint {
        Endpoint::new(&TransportConfig::from_directory(self.0.path(), id)).unwrap()
    }
}

#[track_caller]
fn assert_error(result: Result<(), String>, expected: &str) {
    assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "expected {expected:?}, got {result:?}");
}

fn generate_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap()
}

fn build_request(parameters: &CertificateParams, key: &KeyPair) -> CertificateSigningRequest {
    parameters.serialize_request(key).unwrap()
}

fn encode_request(der: &[u8]) -> String {
    pem::encode(&pem::Pem::new("CERTIFICATE REQUEST", der))
}

#[test]
fn only_a_store_gets_a_renewal_issuer_and_no_request_holds_a_private_key() {
    let fixture = Fixture::new();
    for (role, options) in [("store", " --name store.example.net"), ("relay", ""), ("witness", ""), ("agent", "")] {
        fixture.create_request(role, role);
        fixture.sign_requests(&format!("--role {role}{options} {role}")).unwrap();
        let endpoint = fixture.load_endpoint(role);
        assert_eq!(endpoint.get_identity().role.to_string(), role);
        assert_eq!(endpoint.can_renew_certificates(), role == "store");
        assert_eq!(endpoint.create_renewal_request(false).chain.len(), 1);
        assert!(!fs::read_to_string(fixture.get_path(&format!("{role}.csr"))).unwrap().contains("PRIVATE"));
        let metadata = fs::metadata(fixture.get_path(&format!("{role}.key"))).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn certificate_has_nothing_of_the_request_but_its_key() {
    let (fixture, key) = (Fixture::new(), generate_key());
    let mut parameters = CertificateParams::new(["store-0.example.net".to_owned()]).unwrap();
    parameters.subject_alt_names.push(SanType::URI("epochwall://store/store-0".try_into().unwrap()));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    fs::write(fixture.get_path("host-0.csr"), build_request(&parameters, &key).pem().unwrap()).unwrap();
    fs::write(fixture.get_path("host-0.key"), key.serialize_pem()).unwrap();
    fixture.sign_requests("--role agent host-0").unwrap();
    let identity = fixture.load_endpoint("host-0").get_identity();
    assert_eq!((identity.role, identity.id.as_str()), (Role::Agent, "host-0"));
    let [description] = &describe_certificates(&fixture.get_path("host-0.pem")).unwrap()[..] else {
        panic!("expected one certificate")
    };
    assert!(!description.is_authority && description.names.is_empty(), "{description:?}");
}

#[test]
fn invalid_request_is_refused_and_no_certificate_of_the_command_is_written() {
    let (fixture, key, parameters) = (Fixture::new(), generate_key(), CertificateParams::default());
    fixture.create_request("agent", "valid");
    let der = build_request(&parameters, &key).der().to_vec();
    let replace_bytes = |old: &[u8], new: &[u8]| {
        let index = der.windows(old.len()).position(|window| window == old).unwrap();
        encode_request(&[&der[..index], new, &der[index + old.len()..]].concat())
    };
    let signed_part = X509CertificationRequest::from_der(&der).unwrap().1.certification_request_info.raw;
    // A sequence of 128 to 255 bytes that lacks the algorithm and the signature.
    let unsigned = [&[0x30, 0x81, u8::try_from(signed_part.len()).unwrap()], signed_part].concat();
    let other_curve = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let cases = [
        (String::new(), "requests is 0, and role agent needs 1"),
        (encode_request(&der).repeat(2), "requests is 2, and role agent needs 1"),
        ("\n".repeat(70_000), "exceeds 65536 bytes"),
        (encode_request(&der)[..100].to_owned(), "not PEM"),
        (key.serialize_pem(), "holds a \"PRIVATE KEY\""),
        (encode_request(&unsigned), "not a signed PKCS#10 request"),
        (encode_request(&[&der[..], &[0]].concat()), "not a signed PKCS#10 request"),
        (replace_bytes(b"rcgen", b"other"), "signature is not valid"),
        (replace_bytes(key.public_key_raw(), generate_key().public_key_raw()), "signature is not valid"),
        (build_request(&parameters, &other_curve).pem().unwrap(), "not ECDSA P-256"),
        (fs::read_to_string(fixture.get_path("valid.csr")).unwrap(), "repeats a key"),
    ];
    for (text, expected) in cases {
        fs::write(fixture.get_path("invalid.csr"), text).unwrap();
        assert_error(fixture.sign_requests("--role agent valid invalid"), expected);
    }
    assert_error(fixture.sign_requests("--role agent valid missing"), "missing.csr");
    assert_error(fixture.sign_requests("--role store --name store.example.net valid"), "role store needs 2");
    assert!(!fixture.get_path("valid.pem").exists() && !fixture.get_path("invalid.pem").exists());
}

#[test]
fn no_key_is_overwritten_and_a_replacement_needs_a_new_one() {
    let fixture = Fixture::new();
    assert_error(fixture.run_command("request --role agent --key-file @/a.key --request-file @/no/a.csr"), "a.csr");
    fixture.create_request("agent", "a");
    let key = fs::read(fixture.get_path("a.key")).unwrap();
    assert_error(fixture.run_command("request --role agent --key-file @/a.key --request-file @/b.csr"), "exists");
    assert_eq!(fs::read(fixture.get_path("a.key")).unwrap(), key);

    fixture.sign_requests("--role agent a").unwrap();
    let old_serial = fixture.load_endpoint("a").get_identity().serial;
    assert_error(fixture.sign_requests("--role agent a"), "pass --replace");
    assert_error(fixture.sign_requests("--role agent --replace a"), "has the key of");
    ["a.key", "a.csr"].iter().for_each(|name| fs::remove_file(fixture.get_path(name)).unwrap());
    fixture.create_request("agent", "a");
    fixture.sign_requests("--role agent --replace a").unwrap();
    assert_ne!(fixture.load_endpoint("a").get_identity().serial, old_serial);
}

#[test]
fn key_is_never_signed_again_after_its_certificate_is_gone() {
    for is_signed_by_release_0_4 in [false, true] {
        let fixture = Fixture::new();
        fixture.create_request("agent", "a");
        fixture.sign_requests("--role agent a").unwrap();
        if is_signed_by_release_0_4 {
            fs::remove_file(fixture.get_path("signed-keys")).unwrap();
        }
        fixture.run_command("rotate --authority-directory @ a").unwrap();
        assert_error(fixture.sign_requests("--role agent --replace a"), "has the key of an earlier certificate");
        assert_error(fixture.sign_requests("--role agent --output-directory @/new a"), "an earlier certificate");
        fs::rename(fixture.get_path("a.csr"), fixture.get_path("b.csr")).unwrap();
        assert_error(fixture.sign_requests("--role agent b"), "an earlier certificate");
        assert!(!fixture.get_path("new").exists() && !fixture.get_path("b.pem").exists());
    }
}
