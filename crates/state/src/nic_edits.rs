//! Edits of single additional NICs. They need no condition, and tell reconciliation which fields were decided.

use epochwall_encoding::Extension;
use epochwall_policy::{Id, MAX_ADDITIONAL_NICS_PER_VM, NicIdentity};
use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::messages::VmSpec;
use serde::{Deserialize, Serialize};

use super::answers::{deserialize_fields, serialize_fields};
use super::nic_policies::clear_lists_of_tenant;
use super::{State, Tables, VmEdit};
use crate::command::{Outcome, Refusal};

/// The first seven are those of release 0.3, and the last is `policies`.
const NIC_FIELD_COUNT: usize = 9;
/// Beyond this many NICs of one VM, the oldest answers are forgotten, and reconciliation may name those NICs again.
const ANSWERED_NIC_LIMIT: usize = 4 * MAX_ADDITIONAL_NICS_PER_VM;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NicEdit {
    /// Applied first. Each must exist.
    pub removed: Vec<Id>,
    /// The additional NIC that gets the fields of a NIC in `fields`, instead of the primary one. A missing one is added.
    pub nic: Option<Id>,
    /// Its `additional_nics` is ignored. The list of `nic` is in its `nic_policies`.
    pub fields: VmEdit,
}

/// The revision of the last answer about each part of an additional NIC, or 0.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NicAnswers {
    /// In the order of the fields of a [`NicIdentity`].
    #[serde(serialize_with = "serialize_fields::<_, 7, _>", deserialize_with = "deserialize_fields::<_, 7, _>")]
    pub fields: [Revision; NIC_FIELD_COUNT],
    /// Of any edit of the NIC, which confirms that it exists.
    pub edit: Revision,
    /// Also of one that was refused because the NIC was missing.
    pub removal: Revision,
}

/// Moves the fields of a NIC from `edit` to `nic`, and returns which of them were given.
fn move_nic_fields(edit: &mut VmEdit, nic: &mut NicIdentity) -> [bool; NIC_FIELD_COUNT] {
    fn move_field<T>(value: &mut Option<T>, field: &mut T) -> bool {
        value.take().map(|value| *field = value).is_some()
    }
    // The pattern is exhaustive, so that a new field cannot be left out.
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
    } = nic;
    [
        move_field(&mut edit.mac, mac),
        move_field(&mut edit.addresses, addresses),
        move_field(&mut edit.source_check, source_check),
        move_field(&mut edit.additional_macs, additional_macs),
        move_field(&mut edit.dhcp_servers, dhcp_servers),
        move_field(&mut edit.serves_dhcp, serves_dhcp),
        move_field(&mut edit.advertises_routers, advertises_routers),
        move_field(&mut edit.network.take().map(|id| id.map(Into::into)), network),
        edit.nic_policies.is_some(),
    ]
}

/// Makes `edit` give the VM the additional `nics`, each with exactly its `network`.
fn replace_nics(edit: VmEdit, nics: Vec<(Id, NicIdentity)>) -> VmEdit {
    let cleared_networks = Extension::new(nics.iter().map(|(id, _)| id.clone()).collect());
    VmEdit { additional_nics: Some(nics), cleared_networks, ..edit }
}

impl NicEdit {
    /// Edits the additional `nics`. If the edit names one, takes its fields out of `self.fields`, and returns which were given.
    fn apply_to_list(&mut self, nics: &mut Vec<(Id, NicIdentity)>) -> Option<(Id, [bool; NIC_FIELD_COUNT])> {
        nics.retain(|(nic, _)| !self.removed.contains(nic));
        let nic = self.nic.clone()?;
        let index = nics.iter().position(|(other, _)| *other == nic).unwrap_or_else(|| {
            nics.push((nic.clone(), NicIdentity::default()));
            nics.len() - 1
        });
        Some((nic, move_nic_fields(&mut self.fields, &mut nics[index].1)))
    }
}

impl Tables {
    pub fn get_nic_answers(&self, vm: &Id, nic: &Id) -> NicAnswers {
        let mut nics = self.answers.nics.get(vm).into_iter().flatten();
        nics.find(|(id, _)| id == nic).map(|&(_, answers)| answers).unwrap_or_default()
    }
}

impl State {
    /// Returns the additional NICs from which `edit` starts. The resulting edit gives their lists, so the inherited ones that
    /// [`Self::apply_vm_edit`] would empty are emptied here.
    fn copy_inherited_nics(&self, old: &VmSpec, edit: &NicEdit) -> Vec<(Id, NicIdentity)> {
        let mut nics = old.identity.additional_nics.clone();
        if self.feature_level >= LEVEL_5 && edit.fields.tenant.as_ref().is_some_and(|tenant| *tenant != old.tenant) {
            clear_lists_of_tenant(&mut nics, &old.tenant);
        }
        nics
    }

    /// Returns the specification that `edit` would give the VM `id`, if nothing refused it.
    pub(super) fn resolve_nic_edit(&self, id: &Id, mut edit: NicEdit) -> Option<VmSpec> {
        let spec = self.get_vm(id.as_str())?.spec.clone();
        let mut nics = self.copy_inherited_nics(&spec, &edit);
        edit.apply_to_list(&mut nics);
        Some(self.apply_vm_edit(replace_nics(edit.fields, nics), spec))
    }

    pub(super) fn edit_nics(&mut self, id: Id, mut edit: NicEdit) -> Result<Outcome, Refusal> {
        let old = &self.get_vm(id.as_str()).ok_or_else(|| Refusal::VmNotFound(id.clone()))?.spec;
        edit.fields.additional_nics = None;
        edit.fields.check_list_target(&id, old)?;
        let mut nics = self.copy_inherited_nics(old, &edit);
        let list_edit = VmEdit { additional_nics: Some(Vec::new()), ..VmEdit::default() };
        let list_subjects = self.list_edit_subjects(&id, &list_edit);
        let missing: Vec<_> = edit.removed.iter().filter(|nic| nics.iter().all(|(other, _)| other != *nic)).collect();
        if let Some(&nic) = missing.first() {
            // The refusal also tells the caller that they are gone.
            self.record_answers(list_subjects);
            missing.iter().for_each(|nic| self.record_nic_answer(&id, nic, None));
            return Err(Refusal::UnknownNic { vm: id, nic: nic.clone() });
        }
        let edited = edit.apply_to_list(&mut nics);
        if nics.len() > MAX_ADDITIONAL_NICS_PER_VM {
            return Err(Refusal::TooManyNics(id));
        }
        // The list is a subject of its own, so that no edit passes for a replacement of the whole specification.
        let fields = VmEdit { additional_nics: None, can_create: false, ..edit.fields };
        let subjects = Vec::from_iter(self.list_edit_subjects(&id, &fields).into_iter().chain(list_subjects));
        let outcome = self.edit_vm(id.clone(), replace_nics(fields, nics), None)?;
        self.record_answers(subjects);
        edit.removed.iter().for_each(|nic| self.record_nic_answer(&id, nic, None));
        edited.into_iter().for_each(|(nic, given_fields)| self.record_nic_answer(&id, &nic, Some(given_fields)));
        Ok(outcome)
    }

    /// `given_fields` is `None` for a removal.
    fn record_nic_answer(&mut self, vm: &Id, nic: &Id, given_fields: Option<[bool; NIC_FIELD_COUNT]>) {
        if self.restore_sources.is_empty() {
            return;
        }
        self.update_nic_answers(vm, nic, |answers, revision| match given_fields {
            None => answers.removal = revision,
            Some(given_fields) => {
                answers.edit = revision;
                for (last, _) in answers.fields.iter_mut().zip(given_fields).filter(|(_, is_given)| *is_given) {
                    *last = revision;
                }
            }
        });
    }

    /// A tenant may write the list, so this does not confirm that the NIC exists.
    pub(super) fn record_nic_list_answer(&mut self, vm: &Id, nic: &Id) {
        self.update_nic_answers(vm, nic, |answers, revision| answers.fields[NIC_FIELD_COUNT - 1] = revision);
    }

    pub(super) fn record_nic_network_answer(&mut self, vm: &Id, nic: &Id) {
        self.update_nic_answers(vm, nic, |answers, revision| answers.fields[NIC_FIELD_COUNT - 2] = revision);
    }

    fn update_nic_answers(&mut self, vm: &Id, nic: &Id, update: impl FnOnce(&mut NicAnswers, Revision)) {
        let mut answers = self.get_nic_answers(vm, nic);
        update(&mut answers, self.revision);
        let nics = self.tables.answers.nics.entry(vm.clone()).or_default();
        nics.retain(|(id, _)| id != nic);
        nics.push((nic.clone(), answers));
        nics.drain(..nics.len().saturating_sub(ANSWERED_NIC_LIMIT));
    }
}
