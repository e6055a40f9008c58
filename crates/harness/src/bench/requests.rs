//! The writes of the benchmark, and how one reports its commit before its acknowledgement.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use epochwall_client::types::{AddressSetPatch, Change, Placement, PolicyPatch, VmSpec};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, RuleSet};

/// A write whose successor is due within this time is sent in two steps: commit, then wait.
const TWO_STEP_HORIZON: Duration = Duration::from_millis(20);
const HTTP_FAILED_DEPENDENCY: u16 = 424;

/// What a write changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Resource {
    Policy(Id),
    AddressSet(Id),
    Group { policy: Id, tenant: Id },
    Vm(Id),
}

impl Resource {
    /// Whether the store keeps the order of its writes, so that the driver need not wait for each commit.
    pub fn is_pipelined(&self) -> bool {
        matches!(self, Self::Policy(_) | Self::AddressSet(_))
    }
}

#[derive(Debug)]
pub enum Request {
    PatchPolicy(Id, PolicyPatch),
    PutPolicy(Id, RuleSet),
    PatchAddressSet(Id, AddressSetPatch),
    PutVm(Id, VmSpec),
    DeleteVm(Id),
    Place(Id, Id),
    Prepare(Id, Id),
    CutOver(Id, u64),
    Abort(Id, u64),
}

/// Probes have any source address, so a VM with `addresses` gets no source check.
pub fn create_vm_spec(tenant: &Id, policies: &[Id], addresses: &[IpNet]) -> VmSpec {
    let spec = VmSpec::new(tenant.clone(), policies.to_vec());
    if addresses.is_empty() {
        spec
    } else {
        VmSpec { addresses: Some(addresses.to_vec()), source_check: Some(false), ..spec }
    }
}

pub struct WriteOutcome {
    /// The revision and epoch, if the write is known to be committed.
    pub commit: Option<Commit>,
    /// `None` if the write was acknowledged.
    pub error: Option<ClientError>,
    /// Whether the write certainly changed nothing.
    pub is_refused: bool,
    pub server_timing: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub revision: u64,
    pub epoch: Option<u64>,
}

impl WriteOutcome {
    pub fn from_unsent(error: ClientError) -> Self {
        Self { commit: None, error: Some(error), is_refused: true, server_timing: None }
    }

    fn from_result(result: Result<Change, ClientError>) -> Self {
        let commit = match &result {
            Ok(change) => Some(Commit { revision: change.revision, epoch: change.epoch }),
            Err(error) => error
                .get_problem()
                .and_then(|problem| Some(Commit { revision: problem.revision?, epoch: problem.epoch })),
        };
        let error = result.err();
        Self {
            is_refused: commit.is_none() && error.as_ref().is_some_and(ClientError::is_definite_refusal),
            commit,
            error,
            server_timing: None,
        }
    }

    /// Combines the outcomes of two requests with one idempotency key.
    fn merge_repeat(self, repeat: Self) -> Self {
        Self { commit: self.commit.or(repeat.commit), is_refused: self.is_refused && repeat.is_refused, ..self }
    }
}

impl Request {
    /// Returns the policy, address set or VM specification that the request changes.
    pub fn get_changed_resource(&self) -> Option<Resource> {
        match self {
            Self::PatchPolicy(id, _) | Self::PutPolicy(id, _) => Some(Resource::Policy(id.clone())),
            Self::PatchAddressSet(id, _) => Some(Resource::AddressSet(id.clone())),
            Self::PutVm(id, _) | Self::DeleteVm(id) => Some(Resource::Vm(id.clone())),
            _ => None,
        }
    }

    /// Sends the request and waits for its acknowledgement until `deadline`. The store commits it after the write that
    /// `find_predecessor_key` names.
    ///
    /// Calls `on_commit` once, when the request is committed or has failed, and as early as a successor that is due at
    /// `successor_time` needs it. The API answers a call only once, so an early commit takes a second call. Most writes
    /// are acknowledged before their successor is due, and are the single call that a user makes.
    pub async fn send_ordered(
        &self,
        client: &Client,
        deadline: Instant,
        key: &str,
        find_predecessor_key: impl Fn() -> Option<String>,
        successor_time: Option<Instant>,
        on_commit: impl FnOnce(Option<Commit>),
    ) -> WriteOutcome {
        let send = async |wait| loop {
            let options = WriteOptions {
                wait,
                idempotency_key: Some(key.into()),
                predecessor_key: find_predecessor_key(),
                ..WriteOptions::default()
            };
            let outcome = Box::pin(self.send(client, deadline, options)).await;
            // The predecessor is late, or it has failed and an earlier write takes its role.
            if outcome.error.as_ref().and_then(ClientError::get_status) != Some(HTTP_FAILED_DEPENDENCY) {
                return outcome;
            }
        };
        if successor_time.is_some_and(|time| time < Instant::now() + TWO_STEP_HORIZON) {
            let first = send(false).await;
            on_commit(first.commit);
            return match (self, first.commit) {
                (_, None) => first,
                (Self::PatchPolicy(..) | Self::PutPolicy(..), Some(commit)) => {
                    let options = WriteOptions::with_timeout(deadline.saturating_duration_since(Instant::now()));
                    WriteOutcome::from_result(client.get_change(commit.revision, &options).await).merge_repeat(first)
                }
                _ => send(true).await.merge_repeat(first),
            };
        }
        let mut call = std::pin::pin!(send(true));
        let outcome = match successor_time {
            Some(time) => tokio::time::timeout_at((time - TWO_STEP_HORIZON / 4).into(), &mut call).await.ok(),
            None => Some((&mut call).await),
        };
        if let Some(outcome) = outcome {
            on_commit(outcome.commit);
            return outcome;
        }
        let mut repeat = std::pin::pin!(send(false));
        tokio::select! {
            outcome = &mut call => {
                let outcome = if outcome.commit.is_some() { outcome } else { outcome.merge_repeat(repeat.await) };
                on_commit(outcome.commit);
                outcome
            }
            repeat = &mut repeat => {
                if repeat.commit.is_some() {
                    on_commit(repeat.commit);
                    return call.await.merge_repeat(repeat);
                }
                let outcome = call.await.merge_repeat(repeat);
                on_commit(outcome.commit);
                outcome
            }
        }
    }

    async fn send(&self, client: &Client, deadline: Instant, options: WriteOptions) -> WriteOutcome {
        let timeout = deadline.saturating_duration_since(Instant::now());
        if timeout.is_zero() {
            let error = ClientError::Unreachable("the operation timed out before it could be sent".into());
            return WriteOutcome::from_unsent(error);
        }
        let server_timing = Arc::new(OnceLock::new());
        let options = &WriteOptions { timeout: Some(timeout), server_timing: Some(server_timing.clone()), ..options };
        let outcome = WriteOutcome::from_result(match self {
            Self::PatchPolicy(id, patch) => client.patch_policy(id, patch, options).await,
            Self::PutPolicy(id, rules) => client.put_policy(id, rules, options).await,
            Self::PatchAddressSet(id, patch) => client.patch_address_set(id, patch, options).await,
            Self::PutVm(id, spec) => client.put_vm(id, spec, options).await,
            Self::DeleteVm(id) => client.delete_vm(id, options).await,
            Self::Place(id, host) => {
                client.place_vm(id, &Placement { host: host.clone(), expected_epoch: None }, options).await
            }
            Self::Prepare(id, target) => client.prepare_migration(id, target, options).await,
            Self::CutOver(id, epoch) => client.cut_over_migration(id, *epoch, options).await,
            Self::Abort(id, epoch) => client.abort_migration(id, *epoch, options).await,
        });
        WriteOutcome { server_timing: server_timing.get().cloned(), ..outcome }
    }
}
