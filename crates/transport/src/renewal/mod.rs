//! Automatic renewal of node certificates; see journal/certificate-renewal.md.
//!
//! A renewal keeps the node's key and serial number, and is the chain of a new certificate, the issuer's certificate
//! and the node's original certificate. A node opens a link of the [`RENEWAL`](crate::services::RENEWAL) service,
//! and sends a [`RenewalRequest`] for each [`RenewalReply`].

mod client;
mod lost_renewal;
mod status;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

pub use self::client::{run_agent_renewals, run_renewals};
pub use self::lost_renewal::create_endpoint;
pub(crate) use self::status::Validity;
pub use self::status::{CertificateStatus, read_unix_time};
use crate::credentials::Credentials;
use crate::identity::parse_certificate;
use crate::verifier::{ChainVerifier, find_original};
use crate::{Endpoint, Identity, Link};

/// How long either side waits for the other's next message.
pub const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// DER certificates, the node's own first.
pub type Chain = Vec<Vec<u8>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewalRequest {
    pub chain: Chain,
    /// The Unix time at which the authority in the node's `ca.pem` expires.
    pub authority_expiry: Duration,
    /// Without it, the node only reports its certificate.
    pub is_due: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RenewalReply {
    /// The addresses of store nodes that may be the leader.
    Redirect(Vec<String>),
    Refused(String),
    Recorded,
    Renewed(Chain),
}

/// Answers the request on `link` with the addresses of `stores`.
pub async fn redirect_renewal(mut link: Link, stores: Vec<String>) {
    let _ = tokio::time::timeout(MESSAGE_TIMEOUT, async {
        link.receiver.receive_encoded().await?;
        link.sender.send(&RenewalReply::Redirect(stores));
        link.sender.wait_until_drained().await
    })
    .await;
}

impl Endpoint {
    /// Describes the certificate in use, after reloading changed files.
    pub fn get_certificate_status(&self) -> CertificateStatus {
        self.credentials.get_current().status.clone()
    }

    /// The receiver sees a change whenever the node starts to use other credentials.
    pub fn subscribe_to_reloads(&self) -> tokio::sync::watch::Receiver<()> {
        self.credentials.subscribe_to_reloads()
    }

    /// Returns whether this node's key file has a renewal issuer.
    pub fn can_renew_certificates(&self) -> bool {
        self.credentials.get_current().issuer.is_some()
    }

    /// Returns the request with which this node reports or renews its certificate.
    pub fn create_renewal_request(&self, is_due: bool) -> RenewalRequest {
        let credentials = self.credentials.get_current();
        let chain = credentials.certified_key.cert.iter().map(|der| der.to_vec()).collect();
        RenewalRequest { chain, authority_expiry: credentials.status.authority_expiry, is_due }
    }

    /// Verifies that `request` holds a valid certificate of `peer`. Returns its status, and its renewal if one is due.
    pub fn examine_renewal(
        &self,
        peer: &Identity,
        request: &RenewalRequest,
    ) -> Result<(CertificateStatus, Option<Result<Chain>>)> {
        let credentials = self.credentials.get_current();
        Self::examine_chain(&credentials, &credentials.verifier, peer, request)
    }

    /// Like [`Self::examine_renewal`], and accepts an expired certificate. The caller must know of a valid renewal of it.
    pub fn examine_lost_renewal(
        &self,
        peer: &Identity,
        request: &RenewalRequest,
    ) -> Result<(CertificateStatus, Option<Result<Chain>>)> {
        let credentials = self.credentials.get_current();
        Self::examine_chain(&credentials, &credentials.verifier.accept_expired_clients(), peer, request)
    }

    fn examine_chain(
        credentials: &Credentials,
        verifier: &ChainVerifier,
        peer: &Identity,
        request: &RenewalRequest,
    ) -> Result<(CertificateStatus, Option<Result<Chain>>)> {
        let chain = Vec::from_iter(request.chain.iter().map(|der| CertificateDer::from(&der[..])));
        verifier.verify_chain(&chain)?;
        let identity = Identity::from_der(&chain[0])?;
        ensure!(identity == *peer, "{peer} cannot renew the certificate {} of {identity}", identity.serial);
        let status = CertificateStatus::read(&chain, &[])?;
        let status = CertificateStatus { authority_expiry: request.authority_expiry, ..status };
        let sign_chain = || {
            let issuer = credentials.issuer.as_ref().context(
                "the leader's key file has no renewal issuer; run `epochwall certificate rotate` for each store node",
            )?;
            let original = find_original(&chain[1..])?.unwrap_or(&chain[0]);
            let renewed = issuer.sign_renewal(original)?;
            ensure!(
                Validity::read(&parse_certificate(&renewed)?).not_after > status.expiry,
                "the authority expires no later than the current certificate; replace the authority"
            );
            Ok([&renewed, &issuer.certificate, original].map(|der| der.to_vec()).into())
        };
        let renewal = request.is_due.then(sign_chain);
        Ok((status, renewal))
    }
}
