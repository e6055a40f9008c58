//! Chooses the nodes of a fault, and tells when they have rejoined.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, ensure};
use epochwall_client::types::{Cluster, HostState, WitnessSetState};
use epochwall_client::{create_http_client, load_tls_config};
use epochwall_harness::cluster::{Manifest, Role};
use epochwall_policy::Id;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::catalog::Scope;
use crate::history::{Effect, Time};
use crate::load::Load;

pub fn list_ids(manifest: &Manifest, role: Role) -> Vec<Id> {
    manifest.iter_nodes(role).map(|node| node.id.clone()).collect()
}

/// Returns the zone of the node `id`, in a cluster with zone witnesses.
pub fn find_witness_zone<'a>(id: &Id, manifest: &'a Manifest) -> Option<&'a str> {
    manifest.options.has_zone_witnesses.then(|| manifest.find_node(id.as_str()).ok()?.zone.as_deref())?
}

fn list_zone_nodes(member: Option<&Id>, manifest: &Manifest) -> Vec<Id> {
    let zone = member.and_then(|id| manifest.find_node(id.as_str()).ok()).map(|node| &node.zone);
    manifest.nodes.iter().filter(|node| Some(&node.zone) == zone).map(|node| node.id.clone()).collect()
}

#[derive(Clone)]
pub struct Targets {
    pub nodes: Vec<Id>,
    /// If only single links are cut, the nodes at their other ends.
    pub peers: Option<Vec<Id>>,
}

/// For the source or target of a migration, which are not yet known, returns any host.
pub fn choose_targets(scope: Scope, manifest: &Manifest, status: &Cluster, random: &mut StdRng) -> Targets {
    let [mut stores, mut relays, mut witnesses, hosts] =
        [Role::Store, Role::Relay, Role::Witness, Role::Agent].map(|role| list_ids(manifest, role));
    [&mut stores, &mut relays, &mut witnesses].into_iter().for_each(|ids| ids.shuffle(random));
    let (leader, followers): (Vec<_>, Vec<_>) =
        stores.iter().cloned().partition(|id| status.leader.as_ref() == Some(id));
    let host = hosts.choose(random).expect("a cluster has hosts");
    let rack_name = &manifest.find_node(host.as_str()).expect("the host is in the manifest").failure_domain;
    let rack = manifest.iter_nodes(Role::Agent).filter(|node| node.failure_domain == *rack_name);
    let rack: Vec<_> = rack.map(|node| node.id.clone()).collect();
    let take = |ids: &[Id], count| ids.iter().take(count).cloned().collect::<Vec<_>>();
    let take_majority = |ids: &[Id]| take(ids, ids.len() / 2 + 1);
    let cut_links = |nodes, peers| Targets { nodes, peers: Some(peers) };
    let mut own_witnesses = witnesses.clone();
    own_witnesses.retain(|id| find_witness_zone(id, manifest) == find_witness_zone(host, manifest));
    let host = vec![host.clone()];
    let nodes = match scope {
        Scope::Leader => leader,
        Scope::Follower => take(&followers, 1),
        Scope::StoreMajority => take_majority(&stores),
        Scope::AllStores => stores,
        Scope::Relay => take(&relays, 1),
        Scope::AllRelays => relays,
        Scope::StoresAndRelays => [stores, relays].concat(),
        Scope::StoresAndHost => [stores, host].concat(),
        Scope::Witness => take(&witnesses, 1),
        Scope::WitnessMajority => take_majority(&own_witnesses),
        Scope::AllWitnesses => witnesses,
        Scope::StoresAndWitness => [stores, take(&witnesses, 1)].concat(),
        Scope::StoresAndWitnessMajority => [stores, take_majority(&own_witnesses)].concat(),
        Scope::LeaderRelayAndRack => [leader, take(&relays, 1), rack].concat(),
        Scope::WitnessMajorityAndRack => [take_majority(&own_witnesses), rack].concat(),
        Scope::WitnessMinorityAndRack => [take(&own_witnesses, own_witnesses.len() / 2), rack].concat(),
        Scope::AllNodes => [stores, relays, witnesses, hosts].concat(),
        Scope::Host | Scope::Source | Scope::Target => host,
        Scope::Rack => rack,
        Scope::LeaderZone => list_zone_nodes(leader.first(), manifest),
        Scope::FollowerZone => list_zone_nodes(followers.first(), manifest),
        Scope::LeaderToFollower => return cut_links(leader, take(&followers, 1)),
        Scope::LeaderToRelay => return cut_links(leader, take(&relays, 1)),
        Scope::LeaderToRelays => return cut_links(leader, relays),
        Scope::LeaderToWitnesses => return cut_links(leader, witnesses),
        Scope::StoresToRelays => return cut_links(stores, relays),
        Scope::StoresToWitnesses => return cut_links(stores, witnesses),
        Scope::RelayToStores => return cut_links(take(&relays, 1), stores),
        Scope::RelayToHosts => return cut_links(take(&relays, 1), hosts),
        Scope::WitnessToStores => return cut_links(take(&witnesses, 1), stores),
        Scope::WitnessToHosts => return cut_links(take(&witnesses, 1), hosts),
        Scope::HostToRelay => return cut_links(host, take(&relays, 1)),
        Scope::HostToRelays => return cut_links(host, relays),
        Scope::HostToStores => return cut_links(host, stores),
        Scope::HostToWitnesses => return cut_links(host, witnesses),
        Scope::HostToRelaysAndStores => return cut_links(host, [relays, stores].concat()),
        Scope::HostToWitnessesAndStores => return cut_links(host, [witnesses, stores].concat()),
        Scope::SourceToTarget => return cut_links(host, Vec::new()),
    };
    Targets { nodes, peers: None }
}

/// What a fault of some nodes leaves running.
#[derive(Clone, Copy)]
pub struct Majorities {
    pub has_stores: bool,
    /// `None` in a cluster without witnesses.
    has_witnesses: Option<bool>,
}

impl Majorities {
    /// With zone witnesses, those of `zone` count, or without one those of the zone that has the fewest left.
    fn find_remaining(failed_nodes: &[Id], zone: Option<&str>, manifest: &Manifest) -> Self {
        let has_majority = |ids: &[Id]| 2 * ids.iter().filter(|id| !failed_nodes.contains(id)).count() > ids.len();
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for id in list_ids(manifest, Role::Witness) {
            sets.entry(find_witness_zone(&id, manifest)).or_default().push(id);
        }
        sets.retain(|other, _| zone.is_none() || *other == zone);
        Self {
            has_stores: has_majority(&list_ids(manifest, Role::Store)),
            has_witnesses: sets.values().map(|witnesses| has_majority(witnesses)).min(),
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

impl Targets {
    pub fn find_majorities(&self, manifest: &Manifest) -> Majorities {
        let failed_nodes = match &self.peers {
            None => self.nodes.clone(),
            // The hosts still reach these witnesses, but the leader cannot wait out a lease.
            Some(peers) if has_role(&self.nodes, Role::Store, manifest) => {
                list_ids(manifest, Role::Witness).into_iter().filter(|id| peers.contains(id)).collect()
            }
            Some(_) => Vec::new(),
        };
        Majorities::find_remaining(&failed_nodes, None, manifest)
    }

    /// Returns the effect of a partition that was certainly in force from `from` until `until`.
    pub fn classify_partition(&self, manifest: &Manifest, from: Time, until: Time) -> Effect {
        let is_unreachable = |id: &Id| self.peers.as_ref().map_or(!self.nodes.contains(id), |peers| peers.contains(id));
        let servers = [Role::Store, Role::Witness].map(|role| list_ids(manifest, role)).concat();
        let unreachable_servers: Vec<_> = servers.into_iter().filter(is_unreachable).collect();
        let host = manifest.iter_nodes(Role::Agent).find(|node| self.nodes.contains(&node.id));
        let zone = host.and_then(|host| find_witness_zone(&host.id, manifest));
        if !Majorities::find_remaining(&unreachable_servers, zone, manifest).can_renew_leases() {
            return Effect::Isolation { from, until };
        }
        let relays = list_ids(manifest, Role::Relay);
        let relays = if relays.is_empty() { list_ids(manifest, Role::Store) } else { relays };
        match &self.peers {
            None => Effect::Outage,
            Some(_) if !has_role(&self.nodes, Role::Agent, manifest) => Effect::Transparent,
            Some(_) if relays.iter().all(is_unreachable) => Effect::Outage,
            Some(peers) if has_role(peers, Role::Agent, manifest) => Effect::HandoffPartition,
            Some(_) => Effect::Transparent,
        }
    }
}

fn has_role(ids: &[Id], role: Role, manifest: &Manifest) -> bool {
    let ids: HashSet<_> = ids.iter().collect();
    manifest.iter_nodes(role).any(|node| ids.contains(&node.id))
}

/// Fails unless the stores have a leader.
pub async fn get_cluster_status(load: &Load) -> Result<Cluster> {
    let status = load.injector_client.get_cluster().await?;
    ensure!(status.leader.is_some(), "the stores have no leader");
    Ok(status)
}

/// Asks the agent itself if it is local, because the store's view of a host may be that of a second agent.
pub async fn check_lease(load: &Load, host: &Id) -> Result<()> {
    if let Some(agent) = load.agents.get(host) {
        ensure!(agent.get_status().await?.lease_remaining_ms > 0, "{host} has no lease");
    }
    Ok(())
}

/// Fails unless each of `nodes` serves again.
pub async fn check_rejoined(load: &Load, manifest: &Manifest, nodes: &[Id]) -> Result<()> {
    let status = get_cluster_status(load).await?;
    ensure!(status.suspension.is_none(), "the store is suspended: {}", status.suspension.unwrap_or_default());
    let hosts = load.injector_client.list_all_hosts(&Default::default()).await?;
    let live_ids: HashSet<_> = hosts.iter().filter(|host| host.state == HostState::Live).map(|host| &host.id).collect();
    let awaited_ids: HashSet<_> = nodes.iter().collect();
    for node in manifest.nodes.iter().filter(|node| awaited_ids.contains(&node.id)) {
        let (id, role) = (&node.id, node.role);
        if role == Role::Agent {
            ensure!(live_ids.contains(id), "{id} is not live");
            check_lease(load, id).await?;
            continue;
        }
        let is_relay = status.relays.iter().any(|relay| relay.id == *id && relay.is_healthy);
        ensure!(is_relay || role == Role::Witness, "{id} does not serve as a relay");
        let sets = status.lease.witness_sets.iter().filter(|set| set.state == WitnessSetState::Current);
        let is_witness = sets.flat_map(|set| &set.members).any(|member| member.id == *id && member.is_healthy);
        ensure!(is_witness || role == Role::Relay, "{id} does not serve as a witness");
        if role == Role::Store {
            let member = status.members.iter().find(|member| member.id == *id && member.is_voter);
            let url = format!("{}/readyz", member.with_context(|| format!("{id} is not a voter"))?.api_url);
            let response = create_http_client(load_tls_config(&manifest.ca_file)?).get(url.parse()?).await?;
            ensure!(response.status().is_success(), "{url} answers {}", response.status());
        }
    }
    Ok(())
}
