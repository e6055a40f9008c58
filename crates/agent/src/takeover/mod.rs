//! Passes the session, the connection tables and the ports from a running agent to a new process.
//!
//! | Predecessor | Successor |
//! |---|---|
//! | | sends the format versions that it reads, and its settings |
//! | sends its rules, and then their changes, until few are left | indexes each round, and sends `()` |
//! | stops its event loop, and sends the state while its workers forward | |
//! | | patches the indexes, imports the tables, and sends `()` |
//! | stops filtering, and sends the tables' changes and the ports; its workers move frames to backlogs | |
//! | | imports the changes, restores the ports, and sends `()` |
//! | suspends its workers, and sends the backlogs' positions | |
//! | | sends `()`, and resumes the workers |
//! | exits | |
//!
//! The last `()` is the commit point: the successor sends and writes nothing until it has written it, and the predecessor carries on
//! only once it can no longer be written. Frames wait in the devices' queues while the workers are suspended.
//! The flow caches forward throughout. The successor judges their slots once its workers have resumed.

mod addresses;
mod channel;
mod predecessor;
mod preload;
mod successor;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use epochwall_agent_core::{SavedAdditions, SavedAgent};
use epochwall_datapath::{BacklogPosition, PortId, SavedDevice, SavedFilterState};
use epochwall_encoding::{Extension, tags};
use epochwall_names::SavedAddresses;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::AgentLevel;
use epochwall_protocol::messages::EncodedTrue;
use serde::{Deserialize, Serialize};

pub(crate) use self::predecessor::SuccessorLauncher;
pub use self::successor::Takeover;

pub(crate) const SOCKET_NAME: &str = "takeover.sock";
/// The environment variable of `epochwall agent --take-over`.
pub const TAKE_OVER_VARIABLE: &str = "EPOCHWALL_TAKE_OVER";
/// Raise this with any change to the base encoding of the messages below, [`SavedAgent`] and table chunks included.
const FORMAT_VERSION: u32 = 4;
/// That of release 0.3, which has other table chunks and no flow caches. That release cannot take over from this one.
const PREVIOUS_FORMAT_VERSION: u32 = 3;

type TableChunks = BTreeMap<Id, Vec<Bytes>>;
/// Follows the descriptors of [`Remainder`], and precedes that of the backlogs' file.
type FilterStates = BTreeMap<Id, SavedFilterState>;
/// Follows the descriptor of the backlogs' file, and the successor's `()`.
type BacklogPositions = Vec<(PortId, [Option<BacklogPosition>; 2])>;

/// The first message and its answer. Their encodings are only ever extended.
#[derive(Serialize, Deserialize)]
struct Request {
    oldest_format_version: u32,
    fixed_settings: String,
    newest_format_version: u32,
    feature_level: AgentLevel,
    zone: Extension<String, { tags::TAKEOVER_ZONE }>,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    /// The answer of release 0.1.
    AcceptedInFirstFormat,
    /// The predecessor is stopping, or stops because the successor does not read its format. The successor waits for its
    /// exit, and starts a session of its own.
    ShuttingDown,
    Refused(String),
    Accepted {
        format_version: u32,
    },
}

/// Followed by the descriptors of the lock and of the two Unix listeners. From format 4 on, a list of the ports with flow
/// caches follows those, and then the descriptor of each cache.
#[derive(Serialize, Deserialize)]
struct Snapshot {
    agent: SavedAgent,
    tables: TableChunks,
    listen_address: SocketAddr,
    handoff_address: String,
    encoded_true: EncodedTrue,
    additions: SavedAdditions,
    /// Absent before release 0.5.
    addresses: Extension<SavedAddresses, { tags::TAKEOVER_ADDRESSES }>,
    /// Set if every gate and every cached flow follows the rules in `agent`.
    has_current_slots: Extension<(), { tags::TAKEOVER_HAS_CURRENT_SLOTS }>,
}

/// Followed by the descriptors of the probe socket, if any, and of each port's guest side and uplink.
#[derive(Serialize, Deserialize)]
struct Remainder {
    table_changes: TableChunks,
    has_probe_socket: bool,
    ports: Vec<(PortId, [SavedDevice; 2])>,
}
