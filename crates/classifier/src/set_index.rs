//! One index of all the sets of a VM's bindings.

use epochwall_address_set::MemberIndex;
use epochwall_policy::Reference;

use crate::bindings::SetBindings;

/// Finds all sets that contain an address with one search. It serves any bindings, for those of their sets that it was built
/// from, and for later versions of these.
pub struct SetIndex {
    /// Sorted, and in the order of the set numbers.
    references: Vec<Reference>,
    pub(crate) members: MemberIndex,
}

impl SetIndex {
    /// Takes time proportional to [`SetBindings::count_members`].
    pub fn build(bindings: &SetBindings) -> Self {
        let (references, sets): (_, Vec<_>) = bindings.iter().map(|(reference, set)| (reference.clone(), set)).unzip();
        Self { references, members: MemberIndex::build(&sets) }
    }

    /// Records the membership changes that led to `bindings`. Returns whether the index has exactly their sets.
    pub fn adopt_bindings(&self, bindings: &SetBindings) -> bool {
        self.references.iter().eq(bindings.iter().map(|(reference, _)| reference))
            && self.adopt_sets(bindings).all(|set_number| set_number.is_some())
    }

    /// Yields for each set of `bindings` its number, if the index can adopt it.
    pub(crate) fn adopt_sets(&self, bindings: &SetBindings) -> impl Iterator<Item = Option<usize>> {
        let mut references = (1..).zip(&self.references).peekable();
        bindings.iter().map(move |(reference, set)| {
            while references.next_if(|(_, other)| *other < reference).is_some() {}
            let (set_number, _) = references.next_if(|(_, other)| *other == reference)?;
            self.members.adopt_version(set_number, set).then_some(set_number)
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.members.get_size_bytes()
    }

    pub fn estimate_size_bytes(bindings: &SetBindings) -> usize {
        MemberIndex::estimate_size_bytes(bindings.count_members())
    }
}
