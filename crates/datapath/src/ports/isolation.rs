//! The tcx program that disconnects a TAP from the host's own network stack. Unlike a `tc` filter, it needs no qdisc, so
//! the hypervisor can replace those.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use epochwall_flow_cache_program::AGENT_MARK;

use crate::bpf::{self, Hook, Position};

const HOOKS: [Hook; 2] = [Hook::Ingress, Hook::Egress];
const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;

/// Drops each frame that lacks [`AGENT_MARK`]. No frame from a guest has it.
pub struct IsolationProgram {
    descriptor: OwnedFd,
    pub id: u32,
}

impl IsolationProgram {
    /// Fails if the kernel lacks tcx, or the process lacks `CAP_BPF`.
    pub fn load(interface_index: u32) -> io::Result<Self> {
        bpf::list_programs(interface_index, Hook::Ingress)?;
        let descriptor = bpf::load_program(build_instructions().as_flattened(), c"Apache-2.0", b"epochwall_guard\0")?;
        Ok(Self { id: bpf::read_id(descriptor.as_fd())?, descriptor })
    }

    /// Blocks for an RCU grace period. The program precedes `next_program_id`, or is the last.
    pub fn attach(&self, interface_index: u32, is_ingress: bool, next_program_id: Option<u32>) -> io::Result<()> {
        let position = next_program_id.map_or(Position::Last, Position::Before);
        bpf::attach_program(interface_index, select_hook(is_ingress), position, self.descriptor.as_fd())
    }

    /// Returns the ids of all programs of one direction, in the order in which they run. A kernel without tcx has none.
    pub fn list_programs(interface_index: u32, is_ingress: bool) -> Vec<u32> {
        bpf::list_programs(interface_index, select_hook(is_ingress)).map(|(ids, _)| ids).unwrap_or_default()
    }

    /// Blocks for an RCU grace period in each direction.
    pub fn detach(interface_index: u32, id: u32) -> io::Result<()> {
        HOOKS.into_iter().try_for_each(|hook| bpf::detach_program(interface_index, hook, id))
    }
}

fn select_hook(is_ingress: bool) -> Hook {
    if is_ingress { Hook::Ingress } else { Hook::Egress }
}

fn build_instructions() -> [[u8; 8]; 5] {
    const LOAD_WORD: u8 = 0x61;
    const MOVE_CONSTANT: u8 = 0xb7;
    const JUMP_IF_EQUAL: u8 = 0x15;
    const EXIT: u8 = 0x95;
    /// In `struct __sk_buff`, whose address is in register 1.
    const MARK_OFFSET: i16 = 8;
    let encode_instruction = |opcode: u8, destination: u8, source: u8, offset: i16, constant: i32| {
        let registers =
            if cfg!(target_endian = "little") { source << 4 | destination } else { destination << 4 | source };
        let ([first, second], constant) = (offset.to_ne_bytes(), constant.to_ne_bytes());
        [opcode, registers, first, second, constant[0], constant[1], constant[2], constant[3]]
    };
    [
        encode_instruction(LOAD_WORD, 2, 1, MARK_OFFSET, 0),
        encode_instruction(MOVE_CONSTANT, 0, 0, 0, TCX_NEXT),
        encode_instruction(JUMP_IF_EQUAL, 2, 0, 1, AGENT_MARK.cast_signed()),
        encode_instruction(MOVE_CONSTANT, 0, 0, 0, TCX_DROP),
        encode_instruction(EXIT, 0, 0, 0, 0),
    ]
}
