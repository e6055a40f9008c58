//! The verdict of a VM's port for one packet, under the committed rules.

mod matches;

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{Explanation, PacketQuery, Verdict};
use epochwall_datapath::{Decision, DropReason, Prediction, is_identity_declared, predict_verdict};
use epochwall_policy::{Action, Direction, Id, PacketHeader, PolicyMatch, TieredMatch, protocol};
use epochwall_protocol::state::{State, Tables};

use self::matches::Matcher;
use crate::call::{CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::parameters::{PathId, parse_query};

const DEFAULT_SOURCE_PORT: u16 = 49_152;

/// Returns the verdict on the first packet of a connection, and the check or rule that decides it.
#[utoipa::path(get, path = "/v1/vms/{id}/explain", tag = "vms", params(PathId, PacketQuery),
    responses((status = 200, description = "The verdict.", body = Explanation)))]
pub async fn explain_packet(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let packet: PacketQuery = parse_query(call.get_query())?;
    let header = build_header(&packet)?;
    let read_tables =
        |state: &State| Ok((Tables::clone(state), state.get_tenant_vms(&call.caller.find_vm(state, &id)?.spec.tenant)));
    let (tables, tenant_vms) = call.read_state(read_tables).await?;
    let caller = call.caller.clone();
    call.run_blocking(move || {
        let vm = caller.find_vm(&tables, &id)?;
        let identity = vm.spec.identity.find_nic(packet.nic.as_ref().map(Id::as_str));
        let identity =
            identity.ok_or_else(|| ApiError::invalid(format!("`nic` is not one of the additional_nics of VM {id}")))?;
        let placement = vm.get_placement();
        let matcher = Matcher { tables: &tables, vm, tenant_vms: &tenant_vms, caller: &caller };
        let TieredMatch { mut passes, decision: mut found } = matcher.find_match(packet.direction, &header);
        let action = found.as_ref().map(|(_, found)| found.rule.action);
        let find_action =
            |direction, header: &PacketHeader| Some(matcher.find_match(direction, header).decision?.1.rule.action);
        let Prediction { decision, mut exceptions } =
            predict_verdict(identity, packet.direction, &header, action, find_action);
        if !matches!(decision, Decision::Rule(_)) {
            found = None;
            passes.clear();
        }
        let (tier, found) = found.unzip();
        let rule = found.as_ref().and_then(|found| matcher.get_readable_rule(found));
        let mut reason = describe_decision(decision, packet.direction, found.as_ref());
        let mut drop_reason = decision.get_drop_reason();
        if !is_identity_declared(identity) {
            reason = format!(
                "a port drops every frame until the VM has mac and addresses, or source_check false; then {reason}"
            );
            exceptions = Vec::from_iter(drop_reason.is_none().then_some("it comes through the probe port or a replay"));
            drop_reason = Some(DropReason::IdentityUndeclared);
        } else if drop_reason.is_none() {
            exceptions.push(match placement {
                Some(_) => "the VM's gate is closed, or its connection table is full",
                None => "the VM is still not placed",
            });
        }
        Ok(encode_json(&Explanation {
            verdict: if drop_reason.is_some() { Verdict::Drop } else { Verdict::Forward },
            reason,
            drop_reason: drop_reason.map(|reason| reason.to_string()),
            exceptions: exceptions.into_iter().map(str::to_owned).collect(),
            policy: found.as_ref().map(|found| found.policy.clone()),
            members: matcher.list_members(rule.as_ref(), &header),
            rule,
            tier,
            passes: passes.into_iter().map(|(tier, found)| matcher.describe_pass(tier, found, &header)).collect(),
            version: tables.get_vm_version(vm),
            epoch: placement.map_or(0, |grant| grant.epoch),
            host: placement.map(|grant| tables.get_host(grant.host).id.clone()),
        }))
    })
    .await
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
    if source.is_ipv6() != destination.is_ipv6() {
        return Err(ApiError::invalid(format!(
            "source {source} and destination {destination} are of different address families"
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
