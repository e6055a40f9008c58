//! The rules of the lease scheme, and the bounds at which they are checked.

/// A rule that the model can remove, to show that the property depends on it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LeaseRule {
    AgentCountsFromSending,
    AgentMatchesReplyToRequest,
    AgentRefusesOlderGeneration,
    AgentAcceptsOnlyExtensions,
    SessionStartsAtCurrentGeneration,
    RelayNeedsMajority,
    RenewalNeedsQuorumRound,
    RenewalNeedsFirstEntry,
    RenewalNeedsLiveSession,
    RenewalChecksBar,
    LeaderWaitsAfterRenewal,
    LeaderWaitsAfterElection,
    LeaderAddsDriftMargin,
    RestartedLeaderTakesNewTerm,
    ExpiryIsVoidInOtherTerm,
    FenceCoversOlderSets,
    FenceCoversNewerSets,
    FenceNeedsMajority,
    FenceNeedsTableOfSameTerm,
    FenceRaisesFloor,
    ConfirmationNamesTerm,
    WitnessNeedsTable,
    WitnessRefusesNewerGeneration,
    WitnessWaitsAfterApproval,
    WitnessWaitsAfterStart,
    WitnessAddsDriftMargin,
    TableNeedsQuorumRound,
    TableNeedsFirstEntry,
    TableIncludesBars,
    TableIncludesExpiries,
    TableEchoesNonce,
    TableOfSameTermIsMerged,
    TableOfLowerTermIsIgnored,
}

impl LeaseRule {
    pub const ALL: [Self; 33] = [
        Self::AgentCountsFromSending,
        Self::AgentMatchesReplyToRequest,
        Self::AgentRefusesOlderGeneration,
        Self::AgentAcceptsOnlyExtensions,
        Self::SessionStartsAtCurrentGeneration,
        Self::RelayNeedsMajority,
        Self::RenewalNeedsQuorumRound,
        Self::RenewalNeedsFirstEntry,
        Self::RenewalNeedsLiveSession,
        Self::RenewalChecksBar,
        Self::LeaderWaitsAfterRenewal,
        Self::LeaderWaitsAfterElection,
        Self::LeaderAddsDriftMargin,
        Self::RestartedLeaderTakesNewTerm,
        Self::ExpiryIsVoidInOtherTerm,
        Self::FenceCoversOlderSets,
        Self::FenceCoversNewerSets,
        Self::FenceNeedsMajority,
        Self::FenceNeedsTableOfSameTerm,
        Self::FenceRaisesFloor,
        Self::ConfirmationNamesTerm,
        Self::WitnessNeedsTable,
        Self::WitnessRefusesNewerGeneration,
        Self::WitnessWaitsAfterApproval,
        Self::WitnessWaitsAfterStart,
        Self::WitnessAddsDriftMargin,
        Self::TableNeedsQuorumRound,
        Self::TableNeedsFirstEntry,
        Self::TableIncludesBars,
        Self::TableIncludesExpiries,
        Self::TableEchoesNonce,
        Self::TableOfSameTermIsMerged,
        Self::TableOfLowerTermIsIgnored,
    ];
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Per generation, a bit per member of the witness set.
    pub witness_sets: &'static [u8],
    pub term_count: u8,
    pub witness_restart_count: u8,
}

impl Bounds {
    /// Small enough for `cargo test`, and sufficient for a counterexample to every removed rule.
    pub const QUICK: [Self; 3] = [
        Self { witness_sets: &[0b1], term_count: 2, witness_restart_count: 1 },
        Self { witness_sets: &[0b01, 0b10], term_count: 1, witness_restart_count: 1 },
        Self { witness_sets: &[0b111], term_count: 1, witness_restart_count: 0 },
    ];

    pub const FULL: [Self; 6] = [
        Self { witness_sets: &[0b1], term_count: 3, witness_restart_count: 2 },
        Self { witness_sets: &[0, 0b1, 0], term_count: 2, witness_restart_count: 1 },
        Self { witness_sets: &[0b01, 0b10, 0b01], term_count: 1, witness_restart_count: 2 },
        Self { witness_sets: &[0b01, 0b10], term_count: 2, witness_restart_count: 1 },
        Self { witness_sets: &[0b111], term_count: 2, witness_restart_count: 1 },
        Self { witness_sets: &[0b0111, 0b1110], term_count: 1, witness_restart_count: 0 },
    ];
}
