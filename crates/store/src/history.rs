//! The initial state of a history: empty for a new cluster, or restored from an earlier history.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use epochwall_consensus::{CommittedEntry, StateMachine};
use epochwall_protocol::state::{State, Tables};
use epochwall_protocol::{HistoryId, add_drift_margin};
use parking_lot::Mutex;

/// The least jump in revisions, which matters only if the clock is wrong: 100 years at 300 changes per second.
const REVISION_JUMP: u64 = 1 << 40;
const WITNESS_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// No history commits a million entries per second, so the time in microseconds exceeds every earlier revision.
fn generate_history_id() -> HistoryId {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as HistoryId
}

pub fn create_tables(lease: Duration) -> Tables {
    Tables::new(generate_history_id(), lease)
}

/// Starts a new history from `tables`, after waiting out every lease of the old one.
///
/// Every store node and relay of the old history must be stopped. It refuses if a known witness accepts connections.
pub fn restore_tables(tables: Tables, lease: Option<Duration>) -> anyhow::Result<Tables> {
    for witness in tables.leases.list_sets().iter().flat_map(|set| &set.members) {
        let mut addresses = witness.address.to_socket_addrs().into_iter().flatten();
        if addresses.any(|address| TcpStream::connect_timeout(&address, WITNESS_CONNECT_TIMEOUT).is_ok()) {
            bail!(
                "relay {} still accepts connections at {}, and may be renewing leases; stop every relay and store node first",
                witness.id,
                witness.address
            );
        }
    }
    std::thread::sleep(add_drift_margin(tables.leases.get_lease()));
    let history = generate_history_id().max(tables.revision + REVISION_JUMP).max(tables.history + 1);
    let mut tables = State::from(tables).start_history(history);
    if let Some(lease) = lease {
        tables.leases.apply(history, &epochwall_protocol::lease::LeaseCommand::SetLease(lease));
    }
    Ok(tables)
}

/// Returns everything that a stopped store node holds, including entries that it does not know to be committed.
pub fn read_stopped_node(data_directory: &Path) -> anyhow::Result<Tables> {
    let machine = OfflineMachine::default();
    epochwall_consensus::read_stopped_node(data_directory, &machine)?;
    let state = machine.0.into_inner().with_context(|| format!("{} holds no state", data_directory.display()))?;
    Ok(Tables::clone(&state))
}

#[derive(Default)]
struct OfflineMachine(Mutex<Option<State>>);

impl StateMachine for OfflineMachine {
    type Output = ();

    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<()> {
        let mut state = self.0.lock();
        let state = state.as_mut().expect("a snapshot is restored before any entry is applied");
        let apply_entry =
            |CommittedEntry { term, data }| drop(state.apply(term, crate::machine::decode_request(data.as_deref())));
        entries.into_iter().map(apply_entry).collect()
    }

    fn capture_snapshot(&self) -> Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send> {
        Box::new(|_| Err(io::ErrorKind::Unsupported.into()))
    }

    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()> {
        *self.0.lock() = Some(Tables::read_snapshot(reader).map_err(io::Error::other)?.into());
        Ok(())
    }
}
