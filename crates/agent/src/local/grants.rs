//! What a hypervisor's host service needs: which VMs may run here, and a way to end their migrations without a token.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use epochwall_client::local::{CopyReport, CopyStatus, GrantQuery, GuestNic, HostGrants, MigrationReport, VmGrant};
use epochwall_policy::{Id, NicIdentity};
use epochwall_protocol::Epoch;
use epochwall_protocol::messages::MigrationOutcome;

use super::NodeState;

pub(super) async fn list_grants(State(node): NodeState, Query(query): Query<GrantQuery>) -> Json<HostGrants> {
    let describe_nic = |id: Option<&Id>, nic: &NicIdentity| GuestNic {
        id: id.cloned(),
        mac: nic.mac,
        network: nic.get_network().cloned(),
    };
    Json(node.read(|agent, now| {
        let gates = node.list_gates(agent, now).filter(|gate| query.vm.as_ref().is_none_or(|vm| gate.vm == *vm));
        let grants = gates.filter_map(|gate| {
            let view = agent.find_vm_view(&gate.vm)?;
            let successor = view.find_successor().filter(|grant| grant.peer.is_some());
            let mut nics = vec![describe_nic(None, &view.identity.primary_nic)];
            nics.extend(view.identity.additional_nics.iter().map(|(id, nic)| describe_nic(Some(id), nic)));
            Some(VmGrant { gate, successor_epoch: successor.map(|grant| grant.epoch.0), nics })
        });
        HostGrants { has_session: agent.has_session(), grants: grants.collect() }
    }))
}

pub(super) async fn report_migration(
    State(node): NodeState,
    Path(vm): Path<Id>,
    Json(report): Json<MigrationReport>,
) -> Json<MigrationReport> {
    let outcome = MigrationOutcome { vm, epoch: Epoch(report.epoch), has_arrived: report.has_arrived };
    node.update(|agent, now| agent.report_migration_outcome(outcome, now));
    Json(report)
}

pub(super) async fn report_copy(
    State(node): NodeState,
    Path(vm): Path<Id>,
    Json(report): Json<CopyReport>,
) -> Json<CopyStatus> {
    let timeout = report.timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into()));
    let is_abort_requested = node.update(|agent, now| agent.report_copy(vm, Epoch(report.epoch), timeout, now));
    Json(CopyStatus { is_abort_requested })
}
