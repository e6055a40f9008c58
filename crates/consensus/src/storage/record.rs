//! The records of a log segment.
//!
//! A record is a 40-byte little-endian header, a payload, and zeros up to a multiple of 8 bytes. The header's checksum
//! also covers the segment number and the record's offset, so a record is valid only where it was written.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use super::file::{DataFile, add_path};

pub const HEADER_BYTES: usize = 40;
pub const ALIGNMENT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The payload is the vote. Every segment starts with one.
    Vote = 1,
    /// Removes the entries from `index` on.
    Truncation = 2,
    BlankEntry = 3,
    DataEntry = 4,
    MembershipEntry = 5,
}

const KINDS: [Kind; 5] = [Kind::Vote, Kind::Truncation, Kind::BlankEntry, Kind::DataEntry, Kind::MembershipEntry];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    /// Whether all earlier records were synchronized before this one was written.
    pub starts_batch: bool,
    pub payload_length: u32,
    pub payload_checksum: u32,
    /// Increases by one per record, across segments.
    pub sequence: u64,
    /// An entry's term and index. Other records hold the last entry's term and the next entry's index.
    pub term: u64,
    pub index: u64,
}

impl Header {
    pub fn encode(&self, segment_number: u64, offset: u64, output: &mut Vec<u8>) {
        let start = output.len();
        output.put_u16_le(self.kind as u16);
        output.put_u16_le(self.starts_batch.into());
        output.put_u32_le(self.payload_length);
        output.put_u64_le(self.sequence);
        output.put_u64_le(self.term);
        output.put_u64_le(self.index);
        output.put_u32_le(self.payload_checksum);
        output.put_u32_le(compute_header_checksum(segment_number, offset, &output[start..]));
    }

    /// Returns `None` unless `bytes` starts with a header that was written at this position.
    pub fn decode(segment_number: u64, offset: u64, bytes: &[u8]) -> Option<Self> {
        let (mut fields, mut checksum) = bytes.get(..HEADER_BYTES)?.split_at(HEADER_BYTES - 4);
        let kind = *KINDS.get(usize::from(fields[0]).checked_sub(1)?)?;
        if checksum.get_u32_le() != compute_header_checksum(segment_number, offset, fields) {
            return None;
        }
        fields.advance(2);
        Some(Self {
            kind,
            starts_batch: fields.get_u16_le() != 0,
            payload_length: fields.get_u32_le(),
            sequence: fields.get_u64_le(),
            term: fields.get_u64_le(),
            index: fields.get_u64_le(),
            payload_checksum: fields.get_u32_le(),
        })
    }

    pub fn get_record_length(&self) -> usize {
        HEADER_BYTES + (self.payload_length as usize).next_multiple_of(ALIGNMENT)
    }
}

fn compute_header_checksum(segment_number: u64, offset: u64, fields: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&segment_number.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(fields);
    hasher.finalize()
}

/// The position of a payload. It stays readable after its segment is deleted.
#[derive(Clone, Debug)]
pub struct Location {
    file: Arc<DataFile>,
    offset: u64,
    length: u32,
    checksum: u32,
}

impl Location {
    pub fn new(file: &Arc<DataFile>, record_offset: u64, header: &Header) -> Self {
        let offset = record_offset + HEADER_BYTES as u64;
        Self { file: Arc::clone(file), offset, length: header.payload_length, checksum: header.payload_checksum }
    }

    pub fn get_length(&self) -> usize {
        self.length as usize
    }

    pub fn read_payload(&self) -> io::Result<Bytes> {
        let payload = self.file.read_at(self.offset, self.get_length())?;
        if crc32fast::hash(&payload) != self.checksum {
            let message = format!("checksum mismatch in the {} bytes at offset {}", self.length, self.offset);
            return Err(add_path(io::Error::new(io::ErrorKind::InvalidData, message), &self.file.path));
        }
        Ok(payload.into())
    }
}
