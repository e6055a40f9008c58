//! The errors of requests to a running node.

use epochwall_policy::Id;

use crate::{MAX_ENTRY_BYTES, MAX_UNCOMMITTED_WEIGHT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The entry was not appended.
    #[error("this node is not the leader, or has no contact with a majority of the voters")]
    NotLeader,
    #[error("this node lost leadership after it appended the entry, which may or may not be committed")]
    OutcomeUnknown,
    /// The entry was not appended.
    #[error("an entry of {0} bytes exceeds the limit of {MAX_ENTRY_BYTES} bytes")]
    TooLarge(usize),
    /// The entry was not appended.
    #[error("an entry of weight {0} exceeds the limit of {MAX_UNCOMMITTED_WEIGHT}")]
    TooHeavy(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    #[error("this node is not the leader")]
    NotLeader,
    #[error("no leader was confirmed by a majority of the voters within the timeout")]
    NoQuorum,
    #[error("this node has not applied the log through index {0} within the timeout")]
    Lagging(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("this node is not the leader")]
    NotLeader,
    #[error("store {0} has not contacted the leader; start it with the voters' addresses in --stores")]
    UnknownNode(Id),
    #[error(
        "the --stores of {} lack {address}, so a recovery from old disks would not wait for store {node}; add the \
         address, restart those voters one at a time, and repeat the request",
        voters.join(", ")
    )]
    UnlistedNode { node: Id, address: String, voters: Vec<String> },
    #[error("cannot read the --stores of a majority of the voters; each must run, in release 0.3 or later")]
    UnknownConfiguration,
    #[error("store {0} is not a voter")]
    NotVoter(Id),
    #[error("store {0} is unreachable or has not caught up with the log; repeat the request when it has")]
    Lagging(Id),
    #[error("no other voter is responsive")]
    NoSuccessor,
    #[error("without store {0}, no majority of the remaining voters would be reachable and able to write to disk")]
    QuorumAtRisk(Id),
    #[error(
        "store {0} uses this certificate, and no majority of the voters would work without it; rotate the certificate \
         first, and then revoke the old one"
    )]
    CertificateInUse(Id),
    #[error("the change did not complete within the timeout and may still take effect")]
    OutcomeUnknown,
}
