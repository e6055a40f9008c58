//! Packet counters and the drop log.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use az::SaturatingAs;
use epochwall_policy::{Direction, Id, PacketHeader};
use serde::Serialize;

use crate::DropReason;
use crate::verdict::BatchResult;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PacketCounters {
    pub forwarded: u64,
    /// Only the reasons that have occurred.
    pub dropped: BTreeMap<DropReason, u64>,
}

impl PacketCounters {
    pub fn get_drop_count(&self, reason: DropReason) -> u64 {
        self.dropped.get(&reason).copied().unwrap_or(0)
    }

    pub fn get_total(&self) -> u64 {
        self.forwarded + self.dropped.values().sum::<u64>()
    }
}

/// The counters of one VM on this host, since its epoch began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct VmCounters {
    pub ingress: PacketCounters,
    pub egress: PacketCounters,
    /// Includes expired connections whose entries have not been reused.
    pub connections: u64,
    /// Those of `connections` from before the VM's last change of tenant.
    pub former_tenant_connections: u64,
    pub created_connections: u64,
    pub evicted_connections: u64,
}

impl VmCounters {
    pub fn get_packet_count(&self) -> u64 {
        self.ingress.get_total() + self.egress.get_total()
    }
}

/// Counts verdicts by their number. It has one writer at a time, so it needs no atomic additions.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct VerdictCounters([AtomicU64; DropReason::ALL.len() + 1]);

impl VerdictCounters {
    #[inline]
    pub fn add_batch(&self, result: &BatchResult) {
        self.add_count(0, result.forwarded.count_ones().into());
        result.iter_drops().for_each(|(_, reason)| self.add_count(reason as usize, 1));
    }

    pub fn add_forwarded(&self, count: u64) {
        self.add_count(0, count);
    }

    /// Turns `count` frames that were counted as forwarded into drops.
    pub fn add_transmit_failures(&self, count: usize) {
        self.add_count(DropReason::TransmitFailed as usize, count as u64);
    }

    #[inline(always)]
    fn add_count(&self, number: usize, count: u64) {
        self.0[number].store(self.0[number].load(Ordering::Relaxed) + count, Ordering::Relaxed);
    }

    pub fn sum<'a>(counters: impl IntoIterator<Item = &'a Self>) -> PacketCounters {
        let mut sum = PacketCounters::default();
        for Self(counts) in counters {
            sum.forwarded += counts[0].load(Ordering::Relaxed);
            for reason in DropReason::ALL {
                if let count @ 1.. = counts[reason as usize].load(Ordering::Relaxed) {
                    *sum.dropped.entry(reason).or_default() += count;
                }
            }
        }
        sum.forwarded = sum.forwarded.saturating_sub(sum.get_drop_count(DropReason::TransmitFailed));
        sum
    }
}

/// One logged drop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DropRecord {
    /// Counts the VM's logged drops from 1, so that a reader can skip those it has seen.
    pub sequence: u64,
    pub unix_time_ms: u64,
    pub version: u64,
    pub direction: Direction,
    pub reason: DropReason,
    /// Absent if the frame has no readable transport header.
    pub header: Option<PacketHeader>,
    /// The policy whose `deny` rule matched.
    pub policy: Option<Id>,
    /// One of [`epochwall_classifier::iter_fingerprints`] of that rule.
    #[serde(skip)]
    pub rule_fingerprint: Option<u64>,
}

/// The most recent drops of one VM, sampled at a bounded rate.
#[derive(Default)]
pub(crate) struct DropLog {
    records: VecDeque<DropRecord>,
    /// The start of the current one-second interval, in milliseconds of the clock.
    interval_start: u64,
    interval_record_count: u32,
}

impl DropLog {
    const CAPACITY: usize = 128;
    const RECORDS_PER_SECOND: u32 = 10;

    #[inline]
    pub fn has_budget(&mut self, now: u64) -> bool {
        if now >= self.interval_start + 1000 {
            self.interval_start = now;
            self.interval_record_count = 0;
        }
        self.interval_record_count < Self::RECORDS_PER_SECOND
    }

    /// For the benchmark's reference measurement.
    #[cfg(feature = "test-tools")]
    pub fn set_enabled(&mut self, is_enabled: bool) {
        self.interval_start = if is_enabled { 0 } else { u64::MAX / 2 };
        self.interval_record_count = Self::RECORDS_PER_SECOND;
    }

    /// Sets the record's `sequence` and `unix_time_ms`.
    pub fn append(&mut self, record: DropRecord) {
        let sequence = self.records.back().map_or(1, |last| last.sequence + 1);
        let unix_time_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis().saturating_as::<u64>();
        if self.records.len() == Self::CAPACITY {
            self.records.pop_front();
        }
        self.records.push_back(DropRecord { sequence, unix_time_ms, ..record });
        self.interval_record_count += 1;
    }

    pub fn copy_records(&self) -> Vec<DropRecord> {
        self.records.iter().cloned().collect()
    }
}
