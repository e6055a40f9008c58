//! The services of the control protocol. A change to the encoding of a service's messages needs a new name.

use crate::{Role, Service};

/// Holds the largest policy or log entry, with the smaller entries that can precede it in one message.
pub(crate) const LARGE_MESSAGE_BYTES: usize = 96 << 20;
/// Holds the largest whole state or inventory of a host, which travels in one message.
const HOST_STATE_MESSAGE_BYTES: usize = (1 << 30) + LARGE_MESSAGE_BYTES;
const RELAY_ROLES: &[Role] = &[Role::Relay, Role::Store];

/// The relays that an agent accepts. Every store node also serves as one.
pub const ANY_RELAY: crate::ExpectedPeer = crate::ExpectedPeer::with_roles(RELAY_ROLES);

/// From an agent to a relay: sessions, effects, reports and rule bodies.
pub const AGENT: Service = Service {
    name: "epochwall/agent/2",
    client_roles: &[Role::Agent],
    max_client_message_bytes: 4 << 20,
    max_server_message_bytes: HOST_STATE_MESSAGE_BYTES,
};

/// From a witness to each store node: the lease table, and fences while that node leads.
pub const WITNESS_FEED: Service = Service {
    name: "epochwall/witness-feed/2",
    client_roles: &[Role::Witness, Role::Store],
    max_client_message_bytes: 64 << 20,
    max_server_message_bytes: 64 << 20,
};

/// From a migration's source to its target: the connection table and the handoff.
pub const HANDOFF: Service = Service {
    name: "epochwall/handoff/2",
    client_roles: &[Role::Agent],
    max_client_message_bytes: 128 << 10,
    max_server_message_bytes: 64,
};

/// From a relay to a store node: rule bodies, and effects and reports while that node leads.
pub const STORE: Service = Service {
    name: "epochwall/store/1",
    client_roles: RELAY_ROLES,
    max_client_message_bytes: LARGE_MESSAGE_BYTES,
    max_server_message_bytes: HOST_STATE_MESSAGE_BYTES,
};

/// From a store node to an agent: questions about its VMs.
pub const HOST_QUERY: Service = Service {
    name: "epochwall/host-query/1",
    client_roles: &[Role::Store],
    // A preview has up to 8 MiB of rules and sets.
    max_client_message_bytes: 9 << 20,
    max_server_message_bytes: HOST_STATE_MESSAGE_BYTES,
};

/// From a server to the leader: the serial numbers that it knows as revoked, which a restored log may lack.
pub const REVOCATIONS: Service = Service {
    name: "epochwall/revocations/1",
    client_roles: &[Role::Store, Role::Relay, Role::Witness],
    max_client_message_bytes: 64 << 20,
    max_server_message_bytes: 64,
};

/// From any node to the leader: its certificate, and a renewal when one is due. Relays and followers redirect.
pub const RENEWAL: Service = Service {
    name: "epochwall/renewal/1",
    client_roles: &[Role::Store, Role::Relay, Role::Witness, Role::Agent],
    max_client_message_bytes: 16 << 10,
    max_server_message_bytes: 64 << 10,
};

/// Like [`RENEWAL`], for a node that has lost its renewal. Only this service accepts an expired certificate.
pub const LOST_RENEWAL: Service = Service { name: "epochwall/lost-renewal/1", ..RENEWAL };
