//! The revision counters that another system keeps for the policies, address sets and VMs that it owns. They order its writes,
//! which versions cannot do: a write that changes no content makes no version (journal/source-revisions.md).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use epochwall_address_set::AddressSet;
use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::content::{Delta, DependencyId, Difference, get_policy_owner};
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::lineage::{Continuity, Era};
use epochwall_protocol::messages::VmSpec;
use epochwall_protocol::{HistoryId, Revision};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::validation::is_tenant;
use super::{Collection, State, Tables, TokenRole, TransactionWrite, UploadId, VmEdit};
use crate::command::{Author, Command, LostWrite, Outcome, Refusal, Request};

/// How long a deleted resource keeps its source revision, on the request clock. It exceeds the longest timeout of a request.
pub const SOURCE_RETENTION_MS: u64 = 2 * 60 * 60 * 1000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    Policy(Id),
    Set(Id),
    Vm(Id),
}

impl Resource {
    pub fn from_dependency(id: DependencyId) -> Option<Self> {
        match id {
            DependencyId::Policy(id) => Some(Self::Policy(id)),
            DependencyId::Set(id) => Some(Self::Set(id)),
            DependencyId::Group { .. } => None,
        }
    }

    /// Returns the tenant whose quota counts the resource.
    fn get_owner(&self) -> Option<&str> {
        match self {
            Self::Policy(id) | Self::Set(id) => get_policy_owner(id),
            Self::Vm(_) => None,
        }
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Policy(id) => write!(formatter, "policy {id}"),
            Self::Set(id) => write!(formatter, "address set {id}"),
            Self::Vm(id) => write!(formatter, "VM {id}"),
        }
    }
}

/// What a write states about one resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRevision {
    pub value: u64,
    /// For a patch: the value that it was computed from, which is below `value`.
    pub base: Option<u64>,
}

/// The source revisions of one request.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SourceWrites {
    /// The [`Tables::get_source_history`] for which the author computed the request.
    pub history: Option<(HistoryId, Era)>,
    pub revisions: BTreeMap<Resource, SourceRevision>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SourceRecord {
    value: u64,
    /// The write of `value` is enforced once this revision is acknowledged.
    revision: Revision,
    /// On the request clock.
    deletion_time_ms: Option<u64>,
    /// Whether a tenant's own token wrote `value`. It is unknown for a value from below [`LEVEL_5`].
    is_from_tenant_token: Extension<bool, { tags::SOURCE_IS_FROM_TENANT_TOKEN }>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct SourceTable {
    pub records: OrdMap<Resource, SourceRecord>,
    /// The records that have a deletion time, oldest first.
    deletions: OrdSet<(u64, Resource)>,
    /// Their number for each owner that has any.
    deletion_counts: OrdMap<String, u64>,
}

impl SourceTable {
    pub fn insert_record(&mut self, resource: Resource, record: SourceRecord) {
        self.remove_record(&resource);
        if let Some(time_ms) = record.deletion_time_ms {
            self.deletions.insert((time_ms, resource.clone()));
            resource.get_owner().inspect(|&owner| *self.deletion_counts.entry(owner.to_owned()).or_default() += 1);
        }
        self.records.insert(resource, record);
    }

    fn remove_record(&mut self, resource: &Resource) {
        let Some(time_ms) = self.records.remove(resource).and_then(|record| record.deletion_time_ms) else { return };
        self.deletions.remove(&(time_ms, resource.clone()));
        if let Some(owner) = resource.get_owner() {
            match self.deletion_counts[owner] {
                1 => self.deletion_counts.remove(owner),
                count => self.deletion_counts.insert(owner.to_owned(), count - 1),
            };
        }
    }

    fn remove_expired_records(&mut self, now_ms: u64, limit: usize) {
        let expired = self.deletions.iter().take(limit).take_while(|(time_ms, _)| is_expired(*time_ms, now_ms));
        Vec::from_iter(expired.cloned()).iter().for_each(|(_, resource)| self.remove_record(resource));
    }
}

fn is_expired(deletion_time_ms: u64, now_ms: u64) -> bool {
    now_ms.saturating_sub(deletion_time_ms) > SOURCE_RETENTION_MS
}

/// What a command writes to one resource.
#[derive(Clone, Copy)]
enum Written<'a> {
    Rules(&'a RuleSet),
    Addresses(&'a AddressSet),
    Spec(&'a VmSpec),
    VmFields(&'a VmEdit),
    Upload(UploadId),
    /// A write whose result is not compared with the current content.
    Edit,
    /// The start of an upload, which is checked and stores nothing.
    Announcement,
    Deletion,
}

/// The source revisions that a checked request stores if it is accepted.
#[derive(Default)]
pub(super) struct SourceUpdates {
    /// Each value comes with whether it is a deletion's.
    values: Vec<(Resource, u64, bool)>,
    is_from_tenant_token: Option<bool>,
}

impl VmEdit {
    /// These fields restrict a VM on the operator's behalf, so they do not belong to its source.
    fn has_only_operator_fields(&self) -> bool {
        let others = Self { operator_policies: None, ..self.clone() };
        !(others.list_given_fields().contains(&true) || self.decides_nic_policies())
    }
}

impl Tables {
    /// Changes with each restore and each recovery, which may lose source revisions.
    pub fn get_source_history(&self) -> (HistoryId, Era) {
        (self.history, self.lineage.get_era())
    }

    /// Returns `None` for a deleted resource too.
    pub fn get_source_revision(&self, resource: &Resource) -> Option<u64> {
        self.sources.records.get(resource).filter(|record| record.deletion_time_ms.is_none()).map(|record| record.value)
    }

    /// Returns the source revision of the last write or deletion of `resource`, and the revision whose acknowledgement shows
    /// that it is enforced.
    pub fn find_source_change(&self, resource: &Resource) -> Option<(u64, Revision)> {
        self.find_source_record(resource).map(|record| (record.value, record.revision))
    }

    /// Returns whether `revision` is that of a write which left `resource` at `version`, and stored the current source revision.
    pub(super) fn is_last_source_write(&self, resource: &Resource, revision: Revision, version: Revision) -> bool {
        let record = self.find_source_record(resource).filter(|record| record.deletion_time_ms.is_none());
        self.feature_level >= LEVEL_5 && revision > version && record.is_some_and(|record| record.revision == revision)
    }

    fn find_source_record(&self, resource: &Resource) -> Option<SourceRecord> {
        let is_current = |time_ms| !is_expired(time_ms, self.read_request_clock());
        self.sources.records.get(resource).filter(|record| record.deletion_time_ms.is_none_or(is_current)).copied()
    }

    fn has_resource(&self, resource: &Resource) -> bool {
        match resource {
            Resource::Policy(id) => self.policies.contains_key(id),
            Resource::Set(id) => self.address_sets.contains_key(id),
            Resource::Vm(id) => self.get_vm(id.as_str()).is_some(),
        }
    }

    fn has_content<C: Collection>(&self, id: &Id, content: &C) -> bool {
        C::get_table(self).get(id).is_some_and(|record| record.content.compute_delta(content).count_edits() == 0)
    }
}

impl State {
    /// Refuses `request` unless each of its writes follows the stored source revision. Drops from a transaction the deletions
    /// that only store one.
    pub(super) fn check_source_revisions(&mut self, request: &mut Request) -> Result<SourceUpdates, Refusal> {
        let stated = request.source.take();
        if stated.is_none() && self.sources.records.is_empty() {
            return Ok(SourceUpdates::default());
        }
        stated.iter().try_for_each(|stated| self.check_source_history(stated.history))?;
        let revisions = stated.map(|stated| stated.revisions).unwrap_or_default();
        // Two for each addition empty the table without ever stalling the apply path.
        let now_ms = self.read_request_clock();
        self.tables.sources.remove_expired_records(now_ms, 2 * revisions.len().max(1));
        // Reconciliation repeats writes of the source, whose values it does not know.
        if let Command::ReconcileVm { id, write } = &request.command {
            let resource = Resource::Vm(id.clone());
            let value = self.get_source_revision(&resource).filter(|_| matches!(write, LostWrite::Delete));
            let values = Vec::from_iter(value.map(|value| (resource, value, true)));
            return Ok(SourceUpdates { values, is_from_tenant_token: None });
        }
        let token = request.origin.and_then(|origin| self.tokens.get(&origin.token_digest));
        let is_from_tenant_token = (self.feature_level >= LEVEL_5)
            .then(|| token.is_some_and(|token| matches!(token.role, TokenRole::Tenant(_))));
        let mut values = Vec::new();
        for (resource, written) in self.list_written_resources(&request.command) {
            let Some(&revision) = revisions.get(&resource) else {
                self.check_unnumbered_write(resource, written, request.author.as_ref())?;
                continue;
            };
            self.check_numbered_write(&resource, written, revision, is_from_tenant_token)?;
            self.check_deletion_quota(&resource, request.author.as_ref())?;
            if !matches!(written, Written::Announcement) {
                values.push((resource, revision.value, matches!(written, Written::Deletion)));
            }
        }
        if let Command::Transact(writes) = &mut request.command {
            // The transaction must still refuse a repeated id.
            let ids = BTreeSet::from_iter(writes.iter().map(|write| write.command.get_dependency_id()));
            if ids.len() == writes.len() {
                writes.retain(|write| !self.is_finished_deletion(write, &revisions));
            }
        }
        Ok(SourceUpdates { values, is_from_tenant_token })
    }

    fn check_source_history(&self, stated: Option<(HistoryId, Era)>) -> Result<(), Refusal> {
        let is_first_history = self.lineage.continuity == Continuity::Verified && !self.lineage.was_verified();
        match stated.map_or(is_first_history, |stated| stated == self.get_source_history()) {
            true => Ok(()),
            false => Err(Refusal::SourceHistoryMismatch { is_omitted: stated.is_none() }),
        }
    }

    fn check_unnumbered_write(
        &self,
        resource: Resource,
        written: Written<'_>,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let Some(record) = self.find_source_record(&resource) else { return Ok(()) };
        match written {
            _ if *record.is_from_tenant_token == Some(true) && !is_tenant(author) => Ok(()),
            Written::VmFields(edit) if edit.has_only_operator_fields() => Ok(()),
            Written::Deletion if !self.has_resource(&resource) => Ok(()),
            _ => Err(Refusal::SourceRevisionRequired { resource, actual: record.value }),
        }
    }

    /// Values are compared only between writers of one rank. Any other token outranks a tenant's own, which could otherwise
    /// make every later write of the resource's owner stale.
    fn check_numbered_write(
        &self,
        resource: &Resource,
        written: Written<'_>,
        SourceRevision { value, base }: SourceRevision,
        is_from_tenant_token: Option<bool>,
    ) -> Result<(), Refusal> {
        let record = self.find_source_record(resource);
        let record = match (is_from_tenant_token, record.and_then(|record| *record.is_from_tenant_token)) {
            (Some(true), Some(false)) => return Err(Refusal::SourceOwned(resource.clone())),
            (Some(false), Some(true)) => None,
            _ => record,
        };
        if let Some(SourceRecord { value: actual, deletion_time_ms, .. }) = record.filter(|it| value <= it.value) {
            let is_deletion = matches!(written, Written::Deletion);
            if value < actual || !is_deletion && (base.is_some() || deletion_time_ms.is_some()) {
                return Err(Refusal::StaleSourceRevision { resource: resource.clone(), value, actual });
            }
            if !is_deletion && !self.is_current_content(resource, written) {
                return Err(Refusal::SourceRevisionConflict { resource: resource.clone(), value });
            }
        }
        // A patch that skipped a value would make the skipped write stale, although its edit is missing.
        let actual = record.filter(|record| record.deletion_time_ms.is_none()).map(|record| record.value);
        match base.filter(|&base| actual != Some(base)) {
            Some(base) => Err(Refusal::SourceBaseMismatch { resource: resource.clone(), base, actual }),
            None => Ok(()),
        }
    }

    /// Returns whether `written` leaves the resource as it is, or will be refused for another reason.
    fn is_current_content(&self, resource: &Resource, written: Written<'_>) -> bool {
        let (Resource::Policy(id) | Resource::Set(id) | Resource::Vm(id)) = resource;
        let has_spec = |spec: &VmSpec| self.get_vm(id.as_str()).is_some_and(|vm| vm.spec == *spec);
        match written {
            Written::Rules(rules) => self.has_content(id, rules),
            Written::Addresses(addresses) => self.has_content(id, addresses),
            Written::Spec(spec) => has_spec(spec),
            Written::VmFields(edit) => self.resolve_edit(id, edit.clone()).map_or(true, |spec| has_spec(&spec)),
            Written::Upload(upload) => {
                let upload = self.uploads.get(&upload).filter(|upload| self.get_version(&upload.id) == upload.base);
                upload.is_none_or(|upload| match &upload.delta {
                    Delta::Rules(delta) => delta.count_edits() == 0,
                    Delta::Addresses(delta) => delta.count_edits() == 0,
                })
            }
            Written::Announcement => true,
            Written::Edit | Written::Deletion => false,
        }
    }

    /// Bounds the memory of a tenant's deleted ids. It refuses no write or deletion of an existing resource.
    fn check_deletion_quota(&self, resource: &Resource, author: Option<&Author>) -> Result<(), Refusal> {
        let is_new = || !self.sources.records.contains_key(resource) && !self.has_resource(resource);
        let owner = resource.get_owner().filter(|_| is_tenant(author) && is_new());
        let Some(tenant) = owner.and_then(|owner| owner.parse::<Id>().ok()) else { return Ok(()) };
        let count = self.sources.deletion_counts.get(tenant.as_str()).map_or(1, |count| count + 1);
        match self.get_quota(tenant.as_str()).max_policies.max(super::Quota::default().max_policies) {
            limit if count > limit => Err(Refusal::QuotaExceeded {
                tenant,
                resource: "recently deleted ids with a source_revision",
                count,
                limit,
            }),
            _ => Ok(()),
        }
    }

    /// Returns whether `write` deletes, with a source revision, what no host uses any more.
    fn is_finished_deletion(&self, write: &TransactionWrite, revisions: &BTreeMap<Resource, SourceRevision>) -> bool {
        matches!(&self.list_written_resources(&write.command)[..], [(resource, Written::Deletion)]
            if revisions.contains_key(resource) && !self.has_resource(resource))
            && write.expected_version.is_none_or(|version| version == Revision::ZERO)
            && self.find_blocked_deletion(&write.command).is_none()
            && self.find_pending_deletion(&write.command).is_none()
    }

    fn list_written_resources<'a>(&self, command: &'a Command) -> Vec<(Resource, Written<'a>)> {
        let list_vm = |id: &Id, written| vec![(Resource::Vm(id.clone()), written)];
        let list_policies = |policies: &'a [(Id, RuleSet)]| {
            policies.iter().map(|(id, rules)| (Resource::Policy(id.clone()), Written::Rules(rules)))
        };
        let written = match command {
            // The command refuses another tenant's VM as missing.
            Command::EditVm { id, tenant: Some(tenant), .. } | Command::SetVmPolicies { id, tenant, .. }
                if self.get_vm(id.as_str()).is_none_or(|vm| vm.spec.tenant != *tenant) =>
            {
                return Vec::new();
            }
            Command::EditVm { id, edit, .. } => return list_vm(id, Written::VmFields(edit)),
            Command::EditNics { id, edit } if edit.nic.is_none() && edit.removed.is_empty() => {
                return list_vm(id, Written::VmFields(&edit.fields));
            }
            Command::EditNics { id, .. } | Command::SetVmPolicies { id, .. } => return list_vm(id, Written::Edit),
            Command::PutVm { id, spec } => return list_vm(id, Written::Spec(spec)),
            Command::DeleteVm { id } => return list_vm(id, Written::Deletion),
            Command::BulkLoad { policies, vms } => {
                let vms = vms.iter().map(|vm| (Resource::Vm(vm.id.clone()), Written::Spec(&vm.spec)));
                return list_policies(policies).chain(vms).collect();
            }
            Command::EditBulk(bulk) => {
                let sets =
                    bulk.address_sets.iter().map(|(id, set)| (Resource::Set(id.clone()), Written::Addresses(set)));
                let vms = bulk.vms.iter().map(|(id, edit, _)| (Resource::Vm(id.clone()), Written::VmFields(edit)));
                return sets.chain(list_policies(&bulk.policies)).chain(vms).collect();
            }
            Command::Transact(writes) => {
                return writes.iter().flat_map(|write| self.list_written_resources(&write.command)).collect();
            }
            Command::PutPolicy { rules, .. } => Written::Rules(rules),
            Command::PutAddressSet { addresses, .. } => Written::Addresses(addresses),
            Command::DeletePolicy { .. } | Command::DeleteAddressSet { .. } => Written::Deletion,
            Command::BeginUpload { .. } => Written::Announcement,
            Command::CommitUpload { upload, .. } => Written::Upload(*upload),
            _ => Written::Edit,
        };
        Vec::from_iter(command.get_dependency_id().and_then(Resource::from_dependency).map(|id| (id, written)))
    }

    /// Stores `updates` if `result`, that of their request, is an acceptance. Returns the request's final result.
    pub(super) fn store_source_revisions(
        &mut self,
        SourceUpdates { values, is_from_tenant_token }: SourceUpdates,
        result: Result<Outcome, Refusal>,
    ) -> Result<Outcome, Refusal> {
        let mut outcome = match (result, &values[..]) {
            // The deletion may have overtaken the creation.
            (
                Err(Refusal::PolicyNotFound(_) | Refusal::AddressSetNotFound(_) | Refusal::VmNotFound(_)),
                [(_, _, true)],
            ) => self.accept()?,
            (result, _) => result?,
        };
        let now_ms = self.read_request_clock();
        for (resource, value, is_deletion) in values {
            let is_stored = self.find_source_record(&resource).is_some_and(|old| {
                (old.value, old.deletion_time_ms.is_some()) == (value, is_deletion)
                    && old.is_from_tenant_token.is_none_or(|rank| Some(rank) == is_from_tenant_token)
            });
            let is_first_change = outcome.revision != self.revision;
            if is_stored && is_first_change {
                continue;
            }
            // The new value alone is a write for the audit trail. It is enforced when the content is.
            if is_first_change {
                self.effects.prerequisites.push(std::mem::replace(&mut outcome.revision, self.tables.revision));
                if self.effects.batch_start.is_none() {
                    self.record_change();
                }
            }
            let is_level_5 = self.feature_level >= LEVEL_5;
            if is_first_change && matches!(resource, Resource::Vm(_)) || is_level_5 && !is_stored {
                self.add_audited_resource(&resource);
            }
            let record = SourceRecord {
                value,
                revision: outcome.revision,
                deletion_time_ms: is_deletion.then_some(now_ms),
                is_from_tenant_token: Extension(is_from_tenant_token),
            };
            self.tables.sources.insert_record(resource, record);
        }
        Ok(outcome)
    }

    /// Names `resource` in the entry's audit record, even if its content is unchanged.
    fn add_audited_resource(&mut self, resource: &Resource) {
        match resource {
            Resource::Policy(id) => self.effects.renumbered.push(DependencyId::Policy(id.clone())),
            Resource::Set(id) => self.effects.renumbered.push(DependencyId::Set(id.clone())),
            Resource::Vm(id) => {
                let unwritten_vm = self.tables.vms.get(id).filter(|vm| vm.modified != self.tables.revision);
                self.effects.tenant_vms.extend(unwritten_vm.map(|vm| (vm.spec.tenant.clone(), id.clone())));
            }
        }
    }
}
