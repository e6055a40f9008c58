//! Targets that fail while the guest is paused, and the state in which a rollback leaves the source.

use std::time::Duration;

use epochwall_hypervisor::{Placement, RunState};

use crate::faults::run_test;
use crate::mock::{EPOCH, Fault, SOURCE, TARGET, Testbed};
use crate::observations::start_unobserved_copy;
use crate::tags::{create_port, get_run_states, start_after_copy};

fn start_with_partitioned_target() -> Testbed {
    let testbed = start_after_copy();
    testbed.world.lock().is_handoff_lost = true;
    testbed.world.lock().is_target_partitioned = true;
    testbed
}

#[test]
fn cutover_to_a_partitioned_target_is_reverted() {
    run_test(async {
        let testbed = start_with_partitioned_target();
        assert_eq!(testbed.run_driver().await.unwrap().unwrap_err().to_string(), "the VM runs on its source");
        assert_eq!(get_run_states(&testbed), ["running", "exited"]);
        assert_eq!(testbed.world.lock().open_gate, Some(SOURCE));
    });
}

#[test]
fn interrupted_revert_leaves_one_running_copy_after_the_partition() {
    for fault in [Fault::CrashDriver, Fault::StopStore, Fault::Disconnect(SOURCE), Fault::Disconnect(TARGET)] {
        for step in 0..100 {
            run_test(async {
                let testbed = start_with_partitioned_target();
                testbed.world.lock().faults.push((step, fault));
                testbed.run_driver().await;
                testbed.repair_faults();
                testbed.world.lock().is_target_partitioned = false;
                if testbed.run_driver().await.unwrap().is_err_and(|error| error.to_string().contains("--roll-back")) {
                    testbed.roll_back().await.unwrap();
                }
                let world = testbed.world.lock();
                let running_sides: Vec<_> = (0..2).filter(|&side| world.copies[side].run_state == "running").collect();
                assert_eq!(world.violations, [""; 0], "{fault:?} at step {step}");
                assert_eq!(running_sides, [world.open_gate.unwrap()], "{fault:?} at step {step}: {world:?}");
            });
        }
    }
}

#[test]
fn cutover_is_not_reverted_after_the_target_has_run_and_was_paused() {
    let mut run_count = 0;
    for step in 0..70 {
        run_test(async {
            let testbed = start_after_copy();
            {
                let mut world = testbed.world.lock();
                (world.placement, world.open_gate) = (Placement::OnTarget(EPOCH), Some(TARGET));
                world.copies[SOURCE].is_disconnected = true;
                world.faults.push((step, Fault::CrashDriver));
            }
            testbed.run_driver().await;
            testbed.repair_faults();
            if testbed.world.lock().copies[TARGET].has_run {
                run_count += 1;
                testbed.world.lock().copies[TARGET].run_state = "paused";
                testbed.world.lock().open_gate = None;
                testbed.roll_back().await.unwrap_err();
                assert_eq!(get_run_states(&testbed), ["postmigrate", "paused"], "step {step}");
            }
        });
    }
    assert!(run_count > 0);
}

#[test]
fn lagging_target_causes_a_rollback_before_the_timeout_of_the_cutover() {
    run_test(async {
        let testbed = start_after_copy();
        testbed.world.lock().is_handoff_lost = true;
        testbed.world.lock().is_target_lagging = true;
        testbed.run_driver().await.unwrap().unwrap_err();
        assert_eq!(testbed.world.lock().violations, [""; 0]);
        assert_eq!(get_run_states(&testbed), ["running", "exited"]);
    });
}

#[test]
fn copy_that_stalls_while_the_guest_is_paused_is_cancelled() {
    for is_monitor_blocked in [false, true] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            {
                let mut world = testbed.world.lock();
                (world.is_final_phase_stalled, world.is_monitor_blocked) = (true, is_monitor_blocked);
                world.options.pause_timeout = Duration::from_secs(1);
            }
            let result = tokio::time::timeout(Duration::from_secs(90), testbed.run_driver()).await;
            let error = result.expect("the driver waits without a timeout").unwrap().unwrap_err();
            assert!(format!("{error:#}").contains("for over --pause-timeout 1s"), "{error:#}");
            assert_eq!(get_run_states(&testbed), ["running", "exited"]);
        });
    }
}

#[test]
fn cancellation_frees_a_source_whose_monitor_is_blocked() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        testbed.world.lock().is_final_phase_stalled = true;
        testbed.world.lock().is_monitor_blocked = true;
        let cancellation = async {
            while get_run_states(&testbed)[SOURCE] != "finish-migrate" {
                tokio::task::yield_now().await;
            }
        };
        let error = testbed.create_driver().migrate_vm("tcp:192.0.2.1:4444", cancellation).await.unwrap_err();
        assert_eq!(format!("{error:#}"), "the VM runs on its source: the migration was cancelled");
    });
}

#[test]
fn rollback_does_not_resume_a_guest_that_has_halted() {
    for run_state in ["shutdown", "guest-panicked", "watchdog", "internal-error"] {
        run_test(async {
            let testbed = start_after_copy();
            testbed.world.lock().copies[TARGET].run_state = run_state;
            testbed.run_driver().await.unwrap().unwrap_err();
            assert_eq!(testbed.roll_back().await.unwrap(), RunState::Paused);
            assert_eq!(get_run_states(&testbed), ["postmigrate", "exited"]);
        });
    }
}

#[test]
fn target_port_of_a_removed_nic_is_not_required() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        testbed.world.lock().network.source_nics = vec![create_port(None, "tap0")];
        testbed.world.lock().network.target_nics = vec![create_port(None, "tap0"), create_port(Some("stale"), "tap1")];
        let detach_port = async {
            while testbed.world.lock().placement == Placement::OnSource {
                tokio::task::yield_now().await;
            }
            testbed.world.lock().network.target_nics.pop();
        };
        let (result, ()) = tokio::join!(testbed.run_driver(), detach_port);
        assert_eq!(result.unwrap().unwrap(), EPOCH);
    });
}

#[test]
fn target_that_does_not_list_its_ports_gets_no_vm() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        testbed.world.lock().is_port_list_stalled = true;
        let error = testbed.run_driver().await.unwrap().unwrap_err();
        assert_eq!(format!("{error:#}"), "the VM runs on its source: the target agent has not listed the ports");
        assert_eq!(get_run_states(&testbed), ["running", "exited"]);
    });
}

#[test]
fn repeat_requires_the_ports_that_the_first_run_has_checked() {
    for target_nics in [vec![], vec![create_port(None, "tap9")]] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            testbed.world.lock().network.source_nics = vec![create_port(None, "tap0")];
            testbed.world.lock().network.target_nics = vec![create_port(None, "tap0")];
            start_unobserved_copy(&testbed).await;
            {
                let mut world = testbed.world.lock();
                (world.network.source_nics, world.network.target_nics) = (Vec::new(), target_nics);
                world.remaining_pass_count = 1;
            }
            let error = testbed.run_driver().await.unwrap().unwrap_err();
            assert_eq!(format!("{error:#}"), "the VM runs on its source: the port is disconnected");
        });
    }
}

#[test]
fn port_that_fails_after_the_handoff_fails_the_command_and_its_repeat() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        let disconnect_port = async {
            while testbed.world.lock().open_gate != Some(TARGET) {
                tokio::task::yield_now().await;
            }
            testbed.world.lock().is_target_port_dead = true;
        };
        let (first_result, ()) = tokio::join!(testbed.run_driver(), disconnect_port);
        for result in [first_result, testbed.run_driver().await] {
            assert!(result.unwrap().unwrap_err().to_string().contains("its network is not confirmed"));
            assert_eq!(get_run_states(&testbed), ["exited", "running"]);
        }
        testbed.world.lock().is_target_port_dead = false;
        assert_eq!(testbed.run_driver().await.unwrap().unwrap(), EPOCH);
    });
}
