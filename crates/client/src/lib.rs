//! The JSON types of the Epochwall API, and a typed HTTPS client that fails over between store nodes.

#![forbid(unsafe_code)]

mod address_sets;
mod connector;
mod endpoints;
mod error;
mod inspection;
mod leases;
pub mod local;
mod nodes;
mod pipeline;
mod pools;
mod request;
pub mod types;

pub use self::error::ClientError;
pub use self::nodes::{load_tls_config, parse_health_uri};
pub use self::pools::{ConnectionPools, HttpClient, create_http_client};
pub use self::request::{Client, WriteOptions};

/// The response header that holds the API URL of the current leader.
pub const LEADER_HEADER: &str = "epochwall-leader";
/// The response header of `/healthz` on a leader that has lost contact with the majority.
pub const ISOLATED_HEADER: &str = "epochwall-isolated";
/// The request header that makes a repeated write take effect once.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// The request header that makes a write take effect only after the write with this idempotency key has.
pub const PREDECESSOR_HEADER: &str = "epochwall-after";
/// The request header by which a conditional patch says that its author decided the whole result, as in a `PUT`.
pub const REPLACEMENT_HEADER: &str = "epochwall-replacement";
/// The request header by which a client says that it repeats a 503 on another node. The server then answers 503 as soon
/// as it lacks a leader, with `state` set if the write may have taken effect, instead of retrying until the timeout.
pub const FAILOVER_HEADER: &str = "epochwall-failover";
/// The request header by which a client says that it reads a host's state `unknown`, and a null `applied_revision`.
pub const UNKNOWN_STATE_HEADER: &str = "epochwall-unknown-state";
/// The request header by which a delegate token acts as this tenant.
pub const TENANT_HEADER: &str = "epochwall-tenant";
/// The request header by which a delegate token names the person for whom it acts.
pub const USER_HEADER: &str = "epochwall-user";
/// The response header that says where an acknowledged write waited.
pub const SERVER_TIMING_HEADER: &str = "server-timing";
/// How long a write waits for its acknowledgement unless `timeout_ms` is given.
pub const DEFAULT_TIMEOUT_MS: u64 = 30_000;
/// The greatest `timeout_ms`.
pub const MAX_TIMEOUT_MS: u64 = 3_600_000;
/// The greatest size of a request body.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// The greatest number of policies in one bulk load, which is applied under the lock that lease renewals need.
pub const MAX_BULK_POLICY_COUNT: usize = 50_000;
/// The greatest number of VMs in one bulk load.
pub const MAX_BULK_VM_COUNT: usize = 10_000;
/// The greatest `source_revision`, which every JSON parser reads exactly.
pub const MAX_SOURCE_REVISION: u64 = (1 << 53) - 1;
/// The greatest `limit` of a paged list.
pub const MAX_PAGE_SIZE: usize = 10_000;
