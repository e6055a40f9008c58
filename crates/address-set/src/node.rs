//! The nodes of a persistent B+ tree of ranges.
//!
//! Take the first range that ends at or after an address. If it starts after the address, so do all later ones. A search
//! therefore needs only that range, however the prefixes are nested. It finds the range by the *limits* of each node:
//! the highest address of a part of the node and all earlier parts. The last part's limit is the highest possible address.

use std::sync::Arc;

use arrayvec::ArrayVec;
use az::Az;
use fearless_simd::Simd;

use crate::lanes::{AddressLanes, LANE_COUNT};
use crate::memory::prefetch;
use crate::range::{Address, Range};

pub(crate) const LEAF_CAPACITY: usize = LANE_COUNT * LANE_COUNT;
pub(crate) const BRANCH_CAPACITY: usize = 2 * LANE_COUNT;

#[derive(Clone)]
pub(crate) enum Node<A: Address> {
    Leaf(Leaf<A>),
    Branch(Arc<Branch<A>>),
}

/// At least one range, in order, in rows of 16. Unused lanes repeat the last range.
#[derive(Clone)]
pub(crate) struct Leaf<A: Address> {
    /// The limit of each row; each row's first addresses; and, unless all ranges are hosts, each row's last addresses.
    vectors: Arc<[A::Lanes]>,
    range_count: u16,
    /// From a row's first addresses to its last addresses in `vectors`.
    last_offset: u16,
}

/// The first and last addresses of one row of a leaf.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a, A: Address>(pub [&'a A::Lanes; 2]);

/// At least one child. All children have the same height.
#[repr(C)]
pub(crate) struct Branch<A: Address> {
    limits: [A::Lanes; BRANCH_CAPACITY / LANE_COUNT],
    /// One for each of `bounds`, and then `None`.
    children: [Option<Node<A>>; BRANCH_CAPACITY],
    bounds: ArrayVec<Bounds<A>, BRANCH_CAPACITY>,
}

/// What a parent knows about a child, so that copying a branch does not read its children.
#[derive(Clone, Copy)]
struct Bounds<A> {
    first_range: Range<A>,
    highest_address: A,
}

pub(crate) struct Subtree<A: Address> {
    pub node: Node<A>,
    bounds: Bounds<A>,
}

/// Returns the limits of at most `N` parts, and the highest address of all.
fn compute_limits<A: Address, const N: usize>(highest_addresses: impl ExactSizeIterator<Item = A>) -> ([A; N], A) {
    let (mut limits, last_part) = ([A::MAX; N], highest_addresses.len() - 1);
    for (part, address) in highest_addresses.enumerate() {
        limits[part] = limits[..part].last().map_or(address, |&previous| previous.max(address));
    }
    let highest_address = std::mem::replace(&mut limits[last_part], A::MAX);
    (limits, highest_address)
}

impl<A: Address> Leaf<A> {
    /// `ranges` are sorted, and fit one leaf.
    pub fn create(ranges: &[Range<A>]) -> Subtree<A> {
        let row_count = ranges.len().div_ceil(LANE_COUNT);
        // The limits, and then the first addresses of each row. The last addresses follow if any differs.
        let mut vectors = Vec::with_capacity(1 + 2 * row_count);
        vectors.push(A::Lanes::new([A::MAX; LANE_COUNT]));
        let (mut last_vectors, mut highest_addresses) =
            (ArrayVec::<_, LANE_COUNT>::new(), ArrayVec::<_, LANE_COUNT>::new());
        let mut has_only_hosts = true;
        for row in ranges.chunks(LANE_COUNT) {
            let padding = row[row.len() - 1];
            let (mut firsts, mut lasts) = ([padding.first; LANE_COUNT], [padding.last; LANE_COUNT]);
            let mut highest_address = padding.last;
            for (lane, range) in row.iter().enumerate() {
                (firsts[lane], lasts[lane]) = (range.first, range.last);
                highest_address = highest_address.max(range.last);
                has_only_hosts &= range.first == range.last;
            }
            vectors.push(A::Lanes::new(firsts));
            last_vectors.push(A::Lanes::new(lasts));
            highest_addresses.push(highest_address);
        }
        let (limits, highest_address) = compute_limits(highest_addresses.into_iter());
        vectors[0] = A::Lanes::new(limits);
        let last_offset = if has_only_hosts { 0 } else { row_count };
        vectors.extend_from_slice(&last_vectors[..last_offset]);
        let vectors = vectors.into();
        let leaf = Self { vectors, range_count: ranges.len().az::<u16>(), last_offset: last_offset.az::<u16>() };
        Subtree { node: Node::Leaf(leaf), bounds: Bounds { first_range: ranges[0], highest_address } }
    }

    #[inline]
    pub fn count_ranges(&self) -> usize {
        self.range_count.into()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<A>> {
        (0..self.range_count.into()).map(|index| self.get_range(index))
    }

    /// Appends the ranges of [`Self::iter`], a row at a time.
    pub fn append_ranges(&self, output: &mut Vec<Range<A>>) {
        let range_count = usize::from(self.range_count);
        for row in 0..range_count.div_ceil(LANE_COUNT) {
            let (Row([firsts, lasts]), mut ranges) =
                (self.get_row(row), [Range { first: A::MAX, last: A::MAX }; LANE_COUNT]);
            for (lane, range) in ranges.iter_mut().enumerate() {
                *range = Range { first: firsts.get(lane), last: lasts.get(lane) };
            }
            output.extend_from_slice(&ranges[..LANE_COUNT.min(range_count - row * LANE_COUNT)]);
        }
    }

    /// Returns `None` unless every range is one address.
    pub fn iter_hosts(&self) -> Option<impl Iterator<Item = A>> {
        let addresses = self.vectors[1..].iter().flat_map(|row| (0..LANE_COUNT).map(|lane| row.get(lane)));
        (self.last_offset == 0).then(|| addresses.take(self.range_count.into()))
    }

    #[inline(always)]
    pub fn get_limits(&self) -> &A::Lanes {
        &self.vectors[0]
    }

    /// Returns the only row that a search for `address` needs.
    #[inline(always)]
    pub fn find_row<S: Simd>(&self, simd: S, address: A) -> Row<'_, A> {
        self.get_row(self.get_limits().count_below(simd, address))
    }

    #[inline(always)]
    fn get_row(&self, row: usize) -> Row<'_, A> {
        Row([&self.vectors[1 + row], &self.vectors[1 + row + usize::from(self.last_offset)]])
    }

    #[inline]
    pub fn get_range(&self, index: usize) -> Range<A> {
        let Row([firsts, lasts]) = self.get_row(index / LANE_COUNT);
        Range { first: firsts.get(index % LANE_COUNT), last: lasts.get(index % LANE_COUNT) }
    }

    fn contains_range(&self, range: Range<A>) -> bool {
        let mut index = 0;
        for step in (0..LEAF_CAPACITY.ilog2()).rev().map(|bit| 1 << bit) {
            if index + step < self.range_count.into() && self.get_range(index + step) <= range {
                index += step;
            }
        }
        self.get_range(index) == range
    }
}

impl<A: Address> Row<'_, A> {
    #[inline(always)]
    pub fn contains_address<S: Simd>(self, simd: S, address: A) -> bool {
        let [firsts, lasts] = self.0;
        firsts.find_above(simd, address) | lasts.find_below(simd, address) != (1 << LANE_COUNT) - 1
    }
}

impl<A: Address> Branch<A> {
    /// `subtrees` are sorted, and fit one branch.
    pub fn create(subtrees: impl Iterator<Item = Subtree<A>>) -> Subtree<A> {
        let (mut children, mut bounds) = ([const { None }; _], ArrayVec::new());
        for subtree in subtrees {
            children[bounds.len()] = Some(subtree.node);
            bounds.push(subtree.bounds);
        }
        let (limits, highest_address) =
            compute_limits::<A, BRANCH_CAPACITY>(bounds.iter().map(|child| child.highest_address));
        let limits = std::array::from_fn(|vector| A::Lanes::new(limits.as_chunks().0[vector]));
        Subtree {
            bounds: Bounds { first_range: bounds[0].first_range, highest_address },
            node: Node::Branch(Arc::new(Self { limits, children, bounds })),
        }
    }

    pub fn count_children(&self) -> usize {
        self.bounds.len()
    }

    pub fn get_child(&self, index: usize) -> &Node<A> {
        self.children[index].as_ref().expect("`index` is below the number of children")
    }

    pub fn iter_children(&self) -> impl DoubleEndedIterator<Item = &Node<A>> {
        self.children.iter().flatten()
    }

    pub fn clone_subtree(&self, index: usize) -> Subtree<A> {
        Subtree { node: self.get_child(index).clone(), bounds: self.bounds[index] }
    }

    /// Returns the index of the child that has `range`, or would have it.
    pub fn locate_range(&self, range: Range<A>) -> usize {
        self.bounds.partition_point(|child| child.first_range <= range).saturating_sub(1)
    }

    #[inline(always)]
    pub fn prefetch_limits(&self) {
        prefetch(&self.limits);
    }

    /// Returns the only child that a search for `address` needs. It always exists.
    #[inline(always)]
    pub fn find_child<S: Simd>(&self, simd: S, address: A) -> Option<&Node<A>> {
        let [low, high] = &self.limits;
        let earlier_children = low.find_below(simd, address) | high.find_below(simd, address) << LANE_COUNT;
        self.children[earlier_children.count_ones() as usize % BRANCH_CAPACITY].as_ref()
    }
}

impl<A: Address> Node<A> {
    pub fn contains_range(&self, range: Range<A>) -> bool {
        match self {
            Self::Leaf(leaf) => leaf.contains_range(range),
            Self::Branch(branch) => branch.get_child(branch.locate_range(range)).contains_range(range),
        }
    }

    pub fn contains_address<S: Simd>(&self, simd: S, address: A) -> bool {
        match self {
            Self::Leaf(leaf) => leaf.find_row(simd, address).contains_address(simd, address),
            Self::Branch(branch) => {
                branch.find_child(simd, address).is_some_and(|child| child.contains_address(simd, address))
            }
        }
    }
}
