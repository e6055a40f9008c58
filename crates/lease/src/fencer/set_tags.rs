//! The processes that answer for the members of each witness set, and the sets that one session's fence needs.

use std::collections::BTreeMap;
use std::ops::Deref;

use epochwall_protocol::messages::{MemberTag, WitnessSet};

use crate::table::LeaseTable;

/// It dereferences to the tags of each of the table's sets, in the table's order.
#[derive(Clone, Debug, Default)]
pub(super) struct SetTags {
    all: Vec<Vec<MemberTag>>,
    by_zone: BTreeMap<String, Vec<Vec<MemberTag>>>,
}

/// Returns whether `set` can renew a session that is bound to `zone`. `None` stands for a session of any zone.
pub(super) fn can_renew_in_zone(table: &LeaseTable, set: &WitnessSet, zone: Option<&str>) -> bool {
    zone.zip(table.find_set_zone(set)).is_none_or(|(zone, set_zone)| zone == set_zone)
}

impl SetTags {
    pub fn new(table: &LeaseTable) -> Self {
        let compute_tag = |member| table.resolve_member(member).compute_tag();
        let all = Vec::from_iter(table.list_sets().iter().map(|set| set.members.iter().map(compute_tag).collect()));
        let select_sets = |zone: &str| {
            let sets = table.list_sets().iter().zip(&all).filter(|(set, _)| can_renew_in_zone(table, set, Some(zone)));
            (zone.to_owned(), sets.map(|(_, tags)| Vec::clone(tags)).collect())
        };
        let by_zone = table.list_zones().into_iter().map(select_sets).collect();
        Self { all, by_zone }
    }

    /// Returns the sets that can renew a session that is bound to `zone`.
    pub fn select_zone(&self, zone: Option<&str>) -> &[Vec<MemberTag>] {
        zone.and_then(|zone| self.by_zone.get(zone)).unwrap_or(&self.all)
    }
}

impl Deref for SetTags {
    type Target = [Vec<MemberTag>];

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}
