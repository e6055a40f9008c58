//! What a fault must prevent: forwarding without a lease, commits without a majority, and two agents for one host.

use std::collections::HashMap;

use super::Report;
use super::maximum::RunningMaximum;
use crate::history::{Effect, History, Probe, Promise, Time, format_time};

pub fn check_history(history: &History, report: &mut Report) {
    let lease_duration = history.settings.get_lease_duration();
    let mut probes_by_host = HashMap::<_, Vec<_>>::new();
    history.probes.iter().for_each(|probe| probes_by_host.entry(&probe.host).or_default().push(probe));
    for probes in probes_by_host.values_mut() {
        probes.sort_by_key(|probe| probe.sent);
        check_duplicate(probes, lease_duration, report);
    }
    for fault in &history.faults {
        match fault.effect {
            Effect::Isolation { from, until } => {
                for probes in fault.nodes.iter().filter_map(|node| probes_by_host.get(node)) {
                    check_isolation(probes, from + lease_duration, until, report);
                }
            }
            Effect::StalledMajority { from, until } => check_stalled_majority(history, from, until, report),
            _ => {}
        }
    }
}

/// A lease counts from the sending of its renewal, so none outlasts `lease_end`. `probes` are one host's, in order.
fn check_isolation(probes: &[&Probe], lease_end: Time, until: Time, report: &mut Report) {
    let probes = probes[probes.partition_point(|probe| probe.sent <= lease_end)..].iter();
    for probe in probes.take_while(|probe| probe.sent < until).filter(|probe| probe.received < until) {
        report.counts.isolated_host_probes += 1;
        if probe.get_open_reply().is_some() {
            let reason = format!("the host was cut off, and its last lease ended by {}", format_time(lease_end));
            report.add_violation(Promise::Lease, probe.received, &reason, probe);
        }
    }
}

fn check_stalled_majority(history: &History, from: Time, until: Time, report: &mut Report) {
    for write in history.writes.iter().filter(|write| (from..until).contains(&write.sent)) {
        report.counts.stalled_majority_writes += 1;
        if let Some(commit) = write.commit.filter(|commit| commit.received < until) {
            let reason = format!("no majority of the stores has synchronized its log since {}", format_time(from));
            report.add_violation(Promise::Durability, commit.received, &reason, write);
        }
    }
}

/// A duplicate never ends its session itself, so that lasts at least a lease, in which the first agent has none.
///
/// `probes` are one host's, in order.
fn check_duplicate(probes: &[&Probe], lease_duration: Time, report: &mut Report) {
    let open_probes = probes.iter().filter(|probe| probe.get_open_reply().is_some());
    let (duplicate_probes, first_probes): (Vec<&Probe>, Vec<_>) = open_probes.partition(|probe| probe.is_to_duplicate);
    let send_times = RunningMaximum::new(first_probes.iter().map(|probe| (probe.received, probe.sent)));
    for probe in duplicate_probes {
        report.counts.open_duplicate_probes += 1;
        let next_probe = first_probes.get(first_probes.partition_point(|other| other.sent <= probe.received));
        if let (Some((_, before)), Some(next_probe)) = (send_times.find_before(probe.sent), next_probe)
            && next_probe.received - before < lease_duration
        {
            let (before, after) = (format_time(before), format_time(next_probe.received));
            let reason = format!("two agents forwarded for the host; the first had open gates at {before} and {after}");
            report.add_violation(Promise::P3, probe.received, &reason, probe);
        }
    }
}
