//! The initial state of a history: empty for a new cluster, or restored from an earlier history.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use az::SaturatingAs;
use epochwall_consensus::{CommittedEntry, LogChoice, StateMachine, choose_stopped_node};
use epochwall_lease::LeaseCommand;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::lineage::{Continuity, Proof, choose_later_history};
use epochwall_protocol::messages::{SetId, SetKind, SetStatus};
use epochwall_protocol::{HistoryId, Revision, Term, Time};
use epochwall_state::{State, Tables};
use parking_lot::Mutex;

use crate::{Store, StoreError};

const _: () = assert!(epochwall_consensus::TERMS_PER_ERA == epochwall_protocol::lineage::TERMS_PER_ERA);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn read_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros().saturating_as::<u64>()
}

pub fn create_tables(lease: Duration) -> Tables {
    Tables::new(read_unix_time_us(), lease)
}

pub struct RestoreOptions<'a> {
    /// Defaults to the lease of the restored tables.
    pub lease: Option<Duration>,
    /// The new history's maximum lease is the longest of this, `lease` and the maximum of the restored tables.
    pub max_lease: Option<Duration>,
    /// The new history's voters, whose addresses old store nodes may have taken since the backup.
    pub voters: &'a [(Id, String)],
    /// The operator attests that every witness and every old store node is stopped.
    pub is_stop_confirmed: bool,
    /// The old store nodes whose machines do not answer, and which the operator has verified to be stopped.
    pub unreachable_nodes: &'a [Id],
    /// No session opens until an operator releases them.
    pub holds_sessions: bool,
}

/// Starts a new history from `tables`. Its first leader waits out the leases of the old one.
///
/// Every store node of the old history must be stopped, which is checked for those whose addresses are known.
pub fn restore_tables(tables: Tables, options: &RestoreOptions) -> anyhow::Result<Tables> {
    let max_lease =
        options.lease.into_iter().chain(options.max_lease).fold(tables.leases.get_max_lease(), Duration::max);
    let [max_lease_ms, limit_ms] =
        [max_lease, tables.leases.get_max_lease_of_any_history()].map(|lease| lease.as_millis());
    ensure!(
        max_lease_ms <= limit_ms,
        "the lease would be up to {max_lease_ms} ms, and a restore of this cluster allows at most {limit_ms} ms"
    );
    check_nodes_stopped(&tables, options)?;
    let history = choose_history_id(&tables, read_unix_time_us());
    let source_leases = tables.leases.clone();
    let mut tables = State::from(tables).start_history(history);
    if tables.feature_level >= LEVEL_5 {
        tables.leases.inherit_machines(&source_leases);
    }
    tables.leases.set_max_lease(max_lease);
    if let Some(lease) = options.lease {
        tables.leases.apply(Revision(history), &LeaseCommand::SetLease(lease));
    }
    if options.holds_sessions {
        tables.hold_sessions();
    }
    if options.is_stop_confirmed {
        tables.leases.attest_unlisted_set();
    }
    Ok(tables)
}

/// No history commits a million entries per second, so a correct time in microseconds exceeds every earlier revision.
/// If a wrong one goes unnoticed here, an agent, relay or witness proves it to the new leader.
fn choose_history_id(tables: &Tables, unix_time_us: u64) -> HistoryId {
    let mut known_revision = tables.history.max(tables.revision.0);
    if let Continuity::Stopped(Proof { position, .. }) = &tables.lineage.continuity {
        known_revision = known_revision.max(position.history).max(position.revision.0);
    }
    match unix_time_us > known_revision {
        true => unix_time_us,
        false => choose_later_history(Revision(known_revision), unix_time_us),
    }
}

/// Only a refused connection proves that a node is stopped. A machine that does not answer may be cut off and running.
fn check_nodes_stopped(tables: &Tables, options: &RestoreOptions) -> anyhow::Result<()> {
    // Dedicated witnesses accept no connections. The new leader waits until they confirm its history.
    let sets = tables.leases.list_sets().iter();
    let members = sets
        .filter(|set| set.kind != SetKind::Dedicated && set.status != SetStatus::Stopped)
        .flat_map(|set| &set.members);
    let old_nodes: BTreeSet<_> = members.map(|member| (&member.id, &member.address)).collect();
    let new_nodes = options.voters.iter().map(|(id, address)| (id, address));
    let mut silent_nodes = Vec::new();
    for node @ (id, address) in old_nodes.iter().copied().chain(new_nodes.filter(|node| !old_nodes.contains(node))) {
        let connect = |address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).map(drop).map_err(|e| e.kind());
        let outcomes: Vec<_> = address.to_socket_addrs().into_iter().flatten().map(connect).collect();
        ensure!(
            !outcomes.contains(&Ok(())),
            "{id} still accepts connections at {address}, and may be renewing leases; stop it first"
        );
        if !outcomes.contains(&Err(io::ErrorKind::ConnectionRefused))
            && old_nodes.contains(&node)
            && !options.unreachable_nodes.contains(id)
        {
            silent_nodes.push(format!("{id} at {address}"));
        }
    }
    ensure!(
        silent_nodes.is_empty(),
        "no answer from {}, which may be cut off and still renewing leases; make sure that each is stopped, and \
         repeat the command with --confirm-unreachable ID for each",
        silent_nodes.join(", ")
    );
    Ok(())
}

impl Store {
    /// See [`Leader::attest_unlisted_set`](epochwall_store_core::leader::Leader::attest_unlisted_set).
    pub fn attest_unlisted_set(&self, set: SetId) -> Result<Option<Time>, StoreError> {
        let result = self.0.machine.update(|core, now| {
            core.node.get_leader_mut().map(|(leader, replica)| leader.attest_unlisted_set(replica, set, now))
        });
        result.ok_or(StoreError::NotLeader)
    }
}

/// Returns what the most advanced of several stopped store nodes holds, and how many voters' directories it takes to be
/// sure that this includes every committed entry, if `directories` has too few.
///
/// Fails if a log is damaged, unless `is_damage_accepted`.
pub fn read_stopped_nodes(
    directories: &[PathBuf],
    is_damage_accepted: bool,
) -> anyhow::Result<(Tables, Option<usize>)> {
    let LogChoice { directory_index, required_count, voter_count } = choose_stopped_node(directories)?;
    let source = &directories[directory_index];
    let read_tables = |directory: &PathBuf| {
        read_stopped_node(directory, is_damage_accepted).with_context(|| format!("cannot use {}", directory.display()))
    };
    let tables = read_tables(source)?;
    for directory in directories.iter().filter(|directory| *directory != source) {
        // A later term outranks an uncommitted tail, but a later era may have lost acknowledged entries.
        ensure!(
            !tables.is_divergent(read_tables(directory)?.get_position()),
            "{} has entries that {} lacks, because a recovery continued without them; name only the directories whose \
             writes are to remain",
            directory.display(),
            source.display()
        );
    }
    Ok((tables, Some(required_count).filter(|&count| voter_count < count)))
}

/// Returns everything that a stopped store node holds, including entries that it does not know to be committed.
///
/// Fails if its log is damaged, unless `is_damage_accepted`.
pub fn read_stopped_node(data_directory: &Path, is_damage_accepted: bool) -> anyhow::Result<Tables> {
    let machine = OfflineMachine::default();
    if let Some(damage) = epochwall_consensus::read_stopped_node(data_directory, &machine)? {
        ensure!(
            is_damage_accepted,
            "{damage}; acknowledged writes may follow, so use another voter's directory, or give them up with \
             --accept-damaged-log"
        );
    }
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
        let apply_entry = |CommittedEntry { term, data }| {
            drop(state.apply(Term(term), crate::machine::decode_request(data.as_deref())))
        };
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

#[cfg(test)]
mod tests {
    use epochwall_protocol::lineage::{Position, REVISION_JUMP};
    use epochwall_protocol::messages::Member;

    use super::*;

    const HISTORY: HistoryId = 1_800_000_000_000_000;

    #[test]
    fn an_attestation_does_not_cover_a_silent_store_node_that_it_does_not_name() {
        let mut tables = Tables::new(HISTORY, Duration::from_secs(5));
        // An address without a port gives neither a connection nor a refusal, like a machine that does not answer.
        let id: Id = "store-0".parse().unwrap();
        let members = vec![Member { id: id.clone(), address: "no-port".into(), failure_domain: String::new() }];
        tables
            .leases
            .apply(Revision(1), &LeaseCommand::InstallSet { id: Revision::ZERO, kind: SetKind::Store, members });
        let restore = |unreachable_nodes| {
            let (lease, max_lease) = (None, None);
            let options = RestoreOptions {
                lease,
                max_lease,
                voters: &[],
                is_stop_confirmed: true,
                unreachable_nodes,
                holds_sessions: false,
            };
            restore_tables(tables.clone(), &options).map(drop).map_err(|error| error.to_string())
        };
        assert!(restore(&[]).unwrap_err().contains("no answer from store-0"));
        assert_eq!(restore(std::slice::from_ref(&id)), Ok(()));
    }

    #[test]
    fn two_restores_of_one_backup_get_increasing_ids() {
        let mut tables = Tables::new(HISTORY, Duration::from_secs(5));
        tables.revision = Revision(HISTORY + 1000);
        for time in [HISTORY - 60_000_000, HISTORY + 60_000_000] {
            assert!(choose_history_id(&tables, time) > tables.revision.0);
            assert!(choose_history_id(&tables, time + 5_000_000) > choose_history_id(&tables, time) + 1_000_000);
        }
    }

    #[test]
    fn a_new_history_exceeds_the_position_that_stopped_the_old_one() {
        let mut tables = Tables::new(HISTORY, Duration::from_secs(5));
        let position = Position { history: 2 * HISTORY, era: 0, revision: Revision(2 * HISTORY + 7), term: Term::ZERO };
        tables.lineage.continuity = Continuity::Stopped(Proof { node: "host-0".parse().unwrap(), position });
        assert!(choose_history_id(&tables, HISTORY + 1) > (position.revision + REVISION_JUMP / 2).0);
    }
}
