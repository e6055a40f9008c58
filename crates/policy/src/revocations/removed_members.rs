//! The removed members of a set or a group. Wider prefixes would cover addresses that never were members, such as a
//! resolver's, so they are kept exactly, in generations that expire whole.

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{AddressDelta, AddressSet};

/// Removals enter a generation this many at a time, so that most edits copy no path of its tree.
const MAX_RECENT_COUNT: usize = 16;
/// A generation takes members until it has this many, and a quarter of all.
const MIN_GENERATION_LENGTH: usize = 64;

/// Each item has the revision of its latest removal, and both lists are in the order of those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RemovedMembers {
    /// Shared, because most edits leave it alone.
    generations: Arc<Vec<(u64, AddressSet)>>,
    recent_members: Vec<(u64, IpNet)>,
}

impl RemovedMembers {
    pub fn may_match(&self, address: IpAddr, first_revision: u64) -> bool {
        let mut members = self.recent_members.iter().rev().take_while(|(revision, _)| *revision > first_revision);
        let mut generations = self.generations.iter().rev().take_while(|(revision, _)| *revision > first_revision);
        members.any(|(_, prefix)| prefix.contains(&address))
            || generations.any(|(_, generation)| generation.contains_address(address))
    }

    /// `revision` must not be below that of an earlier call.
    pub fn add_members(&mut self, revision: u64, members: &[IpNet]) {
        if self.recent_members.len() + members.len() <= MAX_RECENT_COUNT {
            return self.recent_members.extend(members.iter().map(|&member| (revision, member)));
        }
        let added = Vec::from_iter(self.recent_members.drain(..).map(|(_, member)| member).chain(members.to_vec()));
        let length_limit = MIN_GENERATION_LENGTH.max(self.count_members() / 4);
        let generations = Arc::make_mut(&mut self.generations);
        let members = match generations.pop_if(|(_, generation)| generation.len() < length_limit) {
            Some((_, generation)) => generation.apply_delta(&AddressDelta { removed: Vec::new(), added }),
            None => AddressSet::from_prefixes(&added),
        };
        generations.push((revision, members));
    }

    /// Returns the revision through which the items must be removed, so that at most `member_limit` members remain.
    pub fn find_excess(&self, member_limit: usize) -> Option<u64> {
        let mut member_count = 0;
        self.iter_lengths().rev().find_map(|(revision, length)| {
            member_count += length;
            (member_count > member_limit).then_some(revision)
        })
    }

    /// Returns the greatest revision of an item that is at most `limit`.
    pub fn find_last_revision(&self, limit: u64) -> Option<u64> {
        self.iter_lengths().map(|(revision, _)| revision).take_while(|&revision| revision <= limit).last()
    }

    pub fn remove_through(&mut self, limit: u64) {
        Arc::make_mut(&mut self.generations).retain(|(revision, _)| *revision > limit);
        self.recent_members.retain(|(revision, _)| *revision > limit);
    }

    pub fn get_size_bytes(&self) -> usize {
        let generations = self.generations.iter().map(|(_, generation)| generation.get_size_bytes());
        generations.sum::<usize>() + size_of_val(&self.recent_members[..])
    }

    fn count_members(&self) -> usize {
        self.iter_lengths().map(|(_, length)| length).sum()
    }

    /// Returns the revision and the number of members of each item, oldest first.
    fn iter_lengths(&self) -> impl DoubleEndedIterator<Item = (u64, usize)> {
        let generations = self.generations.iter().map(|(revision, generation)| (*revision, generation.len()));
        generations.chain(self.recent_members.iter().map(|(revision, _)| (*revision, 1)))
    }
}
