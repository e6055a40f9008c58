//! Connections to the other store nodes, for forwarded requests.

use std::path::{Path, PathBuf};

use epochwall_client::{HttpClient, create_http_client, load_tls_config};
use parking_lot::Mutex;

pub struct Peers {
    ca_file: PathBuf,
    /// The last content of `ca_file`, and the client for the last content that was valid.
    current: Mutex<(Vec<u8>, HttpClient)>,
}

impl Peers {
    pub fn new(ca_file: &Path) -> anyhow::Result<Self> {
        let content = std::fs::read(ca_file)?;
        let client = create_http_client(load_tls_config(ca_file)?);
        Ok(Self { ca_file: ca_file.to_owned(), current: Mutex::new((content, client)) })
    }

    /// Returns a client that trusts the authorities that are in `ca_file` now, as the links between nodes do.
    pub fn get_client(&self) -> HttpClient {
        let content = std::fs::read(&self.ca_file);
        let mut current = self.current.lock();
        if let Some(content) = content.ok().filter(|content| *content != current.0) {
            current.0 = content;
            match load_tls_config(&self.ca_file) {
                Ok(config) => current.1 = create_http_client(config),
                Err(error) => tracing::warn!(%error, "forwarded requests keep the previous authorities"),
            }
        }
        current.1.clone()
    }
}
