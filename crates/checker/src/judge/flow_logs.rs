//! Flow logs: each record is true of its version and epoch, stands for a packet of its own, and none is missing.

use std::collections::{HashMap, HashSet};

use super::Report;
use super::availability::Outages;
use super::model::VmModel;
use crate::flow_logs::FlowLine;
use crate::history::{History, NEVER, Probe, Promise, Time};

/// A record is in its file within this time.
pub const WRITE_DELAY: Time = 5_000_000;

pub fn check_sequences(history: &History, report: &mut Report) {
    let mut numbers = HashSet::new();
    for flow in history.flows.iter().filter(|flow| !numbers.insert((&flow.host, flow.process, flow.sequence))) {
        report.add_violation(Promise::FlowLog, history.end, "another record has this sequence", flow);
    }
}

/// `flows` and `probes` are those of one VM.
pub fn check_flows(vm: &VmModel, flows: &[&FlowLine], probes: &[&Probe], outages: &Outages, report: &mut Report) {
    // The probes that may have caused a record, and have not been matched with one.
    let mut unmatched_probes = HashMap::<_, Vec<_>>::new();
    for probe in probes.iter().filter(|probe| probe.reply.is_none_or(|reply| reply.epoch != 0)) {
        unmatched_probes.entry((&probe.host, probe.packet.to_first_packet())).or_default().push(*probe);
    }
    for flow in flows {
        let time = vm.find_state_index(flow.version).map_or(0, |index| vm.states[index].sent);
        let mut result = check_record(vm, flow);
        if flow.event == "new" {
            let candidates = unmatched_probes.entry((&flow.host, flow.to_packet())).or_default();
            let has_same_reply = |probe: &&Probe| {
                probe.reply.is_some_and(|reply| {
                    (reply.epoch, reply.version, reply.verdict == 0)
                        == (flow.epoch, flow.version, flow.verdict != "drop")
                })
            };
            let is_unanswered = |probe: &&Probe| probe.reply.is_none();
            match candidates.iter().position(has_same_reply).or_else(|| candidates.iter().position(is_unanswered)) {
                Some(index) => drop(candidates.swap_remove(index)),
                None => result = result.and(Err("no packet got this verdict, or its flow is counted twice")),
            }
        }
        report.counts.flow_records += 1;
        report.counts.existing_flow_records += u64::from(flow.event == "existing");
        if let Err(reason) = result {
            report.add_violation(Promise::FlowLog, time, reason, flow);
        }
    }
    // In observe mode, a reply that overtakes the first packet creates the entry.
    let mut first_reply_times = HashMap::new();
    for probe in
        probes.iter().filter(|probe| probe.packet.is_reply && vm.states.iter().any(|state| state.rules.is_observed))
    {
        let time = first_reply_times.entry((probe.packet.peer, probe.packet.source_port)).or_insert(NEVER);
        *time = probe.sent.min(*time);
    }
    let is_first = |probe: &&Probe| {
        first_reply_times.get(&(probe.packet.peer, probe.packet.source_port)).is_none_or(|&time| time > probe.received)
    };
    let missing_probes = unmatched_probes.into_values().flatten().filter(is_first);
    for probe in missing_probes.filter(|probe| needs_record(vm, probe, outages, !flows.is_empty())) {
        report.add_violation(Promise::FlowLog, probe.received, "this verdict is logged, and there is no record", probe);
    }
}

fn check_record(vm: &VmModel, flow: &FlowLine) -> Result<(), &'static str> {
    let grant = vm.grants.get(&flow.epoch).filter(|grant| grant.host == flow.host && grant.may_open_from != NEVER);
    let grant = grant.ok_or("this host had no open gate at this epoch")?;
    let state = vm.find_state_index(flow.version).map(|index| &vm.states[index]);
    let state = state.filter(|state| state.incarnation == Some(grant.incarnation));
    let (state, packet) = (state.ok_or("the VM of this epoch never had this version")?, flow.to_packet());
    let (rules, would_drop) = (state.rules.list_deciding_rules(&packet), state.rules.would_drop(&packet));
    let is_logged = match rules.is_empty() {
        true => flow.rule.is_none() && (would_drop || state.specification.logs_drops()),
        // A rule without `log` is named from the agent's newest rules.
        false => would_drop || rules.iter().any(|rule| rule.is_logged && Some(&rule.id) == flow.rule.as_ref()),
    };
    is_logged.then_some(()).ok_or("this is no logged rule that decides the flow")?;
    let is_denied = !state.rules.is_permitted(&packet);
    let denial_reason = if rules.is_empty() { "no_matching_rule" } else { "denied_by_rule" };
    let is_expected = match (flow.verdict.as_str(), flow.event.as_str(), flow.reason.as_deref()) {
        ("allow", _, None) => !is_denied && !would_drop,
        ("would_drop", _, Some(reason)) => would_drop && reason == denial_reason,
        ("drop", "new", Some(reason)) if reason == denial_reason => is_denied,
        ("drop", "existing", Some("connection_revoked")) => is_denied,
        // The state of the table has stopped a permitted packet.
        ("drop", "new", Some("connection_revoked" | "origin_pinned")) => !is_denied,
        _ => false,
    };
    is_expected.then_some(()).ok_or("the rules of this version give another verdict")
}

/// The first packet of a connection is sent once, so no earlier record covers it. Without `has_flows`, the agents may
/// have no flow log.
fn needs_record(vm: &VmModel, probe: &Probe, outages: &Outages, has_flows: bool) -> bool {
    let index = probe.get_open_reply().and_then(|reply| vm.find_state_index(reply.version));
    probe.packet.opens_connection()
        && outages.has_only_graceful_restarts(&probe.host, probe.sent, probe.received + WRITE_DELAY)
        && index.is_some_and(|index| {
            let (state, packet) = (&vm.states[index], &probe.packet);
            let rules = state.rules.list_deciding_rules(packet);
            let has_nic = !packet.is_on_second_nic || state.specification.second_nic.is_some();
            let is_logged_drop = has_nic && rules.is_empty() && state.specification.logs_drops();
            rules.iter().any(|rule| rule.is_logged) || has_flows && (is_logged_drop || state.rules.would_drop(packet))
        })
}
