//! Signals a front end's eventfd without ever blocking.
//!
//! A `write` blocks if the counter is full, unless the descriptor is nonblocking, and the front end shares and can change
//! both. The completion of an asynchronous request increments the counter from inside the kernel, which never waits.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr;
use std::sync::OnceLock;

use az::Az;
use libc::{c_long, c_ulong};

const IOCB_CMD_POLL: u16 = 5;
const IOCB_FLAG_RESFD: u32 = 1;
/// The completions that the context holds, and that one call collects.
const EVENT_CAPACITY: usize = 256;
/// Other workers can fill the context again between a collection and the next attempt.
const MAX_ATTEMPTS: usize = 8;

/// `struct iocb` of `linux/aio_abi.h`.
#[derive(Default)]
#[repr(C)]
struct Request {
    data: u64,
    key_and_write_flags: [u32; 2],
    operation: u16,
    priority: i16,
    descriptor: u32,
    poll_events: u64,
    length_offset_and_reserved: [u64; 3],
    flags: u32,
    signaled_descriptor: u32,
}

/// Returns the process's context, which lasts until it exits.
pub(super) fn get_context() -> io::Result<c_ulong> {
    static CONTEXT: OnceLock<c_ulong> = OnceLock::new();
    static CREATION: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    if let Some(&context) = CONTEXT.get() {
        return Ok(context);
    }
    let _guard = CREATION.lock();
    let mut context = CONTEXT.get().copied().unwrap_or(0);
    // SAFETY: the kernel writes one `aio_context_t` to `context`.
    if context == 0 && unsafe { libc::syscall(libc::SYS_io_setup, EVENT_CAPACITY, &raw mut context) } < 0 {
        let error = io::Error::last_os_error();
        return Err(io::Error::other(format!("io_setup failed; check the sysctl fs.aio-max-nr: {error}")));
    }
    Ok(*CONTEXT.get_or_init(|| context))
}

/// Fails if `event` is not an eventfd.
pub(super) fn signal_event(event: BorrowedFd<'_>) -> io::Result<()> {
    let (context, descriptor) = (get_context()?, event.as_raw_fd().az::<u32>());
    // An eventfd is always readable or writable, so the request completes within its submission.
    let mut request = Request {
        operation: IOCB_CMD_POLL,
        descriptor,
        poll_events: (libc::POLLIN | libc::POLLOUT).az::<u64>(),
        flags: IOCB_FLAG_RESFD,
        signaled_descriptor: descriptor,
        ..Request::default()
    };
    let (requests, request_count): (_, c_long) = ([&raw mut request], 1);
    for _ in 0..MAX_ATTEMPTS {
        // SAFETY: `requests` has one valid request, which refers to no memory. The kernel copies it within the call.
        if unsafe { libc::syscall(libc::SYS_io_submit, context, request_count, requests.as_ptr()) } == request_count {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::WouldBlock {
            return Err(error);
        }
        collect_completions(context);
    }
    Err(io::ErrorKind::WouldBlock.into())
}

#[cold]
fn collect_completions(context: c_ulong) {
    let (mut events, min_count, timeout) =
        ([[0u64; 4]; EVENT_CAPACITY], c_long::from(0), ptr::null::<libc::timespec>());
    // SAFETY: `events` has room for `EVENT_CAPACITY` of `struct io_event`. With `min_count` 0 the call does not wait.
    unsafe { libc::syscall(libc::SYS_io_getevents, context, min_count, EVENT_CAPACITY, events.as_mut_ptr(), timeout) };
}
