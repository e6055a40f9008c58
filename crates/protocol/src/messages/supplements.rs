//! The announcements that only some hosts of a [`Delivery`] get besides its effect.
//!
//! A batch edits one wide group and hundreds of narrow ones, so nearly every host needs another combination. Sent as whole
//! effects, those would each repeat the wide edit (journal/group-batches.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_encoding::Extension;
use serde::{Deserialize, Serialize, Serializer};

use super::{Announcement, Delivery, Effect, EffectKind, Slot};

/// Announcements of one entry, sorted by their numbers.
pub type NumberedAnnouncements = Arc<[(u32, Announcement)]>;

/// Its hosts are not among the delivery's own targets. So a relay that drops it sends them nothing, instead of a part of an entry.
#[derive(Clone, Debug, Deserialize)]
pub struct Supplements {
    /// Only those that `targets` name are encoded.
    pub announcements: NumberedAnnouncements,
    /// Like [`Delivery::targets`], with one row for each number of an announcement. A host's rows are adjacent.
    pub targets: Vec<(Slot, u64, u32)>,
}

fn find_announcement(announcements: &[(u32, Announcement)], number: u32) -> Option<&(u32, Announcement)> {
    Some(&announcements[announcements.binary_search_by_key(&number, |(other, _)| *other).ok()?])
}

impl Serialize for Supplements {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut numbers = Vec::from_iter(self.targets.iter().map(|&(.., number)| number));
        numbers.sort_unstable();
        numbers.dedup();
        let used =
            Vec::from_iter(numbers.into_iter().filter_map(|number| find_announcement(&self.announcements, number)));
        (used, &self.targets).serialize(serializer)
    }
}

impl Effect {
    /// Returns this effect with the `announcements` that have `numbers`, or `None` if it cannot take them all.
    pub fn add_announcements(
        &self,
        announcements: &[(u32, Announcement)],
        numbers: impl Iterator<Item = u32>,
    ) -> Option<Arc<Self>> {
        let mut effect = self.clone();
        let EffectKind::Rules(changes) = &mut effect.kind else { return None };
        for number in numbers {
            changes.dependencies.push(find_announcement(announcements, number)?.1.clone());
        }
        Some(Arc::new(effect))
    }
}

impl Delivery {
    pub fn new(effect: Arc<Effect>, targets: Vec<(Slot, u64)>) -> Self {
        Self { effect, targets, supplements: Extension::NONE }
    }

    pub fn count_hosts(&self) -> usize {
        let count_slots = |supplements: &Supplements| supplements.targets.chunk_by(|a, b| a.0 == b.0).count();
        self.targets.len() + self.supplements.as_ref().map_or(0, count_slots)
    }

    /// `other` must have the same effect.
    pub fn merge_targets(&mut self, mut other: Self) {
        self.targets.append(&mut other.targets);
        match (&mut *self.supplements, other.supplements.0) {
            (Some(own), Some(mut other)) => own.targets.append(&mut other.targets),
            (own, other) => *own = own.take().or(other),
        }
    }

    /// Returns deliveries without supplements that give each host the same.
    pub fn into_whole_effects(mut self) -> impl Iterator<Item = Self> {
        let mut composed = Vec::new();
        if let Some(Supplements { announcements, targets }) = self.supplements.take() {
            let mut classes = BTreeMap::<Vec<u32>, Vec<_>>::new();
            for rows in targets.chunk_by(|left, right| left.0 == right.0) {
                classes
                    .entry(rows.iter().map(|&(.., number)| number).collect())
                    .or_default()
                    .push((rows[0].0, rows[0].1));
            }
            composed.extend(classes.into_iter().filter_map(|(numbers, targets)| {
                Some(Self::new(self.effect.add_announcements(&announcements, numbers.into_iter())?, targets))
            }));
        }
        let has_targets = !self.targets.is_empty() || composed.is_empty();
        has_targets.then_some(self).into_iter().chain(composed)
    }
}

#[cfg(test)]
mod tests {
    use epochwall_encoding::{decode, encode, encode_into};

    use super::*;
    use crate::Revision;
    use crate::content::DependencyId;
    use crate::messages::{BodyKey, ContentSource, RuleChanges};

    fn announce_set(number: u32) -> Announcement {
        let id = DependencyId::Set(number.to_string().parse().unwrap());
        let body = BodyKey { id, revision: Revision(9), token: [0; 16] };
        Announcement { body, source: ContentSource::Body, revocations: Extension::NONE }
    }

    /// The effect announces set 100, and the supplements are the sets 0 to 9.
    fn build_delivery(targets: Vec<(Slot, u64)>, rows: Vec<(Slot, u64, u32)>) -> Delivery {
        let kind = EffectKind::Rules(RuleChanges { dependencies: vec![announce_set(100)], ..RuleChanges::default() });
        let announcements = (0..10).map(|number| (number, announce_set(number))).collect();
        let supplements = Extension::new(Supplements { announcements, targets: rows });
        Delivery { effect: Arc::new(Effect { history: 1, era: 0, revision: Revision(9), kind }), targets, supplements }
    }

    fn list_host_sets(delivery: Delivery) -> BTreeMap<(Slot, u64), String> {
        let mut hosts = BTreeMap::new();
        for Delivery { effect, targets, supplements } in delivery.into_whole_effects() {
            let (EffectKind::Rules(changes), None) = (&effect.kind, supplements.0) else { panic!("{effect:?}") };
            let ids = Vec::from_iter(changes.dependencies.iter().filter_map(|it| it.body.id.to_reference()));
            let ids = Vec::from_iter(ids.iter().map(|it| it.get_id().as_str())).join(" ");
            hosts.extend(targets.into_iter().map(|target| (target, ids.clone())));
        }
        hosts
    }

    #[test]
    fn each_host_gets_the_effect_with_its_own_announcements_or_nothing() {
        let mut delivery = build_delivery(vec![(1, 5)], vec![(2, 6, 3), (2, 6, 7), (3, 5, 7)]);
        delivery.merge_targets(build_delivery(vec![(4, 5)], vec![(5, 1, 7), (6, 1, 7), (6, 1, 11)]));
        assert_eq!(delivery.count_hosts(), 6);
        let decoded: Delivery = decode(&encode(&delivery)).unwrap();
        assert_eq!(decoded.supplements.as_ref().unwrap().announcements.len(), 2);
        let expected = [((1, 5), "100"), ((2, 6), "100 3 7"), ((3, 5), "100 7"), ((4, 5), "100"), ((5, 1), "100 7")];
        assert_eq!(list_host_sets(decoded), expected.map(|(target, ids)| (target, ids.to_owned())).into());

        let mut bytes = Vec::new();
        let base_end = encode_into(&delivery, &mut bytes);
        assert_eq!(Vec::from_iter(list_host_sets(decode(&bytes[..base_end]).unwrap()).into_keys()), [(1, 5), (4, 5)]);
    }
}
