//! A table's file: a [`Header`], entries and slots of 64 bytes each, and from [`Header::stamp_offset`] a [`Stamp`] for each
//! of these. An empty file is a table that has never been used. Its times are valid for one boot.

use std::io::{self, Read, Seek, SeekFrom, Write};

use super::chunk::{Record, TableContent};
use super::entry::{Entry, Stamp};
use super::released;
use super::slot::{Header, SlotKind};
use super::store::ConnectionStore;
use crate::clock::read_table_time;

/// It is in the file's name. Raise it with any change after which an earlier release would misread the file.
pub const TABLE_FILE_VERSION: u32 = 2;
/// The records that are merged under one lock.
const PART_LENGTH: usize = 2048;

impl ConnectionStore {
    /// Writes a file without the holes of a mapped one.
    pub(super) fn write_file(&self, mut file: impl Write) -> io::Result<()> {
        let (mut header, count) = (*self.entries.get_header(), self.used_count as usize);
        header.stamp_offset = (count * size_of::<Entry>()) as u64;
        (header.record_count, header.is_file_incomplete) = (self.used_count, 0);
        file.write_all(bytemuck::bytes_of(&header))?;
        file.write_all(bytemuck::cast_slice(&self.entries[1..count]))?;
        file.write_all(bytemuck::cast_slice(&self.entries.get_stamps()[..count]))
    }
}

/// Passes the parts of `file` to `import_part`, each with the time from which its records count.
pub(super) fn read_file(mut file: impl Read + Seek, mut import_part: impl FnMut(TableContent, u64)) -> io::Result<()> {
    let mut entries = read_items::<Entry>(&mut file, 0, 0, PART_LENGTH)?;
    let header = entries.first().and_then(Header::from_entry).copied();
    let record_count = header.map_or(usize::MAX, |header| header.record_count as usize);
    let mut first_index = 0;
    while !entries.is_empty() {
        entries.truncate(record_count - first_index);
        let (mut content, now) = (TableContent::default(), read_table_time());
        if let Some(header) = header {
            let stamps = read_items::<Stamp>(&mut file, header.stamp_offset, first_index, entries.len())?;
            if stamps.len() < entries.len() {
                break;
            }
            entries.iter().zip(stamps).for_each(|(entry, stamp)| content.add_entry(entry, stamp, now));
        } else {
            entries.iter().for_each(|entry| released::add_file_entry(&mut content, entry, now));
        }
        import_part(content, now);
        first_index += entries.len();
        entries = read_items(&mut file, 0, first_index, PART_LENGTH.min(record_count - first_index))?;
    }
    match header {
        Some(_) if first_index < record_count => Err(io::Error::new(
            io::ErrorKind::UnexpectedEof,
            format!("the file has {first_index} of its {record_count} records"),
        )),
        _ => Ok(()),
    }
}

/// Reads up to `count` whole items, from `first_index` of the array at `offset`.
fn read_items<T: bytemuck::Pod>(
    mut file: impl Read + Seek,
    offset: u64,
    first_index: usize,
    count: usize,
) -> io::Result<Vec<T>> {
    let mut bytes = Vec::with_capacity(count * size_of::<T>());
    file.seek(SeekFrom::Start(offset.saturating_add((first_index * size_of::<T>()) as u64)))?;
    file.take((count * size_of::<T>()) as u64).read_to_end(&mut bytes)?;
    Ok(bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect())
}

impl TableContent {
    /// Ignores a free or invalid entry.
    pub(super) fn add_entry(&mut self, entry: &Entry, stamp: Stamp, now: u64) {
        if let Some(header) = Header::from_entry(entry) {
            (self.gap_expiries, self.complete_version) = (header.gap_expiries, header.complete_version);
            self.has_loss |= header.is_file_incomplete != 0;
        } else if entry.expiry == 0 {
            self.has_loss |= !self.add_slot(entry) && entry.action >= SlotKind::LOWEST;
        } else {
            let is_ipv4 = [entry.key.local, entry.key.remote].iter().all(|&[low, high]| low >> 32 | high == 0);
            if (entry.key.is_ipv6() || is_ipv4) && entry.expiry <= now + u64::from(u32::MAX) {
                self.records.push(Record::new(entry, stamp, now));
            }
        }
    }
}
