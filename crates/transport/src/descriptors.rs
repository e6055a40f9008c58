//! Prepares a process to hold many sockets.

use std::fs::File;
use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Each takes 8 bytes of kernel memory.
const PREALLOCATED_DESCRIPTOR_COUNT: u64 = 1 << 16;

/// Raises the soft limit on open files to the hard limit, and preallocates the descriptor table.
///
/// Linux doubles the table when it is full. In a process with several threads that waits for an RCU grace period, and
/// so stalls every thread that opens a socket for tens of milliseconds.
pub fn reserve_file_descriptors() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let count = maximum.unwrap_or(u64::MAX).min(PREALLOCATED_DESCRIPTOR_COUNT);
    match rustix::io::fcntl_dupfd_cloexec(File::open("/dev/null")?, count as i32 - 1) {
        // With EMFILE, the last descriptor is in use, as in a concurrent call, so the table already has its size.
        Ok(_) | Err(rustix::io::Errno::MFILE) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
