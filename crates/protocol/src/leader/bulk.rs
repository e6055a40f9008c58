//! Paces bulk loads, so that relays and hosts finish one before they get the next.

use std::sync::Arc;

use super::Leader;
use crate::state::{Change, Effects, State};
use crate::{HostIndex, Revision, Time};

/// An entry that changes this many VMs and policies takes a relay milliseconds to apply, and the largest take 0.2 s.
pub const BULK_ITEM_COUNT: usize = 256;
/// The next load does not wait for this share of the hosts, which may be silent.
const STRAGGLER_PERCENT: usize = 20;

#[derive(Clone, Debug)]
pub(super) struct BulkEntry {
    revision: Revision,
    applied_at: Time,
    change: Option<Arc<Change>>,
}

impl Leader {
    pub(super) fn record_bulk_entry(&mut self, state: &State, effects: &Effects, now: Time) {
        if effects.vm_write_count + effects.policies.len() >= BULK_ITEM_COUNT {
            self.last_bulk =
                Some(BulkEntry { revision: state.revision, applied_at: now, change: effects.change.clone() });
            self.directory.tolerate_busy_relays(now);
        }
    }

    /// Relays stay busy after a bulk entry for as long as its hosts fetch their rules.
    pub(super) fn track_bulk_entry(&mut self, state: &State, now: Time) {
        if self.is_ready_for_bulk_entry(state, now) {
            self.last_bulk = None;
        } else {
            self.directory.tolerate_busy_relays(now);
        }
    }

    /// Returns whether the healthy relays have applied the last bulk entry, and most of its hosts have indexed their
    /// rules or have had a lease to do so.
    pub fn is_ready_for_bulk_entry(&self, state: &State, now: Time) -> bool {
        let Some(bulk) = &self.last_bulk else { return true };
        let is_indexing = |host: &&HostIndex| {
            self.get_report(state, **host).is_some_and(|report| {
                report.applied < bulk.revision || report.statuses.iter().any(|status| !status.is_ready)
            })
        };
        let holders = bulk.change.as_ref().map_or(&[][..], |change| &change.holders);
        let straggler_limit = holders.len() * STRAGGLER_PERCENT / 100;
        self.get_relayed_revision(state, now) >= bulk.revision
            && (now >= bulk.applied_at + state.lease
                || holders.iter().filter(is_indexing).nth(straggler_limit).is_none())
    }
}
