//! Node identities and their representation in certificates.

use std::fmt;

use clap::ValueEnum;
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use crate::TransportError;

/// A node certificate has exactly one subject alternative name `epochwall://<role>/<id>`.
const URI_PREFIX: &str = "epochwall://";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Store,
    Relay,
    Agent,
    Witness,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Relay => "relay",
            Self::Agent => "agent",
            Self::Witness => "witness",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// What a certificate states about its holder.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    pub id: Id,
    /// The certificate's serial number in the form of [`normalize_serial`].
    pub serial: String,
}

impl Identity {
    /// Reads the identity from a DER certificate. It does not verify the certificate.
    pub(crate) fn from_der(der: &[u8]) -> Result<Self, TransportError> {
        Self::from_certificate(&parse_certificate(der)?)
    }

    pub(crate) fn from_certificate(certificate: &X509Certificate<'_>) -> Result<Self, TransportError> {
        let names: Vec<&str> = get_alternative_names(certificate)
            .iter()
            .filter_map(|name| match name {
                GeneralName::URI(uri) => uri.strip_prefix(URI_PREFIX),
                _ => None,
            })
            .collect();
        let parse_name = |name: &str| {
            let (role, id) = name.split_once('/').filter(|(_, id)| id.len() <= Id::MAX_SHORT_LENGTH)?;
            Some((Role::from_str(role, false).ok()?, id.parse().ok()?))
        };
        let parsed = if let [name] = names[..] { parse_name(name) } else { None };
        let (role, id) = parsed.ok_or_else(|| {
            TransportError::InvalidCertificate(format!(
                "expected one subject alternative name {URI_PREFIX}<role>/<id>, found {names:?}"
            ))
        })?;
        Ok(Self { role, id, serial: format_serial(certificate) })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.role, self.id)
    }
}

/// The peers that [`Endpoint::connect`](crate::Endpoint::connect) accepts, whatever address was dialed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExpectedPeer {
    pub roles: &'static [Role],
    /// `None` accepts any id.
    pub id: Option<Id>,
}

impl ExpectedPeer {
    /// Accepts any node that has one of `roles`.
    pub const fn with_roles(roles: &'static [Role]) -> Self {
        Self { roles, id: None }
    }

    /// Accepts exactly one node.
    pub fn with_id(role: Role, id: Id) -> Self {
        let roles: &[Role] = match role {
            Role::Store => &[Role::Store],
            Role::Relay => &[Role::Relay],
            Role::Agent => &[Role::Agent],
            Role::Witness => &[Role::Witness],
        };
        Self { roles, id: Some(id) }
    }

    pub(crate) fn check_identity(&self, actual: &Identity) -> Result<(), TransportError> {
        if self.roles.contains(&actual.role) && self.id.as_ref().is_none_or(|id| *id == actual.id) {
            return Ok(());
        }
        Err(TransportError::UnexpectedPeer { actual: actual.clone(), expected: self.clone() })
    }
}

impl fmt::Display for ExpectedPeer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let roles = self.roles.iter().map(|role| role.as_str()).collect::<Vec<_>>().join(" or ");
        match &self.id {
            Some(id) => write!(formatter, "{roles} {id}"),
            None => write!(formatter, "any {roles}"),
        }
    }
}

/// Converts a hexadecimal serial number, as printed by common tools, to lowercase without colons or leading zeros.
///
/// Returns `None` unless `serial` is a positive hexadecimal number of at most 20 bytes, the X.509 limit.
pub fn normalize_serial(serial: &str) -> Option<String> {
    let digits = serial.replace(':', "").trim_start_matches('0').to_ascii_lowercase();
    ((1..=40).contains(&digits.len()) && digits.bytes().all(|digit| digit.is_ascii_hexdigit())).then_some(digits)
}

pub(crate) fn format_identity_uri(role: Role, id: &Id) -> String {
    format!("{URI_PREFIX}{role}/{id}")
}

pub(crate) fn format_serial(certificate: &X509Certificate<'_>) -> String {
    format!("{:x}", certificate.serial)
}

pub fn parse_certificate(der: &[u8]) -> Result<X509Certificate<'_>, TransportError> {
    let (_, certificate) =
        X509Certificate::from_der(der).map_err(|error| TransportError::InvalidCertificate(error.to_string()))?;
    Ok(certificate)
}

pub(crate) fn get_alternative_names<'a>(certificate: &'a X509Certificate<'a>) -> &'a [GeneralName<'a>] {
    certificate.subject_alternative_name().ok().flatten().map_or(&[], |extension| &extension.value.general_names)
}
