//! The running agent's side of a takeover.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use az::Az;
use bytes::Bytes;
use epochwall_agent_core::SavedAgent;
use epochwall_datapath::{
    ConnectionTable, Descriptors, PortBacklogs, PortDevices, PortId, SavedDevice, unpin_all_threads,
};
use epochwall_encoding::Extension;
use epochwall_names::NameCache;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::FEATURE_LEVEL;
use sd_notify::NotifyState;
use tokio::net::{UnixListener, UnixStream};
use tokio::process::Command;

use super::channel::Channel;
use super::preload::{Preload, SentRules, count_rules};
use super::{
    Answer, BacklogPositions, FORMAT_VERSION, FilterStates, Remainder, Request, Snapshot, TAKE_OVER_VARIABLE,
    TableChunks,
};
use crate::{AgentCore, AgentNode};

/// How long a new process may take to ask for the takeover and, after a failure, to exit.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout of a takeover while there is no lease to protect.
const UNLEASED_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a takeover waits for the open gates to get their newest rules, and for handoffs to complete.
const RESUMABLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The successor indexes this many rules in a few milliseconds, for which rule changes may wait.
const FINAL_ROUND_RULE_LIMIT: usize = 2_048;
/// After this time the next round is the last, whatever its size, so that no tenant's writes can prevent a restart.
const PRELOAD_PERIOD: Duration = Duration::from_secs(3);
const ROUND_TIMEOUT: Duration = Duration::from_secs(8);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct SuccessorLauncher {
    /// Resolved at the start, because `/proc/self/exe` keeps naming the old file after an upgrade.
    executable: PathBuf,
    /// Held while a successor runs.
    attempt: tokio::sync::Mutex<()>,
}

impl SuccessorLauncher {
    pub fn new() -> io::Result<Self> {
        let invoked_path = Path::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
        let executable = select_executable(invoked_path, std::env::current_exe()?);
        Ok(Self { executable, attempt: tokio::sync::Mutex::new(()) })
    }
}

/// Prefers `invoked_path`, whose symbolic links an upgrade may replace. A link of the kernel's would keep naming the old file.
#[allow(clippy::disallowed_methods, reason = "it precedes the session, or the commit point of a takeover")]
fn select_executable(invoked_path: &Path, resolved_path: PathBuf) -> PathBuf {
    let is_installed = |path: &PathBuf| {
        !path.starts_with("/proc")
            && !path.starts_with("/dev/fd")
            && path.canonicalize().is_ok_and(|target| target == resolved_path)
    };
    std::path::absolute(invoked_path).ok().filter(is_installed).unwrap_or(resolved_path)
}

impl AgentNode {
    /// Runs the installed binary with this process's arguments. If its takeover succeeds, this process exits.
    pub(crate) async fn run_successor(&self) -> Result<Infallible> {
        let _attempt = self.launcher.attempt.try_lock().context("a restart is already in progress")?;
        let mut command = Command::new(&self.launcher.executable);
        command.args(std::env::args_os().skip(1)).env(TAKE_OVER_VARIABLE, "true").kill_on_drop(true);
        // The call returns only once the binary has been read.
        #[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread")]
        let child = tokio::task::spawn_blocking(move || command.spawn()).await?;
        let mut child = child.with_context(|| format!("cannot run {}", self.launcher.executable.display()))?;
        let status = tokio::time::timeout(SUCCESSOR_TIMEOUT, child.wait()).await;
        let status = status.with_context(|| format!("the successor did not take over within {SUCCESSOR_TIMEOUT:?}"))?;
        bail!("the successor ended with {}, and the agent's log says why", status?)
    }

    pub(crate) async fn accept_successors(self: Arc<Self>) -> io::Result<()> {
        let listener = UnixListener::from_std(self.resources.takeover_listener.try_clone()?)?;
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let Err(error) = Box::pin(self.serve_successor(stream)).await;
            tracing::warn!("the takeover failed, and this process continues: {error:#}");
        }
    }

    /// Blocks the event loop once the successor has indexed the rules, so that the state cannot change.
    async fn serve_successor(self: &Arc<Self>, stream: UnixStream) -> Result<Infallible> {
        let successor_id = stream.peer_cred()?.pid().unwrap_or_default();
        tokio::time::timeout(SUCCESSOR_TIMEOUT, stream.readable()).await??;
        let mut channel = Channel::new(stream.into_std()?, self.compute_blocking_timeout())?;
        let Request { oldest_format_version, fixed_settings, newest_format_version, feature_level, zone } =
            channel.receive_message().context("cannot read the successor's request")?;
        let versions = oldest_format_version..=newest_format_version;
        if self.is_stopping() {
            channel.send_message(&Answer::ShuttingDown)?;
            // The process's exit closes the channel.
            return std::future::pending().await;
        } else if oldest_format_version <= FORMAT_VERSION && *feature_level < Some(FEATURE_LEVEL) {
            // The store may already rely on the level that this session has stated.
            let reason = format!("only a full restart can change to a release below feature level {FEATURE_LEVEL}");
            channel.send_message(&Answer::Refused(reason.clone()))?;
            bail!(reason);
        } else if !versions.contains(&FORMAT_VERSION) {
            tracing::warn!("the successor reads takeover formats {versions:?}, not {FORMAT_VERSION}; shutting down");
            channel.send_message(&Answer::ShuttingDown)?;
            self.shut_down().await;
        } else if fixed_settings != self.fixed_settings {
            let reason = format!("only a full restart can change `{}` to `{fixed_settings}`", self.fixed_settings);
            channel.send_message(&Answer::Refused(reason.clone()))?;
            bail!(reason);
        } else if let Some(bound_zone) = self.read(|agent, _| agent.get_bound_zone().map(str::to_owned))
            && zone.as_ref() != Some(&bound_zone)
        {
            let reason =
                format!("the session uses the witnesses of zone {bound_zone}; only a full restart can change --zone");
            channel.send_message(&Answer::Refused(reason.clone()))?;
            bail!(reason);
        } else {
            channel.send_message(&Answer::Accepted { format_version: FORMAT_VERSION })?;
            // No other task may run between the return of this call and the end of the takeover.
            let (mut channel, saved, _port_lock) = self.preload_rules(channel).await?;
            let core = self.core.lock();
            // The exports have consumed changes that the targets of staged migrations still need.
            self.send_state(&core, saved, &mut channel)
                .inspect_err(|_| core.transfers.values().for_each(|to| to.resend_table()))?;
            // No task runs again, because this one does not yield. The flow log's thread needs `core` to name its last rules.
            drop(core);
        }
        tracing::info!(successor_id, "a successor has taken over");
        if let Err(error) = sd_notify::notify(&[NotifyState::MainPid(successor_id.az::<u32>())]) {
            tracing::warn!(%error, "cannot tell systemd of the successor");
        }
        unpin_all_threads();
        self.flush_flow_log();
        std::process::exit(0)
    }

    /// No renewal is sent while the event loop is blocked, so that may last for half of the lease that is left.
    fn compute_blocking_timeout(&self) -> Duration {
        let remaining_lease = self.read(|agent, now| agent.get_lease_deadline().saturating_sub(now));
        if remaining_lease.is_zero() { UNLEASED_TIMEOUT } else { remaining_lease / 2 }
    }

    /// Returns the present state, which is resumable, without its rules, and the lock that suspends the port commands.
    async fn preload_rules(&self, mut channel: Channel) -> Result<(Channel, SavedAgent, impl Sized)> {
        let (start, mut sent_rules) = (Instant::now(), SentRules::default());
        loop {
            let wait_for_state = async {
                let port_lock = self.ports.suspend_changes().await;
                (self.wait_until(|agent, _| agent.is_resumable().then(|| agent.save())).await, port_lock)
            };
            let saved = tokio::time::timeout(RESUMABLE_TIMEOUT, wait_for_state).await;
            channel.set_timeout(self.compute_blocking_timeout());
            let Some((mut saved, port_lock)) = saved.ok().filter(|_| !self.is_stopping()) else {
                let reason = match self.is_stopping() {
                    true => "it is stopping".to_owned(),
                    false => format!(
                        "a rule change, a handoff or a port command was in progress for {RESUMABLE_TIMEOUT:?}; try again"
                    ),
                };
                channel.send_message(&Preload::Refuse(reason.clone()))?;
                bail!(reason);
            };
            let round = sent_rules.take_round(&mut saved);
            if count_rules(&round) <= FINAL_ROUND_RULE_LIMIT || start.elapsed() >= PRELOAD_PERIOD {
                channel.send_message(&Preload::Finish(round))?;
                return Ok((channel, saved, port_lock));
            }
            drop(port_lock);
            channel.set_timeout(ROUND_TIMEOUT);
            let send_round = move || {
                channel.send_message(&Preload::Continue(round))?;
                channel.receive_message().map(|()| channel)
            };
            channel =
                tokio::task::spawn_blocking(send_round).await?.context("the successor did not index the rules")?;
        }
    }

    fn send_state(&self, core: &AgentCore, mut agent: SavedAgent, channel: &mut Channel) -> Result<()> {
        let is_enforced = core.agent.get_position().is_some_and(|it| core.agent.get_applied_revision() >= it.revision);
        channel.send_message(&Snapshot {
            has_current_slots: Extension(is_enforced.then_some(())),
            encoded_true: Default::default(),
            additions: std::mem::take(&mut agent.additions),
            agent,
            tables: export_tables(&core.tables, ConnectionTable::iter_all_chunks, channel.get_deadline())?,
            listen_address: self.resources.listen_address,
            handoff_address: self.resources.handoff_address.clone(),
            addresses: Extension::new(NameCache::get_shared().save_addresses()),
        })?;
        channel.send_descriptor(&self.resources.lock.file)?;
        channel.send_descriptor(&self.resources.api_listener)?;
        channel.send_descriptor(&self.resources.takeover_listener)?;
        let caches = self.datapath.list_flow_caches();
        channel.send_message(&Vec::from_iter(caches.iter().map(|(id, _)| id)))?;
        caches.iter().try_for_each(|(_, cache)| channel.send_descriptor(cache.get_descriptor()))?;
        channel.receive_message::<()>().context("the successor did not load the state")?;
        let (descriptors, result) =
            self.send_buffering_ports(core, channel).context("cannot create the ports' backlogs")?;
        let result = result.and_then(|()| channel.receive_commit());
        if result.is_err() {
            self.datapath.resume(descriptors).context("cannot resume the ports")?;
        }
        result.context("the successor did not adopt the ports")
    }

    /// The datapath is suspended afterwards, unless the outer result is an error.
    fn send_buffering_ports(
        &self,
        core: &AgentCore,
        channel: &mut Channel,
    ) -> io::Result<(Descriptors, io::Result<()>)> {
        let ((probe_socket, backlog_file), mut ports) = (self.datapath.start_buffering()?, SavedPorts::default());
        let result = self.datapath.visit_ports(|id, devices| ports.add_port(id, devices)).and_then(|()| {
            ports.send_remainder(core, probe_socket.as_ref(), channel)?;
            let states = core.tables.iter().filter_map(|(vm, table)| Some((vm.clone(), table.export_filter_state()?)));
            channel.send_message(&FilterStates::from_iter(states))?;
            channel.send_descriptor(&backlog_file)?;
            channel.receive_message::<()>()
        });
        let descriptors = Descriptors { probe_socket, ..self.datapath.suspend() };
        let get_positions =
            |backlogs: &PortBacklogs| backlogs.each_ref().map(|backlog| backlog.as_ref()?.get_position());
        let positions = descriptors.backlogs.iter().map(|(id, backlogs)| (id.clone(), get_positions(backlogs)));
        let result = result.and_then(|()| channel.send_message(&BacklogPositions::from_iter(positions)));
        Ok((descriptors, result))
    }
}

/// Fails once half of the time until `deadline` has passed, because encoding, sending and importing the chunks takes longer.
fn export_tables<'a, I: Iterator<Item = Bytes>>(
    tables: &'a BTreeMap<Id, Arc<ConnectionTable>>,
    export: impl Fn(&'a ConnectionTable) -> I,
    deadline: Instant,
) -> io::Result<TableChunks> {
    let started_at = Instant::now();
    let timeout = deadline.saturating_duration_since(started_at) / 2;
    let check_timeout = |chunk| {
        let reason = || format!("the export of the connection tables exceeded {timeout:?}, its share of the lease");
        (started_at.elapsed() < timeout)
            .then_some(chunk)
            .ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, reason()))
    };
    let export_table = |table| export(table).map(check_timeout).collect::<io::Result<_>>();
    tables.iter().map(|(vm, table)| Ok((vm.clone(), export_table(table)?))).collect()
}

#[derive(Default)]
struct SavedPorts {
    ports: Vec<(PortId, [SavedDevice; 2])>,
    descriptors: Vec<OwnedFd>,
}

impl SavedPorts {
    fn add_port(&mut self, id: &PortId, devices: &PortDevices) -> io::Result<()> {
        let ((guest, guest_descriptors), (uplink, uplink_descriptors)) =
            (devices.guest.save()?, devices.uplink.save()?);
        self.ports.push((id.clone(), [guest, uplink]));
        self.descriptors.extend(guest_descriptors.into_iter().chain(uplink_descriptors));
        Ok(())
    }

    fn send_remainder(self, core: &AgentCore, probe_socket: Option<&OwnedFd>, channel: &mut Channel) -> io::Result<()> {
        channel.send_message(&Remainder {
            table_changes: export_tables(&core.tables, ConnectionTable::iter_changed_chunks, channel.get_deadline())?,
            has_probe_socket: probe_socket.is_some(),
            ports: self.ports,
        })?;
        probe_socket.into_iter().chain(&self.descriptors).try_for_each(|descriptor| channel.send_descriptor(descriptor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_chunk_is_exported_after_the_deadline_has_been_noticed() {
        let datapath = epochwall_datapath::Datapath::start(&Default::default()).unwrap();
        let tables =
            BTreeMap::from(["a", "b", "c"].map(|vm| (vm.parse().unwrap(), datapath.create_connection_table())));
        for (timeout, expected_count) in [(Duration::ZERO, 1), (Duration::from_secs(3_600), 6)] {
            let export_count = std::cell::Cell::new(0);
            let export =
                |_| [Bytes::new(), Bytes::new()].into_iter().inspect(|_| export_count.update(|count| count + 1));
            let result = export_tables(&tables, export, Instant::now() + timeout);
            assert_eq!((result.is_ok(), export_count.get()), (!timeout.is_zero(), expected_count));
        }
    }

    #[test]
    fn successor_runs_through_the_symbolic_link_that_started_this_process() {
        let (directory, executable) = (tempfile::tempdir().unwrap(), std::env::current_exe().unwrap());
        let link = directory.path().join("epochwall");
        std::os::unix::fs::symlink(&executable, &link).unwrap();
        assert_eq!(select_executable(&link, executable.clone()), link);
        for other_path in [Path::new("/proc/self/exe"), Path::new(""), directory.path()] {
            assert_eq!(select_executable(other_path, executable.clone()), executable, "{other_path:?}");
        }
    }
}
