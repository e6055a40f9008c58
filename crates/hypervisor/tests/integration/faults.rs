//! Injects faults before and after every request of a migration.

use std::ops::Range;

use epochwall_hypervisor::{Firewall, Placement};

use crate::mock::{EPOCH, Fault, SOURCE, TARGET, Testbed};

const FAULTS: [Fault; 10] = [
    Fault::CrashDriver,
    Fault::Cancel,
    Fault::Kill(SOURCE),
    Fault::Kill(TARGET),
    Fault::Disconnect(SOURCE),
    Fault::Disconnect(TARGET),
    Fault::FailCopy,
    Fault::BreakReturnPath,
    Fault::LoseHandoff,
    Fault::StopStore,
];

pub fn run_test<T>(test: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test)
}

pub fn count_steps(faults: &[(usize, Fault)]) -> usize {
    run_test(async {
        let testbed = Testbed::start(faults);
        run_until_no_crash(&testbed).await;
        testbed.world.lock().step_count
    })
}

async fn run_until_no_crash(testbed: &Testbed) -> bool {
    loop {
        if let Some(result) = testbed.run_driver().await {
            return result.is_ok();
        }
    }
}

/// Repeats the command, and follows the instructions of its error.
async fn recover_migration(testbed: &Testbed) {
    let Some(Err(error)) = testbed.run_driver().await else { return };
    let message = format!("{error:#}");
    let has_source_died_after_copy = {
        let world = testbed.world.lock();
        // After a handoff the driver has its own proof, and must not need the operator's.
        world.copies[SOURCE].was_killed
            && world.open_gate != Some(TARGET)
            && !world.is_target_stale
            && world.copies.iter().all(|copy| copy.migration_status == "completed")
            && world.copies[TARGET].run_state == "paused"
    };
    if message.contains("repeat this with --roll-back") {
        testbed.roll_back().await.unwrap();
    } else if message.contains("--cutover") && has_source_died_after_copy {
        let epoch = testbed.world.lock().placement.get_epoch().unwrap();
        testbed.cut_over(epoch).await.unwrap();
        testbed.run_driver().await.unwrap().unwrap();
    }
}

/// Runs the driver under `faults`, repairs the store and the sockets, and runs it again if it failed. Returns the side
/// that runs the VM, after checking that it alone runs and forwards.
fn migrate_with_faults(faults: &[(usize, Fault)]) -> Option<usize> {
    run_test(async {
        let testbed = Testbed::start(faults);
        if !run_until_no_crash(&testbed).await {
            testbed.repair_faults();
            recover_migration(&testbed).await;
        }
        let world = testbed.world.lock();
        assert_eq!(world.violations, [""; 0], "{faults:?}");
        let is_on_source = matches!(world.placement, Placement::OnSource | Placement::Aborted(_));
        let is_on_target = matches!(world.placement, Placement::OnTarget(_));
        let running_sides: Vec<_> = (0..2).filter(|&side| world.copies[side].run_state == "running").collect();
        let &[side] = &running_sides[..] else {
            // The VM is lost only with the process that held its newest state.
            let was_killed = |side: usize| world.copies[side].was_killed;
            // Only these faults justify a cutover while the source exists. After it, a dead target may have run.
            let is_cutover_forced = is_on_target
                && faults.iter().any(|(_, fault)| matches!(fault, Fault::LoseHandoff | Fault::Disconnect(SOURCE)));
            let is_source_unusable = world.copies[SOURCE].run_state == "exited" || is_cutover_forced;
            let is_lost =
                (was_killed(SOURCE) && !world.copies[TARGET].has_run) || (was_killed(TARGET) && is_source_unusable);
            assert!(running_sides.is_empty() && is_lost, "{faults:?}: {world:?}");
            // A loaded target may stay paused only if it is stale: the VM returned to its source, which then died.
            let is_target_stale = was_killed(SOURCE) && (is_on_source || world.is_target_stale);
            assert!(world.copies[TARGET].run_state != "paused" || is_target_stale, "{faults:?}: {world:?}");
            return None;
        };
        let is_placed = if side == SOURCE { is_on_source } else { is_on_target };
        assert_eq!((world.open_gate, is_placed), (Some(side), true), "{faults:?}: {world:?}");
        assert!(side == SOURCE || world.copies[TARGET].has_announced, "{faults:?}: {world:?}");
        assert!(world.copies[side].capabilities.is_empty(), "{faults:?}: {world:?}");
        Some(side)
    })
}

fn list_outcomes(fault: Fault) -> Vec<Option<usize>> {
    let mut outcomes: Vec<_> = (0..count_steps(&[])).map(|step| migrate_with_faults(&[(step, fault)])).collect();
    outcomes.dedup();
    outcomes
}

#[test]
fn migration_without_faults_ends_the_source() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        assert_eq!(testbed.run_driver().await.unwrap().unwrap(), EPOCH);
        assert_eq!(testbed.world.lock().copies.each_ref().map(|copy| copy.run_state), ["exited", "running"]);
        let error = testbed.roll_back().await.unwrap_err();
        assert_eq!(error.to_string(), "the VM already runs on its target");
    });
}

#[test]
fn target_that_awaits_no_migration_is_left_alone() {
    for run_state in ["running", "paused", "prelaunch"] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            testbed.world.lock().copies[TARGET].run_state = run_state;
            let error = testbed.run_driver().await.unwrap().unwrap_err();
            assert!(error.to_string().starts_with("nothing was changed"), "{error:#}");
            let world = testbed.world.lock();
            assert_eq!((world.copies[TARGET].run_state, world.placement), (run_state, Placement::OnSource));
        });
    }
}

#[test]
fn listening_target_stays_paused_until_its_gate_is_open() {
    run_test(async {
        let testbed = Testbed::start(&[]);
        testbed.world.lock().copies[TARGET].migration_status = "setup";
        let result = testbed.run_driver().await.unwrap();
        assert_eq!(testbed.world.lock().violations, [""; 0]);
        assert_eq!(result.unwrap(), EPOCH);
    });
}

#[test]
fn rollback_leaves_the_source_paused_after_the_target_has_run() {
    for run_state in ["exited", "paused", "io-error", "shutdown"] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            testbed.run_driver().await.unwrap().unwrap();
            // The source missed its `quit`.
            testbed.world.lock().copies[SOURCE].run_state = "postmigrate";
            testbed.world.lock().copies[TARGET].run_state = run_state;
            testbed.roll_back().await.unwrap_err();
            assert_eq!(testbed.world.lock().copies.each_ref().map(|copy| copy.run_state), ["postmigrate", run_state]);
        });
    }
}

#[test]
fn rollback_keeps_a_target_that_has_run_whatever_the_state_of_the_source() {
    for (run_state, migration_status) in [("inmigrate", "none"), ("prelaunch", "completed"), ("paused", "completed")] {
        run_test(async {
            let testbed = Testbed::start(&[]);
            testbed.run_driver().await.unwrap().unwrap();
            {
                // Another process serves the source's socket, and the user has paused the VM.
                let [source, target] = &mut testbed.world.lock().copies;
                source.run_state = run_state;
                source.migration_status = migration_status;
                target.run_state = "paused";
            }
            let result = testbed.roll_back().await;
            let world = testbed.world.lock();
            assert_eq!((world.copies[TARGET].run_state, world.open_gate), ("paused", Some(TARGET)));
            result.unwrap_err();
        });
    }
}

#[test]
fn rollback_without_the_target_never_resumes_a_stale_source() {
    for fault in FAULTS {
        for step in 0..count_steps(&[]) {
            run_test(async {
                let testbed = Testbed::start(&[(step, fault)]);
                testbed.run_driver().await;
                testbed.repair_faults();
                testbed.world.lock().copies[TARGET].is_disconnected = true;
                let result = testbed.roll_back().await;
                let world = testbed.world.lock();
                assert_eq!(world.violations, [""; 0], "{fault:?} at step {step}");
                let is_returned = world.copies[SOURCE].run_state == "running" && world.open_gate == Some(SOURCE);
                assert_eq!(result.is_ok(), is_returned, "{fault:?} at step {step}: {world:?}");
            });
        }
    }
}

#[test]
fn target_stays_paused_while_an_unreachable_source_may_have_resumed() {
    for step in 0..count_steps(&[]) {
        let faults = [(0, Fault::BreakReturnPath), (step, Fault::Disconnect(SOURCE))];
        assert_ne!(migrate_with_faults(&faults), None);
    }
}

#[test]
fn rerun_completes_after_a_driver_crash_or_a_lost_handoff_at_any_step() {
    assert_eq!(list_outcomes(Fault::CrashDriver), [Some(TARGET)]);
    assert_eq!(list_outcomes(Fault::LoseHandoff), [Some(TARGET)]);
}

#[test]
fn cancellation_keeps_the_source_until_the_copy_ends() {
    assert_eq!(list_outcomes(Fault::Cancel), [Some(SOURCE), Some(TARGET)]);
}

#[test]
fn killed_target_loses_the_vm_only_after_the_source_has_quit() {
    assert_eq!(list_outcomes(Fault::Kill(TARGET)), [Some(SOURCE), None]);
}

#[test]
fn killed_source_loses_the_vm_only_before_the_target_has_loaded_it() {
    assert_eq!(list_outcomes(Fault::Kill(SOURCE)), [None, Some(TARGET)]);
}

#[test]
fn staged_migration_switches_over_without_the_store() {
    run_test(async {
        let testbed = Testbed::start(&[(0, Fault::StopStore)]);
        testbed.world.lock().placement = Placement::Staged(EPOCH);
        let error = testbed.run_driver().await.unwrap().unwrap_err();
        assert!(error.to_string().starts_with("the VM runs on its target"), "{error:#}");
        let world = testbed.world.lock();
        assert_eq!((world.copies[TARGET].run_state, world.open_gate), ("running", Some(TARGET)));
    });
}

/// Checks every 23rd pair, or all of them if `EPOCHWALL_EXHAUSTIVE` is set.
#[test]
fn any_two_faults_leave_one_running_copy_behind_the_open_gate() {
    let list_faults = |steps: Range<usize>| steps.flat_map(|step| FAULTS.map(|fault| (step, fault)));
    let pairs = list_faults(0..count_steps(&[]))
        .flat_map(|first| list_faults(first.0..count_steps(&[first])).map(move |second| [first, second]));
    let stride = if std::env::var_os("EPOCHWALL_EXHAUSTIVE").is_some() { 1 } else { 23 };
    let outcomes: Vec<_> = pairs.step_by(stride).map(|faults| migrate_with_faults(&faults)).collect();
    println!("checked {} pairs", outcomes.len());
    assert!(outcomes.contains(&Some(SOURCE)) && outcomes.contains(&Some(TARGET)));
}
