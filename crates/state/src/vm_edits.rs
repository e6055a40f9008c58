//! Partial and conditional writes of VMs. They are resolved when the entry is applied, so no stale read decides them.

use epochwall_address_set::AddressSet;
use epochwall_encoding::{Extension, tags};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, MacAddress, NicIdentity, RuleSet, VmIdentity};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::messages::VmSpec;
use serde::{Deserialize, Serialize};

use super::nic_policies::find_foreign_attachment;
use super::parallel::try_map_vms;
use super::references::VersionCache;
use super::{PolicyLists, State};
use crate::command::{Author, BulkVm, Command, LostWrite, Outcome, Refusal};

/// The fields of a [`VmSpec`] to change. `None` keeps the current value.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VmEdit {
    /// Whether a missing VM is created, with the default of each omitted field. That needs `tenant`.
    pub can_create: bool,
    pub tenant: Option<Id>,
    pub operator_policies: Option<Vec<Id>>,
    pub policies: Option<Vec<Id>>,
    pub mac: Option<Option<MacAddress>>,
    pub addresses: Option<Vec<IpNet>>,
    pub source_check: Option<bool>,
    pub additional_macs: Option<Vec<MacAddress>>,
    pub dhcp_servers: Option<Vec<std::net::IpAddr>>,
    pub serves_dhcp: Option<bool>,
    pub advertises_routers: Option<bool>,
    /// A NIC without `policies` or `network` keeps that value.
    pub additional_nics: Option<Vec<(Id, NicIdentity)>>,
    pub network: Extension<Option<Id>, { tags::EDIT_NETWORK }>,
    pub log_drops: Extension<bool, { tags::EDIT_LOG_DROPS }>,
    /// Without it, a change of the tenant ends observe mode.
    pub is_observed: Extension<bool, { tags::EDIT_IS_OBSERVED }>,
    pub policy_lists: Extension<PolicyLists, { tags::EDIT_POLICY_LISTS }>,
    /// An additional NIC with its new list.
    pub nic_policies: Extension<Box<(Id, Vec<Id>)>, { tags::EDIT_NIC_POLICIES }>,
    /// Those of `additional_nics` that lose their network.
    pub cleared_networks: Extension<Vec<Id>, { tags::EDIT_CLEARED_NETWORKS }>,
}

/// The fields that reconciliation compares. The first [`RELEASED_SPEC_FIELD_COUNT`] are those of release 0.3.
pub(super) const SPEC_FIELD_COUNT: usize = 13;
pub(super) const RELEASED_SPEC_FIELD_COUNT: usize = 11;

/// Defines what depends on the order of the fields, which snapshots store. A field of a specification has the path given.
macro_rules! define_field_order {
    ($($field:ident: $($path:ident).+),+) => {
        impl VmEdit {
            /// Returns for each field whether the edit sets it.
            pub fn list_given_fields(&self) -> [bool; SPEC_FIELD_COUNT] {
                // The pattern is exhaustive, so that a new field cannot be left out.
                let Self {
                    can_create: _, is_observed: _, policy_lists: _, nic_policies: _, cleared_networks: _, $($field),+
                } = self;
                [$($field.is_some()),+]
            }
        }

        /// Replaces the `selected` fields of `spec` with those of `other`.
        pub(crate) fn copy_fields(mut spec: VmSpec, other: &VmSpec, selected: [bool; SPEC_FIELD_COUNT]) -> VmSpec {
            let [$($field),+] = selected;
            $(if $field {
                spec.$($path).+.clone_from(&other.$($path).+);
            })+
            spec
        }
    };
}

define_field_order!(
    tenant: tenant,
    operator_policies: operator_policies,
    policies: policies,
    mac: identity.primary_nic.mac,
    addresses: identity.primary_nic.addresses,
    source_check: identity.primary_nic.source_check,
    additional_macs: identity.primary_nic.additional_macs,
    dhcp_servers: identity.primary_nic.dhcp_servers,
    serves_dhcp: identity.primary_nic.serves_dhcp,
    advertises_routers: identity.primary_nic.advertises_routers,
    additional_nics: identity.additional_nics,
    network: identity.primary_nic.network,
    log_drops: identity.drop_logging
);

impl VmEdit {
    pub(super) fn apply_to(self, old: VmSpec) -> VmSpec {
        let additional_nics = self.resolve_additional_nics(&old);
        let VmIdentity { primary_nic: old_nic, observation, drop_logging, additional_nics: _ } = old.identity;
        let has_same_tenant = self.tenant.as_ref().is_none_or(|tenant| *tenant == old.tenant);
        let is_observed = self.is_observed.unwrap_or(observation.is_some() && has_same_tenant);
        VmSpec {
            tenant: self.tenant.unwrap_or(old.tenant),
            operator_policies: self.operator_policies.unwrap_or(old.operator_policies),
            policies: self.policies.unwrap_or(old.policies),
            identity: VmIdentity {
                primary_nic: NicIdentity {
                    mac: self.mac.unwrap_or(old_nic.mac),
                    addresses: self.addresses.unwrap_or(old_nic.addresses),
                    source_check: self.source_check.unwrap_or(old_nic.source_check),
                    additional_macs: self.additional_macs.unwrap_or(old_nic.additional_macs),
                    dhcp_servers: self.dhcp_servers.unwrap_or(old_nic.dhcp_servers),
                    serves_dhcp: self.serves_dhcp.unwrap_or(old_nic.serves_dhcp),
                    advertises_routers: self.advertises_routers.unwrap_or(old_nic.advertises_routers),
                    network: self.network.0.map_or(old_nic.network, |network| Extension(network.map(Into::into))),
                    policies: Extension::NONE,
                },
                additional_nics,
                observation: Extension(is_observed.then_some(())),
                drop_logging: Extension(self.log_drops.unwrap_or(drop_logging.is_some()).then_some(())),
            },
        }
    }

    /// Whether the edit may give a VM a field that an agent of release 0.3 would ignore.
    fn needs_level_4(&self) -> bool {
        let has_new_field = |(_, nic): &(Id, NicIdentity)| nic.policies.is_some() || nic.network.is_some();
        [*self.log_drops, *self.is_observed].contains(&Some(true))
            || matches!(*self.network, Some(Some(_)))
            || *self.policy_lists == Some(PolicyLists::PerNic)
            || self.nic_policies.is_some()
            || self.additional_nics.iter().flatten().any(has_new_field)
    }
}

impl Command {
    /// Whether the command's request needs [`required_level`](crate::command::Request::required_level) 4 for a VM's fields.
    pub fn has_level_4_vm_fields(&self) -> bool {
        match self {
            Self::EditVm { edit, .. }
            | Self::ReconcileVm { write: LostWrite::Create(edit) | LostWrite::Edit(edit), .. } => edit.needs_level_4(),
            Self::EditNics { edit, .. } => edit.fields.needs_level_4(),
            Self::EditBulk(bulk) => bulk.vms.iter().any(|(_, edit, _)| edit.needs_level_4()),
            _ => false,
        }
    }
}

/// Puts all address sets and policies, then edits all VMs, or changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BulkEdit {
    pub address_sets: Vec<(Id, AddressSet)>,
    pub policies: Vec<(Id, RuleSet)>,
    /// Each VM with its edit and its first placement, as in [`BulkVm`].
    pub vms: Vec<(Id, VmEdit, Option<Id>)>,
    /// The versions that policies and VMs must have before the entry. 0 means that one must not exist.
    pub expected_policy_versions: Vec<(Id, Revision)>,
    pub expected_vm_versions: Vec<(Id, Revision)>,
    /// The same for address sets. It needs [`LEVEL_5`].
    pub expected_set_versions: Extension<Vec<(Id, Revision)>, { tags::EXPECTED_SET_VERSIONS }>,
}

impl State {
    /// With `tenant`, the VM must be that tenant's, and only its lists and `log_drops` may change.
    pub(super) fn edit_vm(&mut self, id: Id, mut edit: VmEdit, tenant: Option<Id>) -> Result<Outcome, Refusal> {
        let Some(tenant) = tenant else {
            let spec = self.resolve_edit(&id, edit)?;
            return self.put_vm(id, spec);
        };
        let vm = self.get_vm(id.as_str()).filter(|vm| vm.spec.tenant == tenant);
        let old = &vm.ok_or_else(|| Refusal::VmNotFound(id.clone()))?.spec;
        edit.complete_tenant_nics(old);
        let new = self.resolve_edit(&id, edit)?;
        if let Some(field) = find_changed_operator_field(old, &new) {
            return Err(Refusal::OperatorField(field));
        }
        if let Some(policy) = find_foreign_attachment(old, &new) {
            return Err(Refusal::ForeignPolicy { policy: policy.clone(), tenant });
        }
        self.put_vm(id, new)
    }

    pub(super) fn edit_bulk(&mut self, bulk: BulkEdit, author: Option<&Author>) -> Result<Outcome, Refusal> {
        let check_version = |kind, (id, expected): &(Id, Revision), actual| match *expected == actual {
            true => Ok(()),
            false => Err(Refusal::ItemVersionMismatch { kind, id: id.clone(), expected: *expected, actual }),
        };
        for item in &bulk.expected_policy_versions {
            check_version("policy", item, self.get_policy_version(&item.0))?;
        }
        for item in bulk.expected_set_versions.iter().flatten() {
            check_version("address set", item, self.get_version(&DependencyId::Set(item.0.clone())))?;
        }
        let mut cache = VersionCache::default();
        for item in &bulk.expected_vm_versions {
            let version = self
                .get_vm(item.0.as_str())
                .map_or(Revision::ZERO, |vm| self.get_cached_vm_version(&item.0, vm, &mut cache));
            check_version("VM", item, version)?;
        }
        let resolve_vm = |(id, edit, host)| Ok(BulkVm { spec: self.resolve_edit(&id, edit)?, id, host });
        let vms = try_map_vms::<_, _, Refusal>(bulk.vms, resolve_vm)?;
        self.load_bulk(bulk.address_sets, bulk.policies, vms, author)
    }

    /// From [`LEVEL_5`] on, a VM that changes its tenant inherits no list with a policy of the former one.
    pub(super) fn apply_vm_edit(&self, edit: VmEdit, old: VmSpec) -> VmSpec {
        let remove_inherited_lists = edit.plan_inherited_list_removal(&old).filter(|_| self.feature_level >= LEVEL_5);
        let mut spec = edit.apply_to(old);
        if let Some(remove_inherited_lists) = remove_inherited_lists {
            remove_inherited_lists(&mut spec);
        }
        spec
    }

    pub(super) fn resolve_edit(&self, id: &Id, edit: VmEdit) -> Result<VmSpec, Refusal> {
        let old = match (self.get_vm(id.as_str()), &edit.tenant) {
            (Some(vm), _) => vm.spec.clone(),
            (None, Some(tenant)) if edit.can_create => VmSpec {
                tenant: tenant.clone(),
                operator_policies: Vec::new(),
                policies: Vec::new(),
                identity: VmIdentity::default(),
            },
            (None, _) => return Err(Refusal::VmNotFound(id.clone())),
        };
        edit.check_list_target(id, &old)?;
        let named_nic = edit.nic_policies.as_ref().map(|edit| edit.0.clone());
        let keeps_nic_lists = old.identity.has_nic_policies() && *edit.policy_lists != Some(PolicyLists::Shared);
        let spec = self.apply_vm_edit(edit, old);
        // If no NIC were left with a list, the primary NIC's would apply to the new ones.
        if let Some((nic, _)) = spec.identity.additional_nics.first()
            && keeps_nic_lists
            && !spec.identity.has_nic_policies()
        {
            return Err(Refusal::MissingNicPolicies { vm: id.clone(), nic: nic.clone() });
        }
        match named_nic.filter(|nic| spec.identity.find_nic(Some(nic.as_str())).is_none()) {
            Some(nic) => Err(Refusal::UnknownNic { vm: id.clone(), nic }),
            None => Ok(spec),
        }
    }
}

fn find_changed_operator_field(old: &VmSpec, new: &VmSpec) -> Option<&'static str> {
    // The patterns are exhaustive, so that a new field cannot be left out.
    let VmSpec { tenant, operator_policies, policies: _, identity } = old;
    let VmIdentity { primary_nic, additional_nics, observation, drop_logging: _ } = identity;
    let omit_list =
        |(id, nic): &(Id, NicIdentity)| (id.clone(), NicIdentity { policies: Extension::NONE, ..nic.clone() });
    let new_nic = &new.identity.primary_nic;
    let NicIdentity {
        mac,
        addresses,
        source_check,
        additional_macs,
        dhcp_servers,
        serves_dhcp,
        advertises_routers,
        network,
        policies: _,
    } = primary_nic;
    let differences = [
        ("tenant", *tenant != new.tenant),
        ("operator_policies", *operator_policies != new.operator_policies),
        ("mac", *mac != new_nic.mac),
        ("addresses", *addresses != new_nic.addresses),
        ("source_check", *source_check != new_nic.source_check),
        ("additional_macs", *additional_macs != new_nic.additional_macs),
        ("dhcp_servers", *dhcp_servers != new_nic.dhcp_servers),
        ("serves_dhcp", *serves_dhcp != new_nic.serves_dhcp),
        ("advertises_routers", *advertises_routers != new_nic.advertises_routers),
        (
            "additional_nics",
            additional_nics.iter().map(omit_list).ne(new.identity.additional_nics.iter().map(omit_list)),
        ),
        ("network", *network != new_nic.network),
        ("mode", *observation != new.identity.observation),
    ];
    differences.into_iter().find_map(|(field, is_changed)| is_changed.then_some(field))
}
