//! Describes each write for the audit trail. Only its method, path and body are used, so a new operation needs no code.

use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::get_policy_owner;
use epochwall_state::command::Command;
use epochwall_state::{AuditNote, AuditScope};
use percent_encoding::percent_decode_str;

use crate::call::Call;
use crate::error::Result;

/// The trail keeps this much of a body, so no body may hold a secret.
const RECORDED_BODY_BYTES: usize = 512;

impl Call {
    /// `body` is the request's, or the part of it that one entry carries out.
    pub fn build_audit_note(&self, body: &[u8]) -> AuditNote {
        // An escaped id must not evade the `resource` filter.
        let path = percent_decode_str(self.uri.path()).decode_utf8_lossy().into_owned();
        let start = &body[..body.len().min(RECORDED_BODY_BYTES)];
        AuditNote {
            // A tenant must not fill any trail but its own.
            scope: self.caller.get_tenant().cloned().map_or_else(|| select_scope(&path), AuditScope::Tenant),
            method: self.method.to_string(),
            path,
            body: start.utf8_chunks().next().map_or("", |chunk| chunk.valid()).to_owned(),
            body_size_bytes: body.len() as u64,
            user: epochwall_encoding::Extension(self.caller.delegation.user.clone()),
        }
    }

    /// Records a write that is not a log entry itself, before it is carried out.
    pub async fn record_request(&self) -> Result<()> {
        self.commit(Command::Acknowledge { through: Revision::ZERO, except: Vec::new() }).await.map(drop)
    }
}

/// Returns the resource that `path` names: `vms/web-1` for `/v1/vms/web-1/place`.
pub fn get_resource(path: &str) -> &str {
    let path = path.strip_prefix("/v1/").unwrap_or(path);
    let segment_count = if path.starts_with("cluster/") { 3 } else { 2 };
    path.match_indices('/').nth(segment_count - 1).map_or(path, |(end, _)| &path[..end])
}

fn select_scope(path: &str) -> AuditScope {
    let resource = get_resource(path).split_once('/');
    let tenant = match resource.and_then(|(collection, id)| Some((collection, id.parse::<Id>().ok()?))) {
        Some(("vms", _)) => return AuditScope::Vm,
        Some(("quotas", tenant)) => Some(tenant),
        Some(("policies" | "address-sets", id)) => get_policy_owner(&id).and_then(|tenant| tenant.parse().ok()),
        _ => None,
    };
    tenant.map_or(AuditScope::Cluster, AuditScope::Tenant)
}
