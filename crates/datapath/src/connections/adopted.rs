//! The entries of [adopted](crate::filter::AdoptionStatus) connections, which start without a handshake.
//!
//! A TCP entry is *unconfirmed* until the peer acknowledges the guest's sequence number. It has the timeout of an established
//! one, because the guest's only segment may need no answer. But it is evictable, so that a guest's ACKs cannot fill the table.

use std::collections::HashSet;

use epochwall_policy::{Direction, protocol};

use super::entry::{ANSWERED, EGRESS_ORIGIN, ESTABLISHED, Entry, LOCAL_FIN, Origins, REMOTE_FIN, RESET};
use super::store::ConnectionStore;
use crate::flow::tcp_flag::{ACK, SYN};
use crate::flow::{Flow, FlowKey};

/// No other entry has this flag without `ESTABLISHED` or `LOCAL_FIN`.
pub(super) const UNCONFIRMED: u8 = REMOTE_FIN;
/// The most bytes that the peer's acknowledgement may lag behind the guest's data.
const MAX_FLIGHT_SIZE: u32 = 4 << 20;

/// The TCP connections whose origin a SYN or SYN-ACK of the guest has shown, until an adoption takes them. The kernel may have
/// forwarded that segment.
#[derive(Default)]
pub(crate) struct LocalHandshakes {
    /// Later handshakes are not recorded.
    pub end_time: u64,
    pub origins: HashSet<(FlowKey, Direction)>,
}

impl LocalHandshakes {
    /// `flow` is a SYN or SYN-ACK of the guest.
    #[inline]
    pub fn record_segment(&mut self, flow: &Flow, now: u64) {
        if now < self.end_time {
            self.origins
                .insert((flow.key, if flow.tcp_flags & ACK == 0 { Direction::Egress } else { Direction::Ingress }));
        }
    }
}

impl Entry {
    pub fn has_assumed_origin(&self) -> bool {
        self.get_origins() == Origins::Assumed
    }

    #[inline(always)]
    pub(super) fn is_unconfirmed(&self) -> bool {
        self.flags & (ESTABLISHED | LOCAL_FIN | REMOTE_FIN | RESET) == UNCONFIRMED
    }

    /// As [`Self::advance_tcp_state`], for an unconfirmed entry.
    #[cold]
    pub(super) fn advance_unconfirmed_state(&mut self, flow: &Flow, direction: Direction, idle_time: u64) -> u8 {
        let mut flow = *flow;
        // A keepalive repeats the last number, so its answer acknowledges one more.
        let lag = self.next_sequence.wrapping_add(1).wrapping_sub(flow.local_sequence);
        if direction == Direction::Ingress && lag <= MAX_FLIGHT_SIZE {
            flow.local_sequence = self.next_sequence;
        }
        self.flags &= !UNCONFIRMED;
        let flags = self.advance_tcp_state(&flow, direction, idle_time);
        self.flags |= UNCONFIRMED;
        let is_new_connection = direction == Direction::Egress && flow.tcp_flags & SYN != 0;
        if flags & (ESTABLISHED | LOCAL_FIN | RESET) == 0 && !is_new_connection { flags | UNCONFIRMED } else { flags }
    }
}

impl ConnectionStore {
    /// As [`Self::open`], for a later packet of a connection. For TCP, that is a segment of the guest.
    pub fn open_adopted(&mut self, flow: &Flow, hash: u32, origin: Direction, now: u64) -> Option<u32> {
        let index = self.open(flow, hash, origin, now)?;
        if flow.key.get_protocol() == protocol::TCP {
            self.get_mut(index).start_handshake(flow, Direction::Egress);
            let answered = if origin == Direction::Ingress { ANSWERED } else { 0 };
            self.change_flags(index, self.get(index).flags | UNCONFIRMED | answered, now);
        }
        Some(index)
    }

    /// Gives the adopted TCP entry at `index` the assumed `origin`.
    pub fn assume_origin(&mut self, index: u32, origin: Direction) {
        self.update_entry(index, |entry| {
            if origin != entry.get_origin() {
                // Until it is established, only an inbound entry has this flag for the guest's segment.
                entry.flags ^= EGRESS_ORIGIN | if entry.flags & ESTABLISHED == 0 { ANSWERED } else { 0 };
            }
            entry.set_origins(Origins::Assumed);
            entry.generation = 0;
        });
    }

    /// Whether `key` has an entry, also an expired one, under another NIC's tag.
    pub fn has_entry_on_other_nic(&self, key: &FlowKey) -> bool {
        self.may_span_nics(key.get_nic_tag()) && self.find_on_all_nics(*key).any(|index| self.get(index).key != *key)
    }

    /// Whether any entry, also an expired one, has `nic_tag`.
    pub fn has_nic_entries(&self, nic_tag: u32) -> bool {
        (0..self.used_count)
            .map(|index| self.get(index))
            .any(|entry| entry.expiry != 0 && entry.key.get_nic_tag() == nic_tag)
    }
}
