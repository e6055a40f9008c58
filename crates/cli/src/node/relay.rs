//! `epochwall relay`

use std::fmt;

use anyhow::Result;
use clap::Args;
use epochwall_relay::RelayNode;
use epochwall_relay_core::{DEDICATED_CAPACITY, Relay};
use epochwall_transport::renewal::{redirect_renewal, run_renewals};
use epochwall_transport::{Role, services};

use super::monitoring::{MetricWriter, create_renderer, serve_monitoring};
use super::{CommonArgs, Node, ServerArgs, watch_stop_signals};

#[derive(Args)]
pub struct RelayArgs {
    /// Largest number of hosts that use this relay as their primary, and as their secondary
    #[arg(long, env = "EPOCHWALL_MAX_HOSTS", default_value_t = DEDICATED_CAPACITY)]
    max_hosts: u32,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    common: CommonArgs,
}

pub fn run_relay(RelayArgs { max_hosts, server, common }: RelayArgs) -> Result<()> {
    let runtime = server.create_runtime()?;
    let result = runtime.block_on(async {
        let stop_signal = watch_stop_signals()?;
        let Node { endpoint, mut listener, location } = common
            .start_node(Role::Relay, &[services::AGENT, services::RENEWAL, services::LOST_RENEWAL], &server.stores)
            .await?;
        let relay = RelayNode::start(endpoint.clone(), location, max_hosts)?;
        server.stores.iter().for_each(|address| relay.add_store(address));
        let stores = server.stores.clone();
        tokio::spawn(run_renewals(endpoint.clone(), move || stores.clone()));
        let (measured, checked) = (relay.clone(), relay.clone());
        let render = create_renderer(endpoint, move |writer| write_relay_metrics(&measured, writer));
        serve_monitoring(common.metrics_listen, render, move || checked.read(Relay::has_leader)).await?;
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    link if link.service == services::AGENT.name => relay.accept_link(link),
                    link => drop(tokio::spawn(redirect_renewal(link, server.stores.clone()))),
                }
            }
        });
        // The leader sends each host's effects through its other relay as soon as this one's link closes.
        stop_signal.await;
        Ok(())
    });
    runtime.shutdown_background();
    result
}

pub fn write_relay_metrics(relay: &RelayNode, writer: &mut MetricWriter) -> fmt::Result {
    let ((primary_count, secondary_count), cached_bytes) =
        relay.read(|relay| (relay.count_hosts(), relay.get_cached_bytes()));
    writer.write_gauge(
        "relay_has_leader",
        "1 while the relay has a link to the leader",
        relay.read(Relay::has_leader).into(),
    )?;
    writer.write_gauge("relay_hosts", "Hosts whose primary relay this is", primary_count as f64)?;
    writer.write_gauge("relay_secondary_hosts", "Hosts whose secondary relay this is", secondary_count as f64)?;
    writer.write_gauge("relay_cached_bytes", "Size of the cached rule bodies", cached_bytes as f64)
}
