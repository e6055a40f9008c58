//! The sources and destinations of frames.

pub(crate) mod backlog;
mod deferred;
pub(crate) mod device;
mod held;
pub(crate) mod isolation;
pub(crate) mod kernel_device;
pub(crate) mod offloads;
pub(crate) mod port_id;
#[cfg(feature = "test-tools")]
pub(crate) mod probe;
pub(crate) mod replay;
#[cfg(feature = "test-tools")]
pub(crate) mod stream;
#[cfg(feature = "test-tools")]
pub(crate) mod synthetic;
mod tap_receiver;
pub(crate) mod vhost_user;
pub(crate) mod vm_port;

use std::time::Duration;

use crate::filter::BATCH_SIZE;
use crate::memory::MappedArray;
use crate::pipeline::Pipeline;

/// Holds the largest IP packet with its Ethernet and virtio headers. It is no multiple of the page size, so the
/// headers of a batch fall into different cache sets.
pub(crate) const FRAME_CAPACITY: usize = (1 << 16) + 192;

/// A worker's receive buffers: [`BATCH_SIZE`] times [`FRAME_CAPACITY`] bytes.
pub(crate) type FrameBuffers = MappedArray<u8>;

pub(crate) fn create_frame_buffers() -> FrameBuffers {
    MappedArray::new(BATCH_SIZE * FRAME_CAPACITY)
}

/// When a port needs its next turn, besides when one of its descriptors becomes readable. Earlier is less.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NextPoll {
    Immediately,
    At(Duration),
    Never,
}

/// The unit of scheduling: the busy ports of a worker get equal shares of its time.
pub(crate) trait Port: Send {
    /// Receives, filters and transmits at most one batch in each direction. It never blocks.
    fn poll_port(&mut self, pipeline: &mut Pipeline, buffers: &mut FrameBuffers) -> NextPoll;

    /// Precedes the first turn after one of the port's descriptors has become readable.
    fn note_event(&mut self) {}
}
