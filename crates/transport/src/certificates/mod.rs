//! Creation of certificate authorities and node certificates.
//!
//! ```
//! # use epochwall_transport::certificates::{Authority, CertificateRequest};
//! # use epochwall_transport::{Endpoint, Role};
//! # let directory = tempfile::tempdir()?;
//! let authority = Authority::create(directory.path())?;
//! let request = CertificateRequest::new(Role::Store, "store-0".parse()?).with_names(["localhost", "127.0.0.1"]);
//! let config = authority.issue_files(&request, directory.path())?;
//! assert_eq!(Endpoint::new(&config)?.get_identity().role, Role::Store);
//! # anyhow::Ok(())
//! ```

mod authority;
mod command;
mod description;
mod issuer;

use std::path::{Path, PathBuf};

pub use authority::{Authority, CertificateRequest};
pub use command::{CertificateCommand, run};
pub use description::{CertificateDescription, describe_certificates};

pub(crate) use self::authority::{BACKDATING, CERTIFICATE_FILE_MODE, WriteMode, write_file};
pub(crate) use self::issuer::{RenewalIssuer, is_renewal_issuer};

/// The file stem of an authority's certificate and key, which is therefore not available as a node id.
pub(crate) const AUTHORITY_NAME: &str = "ca";

pub(crate) fn get_certificate_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.pem"))
}

pub(crate) fn get_key_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.key"))
}
