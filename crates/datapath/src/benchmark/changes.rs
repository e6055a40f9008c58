//! Changes the rules of a running host, as its agent would.

use std::collections::HashMap;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{RuleDelta, RuleSet};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::comparison::SLICE;
use super::host::Host;
use super::workload::{LARGE_POLICY, OPERATOR_POLICY};
use super::{Scenario, get_elapsed_microseconds};

const CHANGES_PER_SECOND: u32 = 300;

pub(super) struct ChangeStream {
    scenario: Scenario,
    random: SmallRng,
    /// By policy position: the rule that the last change added, which the next one removes.
    added_rules: HashMap<usize, RuleSet>,
    /// Builds the next replacement of the large policy.
    builder: Option<JoinHandle<PolicyIndex>>,
    /// Microseconds from each change until every worker used the new index.
    pub latencies: Vec<f64>,
}

impl ChangeStream {
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(!seed);
        Self { scenario, random, added_rules: HashMap::new(), builder: None, latencies: Vec::new() }
    }

    /// Applies changes on schedule for one [`SLICE`]. Once per second another thread builds a replacement for the
    /// large policy.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
    pub fn apply_changes(&mut self, host: &mut Host<'_>) {
        let (start, interval) = (Instant::now(), Duration::from_secs(1) / CHANGES_PER_SECOND);
        for number in 1..=SLICE.div_duration_f64(interval) as u32 {
            if self.latencies.len().is_multiple_of(CHANGES_PER_SECOND as usize) && self.builder.is_none() {
                let rules = host.workload.policies[LARGE_POLICY].rules.clone();
                self.builder = Some(thread::spawn(move || PolicyIndex::build(&rules)));
            }
            if let Some(builder) = self.builder.take_if(|builder| builder.is_finished()) {
                host.replace_index(LARGE_POLICY, builder.join().expect("the build succeeds"));
                self.added_rules.remove(&LARGE_POLICY);
            }
            self.apply_change(host);
            thread::sleep((interval * number).saturating_sub(start.elapsed()));
        }
    }

    fn apply_change(&mut self, host: &mut Host<'_>) {
        let position = match self.scenario {
            Scenario::Changes | Scenario::MatchingChanges => self.random.random_range(0..host.workload.policies.len()),
            Scenario::LargeChanges => LARGE_POLICY,
            _ => OPERATOR_POLICY,
        };
        let delta = (self.scenario != Scenario::SharedReplacements).then(|| self.generate_delta(host, position));
        let start = Instant::now();
        let index = match &delta {
            Some(delta) => host.get_index(position).apply_delta(delta).expect("a one-rule delta applies in place"),
            None => PolicyIndex::build(&host.workload.policies[position].rules),
        };
        host.replace_index(position, index);
        self.latencies.push(get_elapsed_microseconds(start));
    }

    fn generate_delta(&mut self, host: &Host<'_>, position: usize) -> RuleDelta {
        if self.scenario == Scenario::MatchingChanges {
            let rule = host.workload.policies[position].allow_rules.choose(&mut self.random);
            let rules = RuleSet::from_rules(rule.into_iter().cloned().collect()).expect("the rule is valid");
            return RuleDelta { removed: rules.clone(), added: rules };
        }
        if let Some(removed) = self.added_rules.remove(&position) {
            return RuleDelta { removed, ..Default::default() };
        }
        let (number, is_wide) = (self.latencies.len() / 2, self.scenario == Scenario::WideChanges);
        let rule = host.workload.generate_changed_rule(&mut self.random, position, number, is_wide);
        let added = RuleSet::from_rules(vec![rule]).expect("the rule is valid");
        self.added_rules.insert(position, added.clone());
        RuleDelta { added, ..Default::default() }
    }
}
