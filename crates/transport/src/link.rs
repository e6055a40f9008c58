//! The typed halves of an established link.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use epochwall_encoding::Encoded;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;

use crate::connection::Connection;
use crate::framing::{Inbox, Lane};
use crate::revocation::Registration;
use crate::{Identity, TransportError};

/// An authenticated connection to one peer for one service.
#[derive(Debug)]
pub struct Link {
    pub peer: Identity,
    /// The name of the negotiated [`Service`](crate::Service).
    pub service: &'static str,
    /// Which of the [service's runtimes](crate::Endpoint::set_service_runtimes) polls the socket.
    pub runtime_index: usize,
    pub sender: Sender,
    pub receiver: Receiver,
}

/// Serializes a message once, for [`Sender::send_encoded`] on many links. It panics like [`Encoded::new`].
pub fn encode<M: Serialize + ?Sized>(message: &M) -> Encoded {
    Encoded::new(message)
}

/// Deserializes a message that occupies all of `encoded`.
pub fn decode<M: DeserializeOwned>(encoded: &[u8]) -> Result<M, TransportError> {
    epochwall_encoding::decode(encoded).map_err(|error| {
        TransportError::Malformed(format!("{} bytes as {}: {error}", encoded.len(), std::any::type_name::<M>()))
    })
}

/// The sending half of a link. Its synchronous methods never wait for the network and work on any thread.
///
/// Messages of one lane arrive in order. A priority message overtakes earlier bulk messages; a bulk message never
/// overtakes an earlier priority message. Sending on a closed link does nothing. A message over the service's limit,
/// or one that would exceed the queue limit, closes the link, and the [`Receiver`] returns the reason.
#[derive(Clone)]
pub struct Sender(pub(crate) Arc<Connection>);

impl Sender {
    /// Sends on the priority lane. A background task takes over only from a full socket or after the first 64 KiB.
    pub fn send<M: Serialize + ?Sized>(&self, message: &M) {
        self.send_encoded(encode(message));
    }

    pub fn send_encoded(&self, message: impl Into<Encoded>) {
        self.0.send_messages(Lane::Priority, [self.select_bytes(message.into())]);
    }

    /// Sends on the bulk lane, which transmits only while the priority lane is empty.
    pub fn send_bulk<M: Serialize + ?Sized>(&self, message: &M) {
        self.send_bulk_encoded(encode(message));
    }

    pub fn send_bulk_encoded(&self, message: impl Into<Encoded>) {
        self.0.send_messages(Lane::Bulk, [self.select_bytes(message.into())]);
    }

    /// Whether the peer receives the extension fields of messages. One of release 0.3 does not.
    pub fn carries_extensions(&self) -> bool {
        self.0.carries_extensions
    }

    pub(crate) fn select_bytes(&self, message: Encoded) -> Bytes {
        if self.carries_extensions() { message.into_bytes() } else { message.into_base() }
    }

    /// Bytes of both lanes that the kernel has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.get_queued_bytes()
    }

    /// Makes `runtime` encrypt and write what the sending thread leaves queued. The default is the one that polls the socket.
    pub fn set_flush_runtime(&self, runtime: Handle) {
        self.0.set_flush_runtime(runtime);
    }

    /// Waits until the kernel has accepted every queued message. Fails if the link is closed.
    pub async fn wait_until_drained(&self) -> Result<(), TransportError> {
        self.0.wait_until_drained().await
    }

    /// Closes both directions and discards queued messages. To keep them, call [`Self::wait_until_drained`] first.
    pub fn close(&self) {
        self.0.close(TransportError::Closed);
    }

    /// Whether this side has closed the link or noticed its failure.
    pub fn is_closed(&self) -> bool {
        self.0.get_close_reason().is_some()
    }
}

impl fmt::Debug for Sender {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Sender").field("close_reason", &self.0.get_close_reason()).finish_non_exhaustive()
    }
}

/// The receiving half of a link. Dropping it closes the link.
pub struct Receiver {
    connection: Arc<Connection>,
    inbox: Inbox,
    /// Set once a read has failed; returned after the messages that preceded the failure.
    read_error: Option<TransportError>,
    _registration: Registration,
}

impl Receiver {
    pub(crate) fn new(connection: Arc<Connection>, inbox: Inbox, registration: Registration) -> Self {
        Self { connection, inbox, read_error: None, _registration: registration }
    }

    /// Waits for the next message of either lane. Cancel-safe. A message that is not a valid `M` closes the link.
    pub async fn receive<M: DeserializeOwned>(&mut self) -> Result<M, TransportError> {
        let encoded = self.receive_encoded().await?;
        self.decode_message(&encoded)
    }

    /// Like [`Self::receive`], for a message that is forwarded, or passed to [`decode`] on another thread.
    pub async fn receive_encoded(&mut self) -> Result<Bytes, TransportError> {
        loop {
            if let Some(encoded) = self.receive_part().await? {
                return Ok(encoded);
            }
        }
    }

    /// Like [`Self::receive_encoded`], but returns `None` whenever a further part of an incomplete message has arrived.
    pub async fn receive_part(&mut self) -> Result<Option<Bytes>, TransportError> {
        let partial_bytes = self.inbox.count_partial_bytes();
        loop {
            let message = self.pop_message()?;
            if message.is_some() || self.inbox.count_partial_bytes() > partial_bytes {
                return Ok(message.map(Bytes::from));
            }
            if let Err(error) = self.connection.read_batch(&mut self.inbox).await {
                self.read_error = Some(self.connection.close(error));
            }
        }
    }

    fn pop_message(&mut self) -> Result<Option<Vec<u8>>, TransportError> {
        match self.connection.get_close_reason() {
            // What the peer sent before it disconnected is still delivered, even if a write noticed that first.
            None | Some(TransportError::PeerClosed | TransportError::Io(_)) => {}
            Some(reason) => return Err(reason.clone()),
        }
        match (self.inbox.pop_message(), &self.read_error) {
            (None, Some(error)) => Err(error.clone()),
            (message, _) => Ok(message),
        }
    }

    fn decode_message<M: DeserializeOwned>(&mut self, encoded: &[u8]) -> Result<M, TransportError> {
        decode(encoded).inspect_err(|error| {
            // No later message may be delivered, whatever closed the link first.
            self.inbox = Inbox::new(0);
            self.read_error = Some(error.clone());
            self.connection.close(error.clone());
        })
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.connection.close(TransportError::Closed);
    }
}

impl fmt::Debug for Receiver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Receiver").field("read_error", &self.read_error).finish_non_exhaustive()
    }
}
