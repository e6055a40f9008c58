//! The new process's side of a takeover.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use epochwall_client::local::SocketPath;
use epochwall_clock::{convert_boot_time_to_lease_time, read_lease_clock};
use epochwall_datapath::{Datapath, Descriptors, ImportError, PortDevice, PortDevices};
use epochwall_protocol::agent::{Agent, AgentAction, SavedAgent};
use epochwall_transport::Endpoint;

use super::channel::Channel;
use super::preflight::check_cluster;
use super::preload::PreloadedPolicies;
use super::{Answer, FORMAT_VERSION, RELEASED_FORMAT_VERSION, Remainder, Request, SOCKET_NAME, Snapshot, TableChunks};
use crate::lock::DirectoryLock;
use crate::{AgentNode, AgentNodeConfig, Index, Resources};

/// The predecessor applies the timeout that protects its lease. This one only guards against a stopped predecessor.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(15);

pub enum Takeover {
    /// The node forwards. It needs a listener on `listen_address`, which is free once the predecessor has exited.
    Complete { node: Arc<AgentNode>, listen_address: SocketAddr },
    /// No agent was running, or it had another format and is exiting.
    NoPredecessor,
}

impl AgentNode {
    /// Blocks the calling thread. The runtime must be single-threaded, so that no task acts before the commit point.
    pub fn take_over(config: &AgentNodeConfig, endpoint: &Endpoint) -> Result<Takeover> {
        let path = config.data_directory.join(SOCKET_NAME);
        let stream = match SocketPath::open(&path).and_then(|path| UnixStream::connect(path.get_short_path())) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused) => {
                return Ok(Takeover::NoPredecessor);
            }
            result => result.with_context(|| format!("cannot connect to {}", path.display()))?,
        };
        let mut channel = Channel::new(stream, PREDECESSOR_TIMEOUT)?;
        channel.send_message(&Request {
            oldest_format_version: RELEASED_FORMAT_VERSION,
            fixed_settings: config.fixed_settings.clone(),
            newest_format_version: FORMAT_VERSION,
        })?;
        let snapshot = match channel.receive_message().context("the running agent did not answer")? {
            Answer::Accepted { format_version: FORMAT_VERSION } => receive_snapshot(&mut channel),
            Answer::Accepted { format_version } => bail!("the running agent chose the unknown format {format_version}"),
            Answer::AcceptedByRelease => receive_released_snapshot(config, endpoint, &mut channel)
                .map(|snapshot| (snapshot, PreloadedPolicies::default())),
            Answer::ShuttingDown => {
                channel.read_to_end(&mut Vec::new()).context("the running agent did not exit")?;
                return Ok(Takeover::NoPredecessor);
            }
            Answer::Refused(reason) => bail!("the running agent refused the takeover: {reason}"),
        };
        let result = snapshot
            .and_then(|(snapshot, policies)| Self::adopt_state(config, endpoint, &mut channel, snapshot, &policies));
        result.context("the takeover failed")
    }

    fn adopt_state(
        config: &AgentNodeConfig,
        endpoint: &Endpoint,
        channel: &mut Channel,
        Snapshot { agent, tables, listen_address, handoff_address }: Snapshot,
        policies: &PreloadedPolicies,
    ) -> Result<Takeover> {
        let started_at = Instant::now();
        let now = read_lease_clock();
        let agent = Agent::resume(config.create_agent_config(endpoint, &handoff_address), agent, now);
        let resources = Resources {
            lock: DirectoryLock::from_locked_file(channel.receive_descriptor()?.into())?,
            api_listener: channel.receive_descriptor()?.into(),
            takeover_listener: channel.receive_descriptor()?.into(),
            listen_address,
            handoff_address,
        };
        let datapath = Datapath::start_suspended(&config.datapath).context("cannot start the datapath")?;
        let node = Self::assemble_agent(config, endpoint.clone(), agent, datapath, resources)?;
        node.import_tables(tables)?;
        {
            let mut core = node.core.lock();
            while let Some(action) = core.agent.poll_action() {
                match action {
                    AgentAction::BuildIndex { build, rules, base, .. } => {
                        let preloaded = core.agent.find_build_policy(build).and_then(|id| policies.find_index(id));
                        let index = preloaded.unwrap_or_else(|| Index::build(&rules, base.as_ref()));
                        core.agent.handle_index_built(build, index, now);
                    }
                    action => node.perform_action(&mut core, action),
                }
            }
        }
        let loaded_at = Instant::now();
        channel.send_message(&())?;
        let descriptors = node.receive_remainder(channel)?;
        channel.send_message(&())?;
        node.datapath.resume(descriptors).context("cannot resume the ports")?;
        node.core.lock().own_table_files(&node.datapath);
        let (load_us, pause_us) = ((loaded_at - started_at).as_micros(), loaded_at.elapsed().as_micros());
        tracing::info!(load_us, pause_us, "took over from the previous process");
        node.update(|_, _| ());
        node.spawn_tasks();
        Ok(Takeover::Complete { node, listen_address })
    }

    fn receive_remainder(&self, channel: &mut Channel) -> Result<Descriptors> {
        let Remainder { table_changes, has_probe_socket, ports } = channel.receive_message()?;
        self.import_tables(table_changes)?;
        let probe_socket = has_probe_socket.then(|| channel.receive_descriptor()).transpose()?;
        let mut receive_device = |saved| PortDevice::restore(saved, || channel.receive_descriptor());
        let ports = ports.into_iter().map(|(id, [guest, uplink])| {
            Ok((id, PortDevices { guest: receive_device(guest)?, uplink: receive_device(uplink)? }))
        });
        Ok(Descriptors { probe_socket, ports: ports.collect::<io::Result<_>>()? })
    }

    /// Fails rather than lose a connection, as a lower `--max-connections` could.
    fn import_tables(&self, tables: TableChunks) -> Result<()> {
        let mut core = self.core.lock();
        tables.into_iter().try_for_each(|(vm, chunks)| {
            let table = core.tables.get(&vm).cloned().unwrap_or_else(|| core.create_table(&self.datapath, &vm));
            let result: Result<(), ImportError> = chunks.iter().try_for_each(|chunk| table.import(chunk));
            result.with_context(|| format!("cannot import the connections of VM {vm}"))
        })
    }
}

fn receive_snapshot(channel: &mut Channel) -> Result<(Snapshot, PreloadedPolicies)> {
    let policies = PreloadedPolicies::receive_rounds(channel)?;
    channel.set_timeout(PREDECESSOR_TIMEOUT);
    let mut snapshot: Snapshot = channel.receive_message()?;
    policies.restore_rules(&mut snapshot.agent)?;
    Ok((snapshot, policies))
}

/// The predecessor's relays cannot renew this release's lease. So if there is a lease to lose, this fails unless the
/// upgraded cluster can.
fn receive_released_snapshot(config: &AgentNodeConfig, endpoint: &Endpoint, channel: &mut Channel) -> Result<Snapshot> {
    let Snapshot { agent, tables, listen_address, handoff_address } = channel.receive_message()?;
    let mut agent = SavedAgent::from_released(agent, convert_boot_time_to_lease_time);
    let agent_config = config.create_agent_config(endpoint, &handoff_address);
    if let Some(request) = agent.get_leased_session_request(&agent_config, read_lease_clock()) {
        let listed_addresses = agent.get_directory().relays.iter().map(|relay| &relay.address);
        let addresses = listed_addresses.chain(&config.seed_addresses).cloned().collect();
        let directory =
            check_cluster(endpoint, addresses, request).context("the agent of release 0.1 keeps running")?;
        agent.update_directory(directory);
    }
    Ok(Snapshot { agent, tables, listen_address, handoff_address })
}
