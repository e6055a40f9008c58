//! Judges copies of entries as the filter would at their next packets, outside the workers.

use arrayvec::ArrayVec;
use epochwall_policy::{Action, Direction, Id, protocol};

use super::BATCH_SIZE;
use super::addresses::{AddressCheck, BROADCAST_MAC};
use super::assumed_origins::{classify_origins, list_allowed_origins, select_deciding_query};
use super::policies::{PolicyTracker, Query};
use crate::connections::EntryCopy;
use crate::flow::{FlowKey, compute_connection_tag, reverse_direction};
use crate::{ConnectionState, Gate};

/// The rules of one gate.
pub(super) struct Judge {
    pub gate: Gate,
    policies: PolicyTracker,
}

impl Judge {
    /// Returns `None` if `gate` lacks a set, and so drops every frame.
    pub fn new(gate: Gate) -> Option<Self> {
        Some(Self { policies: PolicyTracker::from_gate(&gate)?, gate })
    }

    /// Returns the query that decides each of at most [`BATCH_SIZE`] entries. The connection passes in both directions
    /// unless [`Query::get_entry_action`] is `Deny`.
    pub fn judge_entries<'a>(&self, entries: &'a [EntryCopy]) -> ArrayVec<Query<'a>, BATCH_SIZE> {
        let mut queries: ArrayVec<_, BATCH_SIZE> =
            entries.iter().map(|entry| Query::new(&entry.key, entry.origin)).collect();
        self.policies.classify(&self.gate, &mut queries);
        for (entry, query) in entries.iter().zip(&mut queries) {
            let action = query.get_entry_action();
            // Under `allow-stateless`, each direction needs its own rule too.
            if action == Action::Deny || action == Action::Allow && !entry.has_both_origins {
                continue;
            }
            let mut reverse = [Query::new(&entry.key, reverse_direction(entry.origin))];
            self.policies.classify(&self.gate, &mut reverse);
            let mut has_assumed_origin = entry.has_assumed_origin;
            if entry.is_origin_undecided
                && let [origin] =
                    list_allowed_origins(classify_origins(&self.gate, &self.policies, &entry.key), &entry.key)[..]
            {
                has_assumed_origin = true;
                if origin != entry.origin {
                    std::mem::swap(query, &mut reverse[0]);
                }
            }
            if has_assumed_origin && action == Action::Allow && !reverse[0].has_denial() {
                continue;
            }
            let has_one_origin = action == Action::Allow && entry.outdated_version == Some(self.gate.version);
            if !has_one_origin || reverse[0].get_entry_action() != Action::Deny {
                *query = select_deciding_query([*query, reverse[0]]);
            }
        }
        queries
    }

    /// Returns the first NIC of the entry's network. That is `None` for the primary NIC, and if the VM no longer has one.
    pub fn find_nic(&self, entry: &EntryCopy) -> Option<Id> {
        let (identity, tag) = (&self.gate.identity, Some(entry.key.get_nic_tag()).filter(|&tag| tag != 0)?);
        let mut nics = identity.additional_nics.iter().map(|(nic, _)| nic);
        nics.find(|nic| compute_connection_tag(identity, Some(nic.as_str())) == tag).cloned()
    }

    /// Whether the VM still has the entry's NIC and address. Otherwise no frame reaches the entry.
    pub fn is_reachable(&self, entry: &EntryCopy) -> bool {
        // The guest does not answer from a broadcast or multicast address.
        let is_unanswered_datagram = entry.key.get_protocol() != protocol::TCP
            && (entry.origin, entry.state) == (Direction::Ingress, ConnectionState::Opening);
        self.has_address(&entry.key, if is_unanswered_datagram { Direction::Ingress } else { Direction::Egress })
    }

    /// Whether a packet of `key` in `direction` can pass the address check of any NIC of its network.
    fn has_address(&self, key: &FlowKey, direction: Direction) -> bool {
        let (identity, [local, _]) = (&self.gate.identity, key.get_addresses(Direction::Egress));
        let additional_nics = identity.additional_nics.iter().map(|(id, nic)| (Some(id.as_str()), nic));
        std::iter::once((None, &identity.primary_nic)).chain(additional_nics).any(|(name, nic)| {
            compute_connection_tag(identity, name) == key.get_nic_tag()
                && AddressCheck::new(nic).check_packet_address(direction, local, key.is_ipv6(), BROADCAST_MAC).is_ok()
        })
    }

    /// Whether the TCP connection with `key` passes in both directions without an entry.
    pub fn passes_without_entry(&self, key: &FlowKey) -> bool {
        self.has_address(key, Direction::Egress)
            && Direction::ALL.iter().all(|&side| self.policies.classify_origin(&self.gate, key, side) != Action::Deny)
    }
}
