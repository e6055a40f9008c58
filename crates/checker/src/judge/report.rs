//! What a history contained, and which promises it broke.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::{History, Operation, Promise, Settings, Time, TimerDelay, Violation, Write, format_time};

const EXAMPLES_PER_PROMISE: usize = 20;
/// One example is kept from each such interval, so that a burst of violations does not hide a later cause.
const EXAMPLE_INTERVAL: Time = 5_000_000;
const MAX_MESSAGE_LENGTH: usize = 600;

#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    pub faults: usize,
    /// Faults during which the changes that they had delayed were seen to be acknowledged.
    pub faults_with_progress: usize,
    pub clock_steps: usize,
    pub restores: usize,
    pub probations: usize,
    pub acknowledged_writes: usize,
    /// Committed replacements of a policy with thousands of rules.
    pub large_replacements: usize,
    pub reads: usize,
    pub probes: usize,
    pub forwarded_probes: u64,
    pub denied_probes: u64,
    pub closed_gate_probes: u64,
    pub unanswered_probes: u64,
    /// Verdicts that the VM's previous version would have reversed.
    pub flipped_verdicts: u64,
    /// First packets that only observe mode forwarded.
    pub observed_probes: u64,
    /// Verdicts that the VM's other NIC would have reversed.
    pub nic_specific_probes: u64,
    /// Replies forwarded on another NIC than the one that opened the connection.
    pub bonded_connection_replies: u64,
    /// Probes for which P6 required an open gate.
    pub healthy_host_probes: u64,
    /// Probes that found a placed VM's gate closed, or got no reply, where a fault may explain it.
    pub excused_drops: u64,
    /// New UDP flows that were dropped by a table which a restore has left with a gap.
    pub restore_gap_drops: u64,
    /// Probes that found the short lease of a host on probation expired.
    pub probation_drops: u64,
    /// Probes of a host that had been cut off for longer than a lease.
    pub isolated_host_probes: u64,
    /// Writes that were sent while a majority of the stores could not synchronize its log.
    pub stalled_majority_writes: u64,
    /// Writes of floods that got 429 `overloaded`.
    pub overload_refusals: usize,
    /// Probes that a second agent of a host answered from an open gate.
    pub open_duplicate_probes: u64,
    /// Replies forwarded by another host than the one that opened the connection.
    pub migrated_connection_replies: u64,
    pub revoked_connection_replies: u64,
    /// Inbound segments that passed under an adopted entry, those of them on a later host, and those that were dropped.
    pub adopted_segments: u64,
    pub migrated_adopted_segments: u64,
    pub unadopted_segments: u64,
    pub flow_records: u64,
    pub existing_flow_records: u64,
    pub connection_lists: u64,
    pub incomplete_connection_lists: u64,
    /// Connections that a complete list had to have, because a later reply passed.
    pub required_listed_connections: u64,
    pub previewed_cuts: u64,
}

#[derive(Debug, Serialize)]
pub struct Report {
    settings: Settings,
    duration_seconds: u64,
    pub(super) counts: Counts,
    /// [`Counts::flipped_verdicts`], by the kind of object that had changed.
    pub(super) flipped_verdicts: BTreeMap<&'static str, u64>,
    committed_writes: BTreeMap<&'static str, usize>,
    refusals: BTreeMap<String, usize>,
    faults: BTreeMap<String, usize>,
    /// From the end of a fault until its nodes had rejoined.
    longest_recovery_ms: u64,
    longest_timer_delay: Option<TimerDelay>,
    violation_count: usize,
    pub(super) violation_counts: BTreeMap<Promise, usize>,
    /// Examples of each promise.
    pub(super) violations: Vec<Violation>,
}

impl Report {
    pub(super) fn new(history: &History) -> Self {
        let is_large_replacement = |write: &&Write| {
            write.commit.is_some()
                && matches!(write.operation, Operation::PutPolicy { padding, .. } if padding.count > 0)
        };
        let counts = Counts {
            faults: history.faults.len(),
            faults_with_progress: history.progress_times.len(),
            clock_steps: history.clock_steps.len(),
            acknowledged_writes: history.writes.iter().filter(|write| write.acknowledged.is_some()).count(),
            restores: history.restores.len(),
            probations: history.probations.len(),
            large_replacements: history.writes.iter().filter(is_large_replacement).count(),
            reads: history.reads.len(),
            probes: history.probes.len(),
            ..Counts::default()
        };
        let commits = history.writes.iter().filter(|write| write.commit.is_some());
        let operation_names = commits.map(|write| get_operation_name(&write.operation));
        let recovery_times = history.faults.iter().map(|fault| fault.recovered.saturating_sub(fault.end) / 1000);
        let mut report = Self {
            settings: history.settings.clone(),
            duration_seconds: history.end / 1_000_000,
            counts,
            flipped_verdicts: BTreeMap::new(),
            committed_writes: count_values(operation_names.chain(history.releases.iter().map(|_| "release"))),
            refusals: count_values(history.writes.iter().filter_map(|write| write.refusal.clone())),
            faults: count_values(history.faults.iter().map(|fault| fault.name.clone())),
            longest_recovery_ms: recovery_times.max().unwrap_or(0),
            longest_timer_delay: history.timer_delays.iter().max_by_key(|delay| delay.delay_ms).copied(),
            violation_count: 0,
            violation_counts: BTreeMap::new(),
            violations: Vec::new(),
        };
        history.violations.iter().for_each(|violation| report.push_violation(violation.clone()));
        report
    }

    pub fn get_violation_count(&self) -> usize {
        self.violation_count
    }

    pub(super) fn add_violation(&mut self, promise: Promise, time: Time, reason: &str, record: &impl Serialize) {
        let record = serde_json::to_string(record).expect("a record serializes");
        self.push_violation(Violation { promise, time, message: format!("{reason}: {record:.MAX_MESSAGE_LENGTH$}") });
    }

    fn push_violation(&mut self, violation: Violation) {
        self.violation_count += 1;
        *self.violation_counts.entry(violation.promise).or_default() += 1;
        self.violations.push(violation);
        if self.violations.len() >= 1000 * EXAMPLES_PER_PROMISE {
            self.select_examples();
        }
    }

    pub(super) fn select_examples(&mut self) {
        self.violations.sort_by_key(|violation| (violation.promise, violation.time));
        self.violations.dedup_by_key(|violation| (violation.promise, violation.time / EXAMPLE_INTERVAL));
        let groups = self.violations.chunk_by(|left, right| left.promise == right.promise);
        self.violations = groups.flat_map(|group| group.iter().take(EXAMPLES_PER_PROMISE)).cloned().collect();
    }
}

fn get_operation_name(operation: &Operation) -> &'static str {
    match operation {
        Operation::PutPolicy { .. } => "put_policy",
        Operation::PatchPolicy { .. } => "patch_policy",
        Operation::PutSet(_) => "put_set",
        Operation::PatchSet { .. } => "patch_set",
        Operation::PutFleetPolicies(_) => "put_fleet_policies",
        Operation::Transaction(_) => "transaction",
        Operation::PutVm(_) => "put_vm",
        Operation::DeleteVm => "delete_vm",
        Operation::Place { .. } => "place",
        Operation::Unplace { .. } => "unplace",
        Operation::Prepare { .. } => "prepare",
        Operation::Cutover { .. } => "cutover",
        Operation::Abort { .. } => "abort",
    }
}

fn count_values<T: Ord>(values: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}

fn format_counts(counts: impl IntoIterator<Item = (impl fmt::Display, impl fmt::Display)>) -> String {
    let parts: Vec<_> = counts.into_iter().map(|(name, count)| format!("{count} {name}")).collect();
    if parts.is_empty() { "none".into() } else { parts.join(", ") }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { settings, counts, duration_seconds, longest_recovery_ms, .. } = self;
        let Settings { host_count, lease_ms, seed, unix_time_ms, .. } = settings;
        writeln!(output, "Run:         {duration_seconds} s, {host_count} hosts, lease {lease_ms} ms, seed {seed}")?;
        if settings.are_clocks_slewed {
            writeln!(output, "             with slewed clocks")?;
        }
        writeln!(output, "Time 0:      {unix_time_ms} ms of Unix time")?;
        writeln!(output, "Faults:      {}", format_counts(&self.faults))?;
        writeln!(output, "             {} in all; the longest recovery took {longest_recovery_ms} ms", counts.faults)?;
        let observations = [
            ("faults with progress", counts.faults_with_progress as u64),
            ("clock steps", counts.clock_steps as u64),
            ("restores", counts.restores as u64),
            ("drops in the gap of a restore", counts.restore_gap_drops),
            ("probations", counts.probations as u64),
            ("drops on probation", counts.probation_drops),
            ("probes of isolated hosts", counts.isolated_host_probes),
            ("writes to a stalled majority", counts.stalled_majority_writes),
            ("refusals for overload", counts.overload_refusals as u64),
            ("probes at a duplicate agent's open gate", counts.open_duplicate_probes),
        ];
        writeln!(output, "             {}", format_counts(observations))?;
        writeln!(output, "Writes:      {}", format_counts(&self.committed_writes))?;
        writeln!(
            output,
            "             {} acknowledged; {} large replacements",
            counts.acknowledged_writes, counts.large_replacements
        )?;
        writeln!(output, "Refusals:    {}", format_counts(&self.refusals))?;
        writeln!(output, "Reads:       {}", counts.reads)?;
        let verdicts = [
            ("forwarded", counts.forwarded_probes),
            ("denied", counts.denied_probes),
            ("at a closed gate", counts.closed_gate_probes),
            ("unanswered", counts.unanswered_probes),
        ];
        writeln!(output, "Probes:      {}: {}", counts.probes, format_counts(verdicts))?;
        writeln!(output, "             {} verdicts differ from the previous version's", counts.flipped_verdicts)?;
        writeln!(output, "             by changed object: {}", format_counts(&self.flipped_verdicts))?;
        let special_verdicts =
            [("by observe mode", counts.observed_probes), ("by the list of one NIC", counts.nic_specific_probes)];
        writeln!(output, "             {}", format_counts(special_verdicts))?;
        let replies = [
            ("replies after a migration", counts.migrated_connection_replies),
            ("on another NIC", counts.bonded_connection_replies),
            ("after a revocation", counts.revoked_connection_replies),
        ];
        writeln!(output, "Connections: {}", format_counts(replies))?;
        let segments = [
            ("segments forwarded", counts.adopted_segments),
            ("after a migration", counts.migrated_adopted_segments),
            ("dropped", counts.unadopted_segments),
        ];
        writeln!(output, "Adoption:    {}", format_counts(segments))?;
        let flows = [("records", counts.flow_records), ("of existing connections", counts.existing_flow_records)];
        writeln!(output, "Flow logs:   {}", format_counts(flows))?;
        let lists = [
            ("answers", counts.connection_lists),
            ("incomplete", counts.incomplete_connection_lists),
            ("connections that had to be listed", counts.required_listed_connections),
            ("previewed as cut", counts.previewed_cuts),
        ];
        writeln!(output, "Live state:  {}", format_counts(lists))?;
        let (healthy_count, drop_count) = (counts.healthy_host_probes, counts.excused_drops);
        match settings.are_faults_known {
            true => {
                writeln!(output, "P6:          {healthy_count} probes of healthy hosts; {drop_count} drops elsewhere")
            }
            false => writeln!(output, "P6:          not judged, because the faults are unknown; {drop_count} drops"),
        }?;
        if let Some(TimerDelay { time, delay_ms }) = self.longest_timer_delay {
            writeln!(output, "Overload:    the check itself ran up to {delay_ms} ms late, at {}", format_time(time))?;
        }
        for violation in &self.violations {
            writeln!(output, "{:?} at {}: {}", violation.promise, format_time(violation.time), violation.message)?;
        }
        let violation_counts = self.violation_counts.iter().map(|(promise, count)| (format!("of {promise:?}"), count));
        write!(output, "Violations:  {}", format_counts(violation_counts))
    }
}
