//! The wire messages. A change to their encoding needs a new version in the transport's service names.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwall_policy::{Id, RuleSet, VmIdentity};
use serde::{Deserialize, Serialize};

use crate::command::{HandoffResult, SessionRequest};
use crate::lineage::{Era, Lineage, Position};
use crate::state::{GrantState, PolicyEdit};
use crate::{Epoch, HistoryId, HostIndex, Revision, SessionId, Term, Time};

/// Names a session across histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionKey {
    pub history: HistoryId,
    pub id: SessionId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentToRelay {
    Open(SessionRequest),
    Subscribe(Subscription),
    /// Ends any subscription on this link. The relay tells the agent at once if the relay at `primary` fails.
    Standby {
        primary: String,
    },
    Renew {
        sent_at: Time,
        generation: Revision,
        cursor: Cursor,
        report: Report,
    },
    /// Also acknowledges the update at `cursor`.
    Report {
        cursor: Cursor,
        report: Report,
    },
    /// Requests the whole of a policy that an update announced.
    Fetch {
        policy: Id,
    },
    End(SessionKey),
    /// Precedes `Open`, and describes the agent's last session.
    Abandoned {
        position: Position,
        lease: Duration,
    },
}

/// Starts a stream of updates. The agent lists what it has, and receives only what differs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub session: SessionKey,
    /// Grows with each subscription of the session.
    pub number: u64,
    pub era: Era,
    /// The relay sends nothing until it has reached this revision.
    pub revision: Revision,
    /// Each VM with its `modified` revision.
    pub vms: Vec<(Id, Revision)>,
    /// Each policy with its version.
    pub policies: Vec<(Id, Revision)>,
}

/// A position in a stream of updates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    pub subscription: u64,
    pub update_count: u64,
}

/// An agent's whole status. A later report replaces an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub session: SessionKey,
    pub sequence: u64,
    /// The era of the last update or lease that advanced `received`.
    pub era: Era,
    /// Every grant that was revoked by this revision is released, and `statuses` describes this revision.
    pub received: Revision,
    /// No worker forwards, or will forward, under rules older than this revision's.
    pub applied: Revision,
    /// Omits each VM whose only grant is active with an open gate.
    pub statuses: Vec<VmStatus>,
    /// The time for which VMs that had been forwarding were not, summed over VMs and over the life of the agent.
    pub dropped_vm_ms: u64,
}

impl Report {
    /// `epoch` must be that of the host's newest grant on `vm`.
    pub fn shows_open_gate(&self, vm: &Id, epoch: Epoch) -> bool {
        match self.statuses.iter().find(|status| status.vm == *vm) {
            Some(status) => status.epoch == epoch && status.is_open,
            None => self.received >= epoch,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmStatus {
    pub vm: Id,
    /// The host's newest grant.
    pub epoch: Epoch,
    /// The complete rule set is indexed.
    pub is_ready: bool,
    /// The gate is open at `epoch`, under a valid lease.
    pub is_open: bool,
    /// The staged epoch whose host this host has copied the connection table to, over a link that is still open.
    pub contacted_epoch: Option<Epoch>,
    /// A handoff is neither confirmed nor timed out.
    pub is_handing_off: bool,
    /// The handoff that this host has sent, or that it holds for its staged grant.
    pub handoff: Option<HandoffResult>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayToAgent {
    /// The first message on every link, and repeated after a change.
    Directory(Arc<Directory>),
    Opened {
        nonce: [u8; 32],
        session: SessionKey,
        lease: Duration,
        generation: Revision,
    },
    /// The session has ended, or will never be renewed again.
    Ended(SessionKey),
    Update(Update),
    /// `progress` says that the state at that cursor also holds at that position.
    Lease {
        session: SessionKey,
        sent_at: Time,
        generation: Revision,
        progress: Option<(Cursor, Position)>,
    },
    /// A whole policy. It travels apart from the ordered stream, at a version that an update announces.
    Policy {
        history: HistoryId,
        id: Id,
        version: Revision,
        rules: RuleSet,
    },
}

/// The host's state through `revision`, as a difference from the previous update. A policy is dropped implicitly
/// with the last VM that names it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub session: SessionKey,
    pub cursor: Cursor,
    pub era: Era,
    pub revision: Revision,
    pub vms: Vec<(Id, VmView)>,
    pub removed_vms: Vec<Id>,
    pub policies: Vec<PolicyUpdate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmView {
    pub modified: Revision,
    pub spec_version: Revision,
    /// In evaluation order.
    pub policies: Vec<Id>,
    pub identity: VmIdentity,
    /// In epoch order.
    pub grants: Vec<GrantView>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantView {
    pub epoch: Epoch,
    pub state: GrantState,
    /// `None` for the receiving host's own grant.
    pub peer: Option<Peer>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub host: Id,
    pub handoff_address: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyUpdate {
    pub id: Id,
    pub version: Revision,
    /// The edits since the version that was last announced. Empty if the agent must fetch the whole policy.
    pub edits: Vec<Arc<PolicyEdit>>,
}

/// Passes the right to forward from a source that has closed its gate to the holder of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handoff {
    pub history: HistoryId,
    pub vm: Id,
    pub epoch: Epoch,
    /// The target opens only at this version or later.
    pub version: Revision,
}

/// The relays that the leader hears from and that are up to date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// A greater stamp replaces a lesser one.
    pub stamp: (HistoryId, Term, u64),
    pub relays: Vec<DirectoryEntry>,
    pub revoked_serials: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub address: String,
    pub failure_domain: String,
    pub zone: Option<String>,
    /// False for a store node's relay while there are enough dedicated relays.
    pub is_preferred: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayToLeader {
    /// Answers `Leading`, and is repeated when the relay has loaded a replica.
    Hello(Hello),
    Heartbeat {
        batch: u64,
        revision: Option<Revision>,
        subscriber_count: u32,
        renewals: Arc<Vec<Renewal>>,
    },
    Reports(Vec<(HostIndex, Report)>),
    Open {
        host: Id,
        request: SessionRequest,
    },
    End {
        host: HostIndex,
        session: SessionKey,
    },
    /// The witness has not approved these sessions for a whole lease, and never will while its table is of `term`.
    Fenced {
        term: Term,
        sessions: Vec<(HostIndex, SessionId)>,
    },
    /// The witness has a floor table of `term`.
    FloorsLoaded {
        term: Term,
    },
    /// Answers a leader that the relay does not follow with what the relay holds.
    Position(Position),
    /// What a host holds, with the lease duration of its session if that has ended.
    HostPosition {
        host: Id,
        position: Position,
        lease: Duration,
    },
    /// The relay has a link to a store node that has led an earlier history.
    EarlierStore,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The position of the relay's replica, or without one the start of the leader's history.
    pub position: Position,
    /// Random for each relay process.
    pub nonce: u64,
    pub address: String,
    pub failure_domain: String,
    pub zone: Option<String>,
    /// The relay requests the entries after this revision. `None` if it has no replica, or a store node feeds it.
    pub stream_after: Option<Revision>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    pub host: HostIndex,
    pub session: SessionId,
    /// The agent accepts no lease from an older witness generation, and holds none.
    pub generation: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaderToRelay {
    Leading {
        history: HistoryId,
        term: Term,
    },
    /// Committed entries. They travel apart from the other messages, in order.
    Entries {
        history: HistoryId,
        /// The sender's era.
        era: Era,
        first_revision: Revision,
        entries: Vec<Entry>,
    },
    /// The entries after `revision`, which the relay asked for, are no longer kept.
    SnapshotRequired {
        history: HistoryId,
        revision: Revision,
    },
    /// Renews each lease of the batch, apart from those at the listed positions. A barred session must end.
    Renewed {
        batch: u64,
        generation: Revision,
        refused: Vec<u32>,
        barred: Vec<u32>,
    },
    Directory(Arc<Directory>),
    Floors(FloorTable),
    Fence {
        history: HistoryId,
        term: Term,
        sessions: Vec<FencedSession>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub term: Term,
    /// An encoded request, or `None` for one of Raft's own entries.
    pub data: Option<Bytes>,
}

/// For each host, the lowest session id that a witness may approve.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloorTable {
    pub nonce: u64,
    pub history: HistoryId,
    pub term: Term,
    pub generation: Revision,
    pub floors: Vec<SessionId>,
    /// The witness approves nothing for a position that diverges from it.
    pub lineage: Lineage,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FencedSession {
    pub host: HostIndex,
    pub session: SessionId,
    pub lease: Duration,
}

/// Sent by a relay whose leader does not answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessRequest {
    /// The position of the relay, which contains those of the hosts.
    pub position: Position,
    pub generation: Revision,
    pub batch: u64,
    pub renewals: Arc<Vec<Renewal>>,
}

/// Approves each renewal of the batch, apart from those at the listed positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessReply {
    pub generation: Revision,
    pub batch: u64,
    pub refused: Vec<u32>,
}
