//! The verdict of a VM's committed rules for one packet.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{Explanation, PacketQuery, Verdict};
use epochwall_policy::{Action, PacketHeader, PolicyMatch, find_policy_match, protocol};

use crate::call::{CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::parameters::{PathId, parse_query};

const DEFAULT_SOURCE_PORT: u16 = 49_152;

/// Returns the policy and rule that decide the first packet of a connection.
#[utoipa::path(get, path = "/v1/vms/{id}/explain", tag = "vms", params(PathId, PacketQuery),
    responses((status = 200, description = "The verdict.", body = Explanation)))]
pub async fn explain_packet(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let packet: PacketQuery = parse_query(call.get_query())?;
    let header = build_header(&packet)?;
    let tables = call.read_tables().await?;
    let caller = call.caller.clone();
    call.run_blocking(move || {
        let vm = caller.find_vm(&tables, &id)?;
        let policies = vm.spec.list_policies().map(|id| (id, &tables.policies[id].rules));
        let found = find_policy_match(policies, packet.direction, &header);
        let (verdict, reason) = match &found {
            None => (Verdict::Drop, "no rule matches".to_owned()),
            Some(PolicyMatch { policy, rule }) if rule.action == Action::Deny => {
                (Verdict::Drop, format!("policy {policy} denies the packet"))
            }
            Some(PolicyMatch { policy, .. }) => (Verdict::Forward, format!("policy {policy} allows the packet")),
        };
        let placement = vm.get_placement();
        Ok(encode_json(&Explanation {
            verdict,
            reason,
            policy: found.as_ref().map(|found| found.policy.clone()),
            rule: found.filter(|found| caller.can_access_policy(&found.policy)).map(|found| found.rule),
            version: tables.get_vm_version(vm),
            epoch: placement.map_or(0, |grant| grant.epoch),
            host: placement.map(|grant| tables.get_host(grant.host).id.clone()),
        }))
    })
    .await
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
