//! Passes a port from a predecessor's worker to a successor's between two turns, through memory that both map.
//!
//! The predecessor buffers the port's frames until the successor's worker is running and requests the port. No message
//! and no wake-up therefore lies between the last turn of one and the first turn of the other.
#![allow(unsafe_code)]

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::NextPoll;
use super::backlog::FileMapping;

/// The predecessor is in a turn.
const IS_LOCKED: usize = 1;
/// The predecessor starts no further turn. It is never cleared.
const IS_REQUESTED: usize = 2;
/// A successor polls for this long for the end of a turn. It then sleeps, for at most `MAX_RETRY_DELAY` at a time.
const SPIN_DURATION: Duration = Duration::from_micros(200);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(10);

#[repr(C, align(64))]
struct SharedState {
    flags: AtomicUsize,
    /// The ends of the port's backlogs after the predecessor's last complete turn.
    backlog_ends: [AtomicUsize; 2],
}

/// One port's [`SharedState`].
#[derive(Clone, Debug)]
pub(crate) struct PortLock {
    mapping: Arc<FileMapping>,
    offset: usize,
}

impl PortLock {
    pub const BYTE_COUNT: usize = size_of::<SharedState>();

    /// # Safety
    /// `mapping` must have [`Self::BYTE_COUNT`] bytes at `offset`, a multiple of that, which only locks access. They are
    /// all zeros for a new lock.
    pub(super) unsafe fn new(mapping: Arc<FileMapping>, offset: usize) -> Self {
        Self { mapping, offset }
    }

    fn get_state(&self) -> &SharedState {
        // SAFETY: `new` requires a valid and aligned state, which consists of atomics only.
        unsafe { &*self.mapping.get_pointer().add(self.offset).cast::<SharedState>() }
    }

    /// Starts a turn of the predecessor. Returns false once the successor has requested the port.
    pub fn start_turn(&self) -> bool {
        self.get_state().flags.compare_exchange(0, IS_LOCKED, Ordering::Acquire, Ordering::Relaxed).is_ok()
    }

    pub fn finish_turn(&self, backlog_ends: [usize; 2]) {
        let state = self.get_state();
        state.backlog_ends.iter().zip(backlog_ends).for_each(|(shared, end)| shared.store(end, Ordering::Release));
        state.flags.fetch_and(!IS_LOCKED, Ordering::Release);
    }

    pub fn is_requested(&self) -> bool {
        self.get_state().flags.load(Ordering::Relaxed) & IS_REQUESTED != 0
    }

    pub fn get_backlog_ends(&self) -> [usize; 2] {
        self.get_state().backlog_ends.each_ref().map(|end| end.load(Ordering::Acquire))
    }
}

/// A successor's side of a [`PortLock`]. It changes nothing before [`Self::acquire_port`].
#[derive(Debug)]
pub struct PortClaim {
    pub(crate) lock: PortLock,
    /// A stream whose other end the predecessor keeps open while its workers have the port.
    channel: Arc<OwnedFd>,
    request_time: Option<Duration>,
}

impl PortClaim {
    pub(crate) fn new(lock: PortLock, channel: Arc<OwnedFd>) -> Self {
        Self { lock, channel, request_time: None }
    }

    /// Returns the ends of the backlogs once the predecessor has left the port for good, or else when to call again.
    pub(super) fn acquire_port(&mut self, now: Duration) -> Result<[usize; 2], NextPoll> {
        let is_locked = self.lock.get_state().flags.fetch_or(IS_REQUESTED, Ordering::Acquire) & IS_LOCKED != 0;
        if !is_locked || self.is_channel_closed() {
            return Ok(self.lock.get_backlog_ends());
        }
        let elapsed = now.saturating_sub(*self.request_time.get_or_insert(now));
        if elapsed >= SPIN_DURATION {
            return Err(NextPoll::At(now + (elapsed / 4).min(MAX_RETRY_DELAY)));
        }
        // Both workers may be pinned to one CPU.
        std::thread::yield_now();
        Err(NextPoll::Immediately)
    }

    fn is_channel_closed(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.channel, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok() && descriptors[0].revents().contains(PollFlags::HUP)
    }
}
