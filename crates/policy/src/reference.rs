//! References from rules to address sets and groups.

use std::{collections::BTreeMap, fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::Id;

/// Addresses that a rule names instead of listing them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reference {
    /// The prefixes of the address set with this id.
    Set(Id),
    /// The addresses of the VMs that have the policy with this id attached, in the tenant of the filtered VM.
    Group(Id),
}

impl Reference {
    pub fn get_id(&self) -> &Id {
        let (Self::Set(id) | Self::Group(id)) = self;
        id
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Set(id) => write!(formatter, "address set \"{id}\""),
            Self::Group(id) => write!(formatter, "group \"{id}\""),
        }
    }
}

/// The number of a reference in one [`ReferenceTable`]. Equal rule sets may number their references differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReferenceNumber(u16);

impl ReferenceNumber {
    /// Returns a value below the most references that the table has held at once.
    #[inline]
    pub fn as_index(self) -> usize {
        self.0.into()
    }
}

/// Distinct references, and how often each is used. Cloning is O(1).
///
/// A reference keeps its number while it has a use. A later reference may then receive that number.
#[derive(Clone, Debug, Default)]
pub struct ReferenceTable(Option<Arc<Entries>>);

#[derive(Clone, Debug, Default)]
struct Entries {
    by_reference: BTreeMap<Reference, Entry>,
    by_number: Vec<Option<Reference>>,
    free_numbers: Vec<ReferenceNumber>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    number: ReferenceNumber,
    use_count: u32,
}

impl ReferenceTable {
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |entries| entries.by_reference.len())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Iterates in the order of the references.
    pub fn iter(&self) -> impl Iterator<Item = (ReferenceNumber, &Reference)> + Clone {
        self.iter_entries().map(|(reference, entry)| (entry.number, reference))
    }

    pub fn contains(&self, reference: &Reference) -> bool {
        self.get_number(reference).is_some()
    }

    pub fn get(&self, number: ReferenceNumber) -> Option<&Reference> {
        self.0.as_ref()?.by_number.get(number.as_index())?.as_ref()
    }

    pub fn get_number(&self, reference: &Reference) -> Option<ReferenceNumber> {
        Some(self.0.as_ref()?.by_reference.get(reference)?.number)
    }

    /// # Panics
    /// If the table already has 65,536 other references.
    pub fn add_use(&mut self, reference: &Reference) -> ReferenceNumber {
        self.add_uses(reference, 1)
    }

    /// Returns the number that `reference` had, or `None` if it had no use.
    pub fn remove_use(&mut self, reference: &Reference) -> Option<ReferenceNumber> {
        self.remove_uses(reference, 1)
    }

    /// Removes the uses in `removed` and adds those in `added`. A reference that has a use before and after keeps its
    /// number, and the numbers that become free are reused first.
    pub fn replace_uses(&mut self, removed: &Self, added: &Self) {
        let (kept, new): (Vec<_>, Vec<_>) = added.iter_entries().partition(|(reference, _)| self.contains(reference));
        for (reference, entry) in kept {
            self.add_uses(reference, entry.use_count);
        }
        for (reference, entry) in removed.iter_entries() {
            self.remove_uses(reference, entry.use_count);
        }
        for (reference, entry) in new {
            self.add_uses(reference, entry.use_count);
        }
    }

    fn iter_entries(&self) -> impl Iterator<Item = (&Reference, &Entry)> + Clone {
        self.0.iter().flat_map(|entries| &entries.by_reference)
    }

    fn add_uses(&mut self, reference: &Reference, use_count: u32) -> ReferenceNumber {
        let entries = Arc::make_mut(self.0.get_or_insert_default());
        if let Some(entry) = entries.by_reference.get_mut(reference) {
            entry.use_count += use_count;
            return entry.number;
        }
        let number = entries.free_numbers.pop().unwrap_or_else(|| {
            entries.by_number.push(None);
            ReferenceNumber(u16::try_from(entries.by_number.len() - 1).expect("at most 65,536 references"))
        });
        entries.by_number[number.as_index()] = Some(reference.clone());
        entries.by_reference.insert(reference.clone(), Entry { number, use_count });
        number
    }

    fn remove_uses(&mut self, reference: &Reference, use_count: u32) -> Option<ReferenceNumber> {
        let entries = Arc::make_mut(self.0.as_mut()?);
        let entry = entries.by_reference.get_mut(reference)?;
        let number = entry.number;
        entry.use_count = entry.use_count.saturating_sub(use_count);
        if entry.use_count == 0 {
            entries.by_reference.remove(reference);
            entries.by_number[number.as_index()] = None;
            entries.free_numbers.push(number);
            self.0.take_if(|entries| entries.by_reference.is_empty());
        }
        Some(number)
    }
}
