//! Waits until a cluster serves requests and every node has joined it.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use az::Az;
use epochwall_client::Client;
use epochwall_client::local::{AGENT_SOCKET_NAME, AgentClient};
use epochwall_client::types::{HostFilter, HostState, WitnessSetState};
use epochwall_transport::Role;

use super::process::Processes;
use super::{Manifest, Node};

const BASE_TIMEOUT: Duration = Duration::from_secs(60);
const TIMEOUT_PER_NODE: Duration = Duration::from_millis(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Blocks until every store answers, every relay is connected, the witness sets are complete and every host has a lease.
/// Async code may call it too.
pub fn wait_until_ready(manifest: &Manifest) -> Result<()> {
    wait_for_processes(manifest, &mut Processes::default())
}

/// As [`wait_until_ready`], but fails as soon as one of `processes` exits.
pub(super) fn wait_for_processes(manifest: &Manifest, processes: &mut Processes) -> Result<()> {
    let timeout = BASE_TIMEOUT + TIMEOUT_PER_NODE * manifest.nodes.len().az::<u32>();
    let poll_interval = Duration::from_millis(20 + manifest.nodes.len() as u64 / 50);
    let deadline = Instant::now() + timeout;
    let poll_cluster = async {
        let create_client = |url| {
            let client = Client::new(&[url], &manifest.ca_file, &manifest.token)?;
            anyhow::Ok(client.with_timeout(REQUEST_TIMEOUT).with_connect_timeout(Duration::ZERO))
        };
        let clients = manifest.api.iter().map(create_client).collect::<Result<Vec<_>>>()?;
        loop {
            processes.check_running(&manifest.nodes)?;
            match check_readiness(manifest, processes, &clients).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(poll_interval).await,
                result => return result.with_context(|| format!("the cluster is not ready after {timeout:.0?}")),
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // The caller's thread may already be inside a runtime.
    std::thread::scope(|scope| {
        scope.spawn(move || runtime.block_on(poll_cluster)).join().expect("polling does not panic")
    })
}

async fn check_readiness(manifest: &Manifest, processes: &mut Processes, clients: &[Client]) -> Result<()> {
    // The store counts a killed agent's session as live for one more lease, so only the new process shows that it runs.
    let is_restarted =
        |node: &&Node| processes.restarted_ids.contains(&node.id) && processes.get_pid(&node.id).is_some();
    for node in manifest.iter_nodes(Role::Agent).filter(is_restarted) {
        let client = AgentClient::new(node.data_directory.join(AGENT_SOCKET_NAME));
        client.get_status().await.with_context(|| format!("the restarted agent of {} does not answer", node.id))?;
    }
    processes.restarted_ids.clear();
    let cluster = clients[0].get_cluster().await?;
    ensure!(cluster.leader.is_some(), "the stores have no leader");
    for node in manifest.nodes.iter().filter(|node| matches!(node.role, Role::Store | Role::Relay)) {
        ensure!(cluster.relays.iter().any(|relay| relay.id == node.id), "{} has not connected to the leader", node.id);
        let is_voter = cluster.members.iter().any(|member| member.id == node.id && member.is_voter);
        ensure!(is_voter || node.role == Role::Relay, "{} is not a voter", node.id);
    }
    for role in [Role::Store, Role::Witness] {
        let is_serving = |node: &&Node| {
            let sets = cluster.lease.witness_sets.iter().filter(|set| set.state == WitnessSetState::Current);
            sets.flat_map(|set| &set.members).any(|member| member.id == node.id && member.is_healthy)
        };
        if let Some(node) = manifest.iter_nodes(role).find(|node| !is_serving(node)) {
            bail!("{} is not a healthy member of a witness set", node.id);
        }
    }
    // After a restore, no host joins until the operator runs `cluster release-sessions`.
    if cluster.are_sessions_held {
        return Ok(());
    }
    // A set is announced just after the revision that is its id.
    let newest_set = cluster.lease.witness_sets.iter().map(|set| set.id).max();
    let hosts =
        clients[0].list_all_hosts(&HostFilter { state: Some(HostState::Live), ..HostFilter::default() }).await?;
    let live_ids: HashSet<_> = hosts
        .iter()
        .filter(|host| host.last_renewal_ms.is_some() && host.applied_revision > newest_set)
        .map(|host| &host.id)
        .collect();
    let missing: Vec<_> = manifest.iter_nodes(Role::Agent).filter(|node| !live_ids.contains(&node.id)).collect();
    ensure!(missing.is_empty(), "{} hosts are not live, among them {}", missing.len(), missing[0].id);
    for client in clients {
        client.get_identity().await?;
    }
    Ok(())
}
