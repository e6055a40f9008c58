use std::collections::{BTreeMap, BTreeSet, HashMap};

use epochwall_policy::{Id, RulePatch, RuleSet};

use crate::workload::{Event, EventKind, Scenario, ScenarioConfig, Workload, is_wide_change};

const DEFAULT_TENANT_CHANGES_PER_SECOND: usize = 200;

fn generate_workload(configure: impl FnOnce(&mut ScenarioConfig)) -> Workload {
    let mut config = ScenarioConfig { duration: None, ..ScenarioConfig::new(300, 0) };
    configure(&mut config);
    let workload = Scenario::Production.generate_workload(&config).unwrap();
    workload.validate().unwrap();
    workload
}

fn count_vms_by_policy(workload: &Workload) -> HashMap<&Id, usize> {
    let mut vm_counts = HashMap::new();
    workload.vms.iter().flat_map(|vm| &vm.policies).for_each(|policy| *vm_counts.entry(policy).or_default() += 1);
    vm_counts
}

fn count_wide_changes(workload: &Workload) -> usize {
    let vm_counts = count_vms_by_policy(workload);
    let widths = workload.events.iter().filter_map(|event| vm_counts.get(event.kind.get_policy()?));
    widths.filter(|&&width| is_wide_change(width, workload.vms.len())).count()
}

/// Applies every change, and returns each with the number of rules that it adds and the policy's size afterwards.
fn replay_changes(workload: &Workload) -> Vec<(&Event, usize, usize)> {
    let mut policies: HashMap<_, _> =
        workload.policies.iter().map(|policy| (&policy.id, policy.rules.clone())).collect();
    let mut changes = Vec::new();
    for event in &workload.events {
        let Some(policy) = event.kind.get_policy() else { continue };
        let current = policies.entry(policy).or_default();
        let (add, remove) = match &event.kind {
            EventKind::AddRules { rules, .. } => (rules.clone(), Vec::new()),
            EventKind::RemoveRules { rule_ids, .. } => (Vec::new(), rule_ids.clone()),
            EventKind::ReplacePolicy { rules, .. } => (rules.clone(), current.iter().map(|rule| rule.id).collect()),
            _ => unreachable!("other events have no policy"),
        };
        let added_count = add.iter().filter(|rule| current.get(rule.id.as_str()).is_none()).count();
        current.patch_in_place(&RulePatch { add: RuleSet::from_rules(add).unwrap(), remove }).unwrap();
        changes.push((event, added_count, current.len()));
    }
    changes
}

#[test]
fn the_default_schedule_has_every_kind_of_event_and_100_wide_changes() {
    let workload = generate_workload(|config| config.is_without_sets = true);
    assert_eq!((workload.vms.len(), workload.count_rules(), count_wide_changes(&workload)), (6000, 400 * 800, 100));
    let labels: BTreeSet<_> = workload.events.iter().map(|event| event.label.as_str()).collect();
    let expected = "abort attachment burst_edit burst_replace create_policy create_vm cutover_race delete_vm edit_1 \
        edit_11_500 edit_2_10 evacuation large_replace_few large_replace_most replace_few replace_most \
        shared_replace_few shared_replace_most wide_edit wide_replace_few wide_replace_most";
    assert!(labels.is_superset(&expected.split(' ').collect()), "{labels:?}");

    let changes = replay_changes(&workload);
    let select_changes = |label: &'static str| changes.iter().filter(move |(event, ..)| event.label == label);
    assert!(select_changes("edit_11_500").any(|&(_, added_count, _)| added_count > 300));
    assert!(select_changes("shared_replace_few").all(|&(_, added, size)| (1..=250).contains(&added) && size > 19_000));
    assert!(select_changes("shared_replace_most").all(|&(_, added_count, _)| added_count > 18_000));

    let vm_counts = count_vms_by_policy(&workload);
    let widths = changes.iter().filter_map(|(event, ..)| vm_counts.get(event.kind.get_policy()?));
    let width_exponents: BTreeSet<_> = widths.map(|width| width.ilog2()).collect();
    assert_eq!(width_exponents, (0..=(6000 / 12_usize).ilog2()).collect());
}

#[test]
fn sets_add_to_the_schedule_and_survive_its_replacements() {
    let generate = |is_without_sets| {
        generate_workload(|config| *config = ScenarioConfig { is_without_sets, ..ScenarioConfig::new(50, 20) })
    };
    let (workload, plain) = (generate(false), generate(true));
    let (added, kept): (Vec<_>, Vec<_>) = workload.events.iter().partition(|event| event.id.starts_with('s'));
    let summarize =
        |event: &Event| (event.id.clone(), event.time_ms, event.kind.get_policy().or(event.kind.get_vm()).cloned());
    assert!(kept.into_iter().map(summarize).eq(plain.events.iter().map(summarize)));
    let labels: BTreeSet<_> = added.iter().map(|event| event.label.as_str()).collect();
    assert_eq!(
        labels,
        "fleet_edit fleet_set_edit membership one_rule set_edit wide_membership wide_one_rule".split(' ').collect()
    );
    replay_changes(&workload);
    let reference_counts: HashMap<_, _> =
        workload.policies.iter().map(|policy| (&policy.id, policy.rules.get_references().len())).collect();
    for event in &workload.events {
        if let EventKind::ReplacePolicy { policy, rules } = &event.kind {
            let reference_count = rules.iter().flat_map(|rule| rule.iter_references()).count();
            assert_eq!(reference_count, reference_counts.get(policy).copied().unwrap_or(0), "{policy}");
        }
    }
}

#[test]
fn every_tenant_stays_within_the_default_rate_quota() {
    for (hosts, seed) in [(20, 1), (100, 2), (300, 3)] {
        let workload = generate_workload(|config| *config = ScenarioConfig { seed, ..ScenarioConfig::new(hosts, 50) });
        let mut times_by_tenant = BTreeMap::<_, Vec<u64>>::new();
        for event in &workload.events {
            if let Some((tenant, _)) = event.kind.get_policy().and_then(|policy| policy.as_str().split_once('.')) {
                times_by_tenant.entry(tenant).or_default().push(event.time_ms);
            }
        }
        for (tenant, times_ms) in times_by_tenant {
            let mut windows = times_ms.windows(DEFAULT_TENANT_CHANGES_PER_SECOND + 1);
            let is_within_quota = windows.all(|window| window[DEFAULT_TENANT_CHANGES_PER_SECOND] - window[0] >= 1000);
            assert!(is_within_quota, "{tenant} with {hosts} hosts and seed {seed}");
        }
    }
}

#[test]
fn the_edits_only_variant_keeps_its_wide_changes() {
    let workload = generate_workload(|config| config.is_edits_only = true);
    let is_edit = |event: &Event| matches!(event.kind, EventKind::AddRules { .. } | EventKind::RemoveRules { .. });
    assert!(workload.events.iter().all(is_edit));
    assert_eq!((replay_changes(&workload).len(), count_wide_changes(&workload)), (workload.events.len(), 100));
}

#[test]
fn a_schedule_depends_only_on_its_options_and_reads_back_equal() {
    let generate_with_seed = |event_seed| {
        generate_workload(|config| {
            *config = ScenarioConfig { event_seed, abusive_changes_per_second: 50, ..ScenarioConfig::new(2, 8) };
        })
    };
    let (workload, other) = (generate_with_seed(None), generate_with_seed(Some(2)));
    assert!(workload == generate_with_seed(None));
    assert!(
        workload.policies == other.policies
            && workload.vms == other.vms
            && workload.address_sets == other.address_sets
            && workload.events != other.events
    );
    let directory = tempfile::tempdir().unwrap();
    workload.write_directory(directory.path()).unwrap();
    assert!(Workload::read_directory(directory.path()).unwrap() == workload);
}
