//! The rules that recent small changes added to or removed from a VM's policies. A connection whose first packet
//! matches none of them has the same verdict as before, which is much cheaper to show than to search for.

use epochwall_policy::{Direction, Rule};

use crate::flow::{FlowKey, to_bits};

const CAPACITY: usize = 32;

/// A ring of rules, one array per field so that the check vectorizes. Each keeps only its direction, destination
/// ports and 32 bits of its remote prefix, so it matches every packet that the real rule matches, and some more.
#[derive(Default)]
pub(super) struct RecentChanges {
    /// Zero for an unused slot.
    generations: [u32; CAPACITY],
    networks: [u32; CAPACITY],
    masks: [u32; CAPACITY],
    /// The direction is above the port.
    first_ports: [u32; CAPACITY],
    port_spans: [u32; CAPACITY],
    next_slot: usize,
    /// The ring has every rule of later generations than this.
    complete_since: u32,
}

/// Returns an IPv4 address, or the 32 bits of an IPv6 address that usually identify its site and subnet.
#[inline(always)]
fn select_word(bits: u128, is_ipv6: bool) -> u32 {
    if is_ipv6 { (bits >> 64) as u32 } else { bits as u32 }
}

impl RecentChanges {
    pub fn add_rule(&mut self, rule: &Rule, generation: u32) {
        let slot = self.next_slot;
        self.next_slot = (slot + 1) % CAPACITY;
        self.complete_since = std::mem::replace(&mut self.generations[slot], generation);
        let remote = if rule.direction == Direction::Ingress { rule.source } else { rule.destination };
        [self.networks[slot], self.masks[slot]] = remote.map_or([0, 0], |prefix| {
            [prefix.network(), prefix.netmask()].map(|address| select_word(to_bits(address), address.is_ipv6()))
        });
        let ports = rule.destination_ports;
        self.first_ports[slot] = (rule.direction as u32) << 16 | u32::from(ports.first);
        self.port_spans[slot] = (ports.last - ports.first).into();
    }

    /// Whether a rule that changed after `generation` may match the packets of `key` in `direction`.
    #[inline(always)]
    pub fn may_match(&self, key: &FlowKey, direction: Direction, generation: u32) -> bool {
        let address = select_word(key.get_addresses(Direction::Ingress)[0], key.is_ipv6());
        let port = (direction as u32) << 16 | u32::from(key.get_ports(direction)[1]);
        let match_slot = |slot: usize| {
            (self.generations[slot] > generation)
                & (address & self.masks[slot] == self.networks[slot])
                & (port.wrapping_sub(self.first_ports[slot]) <= self.port_spans[slot])
        };
        generation < self.complete_since || (0..CAPACITY).map(|slot| u32::from(match_slot(slot))).sum::<u32>() != 0
    }
}
