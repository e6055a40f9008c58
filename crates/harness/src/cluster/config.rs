//! The size and settings of a cluster.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::workload::{Host, generate_hosts};

pub const HOSTS_PER_RELAY: usize = 1000;
/// For each zone, because a host has two links.
pub const MIN_RELAY_COUNT: usize = 2;

pub(super) fn format_zone(index: usize) -> String {
    format!("zone-{index}")
}

pub fn list_zones(hosts: &[Host]) -> BTreeSet<&String> {
    hosts.iter().filter_map(|host| host.zone.as_ref()).collect()
}

pub fn count_default_relays(hosts: &[Host]) -> usize {
    let zone_count = list_zones(hosts).len().max(1);
    zone_count * hosts.len().div_ceil(HOSTS_PER_RELAY * zone_count).max(MIN_RELAY_COUNT)
}

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub store_count: usize,
    pub relay_count: usize,
    /// One agent runs for each, with the rack as its failure domain. The nodes of each other role take the hosts' zones in turn.
    pub hosts: Vec<Host>,
    pub options: NodeOptions,
    /// Routes the links between nodes through proxies, which [`super::LocalCluster::partition_nodes`] needs.
    pub has_proxies: bool,
}

/// Settings that are passed on to the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct NodeOptions {
    /// Lease duration in milliseconds [default: the store's]
    #[arg(long, value_name = "MILLISECONDS")]
    pub lease_ms: Option<u64>,
    /// Longest lease that `cluster set-lease` accepts, in milliseconds [default: the store's]
    #[arg(long, value_name = "MILLISECONDS")]
    pub max_lease_ms: Option<u64>,
    /// Number of dedicated witnesses, which renew leases during a store outage: 0, 3 or 5 [default: 3]
    #[arg(long, value_name = "COUNT")]
    pub witnesses: Option<usize>,
    /// Give each zone that many witnesses of its own, so that it keeps forwarding while it is cut off
    #[arg(long = "zone-witnesses", conflicts_with = "has_machine_zones")]
    #[serde(default)]
    pub has_zone_witnesses: bool,
    /// Validity of each node certificate and of its renewals [default: 365 days]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(5..))]
    pub certificate_seconds: Option<u32>,
    /// Make each machine of a plan a zone, so that its agents use its own relays
    #[arg(long = "machine-zones")]
    pub has_machine_zones: bool,
    /// Extra argument for every store, such as --store-argument=--log-level=debug; repeatable
    #[arg(long = "store-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub store_arguments: Vec<String>,
    /// Extra argument for every relay; repeatable
    #[arg(long = "relay-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub relay_arguments: Vec<String>,
    /// Extra argument for every agent; repeatable
    #[arg(long = "agent-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub agent_arguments: Vec<String>,
}

impl NodeOptions {
    pub fn get_witness_count(&self) -> usize {
        self.witnesses.unwrap_or(3)
    }
}

impl ClusterConfig {
    /// Hosts are named `host-0`, `host-1`, …
    pub fn new(store_count: usize, relay_count: usize, host_count: usize) -> Self {
        let hosts = generate_hosts(host_count);
        Self { store_count, relay_count, hosts, options: NodeOptions::default(), has_proxies: false }
    }

    pub fn with_lease_ms(mut self, lease_ms: u64) -> Self {
        self.options.lease_ms = Some(lease_ms);
        self
    }

    /// Gives the racks the zones `zone-0`, `zone-1`, … in turn.
    pub fn with_zones(mut self, zone_count: Option<u8>) -> Result<Self> {
        let Some(zone_count) = zone_count else { return Ok(self) };
        let racks = self.hosts.chunk_by_mut(|left, right| left.rack == right.rack);
        for (rack, index) in racks.zip((0..zone_count).cycle()) {
            rack.iter_mut().for_each(|host| host.zone = Some(format_zone(index.into())));
        }
        let rack_count = list_zones(&self.hosts).len();
        ensure!(
            rack_count == usize::from(zone_count),
            "--zones is {zone_count}, and the hosts form only {rack_count} racks"
        );
        Ok(self)
    }

    pub fn with_proxies(self) -> Self {
        Self { has_proxies: true, ..self }
    }

    pub(super) fn count_witnesses(&self) -> usize {
        let set_count = if self.options.has_zone_witnesses { list_zones(&self.hosts).len() } else { 1 };
        set_count * self.options.get_witness_count()
    }

    pub(super) fn validate(&self) -> Result<()> {
        ensure!((1..=7).contains(&self.store_count), "a cluster has 1 to 7 stores, not {}", self.store_count);
        let witness_count = self.options.get_witness_count();
        ensure!([0, 3, 5].contains(&witness_count), "a cluster has 0, 3 or 5 witnesses, not {witness_count}");
        ensure!(
            !self.options.has_zone_witnesses || witness_count > 0 && self.hosts.iter().all(|host| host.zone.is_some()),
            "--zone-witnesses needs witnesses, and a zone for each host"
        );
        for host in &self.hosts {
            let is_indexed =
                |prefix| host.id.as_str().strip_prefix(prefix).is_some_and(|rest| rest.parse::<u8>().is_ok());
            ensure!(
                !["store-", "relay-", "witness-"].into_iter().any(is_indexed),
                "host id \"{}\" is reserved for another role",
                host.id
            );
        }
        Ok(())
    }
}
