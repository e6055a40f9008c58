//! The rules and traffic of one simulated host.

use std::net::IpAddr;
use std::sync::Arc;

use az::Az;
use epochwall_address_set::AddressSet;
use epochwall_classifier::{PolicyIndex, SetBindings};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{
    Action, Direction, Id, MacAddress, NicIdentity, PacketHeader, PortRange, Reference, Rule, RuleSet, VmIdentity,
};
use epochwall_policy::{find_policy_match, protocol};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::filter::BATCH_SIZE;
use crate::flow::tcp_flag::{ACK, SYN};
use crate::flow::to_address;
use crate::frame::control::get_dhcp_ports;
use crate::ports::synthetic::{DEFAULT_MAC, SyntheticFlow, Trace};

pub(super) const VM_COUNT: usize = 20;
/// The position in [`Workload::policies`] of the policy that every VM tries first.
pub(super) const OPERATOR_POLICY: usize = 0;
/// The position of the 20,000-rule policy, which every fourth VM tries last.
pub(super) const LARGE_POLICY: usize = 1;
/// With two policies of its own per VM, the host has 50,000 rules.
const SHARED_RULE_COUNTS: [usize; 2] = [500, 20_000];
const OWN_RULE_COUNTS: [usize; 2] = [275, 1200];
const SERVICE_PORTS: [u16; 10] = [22, 53, 80, 123, 443, 3306, 5432, 6379, 8080, 9090];
const REMOTE_ADDRESSES: std::ops::Range<u32> = 0x0b00_0000..0xc000_0000;
/// The first 32 bits of an address that no set contains.
const NONMEMBER_ADDRESS: u32 = REMOTE_ADDRESSES.end;
const DENIED_SHARE: f64 = 0.02;
/// The packets in a VM's repeated trace, per flow.
const PACKETS_PER_FLOW: usize = 5;
/// Expected verdicts come from the index. One in this many is also checked with the linear reference matcher.
const REFERENCE_CHECK_INTERVAL: u32 = 4096;

pub(super) struct Policy {
    pub id: Id,
    pub rules: RuleSet,
    pub index: Arc<PolicyIndex>,
    pub allow_rules: Vec<Rule>,
}

impl Policy {
    fn new(number: usize, rules: Vec<Rule>) -> Self {
        let allow_rules = rules.iter().filter(|rule| rule.action == Action::Allow).cloned().collect();
        let rules = RuleSet::from_rules(rules).expect("generated rules are valid");
        Self { id: create_id("policy", number), index: Arc::new(PolicyIndex::build(&rules)), rules, allow_rules }
    }
}

pub(super) struct Vm {
    pub id: Id,
    pub identity: Arc<VmIdentity>,
    /// Positions in [`Workload::policies`], in evaluation order.
    pub policies: Vec<usize>,
    pub sets: SetBindings,
}

pub(super) struct Workload {
    pub policies: Vec<Policy>,
    pub vms: Vec<Vm>,
    is_ipv6: bool,
}

fn create_id(kind: &str, number: usize) -> Id {
    Id::new(&format!("{kind}-{number}")).expect("the id is valid")
}

fn get_deny_share(position: usize) -> f64 {
    if position == OPERATOR_POLICY { 1.0 } else { 0.1 }
}

impl Workload {
    pub fn generate(is_ipv6: bool, seed: u64) -> Self {
        let mut workload = Self { policies: Vec::new(), vms: Vec::new(), is_ipv6 };
        let random = &mut SmallRng::seed_from_u64(seed);
        for (number, rule_count) in SHARED_RULE_COUNTS.into_iter().chain(OWN_RULE_COUNTS.repeat(VM_COUNT)).enumerate() {
            let deny_share = get_deny_share(number);
            let rules = (0..rule_count).map(|number| workload.generate_rule(random, number, deny_share)).collect();
            workload.policies.push(Policy::new(number, rules));
        }
        for number in 0..VM_COUNT {
            let address = workload.expand_address(0x0a00_0001 + number.az::<u32>(), 0);
            let identity = NicIdentity {
                mac: Some(MacAddress(DEFAULT_MAC)),
                addresses: vec![address.into()],
                ..NicIdentity::default()
            };
            let mut policies = vec![OPERATOR_POLICY, 2 + 2 * number, 3 + 2 * number];
            policies.extend(number.is_multiple_of(4).then_some(LARGE_POLICY));
            workload.vms.push(Vm {
                id: create_id("vm", number),
                identity: Arc::new(identity.into()),
                policies,
                sets: SetBindings::default(),
            });
        }
        workload
    }

    pub fn log_allow_rules(&mut self) {
        for (number, policy) in self.policies.iter_mut().enumerate() {
            let rules = policy.rules.iter().map(|rule| Rule { is_logged: rule.action == Action::Allow, ..rule });
            *policy = Policy::new(number, rules.collect());
        }
    }

    /// For IPv6, `bits` follow the documentation prefix, and `interface` is the low half.
    fn expand_address(&self, bits: u32, interface: u64) -> IpAddr {
        let ipv6_bits = 0x2001_0db8 << 96 | u128::from(bits) << 64 | u128::from(interface);
        to_address(if self.is_ipv6 { ipv6_bits } else { bits.into() }, self.is_ipv6)
    }

    /// A security-group rule: a remote prefix, a protocol, and a service port or range.
    fn generate_rule(&self, random: &mut SmallRng, number: usize, deny_share: f64) -> Rule {
        let direction = if random.random_bool(0.7) { Direction::Ingress } else { Direction::Egress };
        let action = if random.random_bool(deny_share) { Action::Deny } else { Action::Allow };
        let length = *[16, 20, 22, 24, 24, 24, 28, 32, 32, 32].choose(random).expect("the list is not empty");
        let network = self.expand_address(random.random_range(REMOTE_ADDRESSES), 0);
        let prefix = IpNet::new_assert(network, length + if self.is_ipv6 { 32 } else { 0 }).trunc();
        let mut rule = Rule::new(create_id("rule", number), 0, direction, action);
        *(if direction == Direction::Ingress { &mut rule.source } else { &mut rule.destination }) = Some(prefix);
        rule.priority = random.random_range(0..1000);
        rule.protocol = Some(if random.random_bool(0.8) { protocol::TCP } else { protocol::UDP });
        let first = random.random_range(1024..60_000);
        rule.destination_ports = match random.random_range(0..10) {
            0 => PortRange::ANY,
            1 | 2 => PortRange { first, last: first + random.random_range(1..2000) },
            3 | 4 => PortRange::single(first),
            _ => PortRange::single(SERVICE_PORTS[random.random_range(0..SERVICE_PORTS.len())]),
        };
        rule
    }

    /// Returns a rule like the others of the policy at `position`, or one for any address and destination port. Its
    /// source ports exclude every generated packet, so the expected verdicts hold while rules change.
    pub fn generate_changed_rule(&self, random: &mut SmallRng, position: usize, number: usize, is_wide: bool) -> Rule {
        let id = create_id("change", number);
        let rule = if is_wide {
            Rule::new(id, 0, Direction::ALL[number % 2], Action::Deny)
        } else {
            Rule { id, ..self.generate_rule(random, number, get_deny_share(position)) }
        };
        Rule {
            protocol: rule.protocol.or(Some(protocol::TCP)),
            source_ports: PortRange { first: 0, last: 1023 },
            ..rule
        }
    }

    /// Replaces the policies of the first VM by the most that a VM may have, each with 20,000 rules that no hash
    /// table can separate and that every generated packet misses narrowly.
    pub fn make_first_vm_hostile(&mut self, seed: u64) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut generate_rule = |number| {
            let mut rule = Rule::new(create_id("rule", number), random.random(), Direction::Ingress, Action::Allow);
            let wide =
                PortRange { first: random.random_range(0..30_000), last: random.random_range(35_000..=u16::MAX) };
            let below = PortRange { first: random.random_range(0..16_000), last: random.random_range(16_000..32_768) };
            (rule.source_ports, rule.destination_ports) = if number % 2 == 0 { (wide, below) } else { (below, wide) };
            rule.protocol = Some(protocol::TCP);
            rule
        };
        self.vms[0].policies = (self.policies.len()..).take(epochwall_policy::MAX_POLICIES_PER_VM).collect();
        for &position in &self.vms[0].policies {
            self.policies.push(Policy::new(position, (0..20_000).map(&mut generate_rule).collect()));
        }
    }

    /// Replaces the policies of the first VM by ones whose rules each name another set. With `is_hostile`, every set has a
    /// prefix so close to [`NONMEMBER_ADDRESS`] that a set index reports it.
    pub fn give_first_vm_sets(&mut self, policy_count: usize, rule_count: usize, is_hostile: bool) {
        let create_reference = |number| Reference::Set(create_id("set", number));
        let close_address = if self.is_ipv6 {
            self.expand_address(NONMEMBER_ADDRESS, 2)
        } else {
            self.expand_address(NONMEMBER_ADDRESS + 2, 0)
        };
        let close_prefix = IpNet::from(close_address).supernet().filter(|_| is_hostile);
        let bind_set = |number: usize| {
            let hosts =
                REMOTE_ADDRESSES.skip(100 * number).take(100).map(|bits| IpNet::from(self.expand_address(bits, 0)));
            (create_reference(number), hosts.chain(close_prefix).collect::<AddressSet>().with_host_tables())
        };
        self.vms[0].sets = (0..rule_count).map(bind_set).collect();
        let create_rule = |number| Rule {
            source_reference: Some(create_reference(number)),
            ..Rule::new(create_id("rule", number), 0, Direction::Ingress, Action::Allow)
        };
        self.vms[0].policies = (self.policies.len()..).take(policy_count).collect();
        for &position in &self.vms[0].policies {
            self.policies.push(Policy::new(position, (0..rule_count).map(create_rule).collect()));
        }
    }

    pub fn generate_nonmember_trace(&self, vm: &Vm, random: &mut SmallRng) -> Trace {
        let (mut trace, source) = (Trace::new(&vm.identity), self.expand_address(NONMEMBER_ADDRESS, 0));
        for _ in 0..BATCH_SIZE {
            let header = PacketHeader { source, ..self.generate_header(vm, Direction::Ingress, None, random) };
            trace.add_frame(Direction::Ingress, &header, SYN, false);
        }
        trace
    }

    pub fn generate_hostile_trace(&self, vm: &Vm, random: &mut SmallRng) -> Trace {
        let mut trace = Trace::new(&vm.identity);
        for _ in 0..1000 * BATCH_SIZE {
            let mut header = self.generate_header(vm, Direction::Ingress, None, random);
            [header.source_port, header.destination_port] = [(); 2].map(|()| random.random_range(32_768..35_000));
            trace.add_frame(Direction::Ingress, &header, SYN, false);
        }
        trace
    }

    pub fn generate_denied_trace(&self, vm: &Vm, random: &mut SmallRng) -> Trace {
        let mut trace = Trace::new(&vm.identity);
        for _ in 0..200 * BATCH_SIZE {
            let header = self.generate_header(vm, Direction::Ingress, None, random);
            let policies = vm.policies.iter().map(|&position| &self.policies[position].index);
            let mut actions = policies.filter_map(|index| index.classify(Direction::Ingress, &header).get_action());
            if actions.next().is_none_or(|action| action == Action::Deny) {
                trace.add_frame(Direction::Ingress, &header, SYN, false);
            }
        }
        trace
    }

    fn generate_header(
        &self,
        vm: &Vm,
        direction: Direction,
        rule: Option<&Rule>,
        random: &mut SmallRng,
    ) -> PacketHeader {
        let mut remote = self.expand_address(random.random_range(REMOTE_ADDRESSES), random.random());
        if let Some(prefix) = rule.and_then(|rule| rule.source.or(rule.destination)) {
            remote = match (prefix, remote) {
                (IpNet::V4(prefix), IpAddr::V4(host)) => (prefix.network() | host & prefix.hostmask()).into(),
                (IpNet::V6(prefix), IpAddr::V6(host)) => (prefix.network() | host & prefix.hostmask()).into(),
                _ => unreachable!("a workload has one address family"),
            };
        }
        let local = vm.identity.primary_nic.addresses[0].addr();
        let (source, destination) = if direction == Direction::Ingress { (remote, local) } else { (local, remote) };
        let ports = rule.map_or(PortRange::ANY, |rule| rule.destination_ports);
        PacketHeader {
            source,
            destination,
            protocol: rule.and_then(|rule| rule.protocol).unwrap_or(protocol::TCP),
            source_port: random.random_range(1024..=u16::MAX),
            destination_port: random.random_range(ports.first..=ports.last),
        }
    }

    fn is_allowed(&self, vm: &Vm, direction: Direction, header: &PacketHeader, random: &mut SmallRng) -> bool {
        let policies = || vm.policies.iter().map(|&position| &self.policies[position]);
        let action = policies().find_map(|policy| policy.index.classify(direction, header).get_action());
        if random.random_ratio(1, REFERENCE_CHECK_INTERVAL) {
            let expected = find_policy_match(policies().map(|policy| (&policy.id, &policy.rules)), direction, header);
            assert_eq!(action, expected.map(|found| found.rule.action), "the index is wrong for {header:?}");
        }
        let [dhcp_client_port, _] = get_dhcp_ports(header.source.is_ipv6());
        let is_server_message = direction == Direction::Egress
            && header.protocol == protocol::UDP
            && header.destination_port == dhcp_client_port;
        action == Some(Action::Allow) && !is_server_message
    }

    /// Aims at a random `allow` rule of a random policy of `vm`.
    fn generate_allowed_header(&self, vm: &Vm, direction: Direction, random: &mut SmallRng) -> PacketHeader {
        loop {
            let policy = &self.policies[vm.policies[random.random_range(0..vm.policies.len())]];
            if let Some(rule) = policy.allow_rules.choose(random).filter(|rule| rule.direction == direction) {
                let header = self.generate_header(vm, direction, Some(rule), random);
                if self.is_allowed(vm, direction, &header, random) {
                    return header;
                }
            }
        }
    }

    pub fn generate_flows(&self, vm: &Vm, flow_count: usize, random: &mut SmallRng) -> Vec<SyntheticFlow> {
        let generate_flow = |_| {
            let origin = if random.random_bool(0.7) { Direction::Ingress } else { Direction::Egress };
            SyntheticFlow { origin, header: self.generate_allowed_header(vm, origin, random) }
        };
        (0..flow_count).map(generate_flow).collect()
    }

    /// Establishes `flow_count` connections, and then repeats packets of theirs in both directions. Each connection
    /// has one packet per pass; the others follow Zipf's law, unrelated to the order of establishment. Unsolicited
    /// SYNs are mixed in.
    pub fn generate_established_trace(&self, vm: &Vm, flow_count: usize, random: &mut SmallRng) -> Trace {
        let mut flows = self.generate_flows(vm, flow_count, random);
        let mut trace = Trace::new(&vm.identity);
        trace.add_handshakes(&flows);
        trace.start_loop();
        flows.shuffle(random);
        let popularity = WeightedIndex::new((1..=flow_count).map(|rank| 1.0 / rank as f64)).expect("flows exist");
        let mut flow_indexes: Vec<usize> = (0..flow_count).collect();
        flow_indexes
            .resize_with((flow_count * PACKETS_PER_FLOW).next_multiple_of(BATCH_SIZE), || random.sample(&popularity));
        flow_indexes.shuffle(random);
        for (batch_number, flow_indexes) in flow_indexes.chunks(BATCH_SIZE).enumerate() {
            let direction = Direction::ALL[batch_number % 2];
            for &flow_index in flow_indexes {
                if random.random_bool(DENIED_SHARE) {
                    let header = self.generate_header(vm, direction, None, random);
                    trace.add_frame(direction, &header, SYN, self.is_allowed(vm, direction, &header, random));
                } else {
                    trace.add_frame(direction, &flows[flow_index].get_header(direction), ACK, true);
                }
            }
        }
        trace
    }

    /// Repeats the first packets of so many more connections than the table holds that each is evicted before it recurs.
    pub fn generate_opening_trace(
        &self,
        vm: &Vm,
        flow_count: usize,
        batch_size: usize,
        random: &mut SmallRng,
    ) -> Trace {
        let mut trace = Trace::new(&vm.identity);
        for batch_number in 0..(flow_count * PACKETS_PER_FLOW).div_ceil(batch_size) {
            let direction = Direction::ALL[batch_number % 2];
            for _ in 0..batch_size {
                trace.add_frame(direction, &self.generate_allowed_header(vm, direction, random), SYN, true);
            }
        }
        trace
    }
}
