//! The gate: loads the snapshot, filters a batch under it, and checks the lease. Every port's frames pass here.

use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use epochwall_policy::{Direction, Id};

use crate::clock::{read_clock, to_milliseconds};
use crate::filter::{BATCH_SIZE, Batch};
use crate::flow_cache::maintenance::CacheActivity;
use crate::gate::Gates;
use crate::mask::select_bits;
use crate::publication::Reader;
use crate::statistics::VerdictCounters;
use crate::verdict::{BatchResult, Verdict};
use crate::{ConnectionTable, DropReason, PortId};

/// One worker's access to the gates.
pub(crate) struct Pipeline {
    reader: Reader<Gates>,
    pub counters: Arc<VerdictCounters>,
    /// A recent clock reading, for timeouts. Whether a batch is forwarded depends on a fresh one.
    pub now: Duration,
    /// The searches of single sets since the scheduler last reset it.
    pub set_search_count: usize,
}

impl Pipeline {
    pub fn new(reader: Reader<Gates>) -> Self {
        Self { reader, counters: Arc::default(), now: read_clock(), set_search_count: 0 }
    }

    /// A port calls this after receiving, so that frames that arrived after the lease ended create no connections.
    pub fn update_time(&mut self) {
        self.now = read_clock();
    }

    /// Decides frames that the caller has already received. The caller transmits the forwarded ones at once.
    pub fn process_batch(&mut self, vm: &str, batch: &Batch<'_>) -> BatchResult {
        self.process_batch_with_table(vm, batch, None)
    }

    /// Counts `count` frames of the last batch as dropped instead of forwarded.
    #[cold]
    pub fn record_transmit_failures(&mut self, vm: &str, direction: Direction, count: usize) {
        self.counters.add_transmit_failures(count);
        self.reader.enter(|snapshot| {
            if let Some(gate) = snapshot.gates.find(vm) {
                gate.connections.lock().record_transmit_failures(direction, count);
            }
        });
    }

    /// Runs under a snapshot, as a batch does, because it can give permissions to slots.
    pub fn maintain_flow_cache(&mut self, PortId { vm, nic }: &PortId) -> CacheActivity {
        let (nic, now) = (nic.as_ref().map(Id::as_str), to_milliseconds(self.now));
        self.reader.enter(|snapshot| {
            let Some(gate) = snapshot.gates.find(vm.as_str()) else { return CacheActivity::Idle };
            let mut state = gate.connections.lock();
            let activity = state.maintain_flow_cache(gate, nic, now);
            self.set_search_count += state.policies.finish_batch();
            activity
        })
    }

    /// `connections` replaces the table of the VM's gate.
    pub fn process_batch_with_table(
        &mut self,
        vm: &str,
        batch: &Batch<'_>,
        connections: Option<&ConnectionTable>,
    ) -> BatchResult {
        let mut result = self.process_prefix(vm, batch, connections);
        while let frames @ [_, ..] = &batch.frames[result.verdicts.len()..] {
            let next = self.process_prefix(vm, &Batch { frames, ..*batch }, connections);
            result.forwarded |= next.forwarded << result.verdicts.len();
            result.has_first_fragment |= next.has_first_fragment;
            result.verdicts.extend(next.verdicts);
        }
        result
    }

    /// Decides at least the first frame, under one snapshot.
    fn process_prefix(&mut self, vm: &str, batch: &Batch<'_>, connections: Option<&ConnectionTable>) -> BatchResult {
        let mut verdicts = ArrayVec::from([Verdict::Drop(DropReason::GateClosed); BATCH_SIZE]);
        verdicts.truncate(batch.frames.len());
        let mut result = BatchResult {
            verdicts,
            forwarded: 0,
            epoch: 0,
            version: 0,
            has_first_fragment: false,
            frame_limit: BATCH_SIZE,
        };
        let now = to_milliseconds(self.now);

        self.reader.enter(|snapshot| {
            let (open_gate, is_lease_valid) = snapshot.classify_under_lease(
                || {
                    let gate = snapshot.gates.find(vm)?;
                    let mut state = connections.unwrap_or(&gate.connections).lock();
                    // `self.now` is in the past, so a batch skipped here also fails the lease check. It creates no
                    // state.
                    if self.now < snapshot.lease_deadline {
                        state.filter_batch(gate, batch, now, &mut result);
                    }
                    Some((gate, state))
                },
                read_clock,
            );
            if let Some((gate, mut state)) = open_gate {
                if is_lease_valid {
                    result.epoch = gate.epoch;
                    result.version = gate.version;
                    result.forwarded = select_bits(&result.verdicts, |verdict| matches!(verdict, Verdict::Forward));
                } else {
                    result.verdicts.fill(Verdict::Drop(DropReason::LeaseExpired));
                }
                state.record_verdicts(gate, batch, now, &result);
                self.set_search_count += state.policies.finish_batch();
            }
            self.counters.add_batch(&result);
        });
        result
    }
}
