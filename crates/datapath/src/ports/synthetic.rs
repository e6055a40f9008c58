//! A port that submits prepared frames, for load tests and benchmarks. Nothing is transmitted.

use std::net::IpAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use az::{Az, WrappingAs};
use epochwall_policy::{Direction, Id, PacketHeader, VmIdentity, protocol};
use etherparse::{Icmpv4Type, Icmpv6Type, IpNumber, PacketBuilder};

use super::{FrameBuffers, NextPoll, Port};
use crate::filter::{BATCH_SIZE, Batch, PortKind};
use crate::flow::reverse_direction;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::memory::prefetch;
use crate::pipeline::Pipeline;

/// The MAC of a VM that declares none.
pub(crate) const DEFAULT_MAC: [u8; 6] = [0x02, 0, 0, 0, 0, 1];
/// The shortest Ethernet frame, without its check sequence.
const MIN_FRAME_LENGTH: usize = 60;

/// Appends a frame without payload to `output`. It has `mac` at both ends, so it suits either direction.
/// `tcp_flags` applies only to TCP.
///
/// # Panics
/// If the addresses of `header` are of different families.
pub(crate) fn write_frame(output: &mut Vec<u8>, mac: [u8; 6], header: &PacketHeader, tcp_flags: u8) {
    let start = output.len();
    let builder = PacketBuilder::ethernet2(mac, mac);
    let builder = match (header.source, header.destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => builder.ipv4(source.octets(), destination.octets(), 64),
        (IpAddr::V6(source), IpAddr::V6(destination)) => builder.ipv6(source.octets(), destination.octets(), 64),
        (source, destination) => panic!("source {source} and destination {destination} differ in family"),
    };
    let PacketHeader { source_port, destination_port, .. } = *header;
    let (type_u8, code_u8, bytes5to8) = (source_port.wrapping_as::<u8>(), destination_port.wrapping_as::<u8>(), [0; 4]);
    let result = match (header.protocol, header.source.is_ipv6()) {
        (protocol::TCP, _) => {
            let mut segment = etherparse::TcpHeader::new(source_port, destination_port, 1, u16::MAX);
            [segment.syn, segment.ack, segment.fin, segment.rst] =
                [SYN, ACK, FIN, RST].map(|flag| tcp_flags & flag != 0);
            segment.acknowledgment_number = segment.ack.into();
            builder.tcp_header(segment).write(output, &[])
        }
        (protocol::UDP, _) => builder.udp(source_port, destination_port).write(output, &[]),
        (protocol::ICMP, false) => {
            builder.icmpv4(Icmpv4Type::Unknown { type_u8, code_u8, bytes5to8 }).write(output, &[])
        }
        (protocol::ICMPV6, true) => {
            builder.icmpv6(Icmpv6Type::Unknown { type_u8, code_u8, bytes5to8 }).write(output, &[])
        }
        (other, _) => {
            let mut payload = [0; 12];
            let ports = (u32::from(source_port) << 16 | u32::from(destination_port)).to_be_bytes();
            payload[..4].copy_from_slice(&if protocol::is_icmp(other) { [type_u8, code_u8, 0, 0] } else { ports });
            builder.write(output, IpNumber(other), &payload)
        }
    };
    result.expect("the headers are valid, and a vector accepts any length");
    output.resize(output.len().max(start + MIN_FRAME_LENGTH), 0);
}

/// A connection's first packet and its direction.
#[derive(Clone, Copy)]
pub(crate) struct SyntheticFlow {
    pub origin: Direction,
    pub header: PacketHeader,
}

impl SyntheticFlow {
    pub fn get_header(&self, direction: Direction) -> PacketHeader {
        let PacketHeader { source, destination, protocol, source_port, destination_port } = self.header;
        if direction == self.origin {
            return self.header;
        }
        PacketHeader {
            source: destination,
            destination: source,
            protocol,
            source_port: destination_port,
            destination_port: source_port,
        }
    }
}

struct TraceBatch {
    direction: Direction,
    start: usize,
    frame_lengths: ArrayVec<u8, BATCH_SIZE>,
    /// One bit per frame that should be forwarded.
    expected: u64,
}

/// Batches of frames, stored back to back as in a receive ring.
pub(crate) struct Trace {
    mac: [u8; 6],
    bytes: Vec<u8>,
    batches: Vec<TraceBatch>,
    /// The batches before this one are submitted only once.
    loop_start: usize,
}

impl Trace {
    pub fn new(identity: &VmIdentity) -> Self {
        Self {
            mac: identity.primary_nic.mac.map_or(DEFAULT_MAC, |mac| mac.0),
            bytes: Vec::new(),
            batches: Vec::new(),
            loop_start: 0,
        }
    }

    pub fn add_frame(&mut self, direction: Direction, header: &PacketHeader, tcp_flags: u8, is_forwarded: bool) {
        let start = self.bytes.len();
        write_frame(&mut self.bytes, self.mac, header, tcp_flags);
        let open_batch = self.batches[self.loop_start..].last();
        if open_batch.is_none_or(|batch| batch.direction != direction || batch.frame_lengths.is_full()) {
            self.batches.push(TraceBatch { direction, start, frame_lengths: ArrayVec::new(), expected: 0 });
        }
        let batch = self.batches.last_mut().expect("a batch is open");
        batch.expected |= u64::from(is_forwarded) << batch.frame_lengths.len();
        batch.frame_lengths.push((self.bytes.len() - start).az::<u8>());
    }

    /// Adds the three packets that establish each flow.
    pub fn add_handshakes(&mut self, flows: &[SyntheticFlow]) {
        for flows in flows.chunks(4 * BATCH_SIZE) {
            for (is_reply, tcp_flags) in [(false, SYN), (true, SYN | ACK), (false, ACK)] {
                for origin in Direction::ALL {
                    let direction = if is_reply { reverse_direction(origin) } else { origin };
                    for flow in flows.iter().filter(|flow| flow.origin == origin) {
                        self.add_frame(direction, &flow.get_header(direction), tcp_flags, true);
                    }
                }
            }
        }
    }

    /// Makes the frames added so far a prologue that is not repeated.
    pub fn start_loop(&mut self) {
        self.loop_start = self.batches.len();
    }
}

pub(crate) struct SyntheticPort {
    vm: Id,
    trace: Trace,
    next_batch: usize,
    /// The frames of `next_batch` that have been submitted.
    submitted_count: usize,
    /// From the last batch.
    frame_limit: usize,
    /// Zero submits frames as fast as the worker takes them.
    pub frame_interval: Duration,
    next_poll: Duration,
    /// How often the whole trace has been submitted.
    pub pass_count: u64,
    /// The frames whose verdict differed from the trace's expectation.
    pub unexpected_count: u64,
}

impl SyntheticPort {
    pub fn new(vm: Id, trace: Trace, frame_interval: Duration) -> Self {
        Self {
            vm,
            trace,
            next_batch: 0,
            submitted_count: 0,
            frame_limit: BATCH_SIZE,
            frame_interval,
            next_poll: Duration::ZERO,
            pass_count: 0,
            unexpected_count: 0,
        }
    }

    /// Whether the last turn submitted only a part of its batch.
    pub fn is_inside_batch(&self) -> bool {
        self.submitted_count > 0
    }

    /// Continues with `trace`, at the same rate.
    pub fn replace_trace(&mut self, trace: Trace) {
        self.trace = trace;
        self.next_batch = 0;
        self.submitted_count = 0;
    }
}

impl Port for SyntheticPort {
    fn poll_port(&mut self, pipeline: &mut Pipeline, _: &mut FrameBuffers) -> NextPoll {
        let Some(batch) = self.trace.batches.get(self.next_batch) else { return NextPoll::Never };
        let (submitted_lengths, remaining_lengths) = batch.frame_lengths.split_at(self.submitted_count);
        let start = batch.start + submitted_lengths.iter().copied().map(usize::from).sum::<usize>();
        let mut bytes = &self.trace.bytes[start..];
        let take_frame = |&length: &u8| {
            let frame;
            (frame, bytes) = bytes.split_at(length.into());
            // A port's receive call leaves its frames in the cache.
            prefetch(&frame[MIN_FRAME_LENGTH - 1]);
            frame
        };
        let frames: ArrayVec<&[u8], BATCH_SIZE> =
            remaining_lengths.iter().take(self.frame_limit).map(take_frame).collect();
        let input = Batch {
            direction: batch.direction,
            frames: &frames,
            port_kind: PortKind::Test,
            nic: None,
            can_hold: false,
        };
        let result = pipeline.process_batch(self.vm.as_str(), &input);
        let wrong_verdicts = (result.forwarded ^ batch.expected >> self.submitted_count) << (BATCH_SIZE - frames.len());
        self.unexpected_count += u64::from(wrong_verdicts.count_ones());

        self.frame_limit = result.frame_limit;
        self.submitted_count = (self.submitted_count + frames.len()) % batch.frame_lengths.len();
        self.next_batch += usize::from(self.submitted_count == 0);
        if self.next_batch == self.trace.batches.len() {
            self.next_batch = self.trace.loop_start;
            self.pass_count += 1;
        }
        if self.frame_interval.is_zero() {
            return NextPoll::Immediately;
        }
        // A worker that was late catches up on at most this much.
        let earliest = pipeline.now.saturating_sub(Duration::from_millis(10));
        self.next_poll = self.next_poll.max(earliest) + self.frame_interval * frames.len().az::<u32>();
        if self.next_poll <= pipeline.now { NextPoll::Immediately } else { NextPoll::At(self.next_poll) }
    }
}
