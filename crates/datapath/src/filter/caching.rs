//! Decides what each slot of a [flow cache](crate::flow_cache) permits: only frames that [`VmState::filter_batch`] would
//! forward under the adopted gate, whatever else they contain.

use std::sync::Arc;

use az::Az;
use epochwall_flow_cache_program::layout::stamp;
use epochwall_flow_cache_program::{Headers, parse_packet};
use epochwall_policy::{Direction, protocol};

use super::addresses::AddressCheck;
use super::tracking::Packet;
use super::{Context, PortKind, VmState, find_identity};
use crate::Gate;
use crate::connections::{SlotLink, convert_key};
use crate::flow::{compute_connection_tag, compute_nic_tag};
use crate::flow_cache::FlowCache;
use crate::flow_cache::maintenance::CacheActivity;
use crate::frame::control::get_dhcp_ports;
use crate::frame::virtio;
use crate::verdict::Verdict;

/// The most slots that one turn reviews. Every rule change on the host waits for the turn in progress.
const MAX_REVIEW_COUNT: usize = 256;
/// After a crash, so many turns run before the cache gets its lease.
const RESTART_REVIEW_TURNS: usize = 2;

impl VmState {
    /// Makes `gate` the one under which entries are judged, and suspends or reviews the slots of those that it may revoke.
    /// Returns the longest batch to filter, or `None` if the gate lacks a set.
    #[inline]
    pub(super) fn adopt_gate(&mut self, gate: &Gate, now: u64) -> Option<usize> {
        if self.connections.has_flow_caches() {
            self.policies.enforcement.extend_last_batch(now);
        }
        let batch_limit = self.policies.adopt_gate(gate, &mut self.connections, now)?;
        self.connections.enter_epoch(gate.epoch);
        Some(batch_limit)
    }

    /// Call [`Self::review_stale_slots`] afterwards.
    pub fn revoke_slots(&mut self, gate: &Gate, has_new_identity: bool, now: u64) {
        if self.connections.has_cached_flows() {
            self.adopt_gate(gate, now);
            if has_new_identity {
                self.connections.require_review();
            }
        }
    }

    /// Returns false once no slot of the NIC permits what the adopted gate does not. Running programs may still use the
    /// earlier permissions.
    pub fn has_stale_slots(&self, nic: Option<&str>) -> bool {
        let position = self.connections.find_flow_cache(compute_nic_tag(nic));
        position.is_some_and(|position| self.connections.has_stale_permissions(position))
    }

    /// Runs one turn of the review that a large change requires.
    pub fn review_stale_slots(&mut self, gate: &Gate, nic: Option<&str>, now: u64) {
        let Some(position) = self.connections.find_flow_cache(compute_nic_tag(nic)) else { return };
        self.connections.collect_records(now);
        self.review_slots(gate, nic, position, now);
        self.connections.wake_exporter();
    }

    pub fn suspend_stale_slots(&mut self, nic: Option<&str>) {
        if self.has_stale_slots(nic) {
            self.connections.suspend_slots();
        }
    }

    /// Stale slots keep flows alive under an earlier version, so the time of the adoption no longer bounds that version.
    pub fn defer_review(&mut self) {
        self.policies.enforcement.clear_checkpoints();
    }

    pub fn finish_deferred_review(&mut self, now: u64) {
        if !self.connections.has_any_stale_permissions() {
            self.policies.enforcement.add_checkpoint(now);
        }
    }

    /// As [`Self::revoke_slots`], for the slots that an earlier process has left in `cache`.
    pub fn attach_flow_cache(&mut self, gate: &Gate, nic: Option<&str>, cache: Arc<FlowCache>, now: u64) {
        let is_stopped = cache.is_stopped();
        let tags = (compute_nic_tag(nic), compute_connection_tag(&gate.identity, nic));
        let position = self.connections.attach_flow_cache(cache, tags, gate.epoch, now);
        if !self.connections.has_cached_flows() {
            return;
        }
        if is_stopped {
            // Every flow of the host waits for the call, so the port's worker continues a long review.
            self.connections.suspend_slots();
            (0..RESTART_REVIEW_TURNS).all(|_| self.review_slots(gate, nic, position, now));
        } else {
            self.revoke_slots(gate, true, now);
        }
    }

    pub fn detach_flow_cache(&mut self, cache: &Arc<FlowCache>, now: u64) {
        let hit_counts = self.connections.count_cache_hits();
        self.connections.detach_flow_cache(cache, now);
        for (direction, other_count) in self.connections.count_cache_hits().into_iter().enumerate() {
            self.counters[direction].add_forwarded(hit_counts[direction].saturating_sub(other_count));
        }
        self.policies.enforcement.extend_last_batch(now);
    }

    /// Replays the recorded segments, and continues the review of the NIC's slots.
    pub fn maintain_flow_cache(&mut self, gate: &Gate, nic: Option<&str>, now: u64) -> CacheActivity {
        let position = self.connections.find_flow_cache(compute_nic_tag(nic));
        let Some(position) = position.filter(|_| self.connections.has_cached_flows()) else {
            return CacheActivity::Idle;
        };
        let has_records = self.connections.collect_records(now);
        let is_reviewing = self.review_slots(gate, nic, position, now);
        self.connections.wake_exporter();
        match (is_reviewing, has_records) {
            (true, _) => CacheActivity::Reviewing,
            (false, true) => CacheActivity::Recording,
            (false, false) => CacheActivity::Idle,
        }
    }

    /// Collects the activity of the next slots, judges their entries, and frees those that are idle or revoked. Returns
    /// whether more may be due.
    fn review_slots(&mut self, gate: &Gate, nic: Option<&str>, position: usize, now: u64) -> bool {
        let identity = self.adopt_gate(gate, now).and(find_identity(gate, nic, PortKind::Real));
        let addresses = identity.map(AddressCheck::new);
        let context = addresses.as_ref().map(|addresses| Context {
            gate,
            direction: Direction::Egress,
            port_kind: PortKind::Real,
            nic,
            nic_tag: compute_connection_tag(&gate.identity, nic),
            addresses,
            now,
            has_extension_rule: self.policies.has_extension_rule,
        });
        for _ in 0..self.policies.get_search_limit().clamp(1, MAX_REVIEW_COUNT) {
            let Some(link) = self.connections.take_unreviewed_slot(position, now) else {
                context.iter().for_each(|context| self.update_changed_slots(context, position));
                return false;
            };
            self.connections.collect_slot(link);
            match context.as_ref().filter(|context| self.is_entry_permitted(context, link.entry_index)) {
                Some(context) => self.update_slot(context, position, link),
                None => self.connections.set_permissions(link, 0),
            }
        }
        true
    }

    /// Call this at the end of a batch, before its frames are transmitted, so that the answer to a SYN hits.
    #[inline(never)]
    pub(super) fn fill_slots(
        &mut self,
        context: &Context<'_>,
        packets: &[Packet],
        frames: &[&[u8]],
        verdicts: &[Verdict],
    ) {
        let Some(position) = self.connections.find_flow_cache(compute_nic_tag(context.nic)) else { return };
        // A test port needs no declared identity, and a takeover does not stop it. A NIC on a new network awaits a new binding.
        if context.port_kind != PortKind::Real || self.connections.get_cache_tag(position) != context.nic_tag {
            return;
        }
        self.update_changed_slots(context, position);
        for packet in packets.iter().filter(|packet| verdicts[usize::from(packet.frame_index)] == Verdict::Forward) {
            let entry_index = self.connections.find(&packet.flow.key, packet.hash, context.now);
            let Some(entry_index) = entry_index.filter(|&index| self.connections.find_link(index).is_none()) else {
                continue;
            };
            let frame = &frames[usize::from(packet.frame_index)][virtio::HEADER_LENGTH..];
            let parsed = parse_packet(&Headers::from_frame(frame), frame.len().az(), context.direction as usize);
            let Some(key) = parsed.map(|parsed| parsed.key) else { continue };
            debug_assert_eq!(convert_key(&key, context.nic_tag), packet.flow.key);
            let permissions = self.compute_permissions(context, entry_index, key.get_mac());
            if permissions != 0
                && let Some(link) = self.connections.allocate_link(position, &key, entry_index)
            {
                self.connections.set_permissions(link, permissions);
            }
        }
    }

    fn update_changed_slots(&mut self, context: &Context<'_>, position: usize) {
        for slot_index in self.connections.take_changed_slots(position) {
            let Some(link) = self.connections.get_link(position, slot_index) else { continue };
            match self.policies.is_current(self.connections.get(link.entry_index)) {
                true => self.update_slot(context, position, link),
                false => self.connections.suspend_slot(link.entry_index),
            }
        }
    }

    fn update_slot(&mut self, context: &Context<'_>, position: usize, link: SlotLink) {
        // A record that is replayed after the kernel has resumed the sequence numbers counts as a reordered segment.
        self.connections.replay_records(position);
        let permissions = self.compute_permissions(context, link.entry_index, self.connections.get_slot_mac(link));
        self.connections.set_permissions(link, permissions);
    }

    /// Returns the bits of a [`stamp`] for the frames of an entry whose end at the VM has `mac`.
    fn compute_permissions(&self, context: &Context<'_>, entry_index: u32, mac: [u8; 6]) -> u32 {
        let (entry, addresses) = (self.connections.get(entry_index), context.addresses);
        let (key, dhcp_ports) = (&entry.key, get_dhcp_ports(entry.key.is_ipv6()));
        let may_be_dhcp = key.get_protocol() == protocol::UDP
            && key.get_ports(Direction::Egress).iter().any(|port| dhcp_ports.contains(port));
        if may_be_dhcp || !self.policies.is_allowed_until_marked(entry) {
            return 0;
        }
        let [local, _] = key.get_addresses(Direction::Egress);
        let is_own = |&direction: &Direction| {
            addresses.check_frame_mac(direction, mac).is_ok()
                && addresses.check_packet_address(direction, local, key.is_ipv6(), mac).is_ok()
        };
        let directions = Direction::ALL.into_iter().filter(is_own);
        directions.map(|direction| (stamp::FORWARD | stamp::FORWARD_SYN_ACK) << direction as u32).sum::<u32>()
            & self.connections.list_trackable_packets(entry_index, context.now)
    }
}
