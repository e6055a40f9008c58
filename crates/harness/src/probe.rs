//! A client of the agents' probe ports.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use epochwall_policy::{Direction, Id, PacketHeader, protocol};
use etherparse::{Icmpv6Type, IpNumber, PacketBuilder};
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::cluster::{Manifest, Node, Role};

const REPLY_BYTES: usize = 25;
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const SOURCE_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
const DESTINATION_MAC: [u8; 6] = [2, 0, 0, 0, 0, 2];
const SCTP_HEADER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeReply {
    /// 0 if the frame was forwarded, otherwise the drop reason.
    pub verdict: u8,
    pub epoch: u64,
    pub version: u64,
}

impl ProbeReply {
    pub fn is_forwarded(&self) -> bool {
        self.verdict == 0
    }

    pub fn is_gate_open(&self) -> bool {
        self.epoch != 0
    }
}

type PendingProbes = Mutex<HashMap<u64, oneshot::Sender<ProbeReply>>>;

/// Sends any number of concurrent probes from one socket.
pub struct Prober {
    socket: Arc<UdpSocket>,
    addresses: HashMap<Id, SocketAddr>,
    pending: Arc<PendingProbes>,
    next_tag: AtomicU64,
    receiver: JoinHandle<()>,
}

impl Prober {
    pub async fn new(manifest: &Manifest) -> Result<Self> {
        Self::for_agents(manifest.iter_nodes(Role::Agent)).await
    }

    pub async fn for_agents(agents: impl IntoIterator<Item = &Node>) -> Result<Self> {
        let mut machine_addresses = HashMap::new();
        let mut addresses = HashMap::new();
        for node in agents {
            let resolve_address = async {
                let (machine, port) =
                    node.probe_address.as_ref().and_then(|text| text.rsplit_once(':')).context("it has no port")?;
                if !machine_addresses.contains_key(machine) {
                    let address = tokio::net::lookup_host((machine, 0)).await?.find(SocketAddr::is_ipv4);
                    machine_addresses.insert(machine, address.context("it has no IPv4 address")?.ip());
                }
                anyhow::Ok(SocketAddr::new(machine_addresses[machine], port.parse()?))
            };
            let address = resolve_address.await.with_context(|| format!("invalid probe_address of {}", node.id))?;
            addresses.insert(node.id.clone(), address);
        }
        let is_local = addresses.values().all(|address| address.ip().is_loopback());
        let socket = UdpSocket::bind((if is_local { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED }, 0)).await?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        let (socket, pending) = (Arc::new(socket), Arc::default());
        let receiver = tokio::spawn(receive_replies(socket.clone(), Arc::clone(&pending)));
        Ok(Self { socket, addresses, pending, next_tag: AtomicU64::new(0), receiver })
    }

    pub fn has_host(&self, host: &Id) -> bool {
        self.addresses.contains_key(host)
    }

    /// Probes `vm` on `host` with the first packet of a connection. Fails if no reply arrives within two seconds.
    pub async fn send_packet(
        &self,
        host: &str,
        vm: &str,
        direction: Direction,
        header: &PacketHeader,
    ) -> Result<ProbeReply> {
        self.send_frame(host, vm, direction, &build_frame(header)?).await
    }

    pub async fn send_frame(&self, host: &str, vm: &str, direction: Direction, frame: &[u8]) -> Result<ProbeReply> {
        let address = self.addresses.get(host).with_context(|| format!("the cluster has no host {host:?}"))?;
        let tag = self.next_tag.fetch_add(1, Ordering::Relaxed);
        let prefix = [u8::from(direction == Direction::Egress), u8::try_from(vm.len())?];
        let request = [&tag.to_be_bytes()[..], &prefix, vm.as_bytes(), frame].concat();
        let (sender, mut receiver) = oneshot::channel();
        self.pending.lock().insert(tag, sender);
        let exchange = async {
            self.socket.send_to(&request, address).await?;
            if let Ok(reply) = tokio::time::timeout(REPLY_TIMEOUT, &mut receiver).await {
                return anyhow::Ok(reply?);
            }
            // If this process is overloaded, the reply may still be unread.
            let mut buffer = [0; REPLY_BYTES];
            while let Ok(byte_count) = rustix::io::read(&self.socket, &mut buffer) {
                deliver_reply(&buffer[..byte_count], &self.pending);
            }
            receiver.try_recv().ok().with_context(|| format!("no reply within {REPLY_TIMEOUT:?}"))
        };
        let result = exchange.await;
        if result.is_err() {
            self.pending.lock().remove(&tag);
        }
        result.with_context(|| format!("{host} did not answer a probe at {address}"))
    }
}

impl Drop for Prober {
    fn drop(&mut self) {
        self.receiver.abort();
    }
}

async fn receive_replies(socket: Arc<UdpSocket>, pending: Arc<PendingProbes>) {
    let mut buffer = [0; REPLY_BYTES];
    while let Ok(byte_count) = socket.recv(&mut buffer).await {
        deliver_reply(&buffer[..byte_count], &pending);
    }
}

fn deliver_reply(datagram: &[u8], pending: &PendingProbes) {
    let read_u64 = |offset: usize| u64::from_be_bytes(std::array::from_fn(|index| datagram[offset + index]));
    if datagram.len() == REPLY_BYTES
        && let Some(sender) = pending.lock().remove(&read_u64(0))
    {
        // The caller may have been cancelled.
        let _ = sender.send(ProbeReply { verdict: datagram[8], epoch: read_u64(9), version: read_u64(17) });
    }
}

/// Builds the Ethernet frame that opens a connection with `header`: for TCP, a SYN.
pub fn build_frame(header: &PacketHeader) -> Result<Vec<u8>> {
    let ethernet = PacketBuilder::ethernet2(SOURCE_MAC, DESTINATION_MAC);
    let ip = match (header.source, header.destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => ethernet.ipv4(source.octets(), destination.octets(), 64),
        (IpAddr::V6(source), IpAddr::V6(destination)) => ethernet.ipv6(source.octets(), destination.octets(), 64),
        (source, destination) => bail!("source {source} and destination {destination} are of different families"),
    };
    let (source_port, destination_port) = (header.source_port, header.destination_port);
    let mut frame = Vec::with_capacity(96);
    match header.protocol {
        protocol::TCP => ip.tcp(source_port, destination_port, 1, u16::MAX).syn().write(&mut frame, &[])?,
        protocol::UDP => ip.udp(source_port, destination_port).write(&mut frame, &[])?,
        protocol::ICMP => {
            ip.icmpv4_raw(source_port.try_into()?, destination_port.try_into()?, [0; 4]).write(&mut frame, &[])?
        }
        protocol::ICMPV6 if header.source.is_ipv6() => {
            let (type_u8, code_u8) = (source_port.try_into()?, destination_port.try_into()?);
            ip.icmpv6(Icmpv6Type::Unknown { type_u8, code_u8, bytes5to8: [0; 4] }).write(&mut frame, &[])?;
        }
        other => {
            // SCTP starts with its ports; other protocols have none, so these bytes are zero.
            let mut payload = [source_port.to_be_bytes(), destination_port.to_be_bytes()].concat();
            payload.resize(SCTP_HEADER_BYTES, 0);
            ip.write(&mut frame, IpNumber(other), &payload)?;
        }
    }
    Ok(frame)
}

/// Returns the header of a TCP packet.
pub fn create_tcp_header(source: impl Into<SocketAddr>, destination: impl Into<SocketAddr>) -> PacketHeader {
    let (source, destination) = (source.into(), destination.into());
    PacketHeader {
        source: source.ip(),
        destination: destination.ip(),
        protocol: protocol::TCP,
        source_port: source.port(),
        destination_port: destination.port(),
    }
}
