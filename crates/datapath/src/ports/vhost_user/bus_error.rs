//! Survives SIGBUS in a front end's memory. The kernel sends it if the file has been truncated, or if a page that the
//! guest has returned through its balloon cannot be allocated again.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::{Ordering, compiler_fence};

use super::memory::GuestMemory;

static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

thread_local! {
    /// Null outside [`catch_bus_error`].
    static ACCESSED_MEMORY: Cell<*const GuestMemory> = const { Cell::new(ptr::null()) };
    static HAS_FAULTED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `access`, and also returns whether it faulted in `memory`. The mapping that faulted is then private and zeroed.
#[inline]
pub(super) fn catch_bus_error<T>(memory: &GuestMemory, access: impl FnOnce() -> T) -> (T, bool) {
    struct Scope;
    impl Drop for Scope {
        fn drop(&mut self) {
            compiler_fence(Ordering::SeqCst);
            ACCESSED_MEMORY.set(ptr::null());
        }
    }
    PREVIOUS_ACTION.get_or_init(install_handler);
    ACCESSED_MEMORY.set(memory);
    let scope = Scope;
    compiler_fence(Ordering::SeqCst);
    let result = access();
    drop(scope);
    (result, HAS_FAULTED.replace(false))
}

fn install_handler() -> libc::sigaction {
    // SAFETY: all zeros is a valid `sigaction`, and `handle_signal` has the signature that SA_SIGINFO asks for.
    unsafe {
        let [mut action, mut previous_action]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut previous_action);
        previous_action
    }
}

/// The faulting instruction runs again when this returns. For a fault elsewhere, it then meets the previous action.
extern "C" fn handle_signal(_: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and the pointer is set only while its thread borrows the memory.
    let (address, memory) = unsafe { ((*information).si_addr().addr(), ACCESSED_MEMORY.get().as_ref()) };
    let mut ranges = memory.into_iter().flat_map(GuestMemory::iter_mappings).map(|mapping| mapping.get_address_range());
    let is_replaced = ranges.find(|range| range.contains(&address)).is_some_and(|range| {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED | libc::MAP_NORESERVE;
        let (start, protection) = (ptr::without_provenance_mut(range.start), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: this replaces exactly one mapping, whose content may change at any time.
        unsafe { libc::mmap(start, range.len(), protection, flags, -1, 0) != libc::MAP_FAILED }
    });
    if is_replaced {
        HAS_FAULTED.set(true);
    } else if let Some(previous_action) = PREVIOUS_ACTION.get() {
        // SAFETY: the kernel returned this action.
        unsafe { libc::sigaction(libc::SIGBUS, previous_action, ptr::null_mut()) };
    }
}
