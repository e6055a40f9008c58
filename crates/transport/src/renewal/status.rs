//! When a certificate expires, and when its node renews it. All times are durations since the Unix epoch.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::pki_types::CertificateDer;
use x509_parser::prelude::X509Certificate;

use crate::TransportError;
use crate::certificates::BACKDATING;
use crate::identity::{format_serial, parse_certificate};
use crate::verifier::find_original;

pub fn read_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub(crate) struct Validity {
    not_before: Duration,
    pub(crate) not_after: Duration,
}

impl Validity {
    pub(crate) fn read(certificate: &X509Certificate<'_>) -> Self {
        let [not_before, not_after] = [certificate.validity().not_before, certificate.validity().not_after]
            .map(|time| Duration::from_secs(time.timestamp().try_into().unwrap_or(0)));
        Self { not_before, not_after }
    }

    /// Returns the time from issuance to expiry. A span shorter than the backdating is another tool's, and has none.
    pub(crate) fn get_lifetime(&self) -> Duration {
        let span = self.not_after.saturating_sub(self.not_before);
        span.checked_sub(BACKDATING.unsigned_abs()).filter(|lifetime| !lifetime.is_zero()).unwrap_or(span)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateStatus {
    pub serial: String,
    /// When the authority issued the original certificate.
    pub issuance: Duration,
    /// That of the original certificate, and of each renewal.
    pub lifetime: Duration,
    pub expiry: Duration,
    pub authority_expiry: Duration,
}

impl CertificateStatus {
    /// `chain` is verified. Without its authority among `authorities`, that is taken to expire with the certificate.
    pub(crate) fn read(
        chain: &[CertificateDer<'_>],
        authorities: &[CertificateDer<'_>],
    ) -> Result<Self, TransportError> {
        let expiry = Validity::read(&parse_certificate(&chain[0])?).not_after;
        let original = parse_certificate(find_original(&chain[1..])?.unwrap_or(&chain[0]))?;
        let top = parse_certificate(&chain[chain.len() - 1])?;
        let authorities = authorities.iter().filter_map(|der| parse_certificate(der).ok());
        let own_authorities = authorities.filter(|authority| authority.subject() == top.issuer());
        let authority_expiry = own_authorities.map(|authority| Validity::read(&authority).not_after).max();
        let validity = Validity::read(&original);
        Ok(Self {
            serial: format_serial(&original),
            issuance: validity.not_after - validity.get_lifetime(),
            lifetime: validity.get_lifetime(),
            expiry,
            authority_expiry: authority_expiry.unwrap_or(expiry),
        })
    }

    /// A node renews at a random time in this range: 61 days of a year's certificate, half a year before its expiry.
    pub fn get_renewal_window(&self) -> RangeInclusive<Duration> {
        self.expiry.saturating_sub(self.lifetime * 2 / 3)..=self.expiry.saturating_sub(self.lifetime / 2)
    }

    /// Returns the time from which the certificate's renewal has evidently failed.
    pub fn get_overdue_time(&self) -> Duration {
        self.expiry.saturating_sub(self.lifetime / 3)
    }
}
