//! Adoption: a port learns exactly the connections that its rules at the attachment allow, and on which the guest sends in time.

use std::collections::HashSet;

use epochwall_policy::Direction;

use super::Report;
use super::availability::Outages;
use super::flow_logs::WRITE_DELAY;
use crate::adoptions::{Adoption, Segment, Service};
use crate::flow_logs::FlowLine;
use crate::history::{Effect, Fault, History, NEVER, Promise};

/// A host's clock may be slewed by less than the inverse of this.
const PERIOD_SLACK_DIVISOR: u64 = 10;

pub fn check_adoptions(history: &History, outages: &Outages, report: &mut Report) {
    for adoption in &history.adoptions {
        for (index, segment) in adoption.segments.iter().enumerate() {
            let Some(reply) = segment.reply.filter(|reply| segment.direction == Direction::Ingress && reply.epoch != 0)
            else {
                continue;
            };
            // A host without its files takes the repeated attachment for the first.
            if outages.has_table_loss(&adoption.host, adoption.sent, segment.received) {
                break;
            }
            let mut guest_segments = adoption.segments[..index].iter().filter(|other| {
                (other.direction, other.service, other.guest_port)
                    == (Direction::Egress, segment.service, segment.guest_port)
            });
            let violation = if reply.verdict != 0 {
                report.counts.unadopted_segments += 1;
                let is_adopted = guest_segments.any(|other| must_adopt(adoption, other, &history.faults));
                (is_adopted && must_survive(adoption, segment, outages))
                    .then_some((Promise::Connections, "an adopted connection is lost"))
            } else if !guest_segments.any(|other| may_adopt(adoption, other, &history.faults)) {
                Some((Promise::P5, "no segment of the guest can have adopted this connection"))
            } else {
                report.counts.adopted_segments += 1;
                report.counts.migrated_adopted_segments += u64::from(segment.host != adoption.host);
                is_revoked(adoption, segment, reply.version, history)
                    .then_some((Promise::P5, "the rule of this adopted connection is revoked"))
            };
            if let Some((promise, reason)) = violation {
                report.add_violation(promise, segment.received, reason, &(&adoption.vm, segment));
            }
        }
    }
}

/// `flows` are those of the adopting VM, whose own rules log nothing. Each adopted connection has one, which reports its guessed
/// origin. A fleet policy with `log` makes the hosts scan the table, and so report it again.
pub fn check_flows(
    adoption: &Adoption,
    flows: &[&FlowLine],
    history: &History,
    outages: &Outages,
    report: &mut Report,
) {
    let iter_guest_segments = || adoption.segments.iter().filter(|segment| segment.direction == Direction::Egress);
    let get_ports = |segment: &Segment| [segment.guest_port, segment.service as u16];
    let mut reported_connections = HashSet::new();
    for flow in flows {
        let ports = [flow.source_port, flow.destination_port];
        // A host without its files takes the repeated attachment for the first.
        let has_table_loss =
            |segment: &Segment| outages.has_table_loss(&adoption.host, adoption.sent, segment.received);
        let may_pass = |segment: &Segment| {
            get_ports(segment) == ports
                && (may_adopt(adoption, segment, &history.faults) || has_table_loss(segment))
                && !is_revoked(adoption, segment, flow.version, history)
        };
        let is_expected = (flow.event.as_str(), flow.direction, flow.verdict.as_str(), flow.reason.as_deref())
            == ("existing", Direction::Egress, "allow", Some("unknown_opener"));
        reported_connections.insert((ports, flow.epoch));
        report.counts.flow_records += 1;
        report.counts.existing_flow_records += 1;
        if !(is_expected && iter_guest_segments().any(may_pass)) {
            report.add_violation(
                Promise::FlowLog,
                adoption.sent,
                "this is no adopted connection that its version allows",
                flow,
            );
        }
    }
    // Without any record, the agents may have no flow log.
    let lacks_record = |segment: &&Segment| {
        !history.flows.is_empty()
            && must_adopt(adoption, segment, &history.faults)
            && outages.has_only_graceful_restarts(&adoption.host, adoption.sent, segment.received + WRITE_DELAY)
            && !reported_connections.contains(&(get_ports(segment), adoption.epoch))
    };
    if let Some(segment) = iter_guest_segments().find(lacks_record) {
        let reason = "this adopted connection has no record";
        report.add_violation(Promise::FlowLog, segment.received, reason, &(&adoption.vm, segment));
    }
}

/// A segment without a reply may have been judged at any later time.
fn may_adopt(adoption: &Adoption, segment: &Segment, faults: &[Fault]) -> bool {
    let has_replaced_agent = |fault: &Fault| {
        (fault.effect == Effect::GracefulRestart
            || fault.name.starts_with("take-over")
            || fault.name.starts_with("kill"))
            && fault.nodes.contains(&adoption.host)
            && adoption.received < fault.start
            && fault.recovered < segment.sent
    };
    segment.service != Service::Added
        && segment.host == adoption.host
        && segment.reply.is_none_or(|reply| (reply.verdict, reply.epoch) == (0, adoption.epoch))
        && segment.sent <= adoption.received + adoption.period + adoption.period / PERIOD_SLACK_DIVISOR
        && !faults.iter().any(has_replaced_agent)
}

fn must_adopt(adoption: &Adoption, segment: &Segment, faults: &[Fault]) -> bool {
    let is_during_adoption = |fault: &Fault| {
        fault.nodes.contains(&adoption.host) && fault.start <= segment.received && adoption.sent <= fault.recovered
    };
    may_adopt(adoption, segment, faults)
        && segment.reply.is_some()
        && segment.received <= adoption.sent + adoption.period - adoption.period / PERIOD_SLACK_DIVISOR
        && !faults.iter().any(is_during_adoption)
}

fn must_survive(adoption: &Adoption, segment: &Segment, outages: &Outages) -> bool {
    let (from, until) = (adoption.sent, segment.received);
    let are_hosts_healthy = match segment.host == adoption.host {
        true => outages.has_only_graceful_restarts(&segment.host, from, until),
        false => {
            [&adoption.host, &segment.host].into_iter().all(|host| outages.is_healthy(host, from, until))
                && outages.can_hand_off(&adoption.host, &segment.host, from, until)
        }
    };
    are_hosts_healthy
        && until - from < super::connections::CONNECTION_LIFETIME
        && (segment.service == Service::Kept || adoption.revocation.is_none_or(|(sent, _)| until < sent))
}

/// A restore may bring the rule back.
fn is_revoked(adoption: &Adoption, segment: &Segment, version: u64, history: &History) -> bool {
    let Some((_, Some(revision))) = adoption.revocation.filter(|_| segment.service == Service::Revoked) else {
        return false;
    };
    let later_restores = history.restores.iter().map(|restore| restore.revision).filter(|&other| other > revision);
    (revision..later_restores.min().unwrap_or(NEVER)).contains(&version)
}
