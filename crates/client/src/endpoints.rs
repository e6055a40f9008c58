//! One method for each operation of the API.

use std::fmt::Display;

use epochwall_policy::{Id, RuleSet};
use http::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::types::*;
use crate::{Client, ClientError, MAX_PAGE_SIZE, WriteOptions};

pub(crate) type Result<T> = std::result::Result<T, ClientError>;

pub(crate) const NO_BODY: Option<&()> = None;
pub(crate) const NO_QUERY: &[(&str, &str); 0] = &[];

/// Returns `/v1/{collection}/{id}`. An id needs no escaping once it is known to be valid.
pub(crate) fn format_path(collection: &str, id: impl Display) -> Result<String> {
    let id = id.to_string().parse::<Id>().map_err(|error| ClientError::Configuration(error.to_string()))?;
    Ok(format!("/v1/{collection}/{id}"))
}

/// Policies.
impl Client {
    pub async fn put_policy(&self, id: impl Display, rules: &RuleSet, options: &WriteOptions) -> Result<Change> {
        let body = PolicyRules { rules: rules.clone(), source_revision: None };
        self.write(Method::PUT, &format_path("policies", id)?, Some(&body), options).await
    }

    pub async fn patch_policy(&self, id: impl Display, patch: &PolicyPatch, options: &WriteOptions) -> Result<Change> {
        self.write(Method::PATCH, &format_path("policies", id)?, Some(patch), options).await
    }

    pub async fn delete_policy(&self, id: impl Display, options: &WriteOptions) -> Result<Change> {
        self.write(Method::DELETE, &format_path("policies", id)?, NO_BODY, options).await
    }

    /// Restores the rules of `version` as a new version.
    pub async fn roll_back_policy(&self, id: impl Display, version: u64, options: &WriteOptions) -> Result<Change> {
        let path = format_path("policies", id)? + "/rollback";
        self.write(Method::POST, &path, Some(&Rollback { version }), options).await
    }

    pub async fn get_policy(&self, id: impl Display) -> Result<Policy> {
        self.read(&format_path("policies", id)?, NO_QUERY).await
    }

    /// Returns the policy as it was at `version`, which must be in its retained history.
    pub async fn get_policy_version(&self, id: impl Display, version: u64) -> Result<Policy> {
        self.read(&format_path("policies", id)?, &PolicyQuery { version: Some(version) }).await
    }

    pub async fn get_policy_history(&self, id: impl Display) -> Result<PolicyHistory> {
        self.read(&(format_path("policies", id)? + "/history"), NO_QUERY).await
    }

    pub async fn list_policies(&self, filter: &PolicyFilter, page: &PageQuery) -> Result<Page<PolicySummary>> {
        self.read_page("/v1/policies", filter, page).await
    }

    pub async fn list_all_policies(&self, filter: &PolicyFilter) -> Result<Vec<PolicySummary>> {
        self.read_all_pages("/v1/policies", filter).await
    }

    /// Puts all policies, then all VMs, atomically.
    pub async fn load_bulk(&self, bulk: &BulkLoad, options: &WriteOptions) -> Result<Change> {
        self.write(Method::POST, "/v1/bulk", Some(bulk), options).await
    }
}

/// VMs and migrations.
impl Client {
    pub async fn put_vm(&self, id: impl Display, spec: &VmSpec, options: &WriteOptions) -> Result<Change> {
        self.write(Method::PUT, &format_path("vms", id)?, Some(spec), options).await
    }

    /// Changes only the given fields of an existing VM.
    pub async fn patch_vm(&self, id: impl Display, patch: &VmPatch, options: &WriteOptions) -> Result<Change> {
        self.write(Method::PATCH, &format_path("vms", id)?, Some(patch), options).await
    }

    /// Changes or removes single additional NICs.
    pub async fn patch_nics(&self, id: impl Display, patch: &NicPatch, options: &WriteOptions) -> Result<Change> {
        // Release 0.3 would give the list of one NIC to all. It refuses `policy_lists`, whose null means nothing to later ones.
        let mut body = serde_json::to_value(patch).expect("a patch has no unserializable field");
        if patch.nic.is_some() && patch.patch.policies.is_some() {
            body["policy_lists"] = serde_json::json!(patch.policy_lists);
        }
        self.write(Method::PATCH, &(format_path("vms", id)? + "/nics"), Some(&body), options).await
    }

    pub async fn delete_vm(&self, id: impl Display, options: &WriteOptions) -> Result<Change> {
        self.write(Method::DELETE, &format_path("vms", id)?, NO_BODY, options).await
    }

    pub async fn get_vm(&self, id: impl Display) -> Result<Vm> {
        self.read(&format_path("vms", id)?, NO_QUERY).await
    }

    pub async fn list_vms(&self, filter: &VmFilter, page: &PageQuery) -> Result<Page<Vm>> {
        self.read_page("/v1/vms", filter, page).await
    }

    pub async fn list_all_vms(&self, filter: &VmFilter) -> Result<Vec<Vm>> {
        self.read_all_pages("/v1/vms", filter).await
    }

    pub async fn explain_packet(&self, id: impl Display, packet: &PacketQuery) -> Result<Explanation> {
        self.read(&(format_path("vms", id)? + "/explain"), packet).await
    }

    /// Returns when the VM's gate is open on the host.
    pub async fn place_vm(&self, id: impl Display, placement: &Placement, options: &WriteOptions) -> Result<Change> {
        self.write(Method::POST, &(format_path("vms", id)? + "/place"), Some(placement), options).await
    }

    /// Returns when no host forwards for the VM. The next placement must expect the result's `epoch`.
    pub async fn unplace_vm(&self, id: impl Display, expected_epoch: u64, options: &WriteOptions) -> Result<Change> {
        let path = format_path("vms", id)? + "/unplace";
        self.write(Method::POST, &path, Some(&Unplacement { expected_epoch }), options).await
    }

    /// Returns when `target` is staged. The result's `epoch` identifies the migration.
    pub async fn prepare_migration(&self, id: impl Display, target: &Id, options: &WriteOptions) -> Result<Change> {
        self.stage_migration(id, &MigrationTarget { target: target.clone(), expected_epoch: None }, options).await
    }

    /// Like [`Self::prepare_migration`], and can require the VM's latest epoch.
    pub async fn stage_migration(
        &self,
        id: impl Display,
        body: &MigrationTarget,
        options: &WriteOptions,
    ) -> Result<Change> {
        self.write(Method::POST, &(format_path("vms", id)? + "/migration"), Some(body), options).await
    }

    /// Returns when the VM's gate is open on the target.
    pub async fn cut_over_migration(&self, id: impl Display, epoch: u64, options: &WriteOptions) -> Result<Change> {
        let path = format_path("vms", id)? + "/migration/cutover";
        self.write(Method::POST, &path, Some(&StagedEpoch { epoch }), options).await
    }

    /// Returns when the VM's gate is open on the source, at the result's `epoch`.
    pub async fn abort_migration(&self, id: impl Display, epoch: u64, options: &WriteOptions) -> Result<Change> {
        let path = format_path("vms", id)? + "/migration/abort";
        self.write(Method::POST, &path, Some(&StagedEpoch { epoch }), options).await
    }

    /// Like [`Self::abort_migration`], and refused unless the source answers that it has not released the VM.
    pub async fn abort_unreleased_migration(
        &self,
        id: impl Display,
        epoch: u64,
        options: &WriteOptions,
    ) -> Result<Change> {
        let path = format_path("vms", id)? + "/migration/abort";
        let body = MigrationAbort { epoch, unless_released: true, reverts_cutover: false };
        self.write(Method::POST, &path, Some(&body), options).await
    }

    /// Like [`Self::abort_migration`], and also after the cutover of `epoch`. The VM must still run on the source.
    pub async fn revert_migration(&self, id: impl Display, epoch: u64, options: &WriteOptions) -> Result<Change> {
        let path = format_path("vms", id)? + "/migration/abort";
        let body = MigrationAbort { epoch, unless_released: false, reverts_cutover: true };
        self.write(Method::POST, &path, Some(&body), options).await
    }
}

/// Changes, hosts and the cluster.
impl Client {
    /// Waits for the acknowledgement of `revision`, or with `wait: false` reports its progress.
    pub async fn get_change(&self, revision: u64, options: &WriteOptions) -> Result<Change> {
        self.write(Method::GET, &format!("/v1/changes/{revision}"), NO_BODY, options).await
    }

    /// Waits for the staging of the VM `id` on `target` at `epoch`, also if a recovery has skipped that revision.
    pub async fn wait_for_staging(&self, id: &Id, target: &Id, epoch: u64) -> Result<Change> {
        let options = &WriteOptions::default();
        match self.get_change(epoch, options).await {
            Err(error) if error.get_status() == Some(410) => {
                let migration = self.get_vm(id).await?.migration;
                if migration.is_none_or(|migration| migration.epoch != epoch) {
                    return Err(error);
                }
                let body = MigrationTarget { target: target.clone(), expected_epoch: Some(epoch) };
                self.stage_migration(id, &body, options).await
            }
            result => result,
        }
    }

    /// Lists the changes that await acknowledgement, oldest first.
    pub async fn list_changes(&self, page: &PageQuery) -> Result<Page<Change>> {
        self.read("/v1/changes", page).await
    }

    pub async fn get_host(&self, id: impl Display) -> Result<Host> {
        self.read(&format_path("hosts", id)?, NO_QUERY).await
    }

    pub async fn list_hosts(&self, filter: &HostFilter, page: &PageQuery) -> Result<Page<Host>> {
        self.read_page("/v1/hosts", filter, page).await
    }

    pub async fn list_all_hosts(&self, filter: &HostFilter) -> Result<Vec<Host>> {
        self.read_all_pages("/v1/hosts", filter).await
    }

    /// A cordoned host gets no further VM.
    pub async fn set_cordon(&self, id: impl Display, is_cordoned: bool) -> Result<Change> {
        let method = if is_cordoned { Method::PUT } else { Method::DELETE };
        self.write(method, &(format_path("hosts", id)? + "/cordon"), NO_BODY, &WriteOptions::default()).await
    }

    /// Refused while the host is live or holds a VM.
    pub async fn remove_host(&self, id: impl Display) -> Result<Change> {
        self.write(Method::DELETE, &format_path("hosts", id)?, NO_BODY, &WriteOptions::default()).await
    }

    /// Expires the host's session after one lease, without its witnesses' confirmation. See [`Fence`].
    pub async fn fence_host(&self, id: impl Display, fence: &Fence, options: &WriteOptions) -> Result<Change> {
        self.write(Method::POST, &(format_path("hosts", id)? + "/fence"), Some(fence), options).await
    }

    /// If no node reaches a leader, the error is the refusal of one that runs, which says what it waits for.
    pub async fn get_cluster(&self) -> Result<Cluster> {
        const PATH: &str = "/v1/cluster";
        // A node of release 0.4 also answers without a leader.
        let get_rank = |result: &Result<Cluster>| match result {
            Ok(cluster) => 2 + u8::from(cluster.leader.is_some()),
            Err(ClientError::Unreachable(_)) => 0,
            Err(error) => error.get_problem().filter(|problem| problem.get_code() == "no-leader").map_or(3, |_| 1),
        };
        let mut best = self.read(PATH, NO_QUERY).await;
        if get_rank(&best) < 3 {
            let mut reads = self.read_from_each_node::<Cluster>(PATH);
            while get_rank(&best) < 3
                && let Some(result) = reads.join_next().await
            {
                best = result.ok().flatten().filter(|other| get_rank(other) > get_rank(&best)).unwrap_or(best);
            }
        }
        best
    }

    pub async fn add_voter(&self, id: impl Display) -> Result<Voters> {
        self.write(Method::PUT, &format_path("cluster/voters", id)?, NO_BODY, &WriteOptions::default()).await
    }

    pub async fn remove_voter(&self, id: impl Display) -> Result<Voters> {
        self.write(Method::DELETE, &format_path("cluster/voters", id)?, NO_BODY, &WriteOptions::default()).await
    }

    pub async fn transfer_leadership(&self, leader: &Id) -> Result<Leadership> {
        let body = Leadership { leader: leader.clone() };
        self.write(Method::PUT, "/v1/cluster/leader", Some(&body), &WriteOptions::default()).await
    }

    /// Streams a backup into `output`, and returns its size in bytes.
    pub async fn download_backup(&self, output: &mut (impl AsyncWrite + Unpin)) -> Result<u64> {
        let describe_error = |error| ClientError::Configuration(format!("cannot write the backup: {error}"));
        let mut body = self.read_stream("/v1/cluster/backup").await?;
        let mut size_bytes = 0;
        while let Some(chunk) = self.read_stream_chunk(&mut body).await? {
            output.write_all(&chunk).await.map_err(describe_error)?;
            size_bytes += chunk.len() as u64;
        }
        output.flush().await.map_err(describe_error)?;
        Ok(size_bytes)
    }
}

/// Tokens, certificates and quotas.
impl Client {
    /// Describes the token that this client sends.
    pub async fn get_identity(&self) -> Result<Token> {
        self.read("/v1/identity", NO_QUERY).await
    }

    pub async fn create_token(&self, token: &NewToken) -> Result<CreatedToken> {
        self.write(Method::POST, "/v1/tokens", Some(token), &WriteOptions::default()).await
    }

    pub async fn list_all_tokens(&self) -> Result<Vec<Token>> {
        self.read_all_pages("/v1/tokens", NO_QUERY).await
    }

    pub async fn revoke_token(&self, id: impl Display) -> Result<Change> {
        self.write(Method::DELETE, &format_path("tokens", id)?, NO_BODY, &WriteOptions::default()).await
    }

    pub async fn list_all_suspended_tokens(&self) -> Result<Vec<Token>> {
        self.read_all_pages("/v1/suspended-tokens", NO_QUERY).await
    }

    pub async fn approve_token(&self, id: impl Display) -> Result<Change> {
        let path = format_path("tokens", id)? + "/approve";
        self.write(Method::POST, &path, NO_BODY, &WriteOptions::default()).await
    }

    pub async fn approve_suspended_tokens(&self) -> Result<Change> {
        self.write(Method::POST, "/v1/suspended-tokens/approve", NO_BODY, &WriteOptions::default()).await
    }

    pub async fn revoke_suspended_tokens(&self) -> Result<Change> {
        self.write(Method::DELETE, "/v1/suspended-tokens", NO_BODY, &WriteOptions::default()).await
    }

    pub async fn list_certificates(&self, filter: &CertificateFilter, page: &PageQuery) -> Result<Page<Certificate>> {
        self.read_page("/v1/certificates", filter, page).await
    }

    /// Revokes the node certificate with the hexadecimal `serial`.
    pub async fn revoke_certificate(&self, serial: &str) -> Result<CertificateRevocation> {
        let body = RevokedCertificate { serial: serial.to_owned() };
        self.write(Method::POST, "/v1/revoked-certificates", Some(&body), &WriteOptions::default()).await
    }

    pub async fn list_all_revoked_certificates(&self) -> Result<Vec<RevokedCertificate>> {
        self.read_all_pages("/v1/revoked-certificates", NO_QUERY).await
    }

    pub async fn get_quota(&self, tenant: impl Display) -> Result<TenantQuota> {
        self.read(&format_path("quotas", tenant)?, NO_QUERY).await
    }

    /// Lists the tenants whose quota is not the default.
    pub async fn list_all_quotas(&self) -> Result<Vec<TenantQuota>> {
        self.read_all_pages("/v1/quotas", NO_QUERY).await
    }

    pub async fn set_quota(&self, tenant: impl Display, quota: &Quota) -> Result<Change> {
        self.write(Method::PUT, &format_path("quotas", tenant)?, Some(quota), &WriteOptions::default()).await
    }

    /// Changes only the given limits.
    pub async fn patch_quota(&self, tenant: impl Display, patch: &QuotaPatch) -> Result<Change> {
        self.write(Method::PATCH, &format_path("quotas", tenant)?, Some(patch), &WriteOptions::default()).await
    }

    pub async fn reset_quota(&self, tenant: impl Display) -> Result<Change> {
        self.write(Method::DELETE, &format_path("quotas", tenant)?, NO_BODY, &WriteOptions::default()).await
    }
}

impl Client {
    pub(crate) async fn read_page<T: DeserializeOwned>(
        &self,
        path: &str,
        filter: &impl Serialize,
        page: &PageQuery,
    ) -> Result<Page<T>> {
        let encode = || -> std::result::Result<Vec<(String, String)>, Box<dyn std::error::Error>> {
            let query = format!("{}&{}", serde_urlencoded::to_string(filter)?, serde_urlencoded::to_string(page)?);
            Ok(serde_urlencoded::from_str(&query)?)
        };
        let query = encode().map_err(|error| ClientError::Configuration(error.to_string()))?;
        self.read(path, &query).await
    }

    async fn read_all_pages<T: DeserializeOwned>(&self, path: &str, filter: &impl Serialize) -> Result<Vec<T>> {
        let mut items = Vec::new();
        let mut query = PageQuery { after: None, limit: Some(MAX_PAGE_SIZE) };
        loop {
            let page = self.read_page(path, filter, &query).await?;
            items.extend(page.items);
            query.after = page.next;
            if query.after.is_none() {
                return Ok(items);
            }
        }
    }
}
