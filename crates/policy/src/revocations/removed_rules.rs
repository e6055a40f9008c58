//! The removed `allow` rules of a policy: the latest ones whole, and older ones as bitmaps. A list has only bitmaps.

use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::PortBitmap;
use crate::{Direction, PacketHeader, PortRange, RuleFields};

/// Bounds the comparisons for one packet.
pub(super) const MAX_RULE_COUNT: usize = 64;
/// With a single bitmap, continual edits would keep its oldest ports from expiring.
const MAX_BITMAP_COUNT: usize = 8;

/// What a rule matches, with every address in place of a set or a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MatchFields {
    direction: Direction,
    protocol: Option<u8>,
    source: Option<IpNet>,
    destination: Option<IpNet>,
    /// The first and the last port.
    source_ports: [u16; 2],
    destination_ports: [u16; 2],
}

impl From<&RuleFields> for MatchFields {
    fn from(rule: &RuleFields) -> Self {
        Self {
            direction: rule.direction,
            protocol: rule.protocol,
            source: rule.is_ipv6.map(|is_ipv6| rule.source.to_prefix(is_ipv6)),
            destination: rule.is_ipv6.map(|is_ipv6| rule.destination.to_prefix(is_ipv6)),
            source_ports: [rule.source_ports.first, rule.source_ports.last],
            destination_ports: [rule.destination_ports.first, rule.destination_ports.last],
        }
    }
}

impl MatchFields {
    fn matches_packet(&self, direction: Direction, header: &PacketHeader) -> bool {
        let has_port = |[first, last]: [u16; 2], port| (first..=last).contains(&port);
        self.direction == direction
            && has_port(self.destination_ports, header.destination_port)
            && has_port(self.source_ports, header.source_port)
            && self.protocol.is_none_or(|number| number == header.protocol)
            && self.source.is_none_or(|prefix| prefix.contains(&header.source))
            && self.destination.is_none_or(|prefix| prefix.contains(&header.destination))
    }

    fn add_to_bitmap(&self, mut bitmap: PortBitmap) -> PortBitmap {
        let [first, last] = self.destination_ports;
        bitmap.add_ports(self.direction, self.protocol, PortRange { first, last });
        bitmap
    }
}

/// Each item has the revision of its latest removal, and both lists are in the order of those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RemovedRules {
    rules: Vec<(u64, MatchFields)>,
    bitmaps: Vec<(u64, Arc<PortBitmap>)>,
}

impl RemovedRules {
    pub fn may_match(&self, direction: Direction, header: &PacketHeader, first_revision: u64) -> bool {
        let mut rules = self.rules.iter().rev().take_while(|(revision, _)| *revision > first_revision);
        let mut bitmaps = self.bitmaps.iter().rev().take_while(|(revision, _)| *revision > first_revision);
        rules.any(|(_, rule)| rule.matches_packet(direction, header))
            || bitmaps.any(|(_, bitmap)| bitmap.may_match(direction, header.protocol, header.destination_port))
    }

    /// Takes at most [`MAX_RULE_COUNT`] rules. `revision` must not be below that of an earlier call.
    pub fn add_rules(&mut self, revision: u64, rules: &[MatchFields]) {
        self.rules.retain(|(_, rule)| !rules.contains(rule));
        let old_count = (self.rules.len() + rules.len()).saturating_sub(MAX_RULE_COUNT);
        if let Some(&(old_revision, _)) = self.rules[..old_count].last() {
            let old_rules = self.rules.drain(..old_count);
            let bitmap = old_rules.fold(PortBitmap::default(), |bitmap, (_, rule)| rule.add_to_bitmap(bitmap));
            self.add_ports(old_revision, bitmap);
        }
        self.rules.reserve_exact(rules.len());
        self.rules.extend(rules.iter().map(|rule| (revision, *rule)));
    }

    pub fn add_ports(&mut self, revision: u64, bitmap: PortBitmap) {
        self.bitmaps
            .retain(|(other_revision, other)| *other_revision > revision || bitmap.merge_bitmap(other) != bitmap);
        let position = self.bitmaps.partition_point(|(other_revision, _)| *other_revision <= revision);
        self.bitmaps.insert(position, (revision, Arc::new(bitmap)));
        if self.bitmaps.len() > MAX_BITMAP_COUNT {
            // A bitmap's ports were removed since the revision of the one before it. The shortest merged interval delays an
            // expiry least.
            let get_length = |position: &usize| self.bitmaps[position + 1].0.abs_diff(self.bitmaps[position - 1].0);
            let position = (1..MAX_BITMAP_COUNT).min_by_key(get_length).unwrap_or(0);
            let (_, older) = self.bitmaps.remove(position);
            self.bitmaps[position].1 = Arc::new(older.merge_bitmap(&self.bitmaps[position].1));
        }
    }

    /// Returns bitmaps that cover every item, each with the revision of its latest removal.
    pub fn list_ports(&self) -> impl Iterator<Item = (u64, PortBitmap)> {
        let bitmaps = self.bitmaps.iter().map(|(revision, bitmap)| (*revision, **bitmap));
        bitmaps.chain(self.rules.iter().map(|(revision, rule)| (*revision, rule.add_to_bitmap(PortBitmap::default()))))
    }

    /// Returns the greatest revision of an item that is at most `limit`.
    pub fn find_last_revision(&self, limit: u64) -> Option<u64> {
        let rules = self.rules.iter().map(|(revision, _)| *revision).take_while(|&revision| revision <= limit);
        let bitmaps = self.bitmaps.iter().map(|(revision, _)| *revision).take_while(|&revision| revision <= limit);
        rules.chain(bitmaps).max()
    }

    pub fn remove_through(&mut self, limit: u64) {
        self.rules.retain(|(revision, _)| *revision > limit);
        self.bitmaps.retain(|(revision, _)| *revision > limit);
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&self.rules[..]) + self.bitmaps.len() * (size_of::<[u64; 4]>() + size_of::<PortBitmap>())
    }
}
