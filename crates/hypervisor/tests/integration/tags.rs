//! QEMU processes that belong to another migration, and targets that cannot take the VM.

use epochwall_hypervisor::{Backend, NicPort, Placement};
use serde_json::{Value, json};

use crate::faults::run_test;
use crate::mock::{EPOCH, SOURCE, TARGET, Testbed};

fn create_tag(vm: &str, epoch: u64, role: &str) -> Option<Value> {
    let run_state = (role == "target").then_some("running");
    let tag = json!({"vm": vm, "epoch": epoch, "role": role, "run_state": run_state, "disconnected_links": ["unused"]});
    Some(tag.to_string().into())
}

pub fn get_run_states(testbed: &Testbed) -> [&'static str; 2] {
    testbed.world.lock().copies.each_ref().map(|copy| copy.run_state)
}

/// Both copies are paused at the end of the copy of `EPOCH`, which a driver has observed.
pub fn start_after_copy() -> Testbed {
    let testbed = Testbed::start(&[]);
    {
        let mut world = testbed.world.lock();
        world.placement = Placement::Staged(EPOCH);
        for (side, run_state, role) in [(SOURCE, "postmigrate", "source"), (TARGET, "paused", "target")] {
            let copy = &mut world.copies[side];
            (copy.run_state, copy.migration_status, copy.tag) = (run_state, "completed", create_tag("vm", EPOCH, role));
        }
    }
    testbed
}

#[test]
fn target_of_an_earlier_migration_is_not_resumed() {
    for placement in [Placement::OnTarget(EPOCH + 1), Placement::Staged(EPOCH + 1)] {
        run_test(async {
            let testbed = start_after_copy();
            {
                let mut world = testbed.world.lock();
                (world.copies[SOURCE].run_state, world.placement, world.open_gate) =
                    ("exited", placement, Some(TARGET));
            }
            let result = testbed.run_driver().await.unwrap();
            assert_eq!(get_run_states(&testbed), ["exited", "paused"]);
            assert!(result.unwrap_err().to_string().starts_with("nothing was changed"));
        });
    }
}

#[test]
fn source_of_an_earlier_migration_is_not_resumed() {
    for placement in [Placement::Aborted(EPOCH + 1), Placement::OnSource] {
        run_test(async {
            let testbed = start_after_copy();
            testbed.world.lock().placement = placement;
            testbed.roll_back().await.unwrap_err();
            assert_eq!(get_run_states(&testbed), ["postmigrate", "paused"]);
        });
    }
}

#[test]
fn second_copy_gets_a_new_epoch() {
    run_test(async {
        // The source has resumed by itself after a copy to another target process.
        let testbed = Testbed::start(&[]);
        {
            let mut world = testbed.world.lock();
            world.placement = Placement::Staged(EPOCH - 1);
            world.copies[SOURCE].tag = create_tag("vm", EPOCH - 1, "source");
        }
        assert_eq!(testbed.run_driver().await.unwrap().unwrap(), EPOCH);
    });
}

#[test]
fn qemu_of_another_vm_is_not_quit() {
    for tag in [None, create_tag("other", EPOCH, "target")] {
        for placement in [Placement::OnSource, Placement::Staged(EPOCH)] {
            run_test(async {
                let testbed = start_after_copy();
                {
                    let mut world = testbed.world.lock();
                    (world.copies[SOURCE].run_state, world.copies[TARGET].tag) = ("running", tag.clone());
                    world.placement = placement;
                }
                testbed.run_driver().await.unwrap().unwrap_err();
                assert_eq!(testbed.world.lock().placement, placement);
                let _ = testbed.roll_back().await;
                assert_eq!(get_run_states(&testbed), ["running", "paused"]);
            });
        }
    }
}

#[test]
fn untagged_source_does_not_get_the_gate_back() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        {
            let mut world = testbed.world.lock();
            (world.placement, world.open_gate) = (Placement::OnTarget(EPOCH), Some(TARGET));
            world.copies[SOURCE].tag = create_tag("vm", EPOCH, "resumed");
        }
        testbed.run_driver().await.unwrap().unwrap_err();
        testbed.roll_back().await.unwrap_err();
        assert_eq!(testbed.world.lock().open_gate, Some(TARGET));
        assert_eq!(get_run_states(&testbed), ["running", "inmigrate"]);
    });
}

#[test]
fn repeat_does_not_resume_a_vm_that_its_owner_has_paused() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        testbed.run_driver().await.unwrap().unwrap();
        testbed.world.lock().copies[TARGET].run_state = "paused";
        testbed.run_driver().await.unwrap().unwrap();
        assert_eq!(get_run_states(&testbed), ["exited", "paused"]);
    });
}

#[test]
fn vm_returns_to_its_source_if_the_target_has_a_disk_error_or_no_agent() {
    for (run_state, is_target_agent_down) in [("io-error", false), ("paused", true)] {
        run_test(async {
            let testbed = start_after_copy();
            testbed.world.lock().copies[TARGET].run_state = run_state;
            testbed.world.lock().is_target_agent_down = is_target_agent_down;
            let error = testbed.run_driver().await.unwrap().unwrap_err();
            assert_eq!(error.to_string(), "the VM runs on its source");
            assert_eq!(get_run_states(&testbed), ["running", "exited"]);
            assert_eq!(testbed.world.lock().placement, Placement::Aborted(EPOCH));
        });
    }
}

#[test]
fn store_cuts_over_while_the_release_is_stalled() {
    run_test(async {
        let testbed = start_after_copy();
        testbed.world.lock().is_release_stalled = true;
        assert_eq!(testbed.run_driver().await.unwrap().unwrap(), EPOCH);
        assert_eq!(get_run_states(&testbed), ["exited", "running"]);
    });
}

#[test]
fn source_is_not_quit_if_the_target_dies_during_the_handoff() {
    for is_handoff_lost in [false, true] {
        run_test(async {
            let testbed = start_after_copy();
            testbed.world.lock().handoff_victim = Some(TARGET);
            testbed.world.lock().is_handoff_lost = is_handoff_lost;
            testbed.run_driver().await.unwrap().unwrap_err();
            assert_eq!(get_run_states(&testbed), ["running", "exited"]);
        });
    }
}

#[test]
fn repeat_rolls_back_if_the_port_of_the_target_is_dead() {
    run_test(async {
        let testbed = start_after_copy();
        testbed.world.lock().is_target_port_dead = true;
        testbed.run_driver().await.unwrap().unwrap_err();
        assert_eq!(get_run_states(&testbed), ["running", "exited"]);
    });
}

#[test]
fn source_is_not_resumed_if_another_qemu_has_received_its_copy() {
    run_test(async {
        let testbed = start_after_copy();
        {
            let target = &mut testbed.world.lock().copies[TARGET];
            (target.run_state, target.migration_status) = ("inmigrate", "setup");
        }
        let error = testbed.run_driver().await.unwrap().unwrap_err();
        testbed.roll_back().await.unwrap_err();
        assert_eq!(get_run_states(&testbed), ["postmigrate", "inmigrate"]);
        assert!(error.to_string().contains("led to another QEMU"), "{error}");
        testbed.world.lock().copies[TARGET].run_state = "exited";
        testbed.roll_back().await.unwrap();
        assert_eq!(get_run_states(&testbed), ["running", "exited"]);
    });
}

#[test]
fn first_run_rolls_back_if_the_port_of_the_target_is_dead_after_the_copy() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        testbed.world.lock().is_target_port_dead = true;
        testbed.run_driver().await.unwrap().unwrap_err();
        assert_eq!(get_run_states(&testbed), ["running", "exited"]);
    });
}

#[test]
fn repeat_rolls_back_if_the_port_of_the_target_was_detached() {
    run_test(async {
        let testbed = start_after_copy();
        testbed.world.lock().network.source_nics.push(NicPort { nic: None, backend: None });
        testbed.run_driver().await.unwrap().unwrap_err();
        assert_eq!(get_run_states(&testbed), ["running", "exited"]);
    });
}

pub fn create_port(nic: Option<&str>, tap: &str) -> NicPort {
    NicPort { nic: nic.map(|nic| nic.parse().unwrap()), backend: Some(Backend::Tap(tap.to_owned())) }
}

#[test]
fn port_that_is_replaced_during_the_copy_causes_a_rollback() {
    for (nic, tap, is_rolled_back) in [(None, "tap0", false), (Some("other"), "tap0", true), (None, "tap1", true)] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            testbed.world.lock().network.target_nics = vec![create_port(None, "tap0")];
            let replace_port = async {
                while testbed.world.lock().placement == Placement::OnSource {
                    tokio::task::yield_now().await;
                }
                testbed.world.lock().network.target_nics = vec![create_port(nic, tap)];
            };
            let (result, ()) = tokio::join!(testbed.run_driver(), replace_port);
            assert_eq!(result.unwrap().is_err(), is_rolled_back);
            assert_eq!(get_run_states(&testbed)[SOURCE] == "running", is_rolled_back);
        });
    }
}

#[test]
fn target_qemu_with_swapped_taps_is_refused() {
    let describe_network = |taps: [&str; 2]| {
        let describe_nic = |index: usize| {
            let nic = format!("nic{index}: index=0,type=nic,model=virtio-net-pci,macaddr=52:54:00:00:00:0{index}");
            format!("{nic}\r\n \\ net{index}: index=0,type=tap,ifname={},script=no\r\n", taps[index])
        };
        describe_nic(0) + &describe_nic(1)
    };
    for (taps, is_refused) in [(["tap2", "tap3"], false), (["tap3", "tap2"], true)] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            {
                let mut world = testbed.world.lock();
                world.network.source_nics = vec![create_port(None, "tap0"), create_port(Some("storage"), "tap1")];
                world.network.target_nics = vec![create_port(None, "tap2"), create_port(Some("storage"), "tap3")];
                world.copies[SOURCE].network_description = describe_network(["tap0", "tap1"]);
                world.copies[TARGET].network_description = describe_network(taps);
            }
            let error = testbed.run_driver().await.unwrap().err().map(|error| format!("{error:#}"));
            assert_eq!(error.map(|error| error.contains("the port of NIC storage")), is_refused.then_some(true));
        });
    }
}

#[test]
fn repeat_reports_the_run_state_of_the_target() {
    for run_state in ["paused", "running"] {
        run_test(async {
            let testbed = start_after_copy();
            {
                let mut world = testbed.world.lock();
                (world.copies[SOURCE].run_state, world.open_gate) = ("exited", Some(TARGET));
                (world.copies[TARGET].run_state, world.copies[TARGET].tag) =
                    (run_state, create_tag("vm", EPOCH, "resumed"));
            }
            let report = testbed.create_driver().migrate_vm("tcp:192.0.2.1:4444", std::future::pending()).await;
            assert_eq!(report.unwrap().is_paused, run_state == "paused");
        });
    }
}
