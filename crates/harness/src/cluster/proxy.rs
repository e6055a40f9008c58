//! Partitions without root: each node advertises a TCP proxy, which knows the connecting node by its source address.
//!
//! A partition delays bytes and closes instead of dropping them, as TCP retransmission does on a real network.

use std::collections::HashSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::Node;
use crate::workload::PartitionDirection;

const WORKER_THREAD_COUNT: usize = 4;
const BUFFER_BYTES: usize = 16 << 10;

struct PartitionRule {
    members: HashSet<IpAddr>,
    direction: PartitionDirection,
}

type PartitionRules = Vec<Arc<PartitionRule>>;

impl PartitionRule {
    fn is_blocked(&self, sender: IpAddr, receiver: IpAddr) -> bool {
        match (self.members.contains(&sender), self.members.contains(&receiver)) {
            (true, false) => self.direction != PartitionDirection::Inbound,
            (false, true) => self.direction != PartitionDirection::Outbound,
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
    /// `None` only while dropping.
    runtime: Option<Runtime>,
}

impl Proxies {
    pub fn start(nodes: &[Node]) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
        let handle = runtime.handle().clone();
        let proxies = Self { rules: watch::Sender::default(), runtime: Some(runtime) };
        let _context = handle.enter();
        for node in nodes {
            let address = node.get_proxy_listen_address();
            let listen = || {
                let socket = TcpSocket::new_v4()?;
                socket.set_reuseaddr(true)?;
                socket.bind(address)?;
                socket.listen(4096)
            };
            let listener =
                listen().with_context(|| format!("cannot listen on {address} for the proxy of {}", node.id))?;
            handle.spawn(accept_connections(listener, node.get_listen_address(), proxies.rules.subscribe()));
        }
        Ok(proxies)
    }

    pub fn partition_nodes(&self, nodes: &[&Node], direction: PartitionDirection) -> Partition {
        let members = nodes.iter().map(|node| node.get_listen_address().ip()).collect();
        let rule = Arc::new(PartitionRule { members, direction });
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

/// One direction of a connection.
struct Route {
    sender: IpAddr,
    receiver: IpAddr,
    rules: watch::Receiver<PartitionRules>,
}

impl Route {
    async fn wait_until_open(&mut self) -> io::Result<()> {
        let is_open = |rules: &PartitionRules| !rules.iter().any(|rule| rule.is_blocked(self.sender, self.receiver));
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

    #[test]
    fn a_partition_blocks_only_its_direction_across_its_boundary() {
        let [inside, neighbor, outside] = [1, 2, 3].map(|octet| IpAddr::from([127, 0, 0, octet]));
        for (direction, blocks_inbound, blocks_outbound) in [
            (PartitionDirection::Both, true, true),
            (PartitionDirection::Inbound, true, false),
            (PartitionDirection::Outbound, false, true),
        ] {
            let rule = PartitionRule { members: [inside, neighbor].into(), direction };
            assert_eq!(
                (rule.is_blocked(outside, inside), rule.is_blocked(inside, outside)),
                (blocks_inbound, blocks_outbound)
            );
            assert!(!rule.is_blocked(inside, neighbor) && !rule.is_blocked(outside, outside));
        }
    }
}
