//! Lists a gate's connections with their verdicts.

use epochwall_flow_log::FlowVerdict;
use epochwall_policy::{Action, Direction, Id, PacketHeader};

use super::inspection::Judge;
use super::policies::Query;
use super::{BATCH_SIZE, OpenGates};
use crate::clock::read_table_time;
use crate::connections::EntryCopy;
use crate::flow::FlowKey;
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
    is_in_adoption_period: bool,
    untracked_keys: Vec<FlowKey>,
    /// Those of a former tenant, if the range excludes them.
    hidden_entries: Vec<EntryCopy>,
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
        let (had_gap, is_in_adoption_period) = (table.has_gap(), table.is_in_adoption_period());
        let (untracked_keys, mut hidden_entries) = (table.list_untracked_keys(), Vec::new());
        table.collect_cached_activity(read_table_time());
        let (mut entries, mut next_index) = (Vec::new(), Some(range.first_index));
        while let Some(start) = next_index.filter(|_| entries.len() <= range.entry_limit) {
            let part;
            (part, next_index) = table.copy_part(start);
            for entry in part {
                let is_hidden = entry.has_former_tenant && !range.has_former_tenants;
                if is_hidden { hidden_entries.push(entry) } else { entries.push(entry) }
            }
        }
        next_index = entries.get(range.entry_limit).map(|entry| entry.index);
        entries.truncate(range.entry_limit);
        let judge = Judge::new(gates.get_continued_gate(gate)?)?;
        entries.retain(|entry| judge.is_reachable(entry));
        hidden_entries.retain(|entry| judge.is_reachable(entry));
        let has_gap = had_gap || table.has_gap();
        Some(Self { judge, entries, has_gap, is_in_adoption_period, untracked_keys, hidden_entries, next_index })
    }

    /// Returns why the VM may have a passing connection that the copy lacks, other than one of an `allow-stateless` rule.
    pub fn find_incomplete_reason(&self) -> Option<&'static str> {
        let has_passing_entry =
            |entries| self.judge.judge_entries(entries).iter().any(|query| query.get_entry_action() != Action::Deny);
        if self.has_gap {
            Some("its table is late, or has lost or evicted connections")
        } else if self.is_in_adoption_period {
            Some("its port is adopting connections, and does not know the idle ones yet")
        } else if self.untracked_keys.iter().any(|key| self.judge.passes_without_entry(key)) {
            Some("it has TCP connections that pass without an entry in its table")
        } else if self.hidden_entries.chunks(BATCH_SIZE).any(has_passing_entry) {
            Some("it has connections from before its change of tenant")
        } else {
            None
        }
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
