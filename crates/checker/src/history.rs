//! The history file: one JSON record per line, with times in microseconds on the checker's monotonic clock.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write as _};
use std::net::IpAddr;
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, Rule};
use serde::{Deserialize, Serialize};

use crate::adoptions::Adoption;
pub use crate::fleet_list::FleetList;
use crate::flow_logs::FlowLine;
use crate::listings::Listing;
use crate::packet::Packet;
use crate::rules::{Padding, SetContent};

pub const FORMAT_VERSION: u32 = 1;

/// The `object` of reads and writes of the list of fleet policies.
pub const FLEET_POLICIES_ID: &str = "fleet-policies";

pub const SECOND_NIC_ID: &str = "second";

pub type Time = u64;
pub const NEVER: Time = Time::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Start(Settings),
    Write(Write),
    Read(Read),
    Probe(Probe),
    Flow(FlowLine),
    Listing(Listing),
    Adoption(Adoption),
    Release(Release),
    Fault(Fault),
    Restore(Restore),
    Probation(Probation),
    ClockStep(ClockStep),
    /// The policy changes that a fault had delayed were acknowledged at this time, while it lasted.
    Progress(Time),
    TimerDelay(TimerDelay),
    Flood(Flood),
    /// A violation that shows during the run, such as a node that exits or does not rejoin.
    Violation(Violation),
    End(Time),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub format_version: u32,
    /// The wall-clock time of time 0, for finding an event in the nodes' logs.
    pub unix_time_ms: u64,
    pub seed: u64,
    pub host_count: usize,
    pub lease_ms: u64,
    #[serde(default)]
    pub are_clocks_slewed: bool,
    /// Whether the history has every fault that excuses a drop. Otherwise drops are only counted.
    pub are_faults_known: bool,
}

impl Settings {
    pub fn get_lease_duration(&self) -> Time {
        self.lease_ms * 1000
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    PutPolicy {
        rules: Vec<Rule>,
        padding: Padding,
    },
    /// Replaces the rules with the same ids.
    PatchPolicy {
        rules: Vec<Rule>,
    },
    PutSet(SetContent),
    PatchSet {
        add: Vec<IpNet>,
        remove: Vec<IpNet>,
    },
    PutFleetPolicies(FleetList),
    /// Patches of these policies and sets.
    Transaction(Vec<(Id, Operation)>),
    PutVm(VmSpecification),
    DeleteVm,
    Place {
        host: Id,
        expected_epoch: Option<u64>,
    },
    Unplace {
        expected_epoch: u64,
    },
    Prepare {
        target: Id,
    },
    Cutover {
        epoch: u64,
    },
    Abort {
        epoch: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmSpecification {
    /// In evaluation order. The first `operator_count` are operator policies.
    pub policies: Vec<Id>,
    pub operator_count: usize,
    /// What the primary NIC contributes to the group of each of its policies.
    pub address: Option<IpAddr>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_nic: Option<SecondNic>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_observed: bool,
}

/// The additional NIC [`SECOND_NIC_ID`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondNic {
    pub address: IpAddr,
    /// The tenant's policies on it. Without them, it has those of the primary NIC.
    pub policies: Option<Vec<Id>>,
    /// Whether it is on the network of the primary NIC.
    pub is_bonded: bool,
}

impl VmSpecification {
    /// The value of `log_drops` in a cluster that the check owns. It changes with the policies.
    pub fn logs_drops(&self) -> bool {
        self.policies.len().is_multiple_of(2)
    }

    pub fn list_addresses(&self) -> Vec<IpAddr> {
        self.address.into_iter().chain(self.second_nic.as_ref().map(|nic| nic.address)).collect()
    }

    /// Returns each policy with each address that the VM contributes to its group.
    pub fn list_memberships(&self) -> Vec<(&Id, IpAddr)> {
        let mut memberships = Vec::from_iter(self.policies.iter().filter_map(|id| Some((id, self.address?))));
        if let Some(nic) = &self.second_nic {
            let shared_count = if nic.policies.is_some() { self.operator_count } else { self.policies.len() };
            let ids = self.policies.iter().take(shared_count).chain(nic.policies.iter().flatten());
            memberships.extend(ids.map(|id| (id, nic.address)));
        }
        memberships
    }

    /// Returns a number that the NICs which share their connections have in common.
    pub fn get_network(&self, is_second_nic: bool) -> u8 {
        (is_second_nic && !self.second_nic.as_ref().is_some_and(|nic| nic.is_bonded)).into()
    }
}

impl Operation {
    pub fn is_policy_write(&self) -> bool {
        matches!(self, Self::PutPolicy { .. } | Self::PatchPolicy { .. })
    }
}

/// All attempts of one write, which share an idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub object: Id,
    pub operation: Operation,
    pub sent: Time,
    pub commit: Option<Commit>,
    /// When a response first said `enforced`.
    pub acknowledged: Option<Time>,
    /// The problem code of a 4xx response.
    pub refusal: Option<String>,
    /// The stores were rolled back before the acknowledgement, so the load stopped asking for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_abandoned: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub received: Time,
    pub revision: u64,
    pub epoch: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub object: Id,
    pub store: Id,
    pub sent: Time,
    pub received: Time,
    /// Sent after the last write and the last fault.
    pub is_final: bool,
    pub value: ReadValue,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadValue {
    /// A policy, an address set or the list of fleet policies.
    Policy {
        version: u64,
        digest: u64,
    },
    NoPolicy,
    Vm(VmValue),
    NoVm,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VmValue {
    pub version: u64,
    pub policies: Vec<Id>,
    pub host: Option<Id>,
    pub epoch: u64,
    pub latest_epoch: u64,
    pub staged_epoch: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_nic: Option<SecondNic>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_observed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub vm: Id,
    pub host: Id,
    /// Sent to a second agent with the host's certificate.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_to_duplicate: bool,
    pub packet: Packet,
    pub sent: Time,
    /// When the reply arrived or the probe timed out.
    pub received: Time,
    pub reply: Option<Reply>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// 0 if the frame was forwarded, otherwise the drop reason.
    pub verdict: u8,
    pub epoch: u64,
    pub version: u64,
}

impl Probe {
    /// Returns the reply if the host had an open gate.
    pub fn get_open_reply(&self) -> Option<Reply> {
        self.reply.filter(|reply| reply.epoch != 0)
    }
}

/// A hypervisor's local call that the source did not refuse.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub vm: Id,
    /// The staged epoch.
    pub epoch: u64,
    pub sent: Time,
    /// When the call succeeded.
    #[serde(default)]
    pub confirmed: Option<Time>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub name: String,
    pub nodes: Vec<Id>,
    /// In a partition of single links, the nodes at their other ends.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<Id>,
    pub start: Time,
    pub end: Time,
    /// When the nodes had rejoined.
    pub recovered: Time,
    /// Neither a majority of the stores nor a majority of the witnesses was left to renew leases.
    pub suspends_leases: bool,
    #[serde(default)]
    pub effect: Effect,
}

/// What a fault excuses, and what it must prevent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// The hosts among the nodes may drop traffic and lose connections.
    #[default]
    Outage,
    /// An outage after which the hosts among the nodes may lack their connection tables.
    TableLoss,
    /// An outage in which no host among the nodes could renew its lease between these times.
    Isolation { from: Time, until: Time },
    /// An outage in which no majority of the stores could synchronize its log between these times.
    StalledMajority { from: Time, until: Time },
    /// An outage after which a gate that reopens at the same epoch still has its connections.
    GracefulRestart,
    /// A second agent ran for the host. It may get the session only if another fault ends the first agent's.
    Duplicate,
    /// Two hosts could not reach each other. A migration between them may lose what it had not copied when it was staged.
    HandoffPartition,
    /// A zone with its own witnesses was cut off. That excuses no drop, and counts as a handoff partition from every other host.
    ZoneIsolation,
    /// Excuses nothing.
    Transparent,
}

/// An operator started a new history from the state at `source_revision`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restore {
    pub source_revision: u64,
    /// The id of the new history, which is its first revision.
    pub revision: u64,
    /// When the first store of the new history was started.
    pub sent: Time,
}

/// The cluster's status named the host as on probation, at most between these times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probation {
    pub host: Id,
    pub from: Time,
    pub until: Time,
}

/// A node's wall clock was set to differ from the machine's by `offset_seconds`. This excuses nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockStep {
    pub node: Id,
    pub time: Time,
    pub offset_seconds: i64,
}

/// More writes to one address set than the store could take. Each added a member of its own, and was not repeated after an answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flood {
    pub object: Id,
    pub sent: Time,
    pub writes: Vec<FloodWrite>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FloodWrite {
    pub outcome: FloodOutcome,
    /// It named the write before it as its predecessor.
    pub is_pipelined: bool,
    /// A read after the flood had its member.
    pub is_applied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodOutcome {
    Committed,
    /// 429 `overloaded`.
    Overloaded,
    /// Any other answer which says that the write has changed nothing.
    Refused,
    Unknown,
}

/// The check itself ran late, so the machine was overloaded. This excuses nothing, and helps to explain a drop.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimerDelay {
    pub time: Time,
    pub delay_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    Lease,
    Connections,
    Durability,
    Linearizability,
    Progress,
    Recovery,
    FlowLog,
    LiveState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub time: Time,
    pub message: String,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub settings: Settings,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub probes: Vec<Probe>,
    pub flows: Vec<FlowLine>,
    pub listings: Vec<Listing>,
    pub adoptions: Vec<Adoption>,
    pub releases: Vec<Release>,
    pub faults: Vec<Fault>,
    pub restores: Vec<Restore>,
    pub probations: Vec<Probation>,
    pub clock_steps: Vec<ClockStep>,
    pub progress_times: Vec<Time>,
    pub timer_delays: Vec<TimerDelay>,
    pub floods: Vec<Flood>,
    pub violations: Vec<Violation>,
    pub end: Time,
}

impl History {
    /// Refuses the history of an interrupted run, which lacks the writes that were in flight.
    pub fn read(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut history = Self::default();
        for (index, line) in BufReader::new(file).lines().enumerate() {
            let parse_line = || anyhow::Ok(serde_json::from_str(&line?)?);
            match parse_line().with_context(|| format!("{}: line {} is not a record", path.display(), index + 1))? {
                Record::Start(settings) if settings.format_version == FORMAT_VERSION => history.settings = settings,
                _ if index == 0 => bail!("{} is not a history of format version {FORMAT_VERSION}", path.display()),
                Record::Start(_) => bail!("{}: line {} starts a second history", path.display(), index + 1),
                Record::Write(write) => history.writes.push(write),
                Record::Read(read) => history.reads.push(read),
                Record::Probe(probe) => history.probes.push(probe),
                Record::Flow(flow) => history.flows.push(flow),
                Record::Listing(listing) => history.listings.push(listing),
                Record::Adoption(adoption) => history.adoptions.push(adoption),
                Record::Release(release) => history.releases.push(release),
                Record::Fault(fault) => history.faults.push(fault),
                Record::Restore(restore) => history.restores.push(restore),
                Record::Probation(probation) => history.probations.push(probation),
                Record::ClockStep(step) => history.clock_steps.push(step),
                Record::Progress(time) => history.progress_times.push(time),
                Record::TimerDelay(delay) => history.timer_delays.push(delay),
                Record::Flood(flood) => history.floods.push(flood),
                Record::Violation(violation) => history.violations.push(violation),
                Record::End(end) => return Ok(Self { end, ..history }),
            }
        }
        bail!("{} has no end record; the run was interrupted", path.display())
    }
}

/// Writes records on a thread of its own, so that a slow disk does not delay the timestamps.
pub struct Recorder {
    start: Instant,
    start_unix_time: Duration,
    sender: mpsc::Sender<Record>,
}

impl Recorder {
    /// The returned thread ends once it has written [`Record::End`].
    pub fn create(path: &Path, settings: Settings) -> Result<(Self, JoinHandle<Result<()>>)> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let mut writer = BufWriter::with_capacity(1 << 20, file);
            for record in receiver {
                serde_json::to_writer(&mut writer, &record)?;
                writer.write_all(b"\n")?;
                if matches!(record, Record::End(_)) {
                    break;
                }
            }
            Ok(writer.flush()?)
        });
        let recorder = Self { start_unix_time: SystemTime::UNIX_EPOCH.elapsed()?, start: Instant::now(), sender };
        recorder.append(Record::Start(settings));
        Ok((recorder, thread))
    }

    pub fn read_clock(&self) -> Time {
        convert_duration(self.start.elapsed())
    }

    /// Returns the time at which the wall clock showed `unix_time`, provided it has not been stepped since time 0.
    pub fn convert_unix_time(&self, unix_time: Duration) -> Time {
        convert_duration(unix_time.saturating_sub(self.start_unix_time))
    }

    pub fn append(&self, record: Record) {
        // Fails only after the end record, or after a write error that the thread returns.
        let _ = self.sender.send(record);
    }

    /// Prints `message` to standard error, after the current time.
    pub fn print_progress(&self, message: &str) {
        eprintln!("{}: {message}", format_time(self.read_clock()));
    }

    pub fn report_violation(&self, promise: Promise, message: String) {
        self.append(Record::Violation(Violation { promise, time: self.read_clock(), message }));
    }
}

fn convert_duration(duration: Duration) -> Time {
    Time::try_from(duration.as_micros()).unwrap_or(NEVER)
}

pub fn format_time(time: Time) -> String {
    format!("{}.{:06} s", time / 1_000_000, time % 1_000_000)
}
