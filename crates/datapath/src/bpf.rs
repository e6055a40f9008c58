//! The commands of `bpf(2)` that ports use. Each structure is the start of a member of `union bpf_attr`.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use az::Az;

const MAP_CREATE: u32 = 0;
const PROG_LOAD: u32 = 5;
const PROG_ATTACH: u32 = 8;
const PROG_DETACH: u32 = 9;
const MAP_GET_FD_BY_ID: u32 = 14;
const OBJ_GET_INFO_BY_FD: u32 = 15;
const PROG_QUERY: u32 = 16;

const MAP_TYPE_ARRAY: u32 = 2;
const PROG_TYPE_SCHED_CLS: u32 = 3;
const F_BEFORE: u32 = 1 << 3;
const F_AFTER: u32 = 1 << 4;
const F_ID: u32 = 1 << 5;
const F_MMAPABLE: u32 = 1 << 10;
/// `BPF_MPROG_MAX`.
const MAX_PROGRAM_COUNT: usize = 64;

/// What `bpftool` shows for a map or a program.
pub(crate) type ObjectName = [u8; 16];

/// The tcx values of `enum bpf_attach_type`.
#[derive(Clone, Copy)]
pub(crate) enum Hook {
    Ingress = 46,
    Egress = 47,
}

#[derive(Clone, Copy)]
pub(crate) enum Position {
    First,
    /// Directly before the program with this id.
    Before(u32),
    Last,
}

/// # Safety
/// `attributes` must have the layout that `command` reads, and each address in it must be valid for the command's use.
unsafe fn run_command<T>(command: u32, attributes: &mut T) -> io::Result<i32> {
    // SAFETY: the caller guarantees it. The kernel takes the bytes beyond `attributes` as zeros.
    let result = unsafe { libc::syscall(libc::SYS_bpf, command, std::ptr::from_mut(attributes), size_of::<T>()) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result.az()) }
}

/// # Safety
/// As for [`run_command`], and `command` must return a new descriptor.
unsafe fn open_object<T>(command: u32, attributes: &mut T) -> io::Result<OwnedFd> {
    // SAFETY: the caller guarantees it.
    unsafe { run_command(command, attributes).map(|descriptor| OwnedFd::from_raw_fd(descriptor)) }
}

/// Creates an array of one zeroed value, which can be mapped.
pub(crate) fn create_array(value_size: usize, name: &ObjectName) -> io::Result<OwnedFd> {
    #[repr(C)]
    struct Attributes([u32; 7], [u8; 16]);
    // The type, the sizes of a key and a value, the number of values, and the flags.
    let fields = [MAP_TYPE_ARRAY, 4, value_size.az(), 1, F_MMAPABLE, 0, 0];
    // SAFETY: the attributes hold no address.
    unsafe { open_object(MAP_CREATE, &mut Attributes(fields, *name)) }
}

/// Needs `CAP_SYS_ADMIN`.
pub(crate) fn open_map(map_id: u32) -> io::Result<OwnedFd> {
    // SAFETY: the attributes hold no address.
    unsafe { open_object(MAP_GET_FD_BY_ID, &mut [map_id]) }
}

/// The error of a program that the verifier refuses has the end of its log.
pub(crate) fn load_program(instructions: &[u8], license: &CStr, name: &ObjectName) -> io::Result<OwnedFd> {
    #[repr(C)]
    struct Attributes {
        program_type: u32,
        instruction_count: u32,
        instructions: u64,
        license: u64,
        log_level: u32,
        log_size: u32,
        log: u64,
        kernel_version_and_flags: [u32; 2],
        name: [u8; 16],
    }
    let load_with_log = |log: &mut [u8]| {
        let mut attributes = Attributes {
            program_type: PROG_TYPE_SCHED_CLS,
            instruction_count: (instructions.len() / 8).az(),
            instructions: instructions.as_ptr() as u64,
            license: license.as_ptr() as u64,
            log_level: (!log.is_empty()).into(),
            log_size: log.len().az(),
            log: if log.is_empty() { 0 } else { log.as_mut_ptr() as u64 },
            kernel_version_and_flags: [0; 2],
            name: *name,
        };
        // SAFETY: the three buffers have the stated lengths, and outlive the call.
        unsafe { open_object(PROG_LOAD, &mut attributes) }
    };
    load_with_log(&mut []).or_else(|error| {
        let mut log = [0; 4096];
        load_with_log(&mut log).map_err(|_| {
            let text = CStr::from_bytes_until_nul(&log).unwrap_or_default().to_string_lossy();
            // The last line has statistics.
            match text.lines().rev().nth(1) {
                Some(reason) => io::Error::other(format!("{error}; the verifier says: {reason}")),
                None => error,
            }
        })
    })
}

/// Returns the first fields of `struct bpf_map_info` or `struct bpf_prog_info`.
fn read_information(object: BorrowedFd<'_>) -> io::Result<[u32; 4]> {
    #[repr(C)]
    struct Attributes(i32, u32, u64);
    let mut fields = [0; 4];
    let mut attributes = Attributes(object.as_raw_fd(), size_of_val(&fields).az(), fields.as_mut_ptr() as u64);
    // SAFETY: the kernel writes at most the stated length to `fields`.
    unsafe { run_command(OBJ_GET_INFO_BY_FD, &mut attributes) }.map(|_| fields)
}

/// Of a map or a program.
pub(crate) fn read_id(object: BorrowedFd<'_>) -> io::Result<u32> {
    read_information(object).map(|[_, id, ..]| id)
}

pub(crate) fn read_value_size(map: BorrowedFd<'_>) -> io::Result<usize> {
    read_information(map).map(|[.., value_size]| value_size as usize)
}

#[repr(C)]
#[derive(Default)]
struct AttachAttributes {
    interface_index: u32,
    program: i32,
    attach_type: u32,
    flags: u32,
    replaced_program: i32,
    relative_id: u32,
    expected_revision: u64,
}

/// Unlike a link, the attachment outlives the process.
pub(crate) fn attach_program(
    interface_index: u32,
    hook: Hook,
    position: Position,
    program: BorrowedFd<'_>,
) -> io::Result<()> {
    let (program, attach_type) = (program.as_raw_fd(), hook as u32);
    let (flags, relative_id) = match position {
        Position::First => (F_BEFORE, 0),
        Position::Before(id) => (F_BEFORE | F_ID, id),
        Position::Last => (F_AFTER, 0),
    };
    let mut attributes =
        AttachAttributes { interface_index, program, attach_type, flags, relative_id, ..Default::default() };
    // SAFETY: the attributes hold no address.
    unsafe { run_command(PROG_ATTACH, &mut attributes) }.map(drop)
}

/// Returns the ids of the programs at `hook`, in order, and the revision of that list.
pub(crate) fn list_programs(interface_index: u32, hook: Hook) -> io::Result<(Vec<u32>, u64)> {
    #[repr(C)]
    #[derive(Default)]
    struct Attributes {
        interface_index: u32,
        attach_type: u32,
        flags: [u32; 2],
        program_ids: u64,
        count: u32,
        padding: u32,
        other_lists: [u64; 3],
        revision: u64,
    }
    let mut ids = vec![0u32; MAX_PROGRAM_COUNT];
    let (program_ids, count) = (ids.as_mut_ptr() as u64, ids.len().az());
    let mut attributes =
        Attributes { interface_index, attach_type: hook as u32, program_ids, count, ..Default::default() };
    // SAFETY: the kernel writes at most `count` ids to `ids`.
    unsafe { run_command(PROG_QUERY, &mut attributes) }?;
    ids.truncate(attributes.count as usize);
    Ok((ids, attributes.revision))
}

/// Returns when the program no longer runs on the interface, also if it or the interface is gone.
///
/// Opening a program by its id needs `CAP_SYS_ADMIN`, so this names its position instead.
pub(crate) fn detach_program(interface_index: u32, hook: Hook, program_id: u32) -> io::Result<()> {
    loop {
        let result = list_programs(interface_index, hook).and_then(|(ids, expected_revision)| {
            let (flags, relative_id) = match ids.iter().position(|&id| id == program_id) {
                None => return Ok(()),
                Some(0) => (F_BEFORE, 0),
                Some(position) => (F_AFTER | F_ID, ids[position - 1]),
            };
            let fields = AttachAttributes { flags, relative_id, expected_revision, ..Default::default() };
            let mut attributes = AttachAttributes { interface_index, attach_type: hook as u32, ..fields };
            // SAFETY: the attributes hold no address.
            unsafe { run_command(PROG_DETACH, &mut attributes) }.map(drop)
        });
        match result.as_ref().err().and_then(io::Error::raw_os_error) {
            Some(libc::ESTALE) => {}
            Some(libc::ENODEV) => return Ok(()),
            _ => return result,
        }
    }
}
