//! Decides a batch of one VM's frames under one gate. It does no I/O, and takes the time as a parameter.

mod control;
mod fragments;
mod policies;
mod tracking;

use arrayvec::ArrayVec;
use control::{SourceCheck, check_control_message, may_be_dhcp};
use epochwall_policy::Direction;
use fragments::{DatagramKey, FirstFragment, FragmentTracker, Subject};
use policies::{PolicyTracker, Query, iter_bits};
use tracking::Packet;

use crate::connections::ConnectionStore;
use crate::flow::Flow;
use crate::frame::{Content, Datagram, Fragment, parse_flow, parse_frame, parse_quoted_key, virtio};
use crate::statistics::{DropLog, VerdictCounters};
use crate::verdict::Verdict;
use crate::{ConnectionConfig, DropReason, DropRecord, Gate, VmCounters};

/// The most frames in a batch: one per bit of a `u64` mask.
pub(crate) const BATCH_SIZE: usize = 64;

/// Frames of one VM in one direction, in order of arrival.
pub(crate) struct Batch<'a> {
    pub direction: Direction,
    pub frames: &'a [&'a [u8]],
    pub port_kind: PortKind,
    /// Whether the port can keep a fragment that precedes its first fragment.
    pub can_hold: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PortKind {
    /// Each frame starts with a virtio header, and the VM must declare its identity.
    Real,
    /// The source check covers what the VM declares.
    Test,
}

/// What is the same for every frame of a batch.
struct Context<'a> {
    gate: &'a Gate,
    direction: Direction,
    port_kind: PortKind,
    source_check: SourceCheck<'a>,
    /// In milliseconds of the clock.
    now: u64,
}

/// Everything that packets change. Tenants reuse addresses, so none of it is shared between VMs.
pub(crate) struct VmState {
    pub connections: ConnectionStore,
    pub policies: PolicyTracker,
    pub drop_log: DropLog,
    fragments: FragmentTracker,
    /// Indexed by [`Direction`].
    counters: [VerdictCounters; 2],
}

impl VmState {
    pub fn new(config: &ConnectionConfig) -> Self {
        Self {
            connections: ConnectionStore::new(config),
            policies: PolicyTracker::default(),
            drop_log: DropLog::default(),
            fragments: FragmentTracker::default(),
            counters: Default::default(),
        }
    }

    /// Writes one verdict per frame. Returns whether the batch had a first fragment, which may release held ones.
    pub fn filter_batch(&mut self, gate: &Gate, batch: &Batch<'_>, now: u64, verdicts: &mut [Verdict]) -> bool {
        let Batch { direction, port_kind, .. } = *batch;
        let identity = &*gate.identity;
        if port_kind == PortKind::Real
            && identity.source_check
            && (identity.mac.is_none() || identity.addresses.is_empty())
        {
            verdicts.fill(Verdict::Drop(DropReason::IdentityUndeclared));
            return false;
        }
        let is_checked = direction == Direction::Egress && identity.source_check;
        let source_check = if is_checked { SourceCheck::new(identity) } else { SourceCheck::DISABLED };
        let context = Context { gate, direction, port_kind, source_check, now };
        self.policies.adopt_gate(gate, &mut self.connections);

        let (mut packets, mut exceptional) = (ArrayVec::<Packet, BATCH_SIZE>::new(), 0u64);
        for (frame_index, frame) in (0..).zip(batch.frames) {
            match parse_ordinary_frame(&context, frame) {
                Ok(Some(flow)) => {
                    packets.push(Packet { flow, hash: self.connections.hash_key(&flow.key), frame_index })
                }
                Ok(None) => exceptional |= 1 << frame_index,
                Err(reason) => verdicts[usize::from(frame_index)] = Verdict::Drop(reason),
            }
        }
        self.track_packets(&context, &packets, verdicts);

        let mut has_first_fragment = false;
        for frame_index in iter_bits(exceptional) {
            let result = self.filter_exceptional_frame(&context, batch.frames[frame_index], &mut has_first_fragment);
            verdicts[frame_index] = match result {
                Ok(Verdict::Hold) if !batch.can_hold => Verdict::Drop(DropReason::MissingFirstFragment),
                result => result.unwrap_or_else(Verdict::Drop),
            };
        }
        has_first_fragment
    }

    #[inline(never)]
    fn filter_exceptional_frame(
        &mut self,
        context: &Context<'_>,
        frame: &[u8],
        has_first_fragment: &mut bool,
    ) -> Result<Verdict, DropReason> {
        let Context { direction, source_check, .. } = *context;
        let datagram = match parse_content(context, frame)? {
            Content::Ip(datagram) => datagram,
            Content::Arp { sender_mac, sender_address } => {
                source_check.check_mac(sender_mac)?;
                source_check.check_control_address(sender_address.into(), false)?;
                return Ok(Verdict::Forward);
            }
        };
        let subject = if datagram.is_later_fragment() {
            source_check.check_address(datagram.addresses[0], datagram.is_ipv6)?;
            None
        } else {
            let flow = parse_flow(&datagram, direction)?;
            source_check.check_control_address(datagram.addresses[0], datagram.is_ipv6)?;
            if check_control_message(&datagram, direction, &source_check)? {
                Some(Subject::Exempt)
            } else {
                source_check.check_address(datagram.addresses[0], datagram.is_ipv6)?;
                Some(Subject::Flow { flow, quoted_key: parse_quoted_key(&datagram, direction) })
            }
        };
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
        let key = DatagramKey::new(datagram, fragment, context.direction);
        let generation = self.policies.get_generation();
        let verdict = match (self.fragments.get_first(&key, context.now).copied(), subject) {
            (None, None) => return Ok(Verdict::Hold),
            (None, Some(subject)) => {
                let verdict = self.decide_subject(context, subject);
                self.fragments.start_datagram(key, FirstFragment { subject, verdict, generation }, context.now);
                verdict
            }
            (Some(first), None) if first.generation != generation => {
                let verdict = self.decide_subject(context, first.subject);
                if let Some(first) = self.fragments.get_first(&key, context.now) {
                    (first.verdict, first.generation) = (verdict, generation);
                }
                verdict
            }
            // A second first fragment overlaps the first, and is refused below.
            (Some(first), _) => first.verdict,
        };
        self.fragments.add_fragment(&key, fragment)?;
        Ok(verdict)
    }

    fn decide_subject(&mut self, context: &Context<'_>, subject: Subject) -> Verdict {
        let Subject::Flow { flow, quoted_key } = subject else { return Verdict::Forward };
        if quoted_key.is_some_and(|key| self.is_connection_permitted(context, &key)) {
            return Verdict::Forward;
        }
        let mut verdicts = [Verdict::Drop(DropReason::NoMatchingRule)];
        let packet = Packet { flow, hash: self.connections.hash_key(&flow.key), frame_index: 0 };
        self.track_packets(context, &[packet], &mut verdicts);
        verdicts[0]
    }

    /// Counts the final verdicts of a batch, and logs its drops while the log has budget.
    #[inline]
    pub fn record_verdicts(&mut self, gate: &Gate, batch: &Batch<'_>, now: u64, verdicts: &[Verdict]) {
        self.counters[batch.direction as usize].add_verdicts(verdicts);
        if !self.drop_log.has_budget(now)
            || verdicts.iter().fold(true, |all, &verdict| all & (verdict == Verdict::Forward))
        {
            return;
        }
        for (frame, verdict) in batch.frames.iter().zip(verdicts) {
            if let Verdict::Drop(reason) = *verdict
                && self.drop_log.has_budget(now)
            {
                self.log_drop(gate, batch, frame, reason);
            }
        }
    }

    /// Parses and classifies the frame again, so that batches need not keep these details for every frame.
    #[cold]
    fn log_drop(&mut self, gate: &Gate, batch: &Batch<'_>, frame: &[u8], reason: DropReason) {
        let direction = batch.direction;
        let frame = frame.get(if batch.port_kind == PortKind::Real { virtio::HEADER_LENGTH } else { 0 }..);
        let key = match parse_frame(frame.unwrap_or_default(), direction).map(|frame| frame.content) {
            Ok(Content::Ip(datagram)) if !datagram.is_later_fragment() => {
                parse_flow(&datagram, direction).ok().map(|flow| flow.key)
            }
            _ => None,
        };
        let rule = key.as_ref().filter(|_| reason == DropReason::DeniedByRule).and_then(|key| {
            let mut queries = [Query::new(key, direction)];
            self.policies.classify(gate, &mut queries);
            queries[0].get_rule(gate)
        });
        self.drop_log.append(DropRecord {
            sequence: 0,
            unix_time_ms: 0,
            version: gate.version,
            direction,
            reason,
            header: key.map(|key| key.to_header(direction)),
            policy: rule.map(|(policy, _)| policy.clone()),
            rule_fingerprint: rule.map(|(_, fingerprint)| fingerprint),
        });
    }

    pub fn get_counters(&self) -> VmCounters {
        let [ingress, egress] =
            Direction::ALL.map(|direction| VerdictCounters::sum([&self.counters[direction as usize]]));
        VmCounters {
            ingress,
            egress,
            connections: self.connections.get_entry_count() as u64,
            created_connections: self.connections.created_count,
            evicted_connections: self.connections.evicted_count,
        }
    }
}

/// Parses a frame up to its transport header, and checks its virtio header and Ethernet source.
#[inline(always)]
fn parse_content<'a>(context: &Context<'_>, bytes: &'a [u8]) -> Result<Content<'a>, DropReason> {
    let (virtio_header, bytes) = match context.port_kind {
        PortKind::Real => bytes.split_first_chunk().ok_or(DropReason::Truncated)?,
        PortKind::Test => (&[0; virtio::HEADER_LENGTH], bytes),
    };
    let frame = parse_frame(bytes, context.direction)?;
    virtio::check_header(virtio_header, &frame.content)?;
    context.source_check.check_mac(frame.source_mac)?;
    Ok(frame.content)
}

/// Returns `None` for the frames that are decided one at a time: ARP, fragments, ICMP and DHCP.
#[inline(always)]
fn parse_ordinary_frame(context: &Context<'_>, frame: &[u8]) -> Result<Option<Flow>, DropReason> {
    let Content::Ip(datagram) = parse_content(context, frame)? else { return Ok(None) };
    if datagram.fragment.is_some() || datagram.is_icmp() || may_be_dhcp(&datagram) {
        return Ok(None);
    }
    let flow = parse_flow(&datagram, context.direction)?;
    context.source_check.check_address(datagram.addresses[0], datagram.is_ipv6)?;
    Ok(Some(flow))
}
