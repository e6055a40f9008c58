//! One connection to a switch: the negotiation, which never blocks, and the queues that it sets up.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use az::Az;
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::{FrontendReq, VhostUserHeaderFlag, VhostUserProtocolFeatures};

use super::super::connection::{MessageHeader, PROTOCOL_VERSION};
use super::super::descriptors::has_peer_closed;
use super::super::features::{self, Features};
use super::queues::{AVAILABLE_OFFSET, QUEUE_SIZE, Queues, USED_OFFSET, get_ring_address};

const REQUIRED_FEATURES: u64 =
    features::VERSION_1 | features::PROTOCOL_FEATURES | features::MERGED_BUFFERS | features::IN_ORDER;
/// Stands for the memory's address in this process, which the switch uses only to find the rings.
const MEMORY_BASE: u64 = 1 << 40;
/// A header and one number.
const REPLY_LENGTH: usize = size_of::<MessageHeader>() + size_of::<u64>();

/// The reply that the session waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    Features,
    ProtocolFeatures,
    QueueCount,
    /// To the request that follows the set-up of the queues.
    Completion,
    Running,
}

pub(super) struct Session {
    pub socket: OwnedFd,
    pub stage: Stage,
    pub features: Features,
    pub queues: Queues,
    /// Each serves all queues.
    pub kick: OwnedFd,
    pub call: OwnedFd,
}

impl Session {
    /// `socket` is nonblocking. Each session has new memory, which no earlier switch has mapped.
    pub fn start(socket: OwnedFd, pair_count: usize) -> io::Result<Self> {
        let create_event = || eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
        let (queues, kick, call) = (Queues::create(pair_count)?, create_event()?, create_event()?);
        let session = Self { socket, stage: Stage::Features, features: Features::default(), queues, kick, call };
        session.send_request(FrontendReq::GET_FEATURES, &[], None)?;
        Ok(session)
    }

    /// Handles each queued reply. A closed connection is `UnexpectedEof`.
    pub fn handle_replies(&mut self) -> io::Result<()> {
        while let Some(value) = self.receive_reply()? {
            self.stage = self.handle_reply(value)?;
        }
        Ok(())
    }

    /// A partial reply stays in the socket, where a successor finds it.
    fn receive_reply(&self) -> io::Result<Option<u64>> {
        let mut reply = [0; REPLY_LENGTH];
        match rustix::net::recv(&self.socket, &mut reply, RecvFlags::PEEK) {
            Ok((0, _)) | Err(Errno::CONNRESET) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok((REPLY_LENGTH, _)) => rustix::net::recv(&self.socket, &mut reply, RecvFlags::empty())?,
            Ok(_) if has_peer_closed(self.socket.as_fd()) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(_) | Err(Errno::AGAIN) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let (header, value) = reply.split_at(size_of::<MessageHeader>());
        let header @ [request, flags, length]: MessageHeader = bytemuck::pod_read_unaligned(header);
        let expected_request = match self.stage {
            Stage::Features | Stage::Completion => Some(FrontendReq::GET_FEATURES),
            Stage::ProtocolFeatures => Some(FrontendReq::GET_PROTOCOL_FEATURES),
            Stage::QueueCount => Some(FrontendReq::GET_QUEUE_NUM),
            Stage::Running => None,
        };
        let is_reply = flags & VhostUserHeaderFlag::REPLY.bits() != 0 && length as usize == value.len();
        if !is_reply || expected_request.map(u32::from) != Some(request) {
            return Err(io::Error::other(format!(
                "the message with the header {header:?} is no reply of a vhost-user back end"
            )));
        }
        Ok(Some(bytemuck::pod_read_unaligned(value)))
    }

    fn handle_reply(&mut self, value: u64) -> io::Result<Stage> {
        let pair_count = self.queues.pair_count;
        let require_bits = |bits: u64, kind: &str| match bits & !value {
            0 => Ok(bits),
            missing => Err(io::Error::other(format!(
                "the switch lacks the {kind} {missing:#x}, for {pair_count} pairs of queues"
            ))),
        };
        let select_if_several = |bits: u64| if pair_count > 1 { bits } else { 0 };
        match self.stage {
            Stage::Features => {
                let required =
                    require_bits(REQUIRED_FEATURES | select_if_several(features::MULTIPLE_QUEUES), "features")?;
                self.features = Features(required | value & features::OFFLOADS);
                self.send_request(FrontendReq::GET_PROTOCOL_FEATURES, &[], None).map(|()| Stage::ProtocolFeatures)
            }
            Stage::ProtocolFeatures => {
                let bits = require_bits(select_if_several(VhostUserProtocolFeatures::MQ.bits()), "protocol features")?;
                self.send_request(FrontendReq::SET_PROTOCOL_FEATURES, &[bits], None)?;
                match pair_count {
                    1 => self.set_up_queues(),
                    _ => self.send_request(FrontendReq::GET_QUEUE_NUM, &[], None).map(|()| Stage::QueueCount),
                }
            }
            Stage::QueueCount if value < pair_count as u64 => Err(io::Error::other(format!(
                "the switch has {value} pairs of queues, and the port needs {pair_count}"
            ))),
            Stage::QueueCount => self.set_up_queues(),
            Stage::Completion | Stage::Running => Ok(Stage::Running),
        }
    }

    /// DPDK counts a device's queues when the first pair starts, so each queue gets its call descriptor before that.
    fn set_up_queues(&self) -> io::Result<Stage> {
        let (indexes, mapping) = (0..2 * self.queues.pair_count, &self.queues.mapping);
        let join_fields = |first: usize, second: u32| bytemuck::cast::<_, u64>([first.az::<u32>(), second]);
        self.send_request(FrontendReq::SET_OWNER, &[], None)?;
        self.send_request(FrontendReq::SET_FEATURES, &[self.features.0], None)?;
        for index in indexes.clone() {
            self.send_request(FrontendReq::SET_VRING_CALL, &[index as u64], Some(self.call.as_fd()))?;
        }
        let table = [join_fields(1, 0), 0, mapping.extent.size, MEMORY_BASE, 0];
        self.send_request(FrontendReq::SET_MEM_TABLE, &table, Some(mapping.file.as_fd()))?;
        for index in indexes {
            let [descriptors, used, available] =
                [0, USED_OFFSET, AVAILABLE_OFFSET].map(|offset| get_ring_address(MEMORY_BASE, index, offset));
            self.send_request(FrontendReq::SET_VRING_NUM, &[join_fields(index, QUEUE_SIZE.into())], None)?;
            self.send_request(FrontendReq::SET_VRING_BASE, &[join_fields(index, 0)], None)?;
            self.send_request(
                FrontendReq::SET_VRING_ADDR,
                &[join_fields(index, 0), descriptors, used, available, 0],
                None,
            )?;
            self.send_request(FrontendReq::SET_VRING_KICK, &[index as u64], Some(self.kick.as_fd()))?;
            self.send_request(FrontendReq::SET_VRING_ENABLE, &[join_fields(index, 1)], None)?;
        }
        self.send_request(FrontendReq::GET_FEATURES, &[], None).map(|()| Stage::Completion)
    }

    /// The socket's buffer holds all requests of one stage.
    fn send_request(
        &self,
        request: FrontendReq,
        payload: &[u64],
        descriptor: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        let header: MessageHeader = [request.into(), PROTOCOL_VERSION, size_of_val(payload).az()];
        let message = [bytemuck::bytes_of(&header), bytemuck::cast_slice(payload)].concat();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if descriptor.is_some() {
            control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
        }
        match rustix::net::sendmsg(&self.socket, &[IoSlice::new(&message)], &mut control, SendFlags::NOSIGNAL) {
            Ok(length) if length == message.len() => Ok(()),
            Ok(_) | Err(Errno::AGAIN) => Err(io::Error::other("the switch does not read its requests")),
            Err(Errno::PIPE) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => Err(error.into()),
        }
    }
}
