//! The replicated state. Store nodes and relays apply the same entries to it, with the same results.

#![forbid(unsafe_code)]

mod access;
mod address_sets;
mod answers;
mod attachments;
mod audit;
mod batches;
mod bulk_loads;
mod changes;
pub mod command;
mod conditions;
mod content;
mod continuity;
mod evicted_keys;
mod fleet_policies;
mod groups;
mod history;
mod host_levels;
mod host_set;
mod host_sizes;
mod indexes;
mod key_digests;
mod key_map;
mod nic_edits;
mod nic_policies;
mod observed_vms;
mod owner_index;
mod parallel;
mod placement;
mod placement_outcomes;
mod policies;
mod preparations;
mod quotas;
pub mod reconciliation;
mod records;
mod references;
mod refusal_code;
mod refusal_reason;
mod refusals;
pub mod released;
mod request_clock;
mod requests;
mod restore;
mod restore_review;
mod revocations;
mod rollbacks;
mod rule_writes;
mod sessions;
mod skipped_revisions;
mod snapshot;
mod source_revisions;
mod term_strides;
mod transactions;
mod uploads;
mod validation;
mod versions;
mod vm_edits;
mod vm_writes;
mod vms;
mod zone_backlog;
mod zones;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochwall_address_set::AddressSet;
use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, Reference, RuleSet};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

pub use self::access::{NodeCertificate, QuotaEdit};
pub use self::answers::VmAnswers;
pub use self::audit::{AuditLog, AuditNote, AuditRecord, AuditScope, AuditSequence};
pub use self::batches::{BatchItem, ItemResults};
pub use self::content::{Collection, Table};
pub use self::fleet_policies::{FleetRollout, FleetWrite, PendingRevert, RevertProgress};
pub use self::host_set::HostSet;
pub use self::key_digests::compute_key_digest;
pub use self::nic_edits::{NicAnswers, NicEdit};
pub use self::nic_policies::PolicyLists;
pub use self::parallel::process_in_chunks;
pub use self::placement::PlacementWrite;
pub use self::placement_outcomes::{PlacementOutcome, PlacementOutcomes, PlacementRecord};
pub use self::preparations::{Dependent, Preparation};
pub use self::records::*;
pub use self::references::VersionCache;
use self::requests::AcceptedRequest;
pub use self::restore::{Restore, RestoreSource};
use self::snapshot::Record;
pub use self::snapshot::SnapshotError;
pub use self::source_revisions::{Resource, SOURCE_RETENTION_MS, SourceRevision, SourceWrites};
pub use self::transactions::TransactionWrite;
pub use self::uploads::{AddressSetWrite, PolicyWrite, Upload, UploadChunk, UploadId, UploadPlan, Uploadable, Write};
pub use self::validation::may_reference;
pub use self::versions::{HISTORY_LIMIT, Policy, PolicyEdit, PolicyVersion, Version, Versioned};
pub use self::vm_edits::{BulkEdit, VmEdit};
pub use self::zone_backlog::ZoneBacklog;
pub use self::zones::ZoneCommand;
use epochwall_lease::LeaseTable;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::{FEATURE_LEVEL, FeatureLevel, LEVEL_3};
use epochwall_protocol::lineage::{Continuity, Lineage};
use epochwall_protocol::messages::{FleetPolicies, Member};
use epochwall_protocol::{HistoryId, HostIndex, Revision, Term};

use crate::command::{Command, Outcome, Refusal, Request};

/// Freeing rules of this size takes over 10 µs.
const GARBAGE_THRESHOLD_BYTES: usize = 256 << 10;

/// Everything that a snapshot holds. Cloning takes constant time, so long reads work on a clone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tables {
    /// The highest level of any entry so far, which selects the rules for the next. It is the first field in every release.
    pub feature_level: FeatureLevel,
    pub history: HistoryId,
    pub revision: Revision,
    pub lineage: Lineage,
    pub leases: LeaseTable,
    #[serde(skip)]
    pub policies: Table<RuleSet>,
    #[serde(skip)]
    pub address_sets: Table<AddressSet>,
    /// The operator's address sets that tenants may read and name.
    #[serde(skip)]
    pub shared_sets: OrdSet<Id>,
    #[serde(skip)]
    sources: source_revisions::SourceTable,
    pub fleet: FleetPolicies,
    #[serde(skip)]
    pub fleet_rollout: FleetRollout,
    /// Every change through this revision was acknowledged longer ago than revocation records are kept.
    expired_revision: Extension<Revision, { tags::EXPIRED_REVISION }>,
    /// The policies whose groups are tracked, each with the revision since which they are.
    tracked_groups: OrdMap<Id, Revision>,
    /// Lacks the tracked groups that have had no member.
    #[serde(skip)]
    groups: OrdMap<groups::GroupKey, groups::Group>,
    /// Includes deleted VMs that still have grants.
    #[serde(skip)]
    pub vms: OrdMap<Id, Arc<Vm>>,
    pub hosts: Vector<Arc<Host>>,
    pub cordoned_hosts: OrdSet<HostIndex>,
    pub unacknowledged: OrdMap<Revision, Arc<Change>>,
    /// By zone. `None` unless one is isolated or rejoining.
    zone_backlogs: Extension<OrdMap<String, ZoneBacklog>, { tags::ZONE_BACKLOGS }>,
    /// The witness sets of log format 1, each with the revision that installed it. [`Self::leases`] inherits them.
    released_witness_sets: Vec<(Revision, Vec<Member>)>,
    /// Keyed by the SHA-256 digest of the token's secret.
    pub tokens: OrdMap<[u8; 32], Token>,
    /// The tokens of a restore's source that no operator has reviewed, with the same keys.
    #[serde(skip)]
    pub suspended_tokens: OrdMap<[u8; 32], Token>,
    pub revoked_serials: OrdSet<String>,
    /// The certificate that each node last reported, keyed by `ROLE/ID`.
    pub certificates: OrdMap<String, NodeCertificate>,
    pub quotas: OrdMap<Id, Quota>,
    pub audit: AuditLog,
    pub restore: Option<Restore>,
    required_level: Extension<FeatureLevel, { tags::REQUIRED_LEVEL }>,
    #[serde(skip)]
    restore_review: Option<restore_review::RestoreReview>,
    /// What `restore` and the restores before it started from, oldest first. Empty after a restore by release 0.2.
    #[serde(skip)]
    pub restore_sources: Vector<RestoreSource>,
    #[serde(skip)]
    pub(crate) answers: answers::Answers,
    #[serde(skip)]
    pub placement_outcomes: PlacementOutcomes,
    /// Large writes that have not taken effect.
    #[serde(skip)]
    pub uploads: OrdMap<UploadId, Arc<Upload>>,
    /// Oldest first.
    #[serde(skip)]
    recent_requests: Vector<requests::AcceptedRequest>,
    #[serde(skip)]
    retained_requests: requests::RetainedRequests,
    /// This field and the next four stay empty below [`LEVEL_3`].
    #[serde(skip)]
    pub refused_requests: refusals::RefusedRequests,
    #[serde(skip)]
    evicted_keys: evicted_keys::EvictedKeys,
    #[serde(skip)]
    request_clock: Option<request_clock::RequestClock>,
    /// The revision of the last [`Command::BeginMembershipChange`].
    #[serde(skip)]
    pub last_membership_request: Option<Revision>,
    /// Whether a dedicated witness set has been in use at feature level 3.
    #[serde(skip)]
    pub had_dedicated_set: bool,
    /// The revision at which each listed host joined or rejoined, until a majority of the hosts that were listed before it has
    /// received a later entry. Only a leader of release 0.3 reads it, so only feature level 3 adds to it.
    #[serde(skip)]
    pub recent_joins: OrdMap<HostIndex, Revision>,
    /// The revision at which each VM that has had another tenant got its current one.
    #[serde(skip)]
    pub tenant_changes: OrdMap<Id, Revision>,
    /// For each VM whose specification has changed at level 3: its version before the first such change.
    #[serde(skip)]
    pub first_spec_versions: OrdMap<Id, Revision>,
    /// The revisions that the recoveries of this history may have lost, oldest first. Empty below feature level 3.
    #[serde(skip)]
    skipped_revisions: Vector<Range<Revision>>,
    /// The same for the histories before a restore, whose versions the policies and address sets keep.
    #[serde(skip)]
    inherited_skipped_revisions: Vector<Range<Revision>>,
    /// Set from a recovery until its verification or its first write, if revisions are unique.
    #[serde(skip)]
    skip_start: Option<skipped_revisions::SkipStart>,
    #[serde(skip)]
    strides: term_strides::TermStrides,
    /// The versions that each token's last rollbacks wrote, newest first.
    #[serde(skip)]
    last_rollbacks: OrdMap<DependencyId, OrdMap<Id, Vec<Revision>>>,
    /// The revision at which an upgraded cluster began to record them.
    #[serde(skip)]
    rollback_tracking_start: Option<Revision>,
}

impl Tables {
    pub fn new(history: HistoryId, lease: Duration) -> Self {
        Self {
            feature_level: FEATURE_LEVEL,
            history,
            revision: Revision::ZERO,
            lineage: Lineage::new(Continuity::Verified),
            leases: LeaseTable::new(history, lease),
            policies: OrdMap::new(),
            address_sets: OrdMap::new(),
            shared_sets: OrdSet::new(),
            sources: Default::default(),
            fleet: FleetPolicies::default(),
            fleet_rollout: FleetRollout::default(),
            expired_revision: Extension::NONE,
            tracked_groups: OrdMap::new(),
            groups: OrdMap::new(),
            vms: OrdMap::new(),
            hosts: Vector::new(),
            cordoned_hosts: OrdSet::new(),
            unacknowledged: OrdMap::new(),
            zone_backlogs: Extension::NONE,
            released_witness_sets: Vec::new(),
            tokens: OrdMap::new(),
            suspended_tokens: OrdMap::new(),
            revoked_serials: OrdSet::new(),
            certificates: OrdMap::new(),
            quotas: OrdMap::new(),
            audit: AuditLog::default(),
            restore: None,
            required_level: Extension::NONE,
            restore_review: None,
            restore_sources: Vector::new(),
            answers: Default::default(),
            placement_outcomes: Default::default(),
            uploads: OrdMap::new(),
            recent_requests: Vector::new(),
            retained_requests: Default::default(),
            refused_requests: OrdMap::new(),
            evicted_keys: Vector::new(),
            request_clock: None,
            last_membership_request: None,
            had_dedicated_set: false,
            recent_joins: OrdMap::new(),
            tenant_changes: OrdMap::new(),
            first_spec_versions: OrdMap::new(),
            skipped_revisions: Vector::new(),
            inherited_skipped_revisions: Vector::new(),
            skip_start: None,
            strides: Default::default(),
            last_rollbacks: OrdMap::new(),
            rollback_tracking_start: None,
        }
    }

    /// Returns the VM unless it is deleted.
    pub fn get_vm(&self, id: &str) -> Option<&Arc<Vm>> {
        self.vms.get(id).filter(|vm| !vm.is_deleted)
    }

    pub fn get_host(&self, host: HostIndex) -> &Host {
        &self.hosts[host as usize]
    }

    /// Returns 0 for a policy that does not exist.
    pub fn get_policy_version(&self, id: &Id) -> Revision {
        self.policies.get(id).map_or(Revision::ZERO, |policy| policy.get_version())
    }

    pub fn get_quota(&self, tenant: &str) -> Quota {
        self.quotas.get(tenant).copied().unwrap_or_default()
    }
}

pub type Garbage = Vec<Arc<dyn Debug + Send + Sync>>;

/// What one entry changed.
#[derive(Clone, Debug, Default)]
pub struct Effects {
    /// The dependencies that have a new version, or that were deleted.
    pub changed: Vec<DependencyId>,
    /// Each policy whose set of references has changed, with the new ones among them.
    pub added_references: BTreeMap<Id, Vec<Reference>>,
    /// Set if the fleet's list has changed.
    pub added_fleet_policies: Option<Vec<Id>>,
    /// Each changed VM with each host that held a grant on it before or after the entry.
    pub vms: Vec<(HostIndex, Id)>,
    /// Each changed VM that had a grant, as it was before the entry.
    pub previous_vms: BTreeMap<Id, Arc<Vm>>,
    /// The number of writes to the VM table, which include VMs that no host holds.
    pub vm_write_count: usize,
    /// Hosts whose session opened or ended.
    pub sessions: Vec<HostIndex>,
    /// Set if the entry must be acknowledged.
    pub change: Option<Arc<Change>>,
    /// Large values that the entry removed from the state. The caller drops them outside its lock.
    pub garbage: Garbage,
    /// Every live session must confirm the witness sets, because they have changed or a certificate was revoked.
    pub has_new_witnesses: bool,
    /// The entry is sent to every live session, and awaits none.
    pub is_notice: bool,
    /// These hosts get the entry although it changes nothing for them, so that they can prove its loss.
    pub notified_hosts: Vec<HostIndex>,
    pub has_new_secret: bool,
    pub has_new_era: bool,
    /// A zone is now isolated, or its backlog has ended.
    pub has_zone_transition: bool,
    /// The hosts of the zone that is now isolated. Its backlog stands for them in every earlier change.
    pub isolated_hosts: Vec<HostIndex>,
    pub preparation: Option<Preparation>,
    /// The revision that prepared the content which this entry put in force.
    pub prepared_at: Option<Revision>,
    /// Empty unless the entry is a batch.
    pub item_results: ItemResults,
    is_transaction: bool,
    /// The revision of a batch's first item.
    batch_start: Option<Revision>,
    detachments: Vec<Detachment>,
    /// Each written VM, after each tenant that it had before or after the entry.
    tenant_vms: Vec<(Id, Id)>,
    /// The policies and address sets that have a new source revision.
    renumbered: Vec<DependencyId>,
    /// Earlier changes that the entry repeats or relies on. They may be acknowledged.
    prerequisites: Vec<Revision>,
    /// See [`Change::host_prerequisites`].
    host_prerequisites: Vec<(Revision, HostIndex)>,
    member_changes: groups::MemberChanges,
    group_edits: groups::GroupEdits,
}

impl Effects {
    fn discard(&mut self, size_bytes: usize, value: impl Debug + Send + Sync + 'static) {
        if size_bytes >= GARBAGE_THRESHOLD_BYTES {
            self.garbage.push(Arc::new(value));
        }
    }
}

/// The tables, and the indexes that are derived from them.
#[derive(Clone, Debug)]
pub struct State {
    tables: Tables,
    indexes: indexes::Indexes,
    /// The key in [`Tables::tokens`] or [`Tables::suspended_tokens`] of each token id.
    token_digests: OrdMap<Id, [u8; 32]>,
    /// Accumulates while an entry is applied.
    effects: Effects,
}

impl std::ops::Deref for State {
    type Target = Tables;

    fn deref(&self) -> &Tables {
        &self.tables
    }
}

impl From<Tables> for State {
    fn from(tables: Tables) -> Self {
        let tokens = tables.tokens.iter().chain(&tables.suspended_tokens);
        let token_digests = tokens.map(|(&digest, token)| (token.id.clone(), digest)).collect();
        Self { indexes: indexes::Indexes::build(&tables), token_digests, tables, effects: Effects::default() }
    }
}

impl State {
    /// Applies the next entry, which was appended in `term`. Raft's own entries have no `request`.
    pub fn apply(&mut self, term: Term, request: Option<Request>) -> (Result<Outcome, Refusal>, Effects) {
        let is_new_era = self.tables.lineage.record_term(term, self.tables.revision);
        if is_new_era {
            self.record_skip_start();
        }
        self.advance_revision(term);
        if is_new_era {
            self.start_era();
        }
        self.free_uploads_of_other_terms(term);
        if let Some(request) = &request {
            self.raise_feature_level(request.feature_level);
        }
        self.record_last_term(term);
        self.tables.start_records();
        let result = request.map_or(Err(Refusal::Void), |request| self.apply_once(term, request));
        if self.feature_level >= LEVEL_3 && self.effects.change.is_none() {
            self.record_activations();
        }
        (result, std::mem::take(&mut self.effects))
    }

    fn execute(&mut self, term: Term, mut request: Request) -> Result<Outcome, Refusal> {
        let level = *request.required_level;
        if let Some(level) = level {
            self.check_fleet_level(level)?;
        }
        let source_updates = self.check_source_revisions(&mut request)?;
        let result = self.execute_command(term, request);
        let outcome = self.store_source_revisions(source_updates, result)?;
        level.into_iter().for_each(|level| self.raise_required_level(level));
        Ok(outcome)
    }

    /// Each command validates before it mutates, so that a refusal changes nothing.
    fn execute_command(&mut self, term: Term, request: Request) -> Result<Outcome, Refusal> {
        if self.repeat_blocked_deletion(&request.command) {
            return self.accept();
        }
        // "Not found" would say that no host forwards under the subject any more.
        if self.feature_level >= LEVEL_3
            && let Some(revision) = self.find_pending_deletion(&request.command)
        {
            return Ok(Outcome { revision, epoch: None });
        }
        self.check_conditions(&request)?;
        let author = request.author.as_ref();
        if let Some(id) = request.command.get_dependency_id() {
            self.check_author(&id, author)?;
            // "Not found" also tells the caller that it is gone.
            if matches!(request.command, Command::DeletePolicy { .. } | Command::DeleteAddressSet { .. })
                && self.get_version(&id) == Revision::ZERO
            {
                self.record_answers([answers::Subject::Dependency(id)]);
            }
        }
        let subjects = self.list_subjects(&request.command);
        let placed_vm = request.command.find_placed_vm();
        let written_id = request.command.get_dependency_id();
        let outcome = match request.command {
            Command::PutPolicy { id, rules } => self.put_policy(id, rules, author),
            Command::PatchPolicy { id, patch } => self.patch_policy(id, &patch, author),
            Command::RollbackPolicy { id, version } => self.roll_back_policy(id, version, author),
            Command::DeletePolicy { id } => self.delete_policy(id, author),
            Command::PutAddressSet { id, addresses } => self.put_address_set(id, addresses, author),
            Command::PatchAddressSet { id, patch } => self.patch_address_set(id, &patch, author),
            Command::DeleteAddressSet { id } => self.delete_address_set(id, author),
            Command::SetFleetPolicies { policies } => {
                self.write_fleet_policies(FleetWrite { policies, ..FleetWrite::default() }, false, author)
            }
            Command::WriteFleetPolicies(write) => {
                self.write_fleet_policies(*write, request.expected_version.is_some(), author)
            }
            Command::ConfirmFleetPolicies { version } => self.confirm_fleet_policies(version),
            Command::RevertFleetPolicies { version } => self.revert_fleet_policies(version),
            Command::PutVm { id, spec } => self.put_vm(id, spec),
            Command::SetVmPolicies { id, tenant, policies } => self.set_vm_policies(id, tenant, policies),
            Command::DeleteVm { id } => self.delete_vm(id),
            Command::PlaceVm { id, host, expected_epoch } => self.place_vm_unless_migrating(id, &host, expected_epoch),
            Command::UnplaceVm { id, expected_epoch } => {
                self.record_missing_placement(&id);
                self.unplace_vm(id, expected_epoch)
            }
            Command::ReconcileVm { id, write } => self.reconcile_vm(id, write),
            Command::PrepareMigration { id, target } => self.prepare_migration(id, &target),
            Command::PrepareMigrationAtEpoch { id, target, expected_epoch } => {
                self.prepare_migration_at_epoch(id, &target, expected_epoch)
            }
            Command::FinishMigration { id, epoch, decision } => self.finish_migration(id, epoch, decision),
            Command::CutOverAtVersion { id, epoch, version } => self.cut_over_at_version(id, epoch, version),
            Command::RestageMigration { id, target, expected_epoch } => {
                self.restage_migration(id, &target, expected_epoch)
            }
            Command::RevertMigration { id, epoch } => self.revert_migration(id, epoch),
            Command::RecoverSource { id, epoch } => self.recover_source(id, epoch),
            Command::BulkLoad { policies, vms } => self.load_bulk(Vec::new(), policies, vms, author),
            Command::EditVm { id, edit, tenant } => self.edit_vm(id, *edit, tenant),
            Command::EditNics { id, edit } => self.edit_nics(id, *edit),
            Command::Transact(writes) => self.apply_transaction(writes, author),
            Command::EditBulk(bulk) => self.edit_bulk(bulk, author),
            Command::CommitUpload { id, base, upload, digest } => self.commit_upload(id, base, upload, digest, author),
            Command::Lease(command) => self.apply_lease_command(&command),
            Command::RevokeCertificate { serial } => self.revoke_certificate(serial),
            Command::WriteVms(items) => return self.apply_batch(term, items),
            // The remaining commands change no rule and revoke no grant, so they need no acknowledgement.
            Command::BeginUpload { id, base, item_count } => {
                return self.begin_upload(term, id, base, item_count, author);
            }
            Command::ExtendUpload { upload, chunk } => return self.extend_upload(upload, chunk),
            Command::RecordHostLevels(levels) => return self.record_host_levels(&levels),
            Command::RecordHostDescriptions(descriptions) => return self.record_host_descriptions(descriptions),
            Command::Zone { zone, command } => return self.apply_zone_command(zone, command),
            Command::RecordRevertProgress(progress) => return self.record_revert_progress(progress),
            Command::RaiseFeatureLevel => return self.accept(),
            Command::Refuse(code) => return Err(Refusal::Recorded(code)),
            Command::BeginMembershipChange => {
                self.tables.last_membership_request = Some(self.revision);
                return self.accept();
            }
            Command::EditQuota { tenant, edit } => {
                let quota = edit.apply_to(self.get_quota(tenant.as_str()));
                return self.set_quota(tenant, Some(quota));
            }
            Command::RecordReplacement { id } => {
                self.record_answers([answers::Subject::Dependency(id)]);
                return self.accept();
            }
            Command::FinishReconciliation => return self.finish_reconciliation(),
            Command::FreeUpload { upload } => return self.free_upload(upload),
            Command::OpenSession { host, request } => return self.open_session(host, request),
            Command::RemoveHost { id, silent_session } => return self.remove_host(id, silent_session),
            Command::EndSession { host, session } => return self.end_sessions(&[(host, session)]),
            Command::ExpireSessions { term: measured, .. } if measured != term => return Err(Refusal::Void),
            Command::ExpireSessions { sessions, .. } => return self.end_sessions(&sessions),
            Command::RecordPlacements(outcomes) => return self.record_placements(&outcomes),
            Command::RecordRelease { id, epoch } => return self.record_release(id, epoch),
            Command::RetireGrant { vm, epoch, handoff } => return self.retire_grant(vm, epoch, handoff),
            Command::Acknowledge { through, except } => return self.acknowledge_changes(through, &except),
            Command::ExpireRevocations { through } => return self.expire_revocations(through),
            Command::VerifyHistory { era } => return self.verify_history(era),
            Command::RestartHistory { history } => return self.restart_history(term, history),
            Command::SkipRevisions { era, unix_time_us } => return self.skip_revisions(era, unix_time_us),
            Command::ConfirmStrides => return self.confirm_strides(),
            Command::SkipRevisionsAfter { era, unix_time_us, committed_revision } => {
                return self.skip_unproven_revisions(era, unix_time_us, committed_revision);
            }
            Command::RepeatStaging { id, target, epoch } => {
                return self.find_open_staging(&id, &target, epoch).ok_or(Refusal::NotStaged { vm: id, epoch });
            }
            Command::InformHosts => return self.inform_hosts(),
            Command::RecordInformedHosts { through } => return self.record_informed_hosts(through),
            Command::StopHistory { proof } => return self.stop_history(proof),
            Command::PrepareUpload { upload } => return self.prepare_upload(upload),
            Command::PrepareAttachment { dependent, dependencies } => {
                return self.prepare_attachment(&dependent, dependencies);
            }
            Command::InstallReleasedWitnesses { members } => return self.install_released_witnesses(members),
            Command::RetireReleasedWitnesses { generation } => return self.retire_released_witnesses(generation),
            Command::CreateToken { digest, token } => return self.create_token(digest, token),
            Command::RevokeToken { id } => return self.revoke_token(id),
            Command::ApproveToken { id } => return self.approve_token(id),
            Command::ApproveSuspendedTokens => return self.approve_suspended_tokens(),
            Command::RevokeSuspendedTokens => return self.revoke_suspended_tokens(),
            Command::AcceptLostChanges => return self.accept_lost_changes(),
            Command::ReopenRestoreReview { history } => return self.reopen_restore_review(history),
            Command::ReleaseSessions => return self.release_sessions(),
            Command::RecordCertificate { node, certificate } => return self.record_certificate(node, certificate),
            Command::SetCordon { host, is_cordoned } => return self.set_cordon(host, is_cordoned),
            Command::SetQuota { tenant, quota } => return self.set_quota(tenant, quota),
        }?;
        let outcome = match (&written_id, *request.is_shared) {
            (Some(DependencyId::Set(id)), Some(is_shared)) => self.share_address_set(id, is_shared, outcome),
            _ => outcome,
        };
        self.record_answers(subjects);
        self.track_placement(placed_vm, outcome);
        if let Some(id) = written_id {
            self.track_rollback(id, author.filter(|_| *request.is_rollback == Some(true)).map(|author| &author.name));
        }
        self.count_member_changes();
        if self.effects.batch_start.is_none() {
            self.update_groups();
            self.record_change();
        }
        Ok(outcome)
    }

    /// Returns the outcome of a request that took effect in the current entry.
    fn accept(&self) -> Result<Outcome, Refusal> {
        Ok(Outcome { revision: self.revision, epoch: None })
    }
}
