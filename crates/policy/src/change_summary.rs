//! What a late connection table needs to know of its VM's rule changes.

use crate::PortBlocks;

/// Stands in for the rule versions that a late table lacks. A connection that one of them allowed and that the current
/// rules deny has its destination port in both `allowed_ports` and `revocable_ports`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeSummary {
    pub allowed_ports: PortBlocks,
    /// The ports of each change that can revoke a connection.
    pub revocable_ports: PortBlocks,
    /// The lowest version that is not saved with the table. Zero if a version was never indexed, and `u64::MAX` if all are saved.
    pub first_missing_version: u64,
    /// The summary has every change through this revision.
    pub covered_revision: u64,
}

impl ChangeSummary {
    /// For changes that the host has not received one by one. A version between them may have allowed anything, but a
    /// packet from an ephemeral port is not taken for a reply: that would drop every DNS query.
    pub const GAP: Self = Self {
        allowed_ports: PortBlocks::NON_EPHEMERAL,
        revocable_ports: PortBlocks::ALL,
        first_missing_version: 0,
        covered_revision: 0,
    };

    #[must_use]
    pub fn merge_summary(self, other: Self) -> Self {
        Self {
            allowed_ports: self.allowed_ports.merge_ports(other.allowed_ports),
            revocable_ports: self.revocable_ports.merge_ports(other.revocable_ports),
            first_missing_version: self.first_missing_version.min(other.first_missing_version),
            covered_revision: self.covered_revision.max(other.covered_revision),
        }
    }

    /// Returns the summary of a change that can revoke connections to `revocable_ports`.
    pub fn from_revocation(revocable_ports: PortBlocks) -> Self {
        Self { revocable_ports, ..Self::default() }
    }
}

impl Default for ChangeSummary {
    fn default() -> Self {
        let (allowed_ports, revocable_ports, covered_revision) = Default::default();
        Self { allowed_ports, revocable_ports, first_missing_version: u64::MAX, covered_revision }
    }
}
