//! IPFIX over UDP (RFC 7011), with information elements from IANA's registry only.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use az::{Az, WrappingAs};
use bytes::BufMut;
use epochwall_names::Name;
use epochwall_policy::{Direction, Id, protocol};

use crate::output::Output;
use crate::record::{Batch, Exporter, FlowEvent, FlowRecord, FlowVerdict};

const VERSION: u16 = 10;
const TEMPLATE_SET: u16 = 2;
const OPTIONS_TEMPLATE_SET: u16 = 3;
/// Indexed by whether the flow is IPv6.
const FLOW_TEMPLATES: [u16; 2] = [256, 257];
const LOSS_TEMPLATE: u16 = 258;
const HEADER_LENGTH: usize = 16;
const SET_HEADER_LENGTH: usize = 4;
/// It fits a packet of 1,280 bytes.
const MAX_MESSAGE_LENGTH: usize = 1232;
const VARIABLE_LENGTH: u16 = u16::MAX;
/// A restarted collector discards records for at most this long. The collector's name is resolved as often.
const TEMPLATE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer burst could overflow the default receive buffer of a collector on Linux.
const BURST_MESSAGE_COUNT: usize = 16;
const BURST_INTERVAL: Duration = Duration::from_millis(1);

/// Returns the element and the length of each field, in the order of [`encode_flow`].
fn list_flow_fields(is_ipv6: bool) -> [(u16, u16); 16] {
    [
        (323, 8),                                 // observationTimeMilliseconds
        if is_ipv6 { (27, 16) } else { (8, 4) },  // sourceIPv6Address, sourceIPv4Address
        if is_ipv6 { (28, 16) } else { (12, 4) }, // destinationIPv6Address, destinationIPv4Address
        (4, 1),                                   // protocolIdentifier
        (7, 2),                                   // sourceTransportPort
        (11, 2),                                  // destinationTransportPort
        (if is_ipv6 { 139 } else { 32 }, 2),      // icmpTypeCodeIPv6, icmpTypeCodeIPv4
        (61, 1),                                  // flowDirection
        (233, 1),                                 // firewallEvent
        (278, 4),                                 // newConnectionDeltaCount
        (138, 8),                                 // observationPointId
        (302, 8),                                 // selectorId
        (371, VARIABLE_LENGTH),                   // userName
        (350, VARIABLE_LENGTH),                   // virtualStationName
        (348, VARIABLE_LENGTH),                   // virtualStationInterfaceName
        (335, VARIABLE_LENGTH),                   // selectorName
    ]
}

/// observationDomainId, which is the scope, and notSentFlowTotalCount.
const LOSS_FIELDS: [(u16, u16); 2] = [(149, 4), (166, 8)];

fn encode_flow(record: &FlowRecord, bytes: &mut Vec<u8>) {
    let header = &record.header;
    bytes.put_u64(record.unix_time_ms);
    for address in [header.source, header.destination] {
        match address {
            IpAddr::V4(address) => bytes.put_slice(&address.octets()),
            IpAddr::V6(address) => bytes.put_slice(&address.octets()),
        }
    }
    bytes.put_u8(header.protocol);
    let ports_and_icmp = match protocol::is_icmp(header.protocol) {
        true => [0, 0, header.source_port << 8 | header.destination_port],
        false => [header.source_port, header.destination_port, 0],
    };
    ports_and_icmp.into_iter().for_each(|field| bytes.put_u16(field));
    bytes.put_u8((record.direction == Direction::Egress).into());
    bytes.put_u8(match (record.verdict, record.event) {
        (FlowVerdict::Allow, FlowEvent::New) => 1,      // Flow created
        (FlowVerdict::Drop, _) => 3,                    // Flow denied
        (FlowVerdict::WouldDrop, _) => 4,               // Flow alert
        (FlowVerdict::Allow, FlowEvent::Existing) => 5, // Flow update
    });
    bytes.put_u32((record.event == FlowEvent::New).into());
    bytes.put_u64(record.epoch);
    bytes.put_u64(record.version);
    let policy = record.policy.as_ref().map_or("", |(_, policy)| policy.as_str());
    let [separator, rule] = record.get_rule_id().map_or(["", ""], |rule| ["/", rule.as_str()]);
    encode_string(&[record.tenant.as_str()], bytes);
    encode_string(&[record.vm.as_str()], bytes);
    encode_string(&[record.nic.as_ref().map_or("", Id::as_str)], bytes);
    encode_string(&[policy, separator, rule], bytes);
}

fn encode_string(parts: &[&str], bytes: &mut Vec<u8>) {
    match parts.iter().map(|part| part.len()).sum() {
        length @ ..255 => bytes.put_u8(length.az()),
        length => {
            bytes.put_u8(255);
            bytes.put_u16(length.az());
        }
    }
    parts.iter().for_each(|part| bytes.put_slice(part.as_bytes()));
}

fn encode_template(id: u16, scope_count: Option<u16>, fields: &[(u16, u16)]) -> Vec<u8> {
    let words = [id, fields.len().az()].into_iter().chain(scope_count);
    words.chain(fields.iter().flat_map(|&(element, length)| [element, length])).flat_map(u16::to_be_bytes).collect()
}

struct Message {
    bytes: Vec<u8>,
    /// The id and the offset of the last set.
    last_set: (u16, usize),
    data_record_count: u32,
}

impl Message {
    fn new() -> Self {
        Self { bytes: vec![0; HEADER_LENGTH], last_set: (0, 0), data_record_count: 0 }
    }

    fn append_record(&mut self, set_id: u16, record: &[u8]) {
        if self.last_set.0 != set_id {
            self.last_set = (set_id, self.bytes.len());
            self.bytes.put_u16(set_id);
            self.bytes.put_u16(0);
        }
        self.bytes.put_slice(record);
        let (set_length, offset) = (self.bytes.len() - self.last_set.1, self.last_set.1);
        (&mut self.bytes[offset + 2..]).put_u16(set_length.az());
        self.data_record_count += u32::from(set_id > OPTIONS_TEMPLATE_SET);
    }
}

pub(crate) struct IpfixOutput {
    collector: Name,
    /// Not connected, so that no ICMP error fails a later message.
    socket: Option<(UdpSocket, SocketAddr)>,
    domain_id: u32,
    next_template_time: Instant,
    /// The number of data records that have been sent, modulo 2^32.
    sequence: u32,
    lost_count: u64,
    pending: VecDeque<Message>,
}

impl IpfixOutput {
    pub fn new(exporter: &Exporter, collector: Name) -> Self {
        // The first records then need not wait, and a successor inherits the address.
        collector.refresh_addresses(TEMPLATE_INTERVAL);
        Self {
            collector,
            socket: None,
            domain_id: crc32fast::hash(exporter.host.as_str().as_bytes()),
            next_template_time: Instant::now(),
            sequence: 0,
            lost_count: 0,
            pending: VecDeque::new(),
        }
    }

    fn append_record(&mut self, set_id: u16, record: &[u8]) {
        let has_room = |message: &Message| message.bytes.len() + SET_HEADER_LENGTH + record.len() <= MAX_MESSAGE_LENGTH;
        if !self.pending.back().is_some_and(has_room) {
            self.pending.push_back(Message::new());
        }
        self.pending.back_mut().expect("there is a message").append_record(set_id, record);
    }

    /// Waits only for a name that has never had an address. Keeps the socket, by which a collector knows the session.
    fn resolve_collector(&mut self) -> io::Result<()> {
        self.collector.refresh_addresses(Duration::ZERO);
        if self.collector.list_addresses().is_empty() {
            self.collector.wait_for_lookup(Duration::MAX);
        }
        let addresses = self.collector.require_addresses()?;
        if self.socket.as_ref().is_some_and(|(_, last)| addresses.contains(last)) {
            return Ok(());
        }
        let address = addresses[0];
        let any_address: IpAddr =
            if address.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        self.socket = Some((UdpSocket::bind((any_address, 0))?, address));
        Ok(())
    }

    fn queue_templates(&mut self) {
        let mut message = Message::new();
        for (id, is_ipv6) in FLOW_TEMPLATES.into_iter().zip([false, true]) {
            message.append_record(TEMPLATE_SET, &encode_template(id, None, &list_flow_fields(is_ipv6)));
        }
        message.append_record(OPTIONS_TEMPLATE_SET, &encode_template(LOSS_TEMPLATE, Some(1), &LOSS_FIELDS));
        self.pending.push_front(message);
    }
}

impl Output for IpfixOutput {
    fn encode_batch(&mut self, batch: &Batch) {
        let mut bytes = Vec::new();
        for record in &batch.records {
            encode_flow(record, &mut bytes);
            self.append_record(FLOW_TEMPLATES[usize::from(record.header.source.is_ipv6())], &bytes);
            bytes.clear();
        }
        if !batch.losses.is_empty() {
            self.lost_count += batch.losses.iter().map(|loss| loss.count).sum::<u64>();
            bytes.put_u32(self.domain_id);
            bytes.put_u64(self.lost_count);
            self.append_record(LOSS_TEMPLATE, &bytes);
        }
    }

    fn write_pending(&mut self) -> io::Result<()> {
        if Instant::now() >= self.next_template_time {
            self.resolve_collector()?;
            self.pending.pop_front_if(|message| message.data_record_count == 0);
            self.queue_templates();
            self.next_template_time = Instant::now() + TEMPLATE_INTERVAL;
        }
        let (socket, address) = self.socket.as_ref().expect("the collector is resolved before the first templates");
        for sent_count in 1.. {
            let Some(Message { bytes, data_record_count, .. }) = self.pending.front_mut() else { break };
            let (length, mut header) = (bytes.len(), &mut bytes[..HEADER_LENGTH]);
            header.put_u16(VERSION);
            header.put_u16(length.az());
            header.put_u32((FlowRecord::read_unix_time_ms() / 1000).wrapping_as());
            header.put_u32(self.sequence);
            header.put_u32(self.domain_id);
            socket.send_to(bytes, address)?;
            self.sequence = self.sequence.wrapping_add(*data_record_count);
            self.pending.pop_front();
            if sent_count % BURST_MESSAGE_COUNT == 0 {
                std::thread::sleep(BURST_INTERVAL);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Mutex, mpsc};

    use epochwall_names::NameCache;

    use super::*;

    #[test]
    fn messages_go_to_the_last_address_while_a_lookup_is_pending() {
        let (collector, (answers, receiver)) = (UdpSocket::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        answers.send(vec![collector.local_addr().unwrap()]).unwrap();
        // No lookup but the first ends.
        let receiver = Mutex::new(receiver);
        let names = NameCache::new(move |_| receiver.lock().unwrap().recv().map_err(io::Error::other));
        let exporter = Exporter { host: "host".parse().unwrap(), process: 1 };
        let mut output = IpfixOutput::new(&exporter, names.get_name("collector.invalid:4739"));
        for _ in 0..3 {
            output.next_template_time = Instant::now();
            output.write_pending().unwrap();
            assert!(collector.recv(&mut [0; MAX_MESSAGE_LENGTH]).unwrap() > HEADER_LENGTH);
        }
    }
}
