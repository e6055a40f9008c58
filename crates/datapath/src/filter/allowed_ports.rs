//! A fixed-size upper bound on the connections that some rules allow.

use bytemuck::{Pod, Zeroable};
use epochwall_policy::{Action, Direction, PortRange, RuleSet, protocol};

use crate::flow::FlowKey;

/// The number of consecutive ports that share a bit.
const BLOCK_LENGTH: u16 = 2048;

/// The blocks of destination ports that an `allow` rule names: by direction, and then for TCP, UDP and all other protocols.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct AllowedPorts([[u32; 3]; 2]);

fn get_protocol_index(number: u8) -> usize {
    match number {
        protocol::TCP => 0,
        protocol::UDP => 1,
        _ => 2,
    }
}

impl AllowedPorts {
    #[must_use]
    pub fn add_rules(mut self, rules: &RuleSet) -> Self {
        rules.visit_fields(|rule| {
            let PortRange { first, last } = rule.destination_ports;
            let blocks = u32::MAX << (first / BLOCK_LENGTH) & u32::MAX >> (31 - last / BLOCK_LENGTH);
            for (index, blocks) in [blocks, blocks, u32::MAX].into_iter().enumerate() {
                if rule.action == Action::Allow && rule.protocol.is_none_or(|other| get_protocol_index(other) == index)
                {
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

    /// Whether the rules may allow a connection with `key` whose first packet has direction `origin`.
    pub(crate) fn may_allow(&self, key: &FlowKey, origin: Direction) -> bool {
        let [_, port] = key.get_ports(origin);
        self.0[origin as usize][get_protocol_index(key.get_protocol())] >> (port / BLOCK_LENGTH) & 1 == 1
    }
}
