//! An immutable set of rules, packed into chunks that versions share.

mod binary;
mod builder;
mod change;
mod packed_delta;
mod summary;

use std::{fmt, net::IpAddr, sync::Arc};

use az::Az;
pub(crate) use builder::RuleCollector;
pub use change::{RuleDelta, RulePatch, is_delta_patchable};
pub use packed_delta::PackedRuleDelta;
use serde::{Deserialize, Serialize};
use summary::Summary;

use crate::{
    Direction, PacketHeader, Reference, ReferenceTable, Rule, RuleError, RuleFields,
    record::{Record, Records, decode_fields},
};

/// One or more consecutive valid records.
type Chunk = Arc<[u8]>;

/// The rules of one policy, sorted by id. Cloning is O(1).
///
/// Every rule in a set has ordered port ranges, one address family and no host bits.
/// The serde form is binary; see [`crate::rule_array`] for JSON.
#[derive(Clone, Default)]
pub struct RuleSet {
    chunks: Arc<[Chunk]>,
    rule_count: u32,
    byte_count: u32,
    summary: Summary,
}

impl RuleSet {
    /// Packs `rules`, clearing any host bits.
    ///
    /// # Errors
    /// A duplicate id, a reversed range, mixed address families, or too many rules, references or bytes.
    pub fn from_rules(rules: Vec<Rule>) -> Result<Self, RuleError> {
        let mut collector = RuleCollector::default();
        rules.iter().try_for_each(|rule| collector.push_rule(rule))?;
        collector.finish()
    }

    pub fn len(&self) -> usize {
        self.rule_count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.rule_count == 0
    }

    /// Returns the size of the packed records. The memory and wire sizes are within 2% and 100 bytes of it.
    pub fn get_encoded_size(&self) -> usize {
        self.byte_count as usize
    }

    /// Returns the distinct references of the rules, in O(1).
    pub fn get_references(&self) -> &ReferenceTable {
        &self.summary.references
    }

    /// Whether a rule has the action `pass`, in O(1).
    pub fn has_pass(&self) -> bool {
        self.summary.pass_count > 0
    }

    /// Whether a rule has `log`, in O(1).
    pub fn has_logged_rule(&self) -> bool {
        self.summary.logged_count > 0
    }

    /// Returns the rules that have `log`. It is O(1) for a set without any.
    pub fn select_logged_rules(&self) -> Self {
        let mut builder = builder::ChunkBuilder::default();
        let records = self.iter_records().filter(|record| record.is_logged());
        records.take(self.summary.logged_count as usize).for_each(|record| builder.push_record(record));
        builder.finish()
    }

    /// Decodes the rules in id order.
    pub fn iter(&self) -> impl Iterator<Item = Rule> + Clone + '_ {
        self.iter_records().map(Record::decode)
    }

    /// Decodes the rules that have a reference, in id order. It is O(1) for a set without any.
    pub fn iter_rules_with_references(&self) -> impl Iterator<Item = Rule> + '_ {
        let has_reference = |record: &Record| record.decode_references().is_some_and(|pair| pair != [None, None]);
        self.iter_records().filter(has_reference).take(self.summary.set_rule_count as usize).map(Record::decode)
    }

    /// Calls `visit` for each rule in id order, without decoding the ids. References have their numbers in
    /// [`Self::get_references`].
    #[inline(always)]
    pub fn visit_fields(&self, mut visit: impl FnMut(&RuleFields)) {
        for chunk in self.chunks.iter() {
            let mut records = Records(chunk);
            while !records.0.is_empty() {
                visit(&decode_fields(records.0, self.get_references()));
                records.next();
            }
        }
    }

    /// Decodes the rules in evaluation order: by priority, then action, then id.
    pub fn iter_by_precedence(&self) -> impl ExactSizeIterator<Item = Rule> + '_ {
        let mut records: Vec<Record> = self.iter_records().collect();
        records.sort_by_cached_key(|record| record.get_precedence());
        records.into_iter().map(Record::decode)
    }

    /// Returns the ids in order, without decoding the rules.
    pub fn iter_ids(&self) -> impl Iterator<Item = &str> + Clone {
        self.iter_records().map(Record::get_id)
    }

    pub fn get(&self, id: &str) -> Option<Rule> {
        let chunk = self.chunks.get(find_chunk_index(&self.chunks, id.as_bytes()))?;
        Records(chunk).find(|record| record.get_id_bytes() == id.as_bytes()).map(Record::decode)
    }

    /// Like [`Self::find_match_with`], with every reference empty.
    pub fn find_match(&self, direction: Direction, header: &PacketHeader) -> Option<Rule> {
        self.find_match_with(direction, header, |_, _| false)
    }

    /// The linear reference matcher: returns the matching rule with the lowest (priority, action, id). `is_member` tells
    /// whether a reference contains an address.
    pub fn find_match_with(
        &self,
        direction: Direction,
        header: &PacketHeader,
        is_member: impl Fn(&Reference, IpAddr) -> bool,
    ) -> Option<Rule> {
        // `min_by_key` keeps the first minimum, which has the lowest id.
        self.iter()
            .filter(|rule| rule.matches_with(direction, header, &is_member))
            .min_by_key(|rule| (rule.priority, rule.action))
    }

    /// Hashes the records. Equal sets have equal digests, whatever changes produced them.
    pub fn compute_digest(&self) -> Digest {
        let mut context = ring::digest::Context::new(&ring::digest::SHA256);
        self.chunks.iter().for_each(|chunk| context.update(chunk));
        Digest(context.finish().as_ref().try_into().expect("SHA-256 yields 32 bytes"))
    }

    /// Returns consecutive runs of the rules in id order, one for each of `lengths`, without decoding them.
    pub fn split_runs(&self, lengths: impl IntoIterator<Item = usize>) -> Vec<Self> {
        let mut records = self.iter_records();
        let build_run = |length| {
            let mut builder = builder::ChunkBuilder::default();
            records.by_ref().take(length).for_each(|record| builder.push_record(record));
            builder.finish()
        };
        lengths.into_iter().map(build_run).collect()
    }

    /// Whether both are clones of one set, in O(1). `false` does not imply different rules.
    pub fn ptr_eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.chunks, &other.chunks)
    }

    fn iter_records(&self) -> impl Iterator<Item = Record<'_>> + Clone {
        self.chunks.iter().flat_map(|chunk| Records(chunk))
    }
}

/// Returns the index of the chunk that holds `id` or would receive it; 0 if there are no chunks.
fn find_chunk_index(chunks: &[Chunk], id: &[u8]) -> usize {
    chunks.partition_point(|chunk| Record::read_first(chunk).get_id_bytes() <= id).saturating_sub(1)
}

fn count_bytes(chunks: &[Chunk]) -> u32 {
    chunks.iter().map(|chunk| chunk.len().az::<u32>()).sum()
}

impl PartialEq for RuleSet {
    fn eq(&self, other: &Self) -> bool {
        self.ptr_eq(other) || (self.byte_count == other.byte_count && self.iter_records().eq(other.iter_records()))
    }
}

impl Eq for RuleSet {}

impl fmt::Debug for RuleSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_RULES_SHOWN: usize = 16;
        write!(formatter, "RuleSet({} rules) ", self.len())?;
        let mut list = formatter.debug_list();
        list.entries(self.iter().take(MAX_RULES_SHOWN));
        if self.len() > MAX_RULES_SHOWN { list.finish_non_exhaustive() } else { list.finish() }
    }
}

/// The SHA-256 hash of a set's records. Displays as hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}
