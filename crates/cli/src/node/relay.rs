//! `epochwall relay`

use std::fmt;

use anyhow::Result;
use clap::Args;
use epochwall_protocol::relay::Relay;
use epochwall_relay::RelayNode;
use epochwall_transport::{Role, services};

use super::monitoring::{MetricWriter, create_renderer, serve_monitoring};
use super::{CommonArgs, Node, ServerArgs, watch_stop_signals};

#[derive(Args)]
pub struct RelayArgs {
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    common: CommonArgs,
}

pub fn run_relay(RelayArgs { server, common }: RelayArgs) -> Result<()> {
    let runtime = server.create_runtime()?;
    let result = runtime.block_on(async {
        let stop_signal = watch_stop_signals()?;
        let Node { endpoint, mut listener, location } =
            common.start_node(Role::Relay, &[services::AGENT, services::WITNESS, services::SNAPSHOT]).await?;
        let relay = RelayNode::start(endpoint, location, false);
        server.stores.iter().for_each(|address| relay.add_store(address));
        let (measured, checked) = (relay.clone(), relay.clone());
        let render = create_renderer(move |writer| write_relay_metrics(&measured, writer));
        serve_monitoring(common.metrics_listen, render, move || checked.read(Relay::get_revision).is_some()).await?;
        tokio::spawn(async move {
            loop {
                relay.accept_link(listener.accept().await);
            }
        });
        // Each agent moves to its standby relay as soon as its link closes.
        stop_signal.await;
        Ok(())
    });
    runtime.shutdown_background();
    result
}

pub fn write_relay_metrics(relay: &RelayNode, writer: &mut MetricWriter) -> fmt::Result {
    let (revision, host_count) = relay.read(|relay| (relay.get_revision(), relay.count_subscribers()));
    writer.write_gauge(
        "relay_revision",
        "Revision of the replica, or 0 while it loads",
        revision.unwrap_or(0) as f64,
    )?;
    writer.write_gauge("relay_hosts", "Hosts that receive their updates from this relay", host_count as f64)
}
