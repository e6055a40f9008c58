//! The TCP connections that pass without an entry, because an `allow` rule matches each direction. They predate the port, or
//! the table has lost them. A list of the entries is incomplete while there is one.

use epochwall_policy::{Action, Direction, protocol};
use serde::{Deserialize, Serialize};

use super::{Context, VmState};
use crate::ConnectionTable;
use crate::clock::read_table_time;
use crate::flow::tcp_flag::{FIN, RST};
use crate::flow::{Flow, FlowKey};

/// One key proves a list incomplete, so a sample suffices.
const MAX_KEYS: usize = 1024;
/// Bounds the searches of the policies that a guest's segments add.
const MAX_SEARCHES_PER_MILLISECOND: u32 = 16;
/// In milliseconds.
const PRUNING_INTERVAL: u64 = 1000;
/// A connection is forgotten so many milliseconds after the guest's last segment, once the guest has sent a FIN.
const CLOSING_TIMEOUT: u64 = 120_000;

/// Times are milliseconds of the clock.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct UntrackedConnections {
    /// The expiry of each, and whether the guest has sent a FIN.
    connections: foldhash::HashMap<FlowKey, (u64, bool)>,
    /// The end of an earlier process's adoption.
    pub adoption_end_time: u64,
    search_time: u64,
    search_count: u32,
    next_pruning_time: u64,
}

impl UntrackedConnections {
    /// Returns whether another key may be examined now.
    fn admit_search(&mut self, now: u64) -> bool {
        if now >= self.next_pruning_time {
            self.next_pruning_time = now + PRUNING_INTERVAL;
            self.connections.retain(|_, &mut (expiry, _)| now < expiry);
        }
        if std::mem::replace(&mut self.search_time, now) != now {
            self.search_count = 0;
        }
        self.search_count = self.search_count.saturating_add(1);
        self.search_count <= MAX_SEARCHES_PER_MILLISECOND && self.connections.len() < MAX_KEYS
    }
}

impl VmState {
    /// `flow` is a packet of the guest that an `allow` rule has forwarded without an entry. A remote sender adds no key.
    #[inline(never)]
    pub(super) fn record_untracked_segment(&mut self, context: &Context<'_>, flow: &Flow) {
        let (key, now, untracked) = (&flow.key, context.now, &mut self.untracked);
        if key.get_protocol() != protocol::TCP {
            return;
        }
        if flow.tcp_flags & RST != 0 {
            untracked.connections.remove(key);
            return;
        }
        let has_fin = flow.tcp_flags & FIN != 0;
        let get_expiry = |has_fin| now + if has_fin { CLOSING_TIMEOUT } else { self.connections.get_lifetime(key) };
        if let Some(state) = untracked.connections.get_mut(key) {
            *state = (get_expiry(state.1 | has_fin), state.1 | has_fin);
        } else if !has_fin
            && untracked.admit_search(now)
            && self.policies.classify_origin(context.gate, key, Direction::Ingress) == Action::Allow
        {
            untracked.connections.insert(*key, (get_expiry(false), false));
        }
    }
}

impl ConnectionTable {
    /// Whether the period of an adoption has yet to pass, so that idle connections may lack their entries.
    pub(crate) fn is_in_adoption_period(&self) -> bool {
        let get_end_time = |state: &mut VmState| state.adoptions.get_end_time().max(state.untracked.adoption_end_time);
        self.access_state(get_end_time).is_some_and(|end_time| read_table_time() < end_time)
    }

    /// Returns a sample of the connections that have passed without an entry, and have not been seen to end.
    pub(crate) fn list_untracked_keys(&self) -> Vec<FlowKey> {
        let now = read_table_time();
        let list_keys = |VmState { untracked, connections, .. }: &mut VmState| {
            // An entry is of the same connection, which has been adopted or delivered, or of a later one.
            untracked.connections.retain(|key, &mut (expiry, _)| {
                now < expiry && connections.find(key, connections.hash_key(key), now).is_none()
            });
            untracked.connections.keys().copied().collect()
        };
        self.access_state(list_keys).unwrap_or_default()
    }
}
