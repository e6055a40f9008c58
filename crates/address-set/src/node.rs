//! The nodes of a persistent B+ tree of ranges.
//!
//! A branch knows how far the ranges before each child extend. A search for an address therefore follows one path,
//! however the prefixes are nested.

use std::sync::Arc;

use arrayvec::ArrayVec;

use crate::range::{Address, Range};

pub(crate) const LEAF_CAPACITY: usize = 16;
pub(crate) const BRANCH_CAPACITY: usize = 32;

#[derive(Clone)]
pub(crate) enum Node<A> {
    Leaf(Arc<Leaf<A>>),
    Branch(Arc<Branch<A>>),
}

/// At least one range, in order. Unused lanes repeat the last one.
#[repr(C, align(64))]
pub(crate) struct Leaf<A> {
    pub firsts: [A; LEAF_CAPACITY],
    pub lasts: [A; LEAF_CAPACITY],
}

/// At least one child. All children have the same height.
#[repr(C, align(64))]
pub(crate) struct Branch<A> {
    /// The lowest address of each child; the highest address of the family in unused lanes.
    pub firsts: [A; BRANCH_CAPACITY],
    pub children: ArrayVec<Child<A>, BRANCH_CAPACITY>,
}

pub(crate) struct Child<A> {
    /// The highest address of this child's ranges.
    pub last: A,
    /// The highest address of this child and all earlier ones.
    pub cumulative_last: A,
    pub node: Node<A>,
}

/// A node with the bounds that its parent needs, so that copying a branch does not read its children.
#[derive(Clone)]
pub(crate) struct Subtree<A> {
    pub first: A,
    pub last: A,
    pub node: Node<A>,
}

impl<A: Address> Leaf<A> {
    /// `ranges` are sorted, and fit one leaf.
    pub fn create(ranges: &[Range<A>]) -> Subtree<A> {
        let get_range = |lane: usize| ranges[lane.min(ranges.len() - 1)];
        let firsts = std::array::from_fn(|lane| get_range(lane).first);
        let lasts = std::array::from_fn(|lane| get_range(lane).last);
        let last = lasts.into_iter().fold(firsts[0], A::max);
        Subtree { first: firsts[0], last, node: Node::Leaf(Arc::new(Self { firsts, lasts })) }
    }

    pub fn get_range(&self, lane: usize) -> Range<A> {
        Range { first: self.firsts[lane], last: self.lasts[lane] }
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<A>> {
        let is_used = |&lane: &usize| lane == 0 || self.get_range(lane) != self.get_range(lane - 1);
        (0..LEAF_CAPACITY).take_while(is_used).map(|lane| self.get_range(lane))
    }

    #[inline(always)]
    pub fn contains_address(&self, address: A) -> bool {
        let lanes = self.firsts.iter().zip(&self.lasts);
        lanes.fold(false, |is_covered, (&first, &last)| is_covered | (first <= address) & (address <= last))
    }
}

impl<A: Address> Branch<A> {
    /// `subtrees` are sorted, and fit one branch.
    pub fn create(subtrees: impl Iterator<Item = Subtree<A>>) -> Subtree<A> {
        let mut branch = Self { firsts: [A::MAX; _], children: ArrayVec::new() };
        for Subtree { first, last, node } in subtrees {
            let cumulative_last = branch.children.last().map_or(last, |child| child.cumulative_last.max(last));
            branch.firsts[branch.children.len()] = first;
            branch.children.push(Child { last, cumulative_last, node });
        }
        let last = branch.children.last().expect("a branch has a child").cumulative_last;
        Subtree { first: branch.firsts[0], last, node: Node::Branch(Arc::new(branch)) }
    }

    pub fn clone_subtree(&self, index: usize) -> Subtree<A> {
        let child = &self.children[index];
        Subtree { first: self.firsts[index], last: child.last, node: child.node.clone() }
    }

    /// Returns the index of the child that has `range`, or would have it.
    pub fn find_child(&self, range: Range<A>) -> usize {
        let mut index = self.find_last_child(range.first);
        while index > 0 && self.firsts[index] == range.first && self.children[index].node.get_first_range() > range {
            index -= 1;
        }
        index
    }

    /// Returns the index of the last child that starts at or before `address`, or 0 if there is none.
    #[inline(always)]
    pub fn find_last_child(&self, address: A) -> usize {
        let count = self.firsts.iter().map(|&first| u32::from(first <= address)).sum::<u32>() as usize;
        count.min(self.children.len()).saturating_sub(1)
    }

    /// Whether a range before child number `index`, the result of [`Self::find_last_child`], has `address`.
    #[inline(always)]
    pub fn is_covered_before(&self, index: usize, address: A) -> bool {
        (index > 0) & (self.children[index.saturating_sub(1)].cumulative_last >= address)
    }
}

impl<A: Address> Node<A> {
    #[inline(always)]
    pub fn as_leaf(&self) -> Option<&Leaf<A>> {
        if let Self::Leaf(leaf) = self { Some(leaf) } else { None }
    }

    #[inline(always)]
    pub fn as_branch(&self) -> Option<&Branch<A>> {
        if let Self::Branch(branch) = self { Some(branch) } else { None }
    }

    pub fn get_first_range(&self) -> Range<A> {
        match self {
            Self::Leaf(leaf) => leaf.get_range(0),
            Self::Branch(branch) => branch.children[0].node.get_first_range(),
        }
    }

    pub fn contains_range(&self, range: Range<A>) -> bool {
        match self {
            Self::Leaf(leaf) => leaf.iter().any(|other| other == range),
            Self::Branch(branch) => branch.children[branch.find_child(range)].node.contains_range(range),
        }
    }

    pub fn contains_address(&self, address: A) -> bool {
        match self {
            Self::Leaf(leaf) => leaf.contains_address(address),
            Self::Branch(branch) => {
                let index = branch.find_last_child(address);
                branch.is_covered_before(index, address) || branch.children[index].node.contains_address(address)
            }
        }
    }
}
