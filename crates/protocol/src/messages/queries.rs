//! What a store node asks an agent. A query has a link of its own, so it shares no queue with effects and reports.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use crate::Epoch;

/// The agent answers each query with one message, which is an `Option` of the type that the variant names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostQuery {
    /// The API's `VmTraffic`, if the host's newest grant on `vm` has `epoch`. A later VM with that id may be another tenant's.
    Traffic { vm: Id, epoch: Epoch },
}
