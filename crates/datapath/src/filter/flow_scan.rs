//! Reports the existing connections whose logged verdict has changed. It reads the tables, so it also finds connections that
//! are idle, or that only the kernel forwards.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use epochwall_flow_log::{FlowEvent, FlowRecord};
use epochwall_policy::{Action, Id};

use super::BATCH_SIZE;
use super::inspection::Judge;
use super::log_selection::{LogSelector, has_logging};
use crate::clock::read_table_time;
use crate::mask::select_bits;
use crate::{ConnectionTable, DropReason, Gate};

/// A turn ends with the first part that exceeds either.
const MAX_TURN_TIME: Duration = Duration::from_millis(2);
const MAX_TURN_RECORDS: usize = 1024;

/// The gates that are open, while the lease is valid.
pub trait OpenGates {
    /// Returns the VM and the key of each one that can log a verdict.
    fn list_logging_gates(&self) -> Vec<(Id, ScanKey)>;

    fn get_open_gate(&self, vm: &str) -> Option<Gate>;

    /// Returns the open gate of the VM of `previous`, if it has the same table, tenant and epoch.
    fn get_continued_gate(&self, previous: &Gate) -> Option<Gate> {
        self.get_open_gate(previous.vm.as_str()).filter(|gate| {
            (&gate.tenant, gate.epoch) == (&previous.tenant, previous.epoch)
                && Arc::ptr_eq(&gate.connections, &previous.connections)
        })
    }
}

/// A table needs another pass whenever this changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ScanKey {
    epoch: u64,
    version: u64,
    import_count: u64,
}

impl ScanKey {
    pub(crate) fn new(gate: &Gate) -> Self {
        Self { epoch: gate.epoch, version: gate.version, import_count: gate.connections.get_import_count() }
    }
}

/// One pass over one table.
struct Pass {
    /// Of the gate under which the last part was judged.
    judge: Judge,
    selector: LogSelector,
    next_index: u32,
}

impl Pass {
    fn new(gate: Gate, next_index: u32) -> Option<Self> {
        Some(Self { selector: LogSelector::new(&gate), judge: Judge::new(gate)?, next_index })
    }

    /// Returns the rest of the pass, or `Err` if it must start again because the gate has closed or changed its owner.
    fn scan_part(mut self, gates: &impl OpenGates, records: &mut Vec<FlowRecord>) -> Result<Option<Self>, ()> {
        let (mut entries, next_index) = self.judge.gate.connections.copy_part(self.next_index);
        // The gate is read after the copy, so it is at least as new as the one under which any entry was created.
        let gate = gates.get_continued_gate(&self.judge.gate).ok_or(())?;
        if gate.version != self.judge.gate.version {
            self = Self::new(gate, self.next_index).ok_or(())?;
        }
        let (gate, mut verdicts) = (&self.judge.gate, Vec::with_capacity(entries.len()));
        entries.retain(|entry| !entry.has_former_tenant && self.judge.is_reachable(entry));
        for entries in entries.chunks(BATCH_SIZE) {
            let (queries, start) = (self.judge.judge_entries(entries), verdicts.len());
            verdicts.extend(entries.iter().map(|entry| (entry.index, None)));
            let get_drop_reason = |index: usize| {
                (queries[index].get_entry_action() == Action::Deny).then_some(DropReason::ConnectionRevoked)
            };
            let assumed = select_bits(entries, |entry| entry.has_assumed_origin || entry.is_origin_undecided);
            self.selector.select_verdicts(gate, &queries, assumed, get_drop_reason, |index, verdict| {
                verdicts[start + index].1 = Some((verdict, (queries[index], &entries[index])));
            });
        }
        gate.connections.retain_unlogged_verdicts(gate, &mut verdicts);
        let unix_time_ms = FlowRecord::read_unix_time_ms();
        for (verdict, (query, entry)) in verdicts.into_iter().filter_map(|(_, verdict)| verdict) {
            let record = verdict.to_record(gate, &query, FlowEvent::Existing, self.judge.find_nic(entry));
            records.push(FlowRecord { unix_time_ms, ..record });
        }
        Ok(next_index.map(|next_index| Self { next_index, ..self }))
    }
}

/// Passes over the tables of a host in turns, a part of each at a time.
#[derive(Default)]
pub struct FlowScanner {
    /// The key of each VM at the start of its last pass.
    keys: BTreeMap<Id, ScanKey>,
    passes: std::collections::VecDeque<Pass>,
    /// The table of each VM that has had a pass since its gate last logged nothing.
    scanned_tables: BTreeMap<Id, Weak<ConnectionTable>>,
}

impl FlowScanner {
    /// Appends the records of a bounded amount of work. Returns whether any is left.
    pub fn run_turn(&mut self, gates: &impl OpenGates, records: &mut Vec<FlowRecord>) -> bool {
        let (deadline, record_limit) = (Instant::now() + MAX_TURN_TIME, records.len() + MAX_TURN_RECORDS);
        self.start_passes(gates);
        while let Some(pass) = self.passes.pop_front() {
            let vm = pass.judge.gate.vm.clone();
            if pass.next_index == 0 {
                pass.judge.gate.connections.collect_cached_activity(read_table_time());
            }
            match pass.scan_part(gates, records) {
                Ok(rest) => self.passes.extend(rest),
                Err(()) => drop(self.keys.remove(&vm)),
            }
            if records.len() >= record_limit || Instant::now() >= deadline {
                break;
            }
        }
        !self.passes.is_empty()
    }

    /// A pass continues through changes, so that frequent ones cannot keep it from the end of its table.
    fn start_passes(&mut self, gates: &impl OpenGates) {
        let previous_keys = std::mem::take(&mut self.keys);
        let scanned_vms: foldhash::HashSet<_> = self.passes.iter().map(|pass| pass.judge.gate.vm.clone()).collect();
        for (vm, key) in gates.list_logging_gates() {
            let mut started_key = previous_keys.get(&vm).copied();
            if started_key != Some(key)
                && !scanned_vms.contains(&vm)
                && let Some(pass) = gates.get_open_gate(vm.as_str()).and_then(|gate| Pass::new(gate, 0))
            {
                started_key = Some(ScanKey::new(&pass.judge.gate));
                self.scanned_tables.insert(vm.clone(), Arc::downgrade(&pass.judge.gate.connections));
                self.passes.push_back(pass);
            }
            self.keys.extend(started_key.map(|key| (vm, key)));
        }
        // An edit of a policy can end the logging without a call of `record_open_gate`.
        self.scanned_tables.retain(|vm, table| {
            if self.keys.contains_key(vm) {
                return true;
            }
            let Some(gate) = gates.get_open_gate(vm.as_str()) else { return table.strong_count() > 0 };
            gate.connections.access_state(|state| state.follow_logging(&gate));
            has_logging(&gate)
        });
    }
}
