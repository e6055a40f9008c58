//! The memory of one table's entries. It is a file in tmpfs where possible, so that the entries outlive a crash of the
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

use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use super::TABLE_MARKER_NAME;
use super::entry::Entry;
use crate::memory::HUGE_PAGE_SIZE;

/// Linux 6.1 has it. Unlike `MADV_HUGEPAGE`, it does not depend on the system's settings for tmpfs.
const MADV_COLLAPSE: libc::c_int = 25;
const COLLAPSE_ATTEMPTS: u32 = 8;
const COLLAPSE_RETRY_DELAY: Duration = Duration::from_millis(1);

/// Zeroed entries at a fixed address. Call [`Self::grow_to`] before writing one.
pub(super) struct EntryArray {
    /// Anonymous memory, of which the first `file_size` bytes from `start` are replaced by the file.
    reservation: MmapRaw,
    /// Aligned to a huge page.
    start: NonNull<Entry>,
    length: usize,
    /// Doubles up to one huge page, and then grows by one at a time.
    prepared_size: usize,
    /// Absent once it could not grow.
    file: Option<File>,
    /// The [`TABLE_MARKER_NAME`] in the directory of `file`.
    marker_path: Option<Box<Path>>,
}

// SAFETY: `start` points into `reservation`, which the array owns.
unsafe impl Send for EntryArray {}

impl EntryArray {
    /// Creates the file at `path`, if there is one. Without it, the entries are lost with the process.
    ///
    /// # Panics
    /// If the address space is exhausted, as `Vec` does.
    pub fn new(length: usize, path: Option<&Path>) -> Self {
        let size = (length * size_of::<Entry>()).next_multiple_of(HUGE_PAGE_SIZE) + HUGE_PAGE_SIZE;
        let reservation = MmapOptions::new().len(size).no_reserve_swap().map_anon();
        let reservation = MmapRaw::from(reservation.unwrap_or_else(|error| panic!("cannot map {size} bytes: {error}")));
        // A kernel without transparent huge pages refuses the advice.
        let _ = reservation.advise(Advice::NoHugePage);
        let start = reservation.as_mut_ptr().map_addr(|address| address.next_multiple_of(HUGE_PAGE_SIZE));
        let start = NonNull::new(start.cast()).expect("a mapping is not at address 0");
        let marker_path = path.map(|path| path.with_file_name(TABLE_MARKER_NAME).into());
        let mut array = Self { reservation, start, length, prepared_size: 0, file: None, marker_path };
        match path.map(create_file).transpose() {
            Ok(file) => array.file = file,
            Err(error) => array.handle_file_error(&error),
        }
        array.grow_to(1);
        array
    }

    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// Removes the marker before any entry is written to private memory.
    fn handle_file_error(&mut self, error: &io::Error) {
        self.file = None;
        self.marker_path.iter().for_each(|path| drop(fs::remove_file(path)));
        tracing::warn!(%error, "cannot keep a connection table in --runtime-directory; a crash will lose its connections");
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
        if let Some(Err(error)) = self.file.as_ref().map(|file| self.map_file_range(file, range.clone())) {
            self.handle_file_error(&error);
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
