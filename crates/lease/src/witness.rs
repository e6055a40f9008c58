//! Approves renewals at or above each host's floor, and tells the leader how long its approvals can last.
//!
//! Its state is in memory only. Once it is registered it needs no store to go on approving.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_encoding::Extension;
use epochwall_protocol::lineage::{Continuity, Position, encode_era_field};
use epochwall_protocol::messages::{Member, SetId, SetKind, SetStatus, WitnessView};
use epochwall_protocol::{HistoryId, HostIndex, Revision, Time, add_drift_margin};
use serde::{Deserialize, Serialize};

use super::datagram::{Datagram, Notice, Request, Signer, Verdict};
use super::feed::{
    AGE_UNIT, ApprovalAges, FenceAnswer, HostAnswer, SerialStatement, StoreToWitness, TableUpdate, WitnessStatus,
    WitnessToStore,
};
use super::slots::MachineId;
use super::stated_handoffs::StatedHandoffs;
use super::table::{Floor, HostTerms, Settings};
use super::timing::{LEADER_SILENCE_TIMEOUT, MIN_PROVISIONAL_LEASE, PROVISIONAL_LEASE_DIVISOR, ROUND_TRIPS_PER_LEASE};
use epochwall_protocol::messages::MemberTag;

/// Bounds the memory that a host index can claim.
const HOST_LIMIT: usize = 1 << 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessPhase {
    /// No store node has sent a table.
    Starting,
    /// The table names no process of this witness, or an earlier one, which was registered at `replaces`.
    Registering { replaces: Option<Revision> },
    /// The table names this process, so it has every floor that a predecessor confirmed.
    Active,
    /// Another process has registered under this id.
    Superseded,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WitnessCounters {
    pub approved: u64,
    pub refused: u64,
    /// Datagrams that were malformed, unauthentic, repeated or not for this witness.
    pub ignored: u64,
}

/// A statement of a certificate or a handoff expires after this many leases. A host repeats it sooner at the witnesses that it
/// still asks.
const STATEMENT_LEASES: u32 = 3;

#[derive(Clone, Copy, Debug, Default)]
struct HostRecord {
    terms: HostTerms,
    /// The claim and the send time of the newest request.
    newest_request: (Floor, Time),
    heard_at: Time,
    approved_at: Option<Time>,
    /// When the approvals for the session of the newest request have surely ended.
    approvals_end_at: Time,
    /// The last tentative floor, and when it ends.
    tentative_floor: (Floor, Time),
    /// The newest statement of the certificate, and when it expires.
    serial: Option<(SerialStatement, Time)>,
}

impl HostRecord {
    /// A tentative floor that has ended refuses nothing, but still makes the leases of a host that has met it provisional.
    fn choose_floor(&self, claim: Floor, now: Time) -> Floor {
        let (floor, end_at) = self.tentative_floor;
        if now < end_at || claim >= floor { floor.max(self.terms.floor) } else { self.terms.floor }
    }
}

#[derive(Clone, Debug)]
struct Table {
    history: HistoryId,
    revision: Revision,
    settings: Arc<Settings>,
    signer: Option<Signer>,
}

#[derive(Clone, Debug)]
pub struct Witness {
    /// The last view that covered every set that can grant a lease. A store node passes it to its next process.
    pub record: Option<WitnessView>,
    member: Member,
    tag: MemberTag,
    machine: MachineId,
    nonce: u64,
    refusal: Option<String>,
    started_at: Time,
    /// When the approvals of a predecessor, or of an earlier history, have surely ended.
    inherited_end_at: Time,
    phase: WitnessPhase,
    /// It has been registered in a verified log. Until then, it may lack floors that the store has lost.
    has_every_floor: bool,
    /// When a leader last asked for anything.
    queried_at: Option<Time>,
    table: Option<Table>,
    hosts: Vec<HostRecord>,
    /// The round trip that each distant host has stated, and until when it counts.
    round_trips: BTreeMap<HostIndex, (Duration, Time)>,
    handoffs: StatedHandoffs,
    divergent_claim: Option<(HostIndex, Position)>,
    counters: WitnessCounters,
}

impl Witness {
    /// `nonce` is random. At `now`, this process must already own the member's address and `machine`.
    pub fn new(member: Member, machine: MachineId, nonce: u64, now: Time) -> Self {
        Self {
            record: None,
            tag: member.compute_tag(),
            member,
            machine,
            nonce,
            refusal: None,
            started_at: now,
            inherited_end_at: now,
            phase: WitnessPhase::Starting,
            has_every_floor: false,
            queried_at: None,
            table: None,
            hosts: Vec::new(),
            round_trips: BTreeMap::new(),
            handoffs: StatedHandoffs::default(),
            divergent_claim: None,
            counters: WitnessCounters::default(),
        }
    }

    /// Returns the reply to an agent's datagram. `now` must have been read after the datagram arrived.
    pub fn handle_datagram(&mut self, datagram: &[u8], now: Time) -> Option<Datagram> {
        let reply = self.judge_request(datagram, now);
        self.counters.ignored += u64::from(reply.is_none());
        reply.flatten()
    }

    /// Returns the reply for the link that carried `message`.
    pub fn handle_message(&mut self, message: &StoreToWitness, now: Time) -> Option<WitnessToStore> {
        if matches!(message, StoreToWitness::Query(_) | StoreToWitness::QueryApprovalAges) {
            self.queried_at = Some(now);
        }
        match message {
            StoreToWitness::Update(update) => {
                self.apply_update(update, now);
                Some(WitnessToStore::Status(self.get_status(now)))
            }
            StoreToWitness::Query(hosts) => {
                let history = self.get_active_table()?.history;
                let hosts = hosts.iter().map(|&host| self.build_answer(host, now)).collect();
                Some(WitnessToStore::Answer(FenceAnswer { history, hosts }))
            }
            StoreToWitness::QueryApprovalAges => {
                let history = self.get_active_table()?.history;
                let get_age =
                    |time| (now.saturating_sub(time).as_millis() / AGE_UNIT.as_millis() + 1).saturating_as::<u32>();
                let ages = self.hosts.iter().map(|record| record.approved_at.map_or(0, get_age)).collect();
                self.handoffs.remove_expired(now);
                let handoffs = Vec::from_iter(self.handoffs.iter_handoffs());
                let handoffs = (!handoffs.is_empty()).then_some(handoffs).map(Extension::new).unwrap_or_default();
                Some(WitnessToStore::ApprovalAges(ApprovalAges { history, ages: Arc::new(ages), handoffs }))
            }
            StoreToWitness::QueryRoundTrips => {
                self.round_trips.retain(|_, (_, end_at)| now < *end_at);
                let round_trips = Vec::from_iter(self.round_trips.iter().map(|(&host, &(time, _))| (host, time)));
                (!round_trips.is_empty()).then_some(WitnessToStore::RoundTrips(round_trips))
            }
            StoreToWitness::QuerySerials(hosts) => {
                let history = self.get_active_table()?.history;
                let find_statement = |&host: &HostIndex| {
                    let (statement, expires_at) = self.hosts.get(host as usize)?.serial?;
                    (now < expires_at).then_some((host, statement))
                };
                let statements = Vec::from_iter(hosts.iter().filter_map(find_statement));
                (!statements.is_empty()).then_some(WitnessToStore::Serials { history, statements })
            }
            StoreToWitness::TentativeFloors { floors, duration } => {
                for &(host, floor) in floors.iter() {
                    self.get_record_mut(host)?.tentative_floor = (floor, now.saturating_add(*duration));
                }
                None
            }
            StoreToWitness::Refusal(reason) => {
                self.refusal.clone_from(reason);
                None
            }
            StoreToWitness::Keepalive | StoreToWitness::RevokedSerials(_) => None,
        }
    }

    pub fn get_status(&self, now: Time) -> WitnessStatus {
        let is_record_needed = self.table.as_ref().is_some_and(|table| !table.settings.are_earlier_histories_fenced());
        let position = self.table.as_ref().map(Table::get_position);
        WitnessStatus {
            address: self.member.address.clone(),
            failure_domain: self.member.failure_domain.clone(),
            nonce: self.nonce,
            table: self.table.as_ref().map(|table| (table.history, table.revision)),
            era: position.map_or(0, |position| encode_era_field(position.era, position.term)),
            divergent_claim: self.divergent_claim,
            phase: self.phase,
            inherited_wait: self.inherited_end_at.saturating_sub(now),
            earlier_view: self.record.clone().filter(|_| is_record_needed).map(Box::new),
            machine: Extension::new(self.machine),
        }
    }

    pub fn get_phase(&self) -> WitnessPhase {
        self.phase
    }

    /// Returns why the last leader did not accept this process.
    pub fn get_refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    pub fn get_counters(&self) -> WitnessCounters {
        self.counters
    }

    /// Returns whether agents may be renewing here.
    pub fn is_member(&self) -> bool {
        let mut sets = self.get_active_table().into_iter().flat_map(|table| &table.settings.sets);
        sets.any(|set| set.members.contains(&self.member))
    }

    /// Returns the addresses of the store voters that the table names.
    pub fn list_store_addresses(&self) -> impl Iterator<Item = &str> {
        let sets = self.table.iter().flat_map(|table| &table.settings.sets);
        let sets = sets.filter(|set| set.kind == SetKind::Store && set.status == SetStatus::Current);
        sets.flat_map(|set| &set.members).map(|member| member.address.as_str())
    }

    fn get_active_table(&self) -> Option<&Table> {
        self.table.as_ref().filter(|_| self.phase == WitnessPhase::Active)
    }

    /// Returns `None` for a datagram that is ignored, and otherwise its reply if it has one.
    fn judge_request(&mut self, datagram: &[u8], now: Time) -> Option<Option<Datagram>> {
        let (request, None) = Datagram::parse(datagram)? else { return None };
        let Request { history, era, term, host, claim, set, member, sent_at, contact_revision, notice } = request;
        let table = self.get_active_table()?;
        // The highest revision would meet a bar.
        if claim.revision == Revision::MAX
            || member != self.tag
            || history != table.history
            || !table.may_approve_for(set)
        {
            return None;
        }
        let signer = Signer::new(&table.signer.as_ref()?.derive_session_key(host, claim.session));
        if !signer.verify_datagram(datagram) {
            return None;
        }
        let position = Position { history, era, revision: claim.revision.max(claim.session.to_revision()), term };
        if !table.settings.lineage.permits_lease(history, position) {
            self.divergent_claim = Some((host, position));
            return None;
        }
        // A host whose lease has never lapsed meets every floor on which an earlier era has acknowledged a change.
        let is_extension = !self.has_every_floor;
        if is_extension && table.settings.lineage.continuity != Continuity::Recovered {
            return None;
        }
        let lease = table.settings.lease;
        let has_leader = self.queried_at.is_some_and(|time| now < time + LEADER_SILENCE_TIMEOUT);
        let provisional_lease = (lease / PROVISIONAL_LEASE_DIVISOR).max(MIN_PROVISIONAL_LEASE);
        let stated_round_trip = self.round_trips.get(&host).filter(|(_, end_at)| now < *end_at);
        // A distant host could not renew a shorter lease in time.
        let minimum_lease = stated_round_trip.map_or(Duration::ZERO, |(time, _)| *time * ROUND_TRIPS_PER_LEASE);
        let record = self.get_record_mut(host)?;
        let statement_end_at = now + minimum_lease.max(lease) * STATEMENT_LEASES;
        if let Some(Notice::Serial(digest)) = notice {
            let statement = SerialStatement { session: claim.session, sent_at, digest };
            if record.serial.is_none_or(|(newest, _)| statement > newest) {
                record.serial = Some((statement, statement_end_at));
            }
            return Some(None);
        }
        // A replay must not make a host seem alive, or prolong the wait for it.
        // A notice can be overtaken by the request that is sent with it.
        let is_overtaken_notice = notice.is_some() && (claim, sent_at) == record.newest_request;
        if (claim, sent_at) <= record.newest_request && !is_overtaken_notice {
            return None;
        }
        if let Some(Notice::Handoff(epoch)) = notice {
            self.handoffs.record_handoff(host, epoch, statement_end_at);
            return Some(None);
        }
        if let Some(Notice::RoundTrip(round_trip)) = notice {
            self.round_trips.insert(host, (round_trip.min(lease / ROUND_TRIPS_PER_LEASE), now + lease));
            return Some(None);
        }
        // Only a committed session has a key, so the host's earlier sessions have ended.
        if claim.session > record.newest_request.0.session {
            record.approvals_end_at = Time::ZERO;
        }
        record.newest_request = (claim, sent_at);
        record.heard_at = now;
        let floor = record.choose_floor(claim, now);
        let verdict = if claim < floor {
            self.counters.refused += 1;
            Verdict::Refused { floor }
        } else {
            let minimum_lease = minimum_lease.min(lease);
            let mut lease = record.terms.probation_lease.map_or(lease, |short_lease| short_lease.min(lease));
            let floor_revision = if floor.session == claim.session { floor.revision } else { Revision::ZERO };
            // A late host that has not reached a relay since would delay the next change by a further lease.
            if contact_revision < floor_revision && has_leader {
                lease = lease.min(provisional_lease);
            }
            let lease = lease.max(minimum_lease);
            record.approvals_end_at = record.approvals_end_at.max(now + add_drift_margin(lease));
            record.approved_at = Some(now);
            self.counters.approved += 1;
            Verdict::Approved { lease, floor_revision, is_extension }
        };
        Some(Some(signer.sign_datagram(&request, Some(verdict))))
    }

    fn build_answer(&self, host: HostIndex, now: Time) -> HostAnswer {
        let record = self.hosts.get(host as usize).copied().unwrap_or_default();
        let (claim, _) = record.newest_request;
        let floor = record.terms.floor;
        let approvals_end_at = if claim.session < floor.session { Time::ZERO } else { record.approvals_end_at };
        let end_at = approvals_end_at.max(self.inherited_end_at);
        // A host that holds a longer lease than the present one is not due to renew yet.
        let lease = self.table.as_ref().map_or(Duration::MAX, |table| add_drift_margin(table.settings.lease));
        let silent_since = record.heard_at.max(self.started_at).max(end_at.saturating_sub(lease));
        HostAnswer { host, floor, claim, wait: end_at.saturating_sub(now), silence: now.saturating_sub(silent_since) }
    }

    fn apply_update(&mut self, update: &TableUpdate, now: Time) {
        let &TableUpdate { history, era, base, revision, .. } = update;
        let held = self.table.as_ref().map(|table| (table.history, table.revision));
        let same_history = self.table.as_ref().filter(|table| table.history == history);
        if held >= Some((history, revision)) || base > same_history.map(|table| table.revision) {
            return;
        }
        let Some(settings) = update.settings.as_ref().or(same_history.map(|table| &table.settings)).cloned() else {
            return;
        };
        // A table with lost entries stays as it is, and proves the loss. A late update with lost entries is dropped.
        let is_divergent = |table: &Table| settings.lineage.is_divergent(history, table.get_position());
        if settings.lineage.get_era() != era || same_history.is_some_and(is_divergent) {
            return;
        }
        if same_history.is_none_or(|table| table.get_position().era != era) {
            self.divergent_claim = None;
        }
        if same_history.is_none() {
            if held.is_some() {
                self.started_at = now;
            }
            let ends = std::mem::take(&mut self.hosts).into_iter().map(|record| record.approvals_end_at);
            self.inherited_end_at = ends.fold(self.inherited_end_at, Time::max);
            self.phase = WitnessPhase::Starting;
            self.has_every_floor = false;
        }
        for &(host, terms) in &update.hosts {
            if let Some(record) = self.get_record_mut(host) {
                record.terms = terms;
            }
        }
        if settings.are_earlier_histories_fenced() {
            self.record = Some(settings.view.clone());
        }
        self.update_phase(&settings);
        self.has_every_floor |=
            self.phase == WitnessPhase::Active && settings.lineage.continuity == Continuity::Verified;
        let signer = settings.create_signer(settings.find_witness_zone(&self.member.id));
        self.table = Some(Table { history, revision, settings, signer });
    }

    fn update_phase(&mut self, settings: &Settings) {
        let registration = settings.registrations.get(&self.member.id);
        let is_registered = registration.is_some_and(|registration| registration.nonce == self.nonce);
        // A recovery discards the registration of a provisional machine, which then registers again.
        if matches!(self.phase, WitnessPhase::Active | WitnessPhase::Superseded) && registration.is_some() {
            self.phase = if is_registered { self.phase } else { WitnessPhase::Superseded };
            return;
        }
        // The predecessor may have approved every host just before this process started.
        self.inherited_end_at =
            self.inherited_end_at.max(self.started_at + add_drift_margin(settings.get_longest_lease()));
        self.phase = match is_registered {
            true => WitnessPhase::Active,
            false => WitnessPhase::Registering { replaces: registration.map(|registration| registration.revision) },
        };
    }

    fn get_record_mut(&mut self, host: HostIndex) -> Option<&mut HostRecord> {
        let index = host as usize;
        if (self.hosts.len()..HOST_LIMIT).contains(&index) {
            self.hosts.resize(index + 1, HostRecord::default());
        }
        self.hosts.get_mut(index)
    }
}

impl Table {
    fn get_position(&self) -> Position {
        let lineage = &self.settings.lineage;
        Position { history: self.history, era: lineage.get_era(), revision: self.revision, term: lineage.get_term() }
    }

    /// Fences from before a set's installation did not cover it, so its members need the table at its id or later.
    fn may_approve_for(&self, set: SetId) -> bool {
        self.revision == set
            || self.settings.sets.iter().any(|other| other.id == set && other.status != SetStatus::Stopped)
    }
}
