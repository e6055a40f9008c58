//! Records when this node was last active in each history, for [reconciliation](epochwall_protocol::history_ends).
//!
//! The file is in the runtime directory, which a restore keeps. It is valid only on the lease clock that wrote it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use epochwall_clock::{read_lease_clock, read_namespace_offset};
use epochwall_policy::Id;
use epochwall_protocol::HistoryId;
use epochwall_protocol::history_ends::{ACTIVITY_INTERVAL, ActivityReport, has_wall_clock_stepped};
use epochwall_protocol::lineage::Continuity;
use epochwall_transport::certificates::{WriteMode, write_file};
use epochwall_transport::renewal::read_unix_time;
use epochwall_transport::{ExpectedPeer, Link, Role, decode, encode, services};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, MissedTickBehavior, timeout};

use crate::Store;

/// Exceeds the number of histories that can be reconciled.
const HISTORY_LIMIT: usize = 8;
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const FILE_MODE: u32 = 0o600;

/// The boot id, and the offset of the time namespace.
type LeaseClockId = (Vec<u8>, Option<i128>);
type Records = BTreeMap<HistoryId, Record>;

#[derive(Serialize, Deserialize)]
struct Record {
    lease_time: Duration,
    unix_time: Duration,
    /// On the lease clock, when a majority last answered this node as its leader.
    quorum_time: Option<Duration>,
    voters: Vec<Id>,
}

pub(crate) struct ActivityRecords {
    path: PathBuf,
    clock_id: LeaseClockId,
    records: Mutex<Records>,
}

impl ActivityRecords {
    /// A missing or damaged file holds no records.
    pub fn open(path: PathBuf) -> Self {
        let boot_id =
            std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_else(|_| rand::random::<[u8; 16]>().into());
        let clock_id = (boot_id, read_namespace_offset().ok());
        let saved = std::fs::read(&path).ok().and_then(|bytes| decode::<(LeaseClockId, Records)>(&bytes).ok());
        let records = saved.filter(|(saved_id, _)| *saved_id == clock_id).map(|(_, records)| records);
        Self { path, clock_id, records: Mutex::new(records.unwrap_or_default()) }
    }

    fn write_record(&self, history: HistoryId, voters: Vec<Id>, quorum_time: Option<Duration>) -> anyhow::Result<()> {
        let mut records = self.records.lock();
        let quorum_time = quorum_time.max(records.get(&history).and_then(|record| record.quorum_time));
        records.insert(
            history,
            Record { lease_time: read_lease_clock(), unix_time: read_unix_time(), quorum_time, voters },
        );
        // Later histories are those of another cluster that had this address.
        records.retain(|&other, _| other <= history);
        while records.len() > HISTORY_LIMIT {
            records.pop_first();
        }
        let bytes = encode(&(&self.clock_id, &*records));
        drop(records);
        // An outdated record would prove too early an end.
        write_file(&self.path, &bytes, FILE_MODE, WriteMode::Replace)
            .inspect_err(|_| _ = std::fs::remove_file(&self.path))
    }

    fn build_reports(&self) -> Vec<ActivityReport> {
        let build_report = |(&history, record): (&HistoryId, &Record)| {
            let lease_age = read_lease_clock().saturating_sub(record.lease_time);
            let unix_age = read_unix_time().saturating_sub(record.unix_time);
            let age = if has_wall_clock_stepped(lease_age, unix_age) { lease_age } else { unix_age };
            let quorum_age = record.quorum_time.map(|time| age + record.lease_time.saturating_sub(time));
            ActivityReport { history, age, quorum_age, voters: record.voters.clone() }
        };
        self.records.lock().iter().map(build_report).collect()
    }
}

impl Store {
    pub(crate) async fn record_activity(self) {
        let mut interval = tokio::time::interval(ACTIVITY_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut has_failed = false;
        loop {
            interval.tick().await;
            let status = self.0.consensus.watch_status().borrow().clone();
            let history =
                self.read_state(|state| (state.lineage.continuity == Continuity::Verified).then_some(state.history));
            let Some(history) = history.flatten().filter(|_| status.leader.is_some()) else { continue };
            let voters = status.members.into_iter().filter(|member| member.is_voter).map(|member| member.id).collect();
            let now = read_lease_clock();
            let quorum_time = self.0.consensus.get_quorum_age().map(|age| now.saturating_sub(age));
            let store = self.clone();
            let Ok(result) =
                spawn_blocking(move || store.0.activity_records.write_record(history, voters, quorum_time)).await
            else {
                return;
            };
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
                tracing::warn!("cannot record this node's activity for a later restore: {error:#}");
            }
        }
    }

    pub(crate) async fn serve_activity_reports(self, mut link: Link) {
        link.sender.send(&self.0.activity_records.build_reports());
        // The client closes the link once it has the reports.
        _ = timeout(QUERY_TIMEOUT, link.receiver.receive::<()>()).await;
    }

    /// Returns the reports of each member that answers, each with the member's id and the time to which its age refers.
    pub async fn collect_activity_reports(&self) -> Vec<(Id, ActivityReport, Instant)> {
        let members = self.0.consensus.watch_status().borrow().members.clone();
        let mut queries = JoinSet::new();
        for member in members {
            let store = self.clone();
            queries.spawn(timeout(QUERY_TIMEOUT, async move {
                let reports = if member.id == store.0.id {
                    store.0.activity_records.build_reports()
                } else {
                    let peer = ExpectedPeer::with_id(Role::Store, member.id.clone());
                    let mut link = store.0.endpoint.connect(&member.address, services::ACTIVITY, peer).await.ok()?;
                    link.receiver.receive().await.ok()?
                };
                let received_at = Instant::now();
                Some(reports.into_iter().map(move |report| (member.id.clone(), report, received_at)))
            }));
        }
        queries.join_all().await.into_iter().flatten().flatten().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_outlast_the_process_but_not_the_boot() {
        let directory = tempfile::tempdir().unwrap();
        let open_records = || ActivityRecords::open(directory.path().join("activity"));
        let list_histories = || Vec::from_iter(open_records().build_reports().iter().map(|report| report.history));
        for history in [1, 1, 5] {
            open_records().write_record(history, Vec::new(), None).unwrap();
        }
        assert_eq!(list_histories(), [1, 5]);
        let other_boot = ActivityRecords { clock_id: (b"other".into(), None), ..open_records() };
        other_boot.write_record(5, Vec::new(), None).unwrap();
        assert_eq!(list_histories(), [0; 0]);
    }
}
