//! The front end's shared memory and its dirty-page log. The guest can write either at any time, so no Rust reference
//! to them exists apart from atomics.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use az::Az;
use memmap2::{Advice, MmapOptions, MmapRaw};
use serde::{Deserialize, Serialize};
use vm_memory::{VolatileMemory, VolatileSlice};

use super::descriptors::check_memory_file;
use crate::memory::release_mappings;

/// The bytes of guest memory that one bit of the log stands for.
const LOG_PAGE_SIZE: u64 = 4096;
/// For all front ends together: half of a 47-bit address space, so that the agent's own allocations succeed.
pub(super) const MAX_MAPPED_BYTES: usize = 64 << 40;

static MAPPED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// A part of a file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    pub offset: u64,
    pub size: u64,
}

pub(super) struct SharedMapping {
    pub file: File,
    pub extent: Extent,
    /// Covers `extent`, in whole pages of the file.
    mapping: MmapRaw,
    /// The offset of `extent` in `mapping`.
    start: usize,
}

impl SharedMapping {
    pub fn new(file: File, extent: Extent) -> io::Result<Self> {
        check_memory_file(&file)?;
        let (metadata, Extent { offset, size }) = (file.metadata()?, extent);
        if offset.checked_add(size).is_none_or(|end| end > metadata.len()) {
            let length = metadata.len();
            return Err(io::Error::other(format!("{size} bytes at offset {offset} exceed a file of {length} bytes")));
        }
        let start = offset % metadata.blksize();
        let length = (start + size).next_multiple_of(metadata.blksize()).az::<usize>();
        let mapping = MmapOptions::new().offset(offset - start).len(length).map_raw(&file)?;
        let total_bytes = MAPPED_BYTES.fetch_add(length, Ordering::Relaxed) + length;
        let shared = Self { file, extent, mapping, start: start.az::<usize>() };
        if total_bytes > MAX_MAPPED_BYTES {
            let message = format!("{total_bytes} bytes of shared memory on this host exceed {MAX_MAPPED_BYTES}");
            return Err(io::Error::other(message));
        }
        shared.mapping.advise(Advice::DontDump)?;
        Ok(shared)
    }

    #[inline(always)]
    pub fn get_bytes(&self) -> VolatileSlice<'_> {
        // SAFETY: `mapping` has `extent.size` bytes from `start` for as long as `self` lives, and this process accesses
        // them only through such slices.
        unsafe { VolatileSlice::new(self.mapping.as_mut_ptr().add(self.start), self.extent.size.az::<usize>()) }
    }

    pub fn get_address_range(&self) -> Range<usize> {
        self.mapping.as_ptr().addr()..self.mapping.as_ptr().addr() + self.mapping.len()
    }
}

impl Drop for SharedMapping {
    fn drop(&mut self) {
        MAPPED_BYTES.fetch_sub(self.mapping.len(), Ordering::Relaxed);
    }
}

/// The start of a region in the two address spaces that the front end uses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RegionAddresses {
    /// Descriptors and the log use guest-physical addresses.
    pub guest: u64,
    /// The rings have addresses of the front end's process.
    pub front_end: u64,
}

#[derive(Default)]
pub(super) struct GuestMemory {
    pub regions: Vec<(RegionAddresses, SharedMapping)>,
    pub log: Option<SharedMapping>,
    /// Whether a migration is in progress, so that each written page must be marked in `log`.
    pub is_logging: bool,
}

impl GuestMemory {
    pub fn iter_mappings(&self) -> impl Iterator<Item = &SharedMapping> {
        self.regions.iter().map(|(_, mapping)| mapping).chain(&self.log)
    }

    /// Returns `length` bytes at an address of the front end's process, if one region has them.
    #[inline]
    pub fn find_ring(&self, address: u64, length: usize) -> Option<VolatileSlice<'_>> {
        self.regions.iter().find_map(|(start, mapping)| {
            mapping.get_bytes().subslice(address.checked_sub(start.front_end)?.az::<usize>(), length).ok()
        })
    }

    /// Returns the bytes from a guest-physical address to the end of its region, which are at least one.
    #[inline(always)]
    pub fn find_bytes(&self, address: u64) -> Option<VolatileSlice<'_>> {
        self.regions.iter().find_map(|(start, mapping)| {
            let offset = address.checked_sub(start.guest).filter(|&offset| offset < mapping.extent.size)?;
            mapping.get_bytes().offset(offset.az::<usize>()).ok()
        })
    }

    /// Fills `output` from one region or from adjacent ones. Returns `None` if a byte is outside every region.
    #[inline(always)]
    pub fn read_bytes(&self, mut address: u64, mut output: &mut [u8]) -> Option<()> {
        while !output.is_empty() {
            let count = self.find_bytes(address)?.copy_to(output);
            output = &mut output[count..];
            address = address.checked_add(count as u64)?;
        }
        Some(())
    }

    /// The counterpart of [`Self::read_bytes`].
    #[inline(always)]
    pub fn write_bytes(&self, mut address: u64, mut input: &[u8]) -> Option<()> {
        while !input.is_empty() {
            let bytes = self.find_bytes(address)?;
            let count = bytes.len().min(input.len());
            bytes.copy_from(input);
            self.log_write(address, count);
            input = &input[count..];
            address = address.checked_add(count as u64)?;
        }
        Some(())
    }

    /// Call this after the write. Otherwise the front end could copy the page and clear its bit in between.
    #[inline(always)]
    pub fn log_write(&self, address: u64, length: usize) {
        if self.is_logging {
            self.mark_pages(address, length);
        }
    }

    #[cold]
    fn mark_pages(&self, address: u64, length: usize) {
        let Some(log) = self.log.as_ref().map(SharedMapping::get_bytes) else { return };
        for page in address / LOG_PAGE_SIZE..address.saturating_add(length as u64).div_ceil(LOG_PAGE_SIZE) {
            if let Ok(bits) = log.get_atomic_ref::<AtomicU8>((page / 8) as usize) {
                bits.fetch_or(1 << (page % 8), Ordering::SeqCst);
            }
        }
    }
}

impl Drop for GuestMemory {
    fn drop(&mut self) {
        release_mappings(self.regions.drain(..).map(|(_, mapping)| mapping).chain(self.log.take()));
    }
}
