//! Lists how a restored backup differs from what the hosts held.

pub mod apply;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    DifferenceKind, Nic, ReconciliationPlan, ReconciliationQuery, UnreportedHost, VmDifference, VmSpec,
};
use epochwall_protocol::HostIndex;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::history_ends::{ActivityReport, HistoryEnds, compute_history_ends};
use epochwall_protocol::messages::{HistoryInventory, HostQuery};
use epochwall_state::command::Refusal;
use epochwall_state::reconciliation::{self, Comparison, Difference};
use epochwall_state::{Host, Restore, RestoreSource, Tables};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::{HostQueries, QUERY_TIMEOUT};
use crate::parameters::parse_query;

/// Each silent host holds one of these until its timeout.
const CONCURRENT_QUERY_LIMIT: usize = 512;

/// Asks every host what it held before the last restore, and lists the VMs that differ from the backup.
#[utoipa::path(get, path = "/v1/reconciliation", tag = "cluster", params(ReconciliationQuery),
    responses((status = 200, description = "The differences.", body = ReconciliationPlan)))]
pub async fn plan_reconciliation(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    // Its one parameter no longer changes the plan.
    let _: ReconciliationQuery = parse_query(call.get_query())?;
    let (inventories, mut unreported_hosts, collected_at) = collect_inventories(&call).await?;
    let history_ends = collect_history_ends(&call, collected_at).await;
    // Asking the hosts may have taken seconds.
    let tables = call.read_tables().await?;
    call.run_blocking(move || {
        let restore = require_restore(&tables)?;
        let comparison =
            Comparison { tables: &tables, restore, inventories: &inventories, history_ends: &history_ends };
        unreported_hosts.extend(list_incomplete_hosts(&comparison));
        unreported_hosts.sort_by(|left, right| left.host.cmp(&right.host));
        let differences = comparison.list_differences().into_iter();
        let mut plan = ReconciliationPlan {
            history_id: tables.history,
            backup_revision: restore.backup_revision,
            differences: differences.map(|difference| describe_difference(&tables, difference)).collect(),
            outdated_policies: Vec::new(),
            outdated_address_sets: Vec::new(),
            are_fleet_policies_outdated: comparison.are_fleet_policies_outdated(),
            unreported_hosts,
        };
        for dependency in comparison.list_outdated_dependencies() {
            match dependency {
                DependencyId::Policy(id) => plan.outdated_policies.push(id.clone()),
                DependencyId::Set(id) => plan.outdated_address_sets.push(id.clone()),
                DependencyId::Group { .. } => {}
            }
        }
        Ok(encode_json(&plan))
    })
    .await
}

pub fn require_restore(tables: &Tables) -> Result<&Restore> {
    Ok(tables.restore.as_ref().ok_or(Refusal::NotRestored)?)
}

/// The ages count back from `origin`, which is in the past.
async fn collect_history_ends(call: &Call, origin: Instant) -> HistoryEnds {
    let reports = call.api.store.collect_activity_reports().await.into_iter().map(|(node, report, received_at)| {
        let shift_age = |age: Duration| age.saturating_sub(received_at - origin);
        (node, ActivityReport { age: shift_age(report.age), quorum_age: report.quorum_age.map(shift_age), ..report })
    });
    compute_history_ends(&Vec::from_iter(reports))
}

/// Also returns the time from which the lease ages count back.
async fn collect_inventories(
    call: &Call,
) -> Result<(BTreeMap<HostIndex, Vec<HistoryInventory>>, Vec<UnreportedHost>, Instant)> {
    let tables = Arc::new(call.read_tables().await?);
    require_restore(&tables)?;
    let hosts: Vec<_> = (0..).zip(tables.hosts.iter().cloned()).filter(|(_, host)| !host.is_removed).collect();
    let mut answers = stream::iter(hosts)
        .map(|(index, host): (HostIndex, _)| {
            let (api, tables) = (call.api.clone(), tables.clone());
            // Tasks spread the handshakes over the threads.
            tokio::spawn(async move {
                let sent_at = Instant::now();
                let answer = query_inventories(&api.host_queries, &tables, &host).await;
                (index, answer, (sent_at, Instant::now()))
            })
        })
        .buffer_unordered(CONCURRENT_QUERY_LIMIT);
    let (mut answered_hosts, mut unreported_hosts) = (Vec::new(), Vec::new());
    let describe_timeout = |_| ApiError::timeout("not every host was asked in time; raise timeout_ms");
    while let Some(answer) = timeout_at(call.deadline, answers.next()).await.map_err(describe_timeout)? {
        let (index, answer, query_times) =
            answer.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error))?;
        match answer {
            Ok(host_inventories) => answered_hosts.push((index, host_inventories, query_times)),
            Err(error) => {
                let host = tables.get_host(index);
                let reason = format!("it does not answer at {}: {error:#}", host.handoff_address);
                unreported_hosts.push(UnreportedHost { host: host.id.clone(), reason });
            }
        }
    }
    let (now, mut inventories) = (Instant::now(), BTreeMap::new());
    for (index, mut host_inventories, (sent_at, received_at)) in answered_hosts {
        // All ages count back from `now`. The bounds are chosen so that a slow answer makes no host look outdated,
        // and `query_duration` keeps it from proving a lease.
        for ages in host_inventories.iter_mut().filter_map(|inventory| inventory.lease_ages.as_mut()) {
            ages.end = ages.end.saturating_add(now - received_at);
            ages.midpoint = ages.midpoint.saturating_add(now - sent_at);
            ages.query_duration = received_at - sent_at;
        }
        inventories.insert(index, host_inventories);
    }
    Ok((inventories, unreported_hosts, now))
}

/// Lists the hosts that have answered, but cannot show that nothing else is lost.
fn list_incomplete_hosts(comparison: &Comparison) -> impl Iterator<Item = UnreportedHost> {
    let outdated =
        "it had no lease when the lost history ended, so it may have missed changes of its VMs and their rules";
    let missing = "its agent has started since the backup's history ended, or has not yet heard of the restore";
    let unproven =
        "it may have missed changes: it or a store node has no reliable record of when the lost history ended";
    let mut reasons = BTreeMap::from_iter(comparison.list_unproven_hosts().into_iter().map(|host| (host, unproven)));
    reasons.extend(comparison.list_outdated_hosts().into_iter().map(|host| (host, outdated)));
    reasons.extend(comparison.list_hosts_without_inventory().into_iter().map(|host| (host, missing)));
    reasons.into_iter().map(|(host, reason)| UnreportedHost {
        host: comparison.tables.get_host(host).id.clone(),
        reason: reason.to_owned(),
    })
}

async fn query_inventories(
    queries: &HostQueries,
    tables: &Tables,
    host: &Host,
) -> anyhow::Result<Vec<HistoryInventory>> {
    let (history, started_at) = (tables.history, Instant::now());
    if let Some(first) = tables.restore_sources.front() {
        match queries.query_host(host, &HostQuery::Inventories { first: first.history, history }).await {
            // An agent of release 0.2 closes the link.
            Err(_) if started_at.elapsed() < QUERY_TIMEOUT => {}
            result => return Ok(result?.unwrap_or_default()),
        }
    }
    let source = tables.restore_sources.last();
    let backup_revision = tables.restore.as_ref().map_or(0, |restore| restore.backup_revision);
    let source_history = source.map_or(backup_revision, |source| source.history);
    let backup_revision = source.map_or(backup_revision, RestoreSource::find_served_revision);
    let inventory = queries.query_host(host, &HostQuery::Inventory { history, backup_revision }).await?;
    Ok(Vec::from_iter(
        inventory.map(|inventory| HistoryInventory::from_released(inventory, source_history, backup_revision)),
    ))
}

fn describe_difference(tables: &Tables, Difference { vm, kind, host, spec, obstacle }: Difference) -> VmDifference {
    let restored = tables.get_vm(vm.as_str());
    let get_host_id = |host| tables.get_host(host).id.clone();
    let encode_spec = |spec: &epochwall_protocol::messages::VmSpec| serde_json::json!(describe_spec(spec));
    let list_changed_fields = |spec: &epochwall_protocol::messages::VmSpec| {
        let (policies, operator_policies, identity) = Default::default();
        let default =
            epochwall_protocol::messages::VmSpec { tenant: spec.tenant.clone(), operator_policies, policies, identity };
        let (old, new) = (encode_spec(restored.map_or(&default, |vm| &vm.spec)), encode_spec(spec));
        let mut names: Vec<_> = [&old, &new].into_iter().flat_map(|spec| spec.as_object()).flatten().collect();
        names.retain(|(name, _)| old[*name] != new[*name] || restored.is_none() && *name == "tenant");
        Vec::from_iter(names.into_iter().map(|(name, _)| name.clone()).collect::<BTreeSet<_>>())
    };
    VmDifference {
        kind: match kind {
            reconciliation::DifferenceKind::Created => DifferenceKind::Created,
            reconciliation::DifferenceKind::Moved => DifferenceKind::Moved,
            reconciliation::DifferenceKind::Changed => DifferenceKind::Changed,
            reconciliation::DifferenceKind::Deleted => DifferenceKind::Deleted,
        },
        host: host.map(get_host_id),
        restored_host: restored.and_then(|vm| vm.get_placement()).map(|grant| get_host_id(grant.host)),
        changed_fields: spec.as_ref().map(list_changed_fields).unwrap_or_default(),
        spec: spec.as_ref().map(describe_spec),
        blocked_reason: obstacle.map(|obstacle| obstacle.to_string()),
        vm,
    }
}

fn describe_spec(spec: &epochwall_protocol::messages::VmSpec) -> VmSpec {
    let epochwall_protocol::messages::VmSpec { tenant, operator_policies, policies, identity } = spec.clone();
    let nic = identity.primary_nic;
    VmSpec {
        tenant,
        policies,
        operator_policies: Some(operator_policies),
        mac: nic.mac,
        addresses: Some(nic.addresses),
        source_check: Some(nic.source_check),
        additional_macs: Some(nic.additional_macs),
        dhcp_servers: Some(nic.dhcp_servers),
        serves_dhcp: Some(nic.serves_dhcp),
        advertises_routers: Some(nic.advertises_routers),
        additional_nics: Some(identity.additional_nics.into_iter().map(Nic::from).collect()),
    }
}
