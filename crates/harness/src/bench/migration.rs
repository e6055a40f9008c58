//! Migration events: prepare, cutover and abort, with probes of both hosts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use epochwall_policy::Id;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use super::driver::{Call, Driver};
use super::fleet::{Location, StagedMigration};
use super::history::{Operation, Sample, Status};
use super::requests::{Commit, Request};
use super::timer::sleep_precisely;

const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The store learns a cutover's gap from the source's report, shortly after the call returns.
const GAP_POLL_DELAYS_MS: [u64; 5] = [25, 50, 100, 400, 1500];

impl Driver {
    pub async fn migrate_vm(&self, call: Call, vm: &Id, target: &Id, precopy: Duration) -> Result<()> {
        let event_index = call.event_index;
        let cancellation = Arc::new(SetOnce::new());
        let on_commit = |commit: Commit| {
            let (target, cancellation) = (target.clone(), cancellation.clone());
            self.fleet.lock().get_vm(vm).migration = commit.epoch.map(|epoch| StagedMigration {
                event_index,
                epoch,
                target,
                is_cutting_over: false,
                cancellation,
            });
        };
        let outcome = self.send_ordered(call, &self.operator_client, self.get_request(call), on_commit).await;
        let cutover = Call { event_index, operation: Operation::Cutover, scheduled_time: Instant::now() + precopy };
        let mut sample = self.create_sample(call, &outcome);
        if outcome.error.is_some() && cancellation.initialized() {
            sample.status = Status::Cancelled;
        }
        self.record_vm_sample(sample, vm);
        if outcome.error.is_some() {
            // As an orchestrator would, so that the VM's later migrations can run.
            let call = Call { scheduled_time: Instant::now(), ..call };
            if let Some(migration) = self.take_abortable_migration(vm, |index| index == event_index) {
                self.send_abort(call, vm, migration.epoch).await;
            }
            return Ok(());
        }

        let staged = self.get_location(vm);
        let probe_staged = self.probe_both_hosts(event_index, &staged, target);
        let cut_over = async {
            tokio::select! {
                result = sleep_precisely(cutover.scheduled_time) => result?,
                _ = cancellation.wait() => {}
            }
            self.cut_over_migration(cutover, vm, target, call.scheduled_time).await;
            Ok(())
        };
        tokio::join!(probe_staged, cut_over).1
    }

    async fn cut_over_migration(&self, call: Call, vm: &Id, target: &Id, prepare_time: Instant) {
        let Some((epoch, cancellation, moving)) = self.begin_cutover(call.event_index, vm) else {
            self.record_vm_sample(self.create_sample_with_status(call, Status::Cancelled), vm);
            return;
        };
        let completion = SetOnce::new();
        let send_cutover = async {
            let outcome = self.send(call, Arc::new(Request::CutOver(vm.clone(), epoch))).await;
            let mut sample = self.create_sample(call, &outcome);
            if outcome.error.is_some() && cancellation.initialized() {
                sample.status = Status::Cancelled;
            }
            sample.touches_faulty_host = self.faults.is_any_faulty([&moving.host, target].into_iter());
            let mut fleet = self.fleet.lock();
            fleet.get_vm(vm).migration.take_if(|migration| migration.event_index == call.event_index);
            if outcome.error.is_none() {
                fleet.finish_move(vm, moving.generation, target);
            }
            completion.set(()).expect("a call completes once");
            sample
        };
        let probe_in_flight = async {
            let (mut last_open_time, mut interval) = (None, FIRST_PROBE_INTERVAL);
            while !completion.initialized() {
                let send_time = Instant::now();
                if self.probe_host(call.event_index, &moving, &moving.host).await {
                    last_open_time = Some(send_time);
                }
                self.probe_host(call.event_index, &moving, target).await;
                let _ = timeout(interval, completion.wait()).await;
                interval = (interval * 2).min(MAX_PROBE_INTERVAL);
            }
            last_open_time
        };
        let (sample, last_open_time) = tokio::join!(biased; send_cutover, probe_in_flight);
        self.history.lock().samples.push(sample.clone());
        self.probe_both_hosts(call.event_index, &self.get_location(vm), &moving.host).await;
        if matches!(sample.status, Status::Cancelled | Status::Refused(_)) {
            return;
        }

        let gap = self.read_cutover_gap(vm, epoch).await;
        // Without the source's figure, the gap is bounded by the last evidence of an open source and the call's end.
        let is_source_healthy = !self.faults.may_drop_traffic(&moving.host);
        let open_time = last_open_time.unwrap_or(if is_source_healthy { call.scheduled_time } else { prepare_time });
        let latency = gap.unwrap_or((call.scheduled_time + sample.latency).saturating_duration_since(open_time));
        let mut history = self.history.lock();
        history.unconfirmed_handoff_count += usize::from(gap.is_none());
        history.samples.push(Sample {
            operation: Operation::CutoverGap,
            latency,
            status: Status::Succeeded,
            server_timing: None,
            ..sample
        });
    }

    /// Returns the staged epoch, the cancellation and the unsettled location, unless the migration was cancelled.
    fn begin_cutover(&self, event_index: usize, vm: &Id) -> Option<(u64, Arc<SetOnce<()>>, Location)> {
        let mut fleet = self.fleet.lock();
        let migration = fleet.get_vm(vm).migration.as_mut().filter(|migration| migration.event_index == event_index)?;
        migration.is_cutting_over = true;
        let (epoch, cancellation) = (migration.epoch, migration.cancellation.clone());
        fleet.begin_move(vm);
        Some((epoch, cancellation, fleet.get_vm(vm).location.clone()))
    }

    async fn probe_both_hosts(&self, event_index: usize, location: &Location, other_host: &Id) {
        tokio::join!(
            self.probe_host(event_index, location, &location.host),
            self.probe_host(event_index, location, other_host)
        );
    }

    /// Returns `None` if the source did not confirm its handoff to `epoch`.
    async fn read_cutover_gap(&self, vm: &Id, epoch: u64) -> Option<Duration> {
        for delay_ms in GAP_POLL_DELAYS_MS {
            sleep(Duration::from_millis(delay_ms)).await;
            let last_cutover = self.operator_client.get_vm(vm).await.ok()?.last_cutover;
            if let Some(cutover) = last_cutover.filter(|cutover| cutover.epoch == epoch) {
                return cutover.gap_us.map(|gap_us| Duration::from_micros(gap_us.into()));
            }
        }
        None
    }

    pub async fn abort_migration(&self, call: Call, vm: &Id, migration_id: &str) {
        let sample = match self.take_abortable_migration(vm, |index| self.workload.events[index].id == migration_id) {
            Some(migration) => self.send_abort(call, vm, migration.epoch).await,
            None => self.create_sample_with_status(call, Status::Cancelled),
        };
        self.record_vm_sample(sample, vm);
    }

    /// Cancels the VM's migration if `is_selected` accepts its event index and its cutover has not been sent.
    fn take_abortable_migration(&self, vm: &Id, is_selected: impl FnOnce(usize) -> bool) -> Option<StagedMigration> {
        let mut fleet = self.fleet.lock();
        let migration = fleet.get_vm(vm).migration.as_ref()?;
        (is_selected(migration.event_index) && !migration.is_cutting_over).then(|| fleet.cancel_migration(vm))?
    }

    /// Holds the VM's order until the source's gate is open, because the store refuses a new migration any earlier.
    async fn send_abort(&self, call: Call, vm: &Id, epoch: u64) -> Sample {
        let generation = self.fleet.lock().begin_move(vm);
        let outcome = self.send(call, Arc::new(Request::Abort(vm.clone(), epoch))).await;
        let sample = self.create_sample(call, &outcome);
        if outcome.error.is_none() {
            let source = self.get_location(vm).host;
            self.fleet.lock().finish_move(vm, generation, &source);
            self.release_order(call.event_index);
            self.probe_vm(call.event_index, vm).await;
        }
        sample
    }
}
