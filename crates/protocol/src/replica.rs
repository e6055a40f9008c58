//! A store node's copy of the state, with the recent entries that it would stream to relays as the leader.

use std::collections::VecDeque;

use crate::Revision;
use crate::command::{Outcome, Refusal, Request};
use crate::messages::Entry;
use crate::state::{Effects, State};

/// The default backlog size. It must cover the entries that commit while a relay loads a snapshot.
pub const BACKLOG_LIMIT_BYTES: u64 = 128 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 64;

#[derive(Clone, Debug)]
pub struct Replica {
    pub state: State,
    /// The last entries that were applied, each with the number of bytes that were applied before it.
    backlog: VecDeque<(u64, Entry)>,
    applied_bytes: u64,
    backlog_limit_bytes: u64,
}

impl Entry {
    /// # Panics
    /// If the entry is not a request that this release knows. Skipping it would make the replicas diverge.
    pub fn decode_request(&self) -> Option<Request> {
        let decode = |data| Request::decode(data).expect("a committed entry is undecodable; upgrade this node");
        self.data.as_deref().map(decode)
    }

    fn get_size_bytes(&self) -> u64 {
        ENTRY_OVERHEAD_BYTES + self.data.as_ref().map_or(0, |data| data.len() as u64)
    }
}

impl Replica {
    pub fn new(state: State, backlog_limit_bytes: u64) -> Self {
        Self { state, backlog: VecDeque::new(), applied_bytes: 0, backlog_limit_bytes }
    }

    /// Applies the next committed entry. `request` is its decoded form.
    pub fn apply(&mut self, entry: Entry, request: Option<Request>) -> (Result<Outcome, Refusal>, Effects) {
        let applied = self.state.apply(entry.term, request);
        let offset = self.applied_bytes;
        self.applied_bytes += entry.get_size_bytes();
        self.backlog.push_back((offset, entry));
        while self.backlog.front().is_some_and(|&(first, _)| offset - first > self.backlog_limit_bytes) {
            self.backlog.pop_front();
        }
        applied
    }

    /// Returns the size of the entries after `revision`, or `None` if some are no longer kept.
    pub fn count_bytes_after(&self, revision: Revision) -> Option<u64> {
        let position = self.find_position_after(revision)?;
        Some(self.backlog.get(position).map_or(0, |(offset, _)| self.applied_bytes - offset))
    }

    /// Returns the entries after `revision`, up to the first one that passes `limit_bytes`.
    pub fn copy_entries_after(&self, revision: Revision, limit_bytes: u64) -> Option<Vec<Entry>> {
        let mut entries = self.backlog.range(self.find_position_after(revision)?..).peekable();
        let start = entries.peek().map_or(0, |(offset, _)| *offset);
        Some(entries.take_while(|(offset, _)| offset - start < limit_bytes).map(|(_, entry)| entry.clone()).collect())
    }

    fn find_position_after(&self, revision: Revision) -> Option<usize> {
        self.backlog.len().checked_sub(usize::try_from(self.state.revision.saturating_sub(revision)).ok()?)
    }
}
