//! Lists a gate's connections with their verdicts.

use epochwall_flow_log::FlowVerdict;
use epochwall_policy::{Action, Direction, Id, PacketHeader};

use super::inspection::Judge;
use super::policies::Query;
use super::{BATCH_SIZE, OpenGates};
use crate::clock::read_table_time;
use crate::connections::EntryCopy;
use crate::{ConnectionState, Gate};

#[derive(Clone, Debug)]
pub struct JudgedConnection {
    pub nic: Option<Id>,
    /// Of the first packet, like `header`.
    pub direction: Direction,
    pub header: PacketHeader,
    pub state: ConnectionState,
    pub idle_time_ms: u64,
    pub verdict: FlowVerdict,
    /// The deciding policy, and the fingerprint of its rule.
    pub rule: Option<(Id, u64)>,
}

/// Live entries of one table, and a gate that was open during the whole copy. Using it takes no lock.
pub struct TableCopy {
    pub(super) judge: Judge,
    pub(super) entries: Vec<EntryCopy>,
    /// Whether the table may have lacked connections.
    pub has_gap: bool,
    /// Where the next copy starts, unless this one has reached the end.
    pub next_index: Option<u32>,
}

/// Which entries to copy.
#[derive(Clone, Copy)]
pub struct CopyRange {
    pub first_index: u32,
    pub entry_limit: usize,
    /// Whether to copy the connections from before the VM's last change of tenant.
    pub has_former_tenants: bool,
}

impl TableCopy {
    /// Returns `None` unless the VM's gate is open throughout, with the table, the tenant and the epoch of `gate`.
    pub fn new(gates: &impl OpenGates, gate: &Gate, range: CopyRange) -> Option<Self> {
        let table = &gate.connections;
        // A late table that arrives meanwhile may fill indexes that have been copied.
        let had_gap = table.has_gap();
        table.collect_cached_activity(read_table_time());
        let (mut entries, mut next_index) = (Vec::new(), Some(range.first_index));
        while let Some(start) = next_index.filter(|_| entries.len() <= range.entry_limit) {
            let part;
            (part, next_index) = table.copy_part(start);
            entries.extend(part.into_iter().filter(|entry| range.has_former_tenants || !entry.has_former_tenant));
        }
        next_index = entries.get(range.entry_limit).map(|entry| entry.index);
        entries.truncate(range.entry_limit);
        let judge = Judge::new(gates.get_continued_gate(gate)?)?;
        entries.retain(|entry| judge.has_nic(entry));
        Some(Self { judge, entries, has_gap: had_gap || table.has_gap(), next_index })
    }

    /// It is at least as new as the one under which any entry was created.
    pub fn get_gate(&self) -> &Gate {
        &self.judge.gate
    }

    pub fn list_connections(&self) -> Vec<JudgedConnection> {
        let judge_batch = |entries| {
            let queries = self.judge.judge_entries(entries);
            entries.iter().zip(queries).map(|(entry, query)| self.judge.describe_connection(entry, &query))
        };
        self.entries.chunks(BATCH_SIZE).flat_map(judge_batch).collect()
    }
}

impl Judge {
    /// `query` is the result of [`Self::judge_entries`] for `entry`.
    pub(super) fn describe_connection(&self, entry: &EntryCopy, query: &Query<'_>) -> JudgedConnection {
        JudgedConnection {
            nic: self.find_nic(entry),
            direction: entry.origin,
            header: entry.key.to_header(entry.origin),
            state: entry.state,
            idle_time_ms: entry.idle_time_ms,
            verdict: match query.get_entry_action() {
                Action::Deny => FlowVerdict::Drop,
                _ if query.is_observed() => FlowVerdict::WouldDrop,
                _ => FlowVerdict::Allow,
            },
            rule: query.get_rule(&self.gate).map(|(policy, fingerprint)| (policy.clone(), fingerprint)),
        }
    }
}
