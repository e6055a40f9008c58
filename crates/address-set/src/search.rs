//! Searches many sets at once. Each level of the trees is read for all queries before the next, and no branch depends
//! on an address, so the cache misses overlap.

use crate::AddressSet;
use crate::node::{Branch, Leaf, Node};
use crate::range::Address;

/// One per bit of a `u64` mask.
pub const MAX_QUERIES: usize = 64;

/// The nodes that queries read next, each with the index of its query.
struct NodeList<'a, N> {
    nodes: [Option<&'a N>; MAX_QUERIES],
    queries: [u8; MAX_QUERIES],
    length: usize,
}

impl<'a, N> NodeList<'a, N> {
    const EMPTY: Self = Self { nodes: [None; _], queries: [0; _], length: 0 };

    /// Appends `node` if it is present and `is_needed`.
    #[inline(always)]
    fn push(&mut self, query: u8, node: Option<&'a N>, is_needed: bool) {
        self.nodes[self.length % MAX_QUERIES] = node;
        self.queries[self.length % MAX_QUERIES] = query;
        self.length += usize::from(node.is_some() & is_needed);
    }

    #[inline(always)]
    fn get(&self, index: usize) -> (u8, &'a N) {
        (self.queries[index % MAX_QUERIES], self.nodes[index % MAX_QUERIES].expect("`push` counts only nodes"))
    }
}

/// Returns one bit per query, set if `get_set(query)` contains `addresses[query]`. Queries are numbered from 0 to
/// `query_count`, which is at most [`MAX_QUERIES`].
///
/// It is inlined so that it uses the caller's vector instructions.
#[inline(always)]
pub fn find_members<'a, A: Address>(
    query_count: usize,
    addresses: &[A; MAX_QUERIES],
    get_set: impl Fn(usize) -> &'a AddressSet,
) -> u64 {
    let (mut branches, mut leaves) = (NodeList::<Branch<A>>::EMPTY, NodeList::<Leaf<A>>::EMPTY);
    for query in 0..query_count.min(MAX_QUERIES) {
        let root = A::get_tree(get_set(query)).root.as_ref();
        branches.push(query as u8, root.and_then(Node::as_branch), true);
        leaves.push(query as u8, root.and_then(Node::as_leaf), true);
    }
    let mut members = 0;
    while branches.length > 0 {
        for index in 0..std::mem::take(&mut branches.length) {
            let (query, branch) = branches.get(index);
            let address = addresses[usize::from(query) % MAX_QUERIES];
            let child_index = branch.find_last_child(address);
            members |= u64::from(branch.is_covered_before(child_index, address)) << query;
            let child = &branch.children[child_index];
            let is_inside = (branch.firsts[0] <= address) & (address <= child.last);
            branches.push(query, child.node.as_branch(), is_inside);
            leaves.push(query, child.node.as_leaf(), is_inside);
        }
    }
    for index in 0..leaves.length {
        let (query, leaf) = leaves.get(index);
        members |= u64::from(leaf.contains_address(addresses[usize::from(query) % MAX_QUERIES])) << query;
    }
    members
}
