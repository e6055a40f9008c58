//! All that a shard and the leader tell each other. Each direction is reliable and ordered, and may be delayed without limit.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::messages::{Confirmation, Effect, HostBatch, RelayTiming};
use epochwall_protocol::{HostIndex, LinkId, Revision, SessionId, Time};
use epochwall_state::{Change, HostSet};

use super::Partition;
use crate::effect_log::{EntryEffects, RecentEntries};
use crate::host_routes::{RelayHealth, RelayIndex, Route};
use crate::leader::LastHop;

/// Numbers the leaders that one store node has started. A term can have several.
pub type Generation = u64;

/// Only this crate creates and reads these.
#[derive(Clone, Debug)]
pub struct ToShard(pub(crate) ShardCommand);

#[derive(Clone, Debug)]
pub struct ToLeader {
    pub(crate) generation: Generation,
    pub(crate) shard: super::ShardIndex,
    pub(crate) event: ShardEvent,
}

#[derive(Clone, Debug)]
pub(crate) enum ShardCommand {
    /// Replaces all of the shard's state.
    Start(Box<ShardStart>),
    Stop,
    /// Every shard gets every entry.
    Entry(Arc<AppliedEntry>),
    /// Has the shard answer with [`ShardEvent::Confirmed`]. It follows the change's entry, in revision order.
    Track(Revision, Arc<Change>),
    /// The host forwards nothing under state older than this revision.
    Fence(HostIndex, Revision),
    AddRelay(RelayIndex, LinkId),
    RemoveRelay(RelayIndex),
    SetHealth(RelayIndex, RelayHealth),
    Attach {
        host: HostIndex,
        route: Route,
        is_primary: bool,
    },
    Detach {
        host: HostIndex,
        route: Route,
    },
    Report(Receipt),
    Confirmations(Arc<Confirmations>),
    /// Has the shard send a whole state on every route, and resume the host if it has not confirmed that after `timeout`.
    SendState {
        host: HostIndex,
        effect: Arc<Effect>,
        timeout: Duration,
        /// Set for a large state.
        backlog_limit_bytes: Option<usize>,
    },
    /// Answers [`ShardEvent::ChainMissing`] if the host's missing effects are to be sent in parts, up to this many bytes.
    KeepBacklog(HostIndex, usize),
    /// Has the shard resume the host after this time, unless it is current by then.
    RetryAfter(HostIndex, Duration),
    Probe(Box<Probe>),
}

#[derive(Clone, Debug)]
pub(crate) struct ShardStart {
    pub generation: Generation,
    pub partition: Partition,
    pub revision: Revision,
    pub host_count: usize,
    /// The live session and the last effect of each of the partition's hosts.
    pub hosts: Vec<(Option<SessionId>, Revision)>,
    pub entries: RecentEntries,
}

#[derive(Clone, Debug)]
pub(crate) struct AppliedEntry {
    pub revision: Revision,
    pub host_count: usize,
    pub effects: Option<Arc<EntryEffects>>,
    /// The effect log has dropped the entries through this revision.
    pub log_start: Revision,
    /// The hosts whose session opened or ended, each with its live one.
    pub sessions: Vec<(HostIndex, Option<SessionId>)>,
    pub ends_every_chain: bool,
    /// Has the shard answer with [`ShardEvent::Prepared`].
    pub is_preparation: bool,
}

/// What a report of the host's live session, in this lineage, says of its effects.
#[derive(Clone, Debug)]
pub(crate) struct Receipt {
    pub host: HostIndex,
    pub route: Route,
    pub session: SessionId,
    pub received: Revision,
    /// `None` if they are empty, as in nearly all of the reports that a new leader reads.
    pub details: Option<Box<ReceiptDetails>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ReceiptDetails {
    pub lagging: Vec<RangeInclusive<Revision>>,
    pub preparing: Vec<Revision>,
    pub timings: Arc<[(Revision, RelayTiming)]>,
}

/// The part of a relay's batch that the leader need not see.
#[derive(Clone, Debug)]
pub(crate) struct Confirmations {
    pub link: LinkId,
    pub groups: Vec<Confirmation>,
    pub timings: Vec<(Revision, RelayTiming)>,
}

impl ToShard {
    /// Returns the message that [`StoreNode::handle_relay_message`](crate::StoreNode::handle_relay_message) would send every
    /// shard for a `batch` without events. A caller may send it instead, once every earlier message on `link` has been handled
    /// and its actions carried out: an earlier report may prove that the confirmations are of lost entries.
    pub fn from_confirmations(link: LinkId, batch: HostBatch) -> Self {
        debug_assert!(batch.events.is_empty(), "the leader must see the {} events", batch.events.len());
        let confirmations = Confirmations { link, groups: batch.confirmations, timings: batch.timings };
        Self(ShardCommand::Confirmations(Arc::new(confirmations)))
    }
}

/// Asks for [`ShardEvent::LateHosts`]. The answer follows every confirmation that preceded the question.
#[derive(Clone, Debug)]
pub(crate) struct Probe {
    /// These hosts are described even if they are not late. Sorted.
    pub watched_hosts: Vec<HostIndex>,
    /// The answer has this many of the late hosts that lack a change, and as many of the others, or all if there are fewer.
    pub sample_size: usize,
    /// It also has every host that a change has awaited for this long, if `deferral` does not omit that.
    pub sampling_timeout: Duration,
    pub deferral: Option<Deferral>,
    /// See [`get_long_wait`](epochwall_lease::get_long_wait).
    pub long_wait: Duration,
}

/// Omits the late hosts that cannot get a floor soon. Describing a whole fleet, and asking each witness about it, would delay
/// the confirmations until the whole fleet is late for every change.
#[derive(Clone, Debug)]
pub(crate) struct Deferral {
    /// Applies to the waits that began at this time or later.
    pub start: Time,
    /// The hosts that are silent or revoked, whose floors do not depend on that time.
    pub exempt_hosts: Arc<HostSet>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ProbeAnswer {
    /// Sorted.
    pub hosts: Vec<HostProgress>,
    /// The number of hosts that a change has awaited for [`Probe::long_wait`], whether or not they are in `hosts`.
    pub long_wait_count: usize,
    /// The number of hosts beyond the sample that a change has awaited for [`Probe::sampling_timeout`].
    pub unsampled_count: usize,
    /// The earliest start of a wait that its host has ended since the last probe.
    pub served_since: Option<Time>,
}

#[derive(Clone, Debug)]
pub(crate) enum ShardEvent {
    /// The change awaits none of the shard's hosts any more. `last_hop` is `None` if it never did.
    Confirmed {
        revision: Revision,
        last_hop: Option<LastHop>,
        timing: RelayTiming,
    },
    /// The preparation awaits none of the shard's hosts any more.
    Prepared(Revision),
    /// The shard's effect log has no short chain from `received` to the host's last effect.
    ChainMissing {
        host: HostIndex,
        received: Revision,
    },
    /// The host has confirmed a large whole state.
    StateReceived(HostIndex, Revision),
    LateHosts(ProbeAnswer),
}

/// A host with a live session, as of a probe.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HostProgress {
    pub host: HostIndex,
    pub session: SessionId,
    pub received: Revision,
    pub awaited: Option<AwaitedRange>,
}

/// The changes that await one host. Each wait counts from when the shard sent the change.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AwaitedRange {
    pub oldest: Revision,
    pub since: Time,
    /// The newest change that has waited for [`BACKLOG_TIMEOUT`](epochwall_lease::BACKLOG_TIMEOUT).
    pub overdue: Option<Revision>,
    pub newest: Revision,
    /// Since when the oldest change that the host has not received has waited.
    pub unreceived_since: Option<Time>,
}
