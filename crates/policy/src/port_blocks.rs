//! A fixed-size upper bound on the packets that some rules match.

use crate::{Action, Direction, PortRange, RuleFields, RuleSet, protocol};

/// The number of consecutive ports that share a bit.
const BLOCK_LENGTH: u16 = 2048;

/// Blocks of destination ports: by direction, and then for TCP, UDP and all other protocols. Table files and chunks have
/// this layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PortBlocks(pub [[u32; 3]; 2]);

fn get_protocol_index(number: u8) -> usize {
    match number {
        protocol::TCP => 0,
        protocol::UDP => 1,
        _ => 2,
    }
}

impl PortBlocks {
    pub const ALL: Self = Self([[u32::MAX; 3]; 2]);
    /// The TCP and UDP ports below 32,768, where the ephemeral range of Linux starts, and all other protocols.
    pub const NON_EPHEMERAL: Self = Self([[0xffff, 0xffff, u32::MAX]; 2]);

    /// Adds the ports of the `allow` rules in `rules`.
    #[must_use]
    pub fn add_rules(self, rules: &RuleSet) -> Self {
        self.add_selected_rules(rules, |rule| rule.action == Action::Allow)
    }

    #[must_use]
    pub fn add_selected_rules(mut self, rules: &RuleSet, is_selected: impl Fn(&RuleFields) -> bool) -> Self {
        rules.visit_fields(|rule| {
            let PortRange { first, last } = rule.destination_ports;
            let blocks = u32::MAX << (first / BLOCK_LENGTH) & u32::MAX >> (31 - last / BLOCK_LENGTH);
            for (index, blocks) in [blocks, blocks, u32::MAX].into_iter().enumerate() {
                if is_selected(rule) && rule.protocol.is_none_or(|other| get_protocol_index(other) == index) {
                    self.0[rule.direction as usize][index] |= blocks;
                }
            }
        });
        self
    }

    #[must_use]
    pub fn merge_ports(mut self, other: Self) -> Self {
        self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()).for_each(|(blocks, added)| *blocks |= added);
        self
    }

    pub fn has_port(&self, direction: Direction, protocol: u8, port: u16) -> bool {
        self.0[direction as usize][get_protocol_index(protocol)] >> (port / BLOCK_LENGTH) & 1 == 1
    }
}
