//! `epochwall agent`

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use epochwall_agent::{
    AgentNode, AgentNodeConfig, DirectoryLock, FlowLogConfig, LossReason, SERVICES, TAKE_OVER_VARIABLE, Takeover,
    read_namespace_offset,
};
use epochwall_client::types::PortState;
use epochwall_datapath::{DatapathConfig, DropReason};
use epochwall_transport::renewal::run_agent_renewals;
use epochwall_transport::{Endpoint, Role, poll_on_blocking_threads};

use super::monitoring::{MetricWriter, create_renderer, serve_monitoring};
use super::{CommonArgs, Node, parse_address, watch_stop_signals};

const PREDECESSOR_EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Without a takeover, the wait covers only a process that was just killed.
const KILLED_EXIT_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// A thread for blocking work ends after this long without any, because one machine may run thousands of agents.
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct AgentArgs {
    /// Directory for the agent's lock and local socket
    #[arg(long, env = "EPOCHWALL_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Directory in a tmpfs for the connection tables, which then outlive a crash [default: /dev/shm/epochwall-UID]
    #[arg(long, env = "EPOCHWALL_RUNTIME_DIRECTORY", value_name = "DIRECTORY")]
    runtime_directory: Option<PathBuf>,
    /// Addresses of some relays or store nodes. The agent learns the others from them
    #[arg(long, env = "EPOCHWALL_RELAYS", required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    #[arg(value_parser = parse_address)]
    relays: Vec<String>,
    /// Take the session, ports and connections over from the agent that runs in the data directory, if there is one
    #[arg(long, env = TAKE_OVER_VARIABLE)]
    take_over: bool,
    #[command(flatten)]
    common: CommonArgs,
    #[command(flatten)]
    datapath: DatapathConfig,
    #[command(flatten)]
    flow_log: FlowLogConfig,
}

pub fn run_agent(arguments: AgentArgs) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().thread_keep_alive(IDLE_THREAD_TIMEOUT).enable_all().build()?;
    let result = runtime.block_on(async {
        let stop_signal = watch_stop_signals()?;
        let endpoint =
            arguments.common.create_endpoint(Role::Agent, Some(&arguments.data_directory), &arguments.relays).await?;
        let (agent, has_taken_over) = arguments.start_agent(endpoint.clone()).await?;
        let (renewed, seeds) = (agent.clone(), arguments.relays.clone());
        let list_addresses = move || {
            renewed.read(|agent, _| {
                agent.get_directory().relays.iter().map(|relay| &relay.address).chain(&seeds).cloned().collect()
            })
        };
        // Both tasks read the certificate's files, for which no renewal of the lease may wait.
        let renewals = run_agent_renewals(endpoint.clone(), list_addresses, agent.subscribe_to_session());
        tokio::spawn(poll_on_blocking_threads(renewals));
        tokio::spawn(poll_on_blocking_threads(endpoint.clone().watch_credentials()));
        let (monitored, metrics_address) = (agent.clone(), arguments.common.metrics_listen);
        let start_monitoring = move || {
            let (measured, checked) = (monitored.clone(), monitored.clone());
            let render = create_renderer(endpoint.clone(), move |writer| write_agent_metrics(&measured, writer));
            let is_ready = move || checked.read(|agent, now| agent.has_lease(now));
            serve_monitoring(metrics_address, render, is_ready)
        };
        match has_taken_over {
            true => drop(tokio::spawn(retry_after_takeover(start_monitoring))),
            false => arguments.retry_while_predecessor_exits(async || start_monitoring().await).await?,
        }
        stop_signal.await;
        agent.shut_down().await;
        Ok(())
    });
    runtime.shutdown_background();
    result
}

impl AgentArgs {
    /// Also returns whether the agent has taken over from another process.
    async fn start_agent(&self, endpoint: Endpoint) -> Result<(Arc<AgentNode>, bool)> {
        let config = AgentNodeConfig {
            data_directory: self.data_directory.clone(),
            runtime_directory: self.runtime_directory.clone(),
            failure_domain: self.common.failure_domain.clone(),
            zone: self.common.zone.clone(),
            seed_addresses: self.relays.clone(),
            datapath: self.datapath.clone(),
            flow_log: self.flow_log.clone(),
            fixed_settings: self.describe_fixed_settings(&endpoint)?,
        };
        if self.take_over
            && let Takeover::Complete { node, listen_address } = AgentNode::take_over(&config, &endpoint)?
        {
            let listening_node = node.clone();
            tokio::spawn(async move {
                let listen = || async { Ok(endpoint.listen(listen_address, SERVICES).await?) };
                listening_node.accept_sources(retry_after_takeover(listen).await).await
            });
            node.reattach_ports().await;
            return Ok((node, true));
        }
        let lock = self.retry_while_predecessor_exits(async || DirectoryLock::acquire(&self.data_directory)).await?;
        let listen = async || self.common.start_listening(endpoint.clone(), SERVICES).await;
        let Node { endpoint, listener, location } = self.retry_while_predecessor_exits(listen).await?;
        Ok((AgentNode::start(&config, lock, endpoint, listener, location.address).await?, false))
    }

    /// The session records some of these, and a new address could fail to bind once the predecessor is gone. The lease
    /// deadline passes on as a reading of the clock.
    fn describe_fixed_settings(&self, endpoint: &Endpoint) -> Result<String> {
        let CommonArgs { listen, advertise, failure_domain, metrics_listen, .. } = &self.common;
        let format_address =
            |address: Option<SocketAddr>| address.map(|address| address.to_string()).unwrap_or_default();
        let probe_address = cfg_select! {
            feature = "test-tools" => self.datapath.probe_address,
            _ => None,
        };
        // Without an offset, the text is that of the earlier releases.
        let clock_offset = match read_namespace_offset().context("cannot read the time namespace's clock offset")? {
            0 => String::new(),
            offset => format!(" time-namespace-offset={offset}ns"),
        };
        Ok(format!(
            "host={} listen={listen} advertise={} failure-domain={failure_domain} metrics-listen={} probe-address={}\
             {clock_offset}",
            endpoint.get_identity().id,
            advertise.as_deref().unwrap_or_default(),
            format_address(*metrics_listen),
            format_address(probe_address),
        ))
    }

    /// An exiting process releases its lock and its addresses one by one.
    async fn retry_while_predecessor_exits<T>(&self, acquire: impl AsyncFn() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + if self.take_over { PREDECESSOR_EXIT_TIMEOUT } else { KILLED_EXIT_TIMEOUT };
        loop {
            match acquire().await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }
}

/// The predecessor is gone after a takeover, so an error must not end the agent. It forwards without its listeners.
async fn retry_after_takeover<T, F: Future<Output = Result<T>>>(acquire: impl Fn() -> F) -> T {
    let mut warning_time = Instant::now() + PREDECESSOR_EXIT_TIMEOUT;
    loop {
        match acquire().await {
            Ok(resource) => return resource,
            Err(error) if Instant::now() >= warning_time => {
                tracing::warn!("{error:#}; retrying");
                warning_time = Instant::now() + PREDECESSOR_EXIT_TIMEOUT;
            }
            Err(_) => {}
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn write_agent_metrics(node: &AgentNode, writer: &mut MetricWriter) -> fmt::Result {
    let counters = node.get_datapath().get_counters();
    writer.write_counter("agent_forwarded_packets", "Frames that were forwarded", counters.forwarded as f64)?;
    let drop_counts = DropReason::ALL.map(|reason| (reason.to_string(), counters.get_drop_count(reason)));
    writer.write_counters(("agent_dropped_packets", "Frames that were dropped"), "reason", drop_counts)?;
    if let Some(counters) = node.get_flow_log_counters() {
        writer.write_counter(
            "agent_flow_records",
            "Flow records for the outputs",
            counters.get_record_count() as f64,
        )?;
        let loss_counts = LossReason::ALL.map(|reason| (reason.as_str().to_owned(), counters.get_loss_count(reason)));
        writer.write_counters(("agent_lost_flow_records", "Flow records that were lost"), "reason", loss_counts)?;
    }
    let nic_states = node.list_nic_states();
    let count_nics = |state| nic_states.iter().filter(|(_, other)| *other == state).count() as u64;
    let nic_counts = PortState::ALL.map(|state| (state.to_string(), count_nics(state)));
    writer.write_gauges(("agent_nics", "NICs of the VMs whose gates are open"), "state", nic_counts)?;
    let mut fault_counts = std::collections::BTreeMap::new();
    for (vm, state) in &nic_states {
        if matches!(state, PortState::NoPort | PortState::PortDown | PortState::IdentityUndeclared | PortState::Lossy) {
            *fault_counts.entry(vm.to_string()).or_default() += 1;
        }
    }
    writer.write_gauges(
        ("agent_vm_faulty_nics", "NICs without a working port, for each VM with one"),
        "vm",
        fault_counts,
    )?;
    node.read(|agent, now| {
        let open_count = agent.list_vm_statuses(now).filter(|status| status.is_open).count();
        writer.write_gauge(
            "agent_has_session",
            "1 while the agent has a session, and so knows its VMs",
            agent.has_session().into(),
        )?;
        writer.write_gauge("agent_lease_valid", "1 while the agent may forward", agent.has_lease(now).into())?;
        writer.write_gauge(
            "agent_witnesses_unreachable",
            "1 while no majority of the witness set that the agent asks first answers its renewals",
            agent.are_witnesses_unreachable().into(),
        )?;
        writer.write_gauge(
            "agent_applied_revision",
            "Revision that is enforced",
            agent.get_applied_revision().0 as f64,
        )?;
        writer.write_gauge(
            "agent_vms",
            "VMs that are placed or staged here",
            agent.list_vm_statuses(now).count() as f64,
        )?;
        writer.write_gauge("agent_open_gates", "VMs whose gates are open", open_count as f64)?;
        let help = "Time for which running VMs had no open gate or no lease, summed over VMs";
        writer.write_counter("agent_dropped_vm_seconds", help, agent.get_dropped_vm_time().as_secs_f64())
    })
}
