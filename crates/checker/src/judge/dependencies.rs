//! Derives each VM's versions from its specification, the fleet policies, and the policies, sets and groups that apply.

use std::net::IpAddr;
use std::sync::Arc;

use epochwall_policy::Id;

use super::model::{Content, Model, ObjectState, Rejection, VmState, WriteResult};
use crate::history::{Commit, FLEET_POLICIES_ID, NEVER, Operation, Promise, VmSpecification, Write};
use crate::rules::{PolicyContent, SetContent, VmRules, create_id};

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Dependency {
    /// A policy, an address set or the list of fleet policies.
    Object(Id),
    Group(Id),
    /// Of the VM states in which a group still had this address before its removal.
    RemovedAddress(IpAddr),
}

impl Model {
    pub(super) fn find_content(&self, id: &Id) -> Option<&Content> {
        Some(&self.objects.get(id)?.last()?.content)
    }

    pub(super) fn find_policy(&self, id: &Id) -> Result<Arc<PolicyContent>, Rejection> {
        match self.find_content(id) {
            Some(Content::Policy(policy)) => Ok(policy.clone()),
            _ => Err((Promise::Linearizability, "the policy did not exist")),
        }
    }

    /// Returns the address set `id`, or the group of the policy `id`.
    pub(super) fn find_set(&self, id: &Id) -> Result<(Dependency, Arc<SetContent>), Rejection> {
        match self.find_content(id) {
            Some(Content::Set(set)) => Ok((Dependency::Object(id.clone()), set.clone())),
            Some(Content::Policy(_)) => {
                Ok((Dependency::Group(id.clone()), self.groups.get(id).cloned().unwrap_or_default()))
            }
            _ => Err((Promise::Linearizability, "the set or group did not exist")),
        }
    }

    /// A VM gets one state, which has all of `operations`.
    pub(super) fn write_objects<'a>(
        &mut self,
        write: &Write,
        commit: Commit,
        operations: impl IntoIterator<Item = (&'a Id, &'a Operation)>,
    ) -> WriteResult {
        let mut causes = Vec::new();
        for (id, operation) in operations {
            let content = self.derive_content(id, operation)?;
            let cause = match content {
                Content::Policy(_) => "policy",
                Content::Set(_) => "set",
                Content::FleetPolicies(_) => "fleet_policies",
            };
            let state = ObjectState { revision: commit.revision, version: commit.revision, sent: write.sent, content };
            self.objects.entry(id.clone()).or_default().push(state);
            causes.push((Dependency::Object(id.clone()), cause));
        }
        causes.iter().try_for_each(|(dependency, cause)| self.update_dependents(dependency, write, commit, cause))
    }

    fn derive_content(&self, id: &Id, operation: &Operation) -> Result<Content, Rejection> {
        Ok(match operation {
            Operation::PutPolicy { rules, padding } => {
                let rules = rules.iter().cloned().map(Arc::new).collect();
                Content::Policy(Arc::new(PolicyContent { rules, padding: *padding }))
            }
            Operation::PatchPolicy { rules } => {
                let mut content = self.find_policy(id)?;
                Arc::make_mut(&mut content).replace_rules(rules);
                Content::Policy(content)
            }
            Operation::PutSet(content) => Content::Set(Arc::new(content.clone())),
            Operation::PatchSet { add, remove } => {
                let (_, mut content) = self.find_set(id)?;
                if !remove.iter().all(|prefix| content.prefixes.contains(prefix)) {
                    return Err((Promise::Linearizability, "a removed prefix was not in the set"));
                }
                Arc::make_mut(&mut content).apply_patch(add, remove);
                Content::Set(content)
            }
            Operation::PutFleetPolicies(list) => Content::FleetPolicies(Arc::new(list.clone())),
            _ => return Err((Promise::Linearizability, "a transaction wrote neither a policy nor a set")),
        })
    }

    /// Creates, edits or, with `incarnation` of `None`, deletes the VM. Its groups change in the same revision.
    pub(super) fn change_vm(
        &mut self,
        write: &Write,
        commit: Commit,
        incarnation: Option<u64>,
        specification: &VmSpecification,
    ) -> WriteResult {
        let vm_id = &write.object;
        let previous = self.vms.get(vm_id).and_then(|vm| vm.states.last());
        let previous = previous.map(|state| state.specification.clone()).unwrap_or_default();
        let (previous_addresses, mut awaited_addresses) = (previous.list_addresses(), specification.list_addresses());
        match incarnation {
            Some(_) => awaited_addresses.retain(|address| !previous_addresses.contains(address)),
            None => awaited_addresses.clone_from(&previous_addresses),
        }
        for address in awaited_addresses {
            self.update_dependents(&Dependency::RemovedAddress(address), write, commit, "group")?;
        }
        self.remove_member(vm_id, &previous);
        self.add_member(vm_id, specification);
        let (mut changed_groups, previous_memberships) = (Vec::new(), previous.list_memberships());
        for &(id, _) in previous_memberships.iter().chain(&specification.list_memberships()) {
            let members = self.collect_members(id);
            if self.groups.insert(id.clone(), members.clone()).unwrap_or_default() == members {
                continue;
            }
            let group = Dependency::Group(id.clone());
            let is_removed =
                |&&(other, address): &&(&Id, IpAddr)| other == id && !members.prefixes.contains(&address.into());
            for &(_, address) in previous_memberships.iter().filter(is_removed) {
                for (dependent_id, state_index) in self.dependents.get(&group).cloned().unwrap_or_default() {
                    self.add_dependencies([Dependency::RemovedAddress(address)], &dependent_id, state_index);
                }
            }
            changed_groups.push(group);
        }
        self.add_vm_state(vm_id, write, commit, incarnation, Arc::new(specification.clone()), "vm")?;
        // The list applies to the VMs that exist, so its changes wait for no earlier deletion.
        if incarnation.is_none() {
            self.dependents.entry(Dependency::Object(create_id(FLEET_POLICIES_ID))).or_default().remove(vm_id);
        }
        changed_groups.iter().try_for_each(|group| self.update_dependents(group, write, commit, "group"))
    }

    /// Recomputes the groups and the dependents after a restore has replaced every state.
    pub(super) fn rebuild_dependencies(&mut self) {
        self.member_vms.clear();
        for vm_id in Vec::from_iter(self.vms.keys().cloned()) {
            let states = &self.vms[&vm_id].states;
            let state_index = states.len() - 1;
            let specification = states[state_index].specification.clone();
            if states[state_index].incarnation.is_some()
                && let Ok((_, dependencies)) = self.resolve_rules(&vm_id, &specification)
            {
                self.add_dependencies(dependencies, &vm_id, state_index);
            }
            self.add_member(&vm_id, &specification);
        }
        self.groups = self.groups.keys().map(|id| (id.clone(), self.collect_members(id))).collect();
    }

    fn add_member(&mut self, vm_id: &Id, specification: &VmSpecification) {
        for (id, address) in specification.list_memberships() {
            self.member_vms.entry(id.clone()).or_default().entry(address).or_default().insert(vm_id.clone());
        }
    }

    fn remove_member(&mut self, vm_id: &Id, specification: &VmSpecification) {
        for (id, address) in specification.list_memberships() {
            self.member_vms.entry(id.clone()).or_default().entry(address).or_default().remove(vm_id);
        }
    }

    /// Returns the group of `policy_id`.
    fn collect_members(&self, policy_id: &Id) -> Arc<SetContent> {
        let members = self.member_vms.get(policy_id).into_iter().flatten().filter(|(_, vm_ids)| !vm_ids.is_empty());
        let prefixes = members.map(|(address, _)| (*address).into()).collect();
        Arc::new(SetContent { prefixes, ..SetContent::default() })
    }

    fn update_dependents(
        &mut self,
        dependency: &Dependency,
        write: &Write,
        commit: Commit,
        cause: &'static str,
    ) -> WriteResult {
        for (vm_id, state_index) in self.dependents.get(dependency).cloned().unwrap_or_default() {
            let states = &mut self.vms.get_mut(&vm_id).expect("a dependent VM has states").states;
            let is_current = state_index + 1 == states.len();
            let state = &mut states[state_index];
            if state.revision == commit.revision {
                continue;
            }
            // The state is obsolete also if an unacknowledged write has already ended the dependency.
            state.obsolete_from = state.obsolete_from.min(write.acknowledged.unwrap_or(NEVER));
            if is_current {
                let (incarnation, specification) = (state.incarnation, state.specification.clone());
                self.add_vm_state(&vm_id, write, commit, incarnation, specification, cause)?;
            }
        }
        Ok(())
    }

    fn add_vm_state(
        &mut self,
        vm_id: &Id,
        write: &Write,
        commit: Commit,
        incarnation: Option<u64>,
        specification: Arc<VmSpecification>,
        cause: &'static str,
    ) -> WriteResult {
        let (rules, dependencies) =
            incarnation.map(|_| self.resolve_rules(vm_id, &specification)).transpose()?.unwrap_or_default();
        let states = &mut self.vms.entry(vm_id.clone()).or_default().states;
        if let Some(previous) = states.last_mut() {
            previous.obsolete_from = previous.obsolete_from.min(write.acknowledged.unwrap_or(NEVER));
        }
        let (revision, sent, state_index) = (commit.revision, write.sent, states.len());
        states.push(VmState { revision, sent, incarnation, cause, specification, rules, obsolete_from: NEVER });
        self.add_dependencies(dependencies, vm_id, state_index);
        Ok(())
    }

    fn add_dependencies(&mut self, dependencies: impl IntoIterator<Item = Dependency>, vm_id: &Id, state_index: usize) {
        if !self.shard.contains(vm_id) {
            return;
        }
        for dependency in dependencies {
            let last_index = self.dependents.entry(dependency).or_default().entry(vm_id.clone()).or_default();
            *last_index = state_index.max(*last_index);
        }
    }

    fn resolve_rules(
        &self,
        vm_id: &Id,
        specification: &VmSpecification,
    ) -> Result<(VmRules, Vec<Dependency>), Rejection> {
        let list_id = create_id(FLEET_POLICIES_ID);
        let fleet_ids = match self.find_content(&list_id) {
            Some(Content::FleetPolicies(list)) => list.list_vm_policies(vm_id),
            _ => Vec::new(),
        };
        let (operator_ids, own_ids) = (specification.policies.split_at_checked(specification.operator_count))
            .ok_or((Promise::Linearizability, "operator_count exceeds the number of policies"))?;
        let (mut rules, mut dependencies) = (VmRules::default(), vec![Dependency::Object(list_id)]);
        for (tier, ids) in rules.tiers.iter_mut().zip([&fleet_ids, operator_ids, own_ids]) {
            *tier = ids.iter().map(|id| self.find_policy(id)).collect::<Result<_, _>>()?;
            dependencies.extend(ids.iter().cloned().map(Dependency::Object));
        }
        rules.is_observed = specification.is_observed;
        if let Some(nic) = &specification.second_nic {
            let ids = nic.policies.as_deref().unwrap_or(own_ids);
            rules.second_nic_tier = Some(ids.iter().map(|id| self.find_policy(id)).collect::<Result<_, _>>()?);
            dependencies.extend(ids.iter().cloned().map(Dependency::Object));
        }
        for id in rules.tiers.iter().chain(&rules.second_nic_tier).flatten().flat_map(|policy| policy.iter_references())
        {
            if rules.sets.iter().all(|(other_id, _)| other_id != id) {
                let (dependency, set) = self.find_set(id)?;
                rules.sets.push((id.clone(), set));
                dependencies.push(dependency);
            }
        }
        Ok((rules, dependencies))
    }
}
