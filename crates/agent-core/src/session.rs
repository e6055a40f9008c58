//! Opens and ends the agent's session, and keeps its lease.

use std::collections::BTreeMap;

use epochwall_lease::{Renewer, RenewerAction, SerialDigest};
use epochwall_protocol::feature_level::{AgentLevel, FEATURE_LEVEL};
use epochwall_protocol::lineage::{Era, Position, get_era};
use epochwall_protocol::messages::{
    AbandonedSession, AgentToRelay, ChainedEffect, EncodedTrue, HostDescription, Report, SessionKey, SessionOffer,
    SessionRequest, SessionSecret, WitnessSet, WitnessView,
};
use epochwall_protocol::timing::SESSION_RETRY_INTERVAL;
use epochwall_protocol::{HistoryId, Revision, Term, Time, compute_digest};
use serde::{Deserialize, Serialize};

use super::fetches::Fetches;
use super::slot_reviews::{Publication, SlotReview};
use super::{Agent, AgentAction, RuleIndex};

/// An older secret is forgotten. If its session is live, it has to expire.
const SECRET_LIMIT: usize = 8;
/// Gates that keep the lease from being renewed are closed once this fraction of it is left.
const CLOSING_LEASE_DIVISOR: u32 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Session {
    pub key: SessionKey,
    encoded_true: EncodedTrue,
    pub renewer: Renewer,
    pub lease_deadline: Time,
    /// The revision of the agent's view.
    pub received: Revision,
    pub era: Era,
    /// As in a [`Position`].
    #[serde(skip)]
    pub term: Term,
    /// No earlier session of the host has received a grant of this revision or a later one.
    #[serde(skip)]
    pub previous_end: Option<Revision>,
    pub report: Option<Report>,
    /// A successor judges every cached flow before its first report.
    #[serde(skip)]
    pub slot_review: Option<SlotReview>,
    /// Effects that have overtaken their predecessor, by its revision.
    #[serde(skip)]
    pub early_effects: BTreeMap<Revision, ChainedEffect>,
}

impl Session {
    pub fn new(key: SessionKey, renewer: Renewer) -> Self {
        Self {
            key,
            encoded_true: EncodedTrue::default(),
            renewer,
            lease_deadline: Time::ZERO,
            received: Revision::ZERO,
            era: 0,
            term: Term::ZERO,
            previous_end: None,
            report: None,
            slot_review: None,
            early_effects: BTreeMap::new(),
        }
    }

    pub fn get_position(&self) -> Position {
        Position { history: self.key.history, era: self.era, revision: self.received, term: self.term }
    }

    /// Late effects of the previous era may stem from lost entries.
    pub fn enter_era(&mut self, era: Era) {
        if std::mem::replace(&mut self.era, era) != era {
            self.early_effects.clear();
            self.term = Term::ZERO;
        }
        self.renewer.set_era(era);
    }

    /// Ignores a term of another history or era.
    pub fn record_term(&mut self, history: HistoryId, term: Term) {
        if (history, get_era(term)) == (self.key.history, self.era) {
            self.term = self.term.max(term);
        }
    }

    pub fn take_next_early_effect(&mut self) -> Option<ChainedEffect> {
        self.early_effects.first_entry().filter(|entry| *entry.key() <= self.received).map(|entry| entry.remove())
    }

    /// Returns the revision that the witnesses require and the view lacks.
    pub fn get_missing_revision(&self) -> Option<Revision> {
        self.renewer.get_required_revision().filter(|&required| required > self.received)
    }

    /// Returns the revision that the witnesses require and only lagging gates prevent, and when those must close so
    /// that the others keep their lease.
    pub fn get_closing_deadline(&self) -> Option<(Revision, Time)> {
        let renewer = &self.renewer;
        let required = renewer.get_required_revision().filter(|&required| required <= self.received)?;
        Some((required, self.lease_deadline.saturating_sub(renewer.get_lease_duration() / CLOSING_LEASE_DIVISOR)))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Secrets {
    /// Oldest first. The last belongs to the current or requested session; no other can forward.
    pub list: Vec<SessionSecret>,
    generated_count: u64,
}

impl Secrets {
    pub fn new(list: Vec<SessionSecret>) -> Self {
        Self { list, generated_count: 0 }
    }

    pub fn get_nonce(&self) -> [u8; 32] {
        compute_digest(self.list.last().expect("an agent always has a current secret"))
    }
}

impl<I: RuleIndex> Agent<I> {
    pub fn get_directory(&self) -> &epochwall_protocol::messages::Directory {
        self.uplinks.get_directory()
    }

    /// Closes every gate, without a handoff, and asks for the session to end so that nothing waits for its lease.
    pub fn shut_down(&mut self, now: Time) {
        self.measure_outage(now);
        self.is_stopping = true;
        self.discard_vms();
        self.request_at = Time::ZERO;
        self.reconcile(now);
    }

    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn are_witnesses_unreachable(&self) -> bool {
        self.get_renewer().is_some_and(Renewer::is_first_set_unreachable)
    }

    pub fn get_session_terms(&self) -> Option<&epochwall_protocol::messages::SessionTerms> {
        self.get_renewer().map(Renewer::get_terms)
    }

    /// Returns the sets at which the session may renew.
    pub fn list_witness_sets(&self) -> impl Iterator<Item = &WitnessSet> {
        self.get_renewer().into_iter().flat_map(Renewer::list_sets)
    }

    /// Returns the host's zone if the session can renew at no other zone's witnesses.
    pub fn get_bound_zone(&self) -> Option<&str> {
        self.get_session_terms()?.zone.as_ref().and(self.config.zone.as_deref())
    }

    pub fn has_lease(&self, now: Time) -> bool {
        now < self.get_lease_deadline()
    }

    pub fn get_lease_deadline(&self) -> Time {
        self.session.as_ref().map_or(Time::ZERO, |session| session.lease_deadline)
    }

    /// Takes the serial number of the agent's certificate, after a start and after each change.
    pub fn set_certificate_serial(&mut self, serial: &str, now: Time) {
        self.serial = Some(SerialDigest::from_serial(serial));
        self.reconcile(now);
    }

    /// Takes a datagram from a witness. Call [`Self::handle_timeout`] once the socket is drained.
    pub fn handle_lease_datagram(&mut self, datagram: &[u8], now: Time) {
        self.measure_outage(now);
        if let Some(Session { renewer, .. }) = &mut self.session {
            renewer.handle_datagram(datagram, now);
        }
        self.perform_renewer_actions();
    }

    /// Applies the first effects of a long update, and reports the progress. The caller can renew the lease before it passes
    /// the rest to [`Self::handle_relay_message`].
    pub fn handle_partial_update(&mut self, effects: Vec<ChainedEffect>, now: Time) {
        self.measure_outage(now);
        let position = self.get_position();
        self.apply_update(effects, now);
        if self.get_position() != position {
            self.uplinks.request_reports();
        }
        self.derive_actions(now);
    }

    /// Returns whether datagrams must be read as they arrive. Otherwise they may wait until the next deadline.
    pub fn needs_prompt_datagrams(&self, now: Time) -> bool {
        self.get_renewer().is_some_and(|renewer| renewer.needs_prompt_replies(now))
    }

    pub(super) fn get_renewer(&self) -> Option<&Renewer> {
        self.session.as_ref().filter(|_| !self.is_stopping).map(|session| &session.renewer)
    }

    pub(super) fn rotate_secret(&mut self) {
        let secrets = &mut self.secrets;
        secrets.generated_count += 1;
        let digest = compute_digest(&[&self.config.random_seed[..], &secrets.generated_count.to_le_bytes()].concat());
        secrets.list.push(*digest.first_chunk().expect("a secret is shorter than a digest"));
        secrets.list.drain(..secrets.list.len().saturating_sub(SECRET_LIMIT));
        self.actions.push_back(AgentAction::StoreSecrets(secrets.list.clone()));
    }

    /// Compares the host's live session, at or after the agent's revision, with the agent's own. Returns whether the state
    /// that came with it is to be applied.
    pub(super) fn adopt_session(&mut self, history: HistoryId, offer: Option<&SessionOffer>) -> bool {
        self.record_store_history(history);
        let offered_key = offer.map(|offer| SessionKey { history, id: offer.terms.session });
        if self.session.as_ref().is_some_and(|session| Some(session.key) != offered_key) {
            self.abandon_session();
        }
        let is_own = |(offer, _): &(&SessionOffer, _)| offer.nonce == self.secrets.get_nonce() && !self.is_stopping;
        let Some((offer, key)) = offer.zip(offered_key).filter(is_own) else { return false };
        self.cache.enter_history(history);
        let create_session = || Session::new(key, Renewer::new(offer.terms.clone(), offer.witnesses.clone()));
        let session = self.session.get_or_insert_with(create_session);
        session.previous_end = offer.previous_end.map(|(id, end)| match self.previous_session {
            Some((key, received)) if key == (SessionKey { history, id }) => received + 1,
            _ => end,
        });
        self.table_loss.iter_mut().for_each(|loss| loss.may_store_lack_guests = offer.may_lack_guests.is_some());
        self.set_witness_view(&offer.witnesses);
        true
    }

    pub(super) fn set_witness_view(&mut self, view: &WitnessView) {
        if let Some(Session { renewer, .. }) = &mut self.session {
            renewer.set_view(view.clone());
            self.uplinks.record_store_addresses(&self.config, renewer.get_view());
            self.actions.push_back(AgentAction::SetWitnesses(view.clone()));
        }
    }

    fn abandon_session(&mut self) {
        self.record_final_view();
        self.replace_session();
    }

    /// The next request proves the session abandoned. It is sent only after the gates have closed.
    pub(super) fn replace_session(&mut self) {
        self.discard_vms();
        self.previous_session = self.session.as_ref().map(|session| (session.key, session.received));
        self.abandoned_session = self.session.take().map(|session| AbandonedSession {
            position: session.get_position(),
            witnesses: session.renewer.get_view().clone(),
        });
        self.request_at = Time::ZERO;
        self.fetches.expire_preparations(&mut self.cache, Time::MAX);
        self.fetches = Fetches::default();
        self.cache.forget_fetches();
        self.rotate_secret();
    }

    /// The gates that the last report describes must already be in an earlier action.
    pub(super) fn renew_lease(&mut self, now: Time) {
        if self.publication == Publication::Unconfirmed {
            return;
        }
        let Some(session) = self.session.as_mut().filter(|_| !self.is_stopping) else { return };
        if let (renewer, Some(report)) = (&mut session.renewer, &session.report) {
            renewer.set_term(session.term);
            self.serial.into_iter().for_each(|serial| renewer.set_serial(serial));
            renewer.set_relay_round_trip(self.uplinks.get_round_trip(now));
            renewer.handle_timeout(report.get_enforced_revision(), now);
            if renewer.needs_relay_contact(session.received) {
                for link in Vec::from_iter(self.uplinks.list_ready_links()) {
                    self.actions.extend(self.uplinks.start_ping(link, now));
                }
            }
        }
        self.perform_renewer_actions();
    }

    pub(super) fn record_relay_contact(&mut self) {
        if let Some(Session { renewer, received, .. }) = &mut self.session {
            renewer.record_relay_contact(*received);
        }
    }

    fn perform_renewer_actions(&mut self) {
        while let Some(session) = &mut self.session
            && let Some(action) = session.renewer.poll_action()
        {
            match action {
                RenewerAction::Send { address, datagram } => {
                    self.actions.push_back(AgentAction::SendToWitness { address, datagram });
                }
                RenewerAction::ExtendLease(deadline) => {
                    session.lease_deadline = deadline;
                    self.actions.push_back(AgentAction::ExtendLease(deadline));
                }
                RenewerAction::RequireRevision(_) => {}
                RenewerAction::SessionBarred => self.abandon_session(),
            }
        }
    }

    /// Returns when the request to open or end the session is next sent.
    pub(super) fn get_request_deadline(&self) -> Option<Time> {
        (self.session.is_some() == self.is_stopping && self.uplinks.list_ready_links().next().is_some())
            .then_some(self.request_at)
    }

    pub(super) fn send_session_request(&mut self, now: Time) {
        if self.get_request_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        self.request_at = now + SESSION_RETRY_INTERVAL;
        let request = match &self.session {
            Some(session) => AgentToRelay::End(session.key),
            None => AgentToRelay::Open(SessionRequest {
                feature_level: AgentLevel::new(FEATURE_LEVEL),
                nonce: self.secrets.get_nonce(),
                abandoned_secrets: self.secrets.list[..self.secrets.list.len() - 1].to_vec(),
                failure_domain: self.config.failure_domain.clone(),
                handoff_address: self.config.handoff_address.clone(),
                description: HostDescription::from_zone(self.config.zone.clone()),
            }),
        };
        let notice = self.abandoned_session.clone().filter(|_| self.session.is_none()).map(AgentToRelay::Abandoned);
        for message in notice.into_iter().chain([request]) {
            self.actions.extend(self.uplinks.list_ready_links().map(|link| AgentAction::Send(link, message.clone())));
        }
    }
}
