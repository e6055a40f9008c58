//! The probe port: frames arrive in UDP datagrams, and a reply reports each verdict.

use std::net::{SocketAddr, UdpSocket};

use bytes::BufMut;
use epochwall_policy::Direction;

use super::held::HeldFrames;
use super::{FRAME_CAPACITY, FrameBuffers, NextPoll, Port};
use crate::filter::{BATCH_SIZE, Batch, PortKind};
use crate::pipeline::Pipeline;
use crate::verdict::{BatchResult, Verdict};

const REPLY_LENGTH: usize = 25;

/// Every worker serves the one probe port, one at a time, so requests are answered in order.
pub(crate) struct ProbePort {
    /// Taken when the datapath is suspended.
    pub socket: Option<UdpSocket>,
    /// Whole requests, with their senders.
    held: HeldFrames<SocketAddr>,
}

impl ProbePort {
    /// `socket` must be nonblocking.
    pub fn new(socket: UdpSocket) -> Self {
        Self { socket: Some(socket), held: HeldFrames::new() }
    }
}

impl Port for ProbePort {
    fn poll_port(&mut self, pipeline: &mut Pipeline, buffers: &mut FrameBuffers) -> NextPoll {
        let Self { socket: Some(socket), held } = self else { return NextPoll::Never };
        let resubmit_requests = |held: &mut HeldFrames<_>, pipeline: &mut Pipeline, has_first_fragment| {
            held.resubmit_frames(has_first_fragment, pipeline.now, |&sender, request, can_hold| {
                answer_request(socket, pipeline, sender, request, can_hold)
                    .map_or(Verdict::Forward, |result| result.verdicts[0])
            });
        };
        resubmit_requests(held, pipeline, false);
        for _ in 0..BATCH_SIZE {
            let Ok((length, sender)) = socket.recv_from(&mut buffers[..FRAME_CAPACITY]) else {
                return held.get_next_turn();
            };
            pipeline.update_time();
            let request = &buffers[..length];
            let Some(result) = answer_request(socket, pipeline, sender, request, held.has_capacity()) else { continue };
            if result.verdicts[0] == Verdict::Hold {
                held.hold_frame(sender, request, pipeline.now);
            }
            resubmit_requests(held, pipeline, result.has_first_fragment);
        }
        NextPoll::Immediately
    }
}

/// Replies unless the frame is held. Returns `None`, without a reply, for a datagram that is not a request.
fn answer_request(
    socket: &UdpSocket,
    pipeline: &mut Pipeline,
    sender: SocketAddr,
    request: &[u8],
    can_hold: bool,
) -> Option<BatchResult> {
    let (tag, rest) = request.split_first_chunk::<8>()?;
    let (&[direction, id_length], rest) = rest.split_first_chunk()?;
    let direction = *Direction::ALL.get(usize::from(direction))?;
    let (id, frame) = rest.split_at_checked(id_length.into())?;
    let id = str::from_utf8(id).unwrap_or_default();
    let (vm, nic) = id.split_once('/').map_or((id, None), |(vm, nic)| (vm, Some(nic)));
    let batch = Batch { direction, frames: &[frame], port_kind: PortKind::Test, nic, can_hold };
    let result = pipeline.process_batch(vm, &batch);
    let verdict_number = match result.verdicts[0] {
        Verdict::Hold => return Some(result),
        Verdict::Forward => 0,
        Verdict::Drop(reason) => reason as u8,
    };
    let mut reply = [0; REPLY_LENGTH];
    let mut writer = reply.as_mut_slice();
    writer.put_slice(tag);
    writer.put_u8(verdict_number);
    writer.put_u64(result.epoch);
    writer.put_u64(result.version);
    // Like any datagram, a reply may be lost.
    let _ = socket.send_to(&reply, sender);
    Some(result)
}
