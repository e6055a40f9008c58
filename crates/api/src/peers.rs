//! Connections to the other store nodes, for forwarded requests.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use epochwall_client::{ConnectionPools, load_tls_config};
use parking_lot::Mutex;

pub struct Peers {
    ca_file: PathBuf,
    current: Mutex<Current>,
}

struct Current {
    /// The last content of `ca_file`.
    authorities: Vec<u8>,
    /// For the last content that was valid.
    pools: Arc<ConnectionPools>,
    /// The newest term for whose leader a request was meant.
    term: u64,
}

impl Peers {
    pub fn new(ca_file: &Path) -> anyhow::Result<Self> {
        let authorities = std::fs::read(ca_file)?;
        let pools = Arc::new(ConnectionPools::new(load_tls_config(ca_file)?));
        Ok(Self { ca_file: ca_file.to_owned(), current: Mutex::new(Current { authorities, pools, term: 0 }) })
    }

    pub fn get_ca_file(&self) -> &Path {
        &self.ca_file
    }

    /// Returns the pools for a request to the leader of `term`. A connection from an earlier term may have been cut off, and
    /// TCP's backoff would then delay every request on it.
    pub fn get_leader_pools(&self, term: u64) -> Arc<ConnectionPools> {
        let mut current = self.current.lock();
        if current.term < term {
            current.term = term;
            current.pools.retire_shared_connections();
        }
        current.pools.clone()
    }

    /// Returns pools that trust the authorities that are in `ca_file` now, as the links between nodes do.
    pub fn reload_pools(&self) -> Arc<ConnectionPools> {
        let authorities = std::fs::read(&self.ca_file);
        let mut current = self.current.lock();
        if let Some(authorities) = authorities.ok().filter(|authorities| *authorities != current.authorities) {
            current.authorities = authorities;
            match load_tls_config(&self.ca_file) {
                Ok(config) => current.pools = Arc::new(ConnectionPools::new(config)),
                Err(error) => tracing::warn!(%error, "forwarded requests keep the previous authorities"),
            }
        }
        current.pools.clone()
    }
}
