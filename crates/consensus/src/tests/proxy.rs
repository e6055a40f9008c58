//! A TCP proxy in front of each node, which tells nodes apart by their source addresses.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use az::Az;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Pairs of a connecting and a listening node that cannot communicate.
pub type BlockedPairs = watch::Sender<HashSet<(usize, usize)>>;

pub fn get_source_address(index: usize) -> IpAddr {
    Ipv4Addr::new(127, 0, 0, 10 + index.az::<u8>()).into()
}

pub struct Proxy {
    pub address: SocketAddr,
    /// The address of the node's current process.
    pub backend: Arc<Mutex<Option<SocketAddr>>>,
}

impl Proxy {
    pub async fn start(index: usize, blocked_pairs: BlockedPairs) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), backend: Arc::default() };
        let backend = Arc::clone(&proxy.backend);
        tokio::spawn(async move {
            while let Ok((mut client, client_address)) = listener.accept().await {
                let source = (0..16).find(|source| get_source_address(*source) == client_address.ip());
                let (Some(source), Some(backend)) = (source, *backend.lock()) else { continue };
                let mut blocked_pairs = blocked_pairs.subscribe();
                tokio::spawn(async move {
                    let forward = async {
                        let mut server = TcpStream::connect(backend).await?;
                        server.set_nodelay(true)?;
                        client.set_nodelay(true)?;
                        tokio::io::copy_bidirectional_with_sizes(&mut client, &mut server, 1 << 16, 1 << 16).await
                    };
                    tokio::select! {
                        biased;
                        _ = blocked_pairs.wait_for(|pairs| pairs.contains(&(source, index))) => {}
                        _ = forward => {}
                    }
                });
            }
        });
        proxy
    }
}
