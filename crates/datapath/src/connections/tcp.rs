//! The TCP states of an entry.
//!
//! The VM is trusted about its own socket. A remote segment changes the state only with a sequence or acknowledgement
//! number that a blind sender does not know.

use az::WrappingAs;
use epochwall_flow_cache_program::{SEQUENCE_WINDOW, SequenceNumbers};
use epochwall_policy::{Direction, protocol};

use super::entry::{
    ANSWERED, EGRESS_ORIGIN, ESTABLISHED, Entry, HAS_NIC, IDLE_BEFORE_RESET, LOCAL_FIN, Origins, REMOTE_FIN, RESET,
    RESET_HINTS, SENT_AFTER_RESET,
};
use crate::flow::Flow;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};

/// In milliseconds. A segment of the VM that follows a remote reset sooner may have left before the reset arrived.
const RESET_CROSSING_TIME: u64 = 1000;

impl Entry {
    /// Records a segment of an established connection.
    #[inline(always)]
    pub(super) fn advance_sequence(&mut self, flow: &Flow, direction: Direction) {
        let numbers = self.get_sequence_numbers();
        if direction == Direction::Ingress {
            self.set_sequence_numbers(numbers.add_remote_data(flow.remote_sequence, flow.sequence_length));
        } else if flow.tcp_flags & ACK != 0 {
            self.set_sequence_numbers(numbers.add_acknowledgement(flow.remote_sequence));
        }
    }

    #[inline(always)]
    pub(super) fn get_sequence_numbers(&self) -> SequenceNumbers {
        SequenceNumbers { next_sequence: self.next_sequence, acknowledged: self.acknowledged }
    }

    #[inline(always)]
    pub(super) fn set_sequence_numbers(&mut self, numbers: SequenceNumbers) {
        (self.next_sequence, self.acknowledged) = (numbers.next_sequence, numbers.acknowledged);
    }

    /// Records any segment, and returns the `flags` that follow from it. `idle_time` is the time in milliseconds since
    /// the timeout restarted, which in a reset connection only a change of `flags` does.
    pub(super) fn advance_tcp_state(&mut self, flow: &Flow, direction: Direction, idle_time: u64) -> u8 {
        let (is_local, mut flags) = (direction == Direction::Egress, self.flags);
        if flow.tcp_flags & RST != 0 {
            return if is_local || self.accepts_reset(flow) {
                self.record_reset(flow, is_local, idle_time)
            } else {
                flags
            };
        }
        if flags & RESET != 0 {
            flags = self.review_reset(flow, is_local, idle_time);
        }
        if is_local && flow.tcp_flags & SYN != 0 {
            flags &= !(LOCAL_FIN | REMOTE_FIN);
            let origin = if flow.tcp_flags & ACK == 0 { Direction::Egress } else { Direction::Ingress };
            if self.has_both_origins() {
                self.set_origins(Origins::One);
                self.generation = 0;
            }
            if origin != self.get_origin() {
                // The port has missed the end of the connection. The new one follows the rule for its own first packet.
                self.generation = 0;
                flags ^= EGRESS_ORIGIN;
                if flags & ESTABLISHED == 0 {
                    return self.reverse_handshake(flow, flags);
                }
            }
        }
        if flags & ESTABLISHED == 0 {
            flags = self.advance_handshake(flow, direction, flags);
        }
        let is_in_window = flags & ESTABLISHED != 0
            && flow.remote_sequence.wrapping_sub(self.next_sequence).cast_signed().unsigned_abs() <= SEQUENCE_WINDOW;
        if flow.tcp_flags & FIN != 0 && (is_local || is_in_window || flags & LOCAL_FIN != 0) {
            flags |= if is_local { LOCAL_FIN } else { REMOTE_FIN };
        }
        if flags & ESTABLISHED != 0 && !(is_local && flags & RESET != 0) {
            self.advance_sequence(flow, direction);
        }
        flags
    }

    /// Restarts the handshake at a SYN or SYN-ACK of the VM. `flags` has the new origin.
    fn reverse_handshake(&mut self, flow: &Flow, flags: u8) -> u8 {
        self.next_sequence = compute_local_end(flow);
        self.set_handshake_numbers(flow.sequence_length, flow.remote_sequence);
        flags & !(ANSWERED | RESET) | if flags & EGRESS_ORIGIN == 0 { ANSWERED } else { 0 }
    }

    /// Returns the `flags` after a valid RST. While an established entry is reset, `acknowledged` is the highest
    /// acknowledgement number that can still come from a socket which the reset has closed.
    fn record_reset(&mut self, flow: &Flow, is_local: bool, idle_time: u64) -> u8 {
        if self.flags & ESTABLISHED == 0 {
            // Without `ANSWERED`, an ACK of the VM that crosses the remote RST establishes nothing.
            let is_answer_withdrawn = !is_local && self.get_origin() == Direction::Egress;
            return RESET | if is_answer_withdrawn { self.flags & !ANSWERED } else { self.flags };
        }
        self.acknowledged = if is_local {
            // The VM's segments are in order, so a closed socket sends none after its RST.
            self.acknowledged.wrapping_sub(1)
        } else if self.flags & REMOTE_FIN != 0 {
            self.next_sequence
        } else {
            flow.remote_sequence
        };
        let was_idle = self.flags & RESET == 0 && idle_time >= RESET_CROSSING_TIME;
        self.attributes = self.attributes & !RESET_HINTS | if was_idle { IDLE_BEFORE_RESET } else { 0 };
        self.flags | ANSWERED | RESET
    }

    /// Returns the `flags` of a reset entry after a segment other than a RST.
    fn review_reset(&mut self, flow: &Flow, is_local: bool, idle_time: u64) -> u8 {
        let is_late = is_local && idle_time >= RESET_CROSSING_TIME;
        if self.flags & ESTABLISHED == 0 {
            return if is_late { self.flags & !RESET } else { self.flags };
        }
        let is_acknowledgement = flow.tcp_flags & (SYN | ACK) == ACK;
        let has_survived = if is_local {
            is_late || self.disproves_reset(flow)
        } else {
            // A peer that had sent the RST would answer the VM's segment with another.
            let is_answer = self.attributes & SENT_AFTER_RESET != 0 || self.is_reset_disputed();
            is_answer && is_acknowledgement && flow.remote_sequence == self.next_sequence
        };
        if has_survived {
            self.attributes &= !RESET_HINTS;
            return self.flags & !RESET | ANSWERED;
        }
        self.attributes |= if is_local { SENT_AFTER_RESET } else { 0 };
        let is_challenge = is_local && is_acknowledgement && flow.sequence_length == 0;
        if is_challenge && self.attributes & IDLE_BEFORE_RESET != 0 { self.flags & !ANSWERED } else { self.flags }
    }

    /// Whether the VM has followed the reset of an idle connection with a bare ACK, which either answers the RST or has
    /// crossed it. The entry keeps an open one's timeout, but is evictable and yields to a SYN.
    #[inline]
    pub(super) fn is_reset_disputed(&self) -> bool {
        self.flags & (ANSWERED | ESTABLISHED | LOCAL_FIN | REMOTE_FIN | RESET) == ESTABLISHED | RESET
    }

    /// Whether `flow` starts a connection against the direction of this one, whose end the port may have missed.
    #[inline(always)]
    pub fn is_reverse_open(&self, flow: &Flow, direction: Direction) -> bool {
        flow.tcp_flags & (SYN | ACK) == SYN && direction != self.get_origin()
    }

    /// Whether `flow` is a SYN or SYN-ACK of a connection with the other origin.
    #[inline(always)]
    pub fn contradicts_origin(&self, flow: &Flow, direction: Direction) -> bool {
        flow.tcp_flags & SYN != 0 && (flow.tcp_flags & ACK == 0) == (direction != self.get_origin())
    }

    /// Whether `flow`, a SYN or SYN-ACK of the VM, starts another connection with the origin of this established one. The VM
    /// repeats a SYN-ACK only before it has acknowledged any data.
    #[inline(always)]
    pub fn is_reused_by(&self, flow: &Flow) -> bool {
        self.flags & ESTABLISHED != 0
            && !self.contradicts_origin(flow, Direction::Egress)
            && (flow.tcp_flags & ACK == 0 || flow.remote_sequence != self.acknowledged)
    }

    /// Whether a segment of the VM shows that its socket has survived the reset of an established entry.
    fn disproves_reset(&self, flow: &Flow) -> bool {
        flow.tcp_flags & ACK != 0 && flow.remote_sequence.wrapping_sub(self.acknowledged).cast_signed() > 0
    }

    /// Returns how many sequence numbers before `next_sequence` the VM has sent after its SYN, as with TCP Fast Open.
    /// Zero unless the entry is in a TCP handshake.
    #[inline]
    pub(super) fn get_early_data_length(&self) -> u16 {
        let is_handshake = self.flags & (ESTABLISHED | HAS_NIC) == HAS_NIC && self.key.get_protocol() == protocol::TCP;
        if is_handshake { (self.acknowledged >> 16).wrapping_as() } else { 0 }
    }

    /// During the handshake, `acknowledged` has `early_data_length` and the low half of the next remote number.
    #[inline]
    pub(super) fn set_handshake_numbers(&mut self, early_data_length: u16, remote_sequence: u32) {
        self.acknowledged = u32::from(early_data_length) << 16 | remote_sequence & 0xffff;
    }

    /// Adds an egress segment to the range of numbers that the VM has sent in the handshake. A segment of another
    /// socket, such as a SYN with another initial number, starts a new range.
    fn extend_sent_range(&mut self, flow: &Flow) {
        let (end, segment_length) = (compute_local_end(flow), u32::from(flow.sequence_length));
        let mut length = u32::from(self.get_early_data_length());
        let first = self.next_sequence.wrapping_sub(length);
        let offset = end.wrapping_sub(segment_length).wrapping_sub(first);
        let max_gap = if flow.tcp_flags & SYN == 0 { SEQUENCE_WINDOW } else { 0 };
        if self.has_vm_sent() && offset <= length + max_gap {
            length = length.max(offset + segment_length);
            self.next_sequence = first.wrapping_add(length);
        } else {
            (self.next_sequence, length) = (end, segment_length);
        }
        let remote_sequence = if flow.tcp_flags & ACK != 0 { flow.remote_sequence } else { self.acknowledged };
        self.set_handshake_numbers(u16::try_from(length).unwrap_or(u16::MAX), remote_sequence);
    }

    /// Records the SYN of a new entry.
    #[inline]
    pub(super) fn start_handshake(&mut self, flow: &Flow, direction: Direction) {
        match direction {
            Direction::Egress => {
                self.next_sequence = compute_local_end(flow);
                self.set_handshake_numbers(flow.sequence_length, 0);
            }
            Direction::Ingress => self.set_handshake_numbers(0, flow.remote_sequence.wrapping_add(1)),
        }
    }

    /// Establishes the connection once the remote side has acknowledged the VM's sequence number, and the VM its.
    fn advance_handshake(&mut self, flow: &Flow, direction: Direction, flags: u8) -> u8 {
        let (is_outbound, has_syn) = (self.get_origin() == Direction::Egress, flow.tcp_flags & SYN != 0);
        if direction == Direction::Egress {
            if is_outbound && flow.tcp_flags & ACK != 0 && flags & ANSWERED != 0 {
                return self.establish_connection(flow, flags);
            }
            self.extend_sent_range(flow);
            return if is_outbound { flags } else { flags | ANSWERED };
        }
        // Release 0.2 kept no sequence number of the VM, so the first packet after its table's import needs none.
        let is_legacy = flags & HAS_NIC == 0 && flow.tcp_flags & ACK != 0 && (is_outbound || flags & ANSWERED != 0);
        if !is_legacy && !self.acknowledges_vm(flow) {
            flags
        } else if has_syn && is_outbound {
            self.set_handshake_numbers(self.get_early_data_length(), flow.remote_sequence.wrapping_add(1));
            flags & !RESET | ANSWERED
        } else {
            self.establish_connection(flow, flags | ANSWERED)
        }
    }

    fn establish_connection(&mut self, flow: &Flow, flags: u8) -> u8 {
        (self.next_sequence, self.acknowledged) = (flow.remote_sequence, flow.remote_sequence);
        flags & !RESET | ESTABLISHED
    }

    fn has_vm_sent(&self) -> bool {
        self.get_origin() == Direction::Egress || self.flags & ANSWERED != 0
    }

    /// Whether a remote segment in the handshake has an acknowledgement number in the range that the VM has sent.
    fn acknowledges_vm(&self, flow: &Flow) -> bool {
        let lag = self.next_sequence.wrapping_sub(flow.local_sequence);
        self.has_vm_sent() && flow.tcp_flags & ACK != 0 && lag <= u32::from(self.get_early_data_length()) + 1
    }

    /// A remote RST needs an exact sequence number (RFC 5961). Data may be between the port and the VM's socket, so
    /// that is the VM's last acknowledgement, the end of the data that has passed, or the number of a FIN at that end.
    fn accepts_reset(&self, flow: &Flow) -> bool {
        if self.flags & ESTABLISHED == 0 {
            let is_remote_known = self.get_origin() == Direction::Ingress || self.flags & ANSWERED != 0;
            let is_expected = (flow.remote_sequence ^ self.acknowledged).wrapping_as::<u16>() == 0;
            return self.acknowledges_vm(flow) || (is_remote_known && is_expected);
        }
        flow.remote_sequence == self.acknowledged
            || self.next_sequence.wrapping_sub(flow.remote_sequence) <= u32::from(self.flags & REMOTE_FIN != 0)
    }
}

/// Returns the number that acknowledges all of an egress segment.
#[inline]
fn compute_local_end(flow: &Flow) -> u32 {
    flow.local_sequence.wrapping_add(u32::from(flow.sequence_length) + u32::from(flow.tcp_flags & SYN != 0))
}
