use std::sync::Arc;

use az::Az;
use epochwall_authority::{Authority, CertificateRequest};
use rand::prelude::*;
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::server::ServerConfig;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{SupportedCipherSuite, Tls13CipherSuite};

use super::*;
use crate::credentials::read_certificates;

/// A session with the bytes that it has sent and its peer has not read, and the plaintext that it has received.
struct Peer {
    session: Session,
    output: Vec<u8>,
    plaintext: Vec<u8>,
}

impl Peer {
    fn new(side: Side) -> Self {
        Self { session: Session::new(side), output: Vec::new(), plaintext: Vec::new() }
    }

    fn read_from(&mut self, other: &mut Self, limit_bytes: usize) -> Result<(), TransportError> {
        let mut input: Vec<u8> = other.output.drain(..limit_bytes.min(other.output.len())).collect();
        self.session.decrypt_input(&mut input, &mut self.output, &mut |plaintext| {
            self.plaintext.extend_from_slice(plaintext);
            Ok(())
        })
    }
}

/// Returns a client and a server that updates its keys every 5 records instead of every 2^24.
fn create_connected_peers(segment_bytes: usize) -> [Peer; 2] {
    let directory = tempfile::tempdir().unwrap();
    // The authority links another build of this crate, whose `Role` and `TransportConfig` have no name here.
    let request =
        CertificateRequest::new(clap::ValueEnum::from_str("store", false).unwrap(), "store-0".parse().unwrap());
    Authority::create(directory.path()).unwrap().issue_files(&request, directory.path()).unwrap();
    let config = crate::TransportConfig::from_directory(directory.path(), "store-0");
    let client_config = Arc::clone(&crate::Endpoint::new(&config).unwrap().credentials.get_loaded().client_config);
    let mut provider = CryptoProvider::clone(client_config.crypto_provider());
    let suite = provider.cipher_suites[0].tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: 5, ..suite.common };
    provider.cipher_suites =
        vec![SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite { common, ..*suite })))];
    let key = rustls::pki_types::pem::PemObject::from_pem_file(&config.key_file).unwrap();
    let key = CertifiedKey::from_der(read_certificates(&config.certificate_file).unwrap(), key, &provider).unwrap();
    let server_config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
    let name = "localhost".try_into().unwrap();
    let mut client = Peer::new(Side::Client(UnbufferedClientConnection::new(client_config, name).unwrap()));
    let mut server = Peer::new(Side::Server(UnbufferedServerConnection::new(server_config.into()).unwrap()));
    while client.session.is_handshaking() || server.session.is_handshaking() {
        client.read_from(&mut server, segment_bytes).unwrap();
        server.read_from(&mut client, segment_bytes).unwrap();
    }
    [client, server]
}

#[test]
fn streams_survive_key_updates_and_any_segmentation() {
    for seed in 0..20 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut peers = create_connected_peers(1 + seed.az::<usize>() * 20);
        let mut sent = [Vec::new(), Vec::new()];
        for _ in 0..400 {
            let index = random.random_range(0..2);
            let [peer, other] = peers.get_disjoint_mut([index, 1 - index]).unwrap();
            let length = 1 + (random.random_range(0..65_536) >> random.random_range(0..16));
            if random.random() {
                let plaintext = vec![random.random(); length];
                peer.session.encrypt_output(&plaintext, &mut peer.output).unwrap();
                sent[index].extend(plaintext);
            } else {
                peer.read_from(other, length).unwrap();
            }
        }
        let [client, server] = &mut peers;
        client.read_from(server, usize::MAX).unwrap();
        server.read_from(client, usize::MAX).unwrap();
        assert!(server.plaintext == sent[0] && client.plaintext == sent[1], "seed {seed}");
        assert_eq!(server.session.incomplete_input.capacity(), 0, "an idle session holds no buffer");
    }
}

#[test]
fn a_corrupted_record_is_an_error_and_delivers_nothing() {
    // Offsets 5 to 25 are the ciphertext and the tag.
    for offset in 5..26 {
        let [mut client, mut server] = create_connected_peers(usize::MAX);
        client.session.encrypt_output(b"data", &mut client.output).unwrap();
        client.output[offset] ^= 1;
        let outcome = server.read_from(&mut client, usize::MAX);
        assert!(matches!(outcome, Err(TransportError::Tls(rustls::Error::DecryptError))), "{outcome:?}");
        assert!(server.plaintext.is_empty());
    }
}
