//! The agent's handle on the workers.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::gate::Gates;
use crate::pipeline::{Pipeline, SharedState};
use crate::ports::probe::ProbePort;
use crate::publication::Snapshot;
use crate::statistics::VerdictCounters;
use crate::worker::{SharedPort, Worker};
use crate::{ConnectionTable, DatapathConfig, Gate, PacketCounters};

/// The packet workers of one host. Dropping it stops them.
pub struct Datapath {
    config: DatapathConfig,
    shared: Arc<SharedState>,
    probe_address: Option<SocketAddr>,
    /// Its lock also orders the replacements of the snapshot.
    workers: Mutex<Vec<Worker>>,
}

impl Datapath {
    /// Starts the workers, with no gates and no lease.
    pub fn start(config: &DatapathConfig) -> io::Result<Self> {
        let worker_count = usize::from(config.workers.max(1));
        let shared = Arc::new(SharedState::new(worker_count));
        let spawn_worker = |index| {
            let cpu = config.worker_cpus.iter().cycle().nth(index).copied();
            Worker::spawn(format!("worker-{index}"), Pipeline::new(shared.clone(), index), cpu)
        };
        let workers = (0..worker_count).map(spawn_worker).collect::<io::Result<Vec<_>>>()?;
        let mut probe_address = None;
        if let Some(address) = config.probe_address {
            let socket = UdpSocket::bind(address).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot bind --probe-address {address}: {error}"))
            })?;
            socket.set_nonblocking(true)?;
            rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
            probe_address = Some(socket.local_addr()?);
            let socket = Arc::new(socket);
            let port: SharedPort = Arc::new(Mutex::new(ProbePort::new(socket.clone())));
            for worker in &workers {
                worker.add_port(port.clone(), &[socket.as_fd()])?;
            }
        }
        Ok(Self { config: config.clone(), shared, probe_address, workers: Mutex::new(workers) })
    }

    /// Replaces the open gates and the lease. Returns when every worker has left older snapshots.
    ///
    /// `lease_deadline` is a time of [`crate::read_clock`].
    pub fn publish(&self, lease_deadline: Duration, gates: Vec<Gate>) {
        let snapshot = Snapshot { lease_deadline, gates: Arc::new(Gates::new(gates)) };
        let _workers = self.workers.lock();
        let _previous = self.shared.publication.replace(snapshot);
        self.shared.publication.drain();
    }

    /// Replaces the lease and keeps the gates. It does not wait for the workers, so use [`Self::publish`] to shorten
    /// a lease.
    pub fn extend_lease(&self, lease_deadline: Duration) {
        let _workers = self.workers.lock();
        let gates = self.shared.publication.get_current().gates.clone();
        self.shared.publication.replace(Snapshot { lease_deadline, gates });
    }

    /// Creates an empty table for one epoch of one VM. It uses no memory until its first packet or import.
    pub fn create_connection_table(&self) -> Arc<ConnectionTable> {
        Arc::new(ConnectionTable::new(self.config.connections))
    }

    /// Returns the published gate of `vm`, whether or not the lease is valid.
    pub fn get_gate(&self, vm: &str) -> Option<Gate> {
        self.shared.publication.get_current().gates.find(vm).cloned()
    }

    /// Returns the bound address of the probe port.
    pub fn get_probe_address(&self) -> Option<SocketAddr> {
        self.probe_address
    }

    /// Returns the counters of all VMs and ports since the start.
    pub fn get_counters(&self) -> PacketCounters {
        VerdictCounters::sum(&self.shared.counters)
    }
}
