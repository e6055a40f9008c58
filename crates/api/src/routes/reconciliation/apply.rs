//! Applies the differences that an operator confirms, as ordinary writes of one VM each. No host is consulted.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    DifferenceKind, Reconciliation, ReconciliationFailure, ReconciliationResult, VmDifference, VmSpec,
};
use epochwall_policy::Id;
use epochwall_state::command::{Command, Idempotency, LostWrite, Outcome, Request};
use epochwall_state::{AuditNote, AuditScope};
use futures_util::{StreamExt, stream};

use super::{require_history, require_restore};
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::routes::vms::{add_defaults, convert_stored_patch};
use crate::write::{Attempt, Completion};

/// Bounds how many of these writes can precede a tenant's in the log.
const CONCURRENT_WRITE_LIMIT: usize = 64;

/// Creates, moves, changes and deletes the given VMs, each by itself. It overrides no change since the restore.
#[utoipa::path(post, path = "/v1/reconciliation", tag = "cluster", request_body = Reconciliation,
    responses((status = 200, description = "Each difference is enforced or has failed.", body = ReconciliationResult)))]
pub async fn apply_reconciliation(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let Reconciliation { history_id, differences, are_hosts_checked } = call.parse_body().await?;
    differences.iter().try_for_each(check_difference)?;
    call.read_state(|state| {
        require_history(state, history_id)?;
        if !differences.is_empty() {
            require_restore(state)?;
        }
        // A client of release 0.3 sends this before it reports a complete reconciliation.
        if are_hosts_checked && state.find_unaccepted_restore().is_some() {
            let detail = format!(
                "the restore may have lost changes that no host knows; repeat them, and then run `epochwall cluster \
                 reconcile --accept-lost-changes {history_id}`"
            );
            return Err(ApiError::new(StatusCode::CONFLICT, "lost-changes-unaccepted", detail));
        }
        Ok(())
    })
    .await?;
    let attempt = call.begin_attempt().await?;
    // A restore by release 0.2 has no sources.
    if are_hosts_checked && call.read_local_state(|state| Ok(!state.restore_sources.is_empty()))? {
        attempt.finish(attempt.run_until_deadline(attempt.submit(Command::FinishReconciliation)).await?).await?;
    }
    let commit_difference = |index| Reconciler { call: &call, attempt: &attempt, index }.commit(&differences[index]);
    let outcomes: Vec<_> =
        stream::iter(0..differences.len()).map(commit_difference).buffered(CONCURRENT_WRITE_LIMIT).collect().await;
    // The waits overlap, because every write is committed by now.
    let mut result = ReconciliationResult::default();
    // No gate opens while the sessions are held.
    let are_sessions_held = call.api.store.read_state(|state| state.are_sessions_held()) == Some(true);
    for (VmDifference { vm, .. }, outcome) in differences.into_iter().zip(outcomes) {
        let wait_for_enforcement = async {
            let outcome = outcome?;
            let epoch = outcome.epoch.filter(|_| !are_sessions_held);
            let completion = epoch.map_or(Completion::Acknowledged, |_| Completion::Open(vm.clone()));
            call.await_completion(outcome, completion).await
        };
        match wait_for_enforcement.await {
            Ok(_) => result.enforced_count += 1,
            // The next leader repeats the request, and each write takes effect once.
            Err(error) if error.0.status == StatusCode::SERVICE_UNAVAILABLE => {
                return Err(ApiError::no_leader().with_unknown_state());
            }
            Err(error) => result.failures.push(ReconciliationFailure { vm, detail: error.0.detail }),
        }
    }
    Ok(encode_json(&result))
}

fn check_difference(VmDifference { vm, kind, host, spec, blocked_reason, .. }: &VmDifference) -> Result<()> {
    let problem = match kind {
        _ if blocked_reason.is_some() => {
            "has a blocked_reason; omit the difference, or resolve that and set it to null"
        }
        DifferenceKind::Moved if host.is_none() => "needs a host",
        DifferenceKind::Created | DifferenceKind::Changed if spec.is_none() => "needs a spec",
        DifferenceKind::Deleted if spec.is_some() || host.is_some() => "is deleted, so it takes no host or spec",
        _ if spec.as_ref().is_some_and(|spec| spec.mode.is_some()) => "has a mode, which reconciliation never sets",
        _ => return Ok(()),
    };
    Err(ApiError::invalid(format!("the difference of VM {vm} {problem}")))
}

/// A plan's specification is whole, so a field that it omits is unused.
fn complete_spec(mut spec: VmSpec) -> VmSpec {
    spec.network.get_or_insert_default();
    spec.log_drops.get_or_insert_default();
    for nic in spec.additional_nics.get_or_insert_default() {
        nic.network.get_or_insert_default();
        nic.policies.get_or_insert_default();
    }
    spec
}

/// Commits the difference at `index` of a request.
struct Reconciler<'a> {
    call: &'a Call,
    attempt: &'a Attempt<'a>,
    index: usize,
}

impl Reconciler<'_> {
    /// The specification comes first, so that the VM's gate never opens under the backup's.
    async fn commit(self, difference: &VmDifference) -> Result<Outcome> {
        let VmDifference { vm: id, kind, host, spec, .. } = difference;
        if let Some(spec) = spec {
            let edit = Box::new(add_defaults(convert_stored_patch(complete_spec(spec.clone()).into())?));
            let write = if *kind == DifferenceKind::Created { LostWrite::Create(edit) } else { LostWrite::Edit(edit) };
            let outcome = self.commit_step(0, id, write, &serde_json::json!({"spec": spec})).await?;
            if *kind == DifferenceKind::Changed || host.is_none() {
                return Ok(outcome);
            }
        }
        let write = host.clone().map_or(LostWrite::Delete, |host| LostWrite::Place { host });
        self.commit_step(1, id, write, &serde_json::json!({"kind": kind, "host": host})).await
    }

    async fn commit_step(
        &self,
        step: usize,
        id: &Id,
        write: LostWrite,
        description: &serde_json::Value,
    ) -> Result<Outcome> {
        let derive_key = |own: Idempotency| Idempotency { key: own.key ^ (1 + 2 * self.index + step) as u128, ..own };
        let note =
            AuditNote { scope: AuditScope::Vm, ..self.call.build_audit_note(description.to_string().as_bytes()) };
        let request = Request {
            idempotency: self.attempt.get_idempotency().map(derive_key),
            audit: Some(Box::new(note)),
            ..self.attempt.build_request(Command::ReconcileVm { id: id.clone(), write })
        };
        self.attempt.finish(self.attempt.run_until_deadline(self.call.api.store.submit(request, || ())).await?).await
    }
}
