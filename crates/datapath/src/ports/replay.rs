//! Replays captured frames through a worker, and reports their verdicts.

use std::io::{self, Read};
use std::sync::mpsc::Sender;

use bytes::Bytes;
use epochwall_policy::{Direction, Id};
use pcap_file::DataLink;
use pcap_file::pcap::PcapReader;
use pcap_file::pcapng::{Block, PcapNgReader};

use super::held::HeldFrames;
use super::{FrameBuffers, NextPoll, Port};
use crate::filter::{BATCH_SIZE, Batch, PortKind};
use crate::pipeline::Pipeline;
use crate::verdict::Verdict;
use crate::{ConnectionTable, DropReason};

const PCAPNG_MAGIC: [u8; 4] = [0x0a, 0x0d, 0x0d, 0x0a];

#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error("not a readable pcap or pcapng file after {frame_count} frames: {reason}")]
    Malformed { frame_count: usize, reason: String },
    #[error("the capture has link type {0:?}; capture on one Ethernet interface, not on \"any\"")]
    NotEthernet(DataLink),
    #[error("frame {number} has {captured} of its {original} bytes; capture whole frames (tcpdump -s 0)")]
    TruncatedFrame { number: usize, captured: usize, original: u32 },
}

/// Returns the Ethernet frames of a pcap or pcapng file.
pub fn read_capture(mut reader: impl Read) -> Result<Vec<Bytes>, CaptureError> {
    let mut frames = Vec::new();
    let result = read_frames(&mut reader, &mut frames);
    let describe_error =
        |error: anyhow::Error| CaptureError::Malformed { frame_count: frames.len(), reason: format!("{error:#}") };
    result.map_err(|error| error.downcast().unwrap_or_else(describe_error))?;
    Ok(frames)
}

fn read_frames(reader: &mut dyn Read, frames: &mut Vec<Bytes>) -> anyhow::Result<()> {
    let mut add_frame = |data: &[u8], original: u32| {
        if data.len() < original as usize {
            return Err(CaptureError::TruncatedFrame { number: frames.len() + 1, captured: data.len(), original });
        }
        frames.push(Bytes::copy_from_slice(&data[..original as usize]));
        Ok(())
    };
    let check_link = |link| if link == DataLink::ETHERNET { Ok(()) } else { Err(CaptureError::NotEthernet(link)) };
    let mut magic = [0; 4];
    reader.read_exact(&mut magic)?;
    let reader = io::Cursor::new(magic).chain(reader);
    if magic != PCAPNG_MAGIC {
        let mut reader = PcapReader::new(reader)?;
        check_link(reader.header().datalink)?;
        while let Some(packet) = reader.next_packet().transpose()? {
            add_frame(packet.data(), packet.orig_len())?;
        }
        return Ok(());
    }
    let mut reader = PcapNgReader::new(reader)?;
    while let Some((block, _)) = reader.next_block().transpose()? {
        match block {
            Block::InterfaceDescription(interface) => check_link(interface.linktype)?,
            Block::EnhancedPacket(packet) => add_frame(&packet.data, packet.original_len)?,
            Block::SimplePacket(packet) => add_frame(&packet.data, packet.original_len)?,
            Block::Packet(packet) => add_frame(&packet.data, packet.original_len)?,
            _ => {}
        }
    }
    Ok(())
}

pub(crate) struct ReplayPort {
    vm: Id,
    nic: Option<Id>,
    frames: Vec<(Direction, Bytes)>,
    /// Replaces the VM's table, so that a replay never opens a path for live traffic.
    connections: ConnectionTable,
    /// One for each submitted frame. A held frame has `MissingFirstFragment` until it is released.
    results: Vec<Result<(), DropReason>>,
    /// With the index of each frame.
    held: HeldFrames<usize>,
    result_sender: Sender<Vec<Result<(), DropReason>>>,
}

impl ReplayPort {
    pub fn new(
        vm: Id,
        nic: Option<Id>,
        frames: Vec<(Direction, Bytes)>,
        connections: ConnectionTable,
        result_sender: Sender<Vec<Result<(), DropReason>>>,
    ) -> Self {
        Self { vm, nic, frames, connections, results: Vec::new(), held: HeldFrames::new(), result_sender }
    }
}

impl Port for ReplayPort {
    fn poll_port(&mut self, pipeline: &mut Pipeline, _: &mut FrameBuffers) -> NextPoll {
        let Self { vm, nic, frames, connections, results, held, result_sender } = self;
        let nic = nic.as_ref().map(Id::as_str);
        let submit_frame = |pipeline: &mut Pipeline, index: usize, can_hold| {
            let (direction, frame) = &frames[index];
            let batch = Batch { direction: *direction, frames: &[frame], port_kind: PortKind::Test, nic, can_hold };
            pipeline.process_batch_with_table(vm.as_str(), &batch, Some(connections))
        };
        let to_result = |verdict| match verdict {
            Verdict::Forward => Ok(()),
            Verdict::Hold => Err(DropReason::MissingFirstFragment),
            Verdict::Drop(reason) => Err(reason),
        };
        for (index, (_, frame)) in frames.iter().enumerate().skip(results.len()).take(BATCH_SIZE) {
            let result = submit_frame(pipeline, index, held.has_capacity());
            results.push(to_result(result.verdicts[0]));
            if result.verdicts[0] == Verdict::Hold {
                held.hold_frame(index, frame, pipeline.now);
            }
            held.resubmit_frames(result.has_first_fragment, pipeline.now, |&index, _, can_hold| {
                let verdict = submit_frame(pipeline, index, can_hold).verdicts[0];
                results[index] = to_result(verdict);
                verdict
            });
        }
        if results.len() < frames.len() {
            return NextPoll::Immediately;
        }
        frames.clear();
        // The receiver waits for this message.
        let _ = result_sender.send(std::mem::take(results));
        NextPoll::Never
    }
}
