//! Decides packets by the connection table and the policies. Each stage runs over the whole batch, so that its cache
//! misses overlap.

use arrayvec::ArrayVec;
use epochwall_policy::{Action, Direction, protocol};

use super::gaps::{GapVerdict, combine_actions, was_always_denied};
use super::policies::{PolicyTracker, Query};
use super::{BATCH_SIZE, Context, VmState};
use crate::DropReason;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::flow::{Flow, FlowKey, compute_nic_tag, reverse_direction};
use crate::mask::{iter_bits, select_bits};
use crate::verdict::Verdict;

#[derive(Clone, Copy)]
pub(super) struct Packet {
    pub flow: Flow,
    pub hash: u32,
    /// The index of the packet's verdict.
    pub frame_index: u8,
}

impl VmState {
    /// Writes the verdict of each of at most [`BATCH_SIZE`] packets.
    pub(super) fn track_packets(&mut self, context: &Context<'_>, packets: &[Packet], verdicts: &mut [Verdict]) {
        if self.connections.has_flow_caches() {
            self.connections.collect_records(context.now);
            let position = self.connections.find_flow_cache(compute_nic_tag(context.nic));
            packets.iter().for_each(|packet| self.connections.prepare_packet(position, &packet.flow, packet.hash));
        }
        let mut entry_indexes = [0; BATCH_SIZE];
        for (packet, entry_index) in packets.iter().zip(&mut entry_indexes) {
            *entry_index = self.connections.guess_entry(packet.hash);
            self.connections.prefetch_entry(*entry_index);
        }
        let (mut deferred, mut stale, mut untracked) = (0u64, 0u64, 0u64);
        for (index, (packet, entry_index)) in packets.iter().zip(&mut entry_indexes).enumerate() {
            let found = self.connections.find_with_hint(&packet.flow.key, packet.hash, *entry_index, context.now);
            let found = found.or_else(|| self.connections.adopt_entry(&packet.flow.key, context.now));
            let Some(found) = found.filter(|&found| !(packet.flow.can_open & self.connections.get(found).is_closed()))
            else {
                untracked |= 1 << index;
                continue;
            };
            *entry_index = found;
            let entry = self.connections.get(found);
            let is_current = self.policies.is_current(entry);
            let is_reversal = entry.contradicts_origin(&packet.flow, context.direction);
            // Every tracked packet after a deferred one is deferred too, which keeps each connection's order.
            if deferred == 0 && is_current && entry.has_action(Action::Allow) && !is_reversal {
                self.forward_packet(context, packet, found, verdicts);
                continue;
            }
            deferred |= 1 << index;
            stale |= u64::from(!is_current) << index;
        }
        if stale != 0 {
            self.reclassify_entries(
                context,
                iter_bits(stale).map(|index| (&packets[index].flow.key, entry_indexes[index])),
            );
        }
        let (mut stateless, mut reopening) = (0u64, 0u64);
        for index in iter_bits(deferred) {
            let (packet, entry_index) = (&packets[index], entry_indexes[index]);
            let entry = self.connections.get(entry_index);
            if packet.flow.can_open && entry.is_closed() {
                // An earlier deferred packet has closed the entry.
                untracked |= 1 << index;
            } else if entry.has_action(Action::Allow) && !entry.is_reverse_open(&packet.flow, context.direction) {
                match self.is_reversal_refused(context, packet) {
                    true => verdicts[usize::from(packet.frame_index)] = Verdict::Drop(DropReason::OriginPinned),
                    false => self.forward_packet(context, packet, entry_index, verdicts),
                }
            } else if !entry.has_action(Action::Deny) {
                stateless |= 1 << index;
            } else if packet.flow.can_open && self.connections.is_replaceable(entry_index, context.now) {
                let selected = if context.direction == Direction::Ingress { &mut reopening } else { &mut untracked };
                *selected |= 1 << index;
            } else if entry.has_remote_syn() {
                verdicts[usize::from(packet.frame_index)] = self.continue_reopening(context, packet, entry_index);
            } else {
                verdicts[usize::from(packet.frame_index)] = Verdict::Drop(DropReason::ConnectionRevoked);
            }
        }
        if untracked != 0 && self.may_adopt(context.now) {
            untracked = self.adopt_connections(context, packets, untracked, verdicts);
        }
        if untracked | stateless | reopening != 0 {
            self.classify_packets(
                context,
                packets,
                untracked | stateless | reopening,
                [stateless, reopening],
                verdicts,
            );
        }
    }

    /// Decides a segment of the revoked entry at `entry_index` after a remote SYN. The VM's SYN-ACK replaces the entry. If the VM
    /// still has the old connection, it answers with a bare ACK, and the peer ends that connection with a RST.
    #[cold]
    fn continue_reopening(&mut self, context: &Context<'_>, packet: &Packet, entry_index: u32) -> Verdict {
        let (flow, is_local) = (&packet.flow, context.direction == Direction::Egress);
        let mut queries = [Query::new(&flow.key, Direction::Ingress)];
        self.policies.classify(context.gate, &mut queries);
        let is_permitted =
            queries[0].get_entry_action() == Action::Allow && self.connections.is_replaceable(entry_index, context.now);
        let (flags, is_empty) = (flow.tcp_flags & (SYN | ACK | FIN | RST), flow.sequence_length == 0);
        if !(is_permitted && is_local && flags == SYN | ACK) {
            let is_forwarded = is_permitted
                && is_empty
                && (flags & RST != 0 || is_local && flags == ACK && self.connections.take_unanswered_syn(entry_index));
            return if is_forwarded { Verdict::Forward } else { Verdict::Drop(DropReason::ConnectionRevoked) };
        }
        if self.is_reversal_refused(context, packet) {
            self.connections.remove_opposite_entry(&flow.key, packet.hash, Direction::Ingress);
            return Verdict::Drop(DropReason::OriginPinned);
        }
        let Some(entry_index) = self.connections.open(flow, packet.hash, Direction::Ingress, context.now) else {
            return Verdict::Drop(DropReason::TableFull);
        };
        self.policies.stamp_entry(entry_index, self.connections.get_mut(entry_index), &queries[0]);
        self.connections.follow_local_syn(flow, Direction::Egress);
        self.connections.record_packet(entry_index, flow, Direction::Egress, context.now);
        Verdict::Forward
    }

    #[inline(always)]
    fn forward_packet(&mut self, context: &Context<'_>, packet: &Packet, entry_index: u32, verdicts: &mut [Verdict]) {
        if packet.flow.tcp_flags & SYN != 0 && context.direction == Direction::Egress {
            self.connections.follow_local_syn(&packet.flow, context.direction);
            if self.connections.get(entry_index).is_reused_by(&packet.flow) {
                self.report_reused_entry(context, &packet.flow, entry_index);
            }
        }
        self.connections.record_packet(entry_index, &packet.flow, context.direction, context.now);
        verdicts[usize::from(packet.frame_index)] = Verdict::Forward;
    }

    /// Whether `packet` is a SYN or SYN-ACK against the origin of another host's copy.
    #[inline(always)]
    fn is_reversal_refused(&self, context: &Context<'_>, &Packet { ref flow, hash, .. }: &Packet) -> bool {
        let origin = if flow.tcp_flags & ACK == 0 { context.direction } else { reverse_direction(context.direction) };
        flow.tcp_flags & SYN != 0 && self.connections.is_origin_refused(&flow.key, hash, origin)
    }

    /// Searches the policies for the first packet of each connection.
    fn reclassify_entries<'a>(&mut self, context: &Context<'_>, entries: impl Iterator<Item = (&'a FlowKey, u32)>) {
        let (mut queries, mut entry_indexes) = (ArrayVec::<_, BATCH_SIZE>::new(), ArrayVec::<_, BATCH_SIZE>::new());
        for (key, entry_index) in entries {
            queries.push(Query::from_entry(key, self.connections.get(entry_index)));
            entry_indexes.push(entry_index);
        }
        self.policies.classify(context.gate, &mut queries);
        // A search from a previous result skips policies that may have gained an `allow` rule, so only its `allow` is
        // final.
        let is_uncertain = |query: &Query<'_>| {
            query.generation != 0 && (query.is_observed() || query.get_entry_action() != Action::Allow)
        };
        let uncertain = select_bits(&queries, is_uncertain);
        if uncertain != 0 {
            let mut repeated: ArrayVec<_, BATCH_SIZE> =
                iter_bits(uncertain).map(|index| Query::new(queries[index].key, queries[index].direction)).collect();
            self.policies.classify(context.gate, &mut repeated);
            iter_bits(uncertain).zip(repeated).for_each(|(index, query)| queries[index] = query);
        }
        for (query, &entry_index) in queries.iter().zip(&entry_indexes) {
            if self.connections.get(entry_index).generation == 0 {
                self.connections.record_use(entry_index);
            }
            let entry = self.connections.get_mut(entry_index);
            self.policies.stamp_entry(entry_index, entry, query);
            if entry.has_both_origins() && !self.judge_assumed_origin(context.gate, entry_index) {
                let reverse = reverse_direction(query.direction);
                let reverse_action = self.policies.classify_origin(context.gate, query.key, reverse);
                let outdated_version = self.connections.get_outdated_version(entry_index);
                if outdated_version
                    .is_some_and(|version| was_always_denied(context.gate, reverse, reverse_action, version))
                {
                    self.connections.confirm_origin(entry_index);
                    self.judge_assumed_origin(context.gate, entry_index);
                } else {
                    let action = combine_actions([query.get_entry_action(), reverse_action]);
                    PolicyTracker::override_entry(self.connections.get_mut(entry_index), action);
                }
            }
        }
    }

    /// Records a packet that has an entry, but that `own_action` has forwarded. A flow that no `allow` rule keeps alive
    /// expires, so a gap can end one timeout after the last such rule.
    fn record_stateless_packet(&mut self, context: &Context<'_>, packet: &Packet, own_action: Action) {
        let (&Context { gate, direction, now, .. }, key) = (context, &packet.flow.key);
        self.connections.follow_local_syn(&packet.flow, direction);
        let Some(entry_index) = self.connections.find(key, packet.hash, now) else { return };
        self.connections.keep_both_origins(entry_index);
        let has_allowed_origin = || {
            own_action == Action::Allow
                || self.policies.classify_origin(gate, key, reverse_direction(direction)) == Action::Allow
        };
        if key.get_protocol() == protocol::TCP
            || self.connections.get(entry_index).has_both_origins() && has_allowed_origin()
        {
            self.connections.record_packet(entry_index, &packet.flow, direction, now);
        }
    }

    /// Decides a packet without an entry, which the rule of `query` permits.
    #[inline(always)]
    fn admit_packet(&mut self, context: &Context<'_>, packet: &Packet, query: &Query<'_>, has_gap: bool) -> Verdict {
        let own_action = query.get_entry_action();
        let gap_verdict =
            if has_gap { self.check_gaps(context, &packet.flow, own_action) } else { GapVerdict::Unaffected };
        match gap_verdict {
            GapVerdict::Revoked => return Verdict::Drop(DropReason::ConnectionRevoked),
            GapVerdict::Unaffected if own_action != Action::Allow => return Verdict::Forward,
            GapVerdict::Unaffected if !packet.flow.can_open => {
                if context.direction == Direction::Egress {
                    self.record_untracked_segment(context, &packet.flow);
                }
                return Verdict::Forward;
            }
            _ => {}
        }
        let Some(entry_index) = self.open_connection(context, &packet.flow, packet.hash) else {
            return Verdict::Drop(DropReason::TableFull);
        };
        self.policies.stamp_entry(entry_index, self.connections.get_mut(entry_index), query);
        if let GapVerdict::Ambiguous { origins, action } = gap_verdict {
            self.connections.widen_origins(entry_index, origins, context.now);
            PolicyTracker::override_entry(self.connections.get_mut(entry_index), action);
        }
        Verdict::Forward
    }

    /// Decides the `selected` packets by a rule for their own direction. Those in `stateless` have an entry, and those in
    /// `reopening` are remote SYNs with a revoked one.
    fn classify_packets(
        &mut self,
        context: &Context<'_>,
        packets: &[Packet],
        selected: u64,
        [stateless, reopening]: [u64; 2],
        verdicts: &mut [Verdict],
    ) {
        let Context { gate, direction, now, .. } = *context;
        let mut queries = ArrayVec::<_, BATCH_SIZE>::new();
        queries.extend(iter_bits(selected).map(|index| Query::new(&packets[index].flow.key, direction)));
        let keys = iter_bits(selected).map(|index| &packets[index].flow.key);
        let block_positions =
            self.connections.has_evicted_flows(now).then(|| self.connections.start_prefetching(keys, direction, now));
        let passes = self.policies.classify(gate, &mut queries);
        block_positions.iter().for_each(|positions| self.connections.prefetch_blocks(positions));
        for (index, query) in iter_bits(selected).zip(&queries) {
            self.policies.prefetch_hit_count(query);
            let packet = &packets[index];
            verdicts[usize::from(packet.frame_index)] = match query.get_action() {
                None | Some(Action::Pass) => Verdict::Drop(DropReason::NoMatchingRule),
                Some(Action::Deny) => Verdict::Drop(DropReason::DeniedByRule),
                Some(_) if reopening >> index & 1 == 1 => {
                    let entry_index = self.connections.find(&packet.flow.key, packet.hash, now);
                    entry_index.into_iter().for_each(|index| self.connections.record_remote_syn(index));
                    Verdict::Forward
                }
                Some(_) if self.is_reversal_refused(context, packet) => {
                    if stateless >> index & 1 == 0 && packet.flow.can_open {
                        self.connections.remove_opposite_entry(&packet.flow.key, packet.hash, direction);
                    }
                    Verdict::Drop(DropReason::OriginPinned)
                }
                Some(action) if stateless >> index & 1 == 1 => {
                    self.record_stateless_packet(context, packet, action);
                    Verdict::Forward
                }
                // An earlier packet of the batch may have evicted this one's entry.
                Some(_) => self.admit_packet(context, packet, query, self.connections.has_gap(context.nic_tag, now)),
            };
        }
        self.policies.count_hits(gate, &queries, &passes);
        self.log_decisions(
            context,
            &queries,
            iter_bits(selected).map(|index| verdicts[usize::from(packets[index].frame_index)]),
        );
    }

    /// A full table first gives up a revoked entry. Entries are otherwise judged only at their next packet, which
    /// may never come.
    #[inline(always)]
    fn open_connection(&mut self, context: &Context<'_>, flow: &Flow, hash: u32) -> Option<u32> {
        while self.revocation_budget > 0
            && let Some(entry_index) = self.connections.find_revocation_candidate()
        {
            self.revocation_budget -= 1;
            if !self.is_entry_permitted(context, entry_index) {
                self.connections.evict_entry(entry_index, context.now);
            }
        }
        self.connections.open(flow, hash, context.direction, context.now)
    }

    /// Whether the table has a connection with `key` whose first packet the current rules allow.
    pub(super) fn is_connection_permitted(&mut self, context: &Context<'_>, key: &FlowKey) -> bool {
        self.connections.collect_key(*key, context.now);
        let entry_index = self.connections.find(key, self.connections.hash_key(key), context.now);
        let entry_index = entry_index.or_else(|| self.connections.adopt_entry(key, context.now));
        entry_index.is_some_and(|entry_index| self.is_entry_permitted(context, entry_index))
    }

    #[inline(never)]
    pub(super) fn is_entry_permitted(&mut self, context: &Context<'_>, entry_index: u32) -> bool {
        let entry = self.connections.get(entry_index);
        if !self.policies.is_current(entry) {
            let key = entry.key;
            self.reclassify_entries(context, std::iter::once((&key, entry_index)));
        }
        self.connections.get(entry_index).has_action(Action::Allow)
    }
}
