//! One side of a real port. Every frame that enters or leaves it starts with a 10-byte virtio header.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::kernel_device::{DeviceKind, KernelDevice};
use super::offloads::Offloads;
use super::vhost_user::front_end::{SavedFrontEnd, VhostUserFrontEnd};
use super::vhost_user::{SavedVhostUserDevice, VhostUserDevice};
use super::{FrameBuffers, NextPoll};
use crate::filter::BATCH_SIZE;
use crate::worker::Watcher;

#[derive(Debug)]
pub enum PortDevice {
    Kernel(KernelDevice),
    VhostUser(Box<VhostUserDevice>),
    FrontEnd(Box<VhostUserFrontEnd>),
}

/// A [`PortDevice`] without its descriptors.
#[derive(Debug, Serialize, Deserialize)]
pub enum SavedDevice {
    PacketSocket,
    Tap,
    VhostUser(Box<SavedVhostUserDevice>),
    FrontEnd(Box<SavedFrontEnd>),
}

impl From<KernelDevice> for PortDevice {
    fn from(device: KernelDevice) -> Self {
        Self::Kernel(device)
    }
}

impl From<VhostUserDevice> for PortDevice {
    fn from(device: VhostUserDevice) -> Self {
        Self::VhostUser(Box::new(device))
    }
}

impl From<VhostUserFrontEnd> for PortDevice {
    fn from(device: VhostUserFrontEnd) -> Self {
        Self::FrontEnd(Box::new(device))
    }
}

impl PortDevice {
    /// Returns what another process needs to continue with this device. Only one of the two may be attached afterwards.
    pub fn save(&self) -> io::Result<(SavedDevice, Vec<OwnedFd>)> {
        match self {
            Self::Kernel(KernelDevice { kind, descriptor, .. }) => {
                let saved = if *kind == DeviceKind::Tap { SavedDevice::Tap } else { SavedDevice::PacketSocket };
                Ok((saved, vec![descriptor.try_clone()?]))
            }
            Self::VhostUser(device) => {
                device.save().map(|(saved, descriptors)| (SavedDevice::VhostUser(Box::new(saved)), descriptors))
            }
            Self::FrontEnd(device) => {
                device.save().map(|(saved, descriptors)| (SavedDevice::FrontEnd(Box::new(saved)), descriptors))
            }
        }
    }

    /// `take_descriptor` must return the descriptors of [`Self::save`], in order.
    pub fn restore(saved: SavedDevice, mut take_descriptor: impl FnMut() -> io::Result<OwnedFd>) -> io::Result<Self> {
        let kind = match saved {
            SavedDevice::PacketSocket => DeviceKind::PacketSocket,
            SavedDevice::Tap => DeviceKind::Tap,
            SavedDevice::VhostUser(saved) => return VhostUserDevice::restore(*saved, take_descriptor).map(Self::from),
            SavedDevice::FrontEnd(saved) => return VhostUserFrontEnd::restore(*saved, take_descriptor).map(Self::from),
        };
        Ok(KernelDevice::new(kind, take_descriptor()?).into())
    }

    /// Skips the frames that another process has received since [`Self::save`].
    pub(super) fn restore_position(&self) {
        if let Self::VhostUser(device) = self {
            device.restore_position();
        }
    }

    /// Serves a vhost-user socket. `has_event` says that a descriptor of the port has become readable.
    #[inline]
    pub(super) fn serve_socket(&mut self, now: Duration, has_event: bool) {
        match self {
            Self::Kernel(_) => {}
            Self::VhostUser(device) => device.serve_front_end(now, has_event),
            Self::FrontEnd(device) => device.serve_switch(now, has_event),
        }
    }

    /// Returns why a vhost-user socket has no peer.
    pub(super) fn describe_disconnection(&self) -> Option<String> {
        match self {
            Self::Kernel(_) => None,
            Self::VhostUser(device) => device.describe_disconnection(),
            Self::FrontEnd(device) => device.describe_disconnection(),
        }
    }

    pub(super) fn is_queue_started(&self) -> Option<bool> {
        if let Self::VhostUser(device) = self { device.is_queue_started() } else { None }
    }

    /// Makes the device's frames and requests wake the worker of `watcher`.
    pub(crate) fn start_watching(&mut self, watcher: &Watcher) -> io::Result<()> {
        match self {
            Self::Kernel(device) => watcher.watch(device.descriptor.as_fd()),
            Self::VhostUser(device) => device.set_watcher(Some(watcher.clone())),
            Self::FrontEnd(device) => device.set_watcher(Some(watcher.clone())),
        }
    }

    pub(crate) fn stop_watching(&mut self, watcher: &Watcher) {
        match self {
            Self::Kernel(device) => watcher.unwatch(device.descriptor.as_fd()),
            Self::VhostUser(device) => device.set_watcher(None).expect("nothing is watched without a watcher"),
            Self::FrontEnd(device) => device.set_watcher(None).expect("nothing is watched without a watcher"),
        }
    }

    /// Receives up to `frame_limit` frames, at most one batch. Returns `None` if the queue is empty or the device is
    /// gone, and otherwise must be called again. Adds a frame that could not be read to `error_count`.
    #[inline]
    pub(super) fn receive_frames<'a>(
        &mut self,
        buffers: &'a mut FrameBuffers,
        frame_limit: usize,
        now: Duration,
        error_count: &mut u64,
    ) -> Option<ArrayVec<&'a [u8], BATCH_SIZE>> {
        match self {
            Self::Kernel(device) => device.receive_frames(buffers, frame_limit, error_count),
            Self::VhostUser(device) => device.receive_frames(buffers, frame_limit, now, error_count),
            Self::FrontEnd(device) => device.receive_frames(buffers, frame_limit, now, error_count),
        }
    }

    /// Transmits at most one batch, in order. Returns the number of frames that were refused, wholly or in part.
    #[inline]
    pub(super) fn transmit_frames(&self, mut frames: &[&[u8]]) -> usize {
        let offloads = match self {
            Self::Kernel(_) => Offloads::Kernel,
            Self::VhostUser(device) => device.get_offloads(),
            Self::FrontEnd(device) => device.get_offloads(),
        };
        let mut refused_count = 0;
        while let Some(index) = frames.iter().position(|frame| !offloads.accepts_frame(frame)) {
            refused_count += self.write_frames(&frames[..index]);
            refused_count += usize::from(!self.write_converted_frame(offloads, frames[index]));
            frames = &frames[index + 1..];
        }
        refused_count + self.write_frames(frames)
    }

    /// Returns whether the device accepted every packet of `frame`.
    fn write_converted_frame(&self, offloads: Offloads, frame: &[u8]) -> bool {
        let Some((bytes, packet_length)) = offloads.convert_frame(frame) else { return false };
        let packets: Vec<_> = bytes.chunks(packet_length).collect();
        packets.chunks(BATCH_SIZE).map(|packets| self.write_frames(packets)).sum::<usize>() == 0
    }

    /// Returns the number of frames that the device refused.
    fn write_frames(&self, frames: &[&[u8]]) -> usize {
        match self {
            _ if frames.is_empty() => 0,
            Self::Kernel(device) => device.write_frames(frames),
            Self::VhostUser(device) => device.write_frames(frames),
            Self::FrontEnd(device) => device.write_frames(frames),
        }
    }

    /// Returns the lower MTU of this device and `output`, as far as known. The queries use this device's packet socket,
    /// which is the only source of datagrams to fragment.
    pub(super) fn read_path_mtu(&self, output: &Self) -> Option<usize> {
        let Self::Kernel(input) = self else { return None };
        let output = if let Self::Kernel(device) = output { Some(device) } else { None };
        output.into_iter().chain([input]).filter_map(|device| device.read_mtu(&input.descriptor)).min()
    }

    /// Returns the MTUs of this device, whose packet socket the queries use, and of `other`.
    pub(super) fn read_both_mtus(&self, other: &Self) -> Option<[usize; 2]> {
        let (Self::Kernel(own), Self::Kernel(other)) = (self, other) else { return None };
        Some([own.read_mtu(&own.descriptor)?, other.read_mtu(&own.descriptor)?])
    }

    /// Returns how many buffers the receiver has for transmitted frames, if the device knows it.
    pub(super) fn count_receive_buffers(&self) -> Option<usize> {
        match self {
            Self::Kernel(_) => None,
            Self::VhostUser(device) => device.count_receive_buffers(),
            Self::FrontEnd(device) => device.count_free_descriptors(),
        }
    }

    /// Empties the receive queue. Returns the number of frames in it.
    pub(super) fn discard_frames(&self) -> usize {
        match self {
            Self::Kernel(device) => device.discard_frames(),
            Self::VhostUser(device) => device.discard_frames(),
            Self::FrontEnd(device) => device.discard_frames(),
        }
    }

    /// Returns the number of frames that found the receive queue full since the last call, if the device knows it.
    pub(super) fn take_overflow_count(&self) -> u64 {
        if let Self::Kernel(device) = self { device.take_overflow_count() } else { 0 }
    }

    /// Call this when the port has found no frames.
    #[inline]
    pub(super) fn prepare_to_sleep(&self, now: Duration) -> NextPoll {
        match self {
            Self::Kernel(_) => NextPoll::Never,
            Self::VhostUser(device) => device.prepare_to_sleep(now),
            Self::FrontEnd(device) => device.prepare_to_sleep(now),
        }
    }
}
