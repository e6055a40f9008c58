use std::fs;

use super::*;

#[test]
fn the_storm_has_the_stated_shape() {
    let workload = Scenario::Storm.generate_workload(&ScenarioConfig::new(300, 60)).unwrap();
    workload.validate().unwrap();
    assert_eq!((workload.vms.len(), workload.policies.len(), workload.count_rules()), (6000, 400, 400 * 800));
    assert!(workload.vms.iter().all(|vm| (1..=5).contains(&vm.policies.len())));
    assert!(workload.policies.iter().all(|policy| policy.rules.len() <= 20_000));
    let select_events = |label: &'static str| workload.events.iter().filter(move |event| event.label == label);
    assert_eq!((select_events("wide").count(), select_events("evacuation").count()), (30, 400));
    assert!((17_500..18_500).contains(&select_events("narrow").count()));
    let count_vms = |policy| workload.vms.iter().filter(|vm| vm.policies.contains(policy)).count();
    let list_policies = |label| {
        select_events(label).filter_map(|event| event.kind.get_policy()).collect::<std::collections::HashSet<_>>()
    };
    assert!(list_policies("wide").into_iter().all(|policy| count_vms(policy) == 6000 / 12));
    assert!(list_policies("narrow").into_iter().all(|policy| (1..6000 / 20).contains(&count_vms(policy))));
}

#[test]
fn a_written_scenario_reads_back_equal() {
    let config = ScenarioConfig { abusive_changes_per_second: 50, ..ScenarioConfig::new(4, 2) };
    let workload = Scenario::Storm.generate_workload(&config).unwrap();
    let directory = tempfile::tempdir().unwrap();
    workload.write_directory(directory.path()).unwrap();
    assert!(Workload::read_directory(directory.path()).unwrap() == workload);
    assert!(workload.write_directory(directory.path()).is_err());
}

#[test]
fn a_bad_event_is_refused_with_its_cause() {
    let cases = [
        (r#"{"id": 1, "time_ms": 0, "type": "delete_vm", "vm": "absent"}"#, "unknown VM \"absent\""),
        (r#"{"id": 1, "time_ms": 0, "type": "kill", "target": "rack", "name": "absent"}"#, "unknown rack \"absent\""),
        (r#"{"id": 1, "time_ms": 0, "type": "restart", "kill": 7}"#, "kill \"7\" is not an earlier kill event"),
        (r#"{"id": 1, "time_ms": 0, "type": "patch_address_set", "set": "absent"}"#, "unknown address set \"absent\""),
        (r#"{"id": 1, "time_ms": -0.5, "type": "delete_vm", "vm": "a"}"#, "-0.5 ms is negative"),
        (r#"{"id": 1, "time_ms": 0.5, "type": "explode"}"#, "events.jsonl:1"),
    ];
    for (event, expected) in cases {
        let directory = tempfile::tempdir().unwrap();
        Workload::default().write_directory(directory.path()).unwrap();
        fs::write(directory.path().join("events.jsonl"), event).unwrap();
        let error = format!("{:#}", Workload::read_directory(directory.path()).err().unwrap());
        assert!(error.contains(expected), "{error}");
    }
}
