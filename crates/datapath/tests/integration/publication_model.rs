//! Explores the interleavings of workers and the agent over the real `src/publication.rs`. A snapshot's gates are just
//! a rule version. Each `Fault` removes one safety rule, to show that the checks can fail.

use std::sync::Arc;
use std::time::Duration;

use loom::sync::Mutex;
use loom::thread;

use crate::publication::{Publication, Snapshot};

const OLD_DEADLINE: Duration = Duration::from_secs(5);
const NEW_DEADLINE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    NoDrain,
    DeadlineOutsideSnapshot,
    ClockBeforeClassification,
}

/// What is true in real time, across all hosts.
#[derive(Clone, Copy, Default)]
struct World {
    now: Duration,
    acknowledged_version: u64,
}

fn create_snapshot(version: u64, lease_deadline: Duration) -> Snapshot<u64> {
    Snapshot { lease_deadline, gates: Arc::new(version) }
}

/// A forwarded batch must have no older version than the one acknowledged when its classification ended.
fn run_batch(publication: &Publication<u64>, worker_index: usize, world: &Mutex<World>, fault: Fault) {
    let read_clock = || world.lock().unwrap().now;
    let guard = publication.enter(worker_index);
    let early_time = (fault == Fault::ClockBeforeClassification).then(read_clock);
    let classify = |snapshot: &Snapshot<u64>| (*snapshot.gates, world.lock().unwrap().acknowledged_version);
    let ((version, acknowledged_version), mut is_forwarded) =
        guard.classify_under_lease(classify, || early_time.unwrap_or_else(read_clock));
    if fault == Fault::DeadlineOutsideSnapshot {
        is_forwarded = read_clock() < publication.get_current().lease_deadline;
    }
    assert!(!is_forwarded || version >= acknowledged_version, "forwarded under an old version");
}

fn check_model(batch_counts: &'static [usize], fault: Fault, run_agent: fn(&Publication<u64>, &Mutex<World>, Fault)) {
    let mut model = loom::model::Builder::new();
    // One worker is explored without a bound.
    model.preemption_bound = (batch_counts.len() > 1).then_some(2);
    model.check(move || {
        let publication = Arc::new(Publication::new(create_snapshot(1, OLD_DEADLINE), batch_counts.len()));
        let world = Arc::new(Mutex::new(World::default()));
        let spawn_worker = |(worker_index, &batch_count)| {
            let (publication, world) = (publication.clone(), world.clone());
            thread::spawn(move || (0..batch_count).for_each(|_| run_batch(&publication, worker_index, &world, fault)))
        };
        let workers: Vec<_> = batch_counts.iter().enumerate().map(spawn_worker).collect();
        run_agent(&publication, &world, fault);
        workers.into_iter().for_each(|worker| worker.join().unwrap());
    });
}

/// The agent renews its lease without waiting, applies version 2 and reports it.
fn apply_change(publication: &Publication<u64>, world: &Mutex<World>, fault: Fault) {
    publication.replace(create_snapshot(1, NEW_DEADLINE));
    publication.replace(create_snapshot(2, NEW_DEADLINE));
    if fault != Fault::NoDrain {
        publication.drain();
    }
    world.lock().unwrap().acknowledged_version = 2;
}

/// The lease runs out, so version 2 is acknowledged without this host. A new session then brings a new lease.
fn expire_session(publication: &Publication<u64>, world: &Mutex<World>, _: Fault) {
    *world.lock().unwrap() = World { now: OLD_DEADLINE, acknowledged_version: 2 };
    publication.replace(create_snapshot(2, NEW_DEADLINE));
    publication.drain();
}

#[test]
fn no_worker_forwards_under_old_rules_after_the_report() {
    check_model(&[2], Fault::None, apply_change);
    check_model(&[1, 1], Fault::None, apply_change);
}

#[test]
fn no_worker_forwards_under_old_rules_after_the_lease() {
    check_model(&[2], Fault::None, expire_session);
    check_model(&[1, 1], Fault::None, expire_session);
}

#[test]
#[should_panic(expected = "forwarded under an old version")]
fn the_model_catches_a_missing_drain() {
    check_model(&[1], Fault::NoDrain, apply_change);
}

#[test]
#[should_panic(expected = "forwarded under an old version")]
fn the_model_catches_a_deadline_outside_the_snapshot() {
    check_model(&[1], Fault::DeadlineOutsideSnapshot, expire_session);
}

#[test]
#[should_panic(expected = "forwarded under an old version")]
fn the_model_catches_a_clock_read_before_classification() {
    check_model(&[1], Fault::ClockBeforeClassification, expire_session);
}
