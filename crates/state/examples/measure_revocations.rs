//! Times entries with and without revocation records, which feature level 3 lacks, and prints the records' sizes.
//!
//! `cargo run --release -p epochwall-state --example measure_revocations`

use std::hint::black_box;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use az::Az;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{
    Action, AddressDelta, Direction, Id, PortRange, Reference, RevocationRecord, Rule, RuleDelta, RulePatch, RuleSet,
    VmIdentity, protocol,
};
use epochwall_protocol::Term;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_3, LEVEL_4};
use epochwall_protocol::messages::VmSpec;
use epochwall_state::command::Command;
use epochwall_state::{State, Tables};

const POLICY_COUNT: u32 = 1_000;
const RULE_COUNT: u32 = 800;
const VM_COUNT: u32 = 50_000;
const REPETITION_COUNT: usize = 3;

/// Returns the commands that prepare the state, and those to time.
type Workload = fn() -> [Vec<Command>; 2];

fn create_id(prefix: &str, number: u32) -> Id {
    format!("{prefix}{number}").parse().expect("the id is valid")
}

fn create_address(number: u32) -> IpNet {
    IpNet::V4(Ipv4Addr::from_bits(0x0a00_0000 + number.wrapping_mul(7_919) % (1 << 24)).into())
}

fn create_rules(numbers: std::ops::Range<u32>, protocol: u8) -> RuleSet {
    let create_rule = |number| Rule {
        protocol: Some(protocol),
        source: Some(create_address(number)),
        destination_ports: PortRange::single((number % 30_000).az()),
        ..Rule::new(create_id("r", number), number, Direction::Ingress, Action::Allow)
    };
    RuleSet::from_rules(numbers.map(create_rule).collect()).expect("the ids are distinct")
}

fn put_policy(number: u32, rules: RuleSet) -> Command {
    Command::PutPolicy { id: create_id("p", number), rules }
}

fn put_vm(number: u32, policies: &[u32], address: u32) -> Command {
    let (policies, mut identity) = (policies.iter().map(|&n| create_id("p", n)).collect(), VmIdentity::default());
    identity.primary_nic.addresses = vec![create_address(address)];
    let spec = VmSpec { tenant: create_id("t", 0), operator_policies: Vec::new(), policies, identity };
    Command::PutVm { id: create_id("vm", number), spec }
}

/// Replaces 100 rules of each policy one at a time, which fills its record.
fn replace_rules(protocol: u8) -> [Vec<Command>; 2] {
    let rules = create_rules(0..RULE_COUNT, protocol);
    let patch_policy = |step| {
        let (policy, rule) = (step % POLICY_COUNT, step / POLICY_COUNT);
        let add = create_rules(RULE_COUNT + rule..RULE_COUNT + rule + 1, protocol);
        Command::PatchPolicy {
            id: create_id("p", policy),
            patch: RulePatch { add, remove: vec![create_id("r", rule)] },
        }
    };
    let policies = (0..POLICY_COUNT).map(|number| put_policy(number, rules.clone()));
    [policies.collect(), (0..100 * POLICY_COUNT).map(patch_policy).collect()]
}

fn replace_large_policy() -> [Vec<Command>; 2] {
    let put_version =
        |version: u32| put_policy(0, create_rules(version * 20_000..(version + 1) * 20_000, protocol::UDP));
    [vec![put_version(0)], (1..40).map(put_version).collect()]
}

fn detach_large_policy() -> [Vec<Command>; 2] {
    let vms = (0..VM_COUNT).map(|number| put_vm(number, &[0], number));
    let setup = std::iter::once(put_policy(0, create_rules(0..20_000, protocol::UDP))).chain(vms);
    [setup.collect(), (0..VM_COUNT).map(|number| put_vm(number, &[], number)).collect()]
}

/// 360,000 removals are one UDP timeout at 2,000 per second.
fn replace_group_members() -> [Vec<Command>; 2] {
    let rule = Rule::new(create_id("r", 0), 0, Direction::Ingress, Action::Allow);
    let rule = Rule { source_reference: Some(Reference::Group(create_id("p", 0))), ..rule };
    let policy = put_policy(0, RuleSet::from_rules(vec![rule]).expect("the rule is valid"));
    let setup = std::iter::once(policy).chain((0..VM_COUNT).map(|number| put_vm(number, &[0], number)));
    [setup.collect(), (VM_COUNT..VM_COUNT + 360_000).map(|step| put_vm(step % VM_COUNT, &[0], step)).collect()]
}

/// Returns the mean and the longest time of an entry, and the size of the snapshot.
fn measure_entries(level: FeatureLevel, [setup, commands]: [Vec<Command>; 2]) -> (Duration, Duration, usize) {
    let mut tables = Tables::new(1, Duration::from_secs(5));
    tables.feature_level = level;
    let mut state = State::from(tables);
    let mut apply_command = |command: Command| {
        let start = Instant::now();
        let (result, _effects) = state.apply(Term(1), Some(command.into()));
        result.expect("the command is valid");
        start.elapsed()
    };
    setup.into_iter().for_each(|command| _ = apply_command(command));
    let durations = Vec::from_iter(commands.into_iter().map(apply_command));
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).expect("a vector takes every byte");
    let mean = durations.iter().sum::<Duration>() / durations.len().az::<u32>();
    (mean, durations.into_iter().max().unwrap_or_default(), snapshot.len())
}

/// Times `edit` on a record that a gate shares, as on a host.
fn measure_host_edits(label: &str, edit_count: u32, mut edit: impl FnMut(&mut RevocationRecord, u32)) {
    let (mut record, start) = (RevocationRecord::default(), Instant::now());
    for step in 1..=edit_count {
        let shared = black_box(record.clone());
        edit(&mut record, step);
        drop(shared);
    }
    let (mean, encoded_bytes) = (start.elapsed() / edit_count, epochwall_encoding::encode(&record).len());
    println!("host, {label}: {mean:.2?}; {} bytes, {encoded_bytes} encoded", record.get_size_bytes());
}

fn main() {
    let workloads: [(&str, Workload); 5] = [
        ("replace a TCP rule", || replace_rules(protocol::TCP)),
        ("replace a UDP rule", || replace_rules(protocol::UDP)),
        ("replace 20,000 UDP rules", replace_large_policy),
        ("detach 20,000 UDP rules", detach_large_policy),
        ("replace a group member", replace_group_members),
    ];
    for (label, create_workload) in workloads {
        let workload = create_workload();
        for level in [LEVEL_3, LEVEL_4].repeat(REPETITION_COUNT) {
            let (mean, longest, size_bytes) = measure_entries(level, workload.clone());
            println!("{label}, level {level}: mean {mean:.2?}, longest {longest:.2?}; snapshot {size_bytes} bytes");
        }
    }
    for (label, protocol) in [("remove a TCP rule", protocol::TCP), ("remove a UDP rule", protocol::UDP)] {
        let create_delta =
            |rule| RuleDelta { removed: create_rules(rule..rule + 1, protocol), added: RuleSet::default() };
        let deltas = Vec::from_iter((0..RULE_COUNT).map(create_delta));
        measure_host_edits(label, 100_000, |record, step| {
            record.add_rule_edit(step.into(), &deltas[(step % RULE_COUNT) as usize]);
        });
    }
    measure_host_edits("remove a member, 16 minutes at 2,000/s", 1_920_000, |record, step| {
        let delta = AddressDelta { removed: vec![create_address(step)], added: Vec::new() };
        record.add_member_edit(step.into(), &delta, usize::MAX);
    });
}
