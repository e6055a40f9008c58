//! Runs a [`Witness`] on a UDP socket and on links to the store nodes, and gives agents a [`LeaseSocket`] to reach it.
//!
//! Datagrams and links each have a thread of their own, so a witness inside a store node waits for none of its work.

#![forbid(unsafe_code)]

mod datagrams;
mod lease_socket;
mod machine_file;
mod record_file;
mod store_links;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{Builder, JoinHandle};

use epochwall_clock::read_authority_clock;
use epochwall_lease::{Witness, WitnessCounters, WitnessPhase};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::Member;
use epochwall_transport::{Endpoint, Role};
use parking_lot::Mutex;

pub use lease_socket::LeaseSocket;
use machine_file::MachineFile;
pub use record_file::RecordFile;

#[derive(Clone, Debug)]
pub struct WitnessConfig {
    /// The UDP address for renewals.
    pub listen_address: SocketAddr,
    /// Where agents reach it.
    pub advertised_address: String,
    pub failure_domain: String,
    /// The witness also connects to the voters that its table names.
    pub store_addresses: Vec<String>,
    /// The path of a store node's [`RecordFile`].
    pub record_path: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug)]
pub struct WitnessStatistics {
    pub phase: WitnessPhase,
    /// It is registered, and the last leader has not refused it.
    pub is_accepted: bool,
    /// It is active, and belongs to a witness set.
    pub is_member: bool,
    pub table_revision: Revision,
    pub store_link_count: usize,
    pub counters: WitnessCounters,
}

/// What the node's threads share.
struct Shared {
    witness: Mutex<Witness>,
    store_addresses: Mutex<Vec<String>>,
    record_file: Option<RecordFile>,
    /// Each open link holds a clone.
    link_token: Arc<()>,
    is_stopping: AtomicBool,
}

impl Shared {
    fn list_store_addresses(&self) -> BTreeSet<String> {
        let mut addresses = BTreeSet::from_iter(self.store_addresses.lock().clone());
        addresses.extend(self.witness.lock().list_store_addresses().map(str::to_owned));
        addresses
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}

/// A running witness. Dropping it stops its threads and frees its port.
pub struct WitnessNode {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    /// Stays locked until the threads have ended.
    _machine_file: MachineFile,
}

impl WitnessNode {
    /// The witness takes its id from the certificate of `endpoint`.
    pub fn start(config: WitnessConfig, endpoint: Endpoint) -> io::Result<Self> {
        let WitnessConfig { listen_address, advertised_address, failure_domain, store_addresses, record_path } = config;
        let socket = datagrams::bind_socket(listen_address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on UDP {listen_address}: {error}")))?;
        let member = Member { id: endpoint.get_identity().id, address: advertised_address, failure_domain };
        // Owning the port and the lock proves that a predecessor on this machine has sent its last approval.
        let machine_file = match MachineFile::open(&endpoint.get_renewal_file().with_extension("machine")) {
            // A store node has no slot, and needs the file only to change its address.
            Err(error) if endpoint.get_identity().role == Role::Store => {
                tracing::warn!("{error}");
                MachineFile::create_unshared()
            }
            // Without the file, a dedicated witness would be refused after each restart.
            result => result?,
        };
        let mut witness = Witness::new(member, machine_file.machine, rand::random(), read_authority_clock());
        let record_file = record_path.map(RecordFile::open);
        witness.record = record_file.as_ref().and_then(RecordFile::get_view);
        let shared = Arc::new(Shared {
            witness: Mutex::new(witness),
            store_addresses: Mutex::new(store_addresses),
            record_file,
            link_token: Arc::default(),
            is_stopping: AtomicBool::new(false),
        });
        let mut node = Self { shared: shared.clone(), threads: Vec::new(), _machine_file: machine_file };
        let serve_datagrams = {
            let shared = shared.clone();
            move || datagrams::serve_datagrams(&socket, &shared)
        };
        node.threads.push(Builder::new().name("witness".into()).spawn(serve_datagrams)?);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        node.threads.push(Builder::new().name("witness-links".into()).spawn(move || {
            runtime.block_on(store_links::maintain_links(shared, endpoint));
            runtime.shutdown_background();
        })?);
        Ok(node)
    }

    /// Returns the configured store nodes, and those of the lease table.
    pub fn list_store_addresses(&self) -> BTreeSet<String> {
        self.shared.list_store_addresses()
    }

    /// Replaces [`WitnessConfig::store_addresses`].
    pub fn set_store_addresses(&self, addresses: Vec<String>) {
        *self.shared.store_addresses.lock() = addresses;
    }

    pub fn get_statistics(&self) -> WitnessStatistics {
        let witness = self.shared.witness.lock();
        let status = witness.get_status(read_authority_clock());
        WitnessStatistics {
            phase: status.phase,
            is_accepted: status.phase == WitnessPhase::Active && witness.get_refusal().is_none(),
            is_member: witness.is_member(),
            table_revision: status.table.map_or(Revision::ZERO, |(_, revision)| revision),
            store_link_count: Arc::strong_count(&self.shared.link_token) - 1,
            counters: witness.get_counters(),
        }
    }
}

impl Drop for WitnessNode {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}
