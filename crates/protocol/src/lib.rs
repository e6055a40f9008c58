//! The identifiers, messages and timing constants that the roles of the control protocol share.
//!
//! Each role is a state machine in a crate of its own, with no I/O and no clock: events and time in, actions out. A rule
//! change is applied to the replicated state (`epochwall-state`); each store node derives its effects, and the leader
//! sends them (`epochwall-store-core`) through a relay (`epochwall-relay-core`) to each affected agent
//! (`epochwall-agent-core`), which enforces them and reports back. A lease (`epochwall-lease`) bounds the wait for a silent host.

#![forbid(unsafe_code)]

pub mod content;
pub mod feature_level;
mod ids;
pub mod lineage;
pub mod messages;
pub mod revocations;
pub mod timing;

pub use self::ids::{Epoch, Revision, SessionId, Term};

/// Identifies one lineage of the log. A restore starts a history with a greater id.
pub type HistoryId = u64;
/// A host's position in the state's host table. It never changes within a history.
pub type HostIndex = u32;
/// A reading of a local clock that no time daemon slews. Readings of different nodes are never compared.
pub type Time = std::time::Duration;
/// Names one connection of a node. A link delivers in order until it closes, and its id is never reused.
pub type LinkId = u64;

/// Where a node is, and how other nodes reach it.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Location {
    pub address: String,
    /// Names the nodes that fail together.
    pub failure_domain: String,
    /// Names the nodes that are near each other.
    pub zone: Option<String>,
}

/// Returns how long another node must wait to outlast a lease. Hardware clock rates differ by less than 1%, and the
/// margin is 2%. It does not cover slewing, so both nodes must count on the clocks of `epochwall_clock`.
pub fn add_drift_margin(lease: std::time::Duration) -> std::time::Duration {
    lease.saturating_add(lease / 50)
}

/// Returns the SHA-256 digest of `bytes`.
pub fn compute_digest(bytes: &[u8]) -> [u8; 32] {
    let mut digest = [0; 32];
    digest.copy_from_slice(ring::digest::digest(&ring::digest::SHA256, bytes).as_ref());
    digest
}
