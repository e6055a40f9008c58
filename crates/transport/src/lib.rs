//! Mutually authenticated TLS 1.3 links that carry postcard messages between nodes.
//!
//! An [`Endpoint`] holds a node's credentials and creates [`Link`]s. A peer's [`Role`] and id come from its
//! certificate, never from its address or its messages. [`Sender::send`] encrypts and writes on the calling thread;
//! an idle link owns no task, timer or I/O buffer.

mod backoff;
mod blocking_polls;
pub mod certificates;
mod connection;
mod credential_checks;
mod credential_watcher;
mod credentials;
mod descriptors;
mod destinations;
mod endpoint;
mod error;
mod framing;
mod handshake;
mod https_probe;
mod identity;
mod link;
mod listener;
mod local_routes;
mod outbox;
pub mod renewal;
mod revocation;
pub mod services;
mod session;
mod socket;
mod timer;
mod verifier;
mod write_queue;

pub use self::write_queue::WriteQueue;
pub use backoff::Backoff;
pub use blocking_polls::poll_on_blocking_threads;
pub use descriptors::reserve_file_descriptors;
pub use endpoint::{Endpoint, Service, TransportConfig};
pub use error::TransportError;
pub use https_probe::CertificateVerdict;
pub use identity::{ExpectedPeer, Identity, Role, normalize_serial};
pub use link::{Link, Receiver, Sender, decode, encode};
pub use listener::Listener;
pub use outbox::{Outbox, write_by_link};
pub use timer::{Timer, sleep_on_descriptor};
