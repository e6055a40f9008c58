//! Verification of a peer's certificate chain.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::verify_tls13_signature;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme};
use x509_parser::prelude::X509Certificate;

use crate::Identity;
use crate::certificates::is_renewal_issuer;
use crate::credentials::PROVIDER;
use crate::identity::parse_certificate;
use crate::renewal::Validity;

/// Verifies a chain's signatures, validity and key usage but no host name. The handshake checks the role and id instead.
#[derive(Clone, Debug)]
pub(crate) struct ChainVerifier {
    pub(crate) roots: Arc<RootCertStore>,
    client_verifier: Arc<dyn ClientCertVerifier>,
    /// A client's chain is verified as of its expiry, if that has passed.
    accepts_expired_clients: bool,
}

impl ChainVerifier {
    pub(crate) fn new(roots: RootCertStore) -> Result<Self, VerifierBuilderError> {
        let roots = Arc::new(roots);
        let builder = WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), Arc::clone(&PROVIDER));
        Ok(Self { client_verifier: builder.build()?, roots, accepts_expired_clients: false })
    }

    pub(crate) fn accept_expired_clients(&self) -> Self {
        Self { accepts_expired_clients: true, ..self.clone() }
    }

    pub(crate) fn verify_chain(&self, chain: &[CertificateDer<'_>]) -> Result<(), Error> {
        let (leaf, intermediates) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        self.verify_client_cert(leaf, intermediates, UnixTime::now()).map(drop)
    }

    /// A chain through a renewal issuer must end with the original certificate, which an authority itself signed for
    /// the same key, role, id and serial number. So an issuer can extend a certificate's validity, and do nothing else.
    fn check_renewal(&self, leaf: &[u8], intermediates: &[CertificateDer<'_>]) -> Result<(), Error> {
        let Some(original_der) = find_original(intermediates)? else { return Ok(()) };
        let [leaf, original] = [leaf, original_der].map(parse_certificate);
        let (Ok(leaf), Ok(original)) = (leaf, original) else { return Err(CertificateError::BadEncoding.into()) };
        let identities = [&leaf, &original].map(|certificate| Identity::from_certificate(certificate).ok());
        if identities[0] != identities[1] || leaf.public_key().raw != original.public_key().raw {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        self.client_verifier.verify_client_cert(original_der, &[], read_expiry(&original)).map(drop)
    }
}

fn read_expiry(certificate: &X509Certificate<'_>) -> UnixTime {
    UnixTime::since_unix_epoch(Validity::read(certificate).not_after)
}

/// Returns the original certificate of a renewed chain, given all but the chain's first certificate.
pub(crate) fn find_original<'a, 'b>(
    intermediates: &'a [CertificateDer<'b>],
) -> Result<Option<&'a CertificateDer<'b>>, Error> {
    for der in intermediates {
        if is_renewal_issuer(&parse_certificate(der).map_err(|_| CertificateError::BadEncoding)?) {
            let [_, original] = intermediates else { return Err(CertificateError::UnknownIssuer.into()) };
            return Ok(Some(original));
        }
    }
    Ok(None)
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let certificate = ParsedCertificate::try_from(end_entity)?;
        let algorithms = PROVIDER.signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&certificate, &self.roots, intermediates, now, algorithms)?;
        self.check_renewal(end_entity, intermediates).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &PROVIDER.signature_verification_algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}

impl ClientCertVerifier for ChainVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.client_verifier.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let expiry = self.accepts_expired_clients.then(|| parse_certificate(end_entity).ok()).flatten();
        let now = expiry.map_or(now, |certificate| now.min(read_expiry(&certificate)));
        let verified = self.client_verifier.verify_client_cert(end_entity, intermediates, now)?;
        self.check_renewal(end_entity, intermediates).map(|()| verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        ServerCertVerifier::verify_tls12_signature(self, message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        ServerCertVerifier::verify_tls13_signature(self, message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ServerCertVerifier::supported_verify_schemes(self)
    }
}
