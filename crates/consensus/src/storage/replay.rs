//! Reads the longest intact prefix of the log. It changes no file.

use std::collections::VecDeque;
use std::io::{self, BufReader, Read};
use std::sync::Arc;

use az::Az;
use openraft::{EntryPayload, LogIdOptionExt};

use super::file::RangeReader;
use super::record::{ALIGNMENT, HEADER_BYTES, Header, Kind, Location};
use super::segment::Segment;
use crate::types::{Data, Entry, LogId, Vote, create_log_id};

const READ_BUFFER_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Replay {
    pub vote: Option<Vote>,
    /// The entries after the snapshot.
    pub entries: VecDeque<Entry>,
    /// The segments with intact records, each with the log's next index at its start.
    pub segments: VecDeque<(Segment, u64)>,
    /// The end of the intact records in the last of `segments`.
    pub end_offset: u64,
    pub next_sequence: u64,
    /// Segments that the snapshot covers.
    pub obsolete_segments: Vec<Segment>,
    /// Segments after the intact prefix: prepared and unused, or cut off by damage.
    pub trailing_segments: Vec<Segment>,
    /// Whether the log's entry at the snapshot's index differs from the snapshot's, which voids the later entries.
    pub has_conflicting_tail: bool,
    /// Names the first position after the intact prefix, if anything but zeros follows it.
    pub damage: Option<String>,
    /// The newest entry that records after the damage prove to have been synchronized. A torn write leaves none.
    pub lost_log_id: Option<LogId>,
}

pub fn replay_segments(mut segments: Vec<Segment>, snapshot_log_id: Option<LogId>) -> io::Result<Replay> {
    let mut first_needed = 0;
    for (position, segment) in segments.iter().enumerate() {
        let mut bytes = vec![0; HEADER_BYTES.min(segment.length.az::<usize>())];
        segment.file.read_salvaging(0, &mut bytes)?;
        if Header::decode(segment.number, 0, &bytes).is_some_and(|header| header.index < snapshot_log_id.next_index()) {
            first_needed = position;
        }
    }
    let mut replay = Replay { obsolete_segments: segments.drain(..first_needed).collect(), ..Default::default() };
    for segment in segments {
        let intact_length = if replay.damage.is_none() { replay.read_segment(&segment, snapshot_log_id)? } else { 0 };
        if !replay.scan_remainder(&segment, intact_length)? {
            // Unlike a torn write, an unreadable page may hide synchronized entries together with the proof of them.
            let last_log_id = replay.entries.back().map(|entry| entry.log_id).or(snapshot_log_id);
            let next_log_id = last_log_id.map(|log_id| LogId { index: log_id.index + 1, ..log_id });
            replay.lost_log_id = replay.lost_log_id.max(next_log_id);
        }
        if intact_length == 0 {
            replay.trailing_segments.push(segment);
        }
    }
    Ok(replay)
}

impl Replay {
    /// Returns the length of the segment's intact prefix.
    fn read_segment(&mut self, segment: &Segment, snapshot_log_id: Option<LogId>) -> io::Result<u64> {
        let reader =
            RangeReader { file: Arc::clone(&segment.file), offset: 0, end: segment.length, is_salvaging: true };
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
        let (mut offset, mut header_bytes, mut body) = (0, [0; HEADER_BYTES], Vec::new());
        while offset + HEADER_BYTES as u64 <= segment.length {
            reader.read_exact(&mut header_bytes)?;
            let Some(header) = Header::decode(segment.number, offset, &header_bytes) else { break };
            let end_offset = offset + header.get_record_length() as u64;
            if end_offset > segment.length || (!self.segments.is_empty() && header.sequence != self.next_sequence) {
                break;
            }
            body.resize(header.get_record_length() - HEADER_BYTES, 0);
            reader.read_exact(&mut body)?;
            let payload = &body[..header.payload_length as usize];
            let location = Location::new(&segment.file, offset, &header);
            if crc32fast::hash(payload) != header.payload_checksum
                || self.apply_record(&header, payload, location, snapshot_log_id).is_none()
            {
                break;
            }
            if offset == 0 {
                self.segments.push_back((segment.clone(), header.index));
            }
            offset = end_offset;
            self.end_offset = end_offset;
            self.next_sequence = header.sequence + 1;
        }
        Ok(offset)
    }

    /// Returns `None` if the record is malformed or would leave a gap.
    fn apply_record(
        &mut self,
        header: &Header,
        payload: &[u8],
        location: Location,
        snapshot_log_id: Option<LogId>,
    ) -> Option<()> {
        let first_index = snapshot_log_id.next_index();
        let payload = match header.kind {
            Kind::Vote => {
                self.vote = postcard::from_bytes(payload).ok()?;
                return Some(());
            }
            Kind::Truncation => {
                self.entries.truncate(header.index.saturating_sub(first_index).az::<usize>());
                self.has_conflicting_tail &= header.index > first_index;
                return Some(());
            }
            Kind::BlankEntry => EntryPayload::Blank,
            Kind::DataEntry => EntryPayload::Normal(Data::Stored(location)),
            Kind::MembershipEntry => EntryPayload::Membership(postcard::from_bytes(payload).ok()?),
        };
        let log_id = create_log_id(header.term, header.index);
        if header.index < first_index {
            self.has_conflicting_tail = header.index + 1 == first_index && Some(log_id) != snapshot_log_id;
        } else if !self.has_conflicting_tail {
            if header.index != first_index + self.entries.len() as u64 {
                return None;
            }
            self.entries.push_back(Entry { log_id, payload });
        }
        Some(())
    }

    /// Examines the bytes from `offset` on, which are all zero in an undamaged log. Returns whether they are readable.
    fn scan_remainder(&mut self, segment: &Segment, offset: u64) -> io::Result<bool> {
        let mut is_readable = true;
        for chunk_offset in (offset..segment.length).step_by(READ_BUFFER_BYTES) {
            let length = (READ_BUFFER_BYTES + HEADER_BYTES).min((segment.length - chunk_offset).az::<usize>());
            let mut chunk = vec![0; length];
            is_readable &= segment.file.read_salvaging(chunk_offset, &mut chunk)?;
            if chunk.iter().fold(0, |bits, byte| bits | byte) == 0 {
                continue;
            }
            self.damage.get_or_insert_with(|| format!("{} at offset {offset}", segment.file.path.display()));
            for start in (0..length).step_by(ALIGNMENT) {
                if let Some(header) = Header::decode(segment.number, chunk_offset + start as u64, &chunk[start..])
                    && header.starts_batch
                    && header.sequence > self.next_sequence
                    && let Some(index) = header.index.checked_sub(1)
                {
                    self.lost_log_id = Some(create_log_id(header.term, index));
                }
            }
        }
        Ok(is_readable)
    }
}
