//! Searches many sets at once. Each level of the trees is read for all queries before the next, so the cache misses
//! overlap.

use fearless_simd::Simd;

use crate::AddressSet;
use crate::lanes::AddressLanes;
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
                leaf.get_limits().prefetch();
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
    mut queries: u64,
    addresses: &[A; MAX_QUERIES],
    get_set: impl Fn(usize) -> &'a AddressSet,
) -> u64 {
    let mut frontier = Frontier { branches: &mut [None; _], branch_count: 0, leaves: &mut [None; _], leaf_count: 0 };
    while queries != 0 {
        let query = queries.trailing_zeros() as usize;
        frontier.push(query, A::get_tree(get_set(query)).root.as_ref());
        queries &= queries - 1;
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
            row.insert(leaf.find_row(simd, addresses[query % MAX_QUERIES]))
                .0
                .into_iter()
                .for_each(AddressLanes::prefetch);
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
