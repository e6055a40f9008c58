//! The JSON types of the Epochwall API, and a typed HTTPS client that fails over between store nodes.

mod endpoints;
mod error;
mod nodes;
mod request;
pub mod types;

pub use self::error::ClientError;
pub use self::nodes::{HttpClient, create_http_client, load_tls_config};
pub use self::request::{Client, WriteOptions};

/// The response header that holds the API URL of the current leader.
pub const LEADER_HEADER: &str = "epochwall-leader";
/// The request header that makes a repeated write take effect once.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// How long a write waits for its acknowledgement unless `timeout_ms` is given.
pub const DEFAULT_TIMEOUT_MS: u64 = 30_000;
/// The greatest `timeout_ms`.
pub const MAX_TIMEOUT_MS: u64 = 3_600_000;
/// The greatest size of a request body.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// The greatest `limit` of a paged list.
pub const MAX_PAGE_SIZE: usize = 10_000;
