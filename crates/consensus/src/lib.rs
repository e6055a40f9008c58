//! A replicated log for any [`StateMachine`], built on openraft.
//!
//! A starting node takes no part in Raft until it has shown that its disk has lost nothing, or has replaced what it
//! may have lost; see `admission`. Raft runs on a thread of its own, which never waits for the disk or for the state
//! machine, so heartbeats and [`Consensus::confirm_leadership`] do not either.

#![forbid(unsafe_code)]

mod admission;
mod commit_monitor;
mod config;
mod configuration_check;
mod consensus;
mod durability;
mod elections;
mod error;
mod lag;
mod leadership;
mod machine;
mod maintenance;
mod membership;
mod metrics;
mod network;
mod node;
mod proposals;
mod read_barrier;
mod retired_addresses;
mod status;
mod storage;
#[cfg(test)]
mod tests;
mod types;

pub use config::ConsensusConfig;
pub use consensus::Consensus;
pub use error::{MembershipError, ProposeError, QuorumError};
pub use machine::{CommittedEntry, SnapshotWriter, StateMachine};
pub use network::SERVICES;
pub use status::{Member, Status};
pub use storage::{FIRST_START_FILE_NAME, LogChoice, choose_stopped_node, create_cluster, read_stopped_node};

/// The largest entry that [`Consensus::propose`] accepts: 64 MiB of content and 1 MiB for its envelope.
pub const MAX_ENTRY_BYTES: usize = 65 << 20;

/// An *era* is a range of this many terms. A recovery that cannot prove its log complete continues in a random later
/// era, so the term of each later entry shows that entries may have been lost, and differs from the terms that they had.
pub const TERMS_PER_ERA: u64 = 100_000;

/// Bounds the total weight of the uncommitted proposals in any log. Further proposals wait. The caller chooses the unit.
pub const MAX_UNCOMMITTED_WEIGHT: u32 = 32_000;

/// A node saves a vote of a new term at most once in this time, so the term grows no faster during repeated elections.
pub const MIN_TERM_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
