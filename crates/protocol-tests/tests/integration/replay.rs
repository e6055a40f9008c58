//! A log that commit c273afd applied gives the same results and the same snapshots here. The golden file never changes.
//!
//! It holds two histories, the second restored from the first, of random requests on a few ids. They include every command,
//! and every refusal but those of the size limits.

use std::collections::BTreeSet;

use epochwall_protocol::Term;
use epochwall_protocol::feature_level::LEVEL_2;
use epochwall_state::command::Request;
use epochwall_state::{State, Tables};
use serde::Deserialize;

use crate::fixture::encode_snapshot;

#[derive(Deserialize)]
struct History {
    initial_snapshot: Vec<u8>,
    entries: Vec<Entry>,
    final_snapshot: Vec<u8>,
}

#[derive(Deserialize)]
struct Entry {
    term: Term,
    request: Option<Vec<u8>>,
    /// The outcome's revision and epoch, or the name of the refusal's variant.
    result: Result<(u64, Option<u64>), String>,
    snapshot_checksum: u32,
}

fn read_histories() -> Vec<History> {
    postcard::from_bytes(include_bytes!("golden/replay-c273afd.bin")).unwrap()
}

fn get_variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

/// Replays every history, and continues from a snapshot after each `snapshot_interval` entries.
fn check_replay(snapshot_interval: usize) {
    for history in read_histories() {
        let mut state = State::from(Tables::read_snapshot(&mut &history.initial_snapshot[..]).unwrap());
        for (index, entry) in history.entries.into_iter().enumerate() {
            let request = entry.request.as_ref().map(|bytes| Request::decode(bytes).unwrap());
            assert_eq!(request.as_ref().map(|request| request.encode().to_vec()), entry.request);
            let result = state.apply(entry.term, request.clone()).0;
            let result = result
                .map(|outcome| (outcome.revision.0, outcome.epoch.map(u64::from)))
                .map_err(|error| get_variant_name(&error));
            assert_eq!(result, entry.result, "the result of entry {index}: {request:?}");
            let snapshot = encode_snapshot(&state);
            assert_eq!(
                crc32fast::hash(&snapshot),
                entry.snapshot_checksum,
                "the state after entry {index}: {request:?}"
            );
            if (index + 1) % snapshot_interval == 0 {
                state = State::from(Tables::read_snapshot(&mut &snapshot[..]).unwrap());
            }
        }
        assert!(encode_snapshot(&state) == history.final_snapshot);
        assert_eq!(state.feature_level, LEVEL_2);
    }
}

#[test]
fn log_of_level_2_replays_to_the_same_results_and_snapshots() {
    check_replay(usize::MAX);
}

#[test]
fn log_of_level_2_replays_alike_from_any_snapshot() {
    check_replay(37);
}

#[test]
fn recorded_log_covers_the_commands_and_refusals() {
    let entries: Vec<_> = read_histories().into_iter().flat_map(|history| history.entries).collect();
    let accepted = entries.iter().filter(|entry| entry.result.is_ok()).flat_map(|entry| &entry.request);
    let commands =
        BTreeSet::from_iter(accepted.map(|bytes| get_variant_name(&Request::decode(bytes).unwrap().command)));
    let refusals = BTreeSet::from_iter(entries.iter().filter_map(|entry| entry.result.clone().err()));
    assert_eq!((commands.len(), refusals.len()), (42, 48), "{commands:?} {refusals:?}");
}
