//! Measures the size of rule sets, the cost of changing and decoding them, and the cost of parsing rule files.

use std::{hint::black_box, time::Instant};

use epochwall_policy::{
    Action, Direction, Id, PortRange, Rule, RulePatch, RuleSet,
    convert::{Options, Source, convert_text},
    files::{Format, parse_policy},
    protocol,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

const CHANGE_COUNT: usize = 20_000;
const RUN_COUNT: usize = 5;

/// Returns an IPv4 TCP rule with a 13-character id, two prefixes and one port.
fn generate_rule(random: &mut StdRng) -> Rule {
    let id = Id::new(&format!("r-{:011x}", random.random::<u64>() >> 20)).unwrap();
    let mut generate_prefix = |length| ipnet::IpNet::new_assert(random.random::<[u8; 4]>().into(), length).trunc();
    Rule {
        protocol: Some(protocol::TCP),
        source: Some(generate_prefix(24)),
        destination: Some(generate_prefix(32)),
        destination_ports: PortRange::single(random.random_range(1..u16::MAX)),
        ..Rule::new(id, random.random_range(0..60_000), Direction::Ingress, Action::Allow)
    }
}

fn measure_microseconds<T>(samples: &mut Vec<f64>, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(operation());
    samples.push(start.elapsed().as_secs_f64() * 1e6);
    result
}

fn print_samples(name: &str, mut samples: Vec<f64>) {
    samples.sort_by(f64::total_cmp);
    let (median, p99) = (samples[samples.len() / 2], samples[samples.len() * 99 / 100]);
    println!("  {name:<16} p50 {median:>10.2} µs   p99 {p99:>10.2} µs");
}

fn measure_changes(random: &mut StdRng, mut rules: Vec<Rule>) {
    let mut leader = RuleSet::from_rules(rules.clone()).unwrap();
    let encoded = postcard::to_stdvec(&leader).unwrap();
    println!("{} rules, {:.1} bytes per rule", leader.len(), encoded.len() as f64 / leader.len() as f64);
    let mut agent: RuleSet = postcard::from_bytes(&encoded).unwrap();
    let [mut patches, mut deltas, mut applications, mut releases, mut encodings, mut decodings] = Default::default();
    for index in 0..CHANGE_COUNT {
        let patch = if index % 2 == 0 {
            let rule = rules.swap_remove(random.random_range(0..rules.len()));
            RulePatch { remove: vec![rule.id], ..RulePatch::default() }
        } else {
            let rule = generate_rule(random);
            rules.push(rule.clone());
            RulePatch { add: RuleSet::from_rules(vec![rule]).unwrap(), ..RulePatch::default() }
        };
        let next_leader = measure_microseconds(&mut patches, || leader.apply_patch(&patch).unwrap());
        let delta = measure_microseconds(&mut deltas, || leader.compute_delta(&next_leader));
        agent = measure_microseconds(&mut applications, || agent.apply_delta(&delta).unwrap());
        measure_microseconds(&mut releases, || leader = next_leader);
    }
    assert_eq!(agent, RuleSet::from_rules(rules).unwrap());
    for _ in 0..100 {
        let encoded = measure_microseconds(&mut encodings, || postcard::to_stdvec(&leader).unwrap());
        assert_eq!(agent, measure_microseconds(&mut decodings, || postcard::from_bytes(&encoded).unwrap()));
    }
    print_samples("apply_patch", patches);
    print_samples("compute_delta", deltas);
    print_samples("apply_delta", applications);
    print_samples("drop old version", releases);
    print_samples("encode", encodings);
    print_samples("decode", decodings);
}

fn measure_parsing(rules: &[Rule]) {
    let format_lines = |separator: &str, format_rule: fn(&Id, u32, String, String, u16) -> String| {
        let lines = rules.iter().map(|rule| {
            let [source, destination] = [rule.source, rule.destination].map(|prefix| prefix.unwrap().to_string());
            format_rule(&rule.id, rule.priority, source, destination, rule.destination_ports.first)
        });
        lines.collect::<Vec<_>>().join(separator)
    };
    let yaml = format_lines("\n", |id, priority, source, destination, port| {
        format!(
            "- id: {id}\n  priority: {priority}\n  direction: ingress\n  action: allow\n  protocol: tcp\n  \
             source: {source}\n  destination: {destination}\n  destination_ports: {port}"
        )
    });
    let csv = format_lines("\n", |id, priority, source, destination, port| {
        format!("{id},{priority},ingress,allow,tcp,{source},{destination},{port}")
    });
    let classbench = format_lines("\n", |_, _, source, destination, port| {
        format!("@{source}\t{destination}\t0 : 65535\t{port} : {port}\t0x06/0xFF\t0x0000/0x0000")
    });
    let aws = format_lines(",", |_, _, source, _, port| {
        format!(r#"{{"IpProtocol":"tcp","FromPort":{port},"ToPort":{port},"IpRanges":[{{"CidrIp":"{source}"}}]}}"#)
    });
    let neutron = format_lines(",", |id, _, source, _, port| {
        format!(
            r#"{{"id":"{id}","direction":"ingress","ethertype":"IPv4","protocol":"tcp","port_range_min":{port},
            "port_range_max":{port},"remote_ip_prefix":"{source}","remote_group_id":null}}"#
        )
    });
    let openstack =
        format_lines("\n", |id, _, source, _, port| format!("{id},tcp,IPv4,{source},{port}:{port},ingress,,"));
    let measure_text = |name: &str, text: String, parse: &dyn Fn(&str) -> RuleSet| {
        let mut samples = Vec::new();
        (0..RUN_COUNT).for_each(|_| assert_eq!(measure_microseconds(&mut samples, || parse(&text)).len(), rules.len()));
        print_samples(&format!("{name} {} MB", text.len() / 1_000_000), samples);
    };
    println!("files of {} rules", rules.len());
    for (name, format, text) in [
        ("yaml", Format::Yaml, yaml),
        ("json", Format::Json, serde_json::to_string_pretty(rules).unwrap()),
        (
            "csv",
            Format::Csv,
            format!("id,priority,direction,action,protocol,source,destination,destination_ports\n{csv}"),
        ),
    ] {
        measure_text(name, text, &|text| parse_policy(text, format).unwrap());
    }
    let header = "ID,IP Protocol,Ethertype,IP Range,Port Range,Direction,Remote Security Group,Remote Address Group";
    let options = Options::new(Id::new("benchmark").unwrap());
    for (name, source, text) in [
        ("classbench", Source::Classbench, classbench),
        ("aws", Source::Aws, format!(r#"{{"SecurityGroups":[{{"GroupId":"sg-1","IpPermissions":[{aws}]}}]}}"#)),
        ("neutron", Source::Neutron, format!(r#"{{"security_group_rules":[{neutron}]}}"#)),
        ("openstack", Source::Neutron, format!("{header}\n{openstack}")),
    ] {
        measure_text(name, text, &|text| convert_text(source, text, &options).unwrap().policies.pop_first().unwrap().1);
    }
}

fn main() {
    let mut random = StdRng::seed_from_u64(1);
    let rules: Vec<Rule> = (0..100_000).map(|_| generate_rule(&mut random)).collect();
    for rule_count in [800, 20_000, 100_000] {
        measure_changes(&mut random, rules[..rule_count].to_vec());
    }
    measure_parsing(&rules);
}
