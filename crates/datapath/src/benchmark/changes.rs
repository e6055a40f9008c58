//! Changes the rules of a running host, as its agent would.

use std::collections::HashMap;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{RuleDelta, RuleSet};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::host::Host;
use super::workload::{LARGE_POLICY, OPERATOR_POLICY};
use super::{Scenario, get_elapsed_microseconds};

const CHANGES_PER_SECOND: u32 = 300;

pub(super) struct ChangeStream {
    scenario: Scenario,
    random: SmallRng,
    /// By policy position: the rule that the last change added, which the next one removes.
    added_rules: HashMap<usize, RuleSet>,
    /// Microseconds from each delta until every worker used the new index.
    pub latencies: Vec<f64>,
}

impl ChangeStream {
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        Self { scenario, random: SmallRng::seed_from_u64(!seed), added_rules: HashMap::new(), latencies: Vec::new() }
    }

    /// Applies one-rule changes on schedule. Meanwhile another thread builds a replacement for the large policy.
    pub fn apply_changes(&mut self, host: &mut Host<'_>, duration_ms: u64) {
        let (start, large_rules) = (Instant::now(), &host.workload.policies[LARGE_POLICY].rules);
        let (sender, rebuilt_indexes) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(move || sender.send(PolicyIndex::build(large_rules)));
            for number in 1..=(duration_ms * u64::from(CHANGES_PER_SECOND)).div_ceil(1000) {
                thread::sleep((Duration::from_secs(number) / CHANGES_PER_SECOND).saturating_sub(start.elapsed()));
                if let Ok(index) = rebuilt_indexes.try_recv() {
                    host.replace_index(LARGE_POLICY, index);
                    self.added_rules.remove(&LARGE_POLICY);
                }
                self.apply_change(host);
            }
        });
    }

    fn apply_change(&mut self, host: &mut Host<'_>) {
        let position = match self.scenario {
            Scenario::SharedChanges | Scenario::WideChanges => OPERATOR_POLICY,
            Scenario::LargeChanges => LARGE_POLICY,
            _ => self.random.random_range(0..host.workload.policies.len()),
        };
        let mut delta = RuleDelta::default();
        if let Some(rules) = self.added_rules.remove(&position) {
            delta.removed = rules;
        } else {
            let is_wide = self.scenario == Scenario::WideChanges;
            let rule = host.workload.generate_changed_rule(&mut self.random, self.latencies.len() / 2, is_wide);
            delta.added = RuleSet::from_rules(vec![rule]).expect("the rule is valid");
            self.added_rules.insert(position, delta.added.clone());
        }
        let start = Instant::now();
        let index = host.get_index(position).apply_delta(&delta).expect("a one-rule delta applies in place");
        host.replace_index(position, index);
        self.latencies.push(get_elapsed_microseconds(start));
    }
}
