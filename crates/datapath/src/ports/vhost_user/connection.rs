//! The socket to one front end. The `vhost` crate decodes and answers its requests.
#![allow(unsafe_code)]

use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use az::Az;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::RecvFlags;
use vhost::vhost_user::BackendReqHandler;
use vhost::vhost_user::message::{FrontendReq, MAX_MSG_SIZE};

use super::backend::Backend;
use super::features::PROTOCOL_FEATURES;

/// The request, the flags and the payload's length.
type MessageHeader = [u32; 3];
const PROTOCOL_VERSION: u32 = 1;

pub(super) struct Connection {
    /// Nonblocking. `handler` has a duplicate.
    socket: OwnedFd,
    handler: BackendReqHandler<Mutex<Backend>>,
    backend: Arc<Mutex<Backend>>,
}

impl Connection {
    /// Continues at a message boundary, with what `backend` has negotiated.
    ///
    /// The library's handler keeps the negotiated features to itself, and refuses `SET_VRING_ENABLE` before
    /// `SET_FEATURES`, which is when QEMU sends it. So the handler first negotiates with this function over a socket
    /// pair, and then finds `socket` under the same descriptor number.
    pub fn new(socket: OwnedFd, backend: Backend) -> io::Result<Self> {
        let (mut sender, receiver) = UnixStream::pair()?;
        let shared_backend = Arc::default();
        let mut handler = BackendReqHandler::from_stream(receiver, Arc::clone(&shared_backend));
        for (request, payload) in [
            (FrontendReq::GET_FEATURES, &[][..]),
            (FrontendReq::SET_PROTOCOL_FEATURES, &backend.protocol_features.to_ne_bytes()),
            (FrontendReq::SET_FEATURES, &PROTOCOL_FEATURES.to_ne_bytes()),
        ] {
            let header: MessageHeader = [request.into(), PROTOCOL_VERSION, payload.len().az::<u32>()];
            sender.write_all(&[bytemuck::bytes_of(&header), payload].concat())?;
            handler.handle_request().map_err(io::Error::other)?;
        }
        // SAFETY: both descriptors are open, and `handler` continues to own the second number.
        if unsafe { libc::dup3(socket.as_raw_fd(), handler.as_raw_fd(), libc::O_CLOEXEC) } < 0 {
            return Err(io::Error::last_os_error());
        }
        let connection = Self { socket, handler, backend: shared_backend };
        *connection.lock_backend() = backend;
        Ok(connection)
    }

    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Only the thread that has the port takes this lock.
    #[inline]
    pub fn lock_backend(&self) -> MutexGuard<'_, Backend> {
        self.backend.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether a whole request is queued. A closed connection is `UnexpectedEof`.
    ///
    /// The library spins on a partial header and on a full send buffer, so this must precede [`Self::handle_request`].
    pub fn has_request(&self) -> io::Result<bool> {
        let mut header = MessageHeader::default();
        let header_length = match rustix::net::recv(&self.socket, bytemuck::bytes_of_mut(&mut header), RecvFlags::PEEK)
        {
            Ok((0, _)) | Err(Errno::CONNRESET) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(Errno::AGAIN) => return Ok(false),
            result => result?.0,
        };
        let [.., payload_length] = header.map(|field| field as usize);
        if payload_length > MAX_MSG_SIZE {
            return Err(io::Error::other(format!("a request of {payload_length} bytes exceeds {MAX_MSG_SIZE}")));
        }
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::OUT | PollFlags::RDHUP)];
        poll(&mut descriptors, Some(&Timespec::default()))?;
        let events = descriptors[0].revents();
        if events.contains(PollFlags::RDHUP) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        } else if !events.contains(PollFlags::OUT) {
            return Err(io::Error::other("the front end does not read its replies"));
        }
        let queued_length = rustix::io::ioctl_fionread(&self.socket)?.az::<usize>();
        Ok(header_length == size_of_val(&header) && queued_length >= header_length + payload_length)
    }

    pub fn handle_request(&mut self) -> io::Result<()> {
        self.handler.handle_request().map_err(io::Error::other)
    }
}
