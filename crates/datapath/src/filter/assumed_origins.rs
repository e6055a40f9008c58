//! Judges the entries of [adopted](super::adoption) connections, whose opener no packet has shown.
//!
//! | The rules allow | Origins | The connection is cut by |
//! |---|---|---|
//! | One side | [`Origins::Assumed`] | The end of that rule, or a `deny` rule for the other side |
//! | Both sides, at any of its packets | [`Origins::Both`] | The end of either rule |
//! | Neither side, in observe mode | [`Origins::Both`], undecided until a rule allows one | The end of observe mode |

use arrayvec::ArrayVec;
use epochwall_policy::{Action, Direction};

use super::VmState;
use super::policies::{PolicyTracker, Query};
use crate::Gate;
use crate::connections::Origins;
use crate::flow::{FlowKey, reverse_direction};

/// The lowest source port that common guests and peers choose.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// Whether the packets in `direction` have a source port that a client chooses, and a destination port that none does.
pub(super) fn has_client_ports(key: &FlowKey, direction: Direction) -> bool {
    let [source, destination] = key.get_ports(direction);
    source >= FIRST_EPHEMERAL_PORT && destination < FIRST_EPHEMERAL_PORT
}

/// Returns the action of the rules, without observe mode, for a first packet in each direction.
pub(super) fn classify_origins(gate: &Gate, policies: &PolicyTracker, key: &FlowKey) -> [Option<Action>; 2] {
    let mut queries = Direction::ALL.map(|origin| Query::new(key, origin));
    policies.classify(gate, &mut queries);
    queries.map(|query| query.outcome.get_action())
}

/// `actions` is the result of [`classify_origins`].
pub(super) fn list_allowed_origins(actions: [Option<Action>; 2], key: &FlowKey) -> ArrayVec<Direction, 2> {
    let origins = ArrayVec::from_iter(
        Direction::ALL.into_iter().filter(|&origin| actions[origin as usize] == Some(Action::Allow)),
    );
    // A wide egress rule also matches the replies of an inbound connection that no rule allows.
    if origins[..] == [Direction::Egress] && has_client_ports(key, Direction::Ingress) {
        ArrayVec::new()
    } else {
        origins
    }
}

/// Returns the one of two resolved queries that decides a connection which needs both.
pub(super) fn select_deciding_query([own, reverse]: [Query<'_>; 2]) -> Query<'_> {
    let get_strictness = |query: Query<'_>| (query.get_entry_action() == Action::Deny, query.is_observed());
    if get_strictness(reverse) > get_strictness(own) { reverse } else { own }
}

impl VmState {
    pub fn is_origin_undecided(&self, key: &FlowKey) -> bool {
        self.adoptions.undecided_keys.contains(key)
    }

    /// Call this after the entry at `entry_index`, which has both origins, is stamped. Returns whether it is judged, because one
    /// of them is assumed.
    #[cold]
    pub(super) fn judge_assumed_origin(&mut self, gate: &Gate, entry_index: u32) -> bool {
        let key = self.connections.get(entry_index).key;
        if gate.identity.is_observed() && self.is_origin_undecided(&key) {
            self.decide_origin(entry_index, classify_origins(gate, &self.policies, &key));
        }
        if !self.connections.get(entry_index).has_assumed_origin() {
            return false;
        }
        let origin = self.connections.get(entry_index).get_origin();
        let mut queries = [origin, reverse_direction(origin)].map(|side| Query::new(&key, side));
        self.policies.classify(gate, &mut queries);
        let [own, reverse] = queries;
        if reverse.outcome.get_action() == Some(Action::Allow) {
            // This may be the connection's true rule, so its removal must cut it.
            self.connections.widen_origins(entry_index, Origins::Both, 0);
        }
        let entry = self.connections.get_mut(entry_index);
        self.policies.stamp_entry(entry_index, entry, &own);
        let is_denied = reverse.get_action() == Some(Action::Deny);
        PolicyTracker::override_entry(entry, if is_denied { Action::Deny } else { own.get_entry_action() });
        true
    }

    /// `actions` is the result of [`classify_origins`] for the undecided entry at `entry_index`.
    fn decide_origin(&mut self, entry_index: u32, actions: [Option<Action>; 2]) {
        let entry = *self.connections.get(entry_index);
        let origins = list_allowed_origins(actions, &entry.key);
        if !origins.is_empty() {
            self.adoptions.undecided_keys.remove(&entry.key);
        }
        // A handshake may have given the entry to another connection.
        if let [origin] = origins[..]
            && entry.has_both_origins()
        {
            self.connections.assume_origin(entry_index, origin);
        }
    }

    /// Call this with a gate that enforces. An entry to which it gives no origin needs both rules for good, so that no later rule
    /// for the wrong side restores it.
    pub(super) fn decide_remaining_origins(&mut self, gate: &Gate) {
        let keys = std::mem::take(&mut self.adoptions.undecided_keys);
        let Some(policies) = (!keys.is_empty()).then(|| PolicyTracker::from_gate(gate)).flatten() else { return };
        for key in keys {
            if let Some(entry_index) = self.connections.find(&key, self.connections.hash_key(&key), 0) {
                self.decide_origin(entry_index, classify_origins(gate, &policies, &key));
            }
        }
    }
}
