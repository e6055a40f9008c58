//! A real port: the only path between a VM's interface and its uplink.

use std::os::fd::{AsFd, BorrowedFd};

use arrayvec::ArrayVec;
use epochwall_policy::{Direction, Id};
use serde::Serialize;

use super::device::PortDevice;
use super::held::HeldFrames;
use super::{FrameBuffers, NextTurn, Port};
use crate::filter::{BATCH_SIZE, Batch, PortKind};
use crate::mask::iter_bits;
use crate::pipeline::Pipeline;
use crate::verdict::{BatchResult, Verdict};

/// Both sides of one VM's port. No other port may use either.
#[derive(Debug)]
pub struct PortDevices {
    pub guest: PortDevice,
    pub uplink: PortDevice,
}

impl PortDevices {
    pub(crate) fn get_descriptors(&self) -> [BorrowedFd<'_>; 2] {
        [self.guest.descriptor.as_fd(), self.uplink.descriptor.as_fd()]
    }

    /// Returns the receiving and the transmitting device.
    fn get_path(&self, direction: Direction) -> (&PortDevice, &PortDevice) {
        match direction {
            Direction::Ingress => (&self.uplink, &self.guest),
            Direction::Egress => (&self.guest, &self.uplink),
        }
    }
}

/// The frames of one port since it was attached, in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PortCounters {
    pub received: u64,
    pub transmitted: u64,
    /// Lost before the filter: the socket's queue was full, or a virtio header cannot describe the frame's offloads.
    pub receive_errors: u64,
    /// Forwarded by the filter and refused by the device: it was down or full, the frame exceeded its MTU, or it could
    /// not be segmented.
    pub transmit_errors: u64,
    /// Still queued or held when the gate opened.
    pub discarded: u64,
}

pub(crate) struct VmPort {
    vm: Id,
    /// Taken when the port is detached.
    pub devices: Option<PortDevices>,
    counters: PortCounters,
    held: HeldFrames<Direction>,
    /// From the last batch.
    frame_limit: usize,
}

impl VmPort {
    pub fn new(vm: Id, devices: PortDevices) -> Self {
        Self {
            vm,
            devices: Some(devices),
            counters: PortCounters::default(),
            held: HeldFrames::new(),
            frame_limit: BATCH_SIZE,
        }
    }

    pub fn read_counters(&mut self) -> PortCounters {
        if let Some(PortDevices { guest, uplink }) = &self.devices {
            self.counters.receive_errors += guest.take_overflow_count() + uplink.take_overflow_count();
        }
        self.counters
    }

    /// Discards every frame that has arrived and not been transmitted.
    pub fn discard_frames(&mut self) {
        self.counters.discarded += std::mem::replace(&mut self.held, HeldFrames::new()).get_frame_count() as u64;
        if let Some(PortDevices { guest, uplink }) = &self.devices {
            self.counters.discarded += (guest.discard_frames() + uplink.discard_frames()) as u64;
        }
    }
}

impl Port for VmPort {
    fn run_turn(&mut self, pipeline: &mut Pipeline, buffers: &mut FrameBuffers) -> NextTurn {
        let Self { vm, devices: Some(devices), counters, held, frame_limit } = self else { return NextTurn::Never };
        let mut forward_frames = |pipeline: &mut Pipeline, direction, frames: &[&[u8]], can_hold| -> BatchResult {
            let result = pipeline.process_batch(
                vm.as_str(),
                &Batch { direction, frames, port_kind: PortKind::Real, nic: None, can_hold },
            );
            let forwarded: ArrayVec<_, BATCH_SIZE> = iter_bits(result.forwarded).map(|index| frames[index]).collect();
            let refused_count = devices.get_path(direction).1.transmit_frames(&forwarded);
            counters.transmitted += (forwarded.len() - refused_count) as u64;
            counters.transmit_errors += refused_count as u64;
            result
        };
        let (mut may_have_frames, mut has_first_fragment, mut received_count) = (false, false, 0);
        for direction in Direction::ALL {
            let (device, _) = devices.get_path(direction);
            let Some(frames) = device.receive_frames(buffers, *frame_limit, &mut counters.receive_errors) else {
                continue;
            };
            pipeline.update_time();
            may_have_frames = true;
            received_count += frames.len() as u64;
            let result = forward_frames(pipeline, direction, &frames, held.has_capacity());
            *frame_limit = result.frame_limit;
            has_first_fragment |= result.has_first_fragment;
            for (frame, _) in frames.iter().zip(result.verdicts).filter(|(_, verdict)| *verdict == Verdict::Hold) {
                held.hold_frame(direction, frame, pipeline.now);
            }
        }
        held.resubmit_frames(has_first_fragment, pipeline.now, |&direction, frame, can_hold| {
            forward_frames(pipeline, direction, &[frame], can_hold).verdicts[0]
        });
        counters.received += received_count;
        if may_have_frames { NextTurn::Immediately } else { held.get_next_turn() }
    }
}
