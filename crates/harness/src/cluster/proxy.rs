//! Partitions without root: each node advertises a proxy, which knows the connecting node by its source address.
//!
//! A partition delays bytes and closes instead of dropping them, as TCP retransmission does on a real network. It drops
//! datagrams.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use epochwall_transport::Role;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::Node;
use crate::workload::PartitionDirection;

const WORKER_THREAD_COUNT: usize = 4;
const BUFFER_BYTES: usize = 16 << 10;
const DATAGRAM_BUFFER_BYTES: usize = 256;

struct PartitionRule {
    members: HashSet<IpAddr>,
    /// The other side of the partition. `None` stands for every other node.
    peers: Option<HashSet<IpAddr>>,
    direction: PartitionDirection,
}

type PartitionRules = Vec<Arc<PartitionRule>>;

impl PartitionRule {
    fn is_blocked(&self, sender: IpAddr, receiver: IpAddr) -> bool {
        let is_peer = |address| self.peers.as_ref().is_none_or(|peers| peers.contains(&address));
        match (self.members.contains(&sender), self.members.contains(&receiver)) {
            (true, false) => is_peer(receiver) && self.direction != PartitionDirection::Inbound,
            (false, true) => is_peer(sender) && self.direction != PartitionDirection::Outbound,
            _ => false,
        }
    }
}

/// An active partition. Dropping it heals the network.
#[must_use = "dropping a partition heals it"]
pub struct Partition {
    rule: Arc<PartitionRule>,
    rules: watch::Sender<PartitionRules>,
}

impl Drop for Partition {
    fn drop(&mut self) {
        self.rules.send_modify(|rules| rules.retain(|rule| !Arc::ptr_eq(rule, &self.rule)));
    }
}

pub(super) struct Proxies {
    rules: watch::Sender<PartitionRules>,
    /// The task that accepts connections at each proxy address.
    listeners: Mutex<HashMap<SocketAddr, JoinHandle<()>>>,
    /// `None` only while dropping.
    runtime: Option<Runtime>,
}

impl Proxies {
    pub fn start(nodes: &[Node]) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
        let handle = runtime.handle().clone();
        let proxies = Self { rules: watch::Sender::default(), listeners: Mutex::default(), runtime: Some(runtime) };
        let _context = handle.enter();
        for node in nodes {
            let address = node.get_proxy_listen_address();
            proxies.open_listener(node)?;
            if matches!(node.role, Role::Store | Role::Witness) {
                let socket = bind_datagram_socket(address)
                    .with_context(|| format!("cannot listen on UDP {address} for the proxy of {}", node.id))?;
                handle.spawn(forward_requests(socket, node.get_listen_address(), proxies.rules.subscribe()));
            }
        }
        Ok(proxies)
    }

    pub fn open_listener(&self, node: &Node) -> Result<()> {
        let runtime = self.runtime.as_ref().expect("the proxies are not being dropped");
        let _context = runtime.enter();
        let address = node.get_proxy_listen_address();
        let listen = || {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(4096)
        };
        let listener = listen().with_context(|| format!("cannot listen on {address} for the proxy of {}", node.id))?;
        let task = runtime.spawn(accept_connections(listener, node.get_listen_address(), self.rules.subscribe()));
        self.listeners.lock().insert(address, task);
        Ok(())
    }

    /// Blocks until the node's advertised address refuses connections.
    pub fn close_listener(&self, node: &Node) {
        let Some(task) = self.listeners.lock().remove(&node.get_proxy_listen_address()) else { return };
        task.abort();
        while !task.is_finished() {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn partition_nodes(
        &self,
        nodes: &[&Node],
        peers: Option<&[&Node]>,
        direction: PartitionDirection,
    ) -> Partition {
        let list_addresses = |nodes: &[&Node]| nodes.iter().map(|node| node.get_listen_address().ip()).collect();
        let rule =
            Arc::new(PartitionRule { members: list_addresses(nodes), peers: peers.map(list_addresses), direction });
        self.rules.send_modify(|rules| rules.push(rule.clone()));
        Partition { rule, rules: self.rules.clone() }
    }
}

impl Drop for Proxies {
    fn drop(&mut self) {
        // A blocking shutdown would panic inside another runtime.
        self.runtime.take().expect("a value is dropped once").shutdown_background();
    }
}

async fn accept_connections(listener: TcpListener, server: SocketAddr, rules: watch::Receiver<PartitionRules>) {
    loop {
        match listener.accept().await {
            Ok((stream, client)) => drop(tokio::spawn(proxy_connection(stream, client.ip(), server, rules.clone()))),
            Err(error) => {
                eprintln!("the proxy of {server} cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn proxy_connection(
    mut client_stream: TcpStream,
    client: IpAddr,
    server: SocketAddr,
    rules: watch::Receiver<PartitionRules>,
) -> io::Result<()> {
    let mut upstream = Route { sender: client, receiver: server.ip(), rules: rules.clone() };
    let mut downstream = Route { sender: server.ip(), receiver: client, rules };
    // A TCP handshake needs both directions.
    upstream.wait_until_open().await?;
    downstream.wait_until_open().await?;
    let mut server_stream = TcpStream::connect(server).await?;
    client_stream.set_nodelay(true)?;
    server_stream.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client_stream.split(), server_stream.split());
    let results =
        tokio::join!(upstream.forward(client_reader, server_writer), downstream.forward(server_reader, client_writer));
    results.0.and(results.1)
}

fn bind_datagram_socket(address: SocketAddr) -> io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    Ok(Arc::new(UdpSocket::from_std(socket)?))
}

/// Gives each client a socket of its own toward `server`, which tells whom a reply is for.
async fn forward_requests(socket: Arc<UdpSocket>, server: SocketAddr, rules: watch::Receiver<PartitionRules>) {
    let mut upstream_sockets = HashMap::new();
    let mut buffer = [0; DATAGRAM_BUFFER_BYTES];
    while let Ok((byte_count, client)) = socket.recv_from(&mut buffer).await {
        let upstream = match upstream_sockets.entry(client) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => match bind_datagram_socket(SocketAddr::new(client.ip(), 0)) {
                Ok(upstream) => {
                    let route = Route { sender: server.ip(), receiver: client.ip(), rules: rules.clone() };
                    tokio::spawn(forward_replies(upstream.clone(), socket.clone(), client, route));
                    entry.insert(upstream)
                }
                Err(error) => {
                    eprintln!("the proxy of {server} cannot open a socket for {client}: {error}");
                    continue;
                }
            },
        };
        if is_route_open(&rules.borrow(), client.ip(), server.ip()) {
            let _ = upstream.send_to(&buffer[..byte_count], server).await;
        }
    }
}

async fn forward_replies(upstream: Arc<UdpSocket>, socket: Arc<UdpSocket>, client: SocketAddr, route: Route) {
    let mut buffer = [0; DATAGRAM_BUFFER_BYTES];
    while let Ok(byte_count) = upstream.recv(&mut buffer).await {
        if is_route_open(&route.rules.borrow(), route.sender, route.receiver) {
            let _ = socket.send_to(&buffer[..byte_count], client).await;
        }
    }
}

fn is_route_open(rules: &PartitionRules, sender: IpAddr, receiver: IpAddr) -> bool {
    !rules.iter().any(|rule| rule.is_blocked(sender, receiver))
}

/// One direction of a connection.
struct Route {
    sender: IpAddr,
    receiver: IpAddr,
    rules: watch::Receiver<PartitionRules>,
}

impl Route {
    async fn wait_until_open(&mut self) -> io::Result<()> {
        let is_open = |rules: &PartitionRules| is_route_open(rules, self.sender, self.receiver);
        self.rules.wait_for(is_open).await.map(drop).map_err(io::Error::other)
    }

    async fn forward(mut self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            // A reset is passed on as a close, and like a close only once the route is open.
            let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
            self.wait_until_open().await?;
            if byte_count == 0 {
                return writer.shutdown().await;
            }
            writer.write_all(&buffer[..byte_count]).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_partition_drops_datagrams_in_its_direction() {
        let bind_socket = |octet| bind_datagram_socket(([127, 0, 0, octet], 0).into()).unwrap();
        let [client, proxy, server] = [1, 2, 2].map(bind_socket);
        let rules = watch::Sender::default();
        let proxy_address = proxy.local_addr().unwrap();
        tokio::spawn(forward_requests(proxy, server.local_addr().unwrap(), rules.subscribe()));
        let set_direction = |direction| {
            let members = [client.local_addr().unwrap().ip()].into();
            rules.send_replace(vec![Arc::new(PartitionRule { members, peers: None, direction })]);
        };
        let timeout = Duration::from_millis(50);
        let mut buffer = [0];
        set_direction(PartitionDirection::Inbound);
        client.send_to(&[1], proxy_address).await.unwrap();
        let (_, upstream_address) = server.recv_from(&mut buffer).await.unwrap();
        server.send_to(&[2], upstream_address).await.unwrap();
        assert!(tokio::time::timeout(timeout, client.recv(&mut buffer)).await.is_err());
        set_direction(PartitionDirection::Outbound);
        client.send_to(&[3], proxy_address).await.unwrap();
        assert!(tokio::time::timeout(timeout, server.recv(&mut buffer)).await.is_err());
        server.send_to(&[4], upstream_address).await.unwrap();
        assert_eq!(client.recv_from(&mut buffer).await.unwrap(), (1, proxy_address));
    }

    #[test]
    fn a_partition_blocks_only_its_direction_across_its_boundary() {
        let [inside, neighbor, outside] = [1, 2, 3].map(|octet| IpAddr::from([127, 0, 0, octet]));
        for (direction, blocks_inbound, blocks_outbound) in [
            (PartitionDirection::Both, true, true),
            (PartitionDirection::Inbound, true, false),
            (PartitionDirection::Outbound, false, true),
        ] {
            let rule = PartitionRule { members: [inside, neighbor].into(), peers: None, direction };
            assert_eq!(
                (rule.is_blocked(outside, inside), rule.is_blocked(inside, outside)),
                (blocks_inbound, blocks_outbound)
            );
            assert!(!rule.is_blocked(inside, neighbor) && !rule.is_blocked(outside, outside));
            let rule = PartitionRule { members: [inside].into(), peers: Some([outside].into()), direction };
            assert_eq!(
                (rule.is_blocked(outside, inside), rule.is_blocked(inside, outside)),
                (blocks_inbound, blocks_outbound)
            );
            assert!(!rule.is_blocked(inside, neighbor) && !rule.is_blocked(neighbor, inside));
        }
    }
}
