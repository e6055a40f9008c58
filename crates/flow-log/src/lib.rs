//! Writes an agent's flow records as JSON lines and as IPFIX. `docs/flow-logs.md` describes both.
//!
//! Packet workers put records into a bounded [queue](FlowQueue), and never wait. One thread numbers them, and passes them
//! to a thread for each output, so that a stalled output delays no other.

#![forbid(unsafe_code)]

mod config;
mod dispatcher;
mod file;
mod ipfix;
mod json;
mod output;
mod queue;
mod record;
mod socket;

pub use config::FlowLogConfig;
pub use dispatcher::{FlowLog, FlowLogCounters};
pub use queue::{FlowQueue, FlowReceiver, FlowWriter};
pub use record::{FlowEvent, FlowRecord, FlowVerdict, LossReason, RuleName};
