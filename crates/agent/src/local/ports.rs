//! Attaches and detaches ports, and records them so that the next agent process attaches them again.

use std::collections::BTreeMap;
use std::path::{Path as FilePath, PathBuf};
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use epochwall_client::local::{Port, PortSpec};
use epochwall_datapath::{Datapath, DropReason, PortCounters, PortDevices, is_identity_declared};
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::NodeState;
use super::interfaces::Interface;
use super::problem::{LocalError, Result};
use crate::AgentNode;
use crate::descriptor_store::{close_on_thread, remove_sockets, store_sockets};

const FILE_NAME: &str = "ports.json";
const FORMAT_VERSION: u32 = 1;

/// A name can pass to another VM's interface. Within one boot, an interface index does not.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct PortRecord {
    spec: PortSpec,
    interface_indexes: [u32; 2],
}

#[derive(Clone, Serialize, Deserialize)]
struct PortFile {
    format_version: u32,
    boot_id: String,
    ports: BTreeMap<Id, PortRecord>,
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

    /// Attaches each recorded port whose interfaces still exist, and forgets the others.
    ///
    /// The filters outlive an agent, so they are renewed only once every port forwards: each takes a run of `tc`.
    pub async fn reattach_ports(&self, datapath: &Datapath) {
        let mut file = self.file.lock().await;
        let records = std::mem::take(&mut file.ports);
        if records.is_empty() {
            return;
        }
        let (known, mut results) = (Interface::list_interfaces().await.unwrap_or_default(), Vec::new());
        for (vm, record) in records {
            let reattach_port = async {
                let (current_record, interfaces) = inspect_interfaces(record.spec.clone(), &known).await?;
                ensure!(current_record == record, "its interfaces have been replaced");
                attach_devices(datapath, &vm, open_devices(&interfaces)?)?;
                Ok(interfaces)
            };
            let result = reattach_port.await;
            results.push((vm, record, result));
        }
        for (vm, record, result) in results {
            match async { install_filters(&result?).await }.await {
                Ok(()) => drop(file.ports.insert(vm, record)),
                Err(error) => {
                    detach_devices(datapath, &vm);
                    tracing::warn!(%vm, "the port was not attached again: {error:#}");
                }
            }
        }
    }

    async fn attach_port(&self, datapath: &Datapath, vm: &Id, spec: PortSpec) -> anyhow::Result<()> {
        ensure!(
            find_drop_reason(datapath, vm) != Some(DropReason::IdentityUndeclared),
            "VM {vm} lacks mac or addresses, so its port would drop every frame; run `epochwall vm update {vm} --mac MAC \
             --addresses ADDRESS`, or `--source-check false` to accept any"
        );
        let mut file = self.file.lock().await;
        let (record, interfaces) = inspect_interfaces(spec, &[]).await?;
        let is_shared =
            |other: &PortRecord| other.interface_indexes.iter().any(|index| record.interface_indexes.contains(index));
        if let Some((other_vm, PortRecord { spec, .. })) =
            file.ports.iter().find(|(id, other)| *id != vm && is_shared(other))
        {
            bail!("VM {other_vm} has the interfaces {} and {}; ports cannot share one", spec.tap, spec.uplink);
        }
        match file.ports.get(vm) {
            Some(existing) if *existing == record => return Ok(()),
            // QEMU creates its TAP anew each time that it starts.
            Some(existing) if existing.spec == record.spec => self.detach_port(datapath, &mut file, vm)?,
            Some(PortRecord { spec, .. }) => {
                bail!("VM {vm} is attached to {} and {}; detach it first", spec.tap, spec.uplink)
            }
            None => {}
        }
        let devices = open_devices(&interfaces)?;
        install_filters(&interfaces).await?;
        attach_devices(datapath, vm, devices)?;
        self.write_record(&mut file, vm, Some(record)).inspect_err(|_| {
            detach_devices(datapath, vm);
        })
    }

    fn detach_port(&self, datapath: &Datapath, file: &mut PortFile, vm: &Id) -> anyhow::Result<()> {
        self.write_record(file, vm, None)?;
        detach_devices(datapath, vm);
        Ok(())
    }

    /// Changes `file` only if the change was written.
    fn write_record(&self, file: &mut PortFile, vm: &Id, record: Option<PortRecord>) -> anyhow::Result<()> {
        let mut changed = file.clone();
        changed.ports.remove(vm);
        changed.ports.extend(record.map(|record| (vm.clone(), record)));
        let temporary_path = self.path.with_extension("new");
        let result = fs::write(&temporary_path, serde_json::to_vec(&changed)?);
        let result = result.and_then(|()| fs::rename(&temporary_path, &self.path));
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        *file = changed;
        Ok(())
    }
}

async fn inspect_interfaces(spec: PortSpec, known: &[Interface]) -> anyhow::Result<(PortRecord, [Interface; 2])> {
    let (tap, uplink) = (Interface::inspect(&spec.tap, known).await?, Interface::inspect(&spec.uplink, known).await?);
    ensure!(tap.ifindex != uplink.ifindex, "tap and uplink are both {}", spec.tap);
    tap.require_unused().context("the agent must be the only path to the VM")?;
    if !uplink.is_tap() {
        uplink.require_unused().context("an uplink serves one VM alone")?;
    }
    Ok((PortRecord { spec, interface_indexes: [tap.ifindex, uplink.ifindex] }, [tap, uplink]))
}

fn open_devices([tap, uplink]: &[Interface; 2]) -> anyhow::Result<PortDevices> {
    Ok(PortDevices { guest: tap.open_as_guest()?, uplink: uplink.open_as_uplink()? })
}

fn attach_devices(datapath: &Datapath, vm: &Id, devices: PortDevices) -> io::Result<()> {
    store_sockets(vm, &devices);
    datapath.attach_port(vm.clone(), devices).inspect_err(|_| remove_sockets(vm.as_str()))
}

fn detach_devices(datapath: &Datapath, vm: &Id) {
    datapath.detach_port(vm.as_str());
    remove_sockets(vm.as_str());
}

async fn install_filters([tap, uplink]: &[Interface; 2]) -> anyhow::Result<()> {
    tap.isolate_as_guest().await?;
    uplink.isolate_as_uplink().await
}

/// Closes every port's devices at once, and keeps their records. Closing a packet socket waits for an RCU grace period,
/// and an exiting process would wait for one after the other.
pub(crate) fn close_ports(datapath: &Datapath) {
    for device in datapath.suspend().ports.into_iter().flat_map(|(_, devices)| [devices.guest, devices.uplink]) {
        close_on_thread(vec![device.descriptor]);
    }
}

/// Returns the reason for which a port of `vm` drops every frame, even under a valid lease.
fn find_drop_reason(datapath: &Datapath, vm: &Id) -> Option<DropReason> {
    match datapath.get_gate(vm.as_str()) {
        Some(gate) => (!is_identity_declared(&gate.identity.primary_nic)).then_some(DropReason::IdentityUndeclared),
        None => Some(DropReason::GateClosed),
    }
}

fn describe_port(datapath: &Datapath, vm: Id, PortSpec { tap, uplink }: PortSpec) -> Port {
    let counters = datapath.list_ports().into_iter().find_map(|(id, counters)| (id == vm).then_some(counters));
    let PortCounters { received, transmitted, receive_errors, transmit_errors, discarded } =
        counters.unwrap_or_default();
    let drop_reason = find_drop_reason(datapath, &vm).map(|reason| reason.to_string());
    Port { vm, tap, uplink, received, transmitted, transmit_errors, receive_errors, discarded, drop_reason }
}

fn describe_refusal(error: anyhow::Error) -> LocalError {
    LocalError::new(StatusCode::CONFLICT, format!("{error:#}"))
}

pub(super) async fn list_ports(State(node): NodeState) -> Json<Vec<Port>> {
    let file = node.ports.file.lock().await;
    Json(file.ports.iter().map(|(vm, record)| describe_port(&node.datapath, vm.clone(), record.spec.clone())).collect())
}

pub(super) async fn attach_port(
    State(node): NodeState,
    Path(vm): Path<Id>,
    Json(spec): Json<PortSpec>,
) -> Result<Json<Port>> {
    let AgentNode { ports, datapath, .. } = &*node;
    ports.attach_port(datapath, &vm, spec.clone()).await.map_err(describe_refusal)?;
    tracing::info!(%vm, spec.tap, spec.uplink, "port attached");
    Ok(Json(describe_port(datapath, vm, spec)))
}

pub(super) async fn detach_port(State(node): NodeState, Path(vm): Path<Id>) -> Result<Json<Port>> {
    let mut file = node.ports.file.lock().await;
    let record = file.ports.get(&vm).cloned();
    let record = record.ok_or_else(|| LocalError::new(StatusCode::NOT_FOUND, format!("VM {vm} has no port")))?;
    let port = describe_port(&node.datapath, vm.clone(), record.spec);
    node.ports.detach_port(&node.datapath, &mut file, &vm).map_err(describe_refusal)?;
    tracing::info!(%vm, "port detached");
    Ok(Json(port))
}
