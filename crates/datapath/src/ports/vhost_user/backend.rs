//! What a front end's requests configure: the features, the memory and the two queues.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use az::{Az, WrappingAs};
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};
use vhost::VhostUserMemoryRegionBase;
use vhost::vhost_user::message::*;
use vhost::vhost_user::{Error, GpuBackend, Result, VhostUserBackendReqHandlerMut};

use super::bus_error::catch_bus_error;
use super::features::{self, Features};
use super::memory::{Extent, GuestMemory, RegionAddresses, SharedMapping};
use super::ring::{MAX_QUEUE_SIZE, Queue, QueueState, Ring};
use crate::memory::release_mappings;

/// The queues are named from the driver's side.
pub(super) const RECEIVE_QUEUE: usize = 0;
pub(super) const TRANSMIT_QUEUE: usize = 1;
/// Keeps one front end from using up [`super::memory::MAX_MAPPED_BYTES`].
const MAX_SHARED_BYTES: u64 = 8 << 40;
/// Each descriptor's address is searched in the regions one after the other.
const MAX_REGION_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Backend {
    pub features: Features,
    pub protocol_features: u64,
    /// Whether a part of `memory` is no longer the front end's.
    pub has_faulted: bool,
    memory: GuestMemory,
    queues: [Queue; 2],
}

/// A [`Backend`] without its descriptors.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedBackend {
    features: Features,
    protocol_features: u64,
    regions: Vec<(RegionAddresses, Extent)>,
    log: Option<Extent>,
    /// With whether each has a kick and a call descriptor.
    queues: [(QueueState, [bool; 2]); 2],
}

impl SavedBackend {
    pub fn count_descriptors(&self) -> usize {
        let event_count =
            self.queues.iter().flat_map(|(_, presence)| presence).filter(|&&is_present| is_present).count();
        self.regions.len() + usize::from(self.log.is_some()) + event_count
    }
}

impl Backend {
    /// Returns `None` unless the queue is started and enabled, and its ring is in the guest's memory.
    #[inline]
    pub fn access_ring<T>(&mut self, index: usize, access: impl FnOnce(&mut Ring<'_>, Features) -> T) -> Option<T> {
        let is_enabled = self.queues[index].state.is_enabled || !self.features.has_any(features::PROTOCOL_FEATURES);
        is_enabled.then(|| self.access_started_ring(index, access))?
    }

    /// Returns `None` while writes must be logged and there is no log. A front end that restarts its queues during a
    /// migration sends the log last.
    #[inline]
    pub fn access_started_ring<T>(
        &mut self,
        index: usize,
        access: impl FnOnce(&mut Ring<'_>, Features) -> T,
    ) -> Option<T> {
        (!self.memory.is_logging || self.memory.log.is_some()).then(|| self.open_ring(index, access))?
    }

    /// `access` must not write, unless the caller has checked the log.
    #[inline]
    fn open_ring<T>(&mut self, index: usize, access: impl FnOnce(&mut Ring<'_>, Features) -> T) -> Option<T> {
        let Self { features, memory, queues, .. } = self;
        let mut ring = Ring::open(&mut queues[index], memory)?;
        let (result, has_faulted) = catch_bus_error(memory, || access(&mut ring, *features));
        self.has_faulted |= has_faulted;
        (!self.has_faulted).then_some(result)
    }

    pub fn get_transmit_kick(&self) -> Option<BorrowedFd<'_>> {
        self.queues[TRANSMIT_QUEUE].kick.as_ref().map(File::as_fd)
    }

    /// Returns the state, and the descriptors in the order in which [`Self::restore`] asks for them.
    pub fn save(&self) -> (SavedBackend, impl Iterator<Item = BorrowedFd<'_>>) {
        let saved = SavedBackend {
            features: self.features,
            protocol_features: self.protocol_features,
            regions: self.memory.regions.iter().map(|(addresses, mapping)| (*addresses, mapping.extent)).collect(),
            log: self.memory.log.as_ref().map(|log| log.extent),
            queues: self.queues.each_ref().map(|queue| (queue.state, [queue.kick.is_some(), queue.call.is_some()])),
        };
        let events = self.queues.iter().flat_map(|queue| queue.kick.iter().chain(&queue.call));
        (saved, self.memory.iter_mappings().map(|mapping| &mapping.file).chain(events).map(File::as_fd))
    }

    /// Writes nothing to the guest's memory, so the original can still continue.
    pub fn restore(saved: SavedBackend, descriptors: Vec<OwnedFd>) -> io::Result<Self> {
        let mut descriptors = descriptors.into_iter();
        let mut take_descriptor = || descriptors.next().ok_or_else(|| io::Error::other("a descriptor is missing"));
        let mut backend = Self { protocol_features: saved.protocol_features, ..Self::default() };
        backend.apply_features(saved.features);
        let mut map_extent = |extent| SharedMapping::new(take_descriptor()?.into(), extent);
        for (addresses, extent) in saved.regions {
            backend.memory.regions.push((addresses, map_extent(extent)?));
        }
        backend.memory.log = saved.log.map(map_extent).transpose()?;
        for (queue, (state, presence)) in backend.queues.iter_mut().zip(saved.queues) {
            let [kick, call] = presence.map(|is_present| is_present.then(&mut take_descriptor).transpose());
            // A driver has more buffers than its ring holds.
            let prefault_count = 2 * usize::from(state.size);
            *queue = Queue { state, kick: kick?.map(File::from), call: call?.map(File::from), prefault_count };
        }
        Ok(backend)
    }

    /// A front end frees its log once it has stopped every queue, and would not read later marks.
    fn release_unused_log(&mut self) {
        if self.queues.iter().all(|queue| queue.kick.is_none()) {
            release_mappings(self.memory.log.take());
        }
    }

    fn apply_features(&mut self, features: Features) {
        self.features = features;
        self.memory.is_logging = features.has_any(features::LOG_ALL);
    }

    fn get_queue(&mut self, index: impl Into<u32>) -> Result<&mut Queue> {
        let index = index.into();
        let queue = self.queues.get_mut(index as usize);
        queue.ok_or_else(|| create_error(format!("queue {index} does not exist; a port has one pair of queues")))
    }
}

fn create_error(message: String) -> Error {
    Error::ReqHandlerError(io::Error::other(message))
}

/// The library receives descriptors without `FD_CLOEXEC`, and a child process must not keep a guest's memory.
fn adopt_file(file: File) -> Result<File> {
    fcntl_setfd(&file, FdFlags::CLOEXEC).map(|()| file).map_err(|error| Error::ReqHandlerError(error.into()))
}

fn adopt_event(file: File) -> Result<File> {
    rustix::io::ioctl_fionbio(&file, true).map_err(|error| Error::ReqHandlerError(error.into()))?;
    adopt_file(file)
}

fn map_file(file: File, extent: Extent) -> Result<SharedMapping> {
    SharedMapping::new(adopt_file(file)?, extent).map_err(Error::ReqHandlerError)
}

fn map_region(region: &VhostUserMemoryRegion, file: File) -> Result<(RegionAddresses, SharedMapping)> {
    let addresses = RegionAddresses { guest: region.guest_phys_addr, front_end: region.user_addr };
    Ok((addresses, map_file(file, Extent { offset: region.mmap_offset, size: region.memory_size })?))
}

fn check_shared_size(size: u64) -> Result<()> {
    let describe_error = || create_error(format!("{size} bytes of shared memory exceed {MAX_SHARED_BYTES}"));
    (size <= MAX_SHARED_BYTES).then_some(()).ok_or_else(describe_error)
}

/// Defines the requests that need a protocol feature which is not offered.
macro_rules! refuse_requests {
    ($(fn $name:ident($receiver:ty $(, $parameter:ty)*) -> $output:ty;)*) => {$(
        fn $name(self: $receiver $(, _: $parameter)*) -> Result<$output> {
            Err(create_error(format!("the request {} is not supported", stringify!($name))))
        }
    )*};
}

impl VhostUserBackendReqHandlerMut for Backend {
    fn set_owner(&mut self) -> Result<()> {
        Ok(())
    }

    fn reset_owner(&mut self) -> Result<()> {
        self.queues = Default::default();
        self.release_unused_log();
        Ok(())
    }

    fn get_features(&mut self) -> Result<u64> {
        Ok(features::OFFERED)
    }

    fn set_features(&mut self, bits: u64) -> Result<()> {
        if bits & !features::OFFERED != 0 {
            return Err(create_error(format!("the features {:#x} were not offered", bits & !features::OFFERED)));
        }
        self.apply_features(Features(bits));
        Ok(())
    }

    fn get_protocol_features(&mut self) -> Result<VhostUserProtocolFeatures> {
        Ok(VhostUserProtocolFeatures::LOG_SHMFD | VhostUserProtocolFeatures::CONFIGURE_MEM_SLOTS)
    }

    fn set_protocol_features(&mut self, bits: u64) -> Result<()> {
        self.protocol_features = bits;
        Ok(())
    }

    fn set_mem_table(
        &mut self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
        _: Option<bool>,
    ) -> Result<Option<Vec<VhostUserMemoryRegionBase>>> {
        check_shared_size(regions.iter().fold(0, |sum, region| region.memory_size.saturating_add(sum)))?;
        let regions =
            regions.iter().zip(files).map(|(region, file)| map_region(region, file)).collect::<Result<_>>()?;
        release_mappings(std::mem::replace(&mut self.memory.regions, regions).into_iter().map(|(_, mapping)| mapping));
        Ok(None)
    }

    fn get_max_mem_slots(&mut self) -> Result<u64> {
        Ok(MAX_REGION_COUNT as u64)
    }

    fn add_mem_region(
        &mut self,
        region: &VhostUserSingleMemoryRegion,
        file: File,
        _: Option<bool>,
    ) -> Result<Option<VhostUserMemoryRegionBase>> {
        let regions = &mut self.memory.regions;
        if regions.len() >= MAX_REGION_COUNT {
            return Err(create_error(format!("a front end may share at most {MAX_REGION_COUNT} memory regions")));
        }
        check_shared_size(
            regions.iter().fold(region.memory_size, |sum, (_, other)| other.extent.size.saturating_add(sum)),
        )?;
        regions.push(map_region(region, file)?);
        Ok(None)
    }

    /// The specification identifies a region by its two addresses and its size.
    fn remove_mem_region(&mut self, region: &VhostUserSingleMemoryRegion) -> Result<()> {
        let key @ [address, _, size] = [region.guest_phys_addr, region.user_addr, region.memory_size];
        let regions = &mut self.memory.regions;
        let index =
            regions.iter().position(|(start, mapping)| [start.guest, start.front_end, mapping.extent.size] == key);
        let index = index.ok_or_else(|| create_error(format!("no memory region has {size} bytes at {address:#x}")))?;
        release_mappings([regions.remove(index).1]);
        Ok(())
    }

    fn set_log_base(&mut self, log: &VhostUserLog, file: File) -> Result<()> {
        check_shared_size(log.mmap_size)?;
        let log = map_file(file, Extent { offset: log.mmap_offset, size: log.mmap_size })?;
        release_mappings(self.memory.log.replace(log));
        Ok(())
    }

    fn set_vring_num(&mut self, index: u32, size: u32) -> Result<()> {
        if !size.is_power_of_two() || size > MAX_QUEUE_SIZE {
            return Err(create_error(format!("queue size {size} is not a power of two up to {MAX_QUEUE_SIZE}")));
        }
        self.get_queue(index).map(|queue| queue.state.size = size.az::<u16>())
    }

    fn set_vring_addr(
        &mut self,
        index: u32,
        flags: VhostUserVringAddrFlags,
        descriptor_address: u64,
        used_address: u64,
        available_address: u64,
        log_address: u64,
    ) -> Result<()> {
        let log_address = flags.contains(VhostUserVringAddrFlags::VHOST_VRING_F_LOG).then_some(log_address);
        let state = &mut self.get_queue(index)?.state;
        *state = QueueState { descriptor_address, used_address, available_address, log_address, ..*state };
        Ok(())
    }

    fn set_vring_base(&mut self, index: u32, base: u32) -> Result<()> {
        self.get_queue(index).map(|queue| queue.state.next_index = base.wrapping_as::<u16>())
    }

    /// Stops the queue. Its next device, on this host or another, finds kicks enabled.
    fn get_vring_base(&mut self, index: u32) -> Result<VhostUserVringState> {
        let next_index = self.get_queue(index)?.state.next_index;
        self.access_started_ring(index as usize, |ring, _| ring.set_kicks_enabled(true));
        self.get_queue(index)?.kick = None;
        self.release_unused_log();
        Ok(VhostUserVringState::new(index, next_index.into()))
    }

    /// Starts the queue.
    fn set_vring_kick(&mut self, index: u8, file: Option<File>) -> Result<()> {
        let file = file.ok_or_else(|| create_error(format!("queue {index} has no kick descriptor")))?;
        self.get_queue(index)?.kick = Some(adopt_event(file)?);
        self.open_ring(index.into(), |ring, _| ring.restore_position());
        Ok(())
    }

    /// The driver may have missed an interrupt on the previous descriptor, or from a back end that crashed.
    fn set_vring_call(&mut self, index: u8, file: Option<File>) -> Result<()> {
        let queue = self.get_queue(index)?;
        queue.call = file.map(adopt_event).transpose()?;
        let describe_error = |error| create_error(format!("cannot signal the call eventfd of queue {index}: {error}"));
        queue.interrupt_driver().map_err(describe_error)
    }

    fn set_vring_err(&mut self, index: u8, _: Option<File>) -> Result<()> {
        self.get_queue(index).map(drop)
    }

    fn set_vring_enable(&mut self, index: u32, is_enabled: bool) -> Result<()> {
        self.get_queue(index).map(|queue| queue.state.is_enabled = is_enabled)
    }

    refuse_requests! {
        fn reset_device(&mut Self) -> ();
        fn get_queue_num(&mut Self) -> u64;
        fn get_config(&mut Self, u32, u32, VhostUserConfigFlags) -> Vec<u8>;
        fn set_config(&mut Self, u32, &[u8], VhostUserConfigFlags) -> ();
        fn set_gpu_socket(&mut Self, GpuBackend) -> ();
        fn get_shared_object(&mut Self, VhostUserSharedMsg) -> File;
        fn get_inflight_fd(&mut Self, &VhostUserInflight) -> (VhostUserInflight, File);
        fn set_inflight_fd(&mut Self, &VhostUserInflight, File) -> ();
        fn set_device_state_fd(&mut Self, VhostTransferStateDirection, VhostTransferStatePhase, File) -> Option<File>;
        fn check_device_state(&mut Self) -> ();
        fn get_shmem_config(&mut Self) -> VhostUserShMemConfig;
    }
}
