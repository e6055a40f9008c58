//! Injects faults in two concurrent sequences: one of stores and relays, and one of hosts.

mod catalog;
mod disk;
mod nodes;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use epochwall_harness::cluster::{DiskSnapshot, LocalCluster, Partition, RestartDisk, Role};
use epochwall_harness::workload::PartitionDirection;
use epochwall_policy::Id;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::sync::RwLock;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::catalog::{Action, Scope};
pub use self::catalog::{FaultKind, select_kinds};
use self::disk::damage_file;
use crate::history::{Fault, Promise, Record, format_time};
use crate::load::Load;

/// How long a fault lasts, in leases: too short to lose one, about one, and long enough for an expiry.
const FAULT_LEASE_COUNTS: [f64; 6] = [0.05, 0.4, 0.95, 1.3, 1.6, 2.4];
const MAX_STEP_DELAY_MICROSECONDS: u64 = 3000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a store goes on writing after its disk was copied, at the least.
const MIN_SNAPSHOT_AGE: Duration = Duration::from_secs(1);

struct Injector<'a> {
    cluster: &'a LocalCluster,
    load: &'a Load,
    random: StdRng,
    /// Held exclusively by a fault of all nodes.
    exclusion: &'a RwLock<()>,
    old_disks: HashMap<Id, DiskSnapshot>,
}

/// Spreads `count` faults over `duration`, and takes longer if they need it. Stops at a failure to recover.
pub async fn inject_faults(cluster: &LocalCluster, load: &Load, kinds: &[FaultKind], count: usize, duration: Duration) {
    let mut random = load.create_random("faults", 0);
    // Every kind is drawn once before any is drawn again.
    let shuffle_kinds = || {
        let mut kinds = kinds.to_vec();
        kinds.shuffle(&mut random);
        kinds
    };
    let schedule = std::iter::repeat_with(shuffle_kinds).flatten().take(count);
    let (host_faults, other_faults): (Vec<_>, Vec<_>) = schedule.partition(|kind| kind.scope.has_only_hosts());
    let exclusion = &RwLock::default();
    let run_sequence = async |index, kinds: Vec<FaultKind>| {
        let random = load.create_random("injector", index);
        let mut injector = Injector { cluster, load, random, exclusion, old_disks: HashMap::new() };
        let start = Instant::now();
        for (fault_index, kind) in kinds.iter().enumerate() {
            sleep_until(start + duration.mul_f64((fault_index as f64 + 0.5) / kinds.len() as f64)).await;
            if let Err(error) = injector.run_fault(*kind).await {
                eprintln!("{}: {kind}: {error:#}", format_time(load.recorder.read_clock()));
                return load.recorder.report_violation(Promise::Recovery, format!("{kind}: {error:#}"));
            }
        }
        sleep_until(start + duration).await;
    };
    tokio::join!(run_sequence(0, host_faults), run_sequence(1, other_faults));
}

impl Injector<'_> {
    async fn run_fault(&mut self, kind: FaultKind) -> Result<()> {
        let (load, manifest) = (self.load, self.cluster.get_manifest());
        let _guards = match kind.scope {
            Scope::AllNodes => (Some(self.exclusion.write().await), None),
            _ => (None, Some(self.exclusion.read().await)),
        };
        let get_status = async || {
            let status = load.client.get_cluster().await?;
            ensure!(status.leader.is_some(), "the stores have no leader");
            Ok(status)
        };
        let status = retry_until_recovered(load, get_status).await?;
        let mut nodes = nodes::choose_nodes(kind.scope, manifest, &status, &mut self.random);
        let old_disk = match nodes.first().filter(|_| kind.action == Action::OldDisk) {
            Some(id) => Some(self.take_old_disk(id).await?),
            None => None,
        };
        let mut reached_step = None;
        if let Some(step) = kind.step {
            let reached = timeout(load.settings.recovery_timeout, load.steps.watch_step(step)).await;
            let reached = reached_step.insert(reached.context("no migration reached this step")??);
            let is_source = kind.scope == Scope::Source || kind.scope == Scope::Relay && self.random.random();
            let host = if is_source { &reached.source } else { &reached.target };
            if kind.scope.has_only_hosts() {
                nodes = vec![host.clone()];
            } else if kind.scope == Scope::Relay
                && let Some(relay) = load.client.get_host(host).await.ok().and_then(|host| host.relay)
            {
                nodes = vec![relay];
            }
            let delay = Duration::from_micros(self.random.random_range(0..MAX_STEP_DELAY_MICROSECONDS));
            block_in_place(|| std::thread::sleep(delay));
        }

        let start = load.recorder.read_clock();
        load.faulty_hosts.lock().extend(nodes.iter().filter(|_| kind.scope != Scope::AllNodes).cloned());
        let partition = block_in_place(|| self.start_fault(kind.action, &nodes));
        drop(reached_step);
        if kind.action == Action::Transfer {
            // A transfer may fail, and must be harmless either way.
            let _ = load.client.transfer_leadership(&nodes[0]).await;
        }
        let lease_count = FAULT_LEASE_COUNTS.choose(&mut self.random).expect("the list is not empty");
        sleep(load.settings.lease.mul_f64(*lease_count)).await;
        let mut result =
            block_in_place(|| self.end_fault(kind.action, &nodes, old_disk.as_ref()).and(partition.map(drop)));
        let end = load.recorder.read_clock();
        if result.is_ok() {
            result = retry_until_recovered(load, async || nodes::check_rejoined(load, manifest, &nodes).await).await;
        }
        load.faulty_hosts.lock().retain(|id| !nodes.contains(id));

        let (name, recovered) = (kind.to_string(), load.recorder.read_clock());
        let (duration_ms, recovery_ms) = ((end - start) / 1000, (recovered - end) / 1000);
        let names = nodes.iter().take(6).map(Id::as_str).collect::<Vec<_>>().join(" ");
        let ellipsis = if nodes.len() > 6 { " …" } else { "" };
        eprintln!("{}: {name} ({names}{ellipsis}) for {duration_ms} ms, recovery {recovery_ms} ms", format_time(start));
        let suspends_leases = nodes::suspends_leases(&nodes, manifest, &status);
        load.recorder.append(Record::Fault(Fault { name, nodes, start, end, recovered, suspends_leases }));
        self.cluster.check_running().and(result)
    }

    /// Returns the copy from the node's previous fault of this kind, or else a fresh one.
    async fn take_old_disk(&mut self, id: &Id) -> Result<DiskSnapshot> {
        let copy_disk = || block_in_place(|| self.cluster.snapshot_disk(id.as_str()));
        let old_disk = self.old_disks.insert(id.clone(), copy_disk()?).map_or_else(copy_disk, Ok)?;
        sleep(MIN_SNAPSHOT_AGE).await;
        Ok(old_disk)
    }

    fn start_fault(&self, action: Action, nodes: &[Id]) -> Result<Option<Partition>> {
        let cluster = self.cluster;
        let apply = |method: fn(&LocalCluster, &str) -> Result<()>| {
            nodes.iter().try_for_each(|id| method(cluster, id.as_str())).map(|()| None)
        };
        match action {
            Action::Partition => cluster.partition_nodes(nodes, PartitionDirection::Both).map(Some),
            Action::PartitionInbound => cluster.partition_nodes(nodes, PartitionDirection::Inbound).map(Some),
            Action::PartitionOutbound => cluster.partition_nodes(nodes, PartitionDirection::Outbound).map(Some),
            Action::Transfer => Ok(None),
            Action::Pause => apply(LocalCluster::pause_node),
            Action::Stop => apply(LocalCluster::stop_node),
            // Pausing first makes the nodes fail at nearly the same moment.
            Action::Kill | Action::PowerLoss | Action::EmptyDisk | Action::OldDisk | Action::DamagedDisk => {
                apply(LocalCluster::pause_node).and(apply(LocalCluster::kill_node))
            }
        }
    }

    fn end_fault(&mut self, action: Action, nodes: &[Id], old_disk: Option<&DiskSnapshot>) -> Result<()> {
        let is_reboot = match action {
            Action::Partition | Action::PartitionInbound | Action::PartitionOutbound | Action::Transfer => {
                return Ok(());
            }
            Action::Pause => return nodes.iter().try_for_each(|id| self.cluster.resume_node(id.as_str())),
            Action::Kill | Action::Stop => false,
            Action::PowerLoss => true,
            Action::EmptyDisk | Action::OldDisk | Action::DamagedDisk => nodes.len() > 1 || self.random.random(),
        };
        for (index, id) in nodes.iter().map(Id::as_str).enumerate() {
            let node = self.cluster.get_manifest().find_node(id)?;
            if index == 0 && action == Action::DamagedDisk {
                damage_file(&node.data_directory, &mut self.random)?;
            }
            if is_reboot && node.role == Role::Store {
                self.cluster.clear_runtime_directory(id)?;
            }
            let disk = match (index, action, old_disk) {
                (0, Action::EmptyDisk, _) => RestartDisk::Empty,
                (0, _, Some(snapshot)) => RestartDisk::Old(snapshot),
                _ => RestartDisk::Current,
            };
            self.cluster.restart_node(id, disk)?;
        }
        Ok(())
    }
}

/// Repeats `check` until it succeeds, at most for the recovery timeout.
async fn retry_until_recovered<T>(load: &Load, check: impl AsyncFn() -> Result<T>) -> Result<T> {
    let recovery_timeout = load.settings.recovery_timeout;
    let mut last_error = anyhow!("no answer");
    let poll = async {
        loop {
            match check().await {
                Ok(value) => return value,
                Err(error) => last_error = error,
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(recovery_timeout, poll).await;
    result.map_err(|_| last_error.context(format!("no recovery within {recovery_timeout:?}")))
}
