//! Selects the process's allocator by its subcommand.
//!
//! A store node frees most of its memory on another thread than the one that allocated it, which is slow in glibc. mimalloc
//! would triple an agent's memory, and save it no CPU time (journal/allocator.md).

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::OnceLock;

use mimalloc::MiMalloc;
use rustix::fs::{Mode, OFlags};

const MIMALLOC_SUBCOMMANDS: [&[u8]; 2] = [b"store", b"bench"];
/// `PATH_MAX` for the program's name, and the subcommand.
const COMMAND_LINE_BYTES: usize = 4096 + 32;

/// Decides at the first allocation, which precedes `main`.
#[derive(Default)]
pub struct SubcommandAllocator {
    is_mimalloc: OnceLock<bool>,
}

impl SubcommandAllocator {
    pub const fn new() -> Self {
        Self { is_mimalloc: OnceLock::new() }
    }

    #[inline]
    fn is_mimalloc(&self) -> bool {
        *self.is_mimalloc.get_or_init(|| read_preference().unwrap_or(false))
    }
}

/// Allocates nothing, unlike `std::env::args`.
fn read_preference() -> rustix::io::Result<bool> {
    let file = rustix::fs::open(c"/proc/self/cmdline", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
    let mut command_line = [0; COMMAND_LINE_BYTES];
    let length = rustix::io::read(file, &mut command_line)?;
    Ok(prefers_mimalloc(&command_line[..length]))
}

fn prefers_mimalloc(command_line: &[u8]) -> bool {
    command_line.split(|&byte| byte == 0).nth(1).is_some_and(|subcommand| MIMALLOC_SUBCOMMANDS.contains(&subcommand))
}

// SAFETY: `is_mimalloc` never changes, so every call goes unchanged to the one allocator that owns all blocks.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for SubcommandAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's obligations are the same.
        unsafe { if self.is_mimalloc() { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's obligations are the same.
        unsafe { if self.is_mimalloc() { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the selected allocator has returned `block`.
        unsafe { if self.is_mimalloc() { MiMalloc.dealloc(block, layout) } else { System.dealloc(block, layout) } }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the selected allocator has returned `block`.
        unsafe {
            if self.is_mimalloc() { MiMalloc.realloc(block, layout, size) } else { System.realloc(block, layout, size) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_subcommand_selects_the_allocator() {
        assert!(prefers_mimalloc(b"/usr/bin/epochwall\0store\0--listen\0"));
        for command_line in [&b"store\0agent\0store\0"[..], b"epochwall\0stores\0", b"epochwall\0", b""] {
            assert!(!prefers_mimalloc(command_line), "{}", command_line.escape_ascii());
        }
    }
}
