//! Fault events, and which hosts are excused from forwarding because of them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use az::Az;
use epochwall_client::Client;
use epochwall_policy::Id;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tokio::sync::SetOnce;
use tokio::task::block_in_place;
use tokio::time::{sleep, sleep_until};

use crate::cluster::{DiskSnapshot, LocalCluster, Manifest, Node, RestartDisk, Role};
use crate::swarm::{Command, FaultAction, SwarmProcess};
use crate::workload::{Disk, Event, EventKind, FaultSelector, FaultTarget, Workload};

const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Faults {
    cluster: Option<Arc<LocalCluster>>,
    swarm: Option<Arc<SwarmProcess>>,
    /// Of every node, real or simulated.
    roles: HashMap<Id, Role>,
    real_nodes: HashSet<Id>,
    /// By event id: the nodes that a fault can hit. For hosts, racks and zones, exactly those that it hits.
    candidates: HashMap<String, Vec<Id>>,
    /// By id of a kill event: the nodes that it killed.
    killed_nodes: HashMap<String, SetOnce<Vec<Id>>>,
    /// By id of a restart event with an old disk.
    snapshots: HashMap<String, SetOnce<HashMap<Id, DiskSnapshot>>>,
    state: Mutex<FaultState>,
}

#[derive(Default)]
struct FaultState {
    /// Hosts that have had a fault at any time in the run.
    faulty_hosts: HashSet<Id>,
    /// Stores and relays that have a fault now, once for each fault.
    faulty_servers: Vec<Id>,
    /// Whether more than one store or relay, or the only store, has had a fault at once in a cluster without witnesses.
    had_outage: bool,
    /// The number of each node's pauses in progress.
    pause_counts: HashMap<Id, usize>,
}

impl Faults {
    /// `faulty_names` are the hosts, racks and machines whose faults come from outside.
    pub fn new(
        workload: &Workload,
        manifest: &Manifest,
        cluster: Option<Arc<LocalCluster>>,
        swarm: Option<Arc<SwarmProcess>>,
        faulty_names: &[String],
    ) -> Result<Self> {
        let mut state = FaultState::default();
        for name in faulty_names {
            let has_name =
                |node: &&Node| [node.id.as_str(), &node.failure_domain, &node.machine].contains(&name.as_str());
            ensure!(
                manifest.nodes.iter().any(|node| has_name(&node)),
                "--faulty {name:?} is no node, rack or machine of the cluster"
            );
            state.faulty_hosts.extend(manifest.iter_nodes(Role::Agent).filter(has_name).map(|node| node.id.clone()));
        }
        let (mut candidates, mut killed_nodes, mut snapshots) = (HashMap::new(), HashMap::new(), HashMap::new());
        let mut random = ChaCha8Rng::seed_from_u64(0);
        for event in &workload.events {
            if let Some(selector) = event.kind.get_fault_selector() {
                let nodes = list_candidates(manifest, swarm.as_deref(), selector, &mut random);
                ensure!(
                    !nodes.is_empty(),
                    "event {:?}: the cluster has no {:?} {:?}",
                    event.id,
                    selector.target,
                    selector.name
                );
                candidates.insert(event.id.clone(), nodes);
            }
            match event.kind {
                EventKind::Kill { .. } => drop(killed_nodes.insert(event.id.clone(), SetOnce::new())),
                EventKind::Restart { disk: Disk::Old, .. } => drop(snapshots.insert(event.id.clone(), SetOnce::new())),
                _ => {}
            }
        }
        let mut roles: HashMap<_, _> = manifest.nodes.iter().map(|node| (node.id.clone(), node.role)).collect();
        let real_nodes = roles.keys().cloned().collect();
        for role in [Role::Agent, Role::Relay] {
            roles.extend(swarm.iter().flat_map(|swarm| swarm.list_nodes(&[role])).map(|(id, _)| (id.clone(), role)));
        }
        Ok(Self { cluster, swarm, roles, real_nodes, candidates, killed_nodes, snapshots, state: Mutex::new(state) })
    }

    pub fn is_faulty(&self, host: &Id) -> bool {
        self.state.lock().faulty_hosts.contains(host)
    }

    pub fn is_any_faulty<'a>(&self, mut hosts: impl Iterator<Item = &'a Id>) -> bool {
        let state = self.state.lock();
        !state.faulty_hosts.is_empty() && hosts.any(|host| state.faulty_hosts.contains(host))
    }

    /// Whether the faults so far go beyond those that a healthy host must forward through.
    pub fn may_drop_traffic(&self, host: &Id) -> bool {
        let state = self.state.lock();
        state.had_outage || state.faulty_hosts.contains(host)
    }

    fn get_cluster(&self) -> &LocalCluster {
        self.cluster.as_ref().expect("a workload with faults starts its own cluster")
    }

    fn iter_real_nodes<'a>(&self, nodes: &'a [Id]) -> impl Iterator<Item = &'a Id> {
        nodes.iter().filter(|id| self.real_nodes.contains(*id))
    }

    async fn apply_to_simulated_nodes(&self, action: FaultAction, nodes: &[Id]) -> Result<()> {
        let nodes = Vec::from_iter(nodes.iter().filter(|id| !self.real_nodes.contains(*id)).cloned());
        if let Some(swarm) = self.swarm.as_ref().filter(|_| !nodes.is_empty()) {
            swarm.run_command(Command::InjectFault(action, nodes)).await?;
        }
        Ok(())
    }

    /// For a restart with an old disk, copies at its snapshot time the disk of every node that its kill can hit.
    pub async fn take_snapshots(&self, workload: &Workload, event_index: usize, start_time: Instant) -> Result<()> {
        let event = &workload.events[event_index];
        if let EventKind::Restart { kill, disk: Disk::Old, snapshot_time_ms: Some(time_ms) } = &event.kind {
            sleep_until((start_time + Duration::from_millis(*time_ms)).into()).await;
            let copy_disk = |id: &Id| Ok((id.clone(), self.get_cluster().snapshot_disk(id.as_str())?));
            let snapshots =
                block_in_place(|| self.iter_real_nodes(&self.candidates[kill]).map(copy_disk).collect::<Result<_>>());
            let (snapshots, result) =
                snapshots.map_or_else(|error| (HashMap::new(), Err(error)), |snapshots| (snapshots, Ok(())));
            // Set even after a failure, so that the restart does not wait forever.
            let _ = self.snapshots[&event.id].set(snapshots);
            return result;
        }
        Ok(())
    }

    /// Returns when the fault has ended, or for a kill when the nodes have exited.
    pub async fn inject_fault(&self, event: &Event, client: &Client) -> Result<()> {
        let cluster = self.get_cluster();
        let nodes = match &event.kind {
            EventKind::Restart { kill, .. } => self.killed_nodes[kill].wait().await.clone(),
            _ => self.select_nodes(event, client).await,
        };
        eprintln!(
            "Fault {:?} at {} ms hits {} nodes: {:?}",
            event.id,
            event.time_ms,
            nodes.len(),
            &nodes[..nodes.len().min(5)]
        );
        let apply_to_nodes = |action: &dyn Fn(&str) -> Result<()>| {
            block_in_place(|| self.iter_real_nodes(&nodes).try_for_each(|id| action(id.as_str())))
                .with_context(|| format!("event {:?}", event.id))
        };
        if event.kind.get_fault_selector().is_some() {
            self.record_fault(&nodes);
        }
        match &event.kind {
            EventKind::Kill { .. } => {
                // Stopping all first makes the kill simultaneous, although each exit is awaited in turn.
                let result = (self.apply_to_simulated_nodes(FaultAction::Kill, &nodes).await)
                    .and_then(|()| apply_to_nodes(&|id| cluster.pause_node(id)))
                    .and_then(|()| apply_to_nodes(&|id| cluster.kill_node(id)));
                self.killed_nodes[&event.id].set(nodes.clone())?;
                return result;
            }
            EventKind::Pause { duration_ms, .. } => {
                nodes.iter().for_each(|id| *self.state.lock().pause_counts.entry(id.clone()).or_default() += 1);
                self.apply_to_simulated_nodes(FaultAction::Pause, &nodes).await?;
                apply_to_nodes(&|id| cluster.pause_node(id))?;
                sleep(Duration::from_millis(*duration_ms)).await;
                let end_pause = |id: &&Id| {
                    *self.state.lock().pause_counts.entry((*id).clone()).and_modify(|count| *count -= 1).or_default()
                        == 0
                };
                let resumed_nodes = Vec::from_iter(nodes.iter().filter(end_pause).cloned());
                self.iter_real_nodes(&resumed_nodes).try_for_each(|id| cluster.resume_node(id.as_str()))?;
                self.apply_to_simulated_nodes(FaultAction::Resume, &resumed_nodes).await?;
            }
            EventKind::Partition { duration_ms, direction, .. } => {
                let _partition = cluster.partition_nodes(&nodes, *direction)?;
                sleep(Duration::from_millis(*duration_ms)).await;
            }
            EventKind::Restart { disk, .. } => {
                self.apply_to_simulated_nodes(FaultAction::Restart, &nodes).await?;
                let snapshots = match self.snapshots.get(&event.id) {
                    Some(snapshots) => Some(snapshots.wait().await),
                    None => None,
                };
                apply_to_nodes(&|id| match (disk, snapshots.and_then(|snapshots| snapshots.get(id))) {
                    // An overlapping kill's restart has started the node already.
                    _ if cluster.get_pid(id)?.is_some() => Ok(()),
                    (Disk::Current, _) => cluster.restart_node(id, RestartDisk::Current),
                    (Disk::Empty, _) => cluster.restart_node(id, RestartDisk::Empty),
                    (Disk::Old, snapshot) => {
                        cluster.restart_node(id, RestartDisk::Old(snapshot.context("the disk has no snapshot")?))
                    }
                })?;
            }
            _ => unreachable!("event {:?} is not a fault", event.id),
        }
        remove_once(&mut self.state.lock().faulty_servers, &nodes);
        Ok(())
    }

    fn record_fault(&self, nodes: &[Id]) {
        let manifest = self.get_cluster().get_manifest();
        let mut state = self.state.lock();
        for id in nodes {
            match self.roles[id] {
                Role::Agent => drop(state.faulty_hosts.insert(id.clone())),
                role => {
                    let is_only_store = role == Role::Store && manifest.api.len() == 1;
                    // Dedicated witnesses carry the traffic through any outage.
                    state.had_outage |= manifest.iter_nodes(Role::Witness).next().is_none()
                        && (is_only_store || state.faulty_servers.iter().any(|other| other != id));
                    state.faulty_servers.push(id.clone());
                }
            }
        }
    }

    /// Narrows the candidates by the current leader, and for `any` to one node, without a fault if there is one.
    async fn select_nodes(&self, event: &Event, client: &Client) -> Vec<Id> {
        let selector = event.kind.get_fault_selector().expect("the event is a fault");
        let mut nodes = self.candidates[&event.id].clone();
        if matches!(selector.target, FaultTarget::Host | FaultTarget::Rack | FaultTarget::Zone)
            || !(selector.is_any() || selector.is_all())
        {
            return nodes;
        }
        if selector.target != FaultTarget::Relay {
            let leader = self.find_leader(client).await;
            nodes.retain(|id| (Some(id) == leader.as_ref()) == (selector.target == FaultTarget::StoreLeader));
        }
        if selector.is_first() {
            nodes.truncate(1);
        } else if selector.is_any() && !nodes.is_empty() {
            let offset = event.time_ms.az::<usize>() % nodes.len();
            nodes.rotate_left(offset);
            let state = self.state.lock();
            nodes.sort_by_key(|id| state.faulty_servers.contains(id));
            nodes.truncate(1);
        }
        nodes
    }

    async fn find_leader(&self, client: &Client) -> Option<Id> {
        let poll_leader = async {
            loop {
                let leader = client.get_cluster().await.ok().and_then(|cluster| cluster.leader);
                // A follower names a killed leader until it notices.
                match leader.filter(|id| self.get_cluster().get_pid(id.as_str()).is_ok_and(|pid| pid.is_some())) {
                    Some(leader) => return leader,
                    None => sleep(LEADER_POLL_INTERVAL).await,
                }
            }
        };
        tokio::time::timeout(LEADER_TIMEOUT, poll_leader).await.ok()
    }
}

/// Simulated nodes come first. A host or a rack is always real.
fn list_candidates(
    manifest: &Manifest,
    swarm: Option<&SwarmProcess>,
    selector: &FaultSelector,
    random: &mut ChaCha8Rng,
) -> Vec<Id> {
    let roles: &[Role] = match selector.target {
        FaultTarget::Host | FaultTarget::Rack => &[Role::Agent],
        FaultTarget::Zone => &[Role::Relay, Role::Agent, Role::Witness],
        FaultTarget::Relay => &[Role::Relay],
        FaultTarget::StoreLeader | FaultTarget::StoreFollower => &[Role::Store],
    };
    // Each node, with the name by which the selector means it.
    let mut nodes: Vec<(&Id, Option<&str>)> = match (swarm, selector.target) {
        (Some(swarm), FaultTarget::Zone) => swarm.list_nodes(roles),
        (Some(swarm), FaultTarget::Relay) => swarm.iter_relays().map(|it| (&it.id, Some(it.id.as_str()))).collect(),
        _ => Vec::new(),
    };
    for node in roles.iter().flat_map(|&role| manifest.iter_nodes(role)) {
        nodes.push(match selector.target {
            FaultTarget::Rack => (&node.id, Some(&node.failure_domain)),
            FaultTarget::Zone => (&node.id, node.zone.as_deref()),
            _ => (&node.id, Some(node.id.as_str())),
        });
    }
    let name = match selector.target {
        FaultTarget::Host | FaultTarget::Rack | FaultTarget::Zone if selector.is_first() => {
            nodes.first().and_then(|&(_, name)| name)
        }
        FaultTarget::Host if selector.is_any() => nodes.choose(random).and_then(|&(_, name)| name),
        FaultTarget::Rack | FaultTarget::Zone if selector.is_any() => {
            BTreeSet::from_iter(nodes.iter().filter_map(|&(_, name)| name)).into_iter().choose(random)
        }
        _ if selector.is_any() || selector.is_all() => return nodes.into_iter().map(|(id, _)| id.clone()).collect(),
        _ => Some(&*selector.name),
    };
    nodes.into_iter().filter(|&(_, other)| other.is_some() && other == name).map(|(id, _)| id.clone()).collect()
}

/// Removes one occurrence of each of `removed` from `ids`.
fn remove_once(ids: &mut Vec<Id>, removed: &[Id]) {
    for id in removed {
        if let Some(index) = ids.iter().position(|other| other == id) {
            ids.swap_remove(index);
        }
    }
}
