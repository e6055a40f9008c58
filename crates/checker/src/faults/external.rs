//! Follows the log in which another tool reports the faults that it injects into a running cluster.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochwall_harness::cluster::Manifest;
use epochwall_policy::Id;
use tokio::time::{sleep, timeout};

use super::nodes::{Targets, check_rejoined};
use super::{MIN_PROGRESS_LEASE_COUNT, record_fault, retry_until_recovered, wait_for_progress};
use crate::history::{Effect, Fault, Promise, Time};
use crate::load::Load;

const READ_INTERVAL: Duration = Duration::from_millis(10);
/// Ends the load if the tool has died.
const LINE_TIMEOUT: Duration = Duration::from_secs(900);

/// Each fault has four lines, so that its start and its end are each known to lie between two times.
enum Event {
    Injecting(ExternalFault),
    Injected,
    Repairing,
    Repaired,
    Finished,
}

struct ExternalFault {
    name: String,
    is_partition: bool,
    targets: Targets,
}

pub struct FaultLog {
    path: PathBuf,
    reader: BufReader<File>,
    /// The part of the next line that has been read.
    line: String,
}

impl FaultLog {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { path: path.to_owned(), reader: BufReader::new(file), line: String::new() })
    }

    /// Records the faults until the line `finished`, and then waits for every node of the cluster.
    pub async fn follow(mut self, load: &Load, manifest: &Manifest) -> Result<()> {
        let result = self.record_faults(load, manifest).await;
        result.with_context(|| format!("cannot follow {}", self.path.display()))
    }

    async fn record_faults(&mut self, load: &Load, manifest: &Manifest) -> Result<()> {
        // A fault may begin before the nodes of earlier ones have rejoined. That restarts their recovery timeout.
        let mut unrecovered_faults = Vec::new();
        loop {
            let wait_for_nodes = async {
                if !unrecovered_faults.is_empty() {
                    let nodes: Vec<_> = unrecovered_faults.iter().flat_map(list_affected_nodes).collect();
                    wait_for_recovery(load, manifest, &nodes, &mut unrecovered_faults).await;
                }
            };
            match self.read_event_during(load, manifest, wait_for_nodes).await? {
                (start, Event::Injecting(fault)) => {
                    unrecovered_faults.push(self.follow_fault(load, manifest, start, fault).await?);
                }
                (_, Event::Finished) => break,
                _ => bail!("expected `injecting` or `finished` between faults"),
            }
        }
        load.recorder.print_progress("waiting for every node");
        let all_nodes: Vec<_> = manifest.nodes.iter().map(|node| node.id.clone()).collect();
        wait_for_recovery(load, manifest, &all_nodes, &mut unrecovered_faults).await;
        Ok(())
    }

    /// Returns when the fault is repaired.
    async fn follow_fault(
        &mut self,
        load: &Load,
        manifest: &Manifest,
        start: Time,
        ExternalFault { name, is_partition, targets }: ExternalFault,
    ) -> Result<Fault> {
        load.add_faulty_nodes(&targets.nodes);
        let majorities = targets.find_majorities(manifest);
        let (from, Event::Injected) = self.read_event(load, manifest).await? else {
            bail!("expected `injected` after `injecting`");
        };
        let check_progress = async {
            if majorities.can_acknowledge_changes() {
                sleep(load.settings.lease.mul_f64(MIN_PROGRESS_LEASE_COUNT)).await;
                wait_for_progress(load, &name).await;
            }
        };
        let (until, Event::Repairing) = self.read_event_during(load, manifest, check_progress).await? else {
            bail!("expected `repairing` after `injected`");
        };
        let (end, Event::Repaired) = self.read_event(load, manifest).await? else {
            bail!("expected `repaired` after `repairing`");
        };
        ensure!([start, from, until, end].is_sorted(), "the times of {name} are not in order");
        let effect = if is_partition { targets.classify_partition(manifest, from, until) } else { Effect::TableLoss };
        let (nodes, peers) = (targets.nodes, targets.peers.unwrap_or_default());
        let suspends_leases = !majorities.can_renew_leases();
        Ok(Fault { name, nodes, peers, start, end, recovered: end, suspends_leases, effect })
    }

    /// Runs `task` while it waits for the next event, which cancels it.
    async fn read_event_during(
        &mut self,
        load: &Load,
        manifest: &Manifest,
        task: impl Future<Output = ()>,
    ) -> Result<(Time, Event)> {
        tokio::select! {
            biased;
            event = self.read_event(load, manifest) => event,
            () = task => self.read_event(load, manifest).await,
        }
    }

    /// Loses no input if it is cancelled.
    async fn read_event(&mut self, load: &Load, manifest: &Manifest) -> Result<(Time, Event)> {
        let read_line = async {
            while self.reader.read_line(&mut self.line)? == 0 || !self.line.ends_with('\n') {
                sleep(READ_INTERVAL).await;
            }
            anyhow::Ok(std::mem::take(&mut self.line))
        };
        let line =
            timeout(LINE_TIMEOUT, read_line).await.with_context(|| format!("no line for {LINE_TIMEOUT:?}"))??;
        let (unix_time, event) = parse_line(&line, manifest).with_context(|| format!("invalid line {line:?}"))?;
        Ok((load.recorder.convert_unix_time(unix_time), event))
    }
}

fn list_affected_nodes(fault: &Fault) -> Vec<Id> {
    [&fault.nodes[..], &fault.peers].concat()
}

/// Waits until `nodes` have rejoined, and then moves `faults` to the history.
async fn wait_for_recovery(load: &Load, manifest: &Manifest, nodes: &[Id], faults: &mut Vec<Fault>) {
    if let Err(error) = retry_until_recovered(load, async || check_rejoined(load, manifest, nodes).await).await {
        load.recorder.report_violation(Promise::Recovery, format!("{error:#}"));
    }
    for fault in faults.drain(..) {
        load.remove_faulty_nodes(&fault.nodes);
        record_fault(load, Fault { recovered: load.recorder.read_clock().max(fault.end), ..fault });
    }
}

fn parse_line(line: &str, manifest: &Manifest) -> Result<(Duration, Event)> {
    let words: Vec<_> = line.split_whitespace().collect();
    let (time, words) = words.split_first().context("the line is empty")?;
    let unix_time = Duration::from_millis(time.parse().context("the first word is not a Unix time in milliseconds")?);
    let event = match words {
        ["injecting", action, nodes, peers @ ..] => {
            let peers = match (*action, peers) {
                ("kill" | "pause" | "power-loss" | "partition", []) => None,
                ("partition", [peers]) => Some(find_nodes(peers, manifest)?),
                _ => bail!("expected `kill`, `pause` or `power-loss` with one list, or `partition` with one or two"),
            };
            let targets = Targets { nodes: find_nodes(nodes, manifest)?, peers };
            Event::Injecting(ExternalFault {
                name: words[1..].join(":"),
                is_partition: *action == "partition",
                targets,
            })
        }
        ["injected"] => Event::Injected,
        ["repairing"] => Event::Repairing,
        ["repaired"] => Event::Repaired,
        ["finished"] => Event::Finished,
        _ => bail!("expected `injecting ACTION NODES`, `injected`, `repairing`, `repaired` or `finished`"),
    };
    Ok((unix_time, event))
}

/// `names` has node ids, machines, roles or `all`, separated by commas.
fn find_nodes(names: &str, manifest: &Manifest) -> Result<Vec<Id>> {
    let mut ids = Vec::new();
    for name in names.split(',') {
        let previous_count = ids.len();
        let nodes = manifest.nodes.iter();
        let nodes =
            nodes.filter(|node| [node.id.as_str(), &node.machine, &node.role.to_string(), "all"].contains(&name));
        ids.extend(nodes.map(|node| node.id.clone()));
        ensure!(ids.len() > previous_count, "the cluster has no node, machine or role {name:?}");
    }
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Machines `m0` to `m2` each have a store, a relay and a witness. `m3` and `m4` each have a host.
    fn create_manifest() -> Manifest {
        let servers = ["store", "relay", "witness"].into_iter().flat_map(|role| (0..3).map(move |index| (role, index)));
        let nodes = servers.chain([("agent", 3), ("agent", 4)]).map(|(role, index)| {
            let (id, machine) = (format!("{role}-{index}"), format!("m{index}"));
            json!({"role": role, "id": id, "failure_domain": machine, "machine": machine, "port": 1})
        });
        serde_json::from_value(json!({"api": [], "ca_file": "", "token": "", "nodes": Vec::from_iter(nodes)})).unwrap()
    }

    #[test]
    fn a_partition_excuses_and_requires_what_its_sides_imply() {
        let (manifest, isolation) = (create_manifest(), Effect::Isolation { from: 1, until: 2 });
        for (lists, expected_effect, can_renew_leases, can_acknowledge_changes) in [
            ("m3", isolation, true, true),
            ("m0,m3", isolation, true, true),
            ("witness-0,witness-1,m3", Effect::Outage, true, false),
            ("m0,m1", Effect::Outage, false, false),
            ("m3 store,witness", isolation, true, true),
            ("m3 relay", Effect::Outage, true, true),
            ("m3 m0", Effect::Transparent, true, true),
            ("m3 m4", Effect::HandoffPartition, true, true),
            ("store-0 witness", Effect::Transparent, true, false),
        ] {
            let (_, event) = parse_line(&format!("1 injecting partition {lists}"), &manifest).unwrap();
            let Event::Injecting(ExternalFault { targets, .. }) = event else { panic!("{lists} is no fault") };
            let majorities = targets.find_majorities(&manifest);
            assert_eq!(targets.classify_partition(&manifest, 1, 2), expected_effect, "{lists}");
            assert_eq!(majorities.can_renew_leases(), can_renew_leases, "{lists}");
            assert_eq!(majorities.can_acknowledge_changes(), can_acknowledge_changes, "{lists}");
        }
    }

    #[test]
    fn an_invalid_line_is_refused_with_its_reason() {
        for (line, expected) in [
            ("\n", "empty"),
            ("injected", "Unix time"),
            ("1 healed", "expected `injecting"),
            ("1 injecting melt m0", "expected `kill`"),
            ("1 injecting kill m0 m1", "one list"),
            ("1 injecting kill m0,m9", "\"m9\""),
        ] {
            let message = parse_line(line, &create_manifest()).err().unwrap().to_string();
            assert!(message.contains(expected), "{line}: {message}");
        }
    }
}
