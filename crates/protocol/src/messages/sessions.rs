//! How an agent asks for a session, and the terms that it gets.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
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
    pub description: DescriptionField,
}

/// What an agent states of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostDescription {
    pub zone: Option<String>,
    /// The release of the agent's program.
    pub version: String,
}

/// An agent of release 0.3 states none.
pub type DescriptionField = Extension<Arc<HostDescription>, { tags::HOST_DESCRIPTION }>;

impl HostDescription {
    /// The most bytes of each field.
    const FIELD_LIMIT_BYTES: usize = 255;

    /// Describes an agent of this release.
    pub fn from_zone(zone: Option<String>) -> DescriptionField {
        Extension::new(Arc::new(Self { zone, version: env!("CARGO_PKG_VERSION").to_owned() }))
    }

    pub fn is_valid(&self) -> bool {
        let is_valid = |text: &String| text.len() <= Self::FIELD_LIMIT_BYTES && !text.contains(char::is_control);
        self.zone.iter().chain([&self.version]).all(is_valid)
    }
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
    /// Set in a cluster with zone witnesses. `key` is then valid only at the store nodes.
    pub zone: Extension<Box<ZoneTerms>, { tags::ZONE_TERMS }>,
}

/// Binds a session to the witnesses of one zone. No fence of the session covers those of another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneTerms {
    pub witnesses: Vec<Id>,
    /// Valid only at `witnesses`.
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
