//! Maps the executable's code in huge pages of the page cache, which all processes of that executable share.
//!
//! A node that wakes for one message runs a few hundred functions once each, and with small pages most of them miss the TLB.
//! See journal/code-in-huge-pages.md.

use std::io;
use std::ops::Range;
use std::time::Duration;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The `libc` crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;
/// The kernel refuses a page that is being written back, or that another process is collapsing.
const ATTEMPT_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(100);

// The linker puts this section after the code, which pads the code to a whole number of huge pages.
std::arch::global_asm!(
    ".pushsection .code_end, \"axR\", @progbits",
    ".balign {HUGE_PAGE_BYTES}",
    ".globl epochwall_code_end",
    ".hidden epochwall_code_end",
    "epochwall_code_end: int3",
    ".popsection",
    HUGE_PAGE_BYTES = const HUGE_PAGE_BYTES,
);

unsafe extern "C" {
    /// The linker defines it at the executable's first byte.
    safe static __executable_start: u8;
    safe static epochwall_code_end: u8;
}

/// Returns at once, because the kernel may have to read the code from the disk. Where it cannot use huge pages for the
/// file, the pages stay small.
pub fn map_code_in_huge_pages() {
    let collapse_pages = || {
        let mut addresses = Vec::from_iter(get_code_range().step_by(HUGE_PAGE_BYTES));
        for _ in 0..ATTEMPT_COUNT {
            addresses.retain(|&address| {
                collapse_page(address).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            });
            if addresses.is_empty() {
                break;
            }
            std::thread::sleep(RETRY_DELAY);
        }
    };
    drop(std::thread::Builder::new().name("code-pages".into()).spawn(collapse_pages));
}

/// Includes the constants, which precede the code.
fn get_code_range() -> Range<usize> {
    (&raw const __executable_start).addr().next_multiple_of(HUGE_PAGE_BYTES)..(&raw const epochwall_code_end).addr()
}

fn collapse_page(address: usize) -> io::Result<()> {
    // SAFETY: `MADV_COLLAPSE` changes neither the content nor the protection of any memory, and fails for an unmapped range.
    let status = unsafe { libc::madvise(std::ptr::without_provenance_mut(address), HUGE_PAGE_BYTES, MADV_COLLAPSE) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_ends_at_a_huge_page_of_the_executable() {
        let (start, end) = ((&raw const __executable_start).addr(), get_code_range().end);
        assert!((end - start).is_multiple_of(HUGE_PAGE_BYTES), "{start:x}..{end:x}");
        let functions = [get_code_range as *const (), std::thread::yield_now as *const ()];
        assert!(functions.iter().all(|function| (start..end).contains(&function.addr())), "{functions:?}");
    }
}
