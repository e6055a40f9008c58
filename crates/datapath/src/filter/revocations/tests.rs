//! Compares `may_have_allowed` with the linear matcher on every version of a history.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{AddressSet, Id, PortBitmap, PortRange, Rule, RuleDelta, RuleSet, Tier, find_tiered_match};
use rand::prelude::*;

use super::*;
use crate::tests::fixture::{TestVm, create_id};
use crate::{GateRecords, Tiers};

const TIERS: [Tier; 3] = [Tier::Fleet, Tier::Operator, Tier::Tenant];
const VM_ADDRESS: u32 = 0x0a00_0001;
const PEER_COUNT: u32 = 4;
const RESOLVER: u32 = 0;
const NTP_PORT: u16 = 123;
const SNMP_PORT: u16 = 161;
const EPHEMERAL_PORT: u16 = 52_000;
const PORTS: [u16; 3] = [NTP_PORT, SNMP_PORT, EPHEMERAL_PORT];
const MEMBER_LIMIT: usize = 100_000;

fn get_peer(index: u32) -> IpNet {
    IpNet::from(std::net::IpAddr::from(Ipv4Addr::from_bits(0xc000_0000 + index)))
}

/// Returns the key of a flow between `port` of the VM and the same port of a peer.
fn create_key(peer: u32, protocol: u8, port: u16) -> FlowKey {
    FlowKey::new(Direction::Ingress, false, protocol, [(0xc000_0000 + peer).into(), VM_ADDRESS.into()], [port; 2])
}

fn create_rule(priority: u32, action: Action, port: Option<u16>, source_reference: Option<Reference>) -> Rule {
    Rule {
        protocol: Some(protocol::UDP),
        destination_ports: port.map_or(PortRange::ANY, PortRange::single),
        source_reference,
        ..Rule::new(create_id(&format!("r{priority}")), priority, Direction::Ingress, action)
    }
}

fn list_references() -> [Reference; 2] {
    [Reference::Set(create_id("set")), Reference::Group(create_id("group"))]
}

#[derive(Default)]
struct Policy {
    rules: RuleSet,
    index: Arc<PolicyIndex>,
    record: RevocationRecord,
}

/// The rules of one VM. Policies `2 * t` and `2 * t + 1` belong to tier `t`. The sets are the address set, and the group
/// of each of two tenants.
#[derive(Default)]
struct History {
    revision: u64,
    tenant: usize,
    policies: [Policy; 6],
    sets: [(AddressSet, RevocationRecord); 3],
    lists: [Vec<usize>; 3],
    list_records: [RevocationRecord; 2],
}

impl History {
    fn new() -> Self {
        Self { lists: [vec![0], vec![2], vec![4]], ..Self::default() }
    }

    fn edit_policy(&mut self, policy: usize, removed: Vec<Rule>, added: Vec<Rule>) {
        self.revision += 1;
        let Policy { rules, index, record } = &mut self.policies[policy];
        let [removed, added] = [removed, added].map(|rules| RuleSet::from_rules(rules).unwrap());
        let delta = RuleDelta { removed, added };
        *rules = rules.apply_delta(&delta).unwrap();
        let patched = index.apply_delta(&delta).filter(|_| self.revision.is_multiple_of(4));
        *index = Arc::new(patched.unwrap_or_else(|| PolicyIndex::build(rules)));
        record.add_rule_edit(self.revision, &delta);
    }

    fn replace_set(&mut self, set: usize, peers: impl IntoIterator<Item = u32>, member_limit: usize) {
        self.revision += 1;
        let (members, record) = &mut self.sets[set];
        let delta = members.compute_delta(&peers.into_iter().map(get_peer).collect());
        *members = members.apply_delta(&delta);
        record.add_member_edit(self.revision, &delta, member_limit);
    }

    fn detach_policies(&mut self, list: usize, policies: impl IntoIterator<Item = usize>) {
        self.revision += 1;
        self.list_records[list].add_change(self.revision);
        for Policy { rules, record, .. } in policies.into_iter().map(|policy| &self.policies[policy]) {
            self.list_records[list].add_detachment(self.revision, PortBitmap::from_rules(rules), record);
        }
    }

    fn replace_list(&mut self, tier: usize, policies: Vec<usize>) {
        let old_policies = std::mem::replace(&mut self.lists[tier], policies.clone());
        self.detach_policies(tier.min(1), old_policies.into_iter().filter(|policy| !policies.contains(policy)));
    }

    fn get_set(&self, reference: &Reference) -> &(AddressSet, RevocationRecord) {
        &self.sets[if matches!(reference, Reference::Set(_)) { 0 } else { 1 + self.tenant }]
    }

    fn is_allowed(&self, key: &FlowKey, origin: Direction) -> bool {
        let id = create_id("policy");
        let tiers = TIERS.into_iter().zip(&self.lists);
        let policies = tiers.flat_map(|(tier, list)| list.iter().map(move |&policy| (tier, policy)));
        let policies = policies.map(|(tier, policy)| (tier, &id, &self.policies[policy].rules));
        let is_member = |reference: &Reference, address| self.get_set(reference).0.contains_address(address);
        let decision = find_tiered_match(policies, origin, &key.to_header(origin), is_member).decision;
        decision.is_some_and(|(_, matched)| matched.rule.action == Action::Allow)
    }

    fn build_gate(&self, template: &Gate) -> (Gate, PolicyTracker) {
        let policies = Vec::from_iter(self.lists.iter().flatten().map(|&policy| &self.policies[policy]));
        let sets = list_references().map(|reference| (self.get_set(&reference), reference));
        let gate = Gate {
            tenant: "tenant".parse().unwrap(),
            version: self.revision,
            policies: policies.iter().map(|policy| (create_id("policy"), policy.index.clone())).collect(),
            tiers: Tiers { fleet_count: self.lists[0].len(), operator_count: self.lists[1].len() },
            sets: sets.iter().map(|((members, _), reference)| (reference.clone(), members.clone())).collect(),
            records: GateRecords {
                lists: self.list_records.clone(),
                policies: policies.iter().map(|policy| policy.record.clone()).collect(),
                sets: sets.iter().map(|((_, record), _)| record.clone()).collect(),
                timeline: RevisionTimeline::default(),
            },
            ..template.clone()
        };
        let tracker = PolicyTracker::from_gate(&gate).unwrap();
        (gate, tracker)
    }

    /// Returns the ports from which the resolver's answers may be taken for a flow that it has opened.
    fn list_suspect_ports(&self, first_revision: u64) -> Vec<u16> {
        let (gate, tracker) = self.build_gate(&TestVm::with_limit(&[], 1).gate);
        let may_have_allowed = |&port: &u16| {
            let key = create_key(RESOLVER, protocol::UDP, port);
            tracker.may_have_allowed(&gate, &key, Direction::Ingress, first_revision)
        };
        [NTP_PORT, EPHEMERAL_PORT].into_iter().filter(may_have_allowed).collect()
    }
}

fn create_random_rule(id: Id, policy: usize, random: &mut StdRng) -> Rule {
    let action = *Action::ALL[..if policy < 4 { 4 } else { 3 }].choose(random).unwrap();
    let direction = if random.random_bool(0.85) { Direction::Ingress } else { Direction::Egress };
    let reference = list_references().choose(random).cloned().filter(|_| random.random_bool(0.5));
    let prefix = get_peer(random.random_range(0..PEER_COUNT));
    let prefix =
        [None, None, Some(prefix), prefix.supernet()][random.random_range(0..4)].filter(|_| reference.is_none());
    let [first, last] = [0; 2].map(|_| *PORTS.choose(random).unwrap());
    let rule = Rule {
        protocol: *[None, Some(protocol::UDP), Some(protocol::UDP), Some(protocol::SCTP)].choose(random).unwrap(),
        destination_ports: if random.random() { PortRange::ANY } else { PortRange { first, last: last.max(first) } },
        ..Rule::new(id, random.random_range(0..3), direction, action)
    };
    match direction {
        Direction::Ingress => Rule { source: prefix, source_reference: reference, ..rule },
        Direction::Egress => Rule { destination: prefix, destination_reference: reference, ..rule },
    }
}

/// Returns `allow` rules that match no tested key, and fill a record.
fn create_filler_rules(count: u16) -> Vec<Rule> {
    (0..count).map(|index| create_rule(100 + u32::from(index), Action::Allow, Some(2_000 + index), None)).collect()
}

fn apply_random_change(history: &mut History, random: &mut StdRng) {
    let policy = random.random_range(0..history.policies.len());
    let rules = Vec::from_iter(history.policies[policy].rules.iter());
    match random.random_range(0..100) {
        0..38 => {
            let rule = create_random_rule(
                create_id(&format!("{}{}", ["a", "z"].choose(random).unwrap(), history.revision)),
                policy,
                random,
            );
            history.edit_policy(policy, Vec::new(), vec![rule]);
        }
        38..58 => history.edit_policy(policy, rules.choose(random).into_iter().cloned().collect(), Vec::new()),
        58..62 => {
            let filler_rules = create_filler_rules(random.random_range(30..70));
            history.edit_policy(policy, Vec::new(), filler_rules.clone());
            history.edit_policy(policy, [filler_rules, rules[..rules.len().min(1)].to_vec()].concat(), Vec::new());
        }
        62..84 => {
            let filler_peers = 100..100 + *[0, 0, 10, 80].choose(random).unwrap();
            let member_limit = if random.random_bool(0.1) { 20 } else { MEMBER_LIMIT };
            let peers = Vec::from_iter((0..PEER_COUNT).filter(|_| random.random_bool(0.4)).chain(filler_peers));
            history.replace_set(random.random_range(0..3), peers, member_limit);
        }
        84..93 => {
            let length = random.random_range(0..3);
            history.replace_list(policy / 2, [policy, policy ^ 1][..length].to_vec());
        }
        93..95 => {
            history.detach_policies(1, history.lists.concat());
            history.tenant ^= 1;
        }
        _ => {
            let policy_records = history.policies.iter_mut().map(|policy| &mut policy.record);
            let records = policy_records.chain(history.sets.iter_mut().map(|(_, record)| record));
            let record = records.chain(&mut history.list_records).choose(random).unwrap();
            record.expire_through(random.random_range(0..=history.revision));
        }
    }
}

#[test]
fn no_version_of_a_random_history_has_allowed_a_flow_that_the_records_exclude() {
    let template = TestVm::with_limit(&[], 1).gate;
    let mut flows = Vec::new();
    for (peer, port) in (0..PEER_COUNT).flat_map(|peer| PORTS.map(|port| (peer, port))) {
        flows.extend(Direction::ALL.map(|origin| (create_key(peer, protocol::UDP, port), origin)));
        flows.push((create_key(peer, protocol::SCTP, port), Direction::Ingress));
    }
    let (mut never_allowed_count, mut false_positive_count) = (0, 0);
    for seed in 0..1_000 {
        let (mut random, mut history, mut versions) = (StdRng::seed_from_u64(seed), History::new(), BTreeMap::new());
        for _ in 0..40 {
            apply_random_change(&mut history, &mut random);
            let allowed = (0..flows.len()).filter(|&flow| history.is_allowed(&flows[flow].0, flows[flow].1));
            versions.insert(history.revision, Vec::from_iter(allowed));
        }
        let (mut gate, tracker) = history.build_gate(&template);
        let encoded = postcard::to_stdvec(&[&gate.records.policies[..], &gate.records.sets].concat()).unwrap();
        let mut records: Vec<RevocationRecord> = postcard::from_bytes(&encoded).unwrap();
        if seed % 20 == 0 {
            records.truncate(random.random_range(0..records.len()));
        }
        gate.records.sets = records.split_off(gate.policies.len().min(records.len())).into();
        gate.records.policies = records;
        let mut allowed_flows = BTreeSet::new();
        for (&first_revision, allowed) in versions.iter().rev() {
            allowed_flows.extend(allowed.iter().copied());
            for (flow, (key, origin)) in flows.iter().enumerate() {
                let result = tracker.may_have_allowed(&gate, key, *origin, first_revision);
                let was_allowed = allowed_flows.contains(&flow);
                assert!(result || !was_allowed, "seed {seed}, first_revision {first_revision}: {origin} {key:?}");
                never_allowed_count += usize::from(!was_allowed);
                false_positive_count += usize::from(result && !was_allowed);
            }
        }
    }
    println!("true for {false_positive_count} of {never_allowed_count} flows that no version allowed");
    assert!(false_positive_count * 4 < never_allowed_count, "{false_positive_count} of {never_allowed_count}");
}

#[test]
fn no_random_change_revokes_a_tcp_connection_unless_the_records_say_so() {
    let template = TestVm::with_limit(&[], 1).gate;
    let keys = Vec::from_iter((0..PEER_COUNT).flat_map(|peer| PORTS.map(|port| create_key(peer, protocol::TCP, port))));
    let (mut revocation_count, mut exclusion_count) = (0, 0);
    for seed in 0..300 {
        let (mut random, mut history) = (StdRng::seed_from_u64(seed), History::new());
        for _ in 0..40 {
            let first_revision = history.revision;
            let allowed = Direction::ALL
                .map(|origin| (origin, Vec::from_iter(keys.iter().filter(|key| history.is_allowed(key, origin)))));
            apply_random_change(&mut history, &mut random);
            let (gate, _) = history.build_gate(&template);
            for (origin, keys) in allowed {
                let is_revoked = keys.into_iter().any(|key| !history.is_allowed(key, origin));
                let result = may_have_revoked_tcp(&gate, origin, first_revision);
                assert!(result || !is_revoked, "seed {seed}, first_revision {first_revision}: {origin}");
                revocation_count += usize::from(is_revoked);
                exclusion_count += usize::from(!result);
            }
        }
    }
    assert!(revocation_count > 100 && exclusion_count > 10_000, "{revocation_count}, {exclusion_count}");
}

#[test]
fn a_tcp_rule_counts_only_for_its_direction_and_only_if_it_can_revoke() {
    let template = TestVm::with_limit(&[], 1).gate;
    for (action, expected) in [(Action::Allow, [false, true]), (Action::Deny, [true, false])] {
        let (mut history, rule) =
            (History::new(), Rule { protocol: Some(protocol::TCP), ..create_rule(0, action, None, None) });
        for ((removed, added), expected) in
            [(vec![], vec![rule.clone()]), (vec![rule], vec![])].into_iter().zip(expected)
        {
            history.edit_policy(4, removed, added);
            let (gate, _) = history.build_gate(&template);
            let may_have_revoked = |origin| may_have_revoked_tcp(&gate, origin, history.revision - 1);
            assert_eq!([Direction::Ingress, Direction::Egress].map(may_have_revoked), [expected, false], "{action}");
        }
    }
}

#[test]
fn dns_and_ntp_stay_certain_while_a_block_list_groups_and_other_rules_change() {
    let [block_list, group] = list_references().map(Some);
    let snmp_rule = create_rule(2, Action::Allow, Some(SNMP_PORT), None);
    let operator_denials = vec![create_rule(0, Action::Deny, None, None)];
    // The operator's rules, and the tenant's besides the one that allows its group.
    let cases = [
        (Vec::new(), vec![snmp_rule.clone()]),
        (Vec::new(), vec![snmp_rule, create_rule(9, Action::Deny, None, None)]),
        (
            Vec::new(),
            vec![create_rule(0, Action::Deny, None, block_list.clone()), create_rule(9, Action::Deny, None, None)],
        ),
        (operator_denials, vec![create_rule(2, Action::Allow, None, None)]),
    ];
    for (case, (operator_rules, mut tenant_rules)) in cases.into_iter().enumerate() {
        let (mut random, mut history) = (StdRng::seed_from_u64(0), History::new());
        tenant_rules.push(create_rule(1, Action::Allow, None, group.clone()));
        history.edit_policy(0, Vec::new(), vec![create_rule(0, Action::Deny, None, block_list.clone())]);
        history.edit_policy(2, Vec::new(), operator_rules);
        history.edit_policy(4, Vec::new(), tenant_rules);
        let first_revision = history.revision;
        for round in 0..300 {
            for set in 0..2 {
                history.replace_set(set, (0..20).map(|_| random.random_range(1..1 << 16)), MEMBER_LIMIT);
            }
            let tcp_denial = Rule { protocol: Some(protocol::TCP), ..create_rule(3, Action::Deny, None, None) };
            let rules = vec![tcp_denial, create_rule(4, Action::Allow, Some(5_000 + round), None)];
            history.edit_policy(4, Vec::new(), rules.clone());
            history.edit_policy(4, rules, Vec::new());
            assert_eq!(history.list_suspect_ports(first_revision), [0u16; 0], "case {case}, round {round}");
        }
    }
}

#[test]
fn an_unchanged_denial_is_uncertain_if_an_earlier_policy_of_its_tier_may_have_passed() {
    let (set, pass_rule) = (Some(list_references()[0].clone()), create_rule(1, Action::Pass, Some(NTP_PORT), None));
    for is_rule_removed in [false, true] {
        let mut history = History { lists: [vec![0, 1], vec![], vec![4]], ..History::default() };
        history.edit_policy(0, Vec::new(), vec![create_rule(0, Action::Deny, None, set.clone()), pass_rule.clone()]);
        history.edit_policy(1, Vec::new(), vec![create_rule(0, Action::Deny, None, None)]);
        history.edit_policy(4, Vec::new(), vec![create_rule(0, Action::Allow, Some(NTP_PORT), None)]);
        let first_revision = history.revision;
        match is_rule_removed {
            true => history.edit_policy(0, vec![pass_rule.clone()], Vec::new()),
            false => history.replace_set(0, [RESOLVER], MEMBER_LIMIT),
        }
        assert_eq!(history.list_suspect_ports(first_revision), [NTP_PORT]);
        assert_eq!(history.list_suspect_ports(history.revision), [0u16; 0]);
    }
}

#[test]
fn a_detachment_counts_for_the_ports_of_its_policy_until_it_expires() {
    for (port, expected) in [(SNMP_PORT, &[][..]), (NTP_PORT, &[NTP_PORT])] {
        let mut history = History::new();
        history.edit_policy(4, Vec::new(), vec![create_rule(0, Action::Allow, Some(port), None)]);
        history.replace_list(2, Vec::new());
        assert_eq!(history.list_suspect_ports(1), expected);
        assert_eq!(history.list_suspect_ports(2), [0u16; 0]);
        history.list_records[1].expire_through(2);
        assert_eq!(history.list_records[1], RevocationRecord::from_pruned_revision(2));
        assert_eq!(history.list_suspect_ports(1), [NTP_PORT, EPHEMERAL_PORT]);
    }
}

#[test]
fn a_version_is_enforced_since_the_previous_batch_only_within_an_epoch() {
    let (mut gate, mut tracker) = History::new().build_gate(&TestVm::with_limit(&[], 1).gate);
    gate.records.timeline.add_checkpoint(1_000, 3);
    for (now, epoch, version) in [(5_000, 1, 10), (6_000, 1, 10), (60_000, 1, 20), (120_000, 2, 30)] {
        (gate.epoch, gate.version) = (epoch, version);
        tracker.enforcement.record_batch(&gate, now);
    }
    let revisions =
        [1_000, 1_001, 5_000, 6_001, 120_000, 120_001].map(|time| tracker.find_enforced_revision(&gate, time));
    assert_eq!(revisions, [0, 3, 3, 20, 20, 30]);
}
