//! Renews one session's lease at the witnesses.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::lineage::Era;
use epochwall_protocol::messages::{SessionTerms, SetId, SetKind, WitnessSet, WitnessView};
use epochwall_protocol::{Epoch, Revision, Term, Time, compute_digest};
use serde::{Deserialize, Serialize};

use super::datagram::{Datagram, Notice, Request, SerialDigest, Signer, Verdict};
use super::round_trip::RoundTripMeter;
use super::table::Floor;
use super::timing::{MAX_RENEWAL_TIMEOUT, MIN_RENEWAL_TIMEOUT, REPLY_READ_DELAY};
use epochwall_protocol::messages::MemberTag;

const RENEWALS_PER_LEASE: u32 = 3;
/// The first two attempts of a renewal time out after this fraction of a lease, and later ones after twice that.
const TIMEOUTS_PER_LEASE: u32 = 16;
/// One in this many renewals also goes to the members that have failed to answer.
const PROBE_PERIOD: u64 = 4;
/// A changed certificate is stated until this many renewals are granted, in case a datagram is lost.
const SERIAL_REPEAT_COUNT: u64 = 3;
/// One in this many later renewals states it too, for witnesses that have started since.
const SERIAL_PERIOD: u64 = 8;
/// Replies to this many of the latest attempts count.
const ATTEMPT_LIMIT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RenewerAction {
    Send {
        address: Arc<str>,
        datagram: Datagram,
    },
    ExtendLease(Time),
    /// The lease is not renewed until the host enforces this revision.
    RequireRevision(Revision),
    /// The session is never renewed again.
    SessionBarred,
}

/// One member of one set.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Target {
    tag: MemberTag,
    address: Arc<str>,
    /// It has been asked, and has not replied since.
    is_awaited: bool,
    /// It has let an attempt time out, and has not replied since.
    is_suspect: bool,
    /// When the latest request that it has answered was sent.
    #[serde(skip)]
    answered_request_at: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TargetSet {
    id: SetId,
    majority: usize,
    /// Rotated by the host's index, which spreads the fleet over the members.
    targets: Vec<Target>,
}

impl TargetSet {
    fn is_responsive(&self) -> bool {
        self.targets.iter().filter(|target| !target.is_suspect).count() >= self.majority
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Attempt {
    sent_at: Time,
    approvals: Vec<(SetId, MemberTag, Duration)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewer {
    terms: SessionTerms,
    view: WitnessView,
    sets: Vec<TargetSet>,
    deadline: Time,
    /// The duration of the latest grant.
    lease: Duration,
    /// The attempts since the latest granted one, oldest first.
    attempts: VecDeque<Attempt>,
    next_attempt_at: Time,
    #[serde(skip)]
    read_at: Option<Time>,
    #[serde(skip)]
    round_trip: RoundTripMeter,
    #[serde(skip)]
    relay_round_trip: Option<Duration>,
    /// The host's certificate, and `grant_count` when that was set.
    #[serde(skip)]
    serial: Option<(SerialDigest, u64)>,
    #[serde(skip)]
    handoff_epochs: Vec<Epoch>,
    grant_count: u64,
    /// The revision in the latest request.
    claimed: Revision,
    era: Era,
    #[serde(skip)]
    term: Term,
    /// The highest floor that a witness has stated.
    floor: Floor,
    /// The revision that the host had received when a relay last answered it.
    contact_revision: Revision,
    #[serde(skip)]
    actions: VecDeque<RenewerAction>,
}

impl Renewer {
    /// `view` is from at or after the session's opening.
    pub fn new(terms: SessionTerms, view: WitnessView) -> Self {
        let mut renewer = Self {
            lease: terms.lease,
            terms,
            view: WitnessView::default(),
            sets: Vec::new(),
            deadline: Time::ZERO,
            attempts: VecDeque::new(),
            next_attempt_at: Time::ZERO,
            read_at: None,
            round_trip: RoundTripMeter::default(),
            relay_round_trip: None,
            serial: None,
            handoff_epochs: Vec::new(),
            grant_count: 0,
            claimed: Revision::ZERO,
            era: 0,
            term: Term::ZERO,
            floor: Floor::default(),
            contact_revision: Revision::ZERO,
            actions: VecDeque::new(),
        };
        renewer.set_view(view);
        renewer
    }

    /// Must be called before the host claims or reports `view.revision`. An older view is ignored.
    pub fn set_view(&mut self, view: WitnessView) {
        if view.revision <= self.view.revision {
            return;
        }
        let old_sets = std::mem::take(&mut self.sets);
        for set in view.sets.iter().filter(|set| is_bound_to_set(&self.terms, set)) {
            let mut targets: Vec<_> = (set.members.iter())
                .map(|member| Target {
                    tag: member.compute_tag(),
                    address: member.address.as_str().into(),
                    is_awaited: false,
                    is_suspect: false,
                    answered_request_at: Time::ZERO,
                })
                .collect();
            targets.rotate_left((self.terms.host as usize).checked_rem(set.members.len()).unwrap_or(0));
            let old_set = old_sets.iter().find(|old_set| old_set.id == set.id).cloned();
            self.sets.push(old_set.unwrap_or(TargetSet { id: set.id, majority: set.get_majority(), targets }));
        }
        self.view = view;
        // In the steady state the schedule stays, or the whole fleet would renew at once.
        if old_sets.is_empty() || self.attempts.len() > 1 {
            self.next_attempt_at = Time::ZERO;
        }
    }

    /// Must be called before the host claims a revision of `era`.
    pub fn set_era(&mut self, era: Era) {
        self.era = era;
    }

    /// Must be called before the host claims a revision of `term`.
    pub fn set_term(&mut self, term: Term) {
        self.term = term;
    }

    /// Sets the round trip to the nearest relay. Requests state it if it exceeds the round trip to the witnesses.
    pub fn set_relay_round_trip(&mut self, round_trip: Option<Duration>) {
        if self.relay_round_trip.is_none() && round_trip.is_some() {
            self.next_attempt_at = Time::ZERO;
        }
        self.relay_round_trip = round_trip;
    }

    /// Sets the certificate that the host uses. The leader fences the host if that is revoked, so a change is stated at once.
    pub fn set_serial(&mut self, serial: SerialDigest) {
        if self.serial.is_none_or(|(known, _)| known != serial)
            && self.serial.replace((serial, self.grant_count)).is_some()
        {
            self.next_attempt_at = Time::ZERO;
        }
    }

    /// Sets the staged epochs whose handoff the host holds. Each renewal states them, so that no source gets their VMs back.
    pub fn set_handoff_epochs(&mut self, epochs: Vec<Epoch>) {
        self.handoff_epochs = epochs;
    }

    /// Sends the requests that are due. Call it at the next deadline, and whenever `enforced_revision` rises.
    ///
    /// From now on, no packet of this session may pass under state older than `enforced_revision`.
    pub fn handle_timeout(&mut self, enforced_revision: Revision, now: Time) {
        self.round_trip.record_activity(self.get_next_deadline(), now);
        self.read_at.take_if(|time| now >= *time);
        self.round_trip.record_poll(now);
        let meets_floor = self.get_required_revision().is_some_and(|required| enforced_revision >= required);
        if self.is_barred() || now < self.next_attempt_at && !meets_floor {
            return;
        }
        if !meets_floor {
            let targets = self.sets.iter_mut().flat_map(|set| &mut set.targets);
            targets.for_each(|target| target.is_suspect |= target.is_awaited);
        }
        self.claimed = self.claimed.max(enforced_revision);
        self.send_requests(now);
        if self.attempts.len() == ATTEMPT_LIMIT {
            self.attempts.pop_front();
        }
        self.attempts.push_back(Attempt { sent_at: now, approvals: Vec::new() });
        let factor = match self.attempts.len() {
            ..=2 => 1,
            3..=8 => 2,
            _ => 4,
        };
        let timeout = (self.lease / TIMEOUTS_PER_LEASE * factor).clamp(MIN_RENEWAL_TIMEOUT, MAX_RENEWAL_TIMEOUT);
        self.next_attempt_at = now + timeout;
        self.read_at = Some(now + REPLY_READ_DELAY).filter(|_| !self.needs_prompt_replies(now));
    }

    /// `now` must have been read after the datagram arrived.
    pub fn handle_datagram(&mut self, datagram: &[u8], now: Time) {
        self.round_trip.record_activity(self.get_next_deadline(), now);
        let Some((request, Some(verdict))) = Datagram::parse(datagram) else { return };
        // The key is this session's own, so an authentic reply is to one of its requests.
        if self.is_barred() || !create_signer(&self.terms, &self.view, request.set).verify_datagram(datagram) {
            return;
        }
        let Some(set) = self.sets.iter_mut().find(|set| set.id == request.set) else { return };
        let Some(target) = set.targets.iter_mut().find(|target| target.tag == request.member) else { return };
        target.is_awaited = false;
        target.is_suspect = false;
        target.answered_request_at = target.answered_request_at.max(request.sent_at);
        let majority = set.majority;
        let reply_count = set.targets.iter().filter(|target| target.answered_request_at >= request.sent_at).count();
        match verdict {
            // A change is acknowledged without a host only once its lease has ended.
            Verdict::Approved { is_extension: true, .. } if now >= self.deadline => {}
            Verdict::Approved { lease, floor_revision, .. } => {
                self.floor = self.floor.max(Floor { revision: floor_revision, ..request.claim });
                self.handle_approval(&request, lease, majority);
            }
            Verdict::Refused { floor } if floor > self.floor => {
                self.floor = floor;
                if self.is_barred() {
                    self.actions.push_back(RenewerAction::SessionBarred);
                } else if let Some(revision) = self.get_required_revision() {
                    self.actions.push_back(RenewerAction::RequireRevision(revision));
                    // The host may have reached the floor since it sent the request.
                    self.next_attempt_at = Time::ZERO;
                }
            }
            Verdict::Refused { .. } => {}
        }
        // The witnesses learn at once that the host has become distant, before it counts as stalling.
        // A renewal takes as long as the reply that completes a majority.
        if reply_count >= majority && self.round_trip.record_reply(request.sent_at, now) {
            self.next_attempt_at = Time::ZERO;
        }
    }

    /// Returns whether leases are provisional until [`Self::record_relay_contact`] is called with `received`.
    pub fn needs_relay_contact(&self, received: Revision) -> bool {
        self.contact_revision < self.floor.revision && self.floor.revision <= received
    }

    /// Records that a relay has answered the host, which had received its changes through `received`.
    pub fn record_relay_contact(&mut self, received: Revision) {
        // A full lease replaces the provisional one at once.
        if self.needs_relay_contact(self.claimed) {
            self.next_attempt_at = Time::ZERO;
        }
        self.contact_revision = received;
    }

    pub fn poll_action(&mut self) -> Option<RenewerAction> {
        self.actions.pop_front()
    }

    pub fn get_next_deadline(&self) -> Time {
        if self.is_barred() {
            Time::MAX
        } else {
            self.read_at.map_or(self.next_attempt_at, |time| time.min(self.next_attempt_at))
        }
    }

    /// Returns false while replies can wait for the next deadline, which spares a wake-up for each.
    pub fn needs_prompt_replies(&self, now: Time) -> bool {
        let is_urgent =
            |attempt: &Attempt| self.deadline < now + self.lease / 3 || self.round_trip.is_reply_late(attempt.sent_at);
        !self.is_barred() && (self.attempts.len() > 1 || self.attempts.front().is_some_and(is_urgent))
    }

    pub fn get_lease_deadline(&self) -> Time {
        self.deadline
    }

    /// Returns the duration of the latest grant: the cluster's lease, or the shorter one of probation.
    pub fn get_lease_duration(&self) -> Duration {
        self.lease
    }

    /// Returns the revision of a floor that no request has met yet.
    pub fn get_required_revision(&self) -> Option<Revision> {
        (self.floor > self.get_claim() && !self.is_barred()).then_some(self.floor.revision)
    }

    pub fn get_terms(&self) -> &SessionTerms {
        &self.terms
    }

    pub fn get_view(&self) -> &WitnessView {
        &self.view
    }

    /// Returns the sets at which the session may renew.
    pub fn list_sets(&self) -> impl Iterator<Item = &WitnessSet> {
        self.view.sets.iter().filter(|set| is_bound_to_set(&self.terms, set))
    }

    /// Returns whether a majority of the set that is asked first has let a request time out, and not replied since.
    pub fn is_first_set_unreachable(&self) -> bool {
        self.sets.first().is_some_and(|set| !set.is_responsive())
    }

    fn is_barred(&self) -> bool {
        self.floor.bars_session(self.terms.session)
    }

    fn get_claim(&self) -> Floor {
        Floor { session: self.terms.session, revision: self.claimed }
    }

    /// Asks a bare majority of the first set that has a responsive one. Each retry asks more members.
    fn send_requests(&mut self, now: Time) {
        // More members would not help against a floor.
        let is_refused = self.get_required_revision().is_some() && self.sets.iter().any(TargetSet::is_responsive);
        let retry_count = if is_refused { 0 } else { self.attempts.len() };
        let is_probe = (self.grant_count + u64::from(self.terms.host)).is_multiple_of(PROBE_PERIOD);
        let (claim, era, term, contact_revision) = (self.get_claim(), self.era, self.term, self.contact_revision);
        let SessionTerms { history, host, .. } = self.terms;
        let round_trip = self.round_trip.get_stated_round_trip().max(self.relay_round_trip);
        let serial = self.choose_stated_serial();
        for set in &mut self.sets {
            let signer = create_signer(&self.terms, &self.view, set.id);
            let is_responsive = set.is_responsive();
            let mut quota = if is_responsive { set.majority } else { 0 };
            for target in &mut set.targets {
                let is_chosen = quota > 0 && !target.is_suspect;
                quota -= usize::from(is_chosen);
                // While a set lacks a responsive majority, a probe has to find a whole one.
                let is_probed = is_probe && (target.is_suspect || !is_responsive);
                if is_chosen || is_probed || retry_count > 0 {
                    target.is_awaited = true;
                    let request = Request {
                        history,
                        era,
                        term,
                        host,
                        claim,
                        set: set.id,
                        member: target.tag,
                        sent_at: now,
                        contact_revision,
                        notice: None,
                    };
                    let notices = round_trip.map(Notice::RoundTrip).into_iter().chain(serial.map(Notice::Serial));
                    // These can be many, so they follow the request, which a full socket buffer must not lose.
                    let handoffs = self.handoff_epochs.iter().map(|&epoch| Some(Notice::Handoff(epoch)));
                    for notice in notices.map(Some).chain([None]).chain(handoffs) {
                        let datagram = signer.sign_datagram(&Request { notice, ..request }, None);
                        self.actions.push_back(RenewerAction::Send { address: target.address.clone(), datagram });
                    }
                }
            }
            if is_responsive && retry_count < 2 {
                return;
            }
        }
    }

    /// A floor may stem from an outdated record of the certificate, so a refused host states it too.
    fn choose_stated_serial(&self) -> Option<SerialDigest> {
        let (serial, first_grant_count) = self.serial?;
        let grant_count = self.grant_count - first_grant_count;
        let is_due = grant_count < SERIAL_REPEAT_COUNT || grant_count.is_multiple_of(SERIAL_PERIOD);
        (is_due || self.get_required_revision().is_some()).then_some(serial)
    }

    fn handle_approval(&mut self, request: &Request, lease: Duration, majority: usize) {
        let &Request { set, member, sent_at, .. } = request;
        let Some(index) = self.attempts.iter().rposition(|attempt| attempt.sent_at == sent_at) else { return };
        let approvals = &mut self.attempts[index].approvals;
        if !approvals.iter().any(|&(other_set, other, _)| (other_set, other) == (set, member)) {
            approvals.push((set, member, lease));
        }
        let leases = approvals.iter().filter(|&&(other_set, ..)| other_set == set).map(|&(.., lease)| lease);
        if leases.clone().count() < majority {
            return;
        }
        self.lease = leases.fold(lease, Duration::min);
        self.attempts.drain(..=index);
        self.grant_count += 1;
        self.read_at = None;
        self.next_attempt_at = sent_at + self.choose_interval();
        if sent_at + self.lease > self.deadline {
            self.deadline = sent_at + self.lease;
            self.actions.push_back(RenewerAction::ExtendLease(self.deadline));
        }
    }

    /// Returns 90 to 100% of the renewal interval, so that hosts that start or recover together drift apart. The first
    /// interval spreads them at once.
    fn choose_interval(&self) -> Duration {
        let seed = [self.terms.host.into(), self.terms.session.0, self.grant_count].map(u64::to_le_bytes);
        let random = u32::from(compute_digest(seed.as_flattened())[0]);
        let interval = self.lease / RENEWALS_PER_LEASE;
        interval - interval * random / if self.grant_count == 1 { 256 } else { 2560 }
    }
}

/// The view also lists the sets of other zones, as the host's record for a restored store.
fn is_bound_to_set(terms: &SessionTerms, set: &WitnessSet) -> bool {
    let zone = terms.zone.as_ref().filter(|_| set.kind == SetKind::Dedicated);
    zone.is_none_or(|zone| set.members.iter().all(|member| zone.witnesses.contains(&member.id)))
}

fn create_signer(terms: &SessionTerms, view: &WitnessView, id: SetId) -> Signer {
    let is_dedicated = || view.sets.iter().any(|set| set.id == id && set.kind == SetKind::Dedicated);
    Signer::new(terms.zone.as_ref().filter(|_| is_dedicated()).map_or(&terms.key, |zone| &zone.key))
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::SessionId;

    use epochwall_protocol::messages::{Member, SetKind};

    use super::*;
    use crate::{LeaseCommand, LeaseTable};

    const LEASE: Duration = Duration::from_secs(2);
    const SESSION: u64 = 1;

    #[test]
    fn one_near_witness_does_not_hide_the_round_trip_to_a_majority() {
        let (mut table, delay) = (LeaseTable::new(1, LEASE), Duration::from_millis(200));
        let create_member =
            |id: &str| Member { id: id.parse().unwrap(), address: id.to_owned(), failure_domain: id.to_owned() };
        let members = Vec::from(["near", "far-0", "far-1"].map(create_member));
        let registrations = members.iter().map(|member| LeaseCommand::RegisterWitness {
            id: member.id.clone(),
            nonce: 1,
            replaces: None,
        });
        let installation = LeaseCommand::InstallSet { id: Revision(4), kind: SetKind::Store, members: members.clone() };
        for command in [LeaseCommand::InstallSecret([1; 32])].into_iter().chain(registrations).chain([installation]) {
            table.apply(table.get_revision() + 1, &command);
        }
        let terms = table.get_session_terms(0, SessionId(SESSION)).unwrap();
        let signer = Signer::new(&terms.key);
        let mut renewer = Renewer::new(terms, table.get_witness_view());
        let (mut replies, mut stated_round_trip) = (Vec::<(Time, Datagram)>::new(), None);
        for now in (1..5_000).map(Time::from_millis) {
            replies
                .extract_if(.., |(time, _)| now >= *time)
                .for_each(|(_, reply)| renewer.handle_datagram(&reply, now));
            renewer.handle_timeout(Revision(SESSION), now);
            while let Some(action) = renewer.poll_action() {
                let RenewerAction::Send { address, datagram } = action else { continue };
                let (request, _) = Datagram::parse(&datagram).unwrap();
                if let Some(Notice::RoundTrip(round_trip)) = request.notice {
                    stated_round_trip.get_or_insert(round_trip);
                }
                let verdict = Verdict::Approved { lease: LEASE, floor_revision: Revision::ZERO, is_extension: false };
                let arrival = if &*address == "near" { now } else { now + delay };
                replies.push((arrival, signer.sign_datagram(&Request { notice: None, ..request }, Some(verdict))));
            }
        }
        assert_eq!(stated_round_trip, Some(delay));
    }
}
