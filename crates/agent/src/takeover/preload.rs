//! Sends the rules ahead of the snapshot, so that rule changes do not wait while the successor indexes them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use epochwall_agent_core::{RuleIndex, SavedAgent};
use epochwall_policy::{RuleDelta, RuleSet};
use epochwall_protocol::content::DependencyId;
use serde::{Deserialize, Serialize};

use super::channel::Channel;
use crate::Index;

#[derive(Serialize, Deserialize)]
pub(super) enum RuleUpdate {
    Replace(RuleSet),
    Patch(RuleDelta),
}

/// What has changed since the previous round.
pub(super) type Round = Vec<(DependencyId, RuleUpdate)>;

#[derive(Serialize, Deserialize)]
pub(super) enum Preload {
    /// The successor answers `()` once it has indexed the round.
    Continue(Round),
    /// The snapshot follows, with empty rules in place of the preloaded ones.
    Finish(Round),
    Refuse(String),
}

/// Returns the number of rules that the successor must index for `round`.
pub(super) fn count_rules(round: &Round) -> usize {
    let count_update = |(_, update): &(DependencyId, RuleUpdate)| match update {
        RuleUpdate::Replace(rules) => rules.len(),
        RuleUpdate::Patch(delta) => delta.count_rules(),
    };
    round.iter().map(count_update).sum()
}

/// The predecessor's record of the rules that the successor has.
#[derive(Default)]
pub(super) struct SentRules(BTreeMap<DependencyId, RuleSet>);

impl SentRules {
    /// Moves the rules out of `saved`, and returns the round that gives them to the successor.
    pub fn take_round(&mut self, saved: &mut SavedAgent) -> Round {
        saved.iter_rules_mut().filter_map(|(id, rules)| self.record_rules(id, std::mem::take(rules))).collect()
    }

    fn record_rules(&mut self, id: &DependencyId, rules: RuleSet) -> Option<(DependencyId, RuleUpdate)> {
        let update = match self.0.insert(id.clone(), rules.clone()).map(|sent| sent.compute_delta(&rules)) {
            Some(delta) if delta.is_empty() => return None,
            Some(delta) if delta.is_patchable() => RuleUpdate::Patch(delta),
            _ => RuleUpdate::Replace(rules),
        };
        Some((id.clone(), update))
    }
}

/// The successor's rules and indexes.
#[derive(Default)]
pub(super) struct PreloadedPolicies(BTreeMap<DependencyId, (RuleSet, Index)>);

impl PreloadedPolicies {
    /// Returns when the snapshot is the next message.
    pub fn receive_rounds(channel: &mut Channel) -> Result<Self> {
        let mut policies = Self::default();
        loop {
            match channel.receive_message()? {
                Preload::Continue(round) => {
                    policies.apply_round(round)?;
                    for (rules, index) in policies.0.values_mut().filter(|(_, index)| index.needs_rebuild()) {
                        *index = Index::build(rules, None);
                    }
                    channel.send_message(&())?;
                }
                Preload::Finish(round) => return policies.apply_round(round).map(|()| policies),
                Preload::Refuse(reason) => bail!("the running agent refused the takeover: {reason}"),
            }
        }
    }

    fn apply_round(&mut self, round: Round) -> Result<()> {
        for (id, update) in round {
            let (rules, patched_index) = match update {
                RuleUpdate::Replace(rules) => (rules, None),
                RuleUpdate::Patch(delta) => {
                    let (rules, index) = self.get_policy(&id)?;
                    (rules.apply_delta(&delta)?, index.apply_delta(&delta))
                }
            };
            let index = patched_index.unwrap_or_else(|| Index::build(&rules, None));
            self.0.insert(id, (rules, index));
        }
        Ok(())
    }

    /// Undoes [`SentRules::take_round`].
    pub fn restore_rules(&self, saved: &mut SavedAgent) -> Result<()> {
        saved.iter_rules_mut().try_for_each(|(id, rules)| self.get_policy(id).map(|policy| *rules = policy.0.clone()))
    }

    pub fn find_index(&self, policy: &DependencyId) -> Option<Index> {
        self.0.get(policy).map(|(_, index)| index.clone())
    }

    fn get_policy(&self, id: &DependencyId) -> Result<&(RuleSet, Index)> {
        self.0.get(id).with_context(|| format!("the rules of {id:?} were not preloaded"))
    }
}

#[cfg(test)]
mod tests {
    use epochwall_policy::{Direction, PacketHeader};

    use super::*;

    fn create_rules(ports: std::ops::Range<u16>) -> RuleSet {
        let create_rule = |port| {
            serde_json::json!({"id": format!("r{port}"), "priority": 1, "direction": "ingress", "action": "allow",
                "protocol": "tcp", "destination_ports": format!("{port}")})
        };
        let json = serde_json::Value::from_iter(ports.map(create_rule)).to_string();
        epochwall_policy::rule_array::parse_json(json.as_bytes()).unwrap()
    }

    #[test]
    fn rounds_carry_only_changes_and_reproduce_the_rules_and_their_index() {
        let (mut sent, mut preloaded, id) =
            (SentRules::default(), PreloadedPolicies::default(), DependencyId::Policy("p".parse().unwrap()));
        for (ports, expected_count) in [(1..3001, 3000), (1..3001, 0), (3..3002, 3), (2000..4000, 2000), (1..1, 0)] {
            let rules = create_rules(ports.clone());
            let round = Round::from_iter(sent.record_rules(&id, rules.clone()));
            assert_eq!(count_rules(&round), expected_count);
            preloaded.apply_round(round).unwrap();
            let (preloaded_rules, index) = preloaded.get_policy(&id).unwrap();
            assert_eq!(*preloaded_rules, rules);
            for port in [1, 3, 3001, 3999] {
                let (source, destination) = ([10, 0, 0, 1].into(), [10, 0, 0, 2].into());
                let header = PacketHeader { source, destination, protocol: 6, source_port: 9, destination_port: port };
                let outcome = index.0.classify(Direction::Ingress, &header);
                assert_eq!(outcome.get_action().is_some(), ports.contains(&port));
            }
        }
    }
}
