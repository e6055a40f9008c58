//! JSON lines. Every line has every key, so that one schema serves flows and losses.

use std::io::{self, Write};
use std::net::IpAddr;

use epochwall_policy::{Direction, Id, Tier};
use serde::Serialize;

use crate::output::Output;
use crate::record::{Batch, Exporter, FlowEvent, FlowRecord, FlowVerdict, Loss};

#[derive(Default, Serialize)]
struct Line<'a> {
    unix_time_ms: u64,
    event: &'static str,
    tenant: Option<&'a Id>,
    vm: Option<&'a Id>,
    nic: Option<&'a Id>,
    direction: Option<Direction>,
    protocol: Option<u8>,
    source: Option<IpAddr>,
    source_port: Option<u16>,
    destination: Option<IpAddr>,
    destination_port: Option<u16>,
    verdict: Option<FlowVerdict>,
    reason: Option<&'static str>,
    tier: Option<Tier>,
    policy: Option<&'a Id>,
    rule: Option<&'a Id>,
    version: Option<u64>,
    epoch: Option<u64>,
    host: &'a str,
    process: u64,
    sequence: Option<u64>,
    lost_count: u64,
}

fn describe_flow(record: &FlowRecord, sequence: u64) -> Line<'_> {
    Line {
        unix_time_ms: record.unix_time_ms,
        event: if record.event == FlowEvent::New { "new" } else { "existing" },
        tenant: Some(&record.tenant),
        vm: Some(&record.vm),
        nic: record.nic.as_ref(),
        direction: Some(record.direction),
        protocol: Some(record.header.protocol),
        source: Some(record.header.source),
        source_port: Some(record.header.source_port),
        destination: Some(record.header.destination),
        destination_port: Some(record.header.destination_port),
        verdict: Some(record.verdict),
        reason: record.reason,
        tier: record.policy.as_ref().map(|(tier, _)| *tier),
        policy: record.policy.as_ref().map(|(_, policy)| policy),
        rule: record.get_rule_id(),
        version: Some(record.version),
        epoch: Some(record.epoch),
        sequence: Some(sequence),
        ..Line::default()
    }
}

fn describe_loss(loss: &Loss) -> Line<'_> {
    Line {
        unix_time_ms: loss.unix_time_ms,
        event: "lost",
        tenant: loss.owner.as_ref().map(|(tenant, _)| tenant),
        vm: loss.owner.as_ref().map(|(_, vm)| vm),
        reason: Some(loss.reason.as_str()),
        lost_count: loss.count,
        ..Line::default()
    }
}

/// A file or a socket.
pub(crate) trait LineDestination: Send + 'static {
    type Stream: Write;

    /// Returns a stream that is at the start of a line.
    fn open_stream(&mut self) -> io::Result<&mut Self::Stream>;

    /// Follows a write that has failed after `partial_length` bytes of a line.
    fn abandon_line(&mut self, partial_length: usize);
}

pub(crate) struct JsonOutput<D> {
    exporter: Exporter,
    destination: D,
    /// Whole lines.
    pending: Vec<u8>,
}

impl<D> JsonOutput<D> {
    pub fn new(exporter: Exporter, destination: D) -> Self {
        Self { exporter, destination, pending: Vec::new() }
    }
}

impl<D: LineDestination> Output for JsonOutput<D> {
    fn encode_batch(&mut self, batch: &Batch) {
        let flows =
            batch.records.iter().zip(batch.first_sequence..).map(|(record, number)| describe_flow(record, number));
        for line in flows.chain(batch.losses.iter().map(describe_loss)) {
            let line = Line { host: self.exporter.host.as_str(), process: self.exporter.process, ..line };
            serde_json::to_writer(&mut self.pending, &line).expect("a line has no unserializable field");
            self.pending.push(b'\n');
        }
    }

    fn write_pending(&mut self) -> io::Result<()> {
        let (stream, mut written_length) = (self.destination.open_stream()?, 0);
        while written_length < self.pending.len() {
            let error = match stream.write(&self.pending[written_length..]) {
                Ok(0) => io::ErrorKind::WriteZero.into(),
                Ok(length) => {
                    written_length += length;
                    continue;
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) => error,
            };
            let last_line_end = self.pending[..written_length].iter().rposition(|&byte| byte == b'\n');
            let complete_length = last_line_end.map_or(0, |index| index + 1);
            self.destination.abandon_line(written_length - complete_length);
            self.pending.drain(..complete_length);
            return Err(error);
        }
        self.pending.clear();
        Ok(())
    }
}
