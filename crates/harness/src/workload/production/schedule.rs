//! When the production scenario's actions happen, and to which policies and VMs.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::ReplacementScope::{FewRules, MostRules};
use super::{Action, Candidates, ReplacementScope, ScheduledAction};
use crate::workload::event_generator::EventGenerator;
use crate::workload::fleet_generator::{LARGE_SHARED_POLICY_INDEX, SECOND_WIDE_POLICY_INDEX, WIDE_POLICY_INDEX};
use crate::workload::rule_generator::choose_weighted;
use crate::workload::{EventKind, ScenarioConfig};

/// Weights of the ranges of rules per edit. Sizes are log-uniform within a range.
const EDIT_SIZES: &[((usize, usize), u32)] = &[((1, 1), 800), ((2, 10), 150), ((11, 100), 43), ((101, 500), 7)];
/// This share of the edits goes to a policy of log-uniform width, so that every width is changed.
const WIDTH_SAMPLED_EDIT_SHARE: f64 = 0.02;

const REPLACEMENTS_PER_SECOND: f64 = 5.0;
const REPLACEMENT_SCOPES: &[(ReplacementScope, u32)] = &[(FewRules, 4), (MostRules, 1)];
/// One in this many policies, and at least one, counts as large. At 30,000 hosts these have about 20,000 rules.
const LARGE_POLICY_DIVISOR: usize = 1000;
const LARGE_REPLACEMENT_INTERVAL_MS: usize = 5000;
const SHARED_REPLACEMENT_INTERVAL_MS: usize = 25_000;
/// Cycled through by the replacements of large policies.
const LARGE_REPLACEMENT_SCOPES: [ReplacementScope; 4] = [FewRules, FewRules, MostRules, FewRules];
/// The wide changes repeat their pattern of edits and replacements after this many.
const WIDE_CYCLE_LENGTH: u64 = 100;

/// Infrastructure-as-code runs. Each sends batches of concurrent calls, as Terraform does, and a tenant has one at a time.
const RUNS_PER_SECOND: f64 = 1.0;
const CALLS_PER_RUN: RangeInclusive<usize> = 10..=500;
const CALLS_PER_BATCH: usize = 10;
const BATCH_INTERVAL_MS: u64 = 125;
const BATCH_SPREAD_MS: u64 = 5;
const RUN_REPLACEMENT_SHARE: f64 = 0.05;
/// A rollout of a shared module starts the runs of many tenants within a second.
const FIRST_ROLLOUT_MS: u64 = 40_000;
const ROLLOUT_INTERVAL_MS: usize = 100_000;
const RUNS_PER_ROLLOUT: usize = 30;

/// A scaling step creates similar VMs within a second. As many other VMs are deleted during the next 10 s.
const SCALING_STEPS_PER_SECOND: f64 = 1.5;
const VMS_PER_SCALING_STEP: RangeInclusive<usize> = 1..=20;
const DELETION_DELAY_MS: RangeInclusive<u64> = 1000..=10_000;
const ATTACHMENT_CHANGES_PER_SECOND: f64 = 5.0;

const ABORTED_MIGRATION_SHARE: f64 = 0.1;
const RACED_BY_EDIT_SHARE: f64 = 0.25;
const RACED_BY_ATTACHMENT_SHARE: f64 = 0.05;
/// A cutover follows its pre-copy time by the duration of staging, which is up to about this long.
const RACE_WINDOW_MS: u64 = 40;

struct Scheduler<'a, 'b> {
    generator: &'a mut EventGenerator<'b>,
    candidates: &'a Candidates,
    is_edits_only: bool,
    actions: Vec<ScheduledAction>,
}

/// Returns the actions in any order. Adds the aborts of migrations to `generator` directly.
pub(super) fn schedule_actions(
    generator: &mut EventGenerator,
    candidates: &Candidates,
    config: &ScenarioConfig,
) -> Vec<ScheduledAction> {
    let mut scheduler = Scheduler { generator, candidates, is_edits_only: config.is_edits_only, actions: Vec::new() };
    scheduler.schedule_wide_changes();
    scheduler.schedule_runs();
    if !config.is_edits_only {
        scheduler.schedule_replacements();
        scheduler.schedule_vm_changes();
        scheduler.schedule_aborts_and_races();
    }
    // Last, so that the actions above do not depend on the rate.
    scheduler.schedule_edits(config.get_change_rate().into());
    scheduler.actions
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
pub(super) fn sample_log_uniform(random: &mut impl Rng, range: RangeInclusive<usize>) -> usize {
    let exponent = random.random_range((*range.start() as f64).ln()..((*range.end() + 1) as f64).ln());
    (exponent.exp() as usize).clamp(*range.start(), *range.end())
}

impl Scheduler<'_, '_> {
    /// Drops an action that falls after the end of the schedule.
    fn push_action(&mut self, time_ms: u64, label: &'static str, action: Action) {
        if time_ms < self.generator.duration_ms {
            self.actions.push(ScheduledAction { time_ms, label, action });
        }
    }

    /// `labels` are those of [`FewRules`] and [`MostRules`].
    fn push_replacement(
        &mut self,
        time_ms: u64,
        labels: [&'static str; 2],
        policy_index: usize,
        scope: ReplacementScope,
    ) {
        self.push_action(time_ms, labels[usize::from(scope == MostRules)], Action::Replace { policy_index, scope });
    }

    fn choose_edit_size(&mut self) -> usize {
        let (min_count, max_count) = choose_weighted(&mut self.generator.random, EDIT_SIZES);
        sample_log_uniform(&mut self.generator.random, min_count..=max_count)
    }

    fn choose_policy_by_rank(&mut self) -> usize {
        self.candidates.by_rank[self.generator.random.sample(&self.candidates.rank_weights)]
    }

    /// Chooses among the narrowest policies that have at least a log-uniform width.
    fn choose_policy_by_width(&mut self) -> usize {
        let EventGenerator { layout, random, .. } = &mut *self.generator;
        let get_width = |&index: &usize| layout.policy_usage[index].vm_count;
        let policies = &self.candidates.by_width;
        let min_width = sample_log_uniform(random, 1..=get_width(policies.last().expect("some policy is narrow")));
        let policies = &policies[policies.partition_point(|index| get_width(index) < min_width)..];
        policies[random.random_range(0..policies.partition_point(|index| get_width(index) == get_width(&policies[0])))]
    }

    fn schedule_edits(&mut self, changes_per_second: f64) {
        for time_ms in self.generator.generate_arrivals(changes_per_second) {
            let policy_index = match self.generator.random.random_bool(WIDTH_SAMPLED_EDIT_SHARE) {
                true => self.choose_policy_by_width(),
                false => self.choose_policy_by_rank(),
            };
            let rule_count = self.choose_edit_size();
            let label = match rule_count {
                1 => "edit_1",
                2..=10 => "edit_2_10",
                _ => "edit_11_500",
            };
            self.push_action(time_ms, label, Action::Edit { policy_index, rule_count });
        }
    }

    /// Schedules one wide change in each second. Five in a hundred are replacements, one of them of most rules.
    fn schedule_wide_changes(&mut self) {
        const LABELS: [&str; 2] = ["wide_replace_few", "wide_replace_most"];
        for second in 0..self.generator.duration_ms / 1000 {
            let time_ms = second * 1000 + self.generator.random.random_range(0..1000);
            let policy_index = if second % 4 == 1 { SECOND_WIDE_POLICY_INDEX } else { WIDE_POLICY_INDEX };
            match second % WIDE_CYCLE_LENGTH {
                7 | 29 | 47 | 69 if !self.is_edits_only => {
                    self.push_replacement(time_ms, LABELS, policy_index, FewRules)
                }
                87 if !self.is_edits_only => self.push_replacement(time_ms, LABELS, policy_index, MostRules),
                _ => {
                    let rule_count = self.choose_edit_size();
                    self.push_action(time_ms, "wide_edit", Action::Edit { policy_index, rule_count });
                }
            }
        }
    }

    fn schedule_runs(&mut self) {
        let mut start_times_ms = self.generator.generate_arrivals(RUNS_PER_SECOND);
        for rollout_ms in (FIRST_ROLLOUT_MS..self.generator.duration_ms).step_by(ROLLOUT_INTERVAL_MS) {
            start_times_ms
                .extend((0..RUNS_PER_ROLLOUT).map(|_| rollout_ms + self.generator.random.random_range(0..1000)));
        }
        start_times_ms.sort_unstable();
        let candidates = self.candidates;
        let mut end_times_ms = vec![0; candidates.by_tenant.len()];
        for start_ms in start_times_ms {
            // A tenant's share of the runs is its share of the policies.
            let policy_index = *candidates.by_rank.choose(&mut self.generator.random).expect("some policy is narrow");
            let tenant_index = self.generator.layout.policy_usage[policy_index].tenant_index;
            if start_ms >= end_times_ms[tenant_index] {
                end_times_ms[tenant_index] = self.schedule_run(start_ms, &candidates.by_tenant[tenant_index]);
            }
        }
    }

    /// Returns the time at which the run has ended.
    fn schedule_run(&mut self, start_ms: u64, policies: &[usize]) -> u64 {
        let call_count = sample_log_uniform(&mut self.generator.random, CALLS_PER_RUN);
        for call_index in 0..call_count {
            let random = &mut self.generator.random;
            let batch_ms = start_ms + (call_index / CALLS_PER_BATCH) as u64 * BATCH_INTERVAL_MS;
            let time_ms = batch_ms + random.random_range(0..BATCH_SPREAD_MS);
            let policy_index = *policies.choose(random).expect("the tenant has a narrow policy");
            if random.random_bool(RUN_REPLACEMENT_SHARE) && !self.is_edits_only {
                self.push_action(time_ms, "burst_replace", Action::Replace { policy_index, scope: FewRules });
            } else {
                let rule_count = self.choose_edit_size();
                self.push_action(time_ms, "burst_edit", Action::Edit { policy_index, rule_count });
            }
        }
        start_ms + call_count.div_ceil(CALLS_PER_BATCH) as u64 * BATCH_INTERVAL_MS
    }

    fn schedule_replacements(&mut self) {
        for time_ms in self.generator.generate_arrivals(REPLACEMENTS_PER_SECOND) {
            let policy_index = self.choose_policy_by_rank();
            let scope = choose_weighted(&mut self.generator.random, REPLACEMENT_SCOPES);
            self.push_replacement(time_ms, ["replace_few", "replace_most"], policy_index, scope);
        }
        let mut large_policies = self.candidates.by_rank.clone();
        large_policies.sort_by_key(|&index| Reverse(self.generator.fleet.policies[index].rules.len()));
        large_policies.truncate(large_policies.len().div_ceil(LARGE_POLICY_DIVISOR));
        let streams = [
            (LARGE_REPLACEMENT_INTERVAL_MS, ["large_replace_few", "large_replace_most"], &large_policies[..]),
            (
                SHARED_REPLACEMENT_INTERVAL_MS,
                ["shared_replace_few", "shared_replace_most"],
                &[LARGE_SHARED_POLICY_INDEX],
            ),
        ];
        for (interval_ms, labels, policies) in streams {
            let times_ms = (interval_ms as u64 / 2..self.generator.duration_ms).step_by(interval_ms);
            for (time_ms, scope) in times_ms.zip(LARGE_REPLACEMENT_SCOPES.into_iter().cycle()) {
                let policy_index = *policies.choose(&mut self.generator.random).expect("some policy is narrow");
                let time_ms = time_ms + self.generator.random.random_range(0..1000);
                self.push_replacement(time_ms, labels, policy_index, scope);
            }
        }
    }

    fn schedule_vm_changes(&mut self) {
        let vm_count = self.generator.fleet.vms.len();
        for step_ms in self.generator.generate_arrivals(SCALING_STEPS_PER_SECOND) {
            let template_index = self.generator.random.random_range(0..vm_count);
            for _ in 0..sample_log_uniform(&mut self.generator.random, VMS_PER_SCALING_STEP) {
                let time_ms = step_ms + self.generator.random.random_range(0..1000);
                let deletion_ms = time_ms + self.generator.random.random_range(DELETION_DELAY_MS);
                self.push_action(time_ms, "create_vm", Action::CreateVm { template_index });
                self.push_action(deletion_ms, "delete_vm", Action::DeleteVm);
            }
        }
        for time_ms in self.generator.generate_arrivals(ATTACHMENT_CHANGES_PER_SECOND) {
            let vm_index = self.generator.random.random_range(0..vm_count);
            self.push_action(time_ms, "attachment", Action::ChangeAttachment { vm_index });
        }
    }

    fn schedule_aborts_and_races(&mut self) {
        let fleet = self.generator.fleet;
        let vm_indexes: HashMap<_, _> = fleet.vms.iter().enumerate().map(|(index, vm)| (&vm.id, index)).collect();
        let policy_indexes: HashMap<_, _> =
            self.candidates.by_rank.iter().map(|&index| (&fleet.policies[index].id, index)).collect();
        let mut migrated_vms = HashSet::new();
        for event_index in (0..self.generator.events.len()).rev() {
            let event = &self.generator.events[event_index];
            let EventKind::Migrate { ref vm, precopy_ms, .. } = event.kind else { continue };
            let (vm_index, start_ms, migration) = (vm_indexes[vm], event.time_ms, event.id.clone());
            let (vm, random) = (&fleet.vms[vm_index], &mut self.generator.random);
            // Only a VM's last migration is aborted, because a later one assumes that it has moved.
            if migrated_vms.insert(vm_index) && random.random_bool(ABORTED_MIGRATION_SHARE) {
                let time_ms = start_ms + random.random_range(0..precopy_ms * 3 / 4);
                self.generator.push_event(time_ms, "abort", EventKind::AbortMigration { vm: vm.id.clone(), migration });
                continue;
            }
            let time_ms = start_ms + precopy_ms + random.random_range(0..RACE_WINDOW_MS);
            let policies: Vec<_> = vm.policies.iter().filter_map(|id| policy_indexes.get(id)).collect();
            if let Some(&&policy_index) = policies.choose(random).filter(|_| random.random_bool(RACED_BY_EDIT_SHARE)) {
                self.push_action(time_ms, "cutover_race", Action::Edit { policy_index, rule_count: 1 });
            } else if random.random_bool(RACED_BY_ATTACHMENT_SHARE) {
                self.push_action(time_ms, "cutover_race", Action::ChangeAttachment { vm_index });
            }
        }
    }
}
