//! The flow cache of one port: the memory that the agent shares with the kernel, and the logic that both compile.
//!
//! The kernel repeats the agent's verdicts and never makes one. A frame that [`match_frame`] refuses goes to the agent.
//! `tcx/lib.rs` is the eBPF entry point, and tests run the same functions in user space.
//!
//! Everything is inlined, because the program is one function. Loops over slots are unrolled for the verifier.

#![no_std]
#![forbid(unsafe_code)]
// The program is built without dependencies, so narrowing casts cannot use `az`. Each is meant to wrap.
#![allow(clippy::cast_possible_truncation)]

pub mod layout;
mod lookup;
mod order;
mod parser;
mod sequence;

pub use lookup::{Environment, MAX_FRAME_SEGMENTS, Offloads, Segmentation, match_frame};
pub use parser::{HEADER_CAPACITY, Headers, Key, Packet, parse_packet};
pub use sequence::{SEQUENCE_WINDOW, SequenceNumbers};

/// The instructions of `tcx/lib.rs`. Each reference to [`layout::Memory`] lacks the descriptor of its map.
pub const PROGRAM: &[u8] = include_bytes!("../tcx/program.bin");

/// The socket mark of a frame that has missed the cache, and that its interface receives a second time for the agent.
pub const MISS_MARK: u32 = 0x4557_4c4d;
/// The socket mark without which the `tc` filter of a guest's interface drops a frame to the VM.
pub const AGENT_MARK: u32 = 0x4557_4c4c;

/// The index of a direction.
pub const INGRESS: usize = 0;
pub const EGRESS: usize = 1;

pub const TCP: u8 = 6;
pub const UDP: u8 = 17;

pub mod tcp_flag {
    pub const FIN: u8 = 0x01;
    pub const SYN: u8 = 0x02;
    pub const RST: u8 = 0x04;
    pub const ACK: u8 = 0x10;
}
