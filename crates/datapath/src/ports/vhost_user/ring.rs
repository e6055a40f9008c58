//! A split virtqueue (virtio 1.2, section 2.7). Each value is read from the guest's memory once, and checked then.
//!
//! Buffers are used in order, and within the batch that takes them. The available and used positions of the device are
//! therefore one number, and no buffer is in flight when a ring stops, moves to another process or loses its back end.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU16, Ordering, fence};

use arrayvec::ArrayVec;
use az::{Az, WrappingAs};
use serde::{Deserialize, Serialize};
use vm_memory::{VolatileMemory, VolatileSlice};

use super::interrupt::signal_event;
use super::memory::GuestMemory;
use crate::filter::BATCH_SIZE;
use crate::memory::prefetch_address;

pub(super) const MAX_QUEUE_SIZE: u32 = 32_768;
/// The most descriptors that are read for one frame. Linux's driver uses at most 47.
pub(super) const MAX_FRAME_DESCRIPTORS: usize = 256;
const DESCRIPTOR_LENGTH: usize = 16;
const HAS_NEXT: u16 = 1;
const IS_WRITABLE: u16 = 2;
const IS_INDIRECT: u16 = 4;
/// The offsets in the available and the used ring.
const FLAGS_OFFSET: usize = 0;
const INDEX_OFFSET: usize = 2;
const ENTRIES_OFFSET: usize = 4;
const AVAILABLE_ENTRY_LENGTH: usize = 2;
const USED_ENTRY_LENGTH: usize = 8;
/// In the flags of either ring: its writer needs no notification.
const NO_NOTIFICATION: u16 = 1;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct QueueState {
    /// A power of two, or zero before the front end has set it.
    pub size: u16,
    /// Addresses of the front end's process.
    pub descriptor_address: u64,
    pub available_address: u64,
    pub used_address: u64,
    /// The guest-physical address of the used ring, while its writes are logged.
    pub log_address: Option<u64>,
    /// The position of the next available entry, and of the next used one.
    pub next_index: u16,
    pub is_enabled: bool,
}

#[derive(Default)]
pub(super) struct Queue {
    pub state: QueueState,
    /// The eventfd that the driver signals. The queue is started while it has one.
    pub kick: Option<File>,
    /// The eventfd that interrupts the driver.
    pub call: Option<File>,
    /// How many further entries [`Ring::prefault_buffers`] reads.
    pub prefault_count: usize,
}

impl Queue {
    pub fn interrupt_driver(&self) -> io::Result<()> {
        self.call.as_ref().map_or(Ok(()), |call| signal_event(call.as_fd()))
    }
}

struct Descriptor {
    address: u64,
    length: u32,
    flags: u16,
    next: u16,
}

impl Descriptor {
    #[inline(always)]
    fn decode(words: [u64; 2]) -> Self {
        let [address, rest] = words.map(u64::from_le);
        Self {
            address,
            length: rest.wrapping_as::<u32>(),
            flags: (rest >> 32).wrapping_as::<u16>(),
            next: (rest >> 48) as u16,
        }
    }
}

pub(super) struct AvailableEntry<'a> {
    pub head: u16,
    /// Present if the chain is one valid descriptor within one region, as most are.
    pub buffer: Option<VolatileSlice<'a>>,
}

/// A started queue whose parts are inside the guest's memory, for one batch.
pub(super) struct Ring<'a> {
    pub memory: &'a GuestMemory,
    queue: &'a mut Queue,
    descriptors: VolatileSlice<'a>,
    available: VolatileSlice<'a>,
    used: VolatileSlice<'a>,
}

impl<'a> Ring<'a> {
    #[inline]
    pub fn open(queue: &'a mut Queue, memory: &'a GuestMemory) -> Option<Self> {
        let QueueState { size, descriptor_address, available_address, used_address, .. } = queue.state;
        let size = Some(usize::from(size)).filter(|&size| size > 0 && queue.kick.is_some())?;
        let descriptors = memory.find_ring(descriptor_address, size * DESCRIPTOR_LENGTH)?;
        let available = memory.find_ring(available_address, ENTRIES_OFFSET + size * AVAILABLE_ENTRY_LENGTH)?;
        let used = memory.find_ring(used_address, ENTRIES_OFFSET + size * USED_ENTRY_LENGTH)?;
        let is_aligned = [available, used].iter().all(|ring| ring.get_atomic_ref::<AtomicU16>(0).is_ok());
        is_aligned.then_some(Self { memory, queue, descriptors, available, used })
    }

    /// Continues after the last used entry. A front end that has lost its back end does not know that position.
    pub fn restore_position(&mut self) {
        self.queue.state.next_index = load_field(&self.used, INDEX_OFFSET);
    }

    /// Returns 0 if the driver claims more entries than the ring has.
    #[inline]
    pub fn count_available(&self) -> usize {
        let count = load_field(&self.available, INDEX_OFFSET).wrapping_sub(self.queue.state.next_index);
        if count > self.queue.state.size { 0 } else { count.into() }
    }

    /// Here and below, `offset` counts entries from the first one that is not yet used.
    #[inline(always)]
    fn get_slot(&self, offset: usize) -> usize {
        (usize::from(self.queue.state.next_index) + offset) & (usize::from(self.queue.state.size) - 1)
    }

    /// Returns the index of the first descriptor of an available entry. It may be invalid.
    #[inline(always)]
    pub fn read_head(&self, offset: usize) -> u16 {
        let entry = self.available.get_ref(ENTRIES_OFFSET + self.get_slot(offset) * AVAILABLE_ENTRY_LENGTH);
        u16::from_le(entry.expect("the ring has every slot").load())
    }

    #[inline(always)]
    fn read_descriptor(&self, index: u16) -> Option<Descriptor> {
        Some(Descriptor::decode(self.descriptors.get_ref(usize::from(index) * DESCRIPTOR_LENGTH).ok()?.load()))
    }

    /// Returns the next `count` entries, at most one batch, and starts to load the first two cache lines of each.
    #[inline(always)]
    pub fn read_entries(&self, count: usize, is_writable: bool) -> ArrayVec<AvailableEntry<'a>, BATCH_SIZE> {
        let read_entry = |offset| {
            let head = self.read_head(offset);
            let buffer = self.read_descriptor(head).and_then(|descriptor| {
                let bytes = self.memory.find_bytes(descriptor.address)?;
                let start = bytes.ptr_guard().as_ptr();
                [start, start.wrapping_add(64)].into_iter().for_each(|address| prefetch_address(address, is_writable));
                let is_whole_chain = descriptor.flags == if is_writable { IS_WRITABLE } else { 0 };
                bytes.subslice(0, descriptor.length as usize).ok().filter(|_| is_whole_chain)
            });
            AvailableEntry { head, buffer }
        };
        (0..count).map(read_entry).collect()
    }

    /// Reads the first buffers that a successor writes, whose pages it has not yet mapped. A read fault maps 16 pages,
    /// and a write fault only one. Reading every buffer would lower the rate by a fifth; see journal/vhost-user.md.
    #[inline]
    pub fn prefault_buffers(&mut self, entries: &[AvailableEntry<'_>]) {
        if self.queue.prefault_count > 0 {
            self.queue.prefault_count = self.queue.prefault_count.saturating_sub(entries.len());
            for buffer in entries.iter().filter_map(|entry| entry.buffer) {
                let _ = buffer.get_ref::<u8>(0).map(|first_byte| first_byte.load());
            }
        }
    }

    /// Calls `visit(address, length)` for each buffer of a chain, and takes one from `descriptor_budget` for each
    /// descriptor. Returns `None` if `visit` does, or if the chain is invalid or exceeds the budget, as a cycle does.
    #[inline(always)]
    pub fn walk_chain(
        &self,
        head: u16,
        is_writable: bool,
        descriptor_budget: &mut usize,
        mut visit: impl FnMut(u64, usize) -> Option<()>,
    ) -> Option<()> {
        let (mut index, mut indirect_table) = (head, None);
        loop {
            *descriptor_budget = descriptor_budget.checked_sub(1)?;
            let descriptor = match &indirect_table {
                None => self.read_descriptor(index)?,
                Some(table) => self.read_indirect_descriptor(table, index)?,
            };
            if descriptor.flags & IS_INDIRECT != 0 {
                if indirect_table.replace(descriptor).is_some() {
                    return None;
                }
                index = 0;
                continue;
            }
            if (descriptor.flags & IS_WRITABLE != 0) != is_writable {
                return None;
            }
            visit(descriptor.address, descriptor.length as usize)?;
            if descriptor.flags & HAS_NEXT == 0 {
                return Some(());
            }
            index = descriptor.next;
        }
    }

    #[inline]
    fn read_indirect_descriptor(&self, table: &Descriptor, index: u16) -> Option<Descriptor> {
        let (offset, mut words) = (usize::from(index) * DESCRIPTOR_LENGTH, [0; 2]);
        let address = table.address.checked_add(offset as u64);
        let address = address.filter(|_| offset + DESCRIPTOR_LENGTH <= table.length as usize)?;
        self.memory.read_bytes(address, bytemuck::bytes_of_mut(&mut words))?;
        Some(Descriptor::decode(words))
    }

    /// The driver sees the entry only after [`Self::publish_used`].
    #[inline(always)]
    pub fn write_used(&self, offset: usize, head: u16, written_length: usize) {
        let position = ENTRIES_OFFSET + self.get_slot(offset) * USED_ENTRY_LENGTH;
        let entry = u64::from(head) | (written_length as u64) << 32;
        self.used.get_ref(position).expect("the ring has every slot").store(entry.to_le());
        self.log_used_write(position, USED_ENTRY_LENGTH);
    }

    /// Returns the next `count` entries to the driver, and interrupts it unless it polls.
    #[inline]
    pub fn publish_used(&mut self, count: usize) {
        if count > 0 {
            self.queue.state.next_index = self.queue.state.next_index.wrapping_add(count.az::<u16>());
            self.store_used_field(INDEX_OFFSET, self.queue.state.next_index);
            if load_field(&self.available, FLAGS_OFFSET) & NO_NOTIFICATION == 0 {
                // `call` was signaled once when it was set, which has checked it.
                let _ = self.queue.interrupt_driver();
            }
        }
    }

    /// After enabling kicks, check for available entries again before sleeping.
    #[inline]
    pub fn set_kicks_enabled(&self, is_enabled: bool) {
        let flags = if is_enabled { 0 } else { NO_NOTIFICATION };
        if load_field(&self.used, FLAGS_OFFSET) != flags {
            self.store_used_field(FLAGS_OFFSET, flags);
        }
    }

    /// The fence pairs with the driver's: of two sides that each write a field and read the other's, one sees both.
    #[inline]
    fn store_used_field(&self, position: usize, value: u16) {
        get_field(&self.used, position).store(value.to_le(), Ordering::Release);
        self.log_used_write(position, size_of::<u16>());
        fence(Ordering::SeqCst);
    }

    #[inline(always)]
    fn log_used_write(&self, position: usize, length: usize) {
        if let Some(address) = self.queue.state.log_address {
            self.memory.log_write(address.saturating_add(position as u64), length);
        }
    }
}

#[inline(always)]
fn get_field<'a>(ring: &'a VolatileSlice<'_>, position: usize) -> &'a AtomicU16 {
    ring.get_atomic_ref(position).expect("`Ring::open` has checked the length and the alignment")
}

#[inline(always)]
fn load_field(ring: &VolatileSlice<'_>, position: usize) -> u16 {
    u16::from_le(get_field(ring, position).load(Ordering::Acquire))
}
