//! The service's work for one domain: it performs the actions of its trackers, and keeps its ports equal to its interfaces.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use epochwall_client::local::CopyReport;
use epochwall_policy::Id;
use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_local};

use crate::LibvirtHost;
use crate::domain::Domain;
use crate::interfaces::{InterfaceFollower, join_errors};
use crate::program::run_virsh;
use crate::record::{DomainRecord, LockedRecord};
use crate::tracker::{Action, GuestState, Observation, Tracker};

/// The agent sends no events, so unfinished work is tried again at intervals that double from the first to the second.
const RETRY_INTERVALS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(250));
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// How long a report of a copy blocks an abort, if this service does not repeat it.
const COPY_REPORT_TIMEOUT_MS: u32 = 10_000;
const ANNOUNCE_COMMAND: &str =
    r#"{"execute": "announce-self", "arguments": {"initial": 50, "max": 550, "rounds": 5, "step": 100}}"#;

/// The epoch of each VM's gate.
type GateEpochs = BTreeMap<Id, u64>;

pub struct DomainFollower {
    host: Rc<LibvirtHost>,
    domain_name: String,
    announced_epochs: GateEpochs,
    aborting_epochs: BTreeMap<Id, u64>,
    /// `virsh` can wait for a job of libvirt, which must not delay a release. It returns the epochs that it has announced.
    virsh_task: Option<JoinHandle<Result<GateEpochs>>>,
    interfaces: InterfaceFollower,
}

impl DomainFollower {
    pub fn new(host: Rc<LibvirtHost>, domain_name: String) -> Self {
        Self {
            host,
            domain_name,
            announced_epochs: GateEpochs::new(),
            aborting_epochs: BTreeMap::new(),
            virsh_task: None,
            interfaces: InterfaceFollower::default(),
        }
    }

    /// Returns once the domain has no record.
    pub async fn follow_domain(mut self, changes: Rc<Notify>) {
        let (mut retry_interval, mut logged_error) = (RETRY_INTERVALS.0, None);
        loop {
            let interval = match self.update_domain().await {
                Ok(record) if record == DomainRecord::default() => return,
                Ok(record) if record.trackers.is_empty() => {
                    logged_error = None;
                    IDLE_INTERVAL
                }
                Ok(_) => retry_interval,
                Err(error) => {
                    let error = format!("{error:#}");
                    if logged_error.replace(error.clone()).as_ref() != Some(&error) {
                        tracing::warn!(domain = self.domain_name, error, "will try again");
                    }
                    retry_interval
                }
            };
            retry_interval = match tokio::time::timeout(interval, changes.notified()).await {
                Ok(()) => RETRY_INTERVALS.0,
                Err(_) => (retry_interval * 2).min(RETRY_INTERVALS.1),
            };
        }
    }

    /// Returns the domain's new record.
    async fn update_domain(&mut self) -> Result<DomainRecord> {
        let host = Rc::clone(&self.host);
        let mut locked = LockedRecord::open(&host.record_directory, &self.domain_name).await?;
        let status = host.read_status(&self.domain_name)?;
        let guest = status.as_ref().map(|status| status.guest);
        let mut errors = Vec::new();
        // While a domain starts, its status can have an interface that the hook has yet to plug.
        let has_started = !matches!(guest, Some(GuestState::Receiving | GuestState::Other));
        if let Some(status) = status.as_ref().filter(|_| locked.record.is_active && has_started) {
            errors.extend(self.interfaces.disable_nics(&host, &locked, &status.domain).err());
        }
        if matches!(guest, Some(GuestState::Sending { .. })) || !locked.record.trackers.is_empty() {
            errors
                .extend(self.update_migrations(&mut locked, status.as_ref().map(|status| &status.domain)).await.err());
        }
        match status {
            _ if !locked.record.is_active => errors.extend(host.unplug_ports(&mut locked, &[]).await.err()),
            Some(status) if matches!(status.guest, GuestState::Running | GuestState::Paused) => {
                errors.extend(self.interfaces.update_ports(&host, &mut locked, &status.domain).await.err());
            }
            _ => {}
        }
        join_errors(errors).map(|()| locked.record.clone())
    }

    async fn update_migrations(&mut self, locked: &mut LockedRecord, domain: Option<&Domain>) -> Result<()> {
        let mut result = self.collect_virsh_result();
        let (host, agent) = (Rc::clone(&self.host), self.host.agent.clone());
        let mut vms = locked.record.list_vms(domain);
        vms.extend(locked.record.trackers.keys().cloned());
        let placements = join_all(vms.iter().map(|vm| host.read_placement(vm))).await;
        let status = host.read_status(&self.domain_name)?.filter(|_| locked.record.is_active);
        let guest = status.as_ref().map_or(GuestState::Absent, |status| status.guest);
        let mut actions = Vec::new();
        for (vm, placement) in vms.iter().zip(placements) {
            let [announced_epoch, aborting_epoch] =
                [&self.announced_epochs, &self.aborting_epochs].map(|epochs| epochs.get(vm).copied());
            let observation = Observation { placement, guest, announced_epoch, aborting_epoch };
            locked.record.update_tracker(vm, |tracker| {
                let previous = *tracker;
                actions.extend(tracker.handle_observation(observation).into_iter().map(|action| (vm, action)));
                if *tracker != previous {
                    tracing::info!(domain = self.domain_name, %vm, state = ?tracker, "a migration has advanced");
                }
            });
        }
        locked.save()?;
        if let Some(status) = status {
            self.start_virsh(status.domain.uuid, &actions);
        }
        // Each result is whether an abort waits for the end of the copy.
        let call_agent = async |&(vm, action): &(&Id, Action)| match action {
            Action::Release { epoch } => Ok(agent.release_vm(vm, epoch).await.map(|_| false)?),
            Action::Report { report, .. } => Ok(agent.report_migration(vm, report).await.map(|_| false)?),
            Action::ReportCopy { epoch } => {
                host.report_copy(vm, CopyReport { epoch, timeout_ms: Some(COPY_REPORT_TIMEOUT_MS) }).await
            }
            Action::Cancel | Action::Announce { .. } => Ok(false),
        };
        for (&(vm, action), answer) in actions.iter().zip(join_all(actions.iter().map(call_agent)).await) {
            match (action, answer) {
                (Action::Report { is_final: true, .. }, Ok(_)) => {
                    locked.record.update_tracker(vm, |tracker| *tracker = Tracker::Idle);
                }
                (Action::ReportCopy { epoch }, Ok(true)) => _ = self.aborting_epochs.insert(vm.clone(), epoch),
                (_, answer) => {
                    result = result.and(answer.map(drop).with_context(|| format!("{action:?} of VM {vm} failed")))
                }
            }
        }
        locked.save().and(result)
    }

    fn collect_virsh_result(&mut self) -> Result<()> {
        if let Some(result) = self.virsh_task.take_if(|task| task.is_finished()).and_then(FutureExt::now_or_never) {
            self.announced_epochs.extend(result??);
        }
        Ok(())
    }

    fn start_virsh(&mut self, uuid: String, actions: &[(&Id, Action)]) {
        let epochs = GateEpochs::from_iter(actions.iter().filter_map(|&(vm, action)| match action {
            Action::Announce { epoch } => Some((vm.clone(), epoch)),
            _ => None,
        }));
        let is_cancelled = actions.iter().any(|(_, action)| *action == Action::Cancel);
        if self.virsh_task.is_some() || !is_cancelled && epochs.is_empty() {
            return;
        }
        let name = self.domain_name.clone();
        self.virsh_task = Some(spawn_local(async move {
            if is_cancelled {
                tracing::warn!(domain = name, "cancelling a migration that is not staged, or is being aborted");
                return run_virsh("domjobabort", &uuid, &[]).await.map(|()| GateEpochs::new());
            }
            run_virsh("qemu-monitor-command", &uuid, &[ANNOUNCE_COMMAND]).await.map(|()| epochs)
        }));
    }
}
