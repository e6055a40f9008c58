//! What requests have decided about the form of a VM's lists of policies, and about the fields that a NIC may omit.

use epochwall_policy::Id;
use epochwall_protocol::Revision;
use serde::{Deserialize, Serialize};

use super::{Subject, VmAnswers, list_partial_nic_subjects};
use crate::{PolicyLists, State, VmEdit};

/// In the order of [`VmEdit::list_given_fields`].
const POLICIES_INDEX: usize = 2;

/// Each revision is that of the last such request at feature level 5 or above, or 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NicListAnswers {
    /// A write that gave every field of every NIC, as reconciliation does. A `PUT` may omit `network` and `policies`.
    pub exact_replacement: Revision,
    /// A request for one shared list.
    pub join: Revision,
    /// A request for one list for each NIC, unless it repeats an earlier one of its history.
    pub split: Revision,
    /// The primary NIC's list before `split`, after the revision of the last answer about it.
    pub list_before_split: (Revision, Vec<Id>),
    /// A split that copied the shared list, and so overwrote every earlier answer about a NIC's list.
    pub copy: Revision,
}

impl VmAnswers {
    pub(crate) fn get_list_answers(&self) -> &NicListAnswers {
        static UNANSWERED: std::sync::LazyLock<NicListAnswers> = std::sync::LazyLock::new(Default::default);
        self.nic_lists.as_deref().unwrap_or(&UNANSWERED)
    }
}

impl State {
    /// Returns the subjects of the lists that `edit` gives the additional NICs, and of their form.
    pub(super) fn list_explicit_list_subjects(&self, id: &Id, edit: &VmEdit) -> Vec<Subject> {
        let lists = edit.iter_nic_lists().map(|(nic, _)| Subject::NicList(id.clone(), nic.clone()));
        let Some(vm) = self.get_vm(id.as_str()) else { return lists.collect() };
        if !edit.decides_nic_policies() {
            return Vec::new();
        }
        let mut answers = self.get_request_answers(id).get_list_answers().clone();
        match *edit.policy_lists {
            // The API states this form for an empty list of NICs, which says nothing about a lost NIC's policies.
            Some(PolicyLists::Shared) if edit.additional_nics.as_ref().is_none_or(|nics| !nics.is_empty()) => {
                answers.join = self.revision;
            }
            Some(PolicyLists::PerNic) => {
                if answers.split <= answers.join.max(Revision(self.history)) {
                    let list_answer = self.get_request_answers(id).fields[POLICIES_INDEX];
                    answers.split = self.revision;
                    answers.list_before_split = (list_answer, vm.spec.policies.clone());
                }
                if !vm.spec.identity.has_nic_policies() {
                    answers.copy = self.revision;
                }
            }
            _ => {}
        }
        let form = Subject::ListForm(id.clone(), Box::new(answers));
        list_partial_nic_subjects(id, &vm.spec.identity.additional_nics)
            .into_iter()
            .chain([form])
            .chain(lists)
            .collect()
    }
}

/// Yields a subject for each additional NIC whose `network` the edit sets or clears.
pub(super) fn iter_network_subjects(id: &Id, edit: &VmEdit) -> impl Iterator<Item = Subject> {
    let is_cleared = |nic: &Id| edit.cleared_networks.as_ref().is_some_and(|nics| nics.contains(nic));
    let nics = edit.additional_nics.iter().flatten().filter(move |(nic, it)| it.network.is_some() || is_cleared(nic));
    nics.map(|(nic, _)| Subject::NicNetwork(id.clone(), nic.clone()))
}
