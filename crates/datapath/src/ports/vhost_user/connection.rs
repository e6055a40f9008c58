//! The socket to one front end. The `vhost` crate decodes and answers its requests.
#![allow(unsafe_code)]

use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use az::Az;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use vhost::vhost_user::BackendReqHandler;
use vhost::vhost_user::message::{FrontendReq, MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE};

use super::backend::Backend;
use super::descriptors::{FrontEndDescriptors, check_descriptor, check_eventfd, check_memory_file};
use super::features::PROTOCOL_FEATURES;

/// The request, the flags and the payload's length.
pub(super) type MessageHeader = [u32; 3];
pub(super) const PROTOCOL_VERSION: u32 = 1;
const CONTROL_LENGTH: usize = rustix::cmsg_space!(ScmRights(MAX_ATTACHED_FD_ENTRIES));

pub(super) struct Connection {
    /// The socket is nonblocking. `handler` never gets it.
    descriptors: FrontEndDescriptors,
    handler: BackendReqHandler<Mutex<Backend>>,
    backend: Arc<Mutex<Backend>>,
}

impl Connection {
    /// Continues at a message boundary, with what `backend` has negotiated.
    ///
    /// The library's handler keeps the negotiated features to itself, and refuses `SET_VRING_ENABLE` before
    /// `SET_FEATURES`, which is when QEMU sends it. So the handler first negotiates with this function.
    pub fn new(descriptors: FrontEndDescriptors, backend: Backend) -> io::Result<Self> {
        // Otherwise a read would discard an out-of-band byte, and release its descriptors.
        rustix::net::sockopt::set_socket_oobinline(descriptors.get_socket(), true)?;
        let shared_backend = Arc::default();
        let handler = BackendReqHandler::from_stream(UnixStream::pair()?.0, Arc::clone(&shared_backend));
        let mut connection = Self { descriptors, handler, backend: shared_backend };
        for (request, payload) in [
            (FrontendReq::GET_FEATURES, &[][..]),
            (FrontendReq::SET_PROTOCOL_FEATURES, &backend.protocol_features.to_ne_bytes()),
            (FrontendReq::SET_FEATURES, &PROTOCOL_FEATURES.to_ne_bytes()),
        ] {
            let header: MessageHeader = [request.into(), PROTOCOL_VERSION, payload.len().az::<u32>()];
            connection.call_handler(&[bytemuck::bytes_of(&header), payload].concat(), &[], &mut Vec::new())?;
        }
        *connection.lock_backend() = backend;
        Ok(connection)
    }

    /// Passes one whole request to the library, and appends its reply, which can also accompany an error.
    ///
    /// The library spins while a read or write would block, as it does after the kernel has dropped descriptors. So
    /// each request has a socket pair of its own, where the end of the stream follows it.
    fn call_handler(&mut self, request: &[u8], descriptors: &[OwnedFd], reply: &mut Vec<u8>) -> io::Result<()> {
        let (mut sender, receiver) = UnixStream::pair()?;
        sender.set_nonblocking(true)?;
        let descriptors: Vec<_> = descriptors.iter().map(OwnedFd::as_fd).collect();
        let mut space = [MaybeUninit::uninit(); CONTROL_LENGTH];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        rustix::net::sendmsg(&sender, &[IoSlice::new(request)], &mut control, SendFlags::NOSIGNAL)?;
        sender.shutdown(Shutdown::Write)?;
        // SAFETY: both descriptors are open, and `handler` continues to own the second number.
        if unsafe { libc::dup3(receiver.as_raw_fd(), self.handler.as_raw_fd(), libc::O_CLOEXEC) } < 0 {
            return Err(io::Error::last_os_error());
        }
        let result = self.handler.handle_request().map_err(io::Error::other);
        receiver.shutdown(Shutdown::Write)?;
        sender.read_to_end(reply)?;
        result
    }

    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.descriptors.get_socket()
    }

    pub fn into_descriptors(self) -> FrontEndDescriptors {
        self.descriptors
    }

    /// Only the thread that has the port takes this lock.
    #[inline]
    pub fn lock_backend(&self) -> MutexGuard<'_, Backend> {
        self.backend.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether a whole request is queued. A closed connection is `UnexpectedEof`.
    ///
    /// A partial request stays in the socket, where a successor finds it.
    pub fn has_request(&self) -> io::Result<bool> {
        let mut header = MessageHeader::default();
        let header_length =
            match rustix::net::recv(self.get_socket(), bytemuck::bytes_of_mut(&mut header), RecvFlags::PEEK) {
                Ok((0, _)) | Err(Errno::CONNRESET) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(Errno::AGAIN) => return Ok(false),
                result => result?.0,
            };
        let [.., payload_length] = header.map(|field| field as usize);
        if payload_length > MAX_MSG_SIZE {
            return Err(io::Error::other(format!("a request of {payload_length} bytes exceeds {MAX_MSG_SIZE}")));
        }
        let mut descriptors = [PollFd::from_borrowed_fd(self.get_socket(), PollFlags::OUT | PollFlags::RDHUP)];
        poll(&mut descriptors, Some(&Timespec::default()))?;
        let events = descriptors[0].revents();
        if events.contains(PollFlags::RDHUP) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        } else if !events.contains(PollFlags::OUT) {
            return Err(io::Error::other("the front end does not read its replies"));
        }
        let queued_length = rustix::io::ioctl_fionread(self.get_socket())?.az::<usize>();
        Ok(header_length == size_of_val(&header) && queued_length >= header_length + payload_length)
    }

    /// Call this only after [`Self::has_request`].
    pub fn handle_request(&mut self) -> io::Result<()> {
        let mut descriptors = Vec::new();
        // After a success, each is an eventfd, or a file in memory.
        self.serve_request(&mut descriptors).inspect_err(|_| self.descriptors.add_refused_descriptors(descriptors))
    }

    /// Appends the request's descriptors to `descriptors`.
    fn serve_request(&mut self, descriptors: &mut Vec<OwnedFd>) -> io::Result<()> {
        let (mut header, mut reply) = (MessageHeader::default(), Vec::new());
        self.receive_bytes(bytemuck::bytes_of_mut(&mut header), descriptors)?;
        let mut payload = vec![0; (header[2] as usize).min(MAX_MSG_SIZE)];
        self.receive_bytes(&mut payload, descriptors)?;
        // Earlier versions of QEMU also send the file of a region that they remove.
        let memory_requests =
            [FrontendReq::SET_MEM_TABLE, FrontendReq::ADD_MEM_REG, FrontendReq::REM_MEM_REG, FrontendReq::SET_LOG_BASE];
        let has_memory = memory_requests.map(u32::from).contains(&header[0]);
        descriptors.iter().try_for_each(if has_memory { check_memory_file } else { check_eventfd })?;
        let result = self.call_handler(&[bytemuck::bytes_of(&header), &payload].concat(), descriptors, &mut reply);
        let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
        if !reply.is_empty() && rustix::net::send(self.get_socket(), &reply, flags)? < reply.len() {
            return Err(io::Error::other("the front end does not read its replies"));
        }
        result
    }

    /// Fills `output` from queued bytes, and appends their descriptors.
    fn receive_bytes(&self, mut output: &mut [u8], descriptors: &mut Vec<OwnedFd>) -> io::Result<()> {
        while !output.is_empty() {
            // A read releases the descriptors that it cannot return, so they are checked while they are still queued.
            // A peek can also return those of a later request.
            let received_count = descriptors.len();
            self.receive_part(output, RecvFlags::PEEK, descriptors)?;
            descriptors[received_count..].iter().try_for_each(check_descriptor)?;
            descriptors.truncate(received_count);
            let length = self.receive_part(output, RecvFlags::empty(), descriptors)?;
            if descriptors.len() > MAX_ATTACHED_FD_ENTRIES {
                return Err(describe_excess_descriptors());
            }
            output = &mut output[length..];
        }
        Ok(())
    }

    /// Returns the number of bytes, which is at least 1. Appends their descriptors, also before an error.
    fn receive_part(&self, output: &mut [u8], flags: RecvFlags, descriptors: &mut Vec<OwnedFd>) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); CONTROL_LENGTH];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = flags | RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
        let received = rustix::net::recvmsg(self.get_socket(), &mut [IoSliceMut::new(output)], &mut control, flags)?;
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(attached) = message {
                descriptors.extend(attached);
            }
        }
        match received.bytes {
            _ if received.flags.contains(ReturnFlags::CTRUNC) => Err(describe_excess_descriptors()),
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => Ok(length),
        }
    }
}

fn describe_excess_descriptors() -> io::Error {
    io::Error::other(format!(
        "a request has more than {MAX_ATTACHED_FD_ENTRIES} descriptors, or the agent is at its limit of open files"
    ))
}
