//! The difference between two sets in the form that a holder of the first needs: about one byte for each removed prefix,
//! and three for each added IPv4 prefix.

use serde::{Deserialize, Serialize};

use crate::AddressSet;
use crate::range::{Address, HASH_FACTOR, Range};
use crate::tree::Tree;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedAddressDelta {
    ipv4: FamilyDelta<u32>,
    ipv6: FamilyDelta<u128>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FamilyDelta<A> {
    base_length: usize,
    /// For each removed prefix, the number of kept ones between it and the previous removed one.
    removal_gaps: Vec<usize>,
    /// Of the removed prefixes, so that the positions of another base are refused.
    removal_checksum: u64,
    /// Each prefix length, with the distance of each added prefix from the previous one, without the host bits.
    additions: Vec<(u8, Vec<A>)>,
}

impl AddressSet {
    /// Returns the delta from this set to `next`. It reads both sets whole.
    pub fn pack_delta(&self, next: &Self) -> PackedAddressDelta {
        PackedAddressDelta {
            ipv4: FamilyDelta::pack(&self.0.ipv4, &next.0.ipv4),
            ipv6: FamilyDelta::pack(&self.0.ipv6, &next.0.ipv6),
        }
    }

    /// Returns `None` if `delta` is invalid, or was packed for a set with another length or other removed prefixes.
    pub fn apply_packed_delta(&self, delta: &PackedAddressDelta) -> Option<Self> {
        Some(Self::from_trees(delta.ipv4.apply(&self.0.ipv4)?, delta.ipv6.apply(&self.0.ipv6)?))
    }
}

impl<A: Address> FamilyDelta<A> {
    fn pack(base: &Tree<A>, next: &Tree<A>) -> Self {
        let (removed, mut added) = base.compute_difference(next);
        let mut next_position = 0;
        let get_gap = |&(position, _): &(usize, _)| position - std::mem::replace(&mut next_position, position + 1);
        added.sort_by_cached_key(|range| range.get_prefix_length());
        let runs = added.chunk_by(|left, right| left.get_prefix_length() == right.get_prefix_length());
        Self {
            base_length: base.range_count,
            removal_gaps: removed.iter().map(get_gap).collect(),
            removal_checksum: compute_checksum(removed.iter().map(|&(_, range)| range)),
            additions: runs.map(pack_ranges).collect(),
        }
    }

    fn apply(&self, base: &Tree<A>) -> Option<Tree<A>> {
        let removed = base.select_ranges(&self.removal_gaps)?;
        if (base.range_count, compute_checksum(removed.iter().copied())) != (self.base_length, self.removal_checksum) {
            return None;
        }
        let mut added = Vec::with_capacity(self.additions.iter().map(|(_, distances)| distances.len()).sum());
        for (prefix_length, distances) in &self.additions {
            let (host_bit_count, mut network) = (u32::from(A::BITS.checked_sub(*prefix_length)?), 0u128);
            for &distance in distances {
                network = network.checked_add(distance.into())?;
                added.push(Range::new(network.unbounded_shl(host_bit_count), *prefix_length)?);
            }
        }
        if self.additions.len() > 1 {
            added.sort();
        }
        added.is_sorted_by(|left, right| left < right).then(|| base.apply_changes(&removed, &added))?
    }
}

/// `ranges` are sorted, and have one prefix length.
fn pack_ranges<A: Address>(ranges: &[Range<A>]) -> (u8, Vec<A>) {
    let (prefix_length, mut previous_network) = (ranges[0].get_prefix_length(), 0);
    let get_distance = |range: &Range<A>| {
        let network = range.first.into().unbounded_shr((A::BITS - prefix_length).into());
        let distance = network - std::mem::replace(&mut previous_network, network);
        distance.try_into().ok().expect("a distance does not exceed its address")
    };
    (prefix_length, ranges.iter().map(get_distance).collect())
}

fn compute_checksum<A: Address>(ranges: impl Iterator<Item = Range<A>>) -> u64 {
    ranges.fold(0, |checksum, range| {
        let hashes = u64::from(range.first.compute_hash()) << u32::BITS | u64::from(range.last.compute_hash());
        (checksum ^ hashes).wrapping_mul(HASH_FACTOR).rotate_left(u32::BITS)
    })
}
