//! The types with which openraft is instantiated.

use std::any::Any;
use std::collections::BTreeSet;
use std::{fmt, io};

use bytes::Bytes;
use epochwall_policy::Id;
use openraft::EntryPayload;
use openraft::type_config::alias;
use openraft::vote::leader_id_std::{CommittedLeaderId, LeaderId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::storage::{EntryReference, Location};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Data,
        R = Output,
        NodeId = RaftId,
        Node = Peer,
        // One leader per term, as in the Raft paper. openraft's default allows several.
        LeaderId = LeaderId<u64, RaftId>,
        Responder<T> = crate::proposals::Responder<T>,
);

/// Identifies one memory of votes and acknowledgements. A node that may have lost that memory takes a new one.
pub(crate) type RaftId = u64;
pub(crate) type Raft = openraft::Raft<Types, crate::machine::MachineAdapter>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = openraft::Membership<RaftId, Peer>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, crate::storage::SnapshotFile>;

/// No node has this id, so a vote for it bars every candidate of that term.
pub(crate) const NO_CANDIDATE: RaftId = 0;

pub(crate) fn generate_raft_id() -> RaftId {
    rand::random_range(NO_CANDIDATE + 1..=RaftId::MAX)
}

pub(crate) fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(CommittedLeaderId::new(term), index)
}

/// A node's name, which is the id in its certificate, and its addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Peer {
    pub name: Id,
    pub address: String,
    /// Empty until the node has first joined.
    pub api_url: String,
}

/// The content of a proposed entry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Data {
    Loaded(Bytes),
    /// Only in an append request: the content follows in a message of its own.
    Detached,
    /// Evicted from the log's cache.
    #[serde(skip)]
    Stored(Location),
    /// Only on its way to the state machine.
    #[serde(skip)]
    Deferred(EntryReference),
}

impl Data {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Loaded(bytes) => bytes.len(),
            Self::Detached => 0,
            Self::Stored(location) => location.get_length(),
            Self::Deferred(reference) => reference.length,
        }
    }

    /// Blocks on the disk if the content is not in memory.
    pub fn load(&self) -> io::Result<Bytes> {
        match self {
            Self::Loaded(bytes) => Ok(bytes.clone()),
            Self::Detached => Err(io::Error::other("the entry's content was not received")),
            Self::Stored(location) => location.read_payload(),
            Self::Deferred(reference) => reference.load(),
        }
    }
}

impl fmt::Display for Data {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.get_length())
    }
}

impl fmt::Debug for Data {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

pub(crate) fn get_data_length(entry: &Entry) -> usize {
    if let EntryPayload::Normal(data) = &entry.payload { data.get_length() } else { 0 }
}

/// An entry's size for compaction. The minimum bounds the entry count, and so the index's memory and the replay time.
pub(crate) fn get_compaction_bytes(entry: &Entry) -> u64 {
    get_data_length(entry).max(1024) as u64
}

/// A state machine's output. It never leaves the process; openraft requires `Sync` and serde all the same.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Output {
    #[serde(skip)]
    pub value: Mutex<Option<Box<dyn Any + Send>>>,
}

/// The voters, with two ids for one name while that node's id is being replaced.
pub(crate) fn list_voters(membership: &Membership) -> impl Iterator<Item = (RaftId, &Peer)> {
    let raft_ids = membership.get_joint_config().iter().flatten();
    raft_ids.filter_map(|raft_id| Some((*raft_id, membership.get_node(raft_id)?)))
}

/// The newest id under which `name` votes.
pub(crate) fn find_voter_id(membership: &Membership, name: &Id) -> Option<RaftId> {
    list_voters(membership).filter(|(_, peer)| peer.name == *name).last().map(|(raft_id, _)| raft_id)
}

pub(crate) fn is_voter(membership: &Membership, raft_id: RaftId) -> bool {
    membership.get_joint_config().iter().any(|voters| voters.contains(&raft_id))
}

pub(crate) fn is_majority(voters: &BTreeSet<RaftId>, is_counted: impl Fn(RaftId) -> bool) -> bool {
    voters.iter().filter(|raft_id| is_counted(**raft_id)).count() > voters.len() / 2
}
