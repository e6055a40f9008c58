//! The wire and disk form of a set: a format version, then its chunks as byte strings.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeSeed, SeqAccess, Visitor},
};

use super::{
    Chunk, RuleSet, Summary,
    builder::{ChunkBuilder, MAX_CHUNK_BYTES, MIN_CHUNK_BYTES},
};
use crate::{MAX_RULES_PER_POLICY, RuleError, record::Record};

const FORMAT_VERSION: u8 = 1;

impl Serialize for RuleSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (FORMAT_VERSION, ChunkList(&self.chunks)).serialize(serializer)
    }
}

struct ChunkList<'a>(&'a [Chunk]);

impl Serialize for ChunkList<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|chunk| ChunkBytes(chunk)))
    }
}

struct ChunkBytes<'a>(&'a [u8]);

impl Serialize for ChunkBytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl<'de> Deserialize<'de> for RuleSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <(FormatVersion, DecodedChunks)>::deserialize(deserializer).map(|(_, chunks)| chunks.0)
    }
}

struct FormatVersion;

impl<'de> Deserialize<'de> for FormatVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u8::deserialize(deserializer)? {
            FORMAT_VERSION => Ok(Self),
            version => Err(de::Error::custom(format_args!(
                "rule set format version {version} is not supported; expected {FORMAT_VERSION}"
            ))),
        }
    }
}

struct DecodedChunks(RuleSet);

impl<'de> Deserialize<'de> for DecodedChunks {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Decoder::default()).map(Self)
    }
}

/// Validates chunks in order. By value it visits the list; by reference, one chunk.
#[derive(Default)]
struct Decoder {
    builder: ChunkBuilder,
    rule_count: usize,
    byte_count: usize,
    summary: Summary,
    last_id: Vec<u8>,
    has_final_chunk: bool,
}

impl<'de> Visitor<'de> for Decoder {
    type Value = RuleSet;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of rule chunks")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<RuleSet, A::Error> {
        while sequence.next_element_seed(&mut self)?.is_some() {}
        Ok(self.builder.finish_with(self.rule_count, self.summary))
    }
}

impl<'de> DeserializeSeed<'de> for &mut Decoder {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_byte_buf(self)
    }
}

impl Visitor<'_> for &mut Decoder {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a chunk of rule records")
    }

    fn visit_bytes<E: de::Error>(self, chunk: &[u8]) -> Result<(), E> {
        if self.has_final_chunk || !(1..=MAX_CHUNK_BYTES).contains(&chunk.len()) {
            return Err(E::custom(format_args!("invalid rule chunk size after record {}", self.rule_count)));
        }
        self.has_final_chunk = chunk.len() < MIN_CHUNK_BYTES;
        let mut previous_id = self.last_id.as_slice();
        let mut remaining = chunk;
        while !remaining.is_empty() {
            let record = Record::validate_first(remaining)
                .filter(|record| record.get_id_bytes() > previous_id)
                .ok_or_else(|| E::custom(format_args!("rule record {} is corrupt or out of order", self.rule_count)))?;
            previous_id = record.get_id_bytes();
            remaining = &remaining[record.as_bytes().len()..];
            self.rule_count += 1;
            self.summary.add_record(record);
        }
        self.byte_count += chunk.len();
        self.summary.check_limits(self.byte_count).map_err(E::custom)?;
        if self.rule_count > MAX_RULES_PER_POLICY {
            return Err(E::custom(RuleError::too_many_rules()));
        }
        if !self.has_final_chunk {
            self.last_id = previous_id.to_vec();
        }
        self.builder.push_chunk(&chunk.into());
        Ok(())
    }
}
