//! The concurrent load: policy writers, VM drivers, probers and readers. They record, and judge nothing.

mod adoptions;
mod fleet;
mod floods;
mod late_attempts;
mod listings;
mod policies;
mod probation;
mod probes;
mod reads;
mod sets;
mod source_revisions;
mod steps;
mod traffic;
mod vms;
mod writes;

use std::collections::{HashMap, HashSet, VecDeque};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use az::SaturatingAs;
use epochwall_client::local::{AGENT_SOCKET_NAME, AgentClient};
use epochwall_client::{Client, ClientError};
use epochwall_harness::cluster::{Manifest, Role};
use epochwall_harness::probe::Prober;
use epochwall_policy::Id;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, RwLock, Semaphore};
use tokio::task::JoinSet;

pub use self::floods::RunningFlood;
pub use self::probes::create_prober;
pub use self::steps::{MigrationStep, ReachedStep, StepWatchers};
use crate::history::{Promise, Record, Recorder, TimerDelay};
use crate::rules::{Padding, create_id};

const VMS_PER_HOST: usize = 2;
const VMS_PER_POLICY: usize = 5;
const MIN_POLICY_COUNT: usize = 6;
/// Policies with `pass` rules, which serve only as fleet or operator policies. They follow the tenant's.
const OPERATOR_POLICY_COUNT: usize = 2;
const POLICIES_PER_SET: usize = 3;
/// The timeout of one attempt. A write is repeated under its idempotency key until it has an outcome.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Creating thousands of VMs at once would queue the first writes for minutes.
const MAX_CONCURRENT_CREATIONS: usize = 128;
const MAX_CONCURRENT_CALLS: usize = 16;
/// For the creation of the policies and sets, for the final reads, and for the deletion.
const PHASE_TIMEOUT: Duration = Duration::from_secs(120);
const TIMER_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const MIN_RECORDED_TIMER_DELAY: Duration = Duration::from_millis(100);

pub struct LoadSettings {
    pub hosts: Vec<Id>,
    pub seed: u64,
    pub lease: Duration,
    pub recovery_timeout: Duration,
    /// Whether the check started the cluster. Only then does it use the agents' Unix sockets.
    pub owns_cluster: bool,
    pub has_fleet_policies: bool,
}

pub struct Load {
    pub recorder: Recorder,
    pub client: Client,
    /// Has connections of its own, so that a recovery is not timed behind the writes that the fault has delayed.
    pub injector_client: Client,
    /// Each of these clients reaches only one store.
    pub stores: Vec<(Id, Client)>,
    pub settings: LoadSettings,
    pub steps: StepWatchers,
    /// How often the stores have been rolled back. A write holds it shared until its outcome is known.
    pub rollback_count: RwLock<u32>,
    /// The VMs on the hosts among these are probed and changed more often.
    pub faulty_nodes: parking_lot::RwLock<HashSet<Id>>,
    /// The zones that answers have named as blocking a write.
    pub blocked_zones: Mutex<HashSet<String>>,
    /// One socket for each host, so that the backlog of a resumed host cannot displace another host's replies.
    probers: HashMap<Id, Prober>,
    /// The probers of second agents, which get a copy of their hosts' probes.
    pub duplicate_probers: Mutex<HashMap<Id, Arc<Prober>>>,
    pub agents: HashMap<Id, AgentClient>,
    /// The data directories of `agents`.
    agent_directories: HashMap<Id, PathBuf>,
    tenant: Id,
    policies: Vec<PolicyTarget>,
    sets: Vec<Id>,
    vms: Vec<VmTarget>,
    /// Held from a VM's first creation until it is placed.
    creation_permits: Semaphore,
    placed_vm_count: AtomicUsize,
    moving_gate_count: AtomicU32,
    /// Each notification makes one paused driver write its VM at once.
    burst_started: Notify,
    /// Set when the load stops. Everything must have completed by then.
    recovery_deadline: OnceLock<Instant>,
    stopped: Notify,
}

struct PolicyTarget {
    id: Id,
    /// The number of writes begun, which selects the port that the policy allows.
    generation: AtomicU32,
    /// The greatest generation whose write was acknowledged.
    acknowledged_generation: AtomicU32,
    padding: Mutex<Padding>,
}

struct VmTarget {
    id: Id,
    view: Mutex<VmView>,
    /// Ends the driver's pause, because the VM's host seems to have failed.
    alarm: Notify,
    /// Ends the prober's pause, because a fault of a recent host has begun.
    fault_started: Notify,
}

/// Where to aim probes. The judge does not use it.
#[derive(Clone, Default)]
struct VmView {
    host: Option<Id>,
    /// The current, staged and former hosts, newest first.
    recent_hosts: VecDeque<Id>,
    policy_indexes: Vec<usize>,
    connection_count: u32,
    /// Whether most of the VM's specifications have a second NIC.
    may_have_second_nic: bool,
}

impl Load {
    pub async fn new(manifest: &Manifest, recorder: Recorder, settings: LoadSettings) -> Result<Arc<Self>> {
        // The name is not seeded, so that runs can share a cluster.
        let tenant = create_id(format!("check-{:06x}", rand::random_range(0..1 << 24)));
        let vm_count = settings.hosts.len() * VMS_PER_HOST;
        let tenant_policy_count = MIN_POLICY_COUNT.max(vm_count / VMS_PER_POLICY);
        let create_policy = |index| PolicyTarget {
            id: create_id(format!("{tenant}{}p{index}", if index < tenant_policy_count { '.' } else { '-' })),
            generation: AtomicU32::default(),
            acknowledged_generation: AtomicU32::default(),
            padding: Mutex::default(),
        };
        let create_vm = |index| VmTarget {
            id: create_id(format!("{tenant}-vm{index}")),
            view: Mutex::default(),
            alarm: Notify::new(),
            fault_started: Notify::new(),
        };
        let mut stores = Vec::new();
        for (node, url) in manifest.iter_nodes(Role::Store).zip(&manifest.api) {
            let client = Client::new(&[url], &manifest.ca_file, &manifest.token)?;
            stores.push((node.id.clone(), client.with_timeout(CALL_TIMEOUT)));
        }
        let mut probers = HashMap::new();
        for host in &settings.hosts {
            probers.insert(host.clone(), create_prober(manifest.find_node(host.as_str())?.clone()).await?);
        }
        let agents = (manifest.iter_nodes(Role::Agent).filter(|_| settings.owns_cluster))
            .map(|node| (node.id.clone(), node.data_directory.clone()));
        let agent_directories = HashMap::from_iter(agents);
        let agents =
            agent_directories.iter().map(|(id, path)| (id.clone(), AgentClient::new(path.join(AGENT_SOCKET_NAME))));
        Ok(Arc::new(Self {
            recorder,
            client: manifest.create_client()?.with_timeout(CALL_TIMEOUT),
            injector_client: manifest.create_client()?.with_timeout(CALL_TIMEOUT),
            stores,
            steps: StepWatchers::default(),
            rollback_count: RwLock::default(),
            faulty_nodes: Default::default(),
            blocked_zones: Mutex::default(),
            probers,
            duplicate_probers: Mutex::default(),
            agents: agents.collect(),
            agent_directories,
            policies: (0..tenant_policy_count + OPERATOR_POLICY_COUNT).map(create_policy).collect(),
            sets: (0..tenant_policy_count / POLICIES_PER_SET)
                .map(|index| create_id(format!("{tenant}.s{index}")))
                .collect(),
            vms: (0..vm_count).map(create_vm).collect(),
            creation_permits: Semaphore::new(MAX_CONCURRENT_CREATIONS),
            placed_vm_count: AtomicUsize::new(0),
            moving_gate_count: AtomicU32::new(0),
            burst_started: Notify::new(),
            tenant,
            settings,
            recovery_deadline: OnceLock::new(),
            stopped: Notify::new(),
        }))
    }

    /// Runs the load until `faults` completes, waits for the cluster to recover, and reads every object once more.
    pub async fn run_during(self: &Arc<Self>, faults: impl Future<Output = ()>) -> Result<()> {
        // These objects precede the first fault, so that every backup has them.
        let create_objects = async {
            join_all((0..self.sets.len()).map(|index| sets::create_set(self, index))).await;
            join_all((0..self.policies.len()).map(|index| policies::create_policy(self, index))).await;
            if self.settings.has_fleet_policies { Some(fleet::create_fleet_policies(self).await) } else { None }
        };
        let scope_salt = self.run_phase("creating the policies and sets", create_objects).await?;
        self.recorder.print_progress("starting the load");
        let start_load = async {
            let (mut writers, mut observers) = (JoinSet::new(), JoinSet::new());
            policies::spawn_writers(self, &mut writers);
            for index in 0..self.sets.len() {
                writers.spawn(sets::change_set(self.clone(), index));
            }
            if let Some(salt) = scope_salt {
                writers.spawn(fleet::change_fleet_policies(self.clone(), salt));
            }
            for index in 0..self.vms.len() {
                writers.spawn(vms::drive_vm(self.clone(), index));
                observers.spawn(probes::watch_vm(self.clone(), index));
            }
            for index in 0..self.stores.len() {
                observers.spawn(reads::read_continuously(self.clone(), index));
            }
            for index in (0..adoptions::DRIVER_COUNT).filter(|_| self.settings.owns_cluster) {
                writers.spawn(adoptions::drive_adoptions(self.clone(), index));
            }
            writers.spawn(vms::start_bursts(self.clone()));
            writers.spawn(late_attempts::send_late_attempts(self.clone()));
            writers.spawn(source_revisions::send_numbered_writes(self.clone()));
            observers.spawn(listings::list_continuously(self.clone()));
            observers.spawn(probation::record_probations(self.clone()));
            observers.spawn(self.clone().record_timer_delays());
            writers.join_all().await;
            observers.join_all().await;
        };
        let stop_load = async {
            faults.await;
            self.recorder.print_progress("waiting for the last writes and for every gate");
            self.recovery_deadline.get_or_init(|| Instant::now() + self.settings.recovery_timeout);
            self.stopped.notify_waiters();
        };
        tokio::join!(start_load, stop_load);
        let read_objects = join_all((0..self.stores.len()).map(|index| reads::read_final_state(self, index)));
        if let Err(error) = self.run_phase("reading every object from each store", read_objects).await {
            self.recorder.report_violation(Promise::Recovery, error.to_string());
        }
        // A probe that is still in flight has its own reference, and may have opened a connection.
        while Arc::strong_count(self) > 1 {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Cancels `phase` after [`PHASE_TIMEOUT`], but not before the recovery deadline.
    async fn run_phase<T>(&self, description: &str, phase: impl Future<Output = T>) -> Result<T> {
        self.recorder.print_progress(description);
        let recovery_time = self.recovery_deadline.get().map(|deadline| deadline.duration_since(Instant::now()));
        let timeout = PHASE_TIMEOUT.max(recovery_time.unwrap_or_default());
        tokio::time::timeout(timeout, phase)
            .await
            .ok()
            .with_context(|| format!("{description} took over {timeout:.0?}"))
    }

    /// Deletes the VMs, policies and sets that the load created.
    pub async fn delete_objects(&self) -> Result<()> {
        self.run_phase("deleting the VMs, policies and sets", self.send_deletions()).await?
    }

    async fn send_deletions(&self) -> Result<()> {
        let options = epochwall_client::WriteOptions::without_waiting();
        if self.settings.has_fleet_policies {
            self.client.put_fleet_policies(&[], &options).await?;
        }
        call_for_each(&self.vms, async |vm| self.client.delete_vm(&vm.id, &options).await).await?;
        // A policy cannot be deleted while another names its group.
        let no_rules = Default::default();
        call_for_each(&self.policies, async |policy| self.client.put_policy(&policy.id, &no_rules, &options).await)
            .await?;
        call_for_each(&self.policies, async |policy| self.client.delete_policy(&policy.id, &options).await).await?;
        call_for_each(&self.sets, async |id| self.client.delete_address_set(id, &options).await).await?;
        source_revisions::delete_numbered_set(self).await?;
        match self.client.delete_address_set(late_attempts::get_set_id(self), &options).await {
            Err(error) if error.get_status() != Some(404) => Err(error.into()),
            _ => Ok(()),
        }
    }

    fn get_tenant_policy_count(&self) -> usize {
        self.policies.len() - OPERATOR_POLICY_COUNT
    }

    /// Returns a generator that depends only on the seed and the arguments.
    pub fn create_random(&self, purpose: &str, index: usize) -> StdRng {
        let name = format!("{} {purpose} {index}", self.settings.seed);
        let hash = ring::digest::digest(&ring::digest::SHA256, name.as_bytes());
        StdRng::from_seed(hash.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    async fn record_timer_delays(self: Arc<Self>) {
        while !self.is_stopped() {
            let (time, deadline) = (self.recorder.read_clock(), Instant::now() + TIMER_SAMPLE_INTERVAL);
            tokio::time::sleep_until(deadline.into()).await;
            let delay = deadline.elapsed();
            if delay >= MIN_RECORDED_TIMER_DELAY {
                self.recorder.append(Record::TimerDelay(TimerDelay {
                    time,
                    delay_ms: delay.as_millis().saturating_as::<u64>(),
                }));
            }
        }
    }

    fn is_stopped(&self) -> bool {
        self.recovery_deadline.get().is_some()
    }

    fn is_overdue(&self) -> bool {
        self.recovery_deadline.get().is_some_and(|deadline| Instant::now() > *deadline)
    }

    /// Sleeps for a random time around `mean`, or until the load stops. Returns whether it still runs.
    async fn pause(&self, mean: Duration, random: &mut StdRng) -> bool {
        let stopped = self.stopped.notified();
        if !self.is_stopped() {
            let _ = tokio::time::timeout(mean.mul_f64(random.random_range(0.0..2.0)), stopped).await;
        }
        !self.is_stopped()
    }

    /// As [`Self::pause`], but also returns on `event`.
    async fn pause_until_notified(&self, mean: Duration, event: &Notify, random: &mut StdRng) -> bool {
        tokio::select! {
            is_running = self.pause(mean, random) => is_running,
            () = event.notified() => true,
        }
    }
}

/// Makes a few calls at a time, and stops at the first error.
async fn call_for_each<T, R>(items: &[T], call: impl AsyncFn(&T) -> Result<R, ClientError>) -> Result<(), ClientError> {
    let calls = stream::iter(items).map(|item| call(item));
    calls.buffer_unordered(MAX_CONCURRENT_CALLS).try_for_each(async |_| Ok(())).await
}
