//! Replays events at their scheduled times, whatever earlier events are still waiting for.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use az::SaturatingAs;
use epochwall_client::{Client, ClientError};
use epochwall_policy::Id;
use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::task::JoinSet;

use super::BenchConfig;
use super::faults::Faults;
use super::fleet::{Fleet, Location};
use super::history::{History, Operation, Sample, Status, WriteRecord};
use super::meter::Meter;
use super::phases::{PhaseRecord, wait_until_idle};
use super::requests::{Commit, Request, WriteOutcome};
use super::schedule::{Schedule, Step};
use super::timer::sleep_precisely;
use crate::probe::Prober;
use crate::workload::{EventKind, Workload, get_tenant, is_wide_change};

const WIDE_PROBE_FACTOR: usize = 16;
/// Further wide changes get as many probes as a narrow one. Otherwise 2,000 VM writes per second into a large group would
/// cause 128,000 probes per second, on the cores of the nodes that are being measured.
const FULLY_PROBED_CHANGES_PER_SECOND: u32 = 50;
/// Lets the replay task start before the first event is due.
const START_DELAY: Duration = Duration::from_millis(20);
/// Encoding this many rules takes about 0.1 ms.
const LARGE_REQUEST_RULE_COUNT: usize = 250;
/// Between the end of the wait for an idle cluster and an isolated phase.
const PHASE_PAUSE: Duration = Duration::from_secs(1);
const HTTP_TOO_MANY_REQUESTS: u16 = 429;

pub struct Driver {
    pub workload: Arc<Workload>,
    pub steps: Vec<Step>,
    pub operator_client: Client,
    tenant_clients: HashMap<Id, Client>,
    pub prober: Prober,
    pub faults: Faults,
    pub fleet: Mutex<Fleet>,
    pub history: Mutex<History>,
    /// By event index: set once the event's successors may be sent, to true if its write is known to be committed.
    order_releases: Vec<SetOnce<bool>>,
    /// By event index: set if a change of a policy or set certainly had no effect.
    refusals: Vec<AtomicBool>,
    /// Makes the idempotency keys of this run unique.
    run_id: u64,
    pub timeout: Duration,
    probes_per_change: usize,
    wide_probe_budget: Mutex<WideProbeBudget>,
    pub start_time: Instant,
    pub start_unix_time_ms: u64,
    /// For how long the schedule's clock has stopped before isolated phases.
    stopped_ms: AtomicU64,
}

/// Counts the wide changes that have ended in the current second of the run.
#[derive(Default)]
struct WideProbeBudget {
    second: u64,
    change_count: u32,
}

impl WideProbeBudget {
    fn take_probe_factor(&mut self, run_duration: Duration) -> usize {
        if run_duration.as_secs() != self.second {
            *self = Self { second: run_duration.as_secs(), change_count: 0 };
        }
        self.change_count += 1;
        if self.change_count <= FULLY_PROBED_CHANGES_PER_SECOND { WIDE_PROBE_FACTOR } else { 1 }
    }
}

/// One timed call of an event.
#[derive(Clone, Copy)]
pub struct Call {
    pub event_index: usize,
    pub operation: Operation,
    pub scheduled_time: Instant,
}

impl Driver {
    /// Starts the clock.
    pub fn new(
        workload: Arc<Workload>,
        schedule: Schedule,
        operator_client: Client,
        tenant_clients: HashMap<Id, Client>,
        prober: Prober,
        faults: Faults,
        config: &BenchConfig,
    ) -> Result<Self> {
        let real_hosts = workload.hosts.iter().map(|host| &host.id).filter(|id| prober.has_host(id)).cloned().collect();
        Ok(Self {
            tenant_clients,
            stopped_ms: AtomicU64::new(0),
            fleet: Mutex::new(Fleet::new(&workload, real_hosts)),
            history: Mutex::default(),
            order_releases: workload.events.iter().map(|_| SetOnce::new()).collect(),
            refusals: workload.events.iter().map(|_| AtomicBool::new(false)).collect(),
            run_id: rand::random(),
            timeout: Duration::from_millis(config.timeout_ms),
            probes_per_change: config.probes_per_change.into(),
            wide_probe_budget: Mutex::default(),
            steps: schedule.steps,
            workload,
            operator_client,
            prober,
            faults,
            start_time: Instant::now() + START_DELAY,
            start_unix_time_ms: (SystemTime::UNIX_EPOCH.elapsed()? + START_DELAY).as_millis().saturating_as::<u64>(),
        })
    }

    /// Returns when every event has finished. Fails only if the driver itself cannot continue.
    ///
    /// Deliberate overload and large requests run on `background_runtime`, so that the work of encoding and sending them
    /// is not in other events' latencies.
    pub async fn replay_events(self: Arc<Self>, background_runtime: Handle, meter: Meter) -> Result<Vec<PhaseRecord>> {
        let (mut tasks, mut snapshot_tasks) = (JoinSet::new(), JoinSet::new());
        for (index, event) in self.workload.events.iter().enumerate() {
            if let EventKind::Restart { .. } = event.kind {
                let driver = self.clone();
                snapshot_tasks.spawn(async move {
                    driver.faults.take_snapshots(&driver.workload, index, driver.start_time).await
                });
            }
        }
        let (phases, mut records) = (self.workload.list_phases(), Vec::new());
        let mut events = self.workload.events.iter().enumerate().peekable();
        for (phase_index, phase) in phases.iter().enumerate() {
            let next_phase = phases.get(phase_index + 1);
            let mut record = PhaseRecord::start(phase, &meter, self.to_instant(phase.start_ms), self.start_time);
            if !self.workload.phases.is_empty() {
                tokio::time::sleep_until((self.to_instant(phase.start_ms) - START_DELAY).into()).await;
                eprintln!("Phase {} of {} for {} ms: {}", phase_index + 1, phases.len(), phase.duration_ms, phase.name);
            }
            while let Some((index, event)) =
                events.next_if(|(_, event)| next_phase.is_none_or(|next| event.time_ms < next.start_ms))
            {
                sleep_precisely(self.to_instant(event.time_ms)).await?;
                let task = self.clone().run_event(index);
                if event.is_overload || event.kind.count_items() >= LARGE_REQUEST_RULE_COUNT {
                    tasks.spawn_on(task, &background_runtime);
                } else {
                    tasks.spawn(task);
                }
                while let Some(result) = tasks.try_join_next().or_else(|| snapshot_tasks.try_join_next()) {
                    result??;
                }
            }
            if next_phase.is_none_or(|next| next.is_isolated) {
                while let Some(result) = tasks.join_next().await {
                    result??;
                }
            }
            if !self.workload.phases.is_empty() && next_phase.is_none_or(|next| next.is_isolated) {
                record.recovery_time = self.stop_clock_until_idle(phase.start_ms + phase.duration_ms).await;
            }
            records.push(record);
        }
        snapshot_tasks.join_all().await.into_iter().collect::<Result<()>>()?;
        Ok(records)
    }

    /// Stops the schedule's clock at `time_ms`. Returns how long the cluster then took to be idle, unless that timed out.
    async fn stop_clock_until_idle(&self, time_ms: u64) -> Option<Duration> {
        let stop_time = self.to_instant(time_ms);
        tokio::time::sleep_until(stop_time.into()).await;
        let healthy_host_count = self.workload.hosts.iter().filter(|host| !self.faults.is_faulty(&host.id)).count();
        let is_idle = wait_until_idle(&self.operator_client, healthy_host_count).await;
        let recovery_time = stop_time.elapsed();
        self.stopped_ms.fetch_add((recovery_time + PHASE_PAUSE).as_millis().saturating_as(), Ordering::Relaxed);
        is_idle.then_some(recovery_time)
    }

    async fn run_event(self: Arc<Self>, event_index: usize) -> Result<()> {
        let event = &self.workload.events[event_index];
        let scheduled_time = self.to_instant(event.time_ms);
        self.history.lock().schedule_lags.push(scheduled_time.elapsed());
        for &predecessor in &self.steps[event_index].predecessors {
            self.order_releases[predecessor].wait().await;
        }
        let create_call = |operation| Call { event_index, operation, scheduled_time };
        // The rarer events are boxed, so that the task of a change stays small.
        match &event.kind {
            EventKind::AddRules { policy: id, .. }
            | EventKind::RemoveRules { policy: id, .. }
            | EventKind::ReplacePolicy { policy: id, .. }
            | EventKind::PatchAddressSet { set: id, .. } => {
                self.change_collection(create_call(Operation::NarrowAck), id).await;
            }
            EventKind::SetVmPolicies { vm, policies } => {
                Box::pin(self.set_vm_policies(create_call(Operation::NarrowAck), vm, policies)).await
            }
            EventKind::CreateVm { vm, host, policies, .. } => {
                Box::pin(self.create_vm(create_call(Operation::CreateVm), vm, host, policies)).await
            }
            EventKind::DeleteVm { vm } => Box::pin(self.delete_vm(create_call(Operation::DeleteVm), vm)).await,
            EventKind::Migrate { vm, target_host, precopy_ms } => {
                Box::pin(self.migrate_vm(
                    create_call(Operation::Stage),
                    vm,
                    target_host,
                    Duration::from_millis(*precopy_ms),
                ))
                .await?;
            }
            EventKind::AbortMigration { vm, migration } => {
                Box::pin(self.abort_migration(create_call(Operation::Abort), vm, migration)).await
            }
            EventKind::Kill { .. }
            | EventKind::Pause { .. }
            | EventKind::Partition { .. }
            | EventKind::Restart { .. } => {
                Box::pin(self.faults.inject_fault(event, &self.operator_client)).await?;
            }
        }
        self.release_order(event_index);
        Ok(())
    }

    /// Changes the policy or address set `id`.
    async fn change_collection(&self, call: Call, id: &Id) {
        let client = get_tenant(id).map_or(&self.operator_client, |tenant| &self.tenant_clients[&tenant]);
        let outcome = match self.steps[call.event_index].addition {
            // The store would refuse it, and then every write that is pipelined after it.
            Some(index) if self.refusals[index].load(Ordering::Relaxed) => {
                self.release_order(call.event_index);
                WriteOutcome::from_unsent(ClientError::Configuration("the rule to remove was refused earlier".into()))
            }
            _ => self.send_ordered(call, client, self.get_request(call), |_| ()).await,
        };
        self.refusals[call.event_index].store(outcome.is_refused, Ordering::Relaxed);
        self.record_change(call, &outcome, None).await;
    }

    async fn set_vm_policies(&self, call: Call, vm: &Id, policies: &[Id]) {
        let on_commit = |_| self.fleet.lock().set_policies(vm, policies);
        let outcome = self.send_ordered(call, &self.operator_client, self.get_request(call), on_commit).await;
        tokio::join!(self.record_change(call, &outcome, Some(vm)), self.probe_vm(call.event_index, vm));
    }

    async fn create_vm(&self, call: Call, vm: &Id, host: &Id, policies: &[Id]) {
        let generation = self.fleet.lock().create_vm(vm, host, policies);
        let mut outcome = self.send(call, self.get_request(call)).await;
        if outcome.error.is_none() {
            let request = Arc::new(Request::Place(vm.clone(), host.clone()));
            outcome = self.send_ordered(call, &self.operator_client, request, |_| ()).await;
        }
        let probes = self.record_change(call, &outcome, Some(vm));
        if outcome.error.is_none() {
            self.fleet.lock().finish_move(vm, generation, host);
            tokio::join!(probes, self.probe_vm(call.event_index, vm));
        }
    }

    /// Holds the VM's order until the acknowledgement, because the store refuses to reuse the id any earlier.
    async fn delete_vm(&self, call: Call, vm: &Id) {
        {
            let mut fleet = self.fleet.lock();
            fleet.cancel_migration(vm);
            fleet.delete_vm(vm);
        }
        let outcome = self.send(call, self.get_request(call)).await;
        let probes = self.record_change(call, &outcome, Some(vm));
        self.release_order(call.event_index);
        tokio::join!(probes, self.probe_vm(call.event_index, vm));
    }

    /// Records a change that has just ended, and that wrote `vm` if there is one. Returns the probes of a sample of the VMs
    /// that have an affected policy.
    fn record_change(&self, call: Call, outcome: &WriteOutcome, vm: Option<&Id>) -> impl Future<Output = ()> + use<'_> {
        let policies = &self.steps[call.event_index].affected_policies;
        let mut sample = self.create_sample(call, outcome);
        let mut probe_count = if outcome.error.is_none() { self.probes_per_change } else { 0 };
        let fleet = self.fleet.lock();
        sample.vm_count = fleet.count_attached_vms(policies).max(vm.is_some().into());
        if is_wide_change(sample.vm_count, fleet.vm_count) {
            probe_count *= self.wide_probe_budget.lock().take_probe_factor(self.start_time.elapsed());
            if sample.operation == Operation::NarrowAck {
                sample.operation = Operation::WideAck;
            }
        }
        let hosts = policies.iter().flat_map(|policy| fleet.iter_policy_hosts(policy));
        sample.touches_faulty_host =
            self.faults.is_any_faulty(hosts.chain(vm.into_iter().flat_map(|vm| fleet.iter_vm_hosts(vm))));
        let sample_vms = |policy| fleet.sample_attached_vms(policy, probe_count.div_ceil(policies.len()));
        let locations: Vec<_> = policies.iter().flat_map(sample_vms).take(probe_count).collect();
        drop(fleet);
        self.history.lock().samples.push(sample);
        let send_probe = move |location: Location| async move {
            self.probe_host(call.event_index, &location, &location.host).await;
        };
        futures_util::stream::iter(locations).for_each_concurrent(None, send_probe)
    }

    pub fn get_request(&self, call: Call) -> Arc<Request> {
        self.steps[call.event_index].request.clone().expect("the event has a request")
    }

    /// Sends `request` with the operator's token, and leaves the event's order as it is.
    pub async fn send(&self, call: Call, request: Arc<Request>) -> WriteOutcome {
        self.send_and_record(call, &self.operator_client, request, None, |_| ()).await
    }

    /// Releases the event's order at the commit, after calling `on_commit`, or at the failure.
    pub async fn send_ordered(
        &self,
        call: Call,
        client: &Client,
        request: Arc<Request>,
        on_commit: impl FnOnce(Commit),
    ) -> WriteOutcome {
        let successor_time = self.steps[call.event_index].successor_time_ms.map(|time_ms| self.to_instant(time_ms));
        let release_order = |commit: Option<Commit>| {
            commit.map(on_commit);
            let _ = self.order_releases[call.event_index].set(commit.is_some());
        };
        self.send_and_record(call, client, request, successor_time, release_order).await
    }

    async fn send_and_record(
        &self,
        call: Call,
        client: &Client,
        request: Arc<Request>,
        successor_time: Option<Instant>,
        on_commit: impl FnOnce(Option<Commit>),
    ) -> WriteOutcome {
        let send_time = self.start_time.elapsed();
        let key = match request.get_changed_resource() {
            Some(resource) if resource.is_pipelined() => self.format_change_key(call.event_index),
            // A VM's event may consist of several writes.
            _ => format!("{:032x}", rand::random::<u128>()),
        };
        let (deadline, find_predecessor_key) =
            (call.scheduled_time + self.timeout, || self.find_predecessor_key(call.event_index));
        let outcome =
            request.send_ordered(client, deadline, &key, find_predecessor_key, successor_time, on_commit).await;
        if !outcome.is_refused {
            let record = WriteRecord {
                event_index: call.event_index,
                request,
                send_time,
                revision: outcome.commit.map(|commit| commit.revision),
                epoch: outcome.commit.and_then(|commit| commit.epoch),
                acknowledgement_time: outcome.error.is_none().then(|| self.start_time.elapsed()),
            };
            self.history.lock().writes.push(record);
        }
        outcome
    }

    fn format_change_key(&self, event_index: usize) -> String {
        format!("{:016x}-{event_index}", self.run_id)
    }

    /// Returns the key of the last earlier change to the event's policy or set that has not failed, unless it is committed.
    fn find_predecessor_key(&self, event_index: usize) -> Option<String> {
        let get_previous = |index: &usize| self.steps[*index].previous_change;
        let (index, is_committed) = std::iter::successors(get_previous(&event_index), get_previous)
            .map(|index| (index, self.order_releases[index].get()))
            .find(|(_, is_committed)| *is_committed != Some(&false))?;
        is_committed.is_none().then(|| self.format_change_key(index))
    }

    /// Describes a call that has just ended.
    pub fn create_sample(&self, call: Call, outcome: &WriteOutcome) -> Sample {
        let is_overload = self.workload.events[call.event_index].is_overload;
        let status = match &outcome.error {
            None => Status::Succeeded,
            Some(error) if self.is_creation_overtaken(call, error) => Status::Cancelled,
            Some(error) if is_overload && error.get_status() == Some(HTTP_TOO_MANY_REQUESTS) => Status::Throttled,
            Some(error) if outcome.is_refused && call.scheduled_time.elapsed() < self.timeout => {
                Status::Refused(error.to_string())
            }
            Some(error) => Status::Failed(error.to_string()),
        };
        Sample {
            revision: outcome.commit.map(|commit| commit.revision),
            server_timing: outcome.server_timing.clone(),
            ..self.create_sample_with_status(call, status)
        }
    }

    /// The VM's next event waits only for the commit of its creation, and may revoke the epoch before the host is ready.
    fn is_creation_overtaken(&self, call: Call, error: &ClientError) -> bool {
        call.operation == Operation::CreateVm
            && error.get_problem().is_some_and(|problem| problem.get_code() == "superseded")
            && self.steps[call.event_index]
                .successor_time_ms
                .is_some_and(|time_ms| self.to_instant(time_ms) <= Instant::now())
    }

    pub fn create_sample_with_status(&self, call: Call, status: Status) -> Sample {
        let event = &self.workload.events[call.event_index];
        Sample {
            latency: call.scheduled_time.elapsed(),
            scheduled_time: call.scheduled_time - self.start_time,
            event: event.id.clone(),
            label: event.label.clone(),
            operation: call.operation,
            status,
            revision: None,
            server_timing: None,
            vm_count: 1,
            touches_faulty_host: false,
            is_overload: event.is_overload,
        }
    }

    pub fn record_vm_sample(&self, mut sample: Sample, vm: &Id) {
        sample.touches_faulty_host |= self.faults.is_any_faulty(self.fleet.lock().iter_vm_hosts(vm));
        self.history.lock().samples.push(sample);
    }

    pub fn release_order(&self, event_index: usize) {
        // Releasing twice is harmless.
        let _ = self.order_releases[event_index].set(false);
    }

    fn to_instant(&self, time_ms: u64) -> Instant {
        self.start_time + Duration::from_millis(time_ms + self.stopped_ms.load(Ordering::Relaxed))
    }
}
