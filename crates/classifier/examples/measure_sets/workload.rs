//! Policies of 1,000 rules that name sets, their traffic, and the expected matches.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use az::{Az, WrappingAs};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Direction, PortRange, Reference, Rule, protocol};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

const RULE_COUNT: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// 10 sets of hosts; each rule has a port of its own
    FewSets,
    /// 1,000 sets of hosts; each rule has a set and a port of its own
    ManySets,
    /// 10 sets of nested prefixes; each rule has a port of its own
    Prefixes,
    /// 10 sets of hosts; each rule has a port, a source set and a destination set
    BothSides,
    /// 100 overlapping sets of hosts; 10 rules share each port
    SharedPorts,
    /// 20 overlapping sets of hosts; the rules' port ranges overlap
    PortRanges,
    /// 1,000 sets of hosts; all rules have the same port
    OnePort,
    /// 1,000 sets of prefixes of 24 to 32 bits; all rules have the same port
    OnePortPrefixes,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Traffic {
    /// A random member of a random rule
    Uniform,
    /// Rules and members have Zipf popularity
    Skewed,
    /// A random rule's port, from a random address among the members'
    Miss,
}

/// An address is 32 bits in both families; see [`Workload::embed_address`].
#[derive(Clone, Copy)]
pub struct Prefix {
    pub first: u32,
    pub last: u32,
}

pub struct SetRule {
    pub source_set: usize,
    pub destination_set: Option<usize>,
    pub ports: PortRange,
}

/// A TCP packet.
#[derive(Clone, Copy)]
pub struct Header {
    pub addresses: [u32; 2],
    pub ports: [u16; 2],
}

pub struct Workload {
    /// The priority of a rule is its index.
    pub rules: Vec<SetRule>,
    /// Each in random order.
    pub sets: Vec<Vec<Prefix>>,
    pub is_ipv6: bool,
    /// All members are in this prefix.
    space: Prefix,
}

pub fn create_reference(set: usize) -> Reference {
    Reference::Set(format!("set-{set}").parse().expect("a valid id"))
}

impl Prefix {
    fn new(address: u32, length: u32) -> Self {
        let host_mask = u32::MAX.unbounded_shr(length);
        Self { first: address & !host_mask, last: address | host_mask }
    }

    pub fn get_length(self) -> u8 {
        (self.first ^ self.last).leading_zeros().az::<u8>()
    }

    fn choose_address(self, random: &mut StdRng) -> u32 {
        random.random_range(self.first..=self.last)
    }
}

impl Workload {
    pub fn generate(shape: Shape, member_count: usize, is_ipv6: bool, random: &mut StdRng) -> Self {
        let (set_count, space_length) = match shape {
            Shape::FewSets | Shape::BothSides => (10, 8),
            Shape::ManySets => (RULE_COUNT, 8),
            Shape::Prefixes => (10, 0),
            Shape::SharedPorts => (100, 11),
            Shape::PortRanges => (20, 11),
            Shape::OnePort => (RULE_COUNT, 4),
            Shape::OnePortPrefixes => (RULE_COUNT, 0),
        };
        let space = Prefix::new(10 << 24, space_length);
        let generate_set = |_| {
            let offsets = rand::seq::index::sample(random, (space.last - space.first) as usize, member_count);
            let create_prefix = |offset: usize| {
                let lengths = [32, 32, 32, 24, 24, 24, random.random_range(22..32), random.random_range(14..32)];
                let length = match shape {
                    Shape::Prefixes => lengths[random.random_range(0..lengths.len())],
                    Shape::OnePortPrefixes => random.random_range(24..=32),
                    _ => 32,
                };
                Prefix::new(space.first + offset.az::<u32>(), length)
            };
            offsets.into_iter().map(create_prefix).collect()
        };
        let sets = (0..set_count).map(generate_set).collect();
        let ports: Vec<_> = (1..=u16::MAX).choose_multiple(random, RULE_COUNT);
        let create_rule = |index: usize| SetRule {
            source_set: if set_count == RULE_COUNT { index } else { random.random_range(0..set_count) },
            destination_set: (shape == Shape::BothSides).then(|| random.random_range(0..set_count)),
            ports: match shape {
                Shape::SharedPorts => PortRange::single(ports[index % 100]),
                Shape::PortRanges => {
                    PortRange { first: ports[index], last: ports[index].saturating_add(random.random_range(0..2000)) }
                }
                Shape::OnePort | Shape::OnePortPrefixes => PortRange::single(443),
                _ => PortRange::single(ports[index]),
            },
        };
        Self { rules: (0..RULE_COUNT).map(create_rule).collect(), sets, is_ipv6, space }
    }

    /// The high half of `address` becomes the subnet, and the low half the end of the interface identifier.
    pub fn embed_address(address: u32) -> u128 {
        0x2001_0db8_0001 << 80 | u128::from(address >> 16) << 64 | u128::from(address.wrapping_as::<u16>())
    }

    pub fn convert_prefix(&self, prefix: Prefix) -> IpNet {
        let length = prefix.get_length();
        if self.is_ipv6 {
            let address = Ipv6Addr::from_bits(Self::embed_address(prefix.first));
            IpNet::new_assert(address.into(), length + if length > 16 { 96 } else { 48 })
        } else {
            IpNet::new_assert(IpAddr::V4(Ipv4Addr::from_bits(prefix.first)), length)
        }
    }

    pub fn list_rules(&self) -> Vec<Rule> {
        let convert_rule = |(priority, rule): (u32, &SetRule)| Rule {
            protocol: Some(protocol::TCP),
            source_reference: Some(create_reference(rule.source_set)),
            destination_reference: rule.destination_set.map(create_reference),
            destination_ports: rule.ports,
            ..Rule::new(
                format!("r{priority}").parse().expect("a valid id"),
                priority,
                Direction::Ingress,
                Action::Allow,
            )
        };
        (0..).zip(&self.rules).map(convert_rule).collect()
    }

    pub fn generate_trace(&self, traffic: Traffic, header_count: usize, random: &mut StdRng) -> Vec<Header> {
        let create_distribution = |count: usize| {
            let get_weight = |rank| if traffic == Traffic::Skewed { 1.0 / rank as f64 } else { 1.0 };
            WeightedIndex::new((1..=count).map(get_weight)).expect("count is positive")
        };
        let (rule_ranks, member_ranks) = (create_distribution(RULE_COUNT), create_distribution(self.sets[0].len()));
        let mut ranked_rules: Vec<_> = self.rules.iter().collect();
        ranked_rules.shuffle(random);
        let generate_header = |_| {
            let rule = ranked_rules[rule_ranks.sample(random)];
            let addresses = [Some(rule.source_set), rule.destination_set].map(|set| {
                let member = set.map(|set| self.sets[set][member_ranks.sample(random)]);
                member.filter(|_| traffic != Traffic::Miss).unwrap_or(self.space).choose_address(random)
            });
            Header { addresses, ports: [random.random(), random.random_range(rule.ports.first..=rule.ports.last)] }
        };
        (0..header_count).map(generate_header).collect()
    }

    /// Returns the priority of each header's first matching rule. It uses neither the index nor `AddressSet`.
    pub fn find_matches(&self, headers: &[Header]) -> Vec<Option<u32>> {
        let mut matches = vec![None; headers.len()];
        let mut order: Vec<_> = (0..headers.len()).collect();
        order.sort_by_key(|&index| headers[index].addresses);
        let sorted_headers: Vec<_> = order.into_iter().map(|index| (index, headers[index])).collect();
        let sets: Vec<_> = self.sets.iter().map(|set| list_outermost_prefixes(set)).collect();
        let is_member = |set: usize, address| {
            sets[set]
                .get(sets[set].partition_point(|prefix| prefix.last < address))
                .is_some_and(|prefix| prefix.first <= address)
        };
        for (priority, rule) in (0..).zip(&self.rules) {
            for &(index, Header { addresses: [source, destination], ports }) in &sorted_headers {
                if rule.ports.contains(ports[1])
                    && is_member(rule.source_set, source)
                    && rule.destination_set.is_none_or(|set| is_member(set, destination))
                {
                    matches[index].get_or_insert(priority);
                }
            }
        }
        matches
    }
}

fn list_outermost_prefixes(prefixes: &[Prefix]) -> Vec<Prefix> {
    let mut prefixes = prefixes.to_vec();
    prefixes.sort_unstable_by_key(|prefix| (prefix.first, !prefix.last));
    prefixes.dedup_by(|next, previous| next.last <= previous.last);
    prefixes
}
