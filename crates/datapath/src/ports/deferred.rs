//! Bounds the packets that one turn of a port makes from offloaded frames.

use std::collections::VecDeque;

use crate::filter::BATCH_SIZE;
use crate::frame::fragmentation::create_fragments;
use crate::frame::virtio::{self, MAX_FRAME_SEGMENTS, count_segments};

/// In each direction. Any one frame fits.
const MAX_TURN_SEGMENTS: usize = MAX_FRAME_SEGMENTS;

/// The received frames of one direction that did not fit their turn: at most one batch, and the fragments of one
/// frame. They have not been filtered.
pub(super) struct DeferredFrames {
    frames: VecDeque<Vec<u8>>,
    frame_limit: usize,
}

impl DeferredFrames {
    pub fn new() -> Self {
        Self { frames: VecDeque::new(), frame_limit: BATCH_SIZE }
    }

    pub fn get_frame_count(&self) -> usize {
        self.frames.len()
    }

    /// Returns how many frames to receive next. Frames like the last ones then use half a turn, and are not copied.
    pub fn get_frame_limit(&self) -> usize {
        self.frame_limit
    }

    /// Keeps the received `frames` that exceed this turn, and returns the number of the others.
    #[inline]
    pub fn defer_excess(&mut self, frames: &[&[u8]]) -> usize {
        let (frame_count, segment_count) = measure_turn(frames.iter().copied());
        self.frame_limit = match segment_count > frame_count {
            true => (frame_count * MAX_TURN_SEGMENTS / 2 / segment_count).clamp(1, BATCH_SIZE),
            false => BATCH_SIZE,
        };
        self.frames.extend(frames[frame_count..].iter().map(|frame| frame.to_vec()));
        frame_count
    }

    pub fn take_frames(&mut self) -> VecDeque<Vec<u8>> {
        std::mem::take(&mut self.frames)
    }

    /// Removes the frames of one turn, at most `frame_limit`. `read_mtu` returns the limit of a fragment, if known.
    #[inline]
    pub fn take_turn(&mut self, frame_limit: usize, read_mtu: impl FnOnce() -> Option<usize>) -> Vec<Vec<u8>> {
        if self.frames.front().is_some_and(|frame| needs_fragmentation(frame)) {
            self.fragment_first_frame(read_mtu());
        }
        let (frame_count, _) = measure_turn(self.frames.iter().take(frame_limit).map(Vec::as_slice));
        self.frames.drain(..frame_count).collect()
    }

    /// A frame that cannot be fragmented keeps an offload that the filter drops.
    #[cold]
    fn fragment_first_frame(&mut self, mtu: Option<usize>) {
        let Some(fragments) = create_fragments(&self.frames[0], mtu) else {
            self.frames[0][1] = virtio::UDP_FRAGMENTS;
            return;
        };
        self.frames.pop_front();
        fragments.into_iter().rev().for_each(|fragment| self.frames.push_front(fragment));
    }
}

#[inline(always)]
fn needs_fragmentation(frame: &[u8]) -> bool {
    frame.get(1) == Some(&virtio::NEEDS_FRAGMENTATION)
}

/// Returns how many of the first `frames` fit one turn, and their segments. A frame to be fragmented starts a new turn.
#[inline]
fn measure_turn<'a>(frames: impl Iterator<Item = &'a [u8]>) -> (usize, usize) {
    let (mut frame_count, mut segment_count) = (0, 0);
    for frame_segments in frames.take_while(|frame| !needs_fragmentation(frame)).map(count_segments) {
        if segment_count + frame_segments > MAX_TURN_SEGMENTS {
            break;
        }
        (frame_count, segment_count) = (frame_count + 1, segment_count + frame_segments);
    }
    (frame_count, segment_count)
}
