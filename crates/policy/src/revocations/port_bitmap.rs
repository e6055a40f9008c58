//! A fixed-size upper bound on the packets other than TCP that some rules match.

use serde::{Deserialize, Serialize};

use crate::{Action, Direction, PortRange, RuleFields, RuleSet, protocol};

/// The number of consecutive ports that share a bit of [`DirectionBits::port_blocks`].
const BLOCK_LENGTH: u16 = 512;

/// Ignores addresses and source ports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortBitmap([DirectionBits; 2]);

/// A UDP destination port needs a bit in both of the first two fields. The second separates the ports of services, which
/// mostly share the first block: a rule for SNMP must not count for NTP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct DirectionBits {
    port_blocks: u128,
    /// By the port modulo 128.
    port_remainders: u128,
    /// The other protocols, by their number modulo 128.
    protocols: u128,
}

fn get_bit(number: u16) -> u128 {
    1u128.rotate_left(number.into())
}

/// Returns the bits of `first..=last`, each modulo 128.
fn get_bit_range(first: u16, last: u16) -> u128 {
    (u128::MAX >> 127u16.saturating_sub(last.saturating_sub(first))).rotate_left(first.into())
}

impl PortBitmap {
    pub const ALL: Self =
        Self([DirectionBits { port_blocks: u128::MAX, port_remainders: u128::MAX, protocols: u128::MAX }; 2]);

    /// Returns the bitmap with the UDP ports of [`Self::get_udp_bits`] and every other protocol, in both directions.
    pub fn from_udp_bits([port_blocks, port_remainders]: [u128; 2]) -> Self {
        Self([DirectionBits { port_blocks, port_remainders, protocols: u128::MAX }; 2])
    }

    pub fn get_udp_bits(&self, direction: Direction) -> [u128; 2] {
        let bits = &self.0[direction as usize];
        [bits.port_blocks, bits.port_remainders]
    }

    /// Returns the bitmap of the `allow` rules in `rules`.
    pub fn from_rules(rules: &RuleSet) -> Self {
        let mut bitmap = Self::default();
        rules.visit_fields(|rule| bitmap.add_allow_rule(rule));
        bitmap
    }

    /// Ignores a rule with another action.
    #[inline]
    pub fn add_allow_rule(&mut self, rule: &RuleFields) {
        if rule.action == Action::Allow && rule.protocol != Some(protocol::TCP) {
            self.add_ports(rule.direction, rule.protocol, rule.destination_ports);
        }
    }

    pub(super) fn add_ports(&mut self, direction: Direction, protocol: Option<u8>, ports: PortRange) {
        let bits = &mut self.0[direction as usize];
        if protocol.is_none_or(|number| number == protocol::UDP) {
            bits.port_blocks |= get_bit_range(ports.first / BLOCK_LENGTH, ports.last / BLOCK_LENGTH);
            bits.port_remainders |= get_bit_range(ports.first, ports.last);
        }
        if protocol != Some(protocol::UDP) {
            bits.protocols |= protocol.map_or(u128::MAX, |number| get_bit(number.into()));
        }
    }

    #[must_use]
    pub fn merge_bitmap(mut self, other: &Self) -> Self {
        for (bits, other) in self.0.iter_mut().zip(&other.0) {
            bits.port_blocks |= other.port_blocks;
            bits.port_remainders |= other.port_remainders;
            bits.protocols |= other.protocols;
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// `protocol` must not be TCP.
    pub fn may_match(&self, direction: Direction, protocol: u8, destination_port: u16) -> bool {
        let bits = &self.0[direction as usize];
        if protocol != protocol::UDP {
            return bits.protocols & get_bit(protocol.into()) != 0;
        }
        bits.port_blocks & get_bit(destination_port / BLOCK_LENGTH) != 0
            && bits.port_remainders & get_bit(destination_port) != 0
    }
}
