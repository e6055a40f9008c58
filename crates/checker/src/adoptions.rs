//! The record of one VM whose port has adopted the TCP connections of a running guest.

use epochwall_policy::{Direction, Id};
use serde::{Deserialize, Serialize};

use crate::history::{Reply, Time};

/// The remote port of a connection, which selects its egress rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    /// Always allowed.
    Kept = 31_001,
    /// Allowed at the attachment, and revoked later.
    Revoked = 31_002,
    /// Allowed only after the attachment.
    Added = 31_003,
}

/// A segment without SYN. No rule permits an inbound one, so that passes only under an adopted entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub service: Service,
    pub guest_port: u16,
    pub direction: Direction,
    pub host: Id,
    pub sent: Time,
    pub received: Time,
    pub reply: Option<Reply>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Adoption {
    pub vm: Id,
    pub host: Id,
    /// The gate had it before and after the attachment.
    pub epoch: u64,
    /// The times of the first call that attached the port.
    pub sent: Time,
    pub received: Time,
    pub period: Time,
    /// When the revocation of [`Service::Revoked`] was sent, and its revision if that is known.
    pub revocation: Option<(Time, Option<u64>)>,
    /// In the order of their sending. Each follows the previous one's reply or timeout.
    pub segments: Vec<Segment>,
}
