//! The new process's side of a takeover.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use epochwall_agent_core::{Agent, AgentAction, TableLabel};
use epochwall_client::local::SocketPath;
use epochwall_clock::read_lease_clock;
use epochwall_datapath::{
    Backlog, CopyHolder, Datapath, Descriptors, ImportError, PortBacklogs, PortDevice, PortDevices, PortId,
};
use epochwall_encoding::Extension;
use epochwall_names::NameCache;
use epochwall_protocol::Time;
use epochwall_protocol::feature_level::{AgentLevel, FEATURE_LEVEL};
use epochwall_transport::Endpoint;

use super::addresses::{UnresolvedWitnesses, resolve_witnesses};
use super::channel::Channel;
use super::preload::PreloadedPolicies;
use super::{
    Answer, BacklogPositions, FORMAT_VERSION, FilterStates, PREVIOUS_FORMAT_VERSION, Remainder, Request, SOCKET_NAME,
    Snapshot, TableChunks,
};
use crate::local::InheritedCaches;
use crate::lock::DirectoryLock;
use crate::{AgentNode, AgentNodeConfig, Index, Resources};

/// The predecessor applies the timeout that protects its lease. This one only guards against a stopped predecessor.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(15);
/// Held until the commit point, so that the listeners and the links that follow it find free descriptors.
const SPARE_DESCRIPTOR_COUNT: usize = 32;
/// How long the first renewal may wait for the review of cached flows that may follow older rules.
const STALE_SLOT_TIMEOUT: Duration = Duration::from_millis(50);

pub enum Takeover {
    /// The node forwards. It needs [`AgentNode::reattach_ports`], and a listener on `listen_address`, which is free once
    /// the predecessor has exited.
    Complete { node: Arc<AgentNode>, listen_address: SocketAddr },
    /// No agent was running, or it is exiting.
    NoPredecessor,
}

impl AgentNode {
    /// Blocks the calling thread. The runtime must be single-threaded, so that no task acts before the commit point.
    pub fn take_over(config: &AgentNodeConfig, endpoint: &Endpoint) -> Result<Takeover> {
        Self::attempt_takeover(config, endpoint).or_else(|error| {
            // The predecessor continues meanwhile.
            error.downcast::<UnresolvedWitnesses>()?.wait_for_lookups();
            Self::attempt_takeover(config, endpoint)
        })
    }

    fn attempt_takeover(config: &AgentNodeConfig, endpoint: &Endpoint) -> Result<Takeover> {
        let path = config.data_directory.join(SOCKET_NAME);
        let stream = match SocketPath::open(&path).and_then(|path| UnixStream::connect(path.get_short_path())) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused) => {
                return Ok(Takeover::NoPredecessor);
            }
            result => result.with_context(|| format!("cannot connect to {}", path.display()))?,
        };
        let mut channel = Channel::new(stream, PREDECESSOR_TIMEOUT)?;
        let request = Request {
            oldest_format_version: PREVIOUS_FORMAT_VERSION,
            fixed_settings: config.fixed_settings.clone(),
            newest_format_version: FORMAT_VERSION,
            feature_level: AgentLevel::new(FEATURE_LEVEL),
            zone: Extension(config.zone.clone()),
        };
        let answer = match channel.send_message(&request).and_then(|()| channel.receive_message()) {
            // The agent is exiting. If it is not, it keeps the directory's lock.
            Err(error) if is_disconnection(&error) => return Ok(Takeover::NoPredecessor),
            result => result.context("the running agent did not answer")?,
        };
        let has_flow_caches = matches!(answer, Answer::Accepted { format_version: FORMAT_VERSION });
        let snapshot = match answer {
            Answer::Accepted { format_version: PREVIOUS_FORMAT_VERSION..=FORMAT_VERSION } => {
                receive_snapshot(&mut channel)
            }
            Answer::Accepted { format_version } => bail!("the running agent chose the unknown format {format_version}"),
            Answer::AcceptedInFirstFormat => bail!("the running agent is of release 0.1; upgrade it to 0.3 first"),
            Answer::ShuttingDown => {
                channel.read_to_end(&mut Vec::new()).context("the running agent did not exit")?;
                return Ok(Takeover::NoPredecessor);
            }
            Answer::Refused(reason) => bail!("the running agent refused the takeover: {reason}"),
        };
        let result = snapshot.and_then(|(snapshot, policies)| {
            Self::adopt_state(config, endpoint, &mut channel, snapshot, &policies, has_flow_caches)
        });
        result.map_err(|error| match error.downcast_ref::<io::Error>().filter(|error| is_disconnection(error)) {
            Some(_) => anyhow!("the takeover failed: the running agent gave it up or exited, and its log says why"),
            None => error.context("the takeover failed"),
        })
    }

    fn adopt_state(
        config: &AgentNodeConfig,
        endpoint: &Endpoint,
        channel: &mut Channel,
        Snapshot {
            mut agent, tables, listen_address, handoff_address, additions, addresses, has_current_slots, ..
        }: Snapshot,
        policies: &PreloadedPolicies,
        has_flow_caches: bool,
    ) -> Result<Takeover> {
        let started_at = Instant::now();
        let now = read_lease_clock();
        check_clock_reading(agent.get_clock_reading(), now)?;
        agent.additions = additions;
        let agent = Agent::resume(config.create_agent_config(endpoint, &handoff_address), agent, now);
        match addresses.0 {
            Some(addresses) => NameCache::get_shared().inherit_addresses(addresses),
            None => resolve_witnesses(NameCache::get_shared(), agent.list_witness_sets())?,
        }
        let resources = Resources {
            lock: DirectoryLock::from_locked_file(channel.receive_descriptor()?.into())?,
            api_listener: channel.receive_descriptor()?.into(),
            takeover_listener: channel.receive_descriptor()?.into(),
            listen_address,
            handoff_address,
        };
        let cached_ports: Vec<PortId> = if has_flow_caches { channel.receive_message()? } else { Vec::new() };
        let cache_descriptors = cached_ports.into_iter().map(|id| Ok((id, channel.receive_descriptor()?)));
        let caches = InheritedCaches::from_descriptors(&resources.lock, cache_descriptors.collect::<io::Result<_>>()?)?;
        let datapath = Datapath::start_suspended(&config.datapath).context("cannot start the datapath")?;
        let node = Self::assemble_agent(config, endpoint.clone(), agent, datapath, resources)?;
        node.import_tables(tables)?;
        node.require_no_evictions()?;
        let deferred_actions = node.open_gates(policies, now);
        let spare_descriptors: io::Result<Vec<_>> =
            (0..SPARE_DESCRIPTOR_COUNT).map(|_| node.resources.lock.file.try_clone()).collect();
        let spare_descriptors = spare_descriptors.context("too few file descriptors are left")?;
        let loaded_at = Instant::now();
        channel.send_message(&())?;
        let mut descriptors = node.receive_remainder(channel)?;
        node.import_filter_states(channel.receive_message()?);
        descriptors.backlogs = receive_backlogs(channel)?;
        channel.send_message(&())?;
        // This is the host's only agent now, so no error may end it.
        drop(spare_descriptors);
        node.adopt_flow_caches(caches);
        // A port that fails is left to `reattach_ports`.
        if let Err(error) = node.datapath.resume(descriptors) {
            tracing::warn!(%error, "cannot resume a port");
        }
        let (load_us, pause_us) = ((loaded_at - started_at).as_micros(), loaded_at.elapsed().as_micros());
        node.review_inherited_slots(has_current_slots.is_some());
        {
            let mut core = node.core.lock();
            deferred_actions.into_iter().for_each(|action| node.perform_action(&mut core, action));
        }
        tracing::info!(load_us, pause_us, "took over from the previous process");
        node.update(|_, _| ());
        node.replace_table_files();
        node.spawn_tasks();
        node.serve_local_sockets();
        Ok(Takeover::Complete { node, listen_address })
    }

    /// The predecessor has passed on every table, and each now has a file of this process.
    fn replace_table_files(&self) {
        let core = self.core.lock();
        tokio::task::spawn_blocking(core.table_files.replace_runtime_directories(&self.data_directory));
        core.remove_unused_table_files();
        core.write_complete_marker();
    }

    /// Call this before the first report or renewal. Those claim the newest rules, so a slot that may follow older ones must be
    /// judged or suspended by then. Current slots are judged between later events.
    fn review_inherited_slots(&self, are_current: bool) {
        if are_current {
            return self.review_deferred.notify_one();
        }
        let deadline = Instant::now() + STALE_SLOT_TIMEOUT;
        while self.datapath.continue_slot_reviews(Instant::now() >= deadline) {}
    }

    /// Performs the actions that only this process's suspended workers see, and returns the others. The predecessor may
    /// still continue, with other gates than these, so no claim, report or file of this process may exist yet.
    fn open_gates(self: &Arc<Self>, policies: &PreloadedPolicies, now: Time) -> Vec<AgentAction<Index>> {
        let (mut core, mut deferred_actions) = (self.core.lock(), Vec::new());
        while let Some(action) = core.agent.poll_action() {
            match action {
                AgentAction::BuildIndex { build, rules, base, .. } => {
                    let preloaded = core.agent.find_build_policy(build).and_then(|id| policies.find_index(id));
                    let index = preloaded.unwrap_or_else(|| Index::build(&rules, base.as_ref()));
                    core.agent.handle_index_built(build, index, now);
                }
                AgentAction::SetGates { .. } | AgentAction::ReplaceIndexes(_) | AgentAction::ExtendLease(_) => {
                    self.perform_action(&mut core, action)
                }
                AgentAction::StartTransfer { ref vm, .. } => {
                    core.tables.get(vm).into_iter().for_each(|table| table.mark_all_exported(CopyHolder::Target));
                    deferred_actions.push(action);
                }
                action => deferred_actions.push(action),
            }
        }
        deferred_actions
    }

    fn receive_remainder(&self, channel: &mut Channel) -> Result<Descriptors> {
        let Remainder { table_changes, has_probe_socket, ports } = channel.receive_message()?;
        self.import_tables(table_changes)?;
        let probe_socket = has_probe_socket.then(|| channel.receive_descriptor()).transpose()?;
        let mut receive_device = |saved| PortDevice::restore(saved, || channel.receive_descriptor());
        let ports = ports.into_iter().map(|(id, [guest, uplink])| {
            Ok((id, PortDevices { guest: receive_device(guest)?, uplink: receive_device(uplink)? }))
        });
        Ok(Descriptors { probe_socket, ports: ports.collect::<io::Result<_>>()?, backlogs: BTreeMap::new() })
    }

    fn import_filter_states(&self, mut states: FilterStates) {
        for (vm, table) in &self.core.lock().tables {
            states.remove(vm).into_iter().for_each(|state| table.import_filter_state(state));
        }
    }

    /// An import into a full table evicts short flows without an error. Only the snapshot is sure to fit an unchanged
    /// limit: a later change can arrive before the removal that made room for it.
    fn require_no_evictions(&self) -> Result<()> {
        self.core.lock().tables.iter().try_for_each(|(vm, table)| {
            let count = table.get_counters().evicted_connections;
            ensure!(count == 0, "cannot import the connections of VM {vm}: {count} exceed --max-connections");
            Ok(())
        })
    }

    /// Fails rather than lose a connection, as a lower `--max-connections` could.
    fn import_tables(&self, tables: TableChunks) -> Result<()> {
        let mut core = self.core.lock();
        tables.into_iter().try_for_each(|(vm, chunks)| {
            let table = core.tables.get(&vm).cloned().unwrap_or_else(|| core.create_table(&self.datapath, &vm));
            let label = core.agent.get_table_label(&vm);
            table.set_released(label.is_some_and(TableLabel::may_deliver_table));
            let result: Result<(), ImportError> = chunks.iter().try_for_each(|chunk| table.import(chunk));
            if label.is_some_and(TableLabel::may_return_to_source) {
                table.mark_all_exported(CopyHolder::Source);
            }
            result.with_context(|| format!("cannot import the connections of VM {vm}"))
        })
    }
}

/// No process serves the ports from the `()` of this function until they resume.
fn receive_backlogs(channel: &mut Channel) -> io::Result<BTreeMap<PortId, PortBacklogs>> {
    let file = File::from(channel.receive_descriptor()?);
    channel.send_message(&())?;
    let map_backlog = |position: Option<_>| position.map(|position| Backlog::map_file(&file, position)).transpose();
    let positions = channel.receive_message::<BacklogPositions>()?.into_iter();
    positions.map(|(id, [first, second])| Ok((id, [map_backlog(first)?, map_backlog(second)?]))).collect()
}

fn is_disconnection(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset | io::ErrorKind::UnexpectedEof)
}

/// The inherited lease deadline would be late on a clock that is behind.
fn check_clock_reading(past_reading: Time, now: Time) -> Result<()> {
    let offset = past_reading.saturating_sub(now);
    ensure!(offset.is_zero(), "the running agent's clock is at least {offset:?} ahead; start in its time namespace");
    Ok(())
}

fn receive_snapshot(channel: &mut Channel) -> Result<(Snapshot, PreloadedPolicies)> {
    let policies = PreloadedPolicies::receive_rounds(channel)?;
    channel.set_timeout(PREDECESSOR_TIMEOUT);
    let mut snapshot: Snapshot = channel.receive_message()?;
    policies.restore_rules(&mut snapshot.agent)?;
    Ok((snapshot, policies))
}
