//! Leads a node's connections to itself to its own listeners.
//!
//! Its advertised name need not: Debian's `/etc/hosts` maps a machine's name to 127.0.1.1, an address behind NAT may be
//! unreachable from inside, and the name servers may be down.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use epochwall_names::NameCache;
use parking_lot::Mutex;

/// Clones share the routes and the names.
#[derive(Clone)]
pub(crate) struct LocalRoutes {
    /// The advertised `host:port` and the local address of each listener.
    listeners: Arc<Mutex<Vec<(String, SocketAddr)>>>,
    /// Resolves every other address.
    pub names: NameCache,
}

impl LocalRoutes {
    pub fn new(names: NameCache) -> Self {
        Self { listeners: Arc::default(), names }
    }

    pub fn add_route(&self, advertised_address: &str, listen_address: SocketAddr) {
        self.listeners.lock().push((advertised_address.to_owned(), listen_address));
    }

    /// Returns the destinations, in the order of preference, if this node advertises `address`.
    pub fn find_own_destinations(&self, address: &str) -> Option<Vec<SocketAddr>> {
        let listeners = self.listeners.lock();
        let (_, listen_address) = listeners.iter().find(|(advertised, _)| advertised.eq_ignore_ascii_case(address))?;
        Some(list_listener_destinations(*listen_address))
    }

    /// Another name of this machine resolves to loopback too, where a listener on the machine's address accepts nothing.
    pub fn redirect_alias(&self, destination: SocketAddr) -> SocketAddr {
        let is_bypassed = |listener: &SocketAddr| {
            let is_external = !listener.ip().is_loopback() && !listener.ip().is_unspecified();
            is_external && destination.ip().is_loopback() && destination.port() == listener.port()
        };
        self.listeners.lock().iter().map(|(_, listener)| *listener).find(is_bypassed).unwrap_or(destination)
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

    #[test]
    fn only_the_advertised_address_and_loopback_aliases_lead_to_the_listener() {
        for (listen_address, address, expected) in [
            ("192.0.2.1:7400", "Store-1.invalid:443", "192.0.2.1:7400"),
            ("0.0.0.0:7400", "store-1.invalid:443", "127.0.0.1:7400"),
            ("192.0.2.1:7400", "127.0.1.1:7400", "192.0.2.1:7400"),
            ("192.0.2.1:7400", "127.0.1.1:7401", "127.0.1.1:7401"),
            ("192.0.2.1:7400", "192.0.2.2:7400", "192.0.2.2:7400"),
            ("127.1.0.1:7400", "127.1.0.2:7400", "127.1.0.2:7400"),
        ] {
            let routes = LocalRoutes::new(NameCache::get_shared().clone());
            routes.add_route("store-1.invalid:443", listen_address.parse().unwrap());
            let redirect_alias = || vec![routes.redirect_alias(address.parse().unwrap())];
            assert_eq!(
                routes.find_own_destinations(address).unwrap_or_else(redirect_alias),
                [expected.parse().unwrap()],
                "{address}"
            );
        }
    }
}
