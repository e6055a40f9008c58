//! The agent's UDP socket for renewals.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwall_lease::DATAGRAM_BYTES;
use epochwall_protocol::messages::WitnessView;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

const NAME_LIFETIME: Duration = Duration::from_secs(30);
/// The lifetime of a failed resolution, and of a name whose witness has not answered: it may have moved.
const RESOLUTION_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the time that a flood of datagrams takes from the caller's other work.
const RECEIVE_LIMIT: usize = 1024;
/// Stands in for readiness if the socket cannot be registered.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
struct Name {
    /// They stay in use while resolution fails, so that leases outlive the name servers.
    addresses: Vec<SocketAddr>,
    refresh_at: Option<Instant>,
    resolved_at: Option<Instant>,
    /// No datagram has come from `addresses` since the last one to them.
    is_unanswered: bool,
    is_resolving: bool,
    /// The latest datagram, while the name has no address.
    pending_datagram: Option<Vec<u8>>,
}

struct Inner {
    socket: UdpSocket,
    local_address: IpAddr,
    names: Mutex<HashMap<String, Name>>,
}

/// No method blocks. The socket is registered with the runtime only during [`Self::wait_readable`], so at other times a
/// reply wakes no thread.
pub struct LeaseSocket(Arc<Inner>);

impl LeaseSocket {
    /// Without `source_address`, it reaches both IP versions if the machine has both.
    pub fn new(source_address: Option<IpAddr>) -> io::Result<Self> {
        let socket = match source_address {
            Some(address) => bind_socket(address)?,
            None => bind_socket(Ipv6Addr::UNSPECIFIED.into()).or_else(|_| bind_socket(Ipv4Addr::UNSPECIFIED.into()))?,
        };
        Ok(Self(Arc::new(Inner { local_address: socket.local_addr()?.ip(), socket, names: Mutex::default() })))
    }

    /// Resolves the names of all members now, so that a fallback to another set needs no name server.
    pub fn set_view(&self, view: &WitnessView) {
        let addresses = view.sets.iter().flat_map(|set| &set.members).map(|member| member.address.as_str());
        let addresses: Vec<_> = addresses.filter(|address| address.parse::<SocketAddr>().is_err()).collect();
        let mut names = self.0.names.lock();
        names.retain(|address, _| addresses.contains(&address.as_str()));
        for address in addresses {
            self.refresh_name(address, names.entry(address.to_owned()).or_default());
        }
    }

    /// Sends to `host:port`. A failure counts as a lost datagram.
    pub fn send(&self, address: &str, datagram: &[u8]) {
        if let Ok(address) = address.parse() {
            return self.0.send_datagram(&[address], datagram);
        }
        let mut names = self.0.names.lock();
        let name = names.entry(address.to_owned()).or_default();
        name.pending_datagram = name.addresses.is_empty().then(|| datagram.to_vec());
        self.0.send_datagram(&name.addresses, datagram);
        if std::mem::replace(&mut name.is_unanswered, true) {
            name.refresh_at = name.resolved_at.map(|time| time + RESOLUTION_RETRY_DELAY);
        }
        self.refresh_name(address, name);
    }

    /// Passes the queued datagrams to `handle`.
    pub fn receive_all(&self, mut handle: impl FnMut(&[u8])) {
        let mut buffer = [0; DATAGRAM_BYTES + 1];
        for _ in 0..RECEIVE_LIMIT {
            let Ok((length, source)) = self.0.socket.recv_from(&mut buffer) else { return };
            let is_source =
                |address: &SocketAddr| (address.ip(), address.port()) == (source.ip().to_canonical(), source.port());
            self.0
                .names
                .lock()
                .values_mut()
                .for_each(|name| name.is_unanswered &= !name.addresses.iter().any(is_source));
            handle(&buffer[..length]);
        }
    }

    /// Returns once a datagram may be queued. Cancel-safe.
    pub async fn wait_readable(&self) {
        match self.0.socket.try_clone().and_then(tokio::net::UdpSocket::from_std) {
            Ok(registration) => drop(registration.readable().await),
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }

    fn refresh_name(&self, address: &str, name: &mut Name) {
        if name.is_resolving || name.refresh_at.is_some_and(|time| Instant::now() < time) {
            return;
        }
        let inner = self.0.clone();
        let address = address.to_owned();
        let thread = std::thread::Builder::new().name("resolver".into());
        name.is_resolving = thread.spawn(move || inner.resolve_name(&address)).is_ok();
    }
}

impl Inner {
    fn resolve_name(&self, address: &str) {
        let result = address.to_socket_addrs().map(Vec::from_iter);
        let mut names = self.names.lock();
        let Some(name) = names.get_mut(address) else { return };
        name.is_resolving = false;
        name.resolved_at = Some(Instant::now());
        name.refresh_at = Some(Instant::now() + if result.is_ok() { NAME_LIFETIME } else { RESOLUTION_RETRY_DELAY });
        match result {
            // The witness may listen on only one IP version. It ignores the second copy of a request.
            Ok(addresses) => {
                let find_first = |is_ipv4| addresses.iter().find(|address| address.is_ipv4() == is_ipv4).copied();
                name.addresses = [true, false].into_iter().filter_map(find_first).collect();
            }
            Err(error) => tracing::debug!(address, %error, "cannot resolve the address of a witness"),
        }
        if let Some(datagram) = name.pending_datagram.take() {
            self.send_datagram(&name.addresses, &datagram);
        }
    }

    fn send_datagram(&self, addresses: &[SocketAddr], datagram: &[u8]) {
        for &address in addresses {
            let destination = match address {
                SocketAddr::V4(address) if self.local_address.is_ipv6() => {
                    (address.ip().to_ipv6_mapped(), address.port()).into()
                }
                _ => address,
            };
            if let Err(error) = self.socket.send_to(datagram, destination) {
                tracing::debug!(%address, %error, "cannot send a renewal");
            }
        }
    }
}

fn bind_socket(address: IpAddr) -> io::Result<UdpSocket> {
    let address = SocketAddr::new(address, 0);
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_resolved_again_once_its_witness_does_not_answer() {
        for is_answered in [true, false] {
            let witness = UdpSocket::bind("127.0.0.1:0").unwrap();
            let socket = LeaseSocket::new(None).unwrap();
            let name = Name {
                addresses: vec![witness.local_addr().unwrap()],
                refresh_at: Some(Instant::now() + 100 * NAME_LIFETIME),
                resolved_at: Instant::now().checked_sub(RESOLUTION_RETRY_DELAY),
                ..Name::default()
            };
            let resolved_at = name.resolved_at;
            socket.0.names.lock().insert("localhost:1".into(), name);
            socket.send("localhost:1", b"request");
            let (_, agent) = witness.recv_from(&mut [0; 8]).unwrap();
            if is_answered {
                witness.send_to(b"reply", agent).unwrap();
                let mut reply_count = 0;
                while reply_count == 0 {
                    socket.receive_all(|_| reply_count += 1);
                }
            }
            socket.send("localhost:1", b"request");
            let name = &socket.0.names.lock()["localhost:1"];
            assert_eq!(name.is_resolving || name.resolved_at != resolved_at, !is_answered);
        }
    }
}
