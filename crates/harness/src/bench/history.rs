//! What the driver sent and received. Times count from the start of the schedule, on the driver's clock.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;
use serde::{Serialize, Serializer};

use super::packets::Packet;
use super::requests::Request;
use crate::probe::ProbeReply;

#[derive(Default)]
pub struct History {
    pub samples: Vec<Sample>,
    pub writes: Vec<WriteRecord>,
    pub probes: Vec<ProbeRecord>,
    pub unanswered_probe_count: usize,
    pub unconfirmed_handoff_count: usize,
    /// How late each event was dispatched.
    pub schedule_lags: Vec<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    NarrowAck,
    WideAck,
    Stage,
    Cutover,
    CutoverGap,
    Abort,
    CreateVm,
    DeleteVm,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "status", content = "error")]
pub enum Status {
    Succeeded,
    /// Changed nothing. Its latency is not reported, because a fast refusal would flatter the percentiles.
    Refused(String),
    /// Timed out or lost its answer.
    Failed(String),
    /// Deliberate overload that got 429.
    Throttled,
    /// A creation or migration step that an abort or delete overtook, or an abort that had nothing left to abort.
    Cancelled,
}

#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    pub event: String,
    pub label: String,
    pub operation: Operation,
    #[serde(rename = "time_ms", serialize_with = "serialize_milliseconds")]
    pub scheduled_time: Duration,
    #[serde(rename = "latency_ms", serialize_with = "serialize_milliseconds")]
    pub latency: Duration,
    #[serde(flatten)]
    pub status: Status,
    /// `None` unless the operation is known to be committed.
    pub revision: Option<u64>,
    /// The number of VMs that the operation affected.
    pub vm_count: usize,
    pub touches_faulty_host: bool,
    pub is_overload: bool,
    /// The `Server-Timing` header of the call that returned the acknowledgement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub server_timing: Option<String>,
}

/// A write that was not refused.
pub struct WriteRecord {
    pub event_index: usize,
    pub request: Arc<Request>,
    pub send_time: Duration,
    /// `None` if it is unknown whether the write was committed.
    pub revision: Option<u64>,
    pub epoch: Option<u64>,
    pub acknowledgement_time: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct ProbeRecord {
    pub vm: Id,
    pub host: Id,
    pub packet: Packet,
    pub send_time: Duration,
    pub receive_time: Duration,
    pub reply: ProbeReply,
    /// Whether the gate had to be open or closed, if the driver's own calls and faults determine that.
    pub is_open_expected: Option<bool>,
}

impl History {
    pub fn write_samples(&self, file: File) -> io::Result<()> {
        let mut writer = BufWriter::new(file);
        for sample in &self.samples {
            serde_json::to_writer(&mut writer, sample)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    }
}

/// Rounds to microseconds.
pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

fn serialize_milliseconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(to_milliseconds(*duration))
}
