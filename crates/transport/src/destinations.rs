//! Finds the addresses of a name, and connects to the first of them that accepts.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use epochwall_names::Name;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::local_routes::LocalRoutes;
use crate::socket::connect_from;

/// A name that has addresses waits for a lookup until this long after its start, so a prompt name server still decides.
const LOOKUP_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// The next address is tried once the previous one has not answered for this long, as in RFC 8305.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The addresses of one attempt to open a link.
pub(crate) struct Destinations {
    name: Name,
    source: Option<IpAddr>,
    /// Not empty, and in the order of preference.
    addresses: Vec<SocketAddr>,
    /// It is demoted unless [`Self::confirm_address`] is called, also if the caller times out.
    unconfirmed_address: Option<SocketAddr>,
}

impl Destinations {
    /// Waits for the resolver only if `address` has never been resolved. Keeps the addresses of the family of `source`.
    pub async fn resolve(address: &str, source: Option<IpAddr>, routes: &LocalRoutes) -> io::Result<Self> {
        let name = routes.names.get_name(address);
        let mut addresses = match routes.find_own_destinations(address) {
            Some(addresses) => addresses,
            None => resolve_name(&name).await?.into_iter().map(|address| routes.redirect_alias(address)).collect(),
        };
        addresses.retain(|destination| source.is_none_or(|source| source.is_ipv4() == destination.is_ipv4()));
        if addresses.is_empty() {
            let reason = format!("{address} has no address of the source's IP version");
            return Err(io::Error::new(io::ErrorKind::AddrNotAvailable, reason));
        }
        Ok(Self { name, source, addresses, unconfirmed_address: None })
    }

    /// Returns the first connection that is accepted, or the last error.
    pub async fn connect_stream(&mut self) -> io::Result<TcpStream> {
        if let [address] = self.addresses[..] {
            return connect_from(self.source, address).await;
        }
        let (mut attempts, mut addresses) = (JoinSet::new(), self.addresses.iter());
        loop {
            if let Some(&address) = addresses.next() {
                attempts.spawn(connect_from(self.source, address));
            }
            let delay = if addresses.len() > 0 { CONNECTION_ATTEMPT_DELAY } else { Duration::MAX };
            let Ok(Some(result)) = tokio::time::timeout(delay, attempts.join_next()).await else { continue };
            match result? {
                Ok(stream) => {
                    self.unconfirmed_address = stream.peer_addr().ok();
                    return Ok(stream);
                }
                Err(error) if attempts.is_empty() && addresses.len() == 0 => return Err(error),
                Err(_) => {}
            }
        }
    }

    /// Records that the peer of the last stream has completed its handshake.
    pub fn confirm_address(&mut self) {
        self.unconfirmed_address = None;
    }
}

impl Drop for Destinations {
    /// A paused process, or another node, accepts connections too. It must not hide the name's other addresses.
    fn drop(&mut self) {
        self.unconfirmed_address.into_iter().for_each(|address| self.name.demote_address(address));
    }
}

async fn resolve_name(name: &Name) -> io::Result<Vec<SocketAddr>> {
    if let Some(started_at) = name.refresh_addresses(Duration::ZERO) {
        let is_unknown = name.list_addresses().is_empty();
        let timeout = if is_unknown { Duration::MAX } else { LOOKUP_GRACE_PERIOD.saturating_sub(started_at.elapsed()) };
        if !timeout.is_zero() {
            let (sender, receiver) = oneshot::channel::<()>();
            name.call_after_lookup(move || drop(sender));
            let _ = tokio::time::timeout(timeout, receiver).await;
        }
    }
    name.require_addresses()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use epochwall_names::NameCache;
    use parking_lot::Mutex;
    use socket2::{Domain, Socket, Type};

    use super::*;
    use crate::socket::bind_listener;

    const NAME: &str = "relay.invalid:1";

    /// Each lookup blocks until the test sends its answer.
    fn create_routes() -> (LocalRoutes, mpsc::Sender<Vec<SocketAddr>>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        (LocalRoutes::new(NameCache::new(move |_| receiver.lock().recv().map_err(io::Error::other))), sender)
    }

    async fn connect_to_name(routes: &LocalRoutes) -> (Destinations, SocketAddr) {
        let mut destinations = Destinations::resolve(NAME, None, routes).await.unwrap();
        let address = destinations.connect_stream().await.unwrap().peer_addr().unwrap();
        (destinations, address)
    }

    #[tokio::test]
    async fn answer_after_the_timeout_of_one_attempt_serves_the_next_without_a_further_answer() {
        let ((routes, answers), listener) = (create_routes(), bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        assert!(tokio::time::timeout(Duration::ZERO, Destinations::resolve(NAME, None, &routes)).await.is_err());
        answers.send(vec![listener.local_addr().unwrap()]).unwrap();
        routes.names.get_name(NAME).wait_for_lookup(Duration::MAX);
        assert_eq!(connect_to_name(&routes).await.1, listener.local_addr().unwrap());
    }

    #[tokio::test]
    async fn address_that_drops_packets_does_not_hide_the_next() {
        // Linux drops the SYNs for a listener whose backlog is full.
        let full_listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        full_listener.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        full_listener.listen(0).unwrap();
        let silent_address = full_listener.local_addr().unwrap().as_socket().unwrap();
        let _queued_stream = TcpStream::connect(silent_address).await.unwrap();
        let ((routes, answers), listener) = (create_routes(), bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        answers.send(vec![silent_address, listener.local_addr().unwrap()]).unwrap();
        let timeout = crate::endpoint::HANDSHAKE_TIMEOUT;
        let (_, address) = tokio::time::timeout(timeout, connect_to_name(&routes)).await.unwrap();
        assert_eq!(address, listener.local_addr().unwrap());
    }

    #[tokio::test]
    async fn address_whose_handshake_has_not_completed_is_tried_last() {
        let (routes, answers) = create_routes();
        let listeners = [(); 2].map(|()| bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        answers.send(listeners.iter().map(|listener| listener.local_addr().unwrap()).collect()).unwrap();
        for is_confirmed in [false, true] {
            let (mut destinations, address) = connect_to_name(&routes).await;
            let previous_order = routes.names.get_name(NAME).list_addresses();
            if is_confirmed {
                destinations.confirm_address();
            }
            drop(destinations);
            let order = routes.names.get_name(NAME).list_addresses();
            assert!(if is_confirmed { order == previous_order } else { order[1] == address }, "{order:?}");
        }
    }
}
