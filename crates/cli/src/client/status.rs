//! `epochwall cluster status` and `epochwall cluster top`.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::Result;
use epochwall_client::types::{
    CertificateSummary, Change, Cluster, Host, HostFilter, HostState, Page, PageQuery, Vm, VmFilter, WitnessSetKind,
    WitnessSetState,
};
use epochwall_client::{Client, ClientError};
use epochwall_policy::Id;
use serde::Serialize;

use super::Context;
use super::exit_code::{NoLeaderError, SuspensionError};
use super::output::{
    format_count, format_fields, format_list, format_optional, format_table, format_time, is_output_closed, print_line,
};
use super::vm::format_migration;

/// The greatest number of rows in each list of a status.
const SECTION_ROW_LIMIT: usize = 10;
/// Moves the cursor home and clears the screen.
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    cluster: Cluster,
    silent_hosts: Page<Host>,
    down_hosts: Page<Host>,
    unknown_hosts: Page<Host>,
    migrating_vms: Page<Vm>,
    waiting_changes: Page<Change>,
}

async fn fetch_status(client: &Client) -> Result<Status, ClientError> {
    let cluster = client.with_suspension_errors().get_cluster().await?;
    if cluster.leader.is_none() || cluster.suspension.is_some() {
        let (silent_hosts, down_hosts, unknown_hosts, migrating_vms, waiting_changes) = Default::default();
        return Ok(Status { cluster, silent_hosts, down_hosts, unknown_hosts, migrating_vms, waiting_changes });
    }
    let page = PageQuery { after: None, limit: Some(SECTION_ROW_LIMIT) };
    let [silent, down, unknown] = [HostState::Silent, HostState::Down, HostState::Unknown]
        .map(|state| HostFilter { state: Some(state), ..HostFilter::default() });
    let migrating = VmFilter { migrating: Some(true), ..VmFilter::default() };
    let (silent_hosts, down_hosts, unknown_hosts, migrating_vms, waiting_changes) = tokio::try_join!(
        client.list_hosts(&silent, &page),
        client.list_hosts(&down, &page),
        client.list_hosts(&unknown, &page),
        client.list_vms(&migrating, &page),
        client.list_changes(&page)
    )?;
    Ok(Status { cluster, silent_hosts, down_hosts, unknown_hosts, migrating_vms, waiting_changes })
}

pub async fn print_status(context: &Context) -> Result<()> {
    let status = fetch_status(&context.client).await?;
    context.print(&status, |status| format_status(status, None))?;
    if let Some(suspension) = status.cluster.suspension {
        return Err(SuspensionError(suspension).into());
    }
    status.cluster.leader.map(drop).ok_or_else(|| NoLeaderError.into())
}

pub async fn run_top(context: &Context, interval: Duration, count: Option<u64>) -> Result<()> {
    let prefix = if std::io::stdout().is_terminal() && !context.is_json { CLEAR_SCREEN } else { "" };
    let mut ticks = tokio::time::interval(interval);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut previous: Option<(Instant, u64, u64)> = None;
    for _ in 0..count.unwrap_or(u64::MAX) {
        if is_output_closed() {
            break;
        }
        ticks.tick().await;
        match fetch_status(&context.client).await {
            Ok(status) => {
                let (term, revision) = (status.cluster.term, status.cluster.revision);
                // An election advances the revision without any write.
                let earlier = previous.replace((Instant::now(), term, revision)).filter(|sample| sample.1 == term);
                let rate = earlier.map(|(time, _, earlier_revision)| {
                    revision.saturating_sub(earlier_revision) as f64 / time.elapsed().as_secs_f64()
                });
                context.print(&status, |status| format!("{prefix}{}\n", format_status(status, rate)))?;
            }
            // An outage is what the operator is watching for, so it does not end the display.
            Err(error) if previous.is_some() && !context.is_json => print_line(&format!("{prefix}{error}\n"))?,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn format_status(status: &Status, revisions_per_second: Option<f64>) -> String {
    let cluster = &status.cluster;
    let rate = revisions_per_second.map_or_else(String::new, |rate| format!(" ({rate:.0}/s)"));
    let [live, silent, unknown, down] = [
        cluster.live_host_count,
        cluster.silent_host_count,
        cluster.unknown_host_count,
        cluster
            .host_count
            .saturating_sub(cluster.live_host_count + cluster.silent_host_count + cluster.unknown_host_count),
    ]
    .map(format_count);
    let hosts = match cluster.leader {
        Some(_) if cluster.unknown_host_count > 0 => {
            format!("{live} live, {silent} silent, {down} down, {unknown} unknown")
        }
        Some(_) => format!("{live} live, {silent} silent, {down} down"),
        None => format_count(cluster.host_count),
    };
    let summary = format_fields([
        ("Leader", format!("{} (term {})", format_optional(cluster.leader.as_ref()), cluster.term)),
        ("Revision", format!("{}{rate}", cluster.revision)),
        ("Feature level", cluster.feature_level.to_string()),
        ("Hosts", hosts),
        ("Cordoned hosts", format_count(cluster.cordoned_host_count)),
        ("VMs", format_count(cluster.vm_count)),
        ("Policies", format_count(cluster.policy_count)),
        (
            "Waiting changes",
            format_optional(cluster.leader.as_ref().map(|_| format_count(cluster.waiting_change_count))),
        ),
        ("Lease", format!("{} ms (maximum {} ms)", cluster.lease.duration_ms, cluster.lease.max_duration_ms)),
        ("Hosts on probation", format_probation_hosts(&cluster.lease.probation_hosts)),
        ("Certificates", format_certificates(&cluster.certificates)),
        ("Authority expires", format_optional(cluster.certificates.authority_expires_unix_time_ms.map(format_time))),
    ]);
    let members = cluster.members.iter().map(|member| {
        let role = match member.is_voter {
            _ if cluster.leader.as_ref() == Some(&member.id) => "leader",
            true => "voter",
            false => "learner",
        };
        [member.id.to_string(), role.to_owned(), member.api_url.clone()]
    });
    let mut relays: Vec<_> = cluster.relays.iter().collect();
    relays.sort_by_key(|relay| relay.is_healthy);
    let has_more_relays = relays.len() > SECTION_ROW_LIMIT;
    relays.truncate(SECTION_ROW_LIMIT);
    let relays = Page { items: relays, next: has_more_relays.then(String::new) };
    let format_host = |host: &Host| [host.id.to_string(), host.failure_domain.clone(), host.vm_count.to_string()];
    let sections = [
        Some(summary),
        cluster.suspension.as_ref().map(|suspension| format!("Suspended: {suspension}")),
        super::reconcile::format_open_steps(cluster),
        Some(format_table(["STORE", "ROLE", "API"], members)),
        format_section(&relays, ["RELAY", "HOSTS", "STATE", "ADDRESS"], |relay| {
            let state = if relay.is_healthy { "healthy" } else { "unhealthy" };
            [relay.id.to_string(), format_count(relay.host_count), state.to_owned(), relay.address.clone()]
        }),
        super::zone::format_zones(&cluster.zones),
        Some(format_witness_sets(cluster)),
        super::witnesses::format_witness_slots(&cluster.lease.witness_slots),
        format_section(&status.silent_hosts, ["SILENT HOST", "RACK", "VMS"], format_host),
        format_section(&status.down_hosts, ["DOWN HOST", "RACK", "VMS"], format_host),
        format_section(&status.unknown_hosts, ["UNKNOWN HOST", "RACK", "VMS"], format_host),
        format_section(&status.migrating_vms, ["MIGRATING VM", "MIGRATION"], |vm| {
            [vm.id.to_string(), format_migration(vm)]
        }),
        format_section(
            &status.waiting_changes,
            ["WAITING CHANGE", "AWAITED", "OF", "FIRST HOSTS", "BLOCKING WITNESSES"],
            |change| {
                [
                    change.revision.to_string(),
                    format_optional(change.awaited_host_count.map(format_count)),
                    format_optional(change.host_count.map(format_count)),
                    format_list(change.awaited_hosts.iter().take(5)),
                    format_list(&change.blocking_witnesses),
                ]
            },
        ),
    ];
    sections.into_iter().flatten().collect::<Vec<_>>().join("\n\n")
}

fn format_certificates(summary: &CertificateSummary) -> String {
    let mut text = format!("{} reported", format_count(summary.count));
    if let Some(first) = &summary.first_to_expire {
        text += &format!("; the first expires {} ({})", format_time(first.expires_unix_time_ms), first.node);
    }
    if summary.overdue_count > 0 {
        text += &format!("; {} OVERDUE, see `cluster certificates --overdue`", format_count(summary.overdue_count));
    }
    if !summary.can_renew {
        text += "; NOT RENEWED until `certificate rotate` gives the store nodes an issuer";
    }
    text
}

fn format_probation_hosts(hosts: &[Id]) -> String {
    let omitted_count = hosts.len().saturating_sub(SECTION_ROW_LIMIT);
    let suffix = if omitted_count > 0 { format!(" and {omitted_count} more") } else { String::new() };
    format_list(hosts.iter().take(SECTION_ROW_LIMIT)) + &suffix
}

fn format_witness_sets(cluster: &Cluster) -> String {
    let rows = cluster.lease.witness_sets.iter().map(|set| {
        let kind = match set.kind {
            WitnessSetKind::Dedicated => "dedicated",
            WitnessSetKind::Store => "store",
            WitnessSetKind::Relay => "relay",
            WitnessSetKind::Unlisted => "unlisted",
        };
        let state = match set.state {
            WitnessSetState::Current => "current",
            WitnessSetState::Replaced => "replaced",
            WitnessSetState::BeforeRestore => "before restore",
            WitnessSetState::Stopped => "stopped",
        };
        // Only a leader knows the members' health.
        let unhealthy = set.members.iter().filter(|member| !member.is_healthy && cluster.leader.is_some());
        [
            set.id.to_string(),
            kind.to_owned(),
            state.to_owned(),
            format_list(set.members.iter().map(|member| &member.id)),
            format_list(unhealthy.map(|member| &member.id)),
        ]
    });
    format_table(["WITNESS SET", "KIND", "STATE", "MEMBERS", "UNHEALTHY"], rows)
}

/// Returns `None` for an empty list.
fn format_section<T, const N: usize>(
    page: &Page<T>,
    header: [&str; N],
    format_row: impl Fn(&T) -> [String; N],
) -> Option<String> {
    let ellipsis = if page.next.is_some() { "\n..." } else { "" };
    (!page.items.is_empty()).then(|| format_table(header, page.items.iter().map(format_row)) + ellipsis)
}
