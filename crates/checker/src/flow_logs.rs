//! Gives each agent a flow log, and copies the logs into the history.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochwall_harness::cluster::{Manifest, Node, Role};
use epochwall_policy::{Direction, Id};
use serde::{Deserialize, Serialize};

use crate::history::{Promise, Record, Recorder};
use crate::packet::Packet;

/// One line of a flow log, as `docs/flow-logs.md` describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlowLine {
    pub event: String,
    pub vm: Id,
    pub nic: Option<Id>,
    pub direction: Direction,
    pub protocol: u8,
    pub source: IpAddr,
    pub source_port: u16,
    pub destination: IpAddr,
    pub destination_port: u16,
    pub verdict: String,
    pub reason: Option<String>,
    pub rule: Option<Id>,
    pub version: u64,
    pub epoch: u64,
    pub host: Id,
    pub process: u64,
    pub sequence: u64,
}

impl FlowLine {
    pub fn to_packet(&self) -> Packet {
        let Self { direction, protocol, source_port, destination_port, .. } = *self;
        let peer = if direction == Direction::Ingress { self.source } else { self.destination };
        Packet {
            direction,
            protocol,
            peer,
            source_port,
            destination_port,
            is_reply: false,
            is_on_second_nic: self.nic.is_some(),
        }
    }
}

fn get_path(directory: &Path, host: &Id) -> PathBuf {
    directory.join(format!("{host}.flows.jsonl"))
}

pub fn add_flow_log(node: &mut Node, directory: &Path) {
    if node.role == Role::Agent {
        node.command.push(format!("--flow-log-file={}", get_path(directory, &node.id).display()));
        node.command.push("--flow-log-operator-rules".into());
    }
}

pub fn record_flow_logs(manifest: &Manifest, directory: &Path, recorder: &Recorder) -> Result<()> {
    for node in manifest.iter_nodes(Role::Agent) {
        let path = get_path(directory, &node.id);
        for line in
            BufReader::new(File::open(&path).with_context(|| format!("cannot open {}", path.display()))?).lines()
        {
            let line = line?;
            match serde_json::from_str(&line) {
                Ok(flow) => recorder.append(Record::Flow(flow)),
                // A process was killed during a write.
                Err(error) if error.is_eof() => {}
                // The load stays far below every limit, so that includes a report of lost records.
                Err(_) => recorder.report_violation(Promise::FlowLog, format!("{} logged no flow: {line}", node.id)),
            }
        }
    }
    Ok(())
}
