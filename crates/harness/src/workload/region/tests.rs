use std::collections::BTreeSet;

use super::*;
use crate::workload::{PhaseKind, Scenario};

fn generate_phases(host_count: u32, phases: &[&str]) -> Result<Workload> {
    let phases = phases.iter().map(|text| text.parse()).collect::<Result<_>>()?;
    Scenario::Region.generate_workload(&ScenarioConfig { duration: None, phases, ..ScenarioConfig::new(host_count, 0) })
}

fn count_events(workload: &Workload, phase_index: usize, label: &str) -> usize {
    let phase = &workload.phases[phase_index];
    let times_ms = phase.start_ms..phase.start_ms + phase.duration_ms;
    workload.events.iter().filter(|event| times_ms.contains(&event.time_ms) && event.label == label).count()
}

#[test]
fn fleet_and_rates_are_a_hundredth_of_the_target_on_1000_hosts() {
    let workload = generate_phases(1000, &[]).unwrap();
    workload.validate().unwrap();
    assert_eq!(BTreeSet::from_iter(workload.hosts.iter().filter_map(|host| host.zone.as_ref())).len(), 3);
    assert!(workload.count_rules() >= 500_000);
    assert_eq!(workload.address_sets[0].addresses.len(), 175_000);
    assert_eq!(workload.vms.iter().filter(|vm| vm.tenant == workload.vms[0].tenant).count(), 2500);
    let group = &workload.policies[LARGEST_GROUP_INDEX];
    assert_eq!(workload.vms.iter().filter(|vm| vm.policies.contains(&group.id)).count(), 1000);
    assert_eq!(group.rules.get("from-self").unwrap().source_reference, Some(Reference::Group(group.id.clone())));

    assert_eq!(workload.phases.iter().filter(|phase| phase.kind == PhaseKind::Burst).count(), 4);
    for (phase_index, label, expected_counts) in [
        (0, "narrow", 240..360),
        (0, "block_list_patch", 110..190),
        (0, "delete_vm", 35..85),
        (0, "create_group_vm", 0..1),
        (2, "narrow", 420..580),
        (4, "block_list_refresh", 1..2),
        (6, "create_group_vm", 150..250),
    ] {
        let count = count_events(&workload, phase_index, label);
        assert!(expected_counts.contains(&count), "phase {phase_index} has {count} of {label}");
    }
}

#[test]
fn phases_take_settings_and_refuse_bad_ones() {
    let workload =
        generate_phases(20, &["narrow,changes=0,wide-changes=0.5", "calm,seconds=2,kill-leader-at=1"]).unwrap();
    workload.validate().unwrap();
    assert_eq!([count_events(&workload, 0, "wide"), count_events(&workload, 1, "restart_leader")], [5, 1]);
    assert!(workload.phases.iter().all(|phase| phase.is_isolated));
    for text in ["", "calm,rate=1", "calm,changes=-1", "calm,changes", "calm,seconds=0", "calm,kill-leader-at=10"] {
        assert!(generate_phases(20, &[text]).is_err(), "{text}");
    }
}

#[test]
fn faults_of_a_phase_end_at_its_return_time() {
    let workload = generate_phases(20, &["narrow,stutter-relay-at=1,kill-zone-at=2,return-at=3"]).unwrap();
    workload.validate().unwrap();
    assert_eq!(count_events(&workload, 0, "pause_relay"), 5);
    assert_eq!(workload.events.iter().find(|event| event.label == "restart_zone").unwrap().time_ms, 3000);
    for text in ["narrow,return-at=1", "narrow,kill-relay-at=2,return-at=1", "narrow,kill-relay-at=2,return-at=10"] {
        assert!(generate_phases(20, &[text]).is_err(), "{text}");
    }
}
