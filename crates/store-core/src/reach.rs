//! The order in which the voters are fit to lead. Each voter states its own [`Reach`], and relays pass that on.
//!
//! A leader hands over only to a voter whose [`Rank`] is greater, so while the network stays as it is, no handovers form a cycle.

use std::time::Duration;

use epochwall_protocol::timing::{HANDOVER_DELAY, WITNESS_HANDOVER_DELAY};

/// The fields are in the order of their importance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reach {
    /// The relays that answer the node have room for every host. Otherwise it could get no change acknowledged.
    pub has_capacity: bool,
    /// It hears a majority of every dedicated witness set. Otherwise it could wait out no host.
    pub has_witnesses: bool,
    /// The number of dedicated relays that answer it.
    pub relay_count: u32,
}

/// What a voter's clients find at its `api-advertise`, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ApiState {
    /// The certificate has expired or is not trusted, so the voter serves no client at all.
    InvalidCertificate,
    /// The port is blocked, or the certificate lacks its name. Some clients may still reach the voter.
    Impaired,
    Usable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rank {
    pub reach: Reach,
    pub api: ApiState,
}

impl Rank {
    /// Returns whether a leader with the rank `other` hands over to a voter with this one. The number of relays decides
    /// last, and only if it is over twice as high, so that one slow link causes no election.
    pub fn outranks(self, other: Self) -> bool {
        let get_tier = |Self { reach, api }: Self| {
            (api != ApiState::InvalidCertificate, reach.has_capacity, reach.has_witnesses, api == ApiState::Usable)
        };
        (get_tier(self), self.reach.relay_count) > (get_tier(other), other.reach.relay_count.saturating_mul(2))
    }
}

impl Reach {
    /// Returns for how long a voter must have this reach before a leader with `own` hands over to it, if their APIs are alike.
    pub(crate) fn find_handover_delay(self, own: Self) -> Option<Duration> {
        let outranks =
            |reach| Rank { reach, api: ApiState::Usable }.outranks(Rank { reach: own, api: ApiState::Usable });
        let has_better_relays = outranks(Self { has_witnesses: own.has_witnesses, ..self });
        outranks(self).then_some(if has_better_relays { HANDOVER_DELAY } else { WITNESS_HANDOVER_DELAY })
    }

    /// Returns the `relay_count` of a ping.
    pub(crate) fn encode_count(self) -> u32 {
        self.relay_count * 2 + u32::from(self.has_witnesses)
    }

    pub(crate) fn decode(count: u32, has_capacity: bool) -> Self {
        Self { has_capacity, has_witnesses: count % 2 == 1, relay_count: count / 2 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_RANK: Rank =
        Rank { reach: Reach { has_capacity: true, has_witnesses: true, relay_count: 2 }, api: ApiState::Usable };

    #[test]
    fn each_property_outranks_all_later_ones() {
        let ranks = [
            Rank { reach: Reach { relay_count: 5, ..BASE_RANK.reach }, ..BASE_RANK },
            BASE_RANK,
            Rank { reach: Reach { relay_count: 99, ..BASE_RANK.reach }, api: ApiState::Impaired },
            Rank { reach: Reach { has_witnesses: false, relay_count: 999, ..BASE_RANK.reach }, ..BASE_RANK },
            Rank { reach: Reach { has_capacity: false, relay_count: 9_999, ..BASE_RANK.reach }, ..BASE_RANK },
            Rank { reach: Reach { relay_count: 99_999, ..BASE_RANK.reach }, api: ApiState::InvalidCertificate },
        ];
        for (index, rank) in ranks.iter().enumerate() {
            assert!(ranks.iter().enumerate().all(|(other, it)| rank.outranks(*it) == (index < other)), "{rank:?}");
        }
        assert!(!Rank { reach: Reach { relay_count: 4, ..BASE_RANK.reach }, ..BASE_RANK }.outranks(BASE_RANK));
    }

    /// An irreflexive and transitive relation has no cycle.
    #[test]
    fn handovers_form_no_cycle() {
        let reaches = (0..24).map(|number| Reach::decode(number / 2, number % 2 == 1));
        let states = [ApiState::InvalidCertificate, ApiState::Impaired, ApiState::Usable];
        let ranks = Vec::from_iter(reaches.flat_map(|reach| states.map(|api| Rank { reach, api })));
        for &high in &ranks {
            assert!(!high.outranks(high), "{high:?}");
            for &middle in ranks.iter().filter(|&&middle| high.outranks(middle)) {
                assert!(ranks.iter().all(|&low| !middle.outranks(low) || high.outranks(low)), "{high:?}, {middle:?}");
            }
        }
    }
}
