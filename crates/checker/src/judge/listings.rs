//! Lists of connections, and previews: each is from a current gate, has its verdicts, and is whole if it says so. No fault excuses any of it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use epochwall_client::types::ConnectionVerdict;
use epochwall_policy::{Id, protocol};

use super::Report;
use super::model::{VmModel, VmState};
use crate::history::{Probe, Promise, Time};
use crate::listings::{Listing, create_previewed_rule};
use crate::packet::Packet;
use crate::rules::VmRules;

/// What the probes prove about one connection of the primary NIC.
#[derive(Default)]
struct Evidence {
    /// When its first packet had been forwarded.
    opened: Option<Time>,
    /// By epoch, when the last reply was sent that only its entry can have let pass.
    last_replies: HashMap<u64, Time>,
}

/// `listings` and `probes` are those of one VM.
pub fn check_listings(vm: &VmModel, listings: &[&Listing], probes: &[&Probe], report: &mut Report) {
    let (mut connections, mut openings) = (HashMap::<_, Evidence>::new(), HashMap::new());
    for probe in probes {
        let key = Packet { is_reply: false, is_on_second_nic: false, ..probe.packet };
        if probe.packet.opens_connection() {
            openings.entry(key).or_insert(*probe);
        }
        let is_evidence = key.opens_connection() && !probe.packet.is_on_second_nic && !probe.is_to_duplicate;
        let Some(reply) = probe.get_open_reply().filter(|reply| is_evidence && reply.verdict == 0) else { continue };
        let evidence = connections.entry(key).or_default();
        if !probe.packet.is_reply {
            evidence.opened = Some(probe.received);
        } else if vm.find_state_index(reply.version).is_some_and(|index| !vm.states[index].rules.is_observed) {
            evidence
                .last_replies
                .entry(reply.epoch)
                .and_modify(|time| *time = probe.sent.max(*time))
                .or_insert(probe.sent);
        }
    }
    for listing in listings {
        let has_existed = |evidence: &Evidence| {
            evidence.opened.is_some_and(|time| time < listing.sent)
                && evidence.last_replies.get(&listing.epoch).is_some_and(|&time| time > listing.received)
        };
        let existing = connections.iter().filter(|(_, evidence)| listing.is_complete && has_existed(evidence));
        let required = Vec::from_iter(existing.map(|(packet, _)| *packet));
        let find_opening = |packet: &Packet| {
            openings.get(&Packet { is_on_second_nic: false, ..*packet }).filter(|probe| probe.sent < listing.received)
        };
        // A UDP flow, or an outdated TCP entry, may also need the rule of its other direction.
        let has_one_origin = |packet: &Packet| {
            let reply = find_opening(packet).and_then(|probe| probe.reply);
            packet.protocol == protocol::TCP && reply.is_some_and(|reply| reply.epoch == listing.epoch)
        };
        let result = match listing.connections.iter().all(|(packet, _)| find_opening(packet).is_some()) {
            true => find_state(vm, listing)
                .and_then(|state| check_connections(state, listing, required, has_one_origin, report)),
            false => Err("the VM opened no such connection"),
        };
        report.counts.connection_lists += 1;
        report.counts.incomplete_connection_lists += u64::from(!listing.is_complete);
        if let Err(reason) = result {
            report.add_violation(Promise::LiveState, listing.received, reason, listing);
        }
    }
}

fn find_state<'a>(vm: &'a VmModel, listing: &Listing) -> Result<&'a VmState, &'static str> {
    let grant = vm.grants.get(&listing.epoch).filter(|grant| {
        grant.host == listing.host && grant.may_open_from <= listing.received && listing.sent <= grant.fenced_from
    });
    let incarnation = grant.ok_or("this host had no open gate at this epoch during the query")?.incarnation;
    let state = vm.find_state_index(listing.version).map(|index| &vm.states[index]);
    let state = state.filter(|state| state.incarnation == Some(incarnation) && listing.sent <= state.obsolete_from);
    state.ok_or("the VM did not have this version during the query")
}

/// `policy` is no fleet policy.
fn add_previewed_rule(state: &VmState, policy: &Id) -> VmRules {
    let (specification, mut rules) = (&state.specification, state.rules.clone());
    let nic_ids = specification.second_nic.iter().flat_map(|nic| nic.policies.iter().flatten());
    let mut named_policies = (specification.policies.iter().zip(state.rules.tiers[1..].iter().flatten()))
        .chain(nic_ids.zip(state.rules.second_nic_tier.iter().flatten()));
    let Some((_, old_content)) = named_policies.find(|(id, _)| *id == policy) else { return rules };
    for content in rules.tiers.iter_mut().chain(&mut rules.second_nic_tier).flatten() {
        if Arc::ptr_eq(content, old_content) {
            Arc::make_mut(content).replace_rules(&[create_previewed_rule()]);
        }
    }
    rules
}

/// `required` has the connections that a complete answer must have considered.
fn check_connections(
    state: &VmState,
    listing: &Listing,
    mut required: Vec<Packet>,
    has_one_origin: impl Fn(&Packet) -> bool,
    report: &mut Report,
) -> Result<(), &'static str> {
    let previewed_rules = listing.previewed_policy.as_ref().map(|policy| add_previewed_rule(state, policy));
    if let Some(rules) = &previewed_rules {
        let is_cut = |packet: &Packet| state.rules.is_permitted(packet) && !rules.is_permitted(packet);
        listing
            .connections
            .iter()
            .all(|(packet, _)| is_cut(packet))
            .then_some(())
            .ok_or("the change would not cut a sample")?;
        required.retain(is_cut);
        report.counts.previewed_cuts += listing.connections.len() as u64;
    }
    let rules = previewed_rules.as_ref().unwrap_or(&state.rules);
    let has_true_verdict = |(packet, verdict): &(Packet, _)| match verdict {
        ConnectionVerdict::Allow => rules.is_permitted_in_mode(packet, false),
        ConnectionVerdict::WouldDrop if !has_one_origin(packet) => rules.is_observed && rules.is_permitted(packet),
        ConnectionVerdict::WouldDrop => rules.would_drop(packet),
        ConnectionVerdict::Drop => !has_one_origin(packet) || !rules.is_permitted(packet),
    };
    listing
        .connections
        .iter()
        .all(has_true_verdict)
        .then_some(())
        .ok_or("the rules of this version give another verdict")?;
    report.counts.required_listed_connections += required.len() as u64;
    let listed: HashSet<_> = listing.connections.iter().map(|(packet, _)| packet).collect();
    required
        .iter()
        .all(|packet| listed.contains(packet))
        .then_some(())
        .ok_or("this claims to be complete, and lacks a connection")
}
