//! Log entries and their results. Their encoding is log format 2, or 3 if they have an extension field.

pub use crate::refusal_code::RefusalCode;
pub use crate::refusal_reason::Refusal;
use bytes::Bytes;
use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_encoding::{Extension, decode, decode_prefix, encode_into, tags};
use epochwall_lease::LeaseCommand;
use epochwall_policy::{Id, RulePatch, RuleSet};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::{FEATURE_LEVEL, FeatureLevel, LEVEL_2, LEVEL_4};
use epochwall_protocol::lineage::{Era, Proof};
use epochwall_protocol::messages::{DescriptionField, HandoffResult, Member, SessionRequest, VmSpec};
use epochwall_protocol::{Epoch, HostIndex, Revision, SessionId, Term};
use serde::{Deserialize, Serialize};

use crate::{
    AuditNote, BatchItem, BulkEdit, Decision, Dependent, NicEdit, NodeCertificate, Quota, QuotaEdit, Token,
    UploadChunk, UploadId, VmEdit, released,
};

/// Starts an entry of format 2. No entry of format 1 starts with a byte above 0x7f.
const FORMAT_TAG: u8 = 0x82;
/// Starts an entry of format 3: the request, its optional origin, and the trailer.
const EXTENDED_FORMAT_TAG: u8 = 0x83;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("the entry has feature level {0}, and this release supports up to {FEATURE_LEVEL}; upgrade this node")]
    UnsupportedLevel(FeatureLevel),
    #[error("the entry is malformed: {0}")]
    Malformed(#[from] epochwall_encoding::DecodeError),
}

/// The payload of one log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Raises the state's level before the command is applied. It is the first field in every release.
    pub feature_level: FeatureLevel,
    pub command: Command,
    /// `None` for the leader's own entries.
    pub author: Option<Author>,
    pub idempotency: Option<Idempotency>,
    /// The request is refused unless the policy, address set, VM or list that it names has this version.
    pub expected_version: Option<Revision>,
    /// The request is refused unless a recent request with this [`Idempotency::key`] was accepted.
    pub predecessor: Option<u128>,
    /// Recorded if the request has an author and an idempotency key, and changes anything.
    pub audit: Option<Box<AuditNote>>,
    /// Follows the other fields if it is set. Release 0.2 ignores those bytes, and so does a state below [`LEVEL_3`].
    #[serde(skip)]
    pub origin: Option<Origin>,
    /// The request is refused unless every host's agent has this level. Once it is accepted, no agent or relay of a lower
    /// one is served.
    pub required_level: Extension<FeatureLevel, { tags::REQUIRED_LEVEL }>,
    /// Marks a rollback, which is an upload if it is large.
    pub is_rollback: Extension<bool, { tags::IS_ROLLBACK }>,
    /// The request is refused unless the VM that it names has this [`spec_version`](crate::Vm::spec_version).
    pub expected_spec_version: Extension<Revision, { tags::EXPECTED_SPEC_VERSION }>,
    /// Whether tenants may read and name the address set that the request puts or patches.
    pub is_shared: Extension<bool, { tags::IS_SHARED }>,
    /// The request is refused unless these follow the stored source revisions, which they then replace.
    pub source: Extension<Box<crate::SourceWrites>, { tags::SOURCE_REVISIONS }>,
}

/// What the API knew when it proposed a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The key in [`Tables::tokens`](crate::Tables::tokens) of the author's token, whose id may be reused.
    pub token_digest: [u8; 32],
    pub time: ClockReading,
}

/// A reading of one process's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// Random. Only readings with the same id are compared.
    pub clock_id: u64,
    pub time_ms: u64,
}

impl Request {
    /// Returns whether a store node of release 0.3 could not decode the request, or would drop a part of it.
    pub fn needs_level_4(&self) -> bool {
        self.expected_spec_version.is_some()
            || self.is_shared.is_some()
            || self.source.is_some()
            || matches!(&self.command, Command::CreateToken { token, .. } if token.role == crate::TokenRole::Delegate)
            || matches!(self.command, Command::UnplaceVm { .. })
            || matches!(
                self.command,
                Command::WriteFleetPolicies(_) | Command::ConfirmFleetPolicies { .. } | Command::Transact(_)
            )
    }

    pub fn encode(&self) -> Bytes {
        self.encode_at_level(FEATURE_LEVEL)
    }

    /// Omits the extension fields if `state_level` is below [`LEVEL_4`], because a replica may be unable to decode them.
    pub fn encode_at_level(&self, state_level: FeatureLevel) -> Bytes {
        let mut bytes = vec![FORMAT_TAG];
        let base_end = encode_into(self, &mut bytes);
        if base_end < bytes.len() && state_level >= LEVEL_4 {
            bytes = vec![EXTENDED_FORMAT_TAG];
            encode_into(&(self, self.origin), &mut bytes);
        } else {
            bytes.truncate(base_end);
            self.origin.iter().for_each(|origin| _ = encode_into(origin, &mut bytes));
        }
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let [tag @ (FORMAT_TAG | EXTENDED_FORMAT_TAG), body @ ..] = bytes else {
            return released::log::decode_request(bytes).map_err(|error| DecodeError::Malformed(error.into()));
        };
        let (level, _) = decode_prefix(body)?;
        if level > FEATURE_LEVEL {
            return Err(DecodeError::UnsupportedLevel(level));
        }
        let (request, origin) = match *tag {
            FORMAT_TAG => match decode_prefix(body)? {
                (request, []) => (request, None),
                (request, rest) => (request, Some(decode(rest)?)),
            },
            _ => decode(body)?,
        };
        Ok(Self { origin, ..request })
    }
}

impl From<Command> for Request {
    fn from(command: Command) -> Self {
        Self {
            feature_level: if matches!(command, Command::RaiseFeatureLevel) { FEATURE_LEVEL } else { LEVEL_2 },
            command,
            author: None,
            idempotency: None,
            expected_version: None,
            predecessor: None,
            audit: None,
            origin: None,
            required_level: Extension::NONE,
            is_rollback: Extension::NONE,
            expected_spec_version: Extension::NONE,
            is_shared: Extension::NONE,
            source: Extension::NONE,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// The id of the token that made the request.
    pub name: Id,
    /// Whether tenant quotas apply.
    pub is_tenant: bool,
    pub unix_time_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Idempotency {
    /// A digest of the caller's identity and its idempotency key.
    pub key: u128,
    /// A digest of the request, which detects a key that is reused for a different request.
    pub fingerprint: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    PutPolicy {
        id: Id,
        rules: RuleSet,
    },
    PatchPolicy {
        id: Id,
        patch: RulePatch,
    },
    /// Restores the rules of an earlier `version` as a new version.
    RollbackPolicy {
        id: Id,
        version: Revision,
    },
    DeletePolicy {
        id: Id,
    },
    /// Creates a VM or replaces its specification.
    PutVm {
        id: Id,
        spec: VmSpec,
    },
    /// A tenant's edit of its own VM. It may attach only its own policies.
    SetVmPolicies {
        id: Id,
        tenant: Id,
        policies: Vec<Id>,
    },
    DeleteVm {
        id: Id,
    },
    /// A first placement (`expected_epoch` 0), a cold move or a recovery.
    PlaceVm {
        id: Id,
        host: Id,
        expected_epoch: Epoch,
    },
    PrepareMigration {
        id: Id,
        target: Id,
    },
    FinishMigration {
        id: Id,
        epoch: Epoch,
        decision: Decision,
    },
    /// Puts all policies, then all VMs, or nothing.
    BulkLoad {
        policies: Vec<(Id, RuleSet)>,
        vms: Vec<BulkVm>,
    },
    /// `tenant` is set for a tenant's edit of its own VM, which may change only `policies`.
    EditVm {
        id: Id,
        edit: Box<VmEdit>,
        tenant: Option<Id>,
    },
    EditBulk(BulkEdit),
    /// Starts an upload that will leave `id` with `item_count` rules or prefixes. The entry's revision identifies it.
    BeginUpload {
        id: DependencyId,
        base: Revision,
        item_count: u64,
    },
    ExtendUpload {
        upload: UploadId,
        chunk: UploadChunk,
    },
    /// Has the hosts that use the upload's policy or set index its content, which is complete.
    PrepareUpload {
        upload: UploadId,
    },
    /// Has the hosts of `dependent` index `dependencies`, which a later entry will give it.
    PrepareAttachment {
        dependent: Dependent,
        dependencies: Vec<DependencyId>,
    },
    /// Void unless `id` still has version `base`, and the upload exists and its chunks have `digest`.
    CommitUpload {
        id: DependencyId,
        base: Revision,
        upload: UploadId,
        digest: [u8; 32],
    },
    FreeUpload {
        upload: UploadId,
    },
    OpenSession {
        host: Id,
        request: SessionRequest,
    },
    /// The agent has closed its gates and drained its workers.
    EndSession {
        host: HostIndex,
        session: SessionId,
    },
    /// Void unless appended in `term`, the term that measured the wait.
    ExpireSessions {
        term: Term,
        sessions: Vec<(HostIndex, SessionId)>,
    },
    /// Removes a revoked grant whose holder reported the revocation applied.
    RetireGrant {
        vm: Id,
        epoch: Epoch,
        handoff: Option<HandoffResult>,
    },
    /// Every change up to `through` is acknowledged, apart from those in the sorted list `except`.
    Acknowledge {
        through: Revision,
        except: Vec<Revision>,
    },
    Lease(LeaseCommand),
    /// This entry and the next exist only in log format 1, whose witnesses were relays.
    InstallReleasedWitnesses {
        members: Vec<Member>,
    },
    RetireReleasedWitnesses {
        generation: Revision,
    },
    CreateToken {
        digest: [u8; 32],
        token: Token,
    },
    RevokeToken {
        id: Id,
    },
    RevokeCertificate {
        serial: String,
    },
    /// `None` restores the default quota.
    SetQuota {
        tenant: Id,
        quota: Option<Quota>,
    },
    /// Gives the source of the migration at `epoch` a new epoch, and revokes the target. Void unless the source has lost
    /// its grant. The migration stays undecided, so its caller can still cut over.
    RecoverSource {
        id: Id,
        epoch: Epoch,
    },
    /// No host forwards under entries that were lost before `era` began.
    VerifyHistory {
        era: Era,
    },
    /// Void if the log contains the position after all.
    StopHistory {
        proof: Proof,
    },
    /// Refused while the host has a grant, an undecided migration, or a session other than `silent_session`, which ends.
    RemoveHost {
        id: Id,
        silent_session: Option<SessionId>,
    },
    /// A cordoned host gets no further VM, by placement or by migration.
    SetCordon {
        host: Id,
        is_cordoned: bool,
    },
    /// Notes the certificate that a node uses. Void if a later one has superseded it. `node` is `ROLE/ID`.
    RecordCertificate {
        node: String,
        certificate: NodeCertificate,
    },
    PutAddressSet {
        id: Id,
        addresses: AddressSet,
    },
    /// Removals apply first, and each must name a member.
    PatchAddressSet {
        id: Id,
        patch: AddressDelta,
    },
    DeleteAddressSet {
        id: Id,
    },
    SetFleetPolicies {
        policies: Vec<Id>,
    },
    /// Repeats a write that a restore lost. Refused if that would override a write since the restore.
    ReconcileVm {
        id: Id,
        write: LostWrite,
    },
    /// Only carries its entry's level. Release 0.2 cannot decode this command or any below it.
    RaiseFeatureLevel,
    /// Always refused, which records under the request's idempotency key a refusal that the API has decided.
    Refuse(RefusalCode),
    /// Precedes a change of the voters or of the leader, which is not an entry of this state.
    BeginMembershipChange,
    EditQuota {
        tenant: Id,
        edit: QuotaEdit,
    },
    /// Like `PrepareMigration`, and refused unless `expected_epoch` is the VM's latest.
    PrepareMigrationAtEpoch {
        id: Id,
        target: Id,
        expected_epoch: Epoch,
    },
    /// Moves a restored history that has never served to the id `history`, which exceeds what other nodes hold.
    /// For one that has stopped, it is an operator's attestation.
    RestartHistory {
        history: epochwall_protocol::HistoryId,
    },
    /// After a restore, follows an upload or a patch whose author decided the whole content of `id`.
    RecordReplacement {
        id: DependencyId,
    },
    /// Decides the pending placement writes at these revisions.
    RecordPlacements(Vec<(Revision, crate::PlacementOutcome)>),
    /// Notes that the source of the open migration at `epoch` has released the VM. Only existing logs have it.
    RecordRelease {
        id: Id,
        epoch: Epoch,
    },
    /// Like the cutover of `FinishMigration`, and refused unless the VM's rules still have `version`.
    CutOverAtVersion {
        id: Id,
        epoch: Epoch,
        version: Revision,
    },
    EditNics {
        id: Id,
        edit: Box<NicEdit>,
    },
    /// Advances the position of every session. Only release 0.3 proposes it and the next command.
    InformHosts,
    /// Drops the [`Tables::recent_joins`](crate::Tables::recent_joins) up to the revision `through`.
    RecordInformedHosts {
        through: Revision,
    },
    /// Advances the revision beyond every one that was issued before `era` began. Void after the era's first skip.
    SkipRevisions {
        era: Era,
        unix_time_us: u64,
    },
    /// Like `PrepareMigrationAtEpoch`, and replaces a recovered migration to the same `target`.
    RestageMigration {
        id: Id,
        target: Id,
        expected_epoch: Epoch,
    },
    /// Like the abort of `FinishMigration`, and also returns a VM that is placed by the cutover of `epoch`.
    RevertMigration {
        id: Id,
        epoch: Epoch,
    },
    /// Like `SkipRevisions`, for a log without confirmed strides. Only the entries through `committed_revision` are known to have
    /// committed before the recovery, so lost entries may have had the revisions and audit sequences of the later ones.
    SkipRevisionsAfter {
        era: Era,
        unix_time_us: u64,
        committed_revision: Revision,
    },
    /// Changes nothing, and has the outcome of the open staging on `target` at `epoch`, which the request's idempotency key keeps.
    RepeatStaging {
        id: Id,
        target: Id,
        epoch: Epoch,
    },
    /// The operator has checked each host that may have missed changes of an earlier history.
    FinishReconciliation,
    /// Raises the level of each of these sessions that is still live.
    RecordHostLevels(Vec<(HostIndex, SessionId, FeatureLevel)>),
    /// Ends the token's suspension, if it has one.
    ApproveToken {
        id: Id,
    },
    ApproveSuspendedTokens,
    RevokeSuspendedTokens,
    /// The operator accepts that the last restore may have lost changes which no host knows.
    AcceptLostChanges,
    /// Ends a restore's hold of the sessions.
    ReleaseSessions,
    /// Lets revocation records drop their removals through this revision. It changes no rule.
    ExpireRevocations {
        through: Revision,
    },
    /// Proposed once the entry that raised the level to 4 is applied, so a log that has it proves that entry committed.
    ConfirmStrides,
    /// A batch, which takes one revision for each item. Its items' results are in [`Effects`](crate::Effects).
    WriteVms(Vec<BatchItem>),
    /// Like `SetFleetPolicies`, with scopes or a revert.
    WriteFleetPolicies(Box<crate::FleetWrite>),
    /// Cancels the pending revert. Refused if the list has changed since the revision `version`.
    ConfirmFleetPolicies {
        version: Revision,
    },
    /// Void unless the list has `version`, and its revert is pending and not suspended.
    RevertFleetPolicies {
        version: Revision,
    },
    /// Replaces the description of each of these sessions that is still live.
    RecordHostDescriptions(Vec<(HostIndex, SessionId, DescriptionField)>),
    Zone {
        zone: String,
        command: crate::ZoneCommand,
    },
    /// Takes all of its writes, or none.
    Transact(Vec<crate::TransactionWrite>),
    /// Revokes every grant of the VM, and advances its latest epoch.
    UnplaceVm {
        id: Id,
        expected_epoch: Epoch,
    },
    /// Void unless it advances the running timer of a revert. Proposed from feature level 5.
    RecordRevertProgress(crate::RevertProgress),
    /// Precedes the first session of a host whose joining the restore of `history` has lost. Proposed from feature level 5.
    ReopenRestoreReview {
        history: epochwall_protocol::HistoryId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LostWrite {
    Create(Box<VmEdit>),
    Edit(Box<VmEdit>),
    Place { host: Id },
    Delete,
}

impl Command {
    /// Returns the policy or address set that the command writes, unless it is a bulk load.
    pub fn get_dependency_id(&self) -> Option<DependencyId> {
        match self {
            Self::PutPolicy { id, .. }
            | Self::PatchPolicy { id, .. }
            | Self::RollbackPolicy { id, .. }
            | Self::DeletePolicy { id } => Some(DependencyId::Policy(id.clone())),
            Self::PutAddressSet { id, .. } | Self::PatchAddressSet { id, .. } | Self::DeleteAddressSet { id } => {
                Some(DependencyId::Set(id.clone()))
            }
            Self::BeginUpload { id, .. } | Self::CommitUpload { id, .. } => Some(id.clone()),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BulkVm {
    pub id: Id,
    pub spec: VmSpec,
    /// The first placement. A VM that is already placed must be on this host.
    pub host: Option<Id>,
}

/// The result of an accepted request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The revision to wait for. For a repeat or a no-op, it is the earlier revision that the request depends on.
    pub revision: Revision,
    /// The epoch that a placement or migration call staged or is opening.
    pub epoch: Option<Epoch>,
}
