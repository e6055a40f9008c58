//! Tells the author of a write that some of its VMs are in observe mode, where `enforced` does not mean that traffic stops.

use epochwall_policy::Id;
use epochwall_state::State;
use percent_encoding::percent_decode_str;

use crate::audit::get_resource;
use crate::call::Call;

impl Call {
    /// Returns the number of observed VMs that the written resource applies to, or `None` for 0.
    pub fn count_observed_vms(&self) -> Option<usize> {
        let store = Some(&self.api.store).filter(|store| store.has_observed_vms())?;
        let path = percent_decode_str(self.uri.path()).decode_utf8_lossy();
        let resource = get_resource(&path);
        let (collection, id) = resource.split_once('/').map_or((resource, None), |(name, id)| (name, id.parse().ok()));
        store.read_state(|state| self.count_in_state(state, collection, id.as_ref())).filter(|&count| count > 0)
    }

    fn count_in_state(&self, state: &State, collection: &str, id: Option<&Id>) -> usize {
        let count = match (collection, id) {
            ("policies", Some(policy)) => state.count_observed_policy_vms(policy),
            ("address-sets", Some(set)) => state.count_observed_set_uses(set),
            ("vms", Some(vm)) => self.caller.find_vm(state, vm).is_ok_and(|vm| vm.spec.identity.is_observed()).into(),
            // These can write any resource of the caller.
            ("fleet-policies" | "bulk" | "transactions", _) => usize::MAX,
            _ => 0,
        };
        let tenant_count = self.caller.get_tenant().map(|tenant| state.count_observed_tenant_vms(tenant));
        count.min(tenant_count.unwrap_or(state.count_observed_vms()))
    }
}
