//! Compares restored tables with the hosts' inventories. The result is a proposal for an operator, and changes nothing.
//!
//! A difference has no obstacle only if a host shows a write that the backup lacks, and nothing can have replaced that
//! write. Any other difference is listed with an obstacle, unless a request has decided it since the restore.

mod nics;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{HistoryInventory, InventoryVm, LeaseAges, VmSpec};
use epochwall_protocol::timing::STORE_LINK_TIMEOUT;
use epochwall_protocol::{HistoryId, HostIndex, Revision};
use smallvec::SmallVec;

use self::nics::NicMerge;
use crate::vm_edits::copy_fields;
use crate::{Restore, RestoreSource, Tables, Vm, VmAnswers, VmEdit};

/// How a VM differed from the backup when the old history ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    pub vm: Id,
    pub kind: DifferenceKind,
    /// The host that claims the VM. `None` for a deleted VM, and for a created one that a request has unplaced since.
    pub host: Option<HostIndex>,
    /// Set unless the VM keeps its specification.
    pub spec: Option<VmSpec>,
    pub obstacle: Option<Obstacle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DifferenceKind {
    Created,
    Moved,
    /// Only the specification differs.
    Changed,
    Deleted,
}

/// Why a difference must not be applied as it is.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("host {0} claims it too; find out where it runs, and confirm it in a plan with `host` set to that")]
    RivalHost(Id),
    #[error(
        "it was migrating to or from this host; find out where it runs, and confirm it in a plan with `host` set to that"
    )]
    UnfinishedMigration,
    #[error("its policy {0} does not exist; apply that first")]
    MissingPolicy(Id),
    #[error("its host is cordoned; uncordon that first")]
    CordonedHost,
    #[error("no host reports it, but it may have been moving; use `vm place` if it exists, and otherwise `vm delete`")]
    Unclaimed,
    #[error(
        "other fields were written after the restore; set these with `vm update`, or PUT the whole VM, with `network` and \
         `policies` on each NIC"
    )]
    ChangedSinceRestore,
    #[error("the store was restored more than once, so this may be outdated; confirm it in a plan, or write the VM")]
    RepeatedRestore,
    #[error("the store's record may be newer than the host's; confirm it in a plan, or write the VM")]
    UnknownOrder,
    #[error(
        "an earlier reconciliation applied other values; find out which are right, set the fields with `vm update`, and \
         then the host with `vm place`"
    )]
    EarlierReconciliation,
    #[error(
        "its host may have missed later changes; check the VM, and confirm it in a plan, or write or delete the VM"
    )]
    OutdatedHost,
}

pub struct Comparison<'a> {
    pub tables: &'a Tables,
    pub restore: &'a Restore,
    pub inventories: &'a BTreeMap<HostIndex, Vec<HistoryInventory>>,
}

/// One host's inventory of one history, related to the log that was restored.
#[derive(Clone, Copy)]
struct HostReport<'a> {
    host: HostIndex,
    inventory: &'a HistoryInventory,
    /// `None` for a history that was started and replaced without becoming the source of a restore.
    source: Option<&'a RestoreSource>,
    /// The host has seen entries that the restored log lacks.
    has_lost_entries: bool,
    /// Each later entry of the host is lost. Earlier ones may be too, if the source had entries that never committed.
    shared_revision: Revision,
    /// The host's lost entries are known to follow every acknowledged entry of the source.
    is_ordered: bool,
}

impl HostReport<'_> {
    /// Returns whether the host's record of `version` is compared with the store's.
    fn may_be_lost(&self, version: Revision) -> bool {
        // Without a source, lower versions stem from the backup that started the history, which may be an older one.
        self.has_lost_entries && (self.source.is_some() || version > self.shared_revision)
    }

    fn check_order(&self, version: Revision) -> Option<Obstacle> {
        (!self.is_ordered || version <= self.shared_revision).then_some(Obstacle::UnknownOrder)
    }
}

type Claim<'a> = (&'a HostReport<'a>, &'a InventoryVm);

impl<'a> Comparison<'a> {
    /// Returns the differences in id order.
    pub fn list_differences(&self) -> Vec<Difference> {
        let histories = self.group_reports();
        let mut differences = BTreeMap::new();
        for (index, (&history, reports)) in histories.iter().enumerate() {
            let is_repeated = index + 1 < histories.len() || reports[0].source.is_none();
            let expired_hosts = list_expired_hosts(reports);
            let later_claims = self.index_lost_claims(histories.iter().skip(index + 1));
            for mut difference in self.compare_history(history, reports, &later_claims) {
                if is_repeated {
                    difference.obstacle = difference.obstacle.or(Some(Obstacle::RepeatedRestore));
                }
                if difference.host.is_some_and(|host| expired_hosts.contains(&host)) {
                    difference.obstacle.get_or_insert(Obstacle::OutdatedHost);
                }
                let is_unplaced = || self.tables.get_request_answers(&difference.vm).placement > self.find_end(history);
                if difference.kind == DifferenceKind::Created && is_unplaced() {
                    difference.host = None;
                }
                // A later history may lack a VM, or part of its record, only because its own backup did.
                let earlier: Option<Difference> = differences.remove(&difference.vm);
                let merged = earlier.map_or_else(|| difference.clone(), |earlier| earlier.merge(&difference));
                differences.insert(difference.vm, merged);
            }
        }
        differences.into_values().collect()
    }

    /// Lists the hosts that had no lease or no leader when an unchecked history ended. Changes may have been made without them.
    pub fn list_outdated_hosts(&self) -> BTreeSet<HostIndex> {
        let (mut outdated_hosts, mut earlier_hosts) = (BTreeSet::new(), BTreeSet::new());
        for reports in self.group_reports().split_off(&self.find_first_unchecked_history()).into_values() {
            outdated_hosts.extend(list_expired_hosts(&reports));
            let hosts = BTreeSet::from_iter(reports.iter().map(|report| report.host));
            // These had no session in this history.
            outdated_hosts.extend(earlier_hosts.difference(&hosts));
            earlier_hosts = hosts;
        }
        outdated_hosts
    }

    /// The last source stays unchecked, so that a repeated reconciliation names the same hosts.
    fn find_first_unchecked_history(&self) -> HistoryId {
        let last_source = self.find_last_served_source().map_or(0, |source| source.history);
        last_source.min(self.tables.answers.reconciled_history.unwrap_or(0))
    }

    /// Lists the hosts that have answered without an inventory of the last source in which a session can have opened.
    pub fn list_hosts_without_inventory(&self) -> Vec<HostIndex> {
        let source = self.find_last_served_source();
        let is_of_source =
            |inventory: &HistoryInventory| source.is_none_or(|source| inventory.position.history == source.history);
        let hosts = self.inventories.iter().filter(|(_, inventories)| !inventories.iter().any(is_of_source));
        hosts.map(|(&host, _)| host).collect()
    }

    fn find_last_served_source(&self) -> Option<&'a RestoreSource> {
        let reported_histories = self.group_reports();
        let had_sessions = |source: &&RestoreSource| {
            !source.is_unverified_restore() || reported_histories.contains_key(&source.history)
        };
        self.tables.restore_sources.iter().rfind(had_sessions)
    }

    /// Lists the policies and address sets that a host had in a version which is lost, and which nobody has replaced since.
    pub fn list_outdated_dependencies(&self) -> BTreeSet<&'a DependencyId> {
        let mut outdated = BTreeSet::new();
        for (history, reports) in self.group_reports() {
            let is_answered = |id| self.tables.answers.dependencies.get(id) > Some(&self.find_end(history));
            for report in reports {
                let is_lost = |id, version| {
                    report.may_be_lost(version) && (version > report.shared_revision || self.lacks_version(id, version))
                };
                let versions = report.inventory.versions.iter();
                let lost = versions.filter(|(id, version)| is_lost(id, *version) && !is_answered(id));
                outdated.extend(lost.map(|(id, _)| id).filter(|id| !matches!(id, DependencyId::Group { .. })));
            }
        }
        outdated
    }

    /// Like [`Self::list_outdated_dependencies`], for the list of fleet policies.
    pub fn are_fleet_policies_outdated(&self) -> bool {
        let is_lost = |report: &HostReport| {
            let version = report.inventory.fleet_version;
            report.may_be_lost(version) && version > report.shared_revision.min(self.tables.fleet.version)
        };
        self.group_reports().into_iter().any(|(history, reports)| {
            let end = self.find_end(history);
            reports.iter().any(|report| is_lost(report) && !self.tables.is_fleet_list_answered(report.inventory, end))
        })
    }

    /// Returns whether the retained versions of `id` show that it never had `version`.
    fn lacks_version(&self, id: &DependencyId, version: Revision) -> bool {
        let versions: SmallVec<[Revision; 4]> = match id {
            DependencyId::Policy(id) => {
                let history = self.tables.policies.get(id).into_iter().flat_map(|policy| &policy.history);
                history.map(|entry| entry.version).collect()
            }
            _ => {
                let addresses = self.tables.find_addresses(id);
                addresses.iter().flat_map(|addresses| &addresses.history).map(|entry| entry.version).collect()
            }
        };
        versions.first().is_some_and(|&oldest| oldest < version) && !versions.contains(&version)
    }

    fn find_source(&self, history: HistoryId) -> Option<&'a RestoreSource> {
        self.tables.restore_sources.iter().find(|source| source.history == history)
    }

    /// Returns the revision above which an answer is later than everything that the hosts held in `history`.
    fn find_end(&self, history: HistoryId) -> Revision {
        self.find_source(history).map_or(Revision(history), |source| source.revision)
    }

    fn group_reports(&self) -> BTreeMap<HistoryId, Vec<HostReport<'a>>> {
        let mut histories: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&host, inventories) in self.inventories {
            for inventory in inventories {
                let position = inventory.position;
                let source = self.find_source(position.history);
                let report = HostReport {
                    host,
                    inventory,
                    source,
                    has_lost_entries: source.is_none_or(|source| !source.contains_position(position)),
                    shared_revision: source
                        .map_or(Revision(position.history), |source| source.find_shared_revision(position)),
                    is_ordered: source.is_none_or(|source| source.precedes_position(position)),
                };
                histories.entry(position.history).or_default().push(report);
            }
        }
        histories
    }

    /// Maps each VM to the end of the first of `histories` that has a lost claim of it.
    fn index_lost_claims<'b>(
        &self,
        histories: impl Iterator<Item = (&'b HistoryId, &'b Vec<HostReport<'b>>)>,
    ) -> HashMap<&'b Id, Revision> {
        let mut history_ends = HashMap::new();
        for (&history, reports) in histories {
            let end = self.find_end(history);
            for report in reports {
                for claim in report.inventory.vms.iter().filter(|claim| is_lost_claim(report, claim)) {
                    history_ends.entry(&claim.id).or_insert(end);
                }
            }
        }
        history_ends
    }

    /// Returns the answers that outrank a history's claims of `id`. They include the writes of reconciliation only if one
    /// follows `later_end`, the end of a later history with a lost claim: that run has preferred the later claim.
    fn select_answers(&self, id: &Id, later_end: Option<Revision>) -> VmAnswers {
        let request_answers = self.tables.get_request_answers(id);
        let Some(later_end) = later_end else { return request_answers };
        let answers = self.tables.get_vm_answers(id);
        let list_revisions = |answers: &VmAnswers| answers.fields.into_iter().chain([answers.placement]);
        let is_superseded = (list_revisions(&answers).zip(list_revisions(&request_answers)))
            .any(|(last_write, last_request)| last_write > last_request.max(later_end));
        if is_superseded { answers } else { request_answers }
    }

    fn compare_history(
        &self,
        history: HistoryId,
        reports: &[HostReport],
        later_claims: &HashMap<&Id, Revision>,
    ) -> Vec<Difference> {
        let end = self.find_end(history);
        let mut claims: HashMap<&Id, SmallVec<[Claim; 1]>> = HashMap::with_capacity(self.tables.vms.len());
        for report in reports {
            report.inventory.vms.iter().for_each(|vm| claims.entry(&vm.id).or_default().push((report, vm)));
        }
        let is_deleted =
            |id: &Id| self.restore.deleted_vms.contains(id) || self.tables.get_vm_answers(id).deletion > end;
        let mut differences = Vec::new();
        for (id, vm) in &self.tables.vms {
            let claims = claims.remove(id).unwrap_or_default();
            if !vm.is_deleted && !is_deleted(id) {
                let answers = self.select_answers(id, later_claims.get(id).copied());
                differences.extend(self.compare_vm(id, vm, &answers, &claims, reports, end));
            }
        }
        for (id, mut claims) in claims.into_iter().filter(|(id, _)| !is_deleted(id)) {
            // A host that was cut off before the backup may still hold a VM that was deleted before it.
            claims.retain(|(report, claim)| is_lost_claim(report, claim));
            if let Some(((report, claim), obstacle)) = self.select_claim(&claims) {
                let mut spec = claim.spec.as_deref().cloned();
                spec.iter_mut().for_each(|spec| spec.identity.set_observed(false));
                let obstacle = obstacle.or(report.check_order(claim.epoch.to_revision()));
                let obstacle = obstacle.or(spec.is_none().then_some(Obstacle::UnknownOrder));
                differences.push(self.propose(id, DifferenceKind::Created, report.host, spec, obstacle));
            }
        }
        differences
    }

    /// `reports` is in host order.
    fn compare_vm(
        &self,
        id: &Id,
        vm: &Vm,
        answers: &VmAnswers,
        all_claims: &[Claim],
        reports: &[HostReport],
        end: Revision,
    ) -> Option<Difference> {
        let is_movable = self.tables.has_restored_placement(vm) && self.tables.get_vm_answers(id).placement <= end;
        // The source of a restored migration has no grant until its new session opens.
        let source = || vm.get_undecided_migration().map(|migration| migration.source);
        let restored_host = vm.get_placement().map(|grant| grant.host).or_else(source);
        let restored_report = restored_host
            .and_then(|host| reports.binary_search_by_key(&host, |report| report.host).ok())
            .map(|index| &reports[index]);
        let is_current =
            |(report, claim): &&Claim| report.may_be_lost(claim.epoch.to_revision()) || names_host(vm, report.host);
        let claims: SmallVec<[Claim; 1]> = all_claims.iter().filter(is_current).copied().collect();
        let change = self.compare_spec(id, vm, answers, all_claims, end);
        let Some(((report, claim), obstacle)) = self.select_claim(&claims) else {
            // Without a source, an older backup explains why another host held the VM.
            let has_left = restored_report
                .is_some_and(|report| report.has_lost_entries && (report.source.is_some() || all_claims.is_empty()));
            let obstacle = Some(Obstacle::Unclaimed);
            let deletion =
                Difference { vm: id.clone(), kind: DifferenceKind::Deleted, host: None, spec: None, obstacle };
            return if is_movable && has_left { Some(deletion) } else { change };
        };
        let is_moved = if restored_host == Some(report.host) {
            // The host has released the VM in a migration whose target has not reported.
            !claim.is_running && report.has_lost_entries && source().is_none()
                // The guest is of a later VM with this id. Only a placement tells its host to keep its connections.
                || claim.is_running && *claim.existence_revision > Some(end)
        } else {
            // A staged target alone says nothing if the source has not reported.
            claim.is_running || restored_host.is_none() || restored_report.is_some()
        };
        // Only the host that runs the VM can change it unconfirmed.
        let spec_obstacle = change.as_ref().and_then(|change| {
            change.obstacle.clone().or((change.host != Some(report.host)).then_some(Obstacle::UnknownOrder))
        });
        let is_placed_by_reconciliation = self.tables.get_vm_answers(id).placement > end && answers.placement <= end;
        if is_placed_by_reconciliation && claim.is_running && restored_host != Some(report.host) {
            let (spec, obstacle) = (change.and_then(|it| it.spec), Some(Obstacle::EarlierReconciliation));
            return Some(self.propose(id, DifferenceKind::Moved, report.host, spec, obstacle));
        }
        // The store refuses a plan that overrides an answer or an earlier plan, so no obstacle may advise that.
        let spec = change.as_ref().and_then(|change| change.spec.as_ref());
        let is_refused = spec.is_some_and(|spec| self.tables.overrides_answered_field(id, vm, spec));
        let obstacle =
            spec_obstacle.clone().filter(|it| is_refused || *it == Obstacle::EarlierReconciliation).or(obstacle);
        if is_movable && is_moved {
            let obstacle = obstacle
                .or(spec_obstacle)
                .or(report.check_order(claim.epoch.to_revision()).filter(|_| source().is_none()));
            let obstacle = obstacle.or((!report.is_ordered).then_some(Obstacle::UnknownOrder));
            return Some(self.propose(id, DifferenceKind::Moved, report.host, change.and_then(|it| it.spec), obstacle));
        }
        change.map(|change| Difference { obstacle: obstacle.or(spec_obstacle), ..change })
    }

    /// Compares the newest lost specification with the fields that `answers` has no write of since revision `end`.
    fn compare_spec(
        &self,
        id: &Id,
        vm: &Vm,
        answers: &VmAnswers,
        claims: &[Claim],
        end: Revision,
    ) -> Option<Difference> {
        let lost_claims = claims.iter().filter(|(report, claim)| has_lost_spec(report, claim));
        let (report, claim) =
            lost_claims.max_by_key(|(_, claim)| (claim.spec_version, claim.is_running, claim.epoch))?;
        let answered_fields = self.tables.list_answered_fields(answers, vm, end);
        let mut lost_spec = claim.spec.as_deref()?.clone();
        // A request that gave the VM another tenant has ended the former one's lists.
        let [is_tenant_answered, ..] = answered_fields;
        let reassignment = VmEdit { tenant: is_tenant_answered.then(|| vm.spec.tenant.clone()), ..VmEdit::default() };
        if let Some(remove_inherited_lists) = reassignment.plan_inherited_list_removal(&lost_spec) {
            remove_inherited_lists(&mut lost_spec);
        }
        let mut spec = copy_fields(lost_spec.clone(), &vm.spec, answered_fields);
        // Reconciliation never changes the mode.
        spec.identity.observation = vm.spec.identity.observation;
        if answers.has_nic_answer(end) {
            let get_nic_answers = |nic: &Id| self.tables.get_nic_answers(id, nic);
            let merge = NicMerge { current: &vm.spec, lost: &lost_spec, answers, get_nic_answers, end };
            spec.identity.additional_nics = merge.merge_nics(&spec.policies);
        }
        // A lost tenant or address may not suit the fields that were written without knowledge of it.
        let obstacle = answered_fields.contains(&true).then_some(Obstacle::ChangedSinceRestore);
        let is_reconciled =
            self.tables.list_answered_fields(&self.tables.get_vm_answers(id), vm, end) != answered_fields;
        let obstacle = is_reconciled.then_some(Obstacle::EarlierReconciliation).or(obstacle);
        let obstacle = obstacle.or(report.check_order(claim.spec_version));
        (spec != vm.spec).then(|| self.propose(id, DifferenceKind::Changed, report.host, Some(spec), obstacle))
    }

    /// Prefers a running VM, and then the newest epoch.
    fn select_claim<'b>(&self, claims: &[Claim<'b>]) -> Option<(Claim<'b>, Option<Obstacle>)> {
        let &(report, claim) = claims.iter().max_by_key(|(_, claim)| (claim.is_running, claim.epoch))?;
        let obstacle = match claims.iter().find(|(other, rival)| other.host != report.host && rival.is_running) {
            Some((other, _)) => Some(Obstacle::RivalHost(self.tables.get_host(other.host).id.clone())),
            None => (!claim.is_running).then_some(Obstacle::UnfinishedMigration),
        };
        Some(((report, claim), obstacle))
    }

    fn propose(
        &self,
        id: &Id,
        kind: DifferenceKind,
        host: HostIndex,
        spec: Option<VmSpec>,
        obstacle: Option<Obstacle>,
    ) -> Difference {
        let missing_policy =
            spec.iter().flat_map(VmSpec::list_policies).find(|id| !self.tables.policies.contains_key(*id));
        let is_cordoned = kind != DifferenceKind::Changed && self.tables.cordoned_hosts.contains(&host);
        let obstacle = obstacle
            .or(missing_policy.cloned().map(Obstacle::MissingPolicy))
            .or(is_cordoned.then_some(Obstacle::CordonedHost));
        Difference { vm: id.clone(), kind, host: Some(host), spec, obstacle }
    }
}

impl Difference {
    /// Combines this with the difference of a `later` history, which decides wherever it says anything.
    fn merge(self, later: &Self) -> Self {
        match (self.kind, later.kind) {
            (_, DifferenceKind::Deleted) => Self { obstacle: later.obstacle.clone(), ..self },
            (DifferenceKind::Moved, DifferenceKind::Changed) => Self { spec: later.spec.clone(), ..self },
            _ => Self { spec: later.spec.clone().or(self.spec), ..later.clone() },
        }
    }
}

/// Lists the hosts of `reports` whose lease, or whose contact with a leader, may have ended before their history did.
fn list_expired_hosts(reports: &[HostReport]) -> BTreeSet<HostIndex> {
    let leases = || reports.iter().filter_map(|report| Some((report.host, report.inventory.lease_ages?)));
    // Until its last lease was half over, a host may not have tried to renew it, so the history may have continued.
    let renewal_age = leases().map(|(_, ages)| ages.midpoint).min();
    // Witnesses outlive the store. This is `None` if any host cannot tell when it lost the leader.
    let contact_age = leases().map(|(_, ages)| Some(ages.leader_contact.0?.latest)).min().flatten();
    let history_age = renewal_age.max(contact_age);
    // A host of an isolated zone keeps its lease. The relays notice the leader's end at slightly different times.
    let proven_age = leases().filter_map(|(_, ages)| ages.leader_contact.0?.proven).min();
    let was_isolated = |ages: &LeaseAges| {
        let ages = ages.leader_contact.zip(proven_age);
        ages.is_some_and(|(contact, proven_age)| contact.latest.saturating_sub(STORE_LINK_TIMEOUT) > proven_age)
    };
    leases().filter(|(_, ages)| Some(ages.end) > history_age || was_isolated(ages)).map(|(host, _)| host).collect()
}

fn is_lost_claim(report: &HostReport, claim: &InventoryVm) -> bool {
    report.may_be_lost(claim.epoch.to_revision()) || has_lost_spec(report, claim)
}

fn has_lost_spec(report: &HostReport, claim: &InventoryVm) -> bool {
    claim.spec.is_some() && report.may_be_lost(claim.spec_version)
}

/// Returns whether a grant from before the backup can still have been valid on `host`.
fn names_host(vm: &Vm, host: HostIndex) -> bool {
    vm.grants.iter().any(|grant| grant.host == host)
        || vm.migration.as_ref().is_some_and(|migration| [migration.source, migration.target].contains(&host))
}
