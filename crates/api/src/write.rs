//! Commits a command, and waits until the hosts enforce it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use az::SaturatingAs;
use epochwall_client::SERVER_TIMING_HEADER;
use epochwall_client::types::{Change, ChangeState};
use epochwall_clock::read_authority_clock;
use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::{Revision, compute_digest};
use epochwall_state::command::{Author, ClockReading, Command, Idempotency, Origin, Outcome, Refusal, Request};
use epochwall_state::{PlacementWrite, Resource, State, Tables};
use epochwall_store::{Store, StoreError};
use epochwall_store_core::leader::Condition;
use ring::digest::{Context, SHA256};
use tokio::time::{Instant, timeout_at};

use crate::Api;
use crate::access::read_unix_time_ms;
use crate::call::{Call, encode_json};
use crate::error::{ApiError, Result};
use crate::index_work::WorkFunction;
use crate::sequencing::{PREDECESSOR_TIMEOUT, Slot};
use crate::source_revisions::SourceFields;

/// The greatest number of hosts or witnesses that an error message names.
const DETAIL_NAME_LIMIT: usize = 5;

/// What a successful response says, besides that the change is committed.
pub enum Completion {
    /// Every holder has applied the change or expired.
    Acknowledged,
    /// The migration's target is ready for the cutover.
    Staged(Id),
    /// The VM's gate is open at the new epoch, and every other host is fenced.
    Open(Id),
}

/// The answer of the log, or of this node's attempt to reach it.
pub type LogResult = std::result::Result<Outcome, StoreError>;

/// A write on the leader, whose turn has come.
pub struct Attempt<'a> {
    call: &'a Call,
    idempotency: Option<Idempotency>,
    predecessor: Option<u128>,
    slot: Option<Slot<'a>>,
    pub is_rollback: bool,
    pub is_shared: Option<bool>,
    /// Whether this node has found a result in its own state, which may lack a revocation of the token.
    has_unconfirmed_result: AtomicBool,
}

impl Attempt<'_> {
    /// Returns the result of an earlier attempt that took effect, or whose refusal the log has recorded.
    pub fn find_repeated_result(&self) -> Result<Option<LogResult>> {
        if self.is_authorized_first_attempt() {
            return Ok(None);
        }
        self.call.read_local_state(|state| Ok(self.find_result_in_state(state)))
    }

    /// Returns true for nearly every write that is no repeat, without reading the state.
    pub fn is_authorized_first_attempt(&self) -> bool {
        let store = &self.call.api.store;
        // The token may have been revoked while the body arrived, or while the write waited.
        store.is_token_valid(&self.call.caller.digest, read_unix_time_ms())
            && !self.idempotency.is_some_and(|idempotency| store.may_be_repeat(idempotency))
    }

    pub fn find_result_in_state(&self, state: &State) -> Option<LogResult> {
        let result = state.find_repeated_result(self.idempotency?)?;
        self.has_unconfirmed_result.store(true, Ordering::Relaxed);
        Some(result.map_err(StoreError::from))
    }

    /// A repeat does not pass through the log, so it is a read: a leader that is cut off must not answer it.
    pub async fn confirm_repeated_result(&self) -> Result<()> {
        if !self.has_unconfirmed_result.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        let result = Box::pin(self.call.read_state(|_| Ok(()))).await;
        result.map_err(
            |error| if error.0.status == StatusCode::GATEWAY_TIMEOUT { error.with_unknown_state() } else { error },
        )
    }

    pub fn get_idempotency(&self) -> Option<Idempotency> {
        self.idempotency
    }

    fn refuse_unless_repeated(&self) -> Result<()> {
        if self.find_repeated_result()?.is_some() {
            return Ok(());
        }
        self.slot.iter().for_each(|slot| slot.mark_refused(Instant::now().into()));
        Err(crate::turns::describe_overload())
    }

    /// Sets `predecessor`, unless there is none or it is already applied.
    ///
    /// A predecessor that does not arrive in time is left for the log to refuse, because only the log knows whether an
    /// earlier attempt at this write took effect.
    async fn wait_for_predecessor(&mut self) -> Result<()> {
        let call = self.call;
        let Some(header) = &call.parameters.predecessor_key else { return Ok(()) };
        let key = call.hash_key(&header.0);
        // Acquired before the state is read, because the predecessor releases its slot after it is applied.
        let own_key = self.idempotency.map(|idempotency| idempotency.key);
        let slot = call.api.sequencer.acquire_predecessor_slot(key, own_key, Instant::now().into());
        // One that is on its way through the log is recent enough for the log to check.
        if slot.as_ref().is_some_and(Slot::is_accepted)
            || !slot.as_ref().is_some_and(Slot::is_queued)
                && call.api.store.may_be_accepted(key)
                && call.read_local_state(|state| Ok(state.is_request_accepted(key)))?
        {
            return Ok(());
        }
        self.predecessor = Some(key);
        let Some(slot) = slot else { return Ok(()) };
        loop {
            match timeout_at(call.deadline.min(Instant::now() + PREDECESSOR_TIMEOUT), slot.wait_until_queued()).await {
                Ok(false) => return self.refuse_unless_repeated(),
                Err(_) if slot.has_running_attempt() && Instant::now() < call.deadline => {}
                _ => return Ok(()),
            }
        }
    }

    pub fn build_request(&self, command: Command) -> Request {
        Request {
            idempotency: self.idempotency,
            predecessor: self.predecessor,
            is_rollback: if self.is_rollback { Extension::new(true) } else { Extension::NONE },
            is_shared: Extension(self.is_shared),
            source: Extension(self.call.source.get().cloned().map(Box::new)),
            audit: Some(Box::new(self.call.build_audit_note(&self.call.body))),
            expected_version: self.call.parameters.expected_version.as_ref().map(|version| version.0).map(Revision),
            expected_spec_version: Extension(self.call.parameters.expected_spec_version.map(Revision)),
            ..self.call.build_bare_request(command)
        }
    }

    pub async fn submit(&self, command: Command) -> LogResult {
        self.stage_attachments(&command).await?;
        self.propose_command(command).await
    }

    async fn stage_attachments(&self, command: &Command) -> std::result::Result<(), StoreError> {
        let store = &self.call.api.store;
        let Some(preparation) = store.plan_attachment_staging(command) else { return Ok(()) };
        Box::pin(store.stage_bodies(preparation)).await
    }

    async fn propose_command(&self, command: Command) -> LogResult {
        let Api { store, batcher, .. } = &*self.call.api;
        batcher.submit(store, self.build_request(command), self.call.body.len(), || self.mark_queued()).await
    }

    pub fn mark_queued(&self) {
        if let Some(slot) = &self.slot {
            slot.mark_queued();
        }
    }

    /// Runs a future that may propose the write.
    pub async fn run_until_deadline<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        timeout_at(self.call.deadline, future).await.map_err(|_| {
            ApiError::timeout("a majority of the voters did not store the change in time; it may yet be committed")
                .with_unknown_state()
        })
    }

    pub async fn finish(&self, result: LogResult) -> Result<Outcome> {
        self.confirm_repeated_result().await?;
        if let Err(StoreError::Refused(refusal)) = &result
            && refusal.get_code().name == "stale-source-revision"
        {
            return Err(Box::pin(self.call.describe_stale_write(refusal)).await?);
        }
        let outcome = result?;
        self.slot.iter().for_each(|slot| slot.mark_accepted(Instant::now().into()));
        // A no-op can depend on a revision before a restore, which `/v1/changes` no longer reports as enforced.
        let first_revision = self.call.api.store.get_history_start();
        Ok(Outcome { revision: outcome.revision.max(first_revision), ..outcome })
    }
}

impl Call {
    pub async fn write(&self, command: Command, completion: Completion) -> Result<Response> {
        self.await_completion(self.commit(command).await?, completion).await
    }

    /// Answers a write whose change is committed.
    pub async fn await_completion(&self, outcome: Outcome, completion: Completion) -> Result<Response> {
        let mut change =
            Change { epoch: outcome.epoch.map(u64::from), ..Change::new(outcome.revision.0, ChangeState::Committed) };
        change.observed_vm_count = self.count_observed_vms();
        // `/v1/changes` cannot tell this write from a lost one with the same revision, nor a placement before a restore from
        // the restore itself, so the caller could not wait there.
        let is_ambiguous = |state: &Tables| {
            let is_restored = state.is_restored_history() && outcome.revision == Revision(state.history);
            state.is_skipped(outcome.revision) || is_restored && !matches!(completion, Completion::Acknowledged)
        };
        if !self.parameters.should_wait && self.api.store.read_state(|state| is_ambiguous(state)) != Some(true) {
            return Ok(encode_change(&change));
        }
        let commit_time = (self.deadline - self.parameters.timeout).elapsed();
        let describe_deadline =
            |condition, change| describe_timeout(describe_unmet_condition(&self.api, &condition, change));
        let is_staging = matches!(completion, Completion::Staged(_));
        if let Completion::Staged(vm) | Completion::Open(vm) = completion {
            let write = PlacementWrite { vm, epoch: outcome.epoch.unwrap_or_default(), is_staging };
            match Box::pin(self.wait_for_placement(outcome.revision, &write)).await {
                Ok(true) => {}
                Ok(false) => return Err(describe_deadline(write.into(), change)),
                Err(error) => return Err(error.with_change(change)),
            }
        }
        let mut trace = None;
        if !is_staging {
            let acknowledged = Condition::Acknowledged(outcome.revision);
            match self.wait_for_resolution(acknowledged.clone()).await {
                Ok(Some(resolution)) if resolution.is_met => trace = resolution.trace,
                Ok(_) => return Err(describe_deadline(acknowledged, change)),
                Err(error) => return Err(error.with_change(change)),
            }
        }
        change.state = ChangeState::Enforced;
        let mut response = encode_change(&change);
        response.headers_mut().insert(SERVER_TIMING_HEADER, self.format_timing(commit_time, trace));
        Ok(response)
    }

    /// Returns once the command is stored on a majority and applied here.
    pub async fn commit(&self, command: Command) -> Result<Outcome> {
        self.commit_with_work(command, None).await
    }

    /// Like [`Self::commit`], and charges the result of `compute_work` to the tenant unless the request is a repeat.
    pub async fn commit_with_work(
        &self,
        command: Command,
        mut compute_work: Option<WorkFunction<'_>>,
    ) -> Result<Outcome> {
        let attempt = self.begin_attempt().await?;
        loop {
            let result = match attempt.find_repeated_result()? {
                Some(result) => result,
                None => {
                    let charge = self.charge_work(compute_work.take())?;
                    // These waits depend on hosts, so they precede the permit that the tenant's other edits need.
                    if let Err(error) = attempt.run_until_deadline(attempt.stage_attachments(&command)).await? {
                        return attempt.finish(Err(error)).await;
                    }
                    attempt.run_until_deadline(self.api.store.wait_for_holds(&command)).await?;
                    let work_permit = match self.admit_work(charge).await {
                        Ok(permit) => permit,
                        Err(error) => return attempt.finish(attempt.find_repeated_result()?.ok_or(error)?).await,
                    };
                    // A restarted node without a leader honours each revocation in its log, even a refused one.
                    let guard = match command {
                        Command::RevokeToken { .. } => {
                            // This entry changes nothing, and follows a revocation that has timed out.
                            let barrier = Command::Acknowledge { through: Revision::ZERO, except: Vec::new() };
                            let flush_log = self.api.store.submit(barrier.into(), || ());
                            Some(attempt.run_until_deadline(self.api.token_revocation_lock.acquire(flush_log)).await??)
                        }
                        _ => None,
                    };
                    if let Command::RevokeToken { id } = &command
                        && self.read_state(|state| Ok(state.is_last_operator_token(id))).await?
                    {
                        return Err(Refusal::LastOperatorToken(id.clone()).into());
                    }
                    let proposal = attempt.run_until_deadline(attempt.propose_command(command.clone()));
                    let result = match guard {
                        Some(guard) => guard.track_proposal(proposal).await?,
                        None => proposal.await?,
                    };
                    work_permit.release_permit();
                    result
                }
            };
            let Err(StoreError::Refused(refusal @ (Refusal::Settling(vm) | Refusal::VmBeingDeleted(vm)))) = &result
            else {
                return attempt.finish(result).await;
            };
            if self.wait_for(Condition::Settled { vm: vm.clone() }).await?.is_none() {
                if attempt.slot.as_ref().is_some_and(Slot::has_concurrent_attempts) {
                    let detail = format!("{refusal}; another attempt with this idempotency key may yet be committed");
                    return Err(ApiError::timeout(detail).with_unknown_state());
                }
                return attempt.finish(attempt.find_repeated_result()?.unwrap_or(result)).await;
            }
        }
    }

    /// Waits for the tenant's pace and for the predecessor.
    pub async fn begin_attempt(&self) -> Result<Attempt<'_>> {
        self.check_unexpected_body()?;
        let idempotency = self.compute_idempotency().await?;
        let slot =
            idempotency.map(|idempotency| self.api.sequencer.acquire_own_slot(idempotency.key, Instant::now().into()));
        if let Some(admission) = &self.admission {
            admission.pace_write(self.deadline).await?;
        }
        if self.api.store.get_suspension().is_err() {
            // A new leader has not yet applied its log, so it does not know every idempotency key.
            let barrier = timeout_at(self.deadline, self.api.store.get_consensus().wait_for_read_barrier()).await;
            barrier.ok().and_then(|result| result.ok()).ok_or_else(ApiError::no_leader)?;
        }
        let mut attempt = Attempt {
            call: self,
            idempotency,
            predecessor: None,
            slot,
            is_rollback: false,
            is_shared: None,
            has_unconfirmed_result: false.into(),
        };
        if self.api.store.is_key_table_full()
            && self.read_local_state(|state| Ok(state.is_out_of_keys(&self.build_author(), self.read_clock())))?
            && attempt.find_repeated_result()?.is_none()
        {
            let detail = format!(
                "token {} has used more idempotency keys in 30 minutes than the store can hold",
                self.caller.token.id
            );
            return Err(ApiError::too_many_requests("rate-limited", Duration::from_secs(1), detail));
        }
        if self.has_long_id.load(Ordering::Relaxed) {
            let reason = format!("the request has an id of over {} characters", Id::MAX_SHORT_LENGTH);
            attempt.run_until_deadline(Box::pin(self.require_level_4(&reason))).await??;
        } else if self.has_logged_rule.load(Ordering::Relaxed) {
            attempt.run_until_deadline(Box::pin(self.require_level_4("the request has a rule with log"))).await??;
        }
        attempt.wait_for_predecessor().await?;
        Ok(attempt)
    }

    /// For a write that a node of release 0.3 could not decode, or would misread, as `reason` says. Uploads and staging reach
    /// the log and the hosts before their write does, so an entry that changes nothing else first bars such nodes.
    pub async fn require_level_4(&self, reason: &str) -> Result<()> {
        if self.read_local_state(|state| Ok(state.get_required_level()))? >= LEVEL_4 {
            return Ok(());
        }
        let no_change = Command::Acknowledge { through: Revision::ZERO, except: Vec::new() };
        match self
            .api
            .store
            .submit(Request { required_level: Extension::new(LEVEL_4), ..no_change.into() }, || ())
            .await
        {
            Err(StoreError::Refused(refusal)) => {
                let mut error = ApiError::from(refusal);
                error.0.detail += &format!("; {reason}");
                Err(error)
            }
            result => Ok(result.map(drop)?),
        }
    }

    /// Commits a deletion. If its subject is already deleted, but that is not yet enforced, the request repeats that change:
    /// 404 would tell the caller that no host forwards under the subject any more.
    pub async fn write_deletion(&self, resource: Resource) -> Result<Response> {
        self.set_source_revisions([(resource.clone(), SourceFields::Whole(self.parameters.deletion_source_revision))])?;
        let command = match resource {
            Resource::Policy(id) => Command::DeletePolicy { id },
            Resource::Set(id) => Command::DeleteAddressSet { id },
            Resource::Vm(id) => Command::DeleteVm { id },
        };
        let store = &self.api.store;
        // The log learns of acknowledgements periodically. Until then it would accept a repeat of an enforced deletion.
        let acknowledgement = store.read_leader(|leader, state, _| {
            let is_acknowledged = |revision: &Revision| leader.is_acknowledged(state, *revision);
            let through = state.find_pending_deletion(&command).filter(is_acknowledged)?;
            let earlier = state.unacknowledged.range(..through).map(|(&revision, _)| revision);
            Some(Command::Acknowledge { through, except: earlier.filter(|item| !is_acknowledged(item)).collect() })
        });
        if let Ok(Some(acknowledgement)) = acknowledgement {
            // If this fails, the deletion is answered with 200 instead of 404, which is true as well.
            let _ = timeout_at(self.deadline, store.submit(acknowledgement.into(), || ())).await;
        }
        self.write(command, Completion::Acknowledged).await
    }

    /// Returns a request with the caller as its author, and without a key, a condition or an audit note.
    pub fn build_bare_request(&self, command: Command) -> Request {
        let origin = Origin { token_digest: self.caller.digest, time: self.read_clock() };
        // A request with a required level cannot be batched, so only the first ones have it.
        // The gap of an unplacement reaches a host in a field that release 0.3 ignores.
        let raises_level = (command.has_level_4_vm_fields() || matches!(command, Command::UnplaceVm { .. }))
            && self.api.store.read_state(|state| state.get_required_level() < LEVEL_4).unwrap_or(true);
        let required_level = Extension(raises_level.then_some(LEVEL_4));
        Request { author: Some(self.build_author()), origin: Some(origin), required_level, ..command.into() }
    }

    pub fn build_author(&self) -> Author {
        let (name, is_tenant) = (self.caller.token.id.clone(), self.caller.get_tenant().is_some());
        Author { name, is_tenant, unix_time_ms: read_unix_time_ms() }
    }

    fn read_clock(&self) -> ClockReading {
        ClockReading { clock_id: self.api.clock_id, time_ms: read_authority_clock().as_millis().saturating_as::<u64>() }
    }

    pub fn hash_key(&self, key: &HeaderValue) -> u128 {
        u128::from_le_bytes(hash_parts(&[&self.caller.digest, key.as_bytes()]))
    }

    pub async fn compute_idempotency(&self) -> Result<Option<Idempotency>> {
        let Some(key) = &self.parameters.idempotency_key else { return Ok(None) };
        let body_digest = *self.body_digest.get_or_try_init(|| self.process_body(compute_digest)).await?;
        let version = self.parameters.expected_version.as_ref().map(|version| version.0.to_le_bytes());
        let version = version.as_ref().map_or(&[][..], |bytes| bytes);
        let spec_version =
            self.parameters.expected_spec_version.map_or(String::new(), |version| format!("?{version:020}"));
        let revert_after_ms = self.parameters.revert_after_ms.map_or(String::new(), |ms| format!("&{ms:020}"));
        // A request that release 0.3 could accept keeps its fingerprint.
        let source = (
            self.parameters.deletion_source_revision,
            self.parameters.expected_history,
            &self.caller.delegation.tenant,
        );
        let source = if source == (None, None, &None) {
            Vec::new()
        } else {
            serde_json::to_vec(&source).expect("it has no map")
        };
        let request = [
            &body_digest,
            self.method.as_str().as_bytes(),
            self.uri.path().as_bytes(),
            b" ",
            version,
            spec_version.as_bytes(),
            revert_after_ms.as_bytes(),
            &source,
        ];
        Ok(Some(Idempotency { key: self.hash_key(&key.0), fingerprint: u64::from_le_bytes(hash_parts(&request)) }))
    }
}

/// Returns the first `N` bytes of the SHA-256 digest of the concatenated `parts`.
fn hash_parts<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let mut context = Context::new(&SHA256);
    parts.iter().for_each(|part| context.update(part));
    *context.finish().as_ref().first_chunk().expect("N is at most 32")
}

pub fn encode_change(change: &Change) -> Response {
    let mut response = encode_json(change);
    if change.state != ChangeState::Enforced {
        *response.status_mut() = StatusCode::ACCEPTED;
    }
    response
}

/// Returns whom a change waits for, or `None` if it is not awaited.
pub fn find_progress(store: &Store, revision: Revision) -> Result<Option<Change>> {
    Ok(store.get_change_status(revision)?.map(|status| {
        let witnesses: BTreeSet<_> = status.awaited_hosts.iter().flat_map(|host| &host.blocking_witnesses).collect();
        Change {
            host_count: Some(status.holder_count),
            awaited_host_count: Some(status.awaited_host_count),
            awaited_hosts: status.awaited_hosts.iter().map(|host| host.id.clone()).collect(),
            blocking_witnesses: witnesses.into_iter().cloned().collect(),
            blocked_zones: status.blocked_zones,
            ..Change::new(revision.0, ChangeState::Committed)
        }
    }))
}

/// Like [`find_progress`], but omits the hosts if many requests have just asked for them.
///
/// Listing them walks every pending prerequisite under the store's lock. If each timeout of a backlog did that, the leader
/// would have no time left to shorten the backlog.
pub fn find_progress_within_budget(api: &Api, revision: Revision) -> Result<Option<Change>> {
    let progress = api.progress_budget.run_if_available(read_authority_clock(), || find_progress(&api.store, revision));
    progress.unwrap_or_else(|| {
        Ok(api.store.read_leader(|leader, state, _| {
            let blocked_zones = state.list_blocking_zones(revision).map(|(zone, _)| zone.clone()).collect();
            let change = Change { blocked_zones, ..Change::new(revision.0, ChangeState::Committed) };
            (!leader.is_acknowledged(state, revision)).then_some(change)
        })?)
    })
}

pub fn describe_unmet_condition(api: &Api, condition: &Condition, mut change: Change) -> Change {
    if let Ok(Some(progress)) = find_progress_within_budget(api, Revision(change.revision)) {
        return Change { epoch: change.epoch, observed_vm_count: change.observed_vm_count, ..progress };
    }
    // Every live holder has the change, so the host that the epoch is granted to is down or not yet ready.
    if let Condition::Staged { vm, epoch } | Condition::Open { vm, epoch } = condition {
        let host = api.store.read_state(|state| {
            let grant = state.vms.get(vm)?.grants.iter().find(|grant| grant.epoch == *epoch)?;
            Some(state.get_host(grant.host).id.clone())
        });
        change.awaited_hosts.extend(host.flatten());
        change.awaited_host_count = Some(change.awaited_hosts.len());
    }
    change
}

pub fn describe_timeout(change: Change) -> ApiError {
    let join_names = |ids: &[Id]| {
        let names: Vec<_> = ids.iter().take(DETAIL_NAME_LIMIT).map(Id::as_str).collect();
        names.join(", ") + if ids.len() > DETAIL_NAME_LIMIT { ", ..." } else { "" }
    };
    let mut detail = format!("revision {} is committed but not yet enforced", change.revision);
    if !change.awaited_hosts.is_empty() {
        detail += &format!("; awaited hosts: {}", join_names(&change.awaited_hosts));
    }
    if !change.blocked_zones.is_empty() {
        detail +=
            &format!("; it is blocked until these zones return or are fenced: {}", change.blocked_zones.join(", "));
    }
    if !change.blocking_witnesses.is_empty() {
        detail += &format!(
            "; their leases cannot be expired without the witnesses {}",
            join_names(&change.blocking_witnesses)
        );
    }
    ApiError::timeout(detail).with_change(change)
}
