//! The recent rule changes of one VM that can revoke an allowed connection.
//!
//! An allowed connection stays allowed until a `deny` or `allow-stateless` rule that matches its first packet is added
//! to its deciding policy or an earlier one, or a matching `allow` rule is removed from its deciding policy. Comparing
//! the packet with those few rules is much cheaper than searching the policies.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Direction, Rule};
use fearless_simd::{Level, dispatch, prelude::*, u16x32, u32x16};

use super::restriction_index::RestrictionIndex;
use crate::connections::Entry;
use crate::flow::to_bits;
use crate::mask::iter_bits;

const LANE_COUNT: usize = 16;
/// Comparing a packet with more blocks would take longer than searching the policies.
const MAX_BLOCKS: usize = 32;

/// What a restriction compares of one connection's first packet.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    /// See [`select_address_words`].
    addresses: [u32; 2],
    /// See [`pack_fields`].
    fields: [u32; 2],
    generation: u32,
}

/// Returns both IPv4 addresses, or the subnet and the end of the remote IPv6 address. The other bits are not compared,
/// so a restriction matches every packet that its rule matches, and some more.
#[inline(always)]
fn select_address_words(local: u128, remote: u128, is_ipv6: bool) -> [u32; 2] {
    [remote as u32, if is_ipv6 { (remote >> 64) as u32 } else { local as u32 }]
}

/// Returns four 16-bit fields, which are compared with ranges.
#[inline(always)]
fn pack_fields(ports: [u16; 2], direction: Direction, protocol: u8, policy_position: u8) -> [u32; 2] {
    [
        u32::from(ports[0]) | u32::from(ports[1]) << 16,
        u32::from(protocol) | (direction as u32) << 8 | u32::from(policy_position) << 16,
    ]
}

impl Summary {
    #[inline(always)]
    pub fn new(entry: &Entry) -> Self {
        let (key, origin) = (&entry.key, entry.get_origin());
        let [local, remote] = key.get_addresses(Direction::Egress);
        Self {
            addresses: select_address_words(local, remote, key.is_ipv6()),
            fields: pack_fields(key.get_ports(origin), origin, key.get_protocol(), entry.policy_position),
            generation: entry.generation,
        }
    }
}

type Lanes = [u32; LANE_COUNT];

/// One restriction per lane, oldest first.
#[derive(Default)]
#[repr(C, align(64))]
struct Block {
    /// Zero in an unused lane.
    generations: Lanes,
    networks: [Lanes; 2],
    masks: [Lanes; 2],
    lower_bounds: [Lanes; 2],
    upper_bounds: [Lanes; 2],
}

impl Block {
    /// Whether a restriction that is newer than `summary` matches it.
    #[inline(always)]
    fn has_match<S: Simd>(&self, simd: S, summary: &Summary) -> bool {
        let mut mismatch = u32x16::splat(simd, 0);
        for word in 0..2 {
            let difference = u32x16::load_array_ref(simd, &self.networks[word]) ^ summary.addresses[word];
            mismatch |= difference & u32x16::load_array_ref(simd, &self.masks[word]);
            let fields: u16x32<S> = u32x16::splat(simd, summary.fields[word]).bitcast();
            let lower_bounds: u16x32<S> = u32x16::load_array_ref(simd, &self.lower_bounds[word]).bitcast();
            let upper_bounds: u16x32<S> = u32x16::load_array_ref(simd, &self.upper_bounds[word]).bitcast();
            mismatch |=
                (lower_bounds.saturating_sub(fields) | fields.saturating_sub(upper_bounds)).bitcast::<u32x16<S>>();
        }
        (mismatch.simd_eq(0) & u32x16::load_array_ref(simd, &self.generations).simd_gt(summary.generation)).any_true()
    }
}

#[derive(Default)]
pub(super) struct Restrictions {
    /// Absent until the first restriction.
    pub index: Option<Box<RestrictionIndex>>,
    /// Newest first. Only the first may have unused lanes.
    blocks: VecDeque<Block>,
    next_lane: usize,
    /// `blocks` has every restriction of later generations than this.
    complete_since: u32,
}

impl Restrictions {
    /// Records that `generation` may revoke the connections that `rule` matches, if their deciding policy has one of
    /// `positions`.
    pub fn add_rule(&mut self, rule: &Rule, positions: RangeInclusive<u8>, generation: u32) {
        self.index.get_or_insert_default().add_rule(rule, generation);
        let lane = self.next_lane;
        self.next_lane = (lane + 1) % LANE_COUNT;
        if lane == 0 {
            if let Some(oldest) = self.blocks.drain(self.blocks.len().min(MAX_BLOCKS - 1)..).next() {
                self.complete_since = oldest.generations[LANE_COUNT - 1];
            }
            self.blocks.push_front(Block::default());
        }
        let (local, remote) = match rule.direction {
            Direction::Ingress => (rule.destination, rule.source),
            Direction::Egress => (rule.source, rule.destination),
        };
        let [networks, masks] = [IpNet::network, IpNet::netmask].map(|get_address| {
            let [local, remote] = [local, remote].map(|prefix| prefix.as_ref().map(get_address).map_or(0, to_bits));
            select_address_words(local, remote, rule.is_ipv6() == Some(true))
        });
        let Rule { direction, protocol, source_ports, destination_ports, .. } = *rule;
        let (first_ports, last_ports) =
            ([source_ports.first, destination_ports.first], [source_ports.last, destination_ports.last]);
        let lower_bounds = pack_fields(first_ports, direction, protocol.unwrap_or(0), *positions.start());
        let upper_bounds = pack_fields(last_ports, direction, protocol.unwrap_or(u8::MAX), *positions.end());
        let block = &mut self.blocks[0];
        block.generations[lane] = generation;
        for word in 0..2 {
            block.networks[word][lane] = networks[word];
            block.masks[word][lane] = masks[word];
            block.lower_bounds[word][lane] = lower_bounds[word];
            block.upper_bounds[word][lane] = upper_bounds[word];
        }
    }

    /// Connections of an earlier generation cannot be compared.
    pub fn get_oldest_generation(&self) -> u32 {
        self.complete_since
    }

    /// Returns the mask of the `selected` summaries that a newer restriction matches. Each is compared only with the
    /// blocks that are newer than it, so the cost follows the number of changes since the connection's last packet.
    #[inline]
    pub fn find_matches(&self, summaries: &[Summary], selected: u64) -> u64 {
        dispatch!(Level::new(), simd => {
            let (mut pending, mut matched) = (selected, 0);
            for block in &self.blocks {
                for index in iter_bits(std::mem::take(&mut pending)) {
                    let summary = &summaries[index];
                    matched |= u64::from(block.has_match(simd, summary)) << index;
                    pending |= u64::from(summary.generation < block.generations[0]) << index;
                }
                if pending == 0 {
                    break;
                }
            }
            matched
        })
    }
}
