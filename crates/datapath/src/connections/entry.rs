//! The state machine of one connection.

use std::sync::atomic::{Ordering, compiler_fence};

use az::WrappingAs;
use bytemuck::{Pod, Zeroable};
use epochwall_policy::{Action, Direction, protocol};

use crate::ConnectionConfig;
use crate::flow::tcp_flag::{FIN, RST, SYN};
use crate::flow::{Flow, FlowKey};

/// The VM sent the first packet.
pub(super) const EGRESS_ORIGIN: u8 = 0x01;
/// For an outbound TCP connection, the reply has acknowledged the VM's SYN. See also [`Entry::is_reset_disputed`].
pub(super) const ANSWERED: u8 = 0x02;
/// TCP has completed its handshake. Any other protocol had a packet [`STREAM_DELAY`] or more after its first reply.
pub(super) const ESTABLISHED: u8 = 0x04;
pub(super) const LOCAL_FIN: u8 = 0x08;
/// Alone, it marks an [unconfirmed](super::adopted) entry.
pub(super) const REMOTE_FIN: u8 = 0x10;
pub(super) const RESET: u8 = 0x20;
/// Not for TCP: the originator has sent another packet after a reply.
pub(super) const REPEATED: u8 = LOCAL_FIN;
/// The flags that move with the connection.
pub(super) const STATE_FLAGS: u8 = 0x3f;
/// Another table may have a copy of this entry.
pub(super) const EXPORTED: u8 = 0x40;
/// The key has the connection's NIC. An entry from release 0.2 lacks this until it forwards a packet.
pub(super) const HAS_NIC: u8 = 0x80;

/// The connection was idle before its last reset.
pub(super) const IDLE_BEFORE_RESET: u8 = 0x40;
/// The VM has sent a segment since the last reset.
pub(super) const SENT_AFTER_RESET: u8 = 0x80;
/// Bits of `attributes`. They matter only right after a reset, and do not move with the connection.
pub(super) const RESET_HINTS: u8 = IDLE_BEFORE_RESET | SENT_AFTER_RESET;
/// A bit of `attributes`: the connection is from before the VM's last change of tenant.
pub(super) const FORMER_TENANT: u8 = 0x10;
/// The bits of `attributes` that hold the [`Origins`].
const ORIGINS: u8 = Origins::Provisional as u8;
/// The attributes that move with the connection.
pub(super) const MOVING_ATTRIBUTES: u8 = FORMER_TENANT | ORIGINS;

/// In milliseconds. Shorter exchanges, such as DNS queries, are not streams.
const STREAM_DELAY: i32 = 2000;
/// In milliseconds.
const MAX_EXPIRY_SLACK: u64 = 1000;

/// One cache line. A later process may read it from a file, so [`super::TABLE_FILE_VERSION`] covers its layout.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Entry {
    pub key: FlowKey,
    /// In milliseconds of the clock. Zero marks a free entry.
    pub(super) expiry: u64,
    /// The VM's last TCP acknowledgement number, but see [`Self::set_handshake_numbers`] and `record_reset`.
    /// Release 0.2 kept a hash here.
    pub(super) acknowledged: u32,
    /// The rule generation that decided `action` and `policy_position`. Zero if this host has not judged the entry.
    pub generation: u32,
    /// For TCP, the end of the remote data that has passed; during the handshake, the end of what the VM has sent.
    /// For another protocol, until it is established: the low bits of the time of the first reply.
    pub(super) next_sequence: u32,
    pub(super) flags: u8,
    /// A [`TimeoutClass`], derived from the protocol and `flags`, in the low bits; [`RESET_HINTS`];
    /// [`MOVING_ATTRIBUTES`].
    pub(super) attributes: u8,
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

/// The sides that may have opened a connection. It needs the rule of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Origins {
    /// That of [`Entry::get_origin`].
    One = 0,
    /// That one is a guess of an [adoption](super::adopted). The other needs no rule, but no `deny` rule may match it. Release
    /// 0.4 reads this as [`Self::Both`].
    Assumed = 0x08,
    Both = 0x20,
    /// Both, only because of this table's late gap. Its delivery can narrow them. For TCP, see [`super::outdated`].
    Provisional = 0x28,
}

/// What orders two tables' entries with one key. Only one host forwards in an epoch, so epochs order all packets of a VM.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Stamp {
    /// The epoch of the connection's first packet, or zero if it is unknown.
    pub opened_epoch: u64,
    /// Orders the TCP connections of that epoch. It starts at 1; see [`Self::marks_assumed_origin`].
    pub opened_time: u64,
    /// Twice the last epoch in which the entry decided a packet, plus one if that was on this host.
    pub last_use: u64,
}

impl Stamp {
    /// Returns the stamp of a connection that starts on this host.
    #[inline]
    pub fn new(epoch: u64, opened_time: u64) -> Self {
        Self { opened_epoch: epoch, opened_time, last_use: epoch << 1 | 1 }
    }

    pub fn get_opening(&self) -> (u64, u64) {
        (self.opened_epoch, self.opened_time)
    }

    pub fn is_copy(&self) -> bool {
        self.last_use & 1 == 0
    }

    /// Returns the stamp that another host keeps.
    pub fn into_copy(self) -> Self {
        Self { last_use: self.last_use & !1, ..self }
    }
}

/// The kinds of entry that a full table may evict.
#[derive(Clone, Copy)]
pub(super) enum EvictionClass {
    /// Unanswered, in its handshake, or closed.
    Unconnected,
    OneExchange,
    /// Half-closed TCP, or several exchanges that are not yet a stream.
    Transient,
    /// A stream that the remote side opened while such streams had their share of the table.
    ExcessStream,
}

impl EvictionClass {
    pub const COUNT: usize = 4;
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
        self.0[usize::from(entry.attributes) % self.0.len()].into()
    }

    /// Of TCP and UDP.
    pub fn get_shortest_timeout(&self) -> u64 {
        self.0[..=TimeoutClass::UdpStream as usize].iter().copied().fold(u32::MAX, u32::min).into()
    }

    /// Returns the milliseconds for which an idle entry with `key` can last, in any state.
    pub fn get_longest_lifetime(&self, key: &FlowKey) -> u64 {
        let timeouts = [0, ANSWERED | ESTABLISHED].map(|flags| self.get_timeout(&Entry::new(*key, flags)));
        timeouts[0].max(timeouts[1]) + MAX_EXPIRY_SLACK
    }

    /// Whether `entry` is a TCP connection that has forwarded nothing for the timeout of a closed one.
    pub fn is_idle_tcp(&self, entry: &Entry, now: u64) -> bool {
        let closed_timeout = u64::from(self.0[TimeoutClass::TcpHandshake as usize]);
        entry.key.get_protocol() == protocol::TCP && self.get_idle_time(entry, now) >= closed_timeout
    }

    /// Returns the milliseconds that an active, exported entry adds to its expiry, so that its packets meanwhile need no
    /// further export.
    #[inline(always)]
    pub fn get_expiry_slack(&self, entry: &Entry) -> u64 {
        (self.get_timeout(entry) / 16).min(MAX_EXPIRY_SLACK)
    }

    /// Returns the milliseconds since the timeout of `entry` restarted.
    #[inline]
    pub fn get_idle_time(&self, entry: &Entry, now: u64) -> u64 {
        (now + self.get_timeout(entry)).saturating_sub(entry.expiry)
    }
}

impl Entry {
    pub(super) fn new(key: FlowKey, flags: u8) -> Self {
        let mut entry = Self { key, ..Self::zeroed() };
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
    pub(super) fn get_origins(&self) -> Origins {
        match self.attributes & ORIGINS {
            0 => Origins::One,
            ORIGINS => Origins::Provisional,
            bits if bits == Origins::Assumed as u8 => Origins::Assumed,
            _ => Origins::Both,
        }
    }

    #[inline(always)]
    pub fn has_both_origins(&self) -> bool {
        self.attributes & ORIGINS != 0
    }

    pub(super) fn set_origins(&mut self, origins: Origins) {
        self.attributes = self.attributes & !ORIGINS | origins as u8;
        self.set_flags(self.flags);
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

    /// Whether the last search of the policies allowed the first packet.
    #[inline]
    pub(super) fn is_permitted(&self) -> bool {
        self.generation != 0 && self.has_action(Action::Allow)
    }

    /// Whether the last search of the policies denied the first packet.
    #[inline(always)]
    pub(super) fn is_revoked(&self) -> bool {
        self.generation != 0 && self.has_action(Action::Deny)
    }

    #[inline(always)]
    pub(crate) fn has_former_tenant(&self) -> bool {
        self.attributes & FORMER_TENANT != 0
    }

    /// Whether this is a stream that the remote side has opened. A sender that sees no reply can create one.
    #[inline(always)]
    pub(super) fn is_inbound_stream(&self) -> bool {
        self.flags & (ESTABLISHED | EGRESS_ORIGIN) == ESTABLISHED && self.key.get_protocol() != protocol::TCP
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
        let class = match (self.key.get_protocol(), self.get_eviction_class()) {
            (protocol::TCP, _) if self.is_reset_disputed() || self.is_unconfirmed() => TimeoutClass::TcpEstablished,
            (protocol::TCP, None) => TimeoutClass::TcpEstablished,
            (protocol::TCP, Some(EvictionClass::Transient)) => TimeoutClass::TcpHalfClosed,
            (protocol::TCP, Some(_)) => TimeoutClass::TcpHandshake,
            // The entry that this one stands for may have been a stream.
            (protocol::UDP, _) if self.has_both_origins() => TimeoutClass::UdpStream,
            (protocol::UDP, None) => TimeoutClass::UdpStream,
            (protocol::UDP, Some(_)) => TimeoutClass::Udp,
            (protocol::ICMP | protocol::ICMPV6, _) => TimeoutClass::Icmp,
            _ => TimeoutClass::Other,
        };
        self.attributes = class as u8 | self.attributes & (RESET_HINTS | MOVING_ATTRIBUTES);
    }

    /// Whether a packet without SYN, FIN and RST leaves the flags as they are.
    #[inline(always)]
    pub(super) fn is_steady(&self) -> bool {
        self.flags & (ESTABLISHED | RESET | HAS_NIC) == ESTABLISHED | HAS_NIC
    }

    /// Records a forwarded packet in `next_sequence`, and returns the `flags` that follow from it.
    #[inline(always)]
    pub(super) fn advance_state(&mut self, flow: &Flow, direction: Direction, now: u64, timeouts: &Timeouts) -> u8 {
        if self.is_steady() & (flow.tcp_flags & (SYN | FIN | RST) == 0) {
            self.advance_sequence(flow, direction);
            self.flags
        } else if self.key.get_protocol() == protocol::TCP && self.is_unconfirmed() {
            self.advance_unconfirmed_state(flow, direction, timeouts.get_idle_time(self, now)) | HAS_NIC
        } else if self.key.get_protocol() == protocol::TCP {
            self.advance_tcp_state(flow, direction, timeouts.get_idle_time(self, now)) | HAS_NIC
        } else {
            self.advance_exchange(direction != self.get_origin(), now) | HAS_NIC
        }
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
}
