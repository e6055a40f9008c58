//! What a segment without SYN, FIN or RST changes in an established TCP connection.

/// How far the sequence number of remote data or of a remote FIN may be from the expected one.
pub const SEQUENCE_WINDOW: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceNumbers {
    /// The end of the remote data that has passed.
    pub next_sequence: u32,
    /// The VM's last acknowledgement number.
    pub acknowledged: u32,
}

impl SequenceNumbers {
    #[inline(always)]
    pub fn from_word(word: u64) -> Self {
        Self { next_sequence: (word >> 32) as u32, acknowledged: word as u32 }
    }

    #[inline(always)]
    pub fn to_word(self) -> u64 {
        u64::from(self.next_sequence) << 32 | u64::from(self.acknowledged)
    }

    /// Returns the numbers after an ingress segment.
    #[inline(always)]
    pub fn add_remote_data(self, sequence: u32, sequence_length: u16) -> Self {
        let end = sequence.wrapping_add(sequence_length.into());
        let is_next = end.wrapping_sub(self.next_sequence) <= SEQUENCE_WINDOW + u32::from(sequence_length);
        if is_next & (sequence_length > 0) { Self { next_sequence: end, ..self } } else { self }
    }

    /// Returns the numbers after an egress segment with ACK.
    #[inline(always)]
    pub fn add_acknowledgement(self, acknowledged: u32) -> Self {
        // An acknowledgement that crosses newer data does not move `next_sequence` back.
        let get_lag = |number: u32| u64::from(self.next_sequence.wrapping_sub(number));
        let is_crossing = get_lag(acknowledged) <= get_lag(self.acknowledged) + u64::from(SEQUENCE_WINDOW);
        Self { next_sequence: if is_crossing { self.next_sequence } else { acknowledged }, acknowledged }
    }
}
