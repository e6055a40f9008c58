//! `epochwall agent`

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use epochwall_agent::{AgentNode, AgentNodeConfig};
use epochwall_datapath::{DatapathConfig, DropReason};
use epochwall_transport::{Role, services};

use super::monitoring::{MetricWriter, create_renderer, serve_monitoring};
use super::{CommonArgs, Node, parse_address, watch_stop_signals};

#[derive(Args)]
pub struct AgentArgs {
    /// Directory for the agent's lock and local socket
    #[arg(long, env = "EPOCHWALL_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Addresses of some relays or store nodes. The agent learns the others from them
    #[arg(long, env = "EPOCHWALL_RELAYS", required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    #[arg(value_parser = parse_address)]
    relays: Vec<String>,
    #[command(flatten)]
    common: CommonArgs,
    #[command(flatten)]
    datapath: DatapathConfig,
}

pub fn run_agent(AgentArgs { data_directory, relays, common, datapath }: AgentArgs) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let stop_signal = watch_stop_signals()?;
        let Node { endpoint, listener, advertised_address } =
            common.start_node(Role::Agent, &[services::HANDOFF]).await?;
        let config = AgentNodeConfig {
            data_directory,
            failure_domain: common.failure_domain,
            handoff_address: advertised_address,
            seed_addresses: relays,
            datapath,
        };
        let agent = AgentNode::start(config, endpoint, listener)?;
        let (measured, checked) = (agent.clone(), agent.clone());
        let render = create_renderer(move |writer| write_agent_metrics(&measured, writer));
        serve_monitoring(common.metrics_listen, render, move || checked.read(|agent, now| agent.has_lease(now)))
            .await?;
        stop_signal.await;
        agent.shut_down().await;
        Ok(())
    });
    runtime.shutdown_background();
    result
}

fn write_agent_metrics(node: &AgentNode, writer: &mut MetricWriter) -> fmt::Result {
    let counters = node.get_datapath().get_counters();
    writer.write_counter("agent_forwarded_packets", "Frames that were forwarded", counters.forwarded as f64)?;
    let drop_counts = DropReason::ALL.map(|reason| (reason.to_string(), counters.get_drop_count(reason)));
    writer.write_counters(("agent_dropped_packets", "Frames that were dropped"), "reason", drop_counts)?;
    node.read(|agent, now| {
        let open_count = agent.list_vm_statuses(now).filter(|status| status.is_open).count();
        writer.write_gauge("agent_lease_valid", "1 while the agent may forward", agent.has_lease(now).into())?;
        writer.write_gauge(
            "agent_applied_revision",
            "Revision that is enforced",
            agent.get_applied_revision() as f64,
        )?;
        writer.write_gauge(
            "agent_vms",
            "VMs that are placed or staged here",
            agent.list_vm_statuses(now).count() as f64,
        )?;
        writer.write_gauge("agent_open_gates", "VMs whose traffic is forwarded", open_count as f64)?;
        let help = "Time for which running VMs had no open gate or no lease, summed over VMs";
        writer.write_counter("agent_dropped_vm_seconds", help, agent.get_dropped_vm_time().as_secs_f64())
    })
}
