//! Raft's messages over the transport.
//!
//! Replication, heartbeats and snapshots each use their own link to a peer, so none queues behind another.

mod append;
mod client;
mod server;
mod snapshot;

use std::time::Duration;

use anyhow::Context;
use epochwall_transport::{Role, Service};
use openraft::raft::{TransferLeaderRequest, VoteRequest};
use serde::{Deserialize, Serialize};

pub(crate) use self::append::MIN_BYTES_PER_SECOND;
pub(crate) use self::client::{ClientFactory, Connector, ReplicationState, call_peer};
pub(crate) use self::server::serve_link;
use crate::MAX_ENTRY_BYTES;
use crate::admission::VacatedAddresses;
use crate::types::{LogId, Peer, RaftId, Types, Vote};

pub(crate) const RAFT_SERVICE: Service = Service {
    name: "epochwall/raft/2",
    client_roles: &[Role::Store],
    max_client_message_bytes: MAX_ENTRY_BYTES,
    max_server_message_bytes: 1 << 20,
};

/// The services whose links belong to [`Consensus::accept_link`](crate::Consensus::accept_link).
pub const SERVICES: &[Service] = &[RAFT_SERVICE];

/// Limits a connection attempt, and the wait for the reply to a small request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with an `Option<Report>`, which is `None` between different clusters. An empty node has no id yet.
    Report { cluster_id: Option<u64>, sender: Peer },
    /// Asks the leader to bring the membership in line with the sender. Answered with `()` after one step.
    Join { cluster_id: u64, raft_id: RaftId, sender: Peer },
    /// Answered with the `Option<u64>` index that a linearizable read must wait for.
    ReadIndex { cluster_id: u64 },
    /// Closes the link unless the receiver runs under exactly these ids.
    Raft { cluster_id: u64, target: RaftId, request: RaftRequest },
    /// Never answered. The sender waits for the link to close.
    Idle,
    /// Answered with the `u32` [`StateMachine::FEATURE_LEVEL`](crate::StateMachine::FEATURE_LEVEL).
    FeatureLevel,
    /// Answered with a [`Description`].
    Describe,
    /// Answered with those of `serials` that no committed entry through `log_id` revokes.
    CheckRevocations { cluster_id: u64, serials: Vec<String>, log_id: Option<LogId> },
    /// Answered with whether the log has `log_id`, and if so only once that is durable.
    SynchronizeEntry { cluster_id: u64, log_id: LogId },
    /// Answered with `()` once the receiver has no mark of an earlier generation. Only for a node that reports its generation.
    RaiseGeneration { cluster_id: u64, generation: u64 },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Description {
    /// The node's `--stores`, which are constant for a process.
    pub configured_addresses: Vec<String>,
    /// Those of them that a recovery waits for.
    pub awaited_addresses: Vec<String>,
    pub vacated_addresses: VacatedAddresses,
    pub last_applied: Option<LogId>,
    /// The node has a new cluster's directory, and proof that no earlier process has used it.
    pub is_first_start: bool,
    /// Release 0.3 takes `None` for a recovery whose disks proved no entry committed.
    pub unused_log_tail: Option<(u64, u64, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The rest of the link carries append requests.
    OpenAppendStream,
    /// The file follows in chunks.
    Snapshot {
        vote: Vote,
        length: u64,
    },
}

async fn run_with_timeout<T, E: Into<anyhow::Error>>(
    timeout: Duration,
    future: impl Future<Output = Result<T, E>>,
) -> anyhow::Result<T> {
    let outcome = tokio::time::timeout(timeout, future).await;
    outcome.with_context(|| format!("no reply within {timeout:?}"))?.map_err(Into::into)
}
