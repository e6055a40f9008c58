//! Searches many sets at once. Each step is done for all queries before the next, so the cache misses
//! overlap.

use fearless_simd::Simd;

use crate::AddressSet;
use crate::host_table::BucketState;
use crate::memory::prefetch;
use crate::node::{Branch, Leaf, Node};
use crate::range::Address;

/// One per bit of a `u64` mask.
pub const MAX_QUERIES: usize = 64;

/// The node that each query reads next, with the query's number.
struct Frontier<'a, 'b, A: Address> {
    branches: &'b mut [Option<(&'a Branch<A>, usize)>; MAX_QUERIES],
    branch_count: usize,
    leaves: &'b mut [Option<(&'a Leaf<A>, usize)>; MAX_QUERIES],
    leaf_count: usize,
}

impl<'a, A: Address> Frontier<'a, '_, A> {
    #[inline(always)]
    fn push(&mut self, query: usize, node: Option<&'a Node<A>>) {
        match node {
            Some(Node::Branch(branch)) => {
                branch.prefetch_limits();
                self.branches[self.branch_count % MAX_QUERIES] = Some((branch, query));
                self.branch_count += 1;
            }
            Some(Node::Leaf(leaf)) => {
                prefetch(leaf.get_limits());
                self.leaves[self.leaf_count % MAX_QUERIES] = Some((leaf, query));
                self.leaf_count += 1;
            }
            None => {}
        }
    }
}

/// `queries` has one bit for each element of `addresses` to search for, and `get_set` takes its index. Returns the bits of
/// those that their set contains.
#[inline(always)]
pub fn find_members<'a, S: Simd, A: Address>(
    simd: S,
    queries: u64,
    addresses: &[A; MAX_QUERIES],
    get_set: impl Fn(usize) -> &'a AddressSet,
) -> u64 {
    let get_table = |query| A::get_tree(get_set(query)).host_table.as_ref();
    let (mut buckets, mut hashes, mut tree_queries) = ([None; MAX_QUERIES], [0; MAX_QUERIES], 0);
    for query in iter_bits(queries) {
        hashes[query] = addresses[query].compute_hash();
        buckets[query] = get_table(query).and_then(|table| table.find_bucket(hashes[query]));
        match buckets[query] {
            Some(bucket) => prefetch(bucket),
            None => tree_queries |= 1 << query,
        }
    }
    let (mut members, mut indexes) = (0, [0; MAX_QUERIES]);
    for query in iter_bits(queries & !tree_queries) {
        let Some(bucket) = buckets[query] else { continue };
        let (lanes, state) = (bucket.find_lanes(simd, hashes[query], u32::MAX), BucketState::load(bucket));
        members |= u64::from(lanes != 0) << query;
        tree_queries |= u64::from(state.needs_tree_search(lanes != 0)) << query;
        indexes[query] = state.get_first_index() + lanes.trailing_zeros();
    }
    members &= !tree_queries;
    if !A::HAS_UNIQUE_HASH {
        let mut candidates = [None; MAX_QUERIES];
        for query in iter_bits(members) {
            candidates[query] = get_table(query).map(|table| table.get_address(indexes[query]));
            candidates[query].into_iter().for_each(prefetch);
        }
        // After a collision, another lane may still have the address.
        for query in iter_bits(members) {
            tree_queries |= u64::from(candidates[query] != Some(&addresses[query])) << query;
        }
        members &= !tree_queries;
    }
    if tree_queries == 0 { members } else { members | search_trees(simd, tree_queries, addresses, get_set) }
}

/// Returns the positions of the set bits, lowest first.
#[inline(always)]
pub fn iter_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = std::num::NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(position as usize)
    })
}

#[inline(always)]
fn search_trees<'a, S: Simd, A: Address>(
    simd: S,
    queries: u64,
    addresses: &[A; MAX_QUERIES],
    get_set: impl Fn(usize) -> &'a AddressSet,
) -> u64 {
    let mut frontier = Frontier { branches: &mut [None; _], branch_count: 0, leaves: &mut [None; _], leaf_count: 0 };
    for query in iter_bits(queries) {
        frontier.push(query, A::get_tree(get_set(query)).root.as_ref());
    }
    while frontier.branch_count > 0 {
        for index in 0..std::mem::take(&mut frontier.branch_count).min(MAX_QUERIES) {
            if let Some((branch, query)) = frontier.branches[index] {
                frontier.push(query, branch.find_child(simd, addresses[query % MAX_QUERIES]));
            }
        }
    }
    let (leaves, mut rows) = (&frontier.leaves[..frontier.leaf_count], [None; MAX_QUERIES]);
    for (row, leaf) in rows.iter_mut().zip(leaves) {
        if let Some((leaf, query)) = leaf {
            row.insert(leaf.find_row(simd, addresses[query % MAX_QUERIES])).0.into_iter().for_each(prefetch);
        }
    }
    let mut members = 0;
    for (row, leaf) in rows.iter().zip(leaves) {
        if let (Some(row), Some((_, query))) = (row, leaf) {
            members |= u64::from(row.contains_address(simd, addresses[query % MAX_QUERIES])) << query;
        }
    }
    members
}
