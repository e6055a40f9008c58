//! Answers renewals and floor table requests, each only after a quorum round that began after it arrived.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;

use super::{Leader, LeaderAction, claim_proposal};
use crate::command::{Command, SessionRequest};
use crate::messages::{LeaderToRelay, Renewal};
use crate::state::State;
use crate::{HostIndex, LinkId, Time};

/// The interval between rounds when no question is waiting.
const IDLE_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A round is abandoned after this long. A leader without a successful round for this long is not in contact.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) enum Question {
    Renewals { batch: u64, renewals: Arc<Vec<Renewal>> },
    Floors { nonce: u64 },
}

#[derive(Clone, Debug)]
pub(super) struct QuorumRounds {
    next_round: u64,
    /// Each question with its arrival time and the first round that can answer it, oldest first.
    questions: VecDeque<(u64, Time, LinkId, Question)>,
    started_at: Option<Time>,
    confirmed_at: Time,
    /// Since this time, the leader has been able to renew leases without interruption.
    in_contact_since: Time,
}

impl QuorumRounds {
    pub fn new(now: Time) -> Self {
        Self { next_round: 0, questions: VecDeque::new(), started_at: None, confirmed_at: now, in_contact_since: now }
    }

    pub fn enqueue(&mut self, link: LinkId, question: Question, now: Time) {
        self.questions.push_back((self.next_round, now, link, question));
    }

    pub fn start(&mut self, now: Time) -> Option<LeaderAction> {
        let has_new_question = self.questions.back().is_some_and(|(round, ..)| *round == self.next_round);
        if !has_new_question && self.started_at.is_some_and(|time| now < time + IDLE_ROUND_INTERVAL) {
            return None;
        }
        // Agents repeat their renewals. There is at most one floor request per relay and generation.
        self.questions.retain(|(_, time, _, question)| {
            now < *time + ROUND_TIMEOUT || matches!(question, Question::Floors { .. })
        });
        self.started_at = Some(now);
        self.next_round += 1;
        Some(LeaderAction::StartQuorumRound(self.next_round - 1))
    }

    /// Returns the time from which silence counts against a host, or `None` while the leader itself is out of contact.
    pub fn get_contact_start(&self, now: Time) -> Option<Time> {
        (now < self.confirmed_at + ROUND_TIMEOUT).then_some(self.in_contact_since)
    }
}

impl Leader {
    /// Call this when quorum round `round` has confirmed this leader's term.
    pub fn handle_quorum_round(&mut self, state: &State, round: u64, now: Time) {
        self.rounds.in_contact_since = self.rounds.get_contact_start(now).unwrap_or(now);
        self.rounds.confirmed_at = now;
        while let Some((_, _, link, question)) = self.rounds.questions.pop_front_if(|(first, ..)| *first <= round) {
            let answer = match question {
                Question::Renewals { batch, renewals } => self.renew_leases(state, batch, &renewals, now),
                Question::Floors { nonce } => LeaderToRelay::Floors(self.build_floor_table(state, nonce)),
            };
            self.send(link, answer);
        }
    }

    fn renew_leases(&mut self, state: &State, batch: u64, renewals: &[Renewal], now: Time) -> LeaderToRelay {
        let (mut refused, mut barred) = (Vec::new(), Vec::new());
        for (position, renewal) in (0..).zip(renewals) {
            if state.get_session_id(renewal.host) != Some(renewal.session) || self.is_replaced(state) {
                refused.push(position);
            } else if self.expiries.contains_key(&renewal.host) {
                barred.push(position);
            } else if self.has_overdue_change(state, renewal.host, now) {
                refused.push(position);
            } else {
                let tracker = &mut self.hosts[renewal.host as usize];
                tracker.renewed_at = now;
                tracker.generation = tracker.generation.max(renewal.generation);
            }
        }
        // A grant makes its agent refuse older sets, so it names a new set only once that can renew, or an agent is at it.
        let generation =
            renewals.iter().map(|renewal| renewal.generation).fold(self.witnesses.ready_generation, u64::max);
        LeaderToRelay::Renewed {
            batch,
            generation: generation.min(state.get_witness_set().generation),
            refused,
            barred,
        }
    }

    /// Returns whether the host has left a change unapplied for a whole lease.
    fn has_overdue_change(&self, state: &State, host: HostIndex, now: Time) -> bool {
        let Some(revision) = self.hosts[host as usize].awaited_revisions.first() else { return false };
        let since = self.acknowledgements.pending[revision].tracked_at.max(self.rounds.in_contact_since);
        let since = since.max(self.directory.relays_behind_at);
        state.get_host(host).session.as_ref().is_some_and(|session| now >= since + session.lease)
    }

    pub(super) fn handle_open(&mut self, state: &State, id: Id, request: SessionRequest, now: Time) {
        if let Some(host) = state.find_host(id.as_str())
            && let Some(live) = &state.get_host(host).session
            && !live.is_abandoned_by(&request)
        {
            if live.nonce != request.nonce {
                self.hosts[host as usize].open_requested_at = Some(now);
            }
            return;
        }
        if self.get_suspension().is_none() && claim_proposal(self.proposed_opens.entry(request.nonce).or_default(), now)
        {
            self.propose(Command::OpenSession { host: id, request });
        }
    }
}
