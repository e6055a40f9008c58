//! Runs the [agent state machine](epochwall_agent_core) on sockets, and enforces its gates in the datapath.
//!
//! One thread handles every link, so that an update goes from the socket to the workers and back without a wake-up.
//! That thread also renews the lease, so `clippy.toml` bans blocking calls, and each exception says why it delays no renewal.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod actions;
mod checked_file;
mod descriptor_store;
mod final_view_file;
mod flow_logging;
mod gap_log;
mod indexing;
mod lease_socket;
mod live_queries;
mod local;
mod lock;
mod logging;
#[cfg(test)]
mod memory_tests;
mod position_file;
mod position_record;
mod previews;
mod queries;
mod relay_links;
mod release_file;
mod rule_names;
mod saved_tables;
mod staging_file;
mod table_files;
mod takeover;
#[cfg(all(test, debug_assertions))]
mod tests;
mod traffic;
mod transfer_source;
mod transfer_target;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use epochwall_agent_core::{Agent, AgentConfig};
use epochwall_client::local::AGENT_SOCKET_NAME;
use epochwall_clock::read_lease_clock;
pub use epochwall_clock::read_namespace_offset;
use epochwall_datapath::{ConnectionTable, Datapath, DatapathConfig};
use epochwall_flow_log::FlowLog;
pub use epochwall_flow_log::{FlowLogConfig, LossReason};
use epochwall_policy::Id;
use epochwall_protocol::messages::WitnessView;
use epochwall_protocol::{HistoryId, LinkId, Time};
use epochwall_transport::{Endpoint, Listener, Sender, Service, Timer, services};
use epochwall_witness::{LeaseSocket, RecordFile};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, watch};

pub use self::indexing::Index;
pub use self::lock::DirectoryLock;
use self::table_files::TableFiles;
pub use self::takeover::{TAKE_OVER_VARIABLE, Takeover};

/// What an agent listens for.
pub const SERVICES: &[Service] = &[services::HANDOFF, services::HOST_QUERY];
/// How long a stopping agent waits for its session to end. Otherwise the session has to expire.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const LISTEN_RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct AgentNodeConfig {
    pub data_directory: PathBuf,
    /// A directory in a tmpfs, for the connection tables. `None` selects one in `/dev/shm`.
    pub runtime_directory: Option<PathBuf>,
    pub failure_domain: String,
    pub zone: Option<String>,
    pub seed_addresses: Vec<String>,
    pub datapath: DatapathConfig,
    pub flow_log: FlowLogConfig,
    /// Describes the settings that a takeover cannot change.
    pub fixed_settings: String,
}

impl AgentNodeConfig {
    fn create_agent_config(&self, endpoint: &Endpoint, handoff_address: &str) -> AgentConfig {
        AgentConfig {
            host: endpoint.get_identity().id,
            failure_domain: self.failure_domain.clone(),
            zone: self.zone.clone(),
            handoff_address: handoff_address.to_owned(),
            seed_addresses: self.seed_addresses.clone(),
            random_seed: rand::random(),
        }
    }
}

/// A directory that only release 0.1 has used has no file, and its host knows of no set. A new directory gets an empty
/// file, which holds no record, because its host may have lost one.
#[allow(clippy::disallowed_methods, reason = "it precedes the session, or the commit point of a takeover")]
fn open_record_file(data_directory: &Path, lock: &DirectoryLock) -> RecordFile {
    let path = data_directory.join("witnesses.json");
    let file = RecordFile::open(path.clone());
    if std::fs::File::create_new(path).is_ok() && lock.has_earlier_holder() {
        file.set_view(&WitnessView::default());
    }
    file
}

/// What a first process creates, and a successor inherits.
struct Resources {
    lock: DirectoryLock,
    api_listener: UnixListener,
    takeover_listener: UnixListener,
    listen_address: SocketAddr,
    handoff_address: String,
}

pub struct AgentNode {
    endpoint: Endpoint,
    datapath: Datapath,
    flow_log: Option<FlowLog>,
    data_directory: PathBuf,
    resources: Resources,
    ports: local::PortRegistry,
    flow_caches: local::FlowCacheRegistry,
    launcher: takeover::SuccessorLauncher,
    fixed_settings: String,
    core: Mutex<AgentCore>,
    timer: Timer,
    lease_socket: LeaseSocket,
    record_file: RecordFile,
    position_file: position_file::PositionFile,
    position_timer: Timer,
    final_view_file: final_view_file::FinalViewFile,
    release_file: release_file::ReleaseFile,
    staging_file: staging_file::StagingFile,
    prompt_datagrams_needed: Notify,
    review_deferred: Notify,
    state_changed: Notify,
    /// The history of the last session, and the host's index in it.
    session: watch::Sender<Option<(HistoryId, u32)>>,
    is_stopping: AtomicBool,
    shutdown: OnceCell<()>,
}

struct AgentCore {
    agent: Agent<Index>,
    tables: BTreeMap<Id, Arc<ConnectionTable>>,
    relay_links: BTreeMap<LinkId, relay_links::RelayLink>,
    /// The links from the sources of migrations.
    source_links: BTreeMap<LinkId, Sender>,
    /// The migrations that are staged on other hosts, or whose handoff is unconfirmed.
    transfers: BTreeMap<Id, transfer_source::Transfer>,
    table_files: TableFiles,
    traffic: traffic::TrafficHistories,
    /// For the next [`Agent::confirm_publication`].
    has_deferred_review: bool,
    /// The deadline that the timer is armed with.
    deadline: Option<Time>,
    /// The value of [`AgentNode::session`], which this saves each event from locking.
    published_session: Option<(HistoryId, u32)>,
}

impl AgentCore {
    fn new(agent: Agent<Index>, table_files: TableFiles) -> Self {
        let (tables, relay_links, source_links, transfers, traffic) = Default::default();
        Self {
            agent,
            tables,
            relay_links,
            source_links,
            transfers,
            table_files,
            traffic,
            deadline: None,
            published_session: None,
            has_deferred_review: false,
        }
    }
}

impl AgentNode {
    /// Starts without a session. `listener` accepts [`SERVICES`].
    pub async fn start(
        config: &AgentNodeConfig,
        lock: DirectoryLock,
        endpoint: Endpoint,
        listener: Listener,
        handoff_address: String,
    ) -> anyhow::Result<Arc<Self>> {
        let agent_config = config.create_agent_config(&endpoint, &handoff_address);
        let (inherited_caches, secrets) = local::InheritedCaches::recover(&lock);
        let agent = Agent::new(agent_config, secrets, read_lease_clock());
        let resources = Resources {
            lock,
            api_listener: local::bind_private_socket(&config.data_directory.join(AGENT_SOCKET_NAME))?,
            takeover_listener: local::bind_private_socket(&config.data_directory.join(takeover::SOCKET_NAME))?,
            listen_address: listener.get_local_address(),
            handoff_address,
        };
        let datapath = Datapath::start(&config.datapath).context("cannot start the datapath")?;
        let node = Self::assemble_agent(config, endpoint, agent, datapath, resources)?;
        let has_every_table =
            node.resources.lock.is_from_earlier_boot() || node.core.lock().table_files.has_complete_marker();
        node.update(|_, _| ());
        node.restore_tables();
        // As late as possible, because it stops the cached flows. No link exists before the first `await`.
        node.adopt_flow_caches(inherited_caches);
        if !has_every_table {
            node.update(Agent::record_table_loss);
        }
        node.core.lock().write_complete_marker();
        descriptor_store::discard_inherited_sockets();
        node.spawn_tasks();
        tokio::spawn(node.clone().accept_sources(listener));
        node.reattach_ports().await;
        node.serve_local_sockets();
        Ok(node)
    }

    fn assemble_agent(
        config: &AgentNodeConfig,
        endpoint: Endpoint,
        mut agent: Agent<Index>,
        mut datapath: Datapath,
        resources: Resources,
    ) -> anyhow::Result<Arc<Self>> {
        let (runtime_directory, boot_id) = (config.runtime_directory.as_deref(), resources.lock.get_boot_id());
        let table_files = TableFiles::open(runtime_directory, &config.data_directory, boot_id);
        let flow_log = config.open_flow_log(endpoint.get_identity().id)?;
        flow_log.iter().for_each(|log| datapath.set_flow_queue(log.get_queue().clone()));
        agent.enable_deferred_reviews();
        datapath.enable_deferred_reviews();
        let record_file = open_record_file(&config.data_directory, &resources.lock);
        if let Some(view) = record_file.get_view() {
            agent.inherit_witness_record(view);
        }
        let (current_directory, earlier_directories) = table_files.get_runtime_directories();
        let is_preserved = config.runtime_directory.is_some() || position_file::is_default_directory_preserved();
        let has_rebooted = resources.lock.is_from_earlier_boot();
        let record_directory = current_directory.filter(|directory| {
            is_preserved
                && !position_file::detect_record_loss(
                    &config.data_directory,
                    directory,
                    earlier_directories,
                    has_rebooted,
                )
        });
        let position_file =
            position_file::PositionFile::open(&config.data_directory, record_directory, earlier_directories);
        let session_history = position_file.get_position().map(|position| position.history);
        if let Some(position) = position_file.get_position() {
            agent.inherit_position(position);
        }
        if has_rebooted {
            agent.record_reboot();
        } else if let Some(revision) = table_files.read_previous_boot_revision().filter(|_| !agent.has_session()) {
            agent.inherit_previous_boot_revision(revision);
        }
        let release_file = release_file::ReleaseFile::open(&config.data_directory);
        agent.inherit_completed_releases(release_file.get_releases());
        let staging_file = staging_file::StagingFile::open(&config.data_directory, boot_id);
        agent.inherit_staged_sources(staging_file.get_sources());
        Ok(Arc::new(Self {
            release_file,
            staging_file,
            record_file,
            position_file,
            position_timer: Timer::new().context("cannot create a timer")?,
            final_view_file: final_view_file::FinalViewFile::open(&config.data_directory, boot_id, session_history),
            lease_socket: LeaseSocket::new(endpoint.get_source_address()).context("cannot open the lease socket")?,
            prompt_datagrams_needed: Notify::new(),
            review_deferred: Notify::new(),
            endpoint,
            datapath,
            flow_log,
            ports: local::PortRegistry::load(&config.data_directory, resources.lock.get_boot_id())?,
            flow_caches: local::FlowCacheRegistry::new(config.datapath.flow_cache),
            data_directory: config.data_directory.clone(),
            resources,
            launcher: takeover::SuccessorLauncher::new().context("cannot find this executable")?,
            fixed_settings: config.fixed_settings.clone(),
            core: Mutex::new(AgentCore::new(agent, table_files)),
            timer: Timer::new().context("cannot create a timer")?,
            state_changed: Notify::new(),
            session: watch::Sender::new(None),
            is_stopping: AtomicBool::new(false),
            shutdown: OnceCell::new(),
        }))
    }

    fn spawn_tasks(self: &Arc<Self>) {
        tokio::spawn(self.clone().run_timer());
        tokio::spawn(self.clone().run_position_timer());
        tokio::spawn(self.record_file.write_views());
        tokio::spawn(self.final_view_file.write_records());
        tokio::spawn(self.release_file.write_releases());
        tokio::spawn(self.staging_file.write_sources());
        tokio::spawn(self.clone().clean_table_files());
        tokio::spawn(self.clone().read_prompt_datagrams());
        tokio::spawn(self.clone().follow_certificate());
        tokio::spawn(self.clone().continue_slot_reviews());
        self.start_flow_log();
    }

    async fn run_position_timer(self: Arc<Self>) {
        while self.position_timer.wait_for_expiry().await.is_ok() {
            self.position_file.start_writing();
        }
    }

    async fn follow_certificate(self: Arc<Self>) {
        let mut reloads = self.endpoint.subscribe_to_reloads();
        reloads.mark_changed();
        while reloads.changed().await.is_ok() {
            let serial = self.endpoint.get_identity().serial;
            self.update(|agent, now| agent.set_certificate_serial(&serial, now));
        }
    }

    fn serve_local_sockets(self: &Arc<Self>) {
        let node = self.clone();
        tokio::spawn(async move {
            while let Err(error) = tokio::try_join!(node.clone().serve_local_api(), node.clone().accept_successors()) {
                tracing::error!(%error, "cannot serve the local sockets; retrying");
                tokio::time::sleep(LISTEN_RETRY_DELAY).await;
            }
        });
    }

    /// Closes every gate, saves the connection tables, and ends the session so that no change waits for this host.
    /// A further call only waits for the first.
    pub async fn shut_down(self: &Arc<Self>) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.shutdown.get_or_init(|| self.run_shutdown()).await;
    }

    /// From then on no successor may take over.
    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    async fn run_shutdown(self: &Arc<Self>) {
        local::close_ports(&self.datapath);
        self.release_flow_caches();
        // A target refuses the table once this session has ended.
        self.flush_transfers().await;
        self.update(Agent::shut_down);
        self.resources.lock.flush_secrets();
        self.position_file.close();
        self.core.lock().save_tables();
        let wait_for_end = self.wait_until(|agent, _| (!agent.has_session()).then_some(()));
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, wait_for_end).await.is_err() {
            tracing::warn!("the session did not end within {SHUTDOWN_TIMEOUT:?}; it will expire with its lease");
        }
        self.flush_flow_log();
    }

    /// The receiver has the history of the last session, and the host's index in it.
    pub fn subscribe_to_session(&self) -> watch::Receiver<Option<(HistoryId, u32)>> {
        self.session.subscribe()
    }

    pub fn get_datapath(&self) -> &Datapath {
        &self.datapath
    }

    pub fn read<T>(&self, read: impl FnOnce(&Agent<Index>, Time) -> T) -> T {
        read(&self.core.lock().agent, read_lease_clock())
    }

    /// Evaluates `check` after each event until it returns a value.
    pub async fn wait_until<T>(&self, mut check: impl FnMut(&Agent<Index>, Time) -> Option<T>) -> T {
        loop {
            let state_changed = self.state_changed.notified();
            match self.read(&mut check) {
                Some(result) => return result,
                None => state_changed.await,
            }
        }
    }
}
