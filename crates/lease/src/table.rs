//! The replicated state of leases.

mod slots;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
use epochwall_protocol::lineage::{Continuity, Lineage};
use epochwall_protocol::messages::{Member, Secret, SessionTerms, SetId, SetKind, SetStatus, WitnessSet, WitnessView};
use epochwall_protocol::{HistoryId, HostIndex, Revision, SessionId};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

pub use self::slots::SlotCommand;
use super::datagram::Signer;
use super::feed::TableUpdate;
use super::slots::WitnessSlots;

pub const MIN_LEASE: Duration = Duration::from_millis(100);
pub const MAX_LEASE: Duration = Duration::from_secs(600);
pub const DEFAULT_LEASE: Duration = Duration::from_secs(5);
/// The maximum lease of a cluster that is created with a shorter lease.
const DEFAULT_MAX_LEASE: Duration = Duration::from_secs(5);
/// A restore raises the maximum lease no further, so that a restore of any earlier backup can outlast it.
pub const MAX_RAISED_LEASE: Duration = Duration::from_secs(30);

pub type ClusterSecret = [u8; 32];

/// Returns the id of the set that stands for every witness that the source of the restored `history` does not list.
pub fn get_unlisted_set_id(history: HistoryId) -> SetId {
    Revision(history - 1)
}

/// A session and a revision, ordered in that way: a host's claim, or the lowest claim that witnesses approve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Floor {
    pub session: SessionId,
    pub revision: Revision,
}

impl Floor {
    /// Returns the floor that no claim of `session` meets.
    pub fn from_barred_session(session: SessionId) -> Self {
        Self { session, revision: Revision::MAX }
    }

    pub fn bars_session(self, session: SessionId) -> bool {
        self >= Self::from_barred_session(session)
    }
}

/// No command depends on the term that proposed it, and a stale or repeated one changes nothing that matters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseCommand {
    /// Void if the table has a secret.
    InstallSecret(ClusterSecret),
    /// Void below `MIN_LEASE`, and above the history's maximum lease.
    SetLease(Duration),
    /// An operator states that no majority of the set runs, and that none will before this entry is committed.
    AttestStopped {
        set: SetId,
    },
    RaiseFloors(Vec<(HostIndex, Floor)>),
    /// Gives the host leases of at most `lease`, or ends its probation.
    SetProbation {
        host: HostIndex,
        lease: Option<Duration>,
    },
    /// Void unless `replaces` is the revision of the witness's registration, so that a dead process displaces no live one.
    /// From feature level 4, the leader proposes [`SlotCommand::Register`] instead.
    RegisterWitness {
        id: Id,
        nonce: u64,
        replaces: Option<Revision>,
    },
    /// Replaces the current set of `kind` in the zone of `members`, by none if `members` is empty. Void unless `id` is the table's revision.
    InstallSet {
        id: SetId,
        kind: SetKind,
        members: Vec<Member>,
    },
    RetireSet {
        set: SetId,
    },
    /// Lists dedicated witnesses that a later entry may install, so that a log which lacks that entry still fences them.
    /// Only release 0.3 proposes it.
    AnnounceSet {
        members: Vec<Member>,
    },
    Slots(SlotCommand),
}

/// The committed incarnation of a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Registration {
    pub nonce: u64,
    pub revision: Revision,
}

/// The part of the table that concerns all hosts. Witnesses get it whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Settings {
    pub lease: Duration,
    /// The longest lease that the log has configured in this history.
    longest_lease: Duration,
    /// No entry changes it, so it also bounds the leases that lost entries configured.
    max_lease: Duration,
    /// Sets with a lower id belong to an earlier history.
    first_set_id: SetId,
    /// The secret from which the session keys of this history derive.
    pub lease_secret: Option<Secret>,
    pub sets: Vec<WitnessSet>,
    pub view: WitnessView,
    pub registrations: OrdMap<Id, Registration>,
    pub lineage: Lineage,
    /// The zone of each witness, if the slots have zones. No entry changes it.
    witness_zones: Extension<OrdMap<Id, String>, { tags::WITNESS_ZONES }>,
}

impl Settings {
    /// Returns the longest lease that a member of one of `sets` can have granted.
    pub fn get_longest_lease(&self) -> Duration {
        let is_log_complete = self.lineage.continuity == Continuity::Verified && !self.has_set_of_other_history();
        if is_log_complete { self.longest_lease } else { self.max_lease }
    }

    /// Returns whether every lease of the earlier histories has ended.
    pub fn are_earlier_histories_fenced(&self) -> bool {
        self.lineage.continuity != Continuity::Restored && !self.has_set_of_other_history()
    }

    fn has_set_of_other_history(&self) -> bool {
        self.sets.iter().any(|set| set.id < self.first_set_id)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HostTerms {
    pub floor: Floor,
    pub probation_lease: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTable {
    history: HistoryId,
    revision: Revision,
    secret: Option<Secret>,
    settings: Arc<Settings>,
    settings_revision: Revision,
    /// The terms of each host that ever had any, with the revision of their last change.
    hosts: OrdMap<HostIndex, (Revision, HostTerms)>,
    /// `hosts` by that revision.
    host_changes: OrdSet<(Revision, HostIndex)>,
    probation_hosts: OrdSet<HostIndex>,
    slots: Extension<WitnessSlots, { tags::WITNESS_SLOTS }>,
}

impl LeaseTable {
    /// Returns a table with no secret and no witness set.
    pub fn new(history: HistoryId, lease: Duration) -> Self {
        let settings = Settings {
            lease,
            longest_lease: lease,
            max_lease: lease.max(DEFAULT_MAX_LEASE),
            first_set_id: Revision::ZERO,
            lease_secret: None,
            sets: Vec::new(),
            view: WitnessView::default(),
            registrations: OrdMap::new(),
            lineage: Lineage::default(),
            witness_zones: Extension::NONE,
        };
        Self {
            history,
            revision: Revision::ZERO,
            secret: None,
            settings: Arc::new(settings),
            settings_revision: Revision::ZERO,
            hosts: OrdMap::new(),
            host_changes: OrdSet::new(),
            probation_hosts: OrdSet::new(),
            slots: Extension::NONE,
        }
    }

    /// Converts the state, at `revision`, of a release whose leader and relays renewed. `sets` are by generation.
    pub fn from_version_1(
        history: HistoryId,
        revision: Revision,
        lease: Duration,
        sets: impl IntoIterator<Item = (Revision, Vec<Member>)>,
    ) -> Self {
        let mut table = Self::new(history, lease);
        // A set without members stands for the stopped leader, and takes the place of the empty first generation.
        let members = sets.into_iter().map(|(_, members)| members).filter(|members| !members.is_empty());
        let sets = (0..).zip([Vec::new()].into_iter().chain(members)).map(|(id, members)| {
            let status = if members.is_empty() { SetStatus::Stopped } else { SetStatus::Current };
            WitnessSet { id: Revision(id), kind: SetKind::Inherited, members, status }
        });
        table.edit_settings(revision).sets = sets.collect();
        table
    }

    /// Returns the table of a new history, whose revisions exceed `history`.
    ///
    /// The old store nodes must be stopped. The old dedicated sets must confirm the new history, and the unlisted set
    /// stays until an operator has attested that it is stopped.
    pub fn start_history(&self, history: HistoryId) -> Self {
        let mut table = Self::new(history, self.settings.lease);
        *table.slots = self.slots.as_ref().map(WitnessSlots::start_history);
        let mut sets = self.settings.sets.clone();
        sets.iter_mut().flat_map(|set| &mut set.members).for_each(|member| *member = self.resolve_member(member));
        sets.retain(|set| set.kind != SetKind::Unlisted);
        for set in &mut sets {
            let is_stopped = set.kind != SetKind::Dedicated || set.status == SetStatus::Stopped;
            set.status = if is_stopped { SetStatus::Stopped } else { SetStatus::OtherHistory };
        }
        let status = SetStatus::OtherHistory;
        sets.push(WitnessSet {
            id: get_unlisted_set_id(history),
            kind: SetKind::Unlisted,
            members: Vec::new(),
            status,
        });
        let settings = table.edit_settings(Revision(history));
        settings.max_lease = self.settings.max_lease;
        settings.witness_zones = self.settings.witness_zones.clone();
        settings.first_set_id = Revision(history);
        settings.sets = sets;
        if let Some(secret) = self.secret {
            table.install_secret(Revision(history), secret);
        }
        table
    }

    /// Returns whether the witness view changed, which every live session must then acknowledge.
    pub fn apply(&mut self, revision: Revision, command: &LeaseCommand) -> bool {
        match *command {
            LeaseCommand::InstallSecret(secret) if self.secret.is_none() => {
                self.install_secret(revision, Secret(secret))
            }
            LeaseCommand::SetLease(lease) if (MIN_LEASE..=self.settings.max_lease).contains(&lease) => {
                let settings = self.edit_settings(revision);
                settings.lease = lease;
                settings.longest_lease = settings.longest_lease.max(lease);
            }
            LeaseCommand::AttestStopped { set } => {
                if let Some(index) = self.settings.sets.iter().position(|other| other.id == set) {
                    self.edit_settings(revision).sets[index].status = SetStatus::Stopped;
                }
            }
            LeaseCommand::RaiseFloors(ref floors) => {
                for &(host, floor) in floors {
                    let terms = self.get_terms(host);
                    self.store_terms(revision, host, HostTerms { floor: floor.max(terms.floor), ..terms });
                }
            }
            LeaseCommand::SetProbation { host, lease } => {
                self.store_terms(revision, host, HostTerms { probation_lease: lease, ..self.get_terms(host) });
            }
            LeaseCommand::RegisterWitness { ref id, nonce, replaces }
                if self.settings.registrations.get(id).map(|old| old.revision) == replaces =>
            {
                self.edit_settings(revision).registrations.insert(id.clone(), Registration { nonce, revision });
                self.slots.iter_mut().for_each(|slots| slots.remove_occupant(id));
            }
            LeaseCommand::Slots(ref command) => self.apply_slot_command(revision, command),
            // A witness at revision `id` approves for the set, and fences before this entry did not cover the set.
            // So no floor may lie between the two.
            LeaseCommand::InstallSet { id, kind, ref members } if id == self.revision => {
                let earlier = self.settings.clone();
                let has_same_zone = |set: &WitnessSet| earlier.find_zone(&set.members) == earlier.find_zone(members);
                let sets = &mut self.edit_settings(revision).sets;
                sets.retain(|set| !(set.is_announced() && set.members == *members));
                for set in sets.iter_mut().filter(|set| set.status == SetStatus::Current) {
                    if set.kind == kind && has_same_zone(set) || set.kind == SetKind::Inherited {
                        set.status = SetStatus::Replaced { revision };
                    }
                }
                if !members.is_empty() {
                    sets.push(WitnessSet { id, kind, members: members.clone(), status: SetStatus::Current });
                }
            }
            LeaseCommand::AnnounceSet { ref members } => self.announce_set(revision, members.clone()),
            LeaseCommand::RetireSet { set } => {
                let is_retired = |other: &WitnessSet| other.id == set && other.status != SetStatus::Current;
                if let Some(index) = self.settings.sets.iter().position(is_retired) {
                    self.edit_settings(revision).sets.remove(index);
                }
            }
            LeaseCommand::InstallSecret(_)
            | LeaseCommand::SetLease(_)
            | LeaseCommand::RegisterWitness { .. }
            | LeaseCommand::InstallSet { .. } => {}
        }
        self.settings_revision == revision && self.update_view(revision)
    }

    pub fn set_lineage(&mut self, revision: Revision, lineage: Lineage) {
        self.edit_settings(revision).lineage = lineage;
    }

    /// Call this only before the history's first entry. A restore must not lower the maximum, or raise it beyond
    /// [`Self::get_max_lease_of_any_history`].
    pub fn set_max_lease(&mut self, max_lease: Duration) {
        self.edit_settings(self.revision).max_lease = max_lease;
    }

    /// Records an operator's attestation of a restore. Call this only before the history's first entry.
    pub fn attest_unlisted_set(&mut self) {
        if let Some(set) = self.find_unlisted_set().map(|set| set.id) {
            self.apply(self.revision, &LeaseCommand::AttestStopped { set });
        }
    }

    /// Returns whether a leader of this history has heard from a witness.
    pub fn has_registrations(&self) -> bool {
        !self.settings.registrations.is_empty()
    }

    pub fn has_secret(&self) -> bool {
        self.secret.is_some()
    }

    /// Returns whether a session of an earlier history may still hold a lease. Nothing may be acknowledged meanwhile.
    pub fn has_leases_of_other_history(&self) -> bool {
        self.settings.has_set_of_other_history()
    }

    pub fn find_unlisted_set(&self) -> Option<&WitnessSet> {
        self.settings.sets.iter().find(|set| set.kind == SetKind::Unlisted)
    }

    pub fn get_history(&self) -> HistoryId {
        self.history
    }

    /// Returns the revision of the last command that changed the table.
    pub fn get_revision(&self) -> Revision {
        self.revision
    }

    /// Returns the revision of the last command that changed more than the terms of hosts.
    pub fn get_settings_revision(&self) -> Revision {
        self.settings_revision
    }

    pub fn get_lease(&self) -> Duration {
        self.settings.lease
    }

    /// Returns the longest lease that a listed witness can have granted.
    pub fn get_longest_lease(&self) -> Duration {
        self.settings.get_longest_lease()
    }

    pub fn get_max_lease(&self) -> Duration {
        self.settings.max_lease
    }

    /// Returns the longest lease of this cluster's histories, including those that this table predates.
    pub fn get_max_lease_of_any_history(&self) -> Duration {
        self.settings.max_lease.max(MAX_RAISED_LEASE)
    }

    /// Returns what the agent of a committed session needs to renew, or `None` until a secret is installed.
    pub fn get_session_terms(&self, host: HostIndex, session: SessionId) -> Option<SessionTerms> {
        let key = Signer::new(&self.settings.lease_secret?).derive_session_key(host, session);
        Some(SessionTerms {
            history: self.history,
            host,
            session,
            lease: self.settings.lease,
            key,
            zone: Extension::NONE,
        })
    }

    pub fn get_witness_view(&self) -> WitnessView {
        self.settings.view.clone()
    }

    /// Returns an HMAC of `message` that only store nodes can compute, or `None` until a secret is installed.
    pub fn compute_keyed_digest(&self, purpose: &str, message: &[u8]) -> Option<[u8; 32]> {
        Some(Signer::new(&self.secret?).compute_digest(&[b"store ", purpose.as_bytes(), b"\0", message]))
    }

    pub fn list_sets(&self) -> &[WitnessSet] {
        &self.settings.sets
    }

    pub fn get_floor(&self, host: HostIndex) -> Floor {
        self.get_terms(host).floor
    }

    pub fn is_on_probation(&self, host: HostIndex) -> bool {
        self.probation_hosts.contains(&host)
    }

    pub fn list_probation_hosts(&self) -> impl Iterator<Item = HostIndex> {
        self.probation_hosts.iter().copied()
    }

    pub(super) fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns what changed after revision `base`, or the whole table.
    pub(super) fn build_update(&self, base: Option<Revision>) -> TableUpdate {
        let first_revision = base.map_or(Revision::ZERO, |base| base + 1);
        let hosts = self.host_changes.range((first_revision, 0)..).map(|&(_, host)| (host, self.get_terms(host)));
        TableUpdate {
            history: self.history,
            era: self.settings.lineage.get_era(),
            base,
            revision: self.revision,
            settings: (self.settings_revision >= first_revision).then(|| self.settings.clone()),
            hosts: hosts.collect(),
        }
    }

    /// Lists a set that fences must cover, and that no agent is told of.
    fn announce_set(&mut self, revision: Revision, members: Vec<Member>) {
        // No installed set gets this id, so the announcement's retirement cannot remove one.
        let is_unused = |id: &SetId| self.settings.sets.iter().all(|set| set.id != *id);
        // A log with fewer entries than zones takes the highest ids.
        let mut ids = (0..revision.0).rev().chain((0..i64::MAX.unsigned_abs()).rev()).map(Revision);
        let id = ids.find(is_unused).expect("there are fewer sets than ids");
        let (kind, status) = (SetKind::Dedicated, SetStatus::Replaced { revision: id });
        self.edit_settings(revision).sets.push(WitnessSet { id, kind, members, status });
    }

    fn get_terms(&self, host: HostIndex) -> HostTerms {
        self.hosts.get(&host).map(|&(_, terms)| terms).unwrap_or_default()
    }

    fn store_terms(&mut self, revision: Revision, host: HostIndex, terms: HostTerms) {
        if terms == self.get_terms(host) {
            return;
        }
        if let Some((old_revision, _)) = self.hosts.insert(host, (revision, terms)) {
            self.host_changes.remove(&(old_revision, host));
        }
        self.host_changes.insert((revision, host));
        if terms.probation_lease.is_some() {
            self.probation_hosts.insert(host);
        } else {
            self.probation_hosts.remove(&host);
        }
        self.revision = revision;
    }

    fn edit_settings(&mut self, revision: Revision) -> &mut Settings {
        self.revision = revision;
        self.settings_revision = revision;
        Arc::make_mut(&mut self.settings)
    }

    fn install_secret(&mut self, revision: Revision, secret: Secret) {
        let lease_secret = Signer::new(&secret).compute_digest(&[b"lease ", &self.history.to_le_bytes()]);
        self.secret = Some(secret);
        self.edit_settings(revision).lease_secret = Some(Secret(lease_secret));
    }

    fn update_view(&mut self, revision: Revision) -> bool {
        let live_sets = self.settings.sets.iter().filter(|set| {
            matches!(set.status, SetStatus::Current | SetStatus::Replaced { .. })
                && set.kind != SetKind::Inherited
                && !set.is_announced()
        });
        let (mut sets, replaced_sets): (Vec<_>, _) =
            live_sets.cloned().partition(|set| set.status == SetStatus::Current);
        sets.sort_by_key(|set| set.kind);
        let Settings { ref view, max_lease, .. } = *self.settings;
        let is_changed = sets != *view.sets || replaced_sets != *view.replaced_sets;
        if is_changed {
            let (sets, replaced_sets) = (sets.into(), replaced_sets.into());
            self.edit_settings(revision).view = WitnessView { revision, sets, replaced_sets, max_lease };
        }
        is_changed
    }
}
