//! Opens, renews and ends the agent's session.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Agent, AgentAction, RuleIndex};
use crate::command::{SessionRequest, SessionSecret};
use crate::lineage::{Era, Position};
use crate::messages::{AgentToRelay, Cursor, Report, SessionKey};
use crate::{Revision, Time, compute_digest};

/// Scales the link timeouts until a session states the real duration.
const ASSUMED_LEASE: Duration = Duration::from_secs(5);
/// Wider than what a cluster accepts. Within it, no timeout that derives from the lease is zero or overflows.
const LEASE_RANGE: RangeInclusive<Duration> = Duration::from_millis(1)..=Duration::from_secs(u32::MAX as u64);
const RENEWALS_PER_LEASE: u32 = 5;
const PROBES_PER_LEASE: u32 = 20;
/// The interval at which a request to open or end a session is repeated.
const SESSION_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// One in this many renewals also goes through the standby link, which would otherwise fail unnoticed.
const STANDBY_CHECK_PERIOD: u64 = 16;
/// An older secret is forgotten. If its session is live, it has to expire.
const SECRET_LIMIT: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Session {
    pub key: SessionKey,
    pub lease: Duration,
    /// The witness generation of the lease that ends at `deadline`.
    pub generation: Revision,
    pub deadline: Time,
    /// The revision of the agent's view. 0 until the first update.
    pub received: Revision,
    /// The era of the relay that last confirmed `received`. No relay of a log that lacks it serves this session.
    pub era: Era,
    pub cursor: Cursor,
    /// The last report, with the cursor that it acknowledged.
    pub reported: Option<(Cursor, Report)>,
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

    fn get_nonce(&self) -> [u8; 32] {
        compute_digest(self.list.last().expect("an agent always has a current secret"))
    }
}

/// When the next request to open, renew or end the session is sent.
#[derive(Clone, Debug, Default)]
pub(super) struct Schedule {
    pub request_at: Time,
    /// An earlier renewal, which tests the primary link while an open gate waits for a fetch.
    probe_at: Option<Time>,
    is_unanswered: bool,
    request_count: u64,
}

impl Schedule {
    pub fn repeat_unanswered_request(&mut self) {
        if self.is_unanswered {
            self.request_at = Time::ZERO;
        }
    }

    pub fn get_deadline(&self) -> Time {
        self.probe_at.map_or(self.request_at, |probe_at| probe_at.min(self.request_at))
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Closes every gate, without a handoff, and asks for the session to end so that nothing waits for its lease.
    pub fn shut_down(&mut self, now: Time) {
        self.measure_outage(now);
        self.is_stopping = true;
        self.discard_vms();
        self.schedule.request_at = Time::ZERO;
        self.reconcile(now);
    }

    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn has_lease(&self, now: Time) -> bool {
        now < self.get_lease_deadline()
    }

    pub fn get_lease_deadline(&self) -> Time {
        self.session.as_ref().map_or(Time::ZERO, |session| session.deadline)
    }

    pub(super) fn get_lease_duration(&self) -> Duration {
        self.session.as_ref().map_or(ASSUMED_LEASE, |session| session.lease)
    }

    pub(super) fn rotate_secret(&mut self) {
        let secrets = &mut self.secrets;
        secrets.generated_count += 1;
        let digest = compute_digest(&[&self.config.random_seed[..], &secrets.generated_count.to_le_bytes()].concat());
        secrets.list.push(*digest.first_chunk().expect("a secret is shorter than a digest"));
        secrets.list.drain(..secrets.list.len().saturating_sub(SECRET_LIMIT));
        self.actions.push_back(AgentAction::StoreSecrets(secrets.list.clone()));
    }

    /// The next request proves the session abandoned. It is sent only after the gates have closed.
    pub(super) fn abandon_session(&mut self) {
        self.discard_vms();
        self.abandoned_session = self.session.take().map(|session| {
            (Position { history: session.key.history, era: session.era, revision: session.received }, session.lease)
        });
        self.schedule = Schedule::default();
        self.rotate_secret();
    }

    pub(super) fn handle_opened(&mut self, nonce: [u8; 32], key: SessionKey, lease: Duration, generation: Revision) {
        let is_acceptable = self.session.is_none() && !self.is_stopping && LEASE_RANGE.contains(&lease);
        if !is_acceptable || nonce != self.secrets.get_nonce() {
            return;
        }
        let (deadline, cursor) = (Time::ZERO, Cursor::default());
        self.session = Some(Session { key, lease, generation, deadline, received: 0, era: 0, cursor, reported: None });
        self.schedule = Schedule::default();
        self.policies.enter_history(key.history);
        self.subscribe();
    }

    pub(super) fn handle_lease(
        &mut self,
        key: SessionKey,
        sent_at: Time,
        generation: Revision,
        progress: Option<(Cursor, Position)>,
        now: Time,
    ) {
        let Some(session) = self.session.as_mut().filter(|session| session.key == key && !self.is_stopping) else {
            return;
        };
        // This agent cannot have sent a request in the future, and such a lease would outlast every wait for it.
        if sent_at > now {
            return;
        }
        // The generation that the agent reports must cover the whole lease that it holds, so both advance together.
        if generation >= session.generation && sent_at + session.lease > session.deadline {
            (session.generation, session.deadline) = (generation, sent_at + session.lease);
            self.actions.push_back(AgentAction::ExtendLease(session.deadline));
            self.schedule.request_at = sent_at + session.lease / RENEWALS_PER_LEASE;
            self.schedule.is_unanswered = false;
        }
        if let Some((_, position)) = progress.filter(|&(cursor, _)| cursor == session.cursor) {
            session.advance_position(position);
        }
    }

    pub(super) fn handle_new_primary(&mut self) {
        self.subscribe();
        self.schedule.repeat_unanswered_request();
    }

    /// A gate closes after half a lease without its rules, which is as long as ordinary renewals take to detect a dead link.
    pub(super) fn schedule_probe(&mut self, now: Time) {
        let is_waiting = self.policies.has_fetches()
            && self.vms.list_unsettled().any(|(_, vm)| vm.open_epoch.is_some() && vm.versions.get_lag().is_some());
        let probe_at = self.schedule.probe_at.unwrap_or(now + self.get_lease_duration() / PROBES_PER_LEASE);
        self.schedule.probe_at = is_waiting.then_some(probe_at);
    }

    pub(super) fn send_requests(&mut self, now: Time) {
        if now < self.schedule.get_deadline() || !self.uplinks.can_send_requests() {
            return;
        }
        self.schedule.probe_at = None;
        self.schedule.request_at = now + SESSION_RETRY_INTERVAL;
        let request = match &self.session {
            None if self.is_stopping => return,
            None => AgentToRelay::Open(SessionRequest {
                nonce: self.secrets.get_nonce(),
                abandoned_secrets: self.secrets.list[..self.secrets.list.len() - 1].to_vec(),
                failure_domain: self.config.failure_domain.clone(),
                handoff_address: self.config.handoff_address.clone(),
            }),
            Some(session) if self.is_stopping => AgentToRelay::End(session.key),
            Some(session) => {
                self.schedule.request_at = now + session.lease / (2 * RENEWALS_PER_LEASE);
                let generation = session.generation;
                // A renewal's report can wait at the relay, so one that says something new is also sent by itself.
                self.send_report(now);
                let Some((cursor, report)) = self.repeat_report() else { return };
                AgentToRelay::Renew { sent_at: now, generation, cursor, report }
            }
        };
        self.schedule.request_count += 1;
        let is_retry = std::mem::replace(&mut self.schedule.is_unanswered, true);
        let includes_standby = is_retry || self.schedule.request_count.is_multiple_of(STANDBY_CHECK_PERIOD);
        for link in self.uplinks.await_answers(includes_standby, self.get_lease_duration(), now) {
            if let (AgentToRelay::Open(_), Some((position, lease))) = (&request, self.abandoned_session) {
                self.actions.push_back(AgentAction::Send(link, AgentToRelay::Abandoned { position, lease }));
            }
            self.actions.push_back(AgentAction::Send(link, request.clone()));
        }
    }
}

impl Session {
    /// Records that the view also holds at `revision`. Nothing waits for that, so it causes no report of its own.
    fn advance_position(&mut self, Position { era, revision, .. }: Position) {
        if revision <= self.received {
            return;
        }
        if let Some((_, report)) = self.reported.as_mut().filter(|(_, report)| report.applied == self.received) {
            (report.received, report.applied) = (revision, revision);
            report.era = era;
        }
        self.era = era;
        self.received = revision;
    }
}
