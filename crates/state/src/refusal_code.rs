//! The part of a refusal that callers branch on, and that the state keeps for repeats.

use std::borrow::Cow;

use epochwall_lease::SlotCommandError;
use serde::{Deserialize, Serialize};

use crate::command::Refusal;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusalCode {
    /// The HTTP status.
    pub status: u16,
    /// The end of the problem's `type`.
    pub name: Cow<'static, str>,
}

impl Refusal {
    pub fn get_code(&self) -> RefusalCode {
        use Refusal::*;
        let (status, name) = match self {
            Recorded(code) => return code.clone(),
            InTransaction { refusal, .. } => return refusal.get_code(),
            RepeatedWrite => (400, "invalid-request"),
            TransactionTooLarge { .. } => (413, "body-too-large"),
            ResultEvicted => (409, "result-evicted"),
            TokenInvalid => (401, "unauthorized"),
            PolicyNotFound(_) | AddressSetNotFound(_) | VmNotFound(_) | TokenNotFound(_) | HostNotFound(_) => {
                (404, "not-found")
            }
            UnknownVersion { .. } => (404, "unknown-version"),
            ForeignPolicy { .. } | OperatorPolicy(_) | OperatorSet(_) | OperatorField(_) => (403, "forbidden"),
            RepeatedPolicy { .. } | TooManyPolicies { .. } | TooManyNics(_) | RepeatedId(_) => (400, "invalid-request"),
            MixedPolicyLists { .. } | UnequalNetworkPolicies { .. } | TooManyNicPolicies { .. } => {
                (400, "invalid-request")
            }
            MissingNicPolicies { .. } => (400, "invalid-request"),
            StaleSourceRevision { .. } => (409, "stale-source-revision"),
            SourceRevisionConflict { .. } => (409, "source-revision-conflict"),
            SourceBaseMismatch { .. } => (409, "source-base-mismatch"),
            SourceRevisionRequired { .. } => (409, "source-revision-required"),
            SourceOwned(_) => (403, "forbidden"),
            SourceHistoryMismatch { .. } => (409, "history-mismatch"),
            AmbiguousPolicies(_) => (409, "per-nic-policies"),
            TooLarge { .. } | TooManyAuditRecords { .. } => (413, "body-too-large"),
            SkipPending => (503, "history-unverified"),
            VersionMismatch { .. } | SpecVersionMismatch { .. } | ItemVersionMismatch { .. } => {
                (412, "version-mismatch")
            }
            UnknownHost(_) => (422, "unknown-host"),
            UnknownNic { .. } => (422, "unknown-nic"),
            UnknownPolicy { .. } => (422, "unknown-policy"),
            UnknownReference { .. } => (422, "unknown-reference"),
            TooManyAddresses { .. } | GroupTooLarge { .. } => (422, "set-too-large"),
            PassInTenantPolicy(_) => (422, "pass-in-tenant-policy"),
            InvalidFleetPolicies(_) => (422, "invalid-fleet-policies"),
            InvalidRules(_) | UnknownAddress { .. } => (422, "invalid-patch"),
            IdempotencyKeyReused => (422, "idempotency-key-reused"),
            PredecessorMissing => (424, "predecessor-missing"),
            PolicyAttached { .. } | FleetPolicy(_) | PinnedByRevert(_) => (409, "policy-attached"),
            FleetListSuperseded { .. } => (409, "superseded"),
            Referenced { .. } => (409, "referenced"),
            VmBeingDeleted(_) | Settling(_) => (409, "fence-pending"),
            EpochMismatch { .. } => (409, "epoch-mismatch"),
            RulesChanged(_) => (409, "rules-changed"),
            NotPlaced(_) => (409, "not-placed"),
            AlreadyPlaced { .. } => (409, "already-placed"),
            MigrationInProgress { .. } => (409, "migration-in-progress"),
            NotStaged { .. } => (409, "not-staged"),
            AlreadyDecided { .. } => (409, "already-decided"),
            QuotaExceeded { .. } => (409, "quota-exceeded"),
            HostHasSession(_) => (409, "host-live"),
            HostHasVms { .. } | HostInMigration { .. } => (409, "host-in-use"),
            HostFull { .. } => (409, "host-full"),
            StoreNotUpgraded { .. } | HostNotUpgraded { .. } => (409, "upgrade-required"),
            HostCordoned(_) => (409, "host-cordoned"),
            TokenExists(_) => (409, "token-exists"),
            LastOperatorToken(_) => (409, "last-operator-token"),
            WitnessSlots(SlotCommandError::UnverifiedHistory) => (409, "history-unverified"),
            WitnessSlots(SlotCommandError::NoSlot(_)) => (404, "not-found"),
            WitnessSlots(SlotCommandError::RegistrationMismatch(_)) => (409, "registration-mismatch"),
            WitnessSlots(SlotCommandError::FixedZones) => (409, "zones-fixed"),
            ZoneNotFound(_) => (404, "not-found"),
            ZoneIsolated { .. } => (409, "zone-isolated"),
            ZoneRegistrationMismatch(_) => (409, "registration-mismatch"),
            UnknownZone { .. } => (422, "unknown-zone"),
            NotRestored => (409, "not-restored"),
            WrittenSinceRestore { .. } | SessionLive(_) | BaseMoved(_) | UploadIncomplete | Void => (409, "conflict"),
        };
        RefusalCode { status, name: name.into() }
    }

    /// Returns whether the API or its caller repeats the request under the same idempotency key, and may then succeed.
    pub(crate) fn is_transient(&self) -> bool {
        use Refusal::*;
        matches!(
            self,
            SkipPending
                | Settling(_)
                | VmBeingDeleted(_)
                | BaseMoved(_)
                | UploadIncomplete
                | PredecessorMissing
                | RulesChanged(_)
        )
    }
}
