//! Construction of sets: sorting rules and cutting their records into chunks.

use az::Az;

use super::{Chunk, RuleSet, Summary, count_bytes};
use crate::{
    Id, MAX_POLICY_BYTES, MAX_RULES_PER_POLICY, Rule, RuleError,
    fields::{RuleFields, check_structure},
    record::{Record, Records, encode_rule},
};

/// Every chunk but the last is at least this large, which bounds the overhead per rule.
pub(super) const MIN_CHUNK_BYTES: usize = 2048;
const TARGET_CHUNK_BYTES: usize = 4096;
/// Bounds the bytes that a change of one rule scans and copies.
pub(super) const MAX_CHUNK_BYTES: usize = TARGET_CHUNK_BYTES + MIN_CHUNK_BYTES;

/// Builds a set from valid records given in id order.
#[derive(Default)]
pub(super) struct ChunkBuilder {
    chunks: Vec<Chunk>,
    pending: Vec<u8>,
    rule_count: usize,
    summary: Summary,
}

impl ChunkBuilder {
    /// Prepares to rebuild a chunk with small changes.
    pub fn with_chunk_capacity() -> Self {
        Self { pending: Vec::with_capacity(MAX_CHUNK_BYTES), ..Self::default() }
    }

    pub fn push_record(&mut self, record: Record<'_>) {
        self.rule_count += 1;
        self.summary.add_record(record);
        self.push_bytes(record.as_bytes());
    }

    /// Appends whole records without counting them.
    pub fn push_bytes(&mut self, records: &[u8]) {
        self.pending.extend_from_slice(records);
        let mut start = 0;
        while self.pending.len() - start > MAX_CHUNK_BYTES {
            let mut length = 0;
            for record in Records(&self.pending[start..]) {
                if length + record.as_bytes().len() > TARGET_CHUNK_BYTES {
                    break;
                }
                length += record.as_bytes().len();
            }
            self.chunks.push(self.pending[start..start + length].into());
            start += length;
        }
        if start > 0 {
            self.pending.drain(..start);
        }
    }

    /// Appends `chunk` without counting its records, sharing it unless it must merge with a neighbor.
    pub fn push_chunk(&mut self, chunk: &Chunk) {
        if self.has_small_remainder() {
            self.push_bytes(chunk);
        } else {
            self.flush_pending();
            self.chunks.push(chunk.clone());
        }
    }

    /// Returns whether the last records are too few for a chunk that another one follows.
    pub fn has_small_remainder(&self) -> bool {
        (1..MIN_CHUNK_BYTES).contains(&self.pending.len())
    }

    pub fn into_chunks(mut self) -> Vec<Chunk> {
        self.flush_pending();
        self.chunks
    }

    fn flush_pending(&mut self) {
        if !self.pending.is_empty() {
            self.chunks.push(self.pending.as_slice().into());
            self.pending.clear();
        }
    }

    /// Finishes a set built with [`Self::push_record`] alone.
    pub fn finish(mut self) -> RuleSet {
        let (rule_count, summary) = (self.rule_count, std::mem::take(&mut self.summary));
        self.finish_with(rule_count, summary)
    }

    pub fn finish_with(self, rule_count: usize, summary: Summary) -> RuleSet {
        let chunks = self.into_chunks();
        if chunks.is_empty() {
            return RuleSet::default();
        }
        RuleSet { byte_count: count_bytes(&chunks), chunks: chunks.into(), rule_count: rule_count.az::<u32>(), summary }
    }
}

/// Builds a set from rules in any order, holding only their records.
#[derive(Default)]
pub(crate) struct RuleCollector {
    records: Vec<u8>,
    rule_count: usize,
}

impl RuleCollector {
    pub fn push_fields(
        &mut self,
        fields: &RuleFields,
        check_rule: fn(&Rule) -> Result<(), RuleError>,
    ) -> Result<(), RuleError> {
        let rule = fields.validate().map_err(|error| error.with_index(self.rule_count))?;
        check_rule(&rule)?;
        self.push_rule(&rule)
    }

    pub fn push_rule(&mut self, rule: &Rule) -> Result<(), RuleError> {
        if self.rule_count == MAX_RULES_PER_POLICY {
            return Err(RuleError::too_many_rules());
        }
        check_structure(rule).map_err(|error| error.with_index(self.rule_count))?;
        encode_rule(rule, &mut self.records);
        self.rule_count += 1;
        if self.records.len() > MAX_POLICY_BYTES { Err(RuleError::too_many_bytes()) } else { Ok(()) }
    }

    pub fn finish(self) -> Result<RuleSet, RuleError> {
        let mut records: Vec<(usize, Record)> = Records(&self.records).enumerate().collect();
        records.sort_by_key(|(_, record)| record.get_id_bytes());
        let mut builder = ChunkBuilder::default();
        let mut previous_id: &[u8] = &[];
        for (index, record) in records {
            if record.get_id_bytes() == previous_id {
                return Err(RuleError::duplicate_id(Id::from_validated(record.get_id())).with_index(index));
            }
            previous_id = record.get_id_bytes();
            builder.push_record(record);
            builder.summary.check_limits(self.records.len())?;
        }
        Ok(builder.finish())
    }
}
