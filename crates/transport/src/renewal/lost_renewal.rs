//! The start of a node whose original certificate has expired, and whose renewal was lost with its disk.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{Instant, sleep};

use super::client::contact_leader;
use crate::credentials::OwnExpiry;
use crate::{Endpoint, TransportConfig, services};

/// After this time the node exits with the reason, and its supervisor starts it again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Like [`Endpoint::new`]. If the expiry is all that is wrong with the certificate, first asks the leader for a renewal,
/// through the relays or store nodes at `addresses`.
pub async fn create_endpoint(config: &TransportConfig, addresses: &[String]) -> Result<Endpoint> {
    let load_error = match Endpoint::new(config) {
        Ok(endpoint) => return Ok(endpoint),
        Err(error) => error,
    };
    let Ok(endpoint) = Endpoint::load(config, OwnExpiry::Accepted) else { return Err(load_error.into()) };
    tracing::warn!("the certificate has expired, and has no saved renewal; asking the leader for one");
    if let Some(directory) = &config.renewal_directory {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    }
    let deadline = Instant::now() + RETRY_TIMEOUT;
    while let Err(error) = contact_leader(&endpoint, services::LOST_RENEWAL, true, &mut None, addresses.to_vec()).await
    {
        if Instant::now() >= deadline {
            bail!("{load_error}; the leader gave no renewal: {error:#}");
        }
        sleep(RETRY_INTERVAL).await;
    }
    Ok(Endpoint::new(config)?)
}
