//! Gives entries to the connections that a running guest had before its port was attached.
//!
//! No packet shows who opened such a connection. So it gets every origin that the rules at the attachment allowed, and needs
//! the current rule of each. A single origin is only [assumed](super::assumed_origins).

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use epochwall_flow_log::FlowEvent;
use epochwall_policy::{Action, Direction, protocol};

use super::assumed_origins::{classify_origins, has_client_ports, list_allowed_origins, select_deciding_query};
use super::gaps::GapVerdict;
use super::policies::{PolicyTracker, Query};
use super::tracking::Packet;
use super::{Context, VmState};
use crate::clock::{read_table_time, to_milliseconds};
use crate::connections::Origins;
use crate::flow::tcp_flag::{ACK, RST, SYN};
use crate::flow::{FlowKey, compute_connection_tag, compute_nic_tag, reverse_direction};
use crate::mask::iter_bits;
use crate::verdict::Verdict;
use crate::{ConnectionTable, DropReason, Gate};

/// With more of [`Adoption::opened_hashes`], the adoption ends.
const MAX_OPENED_HASHES: usize = 262_144;
/// With more of [`Adoption::awaited_hashes`], every flow counts as one of them.
const MAX_AWAITED_HASHES: usize = 65_536;
/// Bounds the work of the change that ends observe mode. Further connections without a rule get no entry.
const MAX_UNDECIDED_KEYS: usize = 16_384;

/// Why a NIC cannot start to adopt connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdoptionError {
    #[error("the VM has no open gate on this host")]
    GateClosed,
    #[error("the NIC has already had a port")]
    NotFirstPort,
    #[error("the VM's connection table has evicted entries, which may be of revoked connections")]
    HasEvictions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdoptionStatus {
    /// Zero once the adoption has ended.
    pub remaining_time: Duration,
    pub adopted_count: u64,
}

/// The adoption of one network's connections. Times are milliseconds of the clock.
struct Adoption {
    nic_tag: u32,
    /// As at the attachment, with an unused table. `None` once the period has ended.
    rules: Option<Box<(Gate, PolicyTracker)>>,
    start_time: u64,
    end_time: u64,
    /// The last one of the gate. No other host has had the VM since the attachment.
    epoch: u64,
    /// Whether the VM has been in observe mode since the attachment, so that no tenant's rule has cut a connection.
    is_still_observed: bool,
    /// Of the keys of the TCP connections whose handshake any NIC has seen since, and to which the rules would give only the
    /// other origin. Their entries may expire while they are revoked.
    opened_hashes: HashSet<u32>,
    /// Of the keys of the other flows with a datagram that only observe mode has passed to the guest.
    awaited_hashes: HashSet<u32>,
    adopted_count: u64,
}

/// It stays in one process and one table, so a restart or a migration ends it.
#[derive(Default)]
pub(super) struct Adoptions {
    list: Vec<Adoption>,
    /// The tag of each NIC that has been detached or has adopted, with whether it has adopted.
    used_ports: Vec<(u32, bool)>,
    /// The latest end of any period, or 0.
    end_time: u64,
    /// Whether the gate has closed since its last change.
    has_gate_closed: bool,
    /// That of the table at the last attachment.
    import_count: u64,
    /// The TCP connections that have been adopted in observe mode without a rule, and have had none since.
    pub undecided_keys: HashSet<FlowKey>,
}

impl Adoptions {
    pub fn get_end_time(&self) -> u64 {
        self.end_time
    }
}

/// What a packet without an entry gets during an adoption.
enum Decision {
    /// That of any other packet without an entry.
    Ordinary,
    /// Observe mode passes it, and the guest's answer will adopt its connection with these origins.
    AwaitGuest(ArrayVec<Direction, 2>),
    /// An entry with these origins, if the rules allow each.
    Adopt(ArrayVec<Direction, 2>),
    /// An entry that only observe mode permits, until a rule gives it an origin.
    AdoptUndecided,
}

impl Adoption {
    fn is_active(&self, epoch: u64, evicted_count: u64, now: u64) -> bool {
        self.rules.is_some()
            && self.epoch == epoch
            && now < self.end_time
            && evicted_count == 0
            && self.opened_hashes.len() <= MAX_OPENED_HASHES
    }

    fn classify_under_first_rules(&self, key: &FlowKey) -> Option<[Option<Action>; 2]> {
        self.rules.as_deref().map(|(gate, policies)| classify_origins(gate, policies, key))
    }

    /// Returns the sides that may have opened the connection, or `None` if a rule excludes its adoption. `current` is the result
    /// of [`classify_origins`] under the current gate.
    fn list_origins(&self, key: &FlowKey, current: [Option<Action>; 2]) -> Option<ArrayVec<Direction, 2>> {
        let first = self.classify_under_first_rules(key)?;
        if first.iter().chain(&current).flatten().any(|&action| action != Action::Allow) {
            return None;
        }
        let origins = list_allowed_origins(first, key);
        // A rule that is added because of a `would_drop` record saves the connection.
        Some(if origins.is_empty() && self.is_still_observed { list_allowed_origins(current, key) } else { origins })
    }

    fn is_awaited(&self, hash: u32) -> bool {
        self.awaited_hashes.len() >= MAX_AWAITED_HASHES || self.awaited_hashes.contains(&hash)
    }
}

impl VmState {
    #[inline(always)]
    pub(super) fn may_adopt(&self, now: u64) -> bool {
        now < self.adoptions.end_time
    }

    /// Decides those of the `untracked` packets that belong to a connection from before the attachment. Returns the others.
    #[cold]
    pub(super) fn adopt_connections(
        &mut self,
        context: &Context<'_>,
        packets: &[Packet],
        untracked: u64,
        verdicts: &mut [Verdict],
    ) -> u64 {
        if context.direction == Direction::Egress {
            let flows = iter_bits(untracked).map(|index| &packets[index].flow).filter(|flow| flow.tcp_flags & SYN != 0);
            flows.for_each(|flow| self.connections.local_handshakes.record_segment(flow, context.now));
        }
        self.exclude_opened_connections(context);
        let mut undecided = untracked;
        for index in iter_bits(untracked) {
            let is_active = |adoption: &Adoption| {
                adoption.nic_tag == context.nic_tag
                    && adoption.is_active(context.gate.epoch, self.connections.evicted_count, context.now)
            };
            let Some(position) = self.adoptions.list.iter().position(is_active) else { break };
            let packet = &packets[index];
            verdicts[usize::from(packet.frame_index)] = match self.decide_adoption(context, position, packet) {
                Decision::Ordinary => continue,
                Decision::AwaitGuest(origins) => self.forward_without_entry(context, packet, &origins),
                Decision::Adopt(origins) => self.adopt_connection(context, position, packet, &origins),
                Decision::AdoptUndecided => self.adopt_connection(context, position, packet, &[]),
            };
            undecided &= !(1 << index);
        }
        undecided
    }

    /// Moves the guest's handshakes to the `opened_hashes` of every network, because a connection can change its NIC, and a NIC
    /// its network. A remote SYN alone adds none, so a port scan does not end an adoption.
    fn exclude_opened_connections(&mut self, context: &Context<'_>) {
        for (key, origin) in std::mem::take(&mut self.connections.local_handshakes.origins) {
            for adoption in &mut self.adoptions.list {
                if context.now >= adoption.end_time || adoption.opened_hashes.len() > MAX_OPENED_HASHES {
                    continue;
                }
                let key = key.with_nic_tag(adoption.nic_tag);
                let origins = adoption.classify_under_first_rules(&key).map(|first| list_allowed_origins(first, &key));
                if origins.is_some_and(|origins| origins[..] == [reverse_direction(origin)]) {
                    adoption.opened_hashes.insert(self.connections.hash_key(&key));
                }
            }
        }
    }

    fn decide_adoption(&mut self, context: &Context<'_>, position: usize, packet: &Packet) -> Decision {
        let (&Context { gate, direction, now, .. }, Packet { flow, hash, .. }) = (context, packet);
        let (key, adoption) = (&flow.key, &self.adoptions.list[position]);
        let (is_tcp, is_remote) = (key.get_protocol() == protocol::TCP, direction == Direction::Ingress);
        let is_candidate = match is_tcp {
            true => {
                flow.tcp_flags & (SYN | RST | ACK) == ACK
                    && (!is_remote || gate.identity.is_observed())
                    && !adoption.opened_hashes.contains(hash)
            }
            // A flow that has been idle for its timeout has ended.
            false => {
                flow.can_open && !key.shows_origin() && now < adoption.start_time + self.connections.get_lifetime(key)
            }
        };
        if !is_candidate
            || is_remote && has_client_ports(key, direction)
            || self.connections.has_entry_on_other_nic(key)
        {
            return Decision::Ordinary;
        }
        let current = classify_origins(gate, &self.policies, key);
        let Some(mut origins) = adoption.list_origins(key, current) else { return Decision::Ordinary };
        let (is_still_observed, is_awaited) = (adoption.is_still_observed, adoption.is_awaited(*hash));
        let gap_verdict = match self.connections.has_gap(context.nic_tag, now) {
            true => self.check_gaps(context, flow, Action::Allow),
            false => GapVerdict::Unaffected,
        };
        if matches!(gap_verdict, GapVerdict::Revoked) {
            return Decision::Ordinary;
        }
        let is_allowed = |origin: Direction| current[origin as usize] == Some(Action::Allow);
        let may_be_reply = origins.contains(&reverse_direction(direction));
        if is_remote && !is_allowed(direction) {
            if !may_be_reply || !gate.identity.is_observed() {
                return Decision::Ordinary;
            }
            if !is_tcp && !is_awaited {
                self.adoptions.list[position].awaited_hashes.insert(*hash);
            }
            return Decision::AwaitGuest(origins);
        }
        if is_tcp {
            let possible_origins = if origins.is_empty() { &Direction::ALL[..] } else { &origins };
            if is_remote || possible_origins.iter().any(|&side| self.connections.is_origin_refused(key, *hash, side)) {
                return Decision::Ordinary;
            }
            return match origins.is_empty() {
                false => Decision::Adopt(origins),
                true if is_still_observed && self.adoptions.undecided_keys.len() < MAX_UNDECIDED_KEYS => {
                    Decision::AdoptUndecided
                }
                true => Decision::Ordinary,
            };
        }
        if may_be_reply {
            if is_allowed(direction) && !origins.contains(&direction) {
                // It may also be the first packet of a new flow.
                origins.push(direction);
            }
            return Decision::Adopt(origins);
        }
        let may_answer_flow_without_rule = (is_awaited || !has_client_ports(key, direction))
            && !is_allowed(reverse_direction(direction))
            && matches!(gap_verdict, GapVerdict::Unaffected);
        match is_allowed(direction) && may_answer_flow_without_rule {
            true => Decision::Adopt(ArrayVec::from_iter([direction])),
            false => Decision::Ordinary,
        }
    }

    /// Logs the flow, because no rule allows the packet's own direction.
    fn forward_without_entry(&mut self, context: &Context<'_>, packet: &Packet, origins: &[Direction]) -> Verdict {
        let mut queries = ArrayVec::<_, 2>::from_iter(origins.iter().map(|&side| Query::new(&packet.flow.key, side)));
        self.policies.classify(context.gate, &mut queries);
        let query = queries.iter().find(|query| query.is_observed()).unwrap_or(&queries[0]);
        self.log_adoption(context, query, FlowEvent::New, true);
        Verdict::Forward
    }

    /// `origins` is empty for [`Decision::AdoptUndecided`].
    fn adopt_connection(
        &mut self,
        context: &Context<'_>,
        position: usize,
        packet: &Packet,
        origins: &[Direction],
    ) -> Verdict {
        let (&Context { gate, direction, now, .. }, Packet { flow, hash, .. }) = (context, packet);
        let [local_port, remote_port] = flow.key.get_ports(Direction::Egress);
        let origin = match *origins {
            [] if local_port < remote_port => Direction::Ingress,
            [origin] => origin,
            _ => direction,
        };
        let is_assumed = origins.len() == 1;
        let sides = &[origin, reverse_direction(origin)][..if is_assumed { 1 } else { 2 }];
        let mut queries = ArrayVec::<_, 2>::from_iter(sides.iter().map(|&side| Query::new(&flow.key, side)));
        let passes = self.policies.classify(gate, &mut queries);
        if queries.iter().any(|query| query.get_entry_action() != Action::Allow) {
            return Verdict::Drop(DropReason::ConnectionRevoked);
        }
        // An earlier packet of the batch may have adopted it.
        let found_index = self.connections.find(&flow.key, *hash, now);
        let Some(entry_index) = found_index.or_else(|| self.connections.open_adopted(flow, *hash, origin, now)) else {
            return Verdict::Drop(DropReason::TableFull);
        };
        if found_index.is_none() {
            self.connections.widen_origins(entry_index, if is_assumed { Origins::Assumed } else { Origins::Both }, now);
            self.adoptions.list[position].adopted_count += 1;
            if origins.is_empty() {
                self.adoptions.undecided_keys.insert(flow.key);
            } else {
                self.adoptions.undecided_keys.remove(&flow.key);
                self.policies.count_hits(gate, &queries, &passes);
            }
        }
        if !self.is_entry_permitted(context, entry_index) {
            return Verdict::Drop(DropReason::ConnectionRevoked);
        }
        self.connections.record_packet(entry_index, flow, direction, now);
        if found_index.is_none() {
            let may_be_first_packet =
                flow.can_open && origins == [direction] && !self.adoptions.list[position].is_awaited(*hash);
            let event = if may_be_first_packet { FlowEvent::New } else { FlowEvent::Existing };
            let query = queries.get(1).map_or(queries[0], |&reverse| select_deciding_query([queries[0], reverse]));
            self.log_adoption(context, &query, event, self.connections.get(entry_index).has_assumed_origin());
        }
        Verdict::Forward
    }

    /// Call this before the gate closes.
    pub fn interrupt_adoptions(&mut self) {
        self.adoptions.has_gate_closed = true;
    }

    /// Call this before `gate` opens or changes. `may_have_moved` says that another host has entries which this table lacks.
    pub fn update_adoptions(&mut self, gate: &Gate, may_have_moved: bool) {
        let Adoptions { list, has_gate_closed, import_count, .. } = &mut self.adoptions;
        // Only a migration that is aborted before its release gives an open gate a new epoch.
        let has_stayed =
            !std::mem::take(has_gate_closed) && !may_have_moved && *import_count == gate.connections.get_import_count();
        for adoption in list {
            adoption.is_still_observed &= gate.identity.is_observed();
            if std::mem::replace(&mut adoption.epoch, gate.epoch) != gate.epoch && !has_stayed {
                adoption.end_time = 0;
            }
        }
        if !gate.identity.is_observed() {
            self.decide_remaining_origins(gate);
        }
    }
}

impl ConnectionTable {
    /// Lets `nic` adopt connections for `period`, under the rules that `gate` has now. Call this before its first port is
    /// attached. A NIC whose network already adopts shares that period.
    pub fn start_adoption(&self, gate: &Gate, nic: Option<&str>, period: Duration) -> Result<(), AdoptionError> {
        let policies = PolicyTracker::from_gate(gate).ok_or(AdoptionError::GateClosed)?;
        let rules =
            Some(Box::new((Gate { connections: Arc::new(self.create_unused_table()), ..gate.clone() }, policies)));
        let (port_tag, nic_tag) = (compute_nic_tag(nic), compute_connection_tag(&gate.identity, nic));
        let (VmState { adoptions, connections, .. }, now) = (&mut *self.lock(), read_table_time());
        if adoptions.used_ports.iter().any(|&(tag, _)| tag == port_tag) {
            return Err(AdoptionError::NotFirstPort);
        }
        if connections.evicted_count > 0 || connections.has_evicted_flows(now) {
            return Err(AdoptionError::HasEvictions);
        }
        match adoptions.list.iter().find(|adoption| adoption.nic_tag == nic_tag) {
            Some(adoption) if adoption.is_active(gate.epoch, 0, now) => {}
            None if !connections.has_nic_entries(nic_tag) => {
                let end_time = now + to_milliseconds(period);
                adoptions.list.push(Adoption {
                    nic_tag,
                    rules,
                    start_time: now,
                    end_time,
                    epoch: gate.epoch,
                    is_still_observed: gate.identity.is_observed(),
                    opened_hashes: HashSet::new(),
                    awaited_hashes: HashSet::new(),
                    adopted_count: 0,
                });
                adoptions.end_time = adoptions.end_time.max(end_time);
                adoptions.import_count = self.get_import_count();
                connections.local_handshakes.end_time = adoptions.end_time;
            }
            _ => return Err(AdoptionError::NotFirstPort),
        }
        adoptions.used_ports.push((port_tag, true));
        Ok(())
    }

    /// Undoes [`Self::start_adoption`] for a port that could not be attached.
    pub fn cancel_adoption(&self, gate: &Gate, nic: Option<&str>) {
        let (port_tag, nic_tag) = (compute_nic_tag(nic), compute_connection_tag(&gate.identity, nic));
        let VmState { adoptions, connections, .. } = &mut *self.lock();
        adoptions.used_ports.retain(|&(tag, _)| tag != port_tag);
        let other_nics = gate.identity.additional_nics.iter().map(|(id, _)| Some(id.as_str())).chain([None]);
        let is_shared = other_nics
            .filter(|other| adoptions.used_ports.contains(&(compute_nic_tag(*other), true)))
            .any(|other| compute_connection_tag(&gate.identity, other) == nic_tag);
        adoptions.list.retain(|adoption| is_shared || adoption.nic_tag != nic_tag);
        if adoptions.list.is_empty() {
            (adoptions.end_time, connections.local_handshakes.end_time) = (0, 0);
        }
    }

    /// Says that the port of `nic` is detached, so that no later one is its first. The running period then ends.
    pub fn record_detachment(&self, gate: &Gate, nic: Option<&str>) {
        let (port_tag, nic_tag) = (compute_nic_tag(nic), compute_connection_tag(&gate.identity, nic));
        let adoptions = &mut self.lock().adoptions;
        adoptions.used_ports.retain(|&(tag, _)| tag != port_tag);
        adoptions.used_ports.push((port_tag, false));
        adoptions
            .list
            .iter_mut()
            .filter(|adoption| adoption.nic_tag == nic_tag)
            .for_each(|adoption| adoption.end_time = 0);
    }

    /// Returns `None` unless the port of `nic` has started an adoption in this process.
    pub fn get_adoption_status(&self, gate: &Gate, nic: Option<&str>) -> Option<AdoptionStatus> {
        let (nic_tag, now) = (compute_connection_tag(&gate.identity, nic), read_table_time());
        self.access_state(|VmState { adoptions, connections, .. }| {
            let has_adopted = adoptions.used_ports.contains(&(compute_nic_tag(nic), true));
            let adoption = adoptions.list.iter().find(|adoption| has_adopted && adoption.nic_tag == nic_tag)?;
            let is_active = adoption.is_active(gate.epoch, connections.evicted_count, now);
            let remaining_time = Duration::from_millis(if is_active { adoption.end_time - now } else { 0 });
            Some(AdoptionStatus { remaining_time, adopted_count: adoption.adopted_count })
        })?
    }

    /// Frees the rules of each adoption whose period has ended, so that no worker does.
    pub fn free_ended_adoptions(&self) {
        let now = read_table_time();
        let _garbage = self.access_state(|state| {
            let ended = state.adoptions.list.iter_mut().filter(|adoption| now >= adoption.end_time);
            Vec::from_iter(ended.map(|Adoption { rules, opened_hashes, awaited_hashes, .. }| {
                (rules.take(), [opened_hashes, awaited_hashes].map(std::mem::take))
            }))
        });
    }
}
