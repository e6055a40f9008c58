//! The messages between an agent and a relay, and between two agents.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use epochwall_encoding::{Encoded, Extension, tags};
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use super::{Body, BodyKey, ChainedEffect, DirectoryDelta, SessionKey};
use crate::content::PackedDelta;
use crate::feature_level::AgentLevel;
use crate::lineage::{EraField, Position};
use crate::messages::{DescriptionField, HandoffResult, SessionRequest, WitnessView};
use crate::{Epoch, HistoryId, Revision, Term};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentToRelay {
    /// Offers this link as a route to the host. The leader prefers the primary one.
    Subscribe {
        is_primary: bool,
    },
    Open(SessionRequest),
    End(SessionKey),
    /// Answers each update, and is also sent on every link when anything but `received` has changed.
    Report {
        /// The number of updates that the agent has handled on this link.
        update_count: u64,
        /// `None` without a session.
        report: Option<Report>,
    },
    Fetch(BodyKey),
    /// Answers each body, so that the relay sends the next.
    BodyReceived,
    Ping,
    /// Precedes `Open`.
    Abandoned(AbandonedSession),
    /// Answers a [`RelayToAgent::DirectoryDelta`] that does not lead to the relay's directory.
    FetchDirectory,
}

/// A host's last session. A store learns from it of lost entries, and of witnesses that the source of a restore predates.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AbandonedSession {
    pub position: Position,
    pub witnesses: WitnessView,
}

/// For each of the last two histories, the time since the relay has heard a serving leader of it.
pub type LeaderSilence = Extension<Vec<(HistoryId, Duration)>, { tags::LEADER_SILENCE }>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayToAgent {
    /// Answers [`AgentToRelay::FetchDirectory`]. An agent of release 0.3 gets it in place of each [`Self::DirectoryDelta`].
    Directory(Arc<Directory>),
    Update(Vec<ChainedEffect>),
    Body(Body),
    Pong(LeaderSilence),
    /// The relay with this address has not been answering the leader, so bodies are better fetched from another.
    /// A relay without a leader also answers `Open` with its own address.
    AvoidRelay(String),
    /// Answers a [delta key](BodyKey::derive_delta_key), unless the whole body is hardly larger. Release 0.3 asks for none. The
    /// revision is that of the base.
    Delta(Body<PackedDelta>),
    /// The first message on every link, and repeated after a change.
    DirectoryDelta(DirectoryDelta),
    /// An [`Self::Update`] whose effects each go to at least this many of the relay's hosts. Release 0.3 gets none.
    SharedUpdate(Vec<ChainedEffect>, u32),
}

/// Returns an encoded [`RelayToAgent::Body`] without content.
pub fn encode_refusal(key: &BodyKey) -> Encoded {
    Encoded::new(&RelayToAgent::Body(Body { key: key.clone(), rules: None, revocations: Default::default() }))
}

/// Returns whether `encoded` is a [`RelayToAgent::Delta`], without decoding it.
pub fn is_encoded_delta(encoded: &[u8]) -> bool {
    const DELTA_VARIANT: u8 = 5;
    encoded.first() == Some(&DELTA_VARIANT)
}

/// An agent's status at one instant. What it says of revisions stays true for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub session: SessionKey,
    /// Grows whenever a VM's view, or a field other than `received` and the term, changes.
    pub sequence: u64,
    pub era: EraField,
    /// The agent has applied its effects up to this revision, and released every grant that they revoke.
    pub received: Revision,
    /// Every change up to `received` is enforced, apart from those in these sorted ranges.
    pub lagging: Vec<RangeInclusive<Revision>>,
    /// The revisions of the [preparations](super::EffectKind::Prepare) that are not yet indexed.
    pub preparing: Vec<Revision>,
    /// Omits each VM whose only grant is active with an open gate. Also has each VM outside the view that an earlier
    /// session of this host is known not to have released.
    pub statuses: Vec<VmStatus>,
    /// The time for which VMs that had been forwarding were not, summed over VMs and over the life of the agent.
    pub dropped_vm_ms: DropTimes,
    /// It exceeds that of the session's request after a takeover by a later release.
    pub feature_level: AgentLevel,
    /// Set after a takeover, because the session's request described the predecessor.
    pub description: DescriptionField,
    /// What the host's hypervisor has recently said of its migrations.
    pub migration_outcomes: MigrationOutcomes,
}

/// The most outcomes in one report.
pub const MIGRATION_OUTCOME_LIMIT: usize = 256;

pub type MigrationOutcomes = Extension<Arc<[MigrationOutcome]>, { tags::MIGRATION_OUTCOMES }>;

/// How the hypervisor's part of the migration with the staged `epoch` has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationOutcome {
    pub vm: Id,
    pub epoch: Epoch,
    /// The guest is on the target. Otherwise it will never run there.
    pub has_arrived: bool,
}

/// Why a running VM was not forwarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropCause {
    /// The host had no session.
    NoSession,
    /// The VM's gate was closed, because its rules were not indexed in time.
    LaggingRules,
    /// The lease had ended, and the witnesses required an overdue change.
    OverdueChange,
    /// The lease had ended, and no renewal was answered in time.
    LateRenewal,
}

impl DropCause {
    pub const ALL: [Self; 4] = [Self::NoSession, Self::LaggingRules, Self::OverdueChange, Self::LateRenewal];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::NoSession => "no_session",
            Self::LaggingRules => "lagging_rules",
            Self::OverdueChange => "overdue_change",
            Self::LateRenewal => "late_renewal",
        }
    }
}

/// Milliseconds, in the order of [`DropCause::ALL`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropTimes(pub [u64; DropCause::ALL.len()]);

impl DropTimes {
    pub fn get_total(&self) -> u64 {
        self.0.into_iter().fold(0, u64::saturating_add)
    }
}

impl Report {
    pub fn get_position(&self) -> Position {
        Position::from((self.session.history, self.era, self.received))
    }

    /// Returns the revision through which every change is enforced.
    pub fn get_enforced_revision(&self) -> Revision {
        self.lagging.first().map_or(self.received, |range| self.received.min(range.start().saturating_sub(1)))
    }

    /// `epoch` must be that of the host's newest grant on `vm`.
    pub fn shows_open_gate(&self, vm: &Id, epoch: Epoch) -> bool {
        match self.find_status(vm) {
            Some(status) => status.epoch == epoch && status.is_open,
            None => self.received >= epoch.to_revision(),
        }
    }

    pub fn find_status(&self, vm: &Id) -> Option<&VmStatus> {
        self.statuses.iter().find(|status| status.vm == *vm)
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

/// Passes the right to forward from a source that has closed its gate to the holder of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handoff {
    pub history: HistoryId,
    pub vm: Id,
    pub epoch: Epoch,
    /// The target opens only at this version or later.
    pub version: Revision,
    /// They precede the table's chunks, in a message of their own.
    #[serde(skip)]
    pub caveats: TableCaveats,
}

/// How the connection table that comes with a handoff may differ from the VM's connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableCaveats {
    /// The table lacks entries from the migration with this staged epoch, which the sender awaits for this much longer.
    pub missing_entries: Option<(Epoch, std::time::Duration)>,
    /// The table is a staged copy of the receiver's own, and has never forwarded.
    pub is_outdated: bool,
    /// The missing entries are only those that the receiver had at this epoch, or has released to it.
    pub receiver_epoch: Extension<Epoch, { tags::CAVEAT_RECEIVER_EPOCH }>,
}

/// The relays that agents choose from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// A greater stamp replaces a lesser one.
    pub stamp: (HistoryId, Term, u64),
    pub relays: Vec<DirectoryEntry>,
    /// Sorted.
    pub revoked_serials: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub address: String,
    pub failure_domain: String,
    pub zone: Option<String>,
    /// False for a store node's relay while there is a dedicated one.
    pub is_preferred: bool,
}
