//! What requests have been answered since a restore. A write that changed nothing is an answer too, so versions cannot
//! replace this record. It is empty unless a restore was made at [`LEVEL_3`](epochwall_protocol::feature_level::LEVEL_3).

mod fleet;
mod nic_lists;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, NicIdentity};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::{HistoryId, Revision};
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(super) use self::fleet::FleetAnswers;
use self::nic_lists::{NicListAnswers, iter_network_subjects};
use super::vm_edits::{RELEASED_SPEC_FIELD_COUNT, SPEC_FIELD_COUNT};
use super::{NicAnswers, PolicyLists, State, Tables, VmEdit};
use crate::command::{Command, LostWrite};

/// Beyond this many records, a deleted policy or address set gets none, and reconciliation may name it again.
const DEPENDENCY_LIMIT: usize = 100_000;

/// The revision of the last answer about each part of a VM, or 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VmAnswers {
    /// In the order of [`VmEdit::list_given_fields`].
    #[serde(serialize_with = "serialize_fields::<_, RELEASED_SPEC_FIELD_COUNT, _>")]
    #[serde(deserialize_with = "deserialize_fields::<_, RELEASED_SPEC_FIELD_COUNT, _>")]
    pub fields: [Revision; SPEC_FIELD_COUNT],
    pub placement: Revision,
    pub deletion: Revision,
    /// Of a write of the whole specification, which decides every additional NIC, apart from `network` and `policies`.
    pub replacement: Revision,
    /// The additional NICs before the first edit of that list in a history, with the revision of that edit. A client may send the whole
    /// list to change one NIC, so an edit answers only what differs from this.
    pub unedited_nics: Option<(Revision, Vec<(Id, NicIdentity)>)>,
    nic_lists: Extension<Box<NicListAnswers>, { tags::NIC_LIST_ANSWERS }>,
}

type AddedFields = Extension<Vec<Revision>, { tags::ADDED_FIELD_ANSWERS }>;

/// Release 0.3 has the first `RELEASED` of `fields`.
pub(super) fn serialize_fields<S: Serializer, const RELEASED: usize, const N: usize>(
    fields: &[Revision; N],
    serializer: S,
) -> Result<S::Ok, S::Error>
where
    [Revision; RELEASED]: Serialize,
{
    let (released, added) = fields.split_first_chunk::<RELEASED>().expect("no field is removed");
    let added: AddedFields = Extension(added.iter().any(|&last| last != Revision::ZERO).then(|| added.to_vec()));
    (released, added).serialize(serializer)
}

pub(super) fn deserialize_fields<'de, D: Deserializer<'de>, const RELEASED: usize, const N: usize>(
    deserializer: D,
) -> Result<[Revision; N], D::Error>
where
    [Revision; RELEASED]: Deserialize<'de>,
{
    let (released, added) = <([Revision; RELEASED], AddedFields)>::deserialize(deserializer)?;
    let mut revisions = released.into_iter().chain(added.0.unwrap_or_default());
    Ok(std::array::from_fn(|_| revisions.next().unwrap_or(Revision::ZERO)))
}

#[derive(Clone, Debug, Default)]
pub struct Answers {
    pub vms: OrdMap<Id, VmAnswers>,
    /// For each of `vms` that reconciliation has written, its answers without those writes. They only repeat one host's
    /// claim, so they must not hide the newer claim of a host that reports later.
    pub reconciled_vms: OrdMap<Id, VmAnswers>,
    /// The additional NICs of each of `vms` that a request has named, with the latest answer last.
    pub nics: OrdMap<Id, Vec<(Id, NicAnswers)>>,
    /// The revision of each last replacement or deletion. A patch says nothing about the other rules.
    pub dependencies: OrdMap<DependencyId, Revision>,
    /// The revision of the last write of the list of fleet policies. See [`FleetAnswers`].
    pub fleet: Option<Revision>,
    /// The last history in which a reconciliation was finished, which covers every earlier one.
    pub reconciled_history: Option<HistoryId>,
}

impl Answers {
    fn update_vm(&mut self, id: Id, is_reconciliation: bool, update: impl Fn(&mut VmAnswers)) {
        if !is_reconciliation {
            self.reconciled_vms.get_mut(&id).into_iter().for_each(&update);
        }
        update(self.vms.entry(id).or_default());
    }

    /// Forgets the answers up to `revision`.
    pub(super) fn remove_through(&mut self, revision: Revision) {
        let is_later = |answers: &VmAnswers| {
            answers.fields.iter().chain([&answers.placement, &answers.deletion]).any(|&other| other > revision)
        };
        self.vms = std::mem::take(&mut self.vms).into_iter().filter(|(_, answers)| is_later(answers)).collect();
        self.nics = std::mem::take(&mut self.nics).into_iter().filter(|(id, _)| self.vms.contains_key(id)).collect();
        self.reconciled_vms =
            std::mem::take(&mut self.reconciled_vms).into_iter().filter(|(id, _)| self.vms.contains_key(id)).collect();
        self.dependencies =
            std::mem::take(&mut self.dependencies).into_iter().filter(|&(_, other)| other > revision).collect();
    }
}

/// What an accepted command confirms.
pub(super) enum Subject {
    /// Marks the subjects that follow it as those of a reconciliation of this VM.
    Reconciliation(Id),
    Fields(Id, [bool; SPEC_FIELD_COUNT]),
    /// The additional NICs before an edit of them.
    UneditedNics(Id, Vec<(Id, NicIdentity)>),
    /// The list of policies of a VM's additional NIC.
    NicList(Id, Id),
    NicNetwork(Id, Id),
    ListForm(Id, Box<NicListAnswers>),
    /// Every field of a VM, and of each of its additional NICs.
    ExactReplacement(Id),
    Placement(Id),
    Dependency(DependencyId),
    Fleet,
}

const ADDITIONAL_NICS_INDEX: usize = RELEASED_SPEC_FIELD_COUNT - 1;

/// Returns the subjects of an edit that decides some part of the additional NICs, which are `nics` before it.
fn list_partial_nic_subjects(id: &Id, nics: &[(Id, NicIdentity)]) -> [Subject; 2] {
    let given_fields = std::array::from_fn(|index| index == ADDITIONAL_NICS_INDEX);
    [Subject::UneditedNics(id.clone(), nics.to_vec()), Subject::Fields(id.clone(), given_fields)]
}

impl VmAnswers {
    /// Returns whether a request after `revision` has named any part of the additional NICs.
    pub(super) fn has_nic_answer(&self, revision: Revision) -> bool {
        self.fields[ADDITIONAL_NICS_INDEX] > revision
    }

    pub(super) fn from_deletion(deletion: Revision) -> Self {
        Self { deletion, ..Self::default() }
    }
}

impl Tables {
    pub fn get_vm_answers(&self, id: &Id) -> VmAnswers {
        self.answers.vms.get(id).cloned().unwrap_or_default()
    }

    /// Like [`Self::get_vm_answers`], without the writes of reconciliation.
    pub fn get_request_answers(&self, id: &Id) -> VmAnswers {
        self.answers.reconciled_vms.get(id).cloned().unwrap_or_else(|| self.get_vm_answers(id))
    }

    /// Returns whether [`Command::RecordReplacement`] would tell reconciliation anything about `id`.
    pub fn needs_replacement_record(&self, id: &DependencyId) -> bool {
        !self.restore_sources.is_empty()
            && self.answers.dependencies.get(id).is_none_or(|&last| last < Revision(self.history))
    }
}

impl State {
    /// The API proposes no other command that writes a VM's specification, but `EditNics`, which records its own answers.
    pub(super) fn list_subjects(&self, command: &Command) -> Vec<Subject> {
        if self.restore_sources.is_empty() {
            return Vec::new();
        }
        match command {
            // A tenant may repeat the other fields, but does not decide them.
            Command::EditVm { id, edit, tenant: Some(_) } => {
                let fields = VmEdit { policies: edit.policies.clone(), log_drops: edit.log_drops, ..VmEdit::default() };
                [Subject::Fields(id.clone(), fields.list_given_fields())]
                    .into_iter()
                    .chain(self.list_nic_list_subjects(id, edit))
                    .collect()
            }
            Command::EditVm { id, edit, tenant: None } => self.list_edit_subjects(id, edit),
            Command::ReconcileVm { id, write: LostWrite::Create(edit) | LostWrite::Edit(edit) } => {
                // The answers about single NICs are those of requests alone.
                let subjects = match self.feature_level >= LEVEL_5 {
                    true => [Subject::Fields(id.clone(), edit.list_given_fields())]
                        .into_iter()
                        .chain(edit.additional_nics.as_ref().map(|_| Subject::ExactReplacement(id.clone())))
                        .collect(),
                    false => self.list_edit_subjects(id, edit),
                };
                [Subject::Reconciliation(id.clone())].into_iter().chain(subjects).collect()
            }
            Command::ReconcileVm { id, write: LostWrite::Place { .. } } => {
                vec![Subject::Reconciliation(id.clone()), Subject::Placement(id.clone())]
            }
            Command::PutVm { id, .. } => [Subject::Fields(id.clone(), [true; _])]
                .into_iter()
                .chain((self.feature_level >= LEVEL_5).then(|| Subject::ExactReplacement(id.clone())))
                .collect(),
            Command::PlaceVm { id, .. }
            | Command::UnplaceVm { id, .. }
            | Command::PrepareMigration { id, .. }
            | Command::PrepareMigrationAtEpoch { id, .. }
            | Command::FinishMigration { id, .. }
            | Command::RestageMigration { id, .. }
            | Command::RevertMigration { id, .. }
            | Command::CutOverAtVersion { id, .. } => vec![Subject::Placement(id.clone())],
            Command::EditBulk(bulk) => {
                let sets = bulk.address_sets.iter().map(|(id, _)| DependencyId::Set(id.clone()));
                let policies = bulk.policies.iter().map(|(id, _)| DependencyId::Policy(id.clone()));
                let fields = bulk.vms.iter().flat_map(|(id, edit, _)| self.list_edit_subjects(id, edit));
                let placed_vms = bulk.vms.iter().filter(|(.., host)| host.is_some());
                let placements = placed_vms.map(|(id, ..)| Subject::Placement(id.clone()));
                sets.chain(policies).map(Subject::Dependency).chain(fields).chain(placements).collect()
            }
            Command::PutPolicy { .. }
            | Command::DeletePolicy { .. }
            | Command::PutAddressSet { .. }
            | Command::DeleteAddressSet { .. } => Vec::from_iter(command.get_dependency_id().map(Subject::Dependency)),
            Command::Transact(writes) => writes.iter().flat_map(|write| self.list_subjects(&write.command)).collect(),
            // From level 5, such a write records its own answers.
            Command::SetFleetPolicies { .. } | Command::WriteFleetPolicies(_) if self.feature_level < LEVEL_5 => {
                vec![Subject::Fleet]
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn list_edit_subjects(&self, id: &Id, edit: &VmEdit) -> Vec<Subject> {
        if self.restore_sources.is_empty() {
            return Vec::new();
        }
        let (mut subjects, mut given_fields) = (self.list_nic_list_subjects(id, edit), edit.list_given_fields());
        if let Some((vm, nics)) = self.get_vm(id.as_str()).zip(edit.additional_nics.as_ref()) {
            subjects.extend(list_partial_nic_subjects(id, &vm.spec.identity.additional_nics));
            given_fields[ADDITIONAL_NICS_INDEX] =
                self.feature_level >= LEVEL_5 || edit.resolve_additional_nics(&vm.spec) == *nics;
        }
        if self.feature_level >= LEVEL_5 {
            subjects.extend(iter_network_subjects(id, edit));
        }
        subjects.push(Subject::Fields(id.clone(), given_fields));
        subjects
    }

    fn list_nic_list_subjects(&self, id: &Id, edit: &VmEdit) -> Vec<Subject> {
        if self.feature_level >= LEVEL_5 {
            return self.list_explicit_list_subjects(id, edit);
        }
        let Some(vm) = self.get_vm(id.as_str()).filter(|_| edit.decides_nic_policies()) else { return Vec::new() };
        let nics = &vm.spec.identity.additional_nics;
        let cleared = nics.iter().map(|(nic, _)| nic).filter(|_| *edit.policy_lists == Some(PolicyLists::Shared));
        let decided = edit.iter_nic_lists().map(|(nic, _)| nic).chain(cleared);
        let lists = decided.map(|nic| Subject::NicList(id.clone(), nic.clone()));
        list_partial_nic_subjects(id, nics).into_iter().chain(lists).collect()
    }

    pub(super) fn record_answers(&mut self, subjects: impl IntoIterator<Item = Subject>) {
        if self.restore_sources.is_empty() {
            return;
        }
        let (revision, history) = (self.revision, self.history);
        let mut is_reconciliation = false;
        for subject in subjects {
            match subject {
                Subject::Reconciliation(id) => {
                    is_reconciliation = true;
                    let request_answers = self.get_request_answers(&id);
                    self.tables.answers.reconciled_vms.insert(id, request_answers);
                }
                Subject::Fields(id, given_fields) => self.tables.answers.update_vm(id, is_reconciliation, |answers| {
                    let VmAnswers { fields, replacement, unedited_nics, .. } = answers;
                    if !given_fields[..RELEASED_SPEC_FIELD_COUNT].contains(&false) {
                        (*replacement, *unedited_nics) = (revision, None);
                    }
                    fields.iter_mut().zip(given_fields).filter(|(_, is_given)| *is_given).for_each(|(last, _)| {
                        *last = revision;
                    });
                }),
                Subject::UneditedNics(id, nics) => self.tables.answers.update_vm(id, is_reconciliation, |answers| {
                    if answers.unedited_nics.as_ref().is_none_or(|(first_edit, _)| *first_edit < Revision(history)) {
                        answers.unedited_nics = Some((revision, nics.clone()));
                    }
                }),
                Subject::NicList(id, nic) => self.record_nic_list_answer(&id, &nic),
                Subject::NicNetwork(id, nic) => self.record_nic_network_answer(&id, &nic),
                Subject::ListForm(id, lists) => self.tables.answers.update_vm(id, is_reconciliation, |answers| {
                    let exact_replacement = answers.get_list_answers().exact_replacement;
                    *answers.nic_lists = Some(Box::new(NicListAnswers { exact_replacement, ..*lists.clone() }));
                }),
                Subject::ExactReplacement(id) => self.tables.answers.update_vm(id, is_reconciliation, |answers| {
                    answers.nic_lists.get_or_insert_default().exact_replacement = revision;
                }),
                Subject::Placement(id) => {
                    self.tables.answers.update_vm(id, is_reconciliation, |answers| answers.placement = revision);
                }
                Subject::Dependency(id) => {
                    if self.get_version(&id) == Revision::ZERO && self.answers.dependencies.len() >= DEPENDENCY_LIMIT {
                        self.tables.answers.dependencies.remove(&id);
                    } else {
                        self.tables.answers.dependencies.insert(id, revision);
                    }
                }
                Subject::Fleet => self.tables.answers.fleet = Some(revision),
            }
        }
    }
}
