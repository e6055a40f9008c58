//! The indexes from a policy or a tenant to its VMs' hosts.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::LazyLock;

use az::Az;
use epochwall_policy::Id;
use epochwall_protocol::HostIndex;
use epochwall_protocol::messages::VmSpec;

use super::groups::GroupSize;
use super::indexes::Indexes;
use super::{HostSet, State, Tables, Vm};

static NO_HOSTS: LazyLock<HostSet> = LazyLock::new(HostSet::default);

/// The number of grants that each host holds on some VMs.
#[derive(Clone, Debug, Default)]
pub(super) struct GrantCounts {
    hosts: HostSet,
    /// The number of further grants of each host that has more than one.
    extra_counts: BTreeMap<HostIndex, u32>,
}

impl GrantCounts {
    /// Sorts the hosts once, where [`Self::add_grants`] would search them for every VM.
    fn from_hosts(mut hosts: Vec<HostIndex>) -> Self {
        hosts.sort_unstable();
        let list_runs = || hosts.chunk_by(PartialEq::eq);
        let repeats = list_runs().filter(|run| run.len() > 1);
        Self {
            hosts: list_runs().map(|run| run[0]).collect(),
            extra_counts: repeats.map(|run| (run[0], run.len().az::<u32>() - 1)).collect(),
        }
    }

    fn add_grants(&mut self, vm: &Vm) {
        for grant in vm.grants.iter().filter(|grant| !self.hosts.insert(grant.host)) {
            *self.extra_counts.entry(grant.host).or_default() += 1;
        }
    }

    fn remove_grants(&mut self, vm: &Vm) {
        for grant in &vm.grants {
            match self.extra_counts.get_mut(&grant.host) {
                Some(1) => _ = self.extra_counts.remove(&grant.host),
                Some(count) => *count -= 1,
                None => assert!(self.hosts.remove(grant.host), "add_attachments indexed every grant"),
            }
        }
    }
}

/// The VMs that one policy is attached to.
#[derive(Clone, Debug, Default)]
pub(super) struct Attachments {
    vm_count: usize,
    /// The number of those that have the policy in `operator_policies`.
    operator_vm_count: usize,
    /// The number of those in observe mode.
    pub observed_vm_count: usize,
    grant_counts: GrantCounts,
    /// Sorted by tenant.
    group_sizes: Vec<(Id, GroupSize)>,
}

impl Attachments {
    fn find_tenant(&self, tenant: &Id) -> Result<usize, usize> {
        self.group_sizes.binary_search_by(|(other, _)| other.cmp(tenant))
    }

    fn add_spec(&mut self, policy: &Id, spec: &VmSpec) {
        self.vm_count += 1;
        self.observed_vm_count += usize::from(spec.identity.is_observed());
        self.operator_vm_count += usize::from(spec.operator_policies.contains(policy));
        let position = self.find_tenant(&spec.tenant).unwrap_or_else(|position| {
            // Nearly every policy has one tenant.
            self.group_sizes.reserve_exact(usize::from(self.group_sizes.is_empty()));
            self.group_sizes.insert(position, (spec.tenant.clone(), GroupSize::default()));
            position
        });
        self.group_sizes[position].1.add_vm(spec, policy);
    }

    fn remove_spec(&mut self, policy: &Id, spec: &VmSpec) {
        self.vm_count -= 1;
        self.observed_vm_count -= usize::from(spec.identity.is_observed());
        self.operator_vm_count -= usize::from(spec.operator_policies.contains(policy));
        let position = self.find_tenant(&spec.tenant).expect("add_spec indexed every tenant");
        self.group_sizes[position].1.remove_vm(spec, policy);
        if self.group_sizes[position].1.vm_count == 0 {
            self.group_sizes.remove(position);
        }
    }
}

pub(super) fn build_attachments(tables: &Tables) -> HashMap<Id, Attachments> {
    let mut policies: HashMap<&Id, (Attachments, Vec<HostIndex>)> = HashMap::new();
    for vm in tables.vms.values() {
        for policy in vm.spec.list_policies() {
            let (counts, hosts) = policies.entry(policy).or_default();
            counts.add_spec(policy, &vm.spec);
            hosts.extend(vm.grants.iter().map(|grant| grant.host));
        }
    }
    let count_grants = |(policy, (counts, hosts)): (&Id, _)| {
        (policy.clone(), Attachments { grant_counts: GrantCounts::from_hosts(hosts), ..counts })
    };
    policies.into_iter().map(count_grants).collect()
}

pub(super) fn build_tenant_hosts(tables: &Tables) -> HashMap<Id, GrantCounts> {
    let mut tenants: HashMap<&Id, Vec<HostIndex>> = HashMap::new();
    for vm in tables.vms.values().filter(|vm| !vm.grants.is_empty()) {
        tenants.entry(&vm.spec.tenant).or_default().extend(vm.grants.iter().map(|grant| grant.host));
    }
    tenants.into_iter().map(|(tenant, hosts)| (tenant.clone(), GrantCounts::from_hosts(hosts))).collect()
}

impl Indexes {
    pub fn add_attachments(&mut self, vm: &Vm) {
        for policy in vm.spec.list_policies() {
            let attachments = self.attachments.entry(policy.clone()).or_default();
            attachments.add_spec(policy, &vm.spec);
            attachments.grant_counts.add_grants(vm);
        }
    }

    /// `old` and `new` have the same specification.
    pub fn replace_attached_grants(&mut self, old: &Vm, new: &Vm) {
        debug_assert_eq!(old.spec, new.spec);
        for policy in new.spec.list_policies() {
            let attachments = self.attachments.get_mut(policy).expect("add_attachments indexed every policy");
            attachments.grant_counts.add_grants(new);
            attachments.grant_counts.remove_grants(old);
        }
    }

    pub fn remove_attachments(&mut self, vm: &Vm) {
        for policy in vm.spec.list_policies() {
            let attachments = self.attachments.get_mut(policy).expect("add_attachments indexed every policy");
            attachments.remove_spec(policy, &vm.spec);
            attachments.grant_counts.remove_grants(vm);
            if attachments.vm_count == 0 {
                self.attachments.remove(policy);
            }
        }
    }

    pub fn update_tenant_hosts(&mut self, old: Option<&Vm>, new: &Vm) {
        if !new.grants.is_empty() {
            self.tenant_hosts.entry(new.spec.tenant.clone()).or_default().add_grants(new);
        }
        if let Some(vm) = old.filter(|old| !old.grants.is_empty())
            && let Some(grant_counts) = self.tenant_hosts.get_mut(&vm.spec.tenant)
        {
            grant_counts.remove_grants(vm);
            if grant_counts.hosts.is_empty() {
                self.tenant_hosts.remove(&vm.spec.tenant);
            }
        }
    }
}

impl State {
    /// Returns the number of VMs that the policy is attached to.
    pub fn count_policy_vms(&self, policy: &str) -> usize {
        self.indexes.attachments.get(policy).map_or(0, |attachments| attachments.vm_count)
    }

    /// Returns the number of VMs that have the policy in a tenant's list.
    pub(super) fn count_tenant_tier_vms(&self, policy: &Id) -> usize {
        self.indexes.attachments.get(policy).map_or(0, |counts| counts.vm_count - counts.operator_vm_count)
    }

    /// Returns whether the policy is a fleet policy, may become one again by a revert, or is in any VM's `operator_policies`.
    pub fn is_operator_policy(&self, policy: &Id) -> bool {
        self.is_fleet_policy(policy.as_str())
            || self.is_pinned_by_revert(policy)
            || self.indexes.attachments.get(policy).is_some_and(|attachments| attachments.operator_vm_count > 0)
    }

    fn is_fleet_policy(&self, policy: &str) -> bool {
        self.fleet.policies.iter().any(|other| other.as_str() == policy)
    }

    /// Returns the hosts that hold any grant.
    pub fn get_occupied_hosts(&self) -> &HostSet {
        &self.indexes.occupied_hosts
    }

    /// Returns [`Self::get_occupied_hosts`] in order.
    pub fn list_occupied_hosts(&self) -> impl Iterator<Item = HostIndex> {
        self.get_occupied_hosts().iter()
    }

    pub(super) fn get_attachment_hosts(&self, policy: &str) -> &HostSet {
        self.indexes.attachments.get(policy).map_or(&NO_HOSTS, |entry| &entry.grant_counts.hosts)
    }

    /// Returns the hosts that hold a grant on a VM that the policy applies to. For a fleet policy, those are all that hold any
    /// grant, whatever its scope.
    pub fn get_policy_hosts(&self, policy: &str) -> &HostSet {
        if self.is_fleet_policy(policy) { self.get_occupied_hosts() } else { self.get_attachment_hosts(policy) }
    }

    /// Returns [`Self::get_policy_hosts`] in order.
    pub fn list_policy_hosts(&self, policy: &str) -> impl Iterator<Item = HostIndex> + use<'_> {
        self.get_policy_hosts(policy).iter()
    }

    /// May return false for a host that has the policy only through its scope.
    pub fn is_policy_on_host(&self, policy: &Id, host: HostIndex) -> bool {
        match self.fleet.get_scope(policy) {
            Some(_) => self.get_attachment_hosts(policy.as_str()).contains(host),
            None => self.get_policy_hosts(policy.as_str()).contains(host),
        }
    }

    /// Returns, in order, the tenants that may have a placed VM which the policy applies to.
    pub fn list_policy_tenants(&self, policy: &Id) -> Vec<&Id> {
        let mut tenants: Vec<_> = match self.is_fleet_policy(policy.as_str()) {
            true => self.indexes.tenant_hosts.keys().collect(),
            false => self.list_group_sizes(policy).iter().map(|(tenant, _)| tenant).collect(),
        };
        tenants.sort_unstable();
        tenants
    }

    /// Returns the hosts that have both `policy` and a VM of `tenant`, if the policy applies to any such VM.
    pub fn get_tenant_policy_hosts(&self, policy: &Id, tenant: &Id) -> Cow<'_, HostSet> {
        let get_tenant_hosts = || self.indexes.tenant_hosts.get(tenant).map_or(&*NO_HOSTS, |counts| &counts.hosts);
        if self.is_fleet_policy(policy.as_str()) {
            return Cow::Borrowed(get_tenant_hosts());
        }
        match self.indexes.attachments.get(policy).filter(|entry| entry.find_tenant(tenant).is_ok()) {
            None => Cow::Borrowed(&NO_HOSTS),
            Some(entry) if entry.group_sizes.len() == 1 => Cow::Borrowed(&entry.grant_counts.hosts),
            Some(entry) => Cow::Owned(HostSet(&*entry.grant_counts.hosts & &**get_tenant_hosts())),
        }
    }

    pub(super) fn list_group_sizes(&self, policy: &Id) -> &[(Id, GroupSize)] {
        self.indexes.attachments.get(policy).map_or(&[], |attachments| &attachments.group_sizes)
    }

    pub(super) fn get_group_size(&self, policy: &Id, tenant: &Id) -> GroupSize {
        let find_size = |entry: &Attachments| Some(entry.group_sizes[entry.find_tenant(tenant).ok()?].1);
        self.indexes.attachments.get(policy).and_then(find_size).unwrap_or_default()
    }
}
