//! Shorthands for commands, and the rule index of simulated agents.

use std::net::Ipv4Addr;
use std::sync::LazyLock;

use az::Az;
use epochwall_agent_core::{MIN_DELTA_BASE_ITEMS, RuleIndex};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{
    Action, AddressSet, Direction, Id, MAX_PATCHED_RULES, Reference, Rule, RuleDelta, RulePatch, RuleSet, VmIdentity,
};
use epochwall_protocol::content::Difference;
use epochwall_protocol::messages::VmSpec;
use epochwall_state::BatchItem;
use epochwall_state::command::{BulkVm, Command, Request};

/// A policy of this size is fetched whole.
pub const LARGE_RULE_COUNT: usize = MAX_PATCHED_RULES + 1;

/// An index that is its own rules, so that the oracle can read what a gate enforces.
#[derive(Clone, Debug)]
pub struct LinearIndex(pub RuleSet);

impl RuleIndex for LinearIndex {
    /// An edit that adds three rules or more needs a build.
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        (delta.added.len() < 3).then(|| Self(self.0.apply_delta(delta).expect("the delta has the index as its base")))
    }

    fn needs_rebuild(&self) -> bool {
        self.0.len() == 2
    }
}

/// How a policy's new rules reach a gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Edit {
    /// As a delta that patches the index.
    Patch,
    /// As a delta that patches the index, which is then rebuilt.
    PatchAndRebuild,
    /// As a delta that needs an index build.
    Build,
    /// As a fetched body or delta, because the delta is too large for the ordered stream.
    Fetch,
}

pub fn parse_id(text: &str) -> Id {
    text.parse().expect("the simulation uses only valid ids")
}

fn build_rules(prefix: &str, rule_count: u32) -> RuleSet {
    let build_rule = |n| Rule::new(parse_id(&format!("{prefix}-{n}")), n, Direction::Ingress, Action::Allow);
    RuleSet::from_rules((0..rule_count).map(build_rule).collect()).expect("the rules have distinct ids")
}

/// The rules differ for each `serial`.
pub fn put_policy(id: &str, edit: Edit, serial: u64) -> Command {
    // The delta between the two is too large for an effect, and half as large as either.
    static LARGE_SETS: LazyLock<[RuleSet; 2]> = LazyLock::new(|| {
        let build_half = |prefix| build_rules(prefix, LARGE_RULE_COUNT.div_ceil(2).az::<u32>());
        let patch = RulePatch { add: build_half("c"), remove: Vec::new() };
        ["a", "b"].map(|prefix| build_half(prefix).apply_patch(&patch).expect("the halves have distinct ids"))
    });
    let build_marker = |rule_count| build_rules(&format!("r{serial}"), rule_count);
    let rules = match edit {
        Edit::Patch => build_marker(1),
        Edit::PatchAndRebuild => build_marker(2),
        Edit::Build => build_marker(3),
        Edit::Fetch => (LARGE_SETS[serial.az::<usize>() % 2]
            .apply_patch(&RulePatch { add: build_marker(1), remove: Vec::new() }))
        .expect("the marker has a new id"),
    };
    Command::PutPolicy { id: parse_id(id), rules }
}

/// Unlike a replacement, this edit also applies to other versions of the policy.
pub fn add_rule(id: &str, serial: u64) -> Command {
    let patch = RulePatch { add: build_rules(&format!("r{serial}"), 1), remove: Vec::new() };
    Command::PatchPolicy { id: parse_id(id), patch }
}

pub fn put_vm(id: &str, policies: &[&str]) -> Command {
    let (tenant, policies) = (parse_id("tenant"), policies.iter().copied().map(parse_id).collect());
    let spec = VmSpec { tenant, operator_policies: Vec::new(), policies, identity: VmIdentity::default() };
    Command::PutVm { id: parse_id(id), spec }
}

/// Changes the specification in a `PutVm` command.
pub fn edit_spec(mut command: Command, edit: impl FnOnce(&mut VmSpec)) -> Command {
    let Command::PutVm { spec, .. } = &mut command else { panic!("{command:?} has no specification") };
    edit(spec);
    command
}

/// Gives the last rule of a `PutPolicy` or `PatchPolicy` command an action and references.
pub fn add_reference(
    mut command: Command,
    action: Action,
    source: Reference,
    destination: Option<Reference>,
) -> Command {
    let (Command::PutPolicy { rules, .. } | Command::PatchPolicy { patch: RulePatch { add: rules, .. }, .. }) =
        &mut command
    else {
        panic!("{command:?} has no rules")
    };
    let last = rules.iter_ids().last().and_then(|id| rules.get(id)).expect("the command has a rule");
    let remove = vec![last.id.clone()];
    let rule = Rule { action, source_reference: Some(source), destination_reference: destination, ..last };
    let add = RuleSet::from_rules(vec![rule]).expect("the rule is valid");
    rules.patch_in_place(&RulePatch { add, remove }).expect("the patch replaces a rule");
    command
}

pub fn parse_prefixes(prefixes: &[&str]) -> Vec<IpNet> {
    prefixes.iter().map(|text| text.parse().expect("the simulation uses only valid prefixes")).collect()
}

pub fn put_set(id: &str, prefixes: &[&str]) -> Command {
    Command::PutAddressSet { id: parse_id(id), addresses: AddressSet::from_prefixes(&parse_prefixes(prefixes)) }
}

/// The edit to or from this set is too large for an effect, so hosts fetch the whole set.
pub fn put_large_set(id: &str) -> Command {
    static LARGE_SET: LazyLock<AddressSet> = LazyLock::new(|| {
        let addresses = (0..8_200).map(create_host_prefix).collect();
        assert!(!AddressSet::default().compute_delta(&addresses).is_patchable());
        addresses
    });
    Command::PutAddressSet { id: parse_id(id), addresses: LARGE_SET.clone() }
}

/// The edit between the two variants is too large for an effect, and half as large as either, so hosts fetch a delta.
pub fn put_large_set_variant(id: &str, is_second: bool) -> Command {
    static VARIANTS: LazyLock<[AddressSet; 2]> = LazyLock::new(|| {
        let variants = [0..8_400, 4_200..12_600].map(|range| AddressSet::from_iter(range.map(create_host_prefix)));
        assert!(!variants[0].compute_delta(&variants[1]).is_patchable());
        variants
    });
    Command::PutAddressSet { id: parse_id(id), addresses: VARIANTS[usize::from(is_second)].clone() }
}

fn create_host_prefix(bits: u32) -> IpNet {
    IpNet::V4(Ipv4Addr::from_bits(bits).into())
}

/// Gives the set of a `PutAddressSet` command enough members that a host which misses an edit asks for a delta.
pub fn add_delta_base(command: Command) -> Command {
    let Command::PutAddressSet { id, addresses } = command else { panic!("{command:?} has no addresses") };
    let base = (4_200..).take(MIN_DELTA_BASE_ITEMS).map(create_host_prefix);
    Command::PutAddressSet { id, addresses: addresses.iter().chain(base).collect() }
}

/// Each request must write one VM's specification.
pub fn write_batch(requests: impl IntoIterator<Item = impl Into<Request>>) -> Command {
    let convert_request = |request| BatchItem::from_request(request).expect("the request writes a VM");
    Command::WriteVms(requests.into_iter().map(Into::into).map(convert_request).collect())
}

/// Combines `PutPolicy` and `PutVm` commands. Each VM is placed on `host` if that is given.
pub fn load_bulk(commands: impl IntoIterator<Item = Command>, host: Option<&Id>) -> Command {
    let (mut policies, mut vms) = (Vec::new(), Vec::new());
    for command in commands {
        match command {
            Command::PutPolicy { id, rules } => policies.push((id, rules)),
            Command::PutVm { id, spec } => vms.push(BulkVm { id, spec, host: host.cloned() }),
            _ => panic!("{command:?} cannot be part of a bulk load"),
        }
    }
    Command::BulkLoad { policies, vms }
}
