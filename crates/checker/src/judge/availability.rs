//! P6: a gate that was open on a healthy host stays open until a call moves or deletes the VM.

use std::collections::HashMap;

use epochwall_policy::Id;

use super::Report;
use super::model::{Grant, Model, VmModel};
use crate::history::{Effect, Fault, History, Probe, Promise, Time, format_time};

/// A host that was cut off may lose its lease this many leases after the fault has ended: its floor rises at most one
/// lease after a change that it lacks, and the last renewal lasts another.
const AFTEREFFECT_LEASE_COUNT: u64 = 2;
/// The interval in which a host's delays count toward its probation.
const PROBATION_WINDOW: Time = 30_000_000;

/// The drop reason of a probe's reply.
const LEASE_EXPIRED: u8 = 2;

/// An interval in which a host may drop traffic.
#[derive(Clone, Copy)]
struct Outage {
    start: Time,
    end: Time,
    is_graceful_restart: bool,
    loses_tables: bool,
}

#[derive(Default)]
pub struct Outages {
    by_node: HashMap<Id, Vec<Outage>>,
    fleet_wide: Vec<Outage>,
    handoff_partitions: Vec<(Vec<Id>, Outage)>,
    zone_isolations: Vec<(Vec<Id>, Outage)>,
    probations: Vec<(Id, Time, Time)>,
    lease_duration: Time,
    pub is_complete: bool,
}

impl Outages {
    pub fn new(history: &History) -> Self {
        let mut outages = Self {
            is_complete: history.settings.are_faults_known,
            lease_duration: history.settings.get_lease_duration(),
            ..Self::default()
        };
        let mut faults: Vec<_> = history.faults.iter().filter(|fault| fault.effect != Effect::Transparent).collect();
        faults.sort_by_key(|fault| (fault.effect == Effect::Duplicate, fault.start));
        for fault in faults {
            let end = fault.end + AFTEREFFECT_LEASE_COUNT * history.settings.get_lease_duration();
            let outage = Outage {
                start: fault.start,
                end,
                is_graceful_restart: fault.effect == Effect::GracefulRestart,
                loses_tables: matches!(fault.effect, Effect::TableLoss | Effect::Duplicate),
            };
            if fault.effect == Effect::HandoffPartition {
                outages.handoff_partitions.push(([&fault.nodes[..], &fault.peers].concat(), outage));
                continue;
            }
            if fault.effect == Effect::ZoneIsolation {
                outages.zone_isolations.push((fault.nodes.clone(), outage));
                continue;
            }
            outages.fleet_wide.extend(fault.suspends_leases.then_some(Outage {
                is_graceful_restart: false,
                loses_tables: false,
                ..outage
            }));
            for node in &fault.nodes {
                if fault.effect != Effect::Duplicate || !outages.is_healthy(node, fault.start, fault.end) {
                    outages.by_node.entry(node.clone()).or_default().push(outage);
                }
            }
        }
        for probation in &history.probations {
            let end = probation.until + history.settings.get_lease_duration();
            outages.probations.push((probation.host.clone(), probation.from, end));
        }
        outages
    }

    pub fn can_hand_off(&self, source: &Id, target: &Id, from: Time, until: Time) -> bool {
        let partitions =
            self.handoff_partitions.iter().filter(|(hosts, _)| hosts.contains(source) && hosts.contains(target));
        let isolations =
            self.zone_isolations.iter().filter(|(hosts, _)| hosts.contains(source) != hosts.contains(target));
        !partitions.chain(isolations).any(|(_, outage)| outage.start <= until && from <= outage.end)
    }

    fn is_on_probation(&self, host: &Id, time: Time) -> bool {
        self.probations.iter().any(|(other, from, until)| other == host && (*from..=*until).contains(&time))
    }

    pub fn is_healthy(&self, host: &Id, from: Time, until: Time) -> bool {
        self.iter_overlapping(host, from, until).next().is_none()
    }

    pub fn has_table_loss(&self, host: &Id, from: Time, until: Time) -> bool {
        self.iter_overlapping(host, from, until).any(|outage| outage.loses_tables)
    }

    pub fn has_only_graceful_restarts(&self, host: &Id, from: Time, until: Time) -> bool {
        self.iter_overlapping(host, from, until).all(|outage| outage.is_graceful_restart)
    }

    fn iter_overlapping(&self, host: &Id, from: Time, until: Time) -> impl Iterator<Item = &Outage> {
        let outages = self.by_node.get(host).into_iter().flatten().chain(&self.fleet_wide);
        outages.filter(move |outage| outage.start <= until && from <= outage.end)
    }
}

/// Only a fault of a host itself justifies its probation, or the end of its session during a migration.
pub fn check_sanctions(history: &History, model: &Model, report: &mut Report) {
    if !history.settings.are_faults_known {
        return;
    }
    let aftereffect = AFTEREFFECT_LEASE_COUNT * history.settings.get_lease_duration();
    let list_faults = |from: Time, until: Time| {
        let is_outage = |fault: &&Fault| {
            !matches!(fault.effect, Effect::Transparent | Effect::HandoffPartition | Effect::ZoneIsolation)
        };
        let faults = history.faults.iter().filter(is_outage);
        faults.filter(move |fault| fault.start <= until && from <= fault.recovered + aftereffect)
    };
    for probation in history.probations.iter().filter(|probation| model.shard.contains(&probation.host)) {
        let is_restored =
            history.restores.iter().any(|restore| (probation.from..probation.until).contains(&restore.sent));
        let mut faults = list_faults(probation.from.saturating_sub(PROBATION_WINDOW), probation.until);
        if !is_restored && !faults.any(|fault| fault.nodes.contains(&probation.host)) {
            report.add_violation(Promise::P6, probation.from, "a healthy host was put on probation", probation);
        }
    }
    for source in model.vms.values().flat_map(|vm| &vm.lost_sources) {
        let is_restored = history.restores.iter().any(|restore| restore.sent == source.from);
        let mut faults = list_faults(source.from, source.until);
        if !is_restored && !faults.any(|fault| fault.suspends_leases || fault.nodes.contains(&source.host)) {
            report.add_violation(
                Promise::P6,
                source.until,
                "a healthy source lost its grant during a migration",
                source,
            );
        }
    }
}

/// Evidence that a gate was open at some time between `sent` and `received`.
struct OpenGate<'a> {
    sent: Time,
    received: Time,
    grant: &'a Grant,
}

/// `probes` are those of one VM.
pub fn check_probes(vm: &VmModel, probes: &[&Probe], outages: &Outages, report: &mut Report) {
    let probes = probes.iter().filter(|probe| !probe.is_to_duplicate);
    let confirmed_gates = (vm.grants.values())
        .filter_map(|grant| Some(OpenGate { sent: grant.may_open_from, received: grant.confirmed_open?, grant }));
    let probed_gates = probes.clone().filter_map(|probe| {
        let grant = vm.grants.get(&probe.get_open_reply()?.epoch)?;
        Some(OpenGate { sent: probe.sent, received: probe.received, grant })
    });
    // A local release needs no store, so the target opens without the cutover call.
    let released_gates = vm.grants.values().filter_map(|grant| {
        let (sent, received) = (grant.may_open_from, grant.confirmed_release? + outages.lease_duration);
        let source = &vm.grants[&grant.staging?.source_epoch].host;
        (outages.is_healthy(source, sent, received) && outages.can_hand_off(source, &grant.host, sent, received))
            .then_some(OpenGate { sent, received, grant })
    });
    let mut gates_by_host = HashMap::<_, Vec<_>>::new();
    confirmed_gates
        .chain(released_gates)
        .chain(probed_gates)
        .for_each(|gate| gates_by_host.entry(&gate.grant.host).or_default().push(gate));
    gates_by_host.values_mut().for_each(|gates| gates.sort_by_key(|gate| gate.received));
    for probe in probes {
        let Some(gates) = gates_by_host.get(&probe.host) else { continue };
        let last_gate = gates[..gates.partition_point(|gate| gate.received < probe.sent)].last();
        let Some(gate) = last_gate.filter(|gate| probe.received < gate.grant.may_close_from) else { continue };
        let is_dropped = probe.get_open_reply().is_none();
        if !outages.is_complete || !outages.is_healthy(&probe.host, gate.sent, probe.received) {
            report.counts.excused_drops += u64::from(is_dropped);
            continue;
        }
        // A lease of probation may run out in a short stall. The gate stays, and the host goes on answering.
        if probe.reply.is_some_and(|reply| reply.verdict == LEASE_EXPIRED)
            && outages.is_on_probation(&probe.host, probe.sent)
        {
            report.counts.probation_drops += 1;
            continue;
        }
        report.counts.healthy_host_probes += 1;
        if is_dropped {
            let reason = format!("a healthy host stopped forwarding; its gate was open at {}", format_time(gate.sent));
            report.add_violation(Promise::P6, probe.received, &reason, probe);
        }
    }
}
