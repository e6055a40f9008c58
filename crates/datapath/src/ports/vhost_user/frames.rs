//! Copies frames between virtio-net's queues and a worker's buffers. The filter reads only the copy, so a guest cannot
//! change a frame after its verdict.

use arrayvec::ArrayVec;
use az::Az;
use vm_memory::{VolatileMemory, VolatileSlice};

use super::features::{self, Features};
use super::ring::{MAX_FRAME_DESCRIPTORS, Ring};
use crate::filter::BATCH_SIZE;
use crate::frame::virtio::{HEADER_LENGTH, NEEDS_CHECKSUM};
use crate::ports::FRAME_CAPACITY;

/// The header of a TAP, and then the number of merged buffers.
pub(super) const LONG_HEADER_LENGTH: usize = HEADER_LENGTH + 2;
pub(super) const CACHE_LINE_SIZE: usize = 64;

fn get_header_length(features: Features) -> usize {
    if features.has_any(features::VERSION_1 | features::MERGED_BUFFERS) { LONG_HEADER_LENGTH } else { HEADER_LENGTH }
}

/// Takes `count` entries, at most one batch, from the driver's transmit queue. Each frame gets a 10-byte header. An
/// invalid chain is returned to the driver too, and added to `error_count`.
#[inline]
pub(super) fn read_frames<'a>(
    ring: &mut Ring<'_>,
    features: Features,
    count: usize,
    mut buffers: &'a mut [u8],
    error_count: &mut u64,
) -> ArrayVec<&'a [u8], BATCH_SIZE> {
    let (header_length, mut frames) = (get_header_length(features), ArrayVec::new());
    for (offset, entry) in ring.read_entries(count, false).iter().enumerate() {
        let output = &mut buffers[..FRAME_CAPACITY];
        let length = match entry.buffer {
            Some(buffer) => output.get_mut(..buffer.len()).map(|output| buffer.copy_to(output)),
            None => read_chain(ring, entry.head, output),
        };
        ring.write_used(offset, entry.head, 0);
        let Some(length) = length.filter(|&length| length >= header_length) else {
            *error_count += 1;
            continue;
        };
        let (buffer, remainder) = std::mem::take(&mut buffers).split_at_mut(length.next_multiple_of(CACHE_LINE_SIZE));
        buffers = remainder;
        let mut header = [0; HEADER_LENGTH];
        // Without offloads, a driver need not initialize the header. The other flags are not a driver's to set.
        if features.has_any(features::DEVICE_CHECKSUM) {
            header.copy_from_slice(&buffer[..HEADER_LENGTH]);
            header[0] &= NEEDS_CHECKSUM;
        }
        let frame = &mut buffer[header_length - HEADER_LENGTH..length];
        frame[..HEADER_LENGTH].copy_from_slice(&header);
        frames.push(&*frame);
    }
    ring.publish_used(count);
    frames
}

/// Copies a chain to `output`, and returns its length.
#[inline(never)]
fn read_chain(ring: &Ring<'_>, head: u16, output: &mut [u8]) -> Option<usize> {
    let mut length = 0;
    ring.walk_chain(head, false, &mut { MAX_FRAME_DESCRIPTORS }, |address, part_length| {
        ring.memory.read_bytes(address, output.get_mut(length..length + part_length)?)?;
        length += part_length;
        Some(())
    })?;
    Some(length)
}

/// Returns every entry of the driver's transmit queue unread, and their number.
pub(super) fn discard_frames(ring: &mut Ring<'_>) -> usize {
    let count = ring.count_available();
    (0..count).for_each(|offset| ring.write_used(offset, ring.read_head(offset), 0));
    ring.publish_used(count);
    count
}

/// Writes frames with 10-byte headers to the driver's receive queue. Returns the number that found no valid buffers.
#[inline]
pub(super) fn write_frames(ring: &mut Ring<'_>, features: Features, frames: &[&[u8]]) -> usize {
    ring.set_kicks_enabled(false);
    let (available_count, mut used_count, mut refused_count) = (ring.count_available(), 0, 0);
    let entries = ring.read_entries(available_count.min(frames.len()), true);
    ring.prefault_buffers(&entries);
    if !ring.memory.is_logging && get_header_length(features) == LONG_HEADER_LENGTH {
        for (entry, frame) in entries.iter().zip(frames) {
            let Some(length) = entry.buffer.and_then(|buffer| write_to_buffer(buffer, features, frame)) else { break };
            ring.write_used(used_count, entry.head, length);
            used_count += 1;
        }
    }
    for frame in &frames[used_count..] {
        match write_frame(ring, features, frame, used_count..available_count) {
            Some(entry_count) => used_count += entry_count,
            None => refused_count += 1,
        }
    }
    ring.publish_used(used_count);
    refused_count
}

/// Returns the driver's header for `frame` in one entry, and the rest of `frame`.
#[inline(always)]
fn convert_header(features: Features, frame: &[u8]) -> Option<([u8; LONG_HEADER_LENGTH], &[u8])> {
    let (short_header, payload) = frame.split_first_chunk::<HEADER_LENGTH>()?;
    let mut header = [0; LONG_HEADER_LENGTH];
    if features.has_any(features::DRIVER_CHECKSUM) {
        header[..HEADER_LENGTH].copy_from_slice(short_header);
    }
    header[HEADER_LENGTH] = 1;
    Some((header, payload))
}

/// The common case of [`write_frame`], with a long header and without the dirty-page log. Returns the written length,
/// or `None` if `buffer` is too short.
#[inline(always)]
fn write_to_buffer(buffer: VolatileSlice<'_>, features: Features, frame: &[u8]) -> Option<usize> {
    let (header, payload) = convert_header(features, frame)?;
    buffer.subslice(LONG_HEADER_LENGTH, payload.len()).ok()?.copy_from(payload);
    buffer.get_ref::<[u32; 3]>(0).ok()?.store(bytemuck::cast(header));
    Some(LONG_HEADER_LENGTH + payload.len())
}

/// Uses the first of the available entries at `offsets`, or several with merged buffers. Returns their number.
#[inline(never)]
fn write_frame(ring: &Ring<'_>, features: Features, frame: &[u8], offsets: std::ops::Range<usize>) -> Option<usize> {
    let (header, mut payload) = convert_header(features, frame)?;
    let mut header = &header[..get_header_length(features)];
    let (mut descriptor_budget, mut count_address) = (MAX_FRAME_DESCRIPTORS, None);
    for (entry_count, offset) in (1..).zip(offsets) {
        let (head, mut written_length) = (ring.read_head(offset), 0);
        ring.walk_chain(head, true, &mut descriptor_budget, |mut address, mut length| {
            if header.len() > 1 && length >= header.len() {
                count_address = address.checked_add(header.len() as u64 - 2);
            }
            for source in [&mut header, &mut payload] {
                let part = source.split_off(..length.min(source.len()))?;
                ring.memory.write_bytes(address, part)?;
                address = address.wrapping_add(part.len() as u64);
                length -= part.len();
                written_length += part.len();
            }
            Some(())
        })?;
        ring.write_used(offset, head, written_length);
        if header.is_empty() && payload.is_empty() {
            if entry_count > 1 {
                ring.memory.write_bytes(count_address?, &entry_count.az::<u16>().to_le_bytes())?;
            }
            return Some(entry_count);
        }
        if !features.has_any(features::MERGED_BUFFERS) {
            break;
        }
    }
    None
}
