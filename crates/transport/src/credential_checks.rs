//! Gives each handshake the newest credentials, without a file access on the thread that renews an agent's lease.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::credentials::{CredentialStore, Credentials};
use crate::{Endpoint, Role};

/// After this time a handshake continues with the credentials of the last check that has ended.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct CredentialChecks {
    /// Held during a check, so that a stalled disk occupies one thread.
    permit: Arc<tokio::sync::Mutex<()>>,
    /// The store's own copy is locked while it reads changed files.
    last_credentials: Mutex<Arc<Credentials>>,
}

impl CredentialChecks {
    pub fn new(store: &CredentialStore) -> Self {
        Self { permit: Arc::default(), last_credentials: Mutex::new(store.get_loaded()) }
    }

    pub fn get_last_credentials(&self) -> Arc<Credentials> {
        self.last_credentials.lock().clone()
    }

    /// Reloads changed files. It blocks.
    pub fn run_check(&self, store: &CredentialStore) {
        let credentials = store.get_current();
        *self.last_credentials.lock() = credentials;
    }
}

impl Endpoint {
    pub(crate) async fn check_credentials(&self) -> Arc<Credentials> {
        let (checks, store) = (self.credential_checks.clone(), self.credentials.clone());
        // The other roles hold no lease, and accept thousands of handshakes a second.
        if checks.get_last_credentials().identity.role != Role::Agent {
            return store.get_current();
        }
        let run_check = async {
            let permit = checks.permit.clone().lock_owned().await;
            tokio::task::spawn_blocking(move || (checks.run_check(&store), drop(permit))).await
        };
        let _ = tokio::time::timeout(CHECK_TIMEOUT, run_check).await;
        self.credential_checks.get_last_credentials()
    }
}
