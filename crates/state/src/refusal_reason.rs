//! The reasons for which the state refuses a request, with their messages.

use epochwall_lease::SlotCommandError;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{
    Id, MAX_ADDITIONAL_NICS_PER_VM, MAX_ADDRESSES_PER_SET, MAX_NIC_POLICIES_PER_VM, Reference, RuleError,
};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::FeatureLevel;
use epochwall_protocol::{Epoch, Revision};

use crate::refusal_code::RefusalCode;
use crate::{Decision, Resource};

/// Why a request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("policy {0} does not exist")]
    PolicyNotFound(Id),
    #[error("VM {0} does not exist")]
    VmNotFound(Id),
    #[error("token {0} does not exist")]
    TokenNotFound(Id),
    #[error("host {0} is unknown; a host exists once its agent has connected")]
    UnknownHost(Id),
    #[error("VM {vm} names policy {policy}, which does not exist")]
    UnknownPolicy { vm: Id, policy: Id },
    #[error("VM {vm} names policy {policy} more than once")]
    RepeatedPolicy { vm: Id, policy: Id },
    #[error("VM {vm} has {count} policies in one list; the limit is {limit}")]
    TooManyPolicies { vm: Id, count: usize, limit: usize },
    #[error("VM {vm} has no such additional NIC: {nic}")]
    UnknownNic { vm: Id, nic: Id },
    #[error("VM {0} would have more than {MAX_ADDITIONAL_NICS_PER_VM} additional NICs")]
    TooManyNics(Id),
    #[error("tenant {tenant} cannot attach policy {policy}, which is not named {tenant}.*")]
    ForeignPolicy { tenant: Id, policy: Id },
    #[error("policy {0} is a fleet policy or in a VM's operator_policies, so only an operator token can change it")]
    OperatorPolicy(Id),
    #[error("only an operator token can change {0}")]
    OperatorField(&'static str),
    #[error(
        "{kind} {id}: expected version {expected}, but the current version is {actual} (0 means that it does not exist)"
    )]
    ItemVersionMismatch { kind: &'static str, id: Id, expected: Revision, actual: Revision },
    #[error("{0} changed while its new content was uploaded")]
    BaseMoved(DependencyId),
    #[error("the upload lacks a chunk, or was freed")]
    UploadIncomplete,
    #[error("the request lists {0} more than once")]
    RepeatedId(Id),
    #[error(transparent)]
    InvalidRules(#[from] RuleError),
    #[error("version {version} of {id} is not in its retained history")]
    UnknownVersion { id: DependencyId, version: Revision },
    #[error("expected version {expected}, but the current version is {actual} (0 means that it does not exist)")]
    VersionMismatch { expected: Revision, actual: Revision },
    #[error("expected spec_version {expected}, but the VM has spec_version {actual} (0 means that it does not exist)")]
    SpecVersionMismatch { expected: Revision, actual: Revision },
    #[error("policy {policy} is attached to {vm_count} VM{}; detach it first", if *vm_count == 1 { "" } else { "s" })]
    PolicyAttached { policy: Id, vm_count: usize },
    #[error("a deleted VM with id {0} is not yet fenced on its host; retry shortly")]
    VmBeingDeleted(Id),
    #[error("VM {vm} has latest_epoch {actual}, but expected_epoch is {expected}")]
    EpochMismatch { vm: Id, expected: Epoch, actual: Epoch },
    #[error("VM {0} is not placed on a host")]
    NotPlaced(Id),
    #[error("VM {vm} is already placed on host {host}")]
    AlreadyPlaced { vm: Id, host: Id },
    #[error("VM {vm} already has a migration staged at epoch {epoch}; cut it over or abort it")]
    MigrationInProgress { vm: Id, epoch: Epoch },
    #[error("the previous host of VM {0} is not yet fenced; retry shortly")]
    Settling(Id),
    #[error("the rules of VM {0} have changed since its target confirmed them")]
    RulesChanged(Id),
    #[error("epoch {epoch} of VM {vm} is not staged")]
    NotStaged { vm: Id, epoch: Epoch },
    #[error("the migration of VM {vm} at epoch {epoch} already ended with {decision}")]
    AlreadyDecided { vm: Id, epoch: Epoch, decision: Decision },
    #[error("tenant {tenant} would have {count} {resource}; its quota is {limit}")]
    QuotaExceeded { tenant: Id, resource: &'static str, count: u64, limit: u64 },
    #[error("the request encodes to {0} bytes, which is more than one log entry holds; split it")]
    TooLarge(usize),
    #[error("the idempotency key was already used for a different request")]
    IdempotencyKeyReused,
    #[error("the write that Epochwall-After names has not taken effect: it was refused, or has not arrived")]
    PredecessorMissing,
    #[error("token {0} already exists")]
    TokenExists(Id),
    #[error("token {0} is the last operator token that never expires; create another one first")]
    LastOperatorToken(Id),
    #[error("host {0} already has a live session")]
    SessionLive(Id),
    #[error("host {0} does not exist")]
    HostNotFound(Id),
    #[error("host {0} has a session; stop its agent first")]
    HostHasSession(Id),
    #[error(
        "host {host} still holds {vm_count} VM{}, such as {vm}; run `epochwall host evacuate {host}` (with --cold if the \
         host is dead) or delete them, and wait until that is enforced",
        if *vm_count == 1 { "" } else { "s" }
    )]
    HostHasVms { host: Id, vm: Id, vm_count: usize },
    #[error("the migration of VM {vm} could still move it to host {host}; cut it over or abort it")]
    HostInMigration { host: Id, vm: Id },
    #[error("host {0} is cordoned; choose another host, or run `epochwall host uncordon {0}`")]
    HostCordoned(Id),
    #[error("address set {0} does not exist")]
    AddressSetNotFound(Id),
    #[error("address set {set} has no member {prefix}; a removal must name a prefix exactly as the set lists it")]
    UnknownAddress { set: Id, prefix: IpNet },
    #[error("address set {set} would have {count} prefixes; the limit is {MAX_ADDRESSES_PER_SET}")]
    TooManyAddresses { set: Id, count: usize },
    #[error("a fleet or operator policy names address set {0}, so only an operator token can change it")]
    OperatorSet(Id),
    #[error("policy {policy} names {reference}, which does not exist or has another owner")]
    UnknownReference { policy: Id, reference: Reference },
    #[error(
        "{} names {reference}; remove those rules first",
        policy.as_ref().map_or("an operator's policy".to_owned(), |id| format!("policy {id}"))
    )]
    Referenced { reference: Reference, policy: Option<Id> },
    #[error("group {policy} of tenant {tenant} would have {count} {resource}; the limit is {limit}")]
    GroupTooLarge { policy: Id, tenant: Id, resource: &'static str, count: usize, limit: usize },
    #[error(
        "policy {0} cannot both have a pass rule and be in a VM's policies; pass is for fleet and operator policies"
    )]
    PassInTenantPolicy(Id),
    #[error("policy {0} is a fleet policy; remove it from the fleet policies first")]
    FleetPolicy(Id),
    #[error("invalid fleet policies: {0}")]
    InvalidFleetPolicies(String),
    #[error("the store has had no recent restore to reconcile")]
    NotRestored,
    #[error("VM {vm} was {change} after the restore")]
    WrittenSinceRestore { vm: Id, change: &'static str },
    #[error("the token was revoked, or expired, before the write was committed")]
    TokenInvalid,
    #[error("an earlier attempt with this idempotency key was refused as {}; use a new key to try again", .0.name)]
    Recorded(RefusalCode),
    #[error("an earlier attempt had this idempotency key, and later writes have evicted its result; read the resource")]
    ResultEvicted,
    #[error("the entry is stale or repeated")]
    Void,
    #[error("the VMs of host {host} would take {size_bytes} bytes; the limit is {limit_bytes}. Use another host")]
    HostFull { host: Id, size_bytes: usize, limit_bytes: usize },
    #[error("the request needs feature level {required}, and the store has {actual}; upgrade every store node")]
    StoreNotUpgraded { required: FeatureLevel, actual: FeatureLevel },
    #[error(
        "feature level {required} is needed, and the agent of host {host} has stated {actual}; upgrade it and its \
         relays, or remove the host"
    )]
    HostNotUpgraded { host: Id, required: FeatureLevel, actual: FeatureLevel },
    #[error("the store is still recovering")]
    SkipPending,
    #[error(
        "the request could leave {count} audit records, one for each tenant and each VM; the limit is {limit}. Split it"
    )]
    TooManyAuditRecords { count: u32, limit: u32 },
    #[error("{0}")]
    WitnessSlots(SlotCommandError),
    #[error("a pending revert would make {0} a fleet policy again; confirm the fleet policies first")]
    PinnedByRevert(Id),
    #[error("the fleet policies have version {current}, not {version}: they were reverted or written since")]
    FleetListSuperseded { version: Revision, current: Revision },
    #[error("zone {0} has no witnesses of its own")]
    ZoneNotFound(String),
    #[error("host {host} is in zone {zone}, which is isolated")]
    ZoneIsolated { host: Id, zone: String },
    #[error(
        "a witness of zone {0} has registered, or the store has recovered, since the request; check again which \
         witnesses are stopped"
    )]
    ZoneRegistrationMismatch(String),
    #[error("host {host} has --zone {actual:?}, and only these zones have witnesses: {expected}")]
    UnknownZone { host: Id, actual: String, expected: String },
    #[error(
        "NIC {nic} of VM {vm} would have no policies list, and another additional NIC would have one; give a list to all of \
         them or to none. In an edit of single NICs, policy_lists per-nic copies the VM's list to each"
    )]
    MixedPolicyLists { vm: Id, nic: Id },
    #[error(
        "each NIC of VM {0} has policies of its own, so a write of policies must send additional_nics, name a NIC, or give \
         policy_lists: per-nic for the primary NIC's list, or shared for one list on every NIC"
    )]
    AmbiguousPolicies(Id),
    #[error("the NICs of VM {vm} on network {network} would have different policies; they share their connections")]
    UnequalNetworkPolicies { vm: Id, network: Id },
    #[error("the lists of the NICs of VM {vm} have {count} policies together; the limit is {MAX_NIC_POLICIES_PER_VM}")]
    TooManyNicPolicies { vm: Id, count: usize },
    #[error("the write of {id} is refused, and so is the transaction: {refusal}")]
    InTransaction { id: DependencyId, refusal: Box<Refusal> },
    #[error("the transaction has an earlier write of it")]
    RepeatedWrite,
    #[error("a transaction removes and adds at most {limit} {resource}; make the large write by itself")]
    TransactionTooLarge { resource: &'static str, limit: usize },
    #[error("source_revision {value} of {resource} is superseded by a write or deletion with source_revision {actual}")]
    StaleSourceRevision { resource: Resource, value: u64, actual: u64 },
    #[error("{resource} has source_revision {value} with other content; use a greater source_revision")]
    SourceRevisionConflict { resource: Resource, value: u64 },
    #[error(
        "the patch has base_source_revision {base}, but {resource} has {}; replace it with a PUT",
        actual.map_or("no source_revision".to_owned(), |actual| format!("source_revision {actual}"))
    )]
    SourceBaseMismatch { resource: Resource, base: u64, actual: Option<u64> },
    #[error(
        "{resource} was last written with source_revision {actual}, so another system owns it; change it there, or send \
         a source_revision"
    )]
    SourceRevisionRequired { resource: Resource, actual: u64 },
    #[error("{0} has the source_revision of an operator or delegate token, so another system owns it; change it there")]
    SourceOwned(Resource),
    #[error(
        "the store was restored or recovered, and if_history {}; read history from GET /v1/identity, and compute the write again",
        if *is_omitted { "is missing" } else { "names another history" }
    )]
    SourceHistoryMismatch { is_omitted: bool },
    #[error(
        "each NIC of VM {vm} has policies of its own, and the new NIC {nic} would have none; give it a list, or make the NICs \
         share one with policy_lists shared, or with policies null on each of additional_nics"
    )]
    MissingNicPolicies { vm: Id, nic: Id },
}
