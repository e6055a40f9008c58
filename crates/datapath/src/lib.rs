//! Filters the Ethernet frames of a host's VMs.
//!
//! The agent publishes the open [`Gate`]s and a lease deadline to a [`Datapath`]. Its workers take batches of frames
//! from ports, and pass each batch through the pipeline: gate, parser, address check, control protocols, connection
//! table, policies, lease check. `docs/packets.md` describes the semantics.

#[cfg(feature = "test-tools")]
pub mod benchmark;
mod bpf;
mod clock;
mod config;
mod connections;
mod datapath;
mod filter;
mod flow;
mod flow_cache;
mod frame;
mod gate;
mod mask;
mod memory;
mod pipeline;
mod ports;
mod publication;
mod rule_hits;
mod statistics;
mod synchronization;
#[cfg(test)]
mod tests;
mod verdict;
mod worker;

pub use clock::read_clock;
pub use config::{ConnectionConfig, DatapathConfig, FlowCacheMode};
pub use connections::{
    ConnectionScope, ConnectionState, ConnectionTable, CopyHolder, ImportError, LateGap, TABLE_FILE_VERSION,
    convert_to_released_chunk, decode_released_notice, encode_released_notice,
};
pub use datapath::{Datapath, Descriptors};
pub use epochwall_classifier::SetBindings;
pub use epochwall_flow_cache_program::AGENT_MARK;
pub use filter::{
    AdoptionError, AdoptionStatus, CopyRange, CutConnections, Decision, FlowScanner, JudgedConnection, OpenGates,
    Prediction, SavedFilterState, ScanKey, TableCopy, is_configuration_message, is_identity_declared, predict_verdict,
};
pub use flow::{compute_stable_hash, has_distinct_tag};
pub use flow_cache::FlowCache;
pub use flow_cache::program::{FlowCacheAttachment, FlowCacheProgram};
#[cfg(any(test, feature = "test-tools"))]
pub use flow_cache::simulation::SimulatedPort;
pub use gate::{Gate, GateIndex, GateRecords, IndexReplacement, Tiers};
pub use ports::backlog::{Backlog, BacklogPosition, PortBacklogs};
pub use ports::device::{PortDevice, SavedDevice};
pub use ports::isolation::IsolationProgram;
pub use ports::kernel_device::{DeviceKind, KernelDevice};
pub use ports::port_id::PortId;
pub use ports::replay::{CaptureError, read_capture};
pub use ports::vhost_user::VhostUserDevice;
pub use ports::vhost_user::front_end::VhostUserFrontEnd;
pub use ports::vm_port::{PortCounters, PortDevices, PortStatus};
pub use statistics::{DropRecord, PacketCounters, VmCounters};
pub use verdict::DropReason;
pub use worker::unpin_all_threads;
