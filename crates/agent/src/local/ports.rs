//! Attaches and detaches ports, and records them so that the next agent process attaches them again.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::symlink;
use std::path::{Path as FilePath, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use epochwall_agent_core::Agent;
use epochwall_client::local::{Detachment, FlowCacheStatus, GrantQuery, Port, PortSpec};
use epochwall_datapath::{
    AdoptionError, Datapath, DropReason, PortCounters, PortDevice, PortDevices, PortId, has_distinct_tag,
    is_identity_declared,
};
use epochwall_host_network::{is_deleted, run_blocking};
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::detachments::RecentDetachments;
use super::isolation::IsolatedLink;
use super::port_repair::Supervision;
use super::port_sides::{PortSides, is_same_socket};
use super::port_states::{PortFaults, SharedMembers};
use super::problem::{LocalError, Result};
use super::{NodeState, adoption};
use crate::AgentNode;
use crate::descriptor_store::{close_on_thread, remove_sockets, store_sockets};

const FILE_NAME: &str = "ports.json";
/// Replaces [`FILE_NAME`] while a flow cache may forward.
const CACHED_FILE_NAME: &str = "ports-with-flow-caches.json";
/// [`FILE_NAME`] then links to this name inside that file. No agent of release 0.3 starts with such a link.
const REFUSAL_NAME: &str = "start-and-stop-the-later-release-before-a-downgrade";
const FORMAT_VERSION: u32 = 1;

/// A name can pass to another VM's interface, and an index to one from another network namespace; see [`Self::read_links`].
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct PortRecord {
    pub spec: PortSpec,
    pub interface_indexes: [Option<u32>; 2],
}

impl PortRecord {
    fn new(spec: PortSpec, sides: &PortSides) -> Self {
        Self { spec, interface_indexes: sides.get_interface_indexes() }
    }

    /// Returns `None` unless both sides are interfaces.
    pub fn get_both_indexes(&self) -> Option<[u32; 2]> {
        Some([self.interface_indexes[0]?, self.interface_indexes[1]?])
    }

    fn iter_sockets(&self) -> impl Iterator<Item = &PathBuf> {
        self.spec.vhost_user.iter().chain(&self.spec.uplink_vhost_user).chain(&self.spec.uplink_vhost_user_server)
    }

    /// It blocks.
    fn shares_side_with(&self, other: &Self) -> bool {
        self.interface_indexes.iter().any(|index| index.is_some() && other.interface_indexes.contains(index))
            || self.iter_sockets().any(|path| other.iter_sockets().any(|other_path| is_same_socket(other_path, path)))
    }

    /// Describes each interface whose index is free. It does not block.
    pub fn list_lost_interfaces(&self) -> Vec<String> {
        self.describe_lost_interfaces(is_deleted)
    }

    /// `is_lost` gets an interface index.
    pub fn describe_lost_interfaces(&self, is_lost: impl Fn(u32) -> bool) -> Vec<String> {
        let sides = [&self.spec.tap, &self.spec.uplink].into_iter().zip(self.interface_indexes);
        let lost = sides.filter_map(|(name, index)| name.as_ref().zip(index)).filter(|&(_, index)| is_lost(index));
        lost.map(|(name, _)| format!("{name}: the interface was deleted after the port was attached; a new one has no filter until `port attach`")).collect()
    }

    pub fn has_interface(&self) -> bool {
        self.interface_indexes != [None; 2]
    }

    fn format_sides(&self) -> String {
        let interfaces = self.spec.tap.iter().chain(&self.spec.uplink).cloned();
        interfaces.chain(self.iter_sockets().map(|path| path.display().to_string())).collect::<Vec<_>>().join(" and ")
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PortFile {
    format_version: u32,
    boot_id: String,
    pub ports: BTreeMap<PortId, PortRecord>,
    /// Why each recorded port that the datapath lacks was not attached again.
    #[serde(skip)]
    pub failures: BTreeMap<PortId, String>,
}

pub(crate) struct PortRegistry {
    /// Has [`FILE_NAME`] or [`CACHED_FILE_NAME`].
    path: Arc<parking_lot::Mutex<PathBuf>>,
    /// Held throughout each change.
    pub(super) file: Mutex<PortFile>,
    /// A copy of `file` for readers that must not wait for a change.
    published_file: parking_lot::Mutex<Arc<PortFile>>,
    /// Filled only on a host with a probe port, which does not stand in for these.
    detached_ports: parking_lot::Mutex<BTreeSet<PortId>>,
    pub(super) detachments: RecentDetachments,
    pub(super) supervision: parking_lot::Mutex<Supervision>,
}

impl PortRegistry {
    #[allow(clippy::disallowed_methods, reason = "it precedes the session, or the commit point of a takeover")]
    pub fn load(data_directory: &FilePath, boot_id: &str) -> anyhow::Result<Self> {
        let mut path = data_directory.join(FILE_NAME);
        let mut content = fs::read(&path);
        if content.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotADirectory) {
            path.set_file_name(CACHED_FILE_NAME);
            content = fs::read(&path);
        }
        let mut file = PortFile {
            format_version: FORMAT_VERSION,
            boot_id: boot_id.to_owned(),
            ports: BTreeMap::new(),
            failures: BTreeMap::new(),
        };
        match content.map(|bytes| serde_json::from_slice::<PortFile>(&bytes)) {
            Ok(Ok(saved)) if saved.boot_id != boot_id => {}
            Ok(Ok(saved)) if saved.format_version == FORMAT_VERSION => file = saved,
            // The file is not synced, because it is of no use after a reboot. A power loss can therefore truncate it.
            Ok(_) => tracing::warn!("{} is damaged or of another format; attach the ports again", path.display()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
        }
        let published_file = Arc::new(file.clone()).into();
        Ok(Self {
            path: Arc::new(path.into()),
            file: Mutex::new(file),
            published_file,
            detached_ports: Default::default(),
            detachments: Default::default(),
            supervision: Default::default(),
        })
    }

    /// Returns the job that renames the file, so that release 0.3 can or cannot read it. It blocks unless the file has that form.
    pub(super) fn create_renaming_job(&self, is_refused: bool) -> impl FnOnce() -> anyhow::Result<()> + use<> {
        let path = self.path.clone();
        move || set_released_agents_refused(&mut path.lock(), is_refused)
    }

    /// Waits for the current change, whose write a successor could miss. No other starts until the result is dropped.
    pub async fn suspend_changes(&self) -> impl Sized {
        self.file.lock().await
    }

    pub(super) fn get_published_file(&self) -> Arc<PortFile> {
        self.published_file.lock().clone()
    }

    /// Call this after each change of `file`.
    pub(super) fn publish_file(&self, file: &PortFile) {
        *self.published_file.lock() = Arc::new(file.clone());
    }

    pub(super) fn was_detached(&self, id: &PortId) -> bool {
        self.detached_ports.lock().contains(id)
    }

    async fn detach_port(&self, datapath: &Datapath, file: &mut PortFile, id: &PortId) -> anyhow::Result<()> {
        let own_socket =
            datapath.get_port_status(id).and_then(|_| file.ports.get(id)?.spec.uplink_vhost_user_server.clone());
        self.write_record(file, id, None).await?;
        if let Some(path) = own_socket {
            let _ = tokio::fs::remove_file(path).await;
        }
        adoption::record_detachment(datapath, id);
        self.supervision.lock().limit_faults.remove(id);
        self.detached_ports.lock().extend(datapath.has_probe_port().then(|| id.clone()));
        detach_devices(datapath, id).await;
        Ok(())
    }

    /// Changes `file` only if the change was written. It is not cancel-safe.
    pub(super) async fn write_record(
        &self,
        file: &mut PortFile,
        id: &PortId,
        record: Option<PortRecord>,
    ) -> anyhow::Result<()> {
        let mut changed = file.clone();
        changed.ports.remove(id);
        changed.failures.remove(id);
        changed.ports.extend(record.map(|record| (id.clone(), record)));
        let (path, bytes) = (self.path.clone(), serde_json::to_vec(&changed)?);
        run_blocking(move || replace_file(&path.lock(), &bytes)).await?;
        *file = changed;
        self.publish_file(file);
        Ok(())
    }
}

#[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread")]
fn replace_file(path: &FilePath, bytes: &[u8]) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("new");
    let result = fs::write(&temporary_path, bytes).and_then(|()| fs::rename(&temporary_path, path));
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// A crash leaves one of the two forms.
#[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread while a port forwards")]
fn set_released_agents_refused(path: &mut PathBuf, is_refused: bool) -> anyhow::Result<()> {
    let next_path = path.with_file_name(if is_refused { CACHED_FILE_NAME } else { FILE_NAME });
    let link_path = next_path.with_extension("link");
    let result = if *path == next_path {
        Ok(())
    } else if is_refused {
        let _ = fs::remove_file(&link_path);
        fs::copy(&*path, &next_path)
            .and_then(|_| symlink(FilePath::new(CACHED_FILE_NAME).join(REFUSAL_NAME), &link_path))
            .and_then(|()| fs::rename(&link_path, &*path))
    } else {
        fs::rename(&*path, &next_path)
    };
    result.with_context(|| format!("cannot move {} to {}", path.display(), next_path.display()))?;
    *path = next_path;
    Ok(())
}

pub(super) fn attach_devices(datapath: &Datapath, id: &PortId, devices: PortDevices) -> io::Result<()> {
    store_sockets(id, &devices);
    datapath.attach_port(id.clone(), devices).inspect_err(|_| remove_sockets(&id.to_string()))
}

pub(super) async fn detach_devices(datapath: &Datapath, id: &PortId) {
    let devices = datapath.take_port(id);
    remove_sockets(&id.to_string());
    close_devices(devices).await;
}

/// Closing a packet socket waits for an RCU grace period, in which the event loop must go on renewing the lease.
async fn close_devices(devices: impl Send + 'static) {
    let _ = tokio::task::spawn_blocking(move || drop(devices)).await;
}

impl AgentNode {
    /// Returns a warning if the guest could reach the host's network stack until now.
    async fn attach_port(
        &self,
        file: &mut PortFile,
        id: &PortId,
        mut spec: PortSpec,
    ) -> anyhow::Result<Option<String>> {
        let Self { ports, datapath, .. } = self;
        let period = spec.adopt_connections_ms.take().map(adoption::parse_period).transpose()?;
        let (vm, option) = (&id.vm, id.nic.as_ref().map(|nic| format!(" --nic {nic}")).unwrap_or_default());
        ensure!(
            find_gate_fault(datapath, id) != Some(DropReason::IdentityUndeclared),
            "VM {id} lacks mac or addresses, so its port would drop every frame; run `epochwall vm update {vm}{option} \
             --mac MAC --addresses ADDRESS`, or `--source-check false` to accept any"
        );
        let sides = PortSides::inspect(&spec, &[]).await?;
        let accepts_member = spec.uplink.as_ref().is_some_and(|uplink| self.is_plugged_port(id, uplink));
        let record = PortRecord::new(spec, &sides);
        let (mut other_ports, own_record) = (file.ports.clone(), record.clone());
        other_ports.remove(id);
        let find_sharing_port = move || other_ports.into_iter().find(|(_, other)| other.shares_side_with(&own_record));
        if let Some((other_id, other)) = run_blocking(find_sharing_port).await {
            bail!("VM {other_id} has {}; ports cannot share one", other.format_sides());
        }
        let existing = file.ports.get(id).cloned();
        let existing = run_blocking(move || existing.map(|record| record.read_links()).transpose()).await?;
        let existing = existing.map(|(_, record)| record);
        let is_repeat = existing.as_ref() == Some(&record) && datapath.get_port_status(id).is_some();
        let has_adopted = || is_repeat && adoption::get_status(datapath, id).is_some();
        if period.is_some() && existing.is_some() && !has_adopted() {
            return Err(adoption::describe_refusal(id, AdoptionError::NotFirstPort));
        }
        match existing {
            Some(_) if is_repeat => return Ok(None),
            Some(existing) if existing == record => {}
            // QEMU creates its TAP anew each time that it starts.
            Some(existing) if existing.spec == record.spec => {
                sides.require_unused(existing.interface_indexes, accepts_member).await?;
                ports.detach_port(datapath, file, id).await?;
            }
            Some(existing) => bail!("VM {id} is attached to {}; detach it first", existing.format_sides()),
            None => sides.require_unused([None; 2], accepts_member).await?,
        }
        let ([guest, _], is_member) = (sides.read_links().await?, sides.is_guest_member().await?);
        let mut unfiltered_guest = guest.map(|link| IsolatedLink::new(link, true, self.list_cache_program_ids()));
        if let Some(guest) = &mut unfiltered_guest
            && guest.read_isolation().await?[0].is_effective()
        {
            unfiltered_guest = None;
        }
        let attach = async {
            self.connect_sides(id, &sides).await?;
            let result = ports.write_record(file, id, Some(record)).await;
            if result.is_err() {
                detach_devices(datapath, id).await;
            }
            result
        };
        let result = adoption::attach_with_adoption(datapath, id, period, attach).await;
        // A filter would cut the running guest off from its bridge.
        if let Some(guest) = unfiltered_guest.as_mut().filter(|_| is_member && result.is_err())
            && let Err(error) = guest.remove_guest_isolation().await
        {
            return result.map(|()| None).context(format!("{} keeps the port's filter: {error:#}", guest.link.name));
        }
        let exposed_name = unfiltered_guest.filter(|guest| guest.link.is_up && !is_member).map(|guest| guest.link.name);
        result.map(|()| exposed_name.map(|name| {
            format!("{name} was up without a filter, so a guest on it could reach the host; `port plug` creates a TAP with its filter")
        }))
    }

    /// Attaches the port once its filters are installed.
    pub(super) async fn connect_sides(&self, id: &PortId, sides: &PortSides) -> anyhow::Result<()> {
        let devices = sides.open_devices().await?;
        if let Err(error) = async { self.install_isolation(id, sides.read_links().await?, None).await }.await {
            close_devices(devices).await;
            return Err(error);
        }
        Ok(attach_devices(&self.datapath, id, devices)?)
    }
}

/// Closes every port's devices at once, and keeps their records. Closing a packet socket waits for an RCU grace period,
/// and an exiting process would wait for one after the other.
pub(crate) fn close_ports(datapath: &Datapath) {
    for device in datapath.stop_ports().ports.into_iter().flat_map(|(_, devices)| [devices.guest, devices.uplink]) {
        if let PortDevice::Kernel(device) = device {
            close_on_thread(vec![device.descriptor]);
        }
    }
}

/// Returns the reason for which a port drops every frame, even under a valid lease.
fn find_gate_fault(datapath: &Datapath, id: &PortId) -> Option<DropReason> {
    let Some(gate) = datapath.get_gate(id.vm.as_str()) else { return Some(DropReason::GateClosed) };
    let nic = id.nic.as_ref().map(Id::as_str);
    let identity = gate.identity.find_nic(nic).filter(|_| has_distinct_tag(&gate.identity, nic));
    (!identity.is_some_and(is_identity_declared)).then_some(DropReason::IdentityUndeclared)
}

/// Returns the reason for which the VM's or the host's state makes a port drop every frame, in the order of the checks.
pub(super) fn find_drop_reason(node: &AgentNode, id: &PortId) -> Option<DropReason> {
    match find_gate_fault(&node.datapath, id) {
        None | Some(DropReason::IdentityUndeclared) if !node.read(Agent::has_lease) => Some(DropReason::LeaseExpired),
        reason => reason,
    }
}

/// It blocks.
fn describe_port(node: &AgentNode, id: &PortId, file: &PortFile, members: &SharedMembers) -> Port {
    let (status, failure) = (node.datapath.get_port_status(id), file.failures.get(id).map(String::as_str));
    let PortFaults { record, disconnections, size_limits: mut warnings } =
        PortFaults::inspect(node, id, &file.ports[id], status.as_ref(), failure, members);
    warnings.extend(node.ports.supervision.lock().limit_faults.get(id).cloned());
    let cached = status.as_ref().and_then(|status| status.cache_hit_count);
    let flow_cache = FlowCacheStatus {
        is_used: cached.is_some(),
        forwarded: cached.unwrap_or(0),
        reason: cached.is_none().then(|| node.explain_missing_cache(id, &record)),
    };
    let PortCounters { received, transmitted, receive_errors, transmit_errors, discarded } =
        status.unwrap_or_default().counters;
    let drop_reason = find_drop_reason(node, id).map(|reason| reason.to_string());
    let PortId { vm, nic } = id.clone();
    Port {
        vm,
        nic,
        spec: record.spec,
        disconnections,
        warnings,
        received,
        transmitted,
        transmit_errors,
        receive_errors,
        discarded,
        drop_reason,
        flow_cache,
        adoption: adoption::get_status(&node.datapath, id),
    }
}

fn describe_refusal(error: anyhow::Error) -> LocalError {
    LocalError::new(StatusCode::CONFLICT, format!("{error:#}"))
}

/// Describes the selected ports as they were last recorded.
async fn describe_ports(node: &Arc<AgentNode>, is_selected: impl Fn(&PortId) -> bool + Send + 'static) -> Vec<Port> {
    let (node, file) = (node.clone(), node.ports.get_published_file());
    run_blocking(move || {
        let members = SharedMembers::new();
        let ids = file.ports.keys().filter(|&id| is_selected(id));
        ids.map(|id| describe_port(&node, id, &file, &members)).collect()
    })
    .await
}

async fn describe_recorded_port(node: &Arc<AgentNode>, id: &PortId) -> Result<Port> {
    let selected_id = id.clone();
    let port = describe_ports(node, move |id| *id == selected_id).await.pop();
    port.ok_or_else(|| LocalError::new(StatusCode::NOT_FOUND, format!("VM {id} has no port")))
}

/// The list of one VM's ports does not wait for the port requests in progress, because its caller may have paused the guest.
pub(super) async fn list_ports(State(node): NodeState, Query(GrantQuery { vm }): Query<GrantQuery>) -> Json<Vec<Port>> {
    let _file = match vm {
        Some(_) => None,
        None => Some(node.ports.file.lock().await),
    };
    Json(describe_ports(&node, move |id| vm.as_ref().is_none_or(|vm| id.vm == *vm)).await)
}

pub(super) async fn attach_port(
    State(node): NodeState,
    Path(id): Path<PortId>,
    Json(spec): Json<PortSpec>,
) -> Result<Json<Port>> {
    run_to_completion(run_attachment(node, id, spec)).await
}

pub(super) async fn detach_port(State(node): NodeState, Path(id): Path<PortId>) -> Result<Json<Port>> {
    run_to_completion(run_detachment(node, id)).await
}

/// A client that disconnects during a write of the port file must not leave the file and the datapath different.
async fn run_to_completion(command: impl Future<Output = Result<Json<Port>>> + Send + 'static) -> Result<Json<Port>> {
    tokio::spawn(command)
        .await
        .map_err(|error| LocalError::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
}

async fn run_attachment(node: Arc<AgentNode>, id: PortId, spec: PortSpec) -> Result<Json<Port>> {
    if spec.tap.is_some() || spec.uplink.is_some() {
        node.start_port_supervision().map_err(describe_refusal)?;
    }
    let mut file = node.ports.file.lock().await;
    let result = node.attach_port(&mut file, &id, spec.clone()).await;
    if result.is_ok() {
        node.ports.detachments.replace_detachment(&id, None);
        node.update_rate_limits(&file, &id).await;
        // The answer names each defect that remains.
        if let Err(error) = node.repair_port(&mut file, &id, true).await {
            tracing::warn!(port = %id, "cannot repair the port: {error:#}");
        }
    }
    node.update_flow_cache(&file, &id).await;
    let exposure = result.map_err(describe_refusal)?;
    tracing::info!(port = %id, ?spec, "port attached");
    let mut port = describe_recorded_port(&node, &id).await?;
    port.warnings.extend(exposure);
    port.warnings.iter().for_each(|warning| tracing::warn!(port = %id, "{warning}"));
    Ok(Json(port))
}

async fn run_detachment(node: Arc<AgentNode>, id: PortId) -> Result<Json<Port>> {
    let mut file = node.ports.file.lock().await;
    let port = describe_recorded_port(&node, &id).await?;
    let record = file.ports[&id].clone();
    let was_queue_started = node.datapath.get_port_status(&id).and_then(|status| status.is_guest_queue_started);
    let detachment = record.spec.vhost_user.clone().zip(was_queue_started);
    let detachment = detachment.map(|(vhost_user, was_queue_started)| Detachment { vhost_user, was_queue_started });
    node.ports.detachments.replace_detachment(&id, detachment);
    node.ports.detach_port(&node.datapath, &mut file, &id).await.map_err(describe_refusal)?;
    node.update_flow_cache(&file, &id).await;
    if let Ok([Some(guest), _]) = run_blocking(move || record.remove_marks()).await
        && let Err(error) =
            IsolatedLink::new(guest, true, node.list_cache_program_ids()).replace_program_by_filters().await
    {
        tracing::warn!(port = %id, "the guest's interface keeps its tcx program: {error:#}");
    }
    tracing::info!(port = %id, "port detached");
    Ok(Json(port))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::net::UnixDatagram;
    use std::task::Poll;
    use std::time::Duration;

    use epochwall_datapath::{DatapathConfig, DeviceKind, KernelDevice};

    use super::*;

    #[tokio::test]
    async fn other_tasks_run_while_a_write_of_the_port_file_is_stalled() {
        let (directory, id) = (tempfile::tempdir().unwrap(), "vm".parse().unwrap());
        let registry = PortRegistry::load(directory.path(), "boot").unwrap();
        // A writer of a FIFO blocks until it has a reader.
        let path = directory.path().join(FILE_NAME).with_extension("new");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        let reader = std::thread::spawn(move || (receiver.recv_timeout(Duration::from_secs(120)), fs::read(path)));
        let mut file = registry.file.lock().await;
        let (result, _) = tokio::join!(biased; registry.write_record(&mut file, &id, None), async { sender.send(()) });
        result.unwrap();
        reader.join().unwrap().0.expect("the write blocked the event thread");
    }

    #[tokio::test]
    async fn release_0_3_cannot_read_the_ports_while_it_is_refused_and_this_release_can() {
        let directory = tempfile::tempdir().unwrap();
        let (id, spec): (PortId, _) = ("vm".parse().unwrap(), serde_json::json!({"tap": "a", "uplink": "b"}));
        let record = PortRecord { spec: serde_json::from_value(spec).unwrap(), interface_indexes: [Some(2), Some(3)] };
        let load_registry = || PortRegistry::load(directory.path(), "boot").unwrap();
        let registry = load_registry();
        registry.write_record(&mut *registry.file.lock().await, &id, Some(record)).await.unwrap();
        for is_refused in [true, true, false, false, true] {
            load_registry().create_renaming_job(is_refused)().unwrap();
            // That release starts unless the read fails in another way than with `NotFound`.
            let error = fs::read(directory.path().join(FILE_NAME)).err().map(|error| error.kind());
            assert_eq!(error, is_refused.then_some(io::ErrorKind::NotADirectory));
            assert!(load_registry().get_published_file().ports.contains_key(&id));
        }
    }

    /// The close of a lingering socket with unsent data blocks until its peer is closed.
    #[tokio::test]
    async fn detachment_does_not_block_the_event_loop_while_a_socket_closes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (peer, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 65_536]).is_ok() {}
        socket2::SockRef::from(&socket).set_linger(Some(Duration::from_secs(30))).unwrap();
        let [guest, uplink] = [socket.into(), UnixDatagram::unbound().unwrap().into()].map(|descriptor| {
            rustix::io::ioctl_fionbio(&descriptor, true).unwrap();
            KernelDevice::new(DeviceKind::PacketSocket, descriptor).into()
        });
        let (datapath, id) = (Datapath::start(&DatapathConfig::default()).unwrap(), "vm".parse::<Id>().unwrap().into());
        attach_devices(&datapath, &id, PortDevices { guest, uplink }).unwrap();

        let mut detachment = Box::pin(detach_devices(&datapath, &id));
        assert!(std::future::poll_fn(|context| Poll::Ready(detachment.as_mut().poll(context))).await.is_pending());
        assert!(datapath.get_port_status(&id).is_none());
        drop(peer);
        detachment.await;
    }
}
