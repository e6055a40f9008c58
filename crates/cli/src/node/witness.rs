//! `epochwall witness`

use std::fmt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use epochwall_lease::SlotState;
use epochwall_state::Tables;
use epochwall_transport::Role;
use epochwall_transport::renewal::run_renewals;
use epochwall_witness::{WitnessConfig, WitnessNode};

use super::monitoring::{MetricWriter, create_renderer, serve_monitoring};
use super::{CommonArgs, parse_address, watch_stop_signals};

#[derive(Args)]
pub struct WitnessArgs {
    /// Addresses of the store nodes
    #[arg(long, env = "EPOCHWALL_STORES", required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    #[arg(value_parser = parse_address)]
    stores: Vec<String>,
    #[command(flatten)]
    common: CommonArgs,
}

pub fn run_witness(WitnessArgs { stores, common }: WitnessArgs) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let stop_signal = watch_stop_signals()?;
        let endpoint = common.create_endpoint(Role::Witness, None, &stores).await?;
        ensure!(common.listen.port() != 0, "--listen has port 0; a witness needs the same port after each restart");
        let location = common.announce_location(&endpoint, common.listen)?;
        let config = WitnessConfig {
            listen_address: common.listen,
            advertised_address: location.address,
            failure_domain: location.failure_domain,
            store_addresses: stores,
            record_path: None,
        };
        let node = Arc::new(WitnessNode::start(config, endpoint.clone())?);
        let renewing = node.clone();
        tokio::spawn(run_renewals(endpoint.clone(), move || Vec::from_iter(renewing.list_store_addresses())));
        let measured = node.clone();
        let render = create_renderer(endpoint, move |writer| write_witness_metrics(&measured, writer));
        let checked = node.clone();
        serve_monitoring(common.metrics_listen, render, move || checked.get_statistics().is_accepted).await?;
        stop_signal.await;
        Ok(())
    })
}

/// Writes what the replicated state says about leases.
pub fn write_lease_metrics(tables: &Tables, writer: &mut MetricWriter) -> fmt::Result {
    let leases = &tables.leases;
    writer.write_gauge("store_lease_seconds", "Lease duration", leases.get_lease().as_secs_f64())?;
    let witness_count = tables.list_dedicated_witnesses().count();
    writer.write_gauge("store_witnesses", "Members of the dedicated witness set", witness_count as f64)?;
    let are_slots_fixed = matches!(leases.get_slot_state(), SlotState::Fixed(_));
    let help = "1 if a recovery needs no attestation of the witnesses";
    writer.write_gauge("store_witness_slots_are_fixed", help, are_slots_fixed.into())?;
    let old_set_count = leases.list_sets().len() - leases.get_witness_view().sets.len();
    writer.write_gauge(
        "store_old_witness_sets",
        "Sets that hosts no longer use, and fences still need",
        old_set_count as f64,
    )?;
    let zones = tables.list_zone_backlogs().map(|(zone, _)| zone.clone());
    writer.write_flags(
        ("store_zone_blocks_changes", "1 for each zone that is isolated or rejoining"),
        "zone",
        zones,
    )?;
    writer.write_gauge("store_probation_hosts", "Hosts on probation", leases.list_probation_hosts().count() as f64)?;
    let ids = leases.list_probation_hosts().map(|host| tables.hosts[host as usize].id.to_string());
    writer.write_flags(("store_host_on_probation", "1 for each host on probation"), "host", ids)
}

pub fn write_witness_metrics(node: &WitnessNode, writer: &mut MetricWriter) -> fmt::Result {
    let statistics = node.get_statistics();
    // Without a link, it cannot know whether it has been superseded or dropped from its set.
    let is_active = statistics.is_accepted && statistics.store_link_count > 0;
    writer.write_gauge(
        "witness_is_active",
        "1 if this process is registered and not refused, and has a link to a store node",
        is_active.into(),
    )?;
    writer.write_gauge("witness_is_member", "1 if it is active and in a witness set", statistics.is_member.into())?;
    writer.write_gauge("witness_revision", "Revision of its lease table", statistics.table_revision.0 as f64)?;
    writer.write_gauge("witness_store_links", "Open links to store nodes", statistics.store_link_count as f64)?;
    let counters = statistics.counters;
    let counts = [("approved", counters.approved), ("refused", counters.refused), ("ignored", counters.ignored)];
    writer.write_counters(
        ("witness_renewals", "Datagrams received, by result"),
        "result",
        counts.map(|(result, count)| (result.to_owned(), count)),
    )
}
