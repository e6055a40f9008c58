//! The rules of the lease scheme, and the bounds at which they are checked.

/// A rule that the model can remove, to show that the property depends on it.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::VariantArray)]
pub enum LeaseRule {
    AgentCountsFromSending,
    AgentNeedsMajority,
    AgentUsesGrantedLease,
    AgentUsesShortestLeaseOfMajority,
    AgentAsksOnlySetsInView,
    AgentAdoptsViewBeforeClaim,
    AgentClaimsOnlyEnforcedRevision,
    WitnessChecksFloor,
    WitnessNeedsCommittedIncarnation,
    WitnessNeedsTableOfSet,
    WitnessRefusesStoppedSet,
    WitnessNeedsKeyOfItsZone,
    WitnessIgnoresOlderTable,
    WitnessWaitsAfterStart,
    WitnessAssumesLongestLease,
    WitnessKeepsLongestApproval,
    WitnessStatesProvisionalLease,
    WitnessAddsDriftMargin,
    WitnessAnswersOnlyForHeldFloor,
    InstallationNeedsUnchangedTable,
    LeaderWaitsOutAnswer,
    AnswerNamesFloor,
    FenceNeedsMajority,
    FenceCoversEveryCurrentSet,
    FenceCoversReplacedSets,
    RetirementNeedsAcknowledgement,
    RetirementWaits,
    RetirementWaitsLongestLease,
    RetirementAddsDriftMargin,
    RetirementWaitsAfterElection,
    StoppedSetWaits,
}

impl LeaseRule {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The sets at the start, with a bit per member.
    pub initial_sets: &'static [u8],
    /// The set that can replace the first one, or 0.
    pub replacement_set: u8,
    pub floor_count: u8,
    /// How often the granted lease changes between long and short, by configuration or by probation.
    pub lease_change_count: u8,
    pub witness_restart_count: u8,
    /// Whether an operator can stop the first set and attest to that.
    pub has_attestation: bool,
    /// Whether each witness can shorten any approval by itself.
    pub has_provisional_leases: bool,
    /// The index of an initial set that belongs to another zone than the session. It is in the view, and no fence covers it.
    pub other_zone_set: Option<u8>,
}

impl Bounds {
    const BASE: Self = Self {
        initial_sets: &[0b1],
        replacement_set: 0,
        floor_count: 1,
        lease_change_count: 0,
        witness_restart_count: 0,
        has_attestation: false,
        has_provisional_leases: false,
        other_zone_set: None,
    };

    /// Small enough for `cargo test`, and sufficient for a counterexample to every removed rule.
    pub const QUICK: [Self; 10] = [
        Self { has_provisional_leases: true, floor_count: 2, ..Self::BASE },
        Self { lease_change_count: 1, witness_restart_count: 1, ..Self::BASE },
        Self { floor_count: 2, ..Self::BASE },
        Self { initial_sets: &[0b01, 0b10], ..Self::BASE },
        Self { has_attestation: true, ..Self::BASE },
        Self { replacement_set: 0b10, ..Self::BASE },
        Self { has_attestation: true, lease_change_count: 1, ..Self::BASE },
        Self { initial_sets: &[0b111], ..Self::BASE },
        Self { initial_sets: &[0b111], lease_change_count: 1, ..Self::BASE },
        Self { initial_sets: &[0b001, 0b010, 0b100], other_zone_set: Some(2), ..Self::BASE },
    ];

    pub const FULL: [Self; 8] = [
        Self { initial_sets: &[0b111], floor_count: 2, has_provisional_leases: true, ..Self::BASE },
        Self { floor_count: 3, lease_change_count: 2, witness_restart_count: 2, ..Self::BASE },
        Self {
            initial_sets: &[0b01, 0b10],
            lease_change_count: 1,
            witness_restart_count: 1,
            has_attestation: true,
            ..Self::BASE
        },
        Self { replacement_set: 0b10, floor_count: 2, witness_restart_count: 1, ..Self::BASE },
        Self { initial_sets: &[0b001, 0b010], replacement_set: 0b100, lease_change_count: 1, ..Self::BASE },
        Self { initial_sets: &[0b111], floor_count: 2, witness_restart_count: 2, ..Self::BASE },
        Self { initial_sets: &[0b111], lease_change_count: 1, witness_restart_count: 1, ..Self::BASE },
        Self { initial_sets: &[0b111], replacement_set: 0b1110, ..Self::BASE },
    ];
}
