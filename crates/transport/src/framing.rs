//! Multiplexing of two ordered lanes of messages onto one byte stream. No I/O.
//!
//! A message is a sequence of fragments. A fragment is a big-endian `u32` header followed by its payload. Bit 31 of
//! the header selects the bulk lane, bit 30 marks the last fragment of a message, and the rest is the payload length.

use std::collections::VecDeque;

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
                let header = lane_flag | if is_last { LAST_FLAG } else { 0 } | length as u32;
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

    pub(crate) fn pop_message(&mut self) -> Option<Vec<u8>> {
        let message = self.complete_messages.pop_front();
        if self.complete_messages.is_empty() {
            self.complete_messages.shrink_to(IDLE_QUEUE_CAPACITY);
        }
        message
    }
}
