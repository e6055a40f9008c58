//! The operations that say what has happened.

use crate::types::{AuditPage, AuditQuery};
use crate::{Client, ClientError};

impl Client {
    pub async fn list_audit_records(&self, query: &AuditQuery) -> Result<AuditPage, ClientError> {
        self.read("/v1/audit", query).await
    }
}
