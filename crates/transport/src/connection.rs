//! Socket I/O of an established link, shared by its senders and its receiver.

use std::cell::RefCell;
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::TransportError;
use crate::framing::{Inbox, Lane, Outbox};
use crate::handshake::EXTENSIONS_SUFFIX;
use crate::services::LARGE_MESSAGE_BYTES;
use crate::session::Session;

/// Plaintext bytes per write system call. It bounds the time for which a caller of `send` waits for the lock.
const WRITE_BATCH_BYTES: usize = 64 << 10;
const READ_BUFFER_BYTES: usize = 128 << 10;
/// The queue limit is this plus twice the message limit, or twice [`LARGE_MESSAGE_BYTES`] if that is less. A larger
/// message raises it by its own size until the queue is empty.
const BASE_QUEUE_LIMIT_BYTES: usize = 64 << 20;

// I/O buffers belong to threads rather than links, and are never borrowed across an await.
thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
    static PLAINTEXT_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static CIPHERTEXT_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Connection {
    stream: TcpStream,
    outgoing_message_limit: usize,
    pub(crate) carries_extensions: bool,
    state: Mutex<State>,
    /// The first reason for closing.
    close_reason: OnceLock<TransportError>,
    /// Notified when the queue becomes empty or the link closes.
    drained: Notify,
}

struct State {
    session: Session,
    outbox: Outbox,
    /// Records that the socket did not accept. They precede everything in `outbox`.
    unsent_ciphertext: Vec<u8>,
    queue_limit: usize,
    /// The size of the largest message above [`LARGE_MESSAGE_BYTES`] since the queue was last empty.
    excess_bytes: usize,
    /// Whether the flush task exists. While it does, only it writes; on an open link it exists if `outbox` has data.
    is_flushing: bool,
    /// Runs the flush task, which `send_messages` may start from a thread outside the runtime.
    flush_runtime: Handle,
}

impl State {
    fn get_queued_bytes(&self) -> usize {
        self.outbox.get_queued_bytes() + self.unsent_ciphertext.len()
    }
}

impl Connection {
    pub(crate) fn new(stream: TcpStream, session: Session, outgoing_message_limit: usize) -> Self {
        let carries_extensions = session.get_service_name().is_some_and(|name| name.ends_with(EXTENSIONS_SUFFIX));
        let state = State {
            session,
            outbox: Outbox::default(),
            unsent_ciphertext: Vec::new(),
            queue_limit: 2 * outgoing_message_limit.min(LARGE_MESSAGE_BYTES) + BASE_QUEUE_LIMIT_BYTES,
            excess_bytes: 0,
            is_flushing: false,
            flush_runtime: Handle::current(),
        };
        Self {
            stream,
            outgoing_message_limit,
            carries_extensions,
            state: Mutex::new(state),
            close_reason: OnceLock::new(),
            drained: Notify::new(),
        }
    }

    pub(crate) fn get_close_reason(&self) -> Option<&TransportError> {
        self.close_reason.get()
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.state.lock().get_queued_bytes()
    }

    pub(crate) fn set_flush_runtime(&self, runtime: Handle) {
        self.state.lock().flush_runtime = runtime;
    }

    /// Discards queued output and wakes every task that waits on the link. Returns the first reason for closing.
    pub(crate) fn close(&self, reason: TransportError) -> TransportError {
        let mut state = self.state.lock();
        if self.close_reason.set(reason.clone()).is_ok() {
            state.outbox = Outbox::default();
            state.unsent_ciphertext = Vec::new();
            // The shutdown makes the socket readable and writable. It fails only if the socket is already reset.
            let _ = SockRef::from(&self.stream).shutdown(Shutdown::Both);
            self.drained.notify_waiters();
        }
        self.close_reason.get().cloned().unwrap_or(reason)
    }

    pub(crate) fn send_messages(self: &Arc<Self>, lane: Lane, messages: impl IntoIterator<Item = Bytes>) {
        if let Err(error) = self.enqueue_messages(lane, messages) {
            if !matches!(error, TransportError::Io(_)) {
                tracing::warn!(peer_address = ?self.stream.peer_addr().ok(), %error, "closing a link");
            }
            self.close(error);
        }
    }

    fn enqueue_messages(
        self: &Arc<Self>,
        lane: Lane,
        messages: impl IntoIterator<Item = Bytes>,
    ) -> Result<(), TransportError> {
        let mut state = self.state.lock();
        if self.get_close_reason().is_some() {
            return Ok(());
        }
        for message in messages {
            if message.len() > self.outgoing_message_limit {
                return Err(TransportError::MessageTooLarge {
                    size: message.len(),
                    limit: self.outgoing_message_limit,
                });
            }
            if state.get_queued_bytes() == 0 {
                state.excess_bytes = 0;
            }
            if message.len() > LARGE_MESSAGE_BYTES {
                state.excess_bytes = state.excess_bytes.max(message.len());
            }
            let (size, limit) = (state.get_queued_bytes() + message.len(), state.queue_limit + state.excess_bytes);
            if size > limit {
                return Err(TransportError::QueueFull { size, limit });
            }
            state.outbox.push_message(lane, message);
        }
        if !state.is_flushing {
            self.write_batch(&mut state)?;
            if state.get_queued_bytes() > 0 {
                state.is_flushing = true;
                let runtime = state.flush_runtime.clone();
                drop(state);
                runtime.spawn(Arc::clone(self).flush_queue());
            }
        }
        Ok(())
    }

    /// Makes one write system call: of the unsent records if there are any, otherwise of the next batch.
    fn write_batch(&self, state: &mut State) -> Result<(), TransportError> {
        if !state.unsent_ciphertext.is_empty() {
            state.unsent_ciphertext = self.write_bytes(&state.unsent_ciphertext)?.to_vec();
            return Ok(());
        }
        PLAINTEXT_BUFFER.with_borrow_mut(|plaintext| {
            CIPHERTEXT_BUFFER.with_borrow_mut(|ciphertext| {
                plaintext.clear();
                ciphertext.clear();
                state.outbox.fill_batch(plaintext, WRITE_BATCH_BYTES);
                state.session.encrypt_output(plaintext, ciphertext)?;
                state.unsent_ciphertext = self.write_bytes(ciphertext)?.to_vec();
                Ok(())
            })
        })
    }

    /// Writes without consulting the runtime's readiness, and returns the suffix that the socket did not accept.
    fn write_bytes<'a>(&self, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        match SockRef::from(&self.stream).send_with_flags(bytes, libc::MSG_NOSIGNAL) {
            Ok(length) => Ok(&bytes[length..]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(bytes),
            Err(error) => Err(error),
        }
    }

    async fn flush_queue(self: Arc<Self>) {
        loop {
            match self.flush_batch().await {
                Ok(true) => return self.drained.notify_waiters(),
                // One batch per scheduler round keeps a large transfer from delaying the thread's other links.
                Ok(false) => tokio::task::yield_now().await,
                Err(error) => return drop(self.close(error)),
            }
        }
    }

    /// Waits for socket space and writes one batch. Returns whether the queue is empty, which ends the flush task.
    async fn flush_batch(&self) -> Result<bool, TransportError> {
        self.stream.writable().await?;
        let mut outcome = Ok(false);
        // `WouldBlock` tells the runtime to clear the readiness; the result itself is passed in `outcome`.
        let _ = self.stream.try_io(Interest::WRITABLE, || {
            let mut state = self.state.lock();
            let written = if state.get_queued_bytes() > 0 { self.write_batch(&mut state) } else { Ok(()) };
            state.is_flushing = written.is_err() || state.get_queued_bytes() > 0;
            outcome = written.map(|()| !state.is_flushing);
            let is_socket_full = !state.unsent_ciphertext.is_empty();
            MutexGuard::unlock_fair(state);
            if is_socket_full { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        outcome
    }

    pub(crate) async fn wait_until_drained(&self) -> Result<(), TransportError> {
        loop {
            let notified = self.drained.notified();
            // Read before the close reason, because closing also empties the queue.
            let is_flushing = self.state.lock().is_flushing;
            match self.get_close_reason() {
                Some(reason) => return Err(reason.clone()),
                None if is_flushing => notified.await,
                None => return Ok(()),
            }
        }
    }

    /// Waits for input and passes one read's plaintext to `inbox`. Cancel-safe.
    pub(crate) async fn read_batch(&self, inbox: &mut Inbox) -> Result<(), TransportError> {
        let is_buffer_full = read_stream(&self.stream, |input| {
            let is_buffer_full = input.len() == READ_BUFFER_BYTES;
            let mut guard = self.state.lock();
            let state = &mut *guard;
            let sink = &mut |plaintext: &[u8]| inbox.push_bytes(plaintext);
            // TLS answers input only with a key update, which may wait for the next message, or with a fatal alert.
            state.session.decrypt_input(input, &mut state.unsent_ciphertext, sink)?;
            MutexGuard::unlock_fair(guard);
            Ok(is_buffer_full)
        })
        .await?;
        if is_buffer_full {
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

/// Waits until `stream` has input, reads once into the thread's buffer and calls `consume_input`. Cancel-safe.
pub(crate) async fn read_stream<T>(
    stream: &TcpStream,
    mut consume_input: impl FnMut(&mut [u8]) -> Result<T, TransportError>,
) -> Result<T, TransportError> {
    loop {
        std::future::poll_fn(|context| stream.poll_read_ready(context)).await?;
        let outcome = READ_BUFFER.with_borrow_mut(|buffer| {
            let mut received_bytes = None;
            let status = stream.try_io(Interest::READABLE, || {
                let length = *received_bytes.insert((&*SockRef::from(stream)).read(buffer)?);
                // A short read has drained the socket. Clearing the readiness now saves the read that returns EAGAIN.
                if length < buffer.len() { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match (received_bytes, status) {
                (Some(0), _) => Some(Err(TransportError::PeerClosed)),
                (Some(length), _) => Some(consume_input(&mut buffer[..length])),
                (None, Err(error)) if error.kind() != ErrorKind::WouldBlock => Some(Err(error.into())),
                (None, _) => None,
            }
        });
        if let Some(outcome) = outcome {
            return outcome;
        }
    }
}
