//! Attaches and detaches ports, and records them so that the next agent process attaches them again.

use std::collections::BTreeMap;
use std::path::{Path as FilePath, PathBuf};
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use epochwall_client::local::{Port, PortSpec};
use epochwall_datapath::{
    Datapath, DropReason, PortCounters, PortDevice, PortDevices, PortId, PortStatus, is_identity_declared,
};
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::NodeState;
use super::interfaces::{Interface, is_deleted};
use super::port_sides::PortSides;
use super::problem::{LocalError, Result};
use crate::AgentNode;
use crate::descriptor_store::{close_on_thread, remove_sockets, store_sockets};

const FILE_NAME: &str = "ports.json";
const FORMAT_VERSION: u32 = 1;

/// A name can pass to another VM's interface. Within one boot, an interface index does not.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct PortRecord {
    spec: PortSpec,
    interface_indexes: [Option<u32>; 2],
}

impl PortRecord {
    fn new(spec: PortSpec, sides: &PortSides) -> Self {
        Self { spec, interface_indexes: sides.get_interface_indexes() }
    }

    fn iter_sockets(&self) -> impl Iterator<Item = &PathBuf> {
        self.spec.vhost_user.iter().chain(&self.spec.uplink_vhost_user)
    }

    fn shares_side_with(&self, other: &Self) -> bool {
        self.interface_indexes.iter().any(|index| index.is_some() && other.interface_indexes.contains(index))
            || self.iter_sockets().any(|path| other.iter_sockets().any(|other_path| other_path == path))
    }

    /// Describes each interface that was deleted, or replaced by another of its name, since the attachment.
    fn list_lost_interfaces(&self) -> Vec<String> {
        let sides = [&self.spec.tap, &self.spec.uplink].into_iter().zip(self.interface_indexes);
        let lost = sides.filter_map(|(name, index)| name.as_ref().zip(index)).filter(|&(_, index)| is_deleted(index));
        lost.map(|(name, _)| format!("{name}: the interface was deleted after the port was attached")).collect()
    }

    fn format_sides(&self) -> String {
        let interfaces = self.spec.tap.iter().chain(&self.spec.uplink).cloned();
        interfaces.chain(self.iter_sockets().map(|path| path.display().to_string())).collect::<Vec<_>>().join(" and ")
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct PortFile {
    format_version: u32,
    boot_id: String,
    ports: BTreeMap<PortId, PortRecord>,
}

pub(crate) struct PortRegistry {
    path: PathBuf,
    /// Held throughout each change.
    file: Mutex<PortFile>,
}

impl PortRegistry {
    pub fn load(data_directory: &FilePath, boot_id: &str) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let mut file = PortFile { format_version: FORMAT_VERSION, boot_id: boot_id.to_owned(), ports: BTreeMap::new() };
        match fs::read(&path).map(|bytes| serde_json::from_slice::<PortFile>(&bytes)) {
            Ok(Ok(saved)) if saved.boot_id != boot_id => {}
            Ok(Ok(saved)) if saved.format_version == FORMAT_VERSION => file = saved,
            // The file is not synced, because it is of no use after a reboot. A power loss can therefore truncate it.
            Ok(_) => tracing::warn!("{} is damaged or of another format; attach the ports again", path.display()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
        }
        Ok(Self { path, file: Mutex::new(file) })
    }

    /// Attaches each recorded port that `datapath` lacks if its interfaces still exist, and otherwise forgets it. A takeover
    /// lacks the ports that its predecessor had closed or forgotten.
    ///
    /// The filters outlive an agent, so they are renewed only once every port forwards: each takes a run of `tc`.
    pub async fn reattach_ports(&self, datapath: &Datapath) {
        let mut file = self.file.lock().await;
        let records = Vec::from_iter(file.ports.extract_if(.., |id, _| datapath.get_port_status(id).is_none()));
        if records.is_empty() {
            return;
        }
        let (known, mut results) = (Interface::list_interfaces().await.unwrap_or_default(), Vec::new());
        for (id, record) in records {
            let reattach_port = async {
                let sides = PortSides::inspect(&record.spec, &known).await?;
                ensure!(sides.get_interface_indexes() == record.interface_indexes, "its interfaces have been replaced");
                attach_devices(datapath, &id, sides.open_devices()?)?;
                Ok(sides)
            };
            let result = reattach_port.await;
            results.push((id, record, result));
        }
        for (id, record, result) in results {
            match async { result?.install_filters().await }.await {
                Ok(()) => drop(file.ports.insert(id, record)),
                Err(error) => {
                    detach_devices(datapath, &id);
                    tracing::warn!(port = %id, "the port was not attached again: {error:#}");
                }
            }
        }
    }

    async fn attach_port(&self, datapath: &Datapath, id: &PortId, spec: PortSpec) -> anyhow::Result<()> {
        let (vm, option) = (&id.vm, id.nic.as_ref().map(|nic| format!(" --nic {nic}")).unwrap_or_default());
        ensure!(
            find_drop_reason(datapath, id) != Some(DropReason::IdentityUndeclared),
            "VM {id} lacks mac or addresses, so its port would drop every frame; run `epochwall vm update {vm}{option} \
             --mac MAC --addresses ADDRESS`, or `--source-check false` to accept any"
        );
        let mut file = self.file.lock().await;
        let sides = PortSides::inspect(&spec, &[]).await?;
        let record = PortRecord::new(spec, &sides);
        let mut other_ports = file.ports.iter().filter(|(other_id, _)| *other_id != id);
        if let Some((other_id, other)) = other_ports.find(|(_, other)| other.shares_side_with(&record)) {
            bail!("VM {other_id} has {}; ports cannot share one", other.format_sides());
        }
        match file.ports.get(id) {
            Some(existing) if *existing == record => return Ok(()),
            // QEMU creates its TAP anew each time that it starts.
            Some(existing) if existing.spec == record.spec => self.detach_port(datapath, &mut file, id)?,
            Some(existing) => bail!("VM {id} is attached to {}; detach it first", existing.format_sides()),
            None => {}
        }
        let devices = sides.open_devices()?;
        sides.install_filters().await?;
        attach_devices(datapath, id, devices)?;
        self.write_record(&mut file, id, Some(record)).inspect_err(|_| detach_devices(datapath, id))
    }

    fn detach_port(&self, datapath: &Datapath, file: &mut PortFile, id: &PortId) -> anyhow::Result<()> {
        self.write_record(file, id, None)?;
        detach_devices(datapath, id);
        Ok(())
    }

    /// Changes `file` only if the change was written.
    fn write_record(&self, file: &mut PortFile, id: &PortId, record: Option<PortRecord>) -> anyhow::Result<()> {
        let mut changed = file.clone();
        changed.ports.remove(id);
        changed.ports.extend(record.map(|record| (id.clone(), record)));
        let temporary_path = self.path.with_extension("new");
        let result = fs::write(&temporary_path, serde_json::to_vec(&changed)?);
        let result = result.and_then(|()| fs::rename(&temporary_path, &self.path));
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        *file = changed;
        Ok(())
    }
}

fn attach_devices(datapath: &Datapath, id: &PortId, devices: PortDevices) -> io::Result<()> {
    store_sockets(id, &devices);
    datapath.attach_port(id.clone(), devices).inspect_err(|_| remove_sockets(&id.to_string()))
}

fn detach_devices(datapath: &Datapath, id: &PortId) {
    datapath.detach_port(id);
    remove_sockets(&id.to_string());
}

/// Closes every port's devices at once, and keeps their records. Closing a packet socket waits for an RCU grace period,
/// and an exiting process would wait for one after the other.
pub(crate) fn close_ports(datapath: &Datapath) {
    for device in datapath.suspend().ports.into_iter().flat_map(|(_, devices)| [devices.guest, devices.uplink]) {
        if let PortDevice::Kernel(device) = device {
            close_on_thread(vec![device.descriptor]);
        }
    }
}

/// Returns the reason for which a port drops every frame, even under a valid lease.
fn find_drop_reason(datapath: &Datapath, id: &PortId) -> Option<DropReason> {
    let Some(gate) = datapath.get_gate(id.vm.as_str()) else { return Some(DropReason::GateClosed) };
    let identity = gate.identity.find_nic(id.nic.as_ref().map(Id::as_str));
    (!identity.is_some_and(is_identity_declared)).then_some(DropReason::IdentityUndeclared)
}

fn describe_port(datapath: &Datapath, id: &PortId, spec: PortSpec) -> Port {
    let PortStatus { counters, disconnections } = datapath.get_port_status(id).unwrap_or_default();
    let PortCounters { received, transmitted, receive_errors, transmit_errors, discarded } = counters;
    let drop_reason = find_drop_reason(datapath, id).map(|reason| reason.to_string());
    let PortId { vm, nic } = id.clone();
    Port {
        vm,
        nic,
        spec,
        disconnections,
        received,
        transmitted,
        transmit_errors,
        receive_errors,
        discarded,
        drop_reason,
    }
}

fn describe_refusal(error: anyhow::Error) -> LocalError {
    LocalError::new(StatusCode::CONFLICT, format!("{error:#}"))
}

pub(super) async fn list_ports(State(node): NodeState) -> Json<Vec<Port>> {
    let file = node.ports.file.lock().await;
    let describe_record = |(id, record): (&PortId, &PortRecord)| {
        let mut port = describe_port(&node.datapath, id, record.spec.clone());
        port.disconnections.extend(record.list_lost_interfaces());
        port
    };
    Json(file.ports.iter().map(describe_record).collect())
}

pub(super) async fn attach_port(
    State(node): NodeState,
    Path(id): Path<PortId>,
    Json(spec): Json<PortSpec>,
) -> Result<Json<Port>> {
    let AgentNode { ports, datapath, .. } = &*node;
    ports.attach_port(datapath, &id, spec.clone()).await.map_err(describe_refusal)?;
    tracing::info!(port = %id, ?spec, "port attached");
    Ok(Json(describe_port(datapath, &id, spec)))
}

pub(super) async fn detach_port(State(node): NodeState, Path(id): Path<PortId>) -> Result<Json<Port>> {
    let mut file = node.ports.file.lock().await;
    let record = file.ports.get(&id).cloned();
    let record = record.ok_or_else(|| LocalError::new(StatusCode::NOT_FOUND, format!("VM {id} has no port")))?;
    let port = describe_port(&node.datapath, &id, record.spec);
    node.ports.detach_port(&node.datapath, &mut file, &id).map_err(describe_refusal)?;
    tracing::info!(port = %id, "port detached");
    Ok(Json(port))
}
