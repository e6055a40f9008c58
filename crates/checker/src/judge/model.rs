//! Replays the committed writes into the sequence of states and grants that each VM may show.
//!
//! The reported revisions only propose an order. `reads` verifies that order against real time and every read.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use epochwall_policy::Id;

use super::Report;
use crate::history::{Commit, History, NEVER, Operation, Promise, Time, Write};
use crate::rules::PolicyContent;

pub struct PolicyState {
    pub revision: u64,
    pub sent: Time,
    pub content: Arc<PolicyContent>,
}

/// One version of a VM's rules, or its deletion.
pub struct VmState {
    pub revision: u64,
    pub sent: Time,
    /// The revision that created the VM, which tells it from another with the same id. `None` for a deletion.
    pub incarnation: Option<u64>,
    pub policy_ids: Arc<[Id]>,
    pub policies: Vec<Arc<PolicyContent>>,
    /// When a change that replaces this state was first acknowledged.
    pub obsolete_from: Time,
}

pub struct Grant {
    pub host: Id,
    pub incarnation: u64,
    pub revision: u64,
    pub sent: Time,
    pub staging: Option<Staging>,
    /// When the call was sent that lets the gate open.
    pub may_open_from: Time,
    /// When a response confirmed that the gate is open.
    pub confirmed_open: Option<Time>,
    /// When the call was sent that lets the host stop forwarding.
    pub may_close_from: Time,
    /// When a later placement or a deletion was first acknowledged.
    pub fenced_from: Time,
    /// The first epoch of those that share a connection table.
    pub table_epoch: u64,
}

pub struct Staging {
    pub source_epoch: u64,
    /// The revision and send time of the write that ended the migration.
    pub resolution: Option<(u64, Time)>,
}

#[derive(Default)]
pub struct VmModel {
    pub states: Vec<VmState>,
    pub grants: BTreeMap<u64, Grant>,
}

#[derive(Default)]
pub struct Model {
    pub policies: HashMap<Id, Vec<PolicyState>>,
    pub vms: HashMap<Id, VmModel>,
    /// For each policy, the VMs that have ever had it, each with the index of its last state that does.
    attachments: HashMap<Id, HashMap<Id, usize>>,
}

impl Model {
    pub fn build(history: &History, report: &mut Report) -> Self {
        let mut writes: Vec<_> = history.writes.iter().filter_map(|write| Some((write.commit?, write))).collect();
        writes.sort_by_key(|(commit, _)| commit.revision);
        let mut release_times = HashMap::new();
        for release in &history.releases {
            let time = release_times.entry(release.epoch).or_insert(NEVER);
            *time = release.sent.min(*time);
        }
        let (mut model, mut revisions) = (Self::default(), HashSet::new());
        for (commit, write) in writes {
            let result = match revisions.insert(commit.revision) {
                true => model.apply_write(write, commit, &release_times),
                false => Err((Promise::Durability, "another write has the same revision")),
            };
            if let Err((promise, reason)) = result {
                report.add_violation(promise, commit.received, reason, write);
            }
        }
        for vm in model.vms.values_mut() {
            for index in (1..vm.states.len()).rev() {
                vm.states[index - 1].obsolete_from =
                    vm.states[index - 1].obsolete_from.min(vm.states[index].obsolete_from);
            }
        }
        model
    }

    fn apply_write(&mut self, write: &Write, commit: Commit, release_times: &HashMap<u64, Time>) -> WriteResult {
        match &write.operation {
            Operation::PutPolicy { rules, padding } => {
                let rules = rules.iter().cloned().map(Arc::new).collect();
                self.add_policy_state(write, commit, PolicyContent { rules, padding: *padding });
            }
            Operation::PatchPolicy { rules } => {
                let mut content = PolicyContent::clone(self.find_policy(&write.object)?);
                content.replace_rules(rules);
                self.add_policy_state(write, commit, content);
            }
            Operation::PutVm { policies, .. } => {
                let incarnation = self.vms.get(&write.object).and_then(VmModel::get_incarnation);
                let incarnation = Some(incarnation.unwrap_or(commit.revision));
                self.add_vm_state(&write.object, write, commit, incarnation, policies.as_slice().into())?;
            }
            Operation::DeleteVm => {
                self.add_vm_state(&write.object, write, commit, None, Arc::default())?;
                self.vms.entry(write.object.clone()).or_default().revoke_grants(write, commit, u64::MAX);
            }
            _ => self.vms.entry(write.object.clone()).or_default().apply_placement(write, commit, release_times)?,
        }
        Ok(())
    }

    fn find_policy(&self, id: &Id) -> Result<&Arc<PolicyContent>, Rejection> {
        let state = self.policies.get(id).and_then(|states| states.last());
        state.map(|state| &state.content).ok_or((Promise::Linearizability, "the policy did not exist"))
    }

    fn add_policy_state(&mut self, write: &Write, commit: Commit, content: PolicyContent) {
        let state = PolicyState { revision: commit.revision, sent: write.sent, content: Arc::new(content) };
        self.policies.entry(write.object.clone()).or_default().push(state);
        for (vm_id, state_index) in self.attachments.get(&write.object).cloned().unwrap_or_default() {
            let states = &mut self.vms.get_mut(&vm_id).expect("an attached VM has states").states;
            let is_attached = state_index + 1 == states.len();
            // The old rules are obsolete also for a VM whose detachment is not yet acknowledged.
            let state = &mut states[state_index];
            state.obsolete_from = state.obsolete_from.min(write.acknowledged.unwrap_or(NEVER));
            if is_attached {
                let (incarnation, policy_ids) = (state.incarnation, state.policy_ids.clone());
                self.add_vm_state(&vm_id, write, commit, incarnation, policy_ids).expect("attached policies exist");
            }
        }
    }

    fn add_vm_state(
        &mut self,
        vm_id: &Id,
        write: &Write,
        commit: Commit,
        incarnation: Option<u64>,
        policy_ids: Arc<[Id]>,
    ) -> WriteResult {
        let policies = policy_ids.iter().map(|id| self.find_policy(id).cloned()).collect::<Result<_, _>>()?;
        let states = &mut self.vms.entry(vm_id.clone()).or_default().states;
        if let Some(previous) = states.last_mut() {
            previous.obsolete_from = previous.obsolete_from.min(write.acknowledged.unwrap_or(NEVER));
        }
        for policy_id in policy_ids.iter() {
            self.attachments.entry(policy_id.clone()).or_default().insert(vm_id.clone(), states.len());
        }
        let (revision, sent) = (commit.revision, write.sent);
        states.push(VmState { revision, sent, incarnation, policy_ids, policies, obsolete_from: NEVER });
        Ok(())
    }
}

/// Why the store should have refused a write that it committed.
type Rejection = (Promise, &'static str);
type WriteResult = Result<(), Rejection>;

impl VmModel {
    pub fn find_state_index(&self, version: u64) -> Option<usize> {
        self.states.binary_search_by_key(&version, |state| state.revision).ok()
    }

    fn get_incarnation(&self) -> Option<u64> {
        self.states.last()?.incarnation
    }

    fn apply_placement(&mut self, write: &Write, commit: Commit, release_times: &HashMap<u64, Time>) -> WriteResult {
        let incarnation = self.get_incarnation().ok_or((Promise::Linearizability, "the VM did not exist"))?;
        let latest = self.grants.last_key_value().filter(|(_, grant)| grant.incarnation == incarnation);
        let latest_epoch = latest.map(|(epoch, _)| *epoch);
        let staging = latest.and_then(|(_, grant)| grant.staging.as_ref());
        let source_epoch = staging.filter(|staging| staging.resolution.is_none()).map(|staging| staging.source_epoch);
        let new_epoch = commit.epoch.filter(|epoch| self.grants.range(epoch..).next().is_none());
        let new_epoch = new_epoch.ok_or((Promise::P3, "the new epoch is not greater than every earlier one"));
        let create_grant = |host: &Id, table_epoch| Grant {
            host: host.clone(),
            incarnation,
            revision: commit.revision,
            sent: write.sent,
            staging: None,
            may_open_from: write.sent,
            confirmed_open: write.acknowledged,
            may_close_from: NEVER,
            fenced_from: NEVER,
            table_epoch,
        };
        match (&write.operation, source_epoch) {
            (Operation::Place { host, expected_epoch }, _) if *expected_epoch == latest_epoch => {
                let epoch = new_epoch?;
                self.revoke_grants(write, commit, epoch);
                self.grants.insert(epoch, create_grant(host, epoch));
            }
            (Operation::Prepare { target }, None) => {
                let source_epoch = latest_epoch.ok_or((Promise::P3, "the VM was not placed"))?;
                let epoch = new_epoch?;
                let released = release_times.get(&epoch).copied().unwrap_or(NEVER);
                self.allow_closing(released);
                let grant = Grant {
                    staging: Some(Staging { source_epoch, resolution: None }),
                    may_open_from: released,
                    confirmed_open: None,
                    ..create_grant(target, self.grants[&source_epoch].table_epoch)
                };
                self.grants.insert(epoch, grant);
            }
            (Operation::Cutover { epoch }, Some(_)) if Some(*epoch) == latest_epoch => {
                self.revoke_grants(write, commit, *epoch);
                let grant = self.grants.get_mut(epoch).expect("the latest epoch has a grant");
                grant.may_open_from = grant.may_open_from.min(write.sent);
                grant.confirmed_open = write.acknowledged;
            }
            (Operation::Abort { epoch: staged_epoch }, Some(source_epoch)) if Some(*staged_epoch) == latest_epoch => {
                let epoch = new_epoch?;
                let source = &self.grants[&source_epoch];
                let is_released = release_times.contains_key(staged_epoch);
                let grant = create_grant(&source.host, if is_released { epoch } else { source.table_epoch });
                let source_grants = self.grants.iter().filter(|(_, other)| other.host == grant.host);
                let open_epochs: Vec<_> =
                    source_grants.filter(|(_, other)| other.may_close_from == NEVER).map(|(epoch, _)| *epoch).collect();
                self.revoke_grants(write, commit, epoch);
                // A source that has not released the VM changes its epoch without a gap.
                for open_epoch in open_epochs {
                    self.grants.entry(open_epoch).and_modify(|grant| grant.may_close_from = NEVER);
                }
                self.grants.insert(epoch, grant);
            }
            _ => return Err((Promise::P3, "the write was committed although it did not name the VM's current epoch")),
        }
        Ok(())
    }

    /// Records that `write` ends any migration and revokes the grants before `next_epoch`.
    fn revoke_grants(&mut self, write: &Write, commit: Commit, next_epoch: u64) {
        if let Some(staging) = self.grants.values_mut().next_back().and_then(|grant| grant.staging.as_mut()) {
            staging.resolution.get_or_insert((commit.revision, write.sent));
        }
        for (_, grant) in self.grants.range_mut(..next_epoch) {
            grant.may_close_from = grant.may_close_from.min(write.sent);
            grant.fenced_from = grant.fenced_from.min(write.acknowledged.unwrap_or(NEVER));
        }
    }

    fn allow_closing(&mut self, time: Time) {
        self.grants.values_mut().for_each(|grant| grant.may_close_from = grant.may_close_from.min(time));
    }
}
