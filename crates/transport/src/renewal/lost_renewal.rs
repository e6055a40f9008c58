//! The start of a node whose original certificate has expired, and whose renewal was lost with its disk.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::{Instant, sleep};

use super::client::{RenewalRefusal, contact_leader};
use crate::credentials::OwnExpiry;
use crate::{Endpoint, TransportConfig, services};

/// After this time the node exits with the reason, and its supervisor starts it again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Like [`Endpoint::new`]. If the expiry is all that is wrong with the certificate, first asks the leader for a renewal,
/// through the relays or store nodes at `addresses`. A store node that finds no leader signs the renewal itself.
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
    let mut is_refused = false;
    while let Err(error) = contact_leader(&endpoint, services::LOST_RENEWAL, true, &mut None, addresses.to_vec()).await
    {
        is_refused |= error.is::<RenewalRefusal>();
        if Instant::now() < deadline {
            sleep(RETRY_INTERVAL).await;
            continue;
        }
        if is_refused || !endpoint.can_renew_certificates() {
            bail!("{load_error}; the leader gave no renewal: {error:#}");
        }
        tracing::warn!("no leader has answered, so this node renews its certificate with its own issuer: {error:#}");
        renew_own_certificate(&endpoint).context(load_error)?;
        break;
    }
    Ok(Endpoint::new(config)?)
}

/// An election after a restore or a power loss needs every voter, so a voter cannot wait for a leader. The holder of its key
/// file can extend any certificate anyway, and the other nodes still refuse a revoked serial.
fn renew_own_certificate(endpoint: &Endpoint) -> Result<()> {
    let (_, renewal) =
        endpoint.examine_lost_renewal(&endpoint.get_identity(), &endpoint.create_renewal_request(true))?;
    endpoint.install_renewal(&renewal.context("the request asks for no renewal")??)
}
