//! Leads a node's connections to itself to its own listeners.
//!
//! Its advertised name need not: Debian's `/etc/hosts` maps a machine's name to 127.0.1.1, an address behind NAT may be
//! unreachable from inside, and the name servers may be down.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;

/// The advertised `host:port` and the local address of each listener. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct LocalRoutes(Arc<Mutex<Vec<(String, SocketAddr)>>>);

impl LocalRoutes {
    pub fn add_route(&self, advertised_address: &str, listen_address: SocketAddr) {
        self.0.lock().push((advertised_address.to_owned(), listen_address));
    }

    /// Returns the destinations for `host:port`, in the order of preference.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let own_route = self.0.lock().iter().find(|(advertised, _)| advertised.eq_ignore_ascii_case(address)).cloned();
        match own_route {
            Some((_, listen_address)) => Ok(list_listener_destinations(listen_address)),
            None => Ok(tokio::net::lookup_host(address).await?.map(|resolved| self.redirect_alias(resolved)).collect()),
        }
    }

    /// Another name of this machine resolves to loopback too, where a listener on the machine's address accepts nothing.
    fn redirect_alias(&self, destination: SocketAddr) -> SocketAddr {
        let is_bypassed = |listener: &SocketAddr| {
            let is_external = !listener.ip().is_loopback() && !listener.ip().is_unspecified();
            is_external && destination.ip().is_loopback() && destination.port() == listener.port()
        };
        self.0.lock().iter().map(|(_, listener)| *listener).find(is_bypassed).unwrap_or(destination)
    }
}

fn list_listener_destinations(listener: SocketAddr) -> Vec<SocketAddr> {
    let (ipv4, ipv6) = ((Ipv4Addr::LOCALHOST, listener.port()).into(), (Ipv6Addr::LOCALHOST, listener.port()).into());
    match listener {
        _ if !listener.ip().is_unspecified() => vec![listener],
        SocketAddr::V4(_) => vec![ipv4],
        SocketAddr::V6(_) => vec![ipv6, ipv4],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_advertised_address_and_loopback_aliases_lead_to_the_listener() {
        for (listen_address, address, expected) in [
            ("192.0.2.1:7400", "Store-1.invalid:443", "192.0.2.1:7400"),
            ("0.0.0.0:7400", "store-1.invalid:443", "127.0.0.1:7400"),
            ("192.0.2.1:7400", "127.0.1.1:7400", "192.0.2.1:7400"),
            ("192.0.2.1:7400", "127.0.1.1:7401", "127.0.1.1:7401"),
            ("192.0.2.1:7400", "192.0.2.2:7400", "192.0.2.2:7400"),
            ("127.1.0.1:7400", "127.1.0.2:7400", "127.1.0.2:7400"),
        ] {
            let routes = LocalRoutes::default();
            routes.add_route("store-1.invalid:443", listen_address.parse().unwrap());
            assert_eq!(routes.resolve_address(address).await.unwrap(), [expected.parse().unwrap()], "{address}");
        }
    }
}
