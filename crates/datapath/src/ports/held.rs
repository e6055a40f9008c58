//! A port's buffer for fragments that arrived before their first fragment.

use std::collections::VecDeque;
use std::time::Duration;

use super::NextPoll;
use crate::verdict::Verdict;

const MAX_FRAMES: usize = 128;
const MAX_BYTES: usize = 256 * 1024;
const TIMEOUT: Duration = Duration::from_secs(1);

struct HeldFrame<C> {
    context: C,
    frame: Vec<u8>,
    deadline: Duration,
}

/// Held frames pass through the whole pipeline again, so they are judged under the rules and lease of that moment.
/// `C` is what the port needs to submit and transmit a frame.
pub(super) struct HeldFrames<C> {
    /// Oldest first.
    frames: VecDeque<HeldFrame<C>>,
    byte_count: usize,
}

impl<C> HeldFrames<C> {
    pub fn new() -> Self {
        Self { frames: VecDeque::new(), byte_count: 0 }
    }

    /// Checked once per batch, so the buffer exceeds its limits by at most one batch.
    pub fn has_capacity(&self) -> bool {
        self.frames.len() < MAX_FRAMES && self.byte_count < MAX_BYTES
    }

    pub fn get_frame_count(&self) -> usize {
        self.frames.len()
    }

    pub fn hold_frame(&mut self, context: C, frame: &[u8], now: Duration) {
        self.byte_count += frame.len();
        self.frames.push_back(HeldFrame { context, frame: frame.to_vec(), deadline: now + TIMEOUT });
    }

    /// Calls `submit(context, frame, can_hold)` for the frames that have timed out or, after a first fragment, for all.
    pub fn resubmit_frames(
        &mut self,
        has_first_fragment: bool,
        now: Duration,
        mut submit: impl FnMut(&C, &[u8], bool) -> Verdict,
    ) {
        if !has_first_fragment && self.frames.front().is_none_or(|held| held.deadline > now) {
            return;
        }
        self.frames.retain(|held| {
            let can_hold = held.deadline > now;
            let is_held =
                (can_hold && !has_first_fragment) || submit(&held.context, &held.frame, can_hold) == Verdict::Hold;
            self.byte_count -= if is_held { 0 } else { held.frame.len() };
            is_held
        });
    }

    /// Returns the frames with their contexts, oldest first.
    pub fn iter_frames(&self) -> impl Iterator<Item = (&C, &[u8])> {
        self.frames.iter().map(|held| (&held.context, held.frame.as_slice()))
    }

    pub fn get_next_turn(&self) -> NextPoll {
        self.frames.front().map_or(NextPoll::Never, |held| NextPoll::At(held.deadline))
    }
}
