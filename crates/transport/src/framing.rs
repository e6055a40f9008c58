//! Multiplexing of two ordered lanes of messages onto one byte stream. No I/O.
//!
//! A message is a sequence of fragments. A fragment is a big-endian `u32` header followed by its payload. Bit 31 of
//! the header selects the bulk lane, bit 30 marks the last fragment of a message, and the rest is the payload length.

use std::collections::VecDeque;

use az::Az;
use bytes::{Buf, Bytes};

use crate::TransportError;

const HEADER_BYTES: usize = 4;
const BULK_FLAG: u32 = 1 << 31;
const LAST_FLAG: u32 = 1 << 30;
/// What a queued message costs besides its payload, so that empty messages also count toward the queue limit.
const QUEUE_ENTRY_BYTES: usize = size_of::<Bytes>();
/// An emptied queue keeps at most this many slots.
const IDLE_QUEUE_CAPACITY: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Priority,
    Bulk,
}

/// Messages that wait for transmission. They stay plaintext, so a broadcast shares one buffer among all links.
#[derive(Default)]
pub(crate) struct Outbox {
    /// Indexed by [`Lane`]. The front message of a lane may be the remainder of a partly framed one.
    lanes: [VecDeque<Bytes>; 2],
    queued_bytes: usize,
}

impl Outbox {
    pub(crate) fn push_message(&mut self, lane: Lane, message: Bytes) {
        self.queued_bytes += message.len() + QUEUE_ENTRY_BYTES;
        self.lanes[lane as usize].push_back(message);
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Appends fragments to `batch`, priority lane first, until it holds `batch_limit` bytes or the outbox is empty.
    pub(crate) fn fill_batch(&mut self, batch: &mut Vec<u8>, batch_limit: usize) {
        for (queue, lane_flag) in self.lanes.iter_mut().zip([0, BULK_FLAG]) {
            while let Some(message) = queue.front_mut() {
                if batch.len() + HEADER_BYTES >= batch_limit {
                    return;
                }
                let length = message.len().min(batch_limit - batch.len() - HEADER_BYTES);
                let is_last = length == message.len();
                let header = lane_flag | if is_last { LAST_FLAG } else { 0 } | length.az::<u32>();
                batch.extend_from_slice(&header.to_be_bytes());
                batch.extend_from_slice(&message[..length]);
                self.queued_bytes -= length;
                if is_last {
                    self.queued_bytes -= QUEUE_ENTRY_BYTES;
                    queue.pop_front();
                } else {
                    message.advance(length);
                }
            }
            queue.shrink_to(IDLE_QUEUE_CAPACITY);
        }
    }
}

/// Reassembles messages. Memory grows with the bytes received, never with a length that a header declares.
pub(crate) struct Inbox {
    message_limit: usize,
    header: [u8; HEADER_BYTES],
    /// Received bytes of `header`; `HEADER_BYTES` while its payload is being received.
    header_length: usize,
    missing_payload_bytes: usize,
    /// Indexed by [`Lane`].
    partial_messages: [Vec<u8>; 2],
    complete_messages: VecDeque<Vec<u8>>,
}

impl Inbox {
    pub(crate) fn new(message_limit: usize) -> Self {
        Self {
            message_limit,
            header: [0; HEADER_BYTES],
            header_length: 0,
            missing_payload_bytes: 0,
            partial_messages: Default::default(),
            complete_messages: VecDeque::new(),
        }
    }

    /// Consumes the next bytes of the stream. After an error the inbox accepts no further input.
    pub(crate) fn push_bytes(&mut self, mut input: &[u8]) -> Result<(), TransportError> {
        while !input.is_empty() {
            if self.header_length < HEADER_BYTES {
                let length = input.len().min(HEADER_BYTES - self.header_length);
                input.copy_to_slice(&mut self.header[self.header_length..][..length]);
                self.header_length += length;
                if self.header_length < HEADER_BYTES {
                    break;
                }
                self.missing_payload_bytes = (u32::from_be_bytes(self.header) & (LAST_FLAG - 1)) as usize;
            }
            let header = u32::from_be_bytes(self.header);
            let message = &mut self.partial_messages[usize::from(header & BULK_FLAG != 0)];
            let size = message.len() + self.missing_payload_bytes;
            if size > self.message_limit {
                return Err(TransportError::MessageTooLarge { size, limit: self.message_limit });
            }
            let (payload, remainder) = input.split_at(input.len().min(self.missing_payload_bytes));
            message.extend_from_slice(payload);
            input = remainder;
            self.missing_payload_bytes -= payload.len();
            if self.missing_payload_bytes == 0 {
                self.header_length = 0;
                if header & LAST_FLAG != 0 {
                    self.complete_messages.push_back(std::mem::take(message));
                }
            }
        }
        Ok(())
    }

    pub(crate) fn count_partial_bytes(&self) -> usize {
        self.partial_messages.iter().map(Vec::len).sum()
    }

    pub(crate) fn pop_message(&mut self) -> Option<Vec<u8>> {
        let message = self.complete_messages.pop_front();
        if self.complete_messages.is_empty() {
            self.complete_messages.shrink_to(IDLE_QUEUE_CAPACITY);
        }
        message
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn each_lane_survives_any_interleaving_and_segmentation() {
        for seed in 0..500 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
            let mut expected = [Vec::new(), Vec::new()];
            let mut step_count = 0;
            while step_count < 60 || outbox.get_queued_bytes() > 0 {
                step_count += 1;
                if step_count < 60 && random.random() {
                    let lane = *[Lane::Priority, Lane::Bulk].choose(&mut random).unwrap();
                    // The first byte identifies the lane; only priority messages may be empty.
                    let mut message = vec![lane as u8; random.random_range(lane as usize..200) >> (lane as u8 ^ 1)];
                    message.iter_mut().skip(1).for_each(|byte| *byte = random.random());
                    expected[lane as usize].push(message.clone());
                    outbox.push_message(lane, message.into());
                } else {
                    let (mut batch, batch_limit) = (Vec::new(), random.random_range(1..150));
                    outbox.fill_batch(&mut batch, batch_limit);
                    assert!(batch.len() <= batch_limit, "seed {seed}");
                    stream.extend(batch);
                }
            }
            let (mut inbox, mut actual) = (Inbox::new(199), [Vec::new(), Vec::new()]);
            for segment in stream.chunks(random.random_range(1..40)) {
                inbox.push_bytes(segment).unwrap();
            }
            while let Some(message) = inbox.pop_message() {
                actual[usize::from(message.first() == Some(&1))].push(message);
            }
            assert_eq!(actual, expected, "seed {seed}");
        }
    }

    #[test]
    fn arbitrary_bytes_never_exceed_the_message_limit() {
        const LIMIT: usize = 300;
        let (mut message_count, mut error_count) = (0, 0);
        for seed in 0..5000 {
            let mut random = SmallRng::seed_from_u64(seed);
            let mut inbox = Inbox::new(LIMIT);
            // Mostly zeros and flags, so that many headers are acceptable.
            let alphabet = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0x40, 0x80, 0xc0, 1, random.random()];
            let stream: Vec<u8> = (0..1000).map(|_| *alphabet.choose(&mut random).unwrap()).collect();
            error_count += usize::from(stream.chunks(7).any(|segment| inbox.push_bytes(segment).is_err()));
            assert!(inbox.partial_messages.iter().all(|message| message.len() <= LIMIT), "seed {seed}");
            while let Some(message) = inbox.pop_message() {
                assert!(message.len() <= LIMIT, "seed {seed}");
                message_count += 1;
            }
        }
        assert!(message_count > 100 && error_count > 100, "{message_count} messages, {error_count} errors");
    }

    #[test]
    fn a_declared_length_allocates_nothing_and_is_checked_at_once() {
        let header = (LAST_FLAG | 500_000_000).to_be_bytes();
        let mut inbox = Inbox::new(500_000_000);
        inbox.push_bytes(&[&header[..], &[0; 10]].concat()).unwrap();
        assert!(inbox.partial_messages[0].capacity() < 100);
        let outcome = Inbox::new(499_999_999).push_bytes(&header);
        assert!(matches!(outcome, Err(TransportError::MessageTooLarge { size: 500_000_000, .. })));
    }
}
