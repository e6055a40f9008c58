//! Explores the interleavings of workers and the agent over the real `src/publication.rs`. A snapshot's gates are just
//! a rule version. Each `Fault` removes one safety rule, to show that the checks can fail. Loom also fails a run in
//! which the publisher writes a snapshot that a worker reads.

use std::sync::Arc;
use std::time::Duration;

use loom::sync::Mutex;
use loom::thread;

use crate::publication::{Publisher, Reader};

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
    newest_deadline: Duration,
}

/// Acknowledges version 2 when dropped.
struct Acknowledgement<'a>(&'a Mutex<World>);

impl Drop for Acknowledgement<'_> {
    fn drop(&mut self) {
        self.0.lock().unwrap().acknowledged_version = 2;
    }
}

/// A forwarded batch must have no older version than the one acknowledged when its classification ended.
fn run_batch(reader: &mut Reader<u64>, world: &Mutex<World>, fault: Fault) {
    let read_clock = || world.lock().unwrap().now;
    let (is_forwarded, version, acknowledged_version) = reader.enter(|snapshot| {
        let early_time = (fault == Fault::ClockBeforeClassification).then(read_clock);
        let classify = || (*snapshot.gates, world.lock().unwrap().acknowledged_version);
        let ((version, acknowledged_version), mut is_forwarded) =
            snapshot.classify_under_lease(classify, || early_time.unwrap_or_else(read_clock));
        if fault == Fault::DeadlineOutsideSnapshot {
            let world = world.lock().unwrap();
            is_forwarded = world.now < world.newest_deadline;
        }
        (is_forwarded, version, acknowledged_version)
    });
    assert!(!is_forwarded || version >= acknowledged_version, "forwarded under an old version");
}

fn check_model(batch_counts: &'static [usize], fault: Fault, run_agent: fn(&mut Publisher<u64>, &Mutex<World>, Fault)) {
    let mut model = loom::model::Builder::new();
    // One worker is explored without a bound.
    model.preemption_bound = (batch_counts.len() > 1).then_some(2);
    model.check(move || {
        let (mut publisher, readers) = Publisher::new(batch_counts.len());
        publisher.publish(OLD_DEADLINE, |version| *version = 1, |_, _, _| ());
        let world = Arc::new(Mutex::new(World::default()));
        let spawn_worker = |(mut reader, &batch_count)| {
            let world = world.clone();
            thread::spawn(move || (0..batch_count).for_each(|_| run_batch(&mut reader, &world, fault)))
        };
        let workers: Vec<_> = readers.into_iter().zip(batch_counts).map(spawn_worker).collect();
        run_agent(&mut publisher, &world, fault);
        workers.into_iter().for_each(|worker| worker.join().unwrap());
    });
}

/// The agent renews its lease without waiting, applies version 2 and reports it.
fn apply_change(publisher: &mut Publisher<u64>, world: &Mutex<World>, fault: Fault) {
    publisher.extend_lease(NEW_DEADLINE);
    let acknowledge_early = |_, _: &_, _: &_| (fault == Fault::NoDrain).then(|| Acknowledgement(world));
    publisher.publish(NEW_DEADLINE, |version| *version += 1, acknowledge_early);
    drop(Acknowledgement(world));
}

/// The lease runs out, so version 2 is acknowledged without this host. A new session then brings a new lease.
fn expire_session(publisher: &mut Publisher<u64>, world: &Mutex<World>, _: Fault) {
    *world.lock().unwrap() = World { now: OLD_DEADLINE, acknowledged_version: 2, newest_deadline: NEW_DEADLINE };
    publisher.publish(NEW_DEADLINE, |version| *version += 1, |_, _, _| ());
}

/// The second change reuses the snapshot of version 1.
fn apply_two_changes(publisher: &mut Publisher<u64>, world: &Mutex<World>, _: Fault) {
    for acknowledged_version in [2, 3] {
        publisher.publish(NEW_DEADLINE, |version| *version += 1, |_, _, _| ());
        world.lock().unwrap().acknowledged_version = acknowledged_version;
    }
}

#[test]
fn no_snapshot_is_reused_while_a_worker_reads_it() {
    check_model(&[1], Fault::None, apply_two_changes);
    check_model(&[1, 1], Fault::None, apply_two_changes);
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
