//! The messages between a relay and a store node.

use std::sync::Arc;

use epochwall_encoding::{Encoded, Extension, tags};
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use super::{AbandonedSession, BodyKey, Directory, Effect, Report, SessionKey, Supplements};
use crate::lineage::Position;
use crate::messages::SessionRequest;
use crate::{HistoryId, Location, Revision, Term};

/// A relay's number for a host. The relay's process never gives it to another host.
pub type Slot = u32;

/// Whether the relays that answer a store node have room for every host.
pub type HasCapacity = Extension<bool, { tags::STORE_HAS_CAPACITY }>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreToRelay {
    /// `relay_count` is the number of dedicated relays that answer the sender. From feature level 3 it is twice that, plus 1
    /// if the sender hears the dedicated witnesses.
    Ping {
        relay_count: u32,
        has_capacity: HasCapacity,
    },
    Leading {
        history: HistoryId,
        term: Term,
    },
    /// The end of the leader's log. It follows each ping, so that relays can prove the loss of entries without effects.
    Position(Position),
    Deliver(Vec<Delivery>),
    Directory(Arc<Directory>),
    /// `message` is an encoded [`RelayToAgent::Body`](super::RelayToAgent::Body), which all of its readers share.
    Body {
        key: BodyKey,
        is_found: bool,
        message: Encoded,
    },
    /// Every revoked certificate, ahead of the directory that lists it.
    RevokedSerials(Vec<String>),
    /// Becomes [`RelayToAgent::AvoidRelay`](super::RelayToAgent::AvoidRelay) for each of these hosts.
    AvoidRelay {
        address: String,
        slots: Vec<Slot>,
    },
}

/// One effect, for some of a relay's hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub effect: Arc<Effect>,
    /// Each host, with the distance from the effect's revision back to that of its preceding effect.
    pub targets: Vec<(Slot, u64)>,
    /// Further hosts, which get more than `effect`.
    pub supplements: Extension<Supplements, { tags::DELIVERY_SUPPLEMENTS }>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayToStore {
    Pong(Pong),
    /// Answers `Leading`. The relay's next batch attaches the hosts whose primary it is, and the others follow within 1.5 s.
    Hello(Hello),
    Hosts(HostBatch),
    Fetch(BodyKey),
    /// The last position that a leader has stated. Or, to a leader of an earlier history or era, that of a later one.
    Position(Position),
    /// The relay has a link to a store node that has led an earlier history.
    EarlierStore,
}

impl RelayToStore {
    /// Returns whether this answers a ping or an effect, which proves that the link works in both directions.
    pub fn is_answer(&self) -> bool {
        matches!(self, Self::Pong(_)) || matches!(self, Self::Hosts(batch) if !batch.confirmations.is_empty())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pong {
    /// Each other store node in turn, with the `relay_count` of its last ping. A relay of release 0.3 names only those
    /// with a higher one.
    pub other_store: Option<(Id, u32)>,
    /// Of that ping.
    pub has_capacity: HasCapacity,
    /// As in [`Hello`], which only a leader gets.
    pub capacity: Extension<u32, { tags::RELAY_CAPACITY }>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub history: HistoryId,
    pub term: Term,
    pub location: Location,
    /// The number of hosts that the relay accepts as their primary.
    pub capacity: u32,
    /// Each host whose last report to this relay was of a history before `history`, with that history.
    pub former_hosts: Extension<Vec<(Id, HistoryId)>, { tags::FORMER_HOSTS }>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostBatch {
    pub events: Vec<(Slot, HostEvent)>,
    pub confirmations: Vec<Confirmation>,
    /// The effects that their last host on this relay has answered, each with that host's timing.
    pub timings: Vec<(Revision, RelayTiming)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostEvent {
    /// `host` is the id in the agent's certificate.
    Attached {
        host: Id,
        is_primary: bool,
    },
    Detached,
    Open(SessionRequest),
    End(SessionKey),
    Report(Report),
    Abandoned(AbandonedSession),
}

/// These hosts enforce every change through `revision`, and their reports say nothing else that is new.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    pub revision: Revision,
    pub slots: Vec<Slot>,
}

/// Where an effect waited between reaching a relay and being confirmed to the leader, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayTiming {
    /// Until the relay wrote it to the host.
    pub queue_us: u32,
    /// Until the host's report was read.
    pub host_us: u32,
    /// Until the relay passed the report on.
    pub batch_us: u32,
}
