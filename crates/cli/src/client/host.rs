//! `epochwall host`.

use anyhow::Result;
use clap::Subcommand;
use epochwall_client::WriteOptions;
use epochwall_client::types::{Fence, Host, HostFilter, HostState};
use epochwall_policy::Id;

use super::evacuate::EvacuateArgs;
use super::output::{format_fields, format_optional};
use super::{Context, PageArgs};

const HOST_STATES: [(&str, HostState); 3] =
    [("live", HostState::Live), ("silent", HostState::Silent), ("down", HostState::Down)];

#[derive(Subcommand)]
pub enum HostCommand {
    /// List hosts
    List {
        /// Only the hosts in this failure domain
        #[arg(long)]
        rack: Option<String>,
        /// Only the hosts that are live, silent or down
        #[arg(long, value_parser = parse_host_state)]
        state: Option<HostState>,
        #[command(flatten)]
        page: PageArgs,
    },
    /// Show a host
    Get { host: Id },
    /// Migrate every VM away from hosts or a rack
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

fn parse_host_state(text: &str) -> Result<HostState, &'static str> {
    HOST_STATES.iter().find(|(name, _)| *name == text).map(|&(_, state)| state).ok_or("use live, silent or down")
}

pub fn format_host_state(state: HostState) -> String {
    format_optional(HOST_STATES.iter().find(|(_, other)| *other == state).map(|(name, _)| name))
}

fn describe_state(host: &Host) -> String {
    format_host_state(host.state) + if host.is_on_probation { ", on probation" } else { "" }
}

impl HostCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::List { rack, state, page } => {
                let filter = HostFilter { failure_domain: rack, state };
                let page = page.fetch(async |query| client.list_hosts(&filter, query).await).await?;
                context.print_page(&page, ["ID", "RACK", "STATE", "RELAY", "APPLIED", "VMS", "CLOSED GATES"], |host| {
                    [
                        host.id.to_string(),
                        host.failure_domain.clone(),
                        describe_state(host),
                        format_optional(host.relay.as_ref()),
                        host.applied_revision.to_string(),
                        host.vm_count.to_string(),
                        host.closed_gate_count.to_string(),
                    ]
                })
            }
            Self::Get { host } => context.print(&client.get_host(&host).await?, format_host),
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
    format_fields([
        ("Host", host.id.to_string()),
        ("Rack", host.failure_domain.clone()),
        ("State", describe_state(host)),
        ("Last renewal", format_optional(host.last_renewal_ms.map(|age_ms| format!("{age_ms} ms ago")))),
        ("Session", format_optional(host.session)),
        ("Relay", format_optional(host.relay.as_ref())),
        ("Applied revision", host.applied_revision.to_string()),
        ("VMs", host.vm_count.to_string()),
        ("Closed gates", host.closed_gate_count.to_string()),
        ("Dropped VM-seconds", format!("{:.3}", host.dropped_vm_seconds)),
    ])
}
