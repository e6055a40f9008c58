//! Gives entries to the connections that a running guest had before its port was attached.
//!
//! No packet shows who opened such a connection. So it gets every origin that the rules at the attachment allowed, and needs
//! the current rule of each.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use epochwall_policy::{Action, Direction, protocol};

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

/// The lowest source port that common guests and peers choose.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;
/// With more of [`Adoption::opened_hashes`], the adoption ends.
const MAX_OPENED_HASHES: usize = 262_144;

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
    /// Of the keys of the inbound TCP connections that have started since, and that the rules would take for outbound ones.
    /// Their entries may expire while they are revoked.
    opened_hashes: HashSet<u32>,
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
}

/// What a packet without an entry gets during an adoption.
enum Decision {
    /// That of any other packet without an entry.
    Ordinary,
    /// Observe mode passes it, and the guest's answer will adopt its connection with these origins.
    AwaitGuest(ArrayVec<Direction, 2>),
    /// An entry with these origins, if the rules allow each.
    Adopt(ArrayVec<Direction, 2>),
}

/// Whether the remote port is one that a client chooses, and the guest's is not.
fn has_inbound_ports(key: &FlowKey) -> bool {
    let [local, remote] = key.get_ports(Direction::Egress);
    local < FIRST_EPHEMERAL_PORT && remote >= FIRST_EPHEMERAL_PORT
}

/// Returns the action of the rules, without observe mode, for a first packet in each direction.
fn classify_origins(gate: &Gate, policies: &PolicyTracker, key: &FlowKey) -> [Option<Action>; 2] {
    let mut queries = Direction::ALL.map(|origin| Query::new(key, origin));
    policies.classify(gate, &mut queries);
    queries.map(|query| query.outcome.get_action())
}

fn list_allowed_origins(actions: [Option<Action>; 2], key: &FlowKey) -> ArrayVec<Direction, 2> {
    let origins = ArrayVec::from_iter(
        Direction::ALL.into_iter().filter(|&origin| actions[origin as usize] == Some(Action::Allow)),
    );
    // A wide egress rule also matches the replies of an inbound connection that no rule allows.
    if origins[..] == [Direction::Egress] && has_inbound_ports(key) { ArrayVec::new() } else { origins }
}

impl Adoption {
    fn is_active(&self, epoch: u64, evicted_count: u64, now: u64) -> bool {
        self.rules.as_ref().is_some_and(|rules| rules.0.epoch == epoch)
            && now < self.end_time
            && evicted_count == 0
            && self.opened_hashes.len() <= MAX_OPENED_HASHES
    }

    /// Returns the sides that may have opened the connection, or none if it cannot be adopted. `current` is the result of
    /// [`classify_origins`] under `gate`.
    fn list_origins(&self, gate: &Gate, key: &FlowKey, current: [Option<Action>; 2]) -> ArrayVec<Direction, 2> {
        let Some((first_gate, first_policies)) = self.rules.as_deref() else { return ArrayVec::new() };
        let first = classify_origins(first_gate, first_policies, key);
        if first.iter().chain(&current).flatten().any(|&action| action != Action::Allow) {
            return ArrayVec::new();
        }
        let origins = list_allowed_origins(first, key);
        // A rule that is added because of a `would_drop` record saves the connection.
        let is_still_observed = first_gate.identity.is_observed() && gate.identity.is_observed();
        if origins.is_empty() && is_still_observed { list_allowed_origins(current, key) } else { origins }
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
            };
            undecided &= !(1 << index);
        }
        undecided
    }

    fn decide_adoption(&mut self, context: &Context<'_>, position: usize, packet: &Packet) -> Decision {
        let (&Context { gate, direction, now, .. }, Packet { flow, hash, .. }) = (context, packet);
        let (key, adoption) = (&flow.key, &mut self.adoptions.list[position]);
        let (is_tcp, is_remote) = (key.get_protocol() == protocol::TCP, direction == Direction::Ingress);
        let is_candidate = match is_tcp {
            true if flow.can_open => is_remote,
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
        if !is_candidate || is_remote && has_inbound_ports(key) {
            return Decision::Ordinary;
        }
        let current = classify_origins(gate, &self.policies, key);
        let mut origins = adoption.list_origins(gate, key, current);
        let is_allowed = |origin: &Direction| current[*origin as usize] == Some(Action::Allow);
        if is_tcp && flow.can_open {
            let may_open = is_allowed(&direction) || gate.identity.is_observed();
            let first = adoption.rules.as_deref().map(|(gate, policies)| classify_origins(gate, policies, key));
            if may_open && first.is_some_and(|first| first[direction as usize].is_none()) {
                adoption.opened_hashes.insert(*hash);
            }
            return Decision::Ordinary;
        }
        let may_be_reply = origins.contains(&reverse_direction(direction));
        if is_remote && !is_allowed(&direction) {
            let is_kept = may_be_reply && gate.identity.is_observed();
            return if is_kept { Decision::AwaitGuest(origins) } else { Decision::Ordinary };
        }
        if is_tcp {
            let is_pinned = origins.iter().any(|&origin| self.connections.is_origin_refused(key, *hash, origin));
            return if is_remote || origins.is_empty() || is_pinned {
                Decision::Ordinary
            } else {
                Decision::Adopt(origins)
            };
        }
        if may_be_reply && is_allowed(&direction) && !origins.contains(&direction) {
            // It may also be the first packet of a new flow.
            origins.push(direction);
        }
        if may_be_reply { Decision::Adopt(origins) } else { Decision::Ordinary }
    }

    /// Logs the flow if one of its `origins` has lost its rule.
    fn forward_without_entry(&mut self, context: &Context<'_>, packet: &Packet, origins: &[Direction]) -> Verdict {
        let mut queries = ArrayVec::<_, 2>::from_iter(origins.iter().map(|&side| Query::new(&packet.flow.key, side)));
        self.policies.classify(context.gate, &mut queries);
        let observed = queries.into_iter().find(Query::is_observed);
        self.log_decisions(context, observed.as_slice(), [Verdict::Forward]);
        Verdict::Forward
    }

    fn adopt_connection(
        &mut self,
        context: &Context<'_>,
        position: usize,
        packet: &Packet,
        origins: &[Direction],
    ) -> Verdict {
        let (&Context { gate, direction, now, .. }, Packet { flow, hash, .. }) = (context, packet);
        let mut queries = ArrayVec::<_, 2>::from_iter(origins.iter().map(|&origin| Query::new(&flow.key, origin)));
        let passes = self.policies.classify(gate, &mut queries);
        if queries.iter().any(|query| query.get_entry_action() != Action::Allow) {
            return Verdict::Drop(DropReason::ConnectionRevoked);
        }
        // An earlier packet of the batch may have adopted it.
        let entry_index = match self.connections.find(&flow.key, *hash, now) {
            Some(entry_index) => entry_index,
            None => {
                let origin = if let [origin] = *origins { origin } else { direction };
                let Some(entry_index) = self.connections.open_adopted(flow, *hash, origin, now) else {
                    return Verdict::Drop(DropReason::TableFull);
                };
                if origins.len() == 2 {
                    self.connections.widen_origins(entry_index, Origins::Both, now);
                }
                self.adoptions.list[position].adopted_count += 1;
                gate.connections.count_import();
                self.policies.count_hits(gate, &queries, &passes);
                entry_index
            }
        };
        if !self.is_entry_permitted(context, entry_index) {
            return Verdict::Drop(DropReason::ConnectionRevoked);
        }
        self.connections.record_packet(entry_index, flow, direction, now);
        Verdict::Forward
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
                let (end_time, opened_hashes) = (now + to_milliseconds(period), HashSet::new());
                adoptions.list.push(Adoption {
                    nic_tag,
                    rules,
                    start_time: now,
                    end_time,
                    opened_hashes,
                    adopted_count: 0,
                });
                adoptions.end_time = adoptions.end_time.max(end_time);
            }
            _ => return Err(AdoptionError::NotFirstPort),
        }
        adoptions.used_ports.push((port_tag, true));
        Ok(())
    }

    /// Undoes [`Self::start_adoption`] for a port that could not be attached.
    pub fn cancel_adoption(&self, gate: &Gate, nic: Option<&str>) {
        let (port_tag, nic_tag) = (compute_nic_tag(nic), compute_connection_tag(&gate.identity, nic));
        let adoptions = &mut self.lock().adoptions;
        adoptions.used_ports.retain(|&(tag, _)| tag != port_tag);
        let other_nics = gate.identity.additional_nics.iter().map(|(id, _)| Some(id.as_str())).chain([None]);
        let is_shared = other_nics
            .filter(|other| adoptions.used_ports.contains(&(compute_nic_tag(*other), true)))
            .any(|other| compute_connection_tag(&gate.identity, other) == nic_tag);
        adoptions.list.retain(|adoption| is_shared || adoption.nic_tag != nic_tag);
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
            Vec::from_iter(ended.map(|adoption| (adoption.rules.take(), std::mem::take(&mut adoption.opened_hashes))))
        });
    }
}
