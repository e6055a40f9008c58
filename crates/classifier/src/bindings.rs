//! The sets that one VM's references resolve to. VMs of different tenants share an index, and bind it differently.

use std::sync::Arc;

use epochwall_address_set::{AddressSet, Lineage};
use epochwall_policy::{Reference, ReferenceNumber, ReferenceTable};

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

/// For each reference number of one index, the position of its set in one [`SetBindings`].
#[derive(Clone, Default)]
pub struct SetPositions(Vec<u32>);

/// The sets of one index's references.
#[derive(Clone, Copy)]
pub struct BoundSets<'a> {
    entries: &'a [(Reference, AddressSet)],
    positions: &'a [u32],
}

impl SetBindings {
    /// Returns a number that only these bindings and their clones have in this process; 0 for all empty bindings.
    #[inline]
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Iterates in the order of the references.
    pub fn iter(&self) -> impl Iterator<Item = &(Reference, AddressSet)> {
        self.entries.iter()
    }

    pub fn get(&self, reference: &Reference) -> Option<&AddressSet> {
        let position = self.entries.binary_search_by(|(other, _)| other.cmp(reference)).ok()?;
        Some(&self.entries[position].1)
    }

    /// Existing clones keep the old set.
    ///
    /// # Panics
    /// If `position` is not a position of [`Self::iter`].
    pub fn replace_set(&mut self, position: usize, replacement: &SetReplacement) {
        Arc::make_mut(&mut self.entries)[position].1 = replacement.set.clone();
        self.id = replacement.bindings_id;
    }

    /// Returns `None` if one of `references` is not bound.
    pub fn find_positions(&self, references: &ReferenceTable) -> Option<SetPositions> {
        let (mut positions, mut entries) = (Vec::new(), (0..).zip(self.iter()));
        for (number, reference) in references.iter() {
            positions.resize(positions.len().max(number.as_index() + 1), 0);
            positions[number.as_index()] = entries.find(|(_, (other, _))| other == reference)?.0;
        }
        Some(SetPositions(positions))
    }

    /// `positions` must come from [`Self::find_positions`] of these bindings.
    #[inline]
    pub fn select_sets<'a>(&'a self, positions: &'a SetPositions) -> BoundSets<'a> {
        BoundSets { entries: &self.entries, positions: &positions.0 }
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

impl<'a> BoundSets<'a> {
    #[inline(always)]
    pub(crate) fn get(self, number: ReferenceNumber) -> &'a AddressSet {
        &self.entries[self.positions[number.as_index()] as usize].1
    }
}
