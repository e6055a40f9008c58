//! Keeps each attached port [correct](super::port_defects) while other programs change the host: it repairs each defect, or
//! sets the exposed interface down until the defect is gone. It also follows the guests' outbound rate limits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use epochwall_datapath::{IsolationProgram, PortId};
use epochwall_host_network::{
    ChangeSubscription, InterfaceChanges, LinkState, RateLimits, UserSpaceMembers, run_blocking,
};
use tokio::time::Instant;

use super::port_defects::{Defect, GUEST_SIDE, PortInspection, format_closed_name};
use super::ports::{PortFile, PortRecord, detach_devices};
use crate::AgentNode;

/// For [`PolledState`], and for the ports that still have a defect.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// A pause after each scan keeps the kernel's RTNL lock free for at least three quarters of the time.
const PAUSE_FACTOR: u32 = 3;

#[derive(Default)]
pub(super) struct Supervision {
    is_started: bool,
    /// The last error of each port's repair, which is logged once.
    errors: BTreeMap<PortId, String>,
    /// Why the uplink lacks a limit of the guest's side.
    pub limit_faults: BTreeMap<PortId, String>,
}

/// What the kernel changes without a notification: the packet sockets, and the tcx programs of the ports' interfaces.
#[derive(PartialEq)]
struct PolledState(Option<UserSpaceMembers>, Vec<Vec<u32>>);

impl PolledState {
    /// It blocks.
    fn read_state(file: &PortFile) -> Self {
        let list_programs = |record: &PortRecord| {
            let [guest, uplink] = record.interface_indexes;
            [(guest, true), (guest, false), (uplink, true)].map(|(index, is_ingress)| {
                index.map(|index| IsolationProgram::list_programs(index, is_ingress)).unwrap_or_default()
            })
        };
        Self(UserSpaceMembers::read_sockets().ok(), file.ports.values().flat_map(list_programs).collect())
    }
}

impl PortFile {
    /// `None` selects every port.
    fn select_ports(&self, interface_indexes: Option<&BTreeSet<u32>>) -> BTreeSet<PortId> {
        let is_selected = |index: &u32| interface_indexes.is_none_or(|indexes| indexes.contains(index));
        let ports = self.ports.iter().filter(|(_, record)| record.interface_indexes.iter().flatten().any(is_selected));
        ports.map(|(id, _)| id.clone()).collect()
    }
}

impl AgentNode {
    /// Starts the task at the first call.
    pub(super) fn start_port_supervision(self: &Arc<Self>) -> Result<()> {
        let mut supervision = self.ports.supervision.lock();
        if !supervision.is_started {
            let subscription = ChangeSubscription::subscribe_to_filters();
            let subscription = subscription.context("cannot subscribe to the kernel's changes of interfaces")?;
            tokio::spawn(self.clone().supervise_ports(subscription));
            supervision.is_started = true;
        }
        Ok(())
    }

    async fn supervise_ports(self: Arc<Self>, subscription: ChangeSubscription) {
        // `None` stands for a change of every interface.
        let (mut changes, mut deadline) = (None::<InterfaceChanges>, Instant::now());
        let (mut polled_state, mut defective_ids) = (None, BTreeSet::new());
        loop {
            let (file, is_periodic) = (self.ports.get_published_file(), Instant::now() >= deadline);
            let mut indexes = changes.as_ref().map(|changes| changes.indexes.clone());
            if let Some(changed_indexes) = indexes.take_if(|indexes| !indexes.is_empty()) {
                indexes = run_blocking(move || LinkState::add_dependent_indexes(changed_indexes)).await;
            }
            if is_periodic {
                deadline = Instant::now() + SCAN_INTERVAL;
                let file = file.clone();
                let previous_state = polled_state.replace(run_blocking(move || PolledState::read_state(&file)).await);
                indexes = indexes.filter(|_| previous_state == polled_state);
            }
            defective_ids.extend(file.select_ports(indexes.as_ref()));
            let scan_duration;
            (defective_ids, scan_duration) = self.repair_ports(defective_ids, is_periodic).await;
            let filter_indexes = changes.as_ref().map(|changes| &changes.filter_indexes);
            if filter_indexes.is_none_or(|indexes| !indexes.is_empty()) {
                // The lock waits for a port that is being attached.
                let ids = self.ports.file.lock().await.select_ports(filter_indexes);
                for id in ids {
                    self.update_rate_limits(&*self.ports.file.lock().await, &id).await;
                }
            }
            tokio::time::sleep((scan_duration * PAUSE_FACTOR).min(SCAN_INTERVAL)).await;
            let result = tokio::time::timeout_at(deadline, subscription.wait_for_changes()).await;
            changes = result.unwrap_or_else(|_| Some(InterfaceChanges::default()));
        }
    }

    pub(super) async fn repair_every_port(self: &Arc<Self>) {
        self.repair_ports(self.ports.get_published_file().select_ports(None), true).await;
    }

    /// Returns those of `ids` that had a defect, and the duration of the scan, which does not wait for a port command.
    async fn repair_ports(
        self: &Arc<Self>,
        mut ids: BTreeSet<PortId>,
        retries_closed: bool,
    ) -> (BTreeSet<PortId>, Duration) {
        if ids.is_empty() {
            return (ids, Duration::ZERO);
        }
        let node = self.clone();
        let select_defective_ports = move || {
            let (start, file, members) =
                (Instant::now(), node.ports.get_published_file(), UserSpaceMembers::read_sockets());
            ids.retain(|id| {
                let Some((record, status)) = file.ports.get(id).zip(node.datapath.get_port_status(id)) else {
                    return false;
                };
                let inspection = members
                    .as_ref()
                    .ok()
                    .and_then(|members| node.inspect_port(id, record, Some(&status), members).ok());
                inspection.is_none_or(|inspection| !inspection.defects.is_empty())
            });
            (ids, start.elapsed())
        };
        let (ids, scan_duration) = run_blocking(select_defective_ports).await;
        self.ports.supervision.lock().errors.retain(|id, _| ids.contains(id));
        for id in &ids {
            let result = self.repair_port(&mut *self.ports.file.lock().await, id, retries_closed).await;
            if let Err(error) = result.map_err(|error| format!("{error:#}"))
                && self.ports.supervision.lock().errors.insert(id.clone(), error.clone()).as_ref() != Some(&error)
            {
                tracing::warn!(port = %id, "cannot repair the port: {error}");
            }
        }
        (ids, scan_duration)
    }

    /// Returns `None` unless the port is attached.
    async fn inspect_attached_port(self: &Arc<Self>, file: &PortFile, id: &PortId) -> Result<Option<PortInspection>> {
        let Some(record) = file.ports.get(id).filter(|record| record.has_interface() && !self.is_stopping()) else {
            return Ok(None);
        };
        let (node, id, record) = (self.clone(), id.clone(), record.clone());
        let inspect_port = move || {
            let Some(status) = node.datapath.get_port_status(&id) else { return Ok(None) };
            node.inspect_port(&id, &record, Some(&status), &UserSpaceMembers::read_sockets()?).map(Some)
        };
        run_blocking(inspect_port).await
    }

    /// A failed attempt causes notifications, so the filter of a closed interface is tried again only if `retries_closed` is set.
    pub(super) async fn repair_port(
        self: &Arc<Self>,
        file: &mut PortFile,
        id: &PortId,
        retries_closed: bool,
    ) -> Result<()> {
        let Some(mut inspection) = self.inspect_attached_port(file, id).await? else { return Ok(()) };
        let (mut result, defects) = (Ok(()), std::mem::take(&mut inspection.defects));
        for defect in &defects {
            let is_closed = |side| defects.iter().any(|other| matches!(*other, Defect::Closed(index) if index == side));
            if matches!(defect, Defect::UserSpaceSwitch | Defect::Closed(_))
                || !retries_closed && defect.get_exposed_side().is_some_and(is_closed)
            {
                continue;
            }
            let repair = self.repair_defect(file, id, &mut inspection, defect).await;
            if let Some(description) = inspection.describe_defect(defect).filter(|_| repair.is_ok()) {
                tracing::warn!(port = %id, "repaired a defect: {description}");
            }
            result = result.and(repair);
        }
        if defects.iter().any(|defect| defect.get_exposed_side().is_some() || matches!(defect, Defect::Closed(_)))
            && let Some(inspection) = self.inspect_attached_port(file, id).await?
        {
            let id = id.clone();
            result = run_blocking(move || update_closed_sides(&id, &inspection)).await.and(result);
        }
        result
    }

    async fn repair_defect(
        self: &Arc<Self>,
        file: &mut PortFile,
        id: &PortId,
        inspection: &mut PortInspection,
        defect: &Defect,
    ) -> Result<()> {
        match *defect {
            Defect::OutdatedName => self.ports.write_record(file, id, Some(inspection.record.clone())).await?,
            Defect::UnboundSocket => {
                detach_devices(&self.datapath, id).await;
                self.start_port_retries();
            }
            Defect::NoMark(side) => {
                let link = inspection.sides[side].as_ref().map(|side| side.link.clone());
                let result = run_blocking(move || link.iter().try_for_each(|link| link.set_port_mark(true))).await;
                result.context("cannot add an alternative name to the interface")?;
            }
            Defect::StaleCache => self.stop_flow_cache(id),
            Defect::DisplacedCache => self.update_flow_cache(file, id).await,
            Defect::NoIsolation(..) => {
                let sides = inspection.sides.clone().map(|side| Some(side?.link));
                self.install_isolation(id, sides, defect.get_exposed_side()).await?;
            }
            Defect::Master => {
                let link = inspection.sides[GUEST_SIDE].as_ref().map(|side| side.link.clone());
                run_blocking(move || link.iter().try_for_each(|link| link.set_master(None))).await?;
            }
            Defect::Peer(ref defect) => {
                let defect = defect.clone();
                run_blocking(move || defect.repair_peer()).await?;
            }
            Defect::UserSpaceSwitch | Defect::Closed(_) => {}
        }
        Ok(())
    }

    pub(super) async fn update_rate_limits(&self, file: &PortFile, id: &PortId) {
        let Some(record) = file.ports.get(id).filter(|_| self.datapath.get_port_status(id).is_some()).cloned() else {
            return;
        };
        let copy_limits = async {
            let [Some(guest), uplink] = run_blocking(move || record.read_links()).await?.0 else { return Ok(()) };
            let (limits, uplink) = (RateLimits::read_filters(&guest).await?, uplink.filter(|uplink| !uplink.is_tap()));
            if let Some(uplink) = &uplink {
                limits.copy_filters(uplink).await.context("cannot apply the guest's rate limit to the uplink")?;
            }
            limits.require_limits_kept(uplink.is_some())
        };
        let fault = copy_limits.await.err().map(|error| format!("{error:#}"));
        let faults = &mut self.ports.supervision.lock().limit_faults;
        let previous_fault = faults.remove(id);
        fault.iter().filter(|_| fault != previous_fault).for_each(|fault| tracing::warn!(port = %id, "{fault}"));
        faults.extend(fault.map(|fault| (id.clone(), fault)));
    }
}

/// Sets each exposed interface down, and each other one up that the agent has set down. It blocks.
fn update_closed_sides(id: &PortId, inspection: &PortInspection) -> Result<()> {
    let update_side = |index: usize, link: &LinkState| {
        let name = format_closed_name(link);
        let is_closed = link.alternative_names.contains(&name);
        match inspection.defects.iter().find(|defect| defect.get_exposed_side() == Some(index)) {
            Some(defect) if link.is_up => {
                tracing::warn!(port = %id, "closing the port: {}", inspection.describe_defect(defect).unwrap_or_default());
                let result = if is_closed { Ok(()) } else { link.set_alternative_name(&name, true) };
                link.set_up(false).and(result)
            }
            None if is_closed => {
                tracing::info!(port = %id, interface = link.name, "opening the port again");
                link.set_up(true).and_then(|()| link.set_alternative_name(&name, false))
            }
            _ => Ok(()),
        }
    };
    let results =
        [0, 1].map(|index| inspection.sides[index].iter().try_for_each(|side| update_side(index, &side.link)));
    results.into_iter().collect::<std::io::Result<()>>().context("cannot set an interface down or up")
}
