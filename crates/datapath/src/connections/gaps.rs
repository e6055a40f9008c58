//! What a table may lack. For every unexpired flow, it has an entry whose origins include the true one, or a gap that
//! covers the flow.
//!
//! | Gap | Scope | Ends |
//! |---|---|---|
//! | Late: another host has entries | Every connection | At the delivery, or when the entries would have expired |
//! | Loss | Every flow that does not show its origin | When the entries would have expired |
//! | Eviction | The flows of [`super::evicted`] | The same |
//! | Another NIC | A flow that does not show its origin, and has an entry under another NIC's tag | When that entry expires |
//!
//! Losses and evictions are in the table, and move with it. The agent derives the late gap from the VM's grants.

use std::time::Duration;

use az::SaturatingAs;
use epochwall_policy::{Direction, protocol};

use super::entry::{Entry, Origins};
use super::slot::GapExpiries;
use super::store::{ConnectionStore, HEADER_INDEX};
use crate::flow::tcp_flag::{ACK, SYN};
use crate::flow::{Flow, FlowKey};

/// Says that another host has entries which the table lacks. Both times are of [`crate::read_clock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateGap {
    /// That host has forwarded nothing since then.
    pub fence_time: Duration,
    /// Its table is admitted until then.
    pub deadline: Duration,
}

impl LateGap {
    fn get_idle_time(&self, now: u64) -> u64 {
        now.saturating_sub(self.fence_time.as_millis().saturating_as())
    }

    fn is_open(&self, now: u64) -> bool {
        u128::from(now) < self.deadline.as_millis()
    }
}

/// Why the entry of one flow may be missing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Gap {
    /// Another host may deliver it, and has forwarded a packet of it under `first_revision` or a later version.
    Late {
        first_revision: u64,
    },
    Lost,
}

impl super::ConnectionTable {
    /// Returns for how much longer the table's loss lasts, and its record of evictions, unless they have ended.
    pub fn get_remaining_gap_times(&self) -> [Option<Duration>; 2] {
        let expiries = self.access_state(|state| state.connections.entries.get_header().gap_expiries);
        let (GapExpiries { loss, eviction }, now) = (expiries.unwrap_or_default(), crate::clock::read_table_time());
        [loss[0].max(loss[1]), eviction].map(|expiry| (now < expiry).then(|| Duration::from_millis(expiry - now)))
    }
}

fn get_loss_index(protocol: u8) -> usize {
    usize::from(protocol == protocol::UDP)
}

impl ConnectionStore {
    /// Whether [`Self::find_gap`] can find one for any flow with `nic_tag`.
    #[inline]
    pub fn has_gap(&self, nic_tag: u32, now: u64) -> bool {
        self.has_table_gap(now) | self.may_span_nics(nic_tag)
    }

    #[inline]
    pub fn has_late_gap(&self) -> bool {
        self.late_gap.is_some()
    }

    #[inline]
    pub fn has_table_gap(&self, now: u64) -> bool {
        let GapExpiries { loss, eviction } = self.entries.get_header().gap_expiries;
        self.late_gap.is_some() | (now < loss[0].max(loss[1]).max(eviction))
    }

    /// A NIC's tag changes with its network, and its flows continue without their entries. Only those entries show it.
    fn is_tracked_on_other_nic(&self, key: &FlowKey, origin: Direction, now: u64) -> bool {
        let has_origin = |entry: &Entry| entry.get_origin() == origin || entry.has_both_origins();
        !key.shows_origin()
            && self.iter_nic_tags().filter(|&tag| tag != key.get_nic_tag()).any(|tag| {
                let key = key.with_nic_tag(tag);
                self.find(&key, self.hash_key(&key), now).is_some_and(|index| has_origin(self.get(index)))
                    || self.may_be_evicted(&key, origin, now)
            })
    }

    /// Call this for each forwarded packet that may be a SYN or SYN-ACK of the VM.
    #[inline(always)]
    pub fn follow_local_syn(&mut self, flow: &Flow, direction: Direction) {
        if flow.tcp_flags & SYN != 0 && direction == Direction::Egress && self.may_span_nics(flow.key.get_nic_tag()) {
            let origin = if flow.tcp_flags & ACK == 0 { Direction::Egress } else { Direction::Ingress };
            self.mark_reversed_entries(flow.key, origin);
        }
    }

    /// Returns the entries that have `key` under another NIC's tag, and the opposite of `origin`.
    pub(super) fn find_reversed_entries(&self, key: FlowKey, origin: Direction) -> impl Iterator<Item = u32> {
        let indexes = self.may_span_nics(key.get_nic_tag()).then(|| self.find_on_all_nics(key)).into_iter().flatten();
        indexes.filter(move |&index| self.get(index).key != key && self.get(index).get_origin() != origin)
    }

    /// A NIC that changes its network leaves its entries behind, and gets them back if it returns. So those whose ports a
    /// connection from the other side has reused meanwhile need both rules.
    #[cold]
    fn mark_reversed_entries(&mut self, key: FlowKey, origin: Direction) {
        for index in Vec::from_iter(self.find_reversed_entries(key, origin)) {
            self.release_slot(index);
            self.update_entry(index, |entry| {
                entry.set_origins(Origins::Both);
                entry.generation = 0;
            });
        }
    }

    /// Returns the gap that covers an unexpired connection with `key` whose first packet had direction `origin`.
    pub fn find_gap(&self, key: &FlowKey, origin: Direction, now: u64) -> Option<Gap> {
        let header = self.entries.get_header();
        let is_lost = !key.shows_origin() && now < header.gap_expiries.loss[get_loss_index(key.get_protocol())];
        if is_lost || self.may_be_evicted(key, origin, now) || self.is_tracked_on_other_nic(key, origin, now) {
            return Some(Gap::Lost);
        }
        let gap = self.late_gap.filter(|gap| key.get_protocol() != protocol::TCP || gap.is_open(now))?;
        (gap.get_idle_time(now) < self.get_lifetime(key))
            .then_some(Gap::Late { first_revision: header.complete_version })
    }

    /// Returns the milliseconds for which an idle entry with `key` can last.
    pub fn get_lifetime(&self, key: &FlowKey) -> u64 {
        self.timeouts.get_longest_lifetime(key)
    }

    pub fn get_protocol_lifetime(&self, protocol: u8) -> u64 {
        self.get_lifetime(&FlowKey::new(Direction::Egress, false, protocol, [0; 2], [0; 2]))
    }

    fn compute_loss_expiries(&self, time: u64) -> [u64; 2] {
        [0, protocol::UDP].map(|protocol| time.saturating_add(self.get_protocol_lifetime(protocol)))
    }

    /// Says that any flow which was active until `time` may be missing.
    pub(super) fn record_loss(&mut self, time: u64) {
        self.extend_gaps(GapExpiries { loss: self.compute_loss_expiries(time), eviction: 0 });
    }

    /// Takes the gaps of another table, whose timeouts may be longer than this one's.
    pub(super) fn import_gaps(&mut self, GapExpiries { loss, eviction }: GapExpiries, now: u64) {
        let limits = self.compute_loss_expiries(now);
        let eviction = eviction.min(limits[0].max(limits[1]));
        self.extend_gaps(GapExpiries { loss: [0, 1].map(|index| loss[index].min(limits[index])), eviction });
    }

    pub(super) fn extend_gaps(&mut self, other: GapExpiries) {
        let expiries = &mut self.entries.get_header_mut().gap_expiries;
        let loss = [0, 1].map(|index| expiries.loss[index].max(other.loss[index]));
        let merged = GapExpiries { loss, eviction: expiries.eviction.max(other.eviction) };
        if std::mem::replace(expiries, merged) != merged {
            self.changed_slots.set(HEADER_INDEX, true);
        }
    }

    /// Says that the table has what any host has forwarded under the versions before `version`.
    pub(super) fn advance_complete_version(&mut self, version: u64) {
        let header = self.entries.get_header_mut();
        header.complete_version = header.complete_version.max(version);
    }

    /// Adds the reverse origin to the new entry at `index`.
    pub fn widen_origins(&mut self, index: u32, origins: Origins, now: u64) {
        if origins == Origins::Provisional {
            self.provisional_since.get_or_insert(now);
        }
        self.update_entry_state(index, |entry| entry.set_origins(origins));
    }

    /// No late table may narrow the origins of the entry at `index` afterwards.
    pub fn keep_both_origins(&mut self, index: u32) {
        if self.get(index).get_origins() == Origins::Provisional {
            self.update_entry(index, |entry| entry.set_origins(Origins::Both));
        }
    }

    /// Replaces the late gap by a loss once no table is admitted for it.
    pub(super) fn expire_late_gap(&mut self, now: u64) {
        if let Some(gap) = self.late_gap.take_if(|gap| !gap.is_open(now)) {
            self.record_loss(now - gap.get_idle_time(now));
            self.abandon_delivery();
        }
    }

    /// No delivery narrows the entries that are provisional now.
    pub(super) fn abandon_delivery(&mut self) {
        self.settle_provisional_entries(|_, _, _| false);
    }

    /// Ends the late gap after the whole table has been merged. A flow that the table lacked was opened by the first packet
    /// here, unless the other host may have forgotten it.
    pub(super) fn complete_delivery(&mut self, now: u64) {
        let Some(gap) = self.late_gap.take() else { return };
        let GapExpiries { loss, eviction } = self.entries.get_header().gap_expiries;
        self.settle_provisional_entries(|store, key, first_packet_time| {
            // Release 0.3 exports no gap that has ended.
            gap.get_idle_time(now) < store.timeouts.get_timeout(&Entry::new(*key, 0))
                && loss[get_loss_index(key.get_protocol())].max(eviction) <= first_packet_time
        });
    }

    fn settle_provisional_entries(&mut self, is_first_packet_origin: impl Fn(&Self, &FlowKey, u64) -> bool) {
        self.closed_keys = Default::default();
        let Some(first_packet_time) = self.provisional_since.take() else { return };
        for index in 0..self.used_count {
            let entry = self.get(index);
            if entry.expiry != 0 && entry.get_origins() == Origins::Provisional && !entry.is_outdated() {
                let is_certain = is_first_packet_origin(self, &entry.key, first_packet_time);
                self.update_entry_state(index, |entry| {
                    entry.set_origins(if is_certain { Origins::One } else { Origins::Both });
                    entry.generation = 0;
                });
            }
        }
    }
}
