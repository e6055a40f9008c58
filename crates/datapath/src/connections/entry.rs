//! The state machine of one connection.

use std::sync::atomic::{Ordering, compiler_fence};

use az::WrappingAs;
use bytemuck::{Pod, Zeroable};
use epochwall_policy::{Action, Direction, protocol};

use crate::ConnectionConfig;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::flow::{Flow, FlowKey};

/// The VM sent the first packet.
pub(super) const EGRESS_ORIGIN: u8 = 0x01;
pub(super) const ANSWERED: u8 = 0x02;
/// TCP has completed its handshake. Any other protocol had a packet [`STREAM_DELAY`] or more after its first reply.
pub(super) const ESTABLISHED: u8 = 0x04;
const LOCAL_FIN: u8 = 0x08;
const REMOTE_FIN: u8 = 0x10;
const RESET: u8 = 0x20;
/// Not for TCP: the originator has sent another packet after a reply.
const REPEATED: u8 = LOCAL_FIN;
/// The flags that move with the connection.
pub(super) const STATE_FLAGS: u8 = 0x3f;
/// Another table may have a copy of this entry.
pub(super) const EXPORTED: u8 = 0x40;

/// In milliseconds. Shorter exchanges, such as DNS queries, are not streams.
const STREAM_DELAY: i32 = 2000;
/// How far the sequence number of a remote FIN may be from the expected one.
const FIN_WINDOW: u32 = 1 << 16;

/// One cache line. A later process may read it from a file, so [`super::TABLE_FILE_VERSION`] covers its layout.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Entry {
    pub key: FlowKey,
    /// In milliseconds of the clock. Zero marks a free entry.
    pub(super) expiry: u64,
    pub(super) hash: u32,
    /// The rule generation that decided `action` and `policy_position`. Zero if this host has not judged the entry.
    pub generation: u32,
    /// The TCP sequence number that the VM expects: its last acknowledgement, plus what has since arrived in order.
    /// For another protocol, until it is established: the low bits of the time of the first reply.
    pub(super) next_sequence: u32,
    pub(super) flags: u8,
    /// A [`TimeoutClass`], derived from the protocol and `flags`.
    pub(super) timeout_class: u8,
    /// The [`Action`] for the connection's first packet; `Deny` if no rule matched.
    pub action: u8,
    /// The position in the VM's list of a policy that allows the first packet, if `action` is `Allow`.
    pub policy_position: u8,
}

#[derive(Clone, Copy)]
enum TimeoutClass {
    TcpEstablished,
    TcpHandshake,
    TcpHalfClosed,
    Udp,
    UdpStream,
    Icmp,
    Other,
}

/// The kinds of entry that a full table may evict.
#[derive(Clone, Copy)]
pub(super) enum EvictionClass {
    /// Unanswered, in its handshake, or closed.
    Unconnected,
    OneExchange,
    /// Half-closed TCP, or several exchanges that are not yet a stream.
    Transient,
}

impl EvictionClass {
    pub const COUNT: usize = 3;
}

/// Idle timeouts in milliseconds, indexed by [`TimeoutClass`].
#[derive(Clone, Copy)]
pub(super) struct Timeouts([u32; 8]);

impl Timeouts {
    pub fn new(config: &ConnectionConfig) -> Self {
        let mut seconds = [0; 8];
        seconds[TimeoutClass::TcpEstablished as usize] = config.tcp_established_timeout_seconds;
        seconds[TimeoutClass::TcpHandshake as usize] = config.tcp_handshake_timeout_seconds;
        seconds[TimeoutClass::TcpHalfClosed as usize] = config.tcp_half_closed_timeout_seconds;
        seconds[TimeoutClass::Udp as usize] = config.udp_timeout_seconds;
        seconds[TimeoutClass::UdpStream as usize] = config.udp_answered_timeout_seconds;
        seconds[TimeoutClass::Icmp as usize] = config.icmp_timeout_seconds;
        seconds[TimeoutClass::Other as usize] = config.other_timeout_seconds;
        Self(seconds.map(|seconds| seconds.saturating_mul(1000)))
    }

    #[inline(always)]
    pub fn get_timeout(&self, entry: &Entry) -> u64 {
        self.0[usize::from(entry.timeout_class) % self.0.len()].into()
    }

    /// Whether `entry` is a TCP connection that has forwarded nothing for the timeout of a closed one.
    pub fn is_idle_tcp(&self, entry: &Entry, now: u64) -> bool {
        let closed_timeout = u64::from(self.0[TimeoutClass::TcpHandshake as usize]);
        entry.key.get_protocol() == protocol::TCP && entry.expiry + closed_timeout <= now + self.get_timeout(entry)
    }

    /// Returns the low bits of an expiry whose change needs no new export: at most an eighth of the timeout.
    /// An export sets these bits, so that the copy never expires before the original.
    #[inline(always)]
    pub fn get_expiry_slack(&self, entry: &Entry) -> u64 {
        u64::MAX >> (self.get_timeout(entry) >> 4 | 1).leading_zeros()
    }
}

impl Entry {
    pub(super) fn new(key: FlowKey, hash: u32, flags: u8) -> Self {
        let mut entry = Self { key, hash, ..Self::zeroed() };
        entry.set_flags(flags);
        entry
    }

    /// Overwrites the entry so that a process which is killed between any two instructions leaves the old entry, a free
    /// one or the new one. Every other write changes one field, and the entry is valid with either value.
    #[inline(always)]
    pub(super) fn replace_with(&mut self, entry: Self) {
        self.expiry = 0;
        compiler_fence(Ordering::SeqCst);
        *self = Self { expiry: 0, ..entry };
        compiler_fence(Ordering::SeqCst);
        self.expiry = entry.expiry;
    }

    /// Returns the direction of the connection's first packet.
    #[inline(always)]
    pub fn get_origin(&self) -> Direction {
        if self.flags & EGRESS_ORIGIN == 0 { Direction::Ingress } else { Direction::Egress }
    }

    #[inline(always)]
    pub fn has_action(&self, action: Action) -> bool {
        self.action == action as u8
    }

    /// Whether TCP has finished, so that a SYN starts another connection.
    #[inline(always)]
    pub fn is_closed(&self) -> bool {
        self.flags & (LOCAL_FIN | REMOTE_FIN | RESET) >= LOCAL_FIN | REMOTE_FIN
    }

    /// Whether the last search of the policies denied the first packet.
    #[inline(always)]
    pub(super) fn is_revoked(&self) -> bool {
        self.generation != 0 && self.has_action(Action::Deny)
    }

    /// Returns `None` for an established connection.
    #[inline(always)]
    pub(super) fn get_eviction_class(&self) -> Option<EvictionClass> {
        let is_tcp = self.key.get_protocol() == protocol::TCP;
        if self.flags & (if is_tcp { ESTABLISHED } else { ANSWERED }) == 0 || self.is_closed() {
            Some(EvictionClass::Unconnected)
        } else if self.flags & (LOCAL_FIN | REMOTE_FIN | REPEATED) != 0 {
            Some(EvictionClass::Transient)
        } else {
            (self.flags & ESTABLISHED == 0).then_some(EvictionClass::OneExchange)
        }
    }

    #[inline]
    pub(super) fn set_flags(&mut self, flags: u8) {
        let is_stream = self.key.get_protocol() != protocol::TCP && flags & ESTABLISHED != 0;
        self.flags = if is_stream { flags & !REPEATED } else { flags };
        self.timeout_class = match (self.key.get_protocol(), self.get_eviction_class()) {
            (protocol::TCP, None) => TimeoutClass::TcpEstablished,
            (protocol::TCP, Some(EvictionClass::Transient)) => TimeoutClass::TcpHalfClosed,
            (protocol::TCP, Some(_)) => TimeoutClass::TcpHandshake,
            (protocol::UDP, None) => TimeoutClass::UdpStream,
            (protocol::UDP, Some(_)) => TimeoutClass::Udp,
            (protocol::ICMP | protocol::ICMPV6, _) => TimeoutClass::Icmp,
            _ => TimeoutClass::Other,
        } as u8;
    }

    /// Records a forwarded packet in `next_sequence`, and returns the `flags` that follow from it.
    #[inline(always)]
    pub(super) fn advance_state(&mut self, flow: &Flow, direction: Direction, now: u64) -> u8 {
        let mut flags = self.flags;
        if (flags & (ESTABLISHED | RESET) != ESTABLISHED) | (flow.tcp_flags & (SYN | FIN | RST) != 0) {
            let is_reply = direction != self.get_origin();
            if self.key.get_protocol() != protocol::TCP {
                return self.advance_exchange(is_reply, now);
            }
            flags = self.compute_tcp_flags(flow, direction, is_reply);
        }
        self.advance_sequence(flow, direction);
        flags
    }

    #[inline]
    fn advance_exchange(&mut self, is_reply: bool, now: u64) -> u8 {
        if self.flags & ANSWERED == 0 {
            self.next_sequence = now.wrapping_as::<u32>();
            if is_reply { self.flags | ANSWERED } else { self.flags }
        } else if now.wrapping_as::<u32>().wrapping_sub(self.next_sequence).cast_signed() >= STREAM_DELAY {
            self.flags | ESTABLISHED
        } else if is_reply {
            self.flags
        } else {
            self.flags | REPEATED
        }
    }

    #[inline(always)]
    fn advance_sequence(&mut self, flow: &Flow, direction: Direction) {
        let next_sequence = flow.remote_sequence.wrapping_add(flow.sequence_length.into());
        self.next_sequence = match direction {
            Direction::Egress => flow.remote_sequence,
            Direction::Ingress if flow.remote_sequence == self.next_sequence => next_sequence,
            Direction::Ingress => self.next_sequence,
        };
    }

    /// The VM is trusted about its own socket, and any segment of its own undoes a reset. A remote RST counts only
    /// with the exact sequence number (RFC 5961), or that of the FIN before it. A remote FIN shortens the timeout of
    /// an open connection only within [`FIN_WINDOW`].
    fn compute_tcp_flags(&self, flow: &Flow, direction: Direction, is_reply: bool) -> u8 {
        let is_local = direction == Direction::Egress;
        let mut flags = self.flags;
        if flow.tcp_flags & RST != 0 {
            let is_plausible =
                is_local || self.next_sequence.wrapping_sub(flow.remote_sequence) <= u32::from(flags & REMOTE_FIN != 0);
            return if is_plausible { flags | RESET } else { flags };
        }
        if is_local {
            flags &= if flow.tcp_flags & SYN == 0 { !RESET } else { !(RESET | LOCAL_FIN | REMOTE_FIN) };
        }
        let is_in_window =
            flow.remote_sequence.wrapping_sub(self.next_sequence).cast_signed().unsigned_abs() <= FIN_WINDOW;
        if flow.tcp_flags & FIN != 0 && (is_local || is_in_window || flags & LOCAL_FIN != 0) {
            flags |= if is_local { LOCAL_FIN } else { REMOTE_FIN };
        }
        if is_reply {
            flags |= ANSWERED;
        } else if flags & ANSWERED != 0 && flow.tcp_flags & ACK != 0 {
            flags |= ESTABLISHED;
        }
        flags
    }
}
