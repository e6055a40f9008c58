//! Transport headers, and the packets that ICMP errors quote.

use az::Az;
use epochwall_policy::{Direction, protocol};

use super::network::{Datagram, parse_ipv4, parse_ipv6};
use super::{read_u16, read_u32};
use crate::DropReason;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::flow::{Flow, FlowKey, get_echo_types, orient_pair, reverse_direction};

const TCP_HEADER_LENGTH: usize = 20;
const SCTP_HEADER_LENGTH: usize = 12;
/// The length of a UDP or ICMP header, and the least that an ICMP error quotes of any transport header.
const SHORT_HEADER_LENGTH: usize = 8;

/// Reads the transport header of a whole datagram or a first fragment.
#[inline(always)]
pub(crate) fn parse_flow(datagram: &Datagram<'_>, direction: Direction) -> Result<Flow, DropReason> {
    let payload = datagram.payload;
    let is_fragment = datagram.fragment.is_some();
    let truncation = if is_fragment { DropReason::InvalidFragment } else { DropReason::Truncated };
    let (key, can_open) = parse_key(datagram, direction).ok_or(truncation)?;
    let flow = Flow { key, remote_sequence: 0, local_sequence: 0, sequence_length: 0, tcp_flags: 0, can_open };
    match datagram.protocol {
        protocol::TCP => {
            let header = payload.first_chunk::<TCP_HEADER_LENGTH>().ok_or(truncation)?;
            let header_length = usize::from(header[12] >> 4) * 4;
            if !(TCP_HEADER_LENGTH..=payload.len()).contains(&header_length) {
                return Err(if is_fragment { truncation } else { DropReason::InconsistentLength });
            }
            // The two highest flags signal congestion, and say nothing about the connection's state.
            let tcp_flags = header[13] & 0x3f;
            if tcp_flags == 0 || (tcp_flags & SYN != 0 && tcp_flags & (FIN | RST) != 0) {
                return Err(DropReason::InvalidTcpFlags);
            }
            let [local_sequence, remote_sequence] = orient_pair(direction, [read_u32(header, 4), read_u32(header, 8)]);
            let sequence_length = (payload.len() - header_length).az::<u16>() + u16::from(tcp_flags & FIN != 0);
            Ok(Flow {
                key,
                remote_sequence,
                local_sequence,
                sequence_length,
                tcp_flags,
                can_open: tcp_flags & (SYN | ACK) == SYN,
            })
        }
        protocol::UDP if !is_fragment && usize::from(read_u16(payload, 4)) != payload.len() => {
            Err(DropReason::InconsistentLength)
        }
        protocol::SCTP if payload.len() < SCTP_HEADER_LENGTH => Err(truncation),
        _ => Ok(flow),
    }
}

/// Returns the key, and whether a packet with this protocol and ICMP type may create a table entry.
#[inline(always)]
fn parse_key(datagram: &Datagram<'_>, direction: Direction) -> Option<(FlowKey, bool)> {
    let create_key = |ports| FlowKey::new(direction, datagram.is_ipv6, datagram.protocol, datagram.addresses, ports);
    let header = datagram.payload.first_chunk::<SHORT_HEADER_LENGTH>();
    if protocol::has_ports(datagram.protocol) {
        return header.map(|header| (create_key([read_u16(header, 0), read_u16(header, 2)]), true));
    }
    if !protocol::is_icmp(datagram.protocol) {
        return Some((create_key([0, 0]), true));
    }
    let header = header?;
    let (icmp_type, code) = (header[0], header[1]);
    let key = create_key([icmp_type.into(), code.into()]);
    let [request_type, reply_type] = get_echo_types(datagram.is_ipv6);
    if !datagram.is_icmp() || (icmp_type != request_type && icmp_type != reply_type) {
        return Some((key, false));
    }
    let is_request = icmp_type == request_type;
    let request_direction = if is_request { direction } else { reverse_direction(direction) };
    Some((key.into_echo(request_direction, read_u16(header, 4), code), is_request))
}

/// Destination unreachable, time exceeded, parameter problem; for IPv6 also packet too big. A redirect is not an error.
pub(crate) fn is_icmp_error(is_ipv6: bool, protocol: u8, icmp_type: u8) -> bool {
    matches!((is_ipv6, protocol, icmp_type), (false, protocol::ICMP, 3 | 11 | 12) | (true, protocol::ICMPV6, 1..=4))
}

/// Returns the connection that `datagram` reports on, if it is an ICMP error addressed to the quoted packet's sender.
pub(crate) fn parse_quoted_key(datagram: &Datagram<'_>, direction: Direction) -> Option<FlowKey> {
    let (header, quotation) = datagram.payload.split_first_chunk::<SHORT_HEADER_LENGTH>()?;
    if !is_icmp_error(datagram.is_ipv6, datagram.protocol, header[0]) {
        return None;
    }
    let quoted = if datagram.is_ipv6 { parse_ipv6(quotation, true) } else { parse_ipv4(quotation, true) }.ok()?;
    if quoted.is_later_fragment() || quoted.addresses[0] != datagram.addresses[1] {
        return None;
    }
    parse_key(&quoted, reverse_direction(direction)).map(|(key, _)| key)
}
