//! Writes several policies and address sets in one entry.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    self, AddressSetMembers, AddressSetPatch, PolicyPatch, PolicyRules, Transaction, WriteMethod,
};
use epochwall_policy::{AddressDelta, Id, RulePatch};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_state::command::Command;
use epochwall_state::{Resource, State, TransactionWrite};
use futures_util::future::try_join_all;
use tokio::sync::{RwLock, RwLockReadGuard};
use tokio::time::{timeout, timeout_at};

use crate::call::{Call, CallExtension, parse_json_object};
use crate::error::{ApiError, Result};
use crate::index_work::IndexWork;
use crate::openapi::ChangeResponses;
use crate::parameters::{HistoryQuery, WaitQuery};
use crate::source_revisions::SourceFields;
use crate::write::Completion;

/// The entry is not uploaded in chunks, so it delays every other write.
const MAX_TRANSACTION_BYTES: usize = 2 << 20;
const FIRST_LOCK_TIMEOUT: Duration = Duration::from_millis(250);

/// The body of a deletion in a transaction.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Deletion {
    source_revision: Option<u64>,
}

/// Puts, patches and deletes several policies and address sets at one revision, or none of them.
#[utoipa::path(post, path = "/v1/transactions", tag = "policies", params(WaitQuery, HistoryQuery),
    request_body = Transaction, responses(ChangeResponses))]
pub async fn submit_transaction(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    if call.body.len() > MAX_TRANSACTION_BYTES {
        let detail = format!("the transaction has {} bytes; the limit is {MAX_TRANSACTION_BYTES}", call.body.len());
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body-too-large", detail));
    }
    let (ids, sources, writes): (Vec<_>, Vec<_>, Vec<_>) =
        call.process_body(parse_writes).await??.into_iter().collect();
    ids.iter().try_for_each(|id| call.caller.require_policy_access(id))?;
    let resources = writes.iter().filter_map(|write| Resource::from_dependency(write.command.get_dependency_id()?));
    call.set_source_revisions(resources.zip(sources))?;
    call.admission.iter().try_for_each(|admission| admission.charge_further_changes(writes.len() - 1))?;
    let mut subjects = Vec::from_iter(writes.iter().filter_map(|write| write.command.get_dependency_id()));
    subjects.sort();
    subjects.dedup();
    // This waits for hosts, so it precedes the locks.
    stage_writes(&call, &writes).await?;
    // An upload of one of them would otherwise begin again after each transaction.
    let locks = Vec::from_iter(subjects.iter().map(|id| call.api.store.get_write_lock(id)));
    let mut awaited_index = 0;
    let guards = timeout_at(call.deadline, acquire_read_locks(&locks, &mut awaited_index)).await.map_err(|_| {
        let detail = format!("a large write of {} delayed the transaction past timeout_ms", subjects[awaited_index]);
        ApiError::timeout(detail).with_unknown_state()
    })?;
    let compute_work = |state: &State| writes.iter().map(|write| compute_index_work(state, &write.command)).sum();
    let result = call.commit_with_work(Command::Transact(writes.clone()), Some(&compute_work)).await;
    drop(guards);
    if let Err(error) = &result
        && error.0.get_code() == "invalid-patch"
    {
        for id in &subjects {
            call.await_last_edit(id, &error.0.detail).await?;
        }
    }
    call.await_completion(result?, Completion::Acknowledged).await
}

/// Stages all writes at once, so that a failed host is waited for once.
async fn stage_writes(call: &Call, writes: &[TransactionWrite]) -> Result<()> {
    let store = &call.api.store;
    let preparations = writes.iter().filter_map(|write| store.plan_attachment_staging(&write.command));
    let staging = try_join_all(preparations.map(|preparation| store.stage_bodies(preparation)));
    let detail = "the hosts did not fetch the transaction's large sets and groups within timeout_ms";
    timeout_at(call.deadline, staging).await.map_err(|_| ApiError::timeout(detail).with_unknown_state())??;
    Ok(())
}

/// Releases the other locks if the one at `awaited_index` takes long, so that their writers do not wait for it too. That
/// timeout doubles with each round, so that writers which alternate cannot starve the caller.
async fn acquire_read_locks<'a>(
    locks: &'a [Arc<RwLock<()>>],
    awaited_index: &mut usize,
) -> Vec<RwLockReadGuard<'a, ()>> {
    let mut round_timeout = FIRST_LOCK_TIMEOUT;
    loop {
        let acquire_all = async {
            let mut guards = Vec::new();
            for (index, lock) in locks.iter().enumerate() {
                *awaited_index = index;
                guards.push(lock.read().await);
            }
            guards
        };
        if let Ok(guards) = timeout(round_timeout, acquire_all).await {
            return guards;
        }
        drop(locks[*awaited_index].read().await);
        round_timeout *= 2;
    }
}

fn compute_index_work(state: &State, command: &Command) -> IndexWork {
    let Some(DependencyId::Policy(id)) = command.get_dependency_id() else { return IndexWork::default() };
    let rule_count = state.policies.get(&id).map_or(0, |policy| policy.content.len());
    let edit_count = match command {
        Command::PatchPolicy { patch, .. } => patch.add.len() + patch.remove.len(),
        Command::PutPolicy { rules, .. } => rules.len() + rule_count,
        _ => 0,
    };
    IndexWork::of_edit(state, &id, rule_count, edit_count)
}

fn parse_writes(body: &[u8]) -> Result<Vec<(Id, SourceFields, TransactionWrite)>> {
    let Transaction { writes } = parse_json_object(body)?;
    if writes.is_empty() {
        return Err(ApiError::invalid("writes is empty; a transaction has 1 to 64"));
    }
    let parse_item = |(index, write)| {
        parse_write(write).map_err(|error| ApiError::invalid(format!("writes[{index}]: {}", error.0.detail)))
    };
    writes.iter().enumerate().map(parse_item).collect()
}

fn parse_write(write: &types::TransactionWrite) -> Result<(Id, SourceFields, TransactionWrite)> {
    let describe_path =
        || ApiError::invalid(format!("path {:.200?}: use /v1/policies/ID or /v1/address-sets/ID", write.path));
    let path = write.path.strip_prefix("/v1/").and_then(|path| path.split_once('/'));
    let path = path.filter(|(collection, id)| ["policies", "address-sets"].contains(collection) && !id.contains('/'));
    let (collection, id) = path.ok_or_else(describe_path)?;
    let subject: Id = id.parse().map_err(ApiError::invalid)?;
    let (id, body) = (subject.clone(), write.body.as_ref().map_or(&[][..], |body| body.get().as_bytes()));
    let refuse_sharing = |is_shared: Option<bool>| match is_shared {
        Some(_) => Err(ApiError::invalid("is_shared cannot be part of a transaction; write it by itself")),
        None => Ok(()),
    };
    let parse_deletion = || -> Result<_> {
        let fields = (!body.is_empty()).then(|| parse_json_object::<Deletion>(body)).transpose();
        let fields = fields.map_err(|error| {
            ApiError::invalid(format!("DELETE takes no body but source_revision: {}", error.0.detail))
        })?;
        Ok(SourceFields::Whole(fields.and_then(|fields| fields.source_revision)))
    };
    let (command, source) = match (write.method, collection == "policies") {
        (WriteMethod::Delete, true) => (Command::DeletePolicy { id }, parse_deletion()?),
        (WriteMethod::Delete, false) => (Command::DeleteAddressSet { id }, parse_deletion()?),
        (WriteMethod::Put, true) => {
            let PolicyRules { rules, source_revision } = parse_json_object(body)?;
            (Command::PutPolicy { id, rules }, SourceFields::Whole(source_revision))
        }
        (WriteMethod::Patch, true) => {
            let PolicyPatch { add, remove, source_revision: value, base_source_revision: base } =
                parse_json_object(body)?;
            (Command::PatchPolicy { id, patch: RulePatch { add, remove } }, SourceFields::Patch { value, base })
        }
        (WriteMethod::Put, false) => {
            let AddressSetMembers { addresses, is_shared, source_revision } = parse_json_object(body)?;
            refuse_sharing(is_shared)?;
            (Command::PutAddressSet { id, addresses }, SourceFields::Whole(source_revision))
        }
        (WriteMethod::Patch, false) => {
            let AddressSetPatch { add, remove, is_shared, source_revision: value, base_source_revision: base } =
                parse_json_object(body)?;
            refuse_sharing(is_shared)?;
            let patch = AddressDelta { removed: remove, added: add };
            (Command::PatchAddressSet { id, patch }, SourceFields::Patch { value, base })
        }
    };
    source.validate()?;
    Ok((subject, source, TransactionWrite { command, expected_version: write.if_match.map(Revision) }))
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    fn create_locks() -> [Arc<RwLock<()>>; 2] {
        [Arc::default(), Arc::default()]
    }

    #[tokio::test(start_paused = true)]
    async fn transaction_holds_no_lock_during_a_long_wait_for_another() {
        let (locks, mut awaited_index) = (create_locks(), 0);
        let writer = locks[1].try_write().unwrap();
        let mut acquisition = Box::pin(acquire_read_locks(&locks, &mut awaited_index));
        assert!(timeout(2 * FIRST_LOCK_TIMEOUT, &mut acquisition).await.is_err());
        assert!(locks[0].try_write().is_ok());
        drop(writer);
        let guards = acquisition.await;
        assert!(guards.len() == 2 && locks.iter().all(|lock| lock.try_write().is_err()));
    }

    #[tokio::test(start_paused = true)]
    async fn continuous_large_writes_do_not_starve_a_transaction() {
        let locks = create_locks();
        for lock in [locks.clone(), locks.clone()].concat() {
            tokio::spawn(async move {
                loop {
                    let _guard = lock.write().await;
                    sleep(Duration::from_secs(1)).await;
                }
            });
        }
        sleep(Duration::from_millis(1)).await;
        assert!(timeout(Duration::from_secs(30), acquire_read_locks(&locks, &mut 0)).await.is_ok());
    }
}
