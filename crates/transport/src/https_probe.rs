//! Verifies the certificate of an HTTPS server as an API client does.

use std::sync::Arc;

use anyhow::{Context, ensure};
use epochwall_policy::Id;
use rustls::pki_types::ServerName;
use rustls::{CertificateError, ClientConfig};
use tokio_rustls::TlsConnector;

use crate::credentials::PROVIDER;
use crate::destinations::Destinations;
use crate::{Endpoint, Identity};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateVerdict {
    Trusted,
    /// The chain is valid, but does not cover the URL's host. Links between nodes accept it.
    WrongName,
    /// The chain has expired or is not trusted, so its node opens no link either.
    Invalid,
    /// The connection failed for another reason.
    Unknown,
}

impl CertificateVerdict {
    pub fn is_rejected(self) -> bool {
        matches!(self, Self::WrongName | Self::Invalid)
    }
}

impl Endpoint {
    /// Completes one TLS handshake at `url`, which is `https://HOST:PORT`. The verdict is `Unknown` if another node than `id`
    /// answers. The caller applies a timeout.
    pub async fn probe_https_certificate(&self, url: &str, id: &Id) -> CertificateVerdict {
        let Err(error) = self.run_https_handshake(url, id).await else { return CertificateVerdict::Trusted };
        let cause = error.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref()?.downcast_ref());
        match cause {
            Some(rustls::Error::InvalidCertificate(
                CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. },
            )) => CertificateVerdict::WrongName,
            Some(rustls::Error::InvalidCertificate(_)) => CertificateVerdict::Invalid,
            _ => CertificateVerdict::Unknown,
        }
    }

    async fn run_https_handshake(&self, url: &str, id: &Id) -> anyhow::Result<()> {
        let address = url.strip_prefix("https://").context("the URL lacks its scheme")?.trim_end_matches('/');
        let (host, _) = address.rsplit_once(':').context("the URL lacks its port")?;
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        let config = ClientConfig::builder_with_provider(Arc::clone(&PROVIDER))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(Arc::clone(&self.credentials.get_current().verifier.roots))
            .with_no_client_auth();
        let mut destinations = Destinations::resolve(address, self.get_source_address(), &self.local_routes).await?;
        let stream = destinations.connect_stream().await?;
        let stream = TlsConnector::from(Arc::new(config)).connect(name, stream).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).context("no certificate")?;
        ensure!(Identity::from_der(certificate)?.id == *id, "another node than {id} answers at {url}");
        destinations.confirm_address();
        Ok(())
    }
}
