//! Finds the membership changes between the sets of a VM's last batch and those of its gate.

use epochwall_address_set::AddressSet;
use epochwall_classifier::{ReferenceUse, SetBindings};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Reference, Rule};

/// It keeps only ids. Keeping the sets would delay their release, and leave that work to a packet worker.
#[derive(Default)]
pub(super) struct SetVersions {
    pub bindings_id: u64,
    /// Sorted by reference.
    set_ids: Vec<(Reference, u64)>,
}

pub(super) struct ChangedSet<'a> {
    pub reference: &'a Reference,
    pub set: &'a AddressSet,
    pub previous_id: u64,
}

impl SetVersions {
    /// Returns the sets of `bindings` whose reference was bound to another version before.
    pub fn adopt_bindings<'a>(&mut self, bindings: &'a SetBindings) -> Vec<ChangedSet<'a>> {
        let mut changed_sets = Vec::new();
        if std::mem::replace(&mut self.bindings_id, bindings.get_id()) == bindings.get_id() {
            return changed_sets;
        }
        let mut previous = std::mem::take(&mut self.set_ids).into_iter().peekable();
        for (reference, set) in bindings.iter() {
            while previous.next_if(|(other, _)| other < reference).is_some() {}
            let unchanged = || (reference.clone(), set.get_id());
            let (owned_reference, previous_id) =
                previous.next_if(|(other, _)| other == reference).unwrap_or_else(unchanged);
            if previous_id != set.get_id() {
                changed_sets.push(ChangedSet { reference, set, previous_id });
            }
            self.set_ids.push((owned_reference, set.get_id()));
        }
        changed_sets
    }
}

impl ChangedSet<'_> {
    /// Returns a rule that matches every packet that `member` can have made a rule with `reference_use` match.
    pub fn create_member_rule(&self, reference_use: ReferenceUse, member: IpNet) -> Rule {
        let ReferenceUse { direction, action, is_source } = reference_use;
        Rule {
            source: is_source.then_some(member),
            destination: (!is_source).then_some(member),
            ..Rule::new(self.reference.get_id().clone(), 0, direction, action)
        }
    }
}
