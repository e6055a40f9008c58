//! Tracked connections: a reply passes only on a connection of the same VM, and survives migrations and rule changes.

use std::collections::{HashMap, HashSet};

use epochwall_policy::protocol;

use super::Report;
use super::availability::Outages;
use super::gaps::may_have_gap;
use super::model::{Grant, VmModel};
use super::restore_gaps::CONNECTION_REVOKED;
use crate::history::{Probe, Promise, Reply, Time, format_time};
use crate::packet::Packet;

/// Below the shortest connection timeout, the 30 s of unanswered UDP.
pub const CONNECTION_LIFETIME: Time = 25_000_000;

pub fn get_connection_key(probe: &Probe) -> Packet {
    Packet { is_reply: true, is_on_second_nic: false, ..probe.packet }
}

/// `probes` are those of one VM. A connection's first packet is sent only once.
pub fn check_probes(vm: &VmModel, probes: &[&Probe], outages: &Outages, report: &mut Report) {
    let openings: HashMap<_, _> = (probes.iter())
        .filter(|probe| probe.packet.opens_connection())
        .map(|probe| (get_connection_key(probe), *probe))
        .collect();
    // In observe mode, a reply that overtakes the first packet opens a UDP flow in the other direction.
    let is_early_reply = |probe: &&&Probe| {
        let opening = openings.get(&get_connection_key(probe));
        let is_observed =
            |reply: Reply| vm.find_state_index(reply.version).is_some_and(|index| vm.states[index].rules.is_observed);
        probe.packet.is_reply
            && probe.packet.protocol == protocol::UDP
            && opening.is_some_and(|opening| probe.sent <= opening.received)
            && probe.reply.map_or_else(|| vm.states.iter().any(|state| state.rules.is_observed), is_observed)
    };
    let reversed_keys: HashSet<_> =
        probes.iter().filter(is_early_reply).map(|probe| get_connection_key(probe)).collect();
    for probe in probes.iter().filter(|probe| probe.packet.is_reply) {
        let Some(reply) = probe.get_open_reply() else { continue };
        let (Some(grant), Some(state_index)) = (vm.grants.get(&reply.epoch), vm.find_state_index(reply.version)) else {
            continue;
        };
        let opening = openings.get(&get_connection_key(probe)).filter(|opening| opening.sent <= probe.received);
        if opening.is_some_and(|opening| opening.reply.is_none()) {
            continue;
        }
        let state = &vm.states[state_index];
        let connection = opening.and_then(|opening| {
            let first_reply = opening.reply.filter(|reply| reply.verdict == 0)?;
            let first_grant = vm.grants.get(&first_reply.epoch)?;
            let first_specification = &vm.states[vm.find_state_index(first_reply.version)?].specification;
            let is_same_network = first_specification.get_network(opening.packet.is_on_second_nic)
                == state.specification.get_network(probe.packet.is_on_second_nic);
            (vm.has_inherited_table(grant.incarnation, first_grant.incarnation) && is_same_network).then_some((
                opening,
                first_reply.epoch,
                first_grant,
            ))
        });
        let Some((opening, first_epoch, first_grant)) = connection else {
            if reply.verdict == 0 && !state.rules.admits_unsolicited_reply(&probe.packet) {
                report.add_violation(
                    Promise::P5,
                    probe.received,
                    "this VM opened no such connection on this network",
                    probe,
                );
            }
            continue;
        };
        let are_hosts_healthy = || match first_epoch == reply.epoch {
            true => outages.has_only_graceful_restarts(&grant.host, opening.sent, probe.received),
            false => (vm.grants.range(first_epoch..=reply.epoch))
                .all(|(_, grant)| outages.is_healthy(&grant.host, opening.sent, probe.received)),
        };
        // An acknowledged staging has copied the connections that existed when it was sent.
        let is_transferable = |grant: &Grant| {
            let Some(staging) = grant.staging.filter(|staging| staging.sent < opening.received) else { return true };
            outages.can_hand_off(&vm.grants[&staging.source_epoch].host, &grant.host, staging.sent, probe.received)
        };
        let must_survive = opening.received < probe.sent
            && !reversed_keys.contains(&get_connection_key(probe))
            && probe.received - opening.sent < CONNECTION_LIFETIME
            && first_grant.table_epoch == grant.table_epoch
            && first_epoch <= reply.epoch
            && are_hosts_healthy()
            && vm.grants.range(first_epoch..=reply.epoch).skip(1).all(|(_, grant)| is_transferable(grant));
        // In observe mode, a UDP flow that starts in a gap may answer a lost one, so it then needs the rules of both origins.
        let may_have_both_origins = || {
            let first_state = opening.reply.and_then(|reply| vm.find_state_index(reply.version));
            (reply.verdict, probe.packet.protocol) == (CONNECTION_REVOKED, protocol::UDP)
                && first_state.is_some_and(|index| vm.states[index].rules.is_observed)
                && !state.rules.is_observed
                && !state.rules.is_permitted(&probe.packet.to_reverse_flow())
                && may_have_gap(vm, first_epoch, opening.received, outages)
        };
        if !state.rules.is_permitted(&probe.packet) {
            report.counts.revoked_connection_replies += 1;
            // In the mode `enforce`, `safety` reports it whatever the table has.
            if must_survive && outages.is_complete && reply.verdict == 0 && state.rules.is_observed {
                report.add_violation(
                    Promise::P5,
                    probe.received,
                    "a fleet or operator rule denies the connection",
                    probe,
                );
            }
        } else if must_survive && reply.verdict == 0 {
            let is_on_other_nic = opening.packet.is_on_second_nic != probe.packet.is_on_second_nic;
            report.counts.bonded_connection_replies += u64::from(is_on_other_nic);
            report.counts.migrated_connection_replies += u64::from(opening.host != probe.host);
        } else if must_survive && outages.is_complete && !may_have_both_origins() {
            let (host, time) = (&opening.host, format_time(opening.sent));
            let reason = format!("the connection that {host} opened at {time} under epoch {first_epoch} is lost");
            report.add_violation(Promise::Connections, probe.received, &reason, probe);
        }
    }
}
