//! Injects faults in two concurrent sequences: one of hosts, and one of the other nodes and of the links to them.

mod actions;
mod catalog;
mod clocks;
mod disk;
mod external;
mod nodes;
mod rollbacks;
mod stall;
mod zones;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use epochwall_harness::cluster::{DiskSnapshot, LocalCluster};
use epochwall_policy::Id;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::sync::RwLock;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use self::actions::FaultPlan;
use self::catalog::{Action, Scope};
pub use self::catalog::{FaultKind, check_zone_support, select_kinds};
pub use self::clocks::FakeClocks;
pub use self::disk::block_file_size_signal;
pub use self::external::FaultLog;
use self::nodes::Targets;
use self::rollbacks::Backup;
use self::stall::DiskStall;
use crate::history::{Fault, Promise, Record, format_time};
use crate::load::Load;

/// How long a fault lasts, in leases: too short to lose one, about one, and long enough for an expiry.
const FAULT_LEASE_COUNTS: [f64; 6] = [0.05, 0.4, 0.95, 1.3, 1.6, 2.4];
/// A fault of at least this length, if it leaves both majorities, lasts until the cluster has made progress despite it.
const MIN_PROGRESS_LEASE_COUNT: f64 = 1.6;
const MAX_STEP_DELAY_MICROSECONDS: u64 = 3000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a store goes on writing after its disk was copied, at the least.
const MIN_SNAPSHOT_AGE: Duration = Duration::from_secs(1);

struct Injector<'a> {
    cluster: &'a LocalCluster,
    load: &'a Load,
    random: StdRng,
    locks: &'a SequenceLocks,
    old_disks: HashMap<Id, DiskSnapshot>,
    /// The backup of the previous restore.
    backup: Option<Backup>,
}

#[derive(Default)]
struct SequenceLocks {
    /// Held during each fault, and exclusively during a fault of all nodes or of a zone, or a rollback of the stores.
    fault: RwLock<()>,
    /// Shared by the faults that wait for progress. A new fault, which could delay it again, first waits for them.
    progress: RwLock<()>,
}

/// Where `ptrace` is forbidden, removes the stalled disks from `kinds`, or fails if the user named them.
pub fn check_stall_support(cluster: &LocalCluster, kinds: &mut Vec<FaultKind>, are_kinds_named: bool) -> Result<()> {
    let is_stall = |kind: &FaultKind| matches!(kind.action, Action::StalledDisk | Action::StalledDiskAndFlood);
    if kinds.iter().any(is_stall)
        && let Err(error) = DiskStall::start(cluster.get_manifest().nodes[0].pid).and_then(DiskStall::end)
    {
        if are_kinds_named {
            return Err(error.context("cannot inject stalled-disk faults"));
        }
        eprintln!("warning: this run has no stalled-disk faults: {error:#}");
        kinds.retain(|kind| !is_stall(kind));
    }
    Ok(())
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
    let locks = &SequenceLocks::default();
    let run_sequence = async |index, kinds: Vec<FaultKind>| {
        let random = load.create_random("injector", index);
        let mut injector = Injector { cluster, load, random, locks, old_disks: HashMap::new(), backup: None };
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
        let _guards = match kind.scope == Scope::AllNodes || kind.scope.is_zone() || kind.action.rolls_stores_back() {
            true => (Some(self.locks.fault.write().await), None),
            false => (None, Some(self.locks.fault.read().await)),
        };
        drop(self.locks.progress.write().await);
        let status = retry_until_recovered(load, async || nodes::get_cluster_status(load).await).await?;
        let Targets { mut nodes, mut peers } = nodes::choose_targets(kind.scope, manifest, &status, &mut self.random);
        if kind.scope == Scope::HostToRelay {
            let relay = load.injector_client.get_host(&nodes[0]).await.ok().and_then(|host| host.relay);
            peers = relay.map(|relay| vec![relay]).or(peers);
        }
        let old_disk = match nodes.first().filter(|_| kind.action == Action::OldDisk) {
            Some(id) => Some(self.take_old_disk(id).await?),
            None => None,
        };
        if kind.action == Action::Duplicate {
            // Otherwise either agent may get the session.
            retry_until_recovered(load, async || nodes::check_lease(load, &nodes[0]).await).await?;
        }
        let mut reached_step = None;
        if let Some(step) = kind.step {
            let reached = timeout(load.settings.recovery_timeout, load.steps.watch_step(step)).await;
            let reached = reached_step.insert(reached.context("no migration reached this step")??);
            let is_source = kind.scope == Scope::Source || kind.scope == Scope::Relay && self.random.random();
            let host = if is_source { &reached.source } else { &reached.target };
            if kind.scope == Scope::SourceToTarget {
                nodes = vec![reached.source.clone()];
                peers = Some(vec![reached.target.clone()]);
            } else if kind.scope.has_only_hosts() {
                nodes = vec![host.clone()];
            } else if kind.scope == Scope::Relay
                && let Some(relay) = load.injector_client.get_host(host).await.ok().and_then(|host| host.relay)
            {
                nodes = vec![relay];
            }
            let delay = Duration::from_micros(self.random.random_range(0..MAX_STEP_DELAY_MICROSECONDS));
            block_in_place(|| std::thread::sleep(delay));
        }

        let majorities = Targets { nodes: nodes.clone(), peers: peers.clone() }.find_majorities(manifest);
        let lease_count = *FAULT_LEASE_COUNTS.choose(&mut self.random).expect("the list is not empty");
        let zone = nodes.first().filter(|_| kind.scope.is_zone()).and_then(|id| nodes::find_witness_zone(id, manifest));
        let zone = zone.map(str::to_owned);
        let mut plan = FaultPlan {
            name: kind.to_string(),
            action: kind.action,
            nodes,
            peers,
            majorities,
            duration: load.settings.lease.mul_f64(lease_count),
            requires_progress: lease_count >= MIN_PROGRESS_LEASE_COUNT && majorities.can_acknowledge_changes(),
            zone,
            old_disk,
            reached_step,
        };
        let start = load.recorder.read_clock();
        if kind.scope != Scope::AllNodes {
            load.add_faulty_nodes(&plan.nodes);
        }
        let result = self.run_action(&mut plan).await;
        let effect = result.as_ref().copied().unwrap_or_default();
        let FaultPlan { name, nodes, peers, .. } = plan;
        let peers = peers.unwrap_or_default();
        let mut result = result.map(drop);
        let affected_nodes = match kind.action.rolls_stores_back() {
            true => manifest.nodes.iter().map(|node| node.id.clone()).collect(),
            false => [&nodes[..], &peers].concat(),
        };
        // A host may be down because of the other sequence's fault.
        let is_awaited = |id: &Id| !peers.contains(id) || !load.agents.contains_key(id);
        let awaited_nodes: Vec<_> = affected_nodes.into_iter().filter(is_awaited).collect();
        let (end, recovery_deadline) = (load.recorder.read_clock(), Instant::now() + load.settings.recovery_timeout);
        if result.is_ok() {
            result =
                retry_until_recovered(load, async || nodes::check_rejoined(load, manifest, &awaited_nodes).await).await;
        }
        load.remove_faulty_nodes(&nodes);

        let recovered = load.recorder.read_clock();
        let suspends_leases = !majorities.can_renew_leases();
        record_fault(load, Fault { name, nodes, peers, start, end, recovered, suspends_leases, effect });
        if result.is_ok() {
            // The load's client must work off its backlog within the same timeout, although that is not timed.
            let answer = retry_until_recovered(load, async || Ok(load.client.get_cluster().await.map(drop)?));
            let timeout_error = |_| Err(anyhow!("the load's client got no answer within the recovery timeout"));
            result = timeout_at(recovery_deadline, answer).await.unwrap_or_else(timeout_error);
        }
        self.cluster.check_running().and(result)
    }

    /// Returns the copy from the node's previous fault of this kind, or else a fresh one.
    async fn take_old_disk(&mut self, id: &Id) -> Result<DiskSnapshot> {
        let copy_disk = || block_in_place(|| self.cluster.snapshot_disk(id.as_str()));
        let old_disk = self.old_disks.insert(id.clone(), copy_disk()?).map_or_else(copy_disk, Ok)?;
        sleep(MIN_SNAPSHOT_AGE).await;
        Ok(old_disk)
    }
}

/// Also prints a line to standard error.
fn record_fault(load: &Load, fault: Fault) {
    let Fault { name, nodes, start, end, recovered, .. } = &fault;
    let (duration_ms, recovery_ms) = ((end - start) / 1000, (recovered - end) / 1000);
    let names = nodes.iter().take(6).map(Id::as_str).collect::<Vec<_>>().join(" ");
    let ellipsis = if nodes.len() > 6 { " …" } else { "" };
    eprintln!("{}: {name} ({names}{ellipsis}) for {duration_ms} ms, recovery {recovery_ms} ms", format_time(*start));
    load.recorder.append(Record::Fault(fault));
}

/// Waits until each policy's latest write as of now is acknowledged, and reports a violation at the recovery timeout.
async fn wait_for_progress(load: &Load, fault_name: &str) {
    let check_progress = load.create_progress_check();
    match retry_until_recovered(load, async || check_progress()).await {
        Ok(()) => load.recorder.append(Record::Progress(load.recorder.read_clock())),
        Err(error) => load.recorder.report_violation(Promise::Progress, format!("{fault_name}: {error:#}")),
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
