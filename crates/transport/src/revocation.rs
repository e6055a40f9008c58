//! The revoked serial numbers, and the live links that a revocation must close.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::connection::Connection;
use crate::{Identity, TransportError, normalize_serial};

/// One lock covers both the set and the links, so a revocation cannot miss a link that is being established.
#[derive(Clone, Default)]
pub(crate) struct LinkRegistry(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    revoked_serials: HashSet<String>,
    links: HashMap<u64, (Identity, Arc<Connection>)>,
    next_key: u64,
}

/// Removes a link from the registry when dropped.
pub(crate) struct Registration {
    registry: LinkRegistry,
    key: u64,
}

impl LinkRegistry {
    pub(crate) fn check_peer(&self, peer: &Identity) -> Result<(), TransportError> {
        self.0.lock().check_peer(peer)
    }

    pub(crate) fn register_link(
        &self,
        peer: &Identity,
        connection: &Arc<Connection>,
    ) -> Result<Registration, TransportError> {
        let mut state = self.0.lock();
        state.check_peer(peer)?;
        let key = state.next_key;
        state.next_key += 1;
        state.links.insert(key, (peer.clone(), Arc::clone(connection)));
        Ok(Registration { registry: self.clone(), key })
    }

    pub(crate) fn set_revoked_serials(&self, serials: HashSet<String>) {
        let serials: HashSet<String> = serials.into_iter().filter_map(|serial| normalize_serial(&serial)).collect();
        let mut state = self.0.lock();
        if state.revoked_serials == serials {
            return;
        }
        state.revoked_serials = serials;
        for (peer, connection) in state.links.values() {
            if let Err(error) = state.check_peer(peer) {
                connection.close(error);
            }
        }
    }
}

impl State {
    fn check_peer(&self, peer: &Identity) -> Result<(), TransportError> {
        if self.revoked_serials.contains(&peer.serial) {
            return Err(TransportError::PeerRevoked(peer.clone()));
        }
        Ok(())
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.0.lock().links.remove(&self.key);
    }
}
