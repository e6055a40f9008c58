//! What a store node reaches. Relays pass it between the store nodes, so that the leader can hand over to a better one.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// The number of dedicated relays that answer the node.
    pub relay_count: u32,
    /// It hears a majority of every dedicated witness set, without which it could wait out no host.
    pub has_witnesses: bool,
}

impl Reach {
    /// Returns whether no other node is better able to get changes acknowledged. A fleet that the store nodes can serve,
    /// with `has_embedded_capacity`, needs no dedicated relay.
    pub fn is_sufficient(self, has_embedded_capacity: bool) -> bool {
        has_embedded_capacity && self.has_witnesses
    }

    /// Returns whether `self` is no less able than `other` to get changes acknowledged. As in a handover for reach, only over twice
    /// as many relays count.
    pub fn is_at_least(self, other: Self, has_embedded_capacity: bool) -> bool {
        self.is_sufficient(has_embedded_capacity)
            || 2 * self.relay_count >= other.relay_count && self.has_witnesses >= other.has_witnesses
    }

    /// Returns the `relay_count` of a ping. A relay names the higher ones.
    pub fn encode(self) -> u32 {
        self.relay_count * 2 + u32::from(self.has_witnesses)
    }

    pub fn decode(value: u32) -> Self {
        Self { relay_count: value / 2, has_witnesses: value % 2 == 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_rank_a_node_only_if_the_fleet_needs_them_and_witnesses_always_do() {
        let [full, without_relays, without_witnesses] =
            [(2, true), (0, true), (3, false)].map(|(relay_count, has_witnesses)| Reach { relay_count, has_witnesses });
        assert!(full.is_at_least(full, false) && without_relays.is_at_least(full, true));
        assert!(!without_relays.is_at_least(full, false));
        assert!(full.is_at_least(Reach { relay_count: 4, ..full }, false));
        assert!(!full.is_at_least(Reach { relay_count: 5, ..full }, false));
        assert!(!without_witnesses.is_at_least(full, false) && !without_witnesses.is_at_least(full, true));
    }
}
