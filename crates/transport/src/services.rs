//! The services of the control protocol. A change to the encoding of a service's messages needs a new name.

use crate::{Role, Service};

/// Holds the largest policy or log entry, with the smaller entries that can precede it in one message.
const LARGE_MESSAGE_BYTES: usize = 96 << 20;
const RELAY_ROLES: &[Role] = &[Role::Relay, Role::Store];

/// The relays that an agent accepts. Every store node also serves as one.
pub const ANY_RELAY: crate::ExpectedPeer = crate::ExpectedPeer::with_roles(RELAY_ROLES);

/// From an agent to a relay: sessions, leases, updates and reports.
pub const AGENT: Service = Service {
    name: "epochwall/agent/2",
    client_roles: &[Role::Agent],
    max_client_message_bytes: 4 << 20,
    max_server_message_bytes: LARGE_MESSAGE_BYTES,
};

/// From a migration's source to its target: the connection table and the handoff.
pub const HANDOFF: Service = Service {
    name: "epochwall/handoff/2",
    client_roles: &[Role::Agent],
    max_client_message_bytes: 128 << 10,
    max_server_message_bytes: 64,
};

/// From a relay to a store node: entries, reports and renewals while that node leads, and keepalives otherwise.
pub const LEADER: Service = Service {
    name: "epochwall/leader/3",
    client_roles: RELAY_ROLES,
    max_client_message_bytes: LARGE_MESSAGE_BYTES,
    max_server_message_bytes: LARGE_MESSAGE_BYTES,
};

/// From a relay to a store node or another relay, which streams its state in chunks.
pub const SNAPSHOT: Service = Service {
    name: "epochwall/snapshot/1",
    client_roles: &[Role::Relay],
    max_client_message_bytes: 64,
    max_server_message_bytes: 1 << 20,
};

/// From a relay to a witness: renewals that the leader does not answer.
pub const WITNESS: Service = Service {
    name: "epochwall/witness/2",
    client_roles: RELAY_ROLES,
    max_client_message_bytes: 8 << 20,
    max_server_message_bytes: 8 << 20,
};
