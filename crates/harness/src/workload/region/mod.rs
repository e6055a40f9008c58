//! The `region` scenario: three zones, large groups and a fleet-wide block list, in calm phases and in bursts.

mod events;
mod phases;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, Ipv4Addr};

use anyhow::Result;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Direction, Id, Reference, Rule, RulePatch, RuleSet};
use rayon::prelude::*;

use self::events::RegionGenerator;
pub use self::phases::PhaseArgument;
pub(super) use self::phases::plan_phases;
use super::event_generator::EventGenerator;
use super::fleet_generator::{FleetLayout, LARGEST_GROUP_INDEX, REGION_FLEET, generate_fleet};
use super::production::{create_reference_rule, to_vm_address};
use super::{FLEET_POLICY, NamedSet, Policy, ScenarioConfig, Workload, format_id, is_wide_change};

const ZONE_COUNT: usize = 3;
/// One in this many narrow policies admits its own VMs.
const SELF_REFERENCE_DIVISOR: usize = 4;
const BLOCK_LIST: &str = "benchmark-block-list";
/// Every host holds the whole list, so its size does not depend on the fleet's.
const BLOCK_LIST_SIZE: u32 = 175_000;

pub(super) fn generate_region(config: &ScenarioConfig) -> Result<Workload> {
    let plans = plan_phases(config)?;
    let (mut workload, layout) = generate_fleet(&REGION_FLEET, config.hosts as usize, config.seed);
    for (rack, zone_index) in
        workload.hosts.chunk_by_mut(|left, right| left.rack == right.rack).zip((0..ZONE_COUNT).cycle())
    {
        rack.iter_mut().for_each(|host| host.zone = Some(format!("zone-{zone_index}")));
    }
    add_groups(&mut workload, &layout)?;
    add_block_list(&mut workload)?;
    let generator = EventGenerator::new(&workload, layout, config.event_seed.unwrap_or(config.seed), 0);
    let mut generator = RegionGenerator::new(generator)?;
    plans.iter().for_each(|plan| generator.add_phase(plan));
    workload.events = generator.into_events();
    workload.phases = plans.into_iter().map(|plan| plan.phase).collect();
    Ok(workload)
}

fn add_groups(workload: &mut Workload, layout: &FleetLayout) -> Result<()> {
    let vm_count = workload.vms.len();
    workload.vms.iter_mut().enumerate().for_each(|(index, vm)| vm.addresses = vec![to_vm_address(index)]);
    let is_group = |index: usize| {
        let is_narrow = !is_wide_change(layout.policy_usage[index].vm_count, vm_count);
        index == LARGEST_GROUP_INDEX || (is_narrow && index.is_multiple_of(SELF_REFERENCE_DIVISOR))
    };
    workload.policies.par_iter_mut().enumerate().filter(|(index, _)| is_group(*index)).try_for_each(|(_, policy)| {
        let rule = create_reference_rule("from-self", 7946, Reference::Group(policy.id.clone()));
        policy.rules.patch_in_place(&RulePatch { add: RuleSet::from_rules(vec![rule])?, remove: Vec::new() })?;
        Ok(())
    })
}

/// Returns the `number`th address that the block list ever has. An odd factor permutes the 2^30 addresses from 11.0.0.0.
fn to_blocked_address(number: u32) -> IpNet {
    IpAddr::from(Ipv4Addr::from_bits((11 << 24) + (number.wrapping_mul(0x9e37_79b1) & 0x3fff_ffff))).into()
}

fn add_block_list(workload: &mut Workload) -> Result<()> {
    let (set, policy): (Id, Id) = (BLOCK_LIST.parse()?, FLEET_POLICY.parse()?);
    let rule = Rule {
        source_reference: Some(Reference::Set(set.clone())),
        ..Rule::new(format_id(format_args!("blocked")), 1, Direction::Ingress, Action::Deny)
    };
    workload.address_sets.push(NamedSet { id: set, addresses: (0..BLOCK_LIST_SIZE).map(to_blocked_address).collect() });
    workload.policies.push(Policy { id: policy.clone(), rules: RuleSet::from_rules(vec![rule])? });
    workload.fleet_policies.push(policy);
    Ok(())
}
