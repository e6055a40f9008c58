//! Applies the differences that an operator confirms, as ordinary writes of one VM each. No host is consulted.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    DifferenceKind, Reconciliation, ReconciliationFailure, ReconciliationResult, VmDifference,
};
use epochwall_policy::Id;
use epochwall_protocol::command::{Command, Idempotency, Outcome, Refusal, Request};
use epochwall_protocol::state::{AuditNote, AuditScope, State};
use epochwall_store::StoreError;
use futures_util::{StreamExt, stream};

use super::require_restore;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::routes::vms::{add_defaults, convert_patch};
use crate::write::{Attempt, Completion};

/// Bounds how many of these writes can precede a tenant's in the log.
const CONCURRENT_WRITE_LIMIT: usize = 64;

/// Creates, moves, changes and deletes the given VMs, each by itself. It overrides no change since the restore.
#[utoipa::path(post, path = "/v1/reconciliation", tag = "cluster", request_body = Reconciliation,
    responses((status = 200, description = "Each difference is enforced or has failed.", body = ReconciliationResult)))]
pub async fn apply_reconciliation(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let Reconciliation { history_id, differences } = call.parse_body().await?;
    differences.iter().try_for_each(check_difference)?;
    let history = call.read_state(|state| require_restore(state).map(|_| state.history)).await?;
    if history != history_id {
        let detail = format!("history_id is {history_id}, but the store has history {history}; make a new plan");
        return Err(ApiError::new(StatusCode::CONFLICT, "history-replaced", detail));
    }
    let attempt = call.begin_attempt().await?;
    let commit_difference = |index| Reconciler { call: &call, attempt: &attempt, index }.commit(&differences[index]);
    let outcomes: Vec<_> =
        stream::iter(0..differences.len()).map(commit_difference).buffered(CONCURRENT_WRITE_LIMIT).collect().await;
    // The waits overlap, because every write is committed by now.
    let mut result = ReconciliationResult::default();
    for (VmDifference { vm, .. }, outcome) in differences.into_iter().zip(outcomes) {
        let wait_for_enforcement = async {
            let outcome = outcome?;
            let completion = outcome.epoch.map_or(Completion::Acknowledged, |_| Completion::Open(vm.clone()));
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
        DifferenceKind::Created | DifferenceKind::Moved if host.is_none() => "needs a host",
        DifferenceKind::Created | DifferenceKind::Changed if spec.is_none() => "needs a spec",
        DifferenceKind::Deleted if spec.is_some() || host.is_some() => "is deleted, so it takes no host or spec",
        _ => return Ok(()),
    };
    Err(ApiError::invalid(format!("the difference of VM {vm} {problem}")))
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
        let check_placement = |state: &State| {
            let vm = self.call.caller.find_vm(state, id)?;
            require_unchanged(state.has_restored_placement(vm), id, "placed").map(|()| vm.latest_epoch)
        };
        let mut outcome = None;
        if let Some(spec) = spec {
            let edit = add_defaults(convert_patch(spec.clone().into())?);
            let build_edit = |state: &State| {
                let version = if *kind == DifferenceKind::Created {
                    require_unchanged(!require_restore(state)?.deleted_vms.contains(id), id, "deleted")?;
                    require_unchanged(state.get_vm(id.as_str()).is_none(), id, "created").map(|()| 0)?
                } else {
                    let vm = self.call.caller.find_vm(state, id)?;
                    require_unchanged(state.has_restored_spec(vm), id, "changed").map(|()| state.get_vm_version(vm))?
                };
                Ok((Command::EditVm { id: id.clone(), edit: Box::new(edit.clone()), tenant: None }, Some(version)))
            };
            outcome = Some(self.commit_step(0, &serde_json::json!({"spec": spec}), build_edit).await?);
        }
        let build_command = |state: &State| {
            let (id, expected_epoch) = (id.clone(), check_placement(state)?);
            let command = match host.clone() {
                Some(host) => Command::PlaceVm { id, host, expected_epoch },
                None => Command::DeleteVm { id },
            };
            Ok((command, None))
        };
        match outcome.filter(|_| *kind == DifferenceKind::Changed) {
            Some(outcome) => Ok(outcome),
            None => self.commit_step(1, &serde_json::json!({"kind": kind, "host": host}), build_command).await,
        }
    }

    /// `build_command` checks the state, and returns the command with the version that the VM must still have.
    async fn commit_step(
        &self,
        step: usize,
        description: &serde_json::Value,
        build_command: impl Fn(&State) -> Result<(Command, Option<u64>)>,
    ) -> Result<Outcome> {
        let derive_key = |own: Idempotency| Idempotency { key: own.key ^ (1 + 2 * self.index + step) as u128, ..own };
        let idempotency = self.attempt.get_idempotency().map(derive_key);
        let note =
            AuditNote { scope: AuditScope::Vm, ..self.call.build_audit_note(description.to_string().as_bytes()) };
        loop {
            let next = self.call.read_local_state(|state| {
                match idempotency.and_then(|key| state.find_repeated_result(key)) {
                    Some(result) => Ok(Err(result?)),
                    None => build_command(state).map(Ok),
                }
            })?;
            let (command, expected_version) = match next {
                Ok(write) => write,
                Err(earlier_outcome) => return Ok(earlier_outcome),
            };
            let audit = Some(Box::new(note.clone()));
            let request = Request { idempotency, expected_version, audit, ..self.attempt.build_request(command) };
            match self.attempt.run_until_deadline(self.call.api.store.submit(request, || ())).await? {
                // A change of one of its policies or groups also gives the VM a new version.
                Err(StoreError::Refused(Refusal::VersionMismatch { .. } | Refusal::EpochMismatch { .. })) => {}
                result => return self.attempt.finish(result),
            }
        }
    }
}

fn require_unchanged(is_unchanged: bool, vm: &Id, change: &str) -> Result<()> {
    match is_unchanged {
        true => Ok(()),
        false => {
            Err(ApiError::new(StatusCode::CONFLICT, "conflict", format!("VM {vm} was {change} after the restore")))
        }
    }
}
