//! Chooses the witness set, supplies its members with floor tables, and retires old sets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_policy::Id;

use super::renewals::Question;
use super::{Leader, claim_proposal};
use crate::command::Command;
use crate::state::{State, Witness};
use crate::{HostIndex, Revision, Time};

/// A witness that has been silent for this long is replaced.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(10);
/// The interval between evaluations of the witness set.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(200);
const SET_SIZES: [usize; 2] = [5, 3];

#[derive(Clone, Debug, Default)]
pub(super) struct WitnessTracker {
    /// When each member of the current set was first found missing.
    missing_since: BTreeMap<Id, Time>,
    evaluated_at: Option<Time>,
    /// The current generation at the last evaluation.
    evaluated_generation: Revision,
    /// The one before that. Its floor tables and its log entry have had an interval to reach the relays.
    pub ready_generation: Revision,
    proposed_at: Option<Time>,
}

impl Leader {
    pub(super) fn update_witnesses(&mut self, state: &State, now: Time) {
        self.request_floor_tables(state, now);
        let is_due = self.witnesses.evaluated_at.is_none_or(|time| now >= time + EVALUATION_INTERVAL);
        if !is_due || self.get_suspension().is_some() || !self.can_judge_relays(now) {
            return;
        }
        self.witnesses.evaluated_at = Some(now);
        self.witnesses.ready_generation =
            std::mem::replace(&mut self.witnesses.evaluated_generation, state.get_witness_set().generation);
        if let Some(command) = self.plan_installation(state, now).or_else(|| self.plan_retirement(state))
            && claim_proposal(&mut self.witnesses.proposed_at, now)
        {
            self.propose(command);
        }
    }

    /// Members of old sets need a table of this term too, or they would not answer a fence.
    fn request_floor_tables(&mut self, state: &State, now: Time) {
        let generation = Some(state.get_witness_set().generation);
        for (&link, relay) in self.relays.iter_mut().filter(|(_, relay)| relay.floors_generation != generation) {
            let Some(hello) = &relay.hello else { continue };
            relay.floors_generation = generation;
            if state.witness_sets.iter().flat_map(|set| &set.members).any(|member| member.id == relay.id) {
                self.rounds.enqueue(link, Question::Floors { nonce: hello.nonce }, now);
            }
        }
    }

    fn plan_installation(&mut self, state: &State, now: Time) -> Option<Command> {
        let mut candidates: BTreeMap<Id, Witness> = BTreeMap::new();
        for relay in self.relays.values().filter(|relay| !relay.is_store && self.directory.is_responsive(relay, now)) {
            let Some(hello) = &relay.hello else { continue };
            let (address, failure_domain) = (hello.address.clone(), hello.failure_domain.clone());
            candidates.insert(relay.id.clone(), Witness { id: relay.id.clone(), address, failure_domain });
        }
        let current = state.get_witness_set();
        let is_missing = |member: &&Witness| candidates.get(&member.id) != Some(*member);
        let missing_since = &mut self.witnesses.missing_since;
        *missing_since = (current.members.iter().filter(is_missing))
            .map(|member| (member.id.clone(), missing_since.get(&member.id).copied().unwrap_or(now)))
            .collect();
        let is_retained =
            |member: &&Witness| missing_since.get(&member.id).is_none_or(|&t| now < t + REPLACEMENT_DELAY);
        let retained: Vec<_> = current.members.iter().filter(is_retained).cloned().collect();
        let members = choose_members(candidates.into_values().collect(), &retained, self.config.witness_limit);
        let is_unusable = !current.members.is_empty() && !current.is_majority(retained.len());
        let is_oversized = current.members.len() > self.config.witness_limit;
        (is_unusable || is_oversized || score_members(&members) > score_members(&retained))
            .then_some(Command::InstallWitnesses { members })
    }

    fn plan_retirement(&self, state: &State) -> Option<Command> {
        let [oldest, .., newest] = &state.witness_sets[..] else { return None };
        let generation = (0..state.hosts.len() as HostIndex)
            .filter(|&host| state.get_session_id(host).is_some())
            .filter_map(|host| self.list_witness_sets(state, host).next())
            .fold(newest.generation, |generation, set| generation.min(set.generation));
        (generation > oldest.generation).then_some(Command::RetireWitnesses { generation })
    }
}

/// Picks the largest set that `candidates` allow, spread over failure domains, and keeps `retained` members on a tie.
fn choose_members(mut candidates: Vec<Witness>, retained: &[Witness], limit: usize) -> Vec<Witness> {
    let size = SET_SIZES.into_iter().find(|&size| size <= limit.min(candidates.len())).unwrap_or(0);
    let mut members: Vec<Witness> = Vec::new();
    while members.len() < size {
        candidates.sort_by_key(|candidate| {
            let neighbor_count =
                members.iter().filter(|other| other.failure_domain == candidate.failure_domain).count();
            (neighbor_count, !retained.contains(candidate))
        });
        members.push(candidates.remove(0));
    }
    members
}

fn score_members(members: &[Witness]) -> (usize, usize) {
    (members.len(), members.iter().map(|member| &member.failure_domain).collect::<BTreeSet<_>>().len())
}
