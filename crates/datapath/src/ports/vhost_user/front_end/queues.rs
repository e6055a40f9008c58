//! The driver's side of virtio-net's split queues, in memory that the port shares with a switch.
//!
//! The switch uses buffers in order, so entry `i` of each ring always names descriptor `i`. The shared indexes are then a
//! queue's whole state, and a successor needs only the file.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU16, Ordering, fence};

use az::{Az, WrappingAs};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vm_memory::{VolatileMemory, VolatileSlice};

use super::super::frames::{CACHE_LINE_SIZE, LONG_HEADER_LENGTH};
use super::super::memory::{Extent, SharedMapping};
use crate::frame::virtio::{HEADER_LENGTH, NEEDS_CHECKSUM};

pub(super) const QUEUE_SIZE: u16 = 2048;
/// No multiple of the page size, so that the headers of a batch fall into different cache sets.
const RECEIVE_BUFFER_SIZE: usize = 2048 + CACHE_LINE_SIZE;
/// The parts of a queue. Its descriptors come first.
pub(super) const AVAILABLE_OFFSET: usize = 32 << 10;
pub(super) const USED_OFFSET: usize = 40 << 10;
const DATA_OFFSET: usize = 64 << 10;
pub(super) const QUEUE_BYTES: usize = DATA_OFFSET + QUEUE_SIZE as usize * RECEIVE_BUFFER_SIZE;
/// The fields of both rings.
const INDEX_OFFSET: usize = 2;
const ENTRIES_OFFSET: usize = 4;
/// In the flags of both rings.
const NO_NOTIFICATIONS: u16 = 1;
const DESCRIPTOR_LENGTH: usize = 16;
const DEVICE_WRITES: u64 = 2;

/// The switch has broken the protocol.
pub(super) struct InvalidEntry;

/// An even index is a receive queue, and the next one its transmit queue.
pub(super) struct Queues {
    pub mapping: SharedMapping,
    pub pair_count: usize,
}

impl Queues {
    /// The seals keep the switch from truncating the file.
    pub fn create(pair_count: usize) -> io::Result<Self> {
        let file = File::from(memfd_create("epochwall-uplink", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len((2 * pair_count * QUEUE_BYTES) as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let queues = Self::map_file(file, pair_count)?;
        for pair in 0..pair_count {
            let (receive, transmit) = (queues.get_receive_queue(pair), queues.get_transmit_queue(pair));
            for index in 0..QUEUE_SIZE {
                receive.write_descriptor(index, get_receive_offset(index), RECEIVE_BUFFER_SIZE, DEVICE_WRITES);
                for queue in [&receive, &transmit] {
                    queue.store_field(AVAILABLE_OFFSET + ENTRIES_OFFSET + 2 * usize::from(index), index);
                }
            }
            receive.store_field(AVAILABLE_OFFSET + INDEX_OFFSET, QUEUE_SIZE);
            transmit.store_field(AVAILABLE_OFFSET, NO_NOTIFICATIONS);
        }
        Ok(queues)
    }

    pub fn map_file(file: File, pair_count: usize) -> io::Result<Self> {
        let extent = Extent { offset: 0, size: (2 * pair_count * QUEUE_BYTES) as u64 };
        Ok(Self { mapping: SharedMapping::new(file, extent)?, pair_count })
    }

    #[inline]
    pub fn get_receive_queue(&self, pair: usize) -> Queue<'_> {
        self.get_queue(2 * pair)
    }

    #[inline]
    pub fn get_transmit_queue(&self, pair: usize) -> Queue<'_> {
        self.get_queue(2 * pair + 1)
    }

    #[inline]
    fn get_queue(&self, index: usize) -> Queue<'_> {
        let start = index * QUEUE_BYTES;
        Queue { bytes: self.mapping.get_bytes().subslice(start, QUEUE_BYTES).expect("the queue exists"), start }
    }
}

fn get_slot(position: u16) -> usize {
    usize::from(position % QUEUE_SIZE)
}

fn get_receive_offset(position: u16) -> usize {
    DATA_OFFSET + get_slot(position) * RECEIVE_BUFFER_SIZE
}

pub(super) struct Queue<'a> {
    bytes: VolatileSlice<'a>,
    /// The address of `bytes` in a descriptor.
    start: usize,
}

impl Queue<'_> {
    #[inline]
    fn get_field(&self, offset: usize) -> &AtomicU16 {
        self.bytes.get_atomic_ref(offset).expect("a ring's field is aligned and in its queue")
    }

    #[inline]
    fn load_field(&self, offset: usize) -> u16 {
        u16::from_le(self.get_field(offset).load(Ordering::Acquire))
    }

    #[inline]
    fn store_field(&self, offset: usize, value: u16) {
        self.get_field(offset).store(value.to_le(), Ordering::Release);
    }

    /// Returns the available and the used index.
    #[inline]
    fn load_indexes(&self) -> [u16; 2] {
        [AVAILABLE_OFFSET, USED_OFFSET].map(|ring| self.load_field(ring + INDEX_OFFSET))
    }

    #[inline]
    fn write_descriptor(&self, position: u16, offset: usize, length: usize, flags: u64) {
        let descriptor = self.bytes.get_ref::<[u64; 2]>(get_slot(position) * DESCRIPTOR_LENGTH);
        let fields = [(self.start + offset) as u64, length as u64 | flags << 32];
        descriptor.expect("a descriptor is in its queue").store(fields.map(u64::to_le));
    }

    /// Returns the offsets of the buffer's start and end. They are not checked.
    #[inline]
    fn read_descriptor(&self, position: u16) -> [usize; 2] {
        let descriptor = self.bytes.get_ref::<[u64; 2]>(get_slot(position) * DESCRIPTOR_LENGTH);
        let [address, length] = descriptor.expect("a descriptor is in its queue").load().map(u64::from_le);
        let offset = address.wrapping_as::<usize>().wrapping_sub(self.start) % QUEUE_BYTES;
        [offset, offset + length.wrapping_as::<u32>() as usize]
    }

    /// Publishes the available index. Returns whether the switch asks for a kick.
    #[inline]
    fn publish_index(&self, index: u16) -> bool {
        self.store_field(AVAILABLE_OFFSET + INDEX_OFFSET, index);
        fence(Ordering::SeqCst);
        self.load_field(USED_OFFSET) & NO_NOTIFICATIONS == 0
    }

    #[inline]
    pub fn set_interrupts_enabled(&self, is_enabled: bool) {
        let flags = if is_enabled { 0 } else { NO_NOTIFICATIONS };
        if self.load_field(AVAILABLE_OFFSET) != flags {
            self.store_field(AVAILABLE_OFFSET, flags);
            fence(Ordering::SeqCst);
        }
    }

    /// Each buffer of a receive queue is made available again as soon as it is read. Returns the position of the first
    /// unread one, and the end of the used ones.
    #[inline]
    pub fn get_unread_range(&self) -> [u16; 2] {
        let [available, used] = self.load_indexes();
        [available.wrapping_sub(QUEUE_SIZE), used]
    }

    /// Returns the buffers before `position` to the switch, and whether that asks for a kick.
    #[inline]
    pub fn release_buffers(&self, position: u16) -> bool {
        self.publish_index(position.wrapping_add(QUEUE_SIZE))
    }

    #[inline]
    fn get_used_buffer(&self, position: u16) -> Result<VolatileSlice<'_>, InvalidEntry> {
        let entry = self.bytes.get_ref::<[u32; 2]>(USED_OFFSET + ENTRIES_OFFSET + 8 * get_slot(position));
        let [id, length] = entry.expect("an entry is in its queue").load().map(|field| u32::from_le(field) as usize);
        let is_valid = id == get_slot(position) && length <= RECEIVE_BUFFER_SIZE;
        self.bytes.subslice(get_receive_offset(position), length).ok().filter(|_| is_valid).ok_or(InvalidEntry)
    }

    /// Copies the frame at `position`, which is before `end`, to `output`, and advances `position`. Returns the frame's
    /// range in `output` with a 10-byte header, or `None` if it does not fit.
    #[inline]
    pub fn read_frame(
        &self,
        position: &mut u16,
        end: u16,
        output: &mut [u8],
    ) -> Result<Option<std::ops::Range<usize>>, InvalidEntry> {
        let first_buffer = self.get_used_buffer(*position)?;
        let header: [u8; LONG_HEADER_LENGTH] =
            bytemuck::cast(first_buffer.get_ref::<[u32; 3]>(0).map_err(|_| InvalidEntry)?.load());
        let (buffer_count, used_count) =
            (u16::from_le_bytes([header[HEADER_LENGTH], header[HEADER_LENGTH + 1]]), end.wrapping_sub(*position));
        if !(1..=used_count).contains(&buffer_count) || used_count > QUEUE_SIZE {
            return Err(InvalidEntry);
        }
        let mut length = 0;
        for offset in 0..buffer_count {
            let buffer = if offset == 0 { first_buffer } else { self.get_used_buffer(position.wrapping_add(offset))? };
            output.get_mut(length..length + buffer.len()).into_iter().for_each(|part| _ = buffer.copy_to(part));
            length += buffer.len();
        }
        *position = position.wrapping_add(buffer_count);
        let frame_start = LONG_HEADER_LENGTH - HEADER_LENGTH;
        Ok(output.get_mut(frame_start..length).map(|frame| {
            frame[..HEADER_LENGTH].copy_from_slice(&header[..HEADER_LENGTH]);
            frame[0] &= NEEDS_CHECKSUM;
            frame_start..length
        }))
    }

    pub fn count_free_descriptors(&self) -> usize {
        let [available, used] = self.load_indexes();
        QUEUE_SIZE.saturating_sub(available.wrapping_sub(used)).into()
    }

    /// Appends frames with 10-byte headers to a transmit queue, whose data is a ring of bytes. Returns the number that did
    /// not fit, and whether the switch asks for a kick.
    #[inline]
    pub fn write_frames<'a>(&self, frames: impl Iterator<Item = &'a [u8]>) -> (usize, bool) {
        let ([first_position, used], mut refused_count) = (self.load_indexes(), 0);
        let (mut position, mut free_offset, mut oldest_offset) = (first_position, DATA_OFFSET, DATA_OFFSET);
        if position != used {
            free_offset = self.read_descriptor(position.wrapping_sub(1))[1].next_multiple_of(CACHE_LINE_SIZE);
            oldest_offset = self.read_descriptor(used)[0];
        }
        for frame in frames {
            let length = frame.len() + LONG_HEADER_LENGTH - HEADER_LENGTH;
            let (offset, limit) = match position != used && free_offset <= oldest_offset {
                true => (free_offset, oldest_offset),
                false if free_offset + length <= QUEUE_BYTES => (free_offset, QUEUE_BYTES),
                false => (DATA_OFFSET, oldest_offset),
            };
            let has_space = position.wrapping_sub(used) < QUEUE_SIZE && offset + length <= limit;
            if !has_space || self.write_buffer(offset, frame).is_none() {
                refused_count += 1;
                continue;
            }
            self.write_descriptor(position, offset, length, 0);
            (position, free_offset) = (position.wrapping_add(1), (offset + length).next_multiple_of(CACHE_LINE_SIZE));
        }
        (refused_count, position != first_position && self.publish_index(position))
    }

    #[inline]
    fn write_buffer(&self, offset: usize, frame: &[u8]) -> Option<()> {
        let (short_header, payload) = frame.split_first_chunk::<HEADER_LENGTH>()?;
        let mut header = [0; LONG_HEADER_LENGTH];
        header[..HEADER_LENGTH].copy_from_slice(short_header);
        header[0] &= NEEDS_CHECKSUM;
        self.bytes.subslice(offset + LONG_HEADER_LENGTH, payload.len()).ok()?.copy_from(payload);
        self.bytes.get_ref::<[u32; 3]>(offset).ok()?.store(bytemuck::cast(header));
        Some(())
    }
}

/// The switch's address of the part at `offset` of queue `index`, as `SET_VRING_ADDR` names it.
pub(super) fn get_ring_address(base: u64, index: usize, offset: usize) -> u64 {
    base + (index * QUEUE_BYTES + offset).az::<u64>()
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_transmit_queue_never_overwrites_a_frame_that_the_switch_has_not_used() {
        let (queues, mut random) = (Queues::create(2).unwrap(), rand::rngs::StdRng::seed_from_u64(1));
        let (queue, mut pending, mut used, mut refused_count) = (queues.get_transmit_queue(1), VecDeque::new(), 0, 0);
        for round in 0..80_000u32 {
            let max_length = if round / 2000 % 10 == 0 { 65_000 } else { 100 };
            let frame = vec![round.wrapping_as::<u8>(); random.random_range(20..max_length)];
            match queue.write_frames([&frame[..]].into_iter()).0 {
                0 => pending.push_back(frame),
                _ => {
                    let pending_bytes: usize = pending.iter().map(|frame| frame.len() + 2 + CACHE_LINE_SIZE).sum();
                    assert!(
                        pending.len() == usize::from(QUEUE_SIZE)
                            || pending_bytes + 2 * 65_100 > QUEUE_BYTES - DATA_OFFSET
                    );
                    refused_count += 1;
                }
            }
            let used_count = if round % 5000 < 4000 { random.random_range(0..4) / 3 } else { 5 };
            for frame in pending.drain(..used_count.min(pending.len())) {
                let ([start, end], mut payload) = (queue.read_descriptor(used), vec![0; frame.len() - HEADER_LENGTH]);
                queue.bytes.offset(start + LONG_HEADER_LENGTH).unwrap().copy_to(&mut payload);
                assert!(end - start == frame.len() + 2 && payload == frame[HEADER_LENGTH..], "round {round}");
                used = used.wrapping_add(1);
                queue.store_field(USED_OFFSET + INDEX_OFFSET, used);
            }
        }
        assert!(refused_count > 0 && used > 4 * QUEUE_SIZE, "{refused_count} frames were refused, and {used} used");
    }

    #[test]
    fn an_invalid_used_entry_is_refused() {
        // The id, the length, the number of merged buffers, and the used index.
        let read_entry = |[id, length, buffer_count, end]: [u16; 4]| {
            let queues = Queues::create(1).unwrap();
            let queue = queues.get_receive_queue(0);
            queue.store_field(USED_OFFSET + ENTRIES_OFFSET, id);
            queue.store_field(USED_OFFSET + ENTRIES_OFFSET + 4, length);
            queue.store_field(DATA_OFFSET + HEADER_LENGTH, buffer_count);
            queue.read_frame(&mut 0, end, &mut [0; 100]).ok()
        };
        assert_eq!([[0, 100, 1, 1], [0, 101, 1, 1]].map(read_entry), [Some(Some(2..100)), Some(None)]);
        for entry in [[1, 72, 1, 1], [0, 11, 1, 1], [0, 3000, 1, 1], [0, 72, 0, 1], [0, 72, 2, 1], [0, 72, 1, 3000]] {
            assert_eq!(read_entry(entry), None, "{entry:?}");
        }
    }
}
