//! The contents and files of node certificates. The crate `epochwall-authority` issues them.

mod description;
mod files;
mod issuer;
mod request;

pub use self::description::{CertificateDescription, describe_certificates};
pub use self::files::{
    AUTHORITY_NAME, CERTIFICATE_FILE_MODE, WriteMode, get_certificate_path, get_key_path, write_file,
};
pub use self::issuer::create_issuer_parameters;
pub(crate) use self::issuer::{RenewalIssuer, is_renewal_issuer};
pub(crate) use self::request::BACKDATING;
pub use self::request::{CertificateRequest, DEFAULT_NODE_VALIDITY_DAYS, convert_days, create_base_parameters};
pub use crate::credentials::read_certificates;
pub use crate::identity::parse_certificate;
