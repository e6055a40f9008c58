//! `epochwall host`.

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use epochwall_client::types::{Fence, Host, HostFilter, HostState};
use epochwall_client::{Client, WriteOptions};
use epochwall_policy::Id;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::evacuate::EvacuateArgs;
use super::output::{format_fields, format_list, format_optional, format_time};
use super::{Context, PageArgs};

const HOST_STATES: [(&str, HostState); 4] = [
    ("live", HostState::Live),
    ("silent", HostState::Silent),
    ("down", HostState::Down),
    ("unknown", HostState::Unknown),
];

const CONCURRENT_REQUEST_COUNT: usize = 16;

#[derive(Subcommand)]
pub enum HostCommand {
    /// List hosts
    List {
        /// Only the hosts in this failure domain
        #[arg(long)]
        rack: Option<String>,
        /// Only the hosts in this zone
        #[arg(long)]
        zone: Option<String>,
        /// Only the hosts whose agent has this release
        #[arg(long)]
        version: Option<String>,
        /// Only the hosts that are live, silent, down or unknown
        #[arg(long, value_parser = parse_host_state)]
        state: Option<HostState>,
        /// Only the cordoned hosts
        #[arg(long)]
        cordoned: bool,
        #[command(flatten)]
        page: PageArgs,
    },
    /// Show a host
    Get { host: Id },
    /// Stop placements and migrations onto hosts or a rack; their VMs stay
    Cordon(HostSelection),
    /// Let hosts or a rack receive VMs again
    Uncordon(HostSelection),
    /// Cordon hosts or a rack, and migrate every VM away
    Evacuate(EvacuateArgs),
    /// Remove a host that holds no VM and whose agent is stopped. It joins again if its agent connects
    Remove { host: Id },
    /// End a silent host's session although its witnesses are unreachable, so that changes stop waiting for it
    Fence {
        host: Id,
        /// Assert that the host, or a majority of its witnesses, is stopped. If not, it could forward under old rules
        #[arg(long, required = true)]
        confirm_stopped: bool,
    },
}

#[derive(Args)]
#[command(group = ArgGroup::new("selection").required(true))]
pub struct HostSelection {
    /// The hosts' ids
    #[arg(group = "selection", value_name = "HOST")]
    hosts: Vec<Id>,
    /// Every host in this failure domain
    #[arg(long, group = "selection")]
    rack: Option<String>,
}

impl HostSelection {
    /// Returns at least one host, in id order and without repeats.
    pub async fn fetch_hosts(&self, client: &Client) -> Result<Vec<Host>> {
        if let Some(rack) = &self.rack {
            let filter = HostFilter { failure_domain: Some(rack.clone()), ..HostFilter::default() };
            let hosts = client.list_all_hosts(&filter).await?;
            ensure!(!hosts.is_empty(), "no host is in rack {rack:?}");
            return Ok(hosts);
        }
        let ids = std::collections::BTreeSet::from_iter(&self.hosts);
        Ok(stream::iter(ids).map(|id| client.get_host(id)).buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?)
    }

    async fn run_cordon(&self, context: &Context, is_cordoned: bool) -> Result<()> {
        let hosts = self.fetch_hosts(&context.client).await?;
        set_cordons(&context.client, &hosts, is_cordoned).await?;
        let ids = Vec::from_iter(hosts.iter().map(|host| &host.id));
        let result = if is_cordoned { "cordoned" } else { "uncordoned" };
        context
            .print(&json!({"hosts": ids, "is_cordoned": is_cordoned}), |_| format!("{}: {result}", format_list(&ids)))
    }
}

pub async fn set_cordons(client: &Client, hosts: &[Host], is_cordoned: bool) -> Result<()> {
    let requests = stream::iter(hosts).map(|host| client.set_cordon(&host.id, is_cordoned));
    Ok(requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_for_each(async |_| Ok(())).await?)
}

fn parse_host_state(text: &str) -> Result<HostState, &'static str> {
    HOST_STATES
        .iter()
        .find(|(name, _)| *name == text)
        .map(|&(_, state)| state)
        .ok_or("use live, silent, down or unknown")
}

/// Returns whether a migration from or to `host` is worth starting. Its staging succeeds only if the host runs.
pub fn is_reachable(host: &Host) -> bool {
    host.state == HostState::Live || host.state == HostState::Unknown && host.relay.is_some()
}

pub fn format_host_state(state: HostState) -> String {
    format_optional(HOST_STATES.iter().find(|(_, other)| *other == state).map(|(name, _)| name))
}

fn describe_state(host: &Host) -> String {
    format_host_state(host.state)
        + if host.is_on_probation { ", on probation" } else { "" }
        + if host.is_cordoned { ", cordoned" } else { "" }
}

impl HostCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::List { rack, zone, version, state, cordoned, page } => {
                let filter =
                    HostFilter { failure_domain: rack, state, cordoned: cordoned.then_some(true), zone, version };
                let page = page.fetch(async |query| client.list_hosts(&filter, query).await).await?;
                let columns = ["ID", "RACK", "STATE", "RELAY", "APPLIED", "VMS", "CLOSED GATES", "ZONE", "VERSION"];
                context.print_page(&page, columns, |host| {
                    [
                        host.id.to_string(),
                        host.failure_domain.clone(),
                        describe_state(host),
                        format_optional(host.relay.as_ref()),
                        format_optional(host.applied_revision),
                        host.vm_count.to_string(),
                        host.closed_gate_count.to_string(),
                        format_optional(host.zone.as_ref()),
                        format_optional(host.version.as_ref()),
                    ]
                })
            }
            Self::Get { host } => context.print(&client.get_host(&host).await?, format_host),
            Self::Cordon(selection) => selection.run_cordon(context, true).await,
            Self::Uncordon(selection) => selection.run_cordon(context, false).await,
            Self::Evacuate(arguments) => arguments.run(context).await,
            Self::Remove { host } => {
                let change = client.remove_host(&host).await?;
                context.print(&change, |change| format!("{host}: removed at revision {}", change.revision))
            }
            Self::Fence { host, .. } => {
                let session = client.get_host(&host).await?.session.unwrap_or(0);
                let change = client.fence_host(&host, &Fence { session }, &WriteOptions::default()).await?;
                context.print(&change, |change| format!("{host}: fenced at revision {}", change.revision))
            }
        }
    }
}

fn format_host(host: &Host) -> String {
    let causes = host.dropped_vm_seconds_by_cause.iter().map(|(cause, seconds)| format!("; {cause} {seconds:.3}"));
    format_fields([
        ("Host", host.id.to_string()),
        ("Rack", host.failure_domain.clone()),
        ("Zone", format_optional(host.zone.as_ref())),
        ("Version", format_optional(host.version.as_ref())),
        ("State", describe_state(host)),
        ("Last renewal", format_optional(host.last_renewal_ms.map(|age_ms| format!("{age_ms} ms ago")))),
        ("Session", format_optional(host.session)),
        ("Certificate expires", format_optional(host.certificate_expires_unix_time_ms.map(format_time))),
        ("Relay", format_optional(host.relay.as_ref())),
        ("Applied revision", format_optional(host.applied_revision)),
        ("VMs", host.vm_count.to_string()),
        ("Closed gates", host.closed_gate_count.to_string()),
        ("Dropped VM-seconds", format!("{:.3}{}", host.dropped_vm_seconds, causes.collect::<String>())),
    ])
}
