//! P6: a gate that was open on a healthy host stays open until a call moves or deletes the VM.

use std::collections::HashMap;

use epochwall_policy::Id;

use super::Report;
use super::model::{Grant, VmModel};
use crate::history::{Effect, History, Probe, Promise, Time, format_time};

/// A host that was cut off may lose its session this many leases after the fault has ended: the leader goes on renewing
/// for one lease while a change is unapplied, and the last renewal lasts another.
const AFTEREFFECT_LEASE_COUNT: u64 = 2;

/// An interval in which a host may drop traffic.
#[derive(Clone, Copy)]
struct Outage {
    start: Time,
    end: Time,
    is_graceful_restart: bool,
}

#[derive(Default)]
pub struct Outages {
    by_node: HashMap<Id, Vec<Outage>>,
    fleet_wide: Vec<Outage>,
    pub is_complete: bool,
}

impl Outages {
    pub fn new(history: &History) -> Self {
        let mut outages = Self { is_complete: history.settings.are_faults_known, ..Self::default() };
        let mut faults: Vec<_> = history.faults.iter().filter(|fault| fault.effect != Effect::Transparent).collect();
        faults.sort_by_key(|fault| (fault.effect == Effect::Duplicate, fault.start));
        for fault in faults {
            let end = fault.end + AFTEREFFECT_LEASE_COUNT * history.settings.get_lease_duration();
            let outage =
                Outage { start: fault.start, end, is_graceful_restart: fault.effect == Effect::GracefulRestart };
            outages.fleet_wide.extend(fault.suspends_leases.then_some(Outage { is_graceful_restart: false, ..outage }));
            for node in &fault.nodes {
                if fault.effect != Effect::Duplicate || !outages.is_healthy(node, fault.start, fault.end) {
                    outages.by_node.entry(node.clone()).or_default().push(outage);
                }
            }
        }
        outages
    }

    pub fn is_healthy(&self, host: &Id, from: Time, until: Time) -> bool {
        self.iter_overlapping(host, from, until).next().is_none()
    }

    pub fn has_only_graceful_restarts(&self, host: &Id, from: Time, until: Time) -> bool {
        self.iter_overlapping(host, from, until).all(|outage| outage.is_graceful_restart)
    }

    fn iter_overlapping(&self, host: &Id, from: Time, until: Time) -> impl Iterator<Item = &Outage> {
        let outages = self.by_node.get(host).into_iter().flatten().chain(&self.fleet_wide);
        outages.filter(move |outage| outage.start <= until && from <= outage.end)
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
    let mut gates_by_host = HashMap::<_, Vec<_>>::new();
    confirmed_gates.chain(probed_gates).for_each(|gate| gates_by_host.entry(&gate.grant.host).or_default().push(gate));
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
        report.counts.healthy_host_probes += 1;
        if is_dropped {
            let reason = format!("a healthy host stopped forwarding; its gate was open at {}", format_time(gate.sent));
            report.add_violation(Promise::P6, probe.received, &reason, probe);
        }
    }
}
