//! Renews the certificates of many new agents at a cluster's leader, as fast as it answers.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::renewal::RenewalReply;
use epochwall_transport::{Endpoint, Role, services};
use tokio::task::JoinSet;

const TASK_COUNT: usize = 400;

#[derive(Parser)]
struct Arguments {
    /// Directory with the cluster's ca.pem and ca.key
    authority_directory: PathBuf,
    leader_address: String,
    node_count: usize,
}

async fn renew_certificate(authority: &Authority, address: &str, index: usize) -> Result<()> {
    let directory = tempfile::tempdir_in("/dev/shm")?;
    let request = CertificateRequest::new(Role::Agent, format!("renewing-{index}").parse()?);
    let endpoint = Endpoint::new(&authority.issue_files(&request, directory.path())?)?;
    // Expiry has a resolution of one second, and a renewal must extend it.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let mut link = endpoint.connect(address, services::RENEWAL, services::ANY_RELAY).await?;
    link.sender.send(&endpoint.create_renewal_request(true));
    match link.receiver.receive().await? {
        RenewalReply::Renewed(chain) => endpoint.install_renewal(&chain)?,
        reply => bail!("expected a renewal, received {reply:?}"),
    }
    link.sender.send(&endpoint.create_renewal_request(false));
    ensure!(matches!(link.receiver.receive().await?, RenewalReply::Recorded), "the renewal was not recorded");
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Arguments { authority_directory, leader_address, node_count } = Arguments::parse();
    let (authority, start) = (Arc::new(Authority::load(&authority_directory)?), Instant::now());
    let mut tasks = JoinSet::new();
    for first_index in 0..TASK_COUNT {
        let (authority, address) = (authority.clone(), leader_address.clone());
        tasks.spawn(async move {
            for index in (first_index..node_count).step_by(TASK_COUNT) {
                renew_certificate(&authority, &address, index).await?;
            }
            anyhow::Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect::<Result<()>>()?;
    println!("{node_count} renewals in {:.0} s", start.elapsed().as_secs_f64());
    Ok(())
}
