//! One version of a set, and the deltas between versions.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Lineage;
use crate::range::{Address, Range};
use crate::tree::Tree;

const MAX_DEBUG_PREFIXES: usize = 32;

/// An immutable set of IPv4 and IPv6 prefixes, which may be nested. Clones and versions share their memory.
///
/// Every method ignores the host bits of a prefix.
#[derive(Clone, Default)]
pub struct AddressSet(pub(crate) Arc<SetVersion>);

#[derive(Default)]
pub(crate) struct SetVersion {
    pub ipv4: Tree<u32>,
    pub ipv6: Tree<u128>,
    lineage: Lineage<AddressDelta>,
}

/// A change of membership. A prefix in both lists is a member afterwards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressDelta {
    pub removed: Vec<IpNet>,
    pub added: Vec<IpNet>,
}

impl AddressDelta {
    pub fn len(&self) -> usize {
        self.removed.len() + self.added.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl AddressSet {
    /// `prefixes` may have any order, and duplicates.
    pub fn from_prefixes(prefixes: &[IpNet]) -> Self {
        Self::from_trees(Tree::new(&Range::collect_sorted(prefixes)), Tree::new(&Range::collect_sorted(prefixes)))
    }

    pub(crate) fn from_trees(ipv4: Tree<u32>, ipv6: Tree<u128>) -> Self {
        Self(Arc::new(SetVersion { ipv4, ipv6, lineage: Lineage::start() }))
    }

    /// Returns the same version, with a hash table for each family of up to 131,072 single addresses. [`Self::apply_delta`]
    /// maintains the tables, and [`crate::find_members`] uses them. They take 8 bytes per IPv4 and 24 per IPv6 address.
    pub fn with_host_tables(&self) -> Self {
        let SetVersion { ipv4, ipv6, lineage } = &*self.0;
        Self(Arc::new(SetVersion {
            ipv4: ipv4.with_host_table(),
            ipv6: ipv6.with_host_table(),
            lineage: lineage.clone(),
        }))
    }

    pub fn len(&self) -> usize {
        self.0.ipv4.range_count + self.0.ipv6.range_count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the members in the order of [`IpNet`]: IPv4 first, by address and then by length.
    pub fn iter(&self) -> impl Iterator<Item = IpNet> {
        self.0.ipv4.iter().map(Range::to_prefix).chain(self.0.ipv6.iter().map(Range::to_prefix))
    }

    /// Whether exactly `prefix` is a member.
    pub fn contains_prefix(&self, prefix: IpNet) -> bool {
        Range::from_prefix(prefix).is_some_and(|range| self.0.ipv4.contains_range(range))
            || Range::from_prefix(prefix).is_some_and(|range| self.0.ipv6.contains_range(range))
    }

    /// Whether any member contains `address`.
    pub fn contains_address(&self, address: IpAddr) -> bool {
        match address {
            IpAddr::V4(address) => self.0.ipv4.contains_address(address.to_bits()),
            IpAddr::V6(address) => self.0.ipv6.contains_address(address.to_bits()),
        }
    }

    /// Returns the longest member that contains `address`.
    pub fn find_match(&self, address: IpAddr) -> Option<IpNet> {
        let mut prefixes = std::iter::successors(Some(IpNet::from(address)), IpNet::supernet);
        prefixes.find(|&prefix| self.contains_prefix(prefix))
    }

    /// Returns the next version, in time proportional to `delta` and to the logarithm of the set's size. Removals of
    /// absent prefixes and additions of members have no effect.
    pub fn apply_delta(&self, delta: &AddressDelta) -> Self {
        let delta = self.reduce_delta(delta);
        if delta.is_empty() {
            return self.clone();
        }
        let lineage = self.0.lineage.append(&delta, delta.len());
        let (ipv4, ipv6) = (change_tree(&self.0.ipv4, &delta), change_tree(&self.0.ipv6, &delta));
        Self(Arc::new(SetVersion { ipv4, ipv6, lineage }))
    }

    /// Returns the part of `delta` that has an effect on this set, sorted and without duplicates.
    pub fn reduce_delta(&self, delta: &AddressDelta) -> AddressDelta {
        let [mut removed, mut added] = [&delta.removed, &delta.added].map(|prefixes| {
            let mut prefixes: Vec<_> = prefixes.iter().map(IpNet::trunc).collect();
            prefixes.sort_unstable();
            prefixes.dedup();
            prefixes
        });
        removed.retain(|&prefix| self.contains_prefix(prefix) && added.binary_search(&prefix).is_err());
        added.retain(|&prefix| !self.contains_prefix(prefix));
        AddressDelta { removed, added }
    }

    /// Returns the sorted delta that turns this set into `next`. It reads both sets whole.
    pub fn compute_delta(&self, next: &Self) -> AddressDelta {
        let mut delta = AddressDelta::default();
        append_difference(&self.0.ipv4, &next.0.ipv4, &mut delta);
        append_difference(&self.0.ipv6, &next.0.ipv6, &mut delta);
        delta
    }

    /// Returns a number that only this version and its clones have in this process.
    #[inline]
    pub fn get_id(&self) -> u64 {
        self.0.lineage.get_id()
    }

    /// Returns the reduced deltas from the version with `id` to `self`, oldest first, if they are few and small.
    pub fn iter_deltas_since(&self, id: u64) -> Option<impl Iterator<Item = &AddressDelta>> {
        self.0.lineage.iter_deltas_since(id)
    }

    /// Estimates the memory, with what other versions share, in O(1). Equal sets have equal estimates.
    pub fn get_size_bytes(&self) -> usize {
        size_of::<SetVersion>() + self.0.ipv4.estimate_size_bytes() + self.0.ipv6.estimate_size_bytes()
    }
}

fn change_tree<A: Address>(tree: &Tree<A>, delta: &AddressDelta) -> Tree<A> {
    tree.apply_changes(&Range::collect_sorted(&delta.removed), &Range::collect_sorted(&delta.added))
        .expect("a reduced delta adds no member")
}

fn append_difference<A: Address>(tree: &Tree<A>, next: &Tree<A>, delta: &mut AddressDelta) {
    let (removed, added) = tree.compute_difference(next);
    delta.removed.extend(removed.into_iter().map(|(_, range)| range.to_prefix()));
    delta.added.extend(added.into_iter().map(Range::to_prefix));
}

impl FromIterator<IpNet> for AddressSet {
    fn from_iter<I: IntoIterator<Item = IpNet>>(prefixes: I) -> Self {
        Self::from_prefixes(&Vec::from_iter(prefixes))
    }
}

impl PartialEq for AddressSet {
    fn eq(&self, other: &Self) -> bool {
        self.get_id() == other.get_id()
            || (self.len() == other.len()
                && self.0.ipv4.iter().eq(other.0.ipv4.iter())
                && self.0.ipv6.iter().eq(other.0.ipv6.iter()))
    }
}

impl Eq for AddressSet {}

impl fmt::Debug for AddressSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut list = formatter.debug_set();
        list.entries(self.iter().take(MAX_DEBUG_PREFIXES));
        if self.len() > MAX_DEBUG_PREFIXES { list.finish_non_exhaustive() } else { list.finish() }
    }
}
