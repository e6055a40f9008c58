//! Formats packet counters and drops, for `epochwall vm drops` and `epochwall local`.

use std::net::SocketAddr;

use epochwall_client::local::{DroppedPacket, PacketCounts};
use epochwall_client::types::VmTraffic;
use epochwall_policy::PacketHeader;

use super::output::{format_fields, format_list, format_optional, format_table, format_time};

pub fn format_traffic(traffic: &VmTraffic) -> String {
    let state =
        if traffic.is_forwarding { "" } else { " (drops every frame: closed gate, no lease or no working port)" };
    let fields = format_fields([
        ("host", format!("{}{state}", traffic.host)),
        ("ports", traffic.ports.as_deref().map_or("unknown".to_owned(), super::vm_ports::format_states)),
        ("since", format_time(traffic.since_unix_time_ms)),
        ("ingress", format_counts(&traffic.ingress)),
        ("egress", format_counts(&traffic.egress)),
        ("connections", traffic.connections.to_string()),
    ]);
    format!("{fields}\n\n{}", format_drops(&traffic.drops))
}

pub fn format_counts(PacketCounts { forwarded, dropped }: &PacketCounts) -> String {
    let drops = format_list(dropped.iter().map(|(reason, count)| format!("{reason}={count}")));
    format!("{forwarded} forwarded; dropped: {drops}")
}

pub fn format_drops(drops: &[DroppedPacket]) -> String {
    let rows = drops.iter().map(|drop| {
        [
            format_time(drop.unix_time_ms),
            drop.direction.to_string(),
            format_optional(drop.header.as_ref().map(format_header)),
            drop.reason.clone(),
            format_optional(drop.policy.as_ref()),
            format_optional(drop.rule.as_ref()),
        ]
    });
    format_table(["TIME", "DIRECTION", "PACKET", "REASON", "POLICY", "RULE"], rows)
}

pub fn format_header(header: &PacketHeader) -> String {
    let PacketHeader { source, destination, protocol, source_port, destination_port } = *header;
    let (from, to) = (SocketAddr::new(source, source_port), SocketAddr::new(destination, destination_port));
    match protocol {
        6 => format!("tcp {from} > {to}"),
        17 => format!("udp {from} > {to}"),
        132 => format!("sctp {from} > {to}"),
        1 | 58 => format!("icmp {source} > {destination} type {source_port} code {destination_port}"),
        _ => format!("protocol {protocol} {source} > {destination}"),
    }
}
