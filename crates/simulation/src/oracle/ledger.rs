//! What the accepted commands mean, derived without the protocol's own state.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, NicIdentity, RuleSet};
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::messages::{GrantState, VmSpec};
use epochwall_protocol::{Epoch, HistoryId, Revision, SessionId};
use epochwall_state::command::{BulkVm, Command, LostWrite, Outcome, Refusal, Request};
use epochwall_state::{Decision, NicEdit, PolicyLists, Tables, UploadPlan, Uploadable, Write};

use super::dependencies::{GateContents, GroupKey, Members};

const LARGE_SET_LENGTH: usize = 1_000;

#[derive(Clone, Debug, Default)]
pub struct VmRecord {
    /// `None` once the VM is deleted.
    pub spec: Option<VmSpec>,
    pub(super) spec_version: Revision,
    /// The last revision at which a write ended its observe mode.
    pub(super) observation_end: Revision,
    /// The revision at which each VM of this id was created.
    pub creations: Vec<Revision>,
    /// A deletion is a version without rules.
    pub versions: BTreeMap<Revision, Option<GateContents>>,
    pub epoch_hosts: BTreeMap<Epoch, Id>,
    pub placement: Option<(Epoch, Id)>,
    pub staged: Option<(Epoch, Id)>,
    /// An undecided migration whose staged grant a recovery has revoked.
    interrupted: Option<(Epoch, Id)>,
    /// The epoch of the last unplacement since the VM was created, or 0.
    unplaced_epoch: Epoch,
    /// The host of each placement, or `None` for a deletion or an unplacement.
    pub moves: BTreeMap<Revision, Option<Id>>,
    /// The revision that decided each migration.
    decisions: BTreeMap<Epoch, Revision>,
}

impl VmRecord {
    pub fn get_latest_epoch(&self) -> Epoch {
        self.staged.as_ref().or(self.placement.as_ref()).map_or(self.unplaced_epoch, |(epoch, _)| *epoch)
    }

    /// Returns the epoch that was staged, and the target.
    pub fn get_undecided_migration(&self) -> Option<&(Epoch, Id)> {
        self.staged.as_ref().or(self.interrupted.as_ref())
    }

    pub fn get_version_at(&self, revision: Revision) -> Revision {
        self.versions.range(..=revision).next_back().map_or(Revision::ZERO, |(version, _)| *version)
    }
}

/// A lower bound that every forwarding gate meets once a change is acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    PolicyVersion(Id),
    SetVersion(Id),
    GroupVersion(GroupKey),
    VmVersion(Id),
    VmEpoch(Id),
}

#[derive(Clone, Debug, Default)]
pub struct Ledger {
    pub history: HistoryId,
    pub policies: BTreeMap<Id, (Revision, RuleSet)>,
    /// The rules of each version, which a rollback restores.
    policy_versions: BTreeMap<(Id, Revision), RuleSet>,
    pub sets: BTreeMap<Id, (Revision, Members)>,
    /// Every group that has had a member, whether or not a rule names it.
    pub(super) groups: BTreeMap<GroupKey, (Revision, Members)>,
    /// The last revision at which each address left each group.
    pub(super) address_removals: BTreeMap<(GroupKey, IpNet), Revision>,
    /// The last revision at which each set had too many members for its record to keep them after their removal.
    pub(super) large_removal_revisions: BTreeMap<Id, Revision>,
    /// The number of members that each set has lost, and the revision of the last.
    set_removals: BTreeMap<Id, (usize, Revision)>,
    pub(super) fleet: super::fleet::Fleet,
    pub vms: BTreeMap<Id, VmRecord>,
    pub sessions: BTreeMap<Id, SessionId>,
    /// What the acknowledgement of the request at each revision promises.
    pub obligations: BTreeMap<Revision, Vec<(Subject, u64)>>,
    /// What the author of each upload intends, by its id, base version and digest.
    pub uploads: BTreeMap<(DependencyId, Revision, [u8; 32]), Content>,
    idempotency_keys: BTreeMap<u128, Revision>,
    /// The keys whose callers were told that their request changes nothing.
    refused_keys: BTreeSet<u128>,
}

impl Ledger {
    /// Returns the upload that has the effect of the `PutPolicy` or `PutAddressSet` command on `tables`.
    pub fn plan_upload(&mut self, tables: &Tables, command: Command) -> UploadPlan {
        match command {
            Command::PutPolicy { id, rules } => self.plan_replacement(tables, &id, rules),
            Command::PutAddressSet { id, addresses } => self.plan_replacement(tables, &id, addresses),
            _ => panic!("{command:?} cannot be uploaded"),
        }
    }

    fn plan_replacement<C: Uploadable>(&mut self, tables: &Tables, id: &Id, content: C) -> UploadPlan {
        let current = C::get_table(tables).get(id).map(|record| &**record);
        let plan = Write::Put(content.clone()).plan_upload(id, current).expect("a replacement has a plan");
        self.uploads.insert((plan.id.clone(), plan.base, plan.digest), content.into_content());
        plan
    }

    pub fn record_refusal(&mut self, request: &Request, refusal: &Refusal) {
        use Refusal::*;
        // The API repeats the request after these, and does not pass them on as final.
        if !matches!(
            refusal,
            Settling(_)
                | VmBeingDeleted(_)
                | BaseMoved(_)
                | UploadIncomplete
                | PredecessorMissing
                | RulesChanged { .. }
        ) {
            self.refused_keys.extend(request.idempotency.map(|idempotency| idempotency.key));
        }
    }

    /// Records a request that was accepted at `revision`. Fails if it should have been refused.
    pub(super) fn record(
        &mut self,
        revision: Revision,
        request: &Request,
        outcome: Outcome,
        now: epochwall_protocol::Time,
    ) -> Result<(), String> {
        if let Some(idempotency) = request.idempotency {
            if self.refused_keys.contains(&idempotency.key) {
                return Err(format!("a late attempt at the refused {:?} was accepted", request.command));
            }
            let first = *self.idempotency_keys.entry(idempotency.key).or_insert(revision);
            if first != revision {
                self.repeat_obligations(revision, first);
                return Ok(());
            }
        }
        if let Command::Transact(writes) = &request.command {
            writes.iter().try_for_each(|write| self.record_content(revision, &write.command))?;
            return self.derive_versions(revision);
        }
        match &request.command {
            Command::PutPolicy { .. }
            | Command::PatchPolicy { .. }
            | Command::DeletePolicy { .. }
            | Command::PutAddressSet { .. }
            | Command::PatchAddressSet { .. }
            | Command::DeleteAddressSet { .. } => self.record_content(revision, &request.command)?,
            Command::RollbackPolicy { id, version } => {
                self.put_policy(revision, id, &self.policy_versions[&(id.clone(), *version)].clone());
            }
            Command::CommitUpload { id, base, digest, .. } => {
                let version = match id {
                    DependencyId::Set(id) => self.sets.get(id).map(|(version, _)| *version),
                    DependencyId::Policy(id) => self.policies.get(id).map(|(version, _)| *version),
                    DependencyId::Group { .. } => None,
                };
                if version.unwrap_or(Revision::ZERO) != *base {
                    return Err(format!("an upload of {id} with the stale base {base} was accepted"));
                }
                match (id, self.uploads[&(id.clone(), *base, *digest)].clone()) {
                    (DependencyId::Policy(id), Content::Rules(rules)) => self.put_policy(revision, id, &rules),
                    (DependencyId::Set(id), Content::Addresses(set)) => {
                        self.put_set(revision, id, set.iter().collect())
                    }
                    _ => return Err(format!("an upload of {id} with content of another kind was accepted")),
                }
            }
            Command::SetFleetPolicies { .. }
            | Command::WriteFleetPolicies(_)
            | Command::ConfirmFleetPolicies { .. }
            | Command::RevertFleetPolicies { .. } => {
                self.fleet.record(&request.command, revision, self.history, now)?;
                if self.fleet.version != revision {
                    self.repeat_obligations(revision, self.fleet.version);
                }
            }
            Command::PutVm { id, spec } => self.put_vm(revision, id, spec),
            Command::EditNics { id, edit } => self.edit_nics(revision, id, edit)?,
            Command::BulkLoad { policies, vms } => {
                policies.iter().for_each(|(id, rules)| self.put_policy(revision, id, rules));
                for BulkVm { id, spec, host } in vms {
                    self.put_vm(revision, id, spec);
                    if let Some(host) = host.clone().filter(|_| self.vms[id].placement.is_none()) {
                        self.place_vm(
                            revision,
                            id,
                            host,
                            Outcome { revision, epoch: Some(Epoch::from_revision(revision)) },
                        )?;
                    }
                }
            }
            Command::EditBulk(bulk) => {
                assert!(bulk.vms.is_empty(), "the simulation writes VMs in bulk only with BulkLoad");
                bulk.address_sets.iter().for_each(|(id, set)| self.put_set(revision, id, set.iter().collect()));
                bulk.policies.iter().for_each(|(id, rules)| self.put_policy(revision, id, rules));
            }
            Command::DeleteVm { id } => {
                self.repeat_obligations(revision, self.vms[id].spec_version);
                let vm = self.get_vm(id);
                if vm.spec.is_none() {
                    return Ok(());
                }
                let old = vm.spec.take();
                vm.spec_version = revision;
                vm.placement = None;
                vm.staged = None;
                vm.interrupted = None;
                vm.unplaced_epoch = Epoch::ZERO;
                vm.moves.insert(revision, None);
                self.record_member_obligations(revision, old.as_ref(), None);
            }
            Command::RecoverSource { id, epoch } => {
                let vm = self.get_vm(id);
                let staged = vm.staged.take().filter(|(staged, _)| staged == epoch);
                let staged = staged.ok_or(format!("a recovery of {id} at the unstaged epoch {epoch} was accepted"))?;
                let (_, source) = vm.placement.clone().expect("a staged VM has a source");
                self.place_vm(revision, id, source, outcome)?;
                self.get_vm(id).interrupted = Some(staged);
            }
            Command::PrepareMigrationAtEpoch { id, expected_epoch, .. }
            | Command::RestageMigration { id, expected_epoch, .. }
                if self.vms[id].get_latest_epoch() != *expected_epoch =>
            {
                return Err(format!("a staging of {id} with the stale expected_epoch {expected_epoch} was accepted"));
            }
            Command::PrepareMigration { id, target }
            | Command::PrepareMigrationAtEpoch { id, target, .. }
            | Command::RestageMigration { id, target, .. } => {
                self.get_vm(id).interrupted = None;
                self.get_vm(id).staged = Some((self.issue_epoch(id, target, outcome)?, target.clone()));
            }
            Command::PlaceVm { id, host, expected_epoch } => {
                if self.get_vm(id).get_latest_epoch() != *expected_epoch {
                    return Err(format!(
                        "a placement of {id} with the stale expected_epoch {expected_epoch} was accepted"
                    ));
                }
                return self.place_vm(revision, id, host.clone(), outcome);
            }
            Command::UnplaceVm { id, expected_epoch } => {
                let vm = self.get_vm(id);
                if vm.get_latest_epoch() != *expected_epoch || vm.get_undecided_migration().is_some() {
                    return Err(format!(
                        "an unplacement of {id} with the stale expected_epoch {expected_epoch} was accepted"
                    ));
                }
                (vm.placement, vm.unplaced_epoch) = (None, Epoch::from_revision(revision));
                vm.moves.insert(revision, None);
                self.record_obligation(revision, Subject::VmEpoch(id.clone()), revision.0);
                return Ok(());
            }
            Command::ReconcileVm { id, write: LostWrite::Place { host } } => {
                return self.place_vm(revision, id, host.clone(), outcome);
            }
            Command::FinishMigration { id, epoch, decision } => {
                return self.finish_migration(revision, id, *epoch, *decision, outcome);
            }
            Command::RevertMigration { id, epoch } => {
                let vm = &self.vms[id];
                if vm.get_undecided_migration().is_some() || outcome.revision != revision {
                    return self.finish_migration(revision, id, *epoch, Decision::Abort, outcome);
                }
                let source = vm.epoch_hosts.range(..*epoch).next_back().map(|(_, host)| host.clone());
                return self.place_vm(revision, id, source.expect("a migration has a source"), outcome);
            }
            Command::CutOverAtVersion { id, epoch, version } => {
                let vm = &self.vms[id];
                if vm.staged.as_ref().is_some_and(|(staged, _)| staged == epoch)
                    && vm.get_version_at(revision) != *version
                {
                    return Err(format!("a cutover of {id} at the outdated version {version} was accepted"));
                }
                return self.finish_migration(revision, id, *epoch, Decision::Cutover, outcome);
            }
            Command::OpenSession { host, .. } => {
                self.sessions.insert(host.clone(), SessionId::from_revision(revision));
            }
            Command::EndSession { session, .. } => self.sessions.retain(|_, live| live != session),
            Command::ExpireSessions { sessions, .. } => {
                self.sessions.retain(|_, live| sessions.iter().all(|(_, expired)| expired != live));
            }
            _ => return Ok(()),
        }
        self.derive_versions(revision)
    }

    fn record_content(&mut self, revision: Revision, command: &Command) -> Result<(), String> {
        match command {
            Command::PutPolicy { id, rules } => self.put_policy(revision, id, rules),
            Command::PatchPolicy { id, patch } => {
                let rules = self.policies[id].1.apply_patch(patch).map_err(|error| error.to_string())?;
                self.put_policy(revision, id, &rules);
            }
            Command::PutAddressSet { id, addresses } => self.put_set(revision, id, addresses.iter().collect()),
            Command::PatchAddressSet { id, patch } => {
                let kept = self.sets[id].1.iter().filter(|prefix| !patch.removed.contains(prefix));
                self.put_set(revision, id, kept.chain(&patch.added).copied().collect());
            }
            Command::DeleteAddressSet { id } => {
                self.sets.remove(id);
                self.record_obligation(revision, Subject::SetVersion(id.clone()), revision.0);
            }
            Command::DeletePolicy { id } => {
                self.policies.remove(id);
                self.record_obligation(revision, Subject::PolicyVersion(id.clone()), revision.0);
            }
            _ => return Err(format!("{command:?} was accepted in a transaction")),
        }
        Ok(())
    }

    /// Call this for the entry that has skipped revisions. Only the skipped range is read from `tables`.
    pub fn renumber_versions(&mut self, tables: &Tables) {
        let live_vms = self.vms.values_mut().filter(|vm| vm.spec.is_some());
        let versions = live_vms.map(|vm| &mut vm.spec_version).chain([&mut self.fleet.version]);
        let versions = versions.chain(self.policies.values_mut().map(|(version, _)| version));
        let versions =
            versions.chain(self.sets.values_mut().chain(self.groups.values_mut()).map(|(version, _)| version));
        versions.filter(|version| tables.is_skipped(**version)).for_each(|version| *version = tables.revision);
        for (id, (version, rules)) in &self.policies {
            self.policy_versions.insert((id.clone(), *version), rules.clone());
        }
        self.derive_versions(tables.revision).expect("no content has changed");
    }

    /// Only the renumbered epochs are read from `tables`.
    pub(super) fn start_history(&mut self, tables: &Tables) {
        self.fleet.record_restore(self.history);
        self.history = tables.history;
        self.sessions.clear();
        for (id, restored) in &tables.vms {
            let vm = self.get_vm(id);
            vm.spec_version = tables.revision;
            vm.spec.iter_mut().for_each(|spec| spec.identity.set_observed(false));
            vm.epoch_hosts.clear();
            vm.interrupted = None;
            for grant in &restored.grants {
                let host = tables.get_host(grant.host).id.clone();
                vm.epoch_hosts.insert(grant.epoch, host.clone());
                *if grant.state == GrantState::Staged { &mut vm.staged } else { &mut vm.placement } =
                    Some((grant.epoch, host));
            }
        }
        self.derive_versions(tables.revision).expect("the backup was valid");
    }

    fn put_policy(&mut self, revision: Revision, id: &Id, rules: &RuleSet) {
        if let Some((version, _)) = self.policies.get(id).filter(|(_, old)| old == rules) {
            return self.repeat_obligations(revision, *version);
        }
        self.policies.insert(id.clone(), (revision, rules.clone()));
        self.record_obligation(revision, Subject::PolicyVersion(id.clone()), revision.0);
        self.policy_versions.insert((id.clone(), revision), rules.clone());
    }

    fn put_set(&mut self, revision: Revision, id: &Id, members: BTreeSet<IpNet>) {
        if let Some((version, _)) = self.sets.get(id).filter(|(_, old)| **old == members) {
            return self.repeat_obligations(revision, *version);
        }
        let removed_count = self.sets.get(id).map_or(0, |(_, old)| old.difference(&members).count());
        let (total_count, last_removal) = self.set_removals.entry(id.clone()).or_default();
        *total_count += removed_count;
        // The record's documented limit, which never prunes the newest removal in the edit that makes it.
        if *total_count > 1_024 + 2 * (members.len() + removed_count) {
            let limit = self.large_removal_revisions.entry(id.clone()).or_default();
            *limit = (*limit).max(*last_removal);
        }
        if removed_count > 0 {
            *last_removal = revision;
        }
        let old = self.sets.insert(id.clone(), (revision, members.into()));
        if old.is_some_and(|(_, old)| old.len() > LARGE_SET_LENGTH) {
            self.large_removal_revisions.insert(id.clone(), revision);
        }
        self.record_obligation(revision, Subject::SetVersion(id.clone()), revision.0);
    }

    fn put_vm(&mut self, revision: Revision, id: &Id, spec: &VmSpec) {
        // A write also confirms the fields that it leaves as they are.
        let version = self.vms.entry(id.clone()).or_default().spec_version;
        self.repeat_obligations(revision, version);
        let vm = self.get_vm(id);
        if vm.spec.as_ref() == Some(spec) {
            return;
        }
        vm.creations.extend(vm.spec.is_none().then_some(revision));
        vm.spec_version = revision;
        let old = vm.spec.replace(spec.clone());
        if old.as_ref().is_some_and(|old| old.identity.is_observed()) && !spec.identity.is_observed() {
            vm.observation_end = revision;
        }
        self.record_member_obligations(revision, old.as_ref(), Some(spec));
    }

    /// The simulation edits only the addresses, the network and the list of a NIC, the form of the lists, and the mode.
    fn edit_nics(&mut self, revision: Revision, id: &Id, edit: &NicEdit) -> Result<(), String> {
        let mut spec = self.vms[id].spec.clone().ok_or(format!("an edit of the deleted {id} was accepted"))?;
        let (old, fields) = (spec.identity.clone(), &edit.fields);
        if fields.policies.is_some() && fields.policy_lists.is_none() && old.has_nic_policies() {
            return Err(format!("a write of the policies of {id} that names none of its lists was accepted"));
        }
        let mut nics = std::mem::take(&mut spec.identity.additional_nics);
        let find_index = |nics: &[(Id, NicIdentity)], nic: &Id| nics.iter().position(|(other, _)| other == nic);
        for nic in &edit.removed {
            nics.remove(find_index(&nics, nic).ok_or(format!("a removal of the missing {nic} of {id} was accepted"))?);
        }
        let identity = match &edit.nic {
            Some(nic) => {
                let index = find_index(&nics, nic).unwrap_or(nics.len());
                nics.extend((index == nics.len()).then(|| (nic.clone(), NicIdentity::default())));
                &mut nics[index].1
            }
            None => &mut spec.identity.primary_nic,
        };
        edit.fields.addresses.iter().for_each(|addresses| identity.addresses.clone_from(addresses));
        fields.network.iter().for_each(|network| identity.set_network(network.clone()));
        fields.nic_policies.iter().for_each(|edit| identity.set_policies(Some(edit.1.clone())));
        for (nic_id, nic) in &mut nics {
            // A NIC that is removed and added by one edit keeps its list.
            let old_list = old.find_nic(Some(nic_id.as_str())).and_then(NicIdentity::get_policies);
            let copy = (*fields.policy_lists == Some(PolicyLists::PerNic) && !old.has_nic_policies())
                .then_some(&spec.policies[..]);
            let list = nic.get_policies().or(old_list).or(copy).map(<[Id]>::to_vec);
            nic.set_policies(list.filter(|_| *fields.policy_lists != Some(PolicyLists::Shared)));
        }
        fields.policies.iter().for_each(|policies| spec.policies.clone_from(policies));
        fields.is_observed.iter().for_each(|&is_observed| spec.identity.set_observed(is_observed));
        spec.identity.additional_nics = nics;
        self.put_vm(revision, id, &spec);
        Ok(())
    }

    fn finish_migration(
        &mut self,
        revision: Revision,
        id: &Id,
        epoch: Epoch,
        decision: Decision,
        outcome: Outcome,
    ) -> Result<(), String> {
        let vm = self.get_vm(id);
        if let Some(&first) = vm.decisions.get(&epoch) {
            self.repeat_obligations(revision, first);
            return Ok(());
        }
        let target = vm.get_undecided_migration().filter(|(staged, _)| *staged == epoch);
        let grant = if decision == Decision::Cutover { target } else { target.and(vm.placement.as_ref()) }.cloned();
        let (_, host) = grant.ok_or(format!("{decision} of {id} at the unstaged epoch {epoch} was accepted"))?;
        self.place_vm(revision, id, host, outcome)
    }

    fn place_vm(&mut self, revision: Revision, id: &Id, host: Id, outcome: Outcome) -> Result<(), String> {
        let staged = self.get_vm(id).staged.take();
        let undecided = staged.clone().or(self.get_vm(id).interrupted.take());
        self.get_vm(id).decisions.extend(undecided.map(|(epoch, _)| (epoch, revision)));
        let epoch = match staged {
            Some((epoch, target)) if target == host => epoch,
            _ => self.issue_epoch(id, &host, outcome)?,
        };
        let vm = self.get_vm(id);
        vm.moves.insert(revision, Some(host.clone()));
        vm.placement = Some((epoch, host));
        self.record_obligation(revision, Subject::VmEpoch(id.clone()), epoch.0);
        Ok(())
    }

    fn issue_epoch(&mut self, id: &Id, host: &Id, outcome: Outcome) -> Result<Epoch, String> {
        let epoch_hosts = &mut self.get_vm(id).epoch_hosts;
        let epoch = outcome.epoch.filter(|epoch| epoch_hosts.keys().all(|old| old < epoch));
        let epoch = epoch.ok_or(format!("{outcome:?} does not give {id} a new epoch"))?;
        epoch_hosts.insert(epoch, host.clone());
        Ok(epoch)
    }

    fn repeat_obligations(&mut self, revision: Revision, first: Revision) {
        let obligations = self.obligations.get(&first).cloned().unwrap_or_default();
        let own = self.obligations.entry(revision).or_default();
        own.extend(obligations);
        own.sort();
        own.dedup();
    }

    pub(super) fn record_obligation(&mut self, revision: Revision, subject: Subject, floor: u64) {
        self.obligations.entry(revision).or_default().push((subject, floor));
    }

    pub(super) fn get_vm(&mut self, id: &Id) -> &mut VmRecord {
        self.vms.get_mut(id).expect("only a command for a known VM is accepted")
    }
}
