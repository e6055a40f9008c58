//! Lists how a restored backup differs from what the hosts held.

pub mod apply;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    DifferenceKind, HostRevision, LostRevocation, Nic, ReconciliationPlan, ReconciliationQuery, UnreportedHost,
    VmDifference, VmSpec,
};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{HistoryInventory, HostQuery, SerialSummary};
use epochwall_protocol::{HistoryId, HostIndex, Revision};
use epochwall_state::command::Refusal;
use epochwall_state::reconciliation::{self, Comparison, Difference};
use epochwall_state::{Host, Restore, Tables};
use epochwall_transport::normalize_serial;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::HostQueries;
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
    let reports = collect_reports(&call).await?;
    // Asking the hosts may have taken seconds.
    let tables = call.read_tables().await?;
    call.run_blocking(move || Ok(encode_json(&build_plan(&tables, reports)?))).await
}

/// What the hosts have answered.
#[derive(Default)]
struct Reports {
    inventories: BTreeMap<HostIndex, Vec<HistoryInventory>>,
    silent_hosts: Vec<UnreportedHost>,
    /// The number of hosts that know each serial as revoked, for at least those serials that the store lacks.
    revocation_counts: BTreeMap<String, usize>,
}

impl Reports {
    /// A host may be the only node that remembers a revocation, so one that lists none counts as unreported.
    fn record_revocations(&mut self, host: &Host, serials: &anyhow::Result<BTreeSet<String>>) {
        match serials {
            Ok(serials) => {
                serials.iter().for_each(|serial| *self.revocation_counts.entry(serial.clone()).or_default() += 1);
            }
            Err(error) => {
                let reason = format!(
                    "it does not list the certificates that it knows as revoked, which needs an agent of release 0.4 \
                     or later: {error:#}"
                );
                self.silent_hosts.push(UnreportedHost { host: host.id.clone(), reason });
            }
        }
    }
}

fn build_plan(tables: &Tables, reports: Reports) -> Result<ReconciliationPlan> {
    let Reports { inventories, silent_hosts, revocation_counts } = reports;
    let describe_host = |(index, host): (HostIndex, &Arc<Host>)| HostRevision {
        host: host.id.clone(),
        last_revision: inventories
            .get(&index)
            .and_then(|inventories| Some(inventories.last()?.position.revision))
            .map(u64::from),
    };
    let mut plan = ReconciliationPlan {
        history_id: tables.history,
        backup_revision: require_source_revision(tables)?.0,
        differences: Vec::new(),
        outdated_policies: Vec::new(),
        outdated_address_sets: Vec::new(),
        are_fleet_policies_outdated: false,
        unreported_hosts: silent_hosts,
        hosts: (0..).zip(&tables.hosts).filter(|(_, host)| !host.is_removed).map(describe_host).collect(),
        lost_revocations: list_lost_revocations(tables, revocation_counts),
        are_lost_changes_accepted: tables.find_unaccepted_restore().is_none(),
    };
    let host_reasons = match &tables.restore {
        Some(restore) => add_comparison(&mut plan, &Comparison { tables, restore, inventories: &inventories }),
        None => {
            let reason = "too many VMs have been deleted since the restore to compare what it held";
            inventories.keys().map(|&host| (host, reason)).collect()
        }
    };
    plan.unreported_hosts.extend(
        (host_reasons.into_iter())
            .map(|(host, reason)| UnreportedHost { host: tables.get_host(host).id.clone(), reason: reason.to_owned() }),
    );
    plan.unreported_hosts.sort_by(|left, right| left.host.cmp(&right.host));
    plan.unreported_hosts.dedup_by(|later, earlier| {
        let is_same_host = later.host == earlier.host;
        if is_same_host {
            earlier.reason = format!("{}; {}", earlier.reason, later.reason);
        }
        is_same_host
    });
    plan.hosts.sort_by(|left, right| left.host.cmp(&right.host));
    Ok(plan)
}

/// Returns the hosts that have answered and are known to lack changes, each with the reason.
fn add_comparison(plan: &mut ReconciliationPlan, comparison: &Comparison) -> BTreeMap<HostIndex, &'static str> {
    let differences = comparison.list_differences().into_iter();
    plan.differences = differences.map(|difference| describe_difference(comparison.tables, difference)).collect();
    plan.are_fleet_policies_outdated = comparison.are_fleet_policies_outdated();
    for dependency in comparison.list_outdated_dependencies() {
        match dependency {
            DependencyId::Policy(id) => plan.outdated_policies.push(id.clone()),
            DependencyId::Set(id) => plan.outdated_address_sets.push(id.clone()),
            DependencyId::Group { .. } => {}
        }
    }
    let outdated = "it had no lease or no route to the store when the lost history ended, so it may have missed changes of its VMs and their rules";
    let missing = "its agent has started since the backup's history ended, or has not yet heard of the restore";
    let outdated_hosts = comparison.list_outdated_hosts().into_iter().map(|host| (host, outdated));
    outdated_hosts.chain(comparison.list_hosts_without_inventory().into_iter().map(|host| (host, missing))).collect()
}

fn list_lost_revocations(tables: &Tables, mut host_counts: BTreeMap<String, usize>) -> Vec<LostRevocation> {
    host_counts.retain(|serial, _| !tables.revoked_serials.contains(serial));
    let nodes: HashMap<_, _> = tables.certificates.iter().map(|(node, record)| (&record.serial, node)).collect();
    let describe_revocation = |(serial, host_count): (String, usize)| LostRevocation {
        node: nodes.get(&serial).map(|&node| node.clone()),
        serial,
        host_count,
    };
    host_counts.into_iter().map(describe_revocation).collect()
}

pub fn require_restore(tables: &Tables) -> Result<&Restore> {
    Ok(tables.restore.as_ref().ok_or(Refusal::NotRestored)?)
}

/// Unlike [`require_restore`], this succeeds for as long as the lost changes await their acceptance.
fn require_source_revision(tables: &Tables) -> Result<Revision> {
    let revision = tables.restore.as_ref().map(|restore| restore.backup_revision);
    Ok(revision.or(tables.find_unaccepted_restore()).ok_or(Refusal::NotRestored)?)
}

/// Refuses a request that was made for another restore.
pub fn require_history(tables: &Tables, history_id: HistoryId) -> Result<()> {
    if tables.history == history_id {
        return Ok(());
    }
    let detail = format!("history_id is {history_id}, but the store has history {}; make a new plan", tables.history);
    Err(ApiError::new(StatusCode::CONFLICT, "history-replaced", detail))
}

async fn collect_reports(call: &Call) -> Result<Reports> {
    let tables = call.read_tables().await?;
    require_source_revision(&tables)?;
    // After a restore by release 0.2, no source is recorded.
    let first = tables.restore_sources.front().map_or(0, |source| source.history);
    let inventory_query = HostQuery::Inventories { first, history: tables.history };
    let queries =
        Arc::new((inventory_query, HostQuery::RevokedSerials(SerialSummary::new(&tables.revoked_serials).into())));
    let hosts: Vec<_> = (0..).zip(tables.hosts.iter().cloned()).filter(|(_, host)| !host.is_removed).collect();
    let mut answers = stream::iter(hosts)
        .map(|(index, host): (HostIndex, _)| {
            let (api, queries) = (call.api.clone(), queries.clone());
            // Tasks spread the handshakes over the threads.
            tokio::spawn(async move { (index, query_host(&api.host_queries, &host, &queries).await) })
        })
        .buffer_unordered(CONCURRENT_QUERY_LIMIT);
    let (mut answered_hosts, mut reports) = (Vec::new(), Reports::default());
    reports.silent_hosts = list_lost_hosts(call, &tables)?;
    let describe_timeout = |_| ApiError::timeout("not every host was asked in time; raise timeout_ms");
    while let Some(answer) = timeout_at(call.deadline, answers.next()).await.map_err(describe_timeout)? {
        match answer.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error))? {
            (index, Ok(answer)) => {
                reports.record_revocations(tables.get_host(index), &answer.revoked_serials);
                answered_hosts.push((index, answer));
            }
            (index, Err(error)) => {
                let host = tables.get_host(index);
                let reason = format!("it does not answer at {}: {error:#}", host.handoff_address);
                reports.silent_hosts.push(UnreportedHost { host: host.id.clone(), reason });
            }
        }
    }
    let now = Instant::now();
    for (index, HostAnswer { mut inventories, sent_at, received_at, .. }) in answered_hosts {
        // All ages count back from `now`. The bounds are chosen so that a slow answer makes no host look outdated.
        for ages in inventories.iter_mut().filter_map(|inventory| inventory.lease_ages.as_mut()) {
            ages.end = ages.end.saturating_add(now - received_at);
            ages.midpoint = ages.midpoint.saturating_add(now - sent_at);
            if let Some(contact) = &mut *ages.leader_contact {
                contact.latest = contact.latest.saturating_add(now - received_at);
                contact.proven = contact.proven.map(|age| age.saturating_add(now - sent_at));
            }
        }
        reports.inventories.insert(index, inventories);
    }
    Ok(reports)
}

/// Lists the hosts that are known to have joined after the backup, and that `tables` lacks.
fn list_lost_hosts(call: &Call, tables: &Tables) -> Result<Vec<UnreportedHost>> {
    let mut ids = BTreeSet::from_iter(call.api.store.read_leader(|leader, _, _| leader.list_lost_hosts())?);
    // A host that was removed before the backup may have joined again after it.
    let has_joined = |host: &Host| !host.is_removed || host.session_end.is_some_and(|(_, end)| end.0 >= tables.history);
    tables.hosts.iter().filter(|host| has_joined(host)).for_each(|host| _ = ids.remove(&host.id));
    let reason = "it joined after the backup, and cannot be asked until it has a session again";
    Ok(ids.into_iter().map(|host| UnreportedHost { host, reason: reason.to_owned() }).collect())
}

struct HostAnswer {
    inventories: Vec<HistoryInventory>,
    /// The host computed the lease ages of `inventories` between these two times.
    sent_at: Instant,
    received_at: Instant,
    revoked_serials: anyhow::Result<BTreeSet<String>>,
}

async fn query_host(
    host_queries: &HostQueries,
    host: &Host,
    (inventory_query, serial_query): &(HostQuery, HostQuery),
) -> anyhow::Result<HostAnswer> {
    let sent_at = Instant::now();
    let inventories = host_queries.query_host(host, inventory_query).await?.unwrap_or_default();
    let received_at = Instant::now();
    let serials = host_queries.query_host::<Vec<String>>(host, serial_query).await;
    let revoked_serials =
        serials.map(|serials| serials.iter().flatten().filter_map(|serial| normalize_serial(serial)).collect());
    Ok(HostAnswer { inventories, sent_at, received_at, revoked_serials })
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
    // A client that could not decode one VM's specification would lose the whole plan.
    let spec_error = spec.as_ref().and_then(|spec| serde_json::from_value::<VmSpec>(encode_spec(spec)).err());
    let describe_error =
        |error| format!("its specification would be invalid ({error}); PUT the whole VM, or delete it");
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
        spec: spec.as_ref().filter(|_| spec_error.is_none()).map(describe_spec),
        blocked_reason: spec_error.map(describe_error).or(obstacle.map(|obstacle| obstacle.to_string())),
        vm,
    }
}

fn describe_spec(spec: &epochwall_protocol::messages::VmSpec) -> VmSpec {
    let epochwall_protocol::messages::VmSpec { tenant, operator_policies, policies, identity } = spec.clone();
    let log_drops = identity.logs_drops().then_some(true);
    let nic = identity.primary_nic;
    // A client of release 0.3 refuses the later fields, so unused ones are omitted.
    VmSpec {
        source_revision: None,
        network: nic.get_network().cloned().map(Some),
        mode: None,
        log_drops,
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

#[cfg(test)]
mod tests {
    use epochwall_policy::{MAX_ADDITIONAL_NICS_PER_VM, VmIdentity};

    use super::*;

    #[test]
    fn invalid_specification_blocks_its_difference_and_leaves_the_plan_decodable() {
        let tables = Tables::new(1, std::time::Duration::from_secs(5));
        for (nic_count, is_valid) in [(MAX_ADDITIONAL_NICS_PER_VM, true), (MAX_ADDITIONAL_NICS_PER_VM + 1, false)] {
            let nics = (0..nic_count).map(|index| (format!("nic-{index}").parse().unwrap(), Default::default()));
            let spec = epochwall_protocol::messages::VmSpec {
                tenant: "acme".parse().unwrap(),
                operator_policies: Vec::new(),
                policies: Vec::new(),
                identity: VmIdentity { additional_nics: nics.collect(), ..VmIdentity::default() },
            };
            let kind = reconciliation::DifferenceKind::Changed;
            let difference =
                Difference { vm: "vm".parse().unwrap(), kind, host: None, spec: Some(spec), obstacle: None };
            let text = serde_json::to_string(&describe_difference(&tables, difference)).unwrap();
            let decoded: VmDifference = serde_json::from_str(&text).unwrap();
            assert_eq!([decoded.spec.is_some(), decoded.blocked_reason.is_none()], [is_valid; 2]);
        }
    }
}
