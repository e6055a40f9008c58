//! What libvirt runs during a domain's start and stop, and for a hot-plugged TAP. An error fails that start or hot-plug.
//!
//! libvirt holds the domain's lock meanwhile, so nothing here may call it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use epochwall_client::local::{CopyReport, GrantState, HostGrants};
use epochwall_host_network::LinkState;
use epochwall_policy::Id;

use crate::LibvirtHost;
use crate::domain::Domain;
use crate::nics::find_placement;
use crate::ports::DomainPhase;
use crate::record::LockedRecord;
use crate::tap_isolation::TapIsolation;
use crate::tracker::{GuestState, Placement, Tracker};

const AGENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The operations of libvirt's QEMU hook that need any work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HookOperation {
    /// libvirt has not created or opened a TAP yet.
    Prepare,
    /// Every TAP has its name, and QEMU is about to start.
    Start,
    /// QEMU runs. An incoming migration has not begun its copy.
    Started,
    /// QEMU has ended, and the status file still exists.
    Stopped,
    Release,
}

impl HookOperation {
    pub fn parse_name(name: &str) -> Option<Self> {
        Some(match name {
            "prepare" => Self::Prepare,
            "start" => Self::Start,
            "started" => Self::Started,
            "stopped" => Self::Stopped,
            "release" => Self::Release,
            _ => return None,
        })
    }
}

impl LibvirtHost {
    pub async fn run_hook(&self, operation: HookOperation, domain_xml: &str) -> Result<()> {
        let domain = Domain::parse_xml(domain_xml).context("cannot parse the domain's XML")?;
        self.create_record_directory()?;
        let mut locked = LockedRecord::open(&self.record_directory, &domain.name).await?;
        match operation {
            HookOperation::Stopped => self.record_stop(&mut locked).await,
            HookOperation::Release => self.unplug_ports(&mut locked, &[]).await,
            HookOperation::Started if domain.is_unfiltered && !domain.interfaces.is_empty() => {
                // Without any rules, its TAPs need no exemption.
                if TapIsolation::list_rules().await.is_err() {
                    return Ok(());
                }
                TapIsolation::new(self).update_rules().await
            }
            _ if domain.is_unfiltered => Ok(()),
            HookOperation::Prepare => {
                domain.require_filterable_nics()?;
                // The guest may get a hot-plugged NIC before the service has ever run.
                if TapIsolation::list_rules().await.is_err() {
                    TapIsolation::new(self).update_rules().await?;
                }
                // The hooks of the last stop may not have run.
                self.record_stop(&mut locked).await?;
                locked.record.is_active = true;
                locked.save()?;
                self.plug_interfaces(&mut locked, &domain, DomainPhase::Preparing).await
            }
            HookOperation::Start => self.plug_interfaces(&mut locked, &domain, DomainPhase::Starting).await,
            HookOperation::Started => self.admit_guest(&mut locked).await,
        }
    }

    /// Sets a TAP down unless it has a port. As an interface's script, this precedes QEMU's use of the TAP. libvirt does
    /// not say there which domain it is for, so the `start` hook or the service plugs it.
    pub fn isolate_tap(&self, tap: &str) -> Result<()> {
        self.create_record_directory()?;
        let Some(link) = LinkState::read_by_name(tap)?.filter(|link| link.is_up) else { return Ok(()) };
        // An unreadable record proves no port.
        match self.find_port_domain(|_, port| port.tap_index == Some(link.index)) {
            Ok(Some(_)) => Ok(()),
            _ => link.set_up(false).with_context(|| format!("cannot set {tap} down")),
        }
    }

    pub(crate) fn create_record_directory(&self) -> Result<()> {
        let directory = &self.record_directory;
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))
    }

    async fn plug_interfaces(&self, locked: &mut LockedRecord, domain: &Domain, phase: DomainPhase) -> Result<()> {
        if domain.interfaces.is_empty() {
            return Ok(());
        }
        let grants = self.wait_for_grants().await?;
        self.unplug_ports(locked, &domain.interfaces).await?;
        for interface in &domain.interfaces {
            if !locked.record.has_plugged_port(interface) {
                self.plug_interface(locked, &grants, domain, interface, phase).await?;
            }
        }
        Ok(())
    }

    /// Only the status file tells an incoming migration from a boot.
    async fn admit_guest(&self, locked: &mut LockedRecord) -> Result<()> {
        let status = self.read_status(&locked.domain_name)?;
        let status =
            status.with_context(|| format!("{} has no status of the domain", self.status_directory.display()))?;
        if let Some(interface) = status.domain.interfaces.iter().find(|item| !locked.record.has_plugged_port(item)) {
            bail!("the interface with mac {} has no port", interface.mac);
        }
        let has_ports = !locked.record.ports.is_empty();
        if !has_ports && status.guest != GuestState::Receiving {
            return Ok(());
        }
        let grants = self.wait_for_grants().await?;
        let mut staged_epochs = Vec::new();
        for vm in locked.record.list_vms(Some(&status.domain)) {
            match (status.guest, find_placement(&grants, &vm)) {
                // The domain may have no VM. If it has one, its source cancels the job.
                (_, Placement::Elsewhere) if !has_ports => {}
                (GuestState::Receiving, placement) => {
                    let result = locked.record.update_tracker(&vm, |tracker| tracker.begin_receiving(placement));
                    staged_epochs.push((result.map_err(|reason| anyhow!("VM {vm} {reason}"))?, vm));
                }
                (_, Placement::Here(grant)) if matches!(grant.state, GrantState::Pending | GrantState::Active) => {}
                _ => bail!("VM {vm} is not placed on this host"),
            }
        }
        // The attempt is recorded first, so that its refusal has the migration aborted.
        locked.save()?;
        for (epoch, vm) in staged_epochs {
            // The service may be down until the job ends, so this report has no timeout.
            let is_aborting = self.report_copy(&vm, CopyReport { epoch, timeout_ms: None }).await?;
            ensure!(!is_aborting, "the migration of VM {vm} is being aborted; stage it again");
        }
        ensure!(!status.is_post_copy, "post-copy migration is not supported");
        Ok(())
    }

    /// Returns whether an abort waits for the end of the copy.
    pub(crate) async fn report_copy(&self, vm: &Id, report: CopyReport) -> Result<bool> {
        match self.agent.report_copy(vm, report).await {
            Ok(status) => Ok(status.is_abort_requested),
            // The agent is still that of release 0.4, so the cluster's aborts ask no host.
            Err(error) if error.get_status() == Some(404) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    async fn record_stop(&self, locked: &mut LockedRecord) -> Result<()> {
        // An unreadable status proves nothing, like a missing one.
        let status = self.read_status(&locked.domain_name).ok().flatten();
        let guest = status.as_ref().map_or(GuestState::Absent, |status| status.guest);
        let mut ended_copies = Vec::new();
        for vm in Vec::from_iter(locked.record.trackers.keys().cloned()) {
            locked.record.update_tracker(&vm, |tracker| {
                if let Tracker::Receiving { epoch } = *tracker {
                    ended_copies.push((vm.clone(), epoch));
                }
                tracker.handle_stop(guest);
            });
        }
        if let Some(status) = status.filter(|status| status.has_departed && locked.record.is_active) {
            for vm in locked.record.list_vms(Some(&status.domain)) {
                let placement = self.read_placement(&vm).await;
                locked.record.update_tracker(&vm, |tracker| tracker.handle_departure(guest, placement));
            }
        }
        locked.record.is_active = false;
        locked.save()?;
        for (vm, epoch) in ended_copies {
            // An agent that does not answer has most likely lost the hook's report too.
            let _ = self.report_copy(&vm, CopyReport { epoch, timeout_ms: Some(0) }).await;
        }
        Ok(())
    }

    pub(crate) async fn read_placement(&self, vm: &Id) -> Placement {
        self.agent.list_grants(Some(vm)).await.map_or(Placement::Unknown, |grants| find_placement(&grants, vm))
    }

    /// After a reboot, libvirt may start its domains before the agent has a session.
    async fn wait_for_grants(&self) -> Result<HostGrants> {
        let deadline = Instant::now() + self.agent_timeout;
        loop {
            let error = match self.agent.list_grants(None).await {
                Ok(grants) if grants.has_session => return Ok(grants),
                Ok(_) => anyhow!("the agent has no session"),
                Err(error) => error.into(),
            };
            if Instant::now() >= deadline {
                return Err(error.context(format!("the host's VMs are unknown after {:?}", self.agent_timeout)));
            }
            tokio::time::sleep(AGENT_POLL_INTERVAL).await;
        }
    }
}
