//! The verdict of a VM's port for one packet, under the committed rules, the host's connection table and the port's state.

mod matches;
pub mod reach;

use std::time::Duration;

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{Explanation, PacketQuery, PortState, Verdict};
use epochwall_datapath::{
    Decision, DropReason, Prediction, is_configuration_message, is_identity_declared, predict_verdict,
};
use epochwall_policy::{Action, Direction, Id, PacketHeader, PolicyMatch, TieredMatch, protocol};
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::messages::HostQuery;
use epochwall_state::{State, Tables};
use tokio::time::{Instant, timeout_at};

use self::matches::Matcher;
use super::ports::PortQuery;
use super::vms::check_address;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::QueryKind;
use crate::parameters::{PathId, parse_query};

const DEFAULT_SOURCE_PORT: u16 = 49_152;
/// For all queries of one explanation.
const HOST_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the verdict on a packet, and the check, rule or tracked connection that decides it.
#[utoipa::path(get, path = "/v1/vms/{id}/explain", tag = "vms", params(PathId, PacketQuery),
    responses((status = 200, description = "The verdict.", body = Explanation)))]
pub async fn explain_packet(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let packet: PacketQuery = parse_query(call.get_query())?;
    let header = build_header(&packet)?;
    let read_tables =
        |state: &State| Ok((Tables::clone(state), state.get_tenant_vms(&call.caller.find_vm(state, &id)?.spec.tenant)));
    let (tables, tenant_vms) = call.read_state(read_tables).await?;
    let (caller, nic) = (call.caller.clone(), packet.nic.clone());
    let build_explanations = move || {
        let vm = caller.find_vm(&tables, &id)?;
        let identity = vm.spec.identity.find_nic(packet.nic.as_ref().map(Id::as_str));
        let identity =
            identity.ok_or_else(|| ApiError::invalid(format!("`nic` is not one of the additional_nics of VM {id}")))?;
        let matcher =
            Matcher { tables: &tables, vm_id: &id, vm, nic: identity, tenant_vms: &tenant_vms, caller: &caller };
        let (explanation, opening_header) = explain_untracked_packet(&matcher, packet.direction, &header);
        let tracked = opening_header.map(|header| {
            let origin = if packet.direction == Direction::Egress { Direction::Ingress } else { Direction::Egress };
            let is_revoked = matcher.get_action(&matcher.find_match(origin, &header)) != Some(Action::Allow);
            let explanation = explain_tracked_packet(&matcher, origin, &header, is_revoked);
            let has_former_tenant = tables.tenant_changes.contains_key(&id);
            TrackedCase {
                vm: id.clone(),
                nic: packet.nic.clone(),
                origin,
                header,
                is_revoked,
                has_former_tenant,
                explanation,
            }
        });
        Ok((explanation, tracked, PortQuery::new(&tables, &id, vm)))
    };
    let (mut explanation, tracked, port_query) = call.run_blocking(build_explanations).await?;
    let Some(mut port_query) = port_query else { return Ok(encode_json(&explanation)) };
    let deadline = call.deadline.min(Instant::now() + HOST_QUERY_TIMEOUT);
    if let Some(tracked) = tracked {
        match query_connection(&call, &mut port_query, &tracked, deadline).await {
            Some(true) => explanation = tracked.explanation,
            Some(false) => {}
            None => explanation.reason += "; the host's connection table was not available",
        }
    }
    if explanation.verdict == Verdict::Forward {
        apply_port_state(&mut explanation, query_port_state(&call, &mut port_query, nic, deadline).await);
    }
    if explanation.port_state.is_some() {
        (explanation.host, explanation.epoch) = (Some(port_query.host.id), port_query.epoch.0);
    }
    Ok(encode_json(&explanation))
}

/// Returns `None` like [`query_connection`].
async fn query_port_state(call: &Call, query: &mut PortQuery, nic: Option<Id>, deadline: Instant) -> Option<PortState> {
    if query.has_no_session() {
        return Some(PortState::LeaseExpired);
    }
    call.api.host_queries.admit_caller(&call.caller, QueryKind::Ports).ok()?;
    let ports = query.fetch_ports(call, deadline).await.ok()?;
    ports.into_iter().find(|port| port.nic == nic).map(|port| port.state)
}

/// `explanation` is that of a packet which the filter forwards.
fn apply_port_state(explanation: &mut Explanation, state: Option<PortState>) {
    explanation.port_state = state;
    match state {
        None => explanation.exceptions.push("the VM has no working port; its host did not say".to_owned()),
        Some(PortState::Lossy) => explanation.exceptions.push("the frame is too large for the port".to_owned()),
        Some(state) if state.passes_frames() => {}
        Some(state) => {
            explanation.verdict = Verdict::Drop;
            explanation.reason =
                format!("no frame passes while the NIC's state is {state}; then {}", explanation.reason);
            explanation.drop_reason = Some(state.to_string());
            explanation.exceptions.clear();
        }
    }
}

/// The explanation that holds if the host tracks a connection whose first packet had `origin` and `header`.
struct TrackedCase {
    vm: Id,
    nic: Option<Id>,
    origin: Direction,
    header: PacketHeader,
    is_revoked: bool,
    has_former_tenant: bool,
    explanation: Explanation,
}

/// Returns `None` if the host does not answer in time, or if the tenant has used up its queries of hosts.
async fn query_connection(call: &Call, gate: &mut PortQuery, case: &TrackedCase, deadline: Instant) -> Option<bool> {
    let (queries, tenant) = (&call.api.host_queries, call.caller.get_tenant().cloned());
    queries.admit_caller(&call.caller, QueryKind::Traffic).ok()?;
    gate.select_open_gate(call, deadline).await.ok()?;
    // That host would also answer for the former tenant's connections.
    if tenant.is_some() && case.has_former_tenant && gate.host.get_feature_level() < LEVEL_5 {
        return None;
    }
    let query = HostQuery::Connection {
        vm: case.vm.clone(),
        epoch: gate.epoch,
        origin: case.origin,
        header: case.header,
        is_revoked: case.is_revoked,
        nic: epochwall_encoding::Extension::new(case.nic.clone()),
        tenant: epochwall_encoding::Extension(tenant),
    };
    timeout_at(deadline, queries.query_host(&gate.host, &query)).await.ok()?.ok()?
}

/// Also returns the first packet of the connection whose table entry would reverse the verdict.
fn explain_untracked_packet(
    matcher: &Matcher,
    direction: Direction,
    header: &PacketHeader,
) -> (Explanation, Option<PacketHeader>) {
    let (mut found, identity) = (matcher.find_match(direction, header), matcher.nic);
    let find_action = |direction, header: &PacketHeader| matcher.get_action(&matcher.find_match(direction, header));
    let Prediction { mut decision, mut exceptions, mut opening_header } =
        predict_verdict(identity, direction, header, matcher.get_action(&found), find_action);
    if matcher.is_observed(&found) && matches!(decision, Decision::Rule(_)) {
        // A reply in a permitted connection would also pass in the mode `enforce`.
        let find_enforced_action = |direction, header: &PacketHeader| {
            matcher.find_match(direction, header).decision.map(|(_, found)| found.rule.action)
        };
        opening_header =
            opening_header.or(predict_verdict(identity, direction, header, None, find_enforced_action).opening_header);
    }
    if decision == Decision::Exempt
        && is_configuration_message(direction, header)
        && let Some(denial) = matcher.find_named_denial(direction, header)
    {
        (decision, found, exceptions) = (Decision::Rule(Some(Action::Deny)), denial, Vec::new());
    }
    if !matches!(decision, Decision::Rule(_)) {
        found = TieredMatch { passes: Vec::new(), decision: None };
    }
    let mut reason = describe_decision(decision, direction, found.decision.as_ref().map(|(_, found)| found));
    let mut drop_reason = decision.get_drop_reason();
    let is_observed = matches!(decision, Decision::Rule(_)) && matcher.is_observed(&found);
    if !is_identity_declared(identity) {
        reason = format!(
            "a port drops every frame until the VM has mac and addresses, or source_check false; then {reason}"
        );
        exceptions = Vec::from_iter(drop_reason.is_none().then_some("it comes through the probe port or a replay"));
        drop_reason = Some(DropReason::IdentityUndeclared);
        opening_header = None;
    } else if drop_reason.is_none() {
        exceptions.push(match matcher.vm.get_placement() {
            Some(_) => "the VM's gate is closed, or its connection table is full",
            None => "the VM is still not placed",
        });
    }
    let explanation = build_explanation(matcher, found, header, reason, drop_reason, &exceptions);
    (mark_observed(explanation, is_observed), opening_header)
}

/// `is_observed` says that the deciding rule, or its absence, would drop the packet in the mode `enforce`.
fn mark_observed(mut explanation: Explanation, is_observed: bool) -> Explanation {
    if is_observed && explanation.verdict == Verdict::Forward {
        explanation.would_drop = true;
        explanation.reason += "; it passes only because the VM is in observe mode";
    }
    explanation
}

/// `origin` and `header` are those of the connection's first packet, whose rule decides.
fn explain_tracked_packet(
    matcher: &Matcher,
    origin: Direction,
    header: &PacketHeader,
    is_revoked: bool,
) -> Explanation {
    let (state, drop_reason, exception) = match is_revoked {
        true => ("no longer allow", Some(DropReason::ConnectionRevoked), "that connection's entry has expired"),
        false => ("allow", None, "that connection has ended, or the VM's gate is closed"),
    };
    let reason = format!("it belongs to a tracked connection that its destination opened, and that the rules {state}");
    let found = matcher.find_match(origin, header);
    let is_observed = matcher.is_observed(&found);
    mark_observed(build_explanation(matcher, found, header, reason, drop_reason, &[exception]), is_observed)
}

/// `header` is the one that `found` matches.
fn build_explanation(
    matcher: &Matcher,
    TieredMatch { passes, decision }: TieredMatch,
    header: &PacketHeader,
    reason: String,
    drop_reason: Option<DropReason>,
    exceptions: &[&str],
) -> Explanation {
    let (tier, found) = decision.unzip();
    let rule = found.as_ref().and_then(|found| matcher.get_readable_rule(found));
    let placement = matcher.vm.get_placement();
    Explanation {
        verdict: if drop_reason.is_some() { Verdict::Drop } else { Verdict::Forward },
        reason,
        drop_reason: drop_reason.map(|reason| reason.to_string()),
        would_drop: false,
        port_state: None,
        exceptions: exceptions.iter().map(ToString::to_string).collect(),
        policy: found.map(|found| found.policy),
        members: matcher.list_members(rule.as_ref(), header),
        rule,
        tier,
        passes: passes.into_iter().map(|(tier, found)| matcher.describe_pass(tier, found, header)).collect(),
        version: matcher.tables.get_vm_version(matcher.vm_id, matcher.vm).0,
        epoch: placement.map_or(0, |grant| grant.epoch.0),
        host: placement.map(|grant| matcher.tables.get_host(grant.host).id.clone()),
    }
}

/// `found` is the rule that decides, if one does.
fn describe_decision(decision: Decision, direction: Direction, found: Option<&PolicyMatch>) -> String {
    match (decision, found) {
        (_, Some(PolicyMatch { policy, rule })) => {
            format!("policy {policy} {} the packet", if rule.action == Action::Deny { "denies" } else { "allows" })
        }
        (Decision::Rule(_), None) => "no rule matches".to_owned(),
        (Decision::Exempt, None) => "a control message passes without a rule".to_owned(),
        (Decision::Refused(DropReason::SpoofedAddress), None) => {
            let field = if direction == Direction::Egress { "source" } else { "destination" };
            format!("the {field} is not one of the VM's addresses")
        }
        (Decision::Refused(DropReason::GuestServerMessage), None) => {
            "the VM may send DHCP replies only with serves_dhcp, and router messages only with advertises_routers"
                .to_owned()
        }
        (Decision::Refused(reason), None) => format!("the port drops it as {reason}"),
    }
}

fn build_header(packet: &PacketQuery) -> Result<PacketHeader> {
    let PacketQuery { protocol: name, source, destination, .. } = packet;
    let number = protocol::get_number(&name.to_ascii_lowercase()).or_else(|| name.parse().ok());
    let number = number
        .ok_or_else(|| ApiError::invalid(format!("protocol {name:.80?}: use tcp, udp, sctp, icmp, icmpv6 or 0-255")))?;
    check_address("source", (*source).into()).and(check_address("destination", (*destination).into()))?;
    if source.is_ipv6() != destination.is_ipv6() {
        return Err(ApiError::invalid(format!(
            "source {source} and destination {destination} are of different address families"
        )));
    }
    if source.is_ipv6() && protocol::is_ipv6_extension(number) {
        return Err(ApiError::invalid(format!(
            "protocol {number} is an IPv6 extension header, and rules match the protocol that follows it; give that protocol"
        )));
    }
    let (has_ports, is_icmp) = (protocol::has_ports(number), protocol::is_icmp(number));
    for (field, is_given, is_allowed, is_required) in [
        ("source_port", packet.source_port.is_some(), has_ports, false),
        ("destination_port", packet.destination_port.is_some(), has_ports, has_ports),
        ("icmp_type", packet.icmp_type.is_some(), is_icmp, is_icmp),
        ("icmp_code", packet.icmp_code.is_some(), is_icmp, false),
    ] {
        if is_given && !is_allowed {
            return Err(ApiError::invalid(format!("protocol {name} has no {field}")));
        } else if is_required && !is_given {
            return Err(ApiError::invalid(format!("protocol {name} needs {field}")));
        }
    }
    let (source_port, destination_port) = match packet.destination_port {
        Some(port) => (packet.source_port.unwrap_or(DEFAULT_SOURCE_PORT), port),
        None => (packet.icmp_type.unwrap_or(0).into(), packet.icmp_code.unwrap_or(0).into()),
    };
    Ok(PacketHeader { source: *source, destination: *destination, protocol: number, source_port, destination_port })
}
