//! An inverted index of many sets: one search finds all sets that may contain an address.
//!
//! It has one table per family and level. A prefix is stored under its address, truncated to the next level that is no
//! longer than the prefix. Level 0 has the single addresses, and each further level is four bits shorter.
//!
//! Entries are never removed. An edit adds an entry that makes searches for its address uncertain, so the index stays
//! correct for every version of a set that it has adopted.

mod table;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use az::Az;
use fearless_simd::Simd;
use ipnet::IpNet;

use crate::bucket::Bucket;
use crate::range::{Address, Range};
use crate::{AddressSet, MAX_QUERIES, iter_bits};
use table::{ENTRIES_PER_BUCKET, MAX_EDITS_PER_BUCKET, Table};

const LEVEL_BITS: usize = 4;
const MAX_LEVEL_COUNT: usize = 128 / LEVEL_BITS + 1;
/// The mask of levels that has only the single addresses.
pub const HOST_LEVEL: u64 = 1;

/// Sets are numbered from 1, in the order of [`Self::build`]'s argument.
pub struct MemberIndex {
    /// IPv4, then IPv6.
    families: [FamilyIndex; 2],
    /// For each set, the id of the last adopted version.
    version_ids: Vec<AtomicU64>,
}

struct FamilyIndex {
    /// Indexed by level.
    tables: [Option<Table>; MAX_LEVEL_COUNT],
    /// For each set, one bit per level that has its members. [`HOST_LEVEL`] is always included.
    set_levels: Vec<u64>,
}

/// Masks with one bit per query.
#[derive(Clone, Copy, Default)]
pub struct Matches {
    /// A set was reported.
    pub found: u64,
    /// A reported set may lack the address.
    pub uncertain: u64,
}

impl MemberIndex {
    /// Takes time proportional to the members of all `sets`.
    pub fn build(sets: &[&AddressSet]) -> Self {
        Self {
            families: [FamilyIndex::build::<u32>(sets), FamilyIndex::build::<u128>(sets)],
            version_ids: sets.iter().map(|set| set.get_id().into()).collect(),
        }
    }

    /// Records the deltas from the last adopted version of set `set_number` to `set`, in constant time per member.
    /// Returns false if they are unknown or do not fit. Searches then tell nothing about `set`.
    pub fn adopt_version(&self, set_number: usize, set: &AddressSet) -> bool {
        let version_id = &self.version_ids[set_number - 1];
        let previous_id = version_id.load(Acquire);
        if previous_id == set.get_id() {
            return true;
        }
        let Some(deltas) = set.iter_deltas_since(previous_id) else { return false };
        let is_recorded = deltas.flat_map(|delta| delta.removed.iter().chain(&delta.added)).all(|&prefix| {
            self.families[0].record_edit::<u32>(set_number, prefix)
                && self.families[1].record_edit::<u128>(set_number, prefix)
        });
        if is_recorded {
            version_id.store(set.get_id(), Release);
        }
        is_recorded
    }

    /// Returns the mask of the levels that a search must read to find the members of set `set_number`.
    pub fn get_levels(&self, set_number: usize, is_ipv6: bool) -> u64 {
        self.families[usize::from(is_ipv6)].set_levels[set_number - 1]
    }

    /// Returns the most entries that a search of `levels` reads for one address, whichever versions are adopted later.
    pub fn get_max_entry_count(&self, levels: u64, is_ipv6: bool) -> usize {
        let tables = &self.families[usize::from(is_ipv6)].tables;
        iter_bits(levels).filter_map(|level| tables[level].as_ref()).map(Table::get_max_entry_count).sum()
    }

    /// Like [`Self::get_max_entry_count`], but counts only the entries whose set may lack the address.
    pub fn get_max_false_match_count(&self, levels: u64, is_ipv6: bool) -> usize {
        let exact_levels = if is_ipv6 { 0 } else { levels & HOST_LEVEL };
        self.get_max_entry_count(levels & !exact_levels, is_ipv6)
            + usize::from(exact_levels != 0) * MAX_EDITS_PER_BUCKET
    }

    pub fn count_sets(&self) -> usize {
        self.version_ids.len()
    }

    /// Calls `visit` with the index of each of at most [`MAX_QUERIES`] `addresses`, and the number of each set that may
    /// contain it on one of `levels`. A number may repeat, and 0 stands for no set.
    #[inline(always)]
    pub fn search<S: Simd, A: Address>(
        &self,
        simd: S,
        levels: u64,
        addresses: &[A],
        mut visit: impl FnMut(usize, usize),
    ) -> Matches {
        let (mut matches, mut hashes) = (Matches::default(), [0; MAX_QUERIES]);
        for level in iter_bits(levels) {
            let Some(table) = &self.families[usize::from(A::BITS == 128)].tables[level] else { continue };
            for (hash, &address) in hashes.iter_mut().zip(addresses) {
                *hash = compute_level_hash(address, level);
            }
            #[expect(clippy::redundant_closure, reason = "a call through `&mut visit` is not always inlined")]
            let Matches { found, uncertain } = table.search(
                simd,
                &hashes[..addresses.len()],
                #[inline(always)]
                |query, set_number| visit(query, set_number),
            );
            matches.found |= found;
            matches.uncertain |= if is_level_exact::<A>(level) { uncertain } else { found };
        }
        matches
    }

    pub fn get_size_bytes(&self) -> usize {
        self.families.iter().flat_map(|family| &family.tables).flatten().map(Table::get_size_bytes).sum()
    }

    /// Estimates [`Self::get_size_bytes`] for large sets that overlap little.
    pub fn estimate_size_bytes(member_count: usize) -> usize {
        member_count / ENTRIES_PER_BUCKET * size_of::<Bucket>()
    }
}

impl FamilyIndex {
    fn build<A: Address>(sets: &[&AddressSet]) -> Self {
        let (mut entry_counts, mut set_levels) = ([0; MAX_LEVEL_COUNT], vec![HOST_LEVEL; sets.len()]);
        for (set, levels) in sets.iter().zip(&mut set_levels) {
            A::get_tree(set).iter().map(get_level).for_each(|level| {
                entry_counts[level] += 1;
                *levels |= 1 << level;
            });
        }
        let mut tables = std::array::from_fn(|level| {
            let entry_count = entry_counts[level];
            (level == 0 || entry_count > 0).then(|| Table::new(entry_count, sets.len(), is_level_exact::<A>(level)))
        });
        let mut hashes = [const { Vec::new() }; MAX_LEVEL_COUNT];
        for (set_number, set) in (1..).zip(sets) {
            A::get_tree(set).iter().for_each(|range| {
                let level = get_level(range);
                hashes[level].push(compute_level_hash(range.first, level));
            });
            for (table, hashes) in tables.iter_mut().zip(&mut hashes) {
                let Some(table) = table else { continue };
                hashes.dedup();
                table.insert_entries(hashes, set_number);
                hashes.clear();
            }
        }
        tables.iter_mut().flatten().for_each(Table::finish_build);
        Self { tables, set_levels }
    }

    /// Returns false if `prefix` is of this family, and cannot be recorded.
    fn record_edit<A: Address>(&self, set_number: usize, prefix: IpNet) -> bool {
        let Some(range) = Range::<A>::from_prefix(prefix) else { return true };
        let level = get_level(range);
        let table = self.tables[level].as_ref().filter(|_| self.set_levels[set_number - 1] >> level & 1 == 1);
        table.is_some_and(|table| table.record_edit(compute_level_hash(range.first, level), set_number.az::<u32>()))
    }
}

fn get_level<A: Address>(range: Range<A>) -> usize {
    ((range.first.into() ^ range.last.into()).trailing_ones() as usize).div_ceil(LEVEL_BITS)
}

/// Whether an entry with the hash of an address proves that its set had the address.
#[inline(always)]
fn is_level_exact<A: Address>(level: usize) -> bool {
    A::HAS_UNIQUE_HASH && level == 0
}

#[inline(always)]
fn compute_level_hash<A: Address>(address: A, level: usize) -> u32 {
    let network = address.into() & u128::MAX.unbounded_shl((level * LEVEL_BITS).az::<u32>());
    A::try_from(network).unwrap_or(A::MAX).compute_hash()
}
