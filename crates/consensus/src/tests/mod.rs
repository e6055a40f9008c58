//! Tests with real sockets and disks. They are inside the crate so that they can inject disk faults.

mod cluster;
mod disk_faults;
mod file_faults;
mod first_starts;
mod leadership;
mod membership;
mod moved_disks;
mod progress;
mod proposal_bounds;
mod proxy;
mod raft_peer;
mod random_faults;
mod replication;
mod returning;
mod surviving_voters;
mod total_loss;
mod voter_lists;

use std::fmt::Debug;
use std::io::{self, Read};
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use parking_lot::Mutex;

pub use self::file_faults::{get_simulated_space, inject_read_fault};
use crate::{CommittedEntry, SnapshotWriter, StateMachine};

/// Turns a hang into a failure. No test depends on how long a step takes.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Consulted by the log's writer before it writes and synchronizes a batch.
#[derive(Default)]
pub struct DiskFaults {
    pub is_stalled: AtomicBool,
    pub is_full: AtomicBool,
    pub latency: Mutex<Duration>,
}

impl DiskFaults {
    pub fn inject(&self) -> io::Result<()> {
        block_while(&self.is_stalled);
        let latency = *self.latency.lock();
        std::thread::sleep(latency);
        if self.is_full.load(Ordering::SeqCst) { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }
}

fn block_while(flag: &AtomicBool) {
    while flag.load(Ordering::SeqCst) {
        std::thread::sleep(Duration::from_millis(5));
    }
}

type TermAndData = (u64, Option<Bytes>);

/// Records every entry. An entry's output is its position.
#[derive(Default)]
pub struct History {
    /// `None` until a snapshot is restored.
    entries: Mutex<Option<Vec<TermAndData>>>,
    term: Mutex<u64>,
    /// While it is set, `apply` blocks.
    is_stalled: AtomicBool,
    /// While it is set, snapshots fail as on a full disk, and are counted.
    failed_snapshot_count: Mutex<Option<usize>>,
}

impl History {
    pub fn get_contents(&self) -> Vec<Bytes> {
        self.entries.lock().iter().flatten().filter_map(|(_, data)| data.clone()).collect()
    }
}

impl StateMachine for History {
    type Output = usize;

    fn is_certificate_revoked(&self, serial: &str) -> bool {
        self.entries.lock().iter().flatten().any(|(_, data)| data.as_deref() == Some(serial.as_bytes()))
    }

    fn record_term(&self, term: u64) {
        *self.term.lock() = term;
    }

    fn apply(&self, new_entries: Vec<CommittedEntry>) -> Vec<usize> {
        let term = *self.term.lock();
        assert!(new_entries.iter().all(|entry| entry.term <= term), "an entry is later than the recorded term {term}");
        block_while(&self.is_stalled);
        let mut entries = self.entries.lock();
        let entries = entries.as_mut().expect("a snapshot must be restored before the first entry");
        let first_position = entries.len();
        entries.extend(new_entries.into_iter().map(|entry| (entry.term, entry.data)));
        (first_position..entries.len()).collect()
    }

    fn capture_snapshot(&self) -> SnapshotWriter {
        if let Some(count) = &mut *self.failed_snapshot_count.lock() {
            *count += 1;
            return Box::new(|_| Err(rustix::io::Errno::NOSPC.into()));
        }
        let entries = self.entries.lock().clone().unwrap_or_default();
        Box::new(move |writer| writer.write_all(&postcard::to_stdvec(&entries).unwrap()))
    }

    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        *self.entries.lock() = Some(postcard::from_bytes(&bytes).map_err(io::Error::other)?);
        Ok(())
    }
}

async fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match get_value() {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(5)).await,
            }
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll).await.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

async fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    wait_for_value(description, || is_met().then_some(())).await;
}

/// Runs the cases of one test together, because they spend most of their time waiting for timeouts.
async fn check_concurrently<T: Copy + Debug>(cases: impl IntoIterator<Item = T>, check: impl AsyncFn(T)) {
    let run_case = async |case| {
        assert!(AssertUnwindSafe(check(case)).catch_unwind().await.is_ok(), "case {case:?} failed");
    };
    join_all(cases.into_iter().map(run_case)).await;
}
