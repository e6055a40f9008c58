//! Searches many sets at once. Each level of the trees is read for all queries before the next, so the cache misses
//! overlap.

use fearless_simd::Simd;

use crate::AddressSet;
use crate::lanes::AddressLanes;
use crate::node::Node;
use crate::range::Address;

/// One per bit of a `u64` mask.
pub const MAX_QUERIES: usize = 64;

/// Returns one bit per query, set if its set contains its address. There are at most [`MAX_QUERIES`] `addresses`, and
/// `get_set` takes an index of them.
#[inline(always)]
pub fn find_members<'a, S: Simd, A: Address>(
    simd: S,
    addresses: &[A],
    get_set: impl Fn(usize) -> &'a AddressSet,
) -> u64 {
    let mut nodes = [None; MAX_QUERIES];
    let nodes = &mut nodes[..addresses.len()];
    for (query, node) in nodes.iter_mut().enumerate() {
        *node = A::get_tree(get_set(query)).root.as_ref();
    }
    let mut has_branch = true;
    while std::mem::take(&mut has_branch) {
        for (node, &address) in nodes.iter_mut().zip(addresses) {
            match node {
                Some(Node::Branch(branch)) => {
                    *node = Some(branch.find_child(simd, address));
                    has_branch = true;
                }
                Some(Node::Leaf(leaf)) => leaf.get_limits().prefetch(),
                None => {}
            }
        }
    }
    let mut rows = [None; MAX_QUERIES];
    for ((row, node), &address) in rows.iter_mut().zip(nodes).zip(addresses) {
        if let Some(Node::Leaf(leaf)) = node {
            row.insert(leaf.find_row(simd, address)).0.into_iter().for_each(AddressLanes::prefetch);
        }
    }
    let mut members = 0;
    for (query, (row, &address)) in rows.iter().zip(addresses).enumerate() {
        if let Some(row) = row {
            members |= u64::from(row.contains_address(simd, address)) << query;
        }
    }
    members
}
