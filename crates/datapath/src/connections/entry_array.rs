//! The memory of one table's entries and stamps. It is a file in tmpfs where possible, so that the entries outlive a crash of the
//! process, and no packet does any work to save them.
#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::ptr::{self, NonNull};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use az::Az;
use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use super::entry::{Entry, Stamp};
use super::slot::Header;
use crate::memory::HUGE_PAGE_SIZE;

/// Linux 6.1 has it. Unlike `MADV_HUGEPAGE`, it does not depend on the system's settings for tmpfs.
const MADV_COLLAPSE: libc::c_int = 25;
const COLLAPSE_ATTEMPTS: u32 = 8;
const COLLAPSE_RETRY_DELAY: Duration = Duration::from_millis(1);

/// A [`Header`] and zeroed entries at a fixed address, each with a stamp. Call [`Self::grow_to`] before writing one.
pub(super) struct EntryArray {
    /// Anonymous memory, of which the prepared ranges are replaced by the file.
    reservation: MmapRaw,
    /// Aligned to a huge page.
    start: NonNull<Entry>,
    length: usize,
    /// The distance of the stamps from `start`, in the file too.
    stamp_offset: usize,
    /// Of the entries. Doubles up to one huge page, and then grows by one at a time.
    prepared_size: usize,
    /// Absent once it could not grow.
    file: Option<File>,
}

// SAFETY: `start` points into `reservation`, which the array owns.
unsafe impl Send for EntryArray {}

impl EntryArray {
    /// Creates the file at `path`, if there is one. If that fails, no file is left, so that the next process sees a loss.
    ///
    /// # Panics
    /// If the address space is exhausted, as `Vec` does.
    pub fn new(length: usize, path: Option<&Path>) -> Self {
        let stamp_offset = (length * size_of::<Entry>()).next_multiple_of(HUGE_PAGE_SIZE);
        let size = stamp_offset + get_stamp_size(stamp_offset) + HUGE_PAGE_SIZE;
        let reservation = MmapOptions::new().len(size).no_reserve_swap().map_anon();
        let reservation = MmapRaw::from(reservation.unwrap_or_else(|error| panic!("cannot map {size} bytes: {error}")));
        // A kernel without transparent huge pages refuses the advice.
        let _ = reservation.advise(Advice::NoHugePage);
        let start = reservation.as_mut_ptr().map_addr(|address| address.next_multiple_of(HUGE_PAGE_SIZE));
        let start = NonNull::new(start.cast()).expect("a mapping is not at address 0");
        let file = path.and_then(|path| create_file(path).inspect_err(log_file_error).ok());
        let mut array = Self { reservation, start, length, stamp_offset, prepared_size: 0, file };
        array.grow_to(1);
        let record_count = array.get_header().record_count;
        *array.get_header_mut() = Header::new(stamp_offset as u64, record_count);
        if let Some(path) = path.filter(|_| array.file.is_none()) {
            let _ = fs::remove_file(path);
        }
        array
    }

    #[inline]
    pub fn get_header(&self) -> &Header {
        bytemuck::cast_ref(&self[0])
    }

    pub fn get_header_mut(&mut self) -> &mut Header {
        bytemuck::cast_mut(&mut self[0])
    }

    #[inline]
    pub fn get_stamps(&self) -> &[Stamp] {
        // SAFETY: as in `deref`, for the `length` stamps that follow the entries.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr().byte_add(self.stamp_offset).cast(), self.length) }
    }

    #[inline]
    pub fn get_stamps_mut(&mut self) -> &mut [Stamp] {
        // SAFETY: as in `get_stamps`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().byte_add(self.stamp_offset).cast(), self.length) }
    }

    /// Empties the file if a directory still has it. No entry may be accessed afterwards.
    pub fn clear_linked_file(&mut self) -> io::Result<()> {
        match &self.file {
            Some(file) if file.metadata()?.nlink() > 0 => file.set_len(0),
            _ => Ok(()),
        }
    }

    /// Prepares the memory of the first `entry_count` entries, which is at most one more than before.
    #[inline]
    pub fn grow_to(&mut self, entry_count: usize) {
        if entry_count * size_of::<Entry>() > self.prepared_size {
            self.prepare_next_range();
        }
    }

    #[cold]
    fn prepare_next_range(&mut self) {
        let step = self.prepared_size.clamp(rustix::param::page_size(), HUGE_PAGE_SIZE);
        let range = self.prepared_size..self.prepared_size + step;
        self.prepared_size = range.end;
        let [stamp_start, stamp_end] = [range.start, range.end].map(|size| self.stamp_offset + get_stamp_size(size));
        let mut ranges = [stamp_start..stamp_end, range.clone()].into_iter().filter(|range| !range.is_empty());
        match self.file.as_ref().map(|file| ranges.try_for_each(|range| self.map_file_range(file, range))) {
            Some(Ok(())) => self.get_header_mut().record_count = (range.end / size_of::<Entry>()).az(),
            Some(Err(error)) => {
                log_file_error(&error);
                (self.file, self.get_header_mut().is_file_incomplete) = (None, 1);
            }
            None => {}
        }
        if range.end >= HUGE_PAGE_SIZE {
            let page_address = self.start.addr().get() + range.end - HUGE_PAGE_SIZE;
            let page_offset = page_address - self.reservation.as_ptr().addr();
            let _ = self.reservation.advise_range(Advice::HugePage, page_offset, HUGE_PAGE_SIZE);
            collapse_huge_page(page_address);
        }
    }

    /// Allocates the pages first, because a write to a hole of a full tmpfs would raise SIGBUS.
    fn map_file_range(&self, file: &File, range: Range<usize>) -> io::Result<()> {
        fallocate(file, FallocateFlags::empty(), range.start as u64, range.len() as u64)?;
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: `range` is inside `reservation`, and has never been written, so zeros replace zeros.
        unsafe {
            let address = self.start.as_ptr().byte_add(range.start).cast();
            mmap(address, range.len(), protection, flags, file, range.start as u64)?;
        }
        Ok(())
    }
}

/// Returns the size of the pages that hold the stamps of `entry_size` bytes of entries.
fn get_stamp_size(entry_size: usize) -> usize {
    (entry_size / size_of::<Entry>() * size_of::<Stamp>()).next_multiple_of(rustix::param::page_size())
}

fn log_file_error(error: &io::Error) {
    tracing::warn!(%error, "cannot keep a connection table in --runtime-directory; a crash will lose its connections");
}

/// Never reuses a file, which another process could have mapped.
fn create_file(path: &Path) -> io::Result<File> {
    let _ = fs::remove_file(path);
    File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
}

/// Moves the memory at `address` into one huge page, which makes random accesses much faster. The kernel waits for
/// every CPU meanwhile, so another thread does it.
fn collapse_huge_page(address: usize) {
    static COLLAPSER: LazyLock<Sender<usize>> = LazyLock::new(|| {
        let (sender, addresses) = channel();
        let collapse_page = |address| {
            for attempt in 0..COLLAPSE_ATTEMPTS {
                // SAFETY: the advice changes no content, also if the table is gone and the address has another use.
                let result =
                    unsafe { libc::madvise(ptr::without_provenance_mut(address), HUGE_PAGE_SIZE, MADV_COLLAPSE) };
                if result == 0 || io::Error::last_os_error().kind() != io::ErrorKind::WouldBlock {
                    break;
                }
                std::thread::sleep(COLLAPSE_RETRY_DELAY * (1 << attempt));
            }
        };
        let thread = std::thread::Builder::new().name("page-collapser".into());
        let _ = thread.spawn(move || {
            crate::worker::use_main_thread_cpus();
            addresses.into_iter().for_each(collapse_page)
        });
        sender
    });
    // Without the thread, the table stays in small pages.
    let _ = COLLAPSER.send(address);
}

impl Deref for EntryArray {
    type Target = [Entry];

    #[inline(always)]
    fn deref(&self) -> &[Entry] {
        // SAFETY: `reservation` holds `length` aligned entries from `start`, any bytes are a valid `Entry`, and no other
        // process writes the file.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.length) }
    }
}

impl DerefMut for EntryArray {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [Entry] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.length) }
    }
}
