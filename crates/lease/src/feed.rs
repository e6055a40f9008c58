//! The link from a witness to a store node: its messages, and the store's end of it.

use std::sync::Arc;
use std::time::Duration;

use epochwall_encoding::{Extension, tags};
use epochwall_protocol::lineage::{Era, EraField, Position};
use epochwall_protocol::messages::WitnessView;
use epochwall_protocol::{Epoch, HistoryId, HostIndex, Revision, SessionId, Time};
use serde::{Deserialize, Serialize};

use super::datagram::SerialDigest;
use super::slots::MachineId;
use super::table::{Floor, HostTerms, LeaseTable, Settings};
use super::witness::WitnessPhase;

/// Most ages then encode in one byte.
pub(super) const AGE_UNIT: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessToStore {
    /// The first message. It is repeated periodically, and after each update.
    Status(WitnessStatus),
    Answer(FenceAnswer),
    ApprovalAges(ApprovalAges),
    /// The hosts that have stated a long round trip to the witnesses within the last lease.
    RoundTrips(Vec<(HostIndex, Duration)>),
    /// The newest statement of each queried host that has made one in `history`, unless it has expired.
    Serials {
        history: HistoryId,
        statements: Vec<(HostIndex, SerialStatement)>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreToWitness {
    Update(TableUpdate),
    /// Asks for a [`FenceAnswer`] about these hosts.
    Query(Arc<Vec<HostIndex>>),
    Keepalive,
    /// Asks for [`ApprovalAges`].
    QueryApprovalAges,
    /// Asks for [`WitnessToStore::RoundTrips`].
    QueryRoundTrips,
    /// The witness refuses claims below these floors for `duration`. They are not committed, so no fence relies on them.
    TentativeFloors {
        floors: Arc<Vec<(HostIndex, Floor)>>,
        duration: Duration,
    },
    /// Every revoked certificate.
    RevokedSerials(Vec<String>),
    /// Asks for [`WitnessToStore::Serials`] of these hosts.
    QuerySerials(Arc<Vec<HostIndex>>),
    /// Why the leader does not accept this process, or `None` if it does. Only for a witness that states its machine.
    Refusal(Option<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessStatus {
    pub address: String,
    pub failure_domain: String,
    /// Names the process.
    pub nonce: u64,
    /// The history and revision of its table.
    pub table: Option<(HistoryId, Revision)>,
    /// The era or the term of its table.
    pub era: EraField,
    /// The last host in that era whose position the table's lineage lacked.
    pub divergent_claim: Option<(HostIndex, Position)>,
    pub phase: WitnessPhase,
    /// How long approvals from before this process or this history can still last, including the drift margin.
    pub inherited_wait: Duration,
    /// Its record, while the history of its table has not fenced the earlier ones.
    pub earlier_view: Option<Box<WitnessView>>,
    pub machine: Extension<MachineId, { tags::WITNESS_MACHINE }>,
}

impl WitnessStatus {
    pub fn get_position(&self) -> Option<Position> {
        self.table.map(|(history, revision)| Position::from((history, self.era, revision)))
    }
}

/// The committed changes of the lease table after `base`, through `revision`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableUpdate {
    pub(super) history: HistoryId,
    pub(super) era: Era,
    /// `None` for the whole table.
    pub(super) base: Option<Revision>,
    pub(super) revision: Revision,
    pub(super) settings: Option<Arc<Settings>>,
    pub(super) hosts: Vec<(HostIndex, HostTerms)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceAnswer {
    pub history: HistoryId,
    pub hosts: Vec<HostAnswer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostAnswer {
    pub host: HostIndex,
    /// Neither this process nor a successor approves a lower claim any more.
    pub floor: Floor,
    /// The highest claim that the host has made here.
    pub claim: Floor,
    /// How long its approvals, and its predecessors', for the floor's session can still last, including the drift margin.
    pub wait: Duration,
    /// The time since the host's last request, or since the start of the process.
    pub silence: Duration,
}

/// A host's notice of the certificate that it uses. A later one compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SerialStatement {
    pub session: SessionId,
    /// On the agent's clock.
    pub sent_at: Time,
    pub digest: SerialDigest,
}

/// The time since each host's last approval, for status only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalAges {
    pub(super) history: HistoryId,
    /// By host index, in units of [`AGE_UNIT`], rounded up. 0 if this process has never approved the host.
    pub(super) ages: Arc<Vec<u32>>,
    /// The handoffs that hosts have stated recently.
    pub(super) handoffs: Extension<Vec<(HostIndex, Epoch)>, { tags::STATED_HANDOFFS }>,
}

/// Keeps one witness's table current. The table is committed state, so any store node can do that, even a stale one.
#[derive(Clone, Debug, Default)]
pub struct WitnessFeed {
    has_status: bool,
    /// The table that the witness has once it has read everything sent on this link.
    table: Option<(HistoryId, Revision)>,
}

impl WitnessFeed {
    pub fn handle_message(&mut self, table: &LeaseTable, message: &WitnessToStore) -> Option<StoreToWitness> {
        let keepalive = self.record_status(message)?;
        self.poll_update(table).or(Some(keepalive))
    }

    /// Like [`Self::handle_message`], but answers without an update.
    pub fn record_status(&mut self, message: &WitnessToStore) -> Option<StoreToWitness> {
        let WitnessToStore::Status(status) = message else { return None };
        self.has_status = true;
        self.table = self.table.max(status.table);
        Some(StoreToWitness::Keepalive)
    }

    /// Returns the changes that this link has not carried yet.
    pub fn poll_update(&mut self, table: &LeaseTable) -> Option<StoreToWitness> {
        let current = Some((table.get_history(), table.get_revision()));
        if !self.has_status || self.table >= current {
            return None;
        }
        let base = std::mem::replace(&mut self.table, current).filter(|&(history, _)| history == table.get_history());
        Some(StoreToWitness::Update(table.build_update(base.map(|(_, revision)| revision))))
    }
}
