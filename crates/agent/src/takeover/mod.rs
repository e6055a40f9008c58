//! Passes the session, the connection tables and the ports from a running agent to a new process.
//!
//! | Predecessor | Successor |
//! |---|---|
//! | | sends its format version and its settings |
//! | stops its event loop, and sends the state while its workers forward | |
//! | | builds the indexes, imports the tables, and sends `()` |
//! | suspends its workers, and sends the tables' changes and the ports | |
//! | | imports the changes, sends `()`, and resumes the workers |
//! | exits | |
//!
//! The second `()` is the commit point: the successor acts only once it has written it, and the predecessor carries on
//! only once it can no longer be written. Frames wait in the kernel while the workers are suspended.

mod channel;
mod predecessor;
mod successor;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use epochwall_datapath::DeviceKind;
use epochwall_policy::Id;
use epochwall_protocol::agent::SavedAgent;
use serde::{Deserialize, Serialize};

pub(crate) use self::predecessor::SuccessorLauncher;
pub use self::successor::Takeover;

pub(crate) const SOCKET_NAME: &str = "takeover.sock";
/// The environment variable of `epochwall agent --take-over`.
pub const TAKE_OVER_VARIABLE: &str = "EPOCHWALL_TAKE_OVER";
/// Raise this with any change to the encoding of the messages below, [`SavedAgent`] and table chunks included.
const FORMAT_VERSION: u32 = 2;

type TableChunks = BTreeMap<Id, Vec<Bytes>>;

/// The first message and its answer. Their encodings never change.
#[derive(Serialize, Deserialize)]
struct Request {
    format_version: u32,
    fixed_settings: String,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Accepted,
    /// The formats differ, so the predecessor shuts down and the successor starts a session of its own.
    ShuttingDown,
    Refused(String),
}

/// Followed by the descriptors of the lock and of the two Unix listeners.
#[derive(Serialize, Deserialize)]
struct Snapshot {
    agent: SavedAgent,
    tables: TableChunks,
    listen_address: SocketAddr,
    handoff_address: String,
}

/// Followed by the descriptors of the probe socket, if any, and of each port's guest side and uplink.
#[derive(Serialize, Deserialize)]
struct Remainder {
    table_changes: TableChunks,
    has_probe_socket: bool,
    ports: Vec<(Id, [DeviceKind; 2])>,
}
