//! Counts the VMs in observe mode, on which an enforced revocation of a tenant's rule stops no traffic.

use epochwall_policy::{Id, Reference};

use super::indexes::Indexes;
use super::{State, Vm};

impl State {
    pub fn count_observed_vms(&self) -> usize {
        self.indexes.observed_vm_count
    }

    pub fn count_observed_tenant_vms(&self, tenant: &Id) -> usize {
        self.indexes.observed_tenant_counts.get(tenant).copied().unwrap_or(0)
    }

    /// Counts those that `policy` applies to.
    pub fn count_observed_policy_vms(&self, policy: &Id) -> usize {
        match self.fleet.policies.contains(policy) {
            true => self.count_observed_vms(),
            false => self.indexes.attachments.get(policy).map_or(0, |attachments| attachments.observed_vm_count),
        }
    }

    /// Counts a VM once for each of its policies that names the address set `set`.
    pub fn count_observed_set_uses(&self, set: &Id) -> usize {
        self.list_referrers(&Reference::Set(set.clone())).map(|policy| self.count_observed_policy_vms(policy)).sum()
    }
}

impl Indexes {
    pub fn update_observed_counts(&mut self, old: Option<&Vm>, new: &Vm) {
        if new.spec.identity.is_observed() {
            self.observed_vm_count += 1;
            *self.observed_tenant_counts.entry(new.spec.tenant.clone()).or_default() += 1;
        }
        if let Some(old) = old.filter(|old| old.spec.identity.is_observed()) {
            self.observed_vm_count -= 1;
            let count = self.observed_tenant_counts.get_mut(&old.spec.tenant).expect("every observed VM is counted");
            *count -= 1;
            if *count == 0 {
                self.observed_tenant_counts.remove(&old.spec.tenant);
            }
        }
    }
}
