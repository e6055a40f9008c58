//! How an agent asks for a session, and the terms that it gets.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::feature_level::AgentLevel;
use crate::{HistoryId, HostIndex, SessionId};

/// Known only to the agent process that opened a session, and to its successors in the same boot.
pub type SessionSecret = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRequest {
    /// The digest of a fresh secret.
    pub nonce: [u8; 32],
    /// Secrets of sessions that can no longer forward. A live session among them ends at once.
    pub abandoned_secrets: Vec<SessionSecret>,
    pub failure_domain: String,
    pub handoff_address: String,
    pub feature_level: AgentLevel,
}

/// What an agent needs to renew the lease of one session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTerms {
    pub history: HistoryId,
    pub host: HostIndex,
    pub session: SessionId,
    /// Paces the first requests. Each approval states its own lease.
    pub lease: Duration,
    pub key: Secret,
}

/// A key of lease datagrams. Its `Debug` form omits it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
