//! Compares two ways to bring one large body to many hosts: a relay sends every copy, or one copy for each rack, which the
//! hosts pass on and verify by its digest. All links use mutual TLS on loopback, and the relay paces its own bytes.
//!
//! `cargo run --release -p epochwall-transport --example rack_copies`

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::{Endpoint, ExpectedPeer, Link, Listener, Role, Service};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;

const HOST_COUNT: usize = 475;
/// The hosts of a rack of 40 that have a policy of one VM in 32.
const RACK_HOST_COUNT: usize = 19;
/// A host passes the body to this many others.
const FAN_OUT: usize = 4;
const BODY_BYTES: usize = 570_000;
const SERVICE: Service = Service {
    name: "epochwall/example/1",
    client_roles: &[Role::Store],
    max_client_message_bytes: 64,
    max_server_message_bytes: BODY_BYTES,
};
const PEER: ExpectedPeer = ExpectedPeer::with_roles(&[Role::Store]);

/// The address of the host that has the body, with the body's digest. `None` if the body follows.
type Referral = Option<(String, Vec<u8>)>;

fn compute_digest(body: &[u8]) -> Vec<u8> {
    ring::digest::digest(&ring::digest::SHA256, body).as_ref().to_vec()
}

async fn serve_peers(mut listener: Listener, body: watch::Receiver<Option<Bytes>>) {
    loop {
        let (mut link, mut body) = (listener.accept().await, body.clone());
        tokio::spawn(async move {
            let bytes = body.wait_for(Option::is_some).await?.clone().unwrap_or_default();
            link.sender.send_bulk_encoded(bytes);
            anyhow::Ok(link.receiver.receive_encoded().await.is_err())
        });
    }
}

async fn receive_body(endpoint: Endpoint, mut relay: Link, body: watch::Sender<Option<Bytes>>) -> Result<Link> {
    let bytes = match relay.receiver.receive::<Referral>().await? {
        None => relay.receiver.receive_encoded().await?,
        Some((address, digest)) => {
            let bytes = endpoint.connect(&address, SERVICE, PEER).await?.receiver.receive_encoded().await?;
            ensure!(compute_digest(&bytes) == digest, "the body from {address} has another digest");
            bytes
        }
    };
    body.send_replace(Some(bytes));
    relay.sender.send(&());
    Ok(relay)
}

/// Returns the time until every host has confirmed the body, the CPU time for each host, and the number of copies.
async fn distribute_body(
    endpoint: &Endpoint,
    rack_host_count: usize,
    rate_gbit_s: f64,
) -> Result<(Duration, Duration, u32)> {
    let mut relay = endpoint.listen("127.0.0.1:0".parse()?, &[SERVICE]).await?;
    let (relay_address, mut hosts, mut tasks) = (relay.get_local_address().to_string(), Vec::new(), Vec::new());
    for _ in 0..HOST_COUNT {
        let listener = endpoint.listen("127.0.0.1:0".parse()?, &[SERVICE]).await?;
        let (client, server) = tokio::join!(endpoint.connect(&relay_address, SERVICE, PEER), relay.accept());
        hosts.push((listener.get_local_address().to_string(), server));
        let (sender, receiver) = watch::channel(None);
        let receipt = tokio::spawn(receive_body(endpoint.clone(), client?, sender));
        tasks.push((tokio::spawn(serve_peers(listener, receiver)), receipt));
    }
    let body = Bytes::from_iter(std::iter::repeat_with(rand::random::<u8>).take(BODY_BYTES));
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (started_at, start_cpu_time, digest) = (Instant::now(), read_cpu_time()?, compute_digest(&body));
    let (copy_duration, mut copy_count) = (Duration::from_secs_f64(8e-9 * BODY_BYTES as f64 / rate_gbit_s), 0);
    for rack in hosts.chunks(rack_host_count) {
        for (index, (_, link)) in rack.iter().enumerate() {
            let parent_address = index.checked_sub(1).map(|index| rack[index / FAN_OUT].0.clone());
            link.sender.send::<Referral>(&parent_address.map(|address| (address, digest.clone())));
        }
        copy_count += 1;
        tokio::time::sleep_until((started_at + copy_duration * copy_count).into()).await;
        rack[0].1.sender.send_bulk_encoded(body.clone());
    }
    for (_, link) in &mut hosts {
        link.receiver.receive::<()>().await?;
    }
    let result = (started_at.elapsed(), (read_cpu_time()? - start_cpu_time) / u32::try_from(HOST_COUNT)?, copy_count);
    for (server, receipt) in tasks {
        server.abort();
        receipt.await??;
    }
    Ok(result)
}

#[tokio::main]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let request = CertificateRequest::new(Role::Store, "store-0".parse()?).with_names(["127.0.0.1"]);
    let endpoint = Endpoint::new(&Authority::create(directory.path())?.issue_files(&request, directory.path())?)?;
    for rate_gbit_s in [1.0, 10.0, 25.0, f64::INFINITY] {
        for rack_host_count in [1, RACK_HOST_COUNT].repeat(3) {
            let (duration, cpu_time, copy_count) = distribute_body(&endpoint, rack_host_count, rate_gbit_s).await?;
            println!("{rate_gbit_s} Gbit/s, {copy_count} copies: {duration:.2?}, {cpu_time:.2?} of CPU time per host");
        }
    }
    Ok(())
}
