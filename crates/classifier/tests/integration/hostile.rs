//! Large sets that reach the limits of the tables and the remainders.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use az::Az;
use epochwall_classifier::PolicyIndex;
use epochwall_policy::{
    Direction, MAX_RULES_PER_POLICY, PortRange, Rule, RuleSet, ipnet::IpNet, protocol, testing::RuleGenerator,
};
use rand::{Rng, rngs::StdRng, seq::SliceRandom};

use crate::reference::{assert_matches_reference, create_delta, create_rule, generate_packets};

fn generate_range(random: &mut StdRng, max_width: u16) -> PortRange {
    let first = random.random_range(0..=u16::MAX - max_width);
    PortRange { first, last: first + random.random_range(0..=max_width) }
}

fn generate_prefix(random: &mut StdRng, is_ipv6: bool, length: u8) -> Option<IpNet> {
    let address: IpAddr =
        if is_ipv6 { Ipv6Addr::from_bits(random.random()).into() } else { Ipv4Addr::from_bits(random.random()).into() };
    Some(IpNet::new_assert(address, length).trunc())
}

/// Checks a build, then the removal of some rules, their return, their move to priority 0, and a burst of large edits.
/// Returns the built index.
fn check_rule_set(name: &str, rule_count: usize, mut restrict_rule: impl FnMut(&mut StdRng, &mut Rule)) -> PolicyIndex {
    let mut generator = RuleGenerator::new(rule_count as u64);
    let mut rules: Vec<_> = (0..rule_count.az::<u32>())
        .map(|number| Rule { protocol: Some(protocol::TCP), ..create_rule(number) })
        .collect();
    rules.iter_mut().for_each(|rule| restrict_rule(&mut generator.random, rule));
    rules.shuffle(&mut generator.random);
    let set = RuleSet::from_rules(rules.clone()).unwrap();
    let index = PolicyIndex::build(&set);
    let packet_count = (6_000_000 / rule_count).min(2000);
    assert_matches_reference(&index, &set, &generate_packets(&mut generator, &rules, packet_count), name);

    let delta = create_delta(&rules[..20], &[]);
    let packets = generate_packets(&mut generator, &rules[..20], 40);
    let reduced = index.apply_delta(&delta).unwrap();
    assert_matches_reference(&reduced, &set.apply_delta(&delta).unwrap(), &packets, &format!("{name}, after removals"));
    assert_matches_reference(
        &reduced.apply_delta(&delta.invert()).unwrap(),
        &set,
        &packets,
        &format!("{name}, restored"),
    );

    let promoted: Vec<_> = rules[..20].iter().map(|rule| Rule { priority: 0, ..rule.clone() }).collect();
    let delta = create_delta(&rules[..20], &promoted);
    let (patched, set) = (index.apply_delta(&delta).unwrap(), set.apply_delta(&delta).unwrap());
    let mut packets = generate_packets(&mut generator, &rules, packet_count);
    packets.extend(generate_packets(&mut generator, &promoted, 100));
    assert_matches_reference(&patched, &set, &packets, &format!("{name}, promoted"));

    let (mut patched, mut changed) = (index.clone(), Vec::new());
    for _ in 0..6 {
        let edit_size = generator.random.random_range(1..=rule_count.min(400));
        let (edited, _) = rules.partial_shuffle(&mut generator.random, edit_size);
        let removed = edited.to_vec();
        for rule in edited.iter_mut() {
            rule.priority = generator.random.random_range(0..rule_count.az::<u32>());
        }
        patched = patched.apply_delta(&create_delta(&removed, edited)).unwrap();
        changed.extend(removed);
    }
    let mut packets = generate_packets(&mut generator, &changed, packet_count / 2);
    packets.extend(generate_packets(&mut generator, &rules, packet_count / 2));
    assert_matches_reference(&patched, &RuleSet::from_rules(rules).unwrap(), &packets, &format!("{name}, edited"));
    index
}

#[test]
fn overlapping_port_ranges_match_the_reference() {
    for (rule_count, max_width) in [(512, 900), (513, 30_000), (3000, 5000), (20_000, 900), (20_000, 30_000)] {
        check_rule_set(&format!("width {max_width}"), rule_count, |random, rule| {
            (rule.source_ports, rule.destination_ports) =
                (generate_range(random, max_width), generate_range(random, max_width));
        });
    }
}

#[test]
fn all_pairs_of_prefix_lengths_match_the_reference() {
    for (is_ipv6, max_length) in [(false, 32), (true, 128), (false, 6), (true, 6)] {
        check_rule_set(&format!("up to /{max_length}"), 5000, |random, rule| {
            [rule.source, rule.destination] = [(); 2].map(|()| {
                let length = random.random_range(1..=max_length);
                generate_prefix(random, is_ipv6, length)
            });
            rule.destination_ports = generate_range(random, 20_000);
        });
    }
}

/// Every range spans 32767-32768, so no table helps. Each rule is the best match of some packet.
#[test]
fn the_largest_policy_spans_several_remainders() {
    check_rule_set("staircase", MAX_RULES_PER_POLICY, |_, rule| {
        let step = (rule.priority / 4).az::<u16>();
        rule.protocol = Some([protocol::TCP, protocol::UDP, protocol::SCTP, 200][rule.priority as usize % 4]);
        rule.source_ports = PortRange { first: 32767 - step, last: 32768 };
        rule.destination_ports = PortRange { first: 32767, last: 32768 + step };
    });
}

#[test]
fn the_largest_policy_of_host_rules_takes_at_most_48_bytes_per_rule() {
    let index = check_rule_set("hosts", MAX_RULES_PER_POLICY, |random, rule| {
        let length = [32, 32, 24, 20][rule.priority as usize % 4];
        rule.source = generate_prefix(random, false, length);
    });
    assert!(index.get_size_bytes() <= 48 * MAX_RULES_PER_POLICY, "{} bytes", index.get_size_bytes());
    assert!(index.get_lookup_cost(Direction::Ingress, false) > 0);
    assert_eq!(index.get_lookup_cost(Direction::Ingress, true), 0);
}

/// Host rules go to a table and wide rules to the remainder, with interleaved priorities. Few distinct ranges give
/// exact rows; many wide rules exceed what the build examines for each host rule.
#[test]
fn wide_rules_override_host_rules_only_by_precedence() {
    for (rule_count, wide_period, port_step) in [(3000, 10, 4096), (3000, 10, 1), (60_000, 5, 1)] {
        check_rule_set(&format!("one wide rule in {wide_period}"), rule_count, |random, rule| {
            let is_late = rule.priority as usize > rule_count * 3 / 4;
            rule.protocol = Some(if is_late { protocol::UDP } else { protocol::TCP });
            if rule.priority % wide_period == 0 {
                let [below, above] = [(); 2].map(|()| random.random_range(0..32768) / port_step * port_step);
                rule.source = generate_prefix(random, false, 3);
                rule.destination_ports = PortRange { first: 32767 - below, last: 32768 + above };
            } else {
                rule.source = generate_prefix(random, false, 32);
            }
        });
    }
}

/// Most rules name two hosts and fill the first table. The others overlap them and need several more tables.
#[test]
fn rules_of_deferred_tables_override_host_rules_only_by_precedence() {
    for is_ipv6 in [false, true] {
        check_rule_set(&format!("deferred tables, is_ipv6 {is_ipv6}"), 8000, |random, rule| {
            let [source_length, destination_length] = match rule.priority % 20 {
                0 => [32, 0],
                1 => [0, 32],
                2 => [28, 0],
                3 => [0, 28],
                _ => [32, 32],
            };
            [rule.source, rule.destination] = [source_length, destination_length].map(|length| {
                let bits: u32 = random.random_range(0..2048);
                let address: IpAddr = if is_ipv6 {
                    Ipv6Addr::from_bits(u128::from(bits) << 96).into()
                } else {
                    Ipv4Addr::from_bits(bits).into()
                };
                Some(IpNet::new_assert(address, length).trunc())
            });
            if source_length != destination_length {
                rule.destination_ports = generate_range(random, 20_000);
            }
        });
    }
}

/// The first rules match most packets, so they form a remainder of their own. The outermost ports need later rules.
#[test]
fn rules_after_a_head_that_shadows_most_of_them_match_the_reference() {
    for late_protocol in [protocol::TCP, protocol::UDP] {
        check_rule_set(&format!("late protocol {late_protocol}"), 4000, |random, rule| {
            let max_distance = if rule.priority < 300 { 20_000 } else { 30_000 };
            [rule.source_ports, rule.destination_ports] = [(); 2].map(|()| {
                let [below, above] = [(); 2].map(|()| random.random_range(0..max_distance));
                PortRange { first: 32767 - below, last: 32768 + above }
            });
            if rule.priority >= 3900 {
                rule.protocol = Some(late_protocol);
            }
        });
    }
}

/// Each box has rules that cover only one half of it in one field, so a packet in the box has many false candidates
/// before the late rule that covers the whole box. Filler rules use up the cells of `filled_field_count` fields.
#[test]
fn packets_with_many_false_candidates_match_the_reference() {
    for (is_ipv6, filled_field_count) in [(false, 0), (false, 2), (false, 4), (true, 4)] {
        let context = format!("false candidates, is_ipv6 {is_ipv6}, {filled_field_count} filled fields");
        check_rule_set(&context, 12_000, |random, rule| {
            let is_filler = filled_field_count > 0 && rule.priority % 4 != 0;
            let box_number: u16 = random.random_range(0..if filled_field_count > 0 { 20 } else { 80 });
            let halved_field = if rule.priority < 11_000 { random.random_range(0..4) } else { usize::MAX };
            let [source_ports, destination_ports, source, destination] = std::array::from_fn(|field| {
                let (first, length) = match (is_filler, field == halved_field) {
                    (true, _) if field < filled_field_count => (32768 | random.random::<u16>(), 16),
                    (true, _) => (32768, 1),
                    (false, true) => (box_number << 8 | u16::from(box_number % 2 == 1) << 7, 9),
                    (false, false) => (box_number << 8, 8),
                };
                let address: IpAddr = if is_ipv6 {
                    Ipv6Addr::from_bits(u128::from(first) << 112).into()
                } else {
                    Ipv4Addr::from_bits(u32::from(first) << 16).into()
                };
                (
                    IpNet::new_assert(address, length),
                    PortRange { first, last: first | u16::MAX.unbounded_shr(length.into()) },
                )
            });
            (rule.source, rule.destination) = (Some(source.0), Some(destination.0));
            (rule.source_ports, rule.destination_ports) = (source_ports.1, destination_ports.1);
            if is_filler {
                rule.protocol = Some(protocol::UDP);
            }
            // The last of these rules shadows the filler, and no table can hold the others. So the build makes no table.
            if rule.priority <= 600 {
                let protocol = if rule.priority == 600 { protocol::UDP } else { protocol::SCTP };
                *rule = Rule { protocol: Some(protocol), ..create_rule(rule.priority) };
            }
        });
    }
}

/// Rule 800 matches the lowest port of all others, so the later ones get trailing tables, which only high ports reach.
/// There they compete with copies of a wide rule, which are in the remainder.
#[test]
fn trailing_tables_override_other_rules_only_by_precedence() {
    for (is_ipv6, tie_count) in [(false, 1), (true, 1), (false, 500)] {
        check_rule_set(&format!("trailing tables, is_ipv6 {is_ipv6}, {tie_count} ties"), 3000, |random, rule| {
            let host = generate_prefix(random, is_ipv6, 32);
            match rule.priority {
                ..800 => rule.source = host,
                800 => rule.destination_ports.last = 15_000,
                1300..1450 => rule.destination_ports.first = 15_000,
                _ => rule.destination = host,
            }
            rule.priority /= tie_count;
        });
    }
}

/// The rules before the one that matches everything differ mostly by protocol, so they need too many tables to leave
/// some for the later rules.
#[test]
fn rules_that_need_many_leading_tables_match_the_reference() {
    check_rule_set("many leading tables", 8000, |_, rule| {
        let (host, number) = (rule.priority % 64, rule.priority / 64);
        rule.protocol = Some(128 + number.az::<u8>()).filter(|_| rule.priority != 3600);
        rule.source = rule.protocol.and(format!("10.0.{host}.1/32").parse().ok());
    });
}

/// Each host has 1 to 20 rules, so slots fill one block, two blocks or part of a shared one.
#[test]
fn two_block_slots_of_a_large_part_match_the_reference() {
    check_rule_set("two-block slots", 40_000, |random, rule| {
        let host = random.random_range(0..4000).min(random.random_range(0..4000));
        rule.source = format!("10.0.{}.{}/32", host / 256, host % 256).parse().ok();
        let [below, above] = [(); 2].map(|()| random.random_range(0..32768));
        rule.destination_ports = PortRange { first: 32767 - below, last: 32768 + above };
    });
}
