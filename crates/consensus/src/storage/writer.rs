//! The thread that writes the log. Everything queued during one `fdatasync` shares the next.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use std::{fs, io};

use az::Az;
use openraft::storage::IOFlushed;
use openraft::{EntryPayload, LogIdOptionExt};

use super::completeness::RecordCountFile;
use super::file::sync_directory;
use super::log::SharedLog;
use super::mark::{HighWaterMark, MarkFile};
use super::record::{HEADER_BYTES, Header, Kind, Location};
use super::replay::Replay;
use super::segment::{Segment, SegmentAllocator};
use crate::MIN_TERM_INTERVAL;
use crate::types::{Entry, LogId, RaftId, Types, Vote};

/// A larger payload is written from its own buffer.
const MAX_COPIED_PAYLOAD_BYTES: usize = 64 << 10;
/// A batch takes no further operation at this size, so that a backlog is acknowledged in parts.
const BATCH_BYTES: u64 = 4 << 20;

pub enum Operation {
    Append(Vec<Entry>),
    SaveVote(Vote),
    TruncateAfter(Option<LogId>),
    /// A durable snapshot ends at this entry.
    RecordSnapshot(Option<LogId>),
    /// Deletes the segments that hold only entries before this one.
    Purge(LogId),
    /// Starts to maintain the mark for a cluster id, a Raft id and its required log id, or removes the mark.
    SetMarkOwner(Option<(u64, RaftId, Option<LogId>)>),
    Flush,
    Stop,
}

pub struct Request {
    pub operation: Operation,
    /// Called once the operation and all earlier ones are durable and covered by the mark.
    pub callback: IOFlushed<Types>,
}

pub struct Writer {
    shared: Arc<SharedLog>,
    allocator: SegmentAllocator,
    /// Never empty. Each segment is paired with the log's next index at its start.
    segments: VecDeque<(Segment, u64)>,
    /// Records that are not written yet; they belong at `buffer_offset` of the last segment.
    buffer: Vec<u8>,
    buffer_offset: u64,
    unsynced_bytes: u64,
    unsynced_locations: Vec<(LogId, Location)>,
    next_sequence: u64,
    record_count_file: RecordCountFile,
    vote: Option<Vote>,
    /// When the term of `vote` last changed. At first the writer's start, because an earlier process may just have changed it.
    term_changed_at: Instant,
    last_log_id: Option<LogId>,
    mark_file: Arc<MarkFile>,
    /// What `mark_file` holds, once this writer has set an owner.
    mark: Option<HighWaterMark>,
}

impl Writer {
    /// Removes whatever follows the intact prefix, and keeps damaged segments that hold synchronized entries.
    pub fn repair_and_open(
        directory: &Path,
        mut replay: Replay,
        shared: Arc<SharedLog>,
        mark_file: Arc<MarkFile>,
    ) -> io::Result<Self> {
        let get_copy_path = |segment: &Segment| segment.file.path.with_extension("damaged");
        for segment in replay.trailing_segments.iter().rev().chain(&replay.obsolete_segments) {
            match replay.lost_log_id {
                Some(_) => fs::rename(&segment.file.path, get_copy_path(segment))?,
                None => fs::remove_file(&segment.file.path)?,
            }
        }
        sync_directory(directory)?;
        match replay.segments.back_mut() {
            None => replay.segments.push_back((Segment::create(directory, 0, 0)?, 0)),
            Some((segment, _)) if replay.damage.is_some() => {
                // The segment may be unreadable, or the disk full. The copy is only for inspection.
                if replay.lost_log_id.is_some()
                    && let Err(error) = fs::copy(&segment.file.path, get_copy_path(segment))
                {
                    tracing::warn!(path = %segment.file.path.display(), %error, "cannot copy the damaged segment");
                    let _ = fs::remove_file(get_copy_path(segment));
                }
                segment.length = replay.end_offset;
                segment.file.set_length(segment.length)?;
                segment.file.sync_data()?;
            }
            Some(_) => {}
        }
        let (vote, last_log_id) = shared.get_position();
        let next_number = replay.segments.back().map_or(0, |(segment, _)| segment.number + 1);
        let mut writer = Self {
            shared,
            allocator: SegmentAllocator::start(directory.to_owned(), next_number)?,
            segments: replay.segments,
            buffer: Vec::new(),
            buffer_offset: replay.end_offset,
            unsynced_bytes: 0,
            unsynced_locations: Vec::new(),
            next_sequence: replay.next_sequence,
            record_count_file: RecordCountFile::create(directory, replay.next_sequence),
            vote,
            term_changed_at: Instant::now(),
            last_log_id,
            mark_file,
            mark: None,
        };
        writer.write_vote()?;
        if replay.has_conflicting_tail {
            writer.write_position_record(Kind::Truncation, &[])?;
        }
        writer.sync_batch()?;
        writer.record_count_file.update_count(writer.next_sequence, false);
        Ok(writer)
    }

    /// Returns after [`Operation::Stop`] or the first error. A failed write is never retried.
    pub fn run(mut self, requests: &mpsc::Receiver<Request>) {
        let mut callbacks = Vec::new();
        while let Ok(first_request) = requests.recv() {
            let outcome = self.write_batch(first_request, requests, &mut callbacks);

            if let Err(error) = &outcome {
                self.shared.failure.report(format!("cannot write the log: {error}"));
            }
            for callback in callbacks.drain(..) {
                let copy_error = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
                callback.io_completed(outcome.as_ref().map(drop).map_err(copy_error));
            }
            self.shared.add_locations(self.unsynced_locations.drain(..));
            if let Ok(should_continue) = outcome {
                self.record_count_file.update_count(self.next_sequence, !should_continue);
            }
            if !matches!(outcome, Ok(true)) {
                return;
            }
        }
    }

    /// Returns whether to continue.
    fn write_batch(
        &mut self,
        first_request: Request,
        requests: &mpsc::Receiver<Request>,
        callbacks: &mut Vec<IOFlushed<Types>>,
    ) -> io::Result<bool> {
        let mut should_continue = true;
        for Request { operation, callback } in std::iter::once(first_request).chain(requests.try_iter()) {
            callbacks.push(callback);
            should_continue = !matches!(operation, Operation::Stop);
            self.execute_operation(operation)?;
            if !should_continue || self.unsynced_bytes >= BATCH_BYTES {
                break;
            }
        }
        self.sync_batch()?;
        Ok(should_continue)
    }

    fn execute_operation(&mut self, operation: Operation) -> io::Result<()> {
        if matches!(operation, Operation::Append(_))
            && self.unsynced_bytes == 0
            && self.buffer_offset >= self.get_segment().get_capacity()
        {
            self.rotate_segment()?;
        }
        match operation {
            Operation::Append(entries) => entries.iter().try_for_each(|entry| self.write_entry(entry))?,
            Operation::SaveVote(vote) => {
                // Elections treat this wait as a slow disk, so none is superseded because of it.
                if self.vote.replace(vote).is_none_or(|previous| previous.leader_id.term < vote.leader_id.term) {
                    std::thread::sleep(MIN_TERM_INTERVAL.saturating_sub(self.term_changed_at.elapsed()));
                    self.term_changed_at = Instant::now();
                }
                self.write_vote()?;
            }
            Operation::TruncateAfter(last_log_id) => {
                // The mark is lowered first, or a crash in between would look like an old disk.
                if let Some(mark) = self.mark.filter(|mark| mark.last_log_id.index() > last_log_id.index()) {
                    self.write_mark(Some(HighWaterMark { last_log_id, ..mark }))?;
                }
                self.last_log_id = last_log_id;
                self.write_position_record(Kind::Truncation, &[])?;
            }
            Operation::RecordSnapshot(log_id) => {
                if log_id.index() >= self.last_log_id.index() {
                    self.last_log_id = log_id;
                }
            }
            Operation::Purge(log_id) => {
                // The start record of the segment that becomes the first must be durable.
                self.sync_batch()?;
                let first_needed = self.segments.iter().rposition(|(_, next_index)| *next_index <= log_id.index);
                for (segment, _) in self.segments.drain(..first_needed.unwrap_or(0)) {
                    self.allocator.delete_segment(&segment);
                }
            }
            Operation::SetMarkOwner(owner) => {
                self.sync_batch()?;
                let (vote, last_log_id) = (self.vote, self.last_log_id);
                owner.iter().try_for_each(|(cluster_id, ..)| self.mark_file.remove_other_marks(*cluster_id))?;
                self.write_mark(owner.map(|(cluster_id, raft_id, required_log_id)| HighWaterMark {
                    cluster_id,
                    raft_id,
                    vote,
                    last_log_id,
                    required_log_id,
                }))?;
            }
            Operation::Flush | Operation::Stop => {}
        }
        Ok(())
    }

    fn get_segment(&self) -> &Segment {
        &self.segments.back().expect("the log has a segment").0
    }

    /// Switches to the next segment if it is ready. Otherwise the current segment grows.
    fn rotate_segment(&mut self) -> io::Result<()> {
        let Some(segment) = self.allocator.take_prepared() else { return Ok(()) };
        self.segments.push_back((segment, self.last_log_id.next_index()));
        self.buffer_offset = 0;
        self.write_vote()
    }

    fn write_vote(&mut self) -> io::Result<()> {
        self.write_position_record(Kind::Vote, &postcard::to_stdvec(&self.vote).map_err(io::Error::other)?)
    }

    fn write_position_record(&mut self, kind: Kind, payload: &[u8]) -> io::Result<()> {
        let term = self.last_log_id.map_or(0, |log_id| log_id.leader_id.term);
        self.write_record(kind, term, self.last_log_id.next_index(), payload).map(drop)
    }

    fn write_entry(&mut self, entry: &Entry) -> io::Result<()> {
        let (term, index) = (entry.log_id.leader_id.term, entry.log_id.index);
        match &entry.payload {
            EntryPayload::Blank => drop(self.write_record(Kind::BlankEntry, term, index, &[])?),
            EntryPayload::Normal(data) => {
                let location = self.write_record(Kind::DataEntry, term, index, &data.load()?)?;
                self.unsynced_locations.push((entry.log_id, location));
            }
            EntryPayload::Membership(membership) => {
                let payload = postcard::to_stdvec(membership).map_err(io::Error::other)?;
                self.write_record(Kind::MembershipEntry, term, index, &payload)?;
            }
        }
        self.last_log_id = Some(entry.log_id);
        Ok(())
    }

    fn write_record(&mut self, kind: Kind, term: u64, index: u64, payload: &[u8]) -> io::Result<Location> {
        let header = Header {
            kind,
            starts_batch: self.unsynced_bytes == 0,
            payload_length: payload.len().az::<u32>(),
            payload_checksum: crc32fast::hash(payload),
            sequence: self.next_sequence,
            term,
            index,
        };
        let offset = self.buffer_offset + self.buffer.len() as u64;
        header.encode(self.get_segment().number, offset, &mut self.buffer);
        if payload.len() <= MAX_COPIED_PAYLOAD_BYTES {
            self.buffer.extend_from_slice(payload);
        } else {
            self.write_buffer()?;
            self.get_segment().file.write_at(self.buffer_offset, payload)?;
            self.buffer_offset += payload.len() as u64;
        }
        self.buffer.resize(self.buffer.len() + header.get_record_length() - HEADER_BYTES - payload.len(), 0);
        self.next_sequence += 1;
        self.unsynced_bytes += header.get_record_length() as u64;
        Ok(Location::new(&self.get_segment().file, offset, &header))
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.get_segment().file.write_at(self.buffer_offset, &self.buffer)?;
        self.buffer_offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    fn sync_batch(&mut self) -> io::Result<()> {
        if self.unsynced_bytes > 0 {
            let start = Instant::now();
            #[cfg(test)]
            self.shared.faults.inject()?;
            let is_new_segment = self.buffer_offset + self.buffer.len() as u64 == self.unsynced_bytes;
            self.write_buffer()?;
            self.get_segment().file.sync_data()?;
            if is_new_segment {
                self.record_count_file.update_count(self.next_sequence, true);
            }
            self.shared.sync_seconds.observe(start.elapsed().as_secs_f64());
            self.unsynced_bytes = 0;
        }
        let mark = self.mark.map(|mark| HighWaterMark { vote: self.vote, last_log_id: self.last_log_id, ..mark });
        if mark == self.mark { Ok(()) } else { self.write_mark(mark) }
    }

    fn write_mark(&mut self, mark: Option<HighWaterMark>) -> io::Result<()> {
        self.mark = mark;
        self.mark_file.write(mark)
    }
}
