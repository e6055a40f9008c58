//! The restores and disk losses that have removed entries from the log.
//!
//! A host may go on forwarding under removed entries, but only until the log serves again: until it is verified, opens
//! a session or acknowledges a change.

use epochwall_protocol::lineage::{Era, Position};
use epochwall_protocol::{HistoryId, Revision, Term};

#[derive(Clone, Debug, Default)]
pub(super) struct Truncations {
    /// Each removes the later revisions of its history, in its era and in the earlier ones.
    ends: Vec<Position>,
    /// The log has served since this many of them.
    served_count: usize,
    /// A disk loss is among the others.
    has_open_loss: bool,
}

impl Truncations {
    pub fn record_restore(&mut self, replaced_history: HistoryId) {
        self.ends.push(Position {
            history: replaced_history,
            era: Era::MAX,
            revision: Revision::ZERO,
            term: Term::ZERO,
        });
    }

    pub fn record_disk_loss(&mut self, end: Position) {
        self.ends.push(end);
        self.has_open_loss = true;
    }

    pub fn record_service(&mut self) {
        self.served_count = self.ends.len();
        self.has_open_loss = false;
    }

    /// Returns whether hosts may still be following the log from before a disk loss.
    pub fn has_open_loss(&self) -> bool {
        self.has_open_loss
    }

    pub fn is_removed(&self, position: Position) -> bool {
        self.ends.iter().any(|end| removes(end, position))
    }

    pub fn may_forward(&self, position: Position) -> bool {
        !self.ends[..self.served_count].iter().any(|end| removes(end, position))
    }
}

fn removes(end: &Position, position: Position) -> bool {
    position.history == end.history && position.era <= end.era && position.revision > end.revision
}
