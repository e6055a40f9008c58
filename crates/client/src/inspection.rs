//! The audit trail, a VM's live state, and reconciliation after a restore.

use epochwall_policy::Id;
use http::Method;

use crate::types::{
    AuditPage, AuditQuery, Change, ConnectionPage, LostChangeAcceptance, PageQuery, PolicyPatch, Preview, PreviewQuery,
    ReachQuery, Reachability, Reconciliation, ReconciliationPlan, ReconciliationQuery, ReconciliationResult,
    RuleHitPage, VmPorts, VmTraffic,
};
use crate::{Client, ClientError, WriteOptions};

impl Client {
    pub async fn list_audit_records(&self, query: &AuditQuery) -> Result<AuditPage, ClientError> {
        self.read("/v1/audit", query).await
    }

    pub async fn get_vm_drops(&self, vm: &Id) -> Result<VmTraffic, ClientError> {
        self.read(&format!("/v1/vms/{vm}/drops"), &()).await
    }

    pub async fn get_vm_ports(&self, vm: &Id) -> Result<VmPorts, ClientError> {
        self.read(&format!("/v1/vms/{vm}/ports"), &()).await
    }

    pub async fn list_vm_connections(&self, vm: &Id, page: &PageQuery) -> Result<ConnectionPage, ClientError> {
        self.read(&format!("/v1/vms/{vm}/connections"), page).await
    }

    pub async fn list_vm_rule_hits(&self, vm: &Id, page: &PageQuery) -> Result<RuleHitPage, ClientError> {
        self.read(&format!("/v1/vms/{vm}/rule-hits"), page).await
    }

    /// Returns the tracked connections that `patch` would cut.
    pub async fn preview_policy_patch(
        &self,
        policy: &Id,
        patch: &PolicyPatch,
        query: &PreviewQuery,
    ) -> Result<Preview, ClientError> {
        self.read_with_body(&format!("/v1/policies/{policy}/preview"), query, patch).await
    }

    pub async fn check_reachability(&self, source_vm: &Id, query: &ReachQuery) -> Result<Reachability, ClientError> {
        self.read(&format!("/v1/vms/{source_vm}/reach"), query).await
    }

    pub async fn plan_reconciliation(&self, query: &ReconciliationQuery) -> Result<ReconciliationPlan, ClientError> {
        self.read("/v1/reconciliation", query).await
    }

    pub async fn apply_reconciliation(&self, request: &Reconciliation) -> Result<ReconciliationResult, ClientError> {
        self.write(Method::POST, "/v1/reconciliation", Some(request), &WriteOptions::default()).await
    }

    pub async fn accept_lost_changes(&self, history_id: u64) -> Result<Change, ClientError> {
        let body = LostChangeAcceptance { history_id };
        self.write(Method::POST, "/v1/reconciliation/accept", Some(&body), &WriteOptions::default()).await
    }

    pub async fn release_sessions(&self) -> Result<Change, ClientError> {
        self.write(Method::POST, "/v1/cluster/release-sessions", None::<&()>, &WriteOptions::default()).await
    }
}
