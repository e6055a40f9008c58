//! The agent's handle on the workers.

mod flow_caches;
mod open_gates;
#[cfg(feature = "test-tools")]
mod test_ports;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use epochwall_flow_log::FlowQueue;
use epochwall_policy::{Direction, Id};
use parking_lot::{Mutex, MutexGuard};

use crate::flow_cache::bindings::CacheBindings;
use crate::gate::Gates;
use crate::pipeline::Pipeline;
use crate::ports::replay::ReplayPort;
use crate::ports::vm_port::{VmPort, count_backlog_bytes};
use crate::publication::Publisher;
use crate::statistics::VerdictCounters;
use crate::worker::{Registration, Worker};
use crate::{
    Backlog, ConnectionTable, DatapathConfig, DropReason, Gate, IndexReplacement, PacketCounters, PortBacklogs,
    PortDevices, PortId, PortStatus, read_clock,
};

/// How long a suspension waits for the turns of frames that ports have already received.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(10);

/// The descriptors of a suspended datapath. Frames queue in the kernel while someone keeps them open.
#[derive(Debug, Default)]
pub struct Descriptors {
    pub probe_socket: Option<OwnedFd>,
    pub ports: Vec<(PortId, PortDevices)>,
    /// The frames that ports have received and not filtered.
    pub backlogs: BTreeMap<PortId, PortBacklogs>,
}

#[derive(Default)]
struct Ports {
    real: BTreeMap<PortId, (Arc<Mutex<VmPort>>, Registration)>,
    /// A cache stays while its port is suspended, and can precede the port after a restart.
    flow_caches: CacheBindings,
    /// Set by [`Datapath::stop_ports`].
    is_stopped: bool,
    #[cfg(feature = "test-tools")]
    test: test_ports::TestPorts,
}

/// The packet workers of one host. Dropping it stops them and closes the ports.
pub struct Datapath {
    config: DatapathConfig,
    /// One per worker.
    counters: Vec<Arc<VerdictCounters>>,
    /// The highest that [`Self::get_counters`] has returned.
    forwarded_count: AtomicU64,
    /// Locked before `ports`.
    publisher: Mutex<Publisher<Gates>>,
    ports: Mutex<Ports>,
    workers: Vec<Worker>,
    flow_queue: Option<FlowQueue>,
}

impl Datapath {
    /// Starts the workers, with no gates and no lease.
    pub fn start(config: &DatapathConfig) -> io::Result<Self> {
        let datapath = Self::start_suspended(config)?;
        datapath.resume(Descriptors::default())?;
        Ok(datapath)
    }

    /// Like [`Self::start`], but leaves the probe port to [`Self::resume`].
    pub fn start_suspended(config: &DatapathConfig) -> io::Result<Self> {
        let (publisher, readers) = Publisher::new(config.workers.max(1).into());
        let (mut counters, mut workers) = (Vec::new(), Vec::new());
        for (index, pipeline) in readers.into_iter().map(Pipeline::new).enumerate() {
            let cpu = config.worker_cpus.iter().cycle().nth(index).copied();
            counters.push(pipeline.counters.clone());
            workers.push(Worker::spawn(format!("worker-{index}"), pipeline, cpu)?);
        }
        Ok(Self {
            config: config.clone(),
            counters,
            forwarded_count: 0.into(),
            publisher: Mutex::new(publisher),
            ports: Mutex::default(),
            workers,
            flow_queue: None,
        })
    }

    /// Makes the tables that are created from now on log their flows to `queue`.
    pub fn set_flow_queue(&mut self, queue: FlowQueue) {
        self.flow_queue = Some(queue);
    }

    /// Replaces the open gates and the lease. Returns when every worker has left older snapshots.
    ///
    /// `lease_deadline` is a time of [`read_clock`].
    pub fn publish(&self, lease_deadline: Duration, gates: Vec<Gate>) {
        let vms = self.ports.lock().flow_caches.iter_caches().map(|(id, _)| id.vm.clone()).collect();
        self.change_gates(lease_deadline, vms, move |current| *current = Gates::new(&gates));
        while self.continue_slot_reviews(false) {}
    }

    /// Like [`Self::publish`], but only opens, replaces or (with `None`) closes the listed gates. Returns true if it
    /// has [deferred a review](Self::enable_deferred_reviews).
    pub fn update_gates(
        &self,
        lease_deadline: Duration,
        changes: impl IntoIterator<Item = (Id, Option<Gate>)>,
    ) -> bool {
        let changes: Vec<_> = changes.into_iter().collect();
        self.publisher.lock().inspect(|_, gates| {
            for (vm, new_gate) in &changes {
                match (gates.find(vm.as_str()), new_gate) {
                    (_, Some(gate)) => gate.connections.record_open_gate(gate),
                    (Some(gate), None) => gate.connections.record_closing_gate(gate),
                    (None, None) => {}
                }
            }
        });
        let vms = self.select_cached_vms(changes.iter().map(|(vm, _)| vm));
        self.change_gates(lease_deadline, vms, move |gates| {
            changes.iter().for_each(|(vm, gate)| gates.set_gate(vm, gate.clone()))
        })
    }

    /// Changes indexes of open gates, all at once, and keeps the lease. Returns when every worker has left older
    /// snapshots. The old indexes are released by the next change of the gates or the lease. The result is as for
    /// [`Self::update_gates`].
    ///
    /// # Panics
    /// If an open gate lacks the policy or the set of its replacement.
    pub fn replace_indexes(&self, replacements: Vec<IndexReplacement>) -> bool {
        let vms = self.select_cached_vms(replacements.iter().flat_map(|replacement| replacement.vms.iter()));
        let mut publisher = self.publisher.lock();
        let lease_deadline = publisher.inspect(|deadline, _| deadline);
        let change =
            move |gates: &mut Gates| replacements.iter().for_each(|replacement| gates.replace_index(replacement));
        publisher.publish(lease_deadline, change, |_, _, _| ());
        publisher.inspect(|_, gates| self.ports.lock().flow_caches.follow_gates(lease_deadline, gates, &vms))
    }

    /// `vms` includes each VM with a flow cache whose gate `change` affects.
    fn change_gates(
        &self,
        lease_deadline: Duration,
        vms: Vec<Id>,
        change: impl Fn(&mut Gates) + Send + 'static,
    ) -> bool {
        let (mut publisher, mut ports) = (self.publisher.lock(), self.ports.lock());
        publisher.publish(lease_deadline, change, |current_deadline, current, next| {
            ports.lock_opening_ports((current_deadline, current), (lease_deadline, next))
        });
        let is_deferred = publisher.inspect(|_, gates| ports.flow_caches.follow_gates(lease_deadline, gates, &vms));
        publisher.apply_pending_change();
        #[cfg(feature = "test-tools")]
        publisher.inspect(|_, gates| self.update_synthetic_ports(ports, gates));
        is_deferred
    }

    /// Replaces the lease and keeps the gates. It does not wait for the workers, so use [`Self::publish`] to shorten
    /// a lease.
    pub fn extend_lease(&self, lease_deadline: Duration) {
        let (mut publisher, mut ports) = (self.publisher.lock(), self.ports.lock());
        let opening_ports =
            publisher.inspect(|deadline, gates| ports.lock_opening_ports((deadline, gates), (lease_deadline, gates)));
        publisher.extend_lease(lease_deadline);
        drop(opening_ports);
        ports.flow_caches.follow_lease(lease_deadline);
        publisher.apply_pending_change();
    }

    /// Creates an empty table for one epoch of one VM. It uses no memory until its first packet or import.
    pub fn create_connection_table(&self) -> Arc<ConnectionTable> {
        Arc::new(ConnectionTable::with_flow_queue(self.config.connections, self.flow_queue.clone()))
    }

    /// Returns the published gate of `vm`, whether or not the lease is valid.
    pub fn get_gate(&self, vm: &str) -> Option<Gate> {
        self.publisher.lock().inspect(|_, gates| gates.find(vm).cloned())
    }

    /// Returns the counters of all VMs and ports since the start.
    pub fn get_counters(&self) -> PacketCounters {
        let mut counters = VerdictCounters::sum(self.counters.iter().map(Arc::as_ref));
        counters.forwarded += self.ports.lock().flow_caches.count_hits();
        // A frame counts as forwarded until its transmission has failed, and a metric must not decrease.
        counters.forwarded =
            counters.forwarded.max(self.forwarded_count.fetch_max(counters.forwarded, Ordering::Relaxed));
        counters
    }

    pub fn has_probe_port(&self) -> bool {
        cfg_select! {
            feature = "test-tools" => self.config.probe_address.is_some(),
            _ => false,
        }
    }

    /// Connects `devices` through the gate of the port's VM, which need not be open yet.
    pub fn attach_port(&self, id: PortId, devices: PortDevices) -> io::Result<()> {
        self.resume_port(id, devices, None)
    }

    /// `backlogs` is `None` for devices that no port has used.
    fn resume_port(&self, id: PortId, devices: PortDevices, backlogs: Option<PortBacklogs>) -> io::Result<()> {
        let mut ports = self.ports.lock();
        if ports.is_stopped {
            return Err(io::Error::other("the agent is stopping"));
        }
        if ports.real.contains_key(&id) {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, format!("VM {id} already has a port")));
        }
        let is_new = backlogs.is_none();
        let mut port = VmPort::new(id.clone(), devices, backlogs.unwrap_or_default());
        if let Some(cache) = ports.flow_caches.get_cache(&id) {
            port.set_flow_cache(Some(cache.clone()));
            if is_new {
                port.select_frames(true)?;
                // The sockets have had copies of the hits until now.
                port.discard_frames();
            }
        }
        let port = Arc::new(Mutex::new(port));
        let mut locked_port = port.lock();
        let registration = self.select_worker().add_port(port.clone());
        let mut devices = locked_port.devices.iter_mut().flat_map(PortDevices::iter_mut);
        let result = devices.try_for_each(|device| device.start_watching(&registration.watcher));
        drop(devices);
        drop(locked_port);
        result.inspect_err(|_| drop(take_devices(&port, &registration)))?;
        ports.real.insert(id, (port, registration));
        Ok(())
    }

    /// Closes a port, which forwards nothing after the call. Returns false if there is none.
    pub fn detach_port(&self, id: &PortId) -> bool {
        self.take_port(id).is_some()
    }

    /// Like [`Self::detach_port`], but leaves the closing of the devices to the caller.
    pub fn take_port(&self, id: &PortId) -> Option<PortDevices> {
        let mut ports = self.ports.lock();
        ports.flow_caches.remove_cache(id);
        let removed = ports.real.remove(id);
        drop(ports);
        removed.and_then(|(port, registration)| take_devices(&port, &registration))
    }

    pub fn get_port_status(&self, id: &PortId) -> Option<PortStatus> {
        let port = self.ports.lock().real.get(id)?.0.clone();
        Some(port.lock().read_status())
    }

    /// Stops filtering, and returns the probe socket and the file of the backlogs. Until [`Self::suspend`], each port only
    /// moves frames from its devices to its backlogs, so that no queue overflows. If this fails, nothing has changed.
    pub fn start_buffering(&self) -> io::Result<(Option<OwnedFd>, File)> {
        let mut ports = self.ports.lock();
        let (file, backlogs) = Backlog::create_file(2 * ports.real.len())?;
        let mut backlogs = backlogs.into_iter();
        for (port, _) in ports.real.values() {
            port.lock().start_buffering([(); 2].map(|()| backlogs.next().expect("each port has two backlogs")));
        }
        Ok((ports.take_probe_socket(), file))
    }

    /// Calls `visit` with the devices of each port, between two of its turns.
    pub fn visit_ports(&self, mut visit: impl FnMut(&PortId, &PortDevices) -> io::Result<()>) -> io::Result<()> {
        let ports = self.ports.lock();
        ports
            .real
            .iter()
            .try_for_each(|(id, (port, _))| port.lock().devices.iter().try_for_each(|devices| visit(id, devices)))
    }

    /// Takes the probe socket and every port from the workers. Only the flow caches forward their frames after the call.
    pub fn suspend(&self) -> Descriptors {
        let mut ports = self.ports.lock();
        let probe_socket = ports.take_probe_socket();
        let deadline = read_clock() + DRAIN_TIMEOUT;
        while ports.real.values().filter(|(port, _)| port.lock().stop_receiving()).count() > 0
            && read_clock() < deadline
        {
            std::thread::sleep(DRAIN_TIMEOUT / 100);
        }
        // The busiest port stops last, and resumes first.
        let mut ports = Vec::from_iter(std::mem::take(&mut ports.real));
        ports.sort_by_cached_key(|(_, (port, _))| count_backlog_bytes(&port.lock().backlogs));
        let mut descriptors = Descriptors { probe_socket, ..Descriptors::default() };
        for (id, (port, registration)) in ports {
            descriptors.ports.extend(take_devices(&port, &registration).map(|devices| (id.clone(), devices)));
            descriptors.backlogs.insert(id, std::mem::take(&mut port.lock().backlogs));
        }
        descriptors
    }

    /// As [`Self::suspend`], and refuses every later port, so that the connection tables are final.
    pub fn stop_ports(&self) -> Descriptors {
        let caches = self.list_flow_caches();
        let mut ports = self.ports.lock();
        ports.is_stopped = true;
        caches.iter().for_each(|(id, _)| ports.flow_caches.remove_cache(id));
        drop(ports);
        self.suspend()
    }

    /// Gives the result of [`Self::suspend`], possibly another process's, to the workers. Publish the gates first:
    /// the frames that queued meanwhile are then filtered, not dropped.
    ///
    /// A port that fails is closed, and the others still resume. The error is that of the first failure.
    pub fn resume(&self, mut descriptors: Descriptors) -> io::Result<()> {
        let get_backlog_bytes = |id: &PortId| descriptors.backlogs.get(id).map(count_backlog_bytes);
        descriptors.ports.sort_by_cached_key(|(id, _)| Reverse(get_backlog_bytes(id)));
        let mut result = Ok(());
        for (id, devices) in descriptors.ports {
            let port_result =
                self.resume_port(id.clone(), devices, Some(descriptors.backlogs.remove(&id).unwrap_or_default()));
            result =
                result.and(port_result.map_err(|error| io::Error::new(error.kind(), format!("port {id}: {error}"))));
        }
        #[cfg(feature = "test-tools")]
        let result = result.and(self.open_probe_port(descriptors.probe_socket));
        result
    }

    /// Passes `frames` through a worker under the gate of `vm`, and returns their verdicts. It blocks until then.
    ///
    /// The frames use an empty connection table of their own, so they change nothing for the VM's live traffic.
    pub fn replay_frames(
        &self,
        vm: Id,
        nic: Option<Id>,
        frames: Vec<(Direction, Bytes)>,
    ) -> Vec<Result<(), DropReason>> {
        let (sender, receiver) = mpsc::channel();
        let port = ReplayPort::new(vm, nic, frames, ConnectionTable::new(self.config.connections), sender);
        let _registration = self.select_worker().add_port(Arc::new(Mutex::new(port)));
        receiver.recv().expect("the worker outlives the call")
    }

    /// Returns the worker with the fewest ports. All of a port's frames go to one worker, which keeps their order.
    pub(crate) fn select_worker(&self) -> &Worker {
        self.workers.iter().min_by_key(|worker| worker.get_port_count()).expect("there is at least one worker")
    }
}

impl Ports {
    fn take_probe_socket(&mut self) -> Option<OwnedFd> {
        cfg_select! {
            feature = "test-tools" => self.test.take_probe_socket(),
            _ => None,
        }
    }

    /// Empties and locks each port whose gate is closed under `current` and open under `next`, each a lease deadline
    /// with its gates. The ports must stay locked until `next` is published. Otherwise a slow or paused worker would
    /// deliver frames that arrived while the gate was closed.
    fn lock_opening_ports(&self, current: (Duration, &Gates), next: (Duration, &Gates)) -> Vec<MutexGuard<'_, VmPort>> {
        let now = LazyCell::new(read_clock);
        let is_open =
            |(deadline, gates): (Duration, &Gates), vm: &Id| *now < deadline && gates.find(vm.as_str()).is_some();
        let opening_ports = self.real.iter().filter(|(id, _)| !is_open(current, &id.vm) && is_open(next, &id.vm));
        let mut opening_ports: Vec<_> = opening_ports.map(|(_, (port, _))| port.lock()).collect();
        opening_ports.iter_mut().for_each(|port| port.discard_frames());
        opening_ports
    }
}

/// Waits for the end of the port's turn.
fn take_devices(port: &Mutex<VmPort>, registration: &Registration) -> Option<PortDevices> {
    let mut devices = port.lock().devices.take()?;
    devices.iter_mut().for_each(|device| device.stop_watching(&registration.watcher));
    Some(devices)
}
