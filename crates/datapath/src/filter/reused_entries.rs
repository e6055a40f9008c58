//! A TCP connection that takes over the entry of one whose end the port has missed. It is a new connection to the flow log and
//! to the rule hits.

use super::policies::Query;
use super::{Context, VmState};
use crate::flow::Flow;
use crate::verdict::Verdict;

impl VmState {
    /// `flow` is a SYN or SYN-ACK of the guest that [reuses](crate::connections::Entry::is_reused_by) the entry at `entry_index`.
    #[cold]
    pub(super) fn report_reused_entry(&mut self, context: &Context<'_>, flow: &Flow, entry_index: u32) {
        if self.reusing_sequences.insert(entry_index, flow.local_sequence) == Some(flow.local_sequence) {
            return;
        }
        let mut queries = [Query::new(&flow.key, self.connections.get(entry_index).get_origin())];
        let passes = self.policies.classify(context.gate, &mut queries);
        self.policies.count_hits(context.gate, &queries, &passes);
        self.log_decisions(context, &queries, [Verdict::Forward]);
    }
}
