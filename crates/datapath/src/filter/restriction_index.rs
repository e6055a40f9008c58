//! Excludes most connections from the comparison with [`super::restrictions`], in constant time and for any number of
//! changes.
//!
//! A connection has four buckets: two by remote prefix, and one for each port. A rule writes its generation to every
//! bucket of one kind that a matching connection can have, so no rule that is newer than all four matches it.

use std::ops::RangeInclusive;

use epochwall_policy::{Direction, PortRange, Rule};

use crate::flow::{FlowKey, to_bits};

const ADDRESS_BUCKET_BITS: u32 = 10;
/// The ports below this have a bucket each. The others have one per 256.
const WELL_KNOWN_PORTS: usize = 1024;
const PORT_BUCKET_COUNT: usize = WELL_KNOWN_PORTS + 256;
/// The lengths of the short and the long prefix in [`get_prefix_buckets`], for IPv4 and for IPv6.
const PREFIX_LENGTHS: [[u8; 2]; 2] = [[16, 24], [48, 64]];

/// The last generation that restricted each bucket.
pub(super) struct RestrictionIndex {
    prefixes: [u32; 1 << ADDRESS_BUCKET_BITS],
    local_ports: [u32; PORT_BUCKET_COUNT],
    remote_ports: [u32; PORT_BUCKET_COUNT],
}

/// Returns the buckets of the short and the long prefix of `address`.
#[inline(always)]
fn get_prefix_buckets(address: u128, is_ipv6: bool) -> [usize; 2] {
    let long_prefix = if is_ipv6 { (address >> 64) as u64 } else { address as u64 & !0xff };
    [long_prefix >> 16, long_prefix]
        .map(|prefix| (prefix.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - ADDRESS_BUCKET_BITS)) as usize)
}

/// Preserves the order of ports.
#[inline(always)]
fn get_port_bucket(port: u16) -> usize {
    usize::from(port).min(WELL_KNOWN_PORTS + usize::from(port >> 8))
}

fn get_port_buckets(ports: PortRange) -> RangeInclusive<usize> {
    get_port_bucket(ports.first)..=get_port_bucket(ports.last)
}

impl Default for RestrictionIndex {
    fn default() -> Self {
        Self { prefixes: [0; _], local_ports: [0; _], remote_ports: [0; _] }
    }
}

impl RestrictionIndex {
    /// Uses the remote prefix of `rule` if it is long enough, and otherwise the narrower port range.
    pub fn add_rule(&mut self, rule: &Rule, generation: u32) {
        let (remote, local_ports, remote_ports) = match rule.direction {
            Direction::Ingress => (rule.source, rule.destination_ports, rule.source_ports),
            Direction::Egress => (rule.destination, rule.source_ports, rule.destination_ports),
        };
        let prefix_bucket = remote.and_then(|prefix| {
            let is_ipv6 = prefix.addr().is_ipv6();
            let level =
                PREFIX_LENGTHS[usize::from(is_ipv6)].iter().rposition(|&length| prefix.prefix_len() >= length)?;
            Some(get_prefix_buckets(to_bits(prefix.network()), is_ipv6)[level])
        });
        if let Some(bucket) = prefix_bucket {
            self.prefixes[bucket] = generation;
        } else if local_ports.last - local_ports.first <= remote_ports.last - remote_ports.first {
            self.local_ports[get_port_buckets(local_ports)].fill(generation);
        } else {
            self.remote_ports[get_port_buckets(remote_ports)].fill(generation);
        }
    }

    /// Whether a rule that was added after `generation` may match the connection with `key`.
    #[inline(always)]
    pub fn may_match(&self, key: &FlowKey, generation: u32) -> bool {
        let [short, long] = get_prefix_buckets(key.get_addresses(Direction::Egress)[1], key.is_ipv6());
        let Some([local, remote]) = key.get_local_and_remote_ports().map(|ports| ports.map(get_port_bucket)) else {
            return true;
        };
        let prefix_generation = self.prefixes[short].max(self.prefixes[long]);
        prefix_generation.max(self.local_ports[local]).max(self.remote_ports[remote]) > generation
    }
}
