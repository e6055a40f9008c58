//! Chooses the nodes of a fault, and tells when they have rejoined.

use anyhow::{Context, Result, ensure};
use epochwall_client::types::{Cluster, HostState};
use epochwall_client::{create_http_client, load_tls_config};
use epochwall_harness::cluster::{Manifest, Role};
use epochwall_policy::Id;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::catalog::Scope;
use crate::load::Load;

fn list_ids(manifest: &Manifest, role: Role) -> Vec<Id> {
    manifest.iter_nodes(role).map(|node| node.id.clone()).collect()
}

/// For the source or target of a migration, which are not yet known, returns any host.
pub fn choose_nodes(scope: Scope, manifest: &Manifest, status: &Cluster, random: &mut StdRng) -> Vec<Id> {
    let [mut stores, mut relays, hosts] = [Role::Store, Role::Relay, Role::Agent].map(|role| list_ids(manifest, role));
    let mut witnesses = status.lease.witnesses.clone();
    [&mut stores, &mut relays, &mut witnesses].into_iter().for_each(|ids| ids.shuffle(random));
    let (leader, followers): (Vec<_>, Vec<_>) =
        stores.iter().cloned().partition(|id| status.leader.as_ref() == Some(id));
    let host = hosts.choose(random).expect("a cluster has hosts");
    let rack_name = &manifest.find_node(host.as_str()).expect("the host is in the manifest").failure_domain;
    let rack = manifest.iter_nodes(Role::Agent).filter(|node| node.failure_domain == *rack_name);
    let rack: Vec<_> = rack.map(|node| node.id.clone()).collect();
    let take = |ids: &[Id], count| ids.iter().take(count).cloned().collect::<Vec<_>>();
    let take_majority = |ids: &[Id]| take(ids, ids.len() / 2 + 1);
    match scope {
        Scope::Leader => leader,
        Scope::Follower => take(&followers, 1),
        Scope::StoreMajority => take_majority(&stores),
        Scope::AllStores => stores,
        Scope::Relay => take(&relays, 1),
        Scope::AllRelays => relays,
        Scope::WitnessMajority => take_majority(&witnesses),
        Scope::StoresAndWitness => [stores, take(&witnesses, 1)].concat(),
        Scope::StoresAndWitnessMajority => [stores, take_majority(&witnesses)].concat(),
        Scope::LeaderRelayAndRack => [leader, take(&relays, 1), rack].concat(),
        Scope::WitnessMajorityAndRack => [take_majority(&witnesses), rack].concat(),
        Scope::WitnessMinorityAndRack => [take(&witnesses, witnesses.len() / 2), rack].concat(),
        Scope::AllNodes => [stores, relays, hosts].concat(),
        Scope::Host | Scope::Source | Scope::Target => vec![host.clone()],
        Scope::Rack => rack,
    }
}

/// What a fault of some nodes leaves running.
#[derive(Clone, Copy)]
pub struct Majorities {
    pub has_stores: bool,
    /// `None` in a cluster without witnesses.
    has_witnesses: Option<bool>,
}

impl Majorities {
    pub fn find_remaining(failed_nodes: &[Id], manifest: &Manifest, status: &Cluster) -> Self {
        let has_majority = |ids: &[Id]| 2 * ids.iter().filter(|id| !failed_nodes.contains(id)).count() > ids.len();
        let witnesses = &status.lease.witnesses;
        Self {
            has_stores: has_majority(&list_ids(manifest, Role::Store)),
            has_witnesses: (!witnesses.is_empty()).then(|| has_majority(witnesses)),
        }
    }

    pub fn can_renew_leases(self) -> bool {
        self.has_stores || self.has_witnesses == Some(true)
    }

    /// A silent host's session can expire only with both majorities.
    pub fn can_acknowledge_changes(self) -> bool {
        self.has_stores && self.has_witnesses != Some(false)
    }
}

/// Fails unless the stores have a leader.
pub async fn get_cluster_status(load: &Load) -> Result<Cluster> {
    let status = load.injector_client.get_cluster().await?;
    ensure!(status.leader.is_some(), "the stores have no leader");
    Ok(status)
}

/// Asks the agent itself, because the store's view of a host may be that of a second agent.
pub async fn check_lease(load: &Load, host: &Id) -> Result<()> {
    ensure!(load.agents[host].get_status().await?.lease_remaining_ms > 0, "{host} has no lease");
    Ok(())
}

/// Fails unless each of `nodes` serves again.
pub async fn check_rejoined(load: &Load, manifest: &Manifest, nodes: &[Id]) -> Result<()> {
    let status = get_cluster_status(load).await?;
    let hosts = load.injector_client.list_all_hosts(&Default::default()).await?;
    for id in nodes {
        let role = manifest.find_node(id.as_str())?.role;
        if role == Role::Agent {
            ensure!(hosts.iter().any(|host| host.id == *id && host.state == HostState::Live), "{id} is not live");
            check_lease(load, id).await?;
            continue;
        }
        let relay = status.relays.iter().find(|relay| relay.id == *id);
        ensure!(relay.is_some_and(|relay| relay.is_healthy && relay.lag.is_some()), "{id} does not serve as a relay");
        if role == Role::Store {
            let member = status.members.iter().find(|member| member.id == *id && member.is_voter);
            let url = format!("{}/readyz", member.with_context(|| format!("{id} is not a voter"))?.api_url);
            let response = create_http_client(load_tls_config(&manifest.ca_file)?).get(url.parse()?).await?;
            ensure!(response.status().is_success(), "{url} answers {}", response.status());
        }
    }
    Ok(())
}
