//! Combines the additional NICs that a host claims with the requests that have named parts of them since a restore.

use epochwall_policy::{Id, NicIdentity};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::VmSpec;

use crate::{NicAnswers, VmAnswers};

type Nics = [(Id, NicIdentity)];

/// Only an answer after the revision `end` outranks a value of `lost`. A value that `current` has inherited from the
/// backup, or copied from it, is none.
pub(super) struct NicMerge<'a, F> {
    pub current: &'a VmSpec,
    pub lost: &'a VmSpec,
    pub answers: &'a VmAnswers,
    pub get_nic_answers: F,
    pub end: Revision,
}

impl<F: Fn(&Id) -> NicAnswers> NicMerge<'_, F> {
    /// Every NIC of the result has a list of policies, or none has. `primary_list` is the merged list of the primary NIC.
    pub fn merge_nics(&self, primary_list: &[Id]) -> Vec<(Id, NicIdentity)> {
        let (current, lost) = (&self.current.identity.additional_nics, &self.lost.identity.additional_nics);
        if self.answers.get_list_answers().exact_replacement > self.end {
            return current.clone();
        }
        let ids = current.iter().chain(lost.iter().filter(|(id, _)| find_nic(current, id).is_none()));
        let mut nics = Vec::from_iter(ids.filter_map(|(id, _)| Some((id.clone(), self.merge_nic(id)?))));
        if nics.iter().any(|(_, nic)| nic.policies.is_some()) {
            let shared_nics = nics.iter_mut().filter(|(_, nic)| nic.policies.is_none());
            shared_nics.for_each(|(_, nic)| nic.set_policies(Some(primary_list.to_vec())));
        }
        nics
    }

    fn merge_nic(&self, id: &Id) -> Option<NicIdentity> {
        let answers = (self.get_nic_answers)(id);
        let is_removed = answers.removal > self.end;
        let current = find_nic(&self.current.identity.additional_nics, id);
        let lost = find_nic(&self.lost.identity.additional_nics, id).filter(|_| !is_removed);
        // `None` if a request has decided whether the NIC exists, and each field that a request cannot omit.
        let unedited = self.find_unedited_nics().filter(|_| !is_removed).map(|nics| find_nic(nics, id));
        let omit_list = |nic: &NicIdentity| NicIdentity { policies: Default::default(), ..nic.clone() };
        let is_existence_answered = (answers.edit > self.end && current.is_some())
            || unedited.is_none_or(|unedited| unedited.map(omit_list) != current.map(omit_list));
        let mut nic = match (current, lost) {
            (Some(_), None) if !is_existence_answered => return None,
            (Some(current), _) => self.merge_fields(&answers, unedited, current, lost),
            (None, _) => lost.filter(|_| !is_existence_answered)?.clone(),
        };
        nic.set_policies(self.merge_list(&answers, current, lost));
        Some(nic)
    }

    fn find_unedited_nics(&self) -> Option<&Nics> {
        let (first_edit, nics) = self.answers.unedited_nics.as_ref()?;
        (self.answers.replacement..*first_edit).contains(&self.end).then_some(nics)
    }

    /// If the lost history had no such NIC, the request that named it would have created it with the default values.
    fn merge_fields(
        &self,
        answers: &NicAnswers,
        unedited: Option<Option<&NicIdentity>>,
        current: &NicIdentity,
        lost: Option<&NicIdentity>,
    ) -> NicIdentity {
        let default = NicIdentity::default();
        let (unedited, lost) = (unedited.map(|nic| nic.unwrap_or(&default)), lost.unwrap_or(&default));
        macro_rules! merge_fields {
            ($($field:ident),+) => {{
                let [$($field,)+ network, _] = answers.fields.map(|last| last > self.end);
                NicIdentity {
                    $($field: match $field || unedited.is_none_or(|unedited| unedited.$field != current.$field) {
                        true => current.$field.clone(),
                        false => lost.$field.clone(),
                    },)+
                    network: (if network { current } else { lost }).network.clone(),
                    policies: Default::default(),
                }
            }};
        }
        merge_fields!(mac, addresses, source_check, additional_macs, dhcp_servers, serves_dhcp, advertises_routers)
    }

    /// Returns `None` for a NIC that shares the primary NIC's list.
    fn merge_list(
        &self,
        answers: &NicAnswers,
        current: Option<&NicIdentity>,
        lost: Option<&NicIdentity>,
    ) -> Option<Vec<Id>> {
        let lists = self.answers.get_list_answers();
        let [.., list_answer] = answers.fields;
        if let Some(current) = current.filter(|_| list_answer > self.end && list_answer >= lists.copy) {
            return current.get_policies().map(<[Id]>::to_vec);
        }
        if self.lost.identity.has_nic_policies() && lists.join <= self.end {
            // No NIC inherits another's list.
            return Some(lost.and_then(NicIdentity::get_policies).unwrap_or_default().to_vec());
        }
        let (list_answer, list) = &lists.list_before_split;
        let is_split = lists.split > self.end.max(lists.join);
        is_split.then(|| if *list_answer > self.end { list.clone() } else { self.lost.policies.clone() })
    }
}

fn find_nic<'a>(nics: &'a Nics, id: &Id) -> Option<&'a NicIdentity> {
    nics.iter().find(|(other, _)| other == id).map(|(_, nic)| nic)
}
