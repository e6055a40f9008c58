//! The sets that one VM's references resolve to. VMs of different tenants share an index, and bind it differently.

use std::fmt;
use std::sync::Arc;

use epochwall_address_set::{AddressSet, Lineage};
use epochwall_policy::{Reference, ReferenceTable};

/// An immutable map from references to sets. Cloning is O(1).
#[derive(Clone, Default)]
pub struct SetBindings {
    id: u64,
    /// Sorted by reference.
    entries: Arc<[(Reference, AddressSet)]>,
}

/// A new version of one bound set. Apply it only to clones of one [`SetBindings`]: they all get the same new id.
pub struct SetReplacement {
    bindings_id: u64,
    set: AddressSet,
}

impl SetReplacement {
    pub fn new(set: AddressSet) -> Self {
        Self { bindings_id: allocate_bindings_id(), set }
    }
}

fn allocate_bindings_id() -> u64 {
    Lineage::<()>::start().get_id()
}

impl SetBindings {
    /// Returns a number that only these bindings and their clones have in this process; 0 for all empty bindings.
    #[inline]
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Iterates in the order of the references.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(Reference, AddressSet)> {
        self.entries.iter()
    }

    pub fn get(&self, reference: &Reference) -> Option<&AddressSet> {
        Some(&self.entries[self.find_position(reference)?].1)
    }

    /// Returns the position of `reference` in [`Self::iter`].
    pub fn find_position(&self, reference: &Reference) -> Option<usize> {
        self.entries.binary_search_by(|(other, _)| other.cmp(reference)).ok()
    }

    /// Existing clones keep the old set.
    ///
    /// # Panics
    /// If `position` is not a position of [`Self::iter`].
    pub fn replace_set(&mut self, position: usize, replacement: &SetReplacement) {
        Arc::make_mut(&mut self.entries)[position].1 = replacement.set.clone();
        self.id = replacement.bindings_id;
    }

    /// Returns the position of each reference number's set, or `None` if one of `references` is not bound.
    pub(crate) fn find_positions(&self, references: &ReferenceTable) -> Option<Vec<u32>> {
        let (mut positions, mut entries) = (Vec::new(), (0..).zip(self.iter()));
        for (number, reference) in references.iter() {
            positions.resize(positions.len().max(number.as_index() + 1), 0);
            positions[number.as_index()] = entries.find(|(_, (other, _))| other == reference)?.0;
        }
        Some(positions)
    }

    #[inline(always)]
    pub(crate) fn get_by_position(&self, position: usize) -> &AddressSet {
        &self.entries[position].1
    }

    pub fn count_members(&self) -> usize {
        self.iter().map(|(_, set)| set.len()).sum()
    }
}

/// Omits the id, so that equal bindings have equal output.
impl fmt::Debug for SetBindings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.entries.fmt(formatter)
    }
}

/// Of several sets for one reference, the first counts.
impl FromIterator<(Reference, AddressSet)> for SetBindings {
    fn from_iter<I: IntoIterator<Item = (Reference, AddressSet)>>(entries: I) -> Self {
        let mut entries = Vec::from_iter(entries);
        if entries.is_empty() {
            return Self::default();
        }
        entries.sort_by(|left, right| left.0.cmp(&right.0));
        entries.dedup_by(|next, previous| next.0 == previous.0);
        Self { id: allocate_bindings_id(), entries: entries.into() }
    }
}
