//! Batches renewals for the leader, and for the witnesses while the leader does not answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;

use super::{Relay, RelayAction};
use crate::messages::{RelayToAgent, RelayToLeader, Renewal, SessionKey, WitnessReply, WitnessRequest};
use crate::{LinkId, Revision, Time};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// The witnesses are asked once the leader has answered no heartbeat for this long.
const LEADER_TIMEOUT: Duration = Duration::from_millis(300);
/// An unanswered batch is dropped after this long. Its agents have repeated their renewals by then.
const BATCH_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) struct LeaseBatches {
    /// The next batch: each link's latest renewal, with the time at which its agent sent it.
    next: BTreeMap<LinkId, (Time, Renewal)>,
    next_id: u64,
    unanswered: VecDeque<Batch>,
    heartbeat_at: Time,
    leader_answered_at: Time,
}

#[derive(Clone, Debug)]
struct Batch {
    id: u64,
    created_at: Time,
    renewals: Arc<Vec<Renewal>>,
    /// The link and send time of each renewal.
    requesters: Vec<(LinkId, Time)>,
    /// For each generation that was asked, the witnesses that have answered and the approvals of each renewal.
    tallies: BTreeMap<Revision, (Vec<Id>, Vec<usize>)>,
}

impl LeaseBatches {
    pub fn new(now: Time) -> Self {
        let (next, unanswered) = Default::default();
        Self { next, next_id: 0, unanswered, heartbeat_at: now, leader_answered_at: now }
    }

    pub fn enqueue(&mut self, link: LinkId, sent_at: Time, renewal: Renewal) {
        self.next.insert(link, (sent_at, renewal));
    }

    pub fn clear(&mut self) {
        self.next.clear();
        self.unanswered.clear();
    }
}

impl Relay {
    pub(super) fn send_heartbeat(&mut self, now: Time) {
        let leases = &mut self.leases;
        if now < leases.heartbeat_at {
            return;
        }
        leases.heartbeat_at = now + HEARTBEAT_INTERVAL;
        while leases.unanswered.pop_front_if(|batch| now >= batch.created_at + BATCH_LIFETIME).is_some() {}
        let entries = std::mem::take(&mut leases.next).into_iter();
        let (requesters, renewals) = entries.map(|(link, (sent_at, renewal))| ((link, sent_at), renewal)).unzip();
        let (id, renewals) = (leases.next_id, Arc::<Vec<_>>::new(renewals));
        leases.next_id += 1;
        if !renewals.is_empty() {
            let (renewals, tallies) = (renewals.clone(), BTreeMap::new());
            leases.unanswered.push_back(Batch { id, created_at: now, renewals, requesters, tallies });
        }
        self.send_batch(id, renewals);
        self.report_earlier_stores();
        self.fanout.release_all_reports();
    }

    /// Sends a new leader the batches that its predecessor left unanswered.
    pub(super) fn repeat_lease_batches(&mut self) {
        let batches: Vec<_> = self.leases.unanswered.iter().map(|batch| (batch.id, batch.renewals.clone())).collect();
        batches.into_iter().for_each(|(id, renewals)| self.send_batch(id, renewals));
    }

    fn send_batch(&mut self, batch: u64, renewals: Arc<Vec<Renewal>>) {
        let (revision, subscriber_count) = (self.get_revision(), self.count_subscribers() as u32);
        self.send_to_leader(RelayToLeader::Heartbeat { batch, revision, subscriber_count, renewals });
    }

    /// The leader's refusal is final: asking the witnesses would only delay the session's expiry.
    pub(super) fn handle_renewed(&mut self, id: u64, generation: Revision, refused: &[u32], barred: &[u32], now: Time) {
        self.leases.leader_answered_at = now;
        let position = self.leases.unanswered.iter().position(|batch| batch.id == id);
        let Some(batch) = position.and_then(|position| self.leases.unanswered.remove(position)) else { return };
        for (position, (renewal, &requester)) in (0..).zip(batch.renewals.iter().zip(&batch.requesters)) {
            if barred.binary_search(&position).is_ok() {
                let session = SessionKey { history: self.uplink.history, id: renewal.session };
                self.send_to_agent(requester.0, RelayToAgent::Ended(session));
            } else if refused.binary_search(&position).is_err() {
                self.grant_lease(requester, renewal, generation);
            }
        }
    }

    pub(super) fn ask_witnesses(&mut self, now: Time) {
        let Some(state) = self.state.as_ref().filter(|_| now >= self.leases.leader_answered_at + LEADER_TIMEOUT) else {
            return;
        };
        for batch in self.leases.unanswered.iter_mut().filter(|batch| batch.tallies.is_empty()) {
            // The newest set may not have received its floor tables, so the sets that it replaces are asked too.
            for set in &state.witness_sets {
                let (generation, renewals) = (set.generation, batch.renewals.clone());
                batch.tallies.insert(generation, (Vec::new(), vec![0; renewals.len()]));
                let request = WitnessRequest { position: state.get_position(), generation, batch: batch.id, renewals };
                let members = set.members.iter().cloned();
                self.actions.extend(members.map(|member| RelayAction::AskWitness(member, request.clone())));
            }
        }
    }

    /// `witness` is the id in the certificate of the relay that answered.
    pub fn handle_witness_reply(&mut self, witness: &Id, reply: &WitnessReply) {
        let mut sets = self.state.iter().flat_map(|state| &state.witness_sets);
        let Some(set) = sets.find(|set| set.generation == reply.generation) else { return };
        let Some(batch) = self.leases.unanswered.iter_mut().find(|batch| batch.id == reply.batch) else { return };
        let Some((answered, approval_counts)) = batch.tallies.get_mut(&reply.generation) else { return };
        if answered.contains(witness) || set.members.iter().all(|member| member.id != *witness) {
            return;
        }
        answered.push(witness.clone());
        let mut grants = Vec::new();
        for (position, count) in approval_counts.iter_mut().enumerate() {
            if reply.refused.binary_search(&(position as u32)).is_err() {
                *count += 1;
                if set.is_majority(*count) && !set.is_majority(*count - 1) {
                    grants.push((batch.requesters[position], batch.renewals[position]));
                }
            }
        }
        grants.into_iter().for_each(|(requester, renewal)| self.grant_lease(requester, &renewal, reply.generation));
    }

    fn grant_lease(&mut self, (link, sent_at): (LinkId, Time), renewal: &Renewal, generation: Revision) {
        let Some(state) = self.state.as_ref().filter(|_| self.agents.contains_key(&link)) else { return };
        let session = SessionKey { history: state.history, id: renewal.session };
        let progress = self.fanout.get_current_cursor(renewal.host, link).map(|cursor| (cursor, state.get_position()));
        self.send_to_agent(link, RelayToAgent::Lease { session, sent_at, generation, progress });
        self.send_directory(link);
    }
}
