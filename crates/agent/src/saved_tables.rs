//! Imports the connection tables that earlier processes left. The state machine then decides which VM gets each.

#![allow(clippy::disallowed_methods, reason = "it precedes the session")]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use epochwall_agent_core::TableLabel;
use epochwall_clock::read_boot_clock;
use epochwall_datapath::ConnectionTable;
use epochwall_policy::Id;
use epochwall_protocol::{Epoch, Time};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::AgentNode;
use crate::table_files::TableFile;

/// Where releases 0.1 and 0.2 saved their tables at a stop, as a series of [`Record`]s.
const RELEASED_FILE_NAME: &str = "connections";
const RELEASED_FORMAT_VERSION: u32 = 1;
/// Idle timeouts do not run in that file, so this is the most by which it extends them.
const MAX_AGE: Duration = Duration::from_secs(60);

type Tables<'a> = BTreeMap<(Id, Epoch), Vec<&'a [u8]>>;

#[derive(Deserialize)]
struct Record<'a> {
    format_version: u32,
    boot_id: &'a str,
    saved_at: Time,
    #[serde(borrow)]
    tables: Tables<'a>,
}

/// A copy of a table.
enum Source<'a> {
    Chunks(Vec<&'a [u8]>),
    File(TableFile),
}

impl Source<'_> {
    fn import_into(&self, table: &ConnectionTable) -> io::Result<()> {
        match self {
            Self::Chunks(chunks) => {
                chunks.iter().map(|chunk| table.import(chunk)).fold(Ok(()), Result::and).map_err(io::Error::other)
            }
            Self::File(TableFile { path, is_complete }) => {
                let file = File::open(path);
                if file.is_err() || !is_complete {
                    table.record_loss();
                }
                table.import_file(file?)
            }
        }
    }
}

impl AgentNode {
    /// Restores the newest table of each VM that has none. Its old files are removed only once it has a file of its own.
    pub(crate) fn restore_tables(self: &Arc<Self>) {
        let released_path = self.data_directory.join(RELEASED_FILE_NAME);
        let bytes = fs::read(&released_path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read the saved connection tables");
            }
            Vec::new()
        });
        let released_tables = decode_tables(&bytes, self.resources.lock.get_boot_id(), read_boot_clock()).into_iter();
        let released_copies =
            released_tables.map(|((vm, epoch), chunks)| (vm, TableLabel::new(0, epoch), Source::Chunks(chunks)));
        let mut core = self.core.lock();
        let file_copies =
            core.table_files.list_table_files().into_iter().map(|(vm, label, file)| (vm, label, Source::File(file)));
        let newest_copies =
            select_newest_copies(released_copies.chain(file_copies).filter(|(vm, ..)| !core.tables.contains_key(vm)));
        let imports: Vec<_> = newest_copies
            .iter()
            .map(|(vm, (label, sources))| {
                let table = core.create_table(&self.datapath, vm);
                table.set_released(label.may_deliver_table());
                (vm, table, &sources[..])
            })
            .collect();
        drop(core);
        run_imports(imports);
        for (vm, (label, _)) in newest_copies {
            self.update(|agent, now| agent.inherit_table(vm, label, now));
        }
        let core = self.core.lock();
        core.table_files.replace_earlier_directories(&self.data_directory);
        core.remove_unused_table_files();
        let _ = fs::remove_file(released_path);
    }
}

/// Returns each VM's copies of its highest epoch, in order, with the label of the last.
fn select_newest_copies<S>(copies: impl Iterator<Item = (Id, TableLabel, S)>) -> BTreeMap<Id, (TableLabel, Vec<S>)> {
    let mut newest_copies = BTreeMap::<Id, (TableLabel, Vec<S>)>::new();
    for (vm, label, source) in copies {
        let (newest_label, sources) = newest_copies.entry(vm).or_default();
        if label.epoch >= newest_label.epoch {
            if (label.history, label.epoch) != (newest_label.history, newest_label.epoch) {
                sources.clear();
            }
            sources.push(source);
            *newest_label = label;
        }
    }
    newest_copies
}

/// No gate opens meanwhile, so this uses every core.
fn run_imports(imports: Vec<(&Id, Arc<ConnectionTable>, &[Source])>) {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get).min(imports.len());
    let imports = Mutex::new(imports);
    let import_tables = || {
        for (vm, table, sources) in std::iter::from_fn(|| imports.lock().pop()) {
            if let Err(error) = sources.iter().map(|source| source.import_into(&table)).fold(Ok(()), Result::and) {
                tracing::warn!(%vm, %error, "cannot restore every connection");
            }
        }
    };
    std::thread::scope(|scope| {
        // This thread does the work of any that cannot start.
        (1..thread_count).for_each(|_| {
            drop(std::thread::Builder::new().name("table-loader".into()).spawn_scoped(scope, import_tables))
        });
        import_tables();
    });
}

/// Returns the chunks of the complete records, in order, unless they are too old.
fn decode_tables<'a>(mut bytes: &'a [u8], boot_id: &str, now: Time) -> Tables<'a> {
    let mut tables = Tables::new();
    while let Ok((record, remainder)) = postcard::take_from_bytes::<Record>(bytes)
        && (record.format_version, record.boot_id) == (RELEASED_FORMAT_VERSION, boot_id)
        && now < record.saved_at.saturating_add(MAX_AGE)
    {
        bytes = remainder;
        record.tables.into_iter().for_each(|(key, chunks)| tables.entry(key).or_default().extend(chunks));
    }
    tables
}

#[cfg(test)]
mod tests {
    use epochwall_datapath::{Datapath, DatapathConfig};

    use super::*;

    /// A chunk with one UDP connection from `port`.
    fn create_chunk(port: u8) -> Vec<u8> {
        [&[1, port, 0, 53, 0, 17, 0, 1, 0, 0, 0, 0, 0x10, 0x27, 0, 0], &b"\x05\0\0\x0a\x09\x71\0\xcb"[..]].concat()
    }

    #[test]
    fn record_of_format_version_1_is_restored_unless_it_is_too_old_truncated_or_of_another_boot() {
        let saved_at = Time::from_secs(100);
        let encode_record = |port| {
            let saved_at = postcard::to_stdvec(&saved_at).unwrap();
            [&b"\x01\x04boot"[..], &saved_at, b"\x01\x02vm\x07\x01\x18", &create_chunk(port)].concat()
        };
        let (record, datapath) = (encode_record(1), Datapath::start(&DatapathConfig::default()).unwrap());
        for (bytes, boot_id, now, expected_count) in [
            (record.clone(), "boot", saved_at, 1),
            ([record.clone(), encode_record(2)].concat(), "boot", saved_at, 2),
            (record[..30].to_vec(), "boot", saved_at, 0),
            ([&record, &record[..30]].concat(), "boot", saved_at, 1),
            (record.clone(), "boot", saved_at + MAX_AGE, 0),
            (record.clone(), "other", saved_at, 0),
        ] {
            let chunks =
                decode_tables(&bytes, boot_id, now).remove(&("vm".parse().unwrap(), Epoch(7))).unwrap_or_default();
            let table = datapath.create_connection_table();
            Source::Chunks(chunks).import_into(&table).unwrap();
            assert_eq!(table.get_counters().connections, expected_count);
        }
    }

    #[test]
    fn copies_of_different_epochs_or_histories_are_never_merged() {
        let vm: Id = "vm".parse().unwrap();
        let copies = [(1, 5, 'a'), (2, 7, 'b'), (1, 7, 'c'), (1, 6, 'd'), (1, 7, 'e')];
        let copies =
            copies.map(|(history, epoch, source)| (vm.clone(), TableLabel::new(history, Epoch(epoch)), source));
        assert_eq!(select_newest_copies(copies.into_iter())[&vm], (TableLabel::new(1, Epoch(7)), vec!['c', 'e']));
    }
}
