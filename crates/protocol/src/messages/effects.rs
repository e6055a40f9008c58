//! What the log means to one host. A store node derives these, and a relay passes them on unchanged.

use std::sync::Arc;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, Reference, RevocationRecord, VmIdentity};
use serde::{Deserialize, Serialize};

use crate::content::{Content, Delta, DependencyId, Edit};
use crate::lineage::{Era, Lineage, decode_era_field, encode_era_field, get_era};
use crate::messages::{FleetPolicies, GrantState, SessionTerms, WitnessView};
use crate::revocations::VersionedRecord;
use crate::{Epoch, HistoryId, Revision, SessionId, Term};

/// Names a session across histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionKey {
    pub history: HistoryId,
    pub id: SessionId,
}

/// Everything that the entry at `revision` changes for a host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Effect {
    pub history: HistoryId,
    pub era: Era,
    pub revision: Revision,
    pub kind: EffectKind,
}

impl Effect {
    /// Returns a notice that the effects of `term`'s era which follow it are from `term` or earlier. It matches no
    /// session's era, so it is never applied as a change.
    pub fn from_term(history: HistoryId, term: Term) -> Self {
        let era = encode_era_field(get_era(term), term);
        Self { history, era, revision: Revision::ZERO, kind: EffectKind::Prepare(Vec::new()) }
    }

    /// Returns the term of a notice from [`Self::from_term`].
    pub fn get_announced_term(&self) -> Option<Term> {
        Some(decode_era_field(self.era).1).filter(|&term| term != Term::ZERO)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EffectKind {
    Rules(RuleChanges),
    /// Replaces the host's whole view, so it needs no earlier effect.
    Host(Box<HostState>),
    Witnesses(WitnessView),
    /// Asks the host to index these bodies, which a later entry will probably put in force. They decide no packet.
    Prepare(Vec<BodyKey>),
}

/// An effect in one host's chain. The host applies it only if `previous <= received < effect.revision`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainedEffect {
    /// The revision of the host's preceding effect, or 0 for [`EffectKind::Host`].
    pub previous: Revision,
    pub effect: Arc<Effect>,
}

/// A dependency is dropped implicitly with the last VM that has it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleChanges {
    pub vms: Vec<(Id, VmView)>,
    pub removed_vms: Vec<Id>,
    /// Set if the list has changed, and with `vms` unless it has neither been set nor has a record.
    pub fleet: Option<FleetPolicies>,
    /// All references of each policy whose references have changed, and of each announced one that is new and has any.
    pub references: Vec<(Id, Vec<Reference>)>,
    /// Each dependency that has changed, or that the host may not have had. The host ignores those that no VM has.
    pub dependencies: Vec<Announcement>,
    /// Set in a whole state, and if the host gets a new grant.
    pub acknowledged_ages: Extension<RevisionAges, { tags::ACKNOWLEDGED_AGES }>,
}

/// Milliseconds, each with a revision through which every change had been acknowledged at least that long ago.
pub type RevisionAges = Vec<(u64, Revision)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostState {
    /// `None` if the host has no live session. The other fields are then empty.
    pub session: Option<SessionOffer>,
    /// Every VM on which the host holds a grant.
    pub rules: RuleChanges,
    /// A host enters another era only through its whole state, and only if this contains its position.
    pub lineage: Lineage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionOffer {
    /// The nonce of the request that opened the session.
    pub nonce: [u8; 32],
    pub terms: SessionTerms,
    pub witnesses: WitnessView,
    /// The host's previous session, and a revision from which on no earlier session has held a new grant.
    pub previous_end: Extension<(SessionId, Revision), { tags::PREVIOUS_SESSION_END }>,
    /// Set while a restore or a recovery is recent enough that a guest which the store does not know can have unexpired flows.
    pub may_lack_guests: Extension<(), { tags::STORE_MAY_LACK_GUESTS }>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmView {
    /// The VM has existed from this revision on.
    pub modified: Revision,
    pub spec_version: Revision,
    pub tenant: Id,
    /// In evaluation order, without the fleet policies and the lists in `identity`.
    pub policies: Vec<Id>,
    /// This many of `policies` are the operator's.
    pub operator_policy_count: usize,
    pub identity: VmIdentity,
    /// In epoch order.
    pub grants: Vec<GrantView>,
    /// Of `policies`. Without it, nothing is known through `spec_version`.
    pub revocations: Extension<RevocationRecord, { tags::VM_RECORD }>,
    /// Of the receiving host's newest grant. Without it, the guest may have connections.
    pub arrival: Extension<Arrival, { tags::VM_ARRIVAL }>,
    /// Only for the host that the VM is placed on. An ordinary [`Arrival::Placement`] has none.
    pub origin: Extension<Box<GuestOrigin>, { tags::GUEST_ORIGIN }>,
}

/// What a host that lacks a guest's table needs to know besides the [`Arrival`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestOrigin {
    /// The guest has been on this host from this revision on, so a later reboot has ended its connections.
    pub since: Revision,
    /// The host that it has come from, and that host's last epoch. The table of that epoch has each of its flows, or a gap.
    pub previous_host: Option<(Id, Epoch)>,
    /// A restore may have lost the guest's move to this host, so even a placement may be of a running guest.
    pub may_be_running: bool,
}

/// How a guest comes to a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    /// From another host.
    Migration,
    /// It stays on the host that it first came to at that epoch and in that way. The host may have missed that.
    Return(Epoch, FirstArrival),
    /// It starts there, and so has no connections.
    Placement,
    /// A placement from before the first session of a restored store. It may have stayed there, and no other host has had a
    /// gate for it since the restore.
    Restore,
    /// An operator has confirmed that it has stayed there since before a restore, whatever other host the backup named.
    Reconciliation,
}

/// An [`Arrival`] other than a return.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstArrival {
    /// Also stands for an unknown one.
    #[default]
    Migration,
    Placement,
    Restore,
    Reconciliation,
}

impl From<FirstArrival> for Arrival {
    fn from(arrival: FirstArrival) -> Self {
        match arrival {
            FirstArrival::Migration => Self::Migration,
            FirstArrival::Placement => Self::Placement,
            FirstArrival::Restore => Self::Restore,
            FirstArrival::Reconciliation => Self::Reconciliation,
        }
    }
}

impl Arrival {
    /// Returns when and how the guest first came to the host whose grant at `epoch` has this arrival.
    pub fn get_first(self, epoch: Epoch) -> (Epoch, FirstArrival) {
        match self {
            Self::Return(first_epoch, first) => (first_epoch, first),
            Self::Migration => (epoch, FirstArrival::Migration),
            Self::Placement => (epoch, FirstArrival::Placement),
            Self::Restore => (epoch, FirstArrival::Restore),
            Self::Reconciliation => (epoch, FirstArrival::Reconciliation),
        }
    }
}

impl VmView {
    /// Yields the operator's list, and then the tenant's for each NIC that has one.
    pub fn iter_policies(&self) -> impl Iterator<Item = &Id> + Clone {
        self.policies.iter().chain(self.identity.iter_nic_policies())
    }

    pub fn find_own_grant(&self, epoch: Epoch) -> Option<&GrantView> {
        self.grants.iter().find(|grant| grant.epoch == epoch && grant.peer.is_none())
    }

    pub fn get_newest_own_grant(&self) -> Option<&GrantView> {
        self.grants.iter().rfind(|grant| grant.peer.is_none())
    }

    /// Returns whether this host is the next to forward.
    pub fn awaits_handoff(&self) -> bool {
        self.find_successor().is_some_and(|grant| grant.peer.is_none())
    }

    /// Lists the other hosts that hold a grant before `epoch`.
    pub fn list_predecessors(&self, epoch: Epoch) -> impl Iterator<Item = &Id> {
        self.grants.iter().filter(move |grant| grant.epoch < epoch).flat_map(|grant| &grant.peer).map(|peer| &peer.host)
    }

    pub fn find_successor(&self) -> Option<&GrantView> {
        self.grants.iter().find(|grant| matches!(grant.state, GrantState::Staged | GrantState::Pending))
    }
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
pub struct Announcement {
    /// Names the dependency and its version.
    pub body: BodyKey,
    pub source: ContentSource,
    /// Set for [`ContentSource::Prepared`], whose body predates it. A host derives the record from an edit.
    pub revocations: Extension<Box<VersionedRecord>, { tags::BODY_RECORD }>,
}

/// The cheapest way for a host to obtain a version. Fetching its body always works too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ContentSource {
    Body,
    Edit(Arc<Edit<Delta>>),
    /// The version has the content of the prepared body with this [`BodyKey::revision`].
    Prepared(Revision),
}

/// Names the content of one version of a dependency, or of one upload for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BodyKey {
    pub id: DependencyId,
    pub revision: Revision,
    /// A keyed digest of the other fields and the history, so that a host can read only what was announced to it.
    pub token: [u8; 16],
}

impl BodyKey {
    /// Returns the key that asks for this body as a delta from that of `base`, an earlier key of the same dependency.
    ///
    /// A delta reveals parts of both bodies, so its token needs both of theirs. To a relay it is a key like any other.
    pub fn derive_delta_key(&self, base: &Self) -> Self {
        Self { token: std::array::from_fn(|index| self.token[index] ^ base.token[index]), ..self.clone() }
    }
}

/// The answer to a fetch. It travels apart from the effects, so that a large policy delays no other change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Body<C = Content> {
    pub key: BodyKey,
    /// The content and its revision, which is later than the key's if that version is no longer retained. `None` if
    /// the store node has neither.
    pub rules: Option<(Revision, C)>,
    /// Of the current version. Without it, nothing is known through the revision of `rules`.
    pub revocations: Extension<VersionedRecord, { tags::BODY_RECORD }>,
}
