//! The `production` scenario.
//!
//! `schedule` decides when each action happens. `state` then turns the actions into events in order of time, so that every
//! event is valid for the rules and VMs that the earlier ones leave. `sets` adds to the result.

mod schedule;
mod sets;
mod state;

use anyhow::Result;

pub use self::sets::{FLEET_POLICY, SetPlan, add_sets, create_reference_rule, to_vm_address};
use super::event_generator::EventGenerator;
use super::fleet_generator::PRODUCTION_FLEET;
use super::{ScenarioConfig, event_generator};

/// Policies and VMs are named by their index in the initial fleet.
#[derive(Clone, Copy)]
enum Action {
    /// Adds or removes rules.
    Edit {
        policy_index: usize,
        rule_count: usize,
    },
    Replace {
        policy_index: usize,
        scope: ReplacementScope,
    },
    /// Creates a VM with the tenant and policies of another.
    CreateVm {
        template_index: usize,
    },
    DeleteVm,
    /// Attaches or detaches one policy, which may be a new one.
    ChangeAttachment {
        vm_index: usize,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReplacementScope {
    FewRules,
    MostRules,
}

struct ScheduledAction {
    time_ms: u64,
    label: &'static str,
    action: Action,
}

/// The narrow policies that tenants change.
struct Candidates {
    /// Most often changed first. The shared policies are left out, so that no seed makes one of them the busiest.
    by_rank: Vec<usize>,
    rank_weights: rand::distr::weighted::WeightedIndex<f64>,
    by_tenant: Vec<Vec<usize>>,
    /// Narrowest first, with the narrow shared policies.
    by_width: Vec<usize>,
}

impl Candidates {
    fn new(generator: &EventGenerator, narrow_policies: &[usize]) -> Result<Self> {
        let usage = &generator.layout.policy_usage;
        let is_shared = |index: usize| index < PRODUCTION_FLEET.shared_policies.len();
        let by_rank: Vec<usize> = narrow_policies.iter().copied().filter(|&index| !is_shared(index)).collect();
        let mut by_tenant = vec![Vec::new(); usage.last().map_or(0, |usage| usage.tenant_index + 1)];
        for &index in &by_rank {
            by_tenant[usage[index].tenant_index].push(index);
        }
        let mut by_width = narrow_policies.to_vec();
        by_width.sort_by_key(|&index| usage[index].vm_count);
        Ok(Self { rank_weights: event_generator::weigh_by_rank(by_rank.len())?, by_rank, by_tenant, by_width })
    }
}

/// `generator` already holds the migrations.
pub fn add_production_events(
    generator: &mut EventGenerator,
    narrow_policies: &[usize],
    config: &ScenarioConfig,
) -> Result<()> {
    let candidates = Candidates::new(generator, narrow_policies)?;
    let mut actions = schedule::schedule_actions(generator, &candidates, config);
    actions.sort_by_key(|action| action.time_ms);
    state::apply_actions(generator, &candidates, &actions)
}

#[cfg(test)]
mod tests;
