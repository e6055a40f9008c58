//! The error type of endpoints and links.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::{ExpectedPeer, Identity};

/// Why credentials could not be loaded, a link could not be established, or a link closed.
///
/// Every error returned by a link is final: the link is closed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    #[error("{}: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error("invalid certificate: {0}")]
    InvalidCertificate(String),
    #[error("{0}")]
    Io(Arc<io::Error>),
    #[error("TLS failure: {0}")]
    Tls(rustls::Error),
    #[error("connection and handshake did not complete within {0:?}")]
    HandshakeTimeout(Duration),
    #[error("the peer negotiated none of the offered services")]
    UnknownService,
    #[error("the peer is {actual}, expected {expected}")]
    UnexpectedPeer { actual: Identity, expected: ExpectedPeer },
    #[error("the certificate of {0} with serial {serial} is revoked", serial = .0.serial)]
    PeerRevoked(Identity),
    #[error("the server refused this node's role for service {0}")]
    RoleRefused(&'static str),
    #[error("the server refused this node's certificate because it is revoked")]
    CertificateRevoked,
    #[error("the link used a certificate of this node that has been rotated")]
    CertificateRotated,
    #[error("a message of at least {size} bytes exceeds the limit of {limit} bytes")]
    MessageTooLarge { size: usize, limit: usize },
    #[error("the send queue would hold {size} bytes, over its limit of {limit} bytes")]
    QueueFull { size: usize, limit: usize },
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("the peer closed the link")]
    PeerClosed,
    #[error("the link was closed locally")]
    Closed,
}

impl TransportError {
    pub(crate) fn for_file(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.to_owned(), reason: reason.to_string() }
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

impl From<rustls::Error> for TransportError {
    fn from(error: rustls::Error) -> Self {
        Self::Tls(error)
    }
}

impl TransportError {
    /// Returns whether the server refused the link because it does not offer the requested service.
    pub fn is_service_missing(&self) -> bool {
        matches!(self, Self::Tls(rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol)))
    }
}
