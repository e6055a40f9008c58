//! Gives each handshake the newest credentials, without a file access on the thread that renews an agent's lease.

use std::sync::Arc;
use std::time::Duration;

use crate::credentials::Credentials;
use crate::{Endpoint, Role};

/// After this time a handshake continues with the credentials of the last check that has ended.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

impl Endpoint {
    pub(crate) async fn check_credentials(&self) -> Arc<Credentials> {
        let store = self.credentials.clone();
        // The other roles hold no lease, and accept thousands of handshakes a second.
        if store.get_loaded().identity.role != Role::Agent {
            return store.get_current();
        }
        let run_check = async {
            let permit = self.credential_check_permit.clone().lock_owned().await;
            tokio::task::spawn_blocking(move || (store.get_current(), drop(permit))).await
        };
        let _ = tokio::time::timeout(CHECK_TIMEOUT, run_check).await;
        self.credentials.get_loaded()
    }
}
