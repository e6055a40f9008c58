//! Log entries of format 1.

use epochwall_policy::{Id, RulePatch, RuleSet};
use epochwall_protocol::{Epoch, Revision, SessionId, Term, messages};
use serde::Deserialize;

use super::{
    Author, Decision, FEATURE_LEVEL, HandoffResult, Idempotency, Quota, Token, VmSpec, Witness, convert_items,
};
use crate::command;

/// Starts an entry that has a predecessor, whose key follows. Any other entry starts with its command's variant index.
const PREDECESSOR_TAG: u8 = 0x7f;

pub(crate) fn decode_request(bytes: &[u8]) -> Result<command::Request, postcard::Error> {
    let (predecessor, bytes) = match bytes {
        [PREDECESSOR_TAG, rest @ ..] => postcard::take_from_bytes(rest).map(|(key, rest)| (Some(key), rest))?,
        _ => (None, bytes),
    };
    let Request { command, author, idempotency, expected_version } = postcard::from_bytes(bytes)?;
    let mut request = command::Request::from(command::Command::from(command));
    request.feature_level = FEATURE_LEVEL;
    request.author = author.map(Into::into);
    request.idempotency = idempotency.map(Into::into);
    request.expected_version = expected_version;
    request.predecessor = predecessor;
    Ok(request)
}

#[derive(Deserialize)]
struct Request {
    command: Command,
    author: Option<Author>,
    idempotency: Option<Idempotency>,
    expected_version: Option<Revision>,
}

#[derive(Deserialize)]
enum Command {
    PutPolicy { id: Id, rules: RuleSet },
    PatchPolicy { id: Id, patch: RulePatch },
    RollbackPolicy { id: Id, version: Revision },
    DeletePolicy { id: Id },
    PutVm { id: Id, spec: VmSpec },
    SetVmPolicies { id: Id, tenant: Id, policies: Vec<Id> },
    DeleteVm { id: Id },
    PlaceVm { id: Id, host: Id, expected_epoch: Epoch },
    PrepareMigration { id: Id, target: Id },
    FinishMigration { id: Id, epoch: Epoch, decision: Decision },
    BulkLoad { policies: Vec<(Id, RuleSet)>, vms: Vec<BulkVm> },
    OpenSession { host: Id, request: SessionRequest },
    EndSession { host: u32, session: SessionId },
    ExpireSessions { term: Term, sessions: Vec<(u32, SessionId)> },
    RetireGrant { vm: Id, epoch: Epoch, handoff: Option<HandoffResult> },
    Acknowledge { through: Revision, except: Vec<Revision> },
    InstallWitnesses { members: Vec<Witness> },
    RetireWitnesses { generation: Revision },
    CreateToken { digest: [u8; 32], token: Token },
    RevokeToken { id: Id },
    RevokeCertificate { serial: String },
    SetQuota { tenant: Id, quota: Option<Quota> },
}

impl From<Command> for command::Command {
    fn from(command: Command) -> Self {
        match command {
            Command::PutPolicy { id, rules } => Self::PutPolicy { id, rules },
            Command::PatchPolicy { id, patch } => Self::PatchPolicy { id, patch },
            Command::RollbackPolicy { id, version } => Self::RollbackPolicy { id, version },
            Command::DeletePolicy { id } => Self::DeletePolicy { id },
            Command::PutVm { id, spec } => Self::PutVm { id, spec: spec.into() },
            Command::SetVmPolicies { id, tenant, policies } => Self::SetVmPolicies { id, tenant, policies },
            Command::DeleteVm { id } => Self::DeleteVm { id },
            Command::PlaceVm { id, host, expected_epoch } => Self::PlaceVm { id, host, expected_epoch },
            Command::PrepareMigration { id, target } => Self::PrepareMigration { id, target },
            Command::FinishMigration { id, epoch, decision } => {
                Self::FinishMigration { id, epoch, decision: decision.into() }
            }
            Command::BulkLoad { policies, vms } => Self::BulkLoad { policies, vms: convert_items(vms) },
            Command::OpenSession { host, request } => Self::OpenSession { host, request: request.into() },
            Command::EndSession { host, session } => Self::EndSession { host, session },
            Command::ExpireSessions { term, sessions } => Self::ExpireSessions { term, sessions },
            Command::RetireGrant { vm, epoch, handoff } => {
                Self::RetireGrant { vm, epoch, handoff: handoff.map(Into::into) }
            }
            Command::Acknowledge { through, except } => Self::Acknowledge { through, except },
            Command::InstallWitnesses { members } => Self::InstallReleasedWitnesses { members: convert_items(members) },
            Command::RetireWitnesses { generation } => Self::RetireReleasedWitnesses { generation },
            Command::CreateToken { digest, token } => Self::CreateToken { digest, token: token.into() },
            Command::RevokeToken { id } => Self::RevokeToken { id },
            Command::RevokeCertificate { serial } => Self::RevokeCertificate { serial },
            Command::SetQuota { tenant, quota } => Self::SetQuota { tenant, quota: quota.map(Into::into) },
        }
    }
}

#[derive(Deserialize)]
struct BulkVm {
    id: Id,
    spec: VmSpec,
    host: Option<Id>,
}

impl From<BulkVm> for command::BulkVm {
    fn from(BulkVm { id, spec, host }: BulkVm) -> Self {
        Self { id, spec: spec.into(), host }
    }
}

#[derive(Deserialize)]
struct SessionRequest {
    nonce: [u8; 32],
    abandoned_secrets: Vec<[u8; 16]>,
    failure_domain: String,
    handoff_address: String,
}

impl From<SessionRequest> for messages::SessionRequest {
    fn from(SessionRequest { nonce, abandoned_secrets, failure_domain, handoff_address }: SessionRequest) -> Self {
        Self {
            nonce,
            abandoned_secrets,
            failure_domain,
            handoff_address,
            feature_level: Default::default(),
            description: Default::default(),
        }
    }
}
