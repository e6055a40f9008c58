//! Address set commands.

use std::sync::Arc;

use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_policy::{Id, MAX_ADDRESSES_PER_SET, Reference};

use super::{State, Versioned};
use crate::command::{Author, Outcome, Refusal};

/// Returns the edits that `patch` makes in the set `id`. Adding a member again is no edit.
///
/// Removing a prefix that is no member is refused: its author would believe an address revoked that another member covers.
pub(super) fn reduce_patch(id: &Id, addresses: &AddressSet, patch: &AddressDelta) -> Result<AddressDelta, Refusal> {
    if let Some(&prefix) = patch.removed.iter().find(|&&prefix| !addresses.contains_prefix(prefix)) {
        return Err(Refusal::UnknownAddress { set: id.clone(), prefix });
    }
    let delta = addresses.reduce_delta(patch);
    check_address_count(id, addresses.len() + delta.added.len() - delta.removed.len())?;
    Ok(delta)
}

pub(super) fn check_address_count(id: &Id, count: usize) -> Result<(), Refusal> {
    if count > MAX_ADDRESSES_PER_SET { Err(Refusal::TooManyAddresses { set: id.clone(), count }) } else { Ok(()) }
}

impl State {
    pub(super) fn put_address_set(
        &mut self,
        id: Id,
        addresses: AddressSet,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        check_address_count(&id, addresses.len())?;
        self.check_replacement_quota::<AddressSet>(&id, addresses.len() as u64, author)?;
        let delta = self.address_sets.get(&id).map(|set| set.content.compute_delta(&addresses));
        self.replace_content(&id, addresses, delta.unwrap_or_default(), author)
    }

    pub(super) fn patch_address_set(
        &mut self,
        id: Id,
        patch: &AddressDelta,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let delta = reduce_patch(&id, &self.require_address_set(&id)?.content, patch)?;
        self.check_quota::<AddressSet>(&id, delta.added.len().saturating_sub(delta.removed.len()) as u64, author)?;
        self.edit_content(&id, author, |addresses: &mut AddressSet| {
            *addresses = addresses.apply_delta(&delta);
            Ok(delta)
        })
    }

    pub(super) fn delete_address_set(&mut self, id: Id, author: Option<&Author>) -> Result<Outcome, Refusal> {
        self.require_address_set(&id)?;
        self.check_unreferenced(&Reference::Set(id.clone()), author)?;
        self.remove_address_set(&id)
    }

    pub(super) fn remove_address_set(&mut self, id: &Id) -> Result<Outcome, Refusal> {
        self.tables.shared_sets.remove(id);
        self.remove_record::<AddressSet>(id)
    }

    /// Follows the write of the set `id` that had `outcome`. Sharing decides no packet, so it makes no version.
    pub(super) fn share_address_set(&mut self, id: &Id, is_shared: bool, outcome: Outcome) -> Outcome {
        if is_shared == self.shared_sets.contains(id) {
            return outcome;
        }
        match is_shared {
            true => self.tables.shared_sets.insert(id.clone()),
            false => self.tables.shared_sets.remove(id),
        };
        self.effects.prerequisites.push(outcome.revision);
        Outcome { revision: self.revision, ..outcome }
    }

    pub(super) fn require_address_set(&self, id: &Id) -> Result<&Arc<Versioned<AddressSet>>, Refusal> {
        self.address_sets.get(id).ok_or_else(|| Refusal::AddressSetNotFound(id.clone()))
    }
}
