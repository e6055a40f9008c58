//! What a store node reaches. Relays pass it between the store nodes, so that the leader can hand over to a better one.

use crate::command::LEVEL_3;
use crate::state::State;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Reach {
    /// The number of dedicated relays that answer the node.
    pub relay_count: u32,
    /// It hears a majority of every dedicated witness set, without which it could wait out no host.
    pub has_witnesses: bool,
}

impl Reach {
    /// Returns the `relay_count` of a ping. A relay names the higher ones. Below level 3, a store node may be of release 0.2,
    /// which takes the value for the count.
    pub fn encode(self, state: Option<&State>) -> u32 {
        match state.is_some_and(|state| state.feature_level >= LEVEL_3) {
            true => self.relay_count * 2 + u32::from(self.has_witnesses),
            false => self.relay_count,
        }
    }

    pub fn decode(value: u32, state: &State) -> Self {
        match state.feature_level >= LEVEL_3 {
            true => Self { relay_count: value / 2, has_witnesses: value % 2 == 1 },
            false => Self { relay_count: value, has_witnesses: false },
        }
    }
}
