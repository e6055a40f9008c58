//! The agent's UDP socket for renewals.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use epochwall_lease::DATAGRAM_BYTES;
use epochwall_names::{Name, NameCache};
use epochwall_protocol::messages::WitnessView;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

const NAME_LIFETIME: Duration = Duration::from_secs(30);
/// The lifetime of a name whose witness has not answered: it may have moved.
const UNANSWERED_NAME_LIFETIME: Duration = Duration::from_secs(1);
/// Bounds the time that a flood of datagrams takes from the caller's other work.
const RECEIVE_LIMIT: usize = 1024;
/// Stands in for readiness if the socket cannot be registered.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

struct NamedWitness {
    name: Name,
    /// No datagram has come from the name's addresses since the last one to them.
    is_unanswered: bool,
    /// The latest datagram, while the name has no address.
    pending_datagram: Option<Vec<u8>>,
}

struct Inner {
    socket: UdpSocket,
    local_address: IpAddr,
    names: NameCache,
    witnesses: Mutex<HashMap<String, NamedWitness>>,
}

/// No method blocks. The socket is registered with the runtime only during [`Self::wait_readable`], so at other times a
/// reply wakes no thread.
pub struct LeaseSocket(Arc<Inner>);

impl LeaseSocket {
    /// Without `source_address`, it reaches both IP versions if the machine has both.
    pub fn new(source_address: Option<IpAddr>) -> io::Result<Self> {
        Self::with_names(source_address, NameCache::get_shared().clone())
    }

    fn with_names(source_address: Option<IpAddr>, names: NameCache) -> io::Result<Self> {
        let socket = match source_address {
            Some(address) => bind_socket(address)?,
            None => bind_socket(Ipv6Addr::UNSPECIFIED.into()).or_else(|_| bind_socket(Ipv4Addr::UNSPECIFIED.into()))?,
        };
        Ok(Self(Arc::new(Inner {
            local_address: socket.local_addr()?.ip(),
            socket,
            names,
            witnesses: Mutex::default(),
        })))
    }

    /// Resolves the names of all members now, so that a fallback to another set needs no name server.
    pub fn set_view(&self, view: &WitnessView) {
        let addresses = view.sets.iter().flat_map(|set| &set.members).map(|member| member.address.as_str());
        let addresses: Vec<_> = addresses.filter(|address| address.parse::<SocketAddr>().is_err()).collect();
        let mut witnesses = self.0.witnesses.lock();
        witnesses.retain(|address, _| addresses.contains(&address.as_str()));
        for address in addresses {
            self.0.get_witness(&mut witnesses, address).name.refresh_addresses(NAME_LIFETIME);
        }
    }

    /// Sends to `host:port`. A failure counts as a lost datagram.
    pub fn send(&self, address: &str, datagram: &[u8]) {
        if let Ok(address) = address.parse() {
            return self.0.send_datagram(&[address], datagram);
        }
        let mut witnesses = self.0.witnesses.lock();
        let witness = self.0.get_witness(&mut witnesses, address);
        let is_unanswered = std::mem::replace(&mut witness.is_unanswered, true);
        witness.name.refresh_addresses(if is_unanswered { UNANSWERED_NAME_LIFETIME } else { NAME_LIFETIME });
        // The witness may listen on only one of them. It ignores the further copies of a request.
        let addresses = witness.name.list_addresses();
        self.0.send_datagram(&addresses, datagram);
        if addresses.is_empty() && witness.pending_datagram.replace(datagram.to_vec()).is_none() {
            let (name, inner, address) = (witness.name.clone(), self.0.clone(), address.to_owned());
            drop(witnesses);
            name.call_after_lookup(move || inner.send_pending_datagram(&address));
        }
    }

    /// Passes the queued datagrams to `handle`.
    pub fn receive_all(&self, mut handle: impl FnMut(&[u8])) {
        let mut buffer = [0; DATAGRAM_BYTES + 1];
        for _ in 0..RECEIVE_LIMIT {
            let Ok((length, source)) = self.0.socket.recv_from(&mut buffer) else { return };
            let is_source =
                |address: &SocketAddr| (address.ip(), address.port()) == (source.ip().to_canonical(), source.port());
            for witness in self.0.witnesses.lock().values_mut().filter(|witness| witness.is_unanswered) {
                witness.is_unanswered = !witness.name.list_addresses().iter().any(is_source);
            }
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
}

impl Inner {
    fn get_witness<'a>(&self, witnesses: &'a mut HashMap<String, NamedWitness>, address: &str) -> &'a mut NamedWitness {
        let create_witness =
            || NamedWitness { name: self.names.get_name(address), is_unanswered: false, pending_datagram: None };
        witnesses.entry(address.to_owned()).or_insert_with(create_witness)
    }

    fn send_pending_datagram(&self, address: &str) {
        if let Some(witness) = self.witnesses.lock().get_mut(address)
            && let Some(datagram) = witness.pending_datagram.take()
        {
            self.send_datagram(&witness.name.list_addresses(), &datagram);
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
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    const NAME: &str = "witness.invalid:1";

    #[test]
    fn a_name_is_resolved_again_once_its_witness_does_not_answer() {
        for is_answered in [true, false] {
            let witness = UdpSocket::bind("127.0.0.1:0").unwrap();
            let (address, lookup_count) = (witness.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
            let shared_count = lookup_count.clone();
            let names = NameCache::new(move |_| {
                shared_count.fetch_add(1, Ordering::Relaxed);
                Ok(vec![address])
            });
            let socket = LeaseSocket::with_names(None, names.clone()).unwrap();
            socket.send(NAME, b"request");
            let (_, agent) = witness.recv_from(&mut [0; 8]).unwrap();
            if is_answered {
                witness.send_to(b"reply", agent).unwrap();
                let mut reply_count = 0;
                while reply_count == 0 {
                    socket.receive_all(|_| reply_count += 1);
                }
            }
            std::thread::sleep(UNANSWERED_NAME_LIFETIME);
            socket.send(NAME, b"request");
            names.get_name(NAME).wait_for_lookup(Duration::MAX);
            assert_eq!(lookup_count.load(Ordering::Relaxed), if is_answered { 1 } else { 2 });
        }
    }

    #[test]
    fn request_goes_to_every_inherited_address_while_lookups_fail() {
        let witnesses = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let names = NameCache::new(|_| Err(io::ErrorKind::TimedOut.into()));
        let addresses = witnesses.iter().map(|witness| witness.local_addr().unwrap()).collect();
        names.inherit_addresses([(NAME.to_owned(), addresses)].into());
        LeaseSocket::with_names(None, names).unwrap().send(NAME, b"request");
        for witness in witnesses {
            witness.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            assert_eq!(witness.recv(&mut [0; 8]).unwrap(), b"request".len());
        }
    }
}
