//! Times the primitives behind the choice of key type and cipher suite, the issuance of certificates, and handshakes.

use std::hint::black_box;
use std::time::Instant;

use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::{Endpoint, Role, services};
use ring::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::agreement::{self, EphemeralPrivateKey};
use ring::rand::SystemRandom;
use ring::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

fn time_operation<T>(name: &str, iteration_count: u32, mut operation: impl FnMut(u32) -> T) {
    let start = Instant::now();
    for index in 0..iteration_count {
        black_box(operation(index));
    }
    println!("{name}: {:.2?}", start.elapsed() / iteration_count);
}

fn main() {
    let random = SystemRandom::new();
    let message = [1; 130];

    let algorithm = &signature::ECDSA_P256_SHA256_ASN1_SIGNING;
    let document = EcdsaKeyPair::generate_pkcs8(algorithm, &random).unwrap();
    let key = EcdsaKeyPair::from_pkcs8(algorithm, document.as_ref(), &random).unwrap();
    let public_key = UnparsedPublicKey::new(&signature::ECDSA_P256_SHA256_ASN1, key.public_key());
    let signed = key.sign(&random, &message).unwrap();
    time_operation("P-256 sign", 5000, |_| key.sign(&random, &message));
    time_operation("P-256 verify", 5000, |_| public_key.verify(&message, signed.as_ref()).unwrap());

    let key = Ed25519KeyPair::from_seed_unchecked(&[3; 32]).unwrap();
    let public_key = UnparsedPublicKey::new(&signature::ED25519, key.public_key());
    let signed = key.sign(&message);
    time_operation("Ed25519 sign", 5000, |_| key.sign(&message));
    time_operation("Ed25519 verify", 5000, |_| public_key.verify(&message, signed.as_ref()).unwrap());

    for (name, group) in [("X25519", &agreement::X25519), ("P-256", &agreement::ECDH_P256)] {
        let peer_key = EphemeralPrivateKey::generate(group, &random).unwrap().compute_public_key().unwrap();
        time_operation(&format!("{name} key exchange"), 5000, |_| {
            let key = EphemeralPrivateKey::generate(group, &random).unwrap();
            black_box(key.compute_public_key().unwrap());
            agreement::agree_ephemeral(key, &agreement::UnparsedPublicKey::new(group, &peer_key), |_| ()).unwrap();
        });
    }

    for cipher in [&aead::AES_128_GCM, &aead::AES_256_GCM, &aead::CHACHA20_POLY1305] {
        let key = LessSafeKey::new(UnboundKey::new(cipher, &[5; 32][..cipher.key_len()]).unwrap());
        for length in [105, 16 << 10] {
            let mut record = vec![0; length];
            time_operation(&format!("{cipher:?} seal {length} B"), 30_000, |_| {
                key.seal_in_place_separate_tag(Nonce::assume_unique_for_key([0; 12]), Aad::from([0; 5]), &mut record)
            });
        }
    }

    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::create(directory.path()).unwrap();
    time_operation("issue and write a certificate (30,000 in all)", 30_000, |index| {
        let request = CertificateRequest::new(Role::Agent, format!("host-{index}").parse().unwrap());
        authority.issue_files(&request, directory.path()).unwrap()
    });

    let create_endpoint = |role, id: &str| {
        let request = CertificateRequest::new(role, id.parse().unwrap());
        Endpoint::new(&authority.issue_files(&request, directory.path()).unwrap()).unwrap()
    };
    let (store, agent) = (create_endpoint(Role::Store, "store-0"), create_endpoint(Role::Agent, "host-0"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut listener = runtime.block_on(store.listen("127.0.0.1:0".parse().unwrap(), &[services::AGENT])).unwrap();
    let address = listener.get_local_address().to_string();
    for name in ["original", "renewed"] {
        time_operation(&format!("both sides of a handshake with {name} certificates"), 2000, |_| {
            let link = runtime.block_on(agent.connect(&address, services::AGENT, services::ANY_RELAY)).unwrap();
            (link, runtime.block_on(listener.accept()))
        });
        // A renewal must extend the expiry, whose resolution is one second.
        std::thread::sleep(std::time::Duration::from_secs(1));
        for node in [&store, &agent] {
            let (_, renewal) = store.examine_renewal(&node.get_identity(), &node.create_renewal_request(true)).unwrap();
            node.install_renewal(&renewal.unwrap().unwrap()).unwrap();
        }
    }
}
