//! The operations that say what has happened.

use epochwall_policy::Id;

use crate::types::{AuditPage, AuditQuery, VmTraffic};
use crate::{Client, ClientError};

impl Client {
    pub async fn list_audit_records(&self, query: &AuditQuery) -> Result<AuditPage, ClientError> {
        self.read("/v1/audit", query).await
    }

    pub async fn get_vm_drops(&self, vm: &Id) -> Result<VmTraffic, ClientError> {
        self.read(&format!("/v1/vms/{vm}/drops"), &()).await
    }
}
