//! Keeps connection tables on disk between a clean stop and the next start, and restores them then or after a crash.
//!
//! The file is a series of records. The first has whole tables, and is written while the gates are open. The second has
//! the changes until they closed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use epochwall_clock::read_boot_clock;
use epochwall_datapath::{ConnectionTable, Gate};
use epochwall_policy::Id;
use epochwall_protocol::{Epoch, Time};
use serde::Deserialize;

const FILE_NAME: &str = "connections";
const FORMAT_VERSION: u32 = 1;
/// Idle timeouts do not run while a table is on disk, so this is the most by which a restart extends them.
const MAX_AGE: Duration = Duration::from_secs(60);

/// An epoch is never reused, and a VM that has been elsewhere returns with a new one.
type Tables<'a> = BTreeMap<(Id, Epoch), Vec<&'a [u8]>>;

#[derive(Deserialize)]
struct Record<'a> {
    format_version: u32,
    boot_id: &'a str,
    saved_at: Time,
    #[serde(borrow)]
    tables: Tables<'a>,
}

/// The file is not synced, because it is of no use after a reboot.
pub(crate) struct TableWriter<'a> {
    file: File,
    boot_id: &'a str,
    gates: &'a [Gate],
}

impl<'a> TableWriter<'a> {
    /// Writes the tables of `gates`, which may be open. This consumes the changes that a staged migration needs.
    pub fn start(data_directory: &Path, boot_id: &'a str, gates: &'a [Gate]) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        let writer = Self { file, boot_id, gates };
        writer.append_record(ConnectionTable::export_all).map(|()| writer)
    }

    /// The gates must be closed.
    pub fn finish(self) -> anyhow::Result<()> {
        self.append_record(ConnectionTable::export_changes)
    }

    fn append_record(&self, export: fn(&ConnectionTable) -> Vec<Bytes>) -> anyhow::Result<()> {
        let saved_at = read_boot_clock();
        let tables: BTreeMap<_, _> =
            self.gates.iter().map(|gate| ((&gate.vm, gate.epoch), export(&gate.connections))).collect();
        // The fields of `Record`. `Bytes` is serialized in one piece, and a slice byte by byte.
        let record = (FORMAT_VERSION, self.boot_id, saved_at, tables);
        postcard::to_io(&record, BufWriter::new(&self.file))?.into_inner().map_err(|error| error.into_error())?;
        Ok(())
    }
}

struct RestoreRequest {
    vm: Id,
    epoch: Epoch,
    table: Arc<ConnectionTable>,
    /// Dropped when the request is complete.
    _completion: mpsc::Sender<()>,
}

/// Restores tables on a thread of its own, while the agent fetches and indexes the rules.
#[derive(Default)]
pub(crate) struct SavedTables {
    requests: Option<mpsc::Sender<RestoreRequest>>,
    completions: BTreeMap<Id, mpsc::Receiver<()>>,
}

impl SavedTables {
    /// Removes the file, so that no later start returns to these tables.
    pub fn take(data_directory: &Path, boot_id: &str) -> Self {
        let (path, boot_id) = (data_directory.join(FILE_NAME), boot_id.to_owned());
        let (sender, requests) = mpsc::channel();
        let result = File::open(&path).and_then(|file| {
            fs::remove_file(&path)?;
            let thread = std::thread::Builder::new().name("table-loader".into());
            thread.spawn(move || serve_requests(file, &boot_id, requests).unwrap_or_else(log_read_error))
        });
        Self { requests: result.map(|_| sender).map_err(log_read_error).ok(), completions: BTreeMap::new() }
    }

    /// Starts to import into the new `table` of `vm` what was saved for `epoch`, and the file of a crashed process.
    pub fn start_restore(
        &mut self,
        vm: &Id,
        epoch: Epoch,
        table: &Arc<ConnectionTable>,
        abandoned_table: Option<File>,
    ) {
        let (sender, completion) = mpsc::channel();
        let create_request =
            || RestoreRequest { vm: vm.clone(), epoch, table: table.clone(), _completion: sender.clone() };
        self.requests.iter().for_each(|requests| drop(requests.send(create_request())));
        if let Some(file) = abandoned_table {
            let (request, thread) = (create_request(), std::thread::Builder::new().name("table-loader".into()));
            thread.spawn(move || import_abandoned_table(request, file)).map(drop).unwrap_or_else(log_read_error);
        }
        self.completions.insert(vm.clone(), completion);
    }

    /// Blocks until the table of `vm` is complete. Call this before its gate opens or it is passed on.
    pub fn wait_for_restore(&self, vm: &Id) {
        if let Some(completion) = self.completions.get(vm) {
            let _ = completion.recv();
        }
    }
}

fn log_read_error(error: io::Error) {
    if error.kind() != io::ErrorKind::NotFound {
        tracing::warn!(%error, "cannot read the saved connection tables");
    }
}

fn import_abandoned_table(request: RestoreRequest, file: File) {
    if let Err(error) = request.table.import_file(file) {
        tracing::warn!(vm = %request.vm, %error, "cannot restore every connection");
    }
}

/// Returns once every table is restored or too old.
fn serve_requests(mut file: File, boot_id: &str, requests: mpsc::Receiver<RestoreRequest>) -> io::Result<()> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let (mut tables, deadline) = decode_tables(&bytes, boot_id);
    while !tables.is_empty()
        && let Ok(request) = requests.recv_timeout(deadline.saturating_sub(read_boot_clock()))
        && read_boot_clock() < deadline
    {
        let chunks = tables.remove(&(request.vm.clone(), request.epoch)).unwrap_or_default();
        let errors: Vec<_> = chunks.iter().filter_map(|chunk| request.table.import(chunk).err()).collect();
        if let Some(error) = errors.first() {
            tracing::warn!(vm = %request.vm, %error, "cannot restore every connection");
        }
    }
    Ok(())
}

/// Returns the chunks of the complete records, in order, and the time at which they become too old.
fn decode_tables<'a>(mut bytes: &'a [u8], boot_id: &str) -> (Tables<'a>, Time) {
    let (mut tables, mut deadline) = (Tables::new(), Time::MAX);
    while let Ok((record, remainder)) = postcard::take_from_bytes::<Record>(bytes)
        && (record.format_version, record.boot_id) == (FORMAT_VERSION, boot_id)
    {
        bytes = remainder;
        deadline = deadline.min(record.saved_at.saturating_add(MAX_AGE));
        record.tables.into_iter().for_each(|(key, chunks)| tables.entry(key).or_default().extend(chunks));
    }
    (tables, deadline)
}

#[cfg(test)]
mod tests {
    use epochwall_datapath::{Datapath, DatapathConfig};

    use super::*;

    /// A chunk with one UDP connection from `port`.
    fn create_chunk(port: u8) -> Vec<u8> {
        [&[1, port, 0, 53, 0, 17, 0, 1, 0, 0, 0, 0, 0x10, 0x27, 0, 0], &b"\x05\0\0\x0a\x09\x71\0\xcb"[..]].concat()
    }

    fn create_table() -> Arc<ConnectionTable> {
        Datapath::start(&DatapathConfig::default()).unwrap().create_connection_table()
    }

    fn count_restored_connections(directory: &Path, boot_id: &str, epoch: Epoch) -> u64 {
        let (mut saved_tables, vm, table) =
            (SavedTables::take(directory, boot_id), "vm".parse().unwrap(), create_table());
        saved_tables.start_restore(&vm, epoch, &table, None);
        saved_tables.wait_for_restore(&vm);
        table.get_counters().connections
    }

    #[test]
    fn connection_that_opens_while_the_tables_are_written_is_restored_once_for_its_epoch_and_boot() {
        let directory = tempfile::tempdir().unwrap();
        for (boot_id, epoch, expected_count) in [("boot", 7, 2), ("boot", 8, 0), ("other", 7, 0)] {
            let (vm, identity, connections) = ("vm".parse().unwrap(), Arc::default(), create_table());
            let gates = [Gate {
                vm,
                epoch: 7,
                version: 1,
                identity,
                policies: Default::default(),
                tiers: Default::default(),
                sets: Default::default(),
                connections,
            }];
            gates[0].connections.import(&create_chunk(1)).unwrap();
            let writer = TableWriter::start(directory.path(), "boot", &gates).unwrap();
            gates[0].connections.import(&create_chunk(2)).unwrap();
            writer.finish().unwrap();
            assert_eq!(count_restored_connections(directory.path(), boot_id, epoch), expected_count);
            assert_eq!(count_restored_connections(directory.path(), "boot", 7), 0);
        }
    }

    #[test]
    fn record_of_format_version_1_is_restored_unless_it_is_too_old_or_truncated() {
        let directory = tempfile::tempdir().unwrap();
        let encode_record = |saved_at: Time| {
            let saved_at = postcard::to_stdvec(&saved_at).unwrap();
            [&b"\x01\x04boot"[..], &saved_at, b"\x01\x02vm\x07\x01\x18", &create_chunk(1)].concat()
        };
        let record = encode_record(read_boot_clock());
        let mut cases = vec![(record.clone(), 1), (record[..30].to_vec(), 0), ([&record, &record[..30]].concat(), 1)];
        cases.extend(read_boot_clock().checked_sub(MAX_AGE).map(|saved_at| (encode_record(saved_at), 0)));
        for (bytes, expected_count) in cases {
            fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
            assert_eq!(count_restored_connections(directory.path(), "boot", 7), expected_count);
        }
    }
}
