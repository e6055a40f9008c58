//! Frames that a port received during a takeover and has not filtered, in memory that both processes can map.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;
use az::Az;
use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::device::PortDevice;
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
    /// Taken only by `drop`.
    mapping: Option<MmapMut>,
    position: BacklogPosition,
}

/// Where the frames of a [`Backlog`] are in its file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BacklogPosition {
    index: usize,
    frame_bytes: Range<usize>,
}

impl Backlog {
    /// Returns `count` empty backlogs, and the file that holds them.
    pub(crate) fn create_file(count: usize) -> io::Result<(File, Vec<Self>)> {
        let file = File::from(memfd_create("epochwall-backlogs", MemfdFlags::CLOEXEC)?);
        file.set_len((count * CAPACITY_BYTES) as u64)?;
        let backlogs = (0..count).map(|index| Self::map_file(&file, BacklogPosition { index, frame_bytes: 0..0 }));
        let backlogs = backlogs.collect::<io::Result<_>>()?;
        Ok((file, backlogs))
    }

    /// Continues a backlog of another process. Only one of the two may give it to a port afterwards.
    pub fn map_file(file: &File, position: BacklogPosition) -> io::Result<Self> {
        let offset = (position.index * CAPACITY_BYTES) as u64;
        // SAFETY: the file keeps its size, and each part of it is accessed only by the one port that has its backlog.
        let mapping = unsafe { MmapOptions::new().offset(offset).len(CAPACITY_BYTES).map_mut(file)? };
        Ok(Self { mapping: Some(mapping), position })
    }

    /// Returns `None` if there are no frames.
    pub fn get_position(&self) -> Option<BacklogPosition> {
        (self.get_byte_count() > 0).then(|| self.position.clone())
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.position.frame_bytes.len()
    }

    /// Returns false if `frame` does not fit.
    pub(super) fn push_frame(&mut self, frame: &[u8]) -> bool {
        let end = &mut self.position.frame_bytes.end;
        let space = self.mapping.as_mut().and_then(|bytes| bytes.get_mut(*end..*end + LENGTH_BYTES + frame.len()));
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
        let (start, mut has_frames) = (self.position.frame_bytes.end, false);
        // A batch of invalid frames adds no bytes.
        for _ in 0..BATCH_SIZE {
            let end = self.position.frame_bytes.end;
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
        let (bytes, range) = (self.mapping.as_deref().unwrap_or_default(), &mut self.position.frame_bytes);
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

impl Drop for Backlog {
    fn drop(&mut self) {
        release_mappings(self.mapping.take());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_leave_in_order_and_only_as_far_as_the_receiver_has_buffers() {
        let (file, mut backlogs) = Backlog::create_file(2).unwrap();
        let frames = [100, 3 * RECEIVE_BUFFER_BYTES, 60, 61].map(|length| vec![length.to_le_bytes()[0]; length]);
        assert!(frames.iter().all(|frame| backlogs[1].push_frame(frame)));
        assert!(backlogs[0].get_position().is_none());
        let mut backlog = Backlog::map_file(&file, backlogs[1].get_position().unwrap()).unwrap();
        assert_eq!(backlog.take_frames(BATCH_SIZE, 3)[..], frames[..1]);
        assert_eq!(backlog.take_frames(2, 100)[..], frames[1..3]);
        assert!(backlog.take_frames(BATCH_SIZE, 0).is_empty());
        assert_eq!(backlog.take_frames(BATCH_SIZE, 1)[..], frames[3..]);
        assert!(!backlog.push_frame(&vec![0; CAPACITY_BYTES - 1000]));
        assert!(backlog.get_position().is_none());
    }
}
