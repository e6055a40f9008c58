//! Creation of certificate authorities and node certificates.
//!
//! ```
//! # use epochwall_authority::{Authority, CertificateRequest};
//! # use epochwall_transport::{Endpoint, Role};
//! # let directory = tempfile::tempdir()?;
//! let authority = Authority::create(directory.path())?;
//! let request = CertificateRequest::new(Role::Store, "store-0".parse()?).with_names(["localhost", "127.0.0.1"]);
//! let config = authority.issue_files(&request, directory.path())?;
//! assert_eq!(Endpoint::new(&config)?.get_identity().role, Role::Store);
//! # anyhow::Ok(())
//! ```

#![forbid(unsafe_code)]

mod authority;
mod command;
mod signed_keys;
mod signing_request;
#[cfg(test)]
mod tests;

pub use authority::Authority;
pub use command::{CertificateCommand, run_command};
pub use epochwall_transport::certificates::CertificateRequest;
