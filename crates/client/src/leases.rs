//! The operations on leases and witnesses.

use http::Method;

use crate::types::{Change, LeaseDuration};
use crate::{Client, ClientError, WriteOptions};

impl Client {
    /// Sets the duration of the leases that witnesses grant from now on.
    pub async fn set_lease(&self, duration_ms: u64) -> Result<Change, ClientError> {
        self.write(Method::PUT, "/v1/cluster/lease", Some(&LeaseDuration { duration_ms }), &WriteOptions::default())
            .await
    }

    /// Asserts that a majority of the witness set is stopped, and waits one lease for the set to be dropped.
    pub async fn fence_witness_set(&self, set: u64) -> Result<Change, ClientError> {
        let path = format!("/v1/cluster/witness-sets/{set}/fence");
        self.write(Method::POST, &path, None::<&()>, &WriteOptions::default()).await
    }
}
