//! Frames that a port received during a takeover and has not filtered, in memory that both processes can map.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use az::Az;
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

use super::device::PortDevice;
use super::port_lock::PortLock;
use super::{FRAME_CAPACITY, FrameBuffers};
use crate::filter::BATCH_SIZE;
use crate::memory::release_mappings;

/// For each direction of a port: 10 ms of 2M frames/s of 1,500 bytes. Only written pages use memory.
const CAPACITY_BYTES: usize = 32 << 20;
/// A turn stops receiving after this many bytes.
const MAX_TURN_BYTES: usize = 256 << 10;
/// Each frame follows its length.
const LENGTH_BYTES: usize = size_of::<u32>();
/// Drivers add receive buffers of at least this size.
const RECEIVE_BUFFER_BYTES: usize = 1526;

/// Indexed by [`epochwall_policy::Direction`].
pub type PortBacklogs = [Option<Backlog>; 2];

/// A queue that never reuses its space, so it ends even if frames keep arriving.
#[derive(Debug)]
pub struct Backlog {
    mapping: Arc<FileMapping>,
    /// The start of this backlog's [`CAPACITY_BYTES`] in `mapping`.
    offset: usize,
    frame_bytes: Range<usize>,
}

/// A whole backlog file. One mapping for all ports keeps system calls out of their first turns. It is taken only by `drop`.
#[derive(Debug)]
pub(super) struct FileMapping(Option<MmapRaw>);

impl FileMapping {
    pub fn get_pointer(&self) -> *mut u8 {
        self.0.as_ref().expect("the mapping has not been dropped").as_mut_ptr()
    }
}

impl Drop for FileMapping {
    fn drop(&mut self) {
        release_mappings(self.0.take());
    }
}

/// A memfd with two backlogs for each of `port_count` ports, and then their locks.
pub(crate) fn create_backlog_file(port_count: usize) -> io::Result<File> {
    let file = File::from(memfd_create("epochwall-backlogs", MemfdFlags::CLOEXEC)?);
    file.set_len(compute_file_length(port_count))?;
    Ok(file)
}

fn compute_file_length(port_count: usize) -> u64 {
    (port_count * (2 * CAPACITY_BYTES + PortLock::BYTE_COUNT)) as u64
}

/// Returns each port's backlogs, without frames, and the lock that says which process may use them.
pub(crate) fn map_backlog_file(file: &File, port_count: usize) -> io::Result<Vec<([Backlog; 2], PortLock)>> {
    let length = file.metadata()?.len();
    if length != compute_file_length(port_count) {
        return Err(io::Error::other(format!("a backlog file of {length} bytes is not for {port_count} ports")));
    }
    let mapping = Arc::new(FileMapping(Some(MmapRaw::map_raw(file)?)));
    let create_backlog =
        |index: usize| Backlog { mapping: mapping.clone(), offset: index * CAPACITY_BYTES, frame_bytes: 0..0 };
    let create_port_parts = |index: usize| {
        let lock_offset = 2 * port_count * CAPACITY_BYTES + index * PortLock::BYTE_COUNT;
        // SAFETY: the file has a lock at this offset, which is a multiple of its size.
        ([2 * index, 2 * index + 1].map(create_backlog), unsafe { PortLock::new(mapping.clone(), lock_offset) })
    };
    Ok((0..port_count).map(create_port_parts).collect())
}

impl Backlog {
    /// Returns the backlog's space, and the part of it that has frames.
    fn get_space(&mut self) -> (&mut [u8], &mut Range<usize>) {
        // SAFETY: the file keeps its size, and each backlog in it is accessed only by the one process that has its port.
        let bytes =
            unsafe { std::slice::from_raw_parts_mut(self.mapping.get_pointer().add(self.offset), CAPACITY_BYTES) };
        (bytes, &mut self.frame_bytes)
    }

    pub(super) fn get_end(&self) -> usize {
        self.frame_bytes.end
    }

    /// Continues the backlog of another process, which has written up to `end` and removed nothing.
    pub(super) fn adopt_frames(&mut self, end: usize) {
        self.frame_bytes = 0..end;
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.frame_bytes.len()
    }

    /// Returns false if `frame` does not fit.
    pub(super) fn push_frame(&mut self, frame: &[u8]) -> bool {
        let (bytes, Range { end, .. }) = self.get_space();
        let space = bytes.get_mut(*end..*end + LENGTH_BYTES + frame.len());
        let Some((length, content)) = space.and_then(<[u8]>::split_first_chunk_mut) else { return false };
        *length = frame.len().az::<u32>().to_ne_bytes();
        content.copy_from_slice(frame);
        *end += LENGTH_BYTES + frame.len();
        true
    }

    /// Appends the frames that `input` has queued, as far as they are sure to fit. Returns whether it had any.
    pub(super) fn receive_frames(
        &mut self,
        input: &mut PortDevice,
        buffers: &mut FrameBuffers,
        now: Duration,
        error_count: &mut u64,
    ) -> bool {
        let (start, mut has_frames) = (self.frame_bytes.end, false);
        // A batch of invalid frames adds no bytes.
        for _ in 0..BATCH_SIZE {
            let end = self.frame_bytes.end;
            let frame_limit = ((CAPACITY_BYTES - end) / (LENGTH_BYTES + FRAME_CAPACITY)).min(BATCH_SIZE);
            if frame_limit == 0 || end - start >= MAX_TURN_BYTES {
                break;
            }
            let Some(frames) = input.receive_frames(buffers, frame_limit, now, error_count) else { break };
            *error_count += frames.iter().filter(|frame| !self.push_frame(frame)).count() as u64;
            has_frames = true;
        }
        has_frames
    }

    /// Removes the oldest frames: at most `frame_limit`, and no more than fit `buffer_count` receive buffers.
    pub(super) fn take_frames(&mut self, frame_limit: usize, mut buffer_count: usize) -> ArrayVec<&[u8], BATCH_SIZE> {
        let (bytes, range) = self.get_space();
        let bytes = &*bytes;
        let take_frame = || {
            let (length, content) = bytes.get(range.clone())?.split_first_chunk()?;
            let frame = content.get(..u32::from_ne_bytes(*length) as usize)?;
            buffer_count = buffer_count.checked_sub(frame.len().div_ceil(RECEIVE_BUFFER_BYTES))?;
            range.start += LENGTH_BYTES + frame.len();
            Some(frame)
        };
        std::iter::from_fn(take_frame).take(frame_limit).collect()
    }

    /// Removes every frame, and passes it to `consume`.
    pub(super) fn drain_frames(&mut self, mut consume: impl FnMut(&[u8])) {
        while let frames @ [_, ..] = self.take_frames(BATCH_SIZE, usize::MAX).as_slice() {
            frames.iter().for_each(|frame| consume(frame));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_leave_in_order_and_only_as_far_as_the_receiver_has_buffers() {
        let file = create_backlog_file(1).unwrap();
        let (mut backlogs, _) = map_backlog_file(&file, 1).unwrap().remove(0);
        let frames = [100, 3 * RECEIVE_BUFFER_BYTES, 60, 61].map(|length| vec![length.to_le_bytes()[0]; length]);
        assert!(frames.iter().all(|frame| backlogs[1].push_frame(frame)));
        assert_eq!(backlogs[0].get_byte_count(), 0);
        let ([_, mut backlog], _) = map_backlog_file(&file, 1).unwrap().remove(0);
        backlog.adopt_frames(backlogs[1].get_end());
        assert_eq!(backlog.take_frames(BATCH_SIZE, 3)[..], frames[..1]);
        assert_eq!(backlog.take_frames(2, 100)[..], frames[1..3]);
        assert!(backlog.take_frames(BATCH_SIZE, 0).is_empty());
        assert_eq!(backlog.take_frames(BATCH_SIZE, 1)[..], frames[3..]);
        assert!(!backlog.push_frame(&vec![0; CAPACITY_BYTES - 1000]));
        assert_eq!(backlog.get_byte_count(), 0);
    }
}
