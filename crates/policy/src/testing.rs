//! Seeded generators of rules and packet headers for property tests.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use az::WrappingAs;
use ipnet::IpNet;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use crate::{Action, Direction, Id, PacketHeader, PortRange, Reference, Rule, RulePatch, RuleSet, protocol};

const PROTOCOLS: [u8; 10] = [
    protocol::TCP,
    protocol::TCP,
    protocol::TCP,
    protocol::UDP,
    protocol::UDP,
    protocol::SCTP,
    protocol::ICMP,
    protocol::ICMPV6,
    0,
    47,
];
const COMMON_PORTS: [u16; 8] = [0, 1, 22, 80, 443, 1023, 1024, u16::MAX];

/// Generates valid public rules that overlap often: nested prefixes, shared ports and tied priorities.
pub struct RuleGenerator {
    /// Available for a test's other random choices.
    pub random: StdRng,
    /// A rule's source and destination are each one of these with probability 0.3. Empty by default.
    pub references: Vec<Reference>,
    /// [`Action::TERMINAL`] by default.
    pub actions: &'static [Action],
    base_addresses: [u128; 4],
    generated_count: u64,
}

impl RuleGenerator {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            base_addresses: [0, u128::MAX, random.random(), random.random()],
            random,
            references: Vec::new(),
            actions: &Action::TERMINAL,
            generated_count: 0,
        }
    }

    /// Returns a rule whose id differs from every earlier one and sorts at a random position.
    pub fn generate_rule(&mut self) -> Rule {
        self.generated_count += 1;
        let id = Id::from_validated(&format!("{:04x}-{}", self.random.random::<u16>(), self.generated_count));
        let priority = match self.random.random_range(0..20) {
            0 => u32::MAX,
            1..10 => self.random.random_range(0..8),
            _ => self.random.random::<u32>() >> self.random.random_range(0..32),
        };
        let mut rule = Rule::new(id, priority, self.choose(&Direction::ALL), self.choose(self.actions));
        rule.protocol = self.random.random_bool(0.85).then(|| self.choose(&PROTOCOLS));
        let is_ipv6 = self.choose_ipv6(rule.protocol);
        rule.source = self.random.random_bool(0.85).then(|| self.generate_prefix(is_ipv6));
        rule.destination = self.random.random_bool(0.6).then(|| self.generate_prefix(is_ipv6));
        rule.source_ports = self.generate_ports(rule.protocol, 0.3);
        rule.destination_ports = self.generate_ports(rule.protocol, 0.8);
        rule.source_reference = self.choose_reference();
        rule.source = rule.source.filter(|_| rule.source_reference.is_none());
        rule.destination_reference = self.choose_reference();
        rule.destination = rule.destination.filter(|_| rule.destination_reference.is_none());
        rule
    }

    pub fn generate_rules(&mut self, rule_count: usize) -> Vec<Rule> {
        (0..rule_count).map(|_| self.generate_rule()).collect()
    }

    /// # Panics
    /// If `rule_count` exceeds the limit per policy.
    pub fn generate_rule_set(&mut self, rule_count: usize) -> RuleSet {
        RuleSet::from_rules(self.generate_rules(rule_count)).expect("rule_count is within the limit")
    }

    /// Returns a patch that applies to `rules`: up to `max_count` removals, some of them replaced
    /// under the same id, and up to `max_count` new rules.
    pub fn generate_patch(&mut self, rules: &RuleSet, max_count: usize) -> RulePatch {
        let [remove_count, add_count] = [(); 2].map(|()| self.random.random_range(0..=max_count));
        let remove = rules.iter_ids().map(Id::from_validated).choose_multiple(&mut self.random, remove_count);
        let mut add = self.generate_rules(add_count);
        add.retain(|rule| rules.get(rule.id.as_str()).is_none());
        for id in &remove {
            if self.random.random_bool(0.3) && add.iter().all(|rule| rule.id != *id) {
                add.push(Rule { id: id.clone(), ..self.generate_rule() });
            }
        }
        RulePatch { add: RuleSet::from_rules(add).expect("max_count is within the limit"), remove }
    }

    /// Returns a header that matches `rule` apart from its references, with each field often at a boundary.
    pub fn generate_matching_header(&mut self, rule: &Rule) -> PacketHeader {
        let number = rule.protocol.unwrap_or_else(|| self.choose(&PROTOCOLS));
        let is_ipv6 = rule.is_ipv6().unwrap_or_else(|| self.choose_ipv6(Some(number)));
        PacketHeader {
            source: self.generate_address_within(rule.source, is_ipv6),
            destination: self.generate_address_within(rule.destination, is_ipv6),
            protocol: number,
            source_port: self.generate_port_within(rule.source_ports, number),
            destination_port: self.generate_port_within(rule.destination_ports, number),
        }
    }

    /// Returns a packet that matches one of `rules`, narrowly misses one, or is unrelated to them.
    pub fn generate_packet(&mut self, rules: &[Rule]) -> (Direction, PacketHeader) {
        let rule = if rules.is_empty() || self.random.random_bool(0.1) {
            self.generate_rule()
        } else {
            rules[self.random.random_range(0..rules.len())].clone()
        };
        let mut header = self.generate_matching_header(&rule);
        let step = self.choose(&[-1, 1]);
        let max_port = get_max_port(header.protocol);
        match self.random.random_range(0..8) {
            0 => header.source = offset_address(header.source, step),
            1 => header.destination = offset_address(header.destination, step),
            2 => header.source_port = header.source_port.wrapping_add_signed(step.into()) & max_port,
            3 => header.destination_port = header.destination_port.wrapping_add_signed(step.into()) & max_port,
            _ => {}
        }
        (rule.direction, header)
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random.random_range(0..values.len())]
    }

    fn choose_reference(&mut self) -> Option<Reference> {
        let is_chosen = !self.references.is_empty() && self.random.random_bool(0.3);
        is_chosen.then(|| self.references[self.random.random_range(0..self.references.len())].clone())
    }

    fn choose_ipv6(&mut self, number: Option<u8>) -> bool {
        number == Some(protocol::ICMPV6) || (number != Some(protocol::ICMP) && self.random.random_bool(0.3))
    }

    /// Returns a prefix that often overlaps those of the rules.
    pub fn generate_prefix(&mut self, is_ipv6: bool) -> IpNet {
        let max_length = if is_ipv6 { 128 } else { 32 };
        let base_addresses = self.base_addresses;
        let noise = self.random.random::<u128>() >> self.random.random_range(0..max_length);
        let bits = self.choose(&base_addresses) ^ noise;
        let address =
            if is_ipv6 { Ipv6Addr::from_bits(bits).into() } else { Ipv4Addr::from_bits((bits >> 96) as u32).into() };
        let any_length = self.random.random_range(0..=max_length);
        IpNet::new_assert(address, self.choose(&[max_length, any_length, any_length, any_length])).trunc()
    }

    fn generate_address_within(&mut self, prefix: Option<IpNet>, is_ipv6: bool) -> IpAddr {
        let prefix = prefix.unwrap_or_else(|| self.generate_prefix(is_ipv6));
        let any_bits = self.random.random();
        let host_bits = self.choose(&[0, u128::MAX, any_bits]);
        match prefix {
            IpNet::V4(prefix) => {
                (prefix.network() | (prefix.hostmask() & Ipv4Addr::from_bits(host_bits.wrapping_as::<u32>()))).into()
            }
            IpNet::V6(prefix) => (prefix.network() | (prefix.hostmask() & Ipv6Addr::from_bits(host_bits))).into(),
        }
    }

    fn generate_ports(&mut self, number: Option<u8>, probability: f64) -> PortRange {
        let max_port = number.map_or(0, get_max_port);
        if max_port == 0 || !self.random.random_bool(probability) {
            return PortRange::ANY;
        }
        let [first, second] = [(); 2].map(|()| {
            max_port & if self.random.random_bool(0.6) { self.choose(&COMMON_PORTS) } else { self.random.random() }
        });
        if max_port < u16::MAX || self.random.random_bool(0.5) {
            PortRange::single(first)
        } else {
            PortRange { first: first.min(second), last: first.max(second) }
        }
    }

    fn generate_port_within(&mut self, range: PortRange, number: u8) -> u16 {
        let last = range.last.min(get_max_port(number)).max(range.first);
        let any_port = self.random.random_range(range.first..=last);
        let common_port = self.choose(&COMMON_PORTS).clamp(range.first, last);
        self.choose(&[range.first, last, any_port, common_port])
    }
}

/// Returns the largest port field of a real packet with this protocol.
fn get_max_port(number: u8) -> u16 {
    match number {
        _ if protocol::has_ports(number) => u16::MAX,
        _ if protocol::is_icmp(number) => u8::MAX.into(),
        _ => 0,
    }
}

fn offset_address(address: IpAddr, step: i8) -> IpAddr {
    match address {
        IpAddr::V4(address) => Ipv4Addr::from_bits(address.to_bits().wrapping_add_signed(step.into())).into(),
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits().wrapping_add_signed(step.into())).into(),
    }
}
