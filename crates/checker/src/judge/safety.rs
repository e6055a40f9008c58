//! P1 to P5: what an open gate may do. No fault excuses any of it.

use epochwall_policy::protocol;

use super::Report;
use super::availability::Outages;
use super::connections::{CONNECTION_LIFETIME, get_connection_key};
use super::gaps::{UDP_LIFETIME, may_have_gap};
use super::maximum::RunningMaximum;
use super::model::VmModel;
use super::restore_gaps::{CONNECTION_REVOKED, is_dropped_by_restore};
use crate::history::{Fault, Probe, Promise, Reply, format_time};
use crate::packet::Packet;

/// `probes` are those of one VM.
pub fn check_probes(vm: &VmModel, probes: &[&Probe], faults: &[Fault], outages: &Outages, report: &mut Report) {
    let open_probes = || probes.iter().filter_map(|probe| Some((*probe, probe.get_open_reply()?)));
    let epochs = RunningMaximum::new(open_probes().map(|(probe, reply)| (probe.received, reply.epoch)));
    let versions = RunningMaximum::new(open_probes().map(|(probe, reply)| (probe.received, reply.version)));
    for probe in probes {
        let Some(reply) = probe.reply else {
            report.counts.unanswered_probes += 1;
            continue;
        };
        let mut add_violation = |promise, reason: &str| report.add_violation(promise, probe.received, reason, probe);
        if reply.epoch == 0 {
            if reply.verdict == 0 {
                add_violation(Promise::P5, "a host without an open gate forwarded the packet");
            }
            report.counts.closed_gate_probes += 1;
            continue;
        }
        for (promise, name, value, maximum) in
            [(Promise::P3, "epoch", reply.epoch, &epochs), (Promise::P4, "version", reply.version, &versions)]
        {
            if let Some((time, greatest)) = maximum.find_before(probe.sent).filter(|(_, greatest)| *greatest > value) {
                add_violation(promise, &format!("a gate had already shown {name} {greatest} at {}", format_time(time)));
            }
        }
        let is_in_gap = is_dropped_by_restore(vm, probe, reply, faults);
        let is_drop_excused = || is_in_gap || may_answer_observed_flow(vm, probe, reply, probes, outages);
        let violations = [check_grant(vm, probe, reply), check_rules(vm, probe, reply, probes, is_drop_excused)];
        violations.into_iter().flatten().for_each(|(promise, reason)| add_violation(promise, &reason));
        report.counts.restore_gap_drops += u64::from(is_in_gap);
        report.counts.forwarded_probes += u64::from(reply.verdict == 0);
        report.counts.denied_probes += u64::from(reply.verdict != 0);
        if let Some(rules) = vm.find_state_index(reply.version).map(|index| &vm.states[index].rules) {
            let is_forwarded = reply.verdict == 0 && !probe.packet.is_reply;
            report.counts.observed_probes +=
                u64::from(is_forwarded && !rules.is_permitted_in_mode(&probe.packet, false));
            let other_packet = Packet { is_on_second_nic: !probe.packet.is_on_second_nic, ..probe.packet };
            let is_nic_specific = rules.is_permitted(&probe.packet) != rules.is_permitted(&other_packet);
            report.counts.nic_specific_probes += u64::from(rules.second_nic_tier.is_some() && is_nic_specific);
        }
        if let Some(cause) = find_flip_cause(vm, probe, reply) {
            report.counts.flipped_verdicts += 1;
            *report.flipped_verdicts.entry(cause).or_default() += 1;
        }
    }
}

fn check_grant(vm: &VmModel, probe: &Probe, reply: Reply) -> Option<(Promise, String)> {
    let reason = match vm.grants.get(&reply.epoch) {
        None => "no write issued this epoch".into(),
        Some(grant) if grant.host != probe.host => format!("this epoch belongs to {}", grant.host),
        Some(grant) if probe.received < grant.may_open_from => "the gate opened before any cutover or release".into(),
        Some(grant) if probe.sent > grant.fenced_from => {
            format!("this epoch's revocation was acknowledged at {}", format_time(grant.fenced_from))
        }
        Some(_) => return None,
    };
    Some((Promise::P3, reason))
}

/// The reported version is only a claim: it must be current, and the verdict must be the one that its rules give.
fn check_rules(
    vm: &VmModel,
    probe: &Probe,
    reply: Reply,
    probes: &[&Probe],
    is_drop_excused: impl Fn() -> bool,
) -> Option<(Promise, String)> {
    let state = vm.find_state_index(reply.version).map(|index| &vm.states[index]);
    let Some(state) = state.filter(|state| state.incarnation.is_some() && state.sent <= probe.received) else {
        return Some((Promise::P2, "no committed write gave the VM this version".into()));
    };
    if vm.grants.get(&reply.epoch).is_some_and(|grant| Some(grant.incarnation) != state.incarnation) {
        return Some((Promise::P2, "the version and the epoch belong to different VMs with this id".into()));
    }
    if probe.sent > state.obsolete_from {
        return Some((Promise::P1, format!("a later change was acknowledged at {}", format_time(state.obsolete_from))));
    }
    // In observe mode, a reply that overtakes the first packet opens a UDP flow in the other direction.
    let answers_early_reply = || {
        state.rules.is_observed
            && probe.packet.opens_connection()
            && probe.packet.protocol == protocol::UDP
            && state.rules.is_permitted(&probe.packet.to_reverse_flow())
            && probes.iter().any(|other| {
                other.packet.is_reply
                    && other.sent <= probe.received
                    && get_connection_key(other) == get_connection_key(probe)
                    && probe.sent < other.received.saturating_add(CONNECTION_LIFETIME)
                    && other.packet.is_on_second_nic == probe.packet.is_on_second_nic
                    && other.reply.is_some_and(|other| other.verdict == 0 && other.epoch == reply.epoch)
            })
    };
    match (reply.verdict == 0, state.rules.is_permitted(&probe.packet)) {
        (true, false) if !state.rules.admits_unsolicited_reply(&probe.packet) && !answers_early_reply() => {
            Some((Promise::P5, "the rules of this version deny the packet".into()))
        }
        // Whether a reply has a tracked connection is judged in `connections`.
        (false, true) if !probe.packet.is_reply && !is_drop_excused() => {
            Some((Promise::P2, "the rules of this version permit the packet".into()))
        }
        _ => None,
    }
}

/// Observe mode has allowed any flow. So after it, a table with a gap drops a UDP packet that may be a reply in one,
/// if the rules deny the reverse. `probes` are those of `vm`.
fn may_answer_observed_flow(vm: &VmModel, probe: &Probe, reply: Reply, probes: &[&Probe], outages: &Outages) -> bool {
    let earlier_states = vm.states.iter().take_while(|state| state.revision < reply.version);
    let mut recent_states =
        earlier_states.filter(|state| probe.sent < state.obsolete_from.saturating_add(UDP_LIFETIME));
    let is_reverse_denied = |index: usize| !vm.states[index].rules.is_permitted(&probe.packet.to_reverse_flow());
    // An early reply opens the reverse flow, and an entry on a NIC of another network is a gap, in any table.
    let has_conflicting_entry = || {
        let has_second_nic = vm.states.iter().any(|state| state.specification.second_nic.is_some());
        probes.iter().any(|other| {
            !std::ptr::eq(*other, probe)
                && other.sent <= probe.received
                && get_connection_key(other) == get_connection_key(probe)
                && (other.packet.is_reply || has_second_nic)
        })
    };
    // A flow that opens in a gap in observe mode needs both rules until its entry expires, which can be after the gap's end.
    let has_entry_with_both_origins = || {
        let get_incarnation = |epoch| vm.grants.get(&epoch).map(|grant| grant.incarnation);
        let is_observed =
            |version| vm.find_state_index(version).is_some_and(|index| vm.states[index].specification.is_observed);
        probes.iter().filter(|other| other.packet == probe.packet).any(|other| {
            other.sent <= probe.received
                && probe.sent < other.received.saturating_add(UDP_LIFETIME)
                && other.get_open_reply().is_some_and(|opening| {
                    opening.verdict == 0
                        && is_observed(opening.version)
                        && get_incarnation(opening.epoch) == get_incarnation(reply.epoch)
                        && may_have_gap(vm, opening.epoch, other.received, outages)
                })
        })
    };
    (reply.verdict, probe.packet.protocol) == (CONNECTION_REVOKED, protocol::UDP)
        && recent_states.any(|state| state.specification.is_observed)
        && vm.find_state_index(reply.version).is_some_and(is_reverse_denied)
        && (!outages.is_complete
            || may_have_gap(vm, reply.epoch, probe.received, outages)
            || has_conflicting_entry()
            || has_entry_with_both_origins())
}

/// Returns what caused the reported version, if the VM's previous version would have given the other verdict.
fn find_flip_cause(vm: &VmModel, probe: &Probe, reply: Reply) -> Option<&'static str> {
    let index = vm.find_state_index(reply.version).filter(|index| *index > 0)?;
    let is_permitted_at = |index: usize| vm.states[index].rules.is_permitted(&probe.packet);
    (is_permitted_at(index) != is_permitted_at(index - 1)).then_some(vm.states[index].cause)
}
