//! The guest's run state and link states, and QEMU's capabilities, end as their owner has set them.

use std::collections::BTreeSet;

use epochwall_hypervisor::{LinkSetting, Placement, RunState};

use crate::faults::{count_steps, run_test};
use crate::mock::{EPOCH, Fault, SOURCE, TARGET, Testbed};
use crate::tags::get_run_states;

const CONNECTED: &str = "unix:/port,server=on";
const DISCONNECTED: &str = "disconnected:unix:/port,server=on";

/// Starts a migration, and kills its driver during the copy, which then waits.
pub async fn start_unobserved_copy(testbed: &Testbed) {
    testbed.world.lock().remaining_pass_count = usize::MAX;
    let crash_driver = async {
        while testbed.world.lock().copies[SOURCE].migration_status != "active" {
            tokio::task::yield_now().await;
        }
        let mut world = testbed.world.lock();
        world.faults = vec![(world.step_count + 8, Fault::CrashDriver)];
    };
    assert!(tokio::join!(testbed.run_driver_once(), crash_driver).0.is_none());
    testbed.repair_faults();
}

#[test]
fn unobserved_completion_changes_nothing_until_the_run_state_is_given() {
    let cases = [
        (false, RunState::Running, ["exited", "running"]),
        (false, RunState::Paused, ["exited", "paused"]),
        (true, RunState::Running, ["running", "exited"]),
        (true, RunState::Paused, ["postmigrate", "exited"]),
    ];
    for (is_rollback, run_state, expected) in cases {
        run_test(async {
            let testbed = Testbed::start(&[]);
            start_unobserved_copy(&testbed).await;
            testbed.world.lock().set_owner_run_state(run_state);
            testbed.world.lock().complete_copy();
            let repeat_command = async || match is_rollback {
                true => testbed.create_driver().abort_migration().await.map(drop),
                false => testbed.run_driver_once().await.unwrap().map(drop),
            };
            let error = repeat_command().await.unwrap_err();
            assert!(error.to_string().contains("--run-state running"), "{error:#}");
            assert_eq!(get_run_states(&testbed), ["postmigrate", "paused"]);
            assert_eq!(testbed.world.lock().placement, Placement::Staged(EPOCH));
            assert_eq!(testbed.world.lock().open_gate, Some(SOURCE));
            testbed.world.lock().options.run_state = Some(run_state);
            repeat_command().await.unwrap();
            assert_eq!(get_run_states(&testbed), expected);
        });
    }
}

#[test]
fn observed_run_state_overrides_the_option() {
    for (is_target_port_dead, expected) in [(false, ["exited", "paused"]), (true, ["postmigrate", "exited"])] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            start_unobserved_copy(&testbed).await;
            {
                let mut world = testbed.world.lock();
                world.set_owner_run_state(RunState::Paused);
                (world.remaining_pass_count, world.is_target_port_dead) = (1, is_target_port_dead);
                world.options.run_state = Some(RunState::Running);
            }
            let result = testbed.run_driver_once().await.unwrap();
            assert_eq!((result.is_err(), get_run_states(&testbed)), (is_target_port_dead, expected));
            if is_target_port_dead {
                assert_eq!(testbed.roll_back().await.unwrap(), RunState::Paused);
            }
        });
    }
}

/// The owner acts at one step, and the driver is killed at another. The owner can reverse its action before the repeat.
#[test]
fn guest_ends_in_the_run_state_that_its_owner_has_set() {
    let step_count = count_steps(&[]);
    let mut outcomes = BTreeSet::new();
    for (pause_step, crash_step) in
        (0..step_count).step_by(11).flat_map(|step| (0..=step_count).map(move |other| (step, other)))
    {
        for later_run_state in [None, Some(RunState::Running), Some(RunState::Paused)] {
            run_test(async {
                let faults = [(pause_step, Fault::SetRunState(RunState::Paused)), (crash_step, Fault::CrashDriver)];
                let testbed = Testbed::start(&faults);
                let first_result = testbed.run_driver_once().await;
                testbed.repair_faults();
                later_run_state.into_iter().for_each(|run_state| testbed.world.lock().set_owner_run_state(run_state));
                testbed.world.lock().complete_copy();
                // A guest that is paused before the copy is refused.
                let is_moved = testbed.run_driver().await.unwrap().is_ok();
                let world = testbed.world.lock();
                let context = format!("{faults:?}, then {later_run_state:?}: {world:?}");
                let expected = if world.owner_run_state == RunState::Paused { "paused" } else { "running" };
                assert_eq!(world.violations, [""; 0], "{context}");
                assert_eq!(world.copies[if is_moved { TARGET } else { SOURCE }].run_state, expected, "{context}");
                assert!(
                    is_moved || (expected == "paused" && world.copies[TARGET].run_state == "inmigrate"),
                    "{context}"
                );
                let is_asked = world.options.run_state.is_some();
                assert!(!is_asked || first_result.is_none(), "{context}");
                outcomes.insert((is_moved, expected, is_asked));
            });
        }
    }
    assert_eq!(outcomes.len(), 5, "{outcomes:?}");
}

#[test]
fn repeat_needs_no_run_state_after_the_handoff_of_an_observed_completion() {
    for run_state in [RunState::Running, RunState::Paused] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            start_unobserved_copy(&testbed).await;
            testbed.world.lock().set_owner_run_state(run_state);
            testbed.world.lock().remaining_pass_count = 1;
            let crash_driver = async {
                while testbed.world.lock().open_gate != Some(TARGET) {
                    tokio::task::yield_now().await;
                }
                let mut world = testbed.world.lock();
                world.faults = vec![(world.step_count, Fault::CrashDriver)];
            };
            assert!(tokio::join!(testbed.run_driver_once(), crash_driver).0.is_none());
            testbed.run_driver_once().await.unwrap().unwrap();
            assert_eq!(get_run_states(&testbed)[TARGET] == "running", run_state == RunState::Running);
        });
    }
}

#[test]
fn target_gets_the_link_state_that_the_source_shows() {
    // The link before the copy, at its end, and at the repeat; the source's back end at the repeat; the target's link.
    let cases = [
        ([true, true, true], CONNECTED, true),
        ([false, false, false], CONNECTED, false),
        ([true, false, false], CONNECTED, false),
        ([false, true, true], CONNECTED, true),
        ([true, false, false], DISCONNECTED, true),
        ([true, false, false], DISCONNECTED, false),
        ([false, false, false], DISCONNECTED, true),
        ([false, false, false], DISCONNECTED, false),
        ([true, false, true], CONNECTED, true),
    ];
    for is_handoff_lost in [false, true] {
        for (links, chardev, expected) in cases {
            run_test(async {
                let testbed = Testbed::start(&[]);
                testbed.world.lock().copies[SOURCE].is_link_up = links[0];
                start_unobserved_copy(&testbed).await;
                {
                    let mut world = testbed.world.lock();
                    world.copies[SOURCE].is_link_up = links[1];
                    world.complete_copy();
                    (world.copies[SOURCE].is_link_up, world.copies[SOURCE].chardev_filenames[0]) = (links[2], chardev);
                    (world.is_handoff_lost, world.options.run_state) = (is_handoff_lost, Some(RunState::Running));
                }
                if chardev == DISCONNECTED {
                    let error = testbed.run_driver_once().await.unwrap().unwrap_err();
                    assert!(error.to_string().contains("--link-state down"), "{error:#}");
                    assert_eq!(get_run_states(&testbed), ["postmigrate", "paused"]);
                }
                // The option counts only for a link whose setting is unknown.
                let is_up = expected == (chardev == DISCONNECTED);
                testbed.world.lock().options.link_setting =
                    Some(if is_up { LinkSetting::Up } else { LinkSetting::Down });
                let report = testbed.create_driver().migrate_vm("tcp:192.0.2.1:4444", std::future::pending()).await;
                assert_eq!(testbed.world.lock().copies[TARGET].is_link_up, expected, "{links:?}, {chardev}");
                assert_eq!(report.unwrap().down_links.contains("net"), !expected);
            });
        }
    }
}

#[test]
fn disconnected_link_gets_the_setting_of_its_last_sample() {
    for (is_up, is_driver_killed) in [(false, false), (true, false), (false, true), (true, true)] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            testbed.world.lock().copies[SOURCE].is_link_up = !is_up;
            testbed.world.lock().remaining_pass_count = usize::MAX;
            let wait_for_tag = async |text: &str, is_present: bool| {
                let read_tag = || testbed.world.lock().copies[SOURCE].tag.as_ref().map(|tag| tag.to_string());
                while read_tag().is_none_or(|tag| tag.replace('\\', "").contains(text) != is_present) {
                    tokio::task::yield_now().await;
                }
            };
            let change_link = async {
                wait_for_tag("disabled_links", is_up).await;
                testbed.world.lock().copies[SOURCE].is_link_up = is_up;
                wait_for_tag("disabled_links", !is_up).await;
                {
                    let source = &mut testbed.world.lock().copies[SOURCE];
                    (source.is_link_up, source.chardev_filenames[0]) = (false, DISCONNECTED);
                }
                wait_for_tag(r#""disconnected_links":["net""#, true).await;
                let mut world = testbed.world.lock();
                world.faults = Vec::from_iter(is_driver_killed.then_some((world.step_count, Fault::CrashDriver)));
                world.remaining_pass_count = 1;
            };
            assert_eq!(tokio::join!(testbed.run_driver_once(), change_link).0.is_none(), is_driver_killed);
            testbed.run_driver().await.unwrap().unwrap();
            assert_eq!(testbed.world.lock().copies[TARGET].is_link_up, is_up, "killed: {is_driver_killed}");
        });
    }
}

#[test]
fn capabilities_end_as_they_were_after_a_crash_at_any_step() {
    let list_capabilities = |names: &[&str]| BTreeSet::from_iter(names.iter().map(|name| name.to_string()));
    for names in [&[][..], &["events", "xbzrle"], &["return-path"]] {
        for is_target_port_dead in [false, true] {
            for step in 0..count_steps(&[]) + 20 {
                run_test(async {
                    let testbed = Testbed::start(&[(step, Fault::CrashDriver)]);
                    testbed.world.lock().is_target_port_dead = is_target_port_dead;
                    testbed
                        .world
                        .lock()
                        .copies
                        .iter_mut()
                        .for_each(|copy| copy.capabilities = list_capabilities(names));
                    if testbed.run_driver().await.is_none() {
                        testbed.run_driver().await;
                    }
                    let world = testbed.world.lock();
                    let survivor = &world.copies[if is_target_port_dead { SOURCE } else { TARGET }];
                    assert_eq!(survivor.capabilities, list_capabilities(names), "step {step}: {world:?}");
                });
            }
        }
    }
}

#[test]
fn detachment_reveals_a_link_change_after_the_last_sample() {
    for was_up in [false, true] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            testbed.world.lock().copies[SOURCE].is_link_up = was_up;
            let change_link_and_detach = async {
                while testbed.world.lock().copies[SOURCE].tag.is_none() {
                    tokio::task::yield_now().await;
                }
                let mut world = testbed.world.lock();
                world.was_detached_queue_started = Some(!was_up);
                (world.copies[SOURCE].is_link_up, world.copies[SOURCE].chardev_filenames[0]) = (false, DISCONNECTED);
            };
            let mut result = tokio::join!(testbed.run_driver_once(), change_link_and_detach).0.unwrap();
            if was_up {
                assert!(format!("{:#}", result.unwrap_err()).contains("--link-state down"));
                assert_eq!(get_run_states(&testbed), ["postmigrate", "paused"]);
                testbed.world.lock().options.link_setting = Some(LinkSetting::Down);
                result = testbed.run_driver_once().await.unwrap();
            }
            result.unwrap();
            assert_eq!(testbed.world.lock().copies[TARGET].is_link_up, !was_up);
        });
    }
}
