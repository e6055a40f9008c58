//! Decides a batch of one VM's frames under one gate. It does no I/O, and takes the time as a parameter.

mod addresses;
mod adoption;
mod assumed_origins;
mod caching;
mod connection_lists;
mod control;
mod explain;
mod extensions;
mod first_packets;
mod flow_events;
mod flow_scan;
mod fragments;
mod gaps;
mod icmp_errors;
mod inspection;
mod link_history;
mod log_selection;
mod marking;
mod named_denials;
mod policies;
mod preview;
mod reused_entries;
mod revocations;
mod saved_state;
mod set_indexing;
mod set_versions;
mod tracking;
mod untracked;

use std::collections::BTreeMap;
use std::path::Path;

use addresses::AddressCheck;
pub use addresses::is_identity_declared;
use adoption::Adoptions;
pub use adoption::{AdoptionError, AdoptionStatus};
use arrayvec::ArrayVec;
pub use connection_lists::{CopyRange, JudgedConnection, TableCopy};
use control::{ControlCheck, may_be_control_message};
use epochwall_policy::{Action, Direction, NicIdentity, protocol};
pub use explain::{Decision, Prediction, predict_verdict};
pub(crate) use flow_events::FlowRecorder;
pub use flow_scan::{FlowScanner, OpenGates, ScanKey};
use fragments::{DatagramKey, FirstFragment, FragmentTracker, Subject};
use link_history::LinkHistory;
pub(crate) use log_selection::has_logging;
pub use named_denials::is_configuration_message;
use policies::{PolicyTracker, Query};
pub use preview::CutConnections;
pub use saved_state::SavedFilterState;
use tracking::Packet;
use untracked::UntrackedConnections;

use crate::connections::ConnectionStore;
use crate::flow::{FlowKey, compute_connection_tag, has_distinct_tag, orient_pair, reverse_direction};
use crate::frame::{
    Content, Datagram, ETHER_TYPE_OFFSET, Fragment, Frame, ether_type, parse_flow, parse_frame, parse_quoted_key,
    virtio,
};
use crate::mask::iter_bits;
use crate::statistics::{DropLog, VerdictCounters};
use crate::verdict::{BatchResult, Verdict};
use crate::{ConnectionConfig, DropReason, DropRecord, Gate, VmCounters};

/// The most frames in a batch: one per bit of a `u64` mask.
pub(crate) const BATCH_SIZE: usize = 64;
/// The buckets of this many frames are prefetched together, so that their TLB misses overlap.
const PREFETCH_GROUP_SIZE: usize = 8;

/// Frames of one VM in one direction, in order of arrival.
pub(crate) struct Batch<'a> {
    pub direction: Direction,
    pub frames: &'a [&'a [u8]],
    pub port_kind: PortKind,
    /// `None` is the VM's primary NIC.
    pub nic: Option<&'a str>,
    /// Whether the port can keep a fragment that precedes its first fragment.
    pub can_hold: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PortKind {
    /// Each frame starts with a virtio header, and the VM must declare its identity.
    Real,
    /// The address check covers what the VM declares.
    Test,
}

impl PortKind {
    #[inline(always)]
    fn get_prefix_length(self) -> usize {
        if self == Self::Real { virtio::HEADER_LENGTH } else { 0 }
    }

    /// Returns the virtio header and the Ethernet frame.
    #[inline(always)]
    fn split_frame(self, bytes: &[u8]) -> Result<(&[u8; virtio::HEADER_LENGTH], &[u8]), DropReason> {
        match self {
            Self::Real => bytes.split_first_chunk().ok_or(DropReason::Truncated),
            Self::Test => Ok((&[0; virtio::HEADER_LENGTH], bytes)),
        }
    }
}

/// What is the same for every frame of a batch.
struct Context<'a> {
    gate: &'a Gate,
    direction: Direction,
    port_kind: PortKind,
    nic: Option<&'a str>,
    /// NICs on different networks share no connection, so this is part of every key.
    nic_tag: u32,
    /// A reference, so that its cold calls do not force the other fields into memory.
    addresses: &'a AddressCheck<'a>,
    /// In milliseconds of the clock.
    now: u64,
    /// Whether a packet with IPv6 extension headers needs [`VmState::find_extension_denial`].
    has_extension_rule: bool,
}

/// Everything that packets change. Tenants reuse addresses, so none of it is shared between VMs.
pub(crate) struct VmState {
    pub connections: ConnectionStore,
    pub policies: PolicyTracker,
    pub drop_log: DropLog,
    /// `None` if the agent has no flow log, and for a replay.
    pub flow_recorder: Option<Box<FlowRecorder>>,
    fragments: FragmentTracker,
    adoptions: Adoptions,
    untracked: UntrackedConnections,
    /// By entry index, the guest's initial sequence number in the last connection that has reused the entry.
    reusing_sequences: foldhash::HashMap<u32, u32>,
    first_gate: Option<Box<gaps::FirstGate>>,
    /// By NIC, because each is on a link of its own. The primary NIC has the empty key.
    link_histories: BTreeMap<String, LinkHistory>,
    /// How many more entries the current batch may check for revocation.
    revocation_budget: usize,
    /// Indexed by [`Direction`].
    counters: [VerdictCounters; 2],
}

impl VmState {
    pub fn new(config: &ConnectionConfig, path: Option<&Path>) -> Self {
        Self {
            connections: ConnectionStore::new(config, path),
            policies: PolicyTracker::default(),
            drop_log: DropLog::default(),
            flow_recorder: None,
            fragments: FragmentTracker::default(),
            adoptions: Adoptions::default(),
            untracked: UntrackedConnections::default(),
            reusing_sequences: Default::default(),
            first_gate: None,
            link_histories: BTreeMap::new(),
            revocation_budget: 0,
            counters: Default::default(),
        }
    }

    /// Writes `result.verdicts`, and shortens them if only the first frames can be filtered in a bounded time.
    pub fn filter_batch(&mut self, gate: &Gate, batch: &Batch<'_>, now: u64, result: &mut BatchResult) {
        let BatchResult { verdicts, has_first_fragment, frame_limit, .. } = result;
        let Batch { direction, port_kind, nic, .. } = *batch;
        let Some(identity) = find_identity(gate, nic, port_kind) else {
            verdicts.fill(Verdict::Drop(DropReason::IdentityUndeclared));
            return;
        };
        let (nic_tag, addresses) = (compute_connection_tag(&gate.identity, nic), &AddressCheck::new(identity));
        let Some(batch_limit) = self.adopt_gate(gate, now) else {
            return verdicts.fill(Verdict::Drop(DropReason::GateClosed));
        };
        let has_extension_rule = self.policies.has_extension_rule;
        let context = Context { gate, direction, port_kind, nic, nic_tag, addresses, now, has_extension_rule };
        *frame_limit = batch_limit;
        self.revocation_budget = self.policies.get_search_limit();
        verdicts.truncate(*frame_limit);
        let frames = &batch.frames[..verdicts.len()];

        let mut packets = ArrayVec::new();
        let exceptional = match direction {
            Direction::Ingress => self.parse_frames::<false>(&context, frames, &mut packets, verdicts),
            Direction::Egress => self.parse_frames::<true>(&context, frames, &mut packets, verdicts),
        };
        self.track_packets(&context, &packets, verdicts);

        for frame_index in iter_bits(exceptional) {
            let result = self.filter_exceptional_frame(&context, frames[frame_index], has_first_fragment);
            verdicts[frame_index] = match result {
                Ok(Verdict::Hold) if !batch.can_hold => Verdict::Drop(DropReason::MissingFirstFragment),
                result => result.unwrap_or_else(Verdict::Drop),
            };
        }
        if self.connections.has_flow_caches() {
            self.fill_slots(&context, &packets, frames, verdicts);
        }
    }

    /// Appends the ordinary packets and writes the verdicts of invalid frames. Returns a mask of the other frames.
    #[inline(never)]
    fn parse_frames<const IS_EGRESS: bool>(
        &self,
        context: &Context<'_>,
        frames: &[&[u8]],
        packets: &mut ArrayVec<Packet, BATCH_SIZE>,
        verdicts: &mut [Verdict],
    ) -> u64 {
        let context =
            &Context { direction: if IS_EGRESS { Direction::Egress } else { Direction::Ingress }, ..*context };
        let mut exceptional = 0;
        for (first_index, group) in (0u8..).step_by(PREFETCH_GROUP_SIZE).zip(frames.chunks(PREFETCH_GROUP_SIZE)) {
            let hashed_count = packets.len();
            for (frame_index, frame) in (first_index..).zip(group) {
                let ether_type_offset = context.port_kind.get_prefix_length() + ETHER_TYPE_OFFSET;
                // Each arm is compiled with a constant address family.
                let result = match frame
                    .get(ether_type_offset..)
                    .and_then(<[u8]>::first_chunk)
                    .map(|bytes| u16::from_be_bytes(*bytes))
                {
                    Some(ether_type::IPV4) => add_packet(context, frame, ether_type::IPV4, frame_index, packets),
                    Some(ether_type::IPV6) => add_packet(context, frame, ether_type::IPV6, frame_index, packets),
                    _ => Ok(false),
                };
                match result {
                    Ok(true) => {}
                    Ok(false) => exceptional |= 1 << frame_index,
                    Err(reason) => verdicts[usize::from(frame_index)] = Verdict::Drop(reason),
                }
            }
            // The buckets load while the later groups are parsed.
            for packet in &mut packets[hashed_count..] {
                packet.hash = self.connections.hash_key(&packet.flow.key);
                self.connections.prefetch_bucket(packet.hash);
            }
        }
        exceptional
    }

    #[inline(never)]
    fn filter_exceptional_frame(
        &mut self,
        context: &Context<'_>,
        frame: &[u8],
        has_first_fragment: &mut bool,
    ) -> Result<Verdict, DropReason> {
        let &Context { direction, addresses, now, .. } = context;
        let Frame { local_mac, content } = check_frame(context, frame, None)?;
        let datagram = match content {
            Content::Ip(datagram) => datagram,
            Content::Arp { sender_mac, sender_address } => {
                if direction == Direction::Egress {
                    addresses.check_mac(sender_mac)?;
                    // A probe or a reverse request has no sender address.
                    if sender_address != 0 {
                        addresses.check_address(sender_address.into(), false)?;
                    }
                }
                return Ok(Verdict::Forward);
            }
        };
        let flow = (!datagram.is_later_fragment()).then(|| parse_flow(&datagram, direction)).transpose()?;
        let history = self.link_histories.entry(context.nic.unwrap_or_default().to_owned()).or_default();
        let (virtio_header, _) = context.port_kind.split_frame(frame)?;
        let check = ControlCheck { addresses, history, datagram: &datagram, virtio_header, direction, local_mac, now };
        if check.check_packet()? {
            let flow = flow.filter(|flow| is_configuration_message(direction, &flow.key.to_header(direction)));
            let denial = flow.as_ref().and_then(|flow| self.find_named_denial(context.gate, &flow.key, direction));
            let Some(denial) = denial else { return Ok(Verdict::Forward) };
            self.policies.count_hits(context.gate, &[denial], &[]);
            self.log_decisions(context, &[denial], [Verdict::Drop(DropReason::DeniedByRule)]);
            return Err(DropReason::DeniedByRule);
        }
        let subject = flow.map(|flow| Subject {
            flow: flow.with_nic_tag(context.nic_tag),
            extensions: datagram.extensions,
            quoted_key: parse_quoted_key(&datagram, direction).map(|key| key.with_nic_tag(context.nic_tag)),
        });
        match (datagram.fragment, subject) {
            (Some(fragment), _) => {
                *has_first_fragment |= subject.is_some();
                self.filter_fragment(context, &datagram, &fragment, subject)
            }
            (None, subject) => Ok(self.decide_subject(context, subject.expect("a whole datagram has a subject"))),
        }
    }

    /// `subject` is `None` for a later fragment.
    fn filter_fragment(
        &mut self,
        context: &Context<'_>,
        datagram: &Datagram<'_>,
        fragment: &Fragment,
        subject: Option<Subject>,
    ) -> Result<Verdict, DropReason> {
        let key = DatagramKey::new(datagram, fragment, context.direction, context.nic_tag);
        let generation = self.policies.get_generation();
        match (self.fragments.get_first(&key, context.now).copied(), subject) {
            (None, None) => Ok(Verdict::Hold),
            (None, Some(subject)) => {
                let verdict = self.decide_subject(context, subject);
                self.fragments.start_datagram(key, FirstFragment { subject, verdict, generation }, context.now);
                self.fragments.add_fragment(&key, fragment).map(|()| verdict)
            }
            (Some(first), _) => {
                // This refuses a second first fragment, and precedes any change of the connection's entry.
                self.fragments.add_fragment(&key, fragment)?;
                if first.generation == generation {
                    return Ok(first.verdict);
                }
                let verdict = self.decide_subject(context, first.subject);
                if let Some(current) = self.fragments.get_first(&key, context.now) {
                    *current = FirstFragment { verdict, generation, ..first };
                }
                Ok(verdict)
            }
        }
    }

    fn decide_subject(&mut self, context: &Context<'_>, subject: Subject) -> Verdict {
        let Subject { flow, extensions, quoted_key } = subject;
        if quoted_key.is_some_and(|key| self.is_error_related(context, &flow.key, &key)) {
            return Verdict::Forward;
        }
        if let Some(denial) =
            self.find_extension_denial(context.gate, &flow, extensions, context.direction, context.now)
        {
            self.policies.count_hits(context.gate, &[denial], &[]);
            return Verdict::Drop(denial.get_action().map_or(DropReason::NoMatchingRule, |_| DropReason::DeniedByRule));
        }
        let mut verdicts = [Verdict::Drop(DropReason::NoMatchingRule)];
        let packet = Packet { flow, hash: self.connections.hash_key(&flow.key), frame_index: 0 };
        self.track_packets(context, &[packet], &mut verdicts);
        verdicts[0]
    }

    /// Counts the final verdicts of a batch, announces its changes, and logs its drops while the log has budget.
    #[inline]
    pub fn record_verdicts(&mut self, gate: &Gate, batch: &Batch<'_>, now: u64, result: &BatchResult) {
        self.counters[batch.direction as usize].add_batch(result);
        self.connections.wake_exporter();
        if let Some(recorder) = &mut self.flow_recorder {
            recorder.finish_batch(result.epoch != 0);
        }
        if self.drop_log.has_budget(now) {
            for (frame_index, reason) in result.iter_drops() {
                if self.drop_log.has_budget(now) {
                    self.log_drop(gate, batch, batch.frames[frame_index], reason, now);
                }
            }
        }
    }

    pub fn record_transmit_failures(&mut self, direction: Direction, count: usize) {
        self.counters[direction as usize].add_transmit_failures(count);
    }

    /// Parses and classifies the frame again, so that batches need not keep these details for every frame.
    #[cold]
    fn log_drop(&mut self, gate: &Gate, batch: &Batch<'_>, frame: &[u8], reason: DropReason, now: u64) {
        let direction = batch.direction;
        let frame = frame.get(batch.port_kind.get_prefix_length()..);
        let packet = match parse_frame(frame.unwrap_or_default(), direction, None).map(|frame| frame.content) {
            Ok(Content::Ip(datagram)) if !datagram.is_later_fragment() => {
                parse_flow(&datagram, direction).ok().map(|flow| {
                    (flow.with_nic_tag(compute_connection_tag(&gate.identity, batch.nic)), datagram.extensions)
                })
            }
            _ => None,
        };
        let has_rule = matches!(reason, DropReason::DeniedByRule | DropReason::ConnectionRevoked);
        let rule = packet.as_ref().filter(|_| has_rule).and_then(|(flow, extensions)| {
            if reason == DropReason::ConnectionRevoked {
                return self.find_revoking_denial(gate, &flow.key, direction, now)?.get_rule(gate);
            }
            if let Some(denial) = self.find_extension_denial(gate, flow, *extensions, direction, now) {
                return denial.get_rule(gate);
            }
            let mut queries = [Query::new(&flow.key, direction)];
            self.policies.classify(gate, &mut queries);
            queries[0].get_rule(gate)
        });
        self.drop_log.append(DropRecord {
            sequence: 0,
            unix_time_ms: 0,
            version: gate.version,
            direction,
            reason,
            header: packet.map(|(flow, _)| flow.key.to_header(direction)),
            policy: rule.map(|(policy, _)| policy.clone()),
            rule_fingerprint: rule.map(|(_, fingerprint)| fingerprint),
        });
    }

    /// Returns the `deny` rule that cuts the connection of a packet in `direction`, or `None` if it merely lacks a rule.
    fn find_revoking_denial<'a>(
        &self,
        gate: &Gate,
        key: &'a FlowKey,
        direction: Direction,
        now: u64,
    ) -> Option<Query<'a>> {
        let entry =
            self.connections.find(key, self.connections.hash_key(key), now).map(|index| self.connections.get(index));
        // Without an entry, the packet was taken for a reply.
        let origin = entry.map_or(reverse_direction(direction), |entry| entry.get_origin());
        let mut queries = [origin, reverse_direction(origin)].map(|side| Query::new(key, side));
        let queries = &mut queries[..if entry.is_some_and(|entry| !entry.has_both_origins()) { 1 } else { 2 }];
        self.policies.classify(gate, queries);
        queries.iter().find(|query| query.get_action() == Some(Action::Deny)).copied()
    }

    pub fn get_counters(&self) -> VmCounters {
        let hit_counts = self.connections.count_cache_hits();
        let [ingress, egress] = Direction::ALL.map(|direction| {
            let mut counters = VerdictCounters::sum([&self.counters[direction as usize]]);
            counters.forwarded += hit_counts[direction as usize];
            counters
        });
        VmCounters {
            ingress,
            egress,
            connections: self.connections.get_entry_count() as u64,
            former_tenant_connections: self.connections.former_tenant_count,
            created_connections: self.connections.created_count,
            evicted_connections: self.connections.evicted_count,
        }
    }
}

/// Returns `None` if a port of `port_kind` must drop every frame of the NIC.
#[inline]
fn find_identity<'a>(gate: &'a Gate, nic: Option<&str>, port_kind: PortKind) -> Option<&'a NicIdentity> {
    let identity = gate.identity.find_nic(nic).filter(|_| has_distinct_tag(&gate.identity, nic));
    identity.filter(|identity| port_kind == PortKind::Test || is_identity_declared(identity))
}

/// Appends a packet without its hash. Returns false for those that are decided one at a time: fragments, control
/// messages, and those whose extension headers a rule may name.
#[inline(always)]
fn add_packet(
    context: &Context<'_>,
    bytes: &[u8],
    ether_type: u16,
    frame_index: u8,
    packets: &mut ArrayVec<Packet, BATCH_SIZE>,
) -> Result<bool, DropReason> {
    let Frame { local_mac, content } = check_frame(context, bytes, Some(ether_type))?;
    let Content::Ip(datagram) = content else { return Ok(false) };
    // The first two arms are compiled with a constant protocol.
    match datagram.protocol {
        protocol::TCP => {
            add_datagram(context, Datagram { protocol: protocol::TCP, ..datagram }, local_mac, frame_index, packets)
        }
        protocol::UDP => {
            add_datagram(context, Datagram { protocol: protocol::UDP, ..datagram }, local_mac, frame_index, packets)
        }
        _ => add_datagram(context, datagram, local_mac, frame_index, packets),
    }
}

#[inline(always)]
fn add_datagram(
    context: &Context<'_>,
    datagram: Datagram<'_>,
    local_mac: [u8; 6],
    frame_index: u8,
    packets: &mut ArrayVec<Packet, BATCH_SIZE>,
) -> Result<bool, DropReason> {
    let needs_extension_search = !datagram.extensions.is_empty() && context.has_extension_rule;
    if datagram.fragment.is_some() || needs_extension_search || may_be_control_message(&datagram) {
        return Ok(false);
    }
    let flow = parse_flow(&datagram, context.direction)?.with_nic_tag(context.nic_tag);
    let [local, _] = orient_pair(context.direction, datagram.addresses);
    context.addresses.check_packet_address(context.direction, local, datagram.is_ipv6, local_mac)?;
    packets.push(Packet { flow, hash: 0, frame_index });
    Ok(true)
}

/// Parses a frame up to its transport header, and checks its virtio header and the VM's Ethernet address.
#[inline(always)]
fn check_frame<'a>(context: &Context<'_>, bytes: &'a [u8], ether_type: Option<u16>) -> Result<Frame<'a>, DropReason> {
    let (virtio_header, bytes) = context.port_kind.split_frame(bytes)?;
    let frame = parse_frame(bytes, context.direction, ether_type)?;
    virtio::check_header(virtio_header, &frame.content, bytes.len())?;
    context.addresses.check_frame_mac(context.direction, frame.local_mac)?;
    Ok(frame)
}
