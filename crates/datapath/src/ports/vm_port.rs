//! A real port: the only path between a VM's interface and its uplink.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use epochwall_policy::{Direction, Id};
use serde::Serialize;

use super::backlog::{Backlog, PortBacklogs};
use super::deferred::DeferredFrames;
use super::device::PortDevice;
use super::held::HeldFrames;
use super::port_id::PortId;
use super::{FRAME_CAPACITY, FrameBuffers, NextPoll, Port};
use crate::FlowCache;
use crate::clock::read_clock;
use crate::filter::{BATCH_SIZE, Batch, PortKind};
use crate::flow_cache::maintenance::CacheMaintenance;
use crate::mask::iter_bits;
use crate::pipeline::Pipeline;
use crate::verdict::{BatchResult, Verdict};

/// For this long after a takeover, a backlog waits for the buffers of a vhost-user receiver.
const PACING_PERIOD: Duration = Duration::from_millis(200);
/// For this long after a frame that exceeded the receive buffers, the port's status reports it.
const OVERSIZE_REPORT_PERIOD: Duration = Duration::from_secs(60);

/// Both sides of one VM's port. No other port may use either.
#[derive(Debug)]
pub struct PortDevices {
    pub guest: PortDevice,
    pub uplink: PortDevice,
}

impl PortDevices {
    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut PortDevice> {
        [&mut self.guest, &mut self.uplink].into_iter()
    }

    /// Returns the receiving and the transmitting device.
    fn get_path(&mut self, direction: Direction) -> (&mut PortDevice, &PortDevice) {
        match direction {
            Direction::Ingress => (&mut self.uplink, &self.guest),
            Direction::Egress => (&mut self.guest, &self.uplink),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct PortStatus {
    pub counters: PortCounters,
    /// The path of each vhost-user socket without a peer, with the reason.
    pub disconnections: Vec<String>,
    /// Whether the guest's vhost-user front end, if one is connected, has started its transmit queue.
    pub is_guest_queue_started: Option<bool>,
    /// Of the guest's side and the uplink, if both are interfaces.
    pub mtus: Option<[usize; 2]>,
    /// Whether a frame has recently exceeded 64 KiB, as those of BIG TCP do.
    pub has_oversized_frames: bool,
    /// If the port has a flow cache, those of its received and transmitted frames that the kernel has forwarded.
    pub cache_hit_count: Option<u64>,
}

/// The frames of one port since it was attached, in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PortCounters {
    pub received: u64,
    pub transmitted: u64,
    /// Lost before the filter: the socket's queue was full, a virtio header cannot describe the frame's offloads, or
    /// its descriptors were invalid.
    pub receive_errors: u64,
    /// Forwarded by the filter and refused by the device: it was down, disconnected or full, the frame exceeded
    /// its MTU, or it could not be segmented.
    pub transmit_errors: u64,
    /// Still queued or held when the gate opened.
    pub discarded: u64,
}

pub(crate) struct VmPort {
    id: PortId,
    /// Taken when the port is detached.
    pub devices: Option<PortDevices>,
    counters: PortCounters,
    held: HeldFrames<Direction>,
    /// Indexed by [`Direction`].
    deferred: [DeferredFrames; 2],
    /// Newer than the deferred frames, and older than those in the devices' queues.
    pub backlogs: PortBacklogs,
    pacing_deadline: Duration,
    oversized_frame_time: Option<Duration>,
    is_receiving: bool,
    /// Whether frames only go to `backlogs`, and a front end's requests wait.
    is_buffering: bool,
    /// From the last batch.
    frame_limit: usize,
    has_event: bool,
    flow_cache: Option<CacheMaintenance>,
}

impl VmPort {
    pub fn new(id: PortId, mut devices: PortDevices, backlogs: PortBacklogs) -> Self {
        devices.iter_mut().for_each(|device| device.restore_position());
        Self {
            id,
            devices: Some(devices),
            counters: PortCounters::default(),
            held: HeldFrames::new(),
            deferred: Direction::ALL.map(|_| DeferredFrames::new()),
            backlogs,
            pacing_deadline: read_clock() + PACING_PERIOD,
            oversized_frame_time: None,
            is_receiving: true,
            is_buffering: false,
            frame_limit: BATCH_SIZE,
            has_event: false,
            flow_cache: None,
        }
    }

    pub fn set_flow_cache(&mut self, cache: Option<Arc<FlowCache>>) {
        let hit_count = self.count_cache_hits().unwrap_or(0);
        self.counters.received += hit_count;
        self.counters.transmitted += hit_count;
        self.flow_cache = cache.map(CacheMaintenance::new);
    }

    /// Makes the devices receive only the misses of an active flow cache, or else every frame.
    pub fn select_frames(&mut self, is_misses: bool) -> io::Result<()> {
        self.devices.iter_mut().flat_map(PortDevices::iter_mut).try_for_each(|device| match device {
            PortDevice::Kernel(device) => device.select_frames(is_misses),
            _ => Err(io::Error::other("a vhost-user device has no flow cache")),
        })
    }

    fn count_cache_hits(&self) -> Option<u64> {
        self.flow_cache.as_ref().map(|maintenance| maintenance.cache.count_hits().iter().sum())
    }

    pub fn read_status(&mut self) -> PortStatus {
        let mut disconnections = Vec::new();
        for device in self.devices.iter_mut().flat_map(PortDevices::iter_mut) {
            self.counters.receive_errors += device.take_overflow_count();
            disconnections.extend(device.describe_disconnection());
        }
        let (mut counters, cache_hit_count) = (self.counters, self.count_cache_hits());
        counters.received += cache_hit_count.unwrap_or(0);
        counters.transmitted += cache_hit_count.unwrap_or(0);
        PortStatus {
            counters,
            cache_hit_count,
            disconnections,
            is_guest_queue_started: self.devices.as_ref().and_then(|devices| devices.guest.is_queue_started()),
            mtus: self.devices.as_ref().and_then(|devices| devices.guest.read_both_mtus(&devices.uplink)),
            has_oversized_frames: self
                .oversized_frame_time
                .is_some_and(|time| read_clock() < time + OVERSIZE_REPORT_PERIOD),
        }
    }

    /// Stops filtering. The held and the unfiltered frames, and all later ones, go to `backlogs`.
    pub fn start_buffering(&mut self, backlogs: [Backlog; 2]) {
        self.is_buffering = true;
        let held = std::mem::replace(&mut self.held, HeldFrames::new());
        for (index, mut next) in backlogs.into_iter().enumerate() {
            let (current, deferred) = (&mut self.backlogs[index], &mut self.deferred[index]);
            let mut push_frame = |frame: &[u8]| self.counters.receive_errors += u64::from(!next.push_frame(frame));
            let held_frames = held.iter_frames().filter(|(direction, _)| **direction as usize == index);
            held_frames.for_each(|(_, frame)| push_frame(frame));
            deferred.take_frames().iter().for_each(|frame| push_frame(frame));
            current.iter_mut().for_each(|current| current.drain_frames(&mut push_frame));
            *current = Some(next);
        }
    }

    /// Leaves further frames in the devices' queues, unless the port is buffering. Returns whether received frames still
    /// wait for their turn.
    pub fn stop_receiving(&mut self) -> bool {
        self.is_receiving = false;
        let has_deferred_frames = self.deferred.iter().any(|deferred| deferred.get_frame_count() > 0);
        !self.is_buffering && (has_deferred_frames || count_backlog_bytes(&self.backlogs) > 0)
    }

    #[cold]
    fn buffer_frames(&mut self, now: Duration, buffers: &mut FrameBuffers) -> NextPoll {
        let Self { devices: Some(devices), backlogs, counters, .. } = self else { return NextPoll::Never };
        let mut may_have_frames = false;
        for direction in Direction::ALL {
            if let Some(backlog) = &mut backlogs[direction as usize] {
                let input = devices.get_path(direction).0;
                may_have_frames |= backlog.receive_frames(input, buffers, now, &mut counters.receive_errors);
            }
        }
        if may_have_frames {
            return NextPoll::Immediately;
        }
        devices.iter_mut().map(|device| device.prepare_to_sleep(now)).fold(NextPoll::Never, NextPoll::min)
    }

    /// Discards every frame that has arrived and not been transmitted.
    pub fn discard_frames(&mut self) {
        self.counters.discarded += std::mem::replace(&mut self.held, HeldFrames::new()).get_frame_count() as u64;
        for deferred in &mut self.deferred {
            self.counters.discarded += std::mem::replace(deferred, DeferredFrames::new()).get_frame_count() as u64;
        }
        for backlog in self.backlogs.iter_mut().flatten() {
            backlog.drain_frames(|_| self.counters.discarded += 1);
        }
        if let Some(PortDevices { guest, uplink }) = &self.devices {
            self.counters.discarded += (guest.discard_frames() + uplink.discard_frames()) as u64;
        }
    }
}

pub(crate) fn count_backlog_bytes(backlogs: &PortBacklogs) -> usize {
    backlogs.iter().flatten().map(Backlog::get_byte_count).sum()
}

impl Port for VmPort {
    fn poll_port(&mut self, pipeline: &mut Pipeline, buffers: &mut FrameBuffers) -> NextPoll {
        if self.is_buffering {
            return self.buffer_frames(pipeline.now, buffers);
        }
        let Self { id, devices: Some(devices), counters, held, deferred, backlogs, frame_limit, has_event, .. } = self
        else {
            return NextPoll::Never;
        };
        let has_event = std::mem::take(has_event);
        devices.iter_mut().for_each(|device| device.serve_socket(pipeline.now, has_event));
        let (vm, nic) = (id.vm.as_str(), id.nic.as_ref().map(Id::as_str));
        let mut forward_frames =
            |pipeline: &mut Pipeline, output: &PortDevice, direction, frames: &[&[u8]], can_hold| {
                let batch = Batch { direction, frames, port_kind: PortKind::Real, nic, can_hold };
                let result: BatchResult = pipeline.process_batch(vm, &batch);
                let forwarded: ArrayVec<_, BATCH_SIZE> =
                    iter_bits(result.forwarded).map(|index| frames[index]).collect();
                let refused_count = output.transmit_frames(&forwarded);
                counters.transmitted += (forwarded.len() - refused_count) as u64;
                if refused_count > 0 {
                    counters.transmit_errors += refused_count as u64;
                    pipeline.record_transmit_failures(vm, direction, refused_count);
                }
                result
            };
        let (mut may_have_frames, mut has_first_fragment, mut received_count) = (false, false, 0);
        for direction in Direction::ALL {
            let (input, output) = devices.get_path(direction);
            let (deferred, deferred_frames) = (&mut deferred[direction as usize], &mut Vec::new());
            let receive_limit = deferred.get_frame_limit().min(*frame_limit);
            let backlog = &mut backlogs[direction as usize];
            backlog.take_if(|backlog| backlog.get_byte_count() == 0);
            if let Some(backlog) = backlog.as_mut().filter(|_| self.is_receiving) {
                backlog.receive_frames(input, buffers, pipeline.now, &mut counters.receive_errors);
            }
            let frames = if deferred.get_frame_count() > 0 {
                *deferred_frames = deferred.take_turn(*frame_limit, || input.read_path_mtu(output));
                deferred_frames.iter().map(Vec::as_slice).collect()
            } else if let Some(backlog) = backlog {
                let buffer_count = output.count_receive_buffers().filter(|_| pipeline.now < self.pacing_deadline);
                let mut frames = backlog.take_frames(receive_limit, buffer_count.unwrap_or(usize::MAX));
                if frames.is_empty() {
                    may_have_frames = true;
                    continue;
                }
                frames.truncate(deferred.defer_excess(&frames));
                frames
            } else if self.is_receiving {
                self.flow_cache.iter_mut().for_each(|cache| cache.start_receive(direction));
                let frames = input.receive_frames(buffers, receive_limit, pipeline.now, &mut counters.receive_errors);
                let frame_count = frames.as_ref().map(ArrayVec::len);
                self.flow_cache.iter_mut().for_each(|cache| cache.finish_receive(direction, frame_count));
                let Some(mut frames) = frames else { continue };
                frames.truncate(deferred.defer_excess(&frames));
                frames
            } else {
                continue;
            };
            pipeline.update_time();
            may_have_frames = true;
            received_count += frames.len() as u64;
            let result = forward_frames(pipeline, output, direction, &frames, held.has_capacity());
            *frame_limit = result.frame_limit;
            // The filter drops a frame that was truncated to its buffer.
            if (result.forwarded.count_ones() as usize) < frames.len()
                && frames.iter().any(|frame| frame.len() >= FRAME_CAPACITY)
            {
                self.oversized_frame_time = Some(pipeline.now);
            }
            has_first_fragment |= result.has_first_fragment;
            for (frame, _) in frames.iter().zip(result.verdicts).filter(|(_, verdict)| *verdict == Verdict::Hold) {
                held.hold_frame(direction, frame, pipeline.now);
            }
        }
        held.resubmit_frames(has_first_fragment, pipeline.now, |&direction, frame, can_hold| {
            forward_frames(pipeline, devices.get_path(direction).1, direction, &[frame], can_hold).verdicts[0]
        });
        counters.received += received_count;
        let next_maintenance =
            self.flow_cache.as_mut().map_or(NextPoll::Never, |cache| cache.poll_cache(pipeline, id, may_have_frames));
        if may_have_frames {
            return NextPoll::Immediately;
        }
        let next_turn = held.get_next_turn().min(next_maintenance);
        devices.iter_mut().map(|device| device.prepare_to_sleep(pipeline.now)).fold(next_turn, NextPoll::min)
    }

    fn note_event(&mut self) {
        self.has_event = true;
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;

    use super::*;
    use crate::ports::create_frame_buffers;
    use crate::statistics::VerdictCounters;
    use crate::tests::fixture::{TestVm, create_id};
    use crate::tests::frames::{FAMILIES, Packet};
    use crate::{DeviceKind, DropReason, KernelDevice};

    /// Returns the peers of the guest's side and of the uplink, and the port.
    fn create_port() -> (UnixDatagram, UnixDatagram, VmPort) {
        let [(guest_peer, guest), (uplink_peer, uplink)] = [(); 2].map(|()| {
            let (peer, device) = UnixDatagram::pair().unwrap();
            [&peer, &device].into_iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
            (peer, KernelDevice::new(DeviceKind::PacketSocket, device.into()).into())
        });
        let port = VmPort::new(create_id("vm").into(), PortDevices { guest, uplink }, PortBacklogs::default());
        (guest_peer, uplink_peer, port)
    }

    #[test]
    fn a_refused_frame_counts_as_dropped_and_an_oversized_one_is_reported() {
        let (guest_peer, uplink_peer, mut port) = create_port();
        let (mut vm, mut buffers) = (TestVm::allow_everything(), create_frame_buffers());
        let message =
            [&[0; 10][..], &Packet::create_udp(FAMILIES[0], Direction::Egress, [1, 53], 40).to_frame()].concat();
        let mut send_message = |message: &[u8]| {
            guest_peer.send(message).unwrap();
            port.poll_port(&mut vm.pipeline, &mut buffers);
            port.read_status()
        };
        assert_eq!(send_message(&message).counters.transmitted, 1);
        drop(uplink_peer);
        assert!(!send_message(&message).has_oversized_frames);
        let oversized_message = [&[1, 1][..], &message[2..], &vec![0; FRAME_CAPACITY]].concat();
        assert!(send_message(&oversized_message).has_oversized_frames);
        for counters in [vm.gate.connections.get_counters().egress, VerdictCounters::sum([&*vm.pipeline.counters])] {
            assert_eq!([counters.forwarded, counters.get_drop_count(DropReason::TransmitFailed)], [1, 1]);
        }
    }

    #[test]
    fn a_turn_makes_at_most_1024_segments_and_the_other_frames_follow_in_order() {
        let (guest_peer, uplink_peer, mut port) = create_port();
        let (mut vm, mut buffers) = (TestVm::allow_everything(), create_frame_buffers());
        // Each stands for 400 datagrams of one byte.
        let messages = [0, 1, 2, 3, 4, 5, 6].map(|source_port| {
            let frame = Packet::create_udp(FAMILIES[0], Direction::Egress, [source_port, 53], 400).to_frame();
            [&[1, 5][..], &[0, 1, 34, 6].map(u16::to_ne_bytes).concat(), &frame].concat()
        });
        messages.iter().for_each(|message| assert_eq!(guest_peer.send(message).unwrap(), message.len()));
        let mut buffer = [0; 1000];
        for (index, expected) in messages.chunks(2).enumerate() {
            assert!(port.poll_port(&mut vm.pipeline, &mut buffers) == NextPoll::Immediately);
            let receive_message = || uplink_peer.recv(&mut buffer).ok().map(|length| buffer[..length].to_vec());
            assert_eq!(std::iter::from_fn(receive_message).collect::<Vec<_>>(), expected);
            assert_eq!(port.stop_receiving(), index < 3);
        }
    }
}
