//! The tenant's lists of policies: one for the whole VM, or one for each NIC. No NIC inherits another's list.

use epochwall_policy::{Id, MAX_NIC_POLICIES_PER_VM, MAX_POLICIES_PER_VM, NicIdentity};
use epochwall_protocol::content::get_policy_owner;
use epochwall_protocol::messages::VmSpec;
use serde::{Deserialize, Serialize};

use super::VmEdit;
use crate::command::Refusal;

/// The form that an edit gives the tenant's lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyLists {
    /// The additional NICs lose their lists.
    Shared,
    /// If the NICs have shared a list, each gets a copy of it.
    PerNic,
}

impl VmEdit {
    /// Whether the edit says anything about the lists of the additional NICs.
    pub(super) fn decides_nic_policies(&self) -> bool {
        self.policy_lists.is_some() || self.iter_nic_lists().next().is_some()
    }

    /// Yields each additional NIC that the edit gives a list, with that list.
    pub(super) fn iter_nic_lists(&self) -> impl Iterator<Item = (&Id, &[Id])> + Clone {
        let listed = self.additional_nics.iter().flatten().filter_map(|(id, nic)| Some((id, nic.get_policies()?)));
        listed.chain(self.nic_policies.iter().map(|edit| (&edit.0, &edit.1[..])))
    }

    /// Yields the policies of every list that the edit gives.
    pub fn iter_policies(&self) -> impl Iterator<Item = &Id> + Clone {
        let lists = self.operator_policies.iter().chain(&self.policies).flatten();
        lists.chain(self.iter_nic_lists().flat_map(|(_, policies)| policies))
    }

    /// Refuses a write of `policies` whose author may take it for the list of every NIC of the VM `id`.
    pub(super) fn check_list_target(&self, id: &Id, old: &VmSpec) -> Result<(), Refusal> {
        let names_nics =
            self.policy_lists.is_some() || self.additional_nics.as_ref().is_some_and(|nics| !nics.is_empty());
        match self.policies.is_some() && !names_nics && old.identity.has_nic_policies() {
            true => Err(Refusal::AmbiguousPolicies(id.clone())),
            false => Ok(()),
        }
    }

    /// Returns the additional NICs after the edit of `old`. A NIC keeps the `policies` and the `network` that it omits,
    /// unless the edit replaces the VM's tenant and `policies`, and the previous tenant could still edit the NIC's rules.
    pub(super) fn resolve_additional_nics(&self, old: &VmSpec) -> Vec<(Id, NicIdentity)> {
        let mut nics = self.additional_nics.as_ref().unwrap_or(&old.identity.additional_nics).clone();
        let is_split = *self.policy_lists == Some(PolicyLists::PerNic) && !old.identity.has_nic_policies();
        let is_reassigned = self.policies.is_some() && self.tenant.as_ref().is_some_and(|tenant| *tenant != old.tenant);
        let is_foreign = |policy: &Id| is_reassigned && get_policy_owner(policy) == Some(old.tenant.as_str());
        for (id, nic) in &mut nics {
            if let Some(old_nic) = old.identity.find_nic(Some(id.as_str())) {
                let is_cleared = self.cleared_networks.as_ref().is_some_and(|ids| ids.contains(id));
                *nic.network = nic.network.take().or_else(|| old_nic.network.0.clone().filter(|_| !is_cleared));
                if let (None, Some(policies)) = (nic.get_policies(), old_nic.get_policies()) {
                    // The rest of the list could allow what a removed policy has denied.
                    nic.set_policies(Some(if policies.iter().any(is_foreign) {
                        Vec::new()
                    } else {
                        policies.to_vec()
                    }));
                }
            }
            match self.nic_policies.as_deref() {
                _ if *self.policy_lists == Some(PolicyLists::Shared) => nic.set_policies(None),
                Some((target, policies)) if target == id => nic.set_policies(Some(policies.clone())),
                _ if is_split && nic.policies.is_none() => nic.set_policies(Some(old.policies.clone())),
                _ => {}
            }
        }
        nics
    }

    /// Returns a function that empties each list of the edited specification which the edit does not give, if the edit takes
    /// the VM from the tenant of `old`, and that tenant could still edit the list's rules.
    pub(super) fn plan_inherited_list_removal(&self, old: &VmSpec) -> Option<impl FnOnce(&mut VmSpec) + use<>> {
        self.tenant.as_ref().filter(|tenant| **tenant != old.tenant)?;
        let (former_tenant, gives_primary_list) = (old.tenant.clone(), self.policies.is_some());
        let given_nics = Vec::from_iter(self.iter_nic_lists().map(|(nic, _)| nic.clone()));
        Some(move |spec: &mut VmSpec| {
            if !gives_primary_list && has_policy_of(&spec.policies, &former_tenant) {
                spec.policies.clear();
            }
            let nics = spec.identity.additional_nics.iter_mut();
            clear_lists_of_tenant(nics.filter(|(id, _)| !given_nics.contains(id)), &former_tenant);
        })
    }

    /// In a tenant's edit, a NIC with nothing but its id and its list keeps its other fields.
    pub(super) fn complete_tenant_nics(&mut self, old: &VmSpec) {
        if !self.decides_nic_policies() {
            return;
        }
        for (id, nic) in self.additional_nics.iter_mut().flatten() {
            let policies = nic.policies.clone();
            if let Some(old_nic) = old.identity.find_nic(Some(id.as_str()))
                && *nic == (NicIdentity { policies: policies.clone(), ..NicIdentity::default() })
            {
                *nic = NicIdentity { policies, ..old_nic.clone() };
            }
        }
    }
}

fn has_policy_of(policies: &[Id], tenant: &Id) -> bool {
    policies.iter().any(|policy| get_policy_owner(policy) == Some(tenant.as_str()))
}

/// Empties each list that has a policy of `tenant`. The rest of it could allow what that policy has denied.
pub(super) fn clear_lists_of_tenant<'a>(nics: impl IntoIterator<Item = &'a mut (Id, NicIdentity)>, tenant: &Id) {
    for (_, nic) in nics {
        if nic.get_policies().is_some_and(|policies| has_policy_of(policies, tenant)) {
            nic.set_policies(Some(Vec::new()));
        }
    }
}

/// Checks the form and the lengths of the lists of the VM `id`, and that no NIC has a policy twice.
pub(super) fn check_nic_lists(id: &Id, spec: &VmSpec) -> Result<(), Refusal> {
    if !spec.identity.has_nic_policies() {
        return Ok(());
    }
    let count = spec.iter_tenant_policies().count();
    if count > MAX_NIC_POLICIES_PER_VM {
        return Err(Refusal::TooManyNicPolicies { vm: id.clone(), count });
    }
    for (nic_id, nic) in &spec.identity.additional_nics {
        let policies =
            nic.get_policies().ok_or_else(|| Refusal::MixedPolicyLists { vm: id.clone(), nic: nic_id.clone() })?;
        if policies.len() > MAX_POLICIES_PER_VM {
            return Err(Refusal::TooManyPolicies { vm: id.clone(), count: policies.len(), limit: MAX_POLICIES_PER_VM });
        }
        for (position, policy) in policies.iter().enumerate() {
            if spec.operator_policies.contains(policy) || policies[..position].contains(policy) {
                return Err(Refusal::RepeatedPolicy { vm: id.clone(), policy: policy.clone() });
            }
        }
    }
    for nic in spec.identity.iter_nics() {
        let Some(network) = nic.get_network() else { continue };
        let mut peers = spec.identity.iter_nics().filter(|other| other.get_network() == Some(network));
        if peers.any(|other| spec.get_nic_policies(other) != spec.get_nic_policies(nic)) {
            return Err(Refusal::UnequalNetworkPolicies { vm: id.clone(), network: network.clone() });
        }
    }
    Ok(())
}

/// Yields `None` for the primary NIC, and then the ids of the others.
fn iter_nic_ids(spec: &VmSpec) -> impl Iterator<Item = Option<&str>> {
    [None].into_iter().chain(spec.identity.additional_nics.iter().map(|(id, _)| Some(id.as_str())))
}

/// Returns the tenant's tier on `nic`. A shared list also covers a missing NIC, whose connections stay in the table.
fn get_list<'a>(spec: &'a VmSpec, nic: Option<&str>) -> &'a [Id] {
    match spec.identity.find_nic(nic) {
        Some(nic) => spec.get_nic_policies(nic),
        None if spec.identity.has_nic_policies() => &[],
        None => &spec.policies,
    }
}

/// Whether the lists of the two specifications have one form, and give each NIC the same policies in the same order.
pub(super) fn has_equal_lists(old: &VmSpec, new: &VmSpec) -> bool {
    old.operator_policies == new.operator_policies
        && old.identity.has_nic_policies() == new.identity.has_nic_policies()
        && old.iter_tenant_policies().eq(new.iter_tenant_policies())
        && iter_nic_ids(old).chain(iter_nic_ids(new)).all(|nic| get_list(old, nic) == get_list(new, nic))
}

/// Whether `policy`, which `old` has, stops applying to any NIC. It may stay on another.
pub(super) fn is_detached(old: &VmSpec, new: &VmSpec, policy: &Id) -> bool {
    let applies = |spec: &VmSpec, nic| spec.operator_policies.contains(policy) || get_list(spec, nic).contains(policy);
    iter_nic_ids(old).chain(iter_nic_ids(new)).any(|nic| applies(old, nic) && !applies(new, nic))
}

/// Returns a policy that a NIC gets in `new`, and that the VM's tenant does not own.
pub(super) fn find_foreign_attachment<'a>(old: &VmSpec, new: &'a VmSpec) -> Option<&'a Id> {
    iter_nic_ids(new).find_map(|nic| {
        let is_foreign = |policy: &&Id| get_policy_owner(policy) != Some(old.tenant.as_str());
        get_list(new, nic).iter().filter(is_foreign).find(|policy| !get_list(old, nic).contains(policy))
    })
}
