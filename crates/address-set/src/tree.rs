//! The prefixes of one address family. A change copies only the paths to the changed leaves.

use fearless_simd::{Level, dispatch};

use crate::host_table::HostTable;
use crate::lanes::LANE_COUNT;
use crate::node::{BRANCH_CAPACITY, Branch, LEAF_CAPACITY, Leaf, Node, Subtree};
use crate::range::{Address, Range};

/// A changed node with fewer elements than its capacity divided by this is merged with a neighbor.
const MIN_FILL_DIVISOR: usize = 2;

/// A range with its position in a tree.
type Member<A> = (usize, Range<A>);

#[derive(Clone)]
pub struct Tree<A: Address> {
    /// `None` unless [`Self::with_host_table`] made this tree or an earlier version of it.
    pub(crate) host_table: Option<HostTable<A>>,
    pub(crate) root: Option<Node<A>>,
    pub(crate) range_count: usize,
}

impl<A: Address> Default for Tree<A> {
    fn default() -> Self {
        Self { host_table: None, root: None, range_count: 0 }
    }
}

impl<A: Address> Tree<A> {
    /// `ranges` are sorted and have no duplicates.
    pub(crate) fn new(ranges: &[Range<A>]) -> Self {
        Self { host_table: None, root: create_root(create_leaves(ranges)), range_count: ranges.len() }
    }

    pub(crate) fn contains_range(&self, range: Range<A>) -> bool {
        self.root.as_ref().is_some_and(|root| root.contains_range(range))
    }

    pub(crate) fn contains_address(&self, address: A) -> bool {
        dispatch!(Level::baseline(), simd => self.root.as_ref().is_some_and(|root| root.contains_address(simd, address)))
    }

    pub(crate) fn with_host_table(&self) -> Self {
        Self { host_table: self.host_table.clone().or_else(|| Some(HostTable::build(self))), ..self.clone() }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Range<A>> {
        self.iter_leaves().flat_map(|leaf| leaf.iter())
    }

    fn list_ranges(&self) -> Vec<Range<A>> {
        let mut ranges = Vec::with_capacity(self.range_count);
        self.iter_leaves().for_each(|leaf| leaf.append_ranges(&mut ranges));
        ranges
    }

    /// Returns `None` unless every range is one address.
    pub(crate) fn list_hosts(&self) -> Option<Vec<A>> {
        let mut hosts = Vec::with_capacity(self.range_count);
        for leaf in self.iter_leaves() {
            leaf.iter_hosts()?.for_each(|host| hosts.push(host));
        }
        Some(hosts)
    }

    fn iter_leaves(&self) -> impl Iterator<Item = &Leaf<A>> {
        let mut stack: Vec<_> = self.root.iter().collect();
        std::iter::from_fn(move || {
            loop {
                match stack.pop()? {
                    Node::Leaf(leaf) => return Some(leaf),
                    Node::Branch(branch) => stack.extend(branch.iter_children().rev()),
                }
            }
        })
    }

    /// Returns the ranges that `next` lacks, and those that only `next` has.
    pub(crate) fn compute_difference(&self, next: &Self) -> (Vec<Member<A>>, Vec<Range<A>>) {
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        let (members, mut position) = (self.list_ranges(), 0);
        for range in next.list_ranges() {
            while position < members.len() && members[position] < range {
                removed.push((position, members[position]));
                position += 1;
            }
            match members.get(position) == Some(&range) {
                true => position += 1,
                false => added.push(range),
            }
        }
        removed.extend(members.into_iter().enumerate().skip(position));
        (removed, added)
    }

    /// Returns the range after each of `gaps`, which count the skipped ranges, or `None` if they pass the end.
    pub(crate) fn select_ranges(&self, gaps: &[usize]) -> Option<Vec<Range<A>>> {
        let (mut leaves, mut selected) = (self.iter_leaves(), Vec::with_capacity(gaps.len()));
        let (mut leaf, mut index) = (leaves.next(), 0usize);
        for &gap in gaps {
            index = index.checked_add(gap)?;
            while index >= leaf?.count_ranges() {
                (index, leaf) = (index - leaf?.count_ranges(), leaves.next());
            }
            selected.push(leaf?.get_range(index));
            index += 1;
        }
        Some(selected)
    }

    /// `removed` are members. Both lists are sorted and have no duplicates. Returns `None` if one of `added` is a member.
    pub(crate) fn apply_changes(&self, removed: &[Range<A>], added: &[Range<A>]) -> Option<Self> {
        let mut next = match &self.root {
            _ if removed.is_empty() && added.is_empty() => return Some(self.clone()),
            None => Self::new(added),
            Some(root) => Self {
                host_table: None,
                root: create_root(change_node(root, removed, added)?),
                range_count: self.range_count + added.len() - removed.len(),
            },
        };
        next.host_table = self.host_table.as_ref().map(|table| table.apply_edits(&[removed, added].concat(), &next));
        Some(next)
    }

    /// Assumes two addresses per range, and a quarter more for limits, branches and reference counts.
    pub(crate) fn estimate_size_bytes(&self) -> usize {
        self.range_count.next_multiple_of(LANE_COUNT) * size_of::<Range<A>>() * 5 / 4
    }
}

/// Returns the nodes that replace `node`, which have its height, or `None` if one of `added` is in `node`.
fn change_node<A: Address>(
    node: &Node<A>,
    mut removed: &[Range<A>],
    mut added: &[Range<A>],
) -> Option<Vec<Subtree<A>>> {
    let branch = match node {
        Node::Branch(branch) => branch,
        Node::Leaf(leaf) => return Some(create_leaves(&merge_ranges(leaf, removed, added)?)),
    };
    let mut children = Siblings::default();
    let mut copied_count = 0;
    while let Some(&next_range) = removed.first().into_iter().chain(added.first()).min() {
        let index = branch.locate_range(next_range);
        (copied_count..index).for_each(|index| children.push(branch.clone_subtree(index)));
        copied_count = index + 1;
        let count_in_child = |ranges: &[Range<A>]| ranges.partition_point(|&range| branch.locate_range(range) == index);
        let child_removed = removed.split_off(..count_in_child(removed)).unwrap_or_default();
        let child_added = added.split_off(..count_in_child(added)).unwrap_or_default();
        for subtree in change_node(branch.get_child(index), child_removed, child_added)? {
            children.push_changed(subtree);
        }
    }
    (copied_count..branch.count_children()).for_each(|index| children.push(branch.clone_subtree(index)));
    Some(create_branches(children.subtrees))
}

/// Returns the ranges of `leaf` without `removed` and with `added`, or `None` if it has one of `added`.
fn merge_ranges<A: Address>(leaf: &Leaf<A>, mut removed: &[Range<A>], mut added: &[Range<A>]) -> Option<Vec<Range<A>>> {
    let mut members = Vec::with_capacity(LEAF_CAPACITY);
    leaf.append_ranges(&mut members);
    let (mut merged, mut members) = (Vec::with_capacity(members.len() + added.len()), &members[..]);
    loop {
        let (edit, is_removal) = match (removed, added) {
            ([], []) => break,
            ([removal, ..], [addition, ..]) if removal < addition => (*removal, true),
            ([removal, ..], []) => (*removal, true),
            (_, [addition, ..]) => (*addition, false),
        };
        let kept_count = count_preceding(members, edit);
        merged.extend_from_slice(&members[..kept_count]);
        members = &members[kept_count..];
        if is_removal {
            (members, removed) = (&members[1..], &removed[1..]);
        } else if members.first() == Some(&edit) {
            return None;
        } else {
            merged.push(edit);
            added = &added[1..];
        }
    }
    merged.extend_from_slice(members);
    Some(merged)
}

/// Counts the `ranges` before `limit`. The search is linear, because the edits of a large delta are a few ranges apart.
#[inline]
fn count_preceding<A: Address>(ranges: &[Range<A>], limit: Range<A>) -> usize {
    let mut count = 0;
    while count < ranges.len() && ranges[count].first < limit.first {
        count += 1;
    }
    while count < ranges.len() && ranges[count] < limit {
        count += 1;
    }
    count
}

/// Consecutive nodes of one height. None is underfull, unless it is the only one.
struct Siblings<A: Address> {
    subtrees: Vec<Subtree<A>>,
    needs_merge: bool,
}

impl<A: Address> Default for Siblings<A> {
    fn default() -> Self {
        Self { subtrees: Vec::with_capacity(BRANCH_CAPACITY + 1), needs_merge: false }
    }
}

impl<A: Address> Siblings<A> {
    /// Appends a node that may be underfull.
    fn push_changed(&mut self, subtree: Subtree<A>) {
        self.needs_merge |= is_underfull(&subtree.node);
        self.push(subtree);
    }

    fn push(&mut self, subtree: Subtree<A>) {
        if self.needs_merge
            && let Some(previous) = self.subtrees.pop()
        {
            self.subtrees.extend(merge_nodes(&previous.node, &subtree.node));
            self.needs_merge = matches!(&self.subtrees[..], [only] if is_underfull(&only.node));
        } else {
            self.subtrees.push(subtree);
        }
    }
}

fn is_underfull<A: Address>(node: &Node<A>) -> bool {
    match node {
        Node::Leaf(leaf) => leaf.count_ranges() < LEAF_CAPACITY / MIN_FILL_DIVISOR,
        Node::Branch(branch) => branch.count_children() < BRANCH_CAPACITY / MIN_FILL_DIVISOR,
    }
}

/// Returns one or two nodes with the content of both.
fn merge_nodes<A: Address>(left: &Node<A>, right: &Node<A>) -> Vec<Subtree<A>> {
    match (left, right) {
        (Node::Leaf(left), Node::Leaf(right)) => create_leaves(&left.iter().chain(right.iter()).collect::<Vec<_>>()),
        (Node::Branch(left), Node::Branch(right)) => {
            let mut children = Siblings::default();
            for branch in [left, right] {
                (0..branch.count_children()).for_each(|index| children.push_changed(branch.clone_subtree(index)));
            }
            create_branches(children.subtrees)
        }
        _ => unreachable!("siblings have the same height"),
    }
}

/// Returns the lengths of the fewest parts of at most `capacity` elements. They differ by at most one.
fn split_evenly(element_count: usize, capacity: usize) -> impl Iterator<Item = usize> {
    let part_count = element_count.div_ceil(capacity);
    (0..part_count).map(move |part| (element_count + part) / part_count)
}

fn create_leaves<A: Address>(mut ranges: &[Range<A>]) -> Vec<Subtree<A>> {
    split_evenly(ranges.len(), LEAF_CAPACITY)
        .filter_map(|length| ranges.split_off(..length))
        .map(Leaf::create)
        .collect()
}

fn create_branches<A: Address>(children: Vec<Subtree<A>>) -> Vec<Subtree<A>> {
    let mut children = children.into_iter();
    split_evenly(children.len(), BRANCH_CAPACITY).map(|length| Branch::create(children.by_ref().take(length))).collect()
}

fn create_root<A: Address>(mut level: Vec<Subtree<A>>) -> Option<Node<A>> {
    while level.len() > 1 {
        level = create_branches(level);
    }
    let mut root = level.pop()?.node;
    while let Node::Branch(branch) = &root
        && branch.count_children() == 1
    {
        root = branch.get_child(0).clone();
    }
    Some(root)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Returns the height.
    fn check_balance(node: &Node<u32>) -> usize {
        let Node::Branch(branch) = node else { return 0 };
        assert!(branch.count_children() > 1 && !branch.iter_children().any(is_underfull));
        let heights: Vec<_> = branch.iter_children().map(check_balance).collect();
        assert!(heights.iter().all(|&height| height == heights[0]));
        heights[0] + 1
    }

    /// The bounds on a lookup's cost and on memory depend on this.
    #[test]
    fn every_node_but_the_root_stays_half_full() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut tree = Tree::<u32>::default();
        for _ in 0..100 {
            let first = random.random_range(0..200_000u32);
            let window = (first..first + (1 << random.random_range(0..18))).map(|first| Range { first, last: first });
            let density = [0.0, 0.001, 0.05, 0.5, 1.0][random.random_range(0..5)];
            let changed = window.filter(|&range| random.random_bool(density) != tree.contains_range(range));
            let (removed, added): (Vec<_>, Vec<_>) = changed.partition(|&range| tree.contains_range(range));
            tree = tree.apply_changes(&removed, &added).unwrap();
            tree.root.as_ref().map(check_balance);
            assert_eq!(tree.iter().count(), tree.range_count);
        }
    }
}
