//! `epochwall zone`.

use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::Subcommand;
use epochwall_client::types::{Zone, ZoneFence, ZoneState};
use epochwall_lease::MAX_RAISED_LEASE;
use epochwall_policy::Id;

use super::Context;
use super::output::{format_list, format_table};

#[derive(Subcommand)]
pub enum ZoneCommand {
    /// List the zones that have witnesses of their own
    List,
    /// End every session of an isolated zone, so that changes stop waiting for it
    Fence {
        zone: Id,
        /// Assert that a majority of the zone's witnesses is stopped. If not, its hosts could forward under old rules, or
        /// beside the next hosts of their VMs
        #[arg(long, required = true)]
        confirm_stopped: bool,
    },
}

impl ZoneCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let cluster = context.client.get_cluster().await?;
        match self {
            Self::List => context.print(&cluster.zones, |zones| {
                format_zones(zones).unwrap_or_else(|| "No zone has witnesses of its own.".to_owned())
            }),
            Self::Fence { zone, .. } => {
                let listed = cluster.zones.into_iter().find(|other| other.id == zone.as_str());
                let listed = listed.with_context(|| format!("zone {zone} has no witnesses of its own"))?;
                // The call waits out the zone's leases.
                let timeout = 2 * Duration::from_millis(cluster.lease.max_duration_ms).max(MAX_RAISED_LEASE);
                let fence = ZoneFence { registration: listed.registration };
                let change = context.client.with_timeout(timeout).fence_zone(&zone, &fence).await?;
                context.print(&change, |change| format!("zone {zone}: fenced at revision {}", change.revision))
            }
        }
    }
}

/// Returns `None` without zones.
pub fn format_zones(zones: &[Zone]) -> Option<String> {
    let rows = zones.iter().map(|zone| {
        let state = match zone.state {
            ZoneState::Connected => "connected",
            ZoneState::Isolated => "isolated",
            ZoneState::Rejoining => "rejoining",
        };
        let suffix = if zone.is_blocking_all_changes { " and every further one" } else { "" };
        let blocked_changes = format!("{}{suffix}", zone.blocked_change_count);
        [zone.id.clone(), state.to_owned(), zone.host_count.to_string(), blocked_changes, format_list(&zone.witnesses)]
    });
    (!zones.is_empty()).then(|| format_table(["ZONE", "STATE", "HOSTS", "BLOCKED CHANGES", "WITNESSES"], rows))
}
