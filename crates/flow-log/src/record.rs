//! What a flow log contains.

use std::time::SystemTime;

use az::SaturatingAs;
use epochwall_policy::{Direction, Id, PacketHeader, Tier};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlowEvent {
    /// The rules have decided a packet that belongs to no tracked connection.
    New,
    /// A tracked connection has a verdict or a rule that this process has not reported for it.
    Existing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlowVerdict {
    Allow,
    Drop,
    /// It passes only because its VM is in observe mode.
    WouldDrop,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RuleName {
    Id(Id),
    /// An index keeps only the ids of logged rules. A record that still has this when it is written names no rule.
    Fingerprint(u64),
}

/// One verdict on one flow. Every field comes from the gate under which it was given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FlowRecord {
    pub unix_time_ms: u64,
    pub event: FlowEvent,
    pub tenant: Id,
    pub vm: Id,
    /// `None` is the primary NIC.
    pub nic: Option<Id>,
    /// Of the flow's first packet, like `header`.
    pub direction: Direction,
    pub header: PacketHeader,
    pub verdict: FlowVerdict,
    /// The name of the drop reason, unless the verdict is `Allow`.
    pub reason: Option<&'static str>,
    /// `None` if no rule matches.
    pub policy: Option<(Tier, Id)>,
    pub rule: Option<RuleName>,
    pub version: u64,
    pub epoch: u64,
}

impl FlowRecord {
    pub fn read_unix_time_ms() -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().saturating_as()
    }

    pub(crate) fn get_rule_id(&self) -> Option<&Id> {
        if let Some(RuleName::Id(id)) = &self.rule { Some(id) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossReason {
    /// The VM has exceeded its rate.
    RateLimit,
    /// The workers' queue was full.
    QueueFull,
    /// One output was too far behind. The others may have the records.
    OutputStalled,
}

impl LossReason {
    pub const ALL: [Self; 3] = [Self::RateLimit, Self::QueueFull, Self::OutputStalled];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::RateLimit => "rate_limit",
            Self::QueueFull => "queue_full",
            Self::OutputStalled => "output_stalled",
        }
    }
}

/// Records that were not written since the last such report.
#[derive(Clone, Debug)]
pub(crate) struct Loss {
    pub unix_time_ms: u64,
    /// The tenant and the VM. `None` stands for any.
    pub owner: Option<(Id, Id)>,
    pub reason: LossReason,
    pub count: u64,
}

/// What the outputs get at once.
#[derive(Default)]
pub(crate) struct Batch {
    /// That of the first of `records`. A process numbers its records from 1.
    pub first_sequence: u64,
    pub records: Vec<FlowRecord>,
    pub losses: Vec<Loss>,
}

/// Identifies the process that writes the records.
#[derive(Clone)]
pub(crate) struct Exporter {
    pub host: Id,
    /// The Unix time at which the log started, in microseconds.
    pub process: u64,
}
